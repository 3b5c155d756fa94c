//! Votes that would wait at one node, when it stops, when nobody has heard it, or when aggregators wait for them.

use super::scripted::Size::{Large, Small};
use super::scripted::{FOLLOWER, MERGER, Node, request, sum};
use super::*;
use crate::wire::Delivery::{Urgent, Wave};
use crate::{Input, Origin};

const TWIN: u32 = 7;

#[test]
fn a_merger_that_stops_hands_on_what_it_has_acknowledged_and_acknowledges_no_more() {
    let mut merger = Node::without(Small, MERGER, []);
    merger.hear(11, [request(WantKind::Follow, seats(0..Small.seats()))]);
    merger.hear(FOLLOWER, [sum(200..201, Urgent)]);
    merger.run_for(100);
    assert!(merger.given(200).is_empty() && merger.who_got(|it| matches!(it, Item::Got(..))) == [FOLLOWER]);
    merger.tell(Input::Leaving);
    merger.hear(FOLLOWER, [sum(201..202, Urgent)]);
    merger.run_for(100);
    for seat in [200, 201] {
        assert!(merger.given(seat).is_superset(&[0, TWIN, 11].into()), "{:?}", merger.given(seat));
    }
    assert!(merger.who_got(|item| matches!(item, Item::Got(_, Seat(201)))).is_empty());
}

#[test]
fn a_source_that_stops_gives_more_gatherers_what_no_sum_has_shown() {
    let mut source = Node::without(Small, FOLLOWER, []);
    source.submit(200);
    source.run_for(100);
    assert_eq!(source.given(200), [MERGER, TWIN].into());
    source.tell(Input::Leaving);
    source.run_for(50);
    assert_eq!(source.given(200).difference(&[MERGER, TWIN].into()).count(), 2);
}

#[test]
fn after_the_deadline_a_merger_offers_its_own_votes_until_a_peer_has_shown_them() {
    let mut merger = Node::without(Small, MERGER, []);
    let offers =
        |node: &Node| node.who_got(|item| matches!(item, Item::Offer(it) if it.seats == seats(200..201)));
    merger.submit(200);
    merger.peers_hold = Some(0);
    merger.run_until(2600);
    assert!(offers(&merger).is_empty());
    merger.run_until(3200);
    assert!(offers(&merger).contains(&TWIN));
    merger.hear(TWIN, [sum(200..202, Wave)]);
    merger.run_for(20);
    merger.run_until(3900);
    assert!(offers(&merger).is_empty());
}

#[test]
fn after_the_deadline_a_merger_says_twice_at_most_that_it_holds_what_another_offers() {
    let mut merger = Node::without(Small, TWIN, []);
    let Item::Votes(subject, ..) = sum(200..202, Wave) else { unreachable!() };
    merger.hear(MERGER, [sum(200..202, Wave)]);
    for (millis, echoes) in [(2000, 0), (2800, 1), (2900, 1), (3000, 0)] {
        merger.run_until(millis);
        merger.hear(MERGER, [Item::Offer(subject.clone())]);
        merger.run_for(20);
        assert_eq!(merger.who_got(|item| *item == Item::Offer(subject.clone())).len(), echoes, "at {millis}");
    }
}

#[test]
fn the_receipt_for_an_offer_gets_no_receipt() {
    let mut merger = Node::without(Small, MERGER, []);
    let Item::Votes(subject, ..) = sum(200..201, Wave) else { unreachable!() };
    let offers = |node: &Node| node.who_got(|item| *item == Item::Offer(subject.clone()));
    merger.submit(200);
    merger.peers_hold = Some(0);
    merger.run_until(3200);
    assert!(offers(&merger).contains(&TWIN));
    merger.hear(TWIN, [Item::Offer(subject.clone())]);
    merger.run_for(20);
    assert!(offers(&merger).is_empty());
}

#[test]
fn a_late_vote_leaves_a_follower_at_once_while_aggregators_wait() {
    for (size, millis) in [Small, Large].into_iter().flat_map(|size| [1400, 1700, 2500].map(|it| (size, it)))
    {
        let mut source = Node::without(size, FOLLOWER, []);
        source.tell(Input::AggregatorsWait);
        source.run_until(millis);
        let vote = message(seats(200..201));
        let origin =
            Origin::Signer { asked_at: at(millis), point: Sum::from_bytes(&vote.signature).unwrap() };
        source.tell(Input::Submit(0, vote, origin));
        source.run_for(20);
        assert!(!source.given(200).is_empty(), "{size:?} at {millis}");
    }
}

#[test]
fn no_late_vote_waits_for_a_wave_while_aggregators_wait() {
    for (size, millis) in
        [Small, Large].into_iter().flat_map(|size| [1400, 1700, 1800, 2500].map(|it| (size, it)))
    {
        // At 1,700 ms the first wave has only just left, and no vote waits for another.
        for are_waiting in [false, true].into_iter().filter(|it| *it || millis != 1700) {
            // A late vote waits at its merger, and so does the merger's own.
            let mut source = Node::without(size, MERGER, []);
            if are_waiting {
                source.tell(Input::AggregatorsWait);
            }
            source.run_until(millis);
            let vote = message(seats(200..201));
            let origin =
                Origin::Signer { asked_at: at(millis), point: Sum::from_bytes(&vote.signature).unwrap() };
            source.tell(Input::Submit(0, vote, origin));
            // A hop more than from a follower: its cell waits for company.
            source.run_for(50);
            assert_eq!(source.given(200).contains(&0), are_waiting, "{size:?} at {millis}");
        }
    }
}

#[test]
fn a_late_vote_leaves_for_the_column_within_20_ms_while_aggregators_wait() {
    for (size, millis) in [Small, Large].into_iter().flat_map(|size| [1400, 1700, 2500].map(|it| (size, it)))
    {
        let mut source = Node::without(size, MERGER, []);
        source.tell(Input::AggregatorsWait);
        source.run_until(millis);
        let vote = message(seats(200..201));
        let origin =
            Origin::Signer { asked_at: at(millis), point: Sum::from_bytes(&vote.signature).unwrap() };
        source.tell(Input::Submit(0, vote, origin));
        source.run_for(20);
        assert!(source.given(200).contains(&0), "it is still at its merger: {size:?} at {millis}");
    }
}
