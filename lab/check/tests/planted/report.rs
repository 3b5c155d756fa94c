//! What the report says, in each of its three forms.

use sealcast_check::Clause::*;
use sealcast_check::record::*;
use serde_json::json;

use crate::story::{BUILDER, STRANGER, Story, at};

#[test]
fn a_clause_with_no_checks_is_shown_as_not_tried() {
    for is_tried in [false, true] {
        let mut story = Story::healthy();
        if is_tried {
            story.add(0, 1_500, Entry::Banned { peer: STRANGER, until: at(9_000) });
        }
        let (report, dir) = (story.judge(), tempfile::TempDir::new().unwrap());
        report.write(dir.path()).unwrap();
        let page = std::fs::read_to_string(dir.path().join("report.html")).unwrap();
        let (json, text) = (report.to_json(), report.to_string());

        let (verdict, words) = if is_tried { ("held", "held") } else { ("not_tried", "not tried") };
        let judged = json!({"checked": u8::from(is_tried), "broken": 0, "verdict": verdict});
        assert_eq!((&json["blame"], &json["clauses"]["no_honest_ban"]), (&judged, &judged));
        assert!(text.contains(&format!("blame       {words}")), "{text}");
        assert!(page.contains(&format!("{}</td><td>{words}<", NoHonestBan.rule())));
        assert_eq!(page.contains("not tried</b>"), !is_tried);
        // A promise that held says that some of its clauses were not tried, and the page says which.
        assert!(
            [&text, &page].iter().all(|it| it.contains("checks, which tried 6 of its 9 rules")),
            "{text}"
        );
        for clause in [SameBytes, Durable, Barred] {
            assert!(page.contains(&format!("{}</td><td>not tried<", clause.rule())));
        }
    }
}

#[test]
fn a_report_leads_with_the_four_promises_and_compares_its_checks_with_gossip() {
    let report = Story::healthy().judge();
    let text = report.to_string();
    let first_words = text.lines().skip(1).take(9).filter_map(|line| line.split_whitespace().next());
    assert_eq!(
        Vec::from_iter(first_words).join(" "),
        "1. counting 2. forwarding 3. delivery lateness 4. signing"
    );
    // Of its 24 validators, one does not vote.
    assert!(text.contains("by gossip   23 signatures"), "{text}");
}

#[test]
fn the_json_has_every_field_that_scripts_may_rely_on() {
    let report = Story::healthy().passes();
    let costs = "bytes_sent frames_sent cpu_ms signatures_checked forwards answers";
    let promises = "counting forwarding delivery lateness signing";
    let mut numbers: Vec<String> = ["nodes", "validators", "slots", "seed"].map(String::from).into();
    let mut add =
        |object: &str, keys: &str| numbers.extend(keys.split(' ').map(|key| format!("{object}/{key}")));
    add("settle_ms", "p50 p99 max builders_max");
    add("quorum_ms", "p50 p99");
    add("wait_ms", "p50 p99");
    add("by_slot/0/wait_ms", "p50 p99");
    add("slot_end_coverage", "mean min");
    add("not_owed", "dishonest_validator unknown_value only_in_hostile_merge inseparable_overlap");
    add("not_owed", "lost_with_disk below_minimum");
    costs.split(' ').for_each(|cost| add(&format!("per_node_slot/{cost}"), "mean max"));
    promises.split(' ').for_each(|promise| add(&format!("promises/{promise}"), "checked broken"));
    for path in numbers {
        assert!(report.pointer(&format!("/{path}")).is_some_and(|it| it.is_number()), "{path}");
    }
    let names = ["scenario", "strategy", "mode"].map(|key| report[key].as_str());
    assert_eq!(names, ["story", "grid", "processes"].map(Some));
    assert_eq!(report.get("rss_mb"), Some(&json!(null)));
}

#[test]
fn the_busiest_node_and_the_worst_slot_are_named() {
    let report = Story::healthy().passes();
    assert_eq!(report["busiest_node"]["bytes_sent"], json!({"which": 6, "mean": 6_000.0}));
    assert_eq!(report["worst_slot"]["bytes_sent"], json!({"which": 0, "mean": 3_000.0}));
    assert_eq!(report["by_slot"][0]["frames_sent"], json!({"mean": 1.0, "max": 1.0}));
}

#[test]
fn a_vote_released_just_after_a_third_that_builders_lack_at_the_deadline_shows() {
    for (asked, held, all, late) in
        [(1_245, 1_900, 1.0, Some(1.0)), (1_245, 2_100, 23.0 / 24.0, Some(0.0)), (1_246, 2_100, 1.0, None)]
    {
        let mut story = Story::healthy();
        let vote = story.last_validator_votes(asked);
        story.accepts(5, 1_260, Source::Signer, &vote);
        story.pass(5, BUILDER, held, &vote);
        assert_eq!(
            story.breaks(&[LateDelivered])["held_by_builders"],
            json!({"all": all, "after_third": late})
        );
    }
}

#[test]
fn misses_are_divided_by_role_fate_and_cause() {
    // Node 4 never gets row 0's votes, node 1 gets row 1's late, and the builder never gets node 5's.
    let mut story = Story::healthy();
    story.run.nodes[4].region = "eu".into();
    [4, 1, BUILDER].into_iter().for_each(|node| story.falls_silent(node, 920));
    story.fetch(0, 1, 2_100, &story.merge(12..23));
    story.fetch(0, BUILDER, 1_900, &story.merge(12..20));
    let misses = &story.breaks(&[Delivered])["by_slot"][0]["misses"];
    assert_eq!([&misses["total"], &misses["came_later"], &misses["lost"]], [3, 1, 2]);
    assert_eq!(misses["by_role"], json!({"builder": 1, "other": 2}));
    assert_eq!(misses["by_region"], json!({"eu": 1}));
    let cause = |seats: [u32; 2], nodes, lost, source, row| json!({"committee": 0, "seats": [seats], "nodes": nodes, "mergers": 0, "lost": lost, "source": source, "source_row": row});
    let top = [cause([20, 23], 2, 1, 5, 1), cause([0, 12], 1, 1, 0, 0), cause([12, 20], 1, 0, 3, 1)];
    assert_eq!(misses["causes"], json!({"distinct": 3, "by_nodes_hit": {"1": 3}, "top": top}));
}
