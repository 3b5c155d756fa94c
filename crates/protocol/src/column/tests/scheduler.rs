//! What keeps repair from feeding on itself.

use super::scripted::Size::Large;
use super::scripted::{FOLLOWER, MERGER, Node, request, sum};
use super::*;
use crate::column::fetcher::{Ask, Doubt, Finding};
use crate::column::shell::SlotState;
use crate::wire::{Delivery, Mark};

#[test]
fn a_round_has_one_allowance_of_which_a_mergers_lack_gets_the_first() {
    let (scene, mut io) = scene(3);
    let mut state = SlotState::<Sum>::new(scene);
    // Node 3 merges committee 0, and follows the next.
    for (committee, nodes) in [(1, 4..14), (0, 14..80)] {
        nodes.for_each(|it| state.view_mut().1.plan(committee, Ask::Cut, peer(it), &seats(0..9), at(0)));
    }
    let by_committee = [1700, 1750, 1820].map(|millis| {
        io.now = at(millis);
        state.ask(&mut io);
        let wants = sent_wants(&mut io);
        [0, 1].map(|committee| wants.iter().filter(|(_, want)| want.committee == committee).count())
    });
    assert_eq!(by_committee, [[64, 0], [0, 0], [2, 10]]);
}

#[test]
fn no_number_of_false_leads_keeps_a_cut_from_leaving() {
    let (scene, mut io) = scene(3);
    let mut state = SlotState::<Sum>::new(scene);
    let (fetcher, strangers) = (state.view_mut().1, (0..256).map(|it| Peer::Guest(Peer::NAMED_GUESTS + it)));
    strangers
        .chain((20..80).map(peer))
        .for_each(|it| fetcher.plan(0, Ask::ShownAgain, it, &seats(0..9), at(0)));
    fetcher.plan(0, Ask::Cut, peer(4), &seats(20..29), at(0));
    io.now = at(1700);
    state.ask(&mut io);
    assert!(sent_wants(&mut io).iter().any(|(to, _)| *to == 4));
}

#[test]
fn a_liar_is_outvoted_and_a_majority_is_not() {
    let (duty, mut doubt) = (Lone::new(false), Doubt::default());
    let findings = [(1, 1), (2, 0), (1, 1), (0, 2)].map(|(agreed, differed)| {
        let replies = (0..differed).map(|node| (peer(node), 0, Mark { count: SEATS, hash: 0 }));
        doubt.hear(agreed, replies, &duty.tally.holding, SEATS.into())
    });
    assert_eq!(findings, [Finding::Differs, Finding::Nothing, Finding::Differs, Finding::Outvoted]);
}

#[test]
fn three_of_our_row_alert_us_and_no_number_of_others() {
    let is_alerted_by = |nodes: &[u32]| {
        let mut node = Node::without(Large, FOLLOWER, []);
        node.run_until(1400);
        nodes.iter().for_each(|it| node.hear(*it, [Item::Unreached(Vec::new())]));
        node.run_for(1);
        !node.who_got(|item| matches!(item, Item::Unreached(_))).is_empty()
    };
    assert!(is_alerted_by(&[39, 51, 63]));
    assert!(!is_alerted_by(&[39, 51, 39, 51]) && !is_alerted_by(&[40, 41, 42, 43, 44]));
}

#[test]
fn a_follower_that_is_gone_gets_no_totals_until_it_is_heard_from() {
    let mut merger = Node::troubled(Large, MERGER, &[FOLLOWER]);
    merger.hear(FOLLOWER, [request(WantKind::Follow, seats(0..Large.seats()))]);
    for _ in 0..2 {
        merger.probe(FOLLOWER);
        merger.run_for(300);
    }
    merger.hear(0, [sum(0..64, Delivery::Wave)]);
    merger.run_until(1900);
    assert!(!merger.given(0).contains(&FOLLOWER));
    merger.hear(FOLLOWER, [request(WantKind::Follow, seats(0..Large.seats()))]);
    merger.run_for(20);
    assert!(merger.given(0).contains(&FOLLOWER));
}
