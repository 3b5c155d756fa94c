//! What hosts' summaries keep of a run that goes badly, and what the report says where they could not keep it all.

use sealcast_check::record::*;
use sealcast_check::{Clause, Report, SUMMARIES_MIB, judge_dirs};
use serde_json::json;

use crate::records::summaries_within;
use crate::story::{BUILDER, Story};

fn from_summaries(story: &mut Story, all_mib: f64) -> Report {
    story.run.transport = Transport::Datagrams;
    judge_dirs(&summaries_within(story, all_mib), None).unwrap()
}

/// Row 1 is cut off until 1,100 ms, and node 0 then gets its votes. Node 3 may have got them out before the cut.
fn healed_split(got_out: bool) -> Story {
    let mut story = Story::healthy();
    story.fault(FaultKind::Partition { others: None, one_way: false }, &[3, 4, 5], 880..1_100);
    (0..=BUILDER).for_each(|node| story.falls_silent(node, 880));
    story.fetch(3, 0, if got_out { 879 } else { 1_500 }, &story.merge(12..23));
    story
}

#[test]
fn the_slot_in_which_a_split_heals_is_judged_exactly_at_any_size() {
    for (got_out, misses) in [(false, 0), (true, 3)] {
        for all_mib in [SUMMARIES_MIB, 0.0] {
            let mut story = healed_split(got_out);
            let report = from_summaries(&mut story, all_mib).to_json();
            let whole = story.judge().to_json();
            assert_eq!(report["promises"]["delivery"]["broken"], misses);
            for figure in ["/promises/delivery", "/settle_ms", "/slot_end_coverage", "/not_owed"] {
                assert_eq!(report.pointer(figure), whole.pointer(figure), "{figure}");
            }
            assert_eq!(report["bounds"].get("promises.delivery.broken").is_some(), got_out && all_mib == 0.0);
        }
    }
}

#[test]
fn a_miss_that_rests_on_lost_detail_is_shown_as_a_bound() {
    // The vote is released too late to be owed, but without detail it may have come to node 3 in time.
    let slow_signer = || {
        let mut story = Story::healthy();
        let vote = story.last_validator_votes_slowly(1_200);
        story.accepts(5, 1_210, Source::Signer, &vote);
        story.pass(5, 3, 1_250, &vote);
        story
    };
    let exact = from_summaries(&mut slow_signer(), SUMMARIES_MIB);
    assert!(
        exact.broken() == [Clause::LateDelivered]
            && exact.to_json()["bounds"] == json!({})
            && !exact.to_string().contains("at most")
    );

    let report = from_summaries(&mut slow_signer(), 0.0);
    let (json, text) = (report.to_json(), format!("{}\n{report}", report.slots()[0]));
    assert!(report.broken().contains(&Clause::Delivered));
    assert_eq!(json["bounds"]["promises.delivery.broken"], "at most");
    assert_eq!([&json["by_slot"][0]["misses"]["at_least"], &json["by_slot"][0]["misses"]["total"]], [0, 5]);
    for words in ["at most 5 misses", "BROKEN at most 5 times", "at least 0 and at most 5"] {
        assert!(text.contains(words), "{text}");
    }
}

#[test]
fn a_settle_time_that_rests_on_lost_detail_is_shown_as_a_bound() {
    // The last that node 3 gets was planned for 990 ms and asked for too late, by a slow clock, so it ends no settle time.
    let late_ask = || {
        let mut story = Story::healthy();
        let vote = story.last_validator_votes(1_100);
        story.plan.ballots.last_mut().unwrap().at = crate::story::at(990);
        story.fault(FaultKind::ClockSkew { ms: -110 }, &[5], 900..1_200);
        story.accepts(5, 1_110, Source::Signer, &vote);
        story.pass(5, 3, 1_400, &vote);
        story
    };
    let exact = from_summaries(&mut late_ask(), SUMMARIES_MIB).to_string();
    assert!(exact.contains("max 120 ms"), "{exact}");
    let bounded = from_summaries(&mut late_ask(), 0.0).to_string();
    assert!(bounded.contains("max at most 600 ms") && bounded.contains("builders 120 ms"), "{bounded}");
}

#[test]
fn an_overlap_that_a_fault_from_outside_leaves_is_excused_like_any_other() {
    // Nodes 3 and 4 hold sums of node 5's votes that cut across each other, and all other nodes lose power.
    let mut story = Story::asked();
    for (from, to, seats) in [(5, 3, 20..22), (5, 4, 21..23), (3, 4, 12..16), (4, 3, 16..20)] {
        story.fetch(from, to, 900, &story.merge(seats));
    }
    story.run.transport = Transport::Datagrams;
    story.run.nodes.iter_mut().zip([0, 0, 0, 1, 1, 2, 2]).for_each(|(node, host)| node.host = host);
    let dirs = summaries_within(&mut story, SUMMARIES_MIB);
    let list = dirs[0].path().join("faults");
    std::fs::write(&list, r#"[{"kind": "power-loss", "hosts": [0, 2], "from": 30.99}]"#).unwrap();
    let report = judge_dirs(&dirs, Some(&list)).unwrap();
    assert!(report.passed(), "{report}");
    assert_eq!(report.to_json()["not_owed"]["inseparable_overlap"], 2);
}
