//! Votes whose only way leads through a builder.

use node::identity::{self, Identity};
use rustix::process::Signal;

use crate::signer::held;
use crate::splits::misdirect;
use crate::support::{unix_time, wait_for};
use crate::testnet::{Shape, Testnet};

fn wait_until_all_hold(net: &Testnet, nodes: &[usize], votes: u32) {
    wait_for("genesis", || (unix_time().as_secs() >= net.network.spec.genesis_time).then_some(()));
    let first = net.slot() + 1;
    wait_for("a slot with all votes", || {
        let slot = net.slot().saturating_sub(1);
        (slot >= first && nodes.iter().all(|node| held(net, *node, slot) == Some(votes))).then_some(())
    });
}

#[test]
#[ignore = "long"]
fn votes_cross_a_builder_between_the_sides_of_twelve_rows() {
    let mut net =
        Testnet::new(Shape { nodes: 12, builders: 1, validators: 24, committees: 1, slot_ms: 3000 });
    net.network.protocol.extend(["row_size", "mergers"].map(|name| (name.into(), 1.into())));
    net.begin_in(3);
    let nodes = Vec::from_iter(0..12);
    let (few, most) = nodes.split_at(4);
    misdirect(&mut net, "few.toml", few, most);
    misdirect(&mut net, "most.toml", most, few);
    (0..=12).for_each(|node| net.start(node));
    wait_until_all_hold(&net, &nodes, 24);
}

#[test]
fn a_named_builder_that_restarts_behind_a_cut_gets_the_votes_through_one_that_it_has_met() {
    let mut net = Testnet::new(Shape { nodes: 2, builders: 2, slot_ms: 2000, ..Shape::default() });
    for builder in [2, 3] {
        let (key, file) = (Identity::generate(), net.path(&format!("{builder}.key")));
        identity::save(&key, net.configs[builder].identity.insert(file)).unwrap();
        (0..2).for_each(|node| net.configs[node].guests.named.push(identity::peer_id(&key)));
    }
    (0..4).for_each(|node| net.start(node));
    wait_for("the builders to meet", || net.configs[3].data_dir.join("fellows.json").exists().then_some(()));
    net.stop(3, Signal::KILL);
    misdirect(&mut net, "cut.toml", &[3], &[0, 1]);
    net.start(3);
    wait_until_all_hold(&net, &[3], 48);
}
