use std::sync::{Arc, Mutex};

use check::Clause;
use check::record::Strategy;
use protocol::{Claim, Form, Message, Outcome, Peer, Point, Source, VoteClaim};
use types::{NodeId, Seat, Seats, Slot};

use super::suites::{Trial, large, run_all, small, sweeps};
use super::usage::Work;
use super::world::World;
use super::*;
use adversary::Signable;
use scenario::{Overrides, Plan, Scenario};

/// As in the `sealcast` program. The system's allocator makes every simulation much slower.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ORDINARY: &str = r#"
name = "ordinary"
slots = 2
warmup_slots = 1
chain = { validators = 1200, committees = 4 }
operators = { nodes = 48, builders = 1, sizes = { zipf = 1.0 } }
protocol = { row_size = 12 }

[votes]
late = { share = 0.1, release_ms = [1400, 4400] }
absent = 0.01
heads = [0.8, 0.2]
unsealed = 0.1
doubled = 0.1

[network]
regions = { eu = 0.5, asia = 0.5 }
rtt_ms = { eu-eu = 20, asia-asia = 50, eu-asia = 220 }
jitter_ms = 5
node_mbit_s = 25
"#;

/// Seeds from 300 on that have been mended; the first 300 are all run anyway. Those that still fail are known
/// issues, and belong here as soon as they pass.
const EVER_FAILED: &[u64] = &[
    319, 374, 391, 392, 393, 394, 404, 446, 501, 511, 516, 520, 534, 566, 617, 701, 716, 760, 837, 900, 910,
    913, 922, 945, 969, 1446, 1772, 1980, 2125, 2839, 3133, 3191, 3618, 4076, 4223, 4440, 4459, 4920, 4966,
    4972, 5025, 5040, 5959, 6163, 6672, 6970, 7087, 7263, 7467, 8494, 9037, 9815, 9910, 20467, 20701, 21268,
    31010, 33379, 34781, 38873, 39043, 51781, 70734, 71903, 75288, 100377, 101707, 144467, 200873,
];

/// A network of 2,500 nodes takes up to 11 GB, so they take turns.
pub(crate) static FULL_SIZE: Mutex<()> = Mutex::new(());

pub(crate) fn ordinary(changes: &[&str]) -> Scenario {
    changed(ORDINARY, changes)
}

/// A scenario with these keys changed, as by `--set`.
pub(crate) fn changed(text: &str, changes: &[&str]) -> Scenario {
    let overrides =
        Overrides { set: changes.iter().map(|it| it.to_string()).collect(), ..Overrides::default() };
    Scenario::parse(text).unwrap().with(&overrides).unwrap()
}

/// With early votes the slowest node is a builder, whose fixed wait for its totals can hide what else takes time. So
/// these are the slowest node without the builder, and the median and the slowest with it.
fn early_settle_ms(changes: &[&str], options: &Options) -> [f64; 3] {
    let [without, with] = ["operators.builders=0", "operators.builders=1"]
        .map(|set| Trial::run(ordinary(&[&["votes.release_ms=[900, 900]", set], changes].concat()), options));
    [without.figure("settle_ms.max"), with.figure("settle_ms.p50"), with.figure("settle_ms.max")]
        .map(Option::unwrap)
}

/// Over the case's own seed and the next eleven. Any change of a price sends a run another way, so two single runs
/// differ by chance as much as by that price.
fn means<const N: usize>(case: Scenario, options: &Options, figures: [&str; N]) -> [f64; N] {
    const SEEDS: u64 = 12;
    let mut means = [0.0; N];
    run_all(
        (0..SEEDS).map(|nth| Scenario { seed: case.seed + nth, ..case.clone() }),
        |case| Trial::run(case, options),
        |trial| (0..N).for_each(|at| means[at] += trial.figure(figures[at]).unwrap() / SEEDS as f64),
    );
    means
}

/// Runs a few long cases, in no set order. A small network takes the least CPU on one thread. A large one would then
/// outlast all other tests, so it has the shared pool.
pub(crate) fn trials(cases: impl IntoIterator<Item = Scenario>, options: &Options) -> Vec<Trial> {
    const LARGE: u32 = 500;
    let (large, small): (Vec<_>, Vec<_>) = cases.into_iter().partition(|case| case.operators.nodes >= LARGE);
    let mut trials = Vec::from_iter(large.into_iter().map(|case| Trial::run(case, options)));
    run_all(small.into_iter(), |case| Trial::run(case, options), |trial| trials.push(trial));
    trials
}

/// The fault tests' own prices, and those measured last.
pub(crate) fn both_prices() -> [(&'static str, Options); 2] {
    [("first-round", Options::first_round()), ("quiet", Options::default())]
}

pub(crate) fn assert_all(cases: impl Iterator<Item = Scenario>, is_good: fn(&Trial) -> bool) {
    let (cases, mut failures) = (Vec::from_iter(cases), Vec::new());
    for (prices, options) in both_prices() {
        run_all(
            cases.iter().cloned(),
            |case| Trial::run(case, &options),
            |trial| failures.extend((!is_good(&trial)).then(|| format!("--costs {prices}: {trial}"))),
        );
    }
    assert!(
        failures.is_empty(),
        "`sealcast sim --random SEED --size small --costs PRICES` replays a random case\n{}",
        failures.join("\n")
    );
}

/// Whether it broke no clause but those that `known_issues` holds. Only a random scenario may owe nothing.
/// It fails the test if those break more often than their saved count allows.
pub(crate) fn passes(trial: &Trial) -> bool {
    let is_random = trial.scenario.name.starts_with("random-");
    let idle = is_random.then_some(Clause::SomethingOwed);
    let passes = trial.passed_but_for(&Vec::from_iter(Clause::KNOWN_ISSUES.into_iter().chain(idle)));
    if passes {
        counts::note(trial);
    }
    passes
}

/// It may miss votes and lose late ones, as far as its saved counts allow. Only a drawn scenario may owe nothing.
pub(crate) fn assert_only_misses(trial: &Trial) {
    let idle = trial.scenario.name.starts_with("random-").then_some(Clause::SomethingOwed);
    let allowed = Clause::KNOWN_ISSUES.into_iter().chain([Clause::Delivered, Clause::LateSpread]).chain(idle);
    assert!(trial.passed_but_for(&Vec::from_iter(allowed)), "seed {}: {trial}", trial.scenario.seed);
    counts::note(trial);
}

pub(crate) fn assert_all_pass(cases: impl Iterator<Item = Scenario>) {
    assert_all(cases, passes);
}

#[test]
fn one_seed_gives_one_result_on_any_number_of_threads() {
    let run = |seed: u64, threads| {
        let trouble = r#"fault=[{ kind = "crash", at = 0.3, for = 0.4, nodes = { share = 0.2 } }]"#;
        let scenario =
            ordinary(&[&format!("seed={seed}"), trouble, "network.loss=0.01", "operators.nodes=96"]);
        let options = Options { trace: Some((Slot(1), 2)), breakdown: true, ..Options::default() };
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        let finished = pool.install(|| simulate(scenario, options, |_| {}));
        (finished.report.to_json(), finished.usage, finished.trace)
    };
    let alone = run(1, 1);
    assert!(alone == run(1, 5));
    assert!(alone.2 != run(2, 1).2);
}

#[test]
fn networks_of_every_shape_keep_the_promises() {
    let shapes: [&[&str]; 13] = [
        &["operators.nodes=1"],
        &["operators.nodes=1", "votes.late.share=0"],
        &["operators.nodes=2"],
        &["operators.nodes=3"],
        &["operators.nodes=65", "protocol.row_size=64"],
        &["chain.committees=1"],
        &["chain.committees=200"],
        &["chain.validators=3"],
        &["chain.slots_per_epoch=32", "chain.slot_ms=12000", "warmup_slots=31"],
        &["chain.homes=index"],
        &["protocol.announce_up_to=0"],
        &["protocol.announce_up_to=10000"],
        &["network={}", "warmup_slots=0"],
    ];
    assert_all_pass(
        shapes.into_iter().map(|changes| Scenario { name: changes.join(" "), ..ordinary(changes) }),
    );
}

#[test]
fn a_scenarios_stake_decides_when_there_is_a_quorum() {
    let quorum_ms = |stake| {
        let scenario = ordinary(&["votes={ release_ms = [100, 1200] }", "operators.nodes=12", stake]);
        Trial::run(scenario, &Options::default()).figure("quorum_ms.p50")
    };
    let by_votes = quorum_ms("chain.stake=[]");
    assert_eq!(quorum_ms("chain.stake=[[1, 32]]"), by_votes);
    assert_ne!(quorum_ms("chain.stake=[[0.001, 1000000], [0.999, 1]]"), by_votes);
}

/// Every operator's node is below the minimum.
#[test]
fn a_run_that_owes_no_vote_fails_for_that_alone() {
    assert_all([ordinary(&["operators.nodes=1", "operators.cores=0.19"])].into_iter(), Trial::is_idle);
}

#[test]
#[ignore = "long"]
fn three_hundred_random_networks_keep_the_promises() {
    assert_all_pass((0..300).map(small));
}

/// `small` must go on drawing the same scenarios for these.
#[test]
#[ignore = "long"]
fn seeds_that_ever_failed_keep_the_promises() {
    assert_all_pass(EVER_FAILED.iter().copied().map(small));
}

/// The roster has one node. It restarts, and its builder still holds the votes of its last life.
#[test]
fn a_lone_node_is_not_ready_while_its_builder_holds_more() {
    let trial = Trial::run(small(146812), &Options::default());
    assert!(trial.passed_but_for(&[Clause::SomethingOwed]), "{trial}");
}

/// The target's load for each node. The other `box-128` scenarios are known issues.
#[test]
#[ignore = "long"]
fn networks_of_128_nodes_keep_the_promises() {
    let texts = [
        include_str!("../../../scenarios/box-128.toml"),
        include_str!("../../../scenarios/box-128-burst.toml"),
        include_str!("../../../scenarios/box-128-faults.toml"),
        include_str!("../../../scenarios/box-128-thin.toml"),
    ];
    for trial in trials(texts.map(|text| Scenario::parse(text).unwrap()), &Options::default()) {
        assert!(passes(&trial), "{trial}");
    }
}

#[test]
#[ignore = "long"]
fn a_region_that_is_cut_off_as_its_cells_leave_is_heard() {
    let _turn = FULL_SIZE.lock();
    let scenario = Scenario::parse(include_str!("../cases/58-cut-as-cells-leave.toml")).unwrap();
    let trial = Trial::run(scenario, &Options::default());
    assert!(passes(&trial), "{trial}");
}

/// In the first a clock is so fast that the core has ended the slot by two-thirds of it. In the others a node is so
/// slow that its core has not ended it by the time that it is judged.
#[test]
fn a_node_is_read_by_the_clock_however_early_or_late_its_core_ends_the_slot() {
    assert_all_pass([149608, 141509, 142700, 143006, 147500, 148040].map(small).into_iter());
}

/// Whether it broke no promise but that of delivery.
fn is_safe(trial: &Trial) -> bool {
    trial.passed_but_for(&[Clause::Delivered, Clause::LateSpread, Clause::LateDelivered])
}

#[test]
#[ignore = "long"]
fn the_shipped_signer_keeps_its_promise_through_random_faults() {
    let (mut failures, mut barred) = (Vec::new(), 0.0);
    let cases = (1000..1200).map(small).filter(|case| !case.faults.is_empty() && case.attacks.is_empty());
    run_all(
        cases,
        |case| Trial::run(case, &Options::default()),
        |trial| {
            barred += trial.figure("counters.signer_refused/barred").unwrap_or(0.0);
            failures.extend((!passes(&trial)).then(|| trial.to_string()));
        },
    );
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(barred > 100.0, "restarted signers must have been tempted");
}

/// It has no seals for the slot after its start, and one of its cores would take 4.9 s over the singles, one by one.
#[test]
fn a_large_signer_that_has_restarted_votes_within_the_slot() {
    let scenario = Scenario::parse(
        r#"
        name = "whale"
        slots = 3
        warmup_slots = 1
        chain = { validators = 12000, committees = 64 }
        operators = { nodes = 1, builders = 0, cores = 4.1 }
        votes.release_ms = [720, 720]
        fault = [
            { kind = "slow-cpu", at = 0, for = 3, factor = 2, nodes.ids = [0] },
            { kind = "crash", at = 0.335, for = 0.6, nodes.ids = [0] },
        ]
        "#,
    );
    let mut scenario = scenario.unwrap();
    assert_all_pass([scenario.clone()].into_iter());
    scenario.operators.cores = 3.0;
    let trial = Trial::run(scenario.clone(), &Options::default());
    assert!(passes(&trial), "{trial}");
    // At these prices the table saves nothing, so the runs above are hard enough to need it, or the fourth core.
    assert!(Trial::run(scenario, &Options::first_round()).broken().contains(&Clause::VotesWhenAsked));
}

#[test]
fn a_signer_votes_in_every_slot_if_one_sync_fits() {
    for ms in [900.0, 1400.0, 1800.0, 2500.0] {
        let mut scenario = Scenario::parse(include_str!("../../../scenarios/slow-sync.toml")).unwrap();
        scenario.faults[0].ms = Some(ms);
        let trial = Trial::run(scenario, &Options::default());
        assert!(passes(&trial) && trial.figure("slot_end_coverage.min") == Some(1.0), "{ms} ms: {trial}");
    }
}

#[test]
fn an_attack_that_makes_the_core_compute_shows_in_its_cpu_time() {
    let cpu_ms = |changes: &[&str], costs: &str| {
        let options = Options { costs: Costs::default().with(costs).unwrap(), ..Options::default() };
        means(ordinary(changes), &options, ["per_node_slot.cpu_ms.mean"])[0]
    };
    let for_sets = |changes: &[&str]| cpu_ms(changes, "set = 0.1") - cpu_ms(changes, "set = 0");
    let overlap = r#"attack=[{ kind = "overlap", at = 0, for = 2, nodes = { share = 0.2 }, per_second = 200, k = 20 }]"#;
    assert!(for_sets(&[overlap]) > 2.0 * for_sets(&[]).max(0.1));
}

/// Each of the four nodes has one batch in each of the two committees, and hands both over at once.
#[test]
fn a_signer_pays_once_for_verifying_its_votes_and_each_of_its_seals() {
    let own_checks = |unsealed| {
        let few = ["operators={ nodes = 4 }", "chain={ validators = 80, committees = 2 }", "slots=1"];
        let scenario = ordinary(&[&few[..], &[&format!("votes={{ unsealed = {unsealed} }}")]].concat());
        simulate(scenario, Options::default(), |_| {}).usage.count(Work::OwnChecks)
    };
    assert_eq!([1, 0].map(own_checks), [4, 4 * (1 + 2 * 2)]);
}

#[test]
fn datagrams_that_are_lost_stay_lost() {
    let run = |loss: &str| {
        let finished = simulate(ordinary(&[loss]), Options::default(), |_| {});
        let coverage = finished.report.to_json()["slot_end_coverage"]["mean"].as_f64().unwrap();
        assert!(is_safe(&Trial::run(ordinary(&[loss]), &Options::default())));
        (coverage, finished.usage.count(Work::Receiving) as f64 / finished.usage.count(Work::Sending) as f64)
    };
    let ((coverage, arrived), (_, arrived_at_half)) = (run("network.loss=0"), run("network.loss=0.5"));
    assert_eq!(coverage, 1.0);
    assert!(arrived > 0.99 && (0.45..0.55).contains(&arrived_at_half), "{arrived} {arrived_at_half}");
}

#[test]
fn nodes_that_share_a_machine_slow_each_other() {
    let settle = |cores| {
        let options = Options { machines: Some(Machines { count: 2, cores }), ..Options::default() };
        early_settle_ms(&[], &options)
    };
    let ample = settle(64.0);
    // The last figure is a builder's, whose fixed wait hides a small delay.
    for (shared, figures) in [(settle(1.0), 0..2), (settle(0.75), 0..3)] {
        figures.for_each(|at| assert!(shared[at] > ample[at] + 50.0, "{shared:?} {ample:?}"));
    }
}

#[test]
fn the_suites_draw_only_valid_scenarios() {
    for scenario in (0..2000).map(small).chain((0..2000).map(large)).chain(sweeps(1)) {
        assert_eq!(Scenario::parse(&scenario.to_toml()).unwrap(), scenario);
    }
}

#[test]
fn a_strategy_that_loses_votes_fails_the_run() {
    let trial = Trial::run(ordinary(&[]), &Options { strategy: Strategy::Naive, ..Options::default() });
    assert!(trial.result.as_ref().unwrap().promise(check::Promise::Delivery).broken > 0, "{trial}");
}

#[test]
fn time_spent_on_the_cpu_and_the_wire_shows_in_the_settle_time() {
    let changes = [&[][..], &["operators.cores=0.2"], &["network.rtt_ms.eu-asia=380"]];
    let [usual, slow, far] = changes.map(|changes| early_settle_ms(changes, &Options::default()));
    assert!(usual.iter().all(|ms| *ms > 110.0), "votes cannot outrun the longest link");
    (1..3).for_each(|at| assert!(slow[at] > usual[at], "{usual:?} {slow:?}"));
    // Whether one cell just misses a wave moves the slowest roster node by more than its CPU or its link does.
    let [usual_mean, slow_mean, far_mean] = changes.map(|changes| {
        let case = ordinary(&[&["votes.release_ms=[900, 900]", "operators.builders=0"], changes].concat());
        means(case, &Options::default(), ["settle_ms.max", "settle_ms.p50"])
    });
    (0..2).for_each(|at| assert!(slow_mean[at] > usual_mean[at], "{usual_mean:?} {slow_mean:?}"));
    let [usual_built, slow_built] = [changes[0], changes[1]].map(|changes| {
        let case = ordinary(&[&["votes.release_ms=[900, 900]", "operators.builders=1"], changes].concat());
        means(case, &Options::default(), ["settle_ms.max", "settle_ms.p50"])
    });
    (0..2).for_each(|at| assert!(slow_built[at] > usual_built[at], "{usual_built:?} {slow_built:?}"));
    // The longer link still fits within the builder's wait.
    assert!(far[1] > usual[1] + 50.0, "{usual:?} {far:?}");
    (0..2).for_each(|at| assert!(far_mean[at] > usual_mean[at] + 50.0, "{usual_mean:?} {far_mean:?}"));
}

#[test]
fn stand_in_signatures_fail_where_real_ones_would() {
    let mut world = World::new(Plan::new(ordinary(&[])), Options::default());
    world.timetable.cover(Slot(0), Slot(0), &world.plan);
    let table = world.timetable.slot(Slot(0)).unwrap();
    let vote = |seats: std::ops::Range<u16>, value: usize| {
        world.timetable.sign(&table.view, 0, &seats.map(Seat).collect(), Signable::Vote(&table.values[value]))
    };
    let error = vote(9..10, 0);
    let points = [
        vote(0..2, 0).plus(&vote(2..4, 0)),
        vote(0..3, 0),
        vote(0..3, 0).plus(&vote(2..4, 0)),
        vote(0..4, 1),
        vote(0..4, 0).plus(&error),
        vote(0..4, 0).minus(&error),
        vote(0..4, 0).plus(&StandIn::OUTSIDE_SUBGROUP),
    ];
    let claim = |(sender, point): (u32, StandIn)| {
        let (value, seats) = (table.values[0].clone(), Seats::from(Seat(0)..Seat(4)));
        let message =
            Arc::new(Message { committee: 0, value, seats, signature: point.to_bytes(), form: Form::Merge });
        let (view, sender, vote) = (
            table.view.clone(),
            Source::Peer(Peer::Node(NodeId(sender))),
            Some(VoteClaim { message, known: None }),
        );
        Claim { view, committee: 0, sender, vote, seal: None }
    };
    let claims: Vec<_> = (0..).zip(points).map(claim).collect();
    let (outcomes, _) = checker::check(&claims, &world.timetable, &Costs::default(), &mut Usage::default());
    assert!(matches!(outcomes[0], Outcome::Valid(_)));
    assert!(outcomes[1..].iter().all(|outcome| matches!(outcome, Outcome::Invalid)), "{outcomes:?}");
}
