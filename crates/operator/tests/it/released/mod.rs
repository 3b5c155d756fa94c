//! What earlier releases have stored opens whole. Never write a release's folder again: add one for the next.
//!
//! The binary of 0.1.0 made all that is in `0.1.0`. It imported a history that bars one of five keys, ran a lone node
//! into slot 9, and exported `history.json` and `seals.json` from a copy of its data. In `external` it took one change of
//! a chain, and in `marked` it made a key under a password file with a byte order mark.
//!
//! In `0.1.0-changes`, the same binary took epochs 2 to 6 of a chain, with every kind of change. In `0.1.0-import`
//! it only imported a history.

mod a812170d;

mod fed;

use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use chain::external::ExternalFeed;
use chain::{Feed, Network};
use node::{Clock, Config, Hooks};
use serde_json::{Value, json};
use signer::keys::{KeptHistory, keystores_in, unlock};
use tempfile::TempDir;
use types::Slot;

use crate::support::{exclusive, http, unix_time, wait_for};
use crate::testnet::free_address;

/// Of the chain in `0.1.0-changes`.
const BOOT_HASH: &str = "0x72ffaa2e5f430890e09b8c5b82c1f48b9782ee66ecf01831380d645b13359023";

pub(crate) fn copy_of(release: &str) -> TempDir {
    let from = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/it/released").join(release).join(".");
    let copy = TempDir::new().unwrap();
    assert!(Command::new("cp").arg("-R").arg(from).arg(copy.path()).status().unwrap().success());
    copy
}

fn json_in(file: &Path) -> Value {
    serde_json::from_slice(&fs::read(file).unwrap()).unwrap()
}

#[test]
fn the_record_keys_identity_and_chain_changes_of_0_1_0_are_read_as_they_were_written() {
    let (_turn, copy) = (exclusive(), copy_of("0.1.0"));
    let path = |name: &str| copy.path().join(name);
    let network = Network::load(&path("network.toml")).unwrap();
    assert_eq!((network.open_registry().unwrap().count(), network.changes.len()), (5, 1));
    let peer_id = node::identity::peer_id(&node::identity::load(&path("node.key")).unwrap());
    assert!(network.roster.active().any(|(_, node)| node.peer_id == peer_id));

    let spec = &network.spec;
    // The first opening writes to it, so the second reads this release's own format.
    for _ in 0..2 {
        let mut record = signer::Record::open(&path("data/signer"), spec.genesis_validators_root).unwrap();
        let mut exported = record.export_at(spec, spec.slot_start(Slot(9)), true);
        let mut expected = json_in(&path("history.json"));
        assert_eq!(json!(record.export())["data"][0], expected["data"][0]);
        // The barred key has never voted with this record, so the vouch does not keep its source low.
        expected["data"][0]["signed_attestations"][0]["source_epoch"] = json!("8");
        assert_eq!(json!(exported), expected);
        assert_eq!(json!(record.export_seals()), json_in(&path("seals.json")));
        assert!(record.can_be_vouched_for());
        exported.data.clear();
        record.import(&exported, None).unwrap();
    }

    assert_eq!(unlock(&keystores_in(&path("marked")).unwrap(), &path("marked/password")).unwrap().len(), 1);
    let external = Network::load(&path("external/network.toml")).unwrap();
    let feed = ExternalFeed::open(&external, &path("external/data/chain"), external.spec.slot_start(Slot(3)));
    assert_eq!(feed.unwrap().status().changes, 1);
}

#[test]
fn the_chain_changes_of_0_1_0_are_whole_before_and_after_they_move_into_the_log() {
    let copy = copy_of("0.1.0-changes");
    let (network, dir) =
        (Network::load(&copy.path().join("network.toml")).unwrap(), copy.path().join("data/chain"));
    let now = network.spec.slot_start(Slot(5));
    let files = [0, 1, 2]
        .map(|nth| ExternalFeed::log_path(&network, &dir).with_file_name(format!("change-00000{nth}.json")));
    let posts = files.each_ref().map(|file| json_in(file)["data"].take());
    for _ in 0..2 {
        let feed = ExternalFeed::open(&network, &dir, now).unwrap();
        // A chain may have published it, so every release must arrive at the same.
        assert_eq!((feed.status().changes, &*feed.status().boot_hash.to_string()), (3, BOOT_HASH));
        let active = |epoch| json!(feed.epoch(epoch).unwrap().registry.validators().active_in(epoch));
        assert_eq!(
            json!([3, 4, 6].map(active)),
            json!([[0, 1, 2, 3, 4, 5], [1, 2, 3, 4, 5], [1, 2, 3, 4, 6]])
        );
        let last = feed.epoch(6).unwrap();
        assert_eq!(
            json!(last.registry.validators().runs()),
            json!([[0, 1, 0], [1, 1, 1], [2, 2, 0], [4, 1, 1], [6, 1, 0]])
        );
        assert_eq!(json!(last.roster.nodes()), posts[1]["nodes"]);
        let key = types::PublicKeyBytes::from(last.registry.key(6.into()).unwrap());
        assert_eq!(json!(key), posts[2]["deposits"][0]["pubkey"]);
        for post in &posts {
            feed.give_epoch(serde_json::from_value(post.clone()).unwrap(), now)
                .expect("it is known for a repeat");
        }
        feed.save_changes().unwrap();
        files.iter().for_each(|file| drop(fs::remove_file(file)));
    }
}

fn served(api: SocketAddr, slot: Slot) -> Option<Value> {
    let reply = http().get(format!("http://{api}/sealcast/v1/aggregates/{slot}")).send().ok()?;
    reply.json::<Value>().ok()?["data"].get(0).cloned()
}

fn config_in(folder: &Path) -> Config {
    let mut config = Config {
        network: folder.join("network.toml"),
        data_dir: folder.join("data"),
        identity: Some(folder.join("node.key")),
        listen: Some(free_address()),
        ..Config::default()
    };
    config.api.listen = free_address();
    config
}

/// Runs a node in this process, where its clock can be set, for as long as `story` takes.
fn while_running(config: &Config, clock: Clock, story: impl FnOnce()) {
    let (stop, stopped) = tokio::sync::oneshot::channel::<()>();
    let hooks = Hooks { clock, shutdown: Some(Box::pin(async { drop(stopped.await) })), ..Hooks::default() };
    std::thread::scope(|scope| {
        let _stop_when_dropped = stop;
        scope.spawn(|| node::run(config, hooks).unwrap());
        story();
    });
}

#[test]
fn a_node_that_is_upgraded_from_0_1_0_serves_its_last_slots() {
    serves_its_last_slots("0.1.0");
}

fn serves_its_last_slots(release: &str) {
    let (_turn, copy) = (exclusive(), copy_of(release));
    let (config, micros) = (config_in(copy.path()), |time: Duration| time.as_micros() as i64);
    let offset =
        micros(Network::load(&config.network).unwrap().spec.slot_start(Slot(10))) - micros(unix_time());
    while_running(&config, Clock::skewed(move || offset), || {
        let before = &json_in(&copy.path().join("aggregates-of-slot-7.json"))["data"][0];
        let after = wait_for("slot 7", || served(config.api.listen, Slot(7)));
        assert!(["aggregation_bits", "data", "signature"].iter().all(|field| before[field] == after[field]));
    });
}

#[test]
fn a_node_that_is_upgraded_from_0_1_0_votes_with_all_but_the_barred_key_and_keeps_its_history() {
    votes_with_four_keys_and_keeps_their_history("0.1.0");
}

fn votes_with_four_keys_and_keeps_their_history(release: &str) {
    let (_turn, copy) = (exclusive(), copy_of(release));
    let (mut config, keystores) = (config_in(copy.path()), copy.path().join("keystores"));
    config.signer.keystores = Some(keystores.clone());
    config.signer.password_file = Some(copy.path().join("password"));
    let spec = Network::load(&config.network).unwrap().spec;
    let voters_of_the_last_slot = || {
        let aggregate = served(config.api.listen, spec.slot_at(unix_time())? - 1)?;
        Some(u8::from_str_radix(&aggregate["aggregation_bits"].as_str()?[2..], 16).ok()?.count_ones() - 1)
    };
    // The upgrade step, since by now the roster has a second node, which is not up.
    node::known_time::confirm(&config.data_dir, unix_time()).unwrap();
    while_running(&config, Clock::default(), || {
        assert_eq!(wait_for("votes", || voters_of_the_last_slot().filter(|voters| *voters >= 4)), 4);
        let kept = || KeptHistory::read(&keystores).unwrap().floors(spec.genesis_validators_root);
        wait_for("the import to be kept with the keys", || {
            (kept() != signer::Floors::default()).then_some(())
        });
    });
}
