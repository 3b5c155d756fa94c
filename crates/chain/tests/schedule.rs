//! Roster changes in a network file, and what a running node makes of a new version of the file.
#![cfg(test)]

use std::sync::Arc;

use sealcast_chain::{EpochInfo, KeyTable, Network, PeerId, Registry, RosterSchedule};
use types::{NodeId, ValidatorIndex};

fn node(table: &str, id: u8, peer: u8, more: &str) -> String {
    let peer = PeerId::from_bytes(&[0, 1, peer]).unwrap();
    format!("[[{table}]]\nid = {id}\npeer_id = '{peer}'\naddress = '/dns4/host{id}/udp/9000'\n{more}\n")
}

fn parse(changes: &str) -> Result<Network, String> {
    let root = format!("'0x{}'", "00".repeat(32));
    Network::parse(&format!(
        "name = 'test'
        chain = {{ genesis_time = 1, genesis_validators_root = {root}, fork_version = '0x05000000', slot_ms = 4000, \
            slots_per_epoch = 1, committees_per_slot = 1, max_validators_per_committee = 16, homes = 'operator' }}
        registry = {{ validators = 8, keys = 'k', keys_digest = {root}, operators = [[0, 4, 0], [4, 4, 1]] }}
        {}{}{changes}",
        node("node", 0, 0, ""),
        node("node", 1, 1, "")
    ))
}

/// Node 2 joins, and takes two of node 1's validators.
fn join(epoch: u64) -> String {
    format!("[[change]]\nepoch = {epoch}\noperators = [[6, 2, 2]]\n{}", node("change.node", 2, 2, ""))
}

fn leave(epoch: u64, id: u8) -> String {
    format!("[[change]]\nepoch = {epoch}\n{}", node("change.node", id, id, "active = false"))
}

#[test]
fn a_change_holds_from_its_epoch_on_and_unchanged_epochs_share_their_roster() {
    let network = parse(&(join(10) + &leave(20, 0))).unwrap();
    let registry = Registry::new(Arc::new(KeyTable::interop(8).unwrap()), network.validators());
    let roster = network.roster.clone().into();
    let genesis = EpochInfo { seed: Default::default(), registry: registry.into(), roster, committees: None };
    let schedule = RosterSchedule::new(network);
    let at = |epoch| schedule.apply(epoch, genesis.clone());
    for (epoch, nodes, operator) in [(9, vec![0, 1], 1), (10, vec![0, 1, 2], 2), (20, vec![1, 2], 2)] {
        assert_eq!(at(epoch).roster.active().map(|(id, _)| id.0).collect::<Vec<_>>(), nodes);
        assert_eq!(at(epoch).registry.validators().operator(ValidatorIndex(7)), Some(NodeId(operator)));
    }
    assert!(Arc::ptr_eq(&at(10).roster, &at(19).roster));
}

#[test]
fn only_changes_that_are_still_to_come_may_be_edited() {
    let schedule = RosterSchedule::new(parse("").unwrap());
    let update = |changes: &str, begun| schedule.update(parse(changes).unwrap(), begun);
    assert_eq!(update(&join(10), 5), Ok(vec![10]));
    assert_eq!(update("", 9), Ok(vec![]), "it can be called off");
    assert_eq!(update(&join(10), 12), Ok(vec![10]), "the other nodes have it, so late is better than never");
    assert!(update("", 12).unwrap_err().contains("epoch 10, which has taken effect"));
    assert!(update(&join(15), 12).unwrap_err().contains("epoch 10, which has taken effect"));
    let mut other = parse(&join(10)).unwrap();
    other.registry.operators.pop();
    assert!(schedule.update(other, 12).unwrap_err().contains("--from-epoch"));
    assert_eq!(*schedule.network(), parse(&join(10)).unwrap());
}

#[test]
fn an_upgrade_and_what_a_later_release_adds_are_taken_and_handed_on() {
    let schedule = RosterSchedule::new(parse("").unwrap());
    let later =
        parse("[[upgrade]]\nepoch = 90\nwire = 9\n[[change]]\nepoch = 10\nextensions = { hint = 'later' }")
            .unwrap();
    assert_eq!(schedule.update(later, 5), Ok(vec![10]));
    assert_eq!(schedule.network().upgrades, [sealcast_chain::Upgrade { epoch: 90, wire: 9 }]);
    assert!(schedule.network().canonical_text().contains(r#"hint = "later""#));
    assert!(parse("[[upgrade]]\nepoch = 10\nwire = 4").unwrap_err().contains("wire is 4"));
}

#[test]
fn a_change_is_taken_wherever_its_file_says_that_the_key_table_lies() {
    let (schedule, mut new) = (RosterSchedule::new(parse("").unwrap()), parse(&join(10)).unwrap());
    new.registry.keys = "/shared/network.keys".into();
    assert_eq!(schedule.update(new.clone(), 5), Ok(vec![10]));
    new.registry.keys_digest.0[0] ^= 1;
    assert!(schedule.update(new, 5).is_err());
}

#[test]
fn each_mistake_in_a_change_is_named() {
    let entry = |id, peer| format!("[[change]]\nepoch = 3\n{}", node("change.node", id, peer, ""));
    for (changes, expected) in [
        (entry(1, 7), "has id = 1, but must have 2"),
        (entry(2, 1), "has id = 2, but must have 1"),
        (entry(2, 2).replace("host2", "HOST1."), "epoch 3: nodes 1 and 2 are both at"),
        (join(10) + &leave(9, 0), "in order of epoch"),
        (leave(1, 0) + &leave(2, 1), "epoch 2: no node would be left"),
        (join(10).replace("[6, 2, 2]", "[6, 2, 3]"), "names node 3"),
    ] {
        let error = parse(&changes).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
    // The address of a node that has left is free again.
    parse(&(leave(1, 1) + &entry(2, 2).replace("host2", "host1"))).unwrap();
}

#[test]
fn a_change_that_is_added_to_an_epoch_is_taken_however_late() {
    let schedule = RosterSchedule::new(parse(&join(10)).unwrap());
    let update = |changes: &[&str]| schedule.update(parse(&changes.concat()).unwrap(), 12);
    let (join, leave) = (&*join(10), &*leave(10, 2));
    assert_eq!(update(&[join, leave]), Ok(vec![10]));
    assert_eq!(schedule.network().roster_at(10).active().count(), 2);
    assert!(update(&[leave, join]).is_err(), "their order matters");
    assert_eq!(update(&[join, leave, join]), Ok(vec![10]));
    assert!(update(&[join, leave]).is_err());
}

#[test]
fn a_node_joins_with_the_last_entry_that_its_epoch_gives_it() {
    let network = parse(&(join(10) + &join(10).replace("9000", "9001"))).unwrap();
    let entry = network.entry_of(&PeerId::from_bytes(&[0, 1, 2]).unwrap(), 5);
    assert_eq!(entry.unwrap().port(), Some(9001));
}

#[test]
fn a_file_that_was_read_half_copied_is_taken_once_it_is_whole() {
    let text =
        join(10) + &node("change.node", 3, 3, "region = 'eu'\nstake = 57\nreachable = false") + &leave(11, 0);
    let whole = parse(&text).unwrap();
    for part in (0..text.len()).filter_map(|cut| parse(&text[..cut]).ok()) {
        let schedule = RosterSchedule::new(parse("").unwrap());
        schedule.update(part.clone(), 12).unwrap();
        assert_eq!(schedule.update(whole.clone(), 12).err(), None, "after {:?}", part.changes);
        assert_eq!(*schedule.network(), whole);
    }
}
