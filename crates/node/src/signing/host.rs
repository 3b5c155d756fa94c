//! What the embedded signer reads from its node, and how its ballots become the core's messages.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use chain::{Feed, Monotonic, Registry};
use protocol::{Origin, SlotView, Source, Time, Value, Verdict};
use signer::service::Mailbox;
use signer::worker::Host;
use signer::{Ballot, Duty, Latest, PeersWord, Progress, Refusal, Signer};
use tokio::sync::broadcast::Receiver;
use tokio::sync::oneshot;
use tracing::{debug, error, info, warn};
use types::{AttestationData, Epoch, FeedKind, Hash256, Slot, Spec, ValidatorIndex, WireAttestation};

use super::ballots::{duty_in, membership_by_seat, message_of};
use super::checking::Checker;
use crate::handle::Submission;
use crate::ledger::Fate;
use crate::replaced::as_root;
use crate::slot_forks::frozen;
use crate::{Busy, Clock, Handle, hand_over, report};

/// Sees each ballot as it goes to the core.
pub type Tap = Arc<dyn Fn(&AttestationData, &[Ballot]) + Send + Sync>;

/// How often, and how far apart, votes are offered to a core whose queue is full.
const TRIES: u32 = 20;
const TRY_EVERY: Duration = Duration::from_millis(25);

pub(super) struct NodeHost {
    node: Handle,
    signer: Mailbox,
    runtime: tokio::runtime::Handle,
    tap: Option<Tap>,
    has_keystores: bool,
    /// Whether the node has done asking its peers the time.
    is_time_told: bool,
    /// The registry in which our keys were last looked for, and the validators found so far.
    registry: Weak<Registry>,
    validators: Vec<ValidatorIndex>,
    /// The memberships of one slot that were verified ahead of their votes, and so need no second check.
    verified: Vec<Arc<signer::Membership>>,
    /// The votes of recent slots that have been asked for again because they were spoilt.
    asked_again: BTreeSet<(Slot, ValidatorIndex)>,
    /// Each submission holds a clone until the core has judged it.
    sending: Arc<()>,
    /// Dropped when the signer's thread ends.
    _running: oneshot::Sender<()>,
}

impl NodeHost {
    pub(super) fn new(
        node: Handle,
        signer: Mailbox,
        tap: Option<Tap>,
        has_keystores: bool,
        sending: Arc<()>,
        running: oneshot::Sender<()>,
    ) -> Self {
        let runtime = tokio::runtime::Handle::current();
        NodeHost {
            node,
            signer,
            runtime,
            tap,
            has_keystores,
            is_time_told: false,
            registry: Weak::new(),
            validators: Vec::new(),
            verified: Vec::new(),
            asked_again: BTreeSet::new(),
            sending,
            _running: running,
        }
    }

    fn spawn(&self, work: impl Future + Send + 'static) {
        self.runtime.spawn(self.node.0.tasks.watched("signer's sending", work));
    }

    /// Beside a beacon chain, that gets the singles too, whatever the core makes of them. A batch that the node cannot
    /// seat could reach no block, so its votes are asked for again as singles.
    fn hand_over(&self, data: &AttestationData, ballots: &[Ballot]) {
        let Some(chain) = self.node.beacon_chain().cloned() else { return };
        let seats = hand_over::Seats::new(&self.node, &chain);
        let single = |ballot: &Ballot| {
            let is_seated =
                |duty: &Duty| !seats.lack(data.slot, duty.committee.into(), duty.validator.into());
            let are_seated = ballot.voters().iter().all(is_seated);
            match ballot.to_wire(data) {
                WireAttestation::Single(single) => (chain.hands_over || !are_seated).then_some(single),
                WireAttestation::Batch(_) if are_seated => None,
                WireAttestation::Batch(_) => {
                    let _ =
                        self.signer.split(data.slot, ballot.voters().iter().map(|it| it.validator).collect());
                    None
                }
            }
        };
        let singles = Vec::from_iter(ballots.iter().filter_map(single));
        let node = self.node.clone();
        self.spawn(async move {
            // After a restart, a slot's votes are sent again by the latest duties.
            if let Some(first) = singles.first()
                && chain.fits_in_time(&first.data).await
            {
                hand_over::note_outcome(node, chain.hand_over(&singles), &singles).await;
            }
        });
    }

    fn registry_of(&self, slot: Slot) -> Option<Arc<Registry>> {
        let chain = self.node.chain();
        chain
            .feed()
            .epoch(chain.spec().epoch_of(slot))
            .map(|it| it.registry)
            .or_else(|| self.registry.upgrade())
    }

    fn verified(&self) -> BTreeSet<*const signer::Membership> {
        self.verified.iter().map(Arc::as_ptr).collect()
    }

    /// Drops the ballots that do not verify, and asks once for their votes again, as singles.
    fn drop_spoilt(&mut self, spec: &Spec, data: &AttestationData, ballots: &mut Vec<Ballot>) {
        // Without one the node has no committees, and only a beacon node gets the votes.
        let Some(registry) = self.registry_of(data.slot) else { return };
        let checker = Checker { spec, keys: registry.keys() };
        let verified = self.verified();
        let mut spoilt = checker.spoilt_votes(data, ballots);
        spoilt.extend(checker.spoilt_memberships(ballots, |ballot| match ballot {
            Ballot::Batch(membership, _) if !verified.contains(&Arc::as_ptr(membership)) => Some(membership),
            _ => None,
        }));
        if spoilt.is_empty() {
            return;
        }
        error!(
            slot = data.slot.0,
            ballots = spoilt.len(),
            "our signer's signatures do not verify; unless the schedule of forks has just changed, check this machine's memory"
        );
        self.asked_again.retain(|(slot, _)| slot.0.abs_diff(data.slot.0) <= 2);
        let voters = spoilt.iter().flat_map(Ballot::voters).map(|duty| duty.validator);
        let _ = self
            .signer
            .split(data.slot, voters.filter(|it| self.asked_again.insert((data.slot, *it))).collect());
    }

    fn look_for_keys(&mut self, registry: &Arc<Registry>, signer: &mut Signer) {
        if self.registry.as_ptr() != Arc::as_ptr(registry) {
            signer.identify(|key| registry.index_of(key));
            let (found, waiting) = (signer.validators(), signer.unidentified().count());
            if waiting > 0 || (found.len() > self.validators.len() && !self.validators.is_empty()) {
                info!(validators = found.len(), not_registered = waiting, "looked up the signer's keys");
            }
            self.node.0.ledger.signer_has(&found);
            (self.registry, self.validators) = (Arc::downgrade(registry), found);
        }
    }
}

impl Host for NodeHost {
    fn progress(&mut self) -> Option<Progress> {
        // The development feed stands in for a real chain, which does not run on this node's skewed clock.
        let (feed, now) = (self.node.chain().feed(), Clock::default().unix_time());
        let (slot, unsure_by) = feed.rough_slot(now).unzip();
        // One beacon node whose clock is ahead puts the feed in a slot that has no values yet.
        let source_in = |slot| feed.values(slot?).iter().map(|value| value.source.epoch).max();
        let source = source_in(slot).or_else(|| source_in(slot.min(self.node.current_slot())));
        // A real chain's feed with no slot has said nothing yet, whatever our clock says of genesis.
        let (spec, unsure_by) = (self.node.chain().spec(), unsure_by.unwrap_or(0));
        (slot.is_some() || spec.feed == FeedKind::Development)
            .then(|| Progress { slot, unsure_by, source }.within(spec, feed.time_bounds(now).as_ref()))
    }

    fn latest(&mut self, monotonic: &signer::Clock<Monotonic>) -> Vec<Latest> {
        let asked_at = monotonic();
        let bounds = self.node.chain().feed().time_bounds(self.node.clock().chain_time());
        Vec::from_iter(bounds.map(|bounds| Latest { time: bounds.end, asked_at, heard_at: monotonic() }))
    }

    fn peers_time(&mut self, monotonic: &signer::Clock<Monotonic>) -> Option<Vec<PeersWord>> {
        let (asked_at, told) = (monotonic(), self.node.peers_clocks());
        let word = told.told().map(|clocks| clocks.word(asked_at..monotonic(), self.has_keystores));
        // A signer that began on a roster of one goes on when that gains a node which is not up yet. Until the node has a
        // slot's view, it may only seem alone because its transport has not started.
        let is_told = self.is_time_told || !told.holds_up(self.has_keystores);
        let has_view = || self.node.current_slot().and_then(|slot| self.node.view(slot)).is_some();
        self.is_time_told = self.is_time_told || (is_told && has_view());
        is_told.then(|| Vec::from_iter(word))
    }

    fn duties(&mut self, slot: Slot, signer: &mut Signer) -> Option<Vec<Duty>> {
        let chain = self.node.chain().clone();
        let epoch = chain.spec().epoch_of(slot);
        let registry = chain.feed().epoch(epoch)?.registry;
        self.look_for_keys(&registry, signer);
        self.node
            .0
            .ledger
            .signer_watches(signer.watched_keys().iter().filter_map(|key| registry.index_of(key)).collect());
        let (view, committees) = (self.node.view(slot)?, chain.committees(epoch)?);
        let duty = |&validator: &ValidatorIndex| {
            let duty = duty_in(&committees, slot, validator)?;
            Some(Duty { home: view.homes.home(validator)?.into(), ..duty })
        };
        let duties: Vec<Duty> =
            self.validators.iter().chain(&signer.repeating_in(slot)).filter_map(duty).collect();
        self.node.0.ledger.due(slot, &duties);
        Some(duties)
    }

    fn dependent_root(&mut self, epoch: Epoch) -> Option<Hash256> {
        match self.node.beacon_chain() {
            Some(chain) => Some(chain.feed.epoch(epoch)?.seed),
            None => Some(self.node.redrawn()).filter(|it| *it > 0).map(as_root),
        }
    }

    fn head(&mut self, slot: Slot) -> Option<AttestationData> {
        let head = self.node.chain().feed().first_head(slot);
        // In this order, since a head raises its doubt before it is known.
        head.filter(|_| !self.node.beacon_chain().is_some_and(|chain| chain.feed.awaits_committees(slot)))
    }

    fn check_ahead(&mut self, slot: Slot, mut memberships: Vec<Arc<signer::Membership>>) {
        let Some(registry) = self.registry_of(slot) else { return };
        self.verified.retain(|it| it.slot == slot);
        let verified = self.verified();
        memberships.retain(|it| !verified.contains(&Arc::as_ptr(it)));
        let checker = Checker { spec: &self.node.spec_in(slot), keys: registry.keys() };
        checker.spoilt_memberships(&mut memberships, |membership| Some(membership));
        self.verified.extend(memberships);
    }

    fn announce(&mut self, slot: Slot, mut memberships: Vec<Arc<signer::Membership>>) {
        let Some(view) = self.node.view(slot) else { return };
        self.check_ahead(slot, memberships.clone());
        let verified = self.verified();
        memberships.retain(|it| verified.contains(&Arc::as_ptr(it)));
        let memberships =
            memberships.iter().filter_map(|membership| membership_by_seat(&view, membership)).collect();
        // Without it the batches still count, and are only checked later.
        let _ = self.node.announce(slot, memberships, Source::Signer);
    }

    fn submit(&mut self, data: &AttestationData, mut ballots: Vec<Ballot>, asked_at: Duration) {
        let spec = frozen(self.node.chain().spec());
        self.drop_spoilt(&spec, data, &mut ballots);
        self.hand_over(data, &ballots);
        if self.node.beacon_chain().is_some_and(|chain| !chain.forks.agrees_with(&spec, data.slot)) {
            self.node.0.ledger.signed_under_another_fork(data.slot, ballots.iter().flat_map(Ballot::voters));
            return;
        }
        let Some(view) = self.node.view(data.slot) else { return };
        let (value, asked_at) = (Value::new(data.clone()), Time(0) + asked_at);
        let submission = |ballot: &Ballot| {
            let origin = Origin::Signer { asked_at, point: *ballot.signature() };
            let Some(message) = message_of(&view, &value, ballot) else {
                // The slot has kept its committees through a reorg.
                self.node.0.ledger.signed_under_another_fork(data.slot, ballot.voters().iter());
                return None;
            };
            Some((Arc::new(message), origin))
        };
        let submissions: Vec<_> = ballots.iter().filter_map(submission).collect();
        // After a restart no peer could give them back, and the signer can only once its keystores are open.
        if view.topology().rows().iter().flatten().all(|node| Some(*node) == self.node.node_id()) {
            self.node
                .recent()
                .note_votes(submissions.iter().map(|it| (view.clone(), it.0.clone())).collect());
        }
        // Before the core is asked, so that no value can come unheard after its refusal.
        let values = self.node.values();
        let verdicts = self.node.submit(submissions.clone());
        if let Some(tap) = &self.tap {
            tap(data, &ballots);
        }
        let sender = Sender { node: self.node.clone(), signer: self.signer.clone(), view };
        let until_judged = self.sending.clone();
        self.spawn(async move {
            let too_soon = sender.see_through(submissions, verdicts).await;
            drop(until_judged);
            // A caller may have votes signed for a head that its own chain knows before ours does.
            if !too_soon.is_empty() && sender.learns(&value, values).await {
                let verdicts = sender.node.submit(too_soon.clone());
                sender.see_through(too_soon, verdicts).await;
            }
        });
    }

    fn voted(&mut self, slot: Slot, _: Duration, refused: &[(Refusal, Vec<ValidatorIndex>)]) {
        for (why, validators) in refused {
            self.node.metrics().not_signed(why.label()).inc_by(validators.len() as u64);
            self.node.0.ledger.not_signed(slot, validators, why);
        }
    }

    fn stands(&mut self, stoppage: impl FnOnce() -> Option<Refusal>) {
        let why = stoppage();
        *self.node.0.ledger.signer_stopped.lock() = why;
    }

    fn missed(&mut self, slot: Slot, votes: u64) {
        self.node.metrics().own_votes_left_out.inc_by(votes);
        report::own_votes_left_out(slot, votes, &Fate::SignerLate);
    }

    fn keys_changed(&mut self, signer: &Signer) {
        self.registry = Weak::new();
        self.node.0.ledger.signer_has(&signer.validators());
    }

    fn synced(&mut self, took: Duration) {
        self.node.note_disk_sync(took);
    }
}

/// Follows released votes until the core has them.
struct Sender {
    node: Handle,
    signer: Mailbox,
    view: Arc<SlotView>,
}

impl Sender {
    /// Acts on the verdicts of what was just submitted. Returns those whose value the core does not know.
    async fn see_through(
        &self,
        submissions: Vec<Submission>,
        verdicts: impl Future<Output = Result<Vec<Verdict>, Busy>>,
    ) -> Vec<Submission> {
        let mut verdicts = verdicts.await;
        for _ in 0..TRIES {
            if verdicts.is_ok() {
                break;
            }
            tokio::time::sleep(TRY_EVERY).await;
            verdicts = self.node.submit(submissions.clone()).await;
        }
        let slot = self.view.slot;
        let Ok(verdicts) = verdicts else {
            warn!(slot = slot.0, "the node was too busy to take its own signer's votes");
            return Vec::new();
        };
        let mut too_soon = Vec::new();
        for (sent, verdict) in submissions.into_iter().zip(verdicts) {
            match verdict {
                Verdict::Counted => {}
                Verdict::Overlap(seats) => {
                    let committee = &self.view.committees[usize::from(sent.0.committee)];
                    let _ = self.signer.split(slot, seats.iter().map(|it| committee.validator(it)).collect());
                }
                Verdict::Refused(protocol::Refusal::UnknownValue) => too_soon.push(sent),
                Verdict::Refused(why) => {
                    debug!(slot = slot.0, ?why, "the node refused its own signer's votes")
                }
            }
        }
        too_soon
    }

    /// Whether the core may have learnt this value before the slot's end.
    async fn learns(&self, value: &Value, mut values: Receiver<Arc<Value>>) -> bool {
        let learnt = async { while values.recv().await.is_ok_and(|it| it.root != value.root) {} };
        let left = self.view.end().since(self.node.now()).min(2 * self.view.length);
        tokio::time::timeout(left, learnt).await.is_ok()
    }
}
