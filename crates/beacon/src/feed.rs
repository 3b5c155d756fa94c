//! What the beacon nodes have said, and which value is each slot's head.
//!
//! Every value that a usable beacon node gives is known at once, since another operator's may prefer it. The head
//! is the followed node's value as soon as that holds the slot's block. If it has none by the [deadline](deadline),
//! the head is the value of the first node that has one, or else of the first that answered.
//!
//! A feed [in step with clients](BeaconFeed::in_step_with_clients) waits longer, and then asks once more. Like a client, it waits
//! for that answer from a beacon node that has stalled, unless another has given one.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use chain::{EpochInfo, Feed};
use parking_lot::RwLock;
use tokio::sync::Notify;
use types::{AttestationData, Epoch, Hash256, Slot, Spec};

use crate::chain_time::{ChainTime, Reading};

/// The previous epoch, the current one and the next.
const EPOCHS_KEPT: usize = 3;
/// As long as a node keeps a slot's aggregates.
const SLOTS_KEPT: usize = 64;
/// Rival heads in one slot. Each costs the node a tally for each committee.
const MAX_VALUES: usize = 16;
/// For the signer and its disk, so that a vote is in the node by the time that it is due.
const TIME_TO_SIGN: Duration = Duration::from_millis(250);

/// The part of a slot by which the last question comes before the deadline.
const LAST_LOOK_DIVISOR: u32 = 32;
/// In step with clients, the part of a slot that the followed node has for its last answer.
const LAST_ANSWER_DIVISOR: u32 = 8;
/// The share of a slot until which it waits for an answer that no beacon node has given since the votes were due.
const WAIT_UNTIL: f64 = 0.9;

/// Reads the time since the Unix epoch.
pub type Clock = Arc<dyn Fn() -> Duration + Send + Sync>;

/// When validators stop waiting for the block of `slot`.
fn deadline(spec: &Spec, slot: Slot) -> Duration {
    let due = spec.deadlines(slot).votes(spec.slot_duration());
    spec.slot_start(slot) + due - TIME_TO_SIGN.min(due / 4)
}

/// What one beacon node would vote for.
#[derive(Clone)]
pub(crate) struct Report {
    pub value: AttestationData,
    /// Whether the value's block is of the value's slot.
    pub has_block: bool,
    /// Whether that beacon node was the followed one.
    pub is_followed: bool,
}

#[derive(Default)]
struct Reports {
    values: Vec<AttestationData>,
    /// By the beacon node's place in the list.
    latest: BTreeMap<usize, Report>,
    /// Whether the followed node has answered since the votes were due, and whether any has.
    has_last_answer: bool,
    has_any_last_answer: bool,
}

#[derive(Default)]
struct State {
    time: ChainTime,
    /// The latest slot that is known to have begun. Later ones may have too.
    begun: Option<Slot>,
    epochs: BTreeMap<Epoch, EpochInfo>,
    /// The epochs whose committees a head has put in doubt, each with the block that it says decides them.
    doubts: BTreeMap<Epoch, Hash256>,
    slots: BTreeMap<Slot, Reports>,
    open_questions: usize,
}

/// Lives while a beacon node is being asked.
pub(crate) struct Question<'a>(&'a BeaconFeed);

impl Drop for Question<'_> {
    fn drop(&mut self) {
        self.0.state.write().open_questions -= 1;
    }
}

/// A feed that is empty until [`follow`](crate::follow) fills it.
pub struct BeaconFeed {
    spec: Spec,
    clock: Clock,
    monotonic: Clock,
    is_in_step: bool,
    state: RwLock<State>,
    pub(crate) new_doubt: Notify,
}

impl BeaconFeed {
    /// Starts from the network file's constants, which are left as they are.
    pub fn new(spec: &Spec, clock: Clock) -> Self {
        let spec = Spec { forks: spec.forks.to_vec().into(), ..spec.clone() };
        let made = Instant::now();
        Self {
            spec,
            clock,
            monotonic: Arc::new(move || made.elapsed()),
            is_in_step: false,
            state: RwLock::default(),
            new_doubt: Notify::new(),
        }
    }

    /// On another monotonic clock than the machine's.
    pub fn with_monotonic(self, monotonic: Clock) -> Self {
        Self { monotonic, ..self }
    }

    /// Waits for a slot's block as long as a validator client does, so that our votes are for the same head as theirs.
    /// A value that few have voted for may have no aggregator. In a slot with no block, the votes are then a moment
    /// too late for the delivery promise.
    pub fn in_step_with_clients(self, is_in_step: bool) -> Self {
        Self { is_in_step, ..self }
    }

    /// When to ask for the slot's value for the last time, in case an event was lost.
    pub(crate) fn last_look(&self, slot: Slot) -> Duration {
        let early = deadline(&self.spec, slot) - self.spec.slot_duration() / LAST_LOOK_DIVISOR;
        if self.is_in_step { self.spec.votes_due(slot) } else { early }
    }

    /// When there is a head at the latest, if any beacon node has answered.
    pub(crate) fn head_due(&self, slot: Slot) -> Duration {
        self.head_due_in(&self.state.read(), slot)
    }

    fn head_due_in(&self, state: &State, slot: Slot) -> Duration {
        let has_answer = state.slots.get(&slot).is_some_and(|reports| reports.has_any_last_answer);
        if !self.is_in_step {
            deadline(&self.spec, slot)
        } else if state.open_questions > 0 && !has_answer {
            self.spec.slot_start(slot) + self.spec.slot_duration().mul_f64(WAIT_UNTIL)
        } else {
            self.spec.votes_due(slot) + self.spec.slot_duration() / LAST_ANSWER_DIVISOR
        }
    }

    pub(crate) fn open_question(&self) -> Question<'_> {
        self.state.write().open_questions += 1;
        Question(self)
    }

    /// The constants to sign and verify under. Their forks follow the beacon nodes', in every clone too.
    pub fn spec(&self) -> &Spec {
        &self.spec
    }

    pub(crate) fn now(&self) -> Duration {
        (self.clock)()
    }

    /// Sleeps in steps, so that a change of the clock is noticed. It ends early if the clock is put back.
    pub(crate) async fn sleep_until(&self, unix_time: Duration) {
        let wait = || unix_time.saturating_sub(self.now());
        let longest = wait() + self.spec.slot_duration();
        while !wait().is_zero() && wait() <= longest {
            tokio::time::sleep(wait().min(Duration::from_millis(250))).await;
        }
    }

    /// Notes a beacon node's word that `slot` has begun.
    pub(crate) fn hear_of(&self, slot: Slot) {
        let mut state = self.state.write();
        state.begun = state.begun.max(Some(slot));
    }

    pub(crate) fn monotonic(&self) -> Duration {
        (self.monotonic)()
    }

    /// Notes that the clock of beacon node `rank` was in `range` at some moment since `asked_at`, which is monotonic.
    pub(crate) fn note_time(&self, rank: usize, range: Range<Duration>, asked_at: Duration) {
        let at = self.monotonic();
        let range = range.start..range.end.saturating_add(at.saturating_sub(asked_at));
        self.state.write().time.note(rank, Reading { at, range }, 2 * self.spec.slot_duration());
    }

    /// Takes the answer of beacon node `rank` about `slot`.
    pub(crate) fn report(&self, rank: usize, slot: Slot, report: Report) -> Result<()> {
        let (value, epoch) = (&report.value, self.spec.epoch_of(slot));
        ensure!(
            value.slot == slot && value.target.epoch == epoch && value.source.epoch <= epoch,
            "its attestation data does not fit the slot"
        );
        self.spec.check_index(value).map_err(|rule| anyhow!("its data.index is {}; {rule}", value.index))?;
        let mut state = self.state.write();
        let reports = state.slots.entry(slot).or_default();
        if !reports.values.contains(value) {
            ensure!(reports.values.len() < MAX_VALUES, "it has given over {MAX_VALUES} heads in one slot");
            reports.values.push(value.clone());
        }
        // Beacon nodes that agree on an earlier slot's block may disagree on whether its payload came.
        let other_status = AttestationData { index: value.index ^ 1, ..value.clone() };
        if self.spec.has_gloas(slot)
            && !report.has_block
            && reports.values.len() < MAX_VALUES / 2
            && !reports.values.contains(&other_status)
        {
            reports.values.push(other_status);
        }
        let is_last = self.now() >= self.spec.votes_due(slot);
        reports.has_last_answer |= is_last && report.is_followed;
        reports.has_any_last_answer |= is_last;
        reports.latest.insert(rank, report);
        if state.slots.len() > SLOTS_KEPT {
            state.slots.pop_first();
        }
        Ok(())
    }

    /// The latest slot up to `last` whose block any beacon node had in time.
    pub(crate) fn latest_block(&self, last: Slot) -> Option<Slot> {
        let has_block = |reports: &Reports| reports.latest.values().any(|report| report.has_block);
        self.state.read().slots.range(..=last).rfind(|(_, reports)| has_block(reports)).map(|(slot, _)| *slot)
    }

    pub(crate) fn set_epoch(&self, epoch: Epoch, info: EpochInfo) {
        let State { epochs, doubts, .. } = &mut *self.state.write();
        epochs.insert(epoch, info);
        if epochs.len() > EPOCHS_KEPT {
            epochs.pop_first();
        }
        doubts.retain(|epoch, _| epochs.contains_key(epoch));
    }

    /// Notes which block decides the committees of `epoch`, by the followed node's new head.
    pub(crate) fn hear_dependent_root(&self, epoch: Epoch, root: Hash256) {
        let mut state = self.state.write();
        if state.epochs.get(&epoch).is_some_and(|held| held.seed != root) {
            state.doubts.insert(epoch, root);
            self.new_doubt.notify_one();
        }
    }

    pub(crate) fn doubt(&self, epoch: Epoch) -> Option<Hash256> {
        self.state.read().doubts.get(&epoch).copied()
    }

    /// The epoch has been asked about since `doubt` was raised. A later one stands.
    pub(crate) fn settle(&self, epoch: Epoch, doubt: Hash256) {
        self.state.write().doubts.retain(|held, root| (*held, *root) != (epoch, doubt));
    }

    /// Whether a vote in `slot` should wait a moment, because its committees are being read again.
    pub fn awaits_committees(&self, slot: Slot) -> bool {
        self.doubt(self.spec.epoch_of(slot)).is_some() && self.now() < self.head_due(slot)
    }

    /// The block that decides the committees of `epoch`, by the latest word. They may not have been read yet.
    pub fn dependent_root(&self, epoch: Epoch) -> Option<Hash256> {
        self.doubt(epoch).or_else(|| Some(self.epoch(epoch)?.seed))
    }

    fn head_of(&self, state: &State, slot: Slot) -> Option<AttestationData> {
        let reports = state.slots.get(&slot)?;
        let in_order = || reports.latest.values();
        let on_time = in_order().find(|report| report.is_followed && report.has_block);
        let overdue = || in_order().min_by_key(|report| !report.has_block);
        let is_overdue = reports.has_last_answer || self.now() >= self.head_due_in(state, slot);
        on_time.or_else(|| overdue().filter(|_| is_overdue)).map(|report| report.value.clone())
    }
}

impl Feed for BeaconFeed {
    fn current_slot(&self, _: Duration) -> Option<Slot> {
        let state = self.state.read();
        self.spec.slot_at(state.time.now(self.now(), self.monotonic())?).max(state.begun)
    }

    fn epoch(&self, epoch: Epoch) -> Option<EpochInfo> {
        self.state.read().epochs.get(&epoch).cloned()
    }

    fn values(&self, slot: Slot) -> Vec<AttestationData> {
        let state = self.state.read();
        let Some(reports) = state.slots.get(&slot) else { return Vec::new() };
        let (head, mut values) = (self.head_of(&state, slot), reports.values.clone());
        values.sort_by_key(|value| Some(value) != head.as_ref());
        values
    }

    fn head(&self, slot: Slot) -> Option<AttestationData> {
        self.head_of(&self.state.read(), slot)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU64;
    use std::sync::atomic::Ordering::Relaxed;

    use types::Hash256;

    use super::*;

    fn value(block: u8) -> AttestationData {
        AttestationData { beacon_block_root: Hash256::repeat_byte(block), ..AttestationData::default() }
    }

    /// The head just before the deadline and at it, after reports of `(rank, block, has_block)`. Rank 0 is followed.
    fn heads(reports: &[(usize, u8, bool)]) -> [Option<u8>; 2] {
        let ms = Arc::new(AtomicU64::new(0));
        let clock = ms.clone();
        let feed =
            BeaconFeed::new(&Spec::ethereum(1), Arc::new(move || Duration::from_millis(clock.load(Relaxed))));
        for &(rank, block, has_block) in reports {
            feed.report(rank, Slot(0), Report { value: value(block), has_block, is_followed: rank == 0 })
                .unwrap();
            assert!(feed.values(Slot(0)).contains(&value(block)), "every value is known at once");
        }
        [3749, 3750].map(|at| {
            ms.store(at, Relaxed);
            feed.head(Slot(0)).map(|head| head.beacon_block_root[0])
        })
    }

    #[test]
    fn the_head_waits_for_the_slots_block_until_the_deadline() {
        assert_eq!(heads(&[]), [None, None]);
        assert_eq!(heads(&[(1, 2, false), (0, 1, false)]), [None, Some(1)]);
        assert_eq!(heads(&[(0, 1, false), (0, 2, true)]), [Some(2), Some(2)]);
    }

    #[test]
    fn in_step_with_clients_the_head_is_what_the_beacon_node_says_when_votes_are_due() {
        let head_at = |reports: &[(u64, u8)], at: u64| {
            let ms = Arc::new(AtomicU64::new(0));
            let clock = ms.clone();
            let clock = Arc::new(move || Duration::from_millis(clock.load(Relaxed)));
            let feed = BeaconFeed::new(&Spec::ethereum(1), clock).in_step_with_clients(true);
            for &(when, block) in reports {
                ms.store(when, Relaxed);
                feed.report(0, Slot(0), Report { value: value(block), has_block: false, is_followed: true })
                    .unwrap();
            }
            ms.store(at, Relaxed);
            feed.head(Slot(0)).map(|head| head.beacon_block_root[0])
        };
        assert_eq!([4000, 5499, 5500].map(|at| head_at(&[(0, 1)], at)), [None, None, Some(1)]);
        assert_eq!(head_at(&[(0, 1), (4010, 2)], 4010), Some(2));
    }

    #[test]
    fn a_fallbacks_block_counts_only_if_the_followed_node_has_none_by_the_deadline() {
        assert_eq!(heads(&[(0, 1, false), (1, 3, true)]), [None, Some(3)]);
        assert_eq!(heads(&[(1, 3, true), (0, 2, true)]), [Some(2), Some(2)]);
    }

    #[test]
    fn under_gloas_the_deadline_is_earlier_and_an_old_block_is_known_with_either_payload_status() {
        let deadlines = types::Deadlines { attestation_due_bps: 2500, aggregate_due_bps: 5000 };
        let gloas = types::Fork { name: "gloas".into(), epoch: 0, version: Default::default(), deadlines };
        let spec = Spec { forks: vec![gloas].into(), ..Spec::ethereum(1) };
        let feed = BeaconFeed::new(&spec, Arc::new(|| Duration::from_millis(2750)));
        let full = AttestationData { index: 1, ..value(1) };
        let report =
            |value, has_block| feed.report(0, Slot(0), Report { value, has_block, is_followed: true });
        report(full.clone(), false).unwrap();
        assert_eq!(feed.head(Slot(0)), Some(full.clone()));
        report(value(2), true).unwrap();
        assert_eq!(feed.values(Slot(0)), [value(2), full, value(1)]);
        assert!(report(AttestationData { index: 2, ..value(1) }, false).is_err());
    }

    #[test]
    fn a_value_of_another_slot_or_fork_is_refused() {
        let feed = BeaconFeed::new(&Spec::ethereum(1), Arc::new(Duration::default));
        let report = |value| Report { value, has_block: true, is_followed: true };
        assert!(feed.report(0, Slot(1), report(value(1))).is_err());
        assert!(feed.report(0, Slot(0), report(AttestationData { index: 1, ..value(1) })).is_err());
        assert_eq!(feed.values(Slot(0)), []);
    }
}
