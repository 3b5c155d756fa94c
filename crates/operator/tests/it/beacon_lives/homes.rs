//! Stated homes beside a beacon chain, which has gained validators since the network was made.

use std::sync::Arc;
use std::time::Duration;

use chain::{KeyTable, RegistrySection};
use tokio::runtime::Runtime;
use types::Slot;

use super::beacon_node::{FakeBeaconNode, on_beacon_chain};
use crate::homes::{admit_command, by_index, homes, state};
use crate::support::{refuses, unix_time};
use crate::testnet::Shape;

#[test]
fn validators_that_the_key_table_lacks_state_a_home_and_lose_no_vote() {
    let mut net = by_index(Shape::default());
    let (keys, table) = (net.path("first.keys"), KeyTable::interop(40).unwrap());
    table.save(&keys).unwrap();
    net.network.registry = RegistrySection::new(keys, &table, Vec::new());
    net.network.spec = on_beacon_chain(net.network.spec.clone());
    net.network.spec.slots_per_epoch = 2;
    net.begin_in(0);
    let (runtime, spec) = (Runtime::new().unwrap(), net.network.spec.clone());
    let beacon_node = runtime.block_on(FakeBeaconNode::start(&spec, 48, Arc::new(unix_time)));
    let block = |slot| (spec.slot_start(Slot(slot)) + Duration::from_millis(50), Slot(slot));
    beacon_node.behaviour.lock().blocks.extend((1..200).map(block));
    runtime.spawn(beacon_node.clone().tell_of_heads());
    for node in 0..4 {
        net.configs[node].beacon_nodes = vec![beacon_node.url.clone()];
        net.start(node);
    }
    // An epoch's first slot has the votes of nodes 0 and 1, and its second those of the others.
    let votes_from = |net: &crate::testnet::Testnet, first| {
        (0..4).map(|node| net.wait_for_votes(node, first, 24)).max().unwrap()
    };
    let first = votes_from(&net, votes_from(&net, 0) + 2);

    let line = state(&net.configs[3].data_dir, &format!("--identity {}", net.path("3.key").display()));
    refuses(&mut admit_command(&net, &line, "--from-epoch +3"), &["--beacon-node"]);
    let epoch = spec.epoch_of(Slot(net.slot())) + 3;
    let flags = format!("--from-epoch {epoch} --beacon-node {}", beacon_node.url);
    assert!(admit_command(&net, &line, &flags).status().unwrap().success());
    let stated = spec.first_slot(epoch).0;
    for (slot, expected) in [(stated - 1, [1, 1, 1]), (stated, [1, 0, 0])] {
        (0..4).for_each(|node| assert_eq!(homes(&net, node, slot, [35, 36, 47]), expected));
    }
    (first..stated + 4).for_each(|slot| assert_eq!(votes_from(&net, slot), slot));
}
