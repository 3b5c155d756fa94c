//! A newcomer has only boot nodes' addresses, and a hash from its chain or its operator.

use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc::{Receiver, channel};
use std::time::Instant;

use bls::SecretKey;
use chain::external::ExternalFeed;
use chain::{Deposit, Network};
use node::BootAddress;
use rustix::process::Signal;
use serde_json::{Value, json};
use types::ValidatorIndex;

use crate::own_chain::{TOKEN, fed_from_outside, tell};
use crate::support::{http, refuses, wait_for};
use crate::testnet::{Shape, Testnet, free_address};

const ONE_AND_A_NEWCOMER: Shape =
    Shape { nodes: 1, builders: 1, validators: 1000, committees: 2, slot_ms: 1000 };

/// Has node 1 start with no files. Node 0 runs eight validators.
fn with_newcomer(mut net: Testnet) -> Testnet {
    net.configs[0].signer.interop_keys = "0-7".parse().unwrap();
    net.configs[1].network = net.path("new/network.toml");
    net
}

fn start_boot_node(net: &mut Testnet) -> BootAddress {
    net.start(0);
    wait_for("the boot port", || TcpStream::connect(net.configs[0].listen?).ok());
    node_0_at(net, net.configs[0].listen.unwrap())
}

fn node_0_at(net: &Testnet, address: SocketAddr) -> BootAddress {
    format!("/ip4/127.0.0.1/udp/{}/p2p/{}", address.port(), net.network.roster.nodes()[0].peer_id)
        .parse()
        .unwrap()
}

/// Passes on node 0's replies, with their true lengths, after `tamper`. Tells of each path that it has answered.
fn proxy(
    net: &Testnet,
    mut tamper: impl FnMut(&str, &mut Vec<u8>) + Send + 'static,
) -> (BootAddress, Receiver<String>) {
    let (listener, honest) = (TcpListener::bind(free_address()).unwrap(), net.configs[0].listen.unwrap());
    let (address, (tell, told)) = (node_0_at(net, listener.local_addr().unwrap()), channel());
    std::thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let head = Vec::from_iter(
                BufReader::new(&client).lines().map_while(Result::ok).take_while(|it| !it.is_empty()),
            );
            let Some(path) = head.first().and_then(|line| line.split(' ').nth(1)) else { continue };
            let mut body =
                http().get(format!("http://{honest}{path}")).send().unwrap().bytes().unwrap().to_vec();
            let length = body.len();
            tamper(path, &mut body);
            let head = format!(
                "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {}\r\n\r\n",
                length.max(body.len())
            );
            _ = client.write_all(&[head.as_bytes(), &body].concat());
            _ = tell.send(path.to_owned());
        }
    });
    (address, told)
}

fn chain_status(net: &Testnet, node: usize) -> Option<Value> {
    let reply = http().get(net.url(node, "/sealcast/v1/chain")).bearer_auth(TOKEN).send().ok()?;
    Some(reply.error_for_status().ok()?.json::<Value>().ok()?["data"].take())
}

#[test]
fn a_validator_that_joined_after_genesis_boots_past_dead_and_lying_nodes_and_is_counted() {
    let mut net = with_newcomer(fed_from_outside(ONE_AND_A_NEWCOMER));
    net.begin_in(0);
    let honest = start_boot_node(&mut net);
    let deposit = |index| json!({"deposits": [Deposit::new(&SecretKey::interop(index))]});
    let changes = [(0, deposit(1000)), (1, deposit(1001))];
    tell(&net, &[0], None, &changes);
    let liar = |file: &'static str| {
        let flip =
            move |path: &str, body: &mut Vec<u8>| body[100] ^= u8::from(path.contains(&format!("/{file}?")));
        (proxy(&net, flip).0, format!("`{file}` does not match"))
    };
    let mut failing = vec![(node_0_at(&net, free_address()), "cannot be reached".to_owned())];
    failing.push((proxy(&net, |_, body| body.resize(1 << 20, b' ')).0, "`manifest` does not match".into()));
    failing.extend(["manifest", "network", "keys", "changes"].map(liar));
    net.configs[1].boot = failing.iter().map(|(address, _)| address.clone()).chain([honest]).collect();
    net.configs[1].signer.interop_keys = [ValidatorIndex(1001)].into_iter().collect();
    net.start(1);

    let (status, health) = wait_for("the API", || net.get(1, "/eth/v1/node/health"));
    assert!(status == 206 && health.contains("waiting for the boot hash"), "{status}: {health}");
    assert_eq!(net.post(1, "/sealcast/v1/chain/epochs", Some(TOKEN), &json!({})).unwrap().0, 503);
    let hash = json!({"boot_hash": chain_status(&net, 0).unwrap()["boot_hash"]});
    let post = |net: &Testnet, token, hash| net.post(1, "/sealcast/v1/chain/boot", token, hash).unwrap().0;
    assert_eq!([post(&net, None, &hash), post(&net, Some(TOKEN), &hash)], [401, 202]);

    assert_eq!(wait_for("the newcomer", || chain_status(&net, 1))["changes"], "2");
    let other = json!({"boot_hash": types::Hash256::ZERO});
    assert_eq!([post(&net, Some(TOKEN), &hash), post(&net, Some(TOKEN), &other)], [200, 409]);
    wait_for("its vote", || {
        let slot = net.slot() + 1;
        net.wait_for_slot(slot);
        tell(&net, &[0, 1], Some(slot), &changes);
        net.logged(0, "slot ended").into_iter().find(|end| end["votes"] == 9)
    });
    let named = net.logged(1, "a boot node failed");
    assert_eq!(named.len(), failing.len());
    for (line, (address, problem)) in named.iter().zip(failing) {
        assert!(
            line["boot_node"] == address.to_string() && line["problem"].to_string().contains(&problem),
            "{line}"
        );
    }

    // With its files here, it needs neither a hash nor a boot node.
    (0..2).for_each(|node| _ = net.stop(node, Signal::KILL));
    net.start(1);
    assert_eq!(wait_for("the newcomer", || chain_status(&net, 1))["boot_hash"], hash["boot_hash"]);
}

#[test]
fn a_download_goes_on_where_a_broken_connection_or_a_kill_ended_it() {
    let mut net = with_newcomer(Testnet::new(ONE_AND_A_NEWCOMER));
    start_boot_node(&mut net);
    let mut lengths = [30_000, 20_000].into_iter();
    let (breaking, asked) = proxy(&net, move |path, body| {
        if path.contains("/keys?") {
            body.truncate(lengths.next().unwrap_or(0));
        }
    });
    (net.configs[1].boot, net.configs[1].boot_hash) = (vec![breaking], Some(net.network.digest()));
    net.start(1);
    wait_for("a third try", || asked.try_iter().find(|path| path.ends_with("/keys?from=50000")));
    net.stop(1, Signal::KILL);
    assert!(!net.configs[1].network.exists() && !net.path("new/network.keys").exists());

    let (whole, asked) = proxy(&net, |_, _| {});
    net.configs[1].boot = vec![whole];
    net.start(1);
    net.wait_until_ready(1);
    assert_eq!(
        Vec::from_iter(asked.try_iter().filter_map(|it| it.split_once("/keys?from=")?.1.parse::<u32>().ok())),
        [50_000]
    );
    assert_eq!(Network::load(&net.configs[1].network).unwrap().digest(), net.network.digest());
    assert_eq!(net.path("new").read_dir().unwrap().count(), 2, "a draft is left");
}

#[test]
fn a_draft_that_a_power_cut_has_spoilt_is_not_held_against_the_boot_node() {
    let mut net = with_newcomer(Testnet::new(ONE_AND_A_NEWCOMER));
    (net.configs[1].boot, net.configs[1].boot_hash) =
        (vec![start_boot_node(&mut net)], Some(net.network.digest()));
    let drafts = net.path("new/network.keys.drafts");
    std::fs::create_dir_all(&drafts).unwrap();
    std::fs::write(drafts.join(net.network.roster.nodes()[0].peer_id.to_string()), [0; 4096]).unwrap();
    net.start(1);
    net.wait_until_ready(1);
    assert!(net.logged(1, "a boot node failed").is_empty());
}

#[test]
fn a_boot_that_cannot_succeed_says_why_and_replaces_no_file() {
    let mut net = with_newcomer(Testnet::new(ONE_AND_A_NEWCOMER));
    let (address, hash) = (start_boot_node(&mut net).to_string(), net.network.digest().to_string());
    let (bare, _) = address.split_once("/p2p/").unwrap();
    let stranger = format!("{bare}/p2p/{}", node::identity::peer_id(&node::identity::from_secret([7; 32])));
    let boot = |flags: &[&str], words: &[&str]| refuses(net.command(1).arg("--boot").args(flags), words);
    boot(&[&address], &["--boot-hash", "--chain-token-file"]);
    boot(&[bare, "--boot-hash", &hash], &["/p2p/ID"]);
    boot(&[&address.replace("udp", "tcp"), "--boot-hash", &hash], &["UDP port"]);
    boot(&[&address, "--boot-hash", "0x12"], &["64 hex digits"]);
    boot(&[&address, "--boot-hash", &"0".repeat(64)], &[&address, "does not know the boot hash"]);
    boot(&[&stranger, "--boot-hash", &hash], &["another peer id"]);
    std::fs::create_dir(net.path("new")).unwrap();
    std::fs::write(net.path("new/network.keys"), "mine").unwrap();
    boot(&[&address, "--boot-hash", &hash], &["network.keys", "move it away"]);
    assert_eq!(std::fs::read_to_string(net.path("new/network.keys")).unwrap(), "mine");
}

#[test]
fn a_newcomer_whose_boot_node_is_down_waits_and_can_be_stopped() {
    let mut net = with_newcomer(Testnet::new(ONE_AND_A_NEWCOMER));
    net.configs[0].boot_service = false;
    net.start(0);
    net.wait_until_ready(0);
    net.configs[1].boot = vec![node_0_at(&net, net.configs[0].listen.unwrap())];
    net.configs[1].boot_hash = Some(net.network.digest());
    net.start(1);
    wait_for("a second try", || net.logged(1, "a boot node failed").into_iter().nth(1));
    assert_eq!(net.stop(1, Signal::TERM).code(), Some(0));
}

#[test]
fn all_newcomers_together_get_a_quarter_of_the_uplink() {
    let mut net = with_newcomer(Testnet::new(ONE_AND_A_NEWCOMER));
    net.configs[0].uplink_mbit_s = 16.0;
    start_boot_node(&mut net);
    let (port, node) = (net.configs[0].listen.unwrap(), net.network.roster.nodes()[0].peer_id);
    let (url, began) =
        (format!("http://{port}/sealcast/boot/v1/{node}/{}/keys", net.network.digest()), Instant::now());
    let table = std::fs::read(&net.network.registry.keys).unwrap();
    std::thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| assert!(http().get(&url).send().unwrap().bytes().unwrap() == table));
        }
    });
    // 800 kB at 500 kB a second, less a burst.
    assert!(began.elapsed().as_secs_f64() > 1.5, "it took {:?}", began.elapsed());
}

#[test]
fn a_booted_node_starts_on_the_file_of_a_keeper_who_has_another_name_for_the_key_table() {
    let mut net = with_newcomer(Testnet::new(ONE_AND_A_NEWCOMER));
    net.configs[1].boot = vec![start_boot_node(&mut net)];
    net.configs[1].boot_hash = Some(net.network.digest());
    net.start(1);
    net.wait_until_ready(1);
    net.stop(1, Signal::KILL);

    let mut keepers = net.network.clone();
    keepers.registry.keys = net.path("new/larchmont.keys");
    keepers.save(&net.configs[1].network).unwrap();
    std::fs::write(net.path("new/another.keys"), "not it").unwrap();
    assert_eq!(Network::load(&net.configs[1].network).unwrap().registry.keys, net.path("new/network.keys"));
    net.configs[1].boot = vec![node_0_at(&net, free_address())];
    net.start(1);
    net.wait_until_ready(1);
}

#[test]
fn booting_anew_completes_the_chains_changes_and_refuses_anothers() {
    let mut net = with_newcomer(fed_from_outside(ONE_AND_A_NEWCOMER));
    net.begin_in(0);
    net.configs[1].boot = vec![start_boot_node(&mut net)];
    let publish = |net: &mut Testnet, exits: &[&str]| {
        tell(net, &[0], None, &Vec::from_iter((0..).zip(exits.iter().map(|it| json!({"exits": [it]})))));
        let hash = chain_status(net, 0).unwrap()["boot_hash"].take();
        net.configs[1].boot_hash = serde_json::from_value(hash.clone()).unwrap();
        hash
    };
    let hash = publish(&mut net, &["900", "901"]);
    let log = ExternalFeed::log_path(&net.network, &net.configs[1].data_dir.join("chain"));
    for is_cut_short in [true, false, false] {
        net.start(1);
        assert_eq!(wait_for("the newcomer", || chain_status(&net, 1))["boot_hash"], hash);
        net.stop(1, Signal::KILL);
        std::fs::remove_file(&net.configs[1].network).unwrap();
        if is_cut_short {
            let whole = std::fs::read(&log).unwrap();
            std::fs::write(&log, &whole[..whole.len() / 2]).unwrap();
        }
    }

    net.stop(0, Signal::KILL);
    std::fs::remove_dir_all(&net.configs[0].data_dir).unwrap();
    start_boot_node(&mut net);
    publish(&mut net, &["902", "903"]);
    let before = std::fs::read(&log).unwrap();
    refuses(&mut net.command(1), &["has other changes of the chain", "move it away"]);
    assert_eq!(std::fs::read(&log).unwrap(), before);
}
