//! What waits for a signature check, and which of it goes next.
//!
//! What others wait for goes first. Within a lane senders take turns, so a flood delays only the flooder. Messages that
//! nobody expects get small jobs of their own, so that their forgeries spoil no other joint check.

use crate::column::handover::{Lane, Route, Wait, Waiting};
use crate::column::policy::{
    HELD_PER_SENDER, HELD_PER_SLOT, QUEUED_FROM_API, QUEUED_PER_GUEST, QUEUED_PER_NODE, SLACK, payer,
};
use crate::{FairQueue, Form, Membership, Peer, Refusal, Source, Ticket, Time};

/// The signatures in one job. A larger one costs less for each, and keeps urgent work waiting.
const JOB: usize = 160;
/// A job passes over no more entries of a lane than this, so that copies of one message cost each job little.
const MOST_PASSED: usize = 4 * JOB;
/// A batch's seal and membership cost as much as this many vote signatures.
pub(crate) const SEAL_COST: usize = 8;

const LANES: [Lane; 7] =
    [Lane::Gather, Lane::Column, Lane::Totals, Lane::Late, Lane::Spare, Lane::Unexpected, Lane::Ahead];

/// What goes first while checks are behind.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) enum Haste {
    /// Owed votes. Late ones wait.
    #[default]
    Owed,
    /// From the last call on, our own totals.
    Totals,
    /// The deadline has passed.
    None,
}

#[derive(Clone, Debug)]
pub(crate) enum Entry {
    Votes(Waiting),
    Membership(Source, Membership),
}

/// What the one who makes a job does with an entry.
pub(crate) enum Taken {
    /// It is in the job, at the cost of this many signatures, or it is dropped at none.
    Costs(usize),
    /// It must wait for the outcome of something else in this job.
    Waits(Entry),
}

#[derive(Debug, Default)]
struct Line {
    entries: FairQueue<Entry>,
    due: Option<Time>,
    /// All that came before this has been checked, and all before that will have been when the job is done.
    checked_until: Time,
    checking_until: Option<Time>,
}

#[derive(Debug, Default)]
pub(crate) struct Queue {
    lines: [Line; LANES.len()],
    /// Messages that may not be checked yet.
    held: Vec<(Time, Waiting)>,
    /// The sum that the last one has replaced, which may fit although that does not.
    overtaken: Option<Waiting>,
    /// When the unexpected last had a job, and until when they rest because it held a forgery.
    unexpected_turn: (Time, Time),
    is_checking_unexpected: bool,
    /// Near the ceiling, the first lane that is closed, and when to look again.
    closed: Option<(usize, Time)>,
    haste: Haste,
    /// Whether the last job found little to check in a long queue. Copies cost their sender nothing, and us no check.
    is_hollow: bool,
}

impl Entry {
    pub(crate) fn sender(&self) -> Source {
        match self {
            Entry::Votes(waiting) => waiting.from,
            Entry::Membership(from, _) => *from,
        }
    }
}

/// How many of a sender's messages may wait where `waiting` do already.
pub(crate) fn room_for(sender: Source, waiting: usize) -> usize {
    match sender {
        Source::Signer | Source::Api => QUEUED_FROM_API,
        Source::Peer(peer) if !peer.is_stranger() && waiting < QUEUED_FROM_API => QUEUED_PER_NODE,
        Source::Peer(Peer::Guest(_)) if waiting >= QUEUED_FROM_API => 0,
        Source::Peer(_) => QUEUED_PER_GUEST,
    }
}

impl Queue {
    /// Queues an entry, to be checked by `due` at the latest. A sum replaces an older one of its sender that it contains.
    pub(crate) fn push(&mut self, lane: Lane, entry: Entry, due: Time) -> Result<(), Refusal> {
        let (line, sender) = (&mut self.lines[lane as usize], entry.sender());
        let sum = match &entry {
            Entry::Votes(waiting) if waiting.message.form == Form::Merge => Some(waiting.message.clone()),
            _ => None,
        };
        line.entries
            .push(sender, entry, room_for(sender, line.entries.len()))
            .map_err(|_| Refusal::OverQuota)?;
        if let Some(new) = sum {
            let stale = line.entries.drop_stale(sender, |entry| {
                matches!(entry, Entry::Votes(Waiting { message: old, .. })
                    if (old.committee, &old.value) == (new.committee, &new.value) && old.seats.is_subset(&new.seats))
            });
            if let Some(Entry::Votes(old)) = stale {
                self.overtaken = Some(old);
            }
        }
        self.hurry(lane, if self.lines[lane as usize].entries.len() >= JOB / 2 { Time(0) } else { due });
        Ok(())
    }

    pub(crate) fn take_overtaken(&mut self) -> Option<Waiting> {
        self.overtaken.take()
    }

    /// Keeps a message out of the queue until a time.
    pub(crate) fn hold(&mut self, waiting: Waiting, until: Time) {
        self.held.push((until, waiting));
    }

    pub(crate) fn holds_few(&self) -> bool {
        self.held.len() < JOB / SEAL_COST
    }

    pub(crate) fn can_hold(&self, from: Source) -> bool {
        let theirs = || self.held.iter().filter(|it| payer(it.1.from) == payer(from)).count();
        self.held.len() < HELD_PER_SENDER || (self.held.len() < HELD_PER_SLOT && theirs() < HELD_PER_SENDER)
    }

    /// None if the step may be taken now, or else when to look again.
    pub(crate) fn wait_for(
        &mut self,
        Wait { lane, due, since, patience }: Wait<'_>,
        now: Time,
    ) -> Option<Time> {
        if due > now {
            return Some(due);
        }
        let began = *since.get_or_insert(now);
        if now < began + patience && !self.has_checked(lane, began) {
            self.hurry(lane, now);
            return Some(began + patience);
        }
        *since = None;
        None
    }

    /// Has what waits in a lane checked by this time.
    pub(crate) fn hurry(&mut self, lane: Lane, by: Time) {
        let line = &mut self.lines[lane as usize];
        line.due = (!line.entries.is_empty()).then(|| line.due.map_or(by, |due| due.min(by)));
    }

    /// Whether all that had come to a lane by `time` has been checked.
    pub(crate) fn has_checked(&self, lane: Lane, time: Time) -> bool {
        let line = &self.lines[lane as usize];
        line.checked_until >= time || (line.entries.is_empty() && line.checking_until.is_none())
    }

    /// Whether more than a job's worth of new votes waits.
    pub(crate) fn is_behind(&self) -> bool {
        self.is_long() && !self.is_hollow
    }

    fn is_long(&self) -> bool {
        self.lines[..=Lane::Totals as usize].iter().map(|line| line.entries.len()).sum::<usize>() > JOB
    }

    /// Whether a job that this queue made is under way.
    pub(crate) fn is_checking(&self) -> bool {
        self.lines.iter().any(|line| line.checking_until.is_some())
    }

    pub(crate) fn next_due(&self) -> Option<Time> {
        LANES.iter().filter_map(|lane| self.due(*lane)).chain(self.held.iter().map(|it| it.0)).min()
    }

    fn due(&self, lane: Lane) -> Option<Time> {
        let rest = if lane == Lane::Unexpected { self.unexpected_turn.1 } else { Time(0) };
        let opens = self.closed.filter(|(first, _)| lane as usize >= *first).map_or(Time(0), |it| it.1);
        self.lines[lane as usize].due.map(|due| due.max(rest).max(opens))
    }

    /// For a while, checks nothing beyond the `last` lane.
    pub(crate) fn limit(&mut self, last: Option<Lane>, now: Time) {
        self.closed = Some((last.map_or(0, |lane| lane as usize + 1), now + SLACK));
    }

    pub(crate) fn press(&mut self, haste: Haste) {
        self.haste = haste;
    }

    /// Takes out the messages that have been held for long enough.
    pub(crate) fn take_held(&mut self, now: Time) -> Vec<Waiting> {
        self.held.extract_if(.., |it| it.0 <= now).map(|it| it.1).collect()
    }

    /// Takes out those that are held until just this time.
    pub(crate) fn take_held_until(&mut self, time: Time) -> Vec<Waiting> {
        self.held.extract_if(.., |it| it.0 == time).map(|it| it.1).collect()
    }

    pub(crate) fn take_held_if(&mut self, is_due: impl Fn(&Waiting) -> bool) -> Vec<Waiting> {
        self.held.extract_if(.., |it| is_due(&it.1)).map(|it| it.1).collect()
    }

    /// Offers `take` the entries of the next job, if one is due. While waves are `slow`, and from the last call on, spare
    /// work must not keep them waiting.
    pub(crate) fn fill_job(&mut self, now: Time, are_slow: bool, mut take: impl FnMut(Entry) -> Taken) {
        let is_due = |queue: &Self, lane| queue.due(lane).is_some_and(|due| due <= now);
        // The unexpected may be owed too, so they never wait for long.
        let is_starved = is_due(self, Lane::Unexpected) && now >= self.unexpected_turn.0 + SLACK;
        let expected: &[Lane] = match (self.is_behind(), self.haste) {
            (true, Haste::Totals) => &[Lane::Totals, Lane::Column, Lane::Gather],
            (true, Haste::Owed) => &[Lane::Gather, Lane::Column, Lane::Totals, Lane::Spare],
            _ => &LANES[..5],
        };
        if LANES[..5].iter().any(|lane| is_due(self, *lane)) && self.is_behind() {
            expected.iter().for_each(|lane| self.hurry(*lane, now));
        }
        let (was_long, is_pressed) = (self.is_long(), are_slow || matches!(self.haste, Haste::Totals));
        let groups: [(&[Lane], usize); 4] = [
            (if is_starved { &[Lane::Unexpected] } else { &[] }, JOB / 3),
            (expected, JOB),
            (&[Lane::Unexpected], JOB / 3),
            (&[Lane::Ahead], JOB),
        ];
        for (lanes, size) in groups {
            if !lanes.iter().any(|lane| is_due(self, *lane)) {
                continue;
            }
            let mut used = 0;
            let open = self.closed.map_or(LANES.len(), |it| it.0);
            for (nth, lane) in lanes.iter().enumerate().filter(|(_, lane)| (**lane as usize) < open) {
                // Each lane leaves a little room for those after it.
                let later =
                    lanes[nth + 1..].iter().filter(|it| !self.lines[**it as usize].entries.is_empty());
                let room = size.saturating_sub(used + later.count() * size / 8);
                let room = if is_pressed && *lane == Lane::Spare { room.min(size / 4) } else { room };
                used += self.lines[*lane as usize].fill(room, now, &mut take);
            }
            if used > 0 {
                if lanes == expected {
                    self.is_hollow = was_long && used < JOB / 8;
                }
                self.is_checking_unexpected = lanes == [Lane::Unexpected];
                if self.is_checking_unexpected {
                    self.unexpected_turn.0 = now;
                }
                return;
            }
        }
    }

    pub(crate) fn job_done(&mut self, had_forgery: bool, now: Time) {
        for line in &mut self.lines {
            line.checked_until = line.checking_until.take().unwrap_or(line.checked_until);
        }
        if had_forgery && self.is_checking_unexpected {
            self.unexpected_turn.1 = now + now.since(self.unexpected_turn.0) * 3;
        }
    }

    /// The post that came by this `route` has had false signatures, which are dear to find. So its rest lets other clients' posts go first.
    pub(crate) fn put_back_post(&mut self, route: Route) {
        let is_of_post = |entry: &Entry| matches!(entry, Entry::Votes(it) if it.route == route);
        self.lines.iter_mut().for_each(|line| line.entries.put_back(Source::Api, is_of_post));
    }

    /// Empties the API's lines, and returns the tickets that were in them.
    pub(crate) fn tickets(&mut self) -> Vec<Ticket> {
        let entries = self.lines.iter_mut().flat_map(|line| line.entries.remove(Source::Api));
        entries
            .filter_map(|entry| if let Entry::Votes(waiting) = entry { waiting.ticket } else { None })
            .collect()
    }
}

impl Line {
    /// Returns how much of the room it used.
    fn fill(&mut self, room: usize, now: Time, take: &mut impl FnMut(Entry) -> Taken) -> usize {
        let (mut used, mut later) = (0, Vec::new());
        while used < room
            && later.len() < MOST_PASSED
            && let Some((_, entry)) = self.entries.pop()
        {
            match take(entry) {
                Taken::Costs(cost) => used += cost,
                Taken::Waits(entry) => later.push(entry),
            }
        }
        // What waits for another entry is as a rule its twin, and adds nothing.
        let until = if self.entries.is_empty() { now } else { self.checked_until };
        if used > 0 || !later.is_empty() {
            self.checking_until = Some(until);
        }
        later.into_iter().for_each(|entry| drop(self.entries.push(entry.sender(), entry, usize::MAX)));
        self.due = (!self.entries.is_empty()).then_some(now);
        used
    }
}
