//! Rule 1: when a guest turns to patrons, and which it has.

use std::collections::BTreeSet;

use super::*;
use crate::column::policy::{Crowding, PATRONS};

fn guest(luck: usize) -> Place {
    Place::new(&scene(0).0.place.topology, &Role::Builder { region: None }, luck)
}

/// After slots in each of which so many of so many suppliers have been crowded.
fn after(slots: &[(u32, usize)]) -> Crowding {
    let mut crowding = Crowding::default();
    for &(crowded, suppliers) in slots {
        NodeId::all(crowded).chain(NodeId::all(crowded)).for_each(|node| crowding.hear(node));
        crowding.end_slot(suppliers);
    }
    crowding
}

#[test]
fn a_guest_turns_to_patrons_on_the_word_of_most_suppliers_and_back_once_none_is_crowded() {
    let has_patrons = |slots: &[_]| after(slots).patrons(&guest(0)).are_any();
    assert!(has_patrons(&[(17, 32)]) && has_patrons(&[(17, 32), (1, 4)]));
    assert!(!has_patrons(&[(16, 32)]) && !has_patrons(&[(9, 32), (9, 32)]));
    assert!(!has_patrons(&[(32, 32), (0, 4)]));
    assert!(!has_patrons(&[(7, 7)]), "so few suppliers are no dearer than patrons");
    assert!(!after(&[(32, 32)]).patrons(&scene(0).0.place).are_any(), "it is on the roster");
}

#[test]
fn a_lost_patron_s_committees_go_to_one_other_node_and_no_others_move() {
    let patrons = after(&[(32, 32)]).patrons(&guest(5 << 16));
    let without =
        |lost: &[NodeId]| Vec::from_iter((0..8).map(|it| patrons.of(it, |node| !lost.contains(&node))));
    let (usual, circle) = (without(&[]), patrons.circle());
    assert_eq!(BTreeSet::from_iter(usual.iter().flatten()).len(), PATRONS);
    let expected = [0, 4, 2, 5, 0, 4, 2, 5].map(|nth| Some(circle[nth]));
    assert_eq!(without(&[circle[1], circle[3]]), expected);
    assert_eq!(without(circle), [None; 8]);
}

#[test]
fn the_guests_of_a_row_share_its_nodes_out() {
    let (crowding, mut wards) = (after(&[(32, 32)]), [0; 8]);
    for luck in 0..800 {
        let patron = crowding.patrons(&guest((luck * 10) << 16)).of(0, |_| true).unwrap();
        wards[patron.index() / 10] += 1;
    }
    assert!(wards.iter().all(|count| (60..140).contains(count)), "{wards:?}");
}
