//! What a node tells its operator under faults.

use std::fs;

use crate::support::{exclusive, sealcast};

#[test]
#[ignore = "long"]
fn a_skewed_clock_a_slow_disk_and_lost_votes_are_warned_of_where_they_happen() {
    let (_turn, dir) = (exclusive(), tempfile::tempdir().unwrap());
    let scenario = r#"
        name = "warnings"
        slots = 14
        warmup_slots = 1
        chain = { validators = 40, committees = 2, slot_ms = 1000 }
        operators = { nodes = 5 }
        fault = [
            { kind = "clock-skew", ms = -600, at = 0, for = 14, nodes = { ids = [1] } },
            { kind = "slow-disk", ms = 980, at = 2, for = 8, nodes = { ids = [2] } },
        ]"#;
    let (file, out) = (dir.path().join("warnings.toml"), dir.path().join("out"));
    fs::write(&file, scenario).unwrap();
    sealcast().arg("devnet").arg(file).args(["--strategy", "grid", "--out"]).arg(&out).output().unwrap();
    let warned =
        |node: u32, of: &str| fs::read_to_string(out.join(format!("node-{node}/log"))).unwrap().contains(of);
    assert!(warned(1, "the clock is skewed") && !warned(0, "the clock is skewed"));
    assert!(warned(2, "the disk is slow"));
    assert!(warned(2, "own votes may be left out"));
}
