//! Asks roster peers the time, for this node's signers. It is outside the core, and has no socket or clock of its own.
//!
//! One machine's clock and chain client can be wrong alike, and then only other machines know better. The result is the
//! [two ends](PeersClocks) of what most answers show. Each answer is kept as an offset from the steady clock, so it never
//! goes stale, and silence takes none away. Only newer answers do.
//!
//! **A time is confirmed only if it goes back to half of the roster's other nodes, or to an operator.** Fewer may have been
//! restored together with this machine. So we need the answers of that half, or of one peer whose own clock is confirmed.
//! Ports, NAT and absent peers change who can answer, and never what is needed.
//!
//! There is one round of questions at the start. More follow, one a slot, only while most peers have not answered or our
//! clock seems to differ from theirs. See `journal/peers-time.md`.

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
/// How far a good clock can seem from its peers': each may be out either way, and a question takes time to get there.
const AGREES_WITHIN: Duration = Duration::from_millis(750);

/// It runs on while the machine is suspended, as the peers' clocks do.
pub(super) fn steady_time() -> Monotonic {
    Monotonic(since_boot())
}

/// What the peers have said, as any thread can read it. Its age is as of the moment of its times.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Tally(pub(crate) PeersTime<PeersClocks<Reached>>);

impl Tally {
    /// As of now, together with what was `noted` earlier in this boot. `clock` is ours.
    pub(crate) fn with_note(self, noted: Option<BootTime>, clock: Duration) -> PeersTime<PeersClocks> {
        let told = self.at(steady_time());
        match noted {
            Some(noted) if noted.is_own_clock => or_as_when_alone(told, noted.now(), clock),
            _ => weigh(told, noted.map(BootTime::now), clock),
        }
    }

    fn at(self, now: Monotonic) -> PeersTime<PeersClocks> {
        self.0.map(|clocks| {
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
    let agrees = |it: PeersClocks| {
        // A note's earlier end may be our own clock.
        let earliest = if it.age.is_some() { it.earliest } else { it.earliest.min(it.latest) };
        it.latest.saturating_sub(clock).max(clock.saturating_sub(earliest)) <= AGREES_WITHIN
    };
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
    is_confirmed: bool,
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
        is_confirmed: bool,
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
            let has_enough = self.is_confirmed() && 2 * self.prompt_answers() > self.within_reach();
            if self.peers.is_empty() || (has_enough && !differs) {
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
            self.due = now + if self.is_confirmed() { self.slot } else { UNANSWERED_PAUSE };
            return Vec::new();
        }
        (self.tries_left, self.due) = (self.tries_left - 1, now + TRY_EVERY);
        self.awaited.clone()
    }

    pub(super) fn next_due(&self) -> Monotonic {
        self.due
    }

    pub(super) fn tally(&self, now: Monotonic) -> Tally {
        Tally(match self.clocks(now) {
            _ if !self.has_waited => PeersTime::Asking,
            Some(clocks) => PeersTime::Told(clocks.map(|time| Reached { time, by: now })),
            None if self.peers.is_empty() => PeersTime::Alone,
            None => PeersTime::Silent,
        })
    }

    fn is_confirmed(&self) -> bool {
        self.answers.len() >= self.sample_size().div_ceil(2).max(1)
            || self.answers.iter().any(|it| it.is_confirmed)
    }

    /// It takes over half of the answers to hold a signer back, at either end. In a tie our own clock decides.
    /// Confirmed answers also speak for the silent peers, so that a few machines which were restored together cannot outvote them.
    fn clocks(&self, now: Monotonic) -> Option<PeersClocks> {
        let each = |of: &dyn Fn(&Answer) -> Duration| Vec::from_iter(self.answers.iter().map(of));
        let of_the_sample = |middle: usize, of: &dyn Fn(&Answer) -> Duration| {
            let mut times = each(of);
            if let Some(confirmed) =
                middles(self.answers.iter().filter(|it| it.is_confirmed).map(of).collect())
            {
                times.resize(times.len().max(self.sample_size()), confirmed[middle]);
            }
            Some(middles(times)?[middle])
        };
        let backing = match self.prompt_answers() >= self.within_reach().div_ceil(2).max(2) {
            _ if !self.is_confirmed() => Backing::Few,
            true => Backing::Firm,
            false => Backing::Weak,
        };
        let (lower, upper, latest) = (0, 1, &|it: &Answer| it.latest(now));
        Some(PeersClocks {
            earliest: of_the_sample(upper, &|it| it.earliest(now))?,
            latest: of_the_sample(lower, latest)?.max(middles(each(latest))?[lower]),
            backing,
            age: Some(middles(each(&|it| now.since(it.asked_at)))?[lower]),
        })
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
mod tests {
    use super::*;

    const SLOT: Duration = Duration::from_secs(4);
    const TODAY: Duration = Duration::from_secs(1_800_000_000);
    const MS: Duration = Duration::from_millis(1);

    /// A poll whose own clock showed `TODAY` as it began.
    struct Rig {
        poll: TimePoll,
        began: Monotonic,
        now: Monotonic,
    }

    impl Rig {
        fn new(peers: u32) -> Self {
            let now = Monotonic(100 * SLOT);
            let mut poll = TimePoll::new(SLOT, now);
            poll.set_peers((0..peers).map(NodeId).collect());
            Rig { poll, began: now, now }
        }

        fn clock(&self) -> Duration {
            TODAY + self.now.since(self.began)
        }

        /// Peers answer at once, with a clock that is so many seconds ahead. Returns how many questions there were.
        fn run(&mut self, span: Duration, ahead_s: impl Fn(u32) -> Option<u64>) -> usize {
            let (mut questions, end) = (0, self.now + span);
            while self.poll.next_due() <= end {
                self.now = self.now.max(self.poll.next_due());
                for node in self.poll.take_due(self.now, self.clock(), 0.0) {
                    questions += 1;
                    if let Some(ahead) = ahead_s(node.0) {
                        self.poll.answered(
                            self.now,
                            node,
                            self.clock() + Duration::from_secs(ahead),
                            MS,
                            true,
                        );
                    }
                }
            }
            self.now = end;
            questions
        }

        fn peers_ahead_s(&self) -> PeersTime<u64> {
            self.poll.tally(self.now).at(self.now).map(|it| it.latest.saturating_sub(self.clock()).as_secs())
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
        rig.poll.answered(rig.now, NodeId(0), rig.clock(), 14_000 * MS, true);
        assert_eq!(rig.peers_ahead_s(), PeersTime::Told(14));
        rig.run(2 * SLOT, |_| Some(0));
        assert_eq!(rig.peers_ahead_s(), PeersTime::Told(0));
    }

    #[test]
    fn an_answer_that_was_held_up_does_not_bear_out_a_slow_clock() {
        let mut rig = Rig::new(1);
        rig.run(SLOT, |_| None);
        rig.poll.answered(rig.now, NodeId(0), rig.clock(), 14_000 * MS, true);
        assert_eq!(rig.peers_ahead_s(), PeersTime::Told(14));
    }

    #[test]
    fn answers_that_waited_out_our_own_pause_are_asked_for_again() {
        let mut rig = Rig::new(1);
        rig.run((TRIES - 1) * TRY_EVERY, |_| None);
        rig.now = rig.now + 14_000 * MS;
        rig.poll.answered(rig.now, NodeId(0), rig.clock(), 14_000 * MS, true);
        assert_eq!(rig.poll.take_due(rig.now, rig.clock(), 0.0), [NodeId(0)]);
        assert_eq!(rig.peers_ahead_s(), PeersTime::Asking);
    }

    #[test]
    fn packets_from_later_or_earlier_clocks_bring_a_new_round() {
        for (seems_ahead_s, questions) in [(-14.0, 3), (14.0, 3), (0.7, 0)] {
            let mut rig = Rig::new(3);
            rig.run(3 * SLOT, |_| Some(0));
            rig.now = rig.poll.next_due();
            assert_eq!(rig.poll.take_due(rig.now, rig.clock(), seems_ahead_s).len(), questions);
        }
    }

    /// After a round in which the first peers answer, with clocks that are so many milliseconds behind.
    fn answered_by(peers: u32, behind_ms: &[u32], round_trip: Duration) -> (Rig, PeersClocks) {
        let mut rig = Rig::new(peers);
        rig.run(SLOT, |_| None);
        for (node, behind) in (0..).zip(behind_ms) {
            rig.poll.answered(rig.now, NodeId(node), rig.clock() - *behind * MS, round_trip, false);
        }
        let clocks = rig.poll.clocks(rig.now).unwrap();
        (rig, clocks)
    }

    #[test]
    fn only_over_half_of_the_answers_call_our_clock_fast_and_they_are_asked_until_they_agree() {
        for (behind_ms, told) in [(&[9000, 0][..], 0), (&[9000, 9000], 9), (&[9000, 0, 7000], 7)] {
            let (mut rig, clocks) = answered_by(behind_ms.len() as u32, behind_ms, Duration::ZERO);
            assert_eq!((rig.clock() - clocks.earliest).as_secs(), told);
            rig.run(2 * SLOT, |_| None);
            assert_eq!(rig.run(2 * SLOT, |_| Some(0)) > 0, told > 0);
            assert!(rig.poll.clocks(rig.now).unwrap().earliest >= rig.clock());
        }
    }

    #[test]
    fn it_takes_half_of_the_peers_to_confirm_the_time() {
        use Backing::*;
        for (peers, answers, backing) in [
            (4, 1, Few),
            (3, 1, Few),
            (99, 15, Few),
            (1, 1, Weak),
            (2, 1, Weak),
            (4, 2, Firm),
            (99, 16, Firm),
        ] {
            assert_eq!(answered_by(peers, &vec![0; answers], MS).1.backing, backing, "{answers} of {peers}");
        }
    }

    #[test]
    fn fewer_confirm_it_only_if_one_of_them_is_confirmed_whoever_has_a_port() {
        for portless in [0..0, 1..4] {
            let (mut rig, _) = answered_by(4, &[0], MS);
            rig.poll.set_portless(portless.map(NodeId).collect());
            assert_eq!(rig.poll.clocks(rig.now).unwrap().backing, Backing::Few);
            rig.run(SLOT, |_| None);
            rig.run(UNANSWERED_PAUSE + TRY_EVERY, |node| (node == 0).then_some(0));
            assert_eq!(rig.poll.clocks(rig.now).unwrap().backing, Backing::Weak);
        }
    }

    #[test]
    fn a_few_unconfirmed_peers_do_not_outvote_a_confirmed_one() {
        for (peers, restored) in [(4, 1), (9, 3)] {
            let (mut rig, _) = answered_by(peers, &vec![0; restored], Duration::ZERO);
            for truth in [rig.clock() + SLOT, rig.clock() - SLOT] {
                rig.poll.answered(rig.now, NodeId(peers - 1), truth, Duration::ZERO, true);
                let clocks = rig.poll.clocks(rig.now).unwrap();
                assert!((clocks.earliest..=clocks.latest).contains(&truth), "{restored} of {peers}");
            }
        }
    }

    #[test]
    fn our_clock_is_confirmed_only_by_a_confirmed_time_that_agrees_with_it() {
        let (now, told) = (TODAY + SLOT, |answers: &[u32]| PeersTime::Told(answered_by(4, answers, MS).1));
        let was_alone = |clock| or_as_when_alone(PeersTime::Silent, now, clock);
        for clock in [now - SLOT, now, now + SLOT] {
            for enough in [told(&[0, 0]), weigh(PeersTime::Silent, Some(now), clock), was_alone(clock)] {
                assert_eq!(bears_out(enough, clock), clock == now, "{enough:?}");
            }
        }
        assert!(![PeersTime::Asking, PeersTime::Silent, told(&[0])].iter().any(|it| bears_out(*it, now)));
    }

    #[test]
    fn a_node_that_was_alone_goes_by_its_own_clock_until_one_of_two_has_answered() {
        let (now, peer) = (TODAY + SLOT, PeersTime::Told(answered_by(2, &[9000], MS).1));
        assert_eq!(or_as_when_alone(PeersTime::Silent, TODAY, now).told().unwrap().earliest, now);
        assert_eq!(or_as_when_alone(peer, now, now), peer);
        assert_eq!(or_as_when_alone(PeersTime::Alone, now, TODAY), PeersTime::Alone);
    }

    #[test]
    fn peers_with_no_inbound_port_are_asked_last_and_are_not_needed() {
        let mut rig = Rig::new(500);
        rig.poll.set_portless((2..500).map(NodeId).collect());
        assert_eq!(
            rig.run(10 * SLOT, |node| (node < 2).then_some(0)),
            SAMPLE + (TRIES as usize - 1) * (SAMPLE - 2)
        );
        assert_eq!(rig.poll.clocks(rig.now).unwrap().backing, Backing::Firm);
    }

    #[test]
    fn a_lone_nodes_note_does_not_hold_back_a_clock_that_has_been_put_forward() {
        assert_eq!(weigh(PeersTime::Alone, Some(TODAY), TODAY + SLOT).told().unwrap().earliest, TODAY + SLOT);
    }

    #[test]
    fn an_answer_that_was_long_on_its_way_back_does_not_put_the_latest_time_back() {
        let (rig, clocks) = answered_by(1, &[450], 450 * MS);
        assert_eq!(clocks.latest, rig.clock());
    }

    #[test]
    fn a_word_from_earlier_in_this_boot_yields_only_to_enough_peers() {
        let slow =
            |peers, answers| PeersTime::Told(answered_by(peers, &vec![9000; answers], Duration::ZERO).1);
        let (now, then) = (TODAY + SLOT, TODAY + SLOT - 9000 * MS);
        let latest = |told, clock| weigh(told, Some(now), clock).told().map(|it| it.latest);
        assert_eq!(latest(PeersTime::Alone, then), Some(now));
        assert_eq!(latest(slow(4, 1), then), Some(now));
        assert_eq!(latest(slow(1, 1), now), Some(now));
        assert_eq!(latest(slow(1, 1), then), Some(then), "the only peer cannot take back a wrong word");
        assert_eq!(latest(slow(2, 2), now), Some(then));
    }
}
