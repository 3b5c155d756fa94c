//! Whom a node asks the time, and what it makes of the answers.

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
                        Some(true),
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
    rig.poll.answered(rig.now, NodeId(0), rig.clock(), 14_000 * MS, Some(true));
    assert_eq!(rig.peers_ahead_s(), PeersTime::Told(14));
    rig.run(2 * SLOT, |_| Some(0));
    assert_eq!(rig.peers_ahead_s(), PeersTime::Told(0));
}

#[test]
fn an_answer_that_was_held_up_does_not_bear_out_a_slow_clock() {
    let mut rig = Rig::new(1);
    rig.run(SLOT, |_| None);
    rig.poll.answered(rig.now, NodeId(0), rig.clock(), 14_000 * MS, Some(true));
    assert_eq!(rig.peers_ahead_s(), PeersTime::Told(14));
}

#[test]
fn answers_that_waited_out_our_own_pause_are_asked_for_again() {
    let mut rig = Rig::new(1);
    rig.run((TRIES - 1) * TRY_EVERY, |_| None);
    rig.now = rig.now + 14_000 * MS;
    rig.poll.answered(rig.now, NodeId(0), rig.clock(), 14_000 * MS, Some(true));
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
        rig.poll.answered(rig.now, NodeId(node), rig.clock() - *behind * MS, round_trip, Some(false));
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
    for (peers, answers, backing) in
        [(4, 1, Few), (3, 1, Few), (99, 15, Few), (1, 1, Weak), (2, 1, Weak), (4, 2, Firm), (99, 16, Firm)]
    {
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

/// After so many unconfirmed peers have agreed with our clock, and one more has said that it is a slot later or earlier.
fn contradicted(peers: u32, agreeing: usize, is_confirmed: Option<bool>) -> [(bool, Backing); 2] {
    let (mut rig, _) = answered_by(peers, &vec![0; agreeing], Duration::ZERO);
    [rig.clock() + SLOT, rig.clock() - SLOT].map(|time| {
        rig.poll.answered(rig.now, NodeId(peers - 1), time, Duration::ZERO, is_confirmed);
        let clocks = rig.poll.clocks(rig.now).unwrap();
        ((clocks.earliest..=clocks.latest).contains(&time), clocks.backing)
    })
}

#[test]
fn a_confirmed_peer_breaks_a_tie_and_neither_outvotes_others_nor_confirms_their_time() {
    assert_eq!(contradicted(4, 1, Some(true)), [(true, Backing::Firm); 2]);
    assert_eq!(contradicted(5, 2, Some(true)), [(false, Backing::Few); 2]);
    assert_eq!(contradicted(9, 3, Some(true)), [(false, Backing::Few); 2]);
    assert_eq!(contradicted(4, 1, None), [(false, Backing::Few); 2], "an older node has broken the tie");
}

#[test]
fn an_answer_that_disagrees_neither_makes_up_half_of_the_peers_nor_spoils_it() {
    for (peers, half) in [(3, 2), (4, 2), (5, 3), (6, 3)] {
        assert_eq!(contradicted(peers, half - 1, Some(false)), [(false, Backing::Few); 2], "{peers}");
        assert_eq!(contradicted(peers, half, Some(false)), [(false, Backing::Firm); 2], "{peers}");
    }
    for behind_ms in [&[0, 9000][..], &[0, 0, 9000, 9000], &[0, 0, 5000, 9000]] {
        assert_eq!(answered_by(behind_ms.len() as u32, behind_ms, MS).1.backing, Backing::Firm);
    }
}

#[test]
fn an_answer_that_disagrees_does_not_make_restored_peers_most_of_the_roster() {
    let (rig, _) = answered_by(6, &[9000, 9000, 9000, 0], MS);
    assert!(rig.poll.tally(rig.now).0.told().unwrap().may_all_be_restored);
}

#[test]
fn a_tie_confirms_no_clock() {
    let (rig, clocks) = answered_by(4, &[0, 9000], MS);
    assert!(!bears_out(PeersTime::Told(clocks), rig.clock()));
}

#[test]
fn unconfirmed_peers_outweigh_our_clock_and_an_earlier_word_only_if_they_are_most_of_the_roster() {
    for (slow, is_still_confirmed) in [(2, true), (3, false)] {
        let (mut poll, now) = (answered_by(4, &vec![0; slow], MS).0.poll, steady_time());
        let noted = BootTime::if_it_is(TODAY);
        (0..slow as u32)
            .for_each(|node| poll.answered(now, NodeId(node), TODAY - 99 * SLOT, MS, Some(false)));
        let clock = noted.now();
        assert_eq!(bears_out(poll.tally(now).with_note(Some(noted), clock), clock), is_still_confirmed);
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
    let slow = |peers, answers| PeersTime::Told(answered_by(peers, &vec![9000; answers], Duration::ZERO).1);
    let (now, then) = (TODAY + SLOT, TODAY + SLOT - 9000 * MS);
    let latest = |told, clock| weigh(told, Some(now), clock).told().map(|it| it.latest);
    assert_eq!(latest(PeersTime::Alone, then), Some(now));
    assert_eq!(latest(slow(4, 1), then), Some(now));
    assert_eq!(latest(slow(1, 1), now), Some(now));
    assert_eq!(latest(slow(1, 1), then), Some(then), "the only peer cannot take back a wrong word");
    assert_eq!(latest(slow(2, 2), now), Some(then));
}

#[test]
fn old_answers_are_renewed_while_no_beacon_node_tells_the_time() {
    let mut rig = Rig::new(3);
    assert_eq!(rig.run(10 * RENEW_AFTER, |_| Some(0)), 3);
    rig.poll.renews = true;
    assert_eq!(rig.run(3 * RENEW_AFTER, |_| Some(0)), 9);
}
