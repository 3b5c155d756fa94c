//! Asks roster peers the time, for this node's signers. It is outside the core, and has no socket or clock of its own.
//!
//! One machine's clock and chain client can be wrong alike, and then only other machines know better. The result is the
//! [two ends](PeersClocks) of what most answers show. Each answer is kept as an offset from the steady clock, so it never
//! goes stale, and silence takes none away. Only newer answers do.
//!
//! **A time is confirmed only if it goes back to half of the roster's other nodes, or to an operator.** Fewer may have been
//! restored together with this machine. So that half must give it, or one peer whose own clock is confirmed.
//! Ports, NAT and absent peers change who can answer, and never what is needed.
//!
//! There is one round of questions at the start. More follow, one a slot, only while most peers have not answered or our
//! clock seems to differ from theirs, and now and then while no beacon node tells the time. See `journal/peers-time.md`.

use std::collections::BTreeSet;
use std::time::Duration;

use chain::Monotonic;
use rand::seq::SliceRandom;
use signer::{Backing, PeersClocks, PeersTime, Reached};
use types::NodeId;

use crate::clock::{BootTime, since_boot};

/// If a fifth of a large roster lies, the liars are half of such a sample about once in 7,000.
const SAMPLE: usize = 32;
/// A silent minority holds up a signer for these, which is no longer than its start bars it anyway.
const TRIES: u32 = 4;
const TRY_EVERY: Duration = Duration::from_millis(125);
/// An answer that took longer still shows that its time has come, but the time may be much later.
const PROMPT: Duration = Duration::from_millis(500);
/// A clock that is out by no more than this is good enough.
const HARMLESS: Duration = Duration::from_millis(250);
/// Packets that seem older than this were not only under way: our clock may be ahead.
const OLD_PACKET: Duration = Duration::from_secs(1);
/// The pause between rounds until the time is confirmed, as when the machine's network is not up yet.
const UNANSWERED_PAUSE: Duration = Duration::from_millis(500);
/// Two clocks may drift apart by 50 ms in this time.
const RENEW_AFTER: Duration = Duration::from_secs(100);
/// While packets seem old, only answers that are fresh can clear our clock.
const RENEW_IN_DOUBT_AFTER: Duration = Duration::from_secs(20);
/// How far a good clock can seem from its peers': each may be out either way, and a question takes time to get there.
const AGREES_WITHIN: Duration = Duration::from_millis(750);

/// It runs on while the machine is suspended, as the peers' clocks do.
pub(super) fn steady_time() -> Monotonic {
    Monotonic(since_boot())
}

/// What the peers have said, as any thread can read it. Its age is as of the moment of its times.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Tally(pub(crate) PeersTime<Said>);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Said {
    clocks: PeersClocks<Reached>,
    /// Whether those that give this time are no majority of the roster, and none of them has had the time from elsewhere.
    may_all_be_restored: bool,
}

impl Tally {
    /// As of now, together with what was `noted` earlier in this boot. `clock` is ours.
    pub(crate) fn with_note(self, noted: Option<BootTime>, clock: Duration) -> PeersTime<PeersClocks> {
        let told = self.at(steady_time());
        match noted {
            Some(noted) if noted.is_own_clock => or_as_when_alone(told, noted.now(), clock),
            Some(noted) if self.0.told().is_some_and(|it| it.may_all_be_restored) => {
                let weak = told.map(|it| PeersClocks { backing: it.backing.min(Backing::Weak), ..it });
                weigh(weak, Some(noted.now()), clock)
            }
            _ => weigh(told, noted.map(BootTime::now), clock),
        }
    }

    fn at(self, now: Monotonic) -> PeersTime<PeersClocks> {
        self.0.map(|Said { clocks, .. }| {
            let age = clocks.age.map(|age| age + now.since(clocks.latest.by));
            PeersClocks { age, ..clocks.map(|it| it.at(now)) }
        })
    }
}

fn weigh(told: PeersTime<PeersClocks>, noted: Option<Duration>, clock: Duration) -> PeersTime<PeersClocks> {
    let Some(noted) = noted else { return told };
    let latest = match told {
        PeersTime::Alone | PeersTime::Silent => noted,
        PeersTime::Told(PeersClocks { backing: Backing::Few, latest, .. }) => latest.max(noted),
        // One peer that has fallen behind does not outweigh both our clock and an earlier word.
        PeersTime::Told(PeersClocks { backing: Backing::Weak, latest, .. })
            if noted.abs_diff(clock) <= HARMLESS && latest.saturating_add(HARMLESS) < noted =>
        {
            noted
        }
        PeersTime::Asking | PeersTime::Told(_) => return told,
    };
    // Nobody would ever renew a lone node's note, so that must not hold it back once its clock has been put forward.
    let earliest = if told == PeersTime::Alone { noted.max(clock) } else { noted };
    PeersTime::Told(PeersClocks { earliest, latest, backing: Backing::Weak, age: None })
}

/// A node that was the whole roster earlier in this boot, by a clock that would now show `noted`, goes on as it did then
/// until its new peers confirm a time.
fn or_as_when_alone(
    told: PeersTime<PeersClocks>,
    noted: Duration,
    clock: Duration,
) -> PeersTime<PeersClocks> {
    match told {
        PeersTime::Silent | PeersTime::Told(PeersClocks { backing: Backing::Few, .. }) => {
            weigh(told, Some(noted), clock).map(|it| PeersClocks { earliest: noted.max(clock), ..it })
        }
        _ => told,
    }
}

/// Whether a peer may take our `clock` for confirmed.
pub(super) fn bears_out(told: PeersTime<PeersClocks>, clock: Duration) -> bool {
    // With both ends, since those cross if the answers are evenly split.
    let agrees =
        |it: PeersClocks| [it.earliest, it.latest].iter().all(|end| end.abs_diff(clock) <= AGREES_WITHIN);
    !told.holds_up(true) && told.told().is_none_or(agrees)
}

/// The two in the middle, which are one if the number is odd.
fn middles(mut times: Vec<Duration>) -> Option<[Duration; 2]> {
    times.sort_unstable();
    Some([times[times.len().checked_sub(1)? / 2], times[times.len() / 2]])
}

struct Answer {
    node: NodeId,
    /// What its clock showed at some moment between the other two.
    time: Duration,
    asked_at: Monotonic,
    heard_at: Monotonic,
    is_confirmed: Option<bool>,
}

impl Answer {
    fn is_prompt(&self) -> bool {
        self.heard_at.since(self.asked_at) <= PROMPT
    }

    /// It may have been given as soon as it was asked for.
    fn latest(&self, now: Monotonic) -> Duration {
        now.unix_time(self.time, self.asked_at)
    }

    /// As if it was given half-way, which errs by no more than a signer's margin allows.
    fn earliest(&self, now: Monotonic) -> Duration {
        let way_back = self.heard_at.since(self.asked_at).min(PROMPT) / 2;
        now.unix_time(self.time.saturating_add(way_back), self.heard_at)
    }

    fn gives(&self, time: Duration, now: Monotonic) -> bool {
        self.earliest(now).saturating_sub(time).max(time.saturating_sub(self.latest(now))) <= AGREES_WITHIN
    }
}

pub(super) struct TimePoll {
    slot: Duration,
    /// The roster's other nodes.
    peers: Vec<NodeId>,
    /// The nodes that the roster lists with no inbound port. They can answer only those whom they call.
    portless: BTreeSet<NodeId>,
    /// One for each node, the newest last.
    answers: Vec<Answer>,
    /// Those of this round's sample that have not answered promptly yet.
    awaited: Vec<NodeId>,
    tries_left: u32,
    /// When the next try, the end of the round or the next round is due.
    due: Monotonic,
    is_round_open: bool,
    /// Whether signers have waited for the first answers as long as they will.
    has_waited: bool,
    /// Whether old answers are renewed, as the chain does not tell the time.
    pub(super) renews: bool,
}

impl TimePoll {
    pub(super) fn new(slot: Duration, now: Monotonic) -> Self {
        let (peers, answers, awaited) = Default::default();
        Self {
            slot,
            peers,
            portless: BTreeSet::new(),
            answers,
            awaited,
            tries_left: 0,
            due: now,
            is_round_open: false,
            has_waited: false,
            renews: false,
        }
    }

    pub(super) fn set_peers(&mut self, peers: Vec<NodeId>) {
        self.answers.retain(|answer| peers.contains(&answer.node));
        self.has_waited |= peers.is_empty();
        self.peers = peers;
    }

    pub(super) fn set_portless(&mut self, portless: BTreeSet<NodeId>) {
        self.portless = portless;
    }

    pub(super) fn answered(
        &mut self,
        now: Monotonic,
        node: NodeId,
        time: Duration,
        round_trip: Duration,
        is_confirmed: Option<bool>,
    ) {
        let answer = Answer {
            node,
            time,
            asked_at: Monotonic(now.0.saturating_sub(round_trip)),
            heard_at: now,
            is_confirmed,
        };
        let is_prompt = answer.is_prompt();
        // A slow answer that gives an earlier time does not show that the last one was wrong.
        let stands = |old: &Answer| old.node == node && !is_prompt && old.latest(now) >= time;
        if !self.answers.iter().any(stands) {
            self.answers.retain(|old| old.node != node);
            self.answers.push(answer);
            self.answers.drain(..self.answers.len().saturating_sub(SAMPLE));
        }
        self.awaited.retain(|awaited| *awaited != node || !is_prompt);
        self.has_waited |= 3 * self.prompt_answers() > 2 * self.sample_size();
    }

    /// The nodes to ask now. `clock` is ours, and `seems_ahead_s` how far ahead that is by the stamps of ordinary packets.
    pub(super) fn take_due(&mut self, now: Monotonic, clock: Duration, seems_ahead_s: f64) -> Vec<NodeId> {
        let Some(overdue) = now.0.checked_sub(self.due.0) else { return Vec::new() };
        if !self.is_round_open {
            let is_off = |time: Duration| time.abs_diff(clock) > HARMLESS;
            let differs =
                self.clocks(now).is_some_and(|it| is_off(it.earliest) || is_off(it.latest.max(clock)))
                    || !(-HARMLESS.as_secs_f64()..=OLD_PACKET.as_secs_f64()).contains(&seems_ahead_s);
            let has_enough = self.is_confirmed(now) && 2 * self.prompt_answers() > self.within_reach();
            let age = self.clocks(now).and_then(|it| it.age);
            let is_old = (self.renews && age > Some(RENEW_AFTER))
                || (seems_ahead_s > HARMLESS.as_secs_f64() && age > Some(RENEW_IN_DOUBT_AFTER));
            if self.peers.is_empty() || (has_enough && !differs && !is_old) {
                self.due = now + self.slot;
                return Vec::new();
            }
            self.awaited.clone_from(&self.peers);
            self.awaited.shuffle(&mut rand::rng());
            self.awaited.sort_by_key(|peer| self.portless.contains(peer));
            self.awaited.truncate(SAMPLE);
            // Nobody waits for a later round, so one try will do.
            (self.is_round_open, self.tries_left) = (true, if self.has_waited { 1 } else { TRIES });
        } else if overdue > PROMPT / 2 {
            // We have stood still, so it is not the peers that were slow.
            self.tries_left = self.tries_left.max(1);
        }
        if self.tries_left == 0 || self.awaited.is_empty() {
            (self.is_round_open, self.has_waited) = (false, true);
            self.due = now + if self.is_confirmed(now) { self.slot } else { UNANSWERED_PAUSE };
            return Vec::new();
        }
        (self.tries_left, self.due) = (self.tries_left - 1, now + TRY_EVERY);
        self.awaited.clone()
    }

    pub(super) fn next_due(&self) -> Monotonic {
        self.due
    }

    pub(super) fn tally(&self, now: Monotonic) -> Tally {
        let clocks = self.clocks(now);
        let backers = clocks.map(|it| self.backers([it.earliest, it.latest], now)).unwrap_or_default();
        let are_few = 2 * backers.len() <= self.sample_size() + 1;
        let may_all_be_restored = are_few && backers.iter().all(|it| it.is_confirmed == Some(false));
        Tally(match clocks {
            _ if !self.has_waited => PeersTime::Asking,
            Some(clocks) => PeersTime::Told(Said {
                clocks: clocks.map(|time| Reached { time, by: now }),
                may_all_be_restored,
            }),
            None if self.peers.is_empty() => PeersTime::Alone,
            None => PeersTime::Silent,
        })
    }

    /// By how many seconds our `clock` is ahead of the peers', or behind if negative, once enough of them put it far out.
    pub(super) fn far_ahead(&self, now: Monotonic, clock: Duration) -> Option<f64> {
        let peers = self
            .clocks(now)
            .filter(|it| it.backing == Backing::Firm || self.prompt_answers() == self.peers.len())?;
        let ahead = clock.saturating_sub(peers.earliest).as_secs_f64()
            - peers.latest.saturating_sub(clock).as_secs_f64();
        (ahead.abs() > AGREES_WITHIN.as_secs_f64()).then_some(ahead)
    }

    /// The same by the middle answer, however few there are. Time that an answer has spent in a queue does not count.
    pub(super) fn ahead(&self, now: Monotonic, clock: Duration) -> Option<f64> {
        let time = |it: &Answer| if it.is_prompt() { it.earliest(now) } else { it.latest(now) };
        let [_, upper] = middles(self.answers.iter().map(time).collect())?;
        Some(clock.as_secs_f64() - upper.as_secs_f64())
    }

    fn is_confirmed(&self, now: Monotonic) -> bool {
        self.clocks(now).is_some_and(|it| it.backing > Backing::Few)
    }

    /// It takes half of the answers to hold a signer back, at either end. If the other half differs, the confirmed ones
    /// decide between the two, and else our own clock does.
    fn clocks(&self, now: Monotonic) -> Option<PeersClocks> {
        let (lower, upper) = (0, 1);
        let end = |middle: usize, of: fn(&Answer, Monotonic) -> Duration| {
            let all = middles(self.answers.iter().map(|it| of(it, now)).collect())?;
            let confirmed = self.answers.iter().filter(|it| it.is_confirmed == Some(true));
            let chosen = middles(confirmed.map(|it| of(it, now)).collect()).unwrap_or(all);
            Some(chosen[middle].clamp(all[lower], all[upper]))
        };
        let (earliest, latest) = (end(upper, Answer::earliest)?, end(lower, Answer::latest)?);
        // A peer stands only for the time that it has given itself.
        let stands_for_it = |it: &Answer| {
            let apart = it.earliest(now).saturating_sub(latest).max(earliest.saturating_sub(it.latest(now)));
            it.is_confirmed != Some(false) && apart <= AGREES_WITHIN
        };
        let are_few = 2 * self.backers([earliest, latest], now).len() < self.sample_size();
        let backing = match self.prompt_answers() >= self.within_reach().div_ceil(2).max(2) {
            _ if are_few && !self.answers.iter().any(stands_for_it) => Backing::Few,
            true => Backing::Firm,
            false => Backing::Weak,
        };
        let age = middles(self.answers.iter().map(|it| now.since(it.asked_at)).collect())?[lower];
        Some(PeersClocks { earliest, latest, backing, age: Some(age) })
    }

    /// The answers that give the time with these `ends`. Those are two times after a tie, and then the commoner counts.
    fn backers(&self, ends: [Duration; 2], now: Monotonic) -> Vec<&Answer> {
        let [one, other] =
            ends.map(|end| Vec::from_iter(self.answers.iter().filter(|it| it.gives(end, now))));
        std::cmp::max_by_key(one, other, Vec::len)
    }

    fn prompt_answers(&self) -> usize {
        self.answers.iter().filter(|answer| answer.is_prompt()).count()
    }

    fn sample_size(&self) -> usize {
        self.peers.len().min(SAMPLE)
    }

    /// How many answers a healthy network is sure to give.
    fn within_reach(&self) -> usize {
        self.peers.iter().filter(|peer| !self.portless.contains(peer)).take(SAMPLE).count()
    }
}

#[cfg(test)]
mod tests;
