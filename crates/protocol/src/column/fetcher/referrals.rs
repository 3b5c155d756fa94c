//! Rule 12: a merger that cannot check votes, since it does not know their value, says who holds them.
//!
//! A referral goes where the votes would have gone: to the column, and on to the followers. Whoever knows the value
//! asks the holder. Nobody can call a guest, so the merger names itself, and tells the guest who has asked.

use std::collections::BTreeMap;

use types::{NodeId, Seats};

use crate::column::egress::{Io, Turn};
use crate::column::policy::{
    HOLDERS_PER_DUTY, NEVER, Scene, TICK, UNKNOWN_VALUES_PER_DUTY, WITNESSES, spend,
};
use crate::wire::{Item, Subject, Want};
use crate::{CommitteeIndex, Peer, Time, ValueName};

/// Nothing acknowledges a referral, so it is sent this often.
const TIMES_TOLD: u8 = 2;
/// Seats in more runs than this are named by the one run that holds them all.
const MOST_RUNS: usize = 8;
/// The rest between two waves grows by a round with every so many, so that a trickle costs few.
const PROMPT_WAVES: u32 = 4;

/// How a merger has learnt who holds some votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Learnt {
    /// It was to gather them, so the column has yet to hear.
    AtFirstHand,
    FromTheColumn,
}

#[derive(Debug, Default)]
struct Holder {
    seats: Seats,
    /// How often the column and our followers are still to be told.
    for_column: u8,
    for_followers: u8,
    /// How many askers have been named to it, if it is a guest.
    askers: usize,
}

/// One duty's votes for one unknown value.
#[derive(Debug, Default)]
struct Fork {
    holders: BTreeMap<Peer, Holder>,
    /// The first merger among them. It fetches the others' votes, so followers are referred to it for all seats.
    merger: Option<NodeId>,
}

/// What one slot's merger has to tell.
#[derive(Debug, Default)]
pub(crate) struct Referrals {
    duties: BTreeMap<CommitteeIndex, BTreeMap<ValueName, Fork>>,
    due: Option<Time>,
    waves: u32,
    rested_at: Time,
}

fn referral(committee: CommitteeIndex, value: ValueName, seats: &Seats, holder: NodeId) -> Item {
    let seats = match seats.first() {
        Some(first) if seats.run_count() > MOST_RUNS => (first..seats.end()).into(),
        _ => seats.clone(),
    };
    Item::Referral(Subject { committee, value, seats }, holder)
}

/// Counts one telling off. Returns whether one was left.
fn tell(left: &mut u8) -> bool {
    std::mem::replace(left, left.saturating_sub(1)) > 0
}

impl Referrals {
    /// A peer holds these votes, for a value that we do not know.
    pub(crate) fn note(&mut self, holder: Peer, votes: &Subject, learnt: Learnt, scene: &Scene, now: Time) {
        // Anyone can make such votes up, and each referral goes to every node.
        let is_known = scene.place.row_of(holder).is_some() || holder.is_named_guest() || holder.is_member();
        if !is_known || !scene.place.i_merge(votes.committee) {
            return;
        }
        let forks = self.duties.entry(votes.committee).or_default();
        let is_full = forks.values().map(|it| it.holders.len()).sum::<usize>() >= HOLDERS_PER_DUTY;
        if forks.len() >= UNKNOWN_VALUES_PER_DUTY && !forks.contains_key(&votes.value) {
            return;
        }
        let fork = forks.entry(votes.value).or_default();
        if is_full && !fork.holders.contains_key(&holder) {
            return;
        }
        let known = fork.holders.entry(holder).or_default();
        if votes.seats.is_subset(&known.seats) {
            return;
        }
        known.seats.add(&votes.seats);
        known.for_followers = TIMES_TOLD;
        if learnt == Learnt::AtFirstHand {
            known.for_column = TIMES_TOLD;
        }
        self.due = Some(self.due.unwrap_or(NEVER).min(now + TICK));
    }

    /// A peer has itself sent votes that were [noted](Self::note), and so knows their value.
    pub(crate) fn note_sender(&mut self, sender: Peer, votes: &Subject, scene: &Scene) {
        let fork = self.duties.get_mut(&votes.committee).and_then(|it| it.get_mut(&votes.value));
        if let (Some(fork), Peer::Node(node)) = (fork, sender)
            && scene.place.merges(node, votes.committee)
        {
            fork.merger.get_or_insert(node);
        }
    }

    /// The chain has told us of this value, so its votes take the usual way.
    pub(crate) fn forget(&mut self, value: &ValueName) {
        self.duties.values_mut().for_each(|forks| drop(forks.remove(value)));
    }

    /// A roster node has asked us for these votes. Tells the guests that hold any.
    pub(crate) fn name_asker<P>(&mut self, asker: NodeId, want: &Want, scene: &Scene, io: &mut Io<P>) {
        for (value, fork) in self.duties.get_mut(&want.committee).into_iter().flatten() {
            for (guest, holder) in fork.holders.range_mut(Peer::Guest(0)..) {
                if !holder.seats.is_disjoint(&want.wanted) && spend(&mut holder.askers, WITNESSES) {
                    let item = referral(want.committee, *value, &holder.seats, asker);
                    io.outbox.put(*guest, scene.slot(), &item, Turn::Repair);
                }
            }
        }
    }

    /// Sends a wave of referrals, if one is due. Returns when the next is.
    pub(crate) fn tend<P>(
        &mut self,
        followers: impl Fn(CommitteeIndex) -> Vec<Peer>,
        scene: &Scene,
        io: &mut Io<P>,
    ) -> Time {
        // Votes often outrun their block by a little, so none leaves before the totals are due.
        let due = self.due.map_or(NEVER, |due| due.max(self.rested_at).max(scene.times.first_total));
        let Some(me) = scene.place.me.filter(|_| due <= io.now) else { return due };
        for (&committee, forks) in &mut self.duties {
            let (mut for_column, mut for_followers) = (Vec::new(), Vec::new());
            for (value, fork) in forks {
                let mut has_news = false;
                for (peer, holder) in &mut fork.holders {
                    let name = if let Peer::Node(node) = peer { *node } else { me };
                    let item = || referral(committee, *value, &holder.seats, name);
                    for_column.extend(tell(&mut holder.for_column).then(item));
                    if tell(&mut holder.for_followers) {
                        has_news = true;
                        for_followers.extend(fork.merger.is_none().then(item));
                    }
                }
                let merger = fork.merger.filter(|_| has_news);
                let all = scene.committee(committee).all();
                for_followers.extend(merger.map(|merger| referral(committee, *value, &all, merger)));
            }
            let column = scene.place.column(committee).filter(|it| !io.peers.is_gone(*it));
            let column = column.map(|node| (Peer::Node(node), &for_column));
            for (to, items) in column.chain(followers(committee).into_iter().map(|it| (it, &for_followers))) {
                items.iter().for_each(|item| io.outbox.put(to, scene.slot(), item, Turn::Repair));
            }
        }
        self.rested_at = io.now + scene.times.round() * (1 + self.waves / PROMPT_WAVES);
        self.waves += 1;
        let mut holders = self.duties.values().flat_map(BTreeMap::values).flat_map(|it| it.holders.values());
        self.due = holders.any(|it| it.for_followers > 0).then_some(self.rested_at);
        self.due.unwrap_or(NEVER)
    }
}

/// Whom one duty has been referred to, and for which seats.
#[derive(Debug, Default)]
pub(crate) struct Referred {
    holders: Vec<NodeId>,
    follows: usize,
    pub(crate) seats: Seats,
}

impl Referred {
    /// Returns whether the quota has room for this holder.
    pub(crate) fn admit(&mut self, node: NodeId) -> bool {
        if !self.holders.contains(&node) && self.holders.len() < HOLDERS_PER_DUTY {
            self.holders.push(node);
        }
        self.holders.contains(&node)
    }

    /// Uses up one of the times that a supplier may hand us on.
    pub(crate) fn may_follow(&mut self) -> bool {
        spend(&mut self.follows, 2 * usize::from(TIMES_TOLD))
    }
}
