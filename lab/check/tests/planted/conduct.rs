//! The ceiling on a slot's work, and readiness.

use sealcast_check::Clause::*;
use sealcast_check::record::*;

use crate::story::{SLOT, Story, at};

/// Node 1 has spent 1,000 bytes, a frame and a check already. Its ceiling is 10,000, 10 and 20.
fn spending(bytes: u64, frames: u64, checks: u64) -> Story {
    let mut story = Story::healthy();
    let [bytes_sent, frames_sent, signatures_checked] = [bytes, frames, checks].map(Some);
    let cost = Cost { slot: SLOT, bytes_sent, frames_sent, signatures_checked, ..Cost::default() };
    story.add(1, 3_000, Entry::Cost(Box::new(cost)));
    story
}

#[test]
fn one_byte_frame_or_check_over_the_ceiling_is_caught() {
    spending(9_000, 9, 19).passes();
    for story in [spending(9_001, 9, 19), spending(9_000, 10, 19), spending(9_000, 9, 20)] {
        story.breaks(&[UnderCeiling]);
    }
}

#[test]
fn the_ceiling_holds_in_the_warm_up_and_under_attack_but_not_for_the_attacker() {
    let mut story = spending(0, 10, 0);
    (story.run.warmup_slots, story.run.slots) = (1, 0);
    story.breaks(&[UnderCeiling, SomethingOwed]);
    for (attacker, broken) in [(2, &[UnderCeiling][..]), (1, &[])] {
        let mut story = spending(0, 10, 0);
        story.attacker(attacker);
        story.run.attacks[0].from = at(2_900);
        story.breaks(broken);
    }
}

#[test]
fn each_life_has_a_ceiling_of_its_own() {
    for (down, frames, is_over) in
        [(2_500..2_600, 19, false), (2_500..2_600, 20, true), (-500..100, 10, true)]
    {
        let mut story = spending(0, frames, 0);
        story.fault(FaultKind::Crash, &[1], down);
        assert_eq!(story.judge().broken().contains(&UnderCeiling), is_over);
    }
}

#[test]
fn one_byte_of_memory_over_the_ceiling_is_caught_however_many_lives_the_node_has() {
    for (own_memory_bytes, broken) in
        [(Some(5_000), &[][..]), (Some(5_001), &[UnderMemoryCeiling]), (None, &[Complete])]
    {
        let mut story = Story::healthy();
        story.run.nodes[1].memory_ceiling = Some(5_000);
        story.fault(FaultKind::Crash, &[1], 2_500..2_600);
        for _ in 0..2 {
            story.add(
                1,
                3_000,
                Entry::Cost(Box::new(Cost { slot: SLOT, own_memory_bytes, ..Cost::default() })),
            );
        }
        story.breaks(broken);
    }
}

#[test]
fn the_report_says_how_much_of_each_ceiling_was_used() {
    let used = serde_json::json!({"bytes_sent": 0.8, "frames_sent": 0.3, "signatures_checked": 0.05});
    assert_eq!(spending(7_000, 2, 0).passes()["ceiling_used"], used);
}

#[test]
fn a_restarted_node_that_says_it_is_ready_before_it_has_caught_up_is_caught() {
    // All others hold every vote from 920 ms on, and it does again from 2,500.
    for (born, ready, broken) in [
        (2_200, 2_500, &[][..]),
        (2_200, 2_499, &[ReadyWhenCaughtUp]),
        (850, 1_919, &[]),
        (850, 1_920, &[ReadyWhenCaughtUp]),
    ] {
        let mut story = Story::following();
        story.falls_silent(1, 840);
        story.fault(FaultKind::Crash, &[1], 840..born);
        story.follows(3, 1, 2_500, &story.merge(0..23));
        story.add(1, ready, Entry::Ready);
        story.breaks(broken);
    }
}
