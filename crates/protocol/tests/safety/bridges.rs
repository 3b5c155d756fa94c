//! Rule 11 among whole cores: splits that a few nodes bridge, with lost frames and with hostile nodes.

use std::collections::BTreeSet;
use std::ops::Range;

use sealcast_protocol::Shape;
use sealcast_protocol::wire::{Delivery, Frame, Item, Want, WantKind};
use types::{NodeId, Seats};

use crate::world::{MS, Plan, World, votes};

const NODES: usize = 40;
/// It merges nothing while there are under five committees.
const BRIDGE: usize = 39;
/// A fifth of the roster, and of each column.
const HOSTILE: [usize; 8] = [1, 8, 14, 17, 21, 28, 33, 36];
/// With one committee the network is tiny, and with 16 it is only small.
const COMMITTEES: [u16; 2] = [1, 16];
const SEEDS: Range<u64> = 1..3;

/// Five rows of eight. Node `n` is in row `n % 5`, and the ten from `10 * c` on merge committee `c`.
fn network(seed: u64, committees: u16) -> World {
    let (shape, validators) = (Shape { row_size: 8, mergers: 2 }, 8 * NODES as u32 * u32::from(committees));
    World::new(Plan {
        seed,
        nodes: NODES as u32,
        validators,
        committees,
        shape,
        delay: 10 * MS,
        jitter: 2 * MS,
        ..Plan::default()
    })
}

/// The nodes that `are_beyond` reach no others but the bridge.
fn bridged(seed: u64, committees: u16, are_beyond: impl Fn(usize) -> bool) -> World {
    let mut world = network(seed, committees);
    let (one, other): (Vec<_>, Vec<_>) = (0..BRIDGE).partition(|at| are_beyond(*at));
    world.part(&one, &other);
    world
}

/// Runs the first slot to its deadline, with all honest nodes voting. The `script` has a turn every 10 ms. Returns how
/// many of those nodes then lack one of their votes.
fn misses(world: &mut World, mut script: impl FnMut(&mut World, u64)) -> usize {
    let honest =
        Vec::from_iter((0..NODES).filter(|at| world.nodes[*at].is_honest && !world.nodes[*at].is_mute));
    for millis in (0..2666).step_by(10) {
        world.run_until(world.at(0, millis));
        if millis == 1000 {
            honest.iter().for_each(|at| world.vote(*at));
        }
        script(world, millis);
    }
    let view = world.view(world.slot(0));
    let owed = |committee| {
        let all = honest.iter().flat_map(|at| world.own_seats(*at, &view, committee));
        (committee, all.fold(Seats::new(), |all, it| all.union(&it)))
    };
    let owed = Vec::from_iter((0..world.plan.committees).map(owed));
    honest
        .iter()
        .filter(|at| {
            owed.iter().any(|(committee, it)| !it.is_subset(&world.held(**at, view.slot, *committee)))
        })
        .count()
}

fn quiet(_: &mut World, _: u64) {}

fn named(nodes: impl IntoIterator<Item = usize>) -> Vec<NodeId> {
    nodes.into_iter().map(|at| NodeId(at as u32)).collect()
}

/// A hostile node says this to all that it reaches.
fn tell_all(world: &mut World, from: usize, items: &[Item]) {
    for to in (0..NODES).filter(|to| *to != from) {
        if !world.cut.contains(&(from, to)) {
            world.send(world.peer(from), to, world.slot(0), items.to_vec());
        }
    }
}

/// Has the first frame with such an item be lost, on every link.
fn lose_first(world: &mut World, is_it: impl Fn(&Item) -> bool + 'static) {
    let mut links = BTreeSet::new();
    world.loses =
        Box::new(move |from, to, frame: &Frame| frame.items.iter().any(&is_it) && links.insert((from, to)));
}

fn want(kind: WantKind, wanted: Seats) -> Item {
    Item::Want(Want { committee: 0, kind, wanted, loose: Seats::new() })
}

fn is_even(at: usize) -> bool {
    at.is_multiple_of(2)
}

fn is_lone(at: usize) -> bool {
    at == 25
}

/// No honest node may miss, in any of the networks that are split in this way.
#[track_caller]
fn none_misses(are_beyond: fn(usize) -> bool, run: impl Fn(&mut World) -> usize) {
    for (committees, seed) in COMMITTEES.into_iter().flat_map(|it| SEEDS.map(move |seed| (it, seed))) {
        let missed = run(&mut bridged(seed, committees, are_beyond));
        assert_eq!(missed, 0, "nodes that miss, with {committees} committees and seed {seed}");
    }
}

#[test]
fn votes_cross_a_split_through_every_row() {
    none_misses(is_even, |world| misses(world, quiet));
}

#[test]
fn votes_cross_a_split_that_leaves_each_row_whole() {
    none_misses(|at| at % 5 < 2, |world| misses(world, quiet));
}

#[test]
fn a_node_that_reaches_only_one_other_gives_and_gets_all_votes() {
    none_misses(is_lone, |world| misses(world, quiet));
}

#[test]
fn a_merger_that_reaches_only_one_other_gives_and_gets_all_votes() {
    none_misses(|at| at == 2, |world| misses(world, quiet));
}

#[test]
fn votes_cross_a_cut_that_goes_one_way() {
    for (are_beyond, is_outward) in [(is_even as fn(_) -> _, true), (is_lone, true), (is_lone, false)] {
        none_misses(are_beyond, |world| {
            world.cut.retain(|(from, _)| are_beyond(*from) == is_outward);
            misses(world, quiet)
        });
    }
}

#[test]
fn votes_cross_two_go_betweens_in_a_row() {
    // Of all that are not beyond, the bridge reaches only node 37, which reaches none beyond.
    none_misses(is_even, |world| {
        world.part(&[BRIDGE], &Vec::from_iter((1..37).step_by(2)));
        misses(world, quiet)
    });
}

#[test]
fn in_a_larger_roster_it_takes_more_than_one_complaint_to_make_a_go_between() {
    // They may all be from one node, since that may be alone on its side.
    for complaints in [1, 2] {
        let plan =
            Plan { nodes: 64, committees: 16, shape: Shape { row_size: 8, mergers: 2 }, ..Plan::default() };
        let mut world = World::new(plan);
        world.nodes[63].is_honest = false;
        world.run_until(world.at(0, 100));
        world.send(world.peer(0), BRIDGE, world.slot(0), vec![Item::Unreached(named([20])); complaints]);
        world.run_until(world.at(0, 500));
        let says_so =
            world.overheard.iter().flat_map(|it| &it.2.items).any(|it| matches!(it, Item::Between(_)));
        assert_eq!(says_so, complaints == 2);
    }
}

#[test]
fn a_go_between_stays_one_for_the_next_slot_and_no_longer() {
    let mut world = bridged(1, 1, is_even);
    misses(&mut world, quiet);
    world.run_until(world.at(0, 3990));
    world.cut.clear();
    // What is sent to a node that is not honest is recorded.
    world.nodes[20].is_honest = false;
    world.run_until(world.at(3, 0));
    let says_so = |it: &&(usize, _, Frame)| it.2.items.iter().any(|item| matches!(item, Item::Between(_)));
    let slots = Vec::from_iter(world.overheard.iter().filter(says_so).map(|it| (it.0, it.2.slot)));
    assert_eq!(slots, [(BRIDGE, world.slot(1)); 2], "it says so twice");
}

#[test]
fn crashed_nodes_make_nobody_a_go_between() {
    let mut world = network(1, 1);
    (0..NODES).step_by(4).for_each(|at| world.nodes[at].is_mute = true);
    world.loses = Box::new(|from, _, frame| {
        assert!(
            !frame.items.iter().any(|item| matches!(item, Item::Between(_))),
            "node {from} says that it is"
        );
        false
    });
    assert_eq!(misses(&mut world, quiet), 0);
}

fn a_lone_node_outlasts_the_loss_of(is_it: fn(&Item) -> bool) {
    none_misses(is_lone, |world| {
        lose_first(world, is_it);
        misses(world, quiet)
    });
}

#[test]
fn a_lost_complaint_is_made_again() {
    a_lone_node_outlasts_the_loss_of(|item| matches!(item, Item::Unreached(_)));
}

#[test]
fn a_go_betweens_lost_word_is_said_again() {
    a_lone_node_outlasts_the_loss_of(|item| matches!(item, Item::Between(_)));
}

#[test]
fn a_lost_request_to_gather_is_made_again() {
    a_lone_node_outlasts_the_loss_of(|item| matches!(item, Item::Want(it) if it.kind == WantKind::Gather));
}

#[test]
fn a_lost_request_for_cover_is_made_again() {
    a_lone_node_outlasts_the_loss_of(|item| matches!(item, Item::Want(it) if it.kind == WantKind::Cover));
}

#[test]
fn a_lost_answer_is_asked_for_again() {
    a_lone_node_outlasts_the_loss_of(|item| matches!(item, Item::Votes(.., how) if how.is_answer()));
}

/// The hostile nodes reach everyone, say that they are go-betweens, and ack probes. They pass nothing on.
fn misses_among_false_go_betweens(world: &mut World, brings_a_vote: bool) -> usize {
    world.cut.retain(|(from, to)| !HOSTILE.contains(from) && !HOSTILE.contains(to));
    HOSTILE.into_iter().for_each(|at| (world.nodes[at].is_honest, world.nodes[at].is_mute) = (false, true));
    let (view, value) = (world.view(world.slot(0)), world.value(world.slot(0), 0));
    misses(world, |world, millis| {
        if millis == 10 {
            HOSTILE.into_iter().for_each(|at| tell_all(world, at, &[Item::Between(Vec::new())]));
        }
        for (from, to, frame) in std::mem::take(&mut world.overheard) {
            let reply = |item: &Item| match item {
                Item::Probe(number) => Some(Item::Ack(*number)),
                Item::Want(it) if it.kind == WantKind::Cover && brings_a_vote => {
                    let own = world.own_seats(world.index(to)?, &view, it.committee).pop()?;
                    Some(votes(&world.keys.original(&view, it.committee, &value, own), Delivery::Answer))
                }
                _ => None,
            };
            let replies = frame.items.iter().filter_map(reply).collect();
            world.send(to, from, frame.slot, replies);
        }
    })
}

#[test]
fn false_go_betweens_do_not_crowd_out_the_true_one() {
    none_misses(is_even, |world| misses_among_false_go_betweens(world, false));
    none_misses(is_lone, |world| misses_among_false_go_betweens(world, false));
}

#[test]
fn a_vote_of_its_own_does_not_buy_a_false_go_between_its_place() {
    none_misses(is_even, |world| misses_among_false_go_betweens(world, true));
    none_misses(is_lone, |world| misses_among_false_go_betweens(world, true));
}

#[test]
fn one_nodes_names_do_not_keep_a_true_go_betweens_from_being_probed() {
    none_misses(is_lone, |world| {
        world.nodes[HOSTILE[7]].is_honest = false;
        let words = [3, 7, 15, 27].map(|first| Item::Between(named(first..first + 4)));
        misses(world, |world, millis| {
            if millis == 10 {
                tell_all(world, HOSTILE[7], &words);
            }
        })
    });
}

#[test]
fn complaints_of_a_dead_node_do_not_drown_a_true_one() {
    none_misses(is_lone, |world| {
        HOSTILE.into_iter().for_each(|at| world.nodes[at].is_honest = false);
        world.nodes[HOSTILE[7]].is_mute = true;
        let complaints = vec![Item::Unreached(named([HOSTILE[7]])); 4];
        misses(world, |world, millis| {
            if millis == 10 {
                HOSTILE.into_iter().take(7).for_each(|at| tell_all(world, at, &complaints));
            }
        })
    });
}

/// How many batches are split in a network that lacks only node 37. Node 39 tells everyone `first`, and at one-third
/// slot makes requests for one seat of each batch.
fn splits_after(first: &[Item], requests: fn(Seats) -> Vec<Item>) -> usize {
    let mut world = network(1, 1);
    (world.nodes[37].is_mute, world.nodes[39].is_honest) = (true, false);
    let view = world.view(world.slot(0));
    misses(&mut world, |world, millis| match millis {
        10 => tell_all(world, 39, first),
        1340 => (0..37).for_each(|to| {
            let part = world.own_seats(to, &view, 0).iter().filter_map(Seats::first).collect();
            world.send(world.peer(39), to, view.slot, requests(part));
        }),
        _ => {}
    });
    world.nodes.iter().map(|node| node.splits).sum()
}

#[test]
fn a_request_to_gather_part_of_a_batch_does_not_split_it() {
    assert_eq!(splits_after(&[], |part| vec![want(WantKind::Gather, part)]), 0);
}

#[test]
fn a_false_go_between_that_names_a_dead_node_has_no_batch_split() {
    let requests = |part| vec![want(WantKind::Gather, Seats::new()), want(WantKind::Only, part)];
    assert_eq!(splits_after(&[Item::Between(named([37]))], requests), 0);
}

#[test]
fn a_false_complaint_has_no_batch_split() {
    let requests = |part| vec![want(WantKind::Cover, Seats::new()), want(WantKind::Only, part)];
    assert_eq!(splits_after(&[Item::Unreached(named([38]))], requests), 0);
}
