//! What `sealcast doctor` says of a node's next start, and what the metrics say of a healthy one.

use crate::keymanager::with_keystores;
use crate::keys::Desk;
use crate::own_chain::fed_from_outside;
use crate::own_votes::{assert_says, doctor};
use crate::support::wait_for;
use crate::testnet::{Shape, Testnet, free_address};

const MISSED: &str = "sealcast_missed_duties_total";

#[test]
fn it_fails_a_data_folder_or_an_address_with_which_no_key_would_vote() {
    let ((desk, _), api) = (Desk::new(), free_address());
    desk.write("damaged/signer/sealcast-history", "x");
    // Not even root can write these.
    desk.write("record/signer/signing-record.redb/file", "");
    desk.write("folder/signer", "");
    for (settings, words) in [
        ("data_dir = 'damaged'", "sealcast-history: it is damaged"),
        ("data_dir = 'record'", "cannot write record/signer/signing-record.redb"),
        ("data_dir = 'folder'", "cannot write folder/signer"),
        (&format!("signer.signing_api = '{api}'"), "same port"),
        ("listen = '192.0.2.7:9000'", "no address of this machine"),
    ] {
        desk.write("node.toml", format!("api.listen = '{api}'\nsigner.interop_keys = '0'\n{settings}"));
        let report = desk.command("doctor --config node.toml").output().unwrap().stdout;
        assert_says(
            &Vec::from_iter(String::from_utf8(report).unwrap().split_whitespace()).join(" "),
            &[words],
        );
    }
}

#[test]
fn it_takes_a_remote_signers_settings() {
    let ((desk, _), member) = (Desk::new(), free_address());
    let line =
        format!("signer --interop-keys 0 --shared-record http://{member} --token-file lost --print-config");
    desk.write("signer.toml", desk.command(&line).output().unwrap().stdout);
    let report = desk.command("doctor --config signer.toml").output().unwrap();
    assert_eq!(report.status.code(), Some(1));
    assert_says(
        &String::from_utf8(report.stdout).unwrap(),
        &[&format!("{member}: Connection refused"), "token file"],
    );
}

#[test]
fn it_fails_if_keys_that_sign_would_be_retired_after_a_restart() {
    let mut net = Testnet::new(Shape { nodes: 1, ..Shape::default() });
    with_keystores(&mut net, 0..1);
    net.start(0);
    net.wait_for_votes(0, 0, 1);
    assert!(!doctor(&net, 0, None).1.contains("export"));
    let mut kept = signer::keys::KeptHistory::read(&net.path("keystores")).unwrap();
    let (key, folder) =
        (bls::SecretKey::interop(0).public_key(), signer::keys::DataFolder::at(&net.path("copy")));
    kept.retire(net.network.spec.genesis_validators_root, &[key.into()], &<_>::default(), &folder.unwrap());
    kept.save().unwrap();
    let (code, report) = doctor(&net, 0, None);
    assert!(code == 1 && report.contains("1 keys have left with an export"), "{report}");
}

#[test]
fn a_roster_node_whose_chain_has_said_nothing_is_not_called_a_builder() {
    let mut net = fed_from_outside(Shape { nodes: 1, ..Shape::default() });
    net.start(0);
    wait_for("the API", || net.metric(0, MISSED));
    let (_, report) = doctor(&net, 0, None);
    assert!(report.contains("on the network file's roster") && !report.contains("add-node"), "{report}");
}

#[test]
fn keys_that_are_watched_for_miss_no_duty() {
    let mut net = Testnet::new(Shape { nodes: 1, validators: 8, ..Shape::default() });
    net.configs[0].signer.watch_epochs = 1000;
    net.start(0);
    wait_for("the watch", || {
        net.metric(0, "sealcast_signer_keys{state=\"watching\"}").filter(|it| *it == 8.0)
    });
    wait_for("slots with no missed duty", || {
        let (before, ended) = (net.metric(0, MISSED), net.logged(0, "slot ended").len());
        wait_for("three slots", || (net.logged(0, "slot ended").len() >= ended + 3).then_some(()));
        (ended > 0 && net.metric(0, MISSED) == before).then_some(())
    });
}

#[test]
fn it_fails_if_the_running_signer_can_note_its_last_vote_only_in_the_data_folder() {
    let mut net = Testnet::new(Shape { nodes: 1, ..Shape::default() });
    with_keystores(&mut net, 0..1);
    // Permissions would not stop root.
    std::fs::create_dir(net.path("keystores/.sealcast-last-vote")).unwrap();
    // With no place for the note, a first start looks like a lost record.
    node::known_time::confirm(&net.path("data-0"), crate::support::unix_time()).unwrap();
    for (state, fails) in [("data-0/state", true), ("state", false)] {
        let mut command = net.command(0);
        command.env("XDG_STATE_HOME", net.path(state));
        net.start_as(0, command);
        net.wait_for_votes(0, net.slot(), 1);
        let (code, report) = doctor(&net, 0, None);
        assert_eq!(code == 1 && report.contains("the running signer can note"), fails, "{report}");
        net.stop(0, rustix::process::Signal::TERM);
    }
}
