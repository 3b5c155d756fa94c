use protocol::{ReceiptKind, Refusal};
use types::NodeId;

use super::*;

const HEALTHY: SlotEnd = SlotEnd {
    votes: 9,
    voters: 9,
    last_vote_ms: Some(1500),
    third_ms: 1333,
    peers: 5,
    is_clock_skewed: false,
    was_stalled: false,
    is_whole: true,
    is_witnessed: true,
    lacked_committees: false,
    had_head: true,
    is_unjustified: false,
    expects_receipts: true,
};

fn counted(at_ms: u32, receipts: &[ReceiptKind]) -> OwnVote {
    let mut vote = OwnVote::default();
    vote.submit(Stage::Counted, true, at_ms);
    receipts.iter().for_each(|&kind| vote.confirm(Confirmation { by: NodeId(1), kind, at_ms }));
    vote
}

#[test]
fn a_counted_vote_is_delivered_only_once_a_peer_shows_it_and_else_the_likeliest_cause_is_named() {
    use ReceiptKind::{Acknowledged, Shown};
    for (vote, end, reason, outcome) in [
        (
            counted(3000, &[Shown, Acknowledged]),
            SlotEnd { peers: 0, ..HEALTHY },
            "shown_by_peer",
            Outcome::Delivered,
        ),
        (counted(1400, &[]), HEALTHY, "unconfirmed", Outcome::Unconfirmed),
        (counted(1400, &[Acknowledged]), HEALTHY, "not_merged", Outcome::Unconfirmed),
        (counted(3900, &[]), HEALTHY, "late", Outcome::Unknown),
        (counted(3900, &[]), SlotEnd { peers: 0, ..HEALTHY }, "no_peers", Outcome::Unknown),
        (counted(0, &[]), SlotEnd { is_clock_skewed: true, ..HEALTHY }, "clock_skewed", Outcome::Unknown),
        (
            counted(0, &[]),
            SlotEnd { expects_receipts: false, ..HEALTHY },
            "nobody_to_confirm",
            Outcome::Counted,
        ),
        (counted(0, &[]), SlotEnd { is_whole: false, ..HEALTHY }, "just_started", Outcome::Unknown),
        (counted(0, &[]), SlotEnd { was_stalled: true, peers: 0, ..HEALTHY }, "stalled", Outcome::Unknown),
        (OwnVote::default(), HEALTHY, "signer_late", Outcome::NotSigned),
        (OwnVote::default(), SlotEnd { had_head: false, ..HEALTHY }, "no_head", Outcome::NotSigned),
    ] {
        let fate = Fate::of(&vote, Some(&end));
        assert_eq!((fate.reason(), fate.outcome()), (reason, outcome));
    }
    assert_eq!(Fate::of(&counted(0, &[]), None).outcome(), Outcome::Pending);
}

#[test]
fn a_vote_that_no_peer_could_have_shown_is_not_called_left_out_and_raises_the_alert_all_the_same() {
    for (at_ms, end) in [
        (3934, HEALTHY),
        (1241, SlotEnd { peers: 0, is_witnessed: false, ..HEALTHY }),
        (1241, SlotEnd { was_stalled: true, ..HEALTHY }),
        (1241, SlotEnd { is_clock_skewed: true, ..HEALTHY }),
        (1241, SlotEnd { is_witnessed: false, ..HEALTHY }),
    ] {
        for receipts in [&[][..], &[ReceiptKind::Acknowledged]] {
            let fate = Fate::of(&counted(at_ms, receipts), Some(&end));
            assert!(
                fate.outcome() == Outcome::Unknown && fate.may_be_left_out() && fate.is_failure(),
                "{fate:?}"
            );
        }
    }
}

#[test]
fn a_clients_forgery_hides_nothing_and_raises_no_alarm() {
    let after_forgery = |mut vote: OwnVote| {
        vote.submit(Stage::Refused(Refusal::BadSignature), false, 99);
        (Fate::of(&vote, Some(&HEALTHY)), vote.submitted_ms)
    };
    assert_eq!(after_forgery(counted(7, &[])), (Fate::Unconfirmed, Some(7)));
    let mut refused = OwnVote::default();
    refused.reach(Stage::NotSigned(signer::Refusal::DoubleVote.into()), true);
    assert_eq!(after_forgery(refused), (Fate::NotSigned(signer::Refusal::DoubleVote), None));
    assert_eq!(after_forgery(OwnVote::default()).0.outcome(), Outcome::Refused);
}

#[test]
fn a_node_with_many_validators_keeps_fewer_slots() {
    for (validators, kept) in [(10, KEPT_SLOTS + OPEN_SLOTS), (16_000, 17)] {
        let ledger = Ledger::default();
        for slot in (0..70).map(Slot) {
            ledger.open(slot);
            ledger.update(slot, ValidatorIndex::all(validators).map(|it| (it, Place::default())), |_| ());
            ledger.close(slot, HEALTHY, Arc::default());
        }
        assert_eq!(ledger.ended().len(), kept);
        assert!(ledger.slot(Slot(69)).is_some());
    }
}

#[test]
fn a_vote_that_was_not_signed_here_and_came_from_a_peer_is_no_failure() {
    let (ledger, validators) = (Ledger::default(), [0, 1].map(ValidatorIndex));
    ledger.open(Slot(0));
    ledger.update(Slot(0), validators.map(|it| (it, Place { committee: 3, position: it.0 })), |_| ());
    ledger.not_signed(Slot(0), &validators, &signer::Refusal::Barred { first: Slot(2) });
    let (value, bits) = (protocol::Value::new(Default::default()), types::Bitlist::from_positions(2, [1]));
    let record =
        ledger.close(Slot(0), HEALTHY, [Best { committee: 3, value, bits, signature: [0; 96] }].into());
    assert_eq!(
        validators.map(|it| record.fate(&record.votes.get(&it).unwrap()).reason()),
        ["barred", "from_elsewhere"]
    );
}

#[test]
fn only_a_node_that_witnessed_the_slot_calls_a_vote_absent() {
    let expected = OwnVote { is_expected: true, ..OwnVote::default() };
    let outcomes =
        |end| [Fate::of(&expected, Some(&end)), Fate::of_absent(Some(&end))].map(|it| it.outcome());
    assert_eq!(outcomes(HEALTHY), [Outcome::Missed, Outcome::NotSeen]);
    assert_eq!(outcomes(SlotEnd { is_witnessed: false, ..HEALTHY }), [Outcome::Unknown; 2]);
}

#[test]
fn slots_of_a_clock_that_was_ahead_do_not_push_out_the_true_ones() {
    let ledger = Ledger::default();
    for slot in (9000..9070).chain(5..8).map(Slot) {
        ledger.open(slot);
        ledger.update(slot, [(ValidatorIndex(0), Place::default())], |vote| vote.is_expected = true);
        assert_eq!(
            ledger.close(slot, HEALTHY, Arc::default()).fates().filter(Fate::is_missed_duty).count(),
            1
        );
    }
    assert_eq!(ledger.ended().last().map(|(slot, _)| *slot), Some(Slot(7)));
}

#[test]
fn a_key_that_leaves_the_signer_misses_no_duty_that_was_still_to_come() {
    let ledger = Ledger::default();
    let voters = |range: std::ops::Range<u32>| range.map(|it| (ValidatorIndex(it), Place::default()));
    for slot in [Slot(4), Slot(5)] {
        ledger.open(slot);
        ledger.update(slot, voters(0..4), |vote| vote.is_signers = true);
    }
    ledger.close(Slot(4), HEALTHY, Arc::new([]));
    ledger.update(Slot(5), voters(1..2), |vote| vote.submit(Stage::Counted, true, 0));
    ledger.update(Slot(5), voters(2..3), |vote| vote.is_expected = true);
    ledger.signer_has(&[ValidatorIndex(0)]);
    let signers = |slot| {
        let record = ledger.slot(Slot(slot)).unwrap();
        [0, 1, 2, 3].map(|it| record.votes.get(&ValidatorIndex(it)).map(|vote| vote.is_signers))
    };
    assert_eq!([signers(4), signers(5)], [[Some(true); 4], [Some(true), Some(true), Some(false), None]]);
}

#[test]
fn a_vote_that_arrives_late_is_called_so_and_the_longest_wait_is_named() {
    let shown = |head_ms, at_ms| OwnVote { head_ms: Some(head_ms), ..counted(at_ms, &[ReceiptKind::Shown]) };
    for (vote, sync_ms, end, reason) in [
        (shown(1900, 1999), 5, HEALTHY, "shown_by_peer"),
        (shown(2500, 2504), 3, HEALTHY, "late_head"),
        (shown(900, 2504), 1500, HEALTHY, "slow_disk"),
        (shown(900, 2504), 3, HEALTHY, "slow_signer"),
        (OwnVote { is_signers: false, ..shown(900, 2504) }, 1500, HEALTHY, "slow_client"),
        (counted(2504, &[]), 3, SlotEnd { expects_receipts: false, ..HEALTHY }, "slow_signer"),
        // A repeat of one that had come through another node, or before a restart.
        (OwnVote { submitted_ms: Some(2504), ..shown(900, 1400) }, 3, HEALTHY, "shown_by_peer"),
        (shown(2500, 2504), 3, SlotEnd { is_whole: false, ..HEALTHY }, "shown_by_peer"),
    ] {
        let fate = SlotRecord { end: Some(end), sync_ms, ..SlotRecord::default() }.fate(&vote);
        assert_eq!((fate.reason(), fate.has_arrived(), fate.is_failure()), (reason, true, false));
    }
}

#[test]
fn a_vote_whose_block_is_orphaned_is_missing_only_once_the_new_blocks_are_read() {
    let (ledger, slot, voter) = (Ledger::default(), Slot(4), ValidatorIndex(0));
    ledger.open(slot);
    ledger.update(slot, [(voter, Place::default())], |vote| *vote = counted(0, &[ReceiptKind::Shown]));
    ledger.close(slot, HEALTHY, Arc::default());
    ledger.included(slot, &[voter], slot + 1);
    ledger.blocks_read(|_| true);
    ledger.forget_blocks_after(slot, |_| true);
    for are_read in [false, true] {
        ledger.blocks_read(|_| are_read);
        assert_eq!(ledger.slot(slot).unwrap().fates().any(|it| it.is_missing_from_blocks()), are_read);
    }
}

#[test]
fn a_vote_that_only_orphaned_blocks_left_out_is_missing_no_longer() {
    let (ledger, slot, voter) = (Ledger::default(), Slot(4), (ValidatorIndex(0), Place::default()));
    ledger.open(slot);
    ledger.update(slot, [voter], |vote| *vote = counted(0, &[ReceiptKind::Shown]));
    ledger.close(slot, HEALTHY, Arc::default());
    ledger.blocks_read(|_| true);
    let is_missing = [slot + 3, slot + 2].map(|common| {
        ledger.forget_blocks_after(common, |slot| slot + 3 <= common);
        ledger.slot(slot).unwrap().fates().any(|it| it.is_missing_from_blocks())
    });
    assert!(is_missing[0]);
    assert!(!is_missing[1], "only orphans have left it out");
    let again = ledger.blocks_read(|_| true).pop().unwrap();
    assert_eq!((again.is_first, again.newly_missing), (false, 0), "the metrics have counted it");
}

#[test]
fn a_copy_that_comes_after_its_block_was_read_is_not_called_missing() {
    let (ledger, slot, voter) = (Ledger::default(), Slot(4), ValidatorIndex(0));
    ledger.open(slot);
    let (value, bits) = (protocol::Value::new(Default::default()), types::Bitlist::from_positions(1, [0]));
    ledger.close(slot, HEALTHY, [Best { committee: 0, value, bits, signature: [0; 96] }].into());
    ledger.included(slot, &[voter], slot + 1);
    ledger.update(slot, [(voter, Place::default())], |vote| vote.stage = Stage::Refused(Refusal::SlotOver));
    ledger.blocks_read(|_| true);
    assert!(ledger.slot(slot).unwrap().fates().map(|it| it.reason()).eq(["from_elsewhere"]));
}

#[test]
fn a_vote_that_only_the_beacon_nodes_got_counts_as_missing_if_no_block_takes_it() {
    let (ledger, slot) = (Ledger::default(), Slot(4));
    ledger.open(slot);
    ledger.update(slot, [(ValidatorIndex(0), Place::default())], |vote| vote.stage = Stage::OfAnotherFork);
    ledger.close(slot, HEALTHY, Arc::default());
    assert_eq!(ledger.blocks_read(|_| true)[0].newly_missing, 1);
}
