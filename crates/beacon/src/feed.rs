//! What the beacon nodes have said, and which value is each slot's head.
//!
//! Every value that a usable beacon node gives is known at once, since another operator's may prefer it. The head
//! is the followed node's value as soon as that holds the slot's block. If it has none by the [deadline](deadline),
//! the head is that of a spare whose block builds on the followed node's head, or else the followed node's after all.
//! A spare that has only just taken over, and is on another fork, gives no head before then: the other may be back by it.
//!
//! A feed [in step with clients](BeaconFeed::in_step_with_clients) waits longer, and then asks once more. Like a client, it waits
//! for that answer from a beacon node that has stalled, unless another has given one.
//!
//! The value of a beacon node that was left for lacking blocks is neither known nor the head, until that wait has brought none.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use chain::{Clock, EpochInfo, Feed, Monotonic};
use parking_lot::RwLock;
use tokio::sync::{Notify, watch};
use types::{AttestationData, Checkpoint, Epoch, Hash256, Slot, Spec};

use crate::ancestry::{Ancestry, LONGEST_LAG};
use crate::chain_time::{ChainTime, Reading, drift_in, reached};
use crate::client::Header;
use crate::lineage::Lineage;
use crate::reports::{Followed, Report, Reports};
use crate::time_bounds::TimeBounds;

/// The previous epoch, the current one and the next. [Empty epochs](BeaconFeed::oldest_epoch) are kept beside them.
const EPOCHS_KEPT: usize = 3;
/// As long as a node keeps a slot's aggregates.
const SLOTS_KEPT: usize = 64;
/// For the signer and its disk, so that a vote is in the node by the time that it is due.
const TIME_TO_SIGN: Duration = Duration::from_millis(250);

/// The part of a slot by which the last question comes before the deadline.
const LAST_LOOK_DIVISOR: u32 = 32;
/// In step with clients, the share of the time from votes to aggregates that the followed node has for its last answer.
const LAST_ANSWER: f64 = 0.375;
/// The share of a slot until which it waits for an answer that no beacon node has given since the votes were due.
const WAIT_UNTIL: f64 = 0.9;
/// The share of the time from votes to aggregates for which a last resort waits if its source or fork may be old. By then a signer
/// has had time to sign a client's own value.
const AFTER_CLIENTS: f64 = 0.8;

/// The moment at this share of the time from when the slot's votes are due until its aggregates are.
fn before_aggregates(spec: &Spec, slot: Slot, share: f64) -> Duration {
    spec.votes_due(slot) + spec.aggregates_due(slot).saturating_sub(spec.votes_due(slot)).mul_f64(share)
}

/// When validators stop waiting for the block of `slot`.
fn deadline(spec: &Spec, slot: Slot) -> Duration {
    let due = spec.deadlines(slot).votes(spec.slot_duration());
    spec.slot_start(slot) + due - TIME_TO_SIGN.min(due / 4)
}

#[derive(Default)]
struct State {
    time: ChainTime,
    bounds: TimeBounds,
    /// The same with the answers of beacon nodes that are of no other use. Only its later bound counts.
    any_bounds: TimeBounds,
    /// The latest slot that is known to have begun. Later ones may have too.
    begun: Option<Slot>,
    /// The same by each one's place in the list, without what Sealcast nodes have said as mere fallbacks.
    begun_by: BTreeMap<usize, Slot>,
    epochs: BTreeMap<Epoch, EpochInfo>,
    /// Each block that has decided one of those, on whichever branch.
    seeds: BTreeSet<(Epoch, Hash256)>,
    /// The epochs whose committees a head has put in doubt, each with the block that it says decides them.
    doubts: BTreeMap<Epoch, Hash256>,
    /// When each of them came into doubt.
    doubted_since: BTreeMap<Epoch, Monotonic>,
    /// The last epoch whose committees a reorg may have changed without their being read again.
    outdated: Option<Epoch>,
    /// For this epoch and the previous one, the first epoch that the chain was then seen not to have reached.
    unreached: BTreeMap<Epoch, Epoch>,
    slots: BTreeMap<Slot, Reports>,
    /// The followed beacon node, and the head of each, by their places in the list.
    followed: Option<usize>,
    heads: BTreeMap<usize, Hash256>,
    /// The followed one, or else one that is slow.
    preferred: Option<usize>,
    lineage: Lineage,
    /// The block of the last event, from any of them.
    last_told: Option<Hash256>,
    /// The blocks that decide the committees, by each one's last event.
    deciders: BTreeMap<usize, Vec<(Epoch, Hash256)>>,
    /// The beacon nodes that are being asked.
    open_questions: BTreeSet<usize>,
    knows_forks: bool,
    knows_all_forks: bool,
    /// Whether the chain may have taken a fork that all of them lack.
    doubts_fork: bool,
    /// Those with another schedule of forks, which may yet be the chain's.
    unrefuted: Vec<usize>,
    ancestry: Ancestry,
    /// The values that the node's earlier lives have counted votes for.
    inherited: Vec<AttestationData>,
}

/// Lives while a beacon node is being asked.
pub(crate) struct Question<'a>(&'a BeaconFeed, usize);

impl Drop for Question<'_> {
    fn drop(&mut self) {
        self.0.state.write().open_questions.remove(&self.1);
    }
}

/// A feed that is empty until [`follow`](crate::follow) fills it.
pub struct BeaconFeed {
    spec: Spec,
    clock: Clock,
    monotonic: Clock<Monotonic>,
    is_in_step: bool,
    state: RwLock<State>,
    pub(crate) new_doubt: Notify,
    /// Changes when a client asks for a value, as it does on hearing of a block.
    pub(crate) clients_questions: watch::Sender<()>,
}

impl BeaconFeed {
    /// Starts from the network file's constants, which are left as they are.
    pub fn new(spec: &Spec, clock: Clock) -> Self {
        let spec = Spec { forks: spec.forks.to_vec().into(), ..spec.clone() };
        Self {
            spec,
            clock,
            monotonic: Monotonic::clock(),
            is_in_step: false,
            state: RwLock::default(),
            new_doubt: Notify::new(),
            clients_questions: watch::Sender::new(()),
        }
    }

    /// On another monotonic clock than the machine's.
    pub fn with_monotonic(self, monotonic: Clock<Monotonic>) -> Self {
        Self { monotonic, ..self }
    }

    /// Waits for a slot's block as long as a validator client does, so that our votes are for the same head as theirs.
    /// A value that few have voted for may have no aggregator. In a slot with no block, the votes are then a moment
    /// too late for the delivery promise.
    pub fn in_step_with_clients(self, is_in_step: bool) -> Self {
        Self { is_in_step, ..self }
    }

    /// When to ask for the slot's value, though no block has come.
    pub(crate) fn last_look(&self, slot: Slot) -> Duration {
        let early = deadline(&self.spec, slot) - self.spec.slot_duration() / LAST_LOOK_DIVISOR;
        if self.is_in_step { self.spec.votes_due(slot) } else { early }
    }

    /// When there is a head at the latest, if any beacon node has answered.
    pub(crate) fn head_due(&self, slot: Slot) -> Duration {
        self.head_due_in(&self.state.read(), slot)
    }

    fn head_due_in(&self, state: &State, slot: Slot) -> Duration {
        let due =
            if self.is_in_step { self.last_answer_due(state, slot) } else { deadline(&self.spec, slot) };
        let after_clients = before_aggregates(&self.spec, slot, AFTER_CLIENTS);
        if state.doubts_fork || self.may_have_old_source(state, slot) { due.max(after_clients) } else { due }
    }

    /// Whether there is only a last resort, whose source no usable beacon node has given in this epoch. The chain may have
    /// justified as that began.
    fn may_have_old_source(&self, state: &State, slot: Slot) -> bool {
        let resort = state.slots.get(&slot).and_then(|reports| reports.last_resort.as_ref());
        resort.zip(self.best(state, slot)).is_some_and(|(resort, best)| {
            let of_epoch = state.slots.range(self.spec.first_slot(self.spec.epoch_of(slot))..=slot);
            let mut given = of_epoch.flat_map(|(_, reports)| reports.latest.values());
            std::ptr::eq(resort, best) && given.all(|it| it.value.source != resort.value.source)
        })
    }

    fn last_answer_due(&self, state: &State, slot: Slot) -> Duration {
        let has_answer = self.best(state, slot).is_some_and(|report| report.is_last);
        if !state.open_questions.is_empty() && !has_answer {
            self.spec.slot_start(slot) + self.spec.slot_duration().mul_f64(WAIT_UNTIL)
        } else {
            before_aggregates(&self.spec, slot, LAST_ANSWER)
        }
    }

    pub(crate) fn open_question(&self, rank: usize) -> Question<'_> {
        self.state.write().open_questions.insert(rank);
        Question(self, rank)
    }

    pub(crate) fn is_being_asked(&self, rank: usize) -> bool {
        self.state.read().open_questions.contains(&rank)
    }

    /// Whether `slot` has no head yet, and beacon node `rank` may be about to give one.
    pub(crate) fn awaits_answer(&self, rank: usize, slot: Slot) -> bool {
        let (state, start) = (self.state.read(), self.spec.slot_start(slot));
        state.open_questions.contains(&rank)
            && self.head_of(&state, slot).is_none()
            && (start..start + self.spec.slot_duration().mul_f64(WAIT_UNTIL)).contains(&self.now())
    }

    /// The constants to sign and verify under. Their forks follow the beacon nodes', in every clone too.
    pub fn spec(&self) -> &Spec {
        &self.spec
    }

    /// Whether they have begun to. Until then they are the network file's, which may be years old.
    pub fn knows_forks(&self) -> bool {
        self.state.read().knows_forks
    }

    /// Whether every beacon node has lately had its say on them.
    pub fn knows_all_forks(&self) -> bool {
        self.state.read().knows_all_forks
    }

    pub(crate) fn hear_of_forks(&self, is_from_all: bool, is_any_doubted: bool, unrefuted: Vec<usize>) {
        let mut state = self.state.write();
        (state.knows_forks, state.doubts_fork, state.unrefuted) = (true, is_any_doubted, unrefuted);
        state.knows_all_forks = is_from_all;
    }

    pub(crate) fn doubts_fork(&self) -> bool {
        self.state.read().doubts_fork
    }

    pub(crate) fn is_unrefuted(&self, rank: usize) -> bool {
        self.state.read().unrefuted.contains(&rank)
    }

    pub(crate) fn now(&self) -> Duration {
        (self.clock)()
    }

    /// Sleeps while the clock is within `times`, in steps, so that a change of it is noticed. They begin with the reading
    /// by which their end was chosen, since the clock may have been put back even before this call.
    pub(crate) async fn sleep_through(&self, times: Range<Duration>) {
        while let Some(now) = Some(self.now()).filter(|now| times.contains(now)) {
            tokio::time::sleep((times.end - now).min(Duration::from_millis(250))).await;
        }
    }

    /// Notes a beacon node's word that `slot` has begun. Other Sealcast nodes are told it only if it has a `source`.
    pub(crate) fn hear_of(&self, slot: Slot, source: Option<usize>) {
        let mut state = self.state.write();
        state.begun = state.begun.max(Some(slot));
        if let Some(begun) = source.map(|rank| state.begun_by.entry(rank).or_default()) {
            *begun = slot.max(*begun);
        }
    }

    /// The [slot](Feed::rough_slot) by the clocks, and by the heads of these `sources` only.
    pub(crate) fn rough_slot_from(&self, sources: &[usize]) -> Option<(Slot, u64)> {
        self.rough_slot_by(|state| sources.iter().filter_map(|rank| state.begun_by.get(rank).copied()).max())
    }

    fn rough_slot_by(&self, begun: impl Fn(&State) -> Option<Slot>) -> Option<(Slot, u64)> {
        let state = self.state.read();
        let (earliest, latest) = state.time.bounds(self.now(), self.monotonic())?;
        // A `Date` that a server has kept for a second must not put the time back behind what earlier ones have proven.
        let proven = state.bounds.at(self.monotonic()).map(|bounds| reached(self.now(), bounds.start));
        let slot = self.spec.slot_at(earliest.max(proven.unwrap_or_default())).max(begun(&state))?;
        Some((slot, self.spec.slot_at(latest).and_then(|latest| latest.since(slot)).unwrap_or(0)))
    }

    pub(crate) fn monotonic(&self) -> Monotonic {
        (self.monotonic)()
    }

    /// Notes that the clock of beacon node `rank` was in `range` at some moment since `asked_at`.
    pub(crate) fn note_time(
        &self,
        rank: usize,
        range: Range<Duration>,
        asked_at: Monotonic,
        is_prompt: bool,
    ) {
        let reading = self.reading(range, asked_at);
        let note = if is_prompt { ChainTime::note } else { ChainTime::note_slow };
        note(&mut self.state.write().time, rank, reading, 2 * self.spec.slot_duration());
    }

    /// The same for what signers rely on, where every answer counts.
    pub(crate) fn bound_time(&self, rank: usize, range: Range<Duration>, asked_at: Monotonic) {
        self.bound_latest(rank, range.clone(), asked_at);
        let reading = self.reading(range, asked_at);
        let State { bounds, any_bounds, .. } = &mut *self.state.write();
        bounds.note(rank, bounds.without_allowance(rank, reading, any_bounds), 2 * self.spec.slot_duration());
    }

    /// The same from a beacon node that may be unusable. It can bar a slot, and otherwise only [confirm](Self::confirm_time).
    pub(crate) fn bound_latest(&self, rank: usize, range: Range<Duration>, asked_at: Monotonic) {
        self.confirm_time(range.start, Duration::ZERO);
        let reading = self.reading(range, asked_at);
        self.state.write().any_bounds.note(rank, reading, 2 * self.spec.slot_duration());
    }

    /// Another clock has reached `time`, by a word that has been carried forward for `age`. That opens no slot before a usable
    /// beacon node's last answer would, if the monotonic clock were known not to drift.
    pub fn confirm_time(&self, time: Duration, age: Duration) {
        let monotonic = self.monotonic();
        self.state.write().bounds.confirm(time.saturating_sub(drift_in(age)), monotonic);
    }

    fn reading(&self, range: Range<Duration>, asked_at: Monotonic) -> Reading {
        let (at, grain) = (self.monotonic(), range.end.saturating_sub(range.start));
        Reading { at, range: range.start..range.end.saturating_add(at.since(asked_at)), grain }
    }

    /// The range that the clock of beacon node `rank` is in.
    pub(crate) fn time_of(&self, rank: usize) -> Option<Range<Duration>> {
        self.state.read().bounds.of(rank, self.monotonic())
    }

    pub(crate) fn check(&self, slot: Slot, value: &AttestationData) -> Result<()> {
        let epoch = self.spec.epoch_of(slot);
        ensure!(
            value.slot == slot && value.target.epoch == epoch && value.source.epoch <= epoch,
            "its attestation data does not fit the slot"
        );
        self.spec.check_index(value).map_err(|rule| anyhow!("its data.index is {}; {rule}", value.index))
    }

    /// Takes the answer of beacon node `rank` about `slot`.
    pub(crate) fn report(&self, rank: usize, slot: Slot, report: Report) -> Result<()> {
        self.check(slot, &report.value)?;
        self.add_to(slot, |reports| {
            let is_punctual = report.has_block && self.now() < self.spec.aggregates_due(slot);
            reports.punctual.extend(is_punctual.then_some(rank));
            reports.add(&self.spec, rank, report);
        });
        Ok(())
    }

    /// Takes the value of a beacon node that lacks blocks, if there is no other and the wait for one is about to end.
    /// No block would take a vote from a source that the chain has passed, and it would keep out a client's right one.
    pub(crate) fn resort_to(&self, value: &AttestationData) -> bool {
        let is_needed = {
            let (state, lead) = (self.state.read(), self.spec.slot_duration() / LAST_LOOK_DIVISOR);
            let mut shown = state.slots.range(..=value.slot).flat_map(|(_, reports)| &reports.values);
            self.best(&state, value.slot).is_none()
                && shown.all(|it| it.source.epoch <= value.source.epoch)
                && self.now() + lead >= self.last_answer_due(&state, value.slot)
        };
        if is_needed {
            self.add_to(value.slot, |reports| reports.resort_to(value.clone()));
        }
        is_needed
    }

    fn add_to(&self, slot: Slot, add: impl FnOnce(&mut Reports)) {
        let mut state = self.state.write();
        add(state.slots.entry(slot).or_default());
        if state.slots.len() > SLOTS_KEPT {
            // Those that a wrong clock had it ask for must not push out the present.
            let is_ahead = state.slots.last_key_value().is_some_and(|(last, _)| *last > slot + 1);
            _ = if is_ahead { state.slots.pop_last() } else { state.slots.pop_first() };
        }
    }

    /// Beacon node `rank` has become unusable in `slot`, so nobody is to vote on its word.
    pub(crate) fn withdraw(&self, rank: usize, slot: Slot) {
        self.state.write().slots.range_mut(slot..).for_each(|(_, reports)| _ = reports.latest.remove(&rank));
    }

    /// One that takes over may be on another fork, and nobody is to vote for its head by the duties of the last.
    pub(crate) fn set_preferred(&self, rank: Option<usize>) {
        let mut state = self.state.write();
        if std::mem::replace(&mut state.preferred, rank) != rank {
            let deciders = rank.and_then(|rank| state.deciders.get(&rank)).cloned().unwrap_or_default();
            deciders.into_iter().for_each(|(epoch, root)| self.raise_doubt(&mut state, epoch, root));
        }
    }

    pub(crate) fn set_followed(&self, rank: Option<usize>) {
        self.state.write().followed = rank;
    }

    pub(crate) fn set_deciders(&self, rank: usize, deciders: Vec<(Epoch, Hash256)>) {
        self.state.write().deciders.insert(rank, deciders);
    }

    /// The block that decides the committees of `epoch`, if the last event of beacon node `rank` named it.
    pub(crate) fn decider(&self, rank: usize, epoch: Epoch) -> Option<Hash256> {
        self.state.read().deciders.get(&rank)?.iter().find(|(of, _)| *of == epoch).map(|(_, root)| *root)
    }

    /// The block that decides the committees of `epoch` on the chain of this head, if its ancestors are known so far. None too
    /// unless the one that is held is a known block, which shows that the beacon nodes go by the same rule.
    pub(crate) fn traced_decider(&self, head: Hash256, epoch: Epoch) -> Option<Hash256> {
        let (state, after) = (self.state.read(), self.spec.first_slot(epoch.saturating_sub(1)));
        state.ancestry.line(state.epochs.get(&epoch)?.seed).next()?;
        state.ancestry.line(head).find(|it| it.slot < after).map(|it| it.root)
    }

    /// The same for the chain of a target, and only if the beacon nodes have at some time named that very block.
    pub(crate) fn named_decider(&self, Checkpoint { epoch, root }: Checkpoint) -> Option<Hash256> {
        let (state, after) = (self.state.read(), self.spec.first_slot(epoch.saturating_sub(1)));
        let decider = state.ancestry.line(root).find(|it| it.slot < after)?.root;
        state.seeds.contains(&(epoch, decider)).then_some(decider)
    }

    pub(crate) fn set_head(&self, rank: usize, block: Hash256) {
        self.state.write().heads.insert(rank, block);
    }

    /// Whether the head of beacon node `rank` is known to be that of `other`, or to build on it.
    pub(crate) fn keeps_up_with(&self, rank: usize, other: usize) -> bool {
        let state = self.state.read();
        let heads = state.heads.get(&rank).zip(state.heads.get(&other));
        heads.is_some_and(|(head, others)| state.lineage.builds_on(*head, *others))
    }

    /// Notes a block that may have come too late for its own slot's values.
    pub(crate) fn hear_of_block(&self, slot: Slot, block: Hash256) {
        let mut state = self.state.write();
        state.last_told = Some(block);
        state.slots.entry(slot).and_modify(|reports| reports.hear_of(block));
    }

    /// The block of the last event that has arrived. Whoever moves the clock by hand must wait for it.
    pub fn last_told(&self) -> Option<Hash256> {
        self.state.read().last_told
    }

    pub(crate) fn lacked_ancestor(&self, now: Slot, head: Hash256) -> Option<Hash256> {
        self.state.read().ancestry.lacked(&self.spec, now, head)
    }

    pub(crate) fn recalled(&self, block: Hash256) -> Option<Header> {
        self.state.read().ancestry.line(block).next().copied()
    }

    /// Whether the running slot's best value has this target, as far as there is one.
    pub(crate) fn is_followed_target(&self, target: Checkpoint) -> bool {
        let (state, now) = (self.state.read(), self.spec.slot_at(self.now()).unwrap_or_default());
        self.best(&state, now).is_some_and(|it| it.value.target == target)
    }

    pub(crate) fn recall(&self, header: Header) {
        self.state.write().ancestry.note(header);
    }

    /// Expects the values that an earlier life has counted votes for. No beacon node tells of a block that is an orphan by now.
    pub fn inherit<'a>(&self, values: impl IntoIterator<Item = &'a AttestationData>) {
        let inherited = &mut self.state.write().inherited;
        for value in values {
            if !inherited.contains(value) {
                inherited.push(value.clone());
            }
        }
    }

    pub(crate) fn knows_parent(&self, block: Hash256) -> bool {
        self.state.read().lineage.parent(block).is_some()
    }

    pub(crate) fn note_parent(&self, block: Hash256, parent: Hash256) {
        self.state.write().lineage.note(block, parent);
    }

    /// Whether the last slot before `slot` that has any values has one for this block.
    pub(crate) fn was_head_before(&self, slot: Slot, block: Hash256) -> bool {
        let state = self.state.read();
        let before = state.slots.range(..slot).next_back();
        before.is_some_and(|(_, reports)| reports.values.iter().any(|it| it.beacon_block_root == block))
    }

    /// The latest blocks that beacon node `rank` should have in slot `now`, each with whether it builds on that one's head: any
    /// node's last that came in time, and the last up to slot `last` on the chain of each that is `synced`.
    pub(crate) fn latest_blocks(
        &self,
        rank: usize,
        synced: &[usize],
        now: Slot,
        last: Slot,
    ) -> Vec<(Slot, bool)> {
        let (state, mut latest) = (self.state.read(), BTreeMap::new());
        for (slot, reports) in state.slots.range(..now) {
            let counts = |of: &usize| *slot <= last || reports.punctual.contains(of);
            let with_block = reports.latest.iter().filter(|(of, report)| report.has_block && counts(of));
            latest.extend(with_block.map(|(of, report)| (of, (*slot, report.value.beacon_block_root))));
        }
        let traced = |other: &usize| state.ancestry.line(*state.heads.get(other)?).find(|it| it.slot <= last);
        let traced = synced.iter().filter(|it| **it != rank).filter_map(traced).map(|it| (it.slot, it.root));
        let builds_on_it = |block| {
            state.heads.get(&rank).is_some_and(|head| {
                state.lineage.builds_on(block, *head)
                    || state.ancestry.line(block).any(|it| it.parent == *head)
            })
        };
        // A Sealcast node's old block can pass for a new one.
        let is_other = |(_, block): &(Slot, Hash256)| state.heads.get(&rank) != Some(block);
        latest
            .into_values()
            .chain(traced)
            .filter(is_other)
            .map(|(slot, block)| (slot, builds_on_it(block)))
            .collect()
    }

    /// Whether beacon node `rank` has given a value for `since` or a later slot.
    pub(crate) fn has_reported(&self, rank: usize, since: Slot) -> bool {
        self.state.read().slots.range(since..).any(|(_, reports)| reports.latest.contains_key(&rank))
    }

    /// Whether the head of `slot` is a block of that slot.
    pub fn has_block(&self, slot: Slot) -> bool {
        self.head_of(&self.state.read(), slot).is_some_and(|report| report.has_block)
    }

    /// Whether a block of `slot` is known, and will be its head when that is due unless a better answer comes.
    pub(crate) fn holds_back_block(&self, slot: Slot) -> bool {
        let state = self.state.read();
        self.head_of(&state, slot).is_none() && self.best(&state, slot).is_some_and(|report| report.has_block)
    }

    /// Notes the slot of the followed node's head in slot `now`.
    pub(crate) fn note_reach(&self, now: Slot, head: Slot) {
        let (running, next) = (self.spec.epoch_of(now), self.spec.epoch_of(head).saturating_add(1));
        let unreached = &mut self.state.write().unreached;
        unreached.retain(|seen_in, _| (running.saturating_sub(1)..=running).contains(seen_in));
        unreached.entry(running).and_modify(|first| *first = next.min(*first)).or_insert(next);
    }

    /// The first epoch whose committees and stakes are read. That is the previous one, or an earlier one with no block, whose
    /// stakes some beacon nodes tell only once a block has come. It is kept through the epoch after that block's.
    pub fn oldest_epoch(&self) -> Epoch {
        self.empty_epochs().start
    }

    /// Those before the previous one, as far as their aggregates are kept.
    fn empty_epochs(&self) -> Range<Epoch> {
        let now = self.spec.slot_at(self.now()).unwrap_or_default();
        let previous = self.spec.epoch_of(now).saturating_sub(1);
        let first = self.state.read().unreached.range(previous..).map(|(_, first)| *first).min();
        let with_aggregates = self.spec.epoch_of(now.saturating_sub(SLOTS_KEPT as u64));
        first.unwrap_or(previous).max(with_aggregates).min(previous)..previous
    }

    pub(crate) fn set_epoch(&self, epoch: Epoch, info: EpochInfo) {
        let kept = EPOCHS_KEPT + self.empty_epochs().count();
        let State { epochs, seeds, doubts, outdated, .. } = &mut *self.state.write();
        let seed = info.seed;
        seeds.insert((epoch, seed));
        // A reorg that reaches an epoch's deciding block may reach that of the epoch before too.
        if epochs.insert(epoch, info).is_some_and(|old| old.seed != seed)
            && let Some(before) = epoch.checked_sub(1).filter(|before| !epochs.contains_key(before))
        {
            *outdated = (*outdated).max(Some(before));
        }
        if epochs.len() > kept {
            // Those that a wrong clock had it read must not push out the present.
            let next = self.spec.slot_at(self.now()).map_or(0, |slot| self.spec.epoch_of(slot) + 1);
            epochs.retain(|held, _| *held <= next.max(epoch));
        }
        while epochs.len() > kept {
            let dropped = epochs.pop_first().map(|(epoch, _)| epoch);
            *outdated = (*outdated).max(dropped.filter(|epoch| doubts.contains_key(epoch)));
        }
        doubts.retain(|epoch, _| epochs.contains_key(epoch));
        seeds.retain(|(epoch, _)| epochs.contains_key(epoch));
    }

    /// Notes which block decides the committees of `epoch`, by the followed node.
    pub(crate) fn hear_dependent_root(&self, epoch: Epoch, root: Hash256) {
        self.raise_doubt(&mut self.state.write(), epoch, root);
    }

    fn raise_doubt(&self, state: &mut State, epoch: Epoch, root: Hash256) {
        if state.epochs.get(&epoch).is_some_and(|held| held.seed != root)
            && state.doubts.get(&epoch) != Some(&root)
        {
            state.doubted_since.retain(|epoch, _| state.doubts.contains_key(epoch));
            state.doubted_since.entry(epoch).or_insert(self.monotonic());
            state.doubts.insert(epoch, root);
            self.new_doubt.notify_one();
        }
    }

    pub(crate) fn doubt(&self, epoch: Epoch) -> Option<Hash256> {
        self.state.read().doubts.get(&epoch).copied()
    }

    /// The epoch has been read since `doubt` was raised. A later one stands.
    pub(crate) fn settle(&self, epoch: Epoch, doubt: Hash256) {
        self.state.write().doubts.retain(|held, root| (*held, *root) != (epoch, doubt));
    }

    /// Whether a vote in `slot` must wait, because its committees may be wrong and have not been read again. A reorg that
    /// has reached the running epoch's may have reached those of any before.
    pub fn awaits_committees(&self, slot: Slot) -> bool {
        let [epoch, running] =
            [slot, self.spec.slot_at(self.now()).unwrap_or_default()].map(|it| self.spec.epoch_of(it));
        let State { doubts, epochs, .. } = &*self.state.read();
        doubts.contains_key(&epoch)
            || (epoch < running && epochs.contains_key(&epoch) && doubts.contains_key(&running))
    }

    /// For how long that has been so.
    pub fn has_awaited_committees(&self, slot: Slot) -> Duration {
        let (state, epoch) = (self.state.read(), self.spec.epoch_of(slot));
        let since = state.doubted_since.get(&epoch).filter(|_| state.doubts.contains_key(&epoch));
        since.map_or(Duration::ZERO, |since| self.monotonic().since(*since))
    }

    /// Whether the committees that it gave for `epoch`, and no longer keeps, may be those of another fork.
    pub fn is_outdated(&self, epoch: Epoch) -> bool {
        Some(epoch) <= self.state.read().outdated
    }

    /// The block that decides the committees of `epoch`, by the latest word. They may not have been read yet.
    pub fn dependent_root(&self, epoch: Epoch) -> Option<Hash256> {
        self.doubt(epoch).or_else(|| Some(self.epoch(epoch)?.seed))
    }

    /// Who is followed now has no bearing on a slot that has ended.
    fn followed_in(&self, state: &State, slot: Slot) -> Option<Followed> {
        let rank = state.followed.filter(|_| self.spec.slot_at(self.now()) <= Some(slot))?;
        Some((rank, state.heads.get(&rank).copied()))
    }

    fn best<'a>(&self, state: &'a State, slot: Slot) -> Option<&'a Report> {
        state.slots.get(&slot)?.best(self.followed_in(state, slot), &state.lineage)
    }

    fn head_of<'a>(&self, state: &'a State, slot: Slot) -> Option<&'a Report> {
        let followed = self.followed_in(state, slot);
        // The heads of the nodes before the followed one in the list that have answered in this slot or the last.
        let lately = state.slots.range(slot.saturating_sub(1)..=slot).flat_map(|(_, it)| it.latest.keys());
        let earlier = lately.filter(|rank| followed.is_some_and(|(followed, _)| **rank < followed));
        let mut left = earlier.filter_map(|rank| state.heads.get(rank));
        let is_final = state.slots.get(&slot)?.own(followed).is_some_and(|own| {
            (own.has_block || own.is_last)
                && left.all(|head| state.lineage.builds_on(own.value.beacon_block_root, *head))
        });
        self.best(state, slot).filter(|_| is_final || self.now() >= self.head_due_in(state, slot))
    }
}

impl Feed for BeaconFeed {
    fn current_slot(&self, now: Duration) -> Option<Slot> {
        self.rough_slot(now).and_then(|(slot, unsure_by)| (unsure_by == 0).then_some(slot))
    }

    fn rough_slot(&self, _: Duration) -> Option<(Slot, u64)> {
        self.rough_slot_by(|state| state.begun)
    }

    fn time_bounds(&self, _: Duration) -> Option<Range<Duration>> {
        let state = self.state.read();
        let monotonic = self.monotonic();
        let latest = state.any_bounds.at(monotonic)?.end;
        let bounds = state.bounds.at(monotonic).unwrap_or_default();
        let begun = state.begun.map_or(Duration::ZERO, |slot| self.spec.slot_start(slot));
        Some(bounds.start.max(begun)..bounds.end.max(latest).max(begun))
    }

    fn epoch(&self, epoch: Epoch) -> Option<EpochInfo> {
        self.state.read().epochs.get(&epoch).cloned()
    }

    fn values(&self, slot: Slot) -> Vec<AttestationData> {
        let state = self.state.read();
        let Some(reports) = state.slots.get(&slot) else { return Vec::new() };
        let (head, mut values) = (self.head_of(&state, slot), reports.values.clone());
        values.sort_by_key(|value| Some(value) != head.map(|head| &head.value));
        values
    }

    fn expected_values(&self, slot: Slot) -> Vec<AttestationData> {
        let state = self.state.read();
        let own = state.slots.get(&slot);
        let has_last = slot.checked_sub(1).is_some_and(|last| state.slots.contains_key(&last));
        let by_parent = own.filter(|_| !has_last).map(|own| own.without_block(&self.spec, &state.lineage));
        let mut all = by_parent.unwrap_or_default();
        let (oldest, known) = (slot.saturating_sub(LONGEST_LAG), own.map_or(&[][..], |own| &own.values));
        let earlier = state.slots.range(oldest..slot).rev().map(|(_, earlier)| earlier);
        let carried_over = earlier.clone().flat_map(|earlier| earlier.carried_over(&self.spec, slot, known));
        let given = BTreeSet::from_iter(earlier.flat_map(|it| &it.values).map(|it| it.beacon_block_root));
        let recalled =
            known.first().map(|ours| state.ancestry.values(&self.spec, ours, |it| given.contains(&it)));
        let inherited = state.inherited.iter().filter(|it| it.slot == slot).cloned();
        for value in carried_over.chain(recalled.into_iter().flatten()).chain(inherited) {
            if !all.contains(&value) {
                all.push(value);
            }
        }
        all
    }

    fn head(&self, slot: Slot) -> Option<AttestationData> {
        self.head_of(&self.state.read(), slot).map(|head| head.value.clone())
    }
}

#[cfg(test)]
mod tests;
