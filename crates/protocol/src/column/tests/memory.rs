use std::collections::BTreeSet;

use super::*;
use crate::column::watch::{Memory, Shown};

fn nodes(numbers: Range<u32>) -> BTreeSet<NodeId> {
    numbers.map(NodeId).collect()
}

#[test]
fn a_supplier_is_blamed_for_half_the_votes_but_not_for_a_fifth() {
    let scene = scene(23).0;
    let blames = |sent| {
        let mut shown = Shown::by(Some(NodeId(3)));
        shown.note(NodeId(3), &seats(0..sent), false);
        shown.note(NodeId(4), &seats(0..1), false);
        shown.censors(&seats(0..SEATS), scene.committee(0), None)
    };
    assert_eq!([80, 128].map(blames), [vec![NodeId(3)], vec![]]);
}

#[test]
fn a_supplier_that_has_sent_nothing_by_the_deadline_is_blamed() {
    let (scene, shown) = (scene(23).0, Shown::by(Some(NodeId(3))));
    assert_eq!(shown.censors(&seats(0..SEATS), scene.committee(0), None), [NodeId(3)]);
}

#[test]
fn a_merger_is_judged_by_its_own_row_alone() {
    let (scene, mut shown) = (scene(3).0, Shown::default());
    shown.note(NodeId(4), &seats(64..80), true);
    shown.note(NodeId(14), &seats(64..72), true);
    assert_eq!(
        shown.censors(&seats(0..SEATS), scene.committee(0), Some(&scene.place.topology)),
        [NodeId(14)]
    );
}

#[test]
fn one_censor_is_shunned_for_long_but_raises_no_alarm() {
    let mut memory = Memory::default();
    memory.blame(&nodes(3..4), 20, Slot(0));
    memory.begin_slot(Slot(100));
    assert!(memory.shuns(NodeId(3)) && !memory.shuns(NodeId(4)) && !memory.is_alarmed(Slot(1)));
    memory.begin_slot(Slot(1000));
    assert!(!memory.shuns(NodeId(3)));
}

#[test]
fn many_raise_it_for_the_next_slot() {
    let mut memory = Memory::default();
    memory.blame(&nodes(0..20), 100, Slot(0));
    assert!(memory.is_alarmed(Slot(1)) && !memory.is_alarmed(Slot(2)));
}

#[test]
fn so_do_sums_that_cut_across_ours_in_many_duties() {
    let is_alarmed = |crossed| {
        let mut memory = Memory::default();
        memory.count_crossings(crossed, 64, Slot(0));
        memory.is_alarmed(Slot(1))
    };
    assert_eq!([4, 13].map(is_alarmed), [false, true]);
}

#[test]
fn a_load_is_long_after_three_slots_and_one_good_slot_does_not_end_that() {
    let mut memory = Memory::default();
    let after = [true, true, true, true, false, false].map(|is_swamped| {
        memory.note_load(is_swamped);
        memory.is_long_swamped()
    });
    assert_eq!(after, [false, false, true, true, true, false]);
}
