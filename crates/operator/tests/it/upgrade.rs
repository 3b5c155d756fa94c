//! A network moves to the next version of the wire one node at a time, while its chain justifies by the nodes' votes.
//!
//! No next release exists, so this program plays it: a node that speaks one version more, and puts an item that this
//! release does not know before the others of every frame.

use std::path::Path;
use std::process::{Command, Stdio};

use bls::Signature;
use node::{Config, Core, Hooks};
use protocol::wire::{Frame, Item, VERSION};
use protocol::{Aggregate, Claim, CommitteeIndex, Input, Output, PeerHealth, Strategy, Time};
use rustix::process::Signal;
use serde_json::{Value, json};
use types::{AttestationData, Checkpoint, Epoch, Slot};

use crate::answers::post_vote;
use crate::own_chain::{CHAIN, fed_from_outside, post_slot, tell_epochs};
use crate::signer::{held, start_signer};
use crate::support::{sealcast, unix_time, wait_for};
use crate::testnet::{Shape, Testnet};

/// Names the settings of the node that this process is to be.
const PLAY_NEXT_RELEASE: &str = "SEALCAST_TEST_NEXT_RELEASE";
const NEXT: u8 = VERSION + 1;
const DEADLINE: &str = "sealcast_upgrade_deadline_timestamp_seconds";

struct NextCore(Core);

impl Strategy<Signature> for NextCore {
    fn poll(&mut self, now: Time) -> Option<Output<Signature>> {
        let output = self.0.poll(now)?;
        let Output::Send(peer, bytes) = output else { return Some(output) };
        let mut frame = Frame::decode(&bytes).unwrap();
        frame.items.insert(0, Item::Extension(u16::MAX, b"new".to_vec()));
        Some(Output::Send(peer, frame.encode()))
    }

    fn handle(&mut self, now: Time, input: Input<Signature>) {
        self.0.handle(now, input);
    }

    fn next_check(&mut self, now: Time) -> Option<Vec<Claim<Signature>>> {
        self.0.next_check(now)
    }

    fn next_wakeup(&self) -> Option<Time> {
        self.0.next_wakeup()
    }

    fn best(&self, slot: Slot, committee: CommitteeIndex) -> Vec<Aggregate<Signature>> {
        self.0.best(slot, committee)
    }

    fn is_ready(&self) -> bool {
        self.0.is_ready()
    }

    fn peers(&self, now: Time) -> Vec<PeerHealth> {
        self.0.peers(now)
    }
}

fn play_next_release(settings: &Path) {
    let hooks = Hooks {
        newest_wire: Some(NEXT),
        wrap_strategy: Some(Box::new(|core, _| Box::new(NextCore(core)))),
        ..Hooks::default()
    };
    node::run(&Config::load(settings).unwrap(), hooks).unwrap();
}

/// Stops a node, and runs the calling test again in its place, on its files.
fn replace_by_next_release(net: &mut Testnet, node: usize) {
    assert!(net.stop(node, Signal::TERM).success());
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["--include-ignored", "--nocapture", "--exact", std::thread::current().name().unwrap()]);
    command.env(PLAY_NEXT_RELEASE, net.path(&format!("{node}.toml"))).stdout(Stdio::null());
    net.start_as(node, command);
}

/// The line of `sealcast doctor` that has these words.
fn diagnosis(net: &Testnet, node: usize, words: &str) -> String {
    let settings = net.path(&format!("{node}.toml"));
    let report = sealcast().args(["doctor", "--config"]).arg(settings).output().unwrap().stdout;
    let report = String::from_utf8(report).unwrap();
    report.lines().find(|line| line.contains(words)).unwrap_or_else(|| panic!("{report}")).into()
}

#[test]
#[ignore = "long"]
fn six_nodes_upgrade_one_at_a_time_with_no_vote_lost_and_every_epoch_justified() {
    const ALL: [usize; 6] = [0, 1, 2, 3, 4, 5];
    const UPGRADE: Epoch = 15;
    if let Some(settings) = std::env::var_os(PLAY_NEXT_RELEASE) {
        return play_next_release(settings.as_ref());
    }
    let mut net = fed_from_outside(Shape { nodes: 6, slot_ms: 2000, ..Shape::default() });
    net.configs.iter_mut().for_each(|config| config.signer = ::signer::Settings::default());
    net.begin_in(8);
    ALL.into_iter().for_each(|node| net.start(node));
    // As the guide advises: a signer that restarts sits out an epoch, so each runs by itself, with two nodes.
    let _signers =
        ALL.map(|at| start_signer(&net, &format!("{}-{}", 8 * at, 8 * at + 7), &[at, (at + 1) % 6]));
    let changes = [(1, json!({"upgrade": {"epoch": UPGRADE.to_string(), "wire": NEXT.to_string()}}))];
    tell_epochs(&net, &ALL, None, &changes);

    let (spec, mut justified) = (net.network.spec.clone(), Checkpoint::default());
    for slot in 0..UPGRADE + 3 {
        net.wait_for_slot(slot);
        let value = AttestationData { source: justified, ..CHAIN.value(&spec, Slot(slot), 0) };
        let post = json!({"slot": slot.to_string(), "values": [value]});
        ALL.into_iter()
            .for_each(|node| assert_eq!(wait_for("the API", || post_slot(&net, node, &post)).0, 200));
        tell_epochs(&net, &ALL, Some(slot), &changes);

        // Every other slot one node is replaced, while the votes are on their way.
        let replaced = ALL.into_iter().find(|node| slot == 2 + 2 * *node as u64);
        if let Some(node) = replaced {
            replace_by_next_release(&mut net, node);
            wait_for("the API", || post_slot(&net, node, &post));
        }
        std::thread::sleep(spec.aggregates_due(Slot(slot)).saturating_sub(unix_time()));
        let running = Vec::from_iter(ALL.into_iter().filter(|node| Some(*node) != replaced));
        if running.iter().any(|&node| held(&net, node, slot) >= Some(32)) {
            justified = value.target;
        }
        assert_eq!(justified.epoch, slot, "the chain has stopped justifying");
    }
    net.wait_for_slot(UPGRADE + 3);
    for (node, slot) in ALL.into_iter().flat_map(|node| (0..UPGRADE + 3).map(move |slot| (node, slot))) {
        // A restarted node is owed votes from the first slot that begins 2 s after it did.
        let restart = 2 + 2 * node as u64;
        if !(restart..restart + 2).contains(&slot) {
            assert_eq!(held(&net, node, slot), Some(48), "node {node}, slot {slot}");
        }
    }

    // The old release, put back, still knows of the upgrade from its disk.
    net.stop(0, Signal::TERM);
    net.start(0);
    wait_for("an error", || net.logged(0, "this release is out of date").pop());
}

#[test]
fn a_node_that_is_not_upgraded_says_so_beforehand_and_then_answers_nothing_of_the_new_epochs() {
    let mut net = Testnet::new(Shape { nodes: 2, ..Shape::default() });
    net.begin_in(3);
    (0..2).for_each(|node| net.start(node));
    net.wait_for_votes(0, 0, 48);
    assert_eq!(net.metric(0, DEADLINE), Some(0.0));

    let epoch = net.slot() + 8;
    net.network.upgrades.push(chain::Upgrade { epoch, wire: NEXT });
    net.network.save(&net.configs[0].network).unwrap();
    wait_for("a warning", || net.logged(0, "an upgrade is due").pop());
    let warned = net.slot();
    assert!(diagnosis(&net, 0, &format!("moves to wire {NEXT} at epoch {epoch}")).starts_with("WARN"));
    assert_eq!(net.metric(0, DEADLINE), Some(net.network.spec.slot_start(Slot(epoch)).as_secs_f64()));
    let before = net.wait_for_votes(0, warned, 48);

    net.wait_for_slot(epoch + 2);
    wait_for("an error", || net.logged(0, "this release is out of date").pop());
    let since = format!("wire {NEXT} since epoch {epoch}");
    let (status, why) = net.get(0, "/eth/v1/node/health").unwrap();
    assert!(status == 503 && why.contains(&since), "{status}: {why}");
    assert!(diagnosis(&net, 0, &since).starts_with("FAIL"));
    assert_eq!(net.metric(0, "sealcast_ready"), Some(0.0));
    assert_eq!(held(&net, 0, before), Some(48));
    for slot in [epoch, net.slot()] {
        for path in ["aggregates", "certificates", "attestations"] {
            let (status, body) = net.get(0, &format!("/sealcast/v1/{path}/{slot}")).unwrap();
            assert_eq!(status, 503, "{path}/{slot}: {body}");
        }
    }
    let liveness = net.post(0, &format!("/eth/v1/validator/liveness/{epoch}"), None, &Value::from(["30"]));
    assert_eq!(liveness.unwrap().0, 503);
    wait_for("a refusal within the vote's slot", || {
        post_vote(&net, 0, 0, net.slot()).filter(|(_, reply)| reply.contains("too_early"))
    });
}
