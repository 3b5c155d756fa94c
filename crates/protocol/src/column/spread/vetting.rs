//! Rule 13: a follower on guard counts no first total until others have shown that they hold the same.
//!
//! A counted total can never be given back, and a censor's is in the way of every honest one. But an unchecked one costs
//! nothing. So each sender's sums wait, digests name them, and the marks in the replies decide between them.

use std::cmp::Reverse;
use std::collections::VecDeque;

use types::{NodeId, Seats};

use super::following::{MOST_HELD, THIN};
use crate::column::handover::Waiting;
use crate::column::policy::{NEVER, SLACK, Scene, WITNESSES};
use crate::column::tally::{Duty, History};
use crate::wire::{Mark, WantKind};
use crate::{Point, Time};

/// The marks that count: those of about two rounds.
const MARKS: usize = 2 * WITNESSES;
/// So many of them must be of a total, and more than agree on any other.
const VOUCHERS: usize = 3;
/// A total is of the usual size if it is within one in so many of most marks.
const CLOSE: usize = 100;
/// How many more mergers are asked at the first step, and at each later one.
const STEPS: [usize; 2] = [2, 4];

/// What one merger has sent.
#[derive(Debug)]
struct Candidate {
    from: NodeId,
    sums: Vec<Waiting>,
    seats: Seats,
    /// What our digests would have said, had we counted each of its sums.
    history: History,
    /// When its first sum came, and whether that was thin and has been added to. An honest one is whole.
    since: Time,
    is_hasty: bool,
}

/// What is to be done in one duty.
pub(crate) enum Finding {
    /// This merger's sums are to be counted, and the others' are not.
    Count(NodeId, Vec<Waiting>),
    /// So many more mergers are to be asked in this way.
    Ask(usize, WantKind),
    /// Nothing, before this time or another mark or sum.
    Wait(Time),
}

/// One duty's totals that wait.
#[derive(Debug, Default)]
pub(crate) struct Vetting {
    candidates: Vec<Candidate>,
    marks: VecDeque<(u16, Mark)>,
    /// How many mergers have taken the place of a hasty one, and how many have been asked beside those.
    replaced: usize,
    asked: usize,
    rested_at: Time,
}

impl Vetting {
    /// Keeps a sum. Returns the seats that our digests are to name, if those have changed.
    pub(crate) fn hold<P: Point>(
        &mut self,
        (from, sum): (NodeId, Waiting),
        duty: &Duty<P>,
        scene: &Scene,
        now: Time,
    ) -> Option<&Seats> {
        let at = self.candidates.iter().position(|it| it.from == from).unwrap_or_else(|| {
            let (sums, seats, history, is_hasty) = Default::default();
            self.candidates.push(Candidate { from, sums, seats, history, since: now, is_hasty });
            self.candidates.len() - 1
        });
        let expected = scene.turnout.expected(scene.committee(duty.committee).size());
        let is_thin = |it: &Candidate| (it.seats.len() as f64) < THIN * expected;
        let (candidate, message, is_owed) = (&mut self.candidates[at], sum.message.clone(), !sum.is_late);
        let is_replaced =
            |it: &Waiting| it.message.value == message.value && it.message.seats.is_subset(&message.seats);
        candidate.sums.retain(|it| !is_replaced(it));
        if candidate.sums.len() >= MOST_HELD {
            return None;
        }
        candidate.sums.push(sum);
        if !is_owed {
            return None;
        }
        candidate.is_hasty |= is_thin(candidate) && now >= candidate.since + SLACK / 2;
        candidate.seats.add(&message.seats);
        candidate.history.note(duty.holding.owed_with(&candidate.seats, duty.pool.seen(), &duty.own));
        // If all named their fullest, most marks would soon be of padded totals.
        let first = self.candidates.iter().find(|it| !is_thin(it) && !it.is_hasty)?;
        Some(&first.seats).filter(|_| first.from == from)
    }

    /// A node of another row has this mark for the committee's owed votes.
    pub(crate) fn hear(&mut self, salt: u16, mark: Mark) {
        self.marks.truncate(MARKS - 1);
        self.marks.push_front((salt, mark));
    }

    /// Ends the vetting, and returns all that waited.
    pub(crate) fn take_all(&mut self) -> Vec<Waiting> {
        std::mem::take(self).candidates.into_iter().flat_map(|it| it.sums).collect()
    }

    /// So many votes are `expected`. A round is given to a total that is not there, and two to one that is in doubt.
    pub(crate) fn decide(&mut self, expected: f64, scene: &Scene, now: Time) -> Finding {
        let (times, is_full) = (&scene.times, |count: usize| count as f64 >= THIN * expected);
        let is_fit = |it: &Candidate| is_full(it.seats.len()) && !it.is_hasty;
        let marks = Vec::from_iter(self.marks.iter().copied().filter(|(_, mark)| is_full(mark.count.into())));
        let usual = usual_count(&marks);
        let is_usual =
            |it: &Candidate| is_fit(it) && usual.is_some_and(|usual| is_close(it.seats.len(), usual));
        let count =
            |is_it: &dyn Fn(&Candidate) -> bool| self.candidates.iter().filter(|it| is_it(it)).count();
        let (fit, usuals) = (count(&is_fit), count(&is_usual));

        let patient_until = times.first_round + 2 * times.round();
        let last_chance = (times.deadline - 4 * SLACK).max(times.first_round + times.round());
        let fullest = self.candidates.iter().map(|it| it.seats.len()).max().unwrap_or(0);
        let chosen = self.vouched_for(&marks).or_else(|| match () {
            () if usuals >= 2 || (usuals > 0 && now >= patient_until) => self.least_lacking(is_usual),
            () if now < last_chance => None,
            () if fit > 0 => self.least_lacking(is_fit),
            () => self.least_lacking(|it| it.seats.len() as f64 >= THIN * fullest as f64),
        });
        if let Some(at) = chosen {
            let Candidate { from, sums, .. } = std::mem::take(self).candidates.swap_remove(at);
            return Finding::Count(from, sums);
        }
        if fit == 0 && self.asked == 0 && self.replaced < count(&|it| it.is_hasty).min(WITNESSES) {
            self.replaced += 1;
            return Finding::Ask(1, WantKind::Follow);
        }
        let due = match () {
            () if self.asked >= 2 * WITNESSES => NEVER,
            () if fit == 0 => times.first_round + times.round() / 2,
            () if usual.is_some() && usuals == 0 => times.first_round + times.round(),
            () => patient_until,
        };
        if now < due.max(self.rested_at) {
            let decides_at = [patient_until, last_chance].into_iter().filter(|at| *at > now);
            return Finding::Wait(decides_at.fold(due.max(self.rested_at), Time::min));
        }
        let more = STEPS[usize::from(self.asked > 0)];
        (self.asked, self.rested_at) = (self.asked + more, now + times.round() + times.lag / 2);
        // Each that is followed goes on sending for the rest of the slot.
        Finding::Ask(more, WantKind::Rest)
    }

    /// The first of the candidates that most marks are of, if those are enough.
    fn vouched_for(&self, marks: &[(u16, Mark)]) -> Option<usize> {
        let is_of = |it: &Candidate, (salt, mark): &(u16, Mark)| it.history.find(*mark, *salt).is_some();
        let vouchers = |it: &Candidate| marks.iter().filter(|mark| is_of(it, mark)).count();
        let (most, best) = self.candidates.iter().map(vouchers).zip(0..).min_by_key(|it| Reverse(it.0))?;
        // Marks under different salts cannot be compared, but their counts can.
        let others =
            Vec::from_iter(marks.iter().filter(|mark| !self.candidates.iter().any(|it| is_of(it, mark))));
        let like = |count| others.iter().filter(|it| it.1.count == count).count();
        (most >= VOUCHERS && others.iter().all(|it| like(it.1.count) < most)).then_some(best)
    }

    /// Of those that are `fit`, the one that lacks the fewest of the votes which most of the others have.
    fn least_lacking(&self, is_fit: impl Fn(&Candidate) -> bool) -> Option<usize> {
        let fit = || self.candidates.iter().enumerate().filter(|(_, it)| is_fit(it));
        let lack = |(at, ours): &(usize, &Candidate)| {
            let others = fit().filter(|(other, _)| other != at);
            let mut lacks = Vec::from_iter(others.map(|(_, it)| it.seats.difference(&ours.seats).len()));
            lacks.sort_unstable();
            lacks.get(lacks.len() / 2).copied()
        };
        fit().min_by_key(lack).map(|(at, _)| at)
    }
}

/// Honest totals differ by a few stragglers, and by any padding that their mergers have let in.
fn is_close(count: usize, usual: usize) -> bool {
    CLOSE * count.abs_diff(usual) <= usual
}

/// The count that two thirds of the marks are close to, if there are enough.
fn usual_count(marks: &[(u16, Mark)]) -> Option<usize> {
    let mut counts = Vec::from_iter(marks.iter().map(|it| usize::from(it.1.count)));
    counts.sort_unstable();
    let median = *counts.get(counts.len() / 2)?;
    let close = counts.iter().filter(|it| is_close(**it, median)).count();
    (close > VOUCHERS && 3 * close >= 2 * counts.len()).then_some(median)
}
