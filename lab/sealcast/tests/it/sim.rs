//! `sealcast sim` does not pass a run that tried nothing, and finds the shortest slot.

use crate::support::sealcast;

fn exit_code(args: &[&str]) -> Option<i32> {
    let out = tempfile::tempdir().unwrap();
    sealcast().arg("sim").args(args).arg("--out").arg(out.path()).output().unwrap().status.code()
}

#[test]
fn a_range_that_holds_no_seed_is_refused() {
    assert_eq!(exit_code(&["--random", "9..3"]), Some(2));
    assert_eq!(exit_code(&["--random", "3..3"]), Some(2));
}

#[test]
fn a_run_or_a_range_that_owes_no_vote_fails() {
    let scenario = concat!(env!("CARGO_MANIFEST_DIR"), "/scenarios/devnet.toml");
    assert_eq!(exit_code(&[scenario]), Some(0));
    assert_eq!(exit_code(&[scenario, "--set", "operators.cores=0.19"]), Some(1));
    assert_eq!(exit_code(&["--random", "273", "--size", "small"]), Some(1));
}

/// Six nodes on two continents.
const FAR: &str = r#"
name = "far"
slots = 2
warmup_slots = 1
chain = { validators = 60, committees = 2 }
operators = { nodes = 6 }
votes = { release_ms = [1000, 1300] }
network = { regions = { eu = 0.5, asia = 0.5 }, rtt_ms = { eu-eu = 20, asia-asia = 20, eu-asia = 300 } }
"#;

/// A search for the shortest slot of [`FAR`] that has ended.
struct Searched {
    code: Option<i32>,
    printed: String,
    out: tempfile::TempDir,
}

impl Searched {
    fn with(args: &str) -> Self {
        let out = tempfile::tempdir().unwrap();
        std::fs::write(out.path().join("far.toml"), FAR).unwrap();
        let mut command = sealcast();
        command.current_dir(&out).args(["sim", "far.toml", "--shortest-slot", "--out", "."]);
        let output = command.args(args.split_whitespace()).output().unwrap();
        let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        Self { code: output.status.code(), printed, out }
    }

    fn file(&self, name: &str) -> serde_json::Value {
        serde_json::from_slice(&std::fs::read(self.out.path().join(name)).unwrap()).unwrap()
    }

    fn answer(&self) -> Option<u64> {
        self.file("shortest-slot.json")["shortest_slot_ms"].as_u64()
    }

    /// Runs `sealcast` in its folder.
    fn replay(&self, args: &str) -> Option<i32> {
        sealcast().current_dir(&self.out).args(args.split_whitespace()).output().unwrap().status.code()
    }
}

#[test]
fn the_shortest_slot_passes_on_every_seed_and_the_failure_below_it_can_be_replayed() {
    let search = Searched::with("--seed 7 --seeds 2 --cost-factor 2");
    let ms = search.answer().unwrap();
    assert!(
        search.printed.ends_with(&format!("Shortest slot: {ms} ms, on seeds 7 to 8.\n")),
        "{}",
        search.printed
    );
    // A vote that is cast at 32.5% of the slot needs 150 ms to cross.
    assert!(search.code == Some(0) && (400..4000).contains(&ms), "{}", search.printed);
    let report = search.file("report.json");
    assert!(report["slot_ms"] == ms && report["passed"] == true && report["quorum_ms"]["p99"].is_number());
    for seed in [7, 8] {
        assert_eq!(search.replay(&format!("sim slot-{ms}.toml --seed {seed} --cost-factor 2")), Some(0));
    }
    let line = search.printed.lines().find_map(|line| line.split_once(": sealcast ")).unwrap().1;
    assert!(line.ends_with("--cost-factor 2") && search.replay(line) == Some(1), "{line}");
}

#[test]
fn a_search_has_fresh_seeds_unless_it_is_given_one_and_then_the_same_runs_on_any_cores() {
    let [first, second] =
        ["--jobs 1", "--jobs 1"].map(|args| Searched::with(args).file("shortest-slot.json"));
    assert_ne!(first["seeds"], second["seeds"]);
    assert_eq!(
        Searched::with(&format!("--jobs 5 --seed {}", first["seeds"][0])).file("shortest-slot.json"),
        first
    );
}

#[test]
fn a_slot_that_keeps_every_promise_with_no_quorum_is_no_answer() {
    let search = Searched::with("--seed 7 --set votes.absent=0.5");
    assert_eq!((search.code, search.answer()), (Some(1), None), "{}", search.printed);
    assert!(
        search.printed.contains("12000           7  FAILED: slot 1 (#0): no quorum"),
        "{}",
        search.printed
    );
    assert_eq!(search.file("report.json")["by_slot"].as_array().unwrap().len(), 2, "it was stopped there");
    assert_eq!(search.replay("sim slot-12000.toml"), Some(0));
}

#[test]
fn blocks_that_take_as_long_in_any_slot_need_a_longer_one() {
    let [scaled, fixed] =
        ["--seed 7", "--seed 7 --fixed-release"].map(|args| Searched::with(args).answer().unwrap());
    assert!(scaled < 1300 && fixed > 1300, "{scaled}, {fixed}");
}

#[test]
fn a_search_that_makes_no_sense_is_refused_before_any_run() {
    let cases = [
        ("--seeds 0", "--seeds"),
        ("--jobs 0", "--jobs"),
        ("--naive", "--naive"),
        ("--set operators.node=3", "node"),
        ("--seed 9223372036854775807", "below 2^63"),
    ];
    for (args, named) in cases {
        let search = Searched::with(args);
        assert!(search.code == Some(2) && search.printed.contains(named), "{args}: {}", search.printed);
        assert_eq!(search.out.path().read_dir().unwrap().count(), 1);
    }
    assert_eq!(exit_code(&["--random", "1", "--seeds", "2"]), Some(2));
    assert_eq!(
        exit_code(&[concat!(env!("CARGO_MANIFEST_DIR"), "/scenarios/devnet.toml"), "--seeds", "2"]),
        Some(2)
    );
}
