use std::collections::BTreeSet;

use super::*;
use crate::column::egress::Forwards;
use crate::column::policy::{NEVER, WITNESSES};
use crate::column::source::{Carrier, Repeats};

/// A node with one vote, whose home is row 3. That row's mergers are 3 and 13.
struct Sender {
    scene: Scene,
    io: Io<Sum>,
    carrier: Carrier,
    own: Own,
    repeats: Repeats,
    forwards: Forwards,
}

impl Sender {
    fn new(wave: Option<Time>, is_own: bool) -> Self {
        let ((scene, io), mut carrier, mut own) = (scene(23), Carrier::default(), Own::default());
        carrier.carry(message(seats(52..53)), 3, wave, is_own, &mut own);
        Sender { scene, io, carrier, own, repeats: Repeats::default(), forwards: Forwards::default() }
    }

    /// Who is sent the vote at this time. They acknowledge it if they `answer`.
    fn step(&mut self, now: Time, answer: bool) -> Vec<u32> {
        self.io.now = now;
        self.io.peers.advance(now);
        if self.io.peers.take_news() {
            self.carrier.reconsider();
        }
        self.carrier.tend(&mut self.own, &mut self.forwards, &mut self.repeats, &self.scene, &mut self.io);
        let to: Vec<_> = sent(&mut self.io).into_iter().map(|(node, _)| node).collect();
        for node in to.iter().copied().map(NodeId).filter(|_| answer) {
            self.io.peers.acked(node, stamp(now), now + TRIP);
            self.carrier.acknowledged(node, Seat(52));
        }
        to
    }

    /// All who are sent it in this span of milliseconds, in order.
    fn run(&mut self, millis: Range<u64>, answer: bool) -> Vec<u32> {
        millis.step_by(10).flat_map(|now| self.step(at(now), answer)).collect()
    }
}

#[test]
fn an_original_that_is_acknowledged_and_shown_is_sent_once() {
    let mut source = Sender::new(None, true);
    assert_eq!(source.run(500..1300, true), [3, 13]);
    source.carrier.shown(&seats(0..SEATS), &mut source.own);
    assert!(source.run(1300..4000, true).is_empty());
    assert_eq!(source.carrier.next_due(), NEVER);
}

#[test]
fn silent_mergers_are_tried_again_and_replaced_before_one_third_slot() {
    let to = Sender::new(None, true).run(500..1300, false);
    assert!(to.iter().filter(|node| **node == 3).count() > 1 && to.contains(&4));
}

#[test]
fn an_original_that_no_sum_shows_reaches_its_witnesses_by_the_deadline_and_then_rests() {
    let mut source = Sender::new(None, true);
    let to = BTreeSet::from_iter(source.run(500..2600, true));
    assert!(source.scene.place.gatherers(3, 0).take(WITNESSES).all(|node| to.contains(&node.0)));
    source.run(2600..4000, true);
    assert_eq!(source.carrier.next_due(), NEVER);
}

#[test]
fn anothers_original_goes_to_fewer_than_our_own() {
    let reach = |is_own| BTreeSet::from_iter(Sender::new(None, is_own).run(500..4000, true)).len();
    assert!(reach(false) < reach(true));
}

#[test]
fn doubt_sends_an_original_further_although_a_sum_has_shown_it() {
    let mut source = Sender::new(None, true);
    source.step(at(500), true);
    source.carrier.shown(&seats(0..SEATS), &mut source.own);
    source.carrier.doubt(false, WITNESSES);
    assert!(source.step(at(1600), true).starts_with(&[4, 14]));
}

#[test]
fn under_attack_it_goes_to_all_witnesses_at_once() {
    let mut source = Sender::new(None, true);
    source.scene.is_forearmed = true;
    assert_eq!(source.step(at(500), true).len(), WITNESSES);
}

#[test]
fn a_late_vote_is_kept_from_peers_until_its_wave() {
    let mut source = Sender::new(Some(at(3000)), true);
    assert!(source.run(2000..3000, true).is_empty() && source.own.held_back.len() == 1);
    assert!(source.step(at(3000), true) == [3, 13, 4, 14] && source.own.held_back.is_empty());
}

#[test]
fn only_a_gatherer_can_acknowledge_and_a_vote_is_confirmed_once() {
    let mut source = Sender::new(None, true);
    source.step(at(500), false);
    let carrier = &mut source.carrier;
    assert_eq!([3, 50].map(|by| carrier.acknowledged(NodeId(by), Seat(52))), [Some(seats(52..53)), None]);
    assert_eq!(
        [0..9, 0..99, 0..99].map(|run| source.own.confirmed(&seats(run))),
        [None, Some(seats(52..53)), None]
    );
}

#[test]
fn after_a_fault_an_overdue_original_goes_to_a_merger_that_has_answered() {
    let mut source = Sender::new(None, true);
    source.scene.times.mend(true);
    source.run(500..1300, true);
    assert!(!source.carrier.add_helper(NodeId(1), &source.own), "its mergers may yet show it");
    let overdue = source.scene.times.first_round;
    assert!(source.step(overdue, true).contains(&1));
    assert!(source.carrier.add_helper(NodeId(2), &source.own));
    assert_eq!(source.step(overdue, true), [2]);
}
