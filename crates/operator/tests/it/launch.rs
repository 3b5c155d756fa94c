//! A record that is begun before its keys can have voted, on a chain that has never justified.

use std::process::Command;

use serde_json::json;
use types::{AttestationData, Checkpoint, Slot};

use crate::own_chain::{CHAIN, fed_from_outside, post_slot, tell_epochs};
use crate::support::{refuses, sealcast, wait_for};
use crate::testnet::{Shape, Testnet};

pub(crate) fn begin_record(net: &Testnet, keys: &str, folder: &str) -> Command {
    let mut command = sealcast();
    command.args(["keys", "begin-record", "--interop-keys", keys, "--node", &net.url(0, "")]);
    command.arg("--network").arg(&net.configs[0].network).arg("--data-dir").arg(net.path(folder));
    command
}

pub(crate) fn output(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Tells node 0 of the running slot, with genesis as its source.
fn tell(net: &Testnet) {
    let slot = net.slot();
    tell_epochs(net, &[0], Some(slot), &[]);
    let value = CHAIN.value(&net.network.spec, Slot(slot), 0);
    let value = AttestationData { source: Checkpoint::default(), ..value };
    post_slot(net, 0, &json!({"slot": slot.to_string(), "values": [value]}));
}

/// A lone node, whose first 8 of 16 keys had their record begun before genesis. It starts long after.
fn late_node() -> Testnet {
    let mut net = fed_from_outside(Shape { nodes: 1, validators: 16, committees: 1, ..Shape::default() });
    net.begin_in(600);
    output(&mut begin_record(&net, "0-7", "data-0"));
    net.network.spec.genesis_time -= 1200;
    net.network.save(&net.configs[0].network).unwrap();
    net.start(0);
    net
}

#[test]
fn a_signer_that_missed_genesis_can_be_vouched_for_only_with_the_keys_whose_record_was_begun() {
    let net = late_node();
    let refused = || net.metric(0, r#"sealcast_votes_not_signed_total{reason="needs_vouch"}"#);
    wait_for("a refusal", || {
        tell(&net);
        refused().filter(|count| *count >= 16.0)
    });
    let says = |words: [&str; 2]| {
        wait_for(words[0], || {
            tell(&net);
            let (status, body) = net.get(0, "/eth/v1/node/health")?;
            (status == 200 && words.iter().all(|it| body.contains(it))).then_some(())
        })
    };
    says(["not signing", "sealcast keys vouch"]);
    let said = output(sealcast().args(["keys", "vouch", "--data-dir"]).arg(net.path("data-0")));
    assert!(said.contains("vouched for 8 keys"), "{said}");
    let voted = wait_for("votes", || {
        tell(&net);
        net.logged(0, "slot ended").into_iter().find(|end| end["votes"] != 0)
    });
    assert_eq!(voted["votes"], 8);
    says(["ready", "state"]);
}

#[test]
fn after_genesis_a_record_is_begun_only_for_keys_that_a_current_node_shows_not_to_be_active() {
    let net = late_node();
    wait_for("the API", || net.get(0, "/metrics"));
    refuses(&mut begin_record(&net, "16-17", "other"), &["genesis has passed", "present epoch"]);
    std::thread::scope(|scope| {
        let commands = scope.spawn(|| {
            refuses(&mut begin_record(&net, "8-15", "other"), &["too late"]);
            assert!(!net.path("other").exists());
            output(&mut begin_record(&net, "13-17", "other"))
        });
        wait_for("the commands", || {
            tell(&net);
            commands.is_finished().then_some(())
        });
        let said = commands.join().unwrap();
        assert!(said.contains("record of 2 keys") && said.contains("left out 3"), "{said}");
    });
}
