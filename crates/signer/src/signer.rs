//! The signer's state, and what it is told of the chain.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bls::Signature;
use chain::Monotonic;
use ssz::Encode;
use types::{AttestationData, FeedKind, SingleAttestation, Slot, Spec, ValidatorIndex, WireAttestation};

use crate::arrivals::Arrivals;
use crate::handing_over::owed::{Parting, first_open};
use crate::horizon::{Basis, Horizon};
use crate::keyring::Keyring;
use crate::lag::{Lag, OwnView};
use crate::plan::Plan;
use crate::record::{KeySet, Row, Span, Stop, Verdict};
use crate::scribe::Scribe;
use crate::selection::SelectionProofs;
use crate::watched::Watched;
use crate::{
    Ballot, Bls, Clock, Duty, Key, LastVote, Latest, Observer, PeersWord, Progress, Record, RecordError,
    Refusal, Scheme, Statement, Step, Store,
};

/// The previous slot for late votes, the current one, the next, and one to spare.
const PLANS_KEPT: usize = 4;
/// More validators than any signer has keys. They wait only until the next slot is sealed.
const EARLY_WARNINGS_KEPT: usize = 1 << 16;
/// How often a signer that is reading its record looks for the chain's first report.
const LISTEN_EVERY: Duration = Duration::from_millis(2);

/// The default for [`Options::announce_up_to`].
pub const ANNOUNCE_UP_TO: usize = 9;

/// How a signer is set up.
pub struct Options<P = Signature> {
    /// The smallest group that is batched. Under 2 counts as 2.
    pub min_batch: usize,
    /// The largest batch whose membership is released ahead of its votes.
    pub announce_up_to: usize,
    /// The signer's own clock.
    pub clock: Clock,
    /// A clock that is never stepped, counted from any moment.
    pub monotonic: Clock<Monotonic>,
    /// Is told all that the signer does.
    pub observer: Option<Observer<P>>,
}

impl<P> Default for Options<P> {
    /// On the machine's clocks.
    fn default() -> Self {
        let clock = Arc::new(|| SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        Options {
            min_batch: 2,
            announce_up_to: ANNOUNCE_UP_TO,
            clock,
            monotonic: Monotonic::clock(),
            observer: None,
        }
    }
}

/// Signs for any number of keys. Calls block on the disk, so give it a thread of its own.
pub struct Signer<S: Scheme = Bls> {
    pub(crate) spec: Spec,
    pub(crate) min_batch: usize,
    pub(crate) announce_up_to: usize,
    pub(crate) clock: Clock,
    pub(crate) witness: Witness<S::Signature>,
    pub(crate) keyring: Keyring<S>,
    pub(crate) record: Record,
    pub(crate) horizon: Horizon,
    pub(crate) arrivals: Arrivals,
    pub(crate) watched: Watched,
    /// The keys whose record the operator has vouched for.
    pub(crate) vouched: KeySet,
    /// The same for keys that are still watched for. It counts once they are added.
    pub(crate) vouched_ahead: KeySet,
    /// The keys that the last vouch is being checked for, and that have been here ever since.
    pub(crate) being_vouched_for: KeySet,
    /// The keys that a [note](crate::stop) may name, which therefore cast nothing new before its `next_slot`.
    pub(crate) noted: Stop,
    /// What the keystores say of the last life.
    pub(crate) earlier_votes: Vec<LastVote>,
    /// The slots of the last vote, and of the last block or seal, that by their word the record lacks.
    pub(crate) gaps: [Option<Slot>; 2],
    /// What writes this life's notes there, and the last vote and the last block or seal that it was given.
    pub(crate) scribe: Option<Scribe>,
    pub(crate) last_noted: [Option<LastVote>; 2],
    /// Whether a beacon chain has been offered the last life's votes again.
    pub(crate) has_repeated: bool,
    pub(crate) parting: Parting<S::Signature>,
    /// The last epoch's slots whose aggregates a beacon chain has taken. Their plans may be gone.
    pub(crate) aggregated: Vec<Slot>,
    /// Whether keys have come or gone since the host was last told.
    pub(crate) keys_changed: bool,
    /// Whether the feed may know of a later time than it has told. Only for the length of a client's request.
    pub(crate) is_feed_silent: bool,
    pub(crate) plans: BTreeMap<Slot, Plan<S>>,
    pub(crate) selection_proofs: SelectionProofs,
    /// The keys that are known to be in another signer too, and how many of them the log has told of.
    pub(crate) shared: KeySet,
    pub(crate) shared_logged: u64,
    /// Validators that were called shared when they were not yet known to be ours.
    pub(crate) shared_if_ours: Vec<ValidatorIndex>,
    /// Kept only with a shared record, beside a beacon chain.
    pub(crate) own_view: Option<OwnView>,
    /// Until the record has been read, duties wait here.
    unplanned: Option<BTreeMap<Slot, Vec<Duty>>>,
}

impl<S: Scheme> Signer<S> {
    /// Reads the record. A full disk is no error: the signer refuses until it has room.
    pub fn open(
        scheme: S,
        spec: Spec,
        keys: Vec<Key<S>>,
        store: impl Store + 'static,
        options: Options<S::Signature>,
    ) -> Result<Self, RecordError> {
        let mut signer = Self::unread(scheme, spec, keys, store, options);
        let read = signer.record.load_or_replace();
        signer.begin(read)?;
        Ok(signer)
    }

    /// The same, but leaves the record for a [`Service`](crate::service::Service) to read, which can take seconds.
    pub fn unread(
        scheme: S,
        spec: Spec,
        keys: Vec<Key<S>>,
        store: impl Store + 'static,
        options: Options<S::Signature>,
    ) -> Self {
        let record = Record::new(Box::new(store), spec.genesis_validators_root);
        Signer {
            horizon: Horizon::new(spec.clone(), options.clock.clone(), options.monotonic),
            spec,
            min_batch: options.min_batch.max(2),
            announce_up_to: options.announce_up_to,
            clock: options.clock,
            witness: Witness(options.observer),
            keyring: Keyring::new(scheme, keys),
            record,
            arrivals: Arrivals::default(),
            watched: Watched::default(),
            vouched: KeySet::new(),
            vouched_ahead: KeySet::new(),
            being_vouched_for: KeySet::new(),
            noted: Stop::default(),
            earlier_votes: Vec::new(),
            gaps: [None; 2],
            scribe: None,
            last_noted: Default::default(),
            has_repeated: false,
            parting: Parting::default(),
            aggregated: Vec::new(),
            keys_changed: false,
            is_feed_silent: false,
            plans: BTreeMap::new(),
            selection_proofs: SelectionProofs::default(),
            shared: KeySet::new(),
            shared_logged: 0,
            shared_if_ours: Vec::new(),
            own_view: None,
            unplanned: Some(BTreeMap::new()),
        }
    }

    /// Reads the record, and meanwhile listens for the chain. The later its first report is heard, the more is barred.
    pub(crate) fn start(
        &mut self,
        mut report: impl FnMut() -> Option<(Progress, Monotonic)>,
    ) -> Result<(), RecordError> {
        if self.unplanned.is_some() {
            let read = std::thread::scope(|scope| {
                let reading = scope.spawn(|| self.record.load_or_replace());
                while !reading.is_finished() && !self.horizon.has_caught_up() {
                    match report() {
                        Some((progress, asked_at)) => self.horizon.follow(progress, asked_at),
                        None => std::thread::sleep(LISTEN_EVERY),
                    }
                }
                reading.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
            });
            self.begin(read)?;
        }
        // So that an export lists keys that have yet to sign on this disk. After a failure, the next sync carries them.
        let _ = self.agreed(|signer| signer.record.sync_row(Row::Keys));
        tracing::info!(keys = self.public_keys().count(), first_slot = self.first_slot().0, "signer started");
        Ok(())
    }

    /// Goes on from the first try at reading the record.
    fn begin(&mut self, read: Result<(), RecordError>) -> Result<(), RecordError> {
        match read {
            Ok(()) => self.take_up_record(),
            Err(error @ RecordError::Disk(..)) => tracing::error!(%error, "not signing until the disk works"),
            Err(error @ RecordError::Store(_)) => {
                tracing::error!(%error, "not signing until the store answers")
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Reads the record, unless that is done.
    pub(crate) fn load(&mut self) -> Result<(), RecordError> {
        if self.unplanned.is_some() {
            self.record.load_or_replace()?;
            self.take_up_record();
        }
        Ok(())
    }

    fn take_up_record(&mut self) {
        self.keyring.enrol(&mut self.record);
        self.heed_earlier_vote();
        self.resume();
        self.heed_carried_votes();
        // The store may have been restored since this life began.
        if self.record.is_shared() {
            let arrived = self.record.take_arrived() | self.keyring.ids();
            self.bar_anew(arrived);
        }
        for (slot, duties) in self.unplanned.take().unwrap_or_default() {
            self.assign(slot, duties);
        }
    }

    /// The keys that are not yet known to be validators.
    pub fn unidentified(&self) -> impl Iterator<Item = &S::Public> {
        self.keyring.unidentified()
    }

    /// Asks which validator each of those keys is.
    pub fn identify(&mut self, index_of: impl FnMut(&S::Public) -> Option<ValidatorIndex>) {
        self.keyring.identify(index_of);
    }

    /// The validators whose keys it holds, in order.
    pub fn validators(&self) -> Vec<ValidatorIndex> {
        let mut validators: Vec<_> = self.keyring.validators().collect();
        validators.sort_unstable();
        validators
    }

    /// Each value in the record for a slot, with those of its validators that voted for it. None while it knows none of them.
    pub(crate) fn recorded_voters(
        &mut self,
        slot: Slot,
    ) -> Option<Vec<(AttestationData, Vec<ValidatorIndex>)>> {
        let recorded = self.recorded(slot).ok()?;
        let known = recorded.iter().map(|(data, keys)| (data.clone(), self.keyring.validators_of(keys)));
        let known = Vec::from_iter(known.filter(|(_, voters)| !voters.is_empty()));
        (known.is_empty() == recorded.is_empty()).then_some(known)
    }

    /// Tells it how far the chain has come at this very moment. It signs nothing new before the first call.
    pub fn follow(&mut self, progress: Progress) {
        self.follow_report(progress, (self.horizon.monotonic)());
    }

    /// The same for a report that may have been made at any time since `asked_at`.
    pub(crate) fn follow_report(&mut self, progress: Progress, asked_at: Monotonic) {
        self.horizon.follow(progress, asked_at);
        self.arrivals.follow(progress, asked_at);
    }

    /// Tells it how late it can be by each of its feeds. Call it with every report, before anything is signed.
    pub fn bound(&mut self, words: &[Latest]) {
        self.horizon.bound(words);
        self.arrivals.lots().for_each(|(_, horizon)| horizon.bound(words));
    }

    /// Tells it what each node's peers say of the time. With none, because they are still being asked, it signs nothing new.
    pub fn hear_peers(&mut self, words: Option<&[PeersWord]>) {
        self.horizon.hear_peers(words);
        self.arrivals.lots().for_each(|(_, horizon)| horizon.hear_peers(words));
    }

    /// Tells it that these validators are in another signer too. For the rest of this life, in slots that are not
    /// sealed yet, it batches them apart from its other keys, so that the two signers' batches do not overlap.
    pub fn note_shared(&mut self, validators: &[ValidatorIndex]) {
        for &validator in validators {
            match self.keyring.id(validator) {
                Some(key) => drop(self.shared.insert(key)),
                None if self.shared_if_ours.len() < EARLY_WARNINGS_KEPT => {
                    self.shared_if_ours.push(validator)
                }
                None => {}
            }
        }
    }

    /// The first slot in which this life can cast new votes. Seals and so batches follow one slot later.
    pub fn first_slot(&mut self) -> Slot {
        self.horizon.read_clock();
        self.horizon.first_vote()
    }

    /// How long the latest write and sync took.
    pub fn last_sync(&self) -> Duration {
        self.record.last_sync()
    }

    /// Gives it a slot's duties. A slot's first duties stand.
    pub fn assign(&mut self, slot: Slot, duties: Vec<Duty>) {
        fn insert<T>(slots: &mut BTreeMap<Slot, T>, slot: Slot, spared: &[Slot], make: impl FnOnce() -> T) {
            slots.entry(slot).or_insert_with(make);
            // After the clock has been put back, it is the latest that are of no use.
            let mut held = Vec::from_iter(slots.keys().copied());
            held.sort_by_key(|held| held.0.abs_diff(slot.0));
            for far in held.into_iter().skip(PLANS_KEPT).filter(|far| !spared.contains(far)) {
                slots.remove(&far);
            }
        }
        match &mut self.unplanned {
            Some(waiting) => insert(waiting, slot, &[], || duties),
            None => {
                // Aggregators may be waiting for a node that has been away since the last of these.
                let cast = self.plans.range(..slot).rev().filter(|(_, plan)| plan.is_cast);
                let room = if self.spec.feed == FeedKind::Beacon { PLANS_KEPT - 1 } else { 0 };
                let spared = Vec::from_iter(cast.map(|(slot, _)| *slot).take(room));
                let repeats = self.repeats_in(slot);
                insert(&mut self.plans, slot, &spared, || Plan::new(&duties, &self.keyring, &repeats));
                // A beacon chain may be owed every vote that its blocks still take.
                let (now, is_owed) =
                    (self.horizon.current().unwrap_or(Slot(0)), self.spec.feed == FeedKind::Beacon);
                self.record.prune(if is_owed { first_open(&self.spec, now) } else { now });
            }
        }
    }

    /// Replaces them after a reorg. If they differ, batches that were sealed are given up, and their votes go as singles.
    /// Returns whether a plan was given up.
    pub(crate) fn reassign(&mut self, slot: Slot, duties: Vec<Duty>) -> bool {
        let new = Plan::new(&duties, &self.keyring, &self.repeats_in(slot)).duties();
        let differs = self.plans.get(&slot).map(|old| old.duties() != new);
        if differs != Some(false) {
            self.plans.remove(&slot);
            self.unplanned.iter_mut().for_each(|waiting| drop(waiting.remove(&slot)));
            self.assign(slot, duties);
        }
        differs == Some(true)
    }

    pub(crate) fn unplanned_validators(&self, slot: Slot) -> Vec<ValidatorIndex> {
        self.unplanned
            .iter()
            .filter_map(|waiting| waiting.get(&slot))
            .flatten()
            .map(|duty| duty.validator)
            .collect()
    }

    /// Claims a vote for those of `keys` that may cast it. Every new vote passes through here.
    pub(crate) fn claim_vote(&mut self, data: &AttestationData, keys: &KeySet, basis: Basis) -> Verdict {
        let mut off_duty = match basis {
            Basis::OwnFeed => {
                self.plans.get(&data.slot).map_or_else(|| keys.clone(), |plan| keys - &plan.on_duty)
            }
            Basis::Client => KeySet::new(),
        };
        if data.slot < self.noted.next_slot {
            off_duty |= &self.noted.keys;
        }
        let (span, restrict) = self.vote_restriction(data, keys, basis, off_duty);
        let verdict = self.record.claim_vote(data.slot, span, &data.as_ssz_bytes(), keys, restrict);
        if let Some((_, keys)) = verdict.refused.iter().find(|(why, _)| *why == Refusal::Watching) {
            self.note_held_up(data.slot, keys);
        }
        verdict
    }

    /// A vote's span, and what refuses it for some of `keys` though the record allows it.
    pub(crate) fn vote_restriction(
        &mut self,
        data: &AttestationData,
        keys: &KeySet,
        basis: Basis,
        off_duty: KeySet,
    ) -> (Span, impl Fn(&mut Verdict) + use<S>) {
        // A client may have Gloas, which our beacon nodes have missed.
        let is_clients_status = basis == Basis::Client && data.index == 1;
        let barred = if self.spec.check_index(data).is_err() && !is_clients_status {
            Some(Refusal::BadValue("its index is not one that its fork allows"))
        } else if self.spec.target_of(data) != self.spec.epoch_of(data.slot) {
            Some(Refusal::BadValue("its target is not its slot's epoch"))
        } else {
            self.horizon.bars_vote(data.slot, data.source.epoch, basis)
        };
        let barred = barred.or(self.is_feed_silent.then_some(Refusal::NotYet));
        let is_behind = basis == Basis::OwnFeed && self.lag(data.slot) == Lag::Branch;
        let barred = barred.or(is_behind.then_some(Refusal::ChainBehind));
        let too_new = self.arrivals.barred(|horizon| horizon.bars_vote(data.slot, data.source.epoch, basis));
        let span = self.span_of(data, keys);
        let mut unsure = self.arrivals.barred(|horizon| horizon.bars_source(span.source));
        unsure.extend(self.horizon.bars_source(span.source).map(|why| (why, keys.clone())));
        unsure.iter_mut().for_each(|(_, keys)| *keys -= &self.vouched);
        unsure.retain(|_| !data.is_own());
        let watched = self.awaiting_the_watch(data.slot);
        (span, move |verdict: &mut Verdict| match &barred {
            Some(why) => verdict.refuse_new(why.clone()),
            None => {
                verdict.refuse_each(&too_new);
                verdict.refuse(&off_duty, Refusal::NoDuty);
                verdict.refuse_each(&unsure);
                verdict.refuse(&watched, Refusal::Watching);
            }
        })
    }

    /// The epochs under which the record holds these keys' vote for `data`.
    ///
    /// A chain's own value has no source, and is given the lowest that a vote in Ethereum's form could have in its place.
    /// So the record's last vote still stands for any that it has lost, as a vouch and an export take it to.
    pub(crate) fn span_of(&mut self, data: &AttestationData, keys: &KeySet) -> Span {
        let target = self.spec.target_of(data);
        if !data.is_own() {
            return Span { source: data.source.epoch, target };
        }
        let (unvouched, mut source) = (keys - &self.vouched, 0);
        for (lot, horizon) in self.arrivals.lots().chain([(keys, &mut self.horizon)]) {
            if !lot.is_disjoint(&unvouched) {
                source = source.max(horizon.source_for_own_value());
            }
        }
        Span { source: source.min(target), target }
    }

    /// Refuses the new seals for this slot that a horizon bars, or that another signer may have made: history has no seals.
    pub(crate) fn seal_restriction(&mut self, slot: Slot) -> impl Fn(&mut Verdict) + use<S> {
        let barred = self.horizon.bars_seal(slot);
        let mut too_new = self.arrivals.barred(|horizon| horizon.bars_seal(slot));
        let sealed_in = self.spec.epoch_of(slot.saturating_sub(1));
        too_new.push((Refusal::BelowMarks, self.record.imported_from(&self.spec, sealed_in)));
        too_new.push((Refusal::UnknownValidator, self.keyring.repeating.clone()));
        move |verdict| match &barred {
            Some(why) => verdict.refuse_new(why.clone()),
            None => verdict.refuse_each(&too_new),
        }
    }
}

impl Signer {
    /// The recorded votes of these duties. Those that went in a batch are left to aggregators, unless `with_batched`.
    pub(crate) fn recorded_singles(
        &mut self,
        data: &AttestationData,
        mut duties: Vec<Duty>,
        with_batched: bool,
    ) -> Vec<SingleAttestation> {
        let value = data.as_ssz_bytes();
        let voted = self.record.votes(data.slot).find(|(held, _)| *held == value).map(|(_, keys)| keys);
        let is_single = |duty: &Duty| {
            let (key, voted) = (self.keyring.any_id(duty.validator)?, voted?);
            let mut sealed =
                self.record.seals(data.slot, duty.committee).map(|(_, keys)| keys).filter(|_| !with_batched);
            Some(
                voted.contains(key)
                    && !sealed.any(|keys| keys.contains(key) && keys.len() > 1 && keys.is_subset(voted)),
            )
        };
        duties.retain(|duty| is_single(duty) == Some(true));
        let signatures = self.vote(&Vec::from_iter(duties.iter().map(|it| it.validator)), data);
        let single = |(duty, signature): (Duty, Result<_, _>)| match Ballot::Single(duty, signature.ok()?)
            .to_wire(data)
        {
            WireAttestation::Single(single) => Some(single),
            WireAttestation::Batch(_) => None,
        };
        duties.into_iter().zip(signatures).filter_map(single).collect()
    }
}

/// The observer, if there is one.
pub(crate) struct Witness<P>(Option<Observer<P>>);

impl<P> Witness<P> {
    pub(crate) fn see(
        &self,
        what: Statement<'_>,
        who: impl IntoIterator<Item = ValidatorIndex>,
        step: Step<'_, P>,
    ) {
        if let Some(observer) = &self.0 {
            let validators: Vec<_> = who.into_iter().collect();
            if !validators.is_empty() {
                observer(what, &validators, step);
            }
        }
    }
}
