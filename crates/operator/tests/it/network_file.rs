//! `sealcast network`, as a chain team would use it.

use std::collections::HashSet;
use std::fs::Permissions;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;

use bls::SecretKey;
use chain::{Deposit, Network, PeerId};
use rustix::process::Signal;
use types::{NodeId, ValidatorIndex};

use crate::support::{refuses, sealcast, unix_time, wait_for};
use crate::testnet::{Shape, Testnet};

/// The exit code, and all that was printed.
fn network(folder: &Path, line: &str) -> (i32, String) {
    let output = sealcast().current_dir(folder).arg("network").args(line.split(' ')).output().unwrap();
    (output.status.code().unwrap(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

fn write_deposits(path: &Path, deposits: &[Deposit]) {
    std::fs::write(path, serde_json::to_vec(deposits).unwrap()).unwrap();
}

fn peer(number: u8) -> PeerId {
    node::identity::peer_id(&node::identity::from_secret([number; 32]))
}

#[test]
fn deposits_and_nodes_make_a_network_that_loads() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, secrets) = (folder.path(), [(); 5].map(|()| SecretKey::random()));
    let deposits = secrets.each_ref().map(Deposit::new);
    write_deposits(&folder.join("a.json"), &deposits[..2]);
    write_deposits(&folder.join("b.json"), &deposits[2..]);
    let add = |number, more| {
        let address = format!("/ip4/127.0.0.1/udp/900{number}");
        network(folder, &format!("add-node net/n.toml --peer-id {} --address {address} {more}", peer(number)))
    };

    assert_eq!(network(folder, "new net/n.toml --committees 2 --deposits a.json b.json").0, 0);
    assert_eq!(add(1, "--deposits b.json --region eu").0, 0);
    let (code, said) = add(2, "--validators 0-2 --before-start");
    assert!(code == 2 && said.contains("validator 2 is run by node 0"), "{said}");
    assert_eq!(add(2, "--validators 0-1 --before-start").0, 0);
    let (code, said) = network(folder, "new net/n.toml --interop 8");
    assert!(code == 2 && said.contains("exists already"), "{said}");
    assert!(network(folder, "show net/n.toml").1.contains("region eu, 3 validators"));

    let registry = Network::load(&folder.join("net/n.toml")).unwrap().open_registry().unwrap();
    assert_eq!(registry.index_of(&secrets[3].public_key()), Some(ValidatorIndex(3)));
    assert_eq!(
        [1, 3].map(|validator| registry.validators().operator(ValidatorIndex(validator))),
        [Some(NodeId(1)), Some(NodeId(0))]
    );
}

#[test]
fn a_key_without_its_own_proof_of_possession_is_refused_and_nothing_is_written() {
    let folder = tempfile::tempdir().unwrap();
    let mut deposits = [1, 2].map(|index| Deposit::new(&SecretKey::interop(index)));
    deposits[1].proof_of_possession = deposits[0].proof_of_possession;
    write_deposits(&folder.path().join("d.json"), &deposits);

    let (code, said) = network(folder.path(), "new n.toml --deposits d.json");
    assert!(code == 2 && said.contains("d.json: deposit 1: the proof of possession"), "{said}");
    assert_eq!(folder.path().read_dir().unwrap().count(), 1);
}

/// Three nodes with ten validators each, in the file `n.toml`, whose genesis is still to come.
fn three_nodes() -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    let new =
        format!("new n.toml --interop 30 --committees 2 --genesis-time {}", unix_time().as_secs() + 3600);
    assert_eq!(network(folder.path(), &new).0, 0);
    for node in 0..3 {
        let rest = format!("--address /dns4/host{node}/udp/9000 --region eu --validators {node}0-{node}9");
        assert_eq!(network(folder.path(), &format!("add-node n.toml --peer-id {} {rest}", peer(node))).0, 0);
    }
    folder
}

#[test]
fn nodes_keep_their_ids_and_validators_through_every_edit() {
    let folder = three_nodes();
    let (folder, file) = (folder.path(), folder.path().join("n.toml"));
    let operators = || {
        let validators = Network::load(&file).unwrap().validators();
        [0, 10, 20].map(|validator| validators.operator(ValidatorIndex(validator)).unwrap().0)
    };
    let text = std::fs::read_to_string(&file).unwrap();
    let [head, a, b, c] = text.split("[[node]]").collect::<Vec<_>>()[..] else { panic!("{text}") };
    for (kept, gone) in [([head, b, c], "has id = 0"), ([head, a, c], "has id = 1"), ([head, a, b], "node 2")]
    {
        std::fs::write(&file, kept.join("[[node]]")).unwrap();
        let (code, said) = network(folder, "show n.toml");
        assert!(code == 2 && said.contains(gone) && said.contains("remove-node"), "{said}");
    }
    std::fs::write(&file, [head, c, a, b].join("[[node]]")).unwrap();
    assert!(network(folder, "show n.toml").1.contains(&format!("node 2: {} at /dns4/host2", peer(2))));

    assert_eq!(network(folder, &format!("remove-node n.toml {} --move-to 2", peer(0))).0, 0);
    assert_eq!(operators(), [2, 1, 2]);
    let moved = format!("add-node n.toml --peer-id {} --address /dns4/host0/udp/9000", peer(1));
    assert_eq!(network(folder, &(moved + " --validators 20 --take-over")).0, 0);
    assert_eq!(operators(), [2, 1, 1]);
    assert!(network(folder, "show n.toml").1.contains("host0/udp/9000, region eu, 11 validators"));
    let said = network(folder, &format!("add-node n.toml --peer-id {} --address /dns4/new/udp/1", peer(7))).1;
    assert!(said.contains("is node 3"), "an id is never used again: {said}");
}

#[test]
fn a_refused_edit_names_its_fix_and_changes_nothing() {
    let folder = three_nodes();
    let folder = folder.path();
    assert_eq!(network(folder, "new eth.toml --interop 64 --preset ethereum").0, 0);
    assert_eq!(network(folder, "new own.toml --interop 64 --external-feed").0, 0);
    let new = format!("--peer-id {} --address /dns4/new/udp/9000", peer(7));
    let refuses = |line: &str, words: &str| {
        let file = folder.join(line.split(' ').nth(1).unwrap());
        let before = std::fs::read(&file).unwrap();
        let (code, said) = network(folder, line);
        assert!(code == 2 && said.contains(words), "{line}: {said}");
        assert_eq!(std::fs::read(&file).unwrap(), before);
    };
    refuses(&format!("add-node n.toml {}", new.replace("new", "host1")), "nodes 1 and 3 are both at");
    refuses(&format!("add-node n.toml --peer-id {}", peer(7)), "give its --address");
    refuses(&format!("add-node n.toml {new} --validators 0-4294967295"), "validators are 0 to 29");
    refuses(&format!("add-node n.toml {new} --validators 15"), "--take-over");
    refuses(&format!("add-node eth.toml {new} --validators 0-9"), "Leave out --validators");
    write_deposits(&folder.join("later.json"), &[Deposit::new(&SecretKey::interop(99))]);
    refuses(&format!("add-node n.toml {new} --deposits later.json"), "is not a validator of this network");
    let mut beside_a_chain = Network::load(&folder.join("n.toml")).unwrap();
    beside_a_chain.spec.feed = types::FeedKind::Beacon;
    beside_a_chain.save(&folder.join("beacon.toml")).unwrap();
    refuses(&format!("add-node beacon.toml {new} --deposits later.json"), "give its index with --validators");
    refuses(&format!("add-node own.toml {new} --from-epoch +9"), "its chain changes the roster");
    refuses(&format!("add-node n.toml {new}/quic-v1"), "write a host and a port");
    refuses(&format!("add-node n.toml --peer-id {} --address 192.0.2.7:9000", peer(7)), "as in /ip4/");
    refuses("add-node n.toml --peer-id node.key", "sealcast identity show");
    refuses(&format!("add-node n.toml {new} --from-epoch {}", unix_time().as_secs()), "not a slot or a time");
    refuses("remove-node n.toml 5", "sealcast network show n.toml");
    refuses("remove-node n.toml 1", "runs 10 validators; name their next node with --move-to");
    refuses("remove-node n.toml 1 --move-to 1", "a node that stays");
    refuses("remove-node n.toml 1 --move-to 0 --from-epoch +1", "too soon");
    refuses("remove-node n.toml 1 --move-to 0 --from-epoch soon", "write an epoch");

    assert_eq!(network(folder, "remove-node n.toml 1 --leave-validators --from-epoch 9000").0, 0);
    assert!(network(folder, "show n.toml").1.contains("from epoch 9000, node 1 is off the roster"));
    refuses("remove-node n.toml 2 --move-to 0", "give --from-epoch");
    refuses("remove-node n.toml 2 --move-to 0 --from-epoch 8000", "give 9000 or later");
}

#[test]
fn a_network_that_may_be_running_keeps_its_genesis() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, file) = (folder.path(), folder.path().join("n.toml"));
    let add = |node: u8, flags: &str| {
        let line =
            format!("add-node n.toml --peer-id {} --address /dns4/host{node}/udp/1 {flags}", peer(node));
        network(folder, line.trim_end())
    };
    assert_eq!(network(folder, "new n.toml --interop 30 --committees 2").0, 0);
    assert_eq!(add(0, "").0, 0, "no node can be running on an empty roster");
    let running = std::fs::read(&file).unwrap();
    for (code, said) in [add(1, ""), network(folder, "remove-node n.toml 0")] {
        assert!(code == 2 && said.contains("--from-epoch") && said.contains("--before-start"), "{said}");
        assert_eq!(std::fs::read(&file).unwrap(), running);
    }

    // One who gives the wrong flag, and then the right one, is told that this mends nothing, and what does.
    assert_eq!(add(1, "--before-start").0, 0);
    let (code, said) = add(1, "--from-epoch +9");
    assert!(code == 2 && said.contains("changes nothing") && said.contains("n.toml.previous"), "{said}");
    std::fs::rename(folder.join("n.toml.previous"), &file).unwrap();
    assert_eq!(std::fs::read(&file).unwrap(), running);
    assert_eq!([add(1, "--from-epoch 9000").0, add(1, "--from-epoch 9000").0], [0, 0]);
    let changed = Network::load(&file).unwrap();
    assert_eq!([0, 9000].map(|epoch| changed.roster_at(epoch).nodes().len()), [1, 2]);
}

#[test]
fn an_address_that_no_peer_can_reach_is_refused() {
    let folder = three_nodes();
    for host in [
        "ip4/0.0.0.0",
        "ip6/::",
        "ip6/::ffff:0.0.0.0",
        "dns4/0.0.0.0",
        "ip4/224.0.0.1",
        "ip4/255.255.255.255",
    ] {
        let line = format!("add-node n.toml --peer-id {} --address /{host}/udp/9000", peer(7));
        let (code, said) = network(folder.path(), &line);
        assert!(code == 2 && said.contains(host) && said.contains("--listen"), "{line}: {said}");
    }
    let line = format!("add-node n.toml --peer-id {} --address /ip4/192.0.2.7/udp/0", peer(7));
    assert!(network(folder.path(), &line).1.contains("has port 0"));
}

#[test]
fn edits_at_the_same_moment_are_all_kept() {
    let folder = three_nodes();
    let add = |node: u8| format!("add-node n.toml --peer-id {} --address /dns4/host{node}/udp/1", peer(node));
    std::thread::scope(|scope| {
        for line in (3..19).map(add) {
            let folder = folder.path();
            scope.spawn(move || assert_eq!(network(folder, &line).0, 0));
        }
    });
    assert_eq!(Network::load(&folder.path().join("n.toml")).unwrap().roster.nodes().len(), 19);
}

#[test]
fn a_node_that_has_the_first_edit_of_an_epoch_takes_the_second_however_late() {
    let folder = three_nodes();
    let edit = |line: &str| {
        assert_eq!(network(folder.path(), &format!("{line} --from-epoch 9000")).0, 0);
        Network::load(&folder.path().join("n.toml")).unwrap()
    };
    let running = chain::RosterSchedule::new(edit("remove-node n.toml 0 --move-to 1"));
    assert_eq!(running.update(edit("remove-node n.toml 1 --move-to 2"), 9001), Ok(vec![9000]));
    assert_eq!(running.network().validators_at(9000).operator(ValidatorIndex(0)), Some(NodeId(2)));
}

#[test]
fn an_edit_through_a_link_reaches_the_file_and_keeps_its_permissions() {
    let folder = three_nodes();
    let (folder, file) = (folder.path(), folder.path().join("n.toml"));
    std::fs::set_permissions(&file, Permissions::from_mode(0o640)).unwrap();
    symlink("n.toml", folder.join("link.toml")).unwrap();
    assert_eq!(network(folder, "remove-node link.toml 0 --move-to 1").0, 0);
    assert_eq!(Network::load(&file).unwrap().roster.active().count(), 2);
    assert_eq!(file.metadata().unwrap().permissions().mode() & 0o777, 0o640);

    symlink("nowhere.toml", folder.join("dangling.toml")).unwrap();
    assert!(network(folder, "new dangling.toml --interop 8").1.contains("exists already"));
}

#[test]
fn every_version_that_nodes_may_be_running_on_is_kept() {
    let folder = tempfile::tempdir().unwrap();
    let read = |name: &str| std::fs::read(folder.path().join(name)).unwrap();
    assert_eq!(network(folder.path(), "new n.toml --interop 8").0, 0);
    let versions = [0, 1, 2].map(|node| {
        let line =
            format!("add-node n.toml --peer-id {} --address /dns4/h{node}/udp/1 --before-start", peer(node));
        assert_eq!(network(folder.path(), &line).0, 0);
        read("n.toml")
    });
    assert_eq!(["n.toml.previous", "n.toml.previous.2", "n.toml"].map(read), versions);
}

#[test]
fn a_peer_id_that_no_node_can_have_is_refused() {
    let line =
        "add-node n.toml --address /dns4/h/udp/1 --peer-id QmYyQSo1c1Ym7orWxLYvCrM2EmxFTANf8wXmmE7DWjhx5N";
    let (code, said) = network(three_nodes().path(), line);
    assert!(code == 2 && said.contains("sealcast identity show"), "{said}");
}

#[test]
fn no_command_is_content_with_files_that_no_node_starts_on() {
    let folder = three_nodes();
    let (folder, file) = (folder.path(), folder.path().join("n.toml"));
    std::fs::write(&file, std::fs::read_to_string(&file).unwrap() + "[protocol]\nrow_size = 'x'\n").unwrap();
    for line in ["show n.toml", "remove-node n.toml 0 --move-to 1"] {
        let (code, said) = network(folder, line);
        assert!(code == 2 && said.contains("[protocol]"), "{said}");
    }
    std::fs::write(folder.join("node.toml"), "network = 'n.toml'\nuplink_mbit_s = 0.0\n").unwrap();
    let doctor =
        sealcast().current_dir(folder).args(["doctor", "-c", "node.toml", "--api", "127.0.0.1:1"]).output();
    let said = String::from_utf8(doctor.unwrap().stdout).unwrap();
    assert!(
        said.contains("[protocol]") && said.contains("uplink_mbit_s") && !said.contains("can be used"),
        "{said}"
    );
}

#[test]
fn an_edit_keeps_every_comment_and_every_line_that_it_does_not_change() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, file) = (folder.path(), folder.path().join("n.toml"));
    let add = |number, more: &str| {
        format!("add-node n.toml --peer-id {} --address /ip4/127.0.0.1/udp/900{number} {more}", peer(number))
    };
    assert_eq!(network(folder, "new n.toml --interop 12").0, 0);
    let edits = [
        (add(1, "--validators 0-3 --region eu --before-start"), 1),
        (add(2, "--validators 4-7 --before-start"), 1),
        (add(1, "--region= --before-start"), 1),
        ("remove-node n.toml 1 --move-to 0 --before-start".into(), 1),
        (add(3, "--validators 8-11 --from-epoch +100"), 0),
        (add(4, "--from-epoch +200"), 0),
    ];
    for (number, (edit, may_change)) in edits.into_iter().enumerate() {
        let text = std::fs::read_to_string(&file).unwrap();
        let noted = |(at, line)| format!("# over {number}.{at}.\n{line} # on {number}.{at}.\n");
        let before: String =
            text.lines().enumerate().map(noted).chain([format!("# last {number}.\n")]).collect();
        std::fs::write(&file, &before).unwrap();
        let (code, said) = network(folder, &edit);
        assert_eq!(code, 0, "{said}");
        let after = std::fs::read_to_string(&file).unwrap();
        assert_ne!(Network::parse(&after).unwrap(), Network::parse(&before).unwrap());
        assert_eq!(after.matches('#').count(), before.matches('#').count(), "{after}");
        let kept: HashSet<_> = after.lines().map(str::trim).collect();
        let changed = Vec::from_iter(before.lines().filter(|line| !kept.contains(line.trim())));
        assert!(changed.len() <= may_change, "{edit} has changed {changed:?}");
    }
}

#[test]
fn a_deposits_stake_under_another_name_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let mut deposits = serde_json::json!([Deposit::new(&SecretKey::interop(1))]);
    deposits[0]["amount"] = 32.into();
    std::fs::write(folder.path().join("d.json"), deposits.to_string()).unwrap();
    let (code, said) = network(folder.path(), "new n.toml --deposits d.json --committees 1");
    assert!(code == 2 && said.contains("unknown field `amount`"), "{said}");
}

#[test]
fn a_node_can_move_after_a_record_from_a_fast_clock() {
    let mut net = Testnet::new(Shape { nodes: 1, ..Shape::default() });
    let mut entry = net.network.roster.nodes()[0].clone();
    entry.seq = 2 * unix_time().as_millis() as u64;
    net.network.roster.upsert(entry.clone());
    let (file, folder) = (net.path("n.toml"), net.path(""));
    net.network.save(&file).unwrap();
    let identity = net.configs[0].identity.as_ref().unwrap().display();
    for port in [9005, 9006] {
        let address = format!("/ip4/127.0.0.1/udp/{port}");
        let (_, record) =
            network(&folder, &format!("record n.toml --identity {identity} --address {address}"));
        std::fs::write(net.path("records"), record).unwrap();
        let (code, said) = network(&folder, "admit n.toml records --from-epoch +900");
        assert_eq!(code, 0, "{said}");
        let moved = Network::load(&file).unwrap().entry_of(&entry.peer_id, u64::MAX).unwrap();
        assert_eq!(moved.address.to_string(), address);
    }
}

#[test]
fn a_node_can_move_after_a_record_from_a_fast_clock_that_only_its_chain_has_admitted() {
    let net = Testnet::new(Shape { nodes: 1, ..Shape::default() });
    let (mut roster, identity) =
        (net.network.roster.clone(), net.configs[0].identity.as_ref().unwrap().display());
    roster.upsert(chain::RosterNode { seq: 2 * unix_time().as_millis() as u64, ..roster.nodes()[0].clone() });
    let refusal = |flags: &str| {
        let line =
            format!("record network.toml --identity {identity} --address /ip4/127.0.0.1/udp/9005 {flags}");
        let enr = network(&net.path(""), line.trim()).1.trim().into();
        let records = [chain::NodeRecord::Signed(chain::Signed { enr, stake: None })];
        chain::NodeRecord::sift(&records, &roster, &net.network.spec).1.remove(&0)
    };
    assert_eq!(refusal(refusal("").unwrap().split('`').nth(1).unwrap()), None);
}

#[test]
fn a_node_that_has_run_starts_on_an_edited_genesis_only_once_that_is_accepted() {
    let mut net = Testnet::running(Shape { nodes: 1, ..Shape::default() });
    let note = format!("genesis-{:x}.json", net.network.spec.genesis_validators_root);
    let note = net.configs[0].data_dir.join(note);
    let first = wait_for("the note", || std::fs::read(&note).ok());
    net.stop(0, Signal::TERM);
    net.network.name = "renamed".into();
    net.network.save(&net.configs[0].network).unwrap();
    net.start(0);
    net.wait_until_ready(0);
    net.stop(0, Signal::TERM);

    net.network.registry.stake = vec![(ValidatorIndex(0), 1, 7).into()];
    net.network.save(&net.configs[0].network).unwrap();
    refuses(net.command(0).args(["--accept-genesis", "00"]), &["registry.stake"]);
    let refusal = refuses(&mut net.command(0), &["registry.stake", "--accept-genesis"]);
    let (code, report) = crate::own_votes::doctor(&net, 0, None);
    assert!(code == 1 && report.contains("its genesis differs in registry.stake"), "{report}");
    let digest = refusal.rsplit("--accept-genesis ").next().unwrap()[..16].to_owned();
    let mut accepting = net.command(0);
    accepting.args(["--accept-genesis", &digest]);
    net.start_as(0, accepting);
    wait_for("the new note", || std::fs::read(&note).ok().filter(|it| *it != first));
    net.stop(0, Signal::TERM);
    net.start(0);
    net.wait_until_ready(0);
}
