//! A node that starts on an empty disk with a wrong clock, beside a chain that is always right.

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use node::signing::{Statement, Step};
use node::{Clock, Hooks};
use serde_json::json;
use tokio::sync::oneshot;
use types::{AttestationData, Slot};

use crate::own_chain::{CHAIN, TOKEN, fed_from_outside, post_slot};
use crate::support::wait_for;
use crate::testnet::{Shape, Testnet};

const SLOT_MS: i64 = 3000;

/// Runs node 0 in this process, where its clock can be set, for as long as `story` takes.
fn life(
    net: &Testnet,
    error_ms: &Arc<AtomicI64>,
    votes: &Arc<Mutex<Vec<AttestationData>>>,
    story: impl FnOnce(),
) {
    let (error_ms, votes, (stop, stopped)) = (error_ms.clone(), votes.clone(), oneshot::channel::<()>());
    let mut hooks = Hooks {
        clock: Clock::skewed(move || error_ms.load(Relaxed).saturating_mul(1000)),
        shutdown: Some(Box::pin(async { drop(stopped.await) })),
        ..Hooks::default()
    };
    hooks.signer.observer = Some(Arc::new(move |statement, _, step| {
        if let (Statement::Vote(data), Step::Released(_)) = (statement, step) {
            votes.lock().unwrap().push(data.clone());
        }
    }));
    let config = &net.configs[0];
    std::thread::scope(|scope| {
        let _stop_when_dropped = stop;
        scope.spawn(|| node::run(config, hooks).unwrap());
        wait_for("the API", || net.get(0, "/metrics"));
        story();
    });
}

/// Tells the node of the slot that truly runs, and of its preferred head. A wrong clock may refuse either.
fn tell(net: &Testnet, head: u32) {
    let slot = net.slot();
    for epoch in slot..=slot + 1 {
        let body =
            json!({"epoch": epoch.to_string(), "seed": CHAIN.shuffling_seed(epoch), "changes_before": "0"});
        net.post(0, "/sealcast/v1/chain/epochs", Some(TOKEN), &body);
    }
    let body =
        json!({"slot": slot.to_string(), "values": [CHAIN.value(&net.network.spec, Slot(slot), head)]});
    post_slot(net, 0, &body);
}

#[test]
#[ignore = "long"]
fn whatever_its_clock_said_at_the_start_a_signer_on_an_empty_disk_does_not_vote_again() {
    let mut net = fed_from_outside(Shape { nodes: 1, slot_ms: SLOT_MS as u64, ..Shape::default() });
    net.network.spec.genesis_time -= 600;
    net.network.save(&net.configs[0].network).unwrap();
    let (error_ms, votes) = (Arc::new(AtomicI64::new(0)), Arc::new(Mutex::new(Vec::new())));
    // 1970, and two slots behind, each with a chain that speaks at once and with one that comes late.
    let lives = [(0, true), (i64::MIN, false), (i64::MIN, true), (-2 * SLOT_MS, false), (-2 * SLOT_MS, true)];
    for (head, (error, chain_is_prompt)) in (0..).zip(lives) {
        let _ = std::fs::remove_dir_all(&net.configs[0].data_dir);
        error_ms.store(error, Relaxed);
        life(&net, &error_ms, &votes, || {
            let before = votes.lock().unwrap().len();
            chain_is_prompt.then(|| tell(&net, head));
            std::thread::sleep(Duration::from_millis(300));
            error_ms.store(0, Relaxed);
            // Each life ends as soon as it has voted, so the next begins in that same slot.
            wait_for("a vote", || {
                tell(&net, head);
                (votes.lock().unwrap().len() > before).then_some(())
            });
        });
        let votes = votes.lock().unwrap();
        let conflicts = |a: &AttestationData| votes.iter().any(|b| a.slot == b.slot && a != b);
        assert!(!votes.iter().any(conflicts), "life {head} voted again");
    }
}
