//! Rules 5 and 8: answers to the requests that peers have made, within their budgets.
//!
//! It owns those requests, and only reads the tally. Answers are made only when the uplink has room, from what is held
//! then, so none goes stale in a queue. The peer that has cost the least goes first (`budget`), and each sum fits what its
//! asker holds (`answer`). Where none does, it says on which votes it is stuck.

mod answer;
mod budget;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use types::{NodeId, Seats};

pub(crate) use self::answer::rest;
use self::answer::{Answer, pieces};
pub(crate) use self::budget::{Account, Fund};
use crate::column::egress::{Forwards, Io, SUM, Turn, votes};
use crate::column::handover::{Needs, Standing};
use crate::column::policy::{
    FOLLOWING_STRANGERS, NEVER, SLACK, STRANGERS_ANSWERS, STRAY_DUTIES, Scene, TICK, Times, WANTS_PER_DUTY,
    quota, spend,
};
use crate::column::tally::{Duty, Piece, Pool, Tally};
use crate::wire::{Delivery, Item, Subject, Want, WantKind};
use crate::{CommitteeIndex, Event, Form, Message, Peer, Point, Refusal, Source, Time, ValueName};

/// What a node can answer from, for one duty.
pub(crate) struct Stock<'a, P> {
    pub(crate) pool: &'a Pool<P>,
    /// Votes that nobody is to be told of yet.
    pub(crate) held_back: &'a Seats,
    pub(crate) owed: &'a Seats,
    /// Whether any of those were first counted as late.
    pub(crate) were_any_late: bool,
    /// Whether we stand for the column, as its merger or in want of one. Any node gives out its own originals.
    pub(crate) serves: bool,
    /// Whether votes go as originals, so that the asker can push them on.
    pub(crate) has_no_sums: bool,
    /// Whether any piece is ours to give, since whoever had it at first hand may be beyond a bridge.
    pub(crate) is_bridged: bool,
    /// Whether we follow the committee ourselves, and wait for its total.
    pub(crate) is_awaited: bool,
}

/// What answering has left to do.
#[derive(Debug, Default)]
pub(crate) struct Served {
    /// The committees in which an answer is stuck.
    pub(crate) stuck: BTreeSet<CommitteeIndex>,
    /// Answers that may not be sent, since their link has had all that it may.
    pub(crate) unsent: Vec<(Peer, Arc<Message>)>,
}

/// One peer's requests in one duty.
#[derive(Debug, Default)]
struct Requests {
    /// For the rest, less what has been answered, and what of it needs a cut.
    rest: Option<Want>,
    stuck: Seats,
    /// All that the request was for when it was made.
    whole: Seats,
    /// The last answer's whole totals, whose news is all late.
    wholes: Vec<Arc<Message>>,
    /// The pool's serial when that was last answered.
    stuck_at: u32,
    /// Only a request to follow waits for a cut beyond this. The others' askers have turned elsewhere.
    expires: Time,
    is_due: bool,
    /// For pieces: all seats, those since the last answer, and those that it has asked for twice.
    pieces: Seats,
    fresh: Seats,
    twice: Seats,
    /// It has been sent the older pieces.
    serial: u32,
    wants: usize,
    answers: usize,
    by_value: BTreeMap<ValueName, usize>,
    /// Whether it is a go-between. A builder that is one needs every original.
    is_linked: bool,
    /// The answers that it has not asked for again, and so must not get again.
    sent: FxHashSet<(u64, Seats)>,
    /// The originals that have lately gone to or from a builder, each with the time until which a request may have crossed it.
    under_way: Vec<(Time, Seats)>,
}

#[derive(Debug, Default)]
struct Asker {
    duties: BTreeMap<CommitteeIndex, Box<Requests>>,
    account: Account,
    /// Where its answers were last cut short. Else news in the first committees could keep out the last for good.
    resume_at: CommitteeIndex,
}

#[derive(Debug, Default)]
pub(crate) struct Server {
    askers: FxHashMap<Peer, Asker>,
    strangers: usize,
    stray_duties: usize,
    /// The duties in which members have requests, counted once for each member.
    followed: usize,
    /// For each committee, who has asked.
    by_committee: FxHashMap<CommitteeIndex, Vec<Peer>>,
    due: BTreeSet<Peer>,
    waiting: BTreeSet<Peer>,
    /// Guests that are due, but not before nothing can be owed any more, nor before their fund has had time to fill.
    guests: BTreeSet<Peer>,
    refilled_at: Time,
    unstuck: BTreeSet<(Peer, CommitteeIndex)>,
    needs: FxHashMap<CommitteeIndex, Needs>,
    fund: Fund,
    /// The earliest for more answers.
    rested_at: Time,
    /// When answers that were stuck are next tried again, if any pool has changed, and when they last were.
    unstick_at: Option<Time>,
    unstuck_at: Time,
}

impl Server {
    pub(crate) fn take(&mut self, from: Peer, want: Want, scene: &Scene, now: Time) -> Result<(), Refusal> {
        let asker = self.askers.entry(from).or_insert_with(|| {
            let mut account = Account::new(from, scene);
            // Identities cost nothing, so only the first strangers are taken for builders.
            if from.is_named_guest()
                || from.is_member()
                || (from.is_stranger() && spend(&mut self.strangers, FOLLOWING_STRANGERS))
            {
                account.allow_to_follow(scene);
            }
            Asker { account, ..Asker::default() }
        });
        // A go-between has chosen to serve the column, and each merger has few duties.
        if want.kind != WantKind::Cover || scene.place.merger_for(from, want.committee).is_none() {
            if !self.fund.can_pay(&asker.account, scene, now) {
                return Err(Refusal::OverQuota);
            }
            self.fund.charge_request(&mut asker.account);
        }
        if from.is_stranger()
            && !scene.place.i_merge(want.committee)
            && !asker.duties.contains_key(&want.committee)
        {
            quota(&mut self.stray_duties, STRAY_DUTIES)?;
            if want.kind == WantKind::Follow && from.is_member() {
                asker.account.allow_to_follow_too(want.committee, scene);
            }
        }
        let requests = asker.duties.entry(want.committee).or_insert_with(|| {
            self.by_committee.entry(want.committee).or_default().push(from);
            self.followed += usize::from(from.is_member());
            Box::default()
        });
        if !spend(&mut requests.wants, scene.for_all_rounds(WANTS_PER_DUTY)) {
            return Err(Refusal::OverQuota);
        }
        // A link has hardly more answers than there are originals, so a needless repeat would keep another out for good.
        requests.under_way.retain(|(until, _)| now < *until);
        let under_way = requests.under_way.iter().map(|it| it.1.clone()).reduce(|all, it| all.union(&it));
        let is_under_way = |seats: &Seats| under_way.as_ref().is_some_and(|all| seats.is_subset(all));
        requests.sent.retain(|(_, seats)| seats.is_disjoint(&want.wanted) || is_under_way(seats));
        if want.kind.is_link() {
            requests.is_linked = true;
            return Ok(());
        } else if want.kind == WantKind::Cells {
            return Ok(());
        } else if want.kind == WantKind::Only {
            requests.twice.add(&requests.pieces.intersection(&want.wanted));
            requests.pieces.add(&want.wanted);
            requests.fresh.add(&want.wanted);
            if asker.account.may_have_cuts() {
                self.needs.entry(want.committee).or_default().pieces.add(&want.wanted);
            }
        } else {
            let follows = requests.rest.as_ref().is_some_and(|old| old.kind == WantKind::Follow);
            requests.whole = want.wanted.clone();
            requests.rest = Some(Want { kind: if follows { WantKind::Follow } else { want.kind }, ..want });
            (requests.is_due, requests.expires) =
                (true, now.max(scene.times.first_total) + scene.times.trips.far + 4 * SLACK);
        }
        self.due.insert(from);
        Ok(())
    }

    /// Takes a request to follow that stands from an earlier slot, unless the node has made a new one. Returns its seats.
    pub(crate) fn take_standing(
        &mut self,
        node: NodeId,
        committee: CommitteeIndex,
        scene: &Scene,
        now: Time,
    ) -> Option<Seats> {
        let (peer, all) = (Peer::Node(node), scene.committee(committee).all());
        if self.askers.get(&peer).is_some_and(|it| it.duties.contains_key(&committee)) {
            return None;
        }
        let want = Want { committee, kind: WantKind::Follow, wanted: all.clone(), loose: Seats::new() };
        self.take(peer, want, scene, now).ok().map(|()| all)
    }

    pub(crate) fn followed(&self) -> usize {
        self.followed
    }

    pub(crate) fn has_askers(&self, committee: CommitteeIndex) -> bool {
        self.by_committee.contains_key(&committee)
    }

    pub(crate) fn followers(&self, committee: CommitteeIndex) -> impl Iterator<Item = Peer> + '_ {
        let follows = move |peer: &Peer| {
            let rest = self.askers[peer].duties[&committee].rest.as_ref();
            rest.is_some_and(|want| want.kind == WantKind::Follow)
        };
        self.by_committee.get(&committee).into_iter().flatten().copied().filter(follows)
    }

    /// The guests that follow any of these committees here.
    pub(crate) fn guests(&self, is_meant: impl Fn(CommitteeIndex) -> bool) -> BTreeSet<Peer> {
        let followers =
            self.by_committee.keys().filter(|it| is_meant(**it)).flat_map(|it| self.followers(*it));
        followers.filter(|it| matches!(it, Peer::Guest(_))).collect()
    }

    /// The slot begins again.
    pub(crate) fn rewind(&mut self) {
        (self.rested_at, self.unstick_at, self.unstuck_at) = Default::default();
    }

    /// When it next has answers to make.
    pub(crate) fn next_due(&mut self, scene: &Scene, now: Time) -> Time {
        let guests_at = self.admit_guests(scene, now);
        if self.due.is_empty() { guests_at } else { self.rested_at }
    }

    /// Whether any answer is due now. If so, the next must wait a little.
    pub(crate) fn take_turn(&mut self, scene: &Scene, now: Time) -> bool {
        self.admit_guests(scene, now);
        let is_due = !self.due.is_empty() && self.rested_at <= now;
        self.rested_at = if is_due { now + TICK / 2 } else { self.rested_at };
        is_due
    }

    /// A duty's pool may have changed. Pieces come in many frames, and each answer that they allow costs its asker a check.
    pub(crate) fn note_pieces<P: Point>(&mut self, duty: &Duty<P>, times: &Times) {
        if self.wake(duty.committee, duty.pool.next_serial()) {
            let last = self.unstuck_at;
            let early = (last + 5 * SLACK).min(times.third);
            self.unstick_at.get_or_insert(if last < times.third {
                early
            } else {
                last + times.hastened(2 * SLACK, last)
            });
        }
    }

    /// Has the answers that were stuck tried again, if it is time. Returns when it will be.
    pub(crate) fn retry(&mut self, now: Time) -> Time {
        if self.unstick_at.take_if(|at| *at <= now).is_some() {
            self.unstuck_at = now;
            self.unstick(now);
        }
        self.unstick_at.unwrap_or(NEVER)
    }

    /// Makes the guests due that have had to wait, if it is time. Returns when it will be, if any still wait.
    pub(crate) fn admit_guests(&mut self, scene: &Scene, now: Time) -> Time {
        let due = scene.times.guests.max(self.refilled_at);
        if now >= due {
            self.due.append(&mut self.guests);
        }
        if self.guests.is_empty() { NEVER } else { due }
    }

    /// Has every open request for the rest answered: of all peers, or only of builders.
    pub(crate) fn wave(&mut self, is_for_all: bool, now: Time) {
        self.rested_at = now;
        let is_builder = |peer: &Peer| matches!(peer, Peer::Guest(_)) && !peer.is_member();
        for (peer, asker) in self.askers.iter_mut().filter(|(peer, _)| is_for_all || is_builder(peer)) {
            for requests in asker.duties.values_mut().filter(|it| it.rest.is_some()) {
                requests.is_due = true;
                self.due.insert(*peer);
            }
        }
    }

    /// Requests that had to wait may now be answered.
    pub(crate) fn wake_all(&mut self) {
        let waits = |asker: &Asker| asker.duties.values().any(|it| it.is_due || !it.fresh.is_empty());
        self.due.extend(self.askers.iter().filter(|(_, asker)| waits(asker)).map(|(peer, _)| *peer));
    }

    /// A duty's pool has come to this serial. Those who wait for its pieces are due if that is new to them. Returns
    /// whether it is new to any whose answer was stuck.
    pub(crate) fn wake(&mut self, committee: CommitteeIndex, serial: u32) -> bool {
        let mut is_any_stuck = false;
        for peer in self.by_committee.get(&committee).into_iter().flatten() {
            let Some(requests) = self.askers.get_mut(peer).and_then(|it| it.duties.get_mut(&committee))
            else {
                continue;
            };
            if !requests.stuck.is_empty() && requests.stuck_at != serial {
                is_any_stuck = true;
                self.unstuck.insert((*peer, committee));
            }
            if !requests.pieces.is_empty() && requests.serial != serial {
                is_any_stuck = true;
                self.waiting.insert(*peer);
            }
        }
        is_any_stuck
    }

    /// Has those answers tried again.
    pub(crate) fn unstick(&mut self, now: Time) {
        self.due.append(&mut self.waiting);
        for (peer, committee) in std::mem::take(&mut self.unstuck) {
            if let Some(requests) = self.askers.get_mut(&peer).and_then(|it| it.duties.get_mut(&committee)) {
                // What is still stuck will be noted again.
                self.needs.entry(committee).or_default().stuck = Seats::new();
                if requests
                    .rest
                    .take_if(|want| want.kind != WantKind::Follow && requests.expires < now)
                    .is_some()
                {
                    requests.stuck = Seats::new();
                } else {
                    requests.is_due = true;
                    self.due.insert(peer);
                }
            }
        }
    }

    /// Sends one answer to a standing request of rule 10 or 11. Returns false if its link has had all that it may.
    pub(crate) fn answer<P>(
        &mut self,
        to: Peer,
        message: &Arc<Message>,
        is_charged: bool,
        owed: &Seats,
        scene: &Scene,
        io: &mut Io<P>,
    ) -> bool {
        let Some(Asker { duties, account, .. }) = self.askers.get_mut(&to) else { return true };
        let Some(requests) = duties.get_mut(&message.committee) else { return true };
        if is_charged && !self.fund.can_pay(account, scene, io.now) {
            return true;
        }
        if scene.place.me.is_none() || matches!(to, Peer::Guest(_)) {
            if requests.sent.contains(&name_of(message)) {
                return true;
            }
            let until = io.now + io.outbox.backlog() + scene.patience(to, &io.peers);
            requests.under_way.push((until, message.seats.clone()));
        }
        self.fund.charge(account, if is_charged { bytes_of(message) } else { 0 });
        requests.send(to, message, owed, scene, io)
    }

    pub(crate) fn may_have_cuts(&self, peer: Peer) -> bool {
        self.askers.get(&peer).is_some_and(|it| it.account.may_have_cuts())
    }

    /// Such an answer is stuck on these votes.
    pub(crate) fn need(&mut self, committee: CommitteeIndex, stuck: &Seats) {
        self.needs.entry(committee).or_default().stuck.add(stuck);
    }

    pub(crate) fn needs(&self, committee: CommitteeIndex) -> Needs {
        self.needs.get(&committee).cloned().unwrap_or_default()
    }

    /// Answers those that are due, while the uplink keeps up. `has_totals` says whether it is time for any but pieces.
    pub(crate) fn serve<'a, P: Point>(
        &mut self,
        has_totals: bool,
        is_swamped: bool,
        stock: impl Fn(CommitteeIndex) -> Stock<'a, P>,
        scene: &Scene,
        io: &mut Io<P>,
    ) -> Served {
        let mut due: Vec<_> = self.due.iter().copied().collect();
        // Sums bring votes, and most pieces only cut.
        due.sort_by_cached_key(|peer| {
            let Asker { duties, account, .. } = &self.askers[peer];
            ((peer.is_stranger(), !peer.is_member()), !duties.values().any(|it| it.is_due), account.turn())
        });
        // Most followers hold the same, and each sum costs many additions.
        let (mut last_answers, mut served) = (FxHashMap::default(), Served::default());
        let uplink = io.outbox.uplink();
        for peer in due {
            if io.outbox.backlog() > TICK {
                break;
            }
            self.due.remove(&peer);
            if matches!(peer, Peer::Node(node) if io.peers.is_gone(node)) {
                continue;
            }
            // Nobody may take a merge from a guest, so one that got an owed vote in a merge could be its last holder.
            if scene.place.row_of(peer).is_none() && io.now < scene.times.guests {
                self.guests.insert(peer);
                continue;
            }
            let Some(Asker { duties, account, resume_at }) = self.askers.get_mut(&peer) else { continue };
            let (mut duties, first) = (Vec::from_iter(duties), std::mem::take(resume_at));
            duties.sort_by_key(|(committee, _)| **committee < first);
            for (&committee, requests) in duties {
                if !self.fund.can_pay(account, scene, io.now) || !self.fund.has_room(account, io.now) {
                    // Else its next requests would use up what its answers need.
                    if peer.is_stranger() {
                        self.guests.insert(peer);
                        (self.refilled_at, *resume_at) = (io.now + SLACK, committee);
                    }
                    break;
                }
                let stock = stock(committee);
                let mut messages = requests.pieces(peer, committee, &stock, scene, io);
                // Whoever only walks by can wait while we are swamped, and its supplier's sums will not be cut across.
                let follows = requests.rest.as_ref().is_some_and(|want| want.kind == WantKind::Follow);
                let is_ward = follows && peer.is_member();
                let is_time = has_totals && (follows || !is_swamped) && !(is_ward && stock.is_awaited);
                // Nobody turns to a spare while a merger will do, whether or not the spare knows of any trouble.
                if is_time && scene.place.me.is_some() && std::mem::take(&mut requests.is_due) {
                    // Late votes must not take the strangers' share from those that are owed by the deadline.
                    let is_rationed = peer.is_stranger()
                        && !peer.is_member()
                        && io.now < scene.times.deadline
                        && self.fund.is_tight(io.now);
                    if is_rationed && !stock.pool.seen().is_subset(stock.owed) {
                        let held_back = &stock.pool.seen().difference(stock.owed).union(stock.held_back);
                        let owed = Stock { held_back, ..stock };
                        messages.extend(requests.rest(peer, &owed, &mut FxHashMap::default(), scene, io.now));
                        (requests.is_due, self.refilled_at) = (true, io.now + SLACK);
                        self.guests.insert(peer);
                    } else {
                        messages.extend(requests.rest(peer, &stock, &mut last_answers, scene, io.now));
                    }
                    if !requests.stuck.is_empty() && account.may_have_cuts() {
                        self.needs.entry(committee).or_default().stuck.add(&requests.stuck);
                        served.stuck.insert(committee);
                    }
                }
                if stock.has_no_sums {
                    let wanted = requests.whole.union(&requests.pieces);
                    messages =
                        messages.into_iter().flat_map(|it| stock.pool.originals_of(it, &wanted)).collect();
                }
                // Totals are the third hop, and are sent only once. Whoever asks for more pays with its share.
                let is_total =
                    follows && requests.wants == 1 && scene.place.row_of(peer) == Some(scene.place.row);
                messages.retain(|it| !requests.sent.contains(&name_of(it)));
                for message in messages {
                    self.fund.send(account, bytes_of(&message), uplink, io.now);
                    // A tiny committee has few answers for any link, and few originals to send in their place.
                    let is_tiny = scene.committee(committee).size() <= STRANGERS_ANSWERS;
                    if !requests.send(peer, &message, stock.owed, scene, io)
                        && (is_tiny || account.may_have_cuts())
                    {
                        served.unsent.push((peer, message));
                    }
                    if is_total {
                        io.outbox.count_as_wave(peer, scene.slot());
                    }
                }
            }
        }
        served
    }
}

/// A link has had all its answers. So the originals of this one go as forwards, or else the asker is told of them.
pub(crate) fn push_in_place_of<P: Point>(
    answer: &Message,
    to: Peer,
    duty: &Duty<P>,
    forwards: &mut Forwards,
    io: &mut Io<P>,
) {
    let mut seats = answer.seats.clone();
    for original in duty.pool.touching(&answer.seats).filter_map(|(tally, piece)| tally.original(piece)) {
        if forwards.push_to(&original, vec![to], (Delivery::Urgent, Turn::Repair), io) {
            seats.remove(&original.seats);
        }
    }
    if !seats.is_empty() {
        let offer = Item::Offer(Subject { committee: duty.committee, value: answer.value.name(), seats });
        io.outbox.put(to, answer.slot(), &offer, Turn::Repair);
    }
}

impl<'a, P: Point> Stock<'a, P> {
    pub(crate) fn of(duty: &'a Duty<P>, links: Standing, scene: &Scene, is_troubled: bool) -> Self {
        Stock {
            pool: &duty.pool,
            held_back: &duty.own.held_back,
            owed: duty.holding.owed(),
            were_any_late: duty.holding.were_any_late(),
            serves: links.serves(duty.i_merge, scene, is_troubled),
            has_no_sums: links.has_no_sums(duty.committee, scene, is_troubled),
            is_bridged: links.is_bridged(scene),
            is_awaited: false,
        }
    }

    /// Until the deadline, owed votes and late ones go in sums of their own. Late ones are worth no repair before the
    /// owed are all in, so until then only followers get them.
    fn answer(&self, want: &Want, may_cover: bool, scene: &Scene, now: Time) -> Answer {
        let size = scene.committee(want.committee).size();
        let late = self.pool.seen().difference(self.owed);
        let whole = || rest(want, self.pool, self.held_back, size, may_cover);
        if late.is_empty() || now >= scene.times.deadline {
            return whole();
        }
        let mut answer = rest(want, self.pool, &late.union(self.held_back), size, may_cover);
        // No other head's single cuts a piece, so only a total will do. The asker may have had an owed vote in one sum
        // with late ones, and then none fits that leaves those out.
        if self.were_any_late && !may_cover && self.pool.has_equivocator_beside(&answer.stuck) {
            return whole();
        }
        let is_followed = want.kind == WantKind::Follow;
        if (is_followed && !scene.keeps_late) || (!is_followed && scene.serves_late(want.committee, now)) {
            answer
                .messages
                .extend(rest(want, self.pool, &self.owed.union(self.held_back), size, may_cover).messages);
        }
        answer
    }
}

impl Requests {
    /// The pieces that the peer has asked for and not had.
    fn pieces<P: Point>(
        &mut self,
        peer: Peer,
        committee: CommitteeIndex,
        stock: &Stock<'_, P>,
        scene: &Scene,
        io: &Io<P>,
    ) -> Vec<Arc<Message>> {
        let (place, serial) = (&scene.place, stock.pool.next_serial());
        let Stock { pool, held_back, .. } = stock;
        // Pieces could be used to spoil a cell, or a first total. So until the cells have come, only twins exchange them.
        let is_in_trouble = scene.times.is_mending || io.peers.is_troubled();
        let is_early = match place.i_merge(committee) {
            true if place.row_of(peer) == Some(place.row) => false,
            true if io.now < scene.times.third => true,
            _ => io.now < scene.times.near_cells && !is_in_trouble,
        };
        if self.pieces.is_empty()
            || (is_early && !scene.is_forearmed)
            || (self.fresh.is_empty() && self.serial == serial)
        {
            return Vec::new();
        }
        let (fresh, since) = (std::mem::take(&mut self.fresh), std::mem::replace(&mut self.serial, serial));
        let subtree = Seats::from(scene.committee(committee).subtree(place.row));
        let is_for_column = place.me.is_some()
            && place.merger_for(peer, committee).is_some()
            && io.now >= scene.times.first_round;
        // What the column gave us, it can give the asker too.
        let is_ours = |piece: &Piece<P>| match (place.i_merge(committee), stock.serves) {
            (true, _) => piece.is_first_hand || piece.seats.is_subset(&subtree),
            // We may be the last who has it.
            (false, _) if is_for_column => true,
            (false, true) => piece.is_first_hand || io.peers.is_troubled(),
            (false, false) => {
                !matches!(piece.from, Source::Peer(_)) || (piece.is_first_hand && piece.original.is_some())
            }
        };
        let is_ours =
            |piece: &Piece<P>| (stock.is_bridged || is_ours(piece)) && piece.seats.is_disjoint(held_back);
        // A sum will do at first, unless all pieces are wanted. Nobody takes a merge from a builder.
        let may_sum = place.me.is_some() && self.twice.is_disjoint(&fresh) && !subtree.is_subset(&fresh);
        let as_is = |(tally, piece): (&Tally<P>, &Piece<P>)| {
            if place.me.is_some() { tally.message(piece) } else { tally.original(piece) }
        };
        let mut messages = match may_sum {
            true => pieces(&fresh, pool, scene.committee(committee), stock.owed, is_ours),
            false => pool.touching(&fresh).filter(|(_, piece)| is_ours(piece)).filter_map(as_is).collect(),
        };
        // Rule 8: a follower that asks for votes which it has needs their sum, to complete one that does not fit.
        if self.rest.as_ref().is_some_and(|it| it.kind == WantKind::Follow)
            && is_in_trouble
            && place.me.is_some()
        {
            let sums = pool.tallies().iter().filter_map(|tally| tally.merge(tally.sum_inside(&fresh)));
            let sum = sums.filter(|it| it.seats == fresh).find(|it| !messages.contains(it));
            messages.extend(sum.filter(|it| it.seats.is_disjoint(held_back)));
        }
        let older = self.pieces.difference(&fresh);
        let is_news = |(_, piece): &(_, &Piece<P>)| is_ours(piece) && !piece.seats.is_disjoint(&older);
        messages.extend(
            pool.since(if older.is_empty() { serial } else { since }).filter(is_news).filter_map(as_is),
        );
        messages
    }

    /// What the peer lacks. Another merger gets the pieces themselves, so that its own stay fine.
    fn rest<P: Point>(
        &mut self,
        peer: Peer,
        stock: &Stock<'_, P>,
        last_answers: &mut FxHashMap<CommitteeIndex, (Want, bool, Answer)>,
        scene: &Scene,
        now: Time,
    ) -> Vec<Arc<Message>> {
        let Some(want) = &mut self.rest else { return Vec::new() };
        let committee = want.committee;
        let is_in_column =
            scene.place.i_merge(committee) && scene.place.merger_for(peer, committee).is_some();
        if is_in_column && want.kind != WantKind::Follow {
            let wanted = want.wanted.difference(stock.held_back);
            let wanted =
                if scene.serves_late(committee, now) { wanted } else { wanted.intersection(stock.owed) };
            // Its own pieces are as a rule finer than ours, so nothing is stuck unless it says so.
            let coarse = stock
                .pool
                .tallies()
                .iter()
                .filter(|_| want.kind == WantKind::Fine)
                .flat_map(|it| it.straddling(&wanted));
            want.wanted =
                coarse.fold(Seats::new(), |all, piece| all.union(&piece.seats)).intersection(&wanted);
            (self.stuck, self.stuck_at) = (want.wanted.clone(), stock.pool.next_serial());
            self.rest.take_if(|want| want.wanted.is_empty());
            return pieces(&wanted, stock.pool, scene.committee(committee), stock.owed, |_| true);
        }
        // Once repair has begun, a follower may have had no use for our last sum. So each new one contains those before.
        // Such sums are long, so in a large network there must be a sign of that, and one that lags cannot afford them.
        let may_be_astray = scene.times.is_mending || self.wants > 1 || scene.effort.has_few_rows;
        let is_repeated = may_be_astray && now >= scene.times.first_round && !scene.times.is_lagging();
        let has_news = || !want.wanted.difference(stock.held_back).is_disjoint(stock.pool.seen());
        if want.kind == WantKind::Follow && is_repeated && has_news() {
            want.wanted = self.whole.clone();
        }
        // A total that was sent in place of a cut, and did not do, is not tried again.
        let may_cover = self.wants <= 2 && now + 2 * SLACK < scene.times.last_call;
        let Answer { messages, stuck, wholes } = match last_answers.get(&committee) {
            Some((question, might_cover, answer)) if (question, *might_cover) == (want, may_cover) => {
                answer.clone()
            }
            _ => {
                let mut answer = stock.answer(want, may_cover, scene, now);
                if want.kind == WantKind::Follow && !scene.times.is_mending && !scene.is_alarmed {
                    answer.shorten(stock.pool, stock.owed, stock.held_back);
                }
                last_answers.insert(committee, (want.clone(), may_cover, answer.clone()));
                answer
            }
        };
        // Only a request to follow is answered with votes that come later.
        if want.kind == WantKind::Follow {
            messages.iter().for_each(|message| want.wanted.remove(&message.seats.difference(&stuck)));
        } else {
            want.wanted = stuck.clone();
        }
        self.rest.take_if(|want| want.kind != WantKind::Follow && stuck.is_empty());
        (self.stuck, self.stuck_at, self.wholes) = (stuck, stock.pool.next_serial(), wholes);
        messages
    }

    /// Returns false if the link has had all the answers that promise 2 allows, which are few in a small committee.
    fn send<P>(
        &mut self,
        to: Peer,
        message: &Arc<Message>,
        owed: &Seats,
        scene: &Scene,
        io: &mut Io<P>,
    ) -> bool {
        if !self.sent.insert(name_of(message)) {
            return true;
        }
        let is_stranger = scene.place.row_of(to).is_none() && !to.is_named_guest() && !self.is_linked;
        let quota = scene.committee(message.committee).size().max(2) - 1;
        let is_allowed = (!is_stranger
            || spend(
                self.by_value.entry(message.value.name()).or_default(),
                scene.for_all_rounds(STRANGERS_ANSWERS),
            ))
            && spend(&mut self.answers, quota);
        if is_allowed {
            let is_late =
                message.seats.is_disjoint(owed) || self.wholes.iter().any(|it| Arc::ptr_eq(it, message));
            let delivery = if is_late { Delivery::LateAnswer } else { Delivery::Answer };
            io.outbox.put(to, scene.slot(), &votes(message, delivery), Turn::Repair);
            if let Peer::Node(node) = to
                && io.peers.is_silent(node)
            {
                io.probe(node, scene.slot(), Turn::Repair);
            }
            io.trace(Event::Answered { to, message: message.clone() });
        }
        is_allowed
    }
}

fn name_of(message: &Message) -> (u64, Seats) {
    let head = message.signature.first_chunk().expect("a signature has 96 bytes");
    (u64::from_le_bytes(*head) ^ u64::from(message.form == Form::Merge), message.seats.clone())
}

fn bytes_of(message: &Message) -> usize {
    let proof = if matches!(message.form, Form::Batch(_)) { 2 * SUM } else { 0 };
    SUM + proof + (3 * message.seats.run_count()).min(message.seats.end().index() / 8)
}
