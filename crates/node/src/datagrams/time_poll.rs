//! Asks roster peers the time, for this node's signers. It is outside the core, and has no socket or clock of its own.
//!
//! A restored machine's clock and chain client can be behind alike, and then only other machines know better. The result
//! is the latest time that over half of the answers show to have come. Each answer is kept as an offset from the steady
//! clock, so it never goes stale, and silence takes none away. Only newer answers do.
//!
//! There is one round of questions at the start. More follow, one a slot, only while most peers have not answered or our
//! clock seems behind theirs. See `journal/peers-time.md`.

use std::time::{Duration, Instant};

use rand::seq::IndexedRandom;
use signer::PeersTime;
use types::NodeId;

/// If a fifth of a large roster lies, the liars are half of such a sample about once in 7,000.
const SAMPLE: usize = 32;
/// A silent minority holds up a signer for these, which is no longer than its start bars it anyway.
const TRIES: u32 = 4;
const TRY_EVERY: Duration = Duration::from_millis(125);
/// An answer that took longer still shows that its time has come, but the time may be much later.
const PROMPT: Duration = Duration::from_millis(500);
/// Peers that are ahead of our clock by less than this bar nothing that our clock does not.
const HARMLESS: Duration = Duration::from_millis(250);
/// The pause between rounds while nobody has answered, as when the machine's network is not up yet.
const UNANSWERED_PAUSE: Duration = Duration::from_millis(500);

/// What the peers have said, as any thread can read it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Tally(pub(crate) PeersTime<Reading>);

impl Tally {
    /// As a time since the Unix epoch.
    pub(crate) fn at(self, now: Instant) -> PeersTime {
        self.0.map(|reading| reading.at(now))
    }
}

/// Another machine's clock had come to `time` by `heard_at`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reading {
    time: Duration,
    heard_at: Instant,
}

impl Reading {
    fn at(self, now: Instant) -> Duration {
        self.time.saturating_add(now.saturating_duration_since(self.heard_at))
    }
}

struct Answer {
    node: NodeId,
    reading: Reading,
    is_prompt: bool,
}

pub(super) struct TimePoll {
    slot: Duration,
    /// The roster's other nodes.
    peers: Vec<NodeId>,
    /// One for each node, the newest last.
    answers: Vec<Answer>,
    /// Those of this round's sample that have not answered promptly yet.
    awaited: Vec<NodeId>,
    tries_left: u32,
    /// When the next try, the end of the round or the next round is due.
    due: Instant,
    is_round_open: bool,
    /// Whether signers have waited for the first answers as long as they will.
    has_waited: bool,
}

impl TimePoll {
    pub(super) fn new(slot: Duration, now: Instant) -> Self {
        let (peers, answers, awaited) = Default::default();
        Self {
            slot,
            peers,
            answers,
            awaited,
            tries_left: 0,
            due: now,
            is_round_open: false,
            has_waited: false,
        }
    }

    pub(super) fn set_peers(&mut self, peers: Vec<NodeId>) {
        self.answers.retain(|answer| peers.contains(&answer.node));
        self.has_waited |= peers.is_empty();
        self.peers = peers;
    }

    pub(super) fn answered(&mut self, now: Instant, node: NodeId, time: Duration, round_trip: Duration) {
        let is_prompt = round_trip <= PROMPT;
        // An answer that was held up may have been given as soon as it was asked for.
        let age = if is_prompt { Duration::ZERO } else { round_trip };
        let reading = Reading { time: time.saturating_add(age), heard_at: now };
        // A slow answer that gives an earlier time does not show that the last one was wrong.
        let stands = |old: &Answer| old.node == node && !is_prompt && old.reading.at(now) >= time;
        if !self.answers.iter().any(stands) {
            self.answers.retain(|old| old.node != node);
            self.answers.push(Answer { node, reading, is_prompt });
            self.answers.drain(..self.answers.len().saturating_sub(SAMPLE));
        }
        self.awaited.retain(|awaited| *awaited != node || !is_prompt);
        self.has_waited |= 3 * self.prompt_answers() > 2 * self.sample_size();
    }

    /// The nodes to ask now. `clock` is ours, and `seems_ahead_s` how far ahead that is by the stamps of ordinary packets.
    pub(super) fn take_due(&mut self, now: Instant, clock: Duration, seems_ahead_s: f64) -> Vec<NodeId> {
        let Some(overdue) = now.checked_duration_since(self.due) else { return Vec::new() };
        if !self.is_round_open {
            let is_behind = self.latest(now).is_some_and(|it| it.at(now) > clock.saturating_add(HARMLESS))
                || seems_ahead_s < -HARMLESS.as_secs_f64();
            if self.peers.is_empty() || (2 * self.prompt_answers() > self.sample_size() && !is_behind) {
                self.due = now + self.slot;
                return Vec::new();
            }
            self.awaited = self.peers.choose_multiple(&mut rand::rng(), SAMPLE).copied().collect();
            // Nobody waits for a later round, so one try will do.
            (self.is_round_open, self.tries_left) = (true, if self.has_waited { 1 } else { TRIES });
        } else if overdue > PROMPT / 2 {
            // We have stood still, so it is not the peers that were slow.
            self.tries_left = self.tries_left.max(1);
        }
        if self.tries_left == 0 || self.awaited.is_empty() {
            (self.is_round_open, self.has_waited) = (false, true);
            self.due = now + if self.answers.is_empty() { UNANSWERED_PAUSE } else { self.slot };
            return Vec::new();
        }
        (self.tries_left, self.due) = (self.tries_left - 1, now + TRY_EVERY);
        self.awaited.clone()
    }

    pub(super) fn next_due(&self) -> Instant {
        self.due
    }

    pub(super) fn tally(&self, now: Instant) -> Tally {
        Tally(match self.latest(now) {
            _ if !self.has_waited => PeersTime::Asking,
            Some(reading) => PeersTime::Told(reading),
            None if self.peers.is_empty() => PeersTime::Alone,
            None => PeersTime::Silent,
        })
    }

    /// The latest that over half of the answers have reached.
    fn latest(&self, now: Instant) -> Option<Reading> {
        let mut readings = Vec::from_iter(self.answers.iter().map(|answer| answer.reading));
        readings.sort_by_key(|reading| reading.at(now));
        readings.get(readings.len().checked_sub(1)? / 2).copied()
    }

    fn prompt_answers(&self) -> usize {
        self.answers.iter().filter(|answer| answer.is_prompt).count()
    }

    fn sample_size(&self) -> usize {
        self.peers.len().min(SAMPLE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOT: Duration = Duration::from_secs(4);
    const TODAY: Duration = Duration::from_secs(1_800_000_000);
    const MS: Duration = Duration::from_millis(1);

    /// A poll whose own clock showed `TODAY` as it began.
    struct Rig {
        poll: TimePoll,
        began: Instant,
        now: Instant,
    }

    impl Rig {
        fn new(peers: u32) -> Self {
            let now = Instant::now();
            let mut poll = TimePoll::new(SLOT, now);
            poll.set_peers((0..peers).map(NodeId).collect());
            Rig { poll, began: now, now }
        }

        fn clock(&self) -> Duration {
            TODAY + (self.now - self.began)
        }

        /// Peers answer at once, with a clock that is so many seconds ahead. Returns how many questions there were.
        fn run(&mut self, span: Duration, ahead_s: impl Fn(u32) -> Option<u64>) -> usize {
            let (mut questions, end) = (0, self.now + span);
            while self.poll.next_due() <= end {
                self.now = self.now.max(self.poll.next_due());
                for node in self.poll.take_due(self.now, self.clock(), 0.0) {
                    questions += 1;
                    if let Some(ahead) = ahead_s(node.0) {
                        self.poll.answered(self.now, node, self.clock() + Duration::from_secs(ahead), MS);
                    }
                }
            }
            self.now = end;
            questions
        }

        fn peers_ahead_s(&self) -> PeersTime<u64> {
            self.poll.tally(self.now).at(self.now).map(|time| time.saturating_sub(self.clock()).as_secs())
        }
    }

    #[test]
    fn a_healthy_node_asks_one_sample_once_and_a_lone_one_waits_for_nobody() {
        let mut rig = Rig::new(2500);
        assert_eq!(rig.peers_ahead_s(), PeersTime::Asking);
        assert_eq!((rig.run(MS, |_| Some(0)), rig.peers_ahead_s()), (SAMPLE, PeersTime::Told(0)));
        assert_eq!(rig.run(100 * SLOT, |_| Some(0)), 0);
        assert_eq!(Rig::new(0).peers_ahead_s(), PeersTime::Alone);
    }

    #[test]
    fn silent_peers_cost_half_a_second_and_count_as_soon_as_they_answer() {
        let mut rig = Rig::new(3);
        rig.run(499 * MS, |_| None);
        assert_eq!(rig.peers_ahead_s(), PeersTime::Asking);
        rig.run(MS, |_| None);
        assert_eq!(rig.peers_ahead_s(), PeersTime::Silent);
        rig.run(10 * SLOT, |_| None);
        rig.run(UNANSWERED_PAUSE + TRY_EVERY, |_| Some(14));
        assert_eq!(rig.peers_ahead_s(), PeersTime::Told(14));
    }

    #[test]
    fn it_takes_over_half_of_the_answers() {
        for (peers, ahead, told) in [(1, 1, 3600), (2, 1, 0), (3, 2, 3600), (32, 16, 0), (32, 17, 3600)] {
            let mut rig = Rig::new(peers);
            rig.run(SLOT, |node| Some(if node < ahead { 3600 } else { 0 }));
            assert_eq!(rig.peers_ahead_s(), PeersTime::Told(told), "{ahead} of {peers}");
        }
    }

    #[test]
    fn peers_can_take_their_word_back_but_not_by_silence_or_a_slow_answer() {
        let mut rig = Rig::new(1);
        rig.run(SLOT, |_| Some(14));
        rig.run(10 * SLOT, |_| None);
        rig.poll.answered(rig.now, NodeId(0), rig.clock(), 14_000 * MS);
        assert_eq!(rig.peers_ahead_s(), PeersTime::Told(14));
        rig.run(2 * SLOT, |_| Some(0));
        assert_eq!(rig.peers_ahead_s(), PeersTime::Told(0));
    }

    #[test]
    fn an_answer_that_was_held_up_does_not_bear_out_a_slow_clock() {
        let mut rig = Rig::new(1);
        rig.run(SLOT, |_| None);
        rig.poll.answered(rig.now, NodeId(0), rig.clock(), 14_000 * MS);
        assert_eq!(rig.peers_ahead_s(), PeersTime::Told(14));
    }

    #[test]
    fn answers_that_waited_out_our_own_pause_are_asked_for_again() {
        let mut rig = Rig::new(1);
        rig.run((TRIES - 1) * TRY_EVERY, |_| None);
        rig.now += 14_000 * MS;
        rig.poll.answered(rig.now, NodeId(0), rig.clock(), 14_000 * MS);
        assert_eq!(rig.poll.take_due(rig.now, rig.clock(), 0.0), [NodeId(0)]);
        assert_eq!(rig.peers_ahead_s(), PeersTime::Asking);
    }

    #[test]
    fn packets_from_later_clocks_bring_a_new_round() {
        let mut rig = Rig::new(3);
        rig.run(3 * SLOT, |_| Some(0));
        assert_eq!(rig.poll.take_due(rig.poll.next_due(), rig.clock() + SLOT, -14.0).len(), 3);
    }
}
