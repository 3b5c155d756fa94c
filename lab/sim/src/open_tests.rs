//! Networks whose operators are mostly unlisted, behind NAT, or change their addresses.

use scenario::Scenario;

use super::causes::Cause;
use super::suites::Trial;
use super::{Options, counts, simulate};

fn run(operators: &str, faults: &str) -> Trial {
    Trial::run(scenario(operators, faults), &Options::default())
}

fn scenario(operators: &str, faults: &str) -> Scenario {
    let text = format!(
        "name = 'open'\nslots = 3\nwarmup_slots = 1\nchain = {{ validators = 1200, committees = 4, homes = 'index' }}\n\
         operators = {{ nodes = 72, builders = 8, sizes = {{ zipf = 1.0 }}, {operators} }}\nprotocol.row_size = 12\n\
         network = {{ regions = {{ eu = 0.5, asia = 0.5 }}, rtt_ms = {{ eu-eu = 20, asia-asia = 50, eu-asia = 220 }} }}\n\
         fault = [{faults}]"
    );
    Scenario::parse(&text).unwrap()
}

fn misses(trial: &Trial) -> f64 {
    counts::note(trial);
    assert!(trial.figure("promises.delivery.checked") > Some(0.0));
    trial.figure("promises.delivery.broken").unwrap()
}

#[test]
fn members_behind_nat_miss_nothing_while_their_addresses_change() {
    let moves = "{ kind = 'new-address', at = 0.38, every = 0.45, nodes = { ids = [30, 45, 60, 71] } }";
    assert_eq!(misses(&run("unlisted = 0.66, unreachable = 0.33", moves)), 0.0);
}

#[test]
fn a_nat_lets_in_nothing_from_another_nat() {
    assert!(misses(&run("unreachable = 1.0", "")) > 0.0);
}

#[test]
fn what_is_sent_to_an_old_address_is_lost() {
    let slowest = |faults| run("unlisted = 0.66", faults).figure("settle_ms.max").unwrap();
    assert!(
        slowest("{ kind = 'new-address', at = 0.39, nodes = { builders = true } }") > slowest("") + 100.0
    );
}

#[test]
fn listed_nodes_miss_nothing_while_their_addresses_change() {
    let moves = "{ kind = 'new-address', at = 0.1, every = 0.75, nodes = { ids = [3, 20] } }";
    assert_eq!(misses(&run("unlisted = 0.3", moves)), 0.0);
}

#[test]
fn no_vote_is_lost_as_the_draw_changes_and_each_slot_s_mergers_are_paused() {
    let pause = "{ kind = 'pause', at = 0.2, for = 0.7, every = 1, nodes = { committee = 1, first = 6 } }";
    let mut scenario = scenario("unlisted = 0.1", pause);
    scenario.protocol.insert("max_rows".into(), 3.into());
    let faults = scenario::Plan::new(scenario.clone()).faults;
    assert!(faults.windows(2).all(|pair| pair[0].nodes != pair[1].nodes));
    let trial = Trial::run(scenario, &Options::default());
    assert_eq!((misses(&trial), trial.figure("promises.counting.broken")), (0.0, Some(0.0)));
}

#[test]
fn a_node_sends_at_most_a_quarter_more_among_four_times_as_many() {
    let sent = |nodes| {
        let mut scenario = Scenario { slots: 1, ..scenario("unlisted = 0.0", "") };
        scenario.operators.nodes = nodes;
        scenario.protocol = "row_size = 4\nmax_rows = 16".parse().unwrap();
        let trial = Trial::run(scenario, &Options::default());
        assert_eq!(misses(&trial), 0.0);
        ["frames", "bytes"].map(|it| trial.figure(&format!("per_node_slot.{it}_sent.mean")).unwrap())
    };
    let (few, many) = (sent(64), sent(256));
    assert!(few.iter().zip(many).all(|(few, many)| many <= 1.25 * few), "{few:?}, {many:?}");
}

#[test]
fn a_member_s_first_vote_to_a_far_merger_is_in_time_for_the_first_wave() {
    let mut scenario = Scenario { warmup_slots: 0, slots: 1, ..scenario("unlisted = 0.66", "") };
    (scenario.votes.release_ms, scenario.votes.unsealed) = (Some([1300.0, 1320.0]), 1.0);
    let slowest = Trial::run(scenario, &Options::default()).figure("settle_ms.max").unwrap();
    assert!(slowest < 650.0, "{slowest} ms");
}

/// Members outnumber the roster, so from the second slot on they have patrons.
fn crowd(trouble: &str) -> Scenario {
    let text = format!(
        "name = 'crowd'\nslots = 2\nwarmup_slots = 1\nchain = {{ validators = 2400, committees = 16, homes = 'stated' }}\n\
         operators = {{ nodes = 160, unlisted = 0.6, sizes = {{ zipf = 1.0 }} }}\nprotocol.row_size = 32\n\
         network = {{ regions = {{ eu = 1 }}, rtt_ms = {{ eu-eu = 30 }} }}\n{trouble}"
    );
    Scenario::parse(&text).unwrap()
}

#[test]
fn members_that_outnumber_the_roster_follow_four_nodes_each_and_not_sixteen() {
    let run = simulate(crowd(""), Options { breakdown: true, ..Options::default() }, |_| {});
    // The 64 on the roster ask half of their suppliers in a slot.
    let most = 2 * (96 * 5 + 64 * 8);
    assert!((1..=most).contains(&run.usage.frames_of(Cause::Follows, 0..u64::MAX)));
}

#[test]
fn no_vote_is_lost_to_patrons_that_stop_withhold_or_censor() {
    for trouble in [
        "fault = [{ kind = 'pause', at = 0.36, for = 0.9, every = 1, nodes.share = 0.1 }]",
        "attack = [{ kind = 'withhold', at = 0, for = 2, nodes.share = 0.2 }]",
        "attack = [{ kind = 'censor', at = 0, for = 2, nodes.share = 0.2 }]",
    ] {
        let trial = Trial::run(crowd(trouble), &Options::default());
        assert!(misses(&trial) == 0.0 && trial.passed(), "{trouble}");
    }
}

#[test]
fn a_column_and_some_of_its_standbys_that_stop_before_one_third_slot_cost_no_round_of_repair() {
    let text = "name = 'column'\nslots = 1\nwarmup_slots = 1\nchain = { validators = 4000, committees = 8, homes = 'stated' }\n\
        operators = { nodes = 400, unlisted = 0.4 }\nprotocol.row_size = 16\n\
        network = { regions = { eu = 0.6, asia = 0.4 }, rtt_ms = { eu-eu = 20, asia-asia = 50, eu-asia = 220 } }\n\
        fault = [{ kind = 'pause', at = 0.2, for = 1, nodes = { committee = 1, first = 35 } }]";
    let trial = Trial::run(Scenario::parse(text).unwrap(), &Options::default());
    assert!(misses(&trial) == 0.0 && trial.passed());
    let slowest = trial.figure("settle_ms.p99").unwrap();
    assert!(slowest < 650.0, "{slowest} ms");
}
