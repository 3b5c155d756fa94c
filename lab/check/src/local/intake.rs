//! Which votes reached one node for one duty, and when it came to hold them: its part of promise 3.

use std::cell::RefCell;
use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::bench::Bench;
use crate::clause::Clause;
use crate::conflicts::Conflicts;
use crate::record::{Form, Message, Micros, Runs, Source};
use crate::summary::{Holding, Reached, Step};
use crate::timeline::{MS, Span};

/// How long an accepted vote may take to show in the API, and a record to reach the trace's file.
pub(super) const LAG: Micros = 250 * MS;

/// One duty at one node, over all its lives in the slot. Sets are of seats, one for each value.
pub(super) struct Intake<'a> {
    committee: u32,
    by_third: Arrivals,
    by_three_quarters: Arrivals,
    just_late: Vec<Runs>,
    in_ended_life: Vec<Runs>,
    from_hostile: Vec<Runs>,
    conflicts: Conflicts,
    /// Votes from its own clients after one-third slot that it had time to accept: when, the value, and the seats.
    must_accept: Vec<(Micros, usize, Runs)>,
    pieces: Vec<(usize, &'a Runs)>,
    late_pieces: Vec<(usize, &'a Runs)>,
    pub(super) growth: Vec<Growth>,
    /// What [`Self::held`] has found, by the span's start and the number of growths in it.
    held: RefCell<FxHashMap<(Micros, usize), Vec<Runs>>>,
    /// Votes that a reading at two-thirds slot or later did not show.
    pub(super) not_served: Runs,
    /// What it sent, and whether as an answer.
    pub(super) sent: Vec<(&'a Message, bool)>,
}

struct Arrivals {
    direct: Vec<Runs>,
    relayed: Vec<Runs>,
}

/// One growth of a best aggregate.
pub(super) struct Growth {
    pub(super) at: Micros,
    value: usize,
    pub(super) seats: Runs,
    /// How many of them were new across all values.
    pub(super) unseen: usize,
}

impl<'a> Intake<'a> {
    pub(super) fn new(committee: u32, values: usize) -> Self {
        let empty = || vec![Runs::default(); values];
        Self {
            committee,
            by_third: Arrivals { direct: empty(), relayed: empty() },
            by_three_quarters: Arrivals { direct: empty(), relayed: empty() },
            just_late: empty(),
            in_ended_life: empty(),
            from_hostile: empty(),
            conflicts: Conflicts::default(),
            must_accept: Vec::new(),
            pieces: Vec::new(),
            late_pieces: Vec::new(),
            growth: Vec::new(),
            held: RefCell::default(),
            not_served: Runs::default(),
            sent: Vec::new(),
        }
    }

    /// A message came. Its votes have reached the node if it is a valid single or batch, or an honest node's.
    pub(super) fn arrived(&mut self, bench: &mut Bench<'_>, from: Source, message: &'a Message) {
        let moments = bench.duties.moments;
        let Some(value) = bench.duties.value_named(&message.value) else {
            bench.summary.unknown_votes += message.members.len() as u64;
            return;
        };
        if bench.at >= moments.end {
            return;
        }
        // What an honest node or its signer sends is verified among that node's own records.
        let vouched = match from {
            Source::Peer(peer) => bench.duties.is_honest(peer, bench.at),
            Source::Signer => message.form != Form::Merge,
            Source::Api => false,
        };
        if !vouched && !bench.is_valid_source_message(self.committee, message) {
            return;
        }
        self.has_piece(bench, message);
        if bench.at > moments.three_quarters {
            return;
        }
        self.reach(bench, from, value, &message.members);
        if bench.at > moments.third && message.form == Form::Single || from == Source::Signer {
            self.promised(bench, from, message);
        }
    }

    /// The node took a client's message upon itself.
    pub(super) fn promised(&mut self, bench: &Bench<'_>, from: Source, message: &'a Message) {
        if bench.at > bench.duties.moments.third && !matches!(from, Source::Peer(_)) {
            let value = bench.duties.value_named(&message.value);
            self.must_accept.extend(value.map(|value| (bench.at, value, message.members.clone())));
        }
    }

    /// The node's own signer released these votes. They have reached the node, whatever its trace says.
    pub(super) fn released(&mut self, bench: &Bench<'_>, value: usize, seats: Runs) {
        let moments = bench.duties.moments;
        self.reach(bench, Source::Signer, value, &seats);
        let has_time = bench.troubles.clock(bench.at).1.max(bench.at) + LAG <= moments.end;
        if bench.at > moments.third && has_time {
            // A second value breaks the signing promise, and the node is right not to count it.
            let others = self.growth.iter().filter(|growth| growth.value != value);
            self.must_accept.push((bench.at, value, others.fold(seats, |left, it| left.minus(&it.seats))));
        }
    }

    pub(super) fn accepted(
        &mut self,
        bench: &Bench<'_>,
        from: Source,
        message: &'a Message,
        seats: Runs,
        unseen: usize,
    ) {
        let Some(value) = bench.duties.value_named(&message.value) else { return };
        let hostile = matches!(from, Source::Peer(peer) if !bench.duties.is_honest(peer, bench.at));
        if !(hostile && message.form == Form::Merge) {
            self.reach(bench, from, value, &message.members);
        } else if bench.at <= bench.duties.moments.third {
            self.from_hostile[value].add(&message.members);
        }
        self.has_piece(bench, message);
        self.growth.push(Growth { at: bench.at, value, seats, unseen });
    }

    /// The node had this valid sum, and so could subtract it from another.
    pub(super) fn has_piece(&mut self, bench: &Bench<'_>, message: &'a Message) {
        let committee = &bench.duties.committees[self.committee as usize];
        let stolen = message.members.intersection(&committee.stolen_by_end);
        if let Some(value) = bench.duties.value_named(&message.value).filter(|_| !stolen.is_empty()) {
            self.conflicts.note_votes(value, &stolen);
            if let Form::Batch(sealed) = &message.form
                && let Some(batcher) = message
                    .members
                    .iter()
                    .find(|seat| committee.validators().get(*seat as usize) == Some(&sealed.batcher))
            {
                self.conflicts.note_batch(batcher, &message.members);
            }
        }
        if bench.duties.disturbed {
            let pieces = if bench.at <= bench.duties.moments.deadline {
                &mut self.pieces
            } else {
                &mut self.late_pieces
            };
            pieces.extend(bench.duties.value_named(&message.value).map(|value| (value, &message.members)));
        }
    }

    /// For each value, the seats that it accepted in a span of time. Call it only once the trace is replayed.
    pub(super) fn held(&self, span: Span) -> Vec<Runs> {
        let within = || self.growth.iter().filter(|growth| span.contains(growth.at));
        let mut known = self.held.borrow_mut();
        let held = known.entry((span.from, within().count())).or_insert_with(|| {
            let mut held = vec![Runs::default(); self.from_hostile.len()];
            within().for_each(|growth| held[growth.value].add(&growth.seats));
            held
        });
        held.clone()
    }

    pub(super) fn finish(self, bench: &mut Bench<'_>) -> Holding {
        let duties = bench.duties;
        let (moments, committee) = (duties.moments, &duties.committees[self.committee as usize]);
        let tickets = &committee.tickets;
        // The life that counts is the one that lived through the window.
        let born = bench.lives.started(moments.third).unwrap_or(0);
        let died = bench.lives.starts().find(|&start| start > moments.third).unwrap_or(Micros::MAX);
        let at_deadline = tickets.of_each(&self.held(Span::new(born, died.min(moments.deadline + 1))));
        let at_end = self.held(Span::new(born, died));
        let starved_of = self.require_late_votes_accepted(bench);
        self.require_tickets(bench);

        let (node, mut steps) = (bench.summary.node, Vec::new());
        for Growth { at, value, seats, .. } in self.growth.iter().filter(|it| (born..died).contains(&it.at)) {
            let votes = tickets.of(*value, seats);
            duties.starts.counted(node, self.committee, &votes, *at, &mut bench.summary.waits);
            if *at > duties.quiet_until && votes.intersects(&tickets.timely) {
                let votes = tickets.share(votes.intersection(&tickets.timely));
                steps.push(Step { at: moments.offset(*at), votes, is_whole: true });
            }
        }
        let reached = |arrivals: &Arrivals| Reached {
            direct: tickets.share(tickets.of_each(&arrivals.direct)),
            relayed: tickets.share(tickets.of_each(&arrivals.relayed)),
            presumed: None,
        };
        let shared = |pieces: &[(usize, &Runs)]| {
            let mut pieces: Vec<_> =
                pieces.iter().map(|(value, seats)| tickets.share(tickets.of(*value, seats))).collect();
            pieces.sort_unstable_by_key(Arc::as_ptr);
            pieces.dedup_by_key(|piece| Arc::as_ptr(piece));
            pieces
        };
        let is_builder = !bench.run.is_on_roster(bench.summary.node);
        let of_interest = if is_builder { &tickets.all } else { &tickets.timely };
        Holding {
            by_third: reached(&self.by_third),
            by_three_quarters: reached(&self.by_three_quarters),
            just_late: tickets.share(tickets.of_each(&self.just_late)),
            in_ended_life: tickets.share(tickets.of_each(&self.in_ended_life)),
            from_hostile: tickets.share(tickets.of_each(&self.from_hostile)),
            conflicts: self.conflicts.clone().shared(tickets),
            starved_of: tickets.share(starved_of),
            lacks_at_deadline: tickets.share(of_interest.minus(&at_deadline.minus(&self.not_served))),
            lacks_at_end: tickets.share(tickets.all.minus(&tickets.of_each(&at_end))),
            steps,
            lacks_steps: false,
            pieces: duties.disturbed.then(|| shared(&self.pieces)),
            late_pieces: shared(&self.late_pieces),
        }
    }

    /// These votes have reached the node.
    pub(super) fn reach(&mut self, bench: &Bench<'_>, from: Source, value: usize, seats: &Runs) {
        let moments = bench.duties.moments;
        if bench.at <= moments.third && bench.lives.ended_by(bench.at, moments.third) {
            return self.in_ended_life[value].add(seats);
        }
        if moments.third < bench.at && bench.at <= moments.just_late() && !matches!(from, Source::Peer(_)) {
            self.just_late[value].add(seats);
        }
        for (by, arrivals) in
            [(moments.third, &mut self.by_third), (moments.three_quarters, &mut self.by_three_quarters)]
        {
            if bench.at <= by {
                let sets = if matches!(from, Source::Peer(_)) {
                    &mut arrivals.relayed
                } else {
                    &mut arrivals.direct
                };
                sets[value].add(seats);
            }
        }
    }

    /// Returns the tickets of those that it never counted, and that its CPU excuses.
    fn require_late_votes_accepted(&self, bench: &mut Bench<'_>) -> Runs {
        let duties = bench.duties;
        let committee = &duties.committees[self.committee as usize];
        let mut excused = Runs::default();
        if !bench.is_up(Span::new(duties.moments.third, duties.moments.end)) || bench.summary.below_minimum {
            return excused;
        }
        let dishonest = self.conflicts.seats().intersection(&committee.stolen);
        let cores = bench.run.nodes[bench.summary.node as usize].cores;
        let end = bench.troubles.stays_past(duties.moments.end, 0).unwrap_or(Micros::MAX);
        for (at, value, seats) in &self.must_accept {
            // To a clock that is behind, the slot may still be running in the node's next life.
            let born = bench.lives.started(*at).unwrap_or(0);
            let died = bench.lives.starts().find(|start| start > at).unwrap_or(Micros::MAX);
            let held = self.held(Span::new(born, died));
            let lost = seats.minus(&held[*value]).minus(&dishonest);
            // Its CPU may have fallen below the minimum since the deadline.
            if !lost.is_empty() && bench.troubles.starved_of(LAG, cores, Span::new(*at, end)) {
                excused.add(&committee.tickets.of(*value, &lost));
                continue;
            }
            bench.turn_to(*at, Some(self.committee));
            bench.require(Clause::LateAccepted, lost.is_empty(), || {
                format!("never counted its client's seats {lost:?}")
            });
        }
        excused
    }

    /// An owed vote without a timely ticket would drop out of the summary unjudged. Only an attacker may cast one.
    fn require_tickets(&self, bench: &mut Bench<'_>) {
        let committee = &bench.duties.committees[self.committee as usize];
        bench.turn_to(bench.duties.moments.third, Some(self.committee));
        for (value, (direct, relayed)) in self.by_third.direct.iter().zip(&self.by_third.relayed).enumerate()
        {
            let seats = direct.union(relayed).union(&self.in_ended_life[value]).minus(&committee.stolen);
            let planned = committee.tickets.of(value, &seats).intersection(&committee.tickets.timely);
            if planned.len() != seats.len() {
                let unplanned =
                    seats.minus(&planned.iter().map(|ticket| committee.tickets.seat(ticket)).collect());
                let detail = || {
                    format!(
                        "votes of seats {unplanned:?} for value {value} came, but no ballot asks for them by then"
                    )
                };
                bench.require(Clause::Complete, false, detail);
            }
        }
    }
}
