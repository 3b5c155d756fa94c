use super::scripted::Size::Large;
use super::scripted::{FOLLOWER, MERGER, Node};
use super::*;
use crate::column::policy::SKEW;
use crate::column::watch::Clock;

/// Our lead in milliseconds, once we have probed at `start` peers whose clocks are behind ours by these.
fn lead(start: u64, behind: impl IntoIterator<Item = i64>) -> i64 {
    let mut clock = Clock::default();
    for (peer, behind) in (0..).map(NodeId).zip(behind) {
        let answered_at = at((start + 20).saturating_add_signed(-behind));
        clock.compare(peer, stamp(at(start)), stamp(answered_at), at(start + 40));
    }
    clock.lead() / 1000
}

#[test]
fn the_lead_is_over_most_peers_and_leaves_out_the_way_there() {
    assert_eq!([100, -100, 0].map(|behind| lead(5000, [behind; 20])), [100, -100, 0]);
}

#[test]
fn stamps_that_wrap_around_change_nothing() {
    assert!((65_400..65_700).all(|start| lead(start, [100; 20]) == 100));
}

#[test]
fn one_peer_alone_or_a_fifth_who_lie_move_nothing() {
    assert_eq!(lead(5000, [200]), 0);
    assert_eq!(lead(5000, (0..100).map(|nth| if nth % 5 == 0 { 3000 } else { 0 })), 0);
}

#[test]
fn even_all_peers_move_it_no_further_than_the_promises_allow() {
    let most = SKEW.as_millis() as i64;
    assert_eq!([3000, -3000].map(|behind| lead(5000, [behind; 20])), [most, -most]);
}

#[test]
fn a_clock_that_is_set_between_slots_is_noticed_from_a_few_peers() {
    let mut clock = Clock::default();
    for (behind, peers) in [(0, 32), (70, 7)] {
        clock.begin_anew();
        NodeId::all(peers)
            .for_each(|peer| clock.compare(peer, stamp(at(5000)), stamp(at(5020 - behind)), at(5040)));
    }
    assert_eq!(clock.lead(), 70_000);
}

#[test]
fn a_peer_that_answers_often_has_one_say() {
    let mut clock = Clock::default();
    for (peer, behind) in (0..5).map(|peer| (peer, 0)).chain([(9, 200); 32]) {
        clock.compare(NodeId(peer), stamp(at(5000)), stamp(at(5020 - behind)), at(5040));
    }
    assert_eq!(clock.lead(), 0);
}

#[test]
fn an_owed_vote_leaves_at_once_although_our_clock_was_put_forward_in_its_slot() {
    let mut node = Node::new(Large, FOLLOWER);
    node.peers_are_behind = Some(0);
    node.run_until(600);
    node.peers_are_behind = Some(100);
    node.run_until(1420);
    node.submit(200);
    node.run_for(30);
    assert!(node.given(200).contains(&MERGER));
}

#[test]
fn three_peers_move_it_once_each_has_answered_twice() {
    let mut clock = Clock::default();
    for _ in 0..2 {
        clock.begin_anew();
        NodeId::all(3).for_each(|peer| clock.compare(peer, stamp(at(5000)), stamp(at(4950)), at(5040)));
    }
    assert_eq!(clock.lead(), 70_000);
}

#[test]
fn a_guest_does_not_take_the_wait_for_a_cookie_for_a_difference_of_clocks() {
    for behind in [0, 100] {
        let mut guest = Node::new(Large, 999);
        let third = guest.times().third;
        (guest.called, guest.peers_are_behind) = (Some([].into()), Some(behind));
        for millis in (1200..2600).step_by(100) {
            guest.run_until(millis);
            let lead = (guest.times().third.0 as i64 - third.0 as i64) / 1000;
            assert_eq!(lead, i64::from(behind), "at {millis} ms");
        }
    }
}
