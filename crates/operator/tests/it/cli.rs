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

#[test]
fn a_missing_folder_of_keystores_is_named_with_its_fix() {
    let words = ["nowhere", "sealcast keys new"];
    refuses(
        sealcast().args(["keys", "deposits", "d.json", "--keystores", "nowhere", "--password-file", "p"]),
        &words,
    );
}

#[test]
fn a_secret_that_is_named_in_place_of_a_toml_file_is_not_shown() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("password"), "hunter2+hunter2=\n").unwrap();
    for flags in [["network", "show"], ["node", "--config"], ["signer", "--config"], ["node", "--network"]] {
        let said =
            refuses(sealcast().current_dir(&folder).args(flags).arg("password"), &["password", ".toml"]);
        assert!(!said.contains("hunter2"), "{said}");
    }
}
