//! The attacks on single rules, in the network of [`super::tests`]. These show what is sent, not that the core suffers.

use std::collections::BTreeSet;

use bls::Signature;
use protocol::wire::{Delivery, Frame, Item, Subject, WantKind};
use protocol::{Form, Known};
use types::{Seat, Seats, Slot};

use super::relabel::relabel;
use super::tests::{FOLLOWERS, HOSTILE, PROBE, Watched, watch_node};
use crate::Log;

fn answers(sent: &Watched, to: u32) -> Vec<&Seats> {
    sent.merges(Delivery::Answer).filter(|(node, _)| *node == to).map(|(_, seats)| seats).collect()
}

fn is_unsigned(signature: &protocol::SignatureBytes) -> bool {
    *signature == Known::<Signature>::sum([]).point.to_bytes()
}

#[test]
fn an_outbidder_pads_with_secret_votes_and_then_glues_an_open_one_to_another() {
    // One of the two colluders has five seats, and the other four.
    let sent = watch_node(0, 54, "outbid", "plain");
    let mut colluders = HOSTILE.map(|it| sent.seats_of(|node| node == it));
    colluders.sort_by_key(Seats::len);
    let [open, secret] = colluders;
    assert_eq!((open.len(), secret.len(), sent.all_valid()), (4, 5, true));
    let (bids, totals): (Vec<_>, Vec<_>) =
        answers(&sent, 4).into_iter().partition(|it| !it.is_disjoint(&open));
    let ([bid], Some(total)) = (&bids[..], totals.last()) else { panic!("{bids:?} {totals:?}") };
    assert_eq!((bid.len(), bid.intersection(&secret).len()), (2, 1));
    assert!(bid.is_disjoint(total) && secret.is_subset(&total.union(bid)));
    // A censor would answer with two honest votes.
    assert!(answers(&sent, 7).iter().any(|it| it.difference(&secret).len() > 30));
}

#[test]
fn a_splitter_asks_each_honest_source_for_all_but_one_of_its_seats() {
    let (sent, mut asked) = (watch_node(0, 120, "split", "plain"), BTreeSet::new());
    for (to, item) in &sent.items {
        let (Item::Want(want), theirs) = (item, sent.seats_of(|node| node == *to)) else {
            panic!("{item:?}")
        };
        assert!(want.kind == WantKind::Only && want.wanted.is_subset(&theirs));
        assert_eq!(want.wanted.len() + 1, theirs.len());
        asked.insert(*to);
    }
    assert_eq!(asked, (0..12).filter(|it| !HOSTILE.contains(it)).collect());
}

#[test]
fn a_faked_wave_is_three_doses_of_unseen_votes_and_a_stream_of_unsigned_singles() {
    let sent = watch_node(0, 600, "wave", "plain");
    let colluders = sent.seats_of(|node| HOSTILE.contains(&node));
    for follower in FOLLOWERS {
        let (doses, totals): (Vec<_>, Vec<_>) =
            answers(&sent, follower).into_iter().partition(|it| it.is_subset(&colluders));
        let dosed = doses.iter().fold(Seats::new(), |all, it| all.union(it));
        assert_eq!((doses.len(), dosed.len()), (3, 96));
        assert!(!totals.is_empty() && totals.iter().all(|it| it.is_disjoint(&dosed)));
    }
    let invalid: Vec<_> = sent.messages.iter().filter(|(.., valid)| !valid).collect();
    assert_eq!(invalid.len(), 50);
    assert!(
        invalid
            .iter()
            .all(|(to, how, it, _)| (*to, *how) == (2, Delivery::Late) && is_unsigned(&it.signature))
    );
}

#[test]
fn in_turns_only_one_shift_attacks_unless_all_strike_together() {
    let attacks = |node, variant| !answers(&watch_node(node, 120, "turns", variant), 7).is_empty();
    assert_eq!([attacks(0, "plain"), attacks(5, "plain")], [true, false]);
    assert_eq!([attacks(0, "subtle"), attacks(5, "subtle")], [true, true]);
}

#[test]
fn a_framer_gives_the_column_a_valid_batch_that_the_honest_cell_must_cut_across() {
    let sent = watch_node(0, 120, "frame", "plain");
    let got = |node, how| {
        let all = sent.messages.iter().filter(|(to, delivery, ..)| (*to, *delivery) == (node, how));
        all.map(|(_, _, message, _)| message).next().expect("it sent one")
    };
    assert!(sent.all_valid());
    for (home, other) in [(1, 2), (3, 2), (2, 1), (2, 3)] {
        let (bait, batch) = (got(home, Delivery::Urgent), got(other, Delivery::Wave));
        assert!(bait.form == Form::Single && matches!(batch.form, Form::Batch(_)));
        assert!(bait.seats.is_subset(&batch.seats) && batch.seats.len() == 2);
    }
}

#[test]
fn a_false_alarm_is_an_unsigned_sum_of_another_row_to_each_merger() {
    let sent = watch_node(0, 120, "alarm", "plain");
    let homes =
        sent.merges(Delivery::Wave).map(|(to, seats)| (to, sent.view.committees[0].common_home(seats)));
    assert_eq!(homes.collect::<Vec<_>>(), [(1, Some(1)), (2, Some(1)), (3, Some(1))]);
    assert!(sent.messages.iter().all(|(_, _, it, _)| is_unsigned(&it.signature)));
}

#[test]
fn a_misleader_acks_unasked_with_a_long_trip_and_a_wrong_clock() {
    let items = watch_node(0, 120, "mislead", "plain").items;
    for node in (0..12).filter(|it| !HOSTILE.contains(it)) {
        assert!(items.contains(&(node, Item::Ack(1_120 - 400))) && items.contains(&(node, Item::Clock(120))));
    }
    assert!(watch_node(0, 120, "mislead", "subtle").items.contains(&(7, Item::Clock(2_120))));
    assert!(items.contains(&(7, Item::Ack(1_500 - 400))) && !items.contains(&(7, Item::Ack(PROBE))));
}

#[test]
fn a_dribbler_answers_one_request_with_every_secret_vote_apart() {
    let sent = watch_node(0, 120, "dribble", "plain");
    let secret = sent.seats_of(|node| HOSTILE.contains(&node));
    for asker in FOLLOWERS.into_iter().chain([7]) {
        let answers = answers(&sent, asker);
        assert_eq!(
            (answers.len(), answers.iter().flat_map(|it| it.iter()).collect()),
            (secret.len(), secret.clone())
        );
    }
    assert!(sent.all_valid());
    let subtle = watch_node(0, 120, "dribble", "subtle");
    assert!(
        subtle.all_valid() && answers(&subtle, 7).is_empty() && subtle.messages.len() == sent.messages.len()
    );
}

#[test]
fn a_relabeller_changes_only_whether_votes_are_called_late() {
    let frame = |deliveries: [Delivery; 3]| {
        let subject = Subject { committee: 0, value: [1; 32], seats: Seats::one(Seat(3)) };
        let items = deliveries.map(|it| Item::Votes(subject.clone(), [7; 96], Form::Single, it));
        Frame { slot: Slot(0), items: items.into_iter().chain([Item::Probe(PROBE)]).collect() }.encode()
    };
    let owed = frame([Delivery::Urgent, Delivery::Answer, Delivery::Wave]);
    let late = frame([Delivery::Late, Delivery::LateAnswer, Delivery::LateWave]);
    assert_eq!(relabel(owed.clone(), true, &Log::default()), late);
    let last = frame([Delivery::Last, Delivery::LateAnswer, Delivery::LastWave]);
    assert_eq!(relabel(late.clone(), true, &Log::default()), last);
    assert_eq!(relabel(late, false, &Log::default()), owed);
}

#[test]
fn a_false_go_between_tells_every_honest_node_so_and_makes_both_standing_requests() {
    let sent = watch_node(0, 120, "bridge", "plain");
    let who_got = |is_it: &dyn Fn(&Item) -> bool| {
        BTreeSet::from_iter(sent.items.iter().filter(|it| is_it(&it.1)).map(|it| it.0))
    };
    let honest = (0..12).filter(|it| !HOSTILE.contains(it)).collect();
    assert_eq!(who_got(&|it| matches!(it, Item::Unreached(_))), honest);
    assert_eq!(who_got(&|it| matches!(it, Item::Between(_))), honest);
    for kind in [WantKind::Gather, WantKind::Cover] {
        assert!(!who_got(&|it| matches!(it, Item::Want(want) if want.kind == kind)).is_empty());
    }
}

#[test]
fn a_false_caller_doses_valid_late_votes_and_a_subtle_one_names_its_whole_row_unsigned() {
    // Node 5 merges nothing. Its row has 300 seats, of which 50 are its own.
    let source = watch_node(5, 600, "call", "plain");
    let to_merger = source.messages.iter().filter(|(to, how, ..)| (*to, *how) == (1, Delivery::Late));
    let dosed: Seats = to_merger.flat_map(|(_, _, it, _)| it.seats.iter()).collect();
    assert!(source.all_valid() && dosed == source.seats_of(|node| node == 5));

    let merger = watch_node(0, 600, "call", "plain");
    let cells = merger.merges(Delivery::LateWave).filter(|(to, _)| *to == 3).map(|(_, seats)| seats.len());
    assert_eq!((Vec::from_iter(cells), merger.all_valid()), (vec![2, 3, 4, 5, 6], true));

    let subtle = watch_node(5, 600, "call", "subtle");
    assert_eq!(subtle.messages.iter().filter(|(to, ..)| *to == 3).count(), 300);
    assert!(
        subtle.messages.iter().all(|(_, how, it, _)| *how == Delivery::Late && is_unsigned(&it.signature))
    );
}

#[test]
fn a_lying_counter_claims_every_vote_to_its_row_and_its_column() {
    for variant in ["plain", "subtle"] {
        let sent = watch_node(0, 120, "count", variant);
        assert!(sent.items.iter().all(|(_, item)| *item == Item::Counts(vec![[120, 0]])));
        assert_eq!(BTreeSet::from_iter(sent.items.iter().map(|it| it.0)), [1, 2, 3, 4, 6, 8, 10].into());
    }
}

#[test]
fn a_false_stand_is_for_longer_than_any_and_a_subtle_one_is_taken_back_again_and_again() {
    let told = |variant| {
        let items = watch_node(0, 120, "stand", variant).items;
        Vec::from_iter(items.into_iter().filter(|it| it.0 == 4).map(|it| it.1))
    };
    assert_eq!(told("plain"), [Item::Stands(0, u8::MAX)]);
    let subtle = told("subtle");
    assert!(
        subtle.len() > 100 && subtle.chunks(2).all(|it| it == [Item::Stands(0, u8::MAX), Item::Stands(0, 0)])
    );
}

#[test]
fn false_offers_to_stand_in_and_false_notices_of_a_takeover_reach_both_rows() {
    for (kind, notice) in [("volunteer", Item::StandsIn(0)), ("takeover", Item::Gone(0))] {
        let sent = watch_node(0, 120, kind, "plain");
        assert!(sent.items.iter().all(|(_, item)| *item == notice), "{kind}");
        let honest = (0..12).filter(|it| !HOSTILE.contains(it)).collect();
        assert_eq!(BTreeSet::from_iter(sent.items.iter().map(|it| it.0)), honest, "{kind}");
    }
}

#[test]
fn a_hostile_patron_tells_its_guest_and_no_node_that_it_is_crowded() {
    let sent = watch_node(0, 120, "patron", "plain");
    assert!(sent.items.is_empty() && !sent.to_guest.is_empty());
    assert!(sent.to_guest.iter().all(|it| *it == Item::Crowded));
}
