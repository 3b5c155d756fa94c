use std::collections::BTreeSet;

use super::*;

/// Node 23, which merges nothing, once it has asked a supplier to follow.
struct Follower {
    scene: Scene,
    io: Io<Sum>,
    duty: Lone,
    supplier: u32,
}

impl Follower {
    fn new() -> Self {
        let (scene, io) = scene(23);
        let mut follower = Follower { scene, io, duty: Lone::new(false), supplier: 0 };
        follower.follow();
        follower.io.now = at(1400);
        follower
    }

    fn with_total() -> Self {
        let mut follower = Follower::new();
        assert_eq!(follower.hear(follower.supplier, 0..150), [seats(0..150)]);
        follower.duty.tally.pool = pool_of([0..100, 100..150]);
        follower
    }

    fn follow(&mut self) {
        self.duty.follow(&self.scene, &mut self.io);
        let [(supplier, Want { kind: WantKind::Follow, .. })] =
            asked(&mut self.duty, &self.scene, &mut self.io)[..]
        else {
            panic!("one merger is followed");
        };
        self.supplier = supplier;
    }

    /// What may be checked once this answer has come.
    fn hear(&mut self, from: u32, run: Range<u16>) -> Vec<Seats> {
        seats_of(self.duty.admit(answer_from(from, run), SEATS.into(), self.io.now))
    }

    /// Who is asked in a round.
    fn round(&mut self) -> Vec<u32> {
        round(&mut self.duty, false, &self.scene, &mut self.io).into_iter().map(|(to, _)| to).collect()
    }

    /// Doubts, and returns the one merger that this has asked.
    fn step(&mut self) -> u32 {
        self.duty.lacking.doubt.dissenters = vec![(peer(50), 0)];
        self.duty.lacking.doubt.is_raised = true;
        // The peer that differs may be asked too, once two mergers have been and the column has run dry.
        let is_early = self.duty.lacking.walk.steps < 2
            || self.io.now < self.scene.times.dry_at(self.duty.tally.grew_at);
        let asked = Vec::from_iter(self.round().into_iter().filter(|node| *node != 50 || is_early));
        let [node] = asked[..] else { panic!("near mergers take turns") };
        node
    }

    fn wait_until(&mut self, now: Time) -> Vec<Seats> {
        self.io.now = now;
        seats_of(self.duty.following.end_turn(now, self.duty.lacking.walk.steps, &self.scene.times))
    }
}

#[test]
fn a_node_follows_a_merger_of_its_row_and_the_twin_if_that_is_silent() {
    let mut follower = Follower::new();
    let first = follower.supplier;
    follower.duty.follow(&follower.scene, &mut follower.io);
    assert!(asked(&mut follower.duty, &follower.scene, &mut follower.io).is_empty());
    silence([first], &mut follower.io);

    follower.follow();
    assert_eq!(BTreeSet::from([first, follower.supplier]), [3, 13].into());
}

#[test]
fn without_a_total_it_asks_its_supplier_again_and_another_too() {
    let mut follower = Follower::new();
    let asked = follower.round();
    assert!(asked.len() > 1 && asked.contains(&follower.supplier));
}

#[test]
fn with_a_total_and_no_doubt_it_asks_nobody() {
    assert!(Follower::with_total().round().is_empty());
}

#[test]
fn a_thin_total_gives_way_to_a_full_one_and_is_tried_at_the_last_call() {
    let mut follower = Follower::new();
    assert!(follower.hear(3, 0..20).is_empty() && !follower.duty.following.has_total());
    assert_eq!(follower.hear(13, 10..160), [seats(10..160)]);
    assert_eq!(follower.duty.following.next_due(&follower.scene.times), follower.scene.times.last_call);
    assert_eq!(follower.wait_until(follower.scene.times.last_call), [seats(0..20)]);
}

#[test]
fn a_thin_total_is_counted_in_time_if_nobody_has_more() {
    let mut follower = Follower::new();
    follower.hear(3, 0..20);
    assert_eq!(follower.wait_until(follower.scene.times.last_call), [seats(0..20)]);
    assert!(follower.duty.following.has_total());
}

#[test]
fn while_one_merger_has_its_turn_no_other_sum_is_counted() {
    let mut follower = Follower::with_total();
    let asked = follower.step();
    assert_eq!(follower.hear(follower.supplier, 150..153), []);
    assert_eq!(follower.hear(asked, 152..160), [seats(152..160)]);
    assert_eq!(
        follower.wait_until(follower.duty.following.next_due(&follower.scene.times)),
        [seats(150..153)]
    );
}

#[test]
fn a_merger_that_never_answers_holds_nothing_up_past_the_deadline() {
    let mut follower = Follower::with_total();
    follower.io.now = follower.scene.times.deadline - TRIP;
    follower.step();
    assert_eq!(follower.hear(follower.supplier, 150..153), [seats(150..153)]);
}

#[test]
fn lasting_doubt_walks_through_the_whole_column() {
    let mut follower = Follower::with_total();
    let mut asked = BTreeSet::from([follower.supplier]);
    for _ in 1..20 {
        assert!(asked.insert(follower.step()));
        follower.wait_until(follower.io.now + follower.io.peers.patience(0));
    }
    assert!(asked.into_iter().eq(0..20));
}

#[test]
fn a_supplier_whose_sum_crosses_ours_is_told_what_we_hold() {
    let mut follower = Follower::with_total();
    follower.duty.following.crossed(Source::Peer(peer(7)), false, &follower.scene.times, at(1400));
    assert!(!follower.duty.repair().is_in_doubt());
    let supplier = Source::Peer(peer(follower.supplier));
    let at_once =
        [(); 2].map(|()| follower.duty.following.crossed(supplier, false, &follower.scene.times, at(1400)));
    assert_eq!(at_once, [true, false], "the second time it waits for the next round");
    assert_eq!(follower.round(), [follower.supplier]);
}

#[test]
fn with_many_committees_a_far_step_asks_only_two_mergers() {
    let asked = |committees| {
        // Our row has a region to itself, and the other is far.
        let (mut scene, mut io) = scene_of(7, |node| Some(if node.0 < 8 { "a" } else { "b" }), committees);
        io.peers.probed(NodeId(50), 1, at(0));
        io.peers.acked(NodeId(50), stamp(at(0)), at(200));
        scene.measure(&io);
        let mut follower = Follower { scene, io, duty: Lone::new(false), supplier: 0 };
        follower.follow();
        follower.hear(follower.supplier, 0..150);
        follower.duty.tally.pool = pool_of([0..100, 100..150]);
        follower.step();
        follower.wait_until(at(1600));
        follower.duty.lacking.doubt.is_raised = true;
        follower.round().len()
    };
    assert!(asked(64) == 2 && asked(4) > 4);
}

/// A follower of a committee of 6,250, of which it holds so many.
fn large_duty(held: u16) -> (Scene, Lone) {
    let mut duty = Lone::new(false);
    duty.tally.pool = pool_of([0..3000, 3000..held]);
    (scene_with_seats(23, |_| None, 1, 6250).0, duty)
}

#[test]
fn no_doses_put_repair_off_until_it_is_too_late() {
    for (is_mending, rounds_left) in [(false, 4), (true, 3)] {
        let Follower { mut scene, mut duty, .. } = Follower::with_total();
        (scene.times.is_mending, duty.tally.pool) = (is_mending, pool_of([0..100, 100..150]));
        (1600..2600).step_by(50).for_each(|now| duty.poured(40, &scene, at(now)));
        assert!(at(1800) < duty.following.pouring_until());
        assert!(duty.following.pouring_until() + rounds_left * scene.times.round() <= scene.times.deadline);
    }
    let (scene, mut duty) = large_duty(5000);
    (1600..2600).step_by(50).for_each(|now| duty.poured(1000, &scene, at(now)));
    assert!(scene.times.last_call < duty.following.pouring_until());
    assert!(duty.following.pouring_until() + 4 * scene.times.round() <= scene.times.deadline);
}

#[test]
fn stragglers_put_nothing_off() {
    let Follower { scene, mut duty, .. } = Follower::with_total();
    duty.tally.pool = pool_of([0..100, 100..150]);
    duty.poured(10, &scene, at(1700));
    assert_eq!(duty.following.pouring_until(), Time(0));
    let (scene, mut duty) = large_duty(6000);
    duty.poured(100, &scene, at(1700));
    assert_eq!(duty.following.pouring_until(), Time(0));
}

#[test]
fn of_several_thin_totals_the_fullest_is_counted_and_not_the_last() {
    let mut follower = Follower::new();
    assert_eq!(follower.hear(follower.supplier, 0..80), []);
    follower.duty.lacking.walk.steps = 2;
    assert_eq!(follower.hear(4, 70..90), [seats(0..80)]);
}
