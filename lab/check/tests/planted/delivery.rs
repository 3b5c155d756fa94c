//! Promise 3, its excuses, and the figures that go with it.

use sealcast_check::Clause::*;
use sealcast_check::record::*;

use crate::story::{BUILDER, SLOT, Story, at, data};

fn cut(others: Option<&[NodeId]>) -> FaultKind {
    FaultKind::Partition { others: others.map(<[_]>::to_vec), one_way: false }
}

/// The node never gets the other row's votes.
fn starving(node: NodeId) -> Story {
    let mut story = Story::healthy();
    story.falls_silent(node, 920);
    story
}

/// Node 5's signer gives it validator 23's vote at `ms`, and it tells nobody.
fn hoarding(ms: i64) -> Story {
    let mut story = Story::healthy();
    let vote = story.last_validator_votes_slowly(ms);
    story.accepts(5, ms, Source::Signer, &vote);
    story
}

#[test]
fn a_healthy_slot_passes_with_its_figures() {
    let report = Story::healthy().passes();
    assert_eq!(report["promises"]["delivery"]["checked"], 7);
    assert_eq!(report["settle_ms"]["p50"], 120.0);
    assert_eq!(report["settle_ms"]["builders_max"], 120.0);
    assert_eq!(report["quorum_ms"]["p99"], 920.0);
    assert_eq!(report["slot_end_coverage"]["min"], 1.0);
    assert_eq!(report["per_node_slot"]["bytes_sent"], serde_json::json!({"mean": 3000.0, "max": 6000.0}));
    assert!(report["rss_mb"].is_null());
}

#[test]
fn the_quorum_goes_by_stake_where_the_run_has_any() {
    let quorum_ms = |stake_of_first_row| {
        let mut story = Story::healthy();
        story.run.chain.stake = vec![((0..12).into(), stake_of_first_row)];
        story.passes()["quorum_ms"].clone()
    };
    assert_eq!(quorum_ms(1), Story::healthy().passes()["quorum_ms"]);
    assert_eq!(quorum_ms(u64::MAX), serde_json::json!({"p50": 860.0, "p99": 920.0}));
}

#[test]
fn a_node_that_lacks_an_owed_vote_is_a_miss_shown_with_its_source() {
    let report = starving(4).breaks(&[Delivered]);
    assert_eq!(report["promises"]["delivery"]["broken"], 1);
    assert!(report["settle_ms"]["max"].is_null());
    let finding = &report["findings"][0];
    assert_eq!((&finding["node"], &finding["committee"]), (&4.into(), &0.into()));
    let detail = finding["detail"].as_str().unwrap();
    assert!(
        detail.contains("validators {0-11}") && detail.contains("node 0 in row 0 (value 0, asked at 800 ms)"),
        "{detail}"
    );
}

#[test]
fn builders_are_owed_too() {
    starving(BUILDER).breaks(&[Delivered]);
}

#[test]
fn the_deadline_is_two_thirds_slot_to_the_millisecond() {
    for (ms, broken) in [(2_000, &[][..]), (2_001, &[Delivered])] {
        let mut story = starving(4);
        story.fetch(5, 4, ms, &story.merge(0..12));
        assert_eq!(story.breaks(broken)["settle_ms"]["max"], (ms - 800) as f64);
    }
}

#[test]
fn a_vote_in_the_trace_that_is_not_served_by_the_deadline_is_a_miss() {
    let mut story = starving(4);
    story.fetch(5, 4, 1_990, &story.merge(0..12));
    story.serves(4, 2_000, story.aggregate(0, (12..23).into()));
    story.breaks(&[Delivered]);
}

#[test]
fn a_vote_is_owed_if_it_reaches_any_node_by_one_third_slot() {
    assert_eq!(hoarding(1_000).breaks(&[Delivered])["promises"]["delivery"]["broken"], 6);
    // A slow signer owes nothing to delivery, but cannot flatter the settle time.
    assert!(hoarding(1_001).breaks(&[LateSpread, LateDelivered])["settle_ms"]["p50"].is_null());
}

#[test]
fn arrival_counts_and_not_the_end_of_a_queue() {
    let mut story = hoarding(1_400);
    story.submits(5, 990, story.single(23), 200, "");
    story.breaks(&[Delivered]);
}

#[test]
fn a_node_that_drops_its_own_signers_vote_untraced_is_caught_and_coverage_shows_it() {
    for (released, broken) in [(905, &[Delivered][..]), (1_500, &[LateAccepted, LateSpread, LateDelivered])] {
        let mut story = Story::healthy();
        story.last_validator_votes_slowly(released);
        assert_eq!(story.breaks(broken)["slot_end_coverage"]["min"], 1.0 - 1.0 / 24.0);
    }
    for (released, broken) in [(2_750, &[LateAccepted][..]), (2_751, &[])] {
        let mut story = Story::healthy();
        story.last_validator_votes_slowly(released);
        story.breaks(broken);
    }
}

#[test]
fn a_submission_is_owed_even_if_the_node_never_replies() {
    let mut story = Story::healthy();
    let message = story.last_validator_votes(900);
    story.fault(FaultKind::Crash, &[5], 990..9_000);
    let unanswered = Submission {
        slot: SLOT,
        committee: 0,
        message,
        replied: at(3_950),
        status: None,
        error: String::new(),
    };
    story.add(4, 950, Entry::Submitted(Box::new(unanswered)));
    story.breaks(&[Delivered]);
}

/// Node 5's signer released validator 23's vote, and the node was killed and back before one-third slot.
fn lost_in_a_restart(kind: FaultKind) -> Story {
    let mut story = hoarding(930);
    story.fault(kind, &[5], 960..980);
    story
}

#[test]
fn a_vote_that_reached_only_ended_processes_is_excused_only_if_its_signers_disk_is_lost() {
    let report = lost_in_a_restart(FaultKind::WipeDisk).passes();
    assert_eq!(
        (&report["not_owed"]["lost_with_disk"], &report["not_owed"]["not_connected"]),
        (&1.into(), &0.into())
    );
    assert_eq!(report["settle_ms"]["max"], 20.0);
    assert_eq!(report["slot_end_coverage"]["min"], 1.0);

    lost_in_a_restart(FaultKind::PowerLoss).breaks(&[Delivered]);

    let mut story = lost_in_a_restart(FaultKind::WipeDisk);
    story.pass(5, 3, 950, &story.single(23));
    story.breaks(&[Delivered]);

    let mut story = lost_in_a_restart(FaultKind::WipeDisk);
    story.pass(5, 2, 950, &story.single(23));
    story.fault(FaultKind::Crash, &[2], 960..980);
    story.passes();
}

#[test]
fn a_forgery_does_not_make_a_vote_owed_but_a_hostile_nodes_valid_single_does() {
    for (signer, broken) in [(22, &[][..]), (23, &[Delivered])] {
        let mut story = Story::healthy();
        story.attacker(2);
        let message =
            Message { signature: story.single(signer).signature, ..story.last_validator_votes(900) };
        story.does(1, 950, Event::Arrived { from: Source::Peer(2), message });
        story.fault(FaultKind::Crash, &[5], 990..9_000);
        story.breaks(broken);
    }
}

#[test]
fn a_node_that_is_down_in_the_window_is_owed_nothing() {
    for kind in [FaultKind::Crash, FaultKind::Pause] {
        let mut story = starving(4);
        story.fault(kind, &[4], 1_990..9_000);
        story.passes();
    }
    let mut story = starving(4);
    story.fault(FaultKind::Crash, &[4], 2_001..9_000);
    story.breaks(&[Delivered]);
}

#[test]
fn a_restarted_node_is_owed_from_the_first_slot_that_begins_two_seconds_later() {
    for (started, broken) in [(-1_999, &[][..]), (-2_000, &[Delivered])] {
        let mut story = starving(BUILDER);
        story.fault(FaultKind::Crash, &[BUILDER], -5_000..started);
        story.breaks(broken);
    }
}

#[test]
fn a_dead_nodes_vote_is_owed_only_if_it_had_reached_the_living() {
    let mut story = hoarding(950);
    story.fault(FaultKind::Crash, &[5], 990..9_000);
    assert_eq!(story.passes()["not_owed"]["not_connected"], 1);

    let mut story = hoarding(950);
    story.pass(5, 3, 980, &story.single(23));
    story.fault(FaultKind::Crash, &[5], 990..9_000);
    story.breaks(&[Delivered]);
}

#[test]
fn a_partition_excuses_only_what_cannot_get_round_it() {
    let parted = |kind, ms| {
        let mut story = hoarding(950);
        story.fault(kind, &[5], ms);
        story
    };
    parted(cut(None), -100..1_500).passes();
    parted(FaultKind::Partition { others: None, one_way: true }, -100..1_500).passes();
    parted(cut(None), -100..1_000).breaks(&[Delivered]);
    parted(cut(Some(&[0, 1, 2, 3, BUILDER])), -100..1_500).breaks(&[Delivered]);
}

#[test]
fn open_links_matter_only_in_the_slot_where_a_fault_begins() {
    use Transport::*;
    for (transport, crash, broken) in
        [(Connections, 990, &[][..]), (Connections, -100, &[Delivered]), (Datagrams, 990, &[Delivered])]
    {
        let mut story = starving(BUILDER);
        story.run.transport = transport;
        let to_others = |node, peer| (node == BUILDER && peer != 2) || (peer == BUILDER && node != 2);
        story
            .forget(|node, record| matches!(record.entry, Entry::Link { peer, .. } if to_others(node, peer)));
        story.fault(FaultKind::Pause, &[2], crash..9_000);
        story.breaks(broken);
    }
}

#[test]
fn a_node_with_no_recorded_link_is_not_excused() {
    let mut story = starving(BUILDER);
    story.forget(|_, record| matches!(record.entry, Entry::Link { .. }));
    story.fault(FaultKind::Pause, &[2], 990..9_000);
    story.breaks(&[Delivered]);
}

#[test]
fn only_a_node_below_the_minimum_is_excused() {
    let faults = [
        (FaultKind::ClockSkew { ms: -251 }, &[][..]),
        (FaultKind::ClockSkew { ms: -250 }, &[Delivered]),
        (FaultKind::SlowCpu { factor: 3.0 }, &[]),
        (FaultKind::SlowCpu { factor: 2.0 }, &[Delivered]),
    ];
    for (kind, broken) in faults {
        let mut story = starving(BUILDER);
        story.fault(kind, &[BUILDER], 0..9_000);
        story.breaks(broken);
    }
    let mut story = hoarding(950);
    story.run.nodes[5].below_minimum = true;
    assert_eq!(story.passes()["not_owed"]["below_minimum"], 1);
}

#[test]
fn a_value_that_the_chain_does_not_know_is_not_owed() {
    let mut story = Story::healthy();
    story.does(
        5,
        900,
        Event::Arrived { from: Source::Api, message: Message { value: Bytes([9; 32]), ..story.single(23) } },
    );
    assert_eq!(story.passes()["not_owed"]["unknown_value"], 1);
}

#[test]
fn a_vote_that_came_only_inside_a_hostile_merge_is_not_owed() {
    let mut story = Story::healthy();
    story.last_validator_votes(900);
    story.attacker(3);
    story.accepts(0, 950, Source::Peer(3), &story.merge(12..24));
    story.fault(FaultKind::Crash, &[5], 990..9_000);
    assert_eq!(story.passes()["not_owed"]["only_in_hostile_merge"], 1);
}

/// Node 5 gives seats 20 and 21 to node 3, seats 21 and 22 to node 4, and row 0 dies.
fn overlapping() -> Story {
    let mut story = Story::asked();
    story.fetch(5, 3, 900, &story.merge(20..22));
    story.fetch(5, 4, 900, &story.merge(21..23));
    story.fetch(3, 4, 900, &story.merge(12..16));
    story.fetch(4, 3, 900, &story.merge(16..20));
    story.fault(FaultKind::Crash, &[0, 1, 2, BUILDER], 990..9_000);
    story
}

#[test]
fn an_overlap_excuses_a_vote_only_if_nobody_connected_can_split_it() {
    let mut story = overlapping();
    story.fault(FaultKind::Crash, &[5], 990..9_000);
    assert_eq!(story.passes()["not_owed"]["inseparable_overlap"], 2);

    let mut story = overlapping();
    story.fault(FaultKind::Crash, &[5], 990..9_000);
    story.asks(4, 5, 910, &story.merge(21..22));
    story.does(4, 950, Event::Kept { from: Source::Peer(5), message: story.single(21) });
    story.breaks(&[Delivered]);

    let mut story = overlapping();
    story.fetch(3, 5, 950, &story.merge(12..20));
    assert_eq!(story.breaks(&[Delivered])["promises"]["delivery"]["broken"], 2, "its signer lives");
}

#[test]
fn a_refusal_leaves_the_settle_time_only_if_the_signer_was_right() {
    for disk_is_full in [true, false] {
        let mut story = Story::healthy();
        story.plan.ballots.push(Ballot { node: 5, at: at(900), value: 0, absent: (20..23).into() });
        story.signer(5, 900, Signable::Vote(data(1)), 23..24, SigningStep::Asked);
        story.signer(5, 905, Signable::Vote(data(1)), 23..24, SigningStep::Refused("no".into()));
        if disk_is_full {
            story.fault(FaultKind::FullDisk, &[5], 850..2_000);
        }
        let broken = if disk_is_full { &[][..] } else { &[VotesWhenAsked] };
        assert_eq!(story.breaks(broken)["settle_ms"]["max"].as_f64(), disk_is_full.then_some(20.0));
    }
}

/// Node 5 is asked for validator 23's vote at 300 ms, is down from 350 to 500, and then refuses it.
fn refused_after_a_restart(kind: FaultKind, first_life: impl FnOnce(&mut Story)) -> Story {
    let mut story = Story::healthy();
    story.plan.ballots.push(Ballot { node: 5, at: at(300), value: 0, absent: (20..23).into() });
    story.signer(5, 300, Signable::Vote(data(1)), 23..24, SigningStep::Asked);
    story.signer(5, 301, Signable::Vote(data(1)), 20..23, SigningStep::Asked);
    first_life(&mut story);
    story.fault(kind, &[5], 350..500);
    story.signer(5, 520, Signable::Vote(data(1)), 23..24, SigningStep::Asked);
    story.signer(5, 525, Signable::Vote(data(1)), 23..24, SigningStep::Refused("barred".into()));
    story
}

#[test]
fn a_vote_that_a_restart_bars_leaves_the_settle_time_although_an_earlier_life_was_asked() {
    let report = refused_after_a_restart(FaultKind::PowerLoss, |_| ()).passes();
    assert_eq!(report["settle_ms"]["max"], 120.0);
}

#[test]
fn a_vote_that_got_out_before_the_disk_was_lost_stays_in_the_settle_time() {
    let story = refused_after_a_restart(FaultKind::WipeDisk, |story| {
        story.signer(5, 305, Signable::Vote(data(1)), 23..24, SigningStep::Released(Signature::default()));
        story.accepts(5, 310, Source::Signer, &story.single(23));
        story.pass(5, 3, 330, &story.single(23));
    });
    assert!(story.breaks(&[Delivered])["settle_ms"]["max"].is_null());
}

#[test]
fn an_expectation_fails_the_run_if_it_is_exceeded_or_names_no_figure() {
    for (figure, limit, holds) in
        [("settle_ms.p99", 120.0, true), ("settle_ms.p99", 119.0, false), ("settle", 1e9, false)]
    {
        let mut story = Story::healthy();
        story.run.expect.insert(figure.to_owned(), limit);
        assert_eq!(story.judge().passed(), holds);
    }
}

#[test]
fn a_fast_clock_bars_as_much_further_as_it_is_fast() {
    for (ms, broken) in [(200, &[][..]), (199, &[VotesWhenAsked]), (-200, &[VotesWhenAsked])] {
        let mut story = Story::healthy();
        story.forget(|node, record| {
            node == 5 && matches!(record.entry, Entry::Signer(_)) && record.at < at(500)
        });
        story.fault(FaultKind::Crash, &[5], -7_000..-1_900);
        story.fault(FaultKind::ClockSkew { ms }, &[5], -2_000..-100);
        story.plan.ballots.push(Ballot { node: 5, at: at(900), value: 0, absent: (20..23).into() });
        let refused = || SigningStep::Refused("barred".into());
        story.signer(5, -700, Signable::Vote(data(2)), 23..24, refused());
        story.signer(5, 900, Signable::Vote(data(1)), 23..24, SigningStep::Asked);
        story.signer(5, 905, Signable::Vote(data(1)), 23..24, refused());
        story.breaks(broken);
    }
}

#[test]
fn a_slot_counts_as_barred_only_if_the_signer_may_have_started_that_late() {
    for (started, first_answer, barred) in
        [(-1_900, -400, true), (-1_900, -600, false), (-2_100, -400, false)]
    {
        let mut story = Story::healthy();
        story.forget(|node, record| {
            node == 5 && matches!(record.entry, Entry::Signer(_)) && record.at < at(500)
        });
        story.fault(FaultKind::Crash, &[5], -7_000..started);
        story.plan.ballots.push(Ballot { node: 5, at: at(900), value: 0, absent: (20..23).into() });
        let refused = || SigningStep::Refused("barred".into());
        story.signer(5, first_answer, Signable::Vote(data(2)), 23..24, refused());
        story.signer(5, 900, Signable::Vote(data(1)), 23..24, SigningStep::Asked);
        story.signer(5, 905, Signable::Vote(data(1)), 23..24, refused());
        let broken = if barred { &[][..] } else { &[VotesWhenAsked] };
        assert_eq!(story.breaks(broken)["settle_ms"]["max"].is_null(), !barred);
    }
}
