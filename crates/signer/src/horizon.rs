//! When something *new* may be signed, whatever the disk remembers.
//!
//! A signer cannot tell an old or wiped disk from a current one. So every life keeps to a ceiling, and every
//! life starts above the ceiling that earlier ones could have reached:
//!
//! | | ceiling | floor, where `H` is the last slot that had begun when this life did |
//! | --- | --- | --- |
//! | vote, membership, block | the slot has come by clock, feed and peers | slot `H + 1` |
//! | seal | the slot before has come | slot `H + 2` |
//! | a vote's source | the highest that the feed has shown, or on a [client's word](Basis) the epoch before the target | the highest that a vote in slot `H` can have had |
//!
//! [`Horizon::time`] gives the earliest and the latest that the time can be. The ceiling goes by the first and `H` by the
//! second, and so do exported history and the watch for keys that vote elsewhere.
//!
//! `H` is never settled, because clock and feed can both be wrong at the start. Each reading of either, less
//! the time that this life has run, says when it began, and the latest answer counts. One that the clock has since gone
//! back on counts for a few slots only. The feed's count for good, since any may have been the only true one. So nothing is
//! signed twice if the clock is right at the moment of signing, or the feed's first report was current at some moment after
//! it was asked for, however late it is read.
//!
//! A feed's slot may be a guess that leans on a wrong clock, so a feed also gives bounds on the time. The ceiling keeps
//! within 250 ms of the earlier, and `H` is at least what the [later](Latest) allows for that.
//!
//! On one machine, clock and feed can be wrong alike. So `H` is also at least what the node's [peers](PeersWord) allow, the
//! ceiling keeps within 250 ms of their time, and nothing new is signed while their word is awaited. They can only bar more.
//!
//! On a real chain `H` is the last slot of that epoch, but for blocks. A reorg can give a validator a second duty in one
//! epoch, and two votes for one target are slashable. The development chain's committees never change. Nor is it needed
//! if the last life left a [note](crate::stop) in `H` itself.
//!
//! The last line of the table rules out surrounding a forgotten vote, whichever fork that was on. A vote's source is
//! before its target, so the floor is the epoch before that of `H`. An external chain may make the two the same, so
//! there it is that of `H`, unless the note rules that out. Only an operator's [vouch](crate::vouch) lifts it.
//! A chain's own value surrounds nothing, so only the first line holds for it.

use std::ops::Range;
use std::time::Duration;

use chain::{Clock, Monotonic};
use types::{Epoch, FeedKind, Slot, Spec};

use crate::{PeersWord, Refusal};

/// An earlier life's clock may have been 250 ms fast, and this one's may be 250 ms slow.
pub const CLOCK_MARGIN: Duration = Duration::from_millis(500);

/// How long before the feed and the peers can show that a slot has begun it may be signed for, if our clock says so.
const LEAD: Duration = Duration::from_millis(250);

/// A beacon node tells the time in whole seconds, so a later bound may be lower by this much in the ordinary way.
const GRAIN: Duration = Duration::from_secs(1);

/// When the clock is put back, its earlier reading may have been the right one. That still bars this many slots:
/// enough for a feed that is replaying old slots to pass the clock, and far less than a wrong time zone.
const SLOTS_OF_DOUBT: u64 = 8;

/// How far past the present, and those slots, the history of a key that leaves may reach.
const HISTORY_AHEAD: Duration = Duration::from_secs(60);

/// How far the chain feed has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// The feed's current slot. None if the feed itself says that genesis is still ahead; a feed that has said
    /// nothing yet has no `Progress` at all.
    pub slot: Option<Slot>,
    /// How many later slots may have begun too, if the feed knows the time only roughly. They count for the floor, and
    /// not for the ceiling.
    pub unsure_by: u64,
    /// The highest source epoch among its values for that slot, once it has any.
    pub source: Option<Epoch>,
}

impl Progress {
    /// Leaves in doubt the slots that the feed's `bounds` on the time do not show to have begun.
    pub fn within(self, spec: &Spec, bounds: Option<&Range<Duration>>) -> Self {
        let Some(bounds) = bounds else { return self };
        self.up_to(spec.slot_at(bounds.start.saturating_add(LEAD)).unwrap_or(Slot(0)))
    }

    /// Leaves in doubt the slots after `last`.
    pub(crate) fn up_to(self, last: Slot) -> Self {
        let Some(guess) = self.slot else { return self };
        let slot = last.min(guess);
        let unsure_by = self.unsure_by.saturating_add(guess.since(slot).unwrap_or(0));
        Progress { slot: Some(slot), unsure_by, ..self }
    }
}

/// A feed's word that the chain had not passed `time`, given at some moment between two monotonic times.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Latest {
    /// Since the Unix epoch.
    pub time: Duration,
    /// When it was asked for.
    pub asked_at: Monotonic,
    /// When it had come.
    pub heard_at: Monotonic,
}

/// Whose word it is that a vote is due, and that its source is the chain's.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Basis {
    OwnFeed,
    /// Only on a beacon chain. There the floors bar whole epochs, and every source that a vote can have had, so they
    /// rest on neither.
    Client,
}

/// The first slot that has not begun.
fn slot_after(latest: Option<Slot>) -> Slot {
    latest.map_or(Slot(0), |slot| slot.saturating_add(1))
}

/// The most that any life may have signed by the end of a slot.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Ceiling {
    pub slot: Slot,
    pub source: Epoch,
    pub target: Epoch,
}

impl Ceiling {
    pub(crate) fn at(spec: &Spec, slot: Slot) -> Self {
        let target = spec.epoch_of(slot);
        let source = if spec.feed == FeedKind::External { target } else { target.saturating_sub(1) };
        Ceiling { slot, source, target }
    }
}

/// What the time can be at one moment, since the Unix epoch.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TimeRange {
    /// A slot that begins by then has come by clock, feed and peers. None until the signer has caught up.
    pub earliest: Option<Duration>,
    /// No signer can have taken a later time to have come, if the clock, one feed or the peers are right.
    pub latest: Duration,
    /// The same by the clock alone, without its margin.
    clock: Duration,
    at: Monotonic,
}

#[derive(Clone)]
pub(crate) struct Horizon {
    spec: Spec,
    clock: Clock,
    pub(crate) monotonic: Clock<Monotonic>,
    started: Monotonic,
    /// The highest floors that the clock and the feed have implied.
    floor_by_clock: Slot,
    floor_by_feed: Slot,
    /// Slots that the record lacks. An earlier life is known to have voted in the first.
    lost: Option<Range<Slot>>,
    /// The feeds' present bounds on the time. Their floor falls as they become tighter.
    bounds: Vec<Latest>,
    /// What each node's peers now say. Only they can take it back, so one wrong clock bars nothing for good.
    peers: Vec<PeersWord>,
    /// Whether the peers have yet to be heard, or given up on.
    awaits_peers: bool,
    /// Whether it will not do that the node has no peers.
    needs_a_word: bool,
    /// The floor that those make, and that of votes.
    first_slot: Slot,
    first_vote: Slot,
    /// The slot after the one in which a life stopped with all its epoch's votes in the record.
    resumes_at: Option<Slot>,
    /// That life's floor for sources, if its note has it.
    source_before: Option<Epoch>,
    /// By the feed's last report, so that one which was ahead opens nothing later. None until the feed has been heard.
    begun_by_feed: Option<Slot>,
    /// The highest source that the feed has shown.
    highest_source: Option<Epoch>,
    /// Whether its keys have been asked to vote for a chain's own value.
    has_own_values: bool,
}

impl Horizon {
    /// Call it after the folder is locked, when no earlier life can be running.
    pub(crate) fn new(spec: Spec, clock: Clock, monotonic: Clock<Monotonic>) -> Self {
        let mut horizon = Horizon {
            spec,
            clock,
            started: monotonic(),
            monotonic,
            floor_by_clock: Slot(0),
            floor_by_feed: Slot(0),
            lost: None,
            bounds: Vec::new(),
            peers: Vec::new(),
            awaits_peers: false,
            needs_a_word: false,
            first_slot: Slot(0),
            first_vote: Slot(0),
            resumes_at: None,
            source_before: None,
            begun_by_feed: None,
            highest_source: None,
            has_own_values: false,
        };
        horizon.read_clock();
        horizon
    }

    /// The horizon of a life that begins now.
    pub(crate) fn anew(&self) -> Self {
        Horizon::new(self.spec.clone(), self.clock.clone(), self.monotonic.clone())
    }

    /// `asked_at` is no later than the report was made.
    pub(crate) fn follow(&mut self, progress: Progress, asked_at: Monotonic) {
        let begun = slot_after(progress.slot);
        if let Some(slot) = progress.slot.map(|slot| slot.saturating_add(progress.unsure_by)) {
            let next = slot.saturating_add(1);
            // The first report's slot was not over when it was asked for. Later ones show only that theirs has begun by now.
            let floor = match self.begun_by_feed {
                None => self.floor_if(self.spec.slot_start(next), asked_at.since(self.started)),
                Some(_) => self.floor_if(self.spec.slot_start(slot), self.uptime()),
            };
            self.floor_by_feed = self.floor_by_feed.max(floor.min(next));
        }
        // A report from before this life began is as old as our clock is slow. It can bar, and cannot open.
        if asked_at >= self.started || self.begun_by_feed.is_some() {
            self.begun_by_feed = Some(begun);
        }
        self.highest_source = self.highest_source.max(progress.source);
        self.read_clock();
    }

    /// Takes the last word of each feed. Any one of them may be the only true one.
    pub(crate) fn bound(&mut self, words: &[Latest]) {
        let words = Vec::from_iter(words.iter().copied().filter(|it| it.heard_at >= self.started));
        let floor = |time, at| self.slot_after_start(time, at);
        // A bound also falls when the one beacon node whose clock is right stops answering.
        let lasting = words.iter().map(|it| floor(it.time.saturating_sub(GRAIN), it.heard_at)).max();
        if !words.is_empty() {
            self.bounds = words;
        }
        self.floor_by_feed = self.floor_by_feed.max(lasting.unwrap_or(Slot(0)));
        self.read_clock();
    }

    /// Takes the last word of each node's peers, or none while no node has done asking them.
    pub(crate) fn hear_peers(&mut self, words: Option<&[PeersWord]>) {
        if let Some(words @ [_, ..]) = words {
            words.clone_into(&mut self.peers);
        }
        self.awaits_peers = words.is_none();
        self.read_clock();
    }

    /// Signs nothing new until a peer or the operator has told the time, even on a roster of one.
    pub(crate) fn distrust_own_clock(&mut self) {
        self.needs_a_word = true;
    }

    fn awaits_the_time(&self) -> bool {
        self.awaits_peers || self.needs_a_word && self.peers.is_empty()
    }

    /// The earliest and the latest that the time can be now. Nothing else weighs clock, feeds and peers.
    pub(crate) fn time(&self) -> TimeRange {
        // In this order, a pause between the two readings can only raise the floor.
        let at = (self.monotonic)();
        let clock = (self.clock)();

        let feeds = self.bounds.iter().map(|it| at.unix_time(it.time.saturating_add(LEAD), it.asked_at));
        // An earlier life kept within `LEAD` of its peers, and theirs may have fallen behind since, as ours may.
        let peers = self.peers.iter().map(|it| it.latest.at(at).saturating_add(CLOCK_MARGIN));
        let latest = feeds.chain(peers).fold(clock.saturating_add(CLOCK_MARGIN), Duration::max);

        let unbegun = self.begun_by_feed.filter(|_| self.has_caught_up());
        let feed = unbegun.map(|slot| self.spec.slot_start(slot).saturating_sub(Duration::from_nanos(1)));
        let earliest = feed.map(|feed| feed.min(clock).min(self.allowed_by_peers(at)));
        TimeRange { earliest, latest, clock, at }
    }

    fn allowed_by_peers(&self, at: Monotonic) -> Duration {
        let limits = self.peers.iter().filter_map(|it| it.earliest);
        limits.map(|it| it.at(at).saturating_add(LEAD)).min().unwrap_or(Duration::MAX)
    }

    /// The first slot in which this life may cast a new vote, as of the last reading of the clock.
    pub(crate) fn first_vote(&self) -> Slot {
        self.first_vote
    }

    /// The same for a block.
    pub(crate) fn first_slot(&self) -> Slot {
        self.first_slot
    }

    /// Moves the floors to where the time now puts them.
    pub(crate) fn read_clock(&mut self) {
        let TimeRange { latest, clock, at, .. } = self.time();
        let by_clock = self.floor_if(clock, at.since(self.started));
        self.floor_by_clock = self.floor_by_clock.max(by_clock);
        let first = self.floor_by_clock.min(by_clock.saturating_add(SLOTS_OF_DOUBT)).max(self.floor_by_feed);
        let first = first.max(self.slot_after_start(latest, at));
        // A vote from this floor on shows that one of the two lives has had a wrong time.
        let first = self.lost.as_ref().filter(|lost| lost.start >= first).map_or(first, |lost| lost.end);
        let first_vote = self.resumes_at.filter(|slot| *slot == first).unwrap_or(self.with_a_new_duty(first));
        (self.first_slot, self.first_vote) = (first, first_vote);
    }

    /// Takes note that an earlier life [had come to these slots](crate::LastVote::lost_in), though the record lacks them.
    pub(crate) fn hear_of_lost(&mut self, slots: Range<Slot>) {
        self.lost = Some(slots);
        self.read_clock();
    }

    /// Lets votes begin with `slot` for as long as all readings say that this life began in the one before.
    pub(crate) fn resume(&mut self, slot: Slot, lowest_source: Option<Epoch>) {
        (self.resumes_at, self.source_before) = (Some(slot), lowest_source);
        self.read_clock();
    }

    /// Whether a life that may not resume at `slot` would vote later than that.
    pub(crate) fn saves_by_resuming(&self, slot: Slot) -> bool {
        self.with_a_new_duty(slot) > slot
    }

    /// The most that an earlier life can have signed, as of the last reading of the clock. None if it is nothing.
    pub(crate) fn earlier_lives(&self) -> Option<Ceiling> {
        Some(Ceiling::at(&self.spec, self.first_slot.checked_sub(1)?))
    }

    /// Whether that is far in the future by the peers' time, or with no word of theirs, by a beacon chain's.
    pub(crate) fn is_far_ahead(&self) -> bool {
        let at = (self.monotonic)();
        let peers = self.peers.iter().flat_map(|it| it.earliest.into_iter().chain([it.latest]));
        let bounds = self.bounds.iter().filter(|_| self.spec.feed == FeedKind::Beacon);
        let present =
            peers.map(|it| it.at(at)).max().or(bounds.map(|it| at.unix_time(it.time, it.asked_at)).max());
        let reach = self.first_slot.checked_sub(SLOTS_OF_DOUBT + 1).map(|slot| self.spec.slot_start(slot));
        present.zip(reach).is_some_and(|(present, reach)| reach > present.saturating_add(HISTORY_AHEAD))
    }

    /// Whether the feed has spoken, and the peers have been asked. Until then the floors may be too low.
    pub(crate) fn has_caught_up(&self) -> bool {
        self.begun_by_feed.is_some() && !self.awaits_the_time()
    }

    /// Whether they have, though it may still take the operator's word to catch up.
    pub(crate) fn has_asked_all(&self) -> bool {
        self.begun_by_feed.is_some() && !self.awaits_peers
    }

    /// Why the peers' word, or the lack of it, keeps a slot shut.
    pub(crate) fn held_up_by_peers(&self, slot: Slot) -> Option<Refusal> {
        if self.begun_by_feed.is_some() && self.awaits_the_time() {
            return Some(Refusal::TimeUnconfirmed);
        }
        (self.allowed_by_peers((self.monotonic)()) < self.spec.slot_start(slot))
            .then_some(Refusal::AheadOfPeers)
    }

    /// The Unix time that the chain has reached by its own word, whatever our clock says.
    pub(crate) fn reached_by_feed(&self) -> Duration {
        let slot = self.begun_by_feed.and_then(|unbegun| unbegun.checked_sub(1));
        slot.map_or(Duration::ZERO, |slot| self.spec.slot_start(slot))
    }

    /// The latest slot that has surely come. None until it has caught up.
    pub(crate) fn current(&self) -> Option<Slot> {
        self.spec.slot_at(self.time().earliest?)
    }

    pub(crate) fn bars_membership(&mut self, slot: Slot) -> Option<Refusal> {
        self.bars(slot, 0)
    }

    /// Blocks conflict only within a slot, so they need not wait for the next epoch as votes do.
    pub(crate) fn bars_block(&mut self, slot: Slot) -> Option<Refusal> {
        self.bars_below(Self::first_slot, slot, 0)
    }

    pub(crate) fn bars_seal(&mut self, slot: Slot) -> Option<Refusal> {
        self.bars(slot, 1)
    }

    pub(crate) fn bars_vote(&mut self, slot: Slot, source: Epoch, basis: Basis) -> Option<Refusal> {
        let shown = if basis == Basis::Client { Some(source) } else { self.highest_source };
        self.bars(slot, 0).or(match shown {
            None => Some(Refusal::NotYet),
            Some(highest) if source > highest.min(Ceiling::at(&self.spec, slot).source) => {
                Some(Refusal::BadValue("its source is ahead of the chain's"))
            }
            Some(_) => None,
        })
    }

    /// Refuses a source from which a vote could surround a forgotten one. Ask [`Self::bars_vote`] first.
    pub(crate) fn bars_source(&self, source: Epoch) -> Option<Refusal> {
        let lowest = self.lowest_source();
        (source < lowest).then_some(Refusal::NeedsVouch { lowest })
    }

    /// The floor for sources, as of the last reading of the clock.
    pub(crate) fn lowest_source(&self) -> Epoch {
        let Some(Ceiling { source, target, .. }) = self.earlier_lives() else { return 0 };
        match self.source_before.filter(|_| self.resumes_at == Some(self.first_slot)) {
            // The record has all that the last life signed. A chain that is not justifying still needs a vouch.
            Some(before) => before.max(target.saturating_sub(1)),
            None => source,
        }
    }

    /// The same, to be recorded with a chain's own value. Such a chain may never show a source, so no lot waits for one.
    pub(crate) fn source_for_own_value(&mut self) -> Epoch {
        self.has_own_values = true;
        self.lowest_source()
    }

    /// Whether one lot can have the keys of both.
    pub(crate) fn begins_as(&self, other: &Horizon) -> bool {
        (self.first_slot, &self.lost) == (other.first_slot, &other.lost)
            && (self.resumes_at, self.source_before) == (other.resumes_at, other.source_before)
    }

    /// Whether the keys of an `earlier` horizon would lose nothing by going by this one.
    pub(crate) fn can_stand_for(&self, earlier: &Horizon) -> bool {
        // Seals are barred for one more slot, and a vote may be two late.
        let has_passed = self.current() > Some(self.first_vote.saturating_add(2));
        let source = self.lowest_source();
        has_passed
            && self.first_slot >= earlier.first_slot
            && (source == earlier.lowest_source()
                || Some(source) <= self.highest_source
                || self.has_own_values)
    }

    fn bars(&mut self, slot: Slot, slots_ahead: u64) -> Option<Refusal> {
        self.bars_below(Self::first_vote, slot, slots_ahead)
    }

    fn bars_below(&mut self, floor: fn(&Self) -> Slot, slot: Slot, slots_ahead: u64) -> Option<Refusal> {
        // The ceiling first: if the clock steps forward in between, the floor rises with it.
        let has_come = self.current().is_some_and(|current| slot.saturating_sub(slots_ahead) <= current);
        self.read_clock();
        let first = match floor(self) {
            // Before genesis no slot had come, so an earlier life signed nothing at all.
            Slot(0) => Slot(0),
            first => first.saturating_add(slots_ahead),
        };
        if slot < first {
            return Some(Refusal::Barred { first });
        }
        (!has_come).then_some(Refusal::NotYet)
    }

    /// The first slot from `slot` on whose duties no validator can have done before `slot`.
    fn with_a_new_duty(&self, slot: Slot) -> Slot {
        match self.spec.feed {
            FeedKind::Development => slot,
            FeedKind::External | FeedKind::Beacon => {
                self.spec.first_slot(slot.0.div_ceil(self.spec.slots_per_epoch))
            }
        }
    }

    fn uptime(&self) -> Duration {
        (self.monotonic)().since(self.started)
    }

    /// The first slot that had not begun when this life did, if the time was `time` at the monotonic time `at`.
    fn slot_after_start(&self, time: Duration, at: Monotonic) -> Slot {
        slot_after(self.spec.slot_at(self.started.unix_time(time, at)))
    }

    /// The first slot that no earlier life could have signed, if the time was `time` at this `uptime`.
    fn floor_if(&self, time: Duration, uptime: Duration) -> Slot {
        slot_after(self.spec.slot_at(time.saturating_add(CLOCK_MARGIN).saturating_sub(uptime)))
    }
}
