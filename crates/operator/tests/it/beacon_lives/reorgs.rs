//! A reorg that changes committees while the node's clock is in another slot.

use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use node::{Clock, Hooks};
use tokio::runtime::Runtime;
use tokio::sync::oneshot;
use types::{Slot, ValidatorIndex};

use super::beacon_node::{FakeBeaconNode, on_beacon_chain};
use crate::signer::without_keys;
use crate::support::{unix_time, wait_for};
use crate::testnet::Shape;

/// Slot 5 outlasts the test.
const SLOT_MS: u64 = 600_000;
const SLOT: Slot = Slot(5);

#[test]
fn a_slot_gets_the_committees_of_a_reorg_that_came_while_the_clock_was_elsewhere() {
    let mut net = without_keys(Shape { nodes: 1, validators: 16, slot_ms: SLOT_MS, ..Shape::default() });
    net.network.spec = on_beacon_chain(net.network.spec.clone());
    net.network.spec.slots_per_epoch = 16;
    net.network.spec.genesis_time -= SLOT.0 * SLOT_MS / 1000 + 10;
    net.network.save(&net.configs[0].network).unwrap();
    let runtime = Runtime::new().unwrap();
    let beacon_node = runtime.block_on(FakeBeaconNode::start(&net.network.spec, 16, Arc::new(unix_time)));
    net.configs[0].beacon_nodes = vec![beacon_node.url.clone()];

    let (ahead_us, (stop, stopped)) = (Arc::new(AtomicI64::new(0)), oneshot::channel::<()>());
    let (ahead, (started, handle)) = (ahead_us.clone(), std::sync::mpsc::channel());
    let set_ahead = |slots: u64| ahead_us.store((slots * SLOT_MS * 1000) as i64, Relaxed);
    let hooks = Hooks {
        clock: Clock::skewed(move || ahead.load(Relaxed)),
        started: Some(Box::new(move |handle| drop(started.send(handle)))),
        shutdown: Some(Box::pin(async { drop(stopped.await) })),
        ..Hooks::default()
    };
    std::thread::scope(|scope| {
        let _stop_when_dropped = stop;
        scope.spawn(|| node::run(&net.configs[0], hooks).unwrap());
        let node = handle.recv().unwrap();
        // Each slot has one member: its own number, and after the reorg the next.
        let wait_for_member = |slot: Slot, reorgs: u32| {
            let member = ValidatorIndex(slot.0 as u32 + reorgs);
            let what = format!("slot {slot}'s committee after {reorgs} reorgs");
            wait_for(&what, || node.view(slot)?.committees[0].seat_of(member));
        };
        wait_for_member(SLOT, 0);
        set_ahead(4);
        wait_for_member(SLOT + 4, 0);
        *beacon_node.reorgs.lock() = 1;
        // Time for the node to ask again.
        set_ahead(5);
        wait_for_member(SLOT + 5, 1);
        set_ahead(0);
        wait_for_member(SLOT, 1);
    });
}
