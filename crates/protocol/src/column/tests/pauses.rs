//! Votes that a pause, or a late head, has held up.

use super::scripted::Size::Small;
use super::scripted::{FOLLOWER, MERGER, Node, sum};
use super::*;
use crate::column::Column;
use crate::wire::Delivery;
use crate::{Input, Origin, Output, Strategy as _};

#[test]
#[should_panic(expected = "an honest twin is shunned")]
fn known_issue_1314_a_twin_is_not_blamed_for_votes_that_it_had_no_time_to_pass_on() {
    const TWIN: u32 = 7;
    let is_shunned = |cast_at| {
        let mut node = Node::without(Small, MERGER, []);
        node.run_until(1400);
        node.hear(TWIN, [sum(192..200, Delivery::Wave)]);
        node.run_until(cast_at);
        (200..256).for_each(|seat| node.hear(FOLLOWER, [sum(seat..seat + 1, Delivery::Urgent)]));
        node.run_until(2700);
        assert_eq!(node.counted().len(), 64);
        node.shuns(TWIN)
    };
    assert!(is_shunned(1500));
    assert!(!is_shunned(2550), "an honest twin is shunned");
}

#[test]
fn a_node_that_wakes_after_one_third_slot_sends_its_votes_as_late() {
    let is_late = |woken_at| {
        let (view, mut core) = (scene(23).0.view, Column::new(Role::Member(NodeId(23)), 25.0, 1));
        let now = at(woken_at);
        core.handle(now, Input::Slot(view));
        core.slots.get_mut(&Slot(0)).unwrap().view_mut().0.is_after_gap = false;
        core.handle(now, Input::Value(Value::new(AttestationData::default())));
        let origin = Origin::Signer { asked_at: at(500), point: Sum::of(&seats(50..51)) };
        core.handle(now, Input::Submit(0, message(seats(50..51)), origin));
        let frames = std::iter::from_fn(|| core.poll(now))
            .filter_map(|it| if let Output::Send(_, frame) = it { Frame::decode(&frame).ok() } else { None });
        frames.flat_map(|it| it.items).find_map(|it| match it {
            Item::Votes(.., delivery) => Some(delivery.is_late()),
            _ => None,
        })
    };
    // At the second of these times its clock may be ahead.
    assert_eq!([1200, 1550, 1600].map(is_late), [Some(false), Some(false), Some(true)]);
}

#[test]
fn a_node_with_no_value_asks_for_nothing_until_it_has_one() {
    let mut node = Node::without_value(Small, FOLLOWER);
    node.run_until(1400);
    node.hear(node.supplier(), [sum(0..256, Delivery::Answer)]);
    node.peers_hold = Some(256);
    node.run_until(2000);
    assert_eq!(node.who_got(|it| matches!(it, Item::Want(_))), [0; 0]);
    node.tell(Input::Value(Value::new(AttestationData::default())));
    node.run_until(2100);
    assert_eq!(node.counted().len(), 256);
}
