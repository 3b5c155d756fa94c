//! Rule 1: requests to follow stand for a few slots.

use std::cell::Cell;
use std::rc::Rc;

use sealcast_protocol::wire::{Item, WantKind};

use crate::world::{Plan, World};

const NODES: usize = 64;

/// One row, in which each node merges one committee and follows 31 others.
fn network() -> World {
    World::new(Plan { nodes: NODES as u32, committees: 32, validators: 3200, ..Plan::default() })
}

/// Runs the `nth` slot, in which all vote early. Returns how many requests to follow it had, and whether everyone had
/// every vote before any repair could begin.
fn run_slot(world: &mut World, nth: u64) -> (usize, bool) {
    let follows = Rc::new(Cell::new(0));
    let counted = follows.clone();
    world.loses = Box::new(move |_, _, frame| {
        let is_follow = |it: &&Item| matches!(it, Item::Want(want) if want.kind == WantKind::Follow);
        counted.set(counted.get() + frame.items.iter().filter(is_follow).count());
        false
    });
    world.run_until(world.at(nth, 600));
    (0..NODES).for_each(|at| world.vote(at));
    world.run_until(world.at(nth, 1300));
    let is_delivered = (0..NODES).all(|at| world.count(at, world.slot(nth)) == 3200);
    world.run_until(world.at(nth, 3000));
    (follows.get(), is_delivered)
}

#[test]
fn most_requests_to_follow_are_not_repeated_and_totals_still_come() {
    let mut world = network();
    let slots = Vec::from_iter((0..9).map(|nth| run_slot(&mut world, nth)));
    let (every_slot, later) = (NODES * 31, &slots[1..]);
    assert!(later.iter().all(|it| it.1), "{slots:?}");
    assert_eq!(later.iter().map(|it| it.0).sum::<usize>(), 2 * every_slot, "{slots:?}");
}

#[test]
fn a_supplier_that_has_restarted_unnoticed_is_asked_anew() {
    for nth in 1..5 {
        let mut world = network();
        (0..=nth).for_each(|nth| _ = run_slot(&mut world, nth));
        world.run_until(world.at(nth, 3900));
        world.restart(0);
        assert!(run_slot(&mut world, nth + 1).1, "after slot {nth}");
    }
}
