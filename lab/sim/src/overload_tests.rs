//! A network that is short of CPU, and one that has lost a whole column, still deliver.

use check::Clause;
use scenario::Scenario;

use super::suites::Trial;
use super::tests::{FULL_SIZE, changed, trials};
use super::{Costs, Machines, Options, counts};

/// Four rows of 16, so a column is eight nodes. With no takeover, no node gets committee 0.
const COLUMNS: &str = r#"
name = "columns"
slots = 2
warmup_slots = 1
chain = { validators = 4096, committees = 8 }
operators = { nodes = 64, builders = 1, sizes = { zipf = 1.0 } }
protocol = { row_size = 16 }
votes = { release_ms = [300, 1300], absent = 0.01, heads = [0.9, 0.1], unsealed = 0.1 }
network = { regions = { eu = 0.5, na = 0.5 }, rtt_ms = { eu-eu = 20, na-na = 40, eu-na = 100 }, jitter_ms = 5 }
"#;

/// Each way in which the `first` nodes that committee 0 needs can be lost.
fn losses(first: usize) -> [String; 3] {
    let nodes = format!("for = 2, nodes = {{ committee = 0, first = {first} }}");
    [
        format!(r#"fault = [{{ kind = "crash", at = 0.333, {nodes} }}]"#),
        format!(r#"fault = [{{ kind = "pause", at = 0.1, {nodes} }}]"#),
        format!(r#"attack = [{{ kind = "withhold", at = 0, {nodes} }}]"#),
    ]
}

fn assert_delivered(cases: impl Iterator<Item = Scenario> + Send, options: &Options) {
    for trial in trials(cases, options) {
        assert!(trial.passed_but_for(&[Clause::LateDelivered]), "{trial}");
        counts::note(&trial);
    }
}

#[test]
fn the_next_column_takes_over_from_one_that_is_down_paused_or_silent() {
    let cases = losses(8).map(|loss| changed(&format!("{COLUMNS}{loss}"), &[]));
    let seeded = cases.iter().flat_map(|case| (1..=3).map(|seed| Scenario { seed, ..case.clone() }));
    assert_delivered(seeded, &Options::default());
}

#[test]
fn it_does_so_for_a_lone_committee_too() {
    let cases = losses(8).map(|loss| changed(&format!("{COLUMNS}{loss}"), &["chain.committees=1"]));
    assert_delivered(cases.into_iter(), &Options::default());
}

#[test]
#[ignore = "long"]
fn a_full_network_delivers_while_the_hundred_nodes_that_a_committee_needs_most_withhold() {
    let _turn = FULL_SIZE.lock();
    let text = format!("{}\n{}", losses(100)[2], include_str!("../../../scenarios/larchmont.toml"));
    assert_delivered([changed(&text, &["slots=1", "warmup_slots=0"])].into_iter(), &Options::default());
}

/// With a fixed timetable, nearly every node misses nearly every committee on the crowded machine.
#[test]
#[ignore = "long"]
fn a_network_that_is_short_of_cpu_delivers_and_sends_no_more() {
    let day = changed(include_str!("../../../scenarios/box-160-day.toml"), &["slots=3", "warmup_slots=2"]);
    let [ample, short] = [160.0, 32.0].map(|cores| {
        let machines = Some(Machines { count: 1, cores });
        Trial::run(
            day.clone(),
            &Options { machines, costs: Costs::named("fitted").unwrap(), ..Options::default() },
        )
    });
    assert!(short.passed_but_for(&[Clause::LateDelivered]), "{short}");
    counts::note(&short);
    let frames = [ample, short].map(|trial| trial.figure("per_node_slot.frames_sent.mean").unwrap());
    assert!(frames[1] < 1.25 * frames[0], "{frames:?}");
}

/// A slot's length of time then holds two slots' singles, and the ceiling of checks has room for one's.
#[test]
fn late_singles_do_not_use_up_the_next_slots_checks() {
    let text = r#"
name = "late-singles"
slots = 3
warmup_slots = 1
chain = { validators = 9000, committees = 64 }
operators = { nodes = 2, sizes.tiers = [[0.5, 0.999], [0.5, 0.001]], cores = 4 }
votes = { release_ms = [40, 40], unsealed = 1.0 }
phase = [{ at = 1, for = 1, release_ms = [2480, 2480] }]
"#;
    let trial = Trial::run(changed(text, &[]), &Options::default());
    assert!(trial.passed_but_for(&[]), "{trial}");
}

/// A case of the scorecard with as many rows, and a quarter of its columns.
fn narrow(text: &str) -> Scenario {
    let chain = ["chain.validators=32000", "chain.committees=16", "operators.sizes.max=3000"];
    changed(
        text,
        &[&chain[..], &["operators.nodes=240", "operators.builders=2", "protocol.row_size=16"]].concat(),
    )
}

/// Each node has a fifth of a core. A network that notices the split only by its missing totals misses here.
#[test]
#[ignore = "long"]
fn a_network_that_lags_notices_a_split_in_time() {
    let split = narrow(include_str!("../../scorecard/cases/half-split.toml"));
    let (machines, costs) = (Some(Machines { count: 6, cores: 8.0 }), Costs::named("crowded").unwrap());

    assert_delivered(
        (1..=4).map(|seed| Scenario { seed, ..split.clone() }),
        &Options { machines, costs, ..Options::default() },
    );
}

/// A source whose two mergers both withhold must not take its own thin total for a slow network.
#[test]
#[ignore = "long"]
fn a_realistic_day_is_delivered_while_a_fifth_withholds() {
    let attack = r#"attack=[{ kind = "withhold", at = 0, for = 2, nodes = { set = "hostile" } }]"#;
    let text = include_str!("../../../scenarios/box-128-day-attacks.toml");
    let day = changed(text, &["slots=2", "warmup_slots=1", attack]);
    assert_delivered((1..=2).map(|seed| Scenario { seed, ..day.clone() }), &Options::default());
}
