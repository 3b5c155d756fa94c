//! Keys that are added, removed and watched for while the real binary runs.

use std::collections::HashMap;
use std::fs;
use std::net::SocketAddr;
use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use ::signer::Settings;
use ::signer::keystore::{Keystore, Password, Stretch};
use bls::SecretKey;
use reqwest::Method;
use rustix::process::Signal;
use serde_json::{Value, json};
use types::{PublicKeyBytes, Slot};

use crate::own_votes::{assert_says, doctor};
use crate::signer::{Apart, without_keys};
use crate::support::{http, refuses, sealcast, unix_time, wait_for};
use crate::testnet::{Shape, Testnet, free_address};

const TOKEN: &str = "sesame";
const PASSWORD: &str = "hush";

fn public(index: u32) -> PublicKeyBytes {
    SecretKey::interop(index).public_key().into()
}

fn keystore(index: u32) -> String {
    json!(Keystore::encrypt(&SecretKey::interop(index), &Password::new(PASSWORD), Stretch::Pbkdf2))
        .to_string()
}

/// Settings for a signer with no keys yet and a password for each, and its API.
fn managed(net: &Testnet, name: &str) -> (Settings, Keymanager) {
    let (address, passwords) = (free_address(), net.path(&format!("{name}-passwords")));
    fs::create_dir(&passwords).unwrap();
    fs::write(net.path("token"), TOKEN).unwrap();
    let settings = Settings {
        keystores: Some(net.path(&format!("{name}-keystores"))),
        password_file: Some(passwords),
        keymanager_api: Some(address),
        keymanager_token_file: Some(net.path("token")),
        ..Settings::default()
    };
    (settings, Keymanager(address))
}

/// Starts a signer apart from node 0, and gives a way to read its metrics.
fn start_apart(net: &Testnet, signer: Settings) -> (Apart, impl Fn(&str) -> Option<f64> + use<>) {
    let (metrics, file) = (free_address(), net.path("apart.toml"));
    let config = ::signer::remote::Config {
        data_dir: net.path("apart"),
        nodes: vec![net.url(0, "")],
        metrics: Some(metrics),
        signer,
        ..Default::default()
    };
    fs::write(&file, config.to_toml().unwrap()).unwrap();
    let log = fs::File::create(net.path("apart.log")).unwrap();
    let process = sealcast().args(["signer", "--config"]).arg(file).stderr(log).spawn().unwrap();
    let metric = move |series: &str| {
        let text = http().get(format!("http://{metrics}/metrics")).send().ok()?.text().ok()?;
        text.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
    };
    (Apart(process), metric)
}

#[derive(Clone, Copy)]
struct Keymanager(SocketAddr);

impl Keymanager {
    fn send(self, method: Method, token: Option<&str>, body: &Value) -> Option<(u16, Value)> {
        let request = http().request(method, format!("http://{}/eth/v1/keystores", self.0)).json(body);
        let response =
            token.into_iter().fold(request, |request, token| request.bearer_auth(token)).send().ok()?;
        Some((response.status().as_u16(), response.json().ok()?))
    }

    fn call(self, method: Method, body: &Value) -> Option<Value> {
        let (status, reply) = self.send(method, Some(TOKEN), body)?;
        assert_eq!(status, 200, "{reply}");
        Some(reply)
    }

    /// Waits for the API too.
    fn list(self) -> Vec<PublicKeyBytes> {
        let reply = wait_for("the Keymanager API", || self.call(Method::GET, &Value::Null));
        let key = |it: &Value| serde_json::from_value(it["validating_pubkey"].clone()).unwrap();
        reply["data"].as_array().unwrap().iter().map(key).collect()
    }

    fn import(self, keystores: &[&str], history: &Value) -> Option<Value> {
        let passwords = vec![PASSWORD; keystores.len()];
        self.call(
            Method::POST,
            &json!({"keystores": keystores, "passwords": passwords, "slashing_protection": history}),
        )
    }

    fn delete(self, keys: &[u32]) -> Option<Value> {
        self.call(Method::DELETE, &json!({"pubkeys": Vec::from_iter(keys.iter().copied().map(public))}))
    }
}

fn statuses(reply: &Value) -> Vec<&str> {
    reply["data"].as_array().unwrap().iter().map(|it| it["status"].as_str().unwrap()).collect()
}

/// The highest target that a removal's reply gives for its first key.
fn last_target(reply: &Value) -> Option<u64> {
    let history: Value = serde_json::from_str(reply["slashing_protection"].as_str().unwrap()).unwrap();
    history["data"][0]["signed_attestations"][0]["target_epoch"].as_str()?.parse().ok()
}

#[test]
fn a_history_or_the_lack_of_one_is_taken_as_each_tool_sends_it() {
    let mut net = without_keys(Shape { nodes: 1, ..Shape::default() });
    let (settings, api) = managed(&net, "inside");
    net.configs[0].signer = settings;
    net.start(0);
    api.list();
    let (zero, spec) = (keystore(0), chain::Network::load(&net.configs[0].network).unwrap().spec);
    let history = |root: Value, data: Value| json!({"metadata": {"interchange_format_version": "5", "genesis_validators_root": root}, "data": data});
    let votes = json!([{"source_epoch": "8999", "target_epoch": "9000"}]);
    let data = json!([{"pubkey": public(0), "signed_blocks": [], "signed_attestations": votes}]);
    let post = |history: Value| {
        let keystores: [Value; 1] = [serde_json::from_str(&zero).unwrap()];
        let body = json!({"keystores": keystores, "passwords": [PASSWORD], "slashing_protection": history});
        api.send(Method::POST, Some(TOKEN), &body).unwrap()
    };
    let (status, reply) = post(history(Value::Null, data.clone()));
    assert!(status == 400 && reply.to_string().contains("genesis_validators_root"), "{reply}");
    let tekus = r#"{"metadata": {"interchange_format_version": "5"}, "data": []}"#;
    assert_eq!(statuses(&api.import(&[&zero], &json!(tekus)).unwrap()), ["imported"]);
    for none in ["", " \r\n", "null", &history(Value::Null, json!([])).to_string()] {
        assert_eq!(statuses(&api.import(&[&zero], &json!(none)).unwrap()), ["duplicate"]);
    }
    net.wait_for_votes(0, 0, 1);
    assert_eq!(post(history(json!(spec.genesis_validators_root), data)).0, 200);
    assert_eq!(last_target(&api.delete(&[0]).unwrap()), Some(9000));
}

/// A signer that has the slot's head would not ask its node again in the last quarter of that slot.
#[test]
#[ignore = "long"]
fn a_key_that_comes_to_a_signer_apart_late_in_a_slot_votes_in_the_next() {
    let mut net = without_keys(Shape { nodes: 1, slot_ms: 12_000, ..Shape::default() });
    let ((settings, api), zero) = (managed(&net, "apart"), keystore(0));
    net.begin_in(2);
    net.start(0);
    let _apart = start_apart(&net, settings);
    api.list();
    let spec = &net.network.spec;
    let next = (1..4).map(Slot).find(|next| {
        let end = spec.slot_start(*next);
        std::thread::sleep((end - spec.slot_duration().mul_f64(0.22)).saturating_sub(unix_time()));
        assert_eq!(statuses(&api.import(&[&zero], &Value::Null).unwrap()), ["imported"]);
        // A key that a stalled machine takes within the clocks' margin of the next slot is rightly barred from that.
        let is_in_time = unix_time() + 3 * ::signer::CLOCK_MARGIN < end;
        if !is_in_time {
            api.delete(&[0]).unwrap();
        }
        is_in_time
    });
    let next = next.expect("no import was quick enough").0;
    net.wait_for_slot(next);
    assert_eq!(net.wait_for_votes(0, next, 1), next);
}

#[test]
#[ignore = "long"]
fn keys_move_with_their_history_from_a_node_to_a_signer_apart() {
    let mut net = without_keys(Shape { nodes: 1, slot_ms: 600, ..Shape::default() });
    let ((settings, inside), (apart_settings, apart)) = (managed(&net, "inside"), managed(&net, "apart"));
    // Here all keys have one password, which is not the one that they come with.
    fs::write(net.path("password"), "ours").unwrap();
    let password_file = Some(net.path("password"));
    net.configs[0].signer = Settings { password_file, interop_keys: "9".parse().unwrap(), ..settings };
    refuses(net.command(0).args(["--keymanager-token-file", "missing"]), &["missing"]);
    net.start(0);
    let (_apart, metric) = start_apart(&net, apart_settings);
    assert_eq!((inside.list(), apart.list()), (vec![public(9)], vec![]));

    let (zero, one) = (keystore(0), keystore(1));
    let other_chain = json!({"metadata": {"interchange_format_version": "5", "genesis_validators_root": types::Hash256::repeat_byte(1)}, "data": []});
    let with_history = |history: String| json!({"keystores": [zero], "passwords": [PASSWORD], "slashing_protection": history});
    let misspelt = json!({"keystores": [zero], "passwords": [PASSWORD], "slashingProtection": "{}"});
    for (method, token, body, status, words) in [
        (Method::GET, None, Value::Null, 401, "Bearer"),
        (Method::DELETE, Some("sesam"), json!({"pubkeys": []}), 403, "token is wrong"),
        (Method::DELETE, Some(TOKEN), json!({"pubkeys": ["0x12"]}), 400, "pubkeys[0]"),
        (Method::POST, Some(TOKEN), json!({"keystores": [zero], "passwords": PASSWORD}), 400, "`passwords`"),
        (Method::POST, Some(TOKEN), json!({"keystores": [zero], "passwords": []}), 400, "one for each"),
        (Method::POST, Some(TOKEN), misspelt, 400, "`slashingProtection`"),
        (Method::POST, Some(TOKEN), with_history("{}".into()), 400, "EIP-3076"),
        (Method::POST, Some(TOKEN), with_history(other_chain.to_string()), 400, "genesis_validators_root"),
    ] {
        let (code, reply) = inside.send(method, token, &body).unwrap();
        let message = reply["message"].as_str().unwrap();
        assert!(code == status && message.contains(words) && !message.contains(PASSWORD), "{code} {message}");
    }
    assert_eq!(inside.list(), [public(9)]);

    let body =
        json!({"keystores": [zero, one, one, "{}"], "passwords": [PASSWORD, "wrong", PASSWORD, PASSWORD]});
    assert_eq!(
        statuses(&inside.call(Method::POST, &body).unwrap()),
        ["imported", "error", "imported", "error"]
    );
    net.wait_for_votes(0, 0, 3);
    net.stop(0, Signal::KILL);
    net.start(0);
    let voted = net.wait_for_votes(0, net.slot() + 1, 3);

    let removal = inside.delete(&[0, 9, 20]).unwrap();
    assert_eq!(statuses(&removal), ["deleted", "error", "not_found"]);
    assert!(last_target(&removal) >= Some(voted));
    net.wait_for_votes(0, net.slot() + 1, 2);
    let again = inside.delete(&[0]).unwrap();
    assert_eq!((statuses(&again), last_target(&again)), (vec!["not_active"], last_target(&removal)));

    let imported = apart.import(&[&zero, &zero], &removal["slashing_protection"]).unwrap();
    assert_eq!(statuses(&imported), ["imported", "duplicate"]);
    net.wait_for_votes(0, net.slot(), 3);
    let connected = format!("sealcast_signer_node_connected{{node=\"{}\"}}", net.url(0, "/"));
    assert_eq!(
        (metric(&connected), metric("sealcast_signer_keys{state=\"signing\"}")),
        (Some(1.0), Some(1.0))
    );
    assert!(
        metric("sealcast_signer_votes_total") > Some(0.0)
            && metric("sealcast_disk_sync_seconds_count") > Some(0.0)
    );

    let alerts = include_str!("../../../../etc/prometheus/signer-alerts.yml");
    for name in alerts.split([' ', '(', ')', '[']).filter(|word| word.starts_with("sealcast_")) {
        let of_node = connected.replace("sealcast_signer_node_connected", name);
        assert!(metric(name).or(metric(&of_node)).is_some(), "an alert uses {name}");
    }

    // History that comes with a key binds it.
    let mut ahead: Value = serde_json::from_str(removal["slashing_protection"].as_str().unwrap()).unwrap();
    ahead["data"][0]["signed_attestations"][0]["target_epoch"] = json!("9999");
    apart.import(&[], &json!(ahead.to_string())).unwrap();
    wait_for("a refusal", || {
        metric("sealcast_votes_not_signed_total{reason=\"below_marks\"}").filter(|n| *n > 0.0)
    });
    net.stop(0, Signal::KILL);
    wait_for("the signer to notice", || metric(&connected).filter(|up| *up == 0.0));
}

#[test]
#[ignore = "long"]
fn a_key_that_moves_to_and_fro_while_its_nodes_are_killed_never_signs_twice() {
    const MOVES: u32 = 10;
    let mut net = without_keys(Shape { nodes: 2, slot_ms: 600, ..Shape::default() });
    let apis = [0, 1].map(|node| {
        let (settings, api) = managed(&net, &node.to_string());
        (net.configs[node].signer, net.configs[node].api.signer_endpoints) = (settings, true);
        api
    });
    let (spec, chain, keystore) = (net.network.spec.clone(), net.network.development, keystore(7));
    let urls = [0, 1].map(|node| net.url(node, "/sealcast/v1/signer"));
    let (released, is_over) = (Mutex::new(HashMap::new()), AtomicBool::new(false));
    // Asks one node all the time for something other than the other is asked for. The signer's own votes are for head 0.
    let tempt = |node: usize| {
        let client = http();
        while !is_over.load(Relaxed) {
            let now = spec.slot_at(crate::support::unix_time()).unwrap().0;
            for slot in now.saturating_sub(1)..=now + 1 {
                let seal =
                    json!({"slot": slot.to_string(), "committee_index": "0", "batcher": node.to_string()});
                let vote = |head| ("vote", json!({"data": chain.value(&spec, Slot(slot), head)}));
                for (kind, mut body) in [vote(1 + node as u32), vote(0), ("seal", seal)] {
                    body["validators"] = json!(["7"]);
                    let reply = client.post(format!("{}/{kind}", urls[node])).json(&body).send();
                    let reply: Value = reply.and_then(|reply| reply.json()).unwrap_or_default();
                    if let Some(signature) = reply["data"][0]["signature"].as_str() {
                        let mut released = released.lock().unwrap();
                        released
                            .entry((kind, slot))
                            .or_insert_with(Vec::new)
                            .push((node, signature.to_owned()));
                    }
                }
            }
            std::thread::sleep(Duration::from_millis(10));
        }
    };
    let last_vote =
        || released.lock().unwrap().keys().filter(|(kind, _)| *kind == "vote").map(|it| it.1).max();
    let has_released = |kind: &str, node: usize| {
        released.lock().unwrap().iter().any(|(what, by)| what.0 == kind && by[0].0 == node)
    };
    /// Sends the request, kills the node after `delay`, and starts it again. Returns the reply, if one came.
    fn interrupt(
        net: &mut Testnet,
        node: usize,
        delay: Duration,
        send: impl FnOnce() -> Option<Value> + Send,
    ) -> Option<Value> {
        std::thread::scope(|scope| {
            let request = scope.spawn(send);
            std::thread::sleep(delay);
            net.stop(node, Signal::KILL);
            let reply = request.join().unwrap();
            net.start(node);
            reply
        })
    }

    (0..2).for_each(|node| net.start(node));
    std::thread::scope(|scope| {
        let _stop_tempting = OnDrop(|| is_over.store(true, Relaxed));
        (0..2).for_each(|node| _ = scope.spawn(move || tempt(node)));
        let (mut history, mut took) = (Value::Null, [Duration::ZERO; 2]);
        for step in 0..MOVES {
            // Twice to each node in turn. Every other move is undisturbed, and times the calls for the next.
            let (node, is_killed) = (step.div_ceil(2) as usize % 2, step % 2 == 0 && step > 0);
            let (api, share) = (apis[node], f64::from(step) / f64::from(MOVES - 3));
            assert_eq!((apis[0].list(), apis[1].list()), (vec![], vec![]), "a deleted key is back");
            if is_killed {
                let reply =
                    interrupt(&mut net, node, took[0].mul_f64(share), || api.import(&[&keystore], &history));
                assert!(!api.list().is_empty() || reply.is_none(), "an imported key is gone");
            }
            let (began, arrived) = (Instant::now(), net.slot());
            api.import(&[&keystore], &history).unwrap();
            took[0] = began.elapsed();
            let voted = wait_for("a vote", || last_vote().filter(|slot| *slot > arrived));
            // A key's first seal comes just after its first vote, so each later removal may be ahead of it.
            if step < 2 {
                wait_for("a seal", || has_released("seal", node).then_some(()));
            }

            if is_killed {
                let reply = interrupt(&mut net, node, took[1].mul_f64(share), || api.delete(&[7]));
                assert!(api.list().is_empty() || reply.is_none(), "a deleted key is back");
            }
            let began = Instant::now();
            let removal = api.delete(&[7]).unwrap();
            took[1] = began.elapsed();
            assert!(
                last_target(&removal) >= Some(voted) && last_target(&removal) >= last_vote(),
                "{removal}"
            );
            history = if step % 3 == 0 { removal["slashing_protection"].clone() } else { Value::Null };
        }
    });
    let released = released.into_inner().unwrap();
    for (what, signatures) in &released {
        assert!(
            signatures.iter().all(|(_, signature)| *signature == signatures[0].1),
            "{what:?} was signed twice"
        );
    }
    for what in [("vote", 0), ("vote", 1), ("seal", 0), ("seal", 1)] {
        assert!(
            released.iter().any(|((kind, _), by)| (*kind, by[0].0) == what),
            "no {what:?} was ever released"
        );
    }
}

struct OnDrop<F: FnMut()>(F);

impl<F: FnMut()> Drop for OnDrop<F> {
    fn drop(&mut self) {
        self.0();
    }
}

#[test]
#[ignore = "long"]
fn a_key_that_is_watched_for_signs_only_after_a_node_with_peers_has_not_seen_it() {
    let mut net = without_keys(Shape { nodes: 2, slot_ms: 600, ..Shape::default() });
    let watching =
        |keys: &str, settings| Settings { interop_keys: keys.parse().unwrap(), watch_epochs: 2, ..settings };
    net.configs[0].signer = watching("10-19", Settings::default());
    net.configs[1].signer.interop_keys = "0-1".parse().unwrap();
    net.start(0);
    // Key 1 is in node 1 too.
    let (settings, apart) = managed(&net, "apart");
    let (_apart, metric) = start_apart(&net, Settings { watch_epochs: 4, ..watching("1-4", settings) });
    let keys = |state: &str| format!("sealcast_signer_keys{{state=\"{state}\"}}");

    wait_for("three epochs alone", || net.logged(0, "could not watch").get(2).map(drop));
    assert_eq!((net.metric(0, &keys("watching")), metric(&keys("watching"))), (Some(10.0), Some(4.0)));
    net.start(1);
    wait_for("the keys to be withheld", || metric(&keys("withheld")).filter(|keys| *keys == 4.0));
    assert!(fs::read_to_string(net.path("apart.log")).unwrap().contains("RISK OF SLASHING"));
    net.wait_for_votes(1, 0, 2 + 10);

    let arrived = net.slot();
    apart.import(&[&keystore(30)], &Value::Null).unwrap();
    assert!(net.wait_for_votes(1, 0, 2 + 10 + 1) > arrived + 4);
    assert_eq!((metric(&keys("signing")), metric(&keys("withheld"))), (Some(1.0), Some(4.0)));
}

/// Gives node 0 these keys in keystores, and no others.
pub(crate) fn with_keystores(net: &mut Testnet, keys: std::ops::Range<u32>) {
    net.configs[0].signer = stored(net, "keystores", keys);
}

/// Settings for a signer with these keys, which are put in a new folder of keystores.
pub(crate) fn stored(net: &Testnet, folder: &str, keys: std::ops::Range<u32>) -> Settings {
    let (keystores, password) = (net.path(folder), net.path("password"));
    fs::create_dir(&keystores).unwrap();
    keys.for_each(|key| fs::write(keystores.join(format!("{key}.json")), keystore(key)).unwrap());
    fs::write(&password, PASSWORD).unwrap();
    Settings { keystores: Some(keystores), password_file: Some(password), ..Settings::default() }
}

#[test]
fn no_history_is_exported_from_a_stale_data_folder_while_the_keys_sign() {
    let mut net = Testnet::new(Shape { nodes: 1, slot_ms: 600, ..Shape::default() });
    with_keystores(&mut net, 0..2);
    let root = chain::Network::load(&net.configs[0].network).unwrap().spec.genesis_validators_root;
    drop(signer::Record::open(&signer::record_dir(&net.path("stale")), root).unwrap());
    let mut export = sealcast();
    export.current_dir(net.path("")).args(["keys", "export-history", "out.json", "--data-dir", "stale"]);
    export.arg("--network").arg(&net.configs[0].network);
    net.start(0);
    net.wait_for_votes(0, 0, 2);
    refuses(&mut export, &["still sign", "stale", "stop it first"]);
    assert!(!net.path("out.json").exists() && net.stop(0, Signal::TERM).success());
    assert!(export.status().unwrap().success());
    net.start(0);
    let withheld = || net.metric(0, "sealcast_signer_keys{state=\"withheld\"}");
    assert_eq!(wait_for("the keys", withheld), 2.0);
    net.wait_for_votes(0, net.slot() + 2, 0);
}

#[test]
fn exported_development_keys_vote_again_only_once_their_history_is_back() {
    let mut net = Testnet::running(Shape { nodes: 1, validators: 8, slot_ms: 600, ..Shape::default() });
    fs::create_dir(net.path("keystores")).unwrap();
    net.wait_for_votes(0, 0, 8);
    for (action, votes) in [("export-history", 0), ("import-history", 8)] {
        net.stop(0, Signal::TERM);
        let line = ["keys", action, "out.json", "--data-dir", "data-0"];
        assert!(sealcast().current_dir(net.path("")).args(line).status().unwrap().success());
        net.start(0);
        let signing = wait_for("the keys", || net.metric(0, "sealcast_signer_keys{state=\"signing\"}"));
        assert_eq!(signing, f64::from(votes));
    }
    net.wait_for_votes(0, net.slot() + 1, 8);
}

#[test]
fn a_node_gathers_votes_while_its_keystores_are_being_opened() {
    let mut net = Testnet::new(Shape { nodes: 2, slot_ms: 600, ..Shape::default() });
    with_keystores(&mut net, 0..1);
    net.configs[0].api.signer_endpoints = true;
    // They take until the test gives the password.
    let password = net.path("password");
    fs::remove_file(&password).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&password).status().unwrap().success());
    (0..2).for_each(|node| net.start(node));
    net.wait_for_votes(0, 0, 24);
    assert_eq!(net.post(0, "/sealcast/v1/signer/vote", None, &json!({})).unwrap().0, 503);
    fs::write(&password, PASSWORD).unwrap();
    net.wait_for_votes(0, 0, 25);
    assert!(net.stop(0, Signal::TERM).success());

    fs::remove_file(&password).unwrap();
    fs::write(&password, "another").unwrap();
    refuses(&mut net.command(0), &["password is wrong"]);
}

#[test]
fn the_doctor_names_each_file_on_which_the_next_start_would_fail() {
    let mut net = Testnet::new(Shape { nodes: 1, slot_ms: 600, ..Shape::default() });
    with_keystores(&mut net, 0..2);
    fs::write(net.path("token"), TOKEN).unwrap();
    net.configs[0].api.token_file = Some(net.path("token"));
    net.start(0);
    net.wait_for_votes(0, 0, 2);
    assert_says(&doctor(&net, 0, None).1, &["ok files the 2 keystores in"]);
    for (file, text, words) in [
        ("password", Some("another"), &["FAIL files", "password is wrong"][..]),
        ("password", None, &["FAIL files", "password"]),
        ("keystores/1.json", Some("{"), &["FAIL files", "1.json"]),
        (
            "keystores/1.json",
            None,
            &["FAIL node the running signer has 2 keys, and its next start would find 1"],
        ),
        ("keystores", None, &["FAIL files", "name a folder of keystores"]),
        ("token", None, &["FAIL files API token file"]),
    ] {
        fs::rename(net.path(file), net.path("aside")).unwrap();
        text.inspect(|text| fs::write(net.path(file), text).unwrap());
        assert_says(&doctor(&net, 0, None).1, words);
        fs::rename(net.path("aside"), net.path(file)).unwrap();
    }
}

#[test]
fn the_doctor_tells_of_keys_that_are_withheld() {
    let mut net = Testnet::new(Shape { nodes: 2, slot_ms: 600, ..Shape::default() });
    net.configs[0].signer =
        Settings { interop_keys: "24-27".parse().unwrap(), watch_epochs: 1000, ..Settings::default() };
    net.start(0);
    wait_for("the watch", || net.metric(0, "sealcast_signer_keys{state=\"watching\"}"));
    assert_says(&doctor(&net, 0, None).1, &["WARN chain 4 keys are being watched for"]);
    net.start(1);
    wait_for("the keys to be seen", || {
        net.metric(0, "sealcast_signer_keys{state=\"withheld\"}").filter(|it| *it > 0.0)
    });
    assert_says(&doctor(&net, 0, None).1, &["FAIL chain 4 keys are withheld"]);
}

#[test]
fn the_doctor_fails_a_node_until_its_keystores_are_open() {
    let mut net = Testnet::new(Shape { nodes: 1, slot_ms: 600, ..Shape::default() });
    with_keystores(&mut net, 0..1);
    let password = net.path("password");
    fs::remove_file(&password).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&password).status().unwrap().success());
    net.start(0);
    wait_for("the node", || net.logged(0, "node started").pop());
    let opening = "FAIL chain its signer is still opening";
    assert_says(&doctor(&net, 0, None).1, &[opening]);
    let (_, health) = wait_for("its health", || net.get(0, "/eth/v1/node/health").filter(|it| it.0 == 200));
    assert!(health.contains("not signing") && health.contains("opening_keystores"), "{health}");
    fs::write(&password, PASSWORD).unwrap();
    wait_for("the doctor to see the signer", || (!doctor(&net, 0, None).1.contains(opening)).then_some(()));
}

#[test]
fn the_doctor_does_not_pass_the_disk_of_a_folder_that_the_node_does_not_use() {
    let mut net = Testnet::running(Shape { nodes: 1, ..Shape::default() });
    net.configs[0].data_dir = net.path("unused");
    let (code, report) = doctor(&net, 0, None);
    assert!(code == 1 && report.contains("FAIL disk") && !report.contains("ok disk"), "{report}");
    assert_says(&report, &["unused does not exist"]);
}

#[test]
fn a_vouch_that_is_given_while_keystores_are_opened_is_taken() {
    let mut net = Testnet::new(Shape { nodes: 1, slot_ms: 600, ..Shape::default() });
    with_keystores(&mut net, 0..1);
    let password = net.path("password");
    fs::remove_file(&password).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&password).status().unwrap().success());
    net.start(0);
    // This waits until the signer reads it.
    let mut pipe = fs::File::create(&password).unwrap();
    fs::write(::signer::record_dir(&net.configs[0].data_dir).join("vouch"), "").unwrap();
    std::io::Write::write_all(&mut pipe, PASSWORD.as_bytes()).unwrap();
    drop(pipe);
    wait_for("the vouch", || net.logged(0, "the operator vouches").pop());
}

#[test]
fn the_doctor_tells_of_a_keystore_that_was_replaced_by_a_new_keys() {
    let mut net = Testnet::new(Shape { nodes: 1, slot_ms: 600, ..Shape::default() });
    with_keystores(&mut net, 0..3);
    fs::rename(net.path("keystores/2.json"), net.path("aside.json")).unwrap();
    net.start(0);
    net.wait_for_votes(0, 0, 2);
    fs::rename(net.path("aside.json"), net.path("keystores/1.json")).unwrap();
    assert!(doctor(&net, 0, None).1.contains("its next start"), "the doctor compares only counts");
}

#[test]
fn the_doctor_tells_of_a_keystore_that_was_added_and_of_tokens_that_were_replaced() {
    let mut net = Testnet::new(Shape { nodes: 1, slot_ms: 600, ..Shape::default() });
    with_keystores(&mut net, 0..2);
    let tokens = ["api.token", "manager.token"].map(|name| net.path(name));
    tokens.iter().for_each(|file| fs::write(file, TOKEN).unwrap());
    net.configs[0].api.token_file = Some(tokens[0].clone());
    net.configs[0].signer.keymanager_token_file = Some(tokens[1].clone());
    net.configs[0].signer.keymanager_api = Some(free_address());
    net.start(0);
    net.wait_for_votes(0, 0, 2);
    let said = doctor(&net, 0, None).1;
    assert!(said.matches("it asks for the token").count() == 2 && !said.contains("keystores were"), "{said}");

    tokens.iter().for_each(|file| fs::write(file, "another").unwrap());
    fs::write(net.path("keystores/2.json"), keystore(2)).unwrap();
    let said = doctor(&net, 0, None).1;
    assert_eq!(said.matches("FAIL node the token in").count(), 2, "{said}");
    assert_says(&said, &["FAIL node keystores were added or replaced"]);
}

#[test]
fn the_doctor_tells_of_a_key_whose_keystore_was_written_over_with_another() {
    let mut net = Testnet::new(Shape { nodes: 1, slot_ms: 600, ..Shape::default() });
    with_keystores(&mut net, 0..2);
    net.start(0);
    net.wait_for_votes(0, 0, 2);
    fs::copy(net.path("keystores/0.json"), net.path("keystores/1.json")).unwrap();
    let gone = "FAIL node the running signer has 2 keys, and its next start would find 1";
    assert_says(&doctor(&net, 0, None).1, &[gone]);
}
