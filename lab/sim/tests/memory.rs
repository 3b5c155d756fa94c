//! A core's memory does not grow with its age. This has a process to itself, since it counts allocations.

use cap::Cap;
use mimalloc::MiMalloc;
use scenario::Scenario;
use sealcast_sim::{Options, simulate};

#[global_allocator]
static ALLOCATOR: Cap<MiMalloc> = Cap::new(MiMalloc, usize::MAX);

/// Most nodes live through the whole run, while others keep leaving and coming back.
const CHURN: &str = r#"
name = "churn"
chain = { validators = 240, committees = 2 }
operators = { nodes = 24, builders = 1 }
protocol = { row_size = 8 }
votes = { heads = [0.8, 0.2], absent = 0.02, doubled = 0.1, late = { share = 0.1, release_ms = [1400, 4400] } }
network = { regions = { one = 1 }, rtt_ms = { one-one = 40 } }
fault = [
    { kind = "crash", at = 0.3, for = 1, every = 5, nodes = { ids = [0, 4, 8, 24] } },
    { kind = "power-loss", at = 2.3, for = 1, every = 10, nodes = { ids = [1, 2] } },
    { kind = "pause", at = 1.2, for = 1, every = 10, nodes = { share = 0.1 } },
    { kind = "partition", at = 6.3, for = 1, every = 10, nodes = { share = 0.3 } },
]
"#;

/// The bytes that all cores hold after this many slots.
fn weigh_cores_after(slots: u64) -> usize {
    let scenario = Scenario { slots, ..Scenario::parse(CHURN).expect("it is valid") };
    let finished = simulate(scenario, Options::first_round(), |_| {});
    assert!(finished.report.passed_but_for_known_issues(), "{}", finished.report);
    let before = ALLOCATOR.allocated();
    drop(finished.cores);
    before - ALLOCATOR.allocated()
}

#[test]
#[ignore = "long"]
fn memory_is_flat_over_a_thousand_slots_with_churn() {
    let (young, old) = (weigh_cores_after(100), weigh_cores_after(1000));
    println!("the cores hold {young} bytes after 100 slots, and {old} after 1,000");
    assert!(old < young + young / 4);
}
