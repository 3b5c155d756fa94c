//! Rules 10 and 11: a censor's padding keeps every node in doubt, and that must not make each deal with everyone.

use super::super::duty::Duty;
use super::scripted::Size::Short;
use super::scripted::{Node, request};
use super::*;

/// The nth gatherer of a short column. The first six are its mergers.
fn gatherer(nth: usize) -> u32 {
    Node::new(Short, 0).scene().place.gatherers(0, 0).nth(nth).unwrap().0
}

#[test]
fn a_follower_asks_outside_the_column_unless_many_committees_are_in_doubt() {
    let asks_outside = |committees, is_widespread| {
        let ((scene, mut io), mut duty) = (scene_of(23, |_| None, committees), Duty::new(0, false));
        duty.walk.admit(answer_from(3, 0..150), SEATS.into(), at(1400));
        (1700..2600).step_by(200).any(|millis| {
            io.now = at(millis);
            duty.walk.doubt(Some(peer(50)));
            duty.walk.saw(peer(50), 160, 150);
            duty.round(&[], is_widespread, &scene, &mut io);
            sent_wants(&mut io).iter().any(|(to, _)| *to == 50)
        })
    };
    assert!(asks_outside(64, false) && asks_outside(4, true) && !asks_outside(64, true));
}

#[test]
fn only_a_spare_that_makes_up_for_a_short_column_has_its_total_cut_for_an_asker() {
    let seeks_cuts = |me| {
        let mut node = Node::without(Short, me, []).with_total();
        node.run_until(2000);
        node.hear(gatherer(20), [request(WantKind::Fine, seats(64..72))]);
        node.run_for(100);
        !node.asked(WantKind::Only).is_empty()
    };
    assert!(seeks_cuts(gatherer(7)) && !seeks_cuts(gatherer(8)));
}

#[test]
fn doubt_sends_an_original_to_no_spare_before_the_deadline_if_the_column_has_six_mergers() {
    let mut node = Node::without(Short, gatherer(20), []);
    node.submit(64);
    let mut node = node.with_total();
    node.peers_hold = Some(Short.seats());
    node.run_until(2660);
    assert!(node.given(64).into_iter().eq([0, 2, 3, 5]));
}
