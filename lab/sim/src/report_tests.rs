//! What the report says of runs that keep every promise, and are of no use.

use check::Report;
use scenario::Scenario;

use crate::{Options, simulate};

fn report(release_ms: [u32; 2]) -> Report {
    let text = "name = 'short'\nslots = 2\nchain = { validators = 400, committees = 2, slot_ms = 600 }\n\
                operators = { nodes = 20, cores = 2 }\n";
    let scenario = Scenario::parse(&format!("{text}votes.release_ms = {release_ms:?}")).unwrap();
    let report = simulate(scenario, Options::default(), |_| {}).report;
    assert!(report.passed(), "{report}");
    report
}

#[test]
fn a_pass_with_no_quorum_says_so_and_gives_the_share_of_all_validators() {
    assert!(report([50, 150]).to_string().ends_with("PASSED"));
    let report = report([100, 1200]);
    let (text, json) = (report.to_string(), report.to_json());
    assert!(text.lines().last().unwrap().starts_with("PASSED, but no quorum formed"), "{text}");
    assert!(text.contains("100% of the votes cast by three-quarters slot"), "{text}");
    assert!(json["slot_end_turnout"]["mean"].as_f64().unwrap() < 0.6, "{text}");
}

#[test]
fn with_no_timely_vote_delivery_and_settling_are_not_tried() {
    let report = report([300, 400]);
    let (text, json) = (report.to_string(), report.to_json());
    assert_eq!(json["promises"]["delivery"]["verdict"], "not_tried");
    assert!(
        text.contains("settle      not tried") && text.contains("PASSED, but delivery was not tried"),
        "{text}"
    );
}
