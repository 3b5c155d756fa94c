//! Rule 6: after each wave a node tells a few neighbours how many votes it has been sent, and whoever has fewer asks.
//!
//! That shows a lost total or cell, and a slow or dead supplier, with no timeout and no round trip. A count is only its
//! sender's word, so a lie costs a few requests, and what it hides is left to the digests.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use types::NodeId;

use crate::column::egress::{Io, Turn};
use crate::column::policy::{COUNTS_PER_SLOT, FLOOD, NEVER, SLACK, Scene, TICK, spend};
use crate::column::spread::Following;
use crate::column::tally::Duty;
use crate::wire::Item;
use crate::{Peer, Point, Refusal, Source, Time};

/// How often one lack is asked for, and how often any: in one duty, which leaves most of its quotas, and in one slot.
const TRIES: usize = 3;
const ASKED_PER_DUTY: usize = 6;
const ASKED_PER_SLOT: usize = 96;
/// How long a lack is borne that the other twin's followers show, and one of late votes alone. Either may only be slower.
const OTHER_TWINS_GRACE: Duration = Duration::from_millis(65);
const LATE_GRACE: Duration = Duration::from_millis(130);
/// With more lacks than this, a wave is under way. It takes no longer than this.
const FEW_LACKS: usize = 12;
const WAVE: Duration = Duration::from_millis(300);
/// After more waves of owed votes, mergers are behind. All counts differ then, and each request would hold them up.
const FEW_WAVES: usize = 2;
/// The mergers of so many committees tell their builders too, which have no neighbours.
const FOR_BUILDERS: usize = 3;

/// A neighbour has shown more of one committee than we have.
#[derive(Clone, Copy, Debug)]
struct Lead {
    by: NodeId,
    counts: [u16; 2],
    shown_at: Time,
    due: Time,
    tries: usize,
}

#[derive(Debug, Default)]
pub(crate) struct Neighbours {
    /// When the first and the last sum came of which we have not told, and whether all were late.
    news: Option<(Time, Time, bool)>,
    told: Vec<[u16; 2]>,
    rested_at: Time,
    sent: usize,
    /// How often we have told of more owed votes since one-third slot.
    owed_waves: usize,
    asked: usize,
    asked_in: BTreeMap<usize, usize>,
    leads: BTreeMap<usize, Lead>,
    /// Those who have shown a wave that never came.
    ignored: BTreeSet<NodeId>,
}

fn counts<P>(duty: &Duty<P>) -> [u16; 2] {
    let [owed, all] = [false, true].map(|with_late| duty.holding.history(with_late).now().len());
    [owed as u16, all.saturating_sub(owed) as u16]
}

/// Whether we have fewer owed votes than these, and whether fewer in all.
fn lacks<P: Point>(duty: &Duty<P>, theirs: [u16; 2]) -> (bool, bool) {
    let ([owed, late], [their_owed, their_late]) = (counts(duty).map(usize::from), theirs.map(usize::from));
    // A merger notes what it holds only as its totals leave. Our own votes are no lack, though no sum has shown them.
    let (more, hidden) = (duty.pool.seen().len().saturating_sub(owed + late), duty.own.held_back.len());
    let more = if duty.i_merge { more.saturating_sub(hidden) } else { 0 };
    (owed + more < their_owed, owed + late + more < their_owed + their_late)
}

/// After a fault that has no plan, under attack and in a long lag, all counts differ, and more suppliers would only send sums
/// that cross.
fn are_of_use(scene: &Scene) -> bool {
    (scene.plan.is_on() || (!scene.times.is_mending && scene.times.lag <= SLACK))
        && !scene.is_alarmed
        && !scene.guard.is_up()
}

impl Neighbours {
    pub(crate) fn are_heeded(&self, scene: &Scene, now: Time) -> bool {
        are_of_use(scene) && (self.owed_waves <= FEW_WAVES || now >= scene.times.deadline)
    }

    /// Whether they are ignored though there is no fault or attack.
    pub(crate) fn are_swamped(&self, scene: &Scene) -> bool {
        let is_calm = !(scene.times.is_mending || scene.is_alarmed || scene.guard.is_up());
        is_calm && !self.are_heeded(scene, scene.times.third)
    }

    /// Whether digests are to do their work. A passing load may be the first sign of a fault or an attack, and only a small
    /// network can afford the requests that digests would then set off.
    pub(crate) fn are_missed(&self, scene: &Scene, now: Time) -> bool {
        (scene.effort.is_small || (scene.is_long_swamped && scene.effort.has_few_rows))
            && now < scene.times.deadline
            && self.are_swamped(scene)
    }

    /// We have been sent a sum, or have sent our totals.
    pub(crate) fn grew(&mut self, is_late: bool, now: Time) {
        self.news = Some(self.news.map_or((now, now, is_late), |it| (it.0, now, it.2 && is_late)));
    }

    pub(crate) fn take<P: Point>(
        &mut self,
        from: Peer,
        counts: &[[u16; 2]],
        duties: &[Duty<P>],
        following: &[Following],
        scene: &Scene,
        io: &Io<P>,
    ) -> Result<(), Refusal> {
        let (place, times) = (&scene.place, &scene.times);
        let (Peer::Node(by), Some(row)) = (from, place.row_of(from)) else { return Err(Refusal::OutOfTurn) };
        let has_our_suppliers = place.has_our_turn(by);
        if !self.are_heeded(scene, io.now) || self.ignored.contains(&by) {
            return Ok(());
        }
        for (at, (duty, theirs)) in duties.iter().zip(counts).enumerate() {
            let is_heeded = row == place.row || (duty.i_merge && place.merges(by, duty.committee));
            let (lacks_owed, lacks_any) = lacks(duty, *theirs);
            // Mergers that are flooded send what they have checked so far. Each request would hold them up.
            let size = scene.committee(duty.committee).size();
            let is_partial = size > FLOOD * place.rows().len()
                && 2 * usize::from(theirs[0]) < size
                && !(scene.plan.is_on() || times.is_after_last_call(io.now));
            if !is_heeded || is_partial || !(lacks_owed || lacks_any) {
                continue;
            }
            let is_sure = duty.i_merge || has_our_suppliers || following[at].is_supplier(Source::Peer(from));
            let wait = match () {
                () if duty.i_merge => TICK,
                () if !lacks_owed || io.now < times.third => LATE_GRACE,
                () if is_sure => TICK,
                () => OTHER_TWINS_GRACE,
            };
            let due = io.now + times.hastened(wait + times.lag, io.now);
            // A guest is sent no total before its own time.
            let due =
                if place.me.is_none() { due.max(times.guests + times.trips.near + 2 * TICK) } else { due };
            let new = Lead { by, counts: *theirs, shown_at: io.now, due, tries: 0 };
            let old = self.leads.entry(at).or_insert(new);
            if lacks(duty, old.counts) == (false, false)
                || old.due == NEVER
                || (old.tries == 0 && due < old.due)
            {
                *old = new;
            }
        }
        Ok(())
    }

    /// Whether a neighbour has shown owed votes that we lack.
    pub(crate) fn are_ahead<P: Point>(&self, duties: &[Duty<P>]) -> bool {
        self.leads.iter().any(|(at, it)| it.due != NEVER && lacks(&duties[*at], it.counts).0)
    }

    /// The duties that are to ask now, each with the neighbour and how often it has asked.
    pub(crate) fn take_due<P: Point>(
        &mut self,
        is_checking: bool,
        duties: &[Duty<P>],
        scene: &Scene,
        now: Time,
    ) -> Vec<(usize, NodeId, usize)> {
        let mut due = Vec::new();
        if self.leads.values().all(|it| it.due > now) {
            return due;
        }
        self.leads.retain(|at, it| are_of_use(scene) && lacks(&duties[*at], it.counts) != (false, false));
        let is_wave = self.leads.values().filter(|it| it.due != NEVER).count() > FEW_LACKS;
        let is_overdue =
            |it: &&Lead| is_wave && it.due != NEVER && now > it.shown_at + WAVE + 2 * scene.times.lag;
        self.ignored.extend(self.leads.values().filter(is_overdue).map(|it| it.by));
        self.leads.retain(|_, it| !self.ignored.contains(&it.by));
        for (at, lead) in self.leads.iter_mut().filter(|(_, it)| it.due <= now) {
            if is_wave || (duties[*at].i_merge && is_checking) {
                lead.due = now + 2 * TICK;
            } else if lead.tries < TRIES
                && spend(self.asked_in.entry(*at).or_default(), ASKED_PER_DUTY)
                && spend(&mut self.asked, ASKED_PER_SLOT)
            {
                due.push((*at, lead.by, lead.tries));
                lead.tries += 1;
                lead.due = now + scene.times.trips.near + SLACK * 2 / 3 + scene.times.lag;
            } else {
                lead.due = NEVER;
            }
        }
        due
    }

    /// Sends our counts once a wave's sums have stopped coming. Returns when there is next something to do.
    pub(crate) fn tend<P, I: Iterator<Item = Peer>>(
        &mut self,
        followers: impl Fn(&Duty<P>) -> I,
        duties: &[Duty<P>],
        scene: &Scene,
        io: &mut Io<P>,
    ) -> Time {
        let asks_at = self.leads.values().map(|it| it.due).min().unwrap_or(NEVER);
        let (place, times) = (&scene.place, &scene.times);
        let (Some((first, last, is_late)), Some(me), true) = (self.news, place.me, are_of_use(scene)) else {
            return asks_at;
        };
        let due = match is_late || first < times.third {
            true => first + 6 * TICK + times.lag,
            false => (last + TICK + times.lag / 4).min(first + 3 * TICK + times.lag),
        };
        if io.now < due.max(self.rested_at) {
            return due.max(self.rested_at).min(asks_at);
        }
        self.news = None;
        let counts = Vec::from_iter(duties.iter().map(counts));
        if counts == self.told || !spend(&mut self.sent, COUNTS_PER_SLOT) {
            return asks_at;
        }
        self.owed_waves += usize::from(!is_late && first >= times.third);
        self.rested_at = io.now + 3 * TICK + times.lag;
        // The next of our row follows the other twins, and the one after it ours.
        let is_heard = |node: &NodeId| {
            if scene.plan.is_on() { scene.hears(*node, &io.peers) } else { !io.peers.is_silent(*node) }
        };
        let row = place.topology.members(place.row);
        let next = row.iter().cycle().skip_while(|it| **it != me).take(row.len()).skip(1);
        let is_news =
            |it: &&Duty<P>| self.told.get(usize::from(it.committee)) != counts.get(usize::from(it.committee));
        let mates = if duties.iter().filter(is_news).any(|it| !it.i_merge) { 2 } else { 0 };
        let mut to = Vec::from_iter(next.copied().filter(is_heard).take(mates).map(Peer::Node));
        for duty in duties.iter().filter(is_news).filter(|it| it.i_merge) {
            // Our twin, and the merger of our rank in the next row.
            let rank = place.rank(me, duty.committee).unwrap_or(0);
            let column = place.column(duty.committee);
            let beyond = column.clone().skip(place.topology.mergers_per_row() - 1 + rank).find(is_heard);
            to.extend(column.take(1).chain(beyond).map(Peer::Node));
        }
        for duty in duties.iter().take(FOR_BUILDERS).filter(|it| it.i_merge) {
            to.extend(followers(duty).filter(|it| it.is_named_guest()));
        }
        to.sort_unstable();
        to.dedup();
        let item = Item::Counts(counts.clone());
        to.into_iter().for_each(|peer| io.outbox.put(peer, scene.slot(), &item, Turn::Repair));
        self.told = counts;
        asks_at
    }
}
