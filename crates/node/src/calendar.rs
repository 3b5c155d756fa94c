//! Prepares each slot's committees ahead of it.
//!
//! This is a large cost, so it is done only once the slot before has passed its deadline. It does not give way to that
//! slot's checks, or one slot's backlog would make the next one late. The core gets the committees as soon as they are
//! drawn. Their keys, which are most of the work, are not needed before the first totals.
//! After a reorg that changes committees, or a [replaced](crate::replaced) epoch, this slot and the next are prepared again at once.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use chain::stated::Checked;
use chain::{Committees, EpochInfo, Lottery, ToldSoFar};
use protocol::{Homes, SlotView, Time, Value};
use tokio::sync::oneshot;
use tracing::{info, warn};
use types::{Epoch, MAX_COMMITTEE_SIZE, Slot, ValidatorIndex};

use crate::Handle;
use crate::clock::LONGEST_SLEEP;
use crate::handle::{Prepared, Request};
use crate::own_validators::OwnValidators;
use crate::pages::reusing_pages;
use crate::replaced::Dated;
use crate::stack::{GRID, Stack};
use crate::upgrade::can_follow;
use crate::verify::Verifier;

/// The share of a slot after which the next is prepared: past the deadline, until which repair may need all the CPU,
/// and ahead of the signer's sealing.
pub const PREPARE_AT: f64 = 0.68;
const ASK_FEED_EVERY: Duration = Duration::from_millis(20);

pub(crate) struct Calendar {
    handle: Handle,
    stack: Arc<dyn Stack>,
    verifier: Arc<Verifier>,
    checked: Arc<Checked>,
    /// Homes, and what they were made from.
    homes: Option<(EpochInfo, Arc<Homes>)>,
    /// The same after the last draw of mergers, and the committees that it was made from.
    drawn: Option<(Weak<Committees>, Arc<Homes>)>,
    own_validators: OwnValidators,
    told: ToldSoFar,
    /// The last epoch whose committees could not be used.
    unfit: Option<Epoch>,
    /// Each is dropped once its reshuffle has been dealt with. The feed waits for that, so there is one at most.
    reshuffles: (Sender<Pending>, Receiver<Pending>),
}

type Pending = oneshot::Sender<()>;

impl Calendar {
    pub(crate) fn new(
        handle: Handle,
        stack: Arc<dyn Stack>,
        verifier: Arc<Verifier>,
        checked: Arc<Checked>,
    ) -> Self {
        let reshuffles = channel();
        _ = handle.0.replaced.calendar.set(reshuffles.0.clone());
        Self {
            handle,
            stack,
            verifier,
            checked,
            homes: None,
            drawn: None,
            own_validators: OwnValidators::default(),
            told: ToldSoFar::default(),
            unfit: None,
            reshuffles,
        }
    }

    /// Has reshuffled slots prepared again, and resolves when they are.
    pub(crate) fn on_reshuffle(&self) -> impl Fn() -> oneshot::Receiver<()> + use<> {
        let reshuffles = self.reshuffles.0.clone();
        move || {
            let (pending, done) = oneshot::channel();
            let _ = reshuffles.send(pending);
            done
        }
    }

    /// Runs until the node stops. It follows the clock, back as well as forth, and skips what that has passed.
    pub(crate) fn run(mut self) {
        let length = self.handle.chain().spec().slot_duration();
        let (mut has_begun, mut warned, mut last) = (false, None, None);
        while !self.handle.has_stopped() {
            if self.handle.beacon_chain().is_some_and(|chain| !chain.forks.has_inherited()) {
                std::thread::sleep(ASK_FEED_EVERY);
                continue;
            }
            let current = self.handle.current_slot().unwrap_or(Slot(0));
            // A reorg may have come while a wrong clock was in another slot.
            if last.replace(current) != Some(current) {
                self.redraw(current);
            }
            self.follow_turn(current + 1);
            let mut slot = current;
            while self.handle.view(slot).is_some() {
                slot += 1;
            }
            let wait = (self.start_of(slot) - length.mul_f64(1.0 - PREPARE_AT)).since(self.handle.now());
            if has_begun && !wait.is_zero() {
                // Peers that have seen a turn in time must all follow it.
                let may_turn = slot > current + 1 && self.handle.beacon_chain().is_some();
                self.rest(wait.min(if may_turn { ASK_FEED_EVERY } else { LONGEST_SLEEP }));
            } else if reusing_pages(|| self.prepare(slot)) {
                has_begun = true;
            } else {
                let can_follow = can_follow(&self.handle, self.handle.chain().spec().epoch_of(slot));
                if can_follow && slot == current && warned.replace(slot) != Some(slot) {
                    warn!(
                        slot = slot.0,
                        "the chain feed has not told this slot's committees; no vote can be counted"
                    );
                }
                self.rest(ASK_FEED_EVERY);
            }
        }
    }

    fn start_of(&self, slot: Slot) -> Time {
        Time(0) + self.handle.chain().spec().slot_start(slot)
    }

    fn rest(&mut self, time: Duration) {
        let Ok(_pending) = self.reshuffles.1.recv_timeout(time) else { return };
        self.redraw(self.handle.current_slot().unwrap_or(Slot(0)));
    }

    /// Prepares this slot and the next again, if their committees are no longer the chain's.
    fn redraw(&mut self, current: Slot) {
        for slot in [current, current + 1] {
            // Its keys are summed as they are needed, since votes are waiting.
            let is_reshuffled =
                self.handle.beacon_chain().is_some_and(|chain| chain.has_other_committees(slot));
            if (is_reshuffled || self.handle.take_need_to_redraw(slot))
                && let Some((prepared, committees, under)) = self.draw(slot)
            {
                let view = prepared.view.clone();
                self.handle.deliver(|pending| Request::Reshuffled(prepared, committees.clone(), pending));
                if self.handle.view(slot).is_some_and(|taken| Arc::ptr_eq(&taken, &view)) {
                    self.handle.note_redrawn(slot, under);
                }
                self.own_validators.expect(&self.handle, &view, &committees);
            }
        }
    }

    /// Moves a slot that has yet to begin to the chain's fork.
    fn follow_turn(&self, next: Slot) {
        if self.handle.view(next).is_some()
            && self.handle.beacon_chain().is_some_and(|it| it.has_other_fork(next))
        {
            self.handle.deliver(|pending| Request::Turned(next, pending));
            self.verifier.forget_values(next);
        }
    }

    /// False if the feed does not know the slot yet, or this release does not speak its wire.
    fn prepare(&mut self, slot: Slot) -> bool {
        let began = Instant::now();
        let Some((prepared, committees, under)) = self.draw(slot) else { return false };
        let view = prepared.view.clone();
        self.handle.note_prepared(slot, under);
        self.handle.beacon_chain().inspect(|chain| chain.note_prepared(slot, committees.clone()));
        // The core can use the slot at once; the rest only makes its checks faster.
        self.handle.deliver(|pending| Request::Prepared(prepared, pending));
        let values = self.handle.chain().feed().values(slot);
        values.into_iter().for_each(|data| self.verifier.prepare_value(&Value::new(data)));
        self.own_validators.expect(&self.handle, &view, &committees);
        if self.stack.name() == GRID {
            self.handle.call_mergers(&view);
        }
        self.verifier.prepare(&view);
        self.handle.metrics().preparation_time.set(began.elapsed().as_secs_f64());
        true
    }

    fn draw(&mut self, slot: Slot) -> Option<(Prepared, Arc<Committees>, Dated)> {
        let chain = self.handle.chain().clone();
        let epoch = chain.spec().epoch_of(slot);
        let under = self.handle.dated_epoch(slot).filter(|_| can_follow(&self.handle, epoch))?;
        let info = under.info.clone();
        chain.forget_before(epoch.saturating_sub(1));
        let committees = chain.committees_of(epoch, &info);
        // Our own feeds refuse such an epoch, but that of a program around this node may not.
        let fits = |members: &[ValidatorIndex]| {
            members.len() <= MAX_COMMITTEE_SIZE as usize
                && members.iter().all(|it| it.0 < info.registry.count())
        };
        if !committees.of_slot(slot).all(fits) {
            if self.unfit.replace(epoch) != Some(epoch) {
                warn!(
                    epoch,
                    "the feed gave a committee that has over {MAX_COMMITTEE_SIZE} members, or one who is not in its registry"
                );
            }
            return None;
        }
        let told = (self.handle.external_feed().is_some() && self.stack.gives_receipts())
            .then(|| self.told.of(&info));
        let info = self.handle.schedule().apply(epoch, info);
        let (start, length) = (self.start_of(slot), chain.spec().slot_duration());
        let homes = self.with_mergers(&info, &committees);
        let view = SlotView::new(slot, start, length, homes, committees.of_slot(slot));
        let view = Arc::new(view.with_deadlines(chain.spec().deadlines(slot)));
        self.handle
            .beacon_chain()
            .inspect(|chain| self.handle.recent().keep_forks(slot, chain.forks.fix(slot)));
        self.verifier.use_registry(&view, info.registry);
        Some((Prepared { view, roster: info.roster, told }, committees, under))
    }

    /// The epoch's homes, in a grid whose mergers are drawn if it has more nodes than places.
    fn with_mergers(&mut self, info: &EpochInfo, committees: &Arc<Committees>) -> Arc<Homes> {
        let homes = self.homes(info);
        if !homes.topology().is_drawn() {
            return homes;
        }
        self.drawn.take_if(|(from, _)| from.as_ptr() != Arc::as_ptr(committees));
        let draw = || {
            let stated = info.roster.nodes().iter().map(|node| node.stake);
            let lottery = Lottery::new(committees, info.registry.validators(), stated);
            let homes = homes.after(|row, nodes, places| lottery.draw(row, nodes, places));
            let (grid, us) = (homes.topology(), info.roster.id_of(&self.handle.peer_id()));
            if us.is_some_and(|us| grid.row_of(us).is_some_and(|row| grid.placed(row).contains(&us))) {
                info!(epoch = committees.epoch(), "drawn to merge");
            }
            (Arc::downgrade(committees), Arc::new(homes))
        };
        self.drawn.get_or_insert_with(draw).1.clone()
    }

    fn homes(&mut self, info: &EpochInfo) -> Arc<Homes> {
        let earlier = self.homes.take();
        let same_roster = earlier.filter(|(from, _)| Arc::ptr_eq(&from.roster, &info.roster));
        let homes = match same_roster {
            Some((from, homes)) if Arc::ptr_eq(&from.registry, &info.registry) => homes,
            other => {
                self.drawn = None;
                let topology = other.map_or_else(
                    || Arc::new(self.stack.topology(&info.roster)),
                    |(_, homes)| homes.topology().clone(),
                );
                let validators = info.registry.validators();
                Arc::new(Homes::with_stated(
                    topology,
                    ValidatorIndex::all(validators.count()).map(|index| validators.operator(index)).collect(),
                    crate::stated::of_epoch(&self.checked, info),
                ))
            }
        };
        self.homes = Some((info.clone(), homes.clone()));
        homes
    }
}
