//! Rules 2, 9 and 10: what a node wrongly concludes from a stall or a late block costs no vote.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use sealcast_protocol::wire::{Item, WantKind};
use sealcast_protocol::{Form, Shape};

use crate::world::{MS, Plan, World};

const NODES: usize = 96;

/// Twelve rows and one committee, after a healthy slot.
fn network(seed: u64) -> (World, Vec<Vec<usize>>) {
    let (nodes, shape) = (NODES as u32, Shape { row_size: 8, mergers: 2 });
    let plan = Plan { seed, nodes, regions: 3, shape, committees: 1, delay: 25 * MS, ..Plan::default() };
    let mut world = World::new(Plan { validators: 3 * nodes, ..plan });
    world.run_until(world.at(0, 900));
    (0..NODES).for_each(|at| world.vote(at));
    let view = world.view(world.slot(1));
    let rows = view.topology().rows().iter().map(|row| row.iter().map(|it| it.index()).collect()).collect();
    (world, rows)
}

/// All vote as the source's machine stops passing frames. It is back at `back`, and at `cut` its side is cut off.
fn stall_and_cut(world: &mut World, side: &[usize], back: u64, cut: u64) {
    world.run_until(world.at(1, 700));
    world.part(&side[..1], &Vec::from_iter(0..NODES));
    (0..NODES).for_each(|at| world.vote(at));
    world.run_until(world.at(1, back));
    world.cut.clear();
    world.run_until(world.at(1, cut));
    world.part(side, &Vec::from_iter((0..NODES).filter(|at| !side.contains(at))));
}

#[test]
fn a_vote_whose_one_copy_to_its_sides_only_merger_is_lost_is_sent_there_again() {
    let is_lost_with_a_merger_of = |row: &usize| {
        let (mut world, rows) = network(*row as u64);
        let (source, merger) = (rows[0][7], rows[*row][1]);
        let mut is_first = true;
        world.loses = Box::new(move |from, to, frame| {
            let has_original =
                frame.items.iter().any(|it| matches!(it, Item::Votes(_, _, Form::Batch(_), _)));
            // Its digests leave that vote out, so it is only by luck that anybody asks it.
            let asks_source = to == source && frame.items.iter().any(|it| matches!(it, Item::Want(_)));
            asks_source || ((from, to) == (source, merger) && has_original && std::mem::take(&mut is_first))
        });
        let side = [source, merger, rows[3][5], rows[6][5], rows[9][5]];
        stall_and_cut(&mut world, &side, 1330, 1330);
        world.run_until(world.at(1, 3999));
        side.iter().any(|at| {
            let view = world.view(world.slot(1));
            !world.own_seats(source, &view, 0)[0].is_subset(&world.held(*at, view.slot, 0))
        })
    };
    assert_eq!(Vec::from_iter((1..12).filter(is_lost_with_a_merger_of)), [0; 0]);
}

#[test]
fn a_node_that_a_stall_has_troubled_finds_its_side_soon_after_a_true_cut() {
    for seed in 0..4 {
        let (mut world, rows) = network(seed);
        let side = [rows[0][7], rows[5][1], rows[3][5], rows[6][5], rows[9][5]];
        stall_and_cut(&mut world, &side, 1150, 1500);
        let probed = Rc::new(RefCell::new(BTreeSet::new()));
        let noted = probed.clone();
        world.loses = Box::new(move |from, to, frame| {
            if from == side[0] && frame.items.iter().any(|it| matches!(it, Item::Probe(_))) {
                noted.borrow_mut().insert(to);
            }
            false
        });
        world.run_until(world.at(1, 1900));
        assert_eq!(probed.take().len(), side.len() - 1, "with seed {seed}");
    }
}

#[test]
fn own_votes_that_wait_for_a_late_wave_make_no_column_seem_to_have_failed() {
    for seed in 0..4 {
        let (nodes, shape) = (40, Shape { row_size: 8, mergers: 2 });
        let plan = Plan { seed, nodes, shape, validators: 640, delay: 30 * MS, ..Plan::default() };
        let mut world = World::new(plan);
        world.run_until(world.at(0, 500));
        (0..40).for_each(|at| world.vote(at));
        world.run_until(world.at(1, 1800));
        world.loses = Box::new(|from, _, frame| {
            let is_of_new_merger = |it: &Item| matches!(it, Item::Want(want) if want.kind == WantKind::Cells);
            assert!(!frame.items.iter().any(is_of_new_merger), "node {from} has taken over");
            false
        });
        (0..40).for_each(|at| world.vote(at));
        world.run_until(world.at(1, 3999));
        assert!((0..40).all(|at| world.count(at, world.slot(1)) == 640));
    }
}
