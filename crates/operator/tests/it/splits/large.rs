//! A roster that is too large to wait for every node.

use node::{Clock, Hooks};
use rustix::process::Signal;

use super::wait_for_a_plain_no;
use super::witnessed::wait_until;
use crate::answers::{has_voted, with_hooks};
use crate::signer::without_keys;
use crate::testnet::Shape;

/// Node `n` is the operator of validator `n`, and nobody votes. Node 99's clock is far behind, and node 100 never runs.
/// A node that stands still sends what one does that is cut off, and could be taking votes.
#[test]
#[ignore = "long"]
fn a_large_roster_waits_for_each_node_that_has_just_fallen_silent_and_for_none_that_is_long_down_or_slow() {
    let mut net =
        without_keys(Shape { nodes: 101, builders: 0, validators: 101, committees: 1, slot_ms: 4000 });
    (0..99).for_each(|node| net.start(node));
    with_hooks(&net.configs[99], Hooks { clock: Clock::skewed(|| -6_000_000), ..Hooks::default() }, || {
        net.wait_for_slot(net.slot() + 5);
        assert_eq!(has_voted(&net, wait_for_a_plain_no(&net, 9), 100), [None; 3]);
        for node in [30, 50, 70] {
            let slot = wait_for_a_plain_no(&net, 9).max(net.slot()) + 1;
            wait_until(&net, slot, 0.93);
            net.signal(node, Signal::STOP);
            assert_eq!(has_voted(&net, slot, 9), [None; 3], "it did not wait for node {node}");
            net.signal(node, Signal::CONT);
        }
    });
}
