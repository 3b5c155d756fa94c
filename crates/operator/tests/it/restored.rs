//! A machine that is restored without its disk, with its clock and its chain client behind alike. Only its peers know.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use node::signing::{Observer, Statement, Step};
use node::{Clock, Hooks};
use serde_json::json;
use tokio::runtime::Runtime;
use tokio::sync::oneshot;
use types::{AttestationData, Slot, ValidatorIndex};

use crate::own_chain::{CHAIN, fed_from_outside, post_slot, tell_epochs};
use crate::support::{unix_time, wait_for};
use crate::testnet::{Shape, Testnet};

/// The first key of the node's own signer, and of the remote one.
const KEYS: [ValidatorIndex; 2] = [ValidatorIndex(0), ValidatorIndex(8)];
const SLOTS_BEHIND: u32 = 4;

/// Each key's votes, over all lives.
#[derive(Clone, Default)]
struct Votes(Arc<Mutex<BTreeMap<ValidatorIndex, Vec<AttestationData>>>>);

impl Votes {
    fn observer(&self) -> Observer {
        let votes = self.0.clone();
        Arc::new(move |statement, who, step| {
            if let (Statement::Vote(data), Step::Released(_)) = (statement, step) {
                who.iter().for_each(|key| votes.lock().unwrap().entry(*key).or_default().push(data.clone()));
            }
        })
    }

    fn of(&self, key: ValidatorIndex) -> Vec<AttestationData> {
        let mut votes = self.0.lock().unwrap().get(&key).cloned().unwrap_or_default();
        votes.dedup();
        votes
    }
}

/// Runs node 0 and a remote signer on empty disks, until each has voted in so many more slots.
fn life(net: &Testnet, votes: &Votes, behind: Duration, head: u32, slots: usize) {
    let apart = signer::remote::Config {
        network: net.configs[0].network.clone(),
        data_dir: net.path(&format!("remote-{head}")),
        nodes: vec![net.url(0, "")],
        signer: signer::Settings { interop_keys: "8-15".parse().unwrap(), ..Default::default() },
        ..Default::default()
    };
    let config = node::Config { data_dir: net.path(&format!("node-{head}")), ..net.configs[0].clone() };
    let ((stop_node, node_stopped), (stop_signer, signer_stopped)) =
        (oneshot::channel::<()>(), oneshot::channel::<()>());
    let mut hooks = Hooks {
        clock: Clock::skewed(move || -(behind.as_micros() as i64)),
        shutdown: Some(Box::pin(async { drop(node_stopped.await) })),
        ..Hooks::default()
    };
    hooks.signer.observer = Some(votes.observer());
    let remote_hooks = signer::remote::Hooks {
        clock: Some(Arc::new(move || unix_time() - behind)),
        observer: Some(votes.observer()),
        ..Default::default()
    };
    let wanted = KEYS.map(|key| (key, votes.of(key).len() + slots));
    std::thread::scope(|scope| {
        let _stop_when_dropped = (stop_node, stop_signer);
        scope.spawn(|| node::run(&config, hooks).unwrap());
        scope.spawn(|| {
            let running = signer::remote::run(&apart, remote_hooks, async { drop(signer_stopped.await) });
            Runtime::new().unwrap().block_on(running).unwrap();
        });
        wait_for("votes", || {
            let Slot(slot) = net.network.spec.slot_at(unix_time() - behind).unwrap();
            tell_epochs(net, &[0], Some(slot), &[]);
            let value = CHAIN.value(&net.network.spec, Slot(slot), head);
            post_slot(net, 0, &json!({"slot": slot.to_string(), "values": [value]}));
            wanted.iter().all(|(key, count)| votes.of(*key).len() >= *count).then_some(())
        });
    });
}

fn network() -> Testnet {
    let mut net = fed_from_outside(Shape { nodes: 2, validators: 16, committees: 1, ..Shape::default() });
    net.network.spec.genesis_time -= 600;
    net.network.save(&net.configs[0].network).unwrap();
    net.configs[1].signer.interop_keys = Default::default();
    net
}

#[test]
fn peers_keep_both_kinds_of_signer_from_voting_twice() {
    let (mut net, votes) = (network(), Votes::default());
    net.start(1);
    // Once it has had a slot's committees, it answers.
    wait_for("the peer", || {
        tell_epochs(&net, &[1], Some(net.slot()), &[]);
        net.logged(1, "on the roster").pop()
    });
    life(&net, &votes, Duration::ZERO, 0, SLOTS_BEHIND as usize - 1);
    life(&net, &votes, net.network.spec.slot_duration() * SLOTS_BEHIND, 1, 1);
    for key in KEYS {
        let slots = Vec::from_iter(votes.of(key).iter().map(|vote| vote.slot));
        assert!(slots.is_sorted_by(|a, b| a < b), "validator {key} voted in {slots:?}");
    }
}

#[test]
fn both_kinds_of_signer_vote_though_no_peer_is_up() {
    let (net, votes) = (network(), Votes::default());
    life(&net, &votes, Duration::ZERO, 0, 1);
    assert!(KEYS.iter().all(|key| !votes.of(*key).is_empty()));
}
