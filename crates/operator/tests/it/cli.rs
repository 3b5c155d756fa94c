//! The command line's own behaviour.

use crate::support::{refuses, sealcast};

#[test]
fn an_unknown_subcommand_is_bad_input() {
    let output = sealcast().arg("dance").output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("dance"));
}

#[test]
fn the_laboratorys_commands_are_not_there() {
    for command in ["devnet", "sim", "check", "lab-node"] {
        refuses(sealcast().arg(command), &["unrecognized subcommand", command]);
    }
}
