//! Rule 3: merges that were not counted, for when their sender cannot make one that fits any more.
//!
//! A merger's sums grow, so each contains those before it. If the last cuts across a piece, an earlier one may not, and
//! the difference of two often does not either. All are one sender's, so that sender answers for a false result.

use std::cmp::Reverse;

use types::Seats;

use super::pool::{Fit, Pool, Tally};
use crate::column::handover::{Route, Waiting};
use crate::column::policy::{CROSSING_PER_DUTY, REMNANTS_PER_SENDER};
use crate::{Form, Known, Message, Peer, Point, Source};

/// One duty's remnants, oldest first.
#[derive(Debug, Default)]
pub(crate) struct Remnants {
    sums: Vec<Waiting>,
    /// What has been made of them.
    made: Vec<(Source, Seats)>,
}

/// Whether a message holds more than whole pieces. Pieces only get finer, so one that does not never will.
fn is_news<P: Point>(message: &Message, pool: &Pool<P>) -> bool {
    !pool.holds(message) || pool.in_the_way(message).next().is_some()
}

/// What is left of an unchecked message without its whole pieces.
fn rest_of<P: Point>(message: &Message, pool: &Pool<P>) -> Option<P> {
    Some(P::from_bytes(&message.signature)?.minus(&pool.known(message).point))
}

impl Remnants {
    /// Keeps a merge that was turned away or overtaken, in place of its sender's oldest if need be.
    pub(crate) fn keep<P: Point>(&mut self, sum: &Waiting, pool: &Pool<P>) {
        let is_merge = sum.message.form == Form::Merge && matches!(sum.route, Route::Column | Route::Answer);
        let theirs = || self.sums.iter().enumerate().filter(|(_, old)| old.from == sum.from);
        if !is_merge
            || !matches!(sum.from, Source::Peer(Peer::Node(_)))
            || theirs().any(|(_, old)| old.message == sum.message)
            || !is_news(&sum.message, pool)
        {
            return;
        }
        if let Some((oldest, _)) = theirs().next().filter(|_| theirs().count() >= REMNANTS_PER_SENDER) {
            self.sums.remove(oldest);
        }
        if self.sums.len() < CROSSING_PER_DUTY {
            self.sums.push(sum.clone());
        }
    }

    /// The sums that fit, and that can be had from those of a sender who has left one that does not, and `is_given_up`.
    pub(crate) fn salvage<P: Point>(
        &mut self,
        pool: &Pool<P>,
        is_given_up: impl Fn(&Waiting) -> bool,
    ) -> Vec<Waiting> {
        self.sums.retain(|it| !is_given_up(it) || is_news(&it.message, pool));
        let mut stuck: Vec<(Source, &Tally<P>)> = Vec::new();
        for it in self.sums.iter().filter(|it| is_given_up(it)) {
            let is_listed = stuck.iter().any(|(from, of)| (*from, &of.value) == (it.from, &it.message.value));
            if !is_listed && pool.fit(&it.message) == Fit::Crosses {
                stuck.extend(pool.tally(&it.message.value).map(|tally| (it.from, tally)));
            }
        }
        let (mut found, mut taken) = (Vec::new(), Seats::new());
        for (from, tally) in stuck {
            let theirs = self.sums.iter().filter(|it| it.from == from && it.message.value == tally.value);
            let rests: Vec<_> =
                theirs.map(|it| (it, it.message.seats.difference(&pool.known(&it.message).seats))).collect();
            let mut fitting = Vec::new();
            for (outer, seats) in &rests {
                let inside = rests.iter().filter(|(_, part)| part.is_subset(seats));
                let cut = inside.map(|(inner, part)| (Some(*inner), seats.difference(part)));
                let fits = |(_, seats): &(_, Seats)| {
                    seats.is_disjoint(&tally.total().seats) && !seats.is_subset(pool.seen())
                };
                let all = cut.chain([(None, seats.clone())]).filter(fits);
                fitting.extend(all.map(|(inner, seats)| (*outer, inner, seats)));
            }
            fitting.sort_by_key(|(.., seats)| Reverse(seats.len()));
            for (outer, inner, seats) in fitting {
                let made = || self.made.iter().filter(|it| it.0 == from);
                if !seats.is_disjoint(&taken)
                    || made().count() >= REMNANTS_PER_SENDER
                    || made().any(|it| it.1 == seats)
                {
                    continue;
                }
                taken.add(&seats);
                self.made.push((from, seats.clone()));
                let less = inner.map_or(Some(P::identity()), |it| rest_of(&it.message, pool));
                let point = rest_of(&outer.message, pool).zip(less).map(|(all, less)| all.minus(&less));
                let sum = point.and_then(|point| tally.merge(Known { seats, point }));
                found.extend(sum.map(|message| Waiting { message, ..outer.clone() }));
            }
        }
        found
    }
}
