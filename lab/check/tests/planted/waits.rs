//! `wait_ms`, in stories whose waits can be counted by hand.

use sealcast_check::record::*;
use sealcast_check::{SUMMARIES_MIB, judge_dirs};
use serde_json::{Value, json};

use crate::records::summaries_within;
use crate::story::{BUILDER, Story};

fn waits(story: Story) -> Value {
    let report = story.judge().to_json();
    assert_eq!(report["wait_ms"], report["by_slot"][0]["wait_ms"]);
    report["wait_ms"].clone()
}

/// Validator 23 is asked at this time, and all other nodes count its vote 400 ms later.
fn with_a_late_vote(asked: i64) -> Story {
    let mut story = Story::healthy();
    let vote = story.last_validator_votes(asked);
    story.accepts(5, asked + 10, Source::Signer, &vote);
    (0..=BUILDER).filter(|node| *node != 5).for_each(|node| story.pass(5, node, asked + 400, &vote));
    story
}

#[test]
fn each_node_waits_for_each_vote_that_is_asked_for_by_three_quarters_slot() {
    // Of 7 x 23 waits, 23 take 10 ms, 15 take 30, 43 take 60, 23 take 100 and 57 take 120.
    assert_eq!(waits(Story::healthy()), json!({"p50": 60.0, "p99": 120.0, "samples": 161, "never": 0}));
    assert_eq!(
        waits(with_a_late_vote(2_250)),
        json!({"p50": 100.0, "p99": 400.0, "samples": 168, "never": 0})
    );
    assert_eq!(waits(with_a_late_vote(2_251))["samples"], 161);
}

#[test]
fn a_vote_that_never_comes_is_waited_for_for_ever_even_if_it_was_never_signed() {
    let mut story = Story::healthy();
    story.last_validator_votes(1_500);
    story.records.pop();
    assert_eq!(waits(story), json!({"p50": 100.0, "p99": null, "samples": 168, "never": 7}));
}

#[test]
fn a_wait_begins_when_the_signers_own_clock_shows_the_time() {
    for (ms, p99) in [(100, 500.0), (-100, 300.0)] {
        let mut story = with_a_late_vote(1_500);
        story.fault(FaultKind::ClockSkew { ms }, &[5], 1_200..3_000);
        assert_eq!(waits(story)["p99"], p99);
    }
}

#[test]
fn only_honest_nodes_wait_and_only_for_signers_that_are_connected_to_them() {
    let mut split = Story::healthy();
    split.fault(FaultKind::Partition { others: None, one_way: false }, &[3, 4, 5], 950..3_000);
    assert_eq!(waits(split)["samples"], 4 * 12 + 3 * 11);
    let [mut attacked, mut crashed] = [(); 2].map(|()| Story::healthy());
    attacked.attacker(1);
    crashed.fault(FaultKind::Crash, &[1], 2_900..9_000);
    [attacked, crashed].into_iter().for_each(|story| assert_eq!(waits(story)["samples"], 6 * 19));
}

#[test]
fn hosts_summaries_give_the_same_waits_or_say_that_theirs_are_bounds() {
    let from_summaries = |all_mib| {
        let mut story = with_a_late_vote(1_500);
        story.fault(FaultKind::ClockSkew { ms: 7 }, &[5], 1_200..3_000);
        story.run.transport = Transport::Datagrams;
        let report = judge_dirs(&summaries_within(&mut story, all_mib), None).unwrap();
        (report.to_json(), report.to_string(), waits(story))
    };
    let (report, text, whole) = from_summaries(SUMMARIES_MIB);
    assert_eq!((&report["wait_ms"], &report["bounds"]), (&whole, &json!({})));
    assert!(text.contains("wait        p50 100 ms, p99 407 ms"), "{text}");
    let (report, text, whole) = from_summaries(0.0);
    assert_eq!(
        (&report["wait_ms"]["samples"], &report["bounds"]["wait_ms.p99"]),
        (&whole["samples"], &json!("at most"))
    );
    assert!(text.contains("p99 at most 450 ms"), "{text}");
}
