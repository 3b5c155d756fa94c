use std::path::Path;
use std::time::Duration;

use types::{NodeId, Slot};

use super::*;

const SMALL: &str = "name = \"small\"\n[chain]\nvalidators = 3000\n[operators]\nnodes = 50\nbuilders = 2\n";

fn plan(more: &str) -> Plan {
    Plan::new(Scenario::parse(&format!("{SMALL}{more}")).unwrap())
}

fn error(more: &str) -> String {
    Scenario::parse(&format!("{SMALL}{more}")).unwrap_err().to_string()
}

#[test]
fn every_shipped_scenario_loads_and_survives_being_written_out() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    for path in folder.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
        if path.extension().is_some_and(|it| it == "toml") {
            let scenario = Scenario::load(&path, &Overrides::default()).unwrap();
            assert_eq!(Scenario::parse(&scenario.to_toml()).unwrap(), scenario);
        }
    }
}

#[test]
fn an_unknown_key_names_its_line_and_the_known_keys() {
    let message = error("[votes]\nabsnet = 0.1\n");
    assert!(message.contains("line 8") && message.contains("`absent`"), "{message}");
    let message = error("[[fault]]\nkind = \"crash\"\nnodes = { shar = 0.1 }\n");
    assert!(message.contains("line 9") && message.contains("`largest`"), "{message}");
}

#[test]
fn a_wrong_value_names_its_line() {
    for (more, line) in [
        ("[votes]\nabsent = 1.5\n", 8),
        ("[votes]\nrelease_ms = [900, 100]\n", 8),
        ("sizes = { zipf = 1.0, max = 3 }\n", 7),
        ("[[fault]]\nkind = \"crash\"\n[[fault]]\nkind = \"pause\"\nnodes = { region = \"mars\" }\n", 11),
        ("[[fault]]\nkind = \"crash\"\nms = 3\n", 9),
        ("[protocol]\nmin_batch = 3\nmergres = 3\n", 9),
        ("[sets]\na = { committee = 64, first = 1 }\n", 8),
        ("[sets]\na = { set = \"a\" }\n", 8),
        ("[expect]\n\"rss_mb.max\" = 1\n\"settle_ms.p98\" = 1\n", 9),
    ] {
        assert!(error(more).starts_with(&format!("line {line}:")), "{}", error(more));
    }
}

#[test]
fn the_command_line_changes_any_key() {
    let scenario = Scenario::parse(&format!("{SMALL}[[fault]]\nkind = \"crash\"\n")).unwrap();
    let set = |changes: &[&str]| Overrides {
        set: changes.iter().map(|it| it.to_string()).collect(),
        ..Default::default()
    };
    let changed = scenario
        .clone()
        .with(&set(&["chain.homes=index", "fault.0.at=1.5", "expect.settle_ms.p99=9"]))
        .unwrap();
    assert_eq!(
        (changed.chain.homes, changed.faults[0].at, changed.expect["settle_ms.p99"]),
        (Homes::Index, 1.5, 9.0)
    );
    assert!(scenario.with(&set(&["chain.home=index"])).unwrap_err().to_string().contains("`homes`"));
}

#[test]
fn every_validator_has_exactly_one_operator() {
    for sizes in ["\"uniform\"", "{ zipf = 1.2, max = 100 }", "{ tiers = [[0.002, 0.3], [0.998, 0.7]] }"] {
        let plan = plan(&format!("sizes = {sizes}\n"));
        let mut all: Vec<u32> = plan.operators.iter().flat_map(Operator::validators).map(u32::from).collect();
        all.sort_unstable();
        assert!(all.into_iter().eq(0..3000), "{sizes}");
        assert!(!sizes.contains("max") || plan.operators.iter().all(|it| it.size() <= 100));
    }
}

#[test]
fn changing_one_key_leaves_the_other_draws_alone() {
    let (plain, changed) = (plan(""), plan("[votes]\nabsent = 0.1\ndoubled = 0.2\nheads = [0.5, 0.5]\n"));
    let times = |plan: &Plan| plan.asks(Slot(4)).iter().map(|ask| ask.after).collect::<Vec<_>>();
    assert_eq!(times(&plain), times(&changed));
    assert_eq!(plain.signers, changed.signers);
    assert_eq!(changed.asks(Slot(4)).iter().map(|ask| ask.absent.len()).sum::<usize>(), 300);
}

#[test]
fn split_keys_put_a_third_in_both_signers() {
    let plan = plan("[votes]\nsplit_keys = 0.001\n");
    let second = &plan.signers[50];
    let first = &plan.signers[second.operator as usize];
    assert_ne!(first.node, second.node);
    assert_eq!(first.validators.iter().filter(|it| second.validators.contains(it)).count(), 20);
}

#[test]
fn a_repeated_share_is_drawn_afresh_and_a_named_set_once() {
    let fault =
        |nodes| format!("[[fault]]\nkind = \"crash\"\nat = 0.25\nfor = 1\nevery = 5\nnodes = {nodes}\n");
    let afresh = plan(&fault("{ share = 0.2 }")).faults;
    let named = plan(&format!("[sets]\nsome = {{ share = 0.2 }}\n{}", fault("{ set = \"some\" }"))).faults;
    assert_eq!(afresh.iter().map(|it| it.from.as_secs()).collect::<Vec<_>>(), [13, 33]);
    assert_ne!(afresh[0].nodes, afresh[1].nodes);
    assert_eq!(named[0].nodes, named[1].nodes);
}

#[test]
fn overlapping_partitions_all_apply() {
    let cut = |at, more| {
        format!("[[fault]]\nkind = \"partition\"\nat = {at}\nfor = 2\nnodes = {{ ids = [1] }}\n{more}")
    };
    let plan = plan(&(cut(0, "") + &cut(1, "one_way = true\n")));
    let seconds = Duration::from_secs;
    assert_eq!(plan.cut_until(1, 2, seconds(13)), Some(seconds(24)));
    assert_eq!(plan.cut_until(2, 1, seconds(13)), Some(seconds(20)));
    assert!(!plan.is_cut(2, 3, seconds(13)));
}

#[test]
fn a_committee_loses_its_mergers_first_and_then_their_stand_ins() {
    let struck = |first: usize| {
        let nodes = format!("nodes = {{ committee = 5, first = {first} }}");
        let plan = plan(&format!(
            "[protocol]\nrow_size = 8\n[[fault]]\nkind = \"crash\"\n{nodes}\n[[attack]]\nkind = \"withhold\"\n{nodes}\n"
        ));
        assert_eq!(Scenario::parse(&plan.scenario.to_toml()).unwrap(), plan.scenario);
        assert_eq!(plan.faults[0].nodes, plan.attacks[0].nodes);
        let homes = plan.homes(check::record::Strategy::Grid);
        let rank = |node: &u32| homes.topology().rank(NodeId(*node), 5).unwrap();
        let mut ranks: Vec<_> = plan.faults[0].nodes.iter().map(rank).collect();
        ranks.sort_unstable();
        ranks
    };
    // Fifty nodes make six rows.
    assert_eq!(struck(12), [[0; 6], [1; 6]].concat());
    assert_eq!(struck(14)[12..], [2, 2]);
    assert_eq!(struck(1000).len(), 50);
}

#[test]
fn nodes_are_named_in_exactly_one_way() {
    for nodes in ["{}", "{ committee = 1 }", "{ share = 0.1, first = 2 }", "{ share = 0.1, largest = 2 }"] {
        let message = error(&format!("[[fault]]\nkind = \"crash\"\nnodes = {nodes}\n"));
        assert!(message.contains("line 9") && message.contains("together with `first`"), "{message}");
    }
}

#[test]
fn the_operators_that_state_a_home_have_one_and_the_others_go_by_index() {
    let text = |chain: &str| SMALL.replace("[operators]", &format!("{chain}\n[operators]\nunlisted = 0.5"));
    let plan = |text: String| Plan::new(Scenario::parse(&text).unwrap());
    let rows = "[protocol]\nrow_size = 4\n";
    let stated = plan(text("homes = 'stated'") + "stating = 0.7\n" + rows);
    let [homes, by_index] =
        [&stated, &plan(text("homes = 'index'") + rows)].map(|it| it.homes(check::record::Strategy::Grid));
    assert_eq!(stated.stating().len(), 35);
    for (operator, node) in stated.operators.iter().zip(0..) {
        let is_stating = stated.stating().contains(&node);
        let named = Some(NodeId(node)).filter(|_| is_stating && stated.is_listed(node));
        for validator in operator.validators() {
            assert_eq!((homes.operator(validator), homes.group(validator) != 0), (named, is_stating));
            assert!(is_stating || homes.home(validator) == by_index.home(validator));
        }
    }
    assert_eq!(plan(text("homes = 'stated'")).stating().len(), 50);
    assert!(error("stating = 0.7").contains(r#"needs chain.homes = "stated""#));
}
