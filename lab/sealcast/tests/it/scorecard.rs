//! `sealcast scorecard`, on networks that are small enough for a test.

use std::path::Path;

use serde_json::Value;

use crate::support::sealcast;

/// The exit code and all output of a command line, run from the root of the repository.
fn run(line: &str) -> (Option<i32>, String) {
    let root = env!("CARGO_MANIFEST_DIR");
    let output = sealcast().current_dir(root).args(line.split_whitespace()).output().unwrap();
    (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

fn json(path: &Path) -> Value {
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

#[test]
fn a_comparison_repeats_the_saved_workload_and_never_overwrites_it() {
    let dir = tempfile::tempdir().unwrap();
    let [old, new, fresh] = ["old", "new", "fresh"].map(|name| dir.path().join(name).display().to_string());
    run(&format!("scorecard tidy/ample random --nodes 6 --random 1 --seed 3 --save {old}"));
    let (_, output) = run(&format!("scorecard tidy/ample --compare {old} --save {new}"));
    let [before, after] = [&old, &new].map(|path| json(path.as_ref()));
    let tidy = |card: &Value| card["rows"]["tidy/ample"]["outcome"]["figures"].clone();
    assert_eq!(tidy(&before), tidy(&after));
    assert_eq!((&tidy(&after)["owed"], &tidy(&after)["misses"]), (&(14 * 64).into(), &0.into()));
    assert!(output.contains("896 >    896"), "{output}");
    assert!(before["rows"]["random"]["outcome"]["figures"]["owed"].as_u64() > Some(0));

    run(&format!("scorecard tidy/short --save {new} --resume"));
    let resumed = json(new.as_ref());
    assert_eq!((tidy(&resumed), resumed["rows"].as_object().unwrap().len()), (tidy(&before), 2));

    run(&format!("scorecard tidy/ample --compare {old} --fresh-seed --save {fresh}"));
    assert_ne!(json(fresh.as_ref())["workload"]["seed"], 3);

    for wrong in [format!("--save {old}"), format!("--compare {old} --nodes 7"), "tydi".into()] {
        assert_eq!(run(&format!("scorecard tidy/ample {wrong}")).0, Some(2), "{wrong}");
    }
    assert_eq!(json(old.as_ref()), before);
}

/// Finds the day's headroom on this seed, and replays both its ends. Returns the misses at the upper one.
fn replay_headroom(seed: u64) -> u64 {
    let dir = tempfile::tempdir().unwrap();
    let card = dir.path().join("card.json");
    let (code, output) =
        run(&format!("scorecard day/headroom --nodes 6 --seed {seed} --save {}", card.display()));
    assert_eq!(code, Some(0), "{output}");
    let found = &json(&card)["rows"]["day/headroom"]["outcome"]["headroom"];
    let replay = output.lines().find_map(|line| line.strip_prefix("    sealcast ")).expect(&output);
    // Signers that are too slow to vote in time owe nothing, but then the slot never settles.
    let misses_and_settles = |line: &str| {
        run(&format!("{line} --out {}", dir.path().display()));
        let report = json(&dir.path().join("report.json"));
        (report["clauses"]["delivered"]["broken"].as_u64().unwrap(), !report["settle_ms"]["p99"].is_null())
    };
    let unscaled = replay.split(" --cost-factor").next().unwrap();
    assert_eq!(
        misses_and_settles(&format!("{unscaled} --cost-factor {}", found["holds"])),
        (0, true),
        "{output}"
    );
    let (misses, settles) = misses_and_settles(replay);
    assert!(misses > 0 || !settles, "{output}");
    misses
}

#[test]
fn the_line_under_a_headroom_replays_its_first_miss() {
    assert_eq!([3, 5].map(|seed| replay_headroom(seed) > 0), [true, true]);
}

#[test]
fn the_shortest_slot_has_a_row_that_is_short_of_cpu_and_still_owes_votes() {
    let dir = tempfile::tempdir().unwrap();
    let card = dir.path().join("card.json");
    let (_, output) = run(&format!("scorecard day-1500ms --nodes 10 --seed 3 --save {}", card.display()));
    let owed = |row: &str| json(&card)["rows"][row]["outcome"]["figures"]["owed"].as_u64().expect(&output);
    assert!(10 * owed("day-1500ms/short") > 9 * owed("day-1500ms/ample"), "{output}");
}
