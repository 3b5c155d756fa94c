//! Networks whose operators are mostly unlisted, behind NAT, or change their addresses.

use scenario::Scenario;

use super::Options;
use super::suites::Trial;

fn run(operators: &str, faults: &str) -> Trial {
    let text = format!(
        "name = 'open'\nslots = 3\nwarmup_slots = 1\nchain = {{ validators = 1200, committees = 4, homes = 'index' }}\n\
         operators = {{ nodes = 72, builders = 8, sizes = {{ zipf = 1.0 }}, {operators} }}\nprotocol.row_size = 12\n\
         network = {{ regions = {{ eu = 0.5, asia = 0.5 }}, rtt_ms = {{ eu-eu = 20, asia-asia = 50, eu-asia = 220 }} }}\n\
         fault = [{faults}]"
    );
    Trial::run(Scenario::parse(&text).unwrap(), &Options::default())
}

fn misses(trial: &Trial) -> f64 {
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
