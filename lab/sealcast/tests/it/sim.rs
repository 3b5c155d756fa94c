//! `sealcast sim` does not pass a run that tried nothing.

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
