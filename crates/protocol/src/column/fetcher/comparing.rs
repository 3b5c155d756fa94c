//! Rule 6: what digests show of the whole slot: whether to hurry, and whether the node has caught up.

use types::Seats;

use super::digests::{Likeness, Reply};
use super::readiness::Readiness;
use super::state::Fetcher;
use crate::column::egress::Io;
use crate::column::policy::{LONGEST_TRIP, NEVER, SLACK, Scene, TICK};
use crate::column::spread::Following;
use crate::column::tally::Duty;
use crate::wire::Mark;
use crate::{Peer, Point, Refusal, Source, Time};

/// How often a node that is catching up asks before one-third slot. A peer replies to only so many digests.
const EARLY_DIGESTS: u32 = 3;

impl Fetcher {
    /// Takes a peer's digest, or its reply to ours. Unless we `know_values`, we hold nothing, whatever we are sent.
    pub(crate) fn take_digest<P: Point>(
        &mut self,
        (peer, salt, marks): Reply,
        know_values: bool,
        readiness: &mut Readiness,
        (duties, following): (&[Duty<P>], &[Following]),
        scene: &Scene,
        io: &mut Io<P>,
    ) -> Result<Likeness, Refusal> {
        if self.digests.awaits(peer, salt) {
            let ours = duties.iter().map(|duty| duty.holding.history(true).now());
            self.richest.note(salt, &marks, ours, scene, io.now);
            let is_other = |(duty, mark): (&Duty<P>, &Mark)| {
                usize::from(mark.count) != duty.holding.history_for(salt).now().len()
            };
            if !readiness.is_ready()
                && marks.iter().any(|it| it.count > 0)
                && duties.iter().zip(&marks).any(is_other)
            {
                self.timers.unsettled_until = io.now + 2 * scene.times.round();
            }
        }
        let differ = duties
            .iter()
            .zip(&marks)
            .filter(|(duty, mark)| duty.holding.history_for(salt).find(**mark, salt).is_none());
        if self.digests.awaits(peer, salt) && self.timers.calm_rounds > 0 && 4 * differ.count() > duties.len()
        {
            self.timers.hurried.get_or_insert(io.now + 2 * TICK);
        }
        // So near the deadline or the slot's end, a reply that shows more votes cannot wait for the next round.
        let times = &scene.times;
        let is_richer = |(duty, mark): (&Duty<P>, &Mark)| {
            usize::from(mark.count) > duty.holding.history_for(salt).now().len()
        };
        if (io.now + 6 * SLACK >= times.due_after(io.now) || scene.is_pressed(io.now))
            && self.digests.awaits(peer, salt)
            && duties.iter().zip(&marks).any(is_richer)
        {
            let rested = self.timers.last_round.unwrap_or_default() + SLACK + TICK;
            self.timers.hurried.get_or_insert(rested.max(io.now));
        }
        let held = duties.iter().map(|duty| duty.holding.history_for(salt));

        let is_ready = readiness.is_ready();
        let is_informed = is_ready && know_values;
        let may_agree = || is_informed && duties.iter().all(|duty| duty.is_all_in_digest(salt));
        let likeness = self.digests.take((peer, salt, marks), held, may_agree, scene, io)?;

        if likeness == Likeness::Agreed && !is_ready && self.lacks_nothing_shown(duties, following) {
            readiness.agreed(peer, scene.place.anyone(0).nth(1).is_none());
        }
        Ok(likeness)
    }

    /// Rule 6: a node that has yet to catch up does not wait for the first round to ask what its peers hold.
    pub(crate) fn catch_up<P: Point>(
        &mut self,
        readiness: &mut Readiness,
        duties: &[Duty<P>],
        following: &[Following],
        scene: &Scene,
        io: &mut Io<P>,
    ) -> Time {
        let (tries, at) = self.timers.catching_up;
        let is_behind = !readiness.is_ready()
            && readiness.heard_since().is_some()
            && !self.has_caught_up(readiness, duties, following, scene, io.now);
        if !is_behind || tries >= EARLY_DIGESTS || io.now >= scene.times.third {
            return NEVER;
        }
        if at <= io.now {
            self.digests.send(
                duties.iter().map(|duty| duty.holding.history(false)),
                (true, readiness.take_poll(io.now)),
                scene,
                io,
            );
            self.timers.catching_up = (tries + 1, io.now + scene.times.round() * (2 << tries));
        }
        self.timers.catching_up.1
    }

    /// Whether peers have agreed with us, or we saw the slot begin, or else repair has brought nothing for as long as
    /// an answer can take. That is for when no peer agrees with us, since none has caught up itself.
    pub(crate) fn has_caught_up<P: Point>(
        &self,
        readiness: &Readiness,
        duties: &[Duty<P>],
        following: &[Following],
        scene: &Scene,
        now: Time,
    ) -> bool {
        let (times, Some(heard_at)) = (&scene.times, readiness.heard_since()) else { return false };
        let news_at = self.timers.grew_at.max(heard_at).max(times.first_round);
        let is_quiet = now >= news_at + 2 * (LONGEST_TRIP + times.round());
        let is_vouched_for = readiness.is_vouched_for(now, self.digests.have_all_replied())
            && (now < times.first_round
                || (self.timers.calm_rounds >= 2 && now >= self.timers.unsettled_until))
            && self.lacks_nothing_shown(duties, following);
        readiness.has_seen_start(scene.view.start)
            || ((is_vouched_for || (is_quiet && self.timers.calm_rounds >= 4)) && !self.is_behind(duties))
    }

    /// Whether all that our digests say we hold is counted, and no peer has lately shown more.
    fn lacks_nothing_shown<P: Point>(&self, duties: &[Duty<P>], following: &[Following]) -> bool {
        let has_more = |(_, salt, marks): &Reply| {
            let mut pairs = duties.iter().zip(marks);
            pairs.any(|(duty, mark)| usize::from(mark.count) > duty.holding.history_for(*salt).now().len())
        };
        let mut all = duties.iter().zip(&self.duties).zip(following);
        all.all(|((duty, it), following)| {
            duty.holding.coming().is_subset(duty.pool.seen()) && !it.is_in_doubt(following)
        }) && !self.digests.replies().iter().any(has_more)
    }

    /// Whether a peer has shown more votes than we can put names to. Our own would hide as many, until a peer has them.
    fn is_behind<P: Point>(&self, duties: &[Duty<P>]) -> bool {
        let known = |duty: &Duty<P>| {
            let own = duty.own.unconfirmed.union(&duty.own.held_back);
            let seen = duty.pool.seen().difference(&own);
            duty.unchecked.as_ref().map_or(seen.len(), |all| all.union(&seen).len())
        };
        self.richest.is_above(duties.iter().map(known))
    }

    /// Whether one has shown more by the last wave than we have been sent, or none has replied, so that we may deny nobody's vote.
    pub(crate) fn may_lack_votes<P: Point>(&self, duties: &[Duty<P>], scene: &Scene) -> bool {
        let has_peers = scene.place.anyone(0).next().is_some();
        duties.iter().any(|duty| {
            let pieces = duty.pool.since(0).filter(|(_, it)| !matches!(it.from, Source::Peer(Peer::Node(_))));
            let mut entered = Seats::new();
            pieces.for_each(|(_, it)| entered.add(&it.seats));
            let (ours, unchecked) = ((duty.pool.seen(), &entered), duty.unchecked.as_ref());
            self.richest.may_hold_more(duty.committee.into(), ours, duty.holding.history(true), unchecked)
        }) || (has_peers && !self.richest.has_compared())
    }
}
