use proptest::prelude::{ProptestConfig, prop_assert, prop_assert_eq, proptest};
use protocol::wire::{Delivery, Frame, Item, Subject, Want, WantKind};
use types::Slot;

use super::*;
use crate::gossip::Flat;

const STRANGER: Peer = Peer::Guest(7);

fn core(id: u32) -> Core {
    Box::new(Flat::new(Some(NodeId(id)), id.into()))
}

fn line(count: u32) -> Net {
    Net::new(count, core).in_line()
}

fn subject(message: &Message) -> Subject {
    Subject { committee: 0, value: message.value.name(), seats: message.seats.clone() }
}

fn frame(from: u32, item: Item) -> Input<Signature> {
    Input::Frame(Peer::Node(NodeId(from)), Frame { slot: Slot(0), items: vec![item] }.encode())
}

#[test]
fn singles_and_batches_reach_every_node_with_one_check_and_one_forward_each() {
    let mut net = line(4);
    assert_eq!(net.submit(0, vote(0..3)), Some(Verdict::Counted));
    assert_eq!(net.submit(3, vote([9])), Some(Verdict::Counted));
    net.submit(2, vote_for(1, 20..22));
    net.run_to(0.9);
    for id in 0..4 {
        assert_eq!((net.holds(id), net.holds_for(id, 1)), (vec![0, 1, 2, 9], vec![20, 21]));
        assert_eq!((net.checks(id), net.forwards(id)), (3, 3));
    }
}

#[test]
fn what_the_own_signer_made_is_not_checked_again() {
    let (mut net, message) = (line(2), vote(0..2));
    let origin = Origin::Signer { asked_at: START, point: sign(&message.value, &message.seats) };
    net.give(0, Input::Submit(0, message.into(), origin));
    assert_eq!((net.checks(0), net.checks(1), net.holds(1)), (0, 1, vec![0, 1]));
}

#[test]
fn subsets_of_seen_votes_cost_no_check_and_no_forward() {
    let mut net = line(2);
    net.submit(0, vote(0..6));
    for subset in 1..63 {
        net.hear_vote(0, STRANGER, &vote((0..6).filter(|seat| subset >> seat & 1 == 1)));
    }
    assert_eq!((net.checks(0), net.forwards(0), net.bans(0)), (1, 1, 0));
    assert_eq!(net.submit(0, vote([2])), Some(Verdict::Counted));
}

#[test]
fn a_forgery_bans_its_sender_and_does_not_shut_out_the_real_vote() {
    let mut net = line(2);
    net.hear_vote(0, STRANGER, &Message { signature: vote([2]).signature, ..vote([1]) });
    let proof = BatchProof { batcher: Seat(4), seal: FALSE, batcher_signature: [2; 96] };
    net.hear_vote(0, Peer::Guest(8), &Message { form: Form::Batch(proof.into()), ..vote(4..6) });
    net.hear(0, Peer::Guest(9), Topic::Votes, Bytes::from_static(&[1, 2, 3]));
    assert_eq!((net.bans(0), net.judged(0, Judgement::Reject), net.forwards(0)), (3, 3, 0));

    net.submit(1, vote([1]));
    assert_eq!(net.holds(0), [1]);
}

#[test]
fn a_second_value_is_evidence_but_is_neither_counted_nor_forwarded() {
    let mut net = line(2);
    net.submit(0, vote([5]));
    net.hear_vote(0, STRANGER, &vote_for(1, [5]));
    assert_eq!(net.outputs(0, |output| matches!(output, Output::Evidence(_))), 1);
    assert_eq!((net.holds_for(0, 1), net.forwards(0), net.bans(0)), (vec![], 1, 0));

    // The equivocator does not block a batch that holds it.
    net.hear_vote(0, STRANGER, &vote_for(1, 5..7));
    assert_eq!((net.holds(1), net.holds_for(1, 1)), (vec![5], vec![5, 6]));
}

#[test]
fn after_the_slot_votes_are_refused_even_if_their_check_began_in_it() {
    let mut net = line(1);
    net.run_to(0.99);
    let core = &mut net.nodes[0].core;
    core.handle(net.now, Input::Submit(0, vote([1]).into(), Origin::Api));
    let claims = core.next_check(net.now).unwrap();
    net.now = net.view.end();
    net.give(0, Input::Checked(claims.iter().map(outcome).collect()));
    net.submit(0, vote([2]));
    net.hear_vote(0, STRANGER, &vote([3]));

    assert_eq!(net.verdicts(0, 0).collect::<Vec<_>>(), vec![Verdict::Refused(Refusal::SlotOver); 2]);
    assert_eq!(net.outputs(0, |output| matches!(output, Output::SlotOver(_, best) if best.is_empty())), 1);
    assert_eq!((net.forwards(0), net.bans(0)), (0, 0));
}

#[test]
fn a_vote_waits_for_its_slot_and_its_value() {
    let mut net = Net::new(1, core);
    net.settle();
    net.hear_vote(0, STRANGER, &vote([1]));
    net.hear_vote(0, STRANGER, &vote_for(2, [2]));
    net.run_to(0.1);
    assert_eq!((net.holds(0), net.checks(0)), (vec![1], 1));

    net.give(0, Input::Value(value(2)));
    assert_eq!(net.holds_for(0, 2), [2]);

    assert_eq!(net.submit(0, vote_for(3, [3])), None);
    net.run_to(0.3);
    assert_eq!(net.verdicts(0, 0).last(), Some(Verdict::Refused(Refusal::UnknownValue)));
}

#[test]
fn invented_values_fill_only_their_senders_line() {
    let (mut net, mut invented) = (line(1), vote([1]));
    for index in 1..=3000 {
        invented.value = Value::new(AttestationData { index, ..Default::default() });
        net.hear_vote(0, STRANGER, &invented);
    }
    net.hear_vote(0, Peer::Node(NodeId(5)), &vote_for(2, [2]));
    net.give(0, Input::Value(value(2)));
    assert_eq!((net.refusals(0, Refusal::UnknownValue), net.holds_for(0, 2)), (3000 - 2048, vec![2]));
}

#[test]
fn overlapping_batches_are_joined_if_either_signer_can_split() {
    for splitters in [[true, true], [true, false], [false, true]] {
        let mut net = line(5);
        [net.nodes[0].splits, net.nodes[4].splits] = splitters;
        net.post(0, vote(0..4));
        net.post(4, vote(2..6));
        net.run_to(2.0 / 3.0);
        for id in 0..5 {
            assert_eq!((net.holds(id), net.bans(id)), (vec![0, 1, 2, 3, 4, 5], 0), "{splitters:?} at {id}");
        }
    }
}

#[test]
fn a_submitter_is_told_which_members_of_an_overlap_to_send_again() {
    let mut net = line(1);
    net.nodes[0].splits = false;
    net.submit(0, vote(0..4));
    assert_eq!(net.submit(0, vote(2..6)), Some(Verdict::Overlap(Seats::from(Seat(4)..Seat(6)))));
    assert_eq!(net.holds(0), [0, 1, 2, 3]);
}

#[test]
fn a_forged_overlap_has_no_batch_split() {
    let mut net = line(1);
    net.submit(0, vote(0..4));
    net.hear_vote(0, STRANGER, &Message { signature: vote([1]).signature, ..vote(2..6) });
    assert_eq!((net.outputs(0, |output| matches!(output, Output::Split(..))), net.bans(0)), (0, 1));
}

#[test]
fn a_merge_that_nobody_asked_for_is_not_even_checked() {
    let (mut net, merge) = (line(2), Message { form: Form::Merge, ..vote(0..4) });
    for delivery in [Delivery::Urgent, Delivery::Answer] {
        net.give(0, frame(1, Item::Votes(subject(&merge), merge.signature, Form::Merge, delivery)));
    }
    assert_eq!(net.submit(0, merge), Some(Verdict::Refused(Refusal::OutOfTurn)));
    assert_eq!((net.refusals(0, Refusal::OutOfTurn), net.checks(0)), (3, 0));
}

#[test]
fn an_answer_is_not_repeated_on_one_connection() {
    let (mut net, batch) = (line(2), vote(0..4));
    net.submit(0, batch.clone());
    let want = Want { committee: 0, kind: WantKind::Only, wanted: batch.seats, loose: types::Seats::new() };
    (0..5).for_each(|_| net.give(0, frame(1, Item::Want(want.clone()))));
    assert_eq!(net.events(0, |event| matches!(event, Event::Answered { .. })), 1);
}

#[test]
fn digests_bring_what_gossip_lost() {
    let mut net = line(3);
    net.gossips = false;
    net.submit(0, vote(0..3));
    net.submit(2, vote([7]));
    net.run_to(2.0 / 3.0);
    (0..3).for_each(|id| assert_eq!(net.holds(id), [0, 1, 2, 7]));
}

#[test]
fn a_peer_that_cannot_cut_its_batch_answers_with_its_total() {
    let mut net = line(2);
    net.gossips = false;
    net.nodes.iter_mut().for_each(|node| node.splits = false);
    net.submit(0, vote(0..4));
    [vote([0]), vote([1]), vote(2..6)].into_iter().for_each(|message| drop(net.submit(1, message)));
    net.run_to(2.0 / 3.0);
    assert_eq!(net.holds(0), [0, 1, 2, 3, 4, 5]);
}

#[test]
fn the_one_peer_that_is_not_silent_is_found_in_time() {
    for seed in 0..20 {
        let mut net = Net::new(2, |id| Box::new(Flat::new(Some(NodeId(id)), seed))).in_line();
        (10..34).for_each(|silent| net.give(0, Input::LinkUp(Peer::Node(NodeId(silent)))));
        net.gossips = false;
        net.submit(1, vote([7]));
        net.run_to(2.0 / 3.0);
        assert_eq!(net.holds(0), [7], "seed {seed}");
    }
}

#[test]
fn a_restarted_node_is_ready_only_once_it_has_caught_up() {
    let mut net = line(3);
    net.submit(0, vote(0..3));
    net.submit(2, vote_for(1, [7]));
    net.run_to(0.2);
    net.start(1, core(1));
    net.run_to(0.25);
    assert!(!net.nodes[1].core.is_ready());

    net.link(0, 1);
    net.link(1, 2);
    net.settle();
    assert!(net.nodes[1].core.is_ready());
    assert_eq!((net.holds(1), net.holds_for(1, 1)), (vec![0, 1, 2], vec![7]));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn whatever_is_submitted_anywhere_ends_up_everywhere(
        posts in proptest::collection::vec((0..4u32, proptest::collection::btree_set(0..10u16, 1..5)), 1..7),
    ) {
        let mut net = line(4);
        posts.iter().for_each(|(id, seats)| net.post(*id, vote(seats.iter().copied())));
        net.run_to(2.0 / 3.0);
        let all: BTreeSet<u16> = posts.into_iter().flat_map(|(_, seats)| seats).collect();
        for id in 0..4 {
            prop_assert_eq!(net.holds(id), Vec::from_iter(all.clone()));
            let mut sent = Seats::new();
            for output in &net.nodes[id as usize].outputs {
                if let Output::Event(Event::Forwarded { message, .. }) = output {
                    prop_assert!(!message.seats.is_subset(&sent));
                    sent.add(&message.seats);
                }
                if let Output::Event(Event::Kept { message: kept, .. }) = output {
                    let pushed = |event: &Event| matches!(event, Event::Forwarded { message, .. } if message == kept);
                    prop_assert_eq!(net.events(id, pushed), 0);
                }
            }
        }
    }

    #[test]
    fn damaged_gossip_never_panics(damage in proptest::collection::vec((0..500usize, 0..=255u8), 1..4)) {
        let mut net = line(1);
        let mut bytes = codec::encode_vote(&vote(0..3), &net.view).unwrap().to_vec();
        let len = bytes.len();
        damage.into_iter().for_each(|(at, byte)| bytes[at % len] = byte);
        net.hear(0, STRANGER, Topic::Votes, bytes.into());
        net.holds(0);
    }
}
