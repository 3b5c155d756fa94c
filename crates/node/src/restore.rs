//! Takes back, at a start, what earlier lives have left in [`recent`](crate::recent).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::future::join;
use protocol::{Origin, Refusal, SlotView, Verdict};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use tracing::info;
use types::{Slot, ValidatorIndex};

use crate::gate::Awaited;
use crate::handle::Request;
use crate::recent::{KeptVote, Left};
use crate::replaced::as_root;
use crate::{Handle, hand_over};

const TRY_EVERY: Duration = Duration::from_millis(20);
/// A small part of the core's queue for the API, so that clients' new votes still fit.
const AT_ONCE: usize = 4096;
/// How long a disk that hangs at a start keeps the node from taking any vote. Nothing is owed for twice as long.
const READ_PATIENCE: Duration = Duration::from_secs(1);
/// How long it holds up a reader of quorums that has missed some.
const QUORUMS_PATIENCE: Duration = Duration::from_secs(10);

/// Serves again what they had served, and submits the votes that they kept, each when its slot runs. The node has not
/// caught up, and takes no new vote, before it has done so for the running slot, unless the chain keeps it waiting.
/// For a disk that hangs, it gives up the slot in which it started.
pub(crate) async fn run(node: Handle, mut left: oneshot::Receiver<Left>) {
    let hold = Hold(&node);
    node.0.history.lock().began_in = node.current_slot().unwrap_or_default();
    let last_shared = node.chain().spec().slot_at(node.clock().unix_time() + signer::CLOCK_MARGIN);
    let left = match timeout(READ_PATIENCE, &mut left).await {
        Ok(left) => left,
        Err(_) => {
            node.beacon_chain().inspect(|chain| chain.forks.inherit([]));
            let give_up = async {
                sleep(QUORUMS_PATIENCE - READ_PATIENCE).await;
                node.0.weighing.give_up_restoring();
            };
            tokio::select! {
                left = &mut left => left,
                _ = join(hold.through(last_shared), give_up) => left.await,
            }
        }
    };
    let Left { mut votes, forwards, slots, served, mut quorums, names, forks, left_over, last_votes } =
        left.unwrap_or_default();
    hand_over::restore(&node, left_over, votes.iter().filter_map(KeptVote::single));
    // Ahead of all votes, which wait until this task lets them go.
    _ = node.tell(Request::Forwarded(forwards));
    *node.recent().earlier_last_votes.lock() = last_votes;
    let written =
        slots.iter().chain(&served).map(|(slot, _)| *slot).chain(votes.iter().map(|it| it.data().slot));
    let written = BTreeSet::from_iter(written);
    if let Some(chain) = node.beacon_chain() {
        forks.last().inspect(|(slot, last)| chain.forks.inherit_last(*slot, last.clone()));
        chain.forks.inherit(forks.into_iter().filter(|(slot, _)| written.contains(slot)));
        let of_served = served.iter().flat_map(|(_, ended)| ended.aggregates.iter().map(|it| &it.value.data));
        chain.feed.inherit(votes.iter().map(KeptVote::data).chain(of_served));
        _ = node.feed_changed();
    }
    // Names are not synced, and these votes may be all that a power cut has left.
    node.0.witness.lock().restore(votes.iter().flat_map(voters));
    node.0.witness.lock().restore_names(names);
    let carried = Vec::from_iter(votes.extract_if(.., |vote| vote.is_carried()));
    tokio::spawn(carry_on(node.clone(), carried));
    let confirmed = votes.iter().filter(|vote| !vote.is_refused());
    let (voters, has_served) = (confirmed.flat_map(voters).collect(), !served.is_empty());
    node.0.weighing.checked_under.lock().extend(slots.iter().chain(&served).map(|(slot, _)| (*slot, None)));
    {
        let mut history = node.0.history.lock();
        (history.taken_before, history.served_before) = (voters, served.into_iter().collect());
        history.restore(slots);
    }
    if node.external_feed().is_some() {
        // Each life counts the chain's replacements anew.
        quorums.iter_mut().for_each(|it| it.basis.1 = as_root(0));
    }
    node.0.weighing.restore(quorums);
    node.resume_following();
    // A single keeps no batch out, and two batches that share a key fit only if its single is there before them.
    // A batch that was refused may be what lets a confirmed one fit, but must not take its place.
    votes.sort_by_key(|vote| (!vote.is_single(), vote.is_refused()));
    // By then the slot of the last life's end is over, unless the clock is behind.
    let length = node.chain().spec().slot_duration();
    let (until, mut stuck, mut has_begun) = (Instant::now() + 2 * length, FxHashSet::default(), false);
    while !votes.is_empty() || (has_served && !has_begun) {
        if let Some(view) = node.current_slot().and_then(|slot| node.view(slot)) {
            _ = node.verify_earlier(view.slot).await;
            votes = submit(&node, &view, votes, &mut stuck).await;
            if !std::mem::replace(&mut has_begun, true) {
                node.tell_of_earlier(view.slot);
            }
        }
        let now = node.current_slot().unwrap_or_default();
        if Instant::now() >= until {
            votes.retain(|vote| vote.data().slot >= now);
            has_begun = true;
        }
        if has_begun {
            hold.only_for(&votes);
        }
        let are_far_off = Instant::now() >= until && votes.iter().all(|vote| vote.data().slot > now + 1);
        sleep(if are_far_off { length / 4 } else { TRY_EVERY }).await;
    }
}

/// Gives the core the running slot's originals that peers had brought. It waits until the node has caught up, so that the
/// core passes over those that the last life has forwarded.
async fn carry_on(node: Handle, mut votes: Vec<KeptVote>) -> Option<()> {
    let slot = node.current_slot()?;
    votes.retain(|vote| vote.data().slot == slot);
    while !votes.is_empty() && node.current_slot() == Some(slot) {
        if let Some(view) = node.view(slot).filter(|view| view.third() <= node.now())
            && node.pulse().is_some_and(|it| it.is_ready)
        {
            let values = node.chain().feed().values(slot);
            let due = votes.extract_if(.., |vote| values.contains(vote.data())).take(AT_ONCE);
            let (reply, verdicts) = oneshot::channel();
            node.tell(Request::Carry(due.filter_map(|vote| vote.message(&view)).collect(), reply)).ok()?;
            let _ = verdicts.await;
        }
        sleep(TRY_EVERY).await;
    }
    Some(())
}

fn voters(vote: &KeptVote) -> impl Iterator<Item = (Slot, ValidatorIndex)> {
    vote.validators().map(|it| (vote.data().slot, ValidatorIndex(it)))
}

/// Holds up readiness and new votes. It lets all go when it is dropped.
struct Hold<'a>(&'a Handle);

impl Hold<'_> {
    /// Lets singles go now, and all once the `last` slot has ended in which an earlier life may have confirmed or served any.
    async fn through(&self, last: Option<Slot>) {
        let node = self.0;
        if let Some(last) = last {
            node.0.gate.await_only(Awaited::UpTo(last)).into_iter().for_each(|post| node.give_the_core(post));
            sleep(node.chain().spec().slot_start(last + 1).saturating_sub(node.clock().unix_time())).await;
        }
        self.only_for(&[]);
    }

    /// From now on only the new votes wait that could take the place of one of these.
    fn only_for(&self, votes: &[KeptVote]) {
        let (node, mut values) = (self.0, Vec::new());
        let now = node.current_slot().unwrap_or_default();
        for vote in votes.iter().filter(|vote| !vote.is_refused() && vote.data().slot >= now) {
            if !values.contains(vote.data()) {
                values.push(vote.data().clone());
            }
        }
        node.0.gate.await_only(Awaited::For(values)).into_iter().for_each(|post| node.give_the_core(post));
        if node.0.is_restoring.swap(false, Ordering::Relaxed) {
            // Only to wake the network thread.
            let _ = node.feed_changed();
        }
    }
}

impl Drop for Hold<'_> {
    fn drop(&mut self) {
        self.only_for(&[]);
    }
}

/// The core checks what it is given at once in an order of its own. So each waits for the verdicts on the earlier ones
/// with which it shares a key, and the refused for all that were confirmed. Without overlaps there is one turn.
fn in_turns(votes: Vec<KeptVote>) -> Vec<Vec<KeptVote>> {
    let (mut turns, mut next) = (BTreeMap::<_, Vec<_>>::new(), FxHashMap::default());
    for vote in votes {
        let turn = vote.validators().filter_map(|it| next.get(&it).copied()).max().unwrap_or(0usize);
        next.extend(vote.validators().map(|it| (it, turn + 1)));
        turns.entry((vote.is_refused(), turn)).or_default().push(vote);
    }
    turns.into_values().collect()
}

/// Gives the core those that it can take now, to be checked as any client's are. Returns those to try again.
/// `stuck` has the members of those that have not fitted. A refused batch is given only if it may help one of them, since
/// it would else take the place of its rival, which a peer has confirmed and which is not back yet.
async fn submit(
    node: &Handle,
    view: &SlotView,
    votes: Vec<KeptVote>,
    stuck: &mut FxHashSet<u32>,
) -> Vec<KeptVote> {
    let feed = node.chain().feed();
    let values = [feed.values(view.slot), feed.expected_values(view.slot)].concat();
    let (due, mut later): (Vec<_>, Vec<_>) = votes.into_iter().partition(|vote| values.contains(vote.data()));
    let mut counted = 0;
    let mut is_confirmed_left = false;
    for lot in in_turns(due).iter().flat_map(|turn| turn.chunks(AT_ONCE)) {
        if is_confirmed_left && lot[0].is_refused() {
            later.extend_from_slice(lot);
            continue;
        }
        let message = |vote: &KeptVote| Some((vote.clone(), (Arc::new(vote.message(view)?), Origin::Api)));
        let is_wanted =
            |vote: &&KeptVote| !vote.is_refused() || vote.validators().any(|it| stuck.contains(&it));
        let (lot, messages): (Vec<_>, Vec<_>) = lot.iter().filter(is_wanted).filter_map(message).unzip();
        let (reply, verdicts) = oneshot::channel();
        node.give_the_core((messages, reply));
        let mut verdicts = verdicts.await.unwrap_or_default().into_iter();
        for vote in lot {
            match verdicts.next() {
                Some(Verdict::Counted) => counted += 1,
                None
                | Some(Verdict::Refused(Refusal::TooEarly | Refusal::UnknownValue | Refusal::OverQuota)) => {
                    is_confirmed_left |= !vote.is_refused();
                    later.push(vote);
                }
                Some(Verdict::Overlap(_)) => stuck.extend(vote.validators()),
                Some(_) => {}
            }
        }
    }
    if counted > 0 {
        info!(slot = view.slot.0, messages = counted, "counted again what was sent before the restart");
    }
    let is_all_back = later.iter().all(|vote| vote.data().slot != view.slot || vote.is_refused());
    if is_all_back && (counted > 0 || !node.served_before(view.slot).is_empty()) {
        *node.0.resumed.lock() = Some(view.slot);
    }
    later
}
