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

#[test]
fn no_mistake_shows_a_beacon_nodes_password() {
    let folder = tempfile::tempdir().unwrap();
    let command = |line: &str| {
        let mut command = sealcast();
        command.current_dir(&folder).args(line.split(' '));
        command
    };
    let write = |name: &str, text: &str| std::fs::write(folder.path().join(name), text).unwrap();
    let refused = |line: &str, words: &[&str]| {
        let said = refuses(&mut command(line), words);
        assert!(!said.contains("hunter"), "{said}");
    };
    for (line, problem) in [
        ("beacon_nodes = 'http://me:hunter2@host'", "expected a sequence"),
        ("beacon_nodes = 'https://host/hunter2'", "expected a sequence"),
        ("beacon_node = ['http://me:hunter2@host']", "unknown field `beacon_node`"),
        ("beacon_nodes = [http://me:hunter2@host]", ""),
        ("beacon_nodes = ['http://me:hunter2@host]", ""),
    ] {
        write("node.toml", &format!("data_dir = 'data'\n{line}\n"));
        refused("node --config node.toml", &["line 2", problem]);
    }

    assert!(command("network new network.toml --interop 8").output().unwrap().status.success());
    let text = std::fs::read_to_string(folder.path().join("network.toml")).unwrap();
    write("network.toml", &text.replace("feed = \"development\"", "feed = \"beacon\""));
    for mistake in [
        "http://me:hunter2,hunter3@host:port",
        "http://host:hunter2",
        "htp://host/hunter2",
        "http://other http://me:hunter2@host",
    ] {
        refused(&format!("node --beacon-node {mistake}"), &["host"]);
    }
}

#[test]
fn the_doctor_shows_no_token_that_is_in_an_address() {
    let folder = tempfile::tempdir().unwrap();
    let doctor =
        sealcast().current_dir(&folder).args(["doctor", "--api", "http://me:hunter2@127.0.0.1:1"]).output();
    let said = String::from_utf8(doctor.unwrap().stdout).unwrap();
    assert!(said.contains("answers at http://127.0.0.1:1") && !said.contains("hunter"), "{said}");
}

#[test]
fn the_version_names_the_wire() {
    let said = String::from_utf8(sealcast().arg("--version").output().unwrap().stdout).unwrap();
    assert!(
        said.starts_with("sealcast ") && said.ends_with(&format!("wire {})\n", protocol::wire::VERSION)),
        "{said}"
    );
}

#[test]
fn doctor_fails_what_a_start_would_refuse() {
    let (desk, _) = crate::keys::Desk::new();
    let record = signer::Record::open(&desk.dir.path().join("foreign/signer"), types::Hash256::ZERO);
    record.unwrap().begin(&[]).unwrap();
    let keys = "signer.interop_keys = '0'";
    for (settings, words) in [
        ("signer.keystores = 'keystores'\nsigner.keymanager_api = '127.0.0.1:9'", "--keymanager-token-file"),
        ("signer.signing_api = '0.0.0.0:9'", "other machines"),
        ("signer.sign_exits = true", "needs --signing-api"),
        ("beacon_nodes = ['http://127.0.0.1:9']", "--beacon-node is set"),
        ("data_dir = 'foreign'", "another network"),
    ] {
        let api = crate::testnet::free_address();
        desk.write("node.toml", format!("api.listen = '{api}'\n{keys}\n{settings}"));
        refuses(&mut desk.command("node --config node.toml"), &[words]);
        let report =
            String::from_utf8(desk.command("doctor --config node.toml").output().unwrap().stdout).unwrap();
        assert!(report.lines().any(|line| line.starts_with("FAIL") && line.contains(words)), "{report}");
    }
}

#[test]
fn doctor_warns_of_a_record_that_may_have_lost_votes() {
    let (desk, _) = crate::keys::Desk::new();
    let spec = chain::Network::load(&desk.dir.path().join("network.toml")).unwrap().spec;
    let record = signer::Record::open(&desk.dir.path().join("data/signer"), spec.genesis_validators_root);
    record.unwrap().begin(&[]).unwrap();
    desk.write(
        "node.toml",
        format!("api.listen = '{}'\nsigner.interop_keys = '0'", crate::testnet::free_address()),
    );
    let warns = || {
        let report = desk.command("doctor --config node.toml").output().unwrap().stdout;
        String::from_utf8(report).unwrap().contains("may have lost votes")
    };
    assert!(!warns());
    desk.write("data/signer/last-write-lost", "");
    assert!(warns());
}

#[test]
fn printed_settings_name_the_same_files_wherever_they_are_saved() {
    let (desk, _) = crate::keys::Desk::new();
    desk.write("conf/old.toml", "signer.keystores = 'keystores'");
    for (command, saved) in [("node", "conf/new.toml"), ("signer", "conf/new.toml"), ("node", "new.toml")] {
        let printed = desk.run(&format!("{command} --config conf/old.toml --data-dir here --print-config"));
        desk.write(saved, &printed);
        assert_eq!(desk.run(&format!("{command} --config {saved} --print-config")), printed);
    }
}

#[test]
fn a_flag_overrides_a_list_in_the_settings_file() {
    let (desk, _) = crate::keys::Desk::new();
    desk.write("node.toml", "stopped_nodes = [1]");
    for (flags, list) in [("", "[1]"), (" --stopped-node 2", "[2]")] {
        let printed = desk.run(&format!("node --config node.toml --print-config{flags}"));
        assert!(printed.contains(&format!("stopped_nodes = {list}")), "{printed}");
    }
}
