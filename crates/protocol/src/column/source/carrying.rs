//! One duty's originals: when each is taken on, when it is sent further, and who has said that it has it.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use types::{NodeId, Seats};

use super::carrier::Carrier;
use super::lone::Lones;
use super::repeats::Repeats;
use super::splits::Splits;
use crate::column::egress::{Forwards, Io, Turn};
use crate::column::handover::{Counted, Lane, Route, Urgency, Waiting};
use crate::column::policy::{ECHOES_PER_DUTY, NEVER, SLACK, Scene, Times, WITNESSES, spend};
use crate::column::tally::{Duty, Own, Piece};
use crate::wire::{Delivery, Item, Mark, Subject};
use crate::{Committee, Message, Peer, Point, Source, Time};

/// How the waves have come in most committees. What is amiss in only a few is their columns' fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Pace {
    Usual,
    /// They have yet to show our own votes.
    WithoutOurs,
    /// The network is under load, and they have brought under half of all votes.
    Slow,
}

impl Pace {
    pub(crate) fn of<P: Point>(duties: &[Duty<P>], have_streamed: bool, scene: &Scene, io: &Io<P>) -> Pace {
        let expected = |duty: &Duty<P>| io.turnout * scene.committee(duty.committee).size() as f64;
        let thin = || duties.iter().filter(|duty| 2.0 * (duty.held() as f64) < expected(duty)).count();
        let carried = duties.iter().filter(|duty| !duty.own.loose.is_empty());
        let unshown = carried.clone().filter(|duty| !duty.own.unshown.is_empty());
        // With no lag, thin totals are no sign of load: whole rows may be keeping their votes back.
        if io.now < scene.times.first_total
            || have_streamed
            || (scene.times.is_lagging() && 2 * thin() >= duties.len())
        {
            Pace::Slow
        } else if 2 * unshown.count() > carried.count() {
            Pace::WithoutOurs
        } else {
            Pace::Usual
        }
    }
}

#[derive(Debug)]
pub(crate) struct Carrying {
    pub(super) carrier: Carrier,
    lones: Lones,
    splits: Splits,
    /// The seats that we have offered to the column for want of a receipt, and how often we have offered each peer's back.
    advertised: Seats,
    echoes: FxHashMap<Peer, usize>,
    /// When the carrier next has something to do.
    pub(super) due: Time,
}

impl Default for Carrying {
    fn default() -> Self {
        let (carrier, lones, splits, advertised, echoes) = Default::default();
        Carrying { carrier, lones, splits, advertised, echoes, due: NEVER }
    }
}

/// When a client's original is checked.
pub(crate) fn urgency_of_own<P: Point>(
    waiting: &Waiting,
    duty: &Duty<P>,
    times: &Times,
    now: Time,
) -> Urgency {
    let is_late =
        waiting.is_late && now < times.deadline && waiting.message.seats.is_disjoint(duty.holding.owed());
    (if is_late { Lane::Late } else { Lane::Gather }, now)
}

impl Carrying {
    pub(crate) fn due(&self) -> Time {
        self.due
    }

    pub(crate) fn splits(&mut self) -> &mut Splits {
        &mut self.splits
    }

    /// Whether something with these seats would prove that one of our batches has a shared key, if it were valid.
    pub(crate) fn is_crossed_by(&self, seats: &Seats) -> bool {
        self.splits.is_crossed_by(seats)
    }

    pub(crate) fn has_asked_apart(&self, seats: &Seats) -> bool {
        self.splits.has_asked_for(seats)
    }

    pub(crate) fn has_receipt(&self, own: &Own) -> bool {
        self.carrier.has_receipt(own)
    }

    /// Takes on a counted original: of our signer or a client, or one that a peer has carried here.
    pub(crate) fn take(
        &mut self,
        waiting: &Waiting,
        counted: &Counted,
        own: &mut Own,
        scene: &Scene,
        now: Time,
    ) {
        let (times, &Counted { home: Some(home), is_late, is_straggler, .. }) = (&scene.times, counted)
        else {
            return;
        };
        let (message, is_clients) = (waiting.message.clone(), waiting.from == Source::Api);
        match waiting.route {
            Route::Own(asked_at) => {
                // A client waits until a peer has its vote.
                let leaves_at = if is_clients { Time(0) } else { times.leaves_at(asked_at) };
                self.carrier.carry(message, home, is_late.then_some(leaves_at), true, own);
                self.carrier.mark_last(is_clients, is_straggler);
            }
            // Rule 2: what is sent unmarked is owed, however late it comes.
            Route::Carried(_) => self.carrier.carry(message, home, is_late.then_some(now), false, own),
            _ => return,
        }
        self.due = now;
    }

    /// An original has come in an answer or a wave.
    pub(crate) fn watch(&mut self, original: &Arc<Message>, times: &Times, now: Time) {
        self.lones.watch(original, (now + times.round()).max(times.first_round));
    }

    /// A roster node has sent these votes.
    pub(crate) fn heard(&mut self, seats: &Seats, is_late: bool, own: &Own, now: Time) {
        if self.carrier.release(seats, is_late, own) {
            self.due = now;
        }
    }

    /// A peer has sent a sum of these seats. Returns whether it is the first to show any of ours.
    pub(crate) fn shown(&mut self, seats: &Seats, own: &mut Own, now: Time) -> bool {
        let is_news = !own.unshown.is_disjoint(seats);
        self.carrier.shown(seats, own);
        self.carrier.shown_of_others(seats, now);
        is_news
    }

    /// A node has sent a sum that we asked for, so it can be reached.
    pub(crate) fn answered_by(&mut self, node: NodeId, own: &Own) {
        if self.carrier.add_helper(node, own) {
            self.due = self.carrier.next_due();
        }
    }

    /// Tells the carrier something that may change when it is next due.
    pub(crate) fn tell(&mut self, news: impl FnOnce(&mut Carrier)) {
        news(&mut self.carrier);
        self.due = self.carrier.next_due();
    }

    /// Gives more gatherers those of our own that no sum has shown, since we will not ask the present ones again.
    pub(crate) fn doubt_gatherers(&mut self, own: &Own) {
        if !own.unshown.is_empty() {
            self.tell(|it| it.doubt(true, WITNESSES));
        }
    }

    /// Rule 10: other nodes gather from now on. The sources of the pieces that we `gathered` for the old column may be gone.
    pub(crate) fn turn_to_new_column<'a, P: 'a>(
        &mut self,
        gathered: impl Iterator<Item = &'a Piece<P>>,
        members: &Committee,
        own: &mut Own,
        now: Time,
    ) {
        for piece in gathered {
            let (home, is_carried) =
                (members.common_home(&piece.seats), !piece.seats.is_disjoint(&own.loose));
            if let (Some(original), Some(home), Source::Peer(_), false) =
                (&piece.original, home, piece.from, is_carried)
            {
                self.carrier.carry(original.clone(), home, None, false, own);
            }
        }
        self.carrier.choose_anew();
        self.due = now;
    }

    /// Rule 4: a merger shows its own votes to itself, and would not notice that all its pushes of them were lost.
    pub(crate) fn offer_unconfirmed<P: Point>(&mut self, duty: &Duty<P>, scene: &Scene, io: &mut Io<P>) {
        if !duty.i_merge || !duty.own.lacks_receipt() {
            return;
        }
        for tally in duty.pool.tallies() {
            let seats = tally.total().seats.intersection(&duty.own.unconfirmed);
            if seats.is_empty() {
                continue;
            }
            self.advertised = self.advertised.union(&seats);
            let offer = Item::Offer(Subject { committee: duty.committee, value: tally.value.name(), seats });
            for node in scene.place.column(duty.committee).filter(|node| io.peers.is_live(*node)) {
                io.outbox.put(Peer::Node(node), scene.slot(), &offer, Turn::Repair);
            }
        }
    }

    /// A merger that offers what we hold may be waiting for a receipt. Our own offer is one.
    pub(crate) fn echo<P: Point>(
        &mut self,
        peer: Peer,
        offered: &Subject,
        duty: &Duty<P>,
        scene: &Scene,
        io: &mut Io<P>,
    ) {
        let is_receipt =
            offered.seats.is_subset(&self.advertised) && !offered.seats.is_disjoint(&duty.own.unconfirmed);
        if duty.i_merge
            && !is_receipt
            && io.now >= scene.times.deadline
            && scene.place.merger_for(peer, duty.committee).is_some()
            && offered.seats.is_subset(duty.pool.seen())
            && spend(self.echoes.entry(peer).or_default(), ECHOES_PER_DUTY)
        {
            io.outbox.put(peer, scene.slot(), &Item::Offer(offered.clone()), Turn::Repair);
        }
    }

    /// Rule 2: gives their gatherers the lone originals that this reply to our digest shows others to lack.
    pub(crate) fn compare_lones<P>(
        &mut self,
        salt: u16,
        mark: Option<&Mark>,
        duty: &Duty<P>,
        forwards: &mut Forwards,
        scene: &Scene,
        io: &mut Io<P>,
    ) {
        for original in self.lones.compare(mark, salt, duty.holding.history_for(salt), io.now) {
            let Some(home) = scene.committee(duty.committee).common_home(&original.seats) else { continue };
            let others = scene.place.gatherers(home, duty.committee).filter(|it| !scene.place.is_me(*it));
            let to = Vec::from_iter(others.filter(|it| !io.peers.is_silent(*it)).take(WITNESSES / 2));
            let is_late = original.seats.is_disjoint(duty.holding.owed());
            let delivery = if is_late { Delivery::Late } else { Delivery::Urgent };
            forwards.push(&original, &to, (delivery, Turn::Repair), io);
        }
    }

    /// Puts off further copies while the `waves` may yet show what the gatherers have.
    pub(crate) fn postpone<P: Point>(
        &mut self,
        waves: Pace,
        lacks_total: bool,
        duty: &Duty<P>,
        scene: &Scene,
        io: &Io<P>,
    ) {
        let is_slow = 3 * duty.held() < 2 * scene.committee(duty.committee).size();
        let is_thin = io.now < scene.times.last_call && (lacks_total || is_slow);
        // A stand-in is slow, and each copy is one more piece for the whole column to check.
        let is_mending =
            scene.times.is_mending && !scene.effort.is_small && io.now < scene.times.last_call + 2 * SLACK;
        let all = is_mending
            || (waves == Pace::Slow && is_thin)
            || (waves != Pace::Usual && scene.is_congested(io));
        if all || !scene.minds_late {
            self.carrier.postpone(all, &io.peers, io.now);
        }
    }

    /// Sends the originals that are due. Returns those that we are to gather ourselves, and whether each is late.
    pub(crate) fn send<P>(
        &mut self,
        i_merge: bool,
        own: &mut Own,
        forwards: &mut Forwards,
        repeats: &mut Repeats,
        scene: &Scene,
        io: &mut Io<P>,
    ) -> Vec<(Arc<Message>, bool)> {
        let ours = self.carrier.tend(own, forwards, repeats, scene, io);
        if i_merge {
            ours.iter().for_each(|(original, _)| self.carrier.shown(&original.seats, own));
        }
        self.due = self.carrier.next_due();
        ours
    }
}
