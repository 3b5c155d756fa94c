//! Three-slot runs of 500 nodes, each with one kind of trouble in its middle slot or all along.

use check::record::Strategy;

use scenario::{Attack, AttackKind, Fault, FaultKind, NodeSet, Plan, Scenario};

const PEAK: f64 = 1.33;
const STEP_MS: usize = 50;

/// Every case, named `family/detail`.
pub fn sweeps(seed: u64) -> Vec<Scenario> {
    let mut base = Scenario::parse(include_str!("../../sweep-500.toml")).expect("it is tested");
    base.seed = seed;
    let mut cases = Vec::new();
    let mut case = |name: String, faults: &[Fault], attacks: &[AttackKind]| {
        let attacks = attacks.iter().map(|kind| attack(*kind)).collect();
        cases.push(Scenario { name, faults: faults.to_vec(), attacks, ..base.clone() });
    };
    let at_peak = |kind, nodes| Fault::new(kind, PEAK, 1.5, nodes);

    case("healthy/all".into(), &[], &[]);
    for kind in AttackKind::GENERAL {
        case(format!("attack/{kind}"), &[], &[*kind]);
        case(format!("both/{kind}+crash"), &[at_peak(FaultKind::Crash, NodeSet::Share(0.1))], &[*kind]);
        case(
            format!("both/{kind}+split"),
            &[at_peak(FaultKind::Partition, NodeSet::Region("asia".into()))],
            &[*kind],
        );
    }
    for percent in [1, 2, 5, 10] {
        let few = NodeSet::Share(f64::from(percent) / 100.0);
        case(
            format!("few-split/{percent}%-early"),
            &[Fault::new(FaultKind::Partition, 0.8, 3.0, few.clone())],
            &[],
        );
        case(format!("few-split/{percent}%-peak"), &[at_peak(FaultKind::Partition, few)], &[]);
    }
    let homes = Plan::new(base.clone()).homes(Strategy::Grid);
    for kind in [FaultKind::Crash, FaultKind::PowerLoss, FaultKind::Pause, FaultKind::Partition] {
        case(
            format!("row-lost/{kind}"),
            &[at_peak(kind, NodeSet::Ids(homes.topology().members(0).iter().map(|node| node.0).collect()))],
            &[],
        );
    }
    // Two sides that reach each other only through the few nodes that are on neither.
    for bridges in [1, 5, 50] {
        let side =
            |parity| NodeSet::Ids((bridges..base.operators.nodes).filter(|id| id % 2 == parity).collect());
        for (when, at) in [("early", 0.8), ("peak", PEAK)] {
            let cut = Fault { others: Some(side(1)), ..Fault::new(FaultKind::Partition, at, 3.0, side(0)) };
            case(format!("third-node/{bridges}-{when}"), &[cut], &[]);
        }
    }
    for (kind, share) in [(FaultKind::Crash, 0.33), (FaultKind::PowerLoss, 0.33), (FaultKind::Partition, 0.5)]
    {
        for ms in (0..base.chain.slot_ms).step_by(STEP_MS) {
            let at = ms as f64 / base.chain.slot_ms as f64;
            case(format!("moment-{kind}/{ms}ms"), &[Fault::new(kind, at, 1.0, NodeSet::Share(share))], &[]);
        }
    }
    cases
}

/// From a fifth of the nodes, which behaved well until then.
fn attack(kind: AttackKind) -> Attack {
    let per_second = if matches!(kind, AttackKind::Overlap | AttackKind::Sybil) { 200.0 } else { 500.0 };
    Attack {
        kind,
        variant: None,
        at: 0.0,
        length: 3.0,
        every: None,
        nodes: NodeSet::Share(0.2),
        target: None,
        per_second,
        k: 20,
        knows_followers: false,
    }
}
