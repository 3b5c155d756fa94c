//! Missing and damaged evidence, on disk and across hosts.

use std::fs;
use std::path::{Path, PathBuf};

use sealcast_check::Clause::*;
use sealcast_check::files::{self, Stream, Writer};
use sealcast_check::record::*;
use sealcast_check::{Report, SUMMARIES_MIB, judge_dirs, summarise_host};
use tempfile::TempDir;

use crate::folder::write;
use crate::story::{BUILDER, Story, at};

fn file(dir: &TempDir, node: NodeId, stream: Stream) -> PathBuf {
    dir.path().join(format!("records/{node}/{stream}-0000.jsonl"))
}

fn edit_lines(path: &Path, edit: impl FnOnce(&mut Vec<&str>)) {
    let text = fs::read_to_string(path).unwrap();
    let mut lines = text.lines().collect();
    edit(&mut lines);
    fs::write(path, lines.join("\n")).unwrap();
}

fn spoiled(spoil: impl FnOnce(&TempDir)) -> Report {
    let dir = write(&mut Story::healthy(), |_| true);
    spoil(&dir);
    judge_dirs(&[dir.path()], None).unwrap()
}

/// Each host's folder, with nothing left in it but its summary.
pub(crate) fn summaries_within(story: &mut Story, all_mib: f64) -> Vec<TempDir> {
    let hosts: Vec<_> = story.run.nodes.iter().map(|node| node.host).collect();
    let summarise = |host| {
        let (full, collected) = (write(story, |node| hosts[node as usize] == host), TempDir::new().unwrap());
        let summary = summarise_host(full.path(), host, all_mib).unwrap();
        fs::copy(summary.path, collected.path().join(files::SUMMARY)).unwrap();
        collected
    };
    (0..3).map(summarise).collect()
}

fn summaries(story: &mut Story) -> Vec<TempDir> {
    summaries_within(story, SUMMARIES_MIB)
}

#[test]
fn whole_records_pass_and_leave_both_reports() {
    let dir = write(&mut Story::healthy(), |_| true);
    assert!(judge_dirs(&[dir.path()], None).unwrap().passed());
    let json: serde_json::Value =
        serde_json::from_slice(&fs::read(dir.path().join("report.json")).unwrap()).unwrap();
    assert_eq!(json["settle_ms"]["p99"], 120.0);
    let page = fs::read_to_string(dir.path().join("report.html")).unwrap();
    assert!(page.contains("<svg") && !page.contains("http") && !page.contains("<script"));
}

#[test]
fn a_missing_node_or_file_fails_the_run() {
    assert_eq!(spoiled(|dir| fs::remove_dir_all(dir.path().join("records/2")).unwrap()).broken(), [Complete]);
    for stream in [Stream::Trace, Stream::Outside] {
        let report = spoiled(|dir| fs::remove_file(file(dir, 2, stream)).unwrap());
        assert!(report.broken().iter().any(|clause| [Complete, DownByFault].contains(clause)), "{report}");
    }
}

#[test]
fn a_cut_a_hole_or_a_garbled_line_fails_the_run() {
    let edits: [fn(&mut Vec<&str>); 4] = [
        |lines| lines.truncate(lines.len() - 1),
        |lines| lines.clear(),
        |lines| _ = lines.remove(2),
        |lines| lines[2] = "{",
    ];
    for (edit, stream) in edits.into_iter().flat_map(|edit| [(edit, Stream::Trace), (edit, Stream::Outside)])
    {
        let report = spoiled(|dir| edit_lines(&file(dir, 2, stream), edit));
        assert!(report.broken().contains(&Complete), "{report}");
    }
}

#[test]
fn a_killed_nodes_trace_may_end_at_its_death_but_not_before() {
    let mut story = Story::healthy();
    story.fault(FaultKind::Crash, &[2], 2_900..9_000);
    let dir = write(&mut story, |_| true);
    assert!(judge_dirs(&[dir.path()], None).unwrap().passed());
    edit_lines(&file(&dir, 2, Stream::Trace), |lines| lines.truncate(lines.len() - 1));
    assert!(!judge_dirs(&[dir.path()], None).unwrap().passed());
}

#[test]
fn a_missing_reading_request_or_cost_fails_the_run() {
    let gaps: [fn(&Record) -> bool; 4] = [
        |record| matches!(record.entry, Entry::Read(_)) && record.at == at(2_000),
        |record| matches!(record.entry, Entry::Read(_)) && record.at == at(3_600),
        |record| matches!(record.entry, Entry::Signer(_)),
        |record| matches!(record.entry, Entry::Cost(_)),
    ];
    for is_missing in gaps {
        let mut story = Story::healthy();
        story.read();
        story.forget(|node, record| node == 2 && is_missing(record));
        story.breaks(&[Complete]);
    }
}

#[test]
fn dropped_records_and_unplanned_votes_fail_the_run() {
    let mut story = Story::healthy();
    story.add(2, 500, Entry::Lost { count: 1 });
    story.breaks(&[Complete]);
    let mut story = Story::healthy();
    story.accepts(5, 900, Source::Api, &story.single(23));
    story.breaks(&[Complete]);
}

#[test]
fn an_attacker_that_breaks_down_fails_the_run() {
    for entry in [Entry::Lost { count: 1 }, Entry::Process(Process::Died)] {
        let mut story = Story::healthy();
        story.attacker(2);
        story.add(2, 1_500, entry);
        story.breaks(&[Complete]);
    }
}

#[test]
fn a_node_that_is_down_without_a_fault_fails_the_run() {
    for change in [Process::Died, Process::Killed, Process::Paused] {
        let mut story = Story::healthy();
        story.add(2, 1_500, Entry::Process(change));
        story.breaks(&[DownByFault]);
    }
}

#[test]
fn summaries_give_the_same_verdict_as_records_even_when_shrunk() {
    for all_mib in [SUMMARIES_MIB, 0.0] {
        let mut story = Story::healthy();
        story.falls_silent(4, 920);
        story.fetch(5, 4, 2_100, &story.merge(0..12));
        story.falls_silent(1, 920);
        let from_summaries = judge_dirs(&summaries_within(&mut story, all_mib), None).unwrap().to_json();
        let from_records = story.judge().to_json();
        for figure in
            ["/promises/delivery", "/settle_ms", "/slot_end_coverage", "/quorum_ms", "/per_node_slot"]
        {
            assert_eq!(from_summaries.pointer(figure), from_records.pointer(figure), "{figure}");
        }
        assert_eq!(from_summaries["notes"].to_string().contains("gave up detail"), all_mib == 0.0);
    }
}

#[test]
fn a_missing_or_truncated_summary_fails_the_run() {
    let dirs = summaries(&mut Story::healthy());
    assert!(judge_dirs(&dirs, None).unwrap().passed());
    assert_eq!(judge_dirs(&dirs[..2], None).unwrap().broken(), [Complete]);
    let path = dirs[1].path().join(files::SUMMARY);
    let bytes = fs::read(&path).unwrap();
    fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
    assert_eq!(judge_dirs(&dirs, None).unwrap().broken(), [Complete]);
}

#[test]
fn summaries_of_two_runs_are_refused() {
    let mut other = Story::healthy();
    other.run.seed = 2;
    let (mut dirs, mut others) = (summaries(&mut Story::healthy()), summaries(&mut other));
    std::mem::swap(&mut dirs[1], &mut others[1]);
    assert!(judge_dirs(&dirs, None).unwrap_err().to_string().contains("another run"));
}

#[test]
fn a_fault_from_outside_explains_a_lost_host_only_near_its_time() {
    let dirs = summaries(&mut Story::healthy());
    let list = dirs[0].path().join("faults");
    let judge = |text: &str| {
        fs::write(&list, text).unwrap();
        judge_dirs(&dirs[..2], Some(&list))
    };
    assert!(
        judge(r#"[{"kind": "power-loss", "hosts": ["c"], "from": 31.0, "until": 60}]"#).unwrap().passed()
    );
    assert!(judge("[[fault]]\nkind = 'power-loss'\nhosts = [2]\nfrom = 31").unwrap().passed());
    assert!(!judge(r#"[{"kind": "power-loss", "hosts": ["b"], "from": 31.0}]"#).unwrap().passed());
    assert!(!judge(r#"[{"kind": "power-loss", "hosts": ["c"], "from": 99.0}]"#).unwrap().passed());
    assert!(!judge(r#"[{"kind": "partition", "hosts": ["c"], "from": 31.0}]"#).unwrap().passed());
    let error = judge(r#"[{"kind": "pause", "hosts": ["z"], "from": 31.0}]"#).unwrap_err();
    assert!(error.to_string().contains("no host \"z\""), "{error}");
}

#[test]
fn a_partition_that_heals_late_does_not_lengthen_a_shrunk_settle_time() {
    let mut story = Story::healthy();
    story.fault(FaultKind::Partition { others: None, one_way: false }, &[3, 4, 5], -100..2_500);
    (0..=BUILDER).for_each(|node| story.falls_silent(node, 880));
    story.fetch(3, 0, 2_600, &story.merge(12..23));
    let report = judge_dirs(&summaries_within(&mut story, 0.0), None).unwrap();
    assert_eq!(report.to_json()["settle_ms"]["max"], 60.0, "{report}");
}

#[test]
fn files_that_a_power_loss_cut_short_do_not_spoil_the_next_life() {
    let mut story = Story::healthy();
    story.add(2, -4_000, Entry::Process(Process::Started));
    let dir = write(&mut story, |_| true);
    // Its first launcher's file ends where the power went, and so does its first trace.
    let mut first = Writer::create(dir.path(), 2, Stream::Outside).unwrap();
    first.write(&Record { at: at(-7_000), entry: Entry::Link { peer: 0, up: true } }).unwrap();
    drop(first);
    let report = judge_dirs(&[dir.path()], None).unwrap();
    assert!(report.passed(), "{report}");
    assert_eq!(report.to_json()["promises"]["delivery"]["checked"], 7);
}

proptest::proptest! {
    #![proptest_config(proptest::test_runner::Config::with_cases(32))]

    #[test]
    fn no_number_in_a_file_makes_the_checker_panic(
        which in 0..3_usize,
        place: proptest::sample::Index,
        number in proptest::sample::select(&["0", "1", "25", "4294967295", "18446744073709551615", "-1"][..]),
    ) {
        let dir = write(&mut Story::healthy(), |_| true);
        let path = &[dir.path().join("run.json"), file(&dir, 0, Stream::Trace), file(&dir, 0, Stream::Outside)][which];
        let mut text = fs::read_to_string(path).unwrap();
        let begins = |at: &usize| b":[,".contains(&text.as_bytes()[at - 1]) && text.as_bytes()[*at].is_ascii_digit();
        let start = *place.get(&(1..text.len()).filter(begins).collect::<Vec<_>>());
        let digits = text[start..].bytes().take_while(u8::is_ascii_digit).count();
        text.replace_range(start..start + digits, number);
        fs::write(path, text).unwrap();
        drop(judge_dirs(&[dir.path()], None));
    }
}

#[test]
fn only_a_node_whose_clock_may_have_leapt_over_the_deadline_may_refuse_the_reading() {
    for (ms, span, broken) in [
        (900, 1_500..2_500, &[][..]),
        (250, 1_500..2_500, &[Complete]),
        (900, 2_100..2_500, &[Complete]),
        (300, -100..2_500, &[Complete]),
    ] {
        let mut story = Story::healthy();
        story.read();
        story.forget(|node, record| {
            node == 2 && matches!(record.entry, Entry::Read(_)) && record.at == at(2_000)
        });
        story.fault(FaultKind::ClockSkew { ms }, &[2], span);
        story.breaks(broken);
    }
}

#[test]
fn two_readings_are_due_only_once_the_nodes_clock_has_stayed_past_the_end() {
    // The clock is 4 s behind in the first span, and the node is killed at the last time.
    for (behind, killed, broken) in [
        (2_900..9_000, 6_100, &[][..]),
        (2_900..9_000, 7_400, &[Complete]),
        (2_900..5_000, 6_100, &[Complete]),
        (3_100..9_000, 6_100, &[]),
        (3_400..9_000, 6_100, &[Complete]),
    ] {
        let mut story = Story::healthy();
        story.read();
        story.forget(|node, record| node == 2 && record.at == at(3_600));
        story.fault(FaultKind::ClockSkew { ms: -4_000 }, &[2], behind);
        story.fault(FaultKind::Crash, &[2], killed..12_000);
        story.breaks(broken);
    }
}

#[test]
fn the_report_counts_the_readings_that_were_tried_again() {
    let mut story = Story::healthy();
    [1, 2].into_iter().for_each(|node| story.add(node, 2_100, Entry::ReadAgain));
    let report = story.passes();
    assert_eq!(report["counters"]["readings/second"], 2);
    assert!(report["notes"].to_string().contains("2 readings at the deadline were tried again"));
}
