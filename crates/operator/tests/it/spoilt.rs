//! A fault in a running node's memory must not make it serve a signature that does not verify.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{FileExt, PermissionsExt};

use crate::testnet::{Shape, Testnet};

/// A read-only key table is mapped, so writing to it changes the node's memory. A signature then no longer fits its key.
#[test]
fn a_vote_of_the_node_s_own_signer_that_does_not_verify_is_dropped_and_its_batch_s_others_count() {
    let mut net = Testnet::new(Shape { nodes: 1, ..Shape::default() });
    let (path, table) = (net.path("network.keys"), fs::read(&net.network.registry.keys).unwrap());
    let memory = File::create(&path).unwrap();
    memory
        .write_all_at(&table, 0)
        .and_then(|()| memory.set_permissions(Permissions::from_mode(0o444)))
        .unwrap();
    net.network.registry.keys = path;
    net.begin_in(1);
    net.start(0);
    net.wait_for_votes(0, 0, 48);

    let start_of = |validator: usize| 64 + 96 * validator;
    memory.write_all_at(&table[start_of(6)..start_of(7)], start_of(5) as u64).unwrap();
    net.wait_for_votes(0, net.slot() + 2, 47);
    assert!(!net.logged(0, "our signer's signatures do not verify").is_empty());
}
