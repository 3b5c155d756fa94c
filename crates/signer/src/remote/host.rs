//! What the nodes have told us, as the signer's thread reads it.

use std::cmp::{Reverse, max_by_key};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;

use chain::Monotonic;
use rustc_hash::FxHashMap;
use tokio::sync::mpsc::Sender;
use tokio::sync::{Notify, oneshot};
use tracing::{info, warn};
use types::{
    AttestationData, BatchAttestation, Epoch, Hash256, PublicKeyBytes, Slot, ValidatorIndex, WireAttestation,
};

use super::client::{Announcement, OnDuty};
use super::metrics::{Metrics, NO_HEAD};
use crate::worker::Host;
use crate::{
    Backing, Ballot, Clock, Duty, Key, Latest, Membership, PeersClocks, PeersTime, PeersWord, Progress,
    Reached, Refusal, Signer,
};

/// What the signer has released, on its way to a node.
#[derive(Default)]
pub(super) struct Parcel {
    pub memberships: Vec<Announcement>,
    pub votes: Vec<WireAttestation>,
    /// Whether some node has taken all of it.
    pub taken: AtomicBool,
}

/// The previous epoch, the current one and the next.
const EPOCHS_KEPT: usize = 3;
/// The running slot's, and one that a slow node gives after its slot has ended.
const HEADS_KEPT: usize = 2;
/// A node that runs tells the time eight times a slot, so one that has not for this long has gone.
const GONE_AFTER: Duration = Duration::from_secs(4);

/// An epoch's duties.
pub(super) struct Duties {
    pub listed: Vec<(Slot, Duty)>,
    /// How often the keys had changed when they were asked for.
    pub key_changes: u64,
    /// How many of the keys were known to be validators then.
    pub validators: usize,
    /// Beside a beacon chain, the block that decided them then.
    pub dependent_root: Option<Hash256>,
}

/// Shared by all followers. Of the nodes that have a say, whichever answers a question first is believed.
pub(super) struct Knowledge {
    known: Mutex<Known>,
    pub keys_changed: Notify,
    pub has_keystores: bool,
}

/// When a node was asked.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Question {
    /// How often the keys had changed.
    pub key_changes: u64,
    pub at: Monotonic,
}

#[derive(Clone, Copy)]
struct Heard {
    word: PeersWord,
    /// The time that over half of the peers have reached, once more than a [few](Backing::Few) have had a say.
    reached: Option<Reached>,
    at: Monotonic,
}

struct Known {
    /// All reports in one, and the first question that was answered after the latest change of keys that has had one.
    progress: Option<(Progress, Question)>,
    /// Each node's last word on how late it can be, by its place in the list.
    latest: BTreeMap<usize, Latest>,
    /// The last word of each node's peers.
    peers_time: BTreeMap<usize, Heard>,
    /// Whether any node has done asking its peers.
    is_time_told: bool,
    heads: BTreeMap<Slot, AttestationData>,
    indices: FxHashMap<PublicKeyBytes, Option<ValidatorIndex>>,
    /// How many of the keys have one.
    validators: usize,
    /// The indices that have turned out not to be these keys', and that the signer has yet to forget.
    outdated: Vec<ValidatorIndex>,
    /// How often the keys, or their indices, have changed.
    key_changes: u64,
    /// Outdated ones serve until they are replaced.
    duties: BTreeMap<Epoch, Duties>,
    /// The last slot in which votes were barred, and whose.
    barred: Option<(Slot, Vec<ValidatorIndex>)>,
    /// Parcels that some follower may still hold.
    under_way: Vec<(Slot, Weak<Parcel>)>,
}

impl Knowledge {
    pub(super) fn new<'a>(keys: impl IntoIterator<Item = &'a Key>) -> Self {
        let indices = keys.into_iter().map(|key| (key.public().into(), None)).collect();
        let known = Mutex::new(Known {
            progress: None,
            latest: BTreeMap::new(),
            peers_time: BTreeMap::new(),
            is_time_told: false,
            heads: BTreeMap::new(),
            indices,
            validators: 0,
            outdated: Vec::new(),
            key_changes: 0,
            duties: BTreeMap::new(),
            barred: None,
            under_way: Vec::new(),
        });
        Knowledge { known, keys_changed: Notify::new(), has_keystores: false }
    }

    pub(super) fn with_keystores(self, has_keystores: bool) -> Self {
        Self { has_keystores, ..self }
    }

    /// The last slot in which votes were barred and their validators, unless that is the `known` one.
    pub(super) fn barred_since(&self, known: Option<Slot>) -> Option<(Slot, Vec<ValidatorIndex>)> {
        self.lock().barred.as_ref().filter(|(slot, _)| Some(*slot) != known).cloned()
    }

    fn lock(&self) -> MutexGuard<'_, Known> {
        self.known.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Takes a report. `now` gives our clock's slot. An answer to a question from before the keys changed
    /// serves the keys that were there, and only new ones wait for the next.
    pub(super) fn hear(
        &self,
        progress: Progress,
        head: Option<AttestationData>,
        asked: Question,
        now: impl FnOnce() -> Slot,
    ) {
        let mut known = self.lock();
        // The signer may not have read the last report yet, and goes by the highest of all.
        let (old, first) = known.progress.unwrap_or((progress, asked));
        let asked = max_by_key(first, asked, |it| (it.key_changes, Reverse(it.at)));
        let latest = |it: Progress| it.slot.map(|slot| slot.saturating_add(it.unsure_by));
        let slot = old.slot.max(progress.slot);
        let unsure_by = latest(old).max(latest(progress)).and_then(|latest| latest.since(slot?)).unwrap_or(0);
        // A report that was ahead must not open those slots when our clock leaps too. Nodes are asked in every slot.
        let all = Progress { slot, unsure_by, source: old.source.max(progress.source) }.up_to(now());
        known.progress = Some((all, asked));
        if let Some(head) = head {
            let slot = head.slot;
            known.heads.entry(slot).or_insert(head);
            keep_nearest(&mut known.heads, HEADS_KEPT, |held| held.0.abs_diff(slot.0));
        }
    }

    /// The reports, for the signer. Slots in doubt are given once: it keeps what they bar, and they say nothing of later keys.
    fn read_progress(&self) -> Option<(Progress, Monotonic)> {
        let mut known = self.lock();
        let (progress, asked) = known.progress.as_mut()?;
        Some((Progress { unsure_by: std::mem::take(&mut progress.unsure_by), ..*progress }, asked.at))
    }

    /// Call it before [`Self::hear`] with the rest of that answer. Two questions can be under way, and the earlier one's
    /// answer must not lower the bound that the later one's gave.
    pub(super) fn bound(&self, rank: usize, latest: Latest) {
        let mut known = self.lock();
        let is_overtaken = known
            .latest
            .get(&rank)
            .is_some_and(|held| held.asked_at > latest.asked_at && held.time >= latest.time);
        if !is_overtaken {
            known.latest.insert(rank, latest);
        }
    }

    /// Takes a word that was given within the monotonic times `given`. A node that has restarted, or has lost its peers,
    /// takes back nothing that they said.
    pub(super) fn hear_peers(&self, rank: usize, told: PeersTime<PeersClocks>, given: Range<Monotonic>) {
        let mut known = self.lock();
        known.is_time_told |= !told.holds_up(self.has_keystores);
        let Some(clocks) = told.told() else { return };
        let (last, was_enough) =
            known.peers_time.get(&rank).map_or((None, false), |it| (Some(it.word), it.reached.is_some()));
        // It moves the last word no further than it must, so a slow answer neither bars more nor less.
        let near = |new: Reached, last: Option<Reached>| {
            let expected = last.map_or(new.by, |last| last.by.when(last.time, new.time));
            Reached { by: expected.min(given.end).max(given.start), ..new }
        };
        let is_enough = clocks.backing > Backing::Few;
        let PeersWord { earliest, latest } = clocks.word(given.clone(), self.has_keystores);
        let earliest = earliest.map(|it| near(it, last.and_then(|last| last.earliest)));
        let mut word = PeersWord { earliest, latest: near(latest, last.map(|last| last.latest)) };
        if let Some(last) = last.filter(|_| was_enough && !is_enough) {
            word = PeersWord { latest: max_by_key(word.latest, last.latest, |it| it.at(given.end)), ..last };
        }
        // A node that has gone cannot take back a limit that was too low. So that yields to this node's, or if this
        // gives none, rises to the time that its peers have reached.
        let reached = Reached { time: clocks.earliest.min(clocks.latest), by: given.end };
        for heard in known.peers_time.values_mut().filter(|it| given.start.since(it.at) > GONE_AFTER) {
            heard.word.earliest.take_if(|_| word.earliest.is_some());
            if let Some(limit) = heard.word.earliest.as_mut().filter(|_| is_enough) {
                *limit = max_by_key(*limit, reached, |it| it.at(given.end));
            }
        }
        // What the peers have said since replaces what they told a node that has gone, as it would have there.
        if let Some(age) = clocks.age.filter(|_| clocks.backing == Backing::Firm) {
            known.peers_time.retain(|_, heard| given.start.since(heard.at) <= age.max(GONE_AFTER));
        }
        let before = known.peers_time.get(&rank).and_then(|it| it.reached);
        let reached = is_enough.then(|| near(reached, before)).or(before);
        known.peers_time.insert(rank, Heard { word, reached, at: given.end });
    }

    pub(super) fn peers_time(&self) -> Option<Vec<PeersWord>> {
        let known = self.lock();
        let mut words = Vec::from_iter(known.peers_time.values().map(|it| it.word));
        // Nodes of the previous release give no limit. Their one time is too low if half of their peers are slow, so it
        // stands in only where nothing else would stop a clock that is ahead.
        if self.has_keystores && words.iter().all(|it| it.earliest.is_none()) {
            words.iter_mut().zip(known.peers_time.values()).for_each(|(word, it)| word.earliest = it.reached);
        }
        known.is_time_told.then_some(words)
    }

    pub(super) fn latest(&self) -> Vec<Latest> {
        self.lock().latest.values().copied().collect()
    }

    /// Whether something is on its way to the nodes, and none has taken it yet. What is of an earlier slot never will be,
    /// though it stays in the outbox of a node that is away.
    pub(super) fn is_sending(&self, current: Option<Slot>) -> bool {
        let is_untaken = |parcel: Arc<Parcel>| !parcel.taken.load(Relaxed);
        (self.lock().under_way.iter())
            .any(|(slot, parcel)| Some(*slot) >= current && parcel.upgrade().is_some_and(is_untaken))
    }

    pub(super) fn has_head(&self, slot: Slot) -> bool {
        let known = self.lock();
        let is_current = |(progress, asked): (Progress, Question)| {
            progress.slot >= Some(slot) && asked.key_changes == known.key_changes
        };
        known.progress.is_some_and(is_current) && known.heads.contains_key(&slot)
    }

    pub(super) fn has_duties(&self, epoch: Epoch) -> bool {
        let known = self.lock();
        known
            .duties
            .get(&epoch)
            .is_some_and(|held| (held.key_changes, held.validators) == (known.key_changes, known.validators))
    }

    pub(super) fn dependent_root(&self, epoch: Epoch) -> Option<Hash256> {
        self.lock().duties.get(&epoch)?.dependent_root
    }

    /// Our validators in a batch, by the duties held now.
    pub(super) fn members_of(&self, epoch: Epoch, batch: &BatchAttestation) -> Vec<ValidatorIndex> {
        let known = self.lock();
        let listed = known.duties.get(&epoch).into_iter().flat_map(|held| &held.listed);
        let is_member = |(slot, duty): &&(Slot, Duty)| {
            (*slot, u64::from(duty.committee)) == (batch.data.slot, batch.committee_index)
                && batch.aggregation_bits.get(duty.position as usize)
        };
        listed.filter(is_member).map(|(_, duty)| duty.validator).collect()
    }

    pub(super) fn key_changes(&self) -> u64 {
        self.lock().key_changes
    }

    pub(super) fn set_keys(&self, keys: Vec<PublicKeyBytes>) {
        let mut known = self.lock();
        known.indices =
            keys.into_iter().map(|key| (key, known.indices.get(&key).copied().flatten())).collect();
        known.validators = known.indices.values().flatten().count();
        known.key_changes += 1;
        self.keys_changed.notify_waiters();
    }

    pub(super) fn unregistered(&self) -> Vec<PublicKeyBytes> {
        self.lock().indices.iter().filter(|(_, index)| index.is_none()).map(|(key, _)| *key).collect()
    }

    /// Notes which validators our keys are.
    pub(super) fn register(&self, found: Vec<(PublicKeyBytes, ValidatorIndex)>) {
        let mut known = self.lock();
        for (key, validator) in found {
            known.indices.entry(key).and_modify(|index| *index = index.or(Some(validator)));
        }
        known.validators = known.indices.values().flatten().count();
    }

    /// Our keys whose index these duties do not bear out.
    pub(super) fn unconfirmed(&self, on_duty: &OnDuty) -> Vec<PublicKeyBytes> {
        let is_unconfirmed = |key, index: Option<_>| index.is_some_and(|it| on_duty.get(&it) != Some(key));
        self.lock()
            .indices
            .iter()
            .filter(|(key, index)| is_unconfirmed(*key, **index))
            .map(|it| *it.0)
            .collect()
    }

    /// Follows a chain that has taken back deposits, by what was `found` of those keys. Returns whether any index has changed.
    pub(super) fn renumber(&self, found: Vec<(PublicKeyBytes, ValidatorIndex)>, on_duty: &OnDuty) -> bool {
        let (mut known, found, mut outdated) = (self.lock(), FxHashMap::from_iter(found), BTreeSet::new());
        for (key, index) in &mut known.indices {
            // A node that knows nothing of a key may only be behind.
            let is_wrong = |held: &mut ValidatorIndex| {
                found.get(key).is_some_and(|it| it != held) || on_duty.get(held).is_some_and(|it| it != key)
            };
            outdated.extend(index.take_if(is_wrong));
        }
        if outdated.is_empty() {
            return false;
        }
        warn!(
            keys = outdated.len(),
            "the chain has taken back the indices of some keys; looking them up again"
        );
        known
            .duties
            .values_mut()
            .for_each(|it| it.listed.retain(|(_, it)| !outdated.contains(&it.validator)));
        known.validators -= outdated.len();
        known.outdated.extend(outdated);
        known.key_changes += 1;
        true
    }

    pub(super) fn validators(&self) -> Vec<ValidatorIndex> {
        self.lock().indices.values().flatten().copied().collect()
    }

    pub(super) fn learn_duties(&self, epoch: Epoch, duties: Duties) {
        let mut known = self.lock();
        if known
            .duties
            .get(&epoch)
            .is_none_or(|held| (held.key_changes, held.validators) <= (duties.key_changes, duties.validators))
        {
            known.duties.insert(epoch, duties);
        }
        keep_nearest(&mut known.duties, EPOCHS_KEPT, |held| held.abs_diff(epoch));
    }
}

/// Not the latest, since those may be of a time that a wrong clock has shown.
fn keep_nearest<K: Copy + Ord, V>(map: &mut BTreeMap<K, V>, room: usize, distance: impl Fn(&K) -> u64) {
    if map.len() > room {
        map.keys().rev().copied().max_by_key(distance).and_then(|furthest| map.remove(&furthest));
    }
}

pub(super) struct RemoteHost {
    pub knowledge: Arc<Knowledge>,
    pub metrics: Arc<Metrics>,
    pub outboxes: Vec<Sender<Arc<Parcel>>>,
    pub slot_length: Duration,
    /// Votes sent since the last log line.
    pub sent: usize,
    /// When the progress that the signer last read was asked for.
    pub asked_at: Option<Monotonic>,
    /// Dropped when the signer's thread ends.
    pub _running: oneshot::Sender<()>,
}

impl RemoteHost {
    /// A node whose outbox is full is away, and is sent everything again when it returns.
    fn send(&self, slot: Slot, parcel: Parcel) {
        let parcel = Arc::new(parcel);
        let mut known = self.knowledge.lock();
        known.under_way.retain(|(_, earlier)| earlier.strong_count() > 0);
        known.under_way.push((slot, Arc::downgrade(&parcel)));
        self.outboxes.iter().for_each(|outbox| drop(outbox.try_send(parcel.clone())));
    }
}

impl Host for RemoteHost {
    fn progress(&mut self) -> Option<Progress> {
        let (progress, asked_at) = self.knowledge.read_progress()?;
        self.asked_at = Some(asked_at);
        Some(progress)
    }

    fn progress_asked_at(&mut self) -> Option<Monotonic> {
        self.asked_at
    }

    fn latest(&mut self, _: &Clock<Monotonic>) -> Vec<Latest> {
        self.knowledge.latest()
    }

    fn peers_time(&mut self, _: &Clock<Monotonic>) -> Option<Vec<PeersWord>> {
        self.knowledge.peers_time()
    }

    fn duties(&mut self, slot: Slot, signer: &mut Signer) -> Option<Vec<Duty>> {
        let mut known = self.knowledge.lock();
        // A plan signs by index what the record has allowed for a key, so the two must part in both at once.
        let renumbered = signer.keyring.forget(&std::mem::take(&mut known.outdated));
        if !renumbered.is_empty() {
            signer.plans.values_mut().for_each(|plan| plan.remove(&renumbered));
        }
        let duties = &known.duties.get(&signer.spec.epoch_of(slot))?.listed;
        signer.identify(|key| *known.indices.get(&key.into())?);
        Some(duties.iter().filter(|(at, _)| *at == slot).map(|(_, duty)| *duty).collect())
    }

    fn dependent_root(&mut self, epoch: Epoch) -> Option<Hash256> {
        self.knowledge.dependent_root(epoch)
    }

    fn head(&mut self, slot: Slot) -> Option<AttestationData> {
        self.knowledge.lock().heads.get(&slot).cloned()
    }

    fn announce(&mut self, slot: Slot, memberships: Vec<Arc<Membership>>) {
        let memberships = memberships.iter().map(|it| it.as_ref().into()).collect();
        self.send(slot, Parcel { memberships, ..Parcel::default() });
    }

    fn submit(&mut self, data: &AttestationData, ballots: Vec<Ballot>, _: Duration) {
        let sent = ballots.iter().map(|ballot| ballot.voters().len()).sum::<usize>();
        self.sent += sent;
        self.metrics.votes.inc_by(sent as u64);
        let votes = ballots.iter().map(|ballot| ballot.to_wire(data)).collect();
        self.send(data.slot, Parcel { votes, ..Parcel::default() });
    }

    fn voted(&mut self, slot: Slot, sync: Duration, refused: &[(Refusal, Vec<ValidatorIndex>)]) {
        self.metrics.slot.set(slot.0 as i64);
        for (why, validators) in refused {
            self.metrics.not_signed(why.label()).inc_by(validators.len() as u64);
        }
        let barred = refused.iter().filter(|(why, _)| matches!(why, Refusal::Barred { .. }));
        let barred = Vec::from_iter(barred.flat_map(|(_, validators)| validators).copied());
        if !barred.is_empty() {
            self.knowledge.lock().barred = Some((slot, barred));
        }
        let refused: usize = refused.iter().map(|(_, validators)| validators.len()).sum();
        let sync_ms = sync.as_millis() as u64;
        info!(slot = slot.0, sent = std::mem::take(&mut self.sent), refused, sync_ms, "voted");
    }

    fn missed(&mut self, slot: Slot, votes: u64) {
        self.metrics.missed.inc_by(votes);
        warn!(
            slot = slot.0,
            votes, "the slot ended before its votes were signed; look for a slow disk or a lack of CPU"
        );
    }

    fn had_no_turn(&mut self, slot: Slot, signer: &Signer) {
        // Without duties, a slot's share of the keys is the best guess.
        let votes = (signer.public_keys().count() as u64).div_ceil(signer.spec.slots_per_epoch);
        if votes > 0 {
            self.metrics.not_signed(NO_HEAD).inc_by(votes);
            warn!(
                slot = slot.0,
                "no node gave the duties and the head of this slot; check this machine's clock, and the nodes' chain"
            );
        }
    }

    fn keys_changed(&mut self, signer: &Signer) {
        self.knowledge.set_keys(signer.keyring.all_public_keys().map(PublicKeyBytes::from).collect());
    }

    fn synced(&mut self, took: Duration) {
        self.metrics.disk_sync_time.observe(took.as_secs_f64());
        if took > self.slot_length / 30 {
            let sync_ms = took.as_millis() as u64;
            warn!(
                sync_ms,
                "the disk is slow, and every vote waits for it; move data_dir, or a shared record's members, to a faster one"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(second: u64) -> Monotonic {
        Monotonic(Duration::from_secs(second))
    }

    fn clocks(time: u64, backing: Backing, age: Option<u64>) -> PeersClocks {
        let time = Duration::from_secs(time);
        PeersClocks { earliest: time, latest: time, backing, age: age.map(Duration::from_secs) }
    }

    /// A report with its head, in the slot that our clock shows too.
    fn report(knowledge: &Knowledge, slot: u64, key_changes: u64, asked_at: u64) -> Progress {
        let (slot, source) = (Slot(slot), Some(slot - 1));
        let (progress, head) = (
            Progress { slot: Some(slot), unsure_by: 0, source },
            AttestationData { slot, ..AttestationData::default() },
        );
        knowledge.hear(progress, Some(head), Question { key_changes, at: at(asked_at) }, || slot);
        progress
    }

    #[test]
    fn what_waits_for_a_node_that_is_away_holds_up_nothing_after_its_slot() {
        let (knowledge, parcel) = (Knowledge::new(&[]), Arc::new(Parcel::default()));
        knowledge.lock().under_way.push((Slot(5), Arc::downgrade(&parcel)));
        assert_eq!([5, 6].map(|slot| knowledge.is_sending(Some(Slot(slot)))), [true, false]);
    }

    #[test]
    fn a_slow_answer_on_the_time_does_not_lower_that_to_a_later_question() {
        let knowledge = Knowledge::new(&[]);
        let answers = [[100, 2, 3], [50, 1, 4], [60, 6, 7], [90, 5, 8]].map(|seconds| {
            let [time, asked_at, heard_at] = seconds.map(Duration::from_secs);
            knowledge.bound(0, Latest { time, asked_at: Monotonic(asked_at), heard_at: Monotonic(heard_at) });
            knowledge.latest()[0].time.as_secs()
        });
        assert_eq!(answers, [100, 100, 60, 90]);
    }

    #[test]
    fn the_peers_word_is_awaited_and_then_outlasts_slow_answers_and_a_restart_of_the_node() {
        let (knowledge, second) = (Knowledge::new(&[]), Duration::from_secs);
        let ahead_after = |word: PeersTime<u64>, asked_at, heard_at| {
            knowledge.hear_peers(
                0,
                word.map(|time| clocks(time, Backing::Firm, None)),
                Monotonic(second(asked_at))..Monotonic(second(heard_at)),
            );
            knowledge.peers_time().map(|words| words[0].latest.at(Monotonic::default()).as_secs())
        };
        assert_eq!(ahead_after(PeersTime::Asking, 0, 0), None);
        assert_eq!(ahead_after(PeersTime::Told(103), 1, 5), Some(102));
        assert_eq!(ahead_after(PeersTime::Told(106), 6, 6), Some(100));
        assert_eq!(ahead_after(PeersTime::Told(110), 7, 15), Some(100));
        assert_eq!(ahead_after(PeersTime::Asking, 16, 16), Some(100));
        assert_eq!(ahead_after(PeersTime::Silent, 17, 17), Some(100));
        assert_eq!(ahead_after(PeersTime::Told(68), 18, 18), Some(50), "the peers' clocks were put right");
    }

    #[test]
    fn the_last_word_of_a_node_that_has_gone_yields_only_to_what_enough_peers_have_said_since() {
        let knowledge = Knowledge::new(&[]).with_keystores(true);
        let ahead_after = |rank, now, ahead, backing, age| {
            knowledge.hear_peers(rank, PeersTime::Told(clocks(now + ahead, backing, age)), at(now)..at(now));
            knowledge.peers_time().unwrap().iter().map(|it| it.latest.at(at(0)).as_secs()).max().unwrap()
        };
        assert_eq!(ahead_after(0, 10, 3600, Backing::Firm, Some(0)), 3600);
        assert_eq!(ahead_after(0, 10, 0, Backing::Few, Some(0)), 3600, "a few have lifted the bar");
        assert_eq!(ahead_after(1, 11, 0, Backing::Firm, Some(0)), 3600, "that node may still run");
        assert_eq!(ahead_after(1, 60, 0, Backing::Firm, Some(55)), 3600, "older answers have lifted it");
        assert_eq!(ahead_after(1, 60, 0, Backing::Weak, None), 3600, "the operator's word has lifted it");
        assert_eq!(ahead_after(1, 60, 0, Backing::Few, Some(0)), 3600);
        assert_eq!(ahead_after(1, 60, 0, Backing::Firm, Some(30)), 0);
    }

    #[test]
    fn a_node_that_has_gone_holds_nothing_back_while_another_gives_a_limit() {
        let knowledge = Knowledge::new(&[]).with_keystores(true);
        for (rank, now, told) in [(1, 10, 100), (0, 20, 120)] {
            knowledge.hear_peers(rank, PeersTime::Told(clocks(told, Backing::Weak, None)), at(now)..at(now));
        }
        let limits = knowledge.peers_time().unwrap().into_iter().filter_map(|it| it.earliest);
        assert_eq!(Vec::from_iter(limits.map(|it| it.at(at(20)).as_secs())), [120]);
    }

    #[test]
    fn a_node_that_gives_no_limit_lifts_that_of_one_that_has_gone_only_to_its_peers_time() {
        for (told, limit) in [(50, 110), (120, 120)] {
            let knowledge = Knowledge::new(&[]).with_keystores(true);
            knowledge.hear_peers(1, PeersTime::Told(clocks(100, Backing::Firm, Some(0))), at(10)..at(10));
            let older = PeersClocks { earliest: Duration::MAX, ..clocks(told, Backing::Weak, None) };
            knowledge.hear_peers(0, PeersTime::Told(older), at(20)..at(20));
            let limits = knowledge.peers_time().unwrap().into_iter().filter_map(|it| it.earliest);
            assert_eq!(limits.map(|it| it.at(at(20)).as_secs()).min(), Some(limit));
        }
    }

    #[test]
    fn nodes_that_give_no_limit_hold_keystores_to_the_earliest_of_their_times_until_another_gives_one() {
        let knowledge = Knowledge::new(&[]).with_keystores(true);
        let older = |time| PeersClocks { earliest: Duration::MAX, ..clocks(time, Backing::Weak, None) };
        let answers =
            [(0, older(100)), (1, older(90)), (1, older(105)), (2, clocks(110, Backing::Firm, Some(0)))];
        let limits = answers.map(|(rank, told)| {
            knowledge.hear_peers(rank, PeersTime::Told(told), at(10)..at(10));
            let limits = knowledge.peers_time().unwrap().into_iter().filter_map(|it| it.earliest);
            limits.map(|it| it.at(at(10)).as_secs()).min()
        });
        assert_eq!(limits, [100, 90, 100, 110].map(Some));
    }

    /// The time is 100. That node tells the same if it is 90, and this machine is fast.
    #[test]
    #[should_panic(expected = "the keystores are held back")]
    fn known_issue_731_an_older_node_whose_peers_were_slow_holds_no_keystore_back() {
        let knowledge = Knowledge::new(&[]).with_keystores(true);
        let told = PeersClocks { earliest: Duration::MAX, ..clocks(90, Backing::Weak, None) };
        knowledge.hear_peers(0, PeersTime::Told(told), at(10)..at(10));
        let mut limits = knowledge.peers_time().unwrap().into_iter().filter_map(|it| it.earliest);
        assert!(limits.all(|it| it.at(at(10)).as_secs() >= 100), "the keystores are held back");
    }

    #[test]
    fn a_change_of_keys_drops_no_head_or_source_and_has_the_nodes_asked_again() {
        let knowledge = Knowledge::new(&[]);
        let unread = report(&knowledge, 5, 0, 1);
        knowledge.set_keys(Vec::new());
        assert_eq!(knowledge.read_progress(), Some((unread, at(1))));
        let under_way = report(&knowledge, 6, 0, 2);
        assert_eq!(knowledge.read_progress(), Some((under_way, at(1))), "new keys must see that it is old");
        assert!(knowledge.lock().heads.contains_key(&Slot(6)));
        assert!(!knowledge.has_head(Slot(6)), "the nodes must be asked again");
        let fresh = report(&knowledge, 6, 1, 3);
        assert_eq!(knowledge.read_progress(), Some((fresh, at(3))));
        assert!(knowledge.has_head(Slot(6)));
    }

    #[test]
    fn what_was_heard_under_a_clock_that_was_ahead_does_not_hide_the_present() {
        let knowledge = Knowledge::new(&[]);
        for slot in [900, 901, 902, 5, 6] {
            assert!(!knowledge.has_head(Slot(slot)), "the nodes must be asked");
            report(&knowledge, slot, 0, 0);
            knowledge.learn_duties(
                slot,
                Duties { listed: Vec::new(), key_changes: 0, validators: 0, dependent_root: None },
            );
            assert!(knowledge.has_head(Slot(slot)) && knowledge.has_duties(slot));
        }
        let Progress { slot, unsure_by, .. } = knowledge.read_progress().unwrap().0;
        assert_eq!(slot, Some(Slot(6)), "a later leap of the clock would find those slots open");
        assert_eq!(6 + unsure_by, 902, "it may have been the true time");
    }

    #[test]
    fn a_report_that_the_signer_has_not_read_is_not_lost_to_the_next() {
        let knowledge = Knowledge::new(&[]);
        for (slot, unsure_by, source) in [(5, 3, Some(2)), (6, 0, None), (4, 1, Some(1))] {
            knowledge.hear(
                Progress { slot: Some(Slot(slot)), unsure_by, source },
                None,
                Question::default(),
                || Slot(6),
            );
        }
        let all = Progress { slot: Some(Slot(6)), unsure_by: 2, source: Some(2) };
        assert_eq!(knowledge.read_progress().unwrap().0, all);
    }

    #[test]
    fn reports_are_as_old_as_the_first_question_since_the_keys_changed() {
        let knowledge = Knowledge::new(&[]);
        let as_of = [(0, 5), (0, 3), (0, 7), (1, 9), (0, 8)].map(|(key_changes, asked_at)| {
            report(&knowledge, 5, key_changes, asked_at);
            knowledge.read_progress().unwrap().1
        });
        assert_eq!(as_of, [5, 3, 3, 9, 9].map(at));
    }
}
