use protocol::{Homes, PeerState, Shape, Time, Topology};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use types::{Seat, Spec, ValidatorIndex};

use super::*;
use crate::inquiry::{Question, Witness};

const SEATS: u32 = 1000;
const COMMITTEES: u32 = 32;

/// Rows of 64, in which each committee has mergers of its own.
fn view(nodes: u32) -> Arc<SlotView> {
    let topology = Topology::new((0..nodes).map(|it| (NodeId(it), None)), Shape { row_size: 64, mergers: 2 });
    let homes = Homes::new(topology.into(), vec![None; (SEATS * COMMITTEES) as usize]);
    let members = Vec::from_iter(ValidatorIndex::all(SEATS * COMMITTEES));
    SlotView::new(Slot(0), Time(0), Duration::from_secs(4), homes.into(), members.chunks(SEATS as usize))
        .into()
}

fn voters(committee: CommitteeIndex, seats: impl IntoIterator<Item = u16>) -> Voters {
    [(committee, seats.into_iter().map(Seat).collect())].into()
}

fn holding(view: &SlotView, voters: &Voters) -> Closing {
    let mut closing = Closing::default();
    closing.ended(view, voters, &[Hash256::ZERO]);
    closing
}

/// What node 0 finds, and how long that takes.
fn compare(
    view: &Arc<SlotView>,
    ours: &Voters,
    mut answer: impl FnMut(NodeId, &[u8]) -> Option<Vec<u8>>,
) -> (Compared, Duration) {
    let (mut closing, mut now) = (holding(view, ours), Duration::ZERO);
    closing.compare(view, Some(NodeId(0)), view.topology().rows().concat()[1..].to_vec());
    loop {
        let mut answers = Vec::new();
        closing.ask(now, |node, question| answers.extend(answer(node, question).map(|it| (node, it))));
        answers.iter().for_each(|(node, answer)| closing.take(*node, view.slot, answer));
        if let Some((_, compared)) = closing.next_result(now) {
            return (compared, now);
        }
        now = closing.next_due().unwrap();
    }
}

#[test]
fn a_last_vote_that_only_its_column_has_is_found_by_asking_few() {
    let view = view(2500);
    for committee in 0..COMMITTEES as CommitteeIndex {
        let [others, column] = [0..8, 0..9].map(|seats| holding(&view, &voters(committee, seats)));
        let mut asked = 0;
        let found = compare(&view, &voters(committee, 0..8), |node, question| {
            asked += 1;
            Some(
                if view.topology().merges(node, committee) { &column } else { &others }
                    .answer(Slot(0), question),
            )
        });
        let lacking = voters(committee, [8]);
        assert_eq!(found, (Compared { still_in_reach: 1.0, has_more: true, lacking }, Duration::ZERO));
        assert!(asked <= 48);
    }
}

#[test]
fn a_guest_that_met_only_its_patrons_asks_the_mergers_too_and_their_silence_is_no_cut() {
    let view = view(256);
    let (row, mut closing) = (view.topology().members(2), holding(&view, &voters(9, 0..8)));
    closing.compare(&view, None, row[..4].to_vec());
    let health =
        |node: &NodeId| PeerHealth { peer: Peer::Node(*node), round_trip: None, state: PeerState::Answering };
    closing.compare_untried(&Vec::from_iter(row[..4].iter().map(health)));
    let mut asked = Vec::new();
    closing.ask(Duration::ZERO, |node, question| asked.push((node, question.to_vec())));
    for (node, question) in asked.iter().filter(|it| it.0 != row[18]) {
        let seats = if view.topology().merges(*node, 9) { 0..9 } else { 0..8 };
        closing.take(*node, view.slot, &holding(&view, &voters(9, seats)).answer(view.slot, question));
    }
    let mut now = Duration::ZERO;
    let found = loop {
        closing.ask(now, |_, _| {});
        match closing.next_result(now) {
            Some((_, found)) => break found,
            None => now = closing.next_due().unwrap(),
        }
    };
    assert_eq!(found, Compared { still_in_reach: 1.0, has_more: true, lacking: voters(9, [8]) });
}

#[test]
fn votes_that_a_peer_lacks_hide_none_of_its_own_and_a_long_list_is_cut_to_one_datagram() {
    let view = view(2);
    let has_more = |ours: Voters, theirs: Voters| {
        let peer = holding(&view, &theirs);
        let answer = |_, question: &[u8]| Some(peer.answer(Slot(0), question)).filter(|it| it.len() < 1198);
        compare(&view, &ours, answer).0.has_more
    };
    assert!(!has_more(voters(0, 0..8), voters(0, 0..8)) && !has_more(voters(0, 0..8), voters(0, 2..5)));
    assert!(has_more(voters(0, 0..8), voters(0, 7..9)));
    assert!(has_more(voters(0, (0..998).step_by(2)), voters(0, (0..1000).step_by(2))));
}

#[test]
fn a_peer_that_has_restarted_since_the_slot_does_not_agree() {
    let answer = |_, question: &[u8]| Some(Closing::default().answer(Slot(0), question));
    assert!(compare(&view(2), &voters(0, 0..8), answer).0.has_more);
}

#[test]
fn peers_bear_out_nothing_if_most_did_not_know_our_head() {
    let (view, [head, other]) = (view(4), [0, 1].map(Hash256::repeat_byte));
    for (theirs, such_peers, in_reach) in
        [(&[][..], 3, 0.0), (&[other], 3, 0.0), (&[other], 2, 1.0), (&[other, head], 3, 1.0)]
    {
        let (mut such, like_us) = (Closing::default(), holding(&view, &Voters::new()));
        such.ended(&view, &Voters::new(), theirs);
        let (found, _) = compare(&view, &Voters::new(), |node, question| {
            Some(if node.0 <= such_peers { &such } else { &like_us }.answer(Slot(0), question))
        });
        assert_eq!(found.still_in_reach, in_reach, "{such_peers} know {theirs:?}");
    }
}

#[test]
fn the_nodes_own_row_does_not_speak_for_the_others() {
    let view = view(256);
    let (peer, row_of) = (holding(&view, &Voters::new()), |node| view.topology().row_of(node));
    let (found, took) = compare(&view, &Voters::new(), |node, question| {
        (row_of(node) == row_of(NodeId(0))).then(|| peer.answer(Slot(0), question))
    });
    assert_eq!((found.still_in_reach, took), (0.25, LONGEST_COMPARISON));
}

#[test]
fn a_lost_question_is_repeated_and_a_node_that_does_not_compare_shows_that_it_is_in_reach() {
    let (spec, mut is_lost) = (Spec::larchmont(), true);
    let (found, _) = compare(&view(2), &voters(0, 0..8), |_, question| {
        let (question, now) = (Question::decode(question)?, spec.slot_start(Slot(1)));
        let answer = Witness::new(&spec, 64).answer(question, (now, now), None)?;
        (!std::mem::take(&mut is_lost)).then(|| answer.encode())
    });
    assert_eq!(found, Compared { has_more: true, ..Compared::default() });
}

#[test]
fn no_answer_names_a_seat_that_there_is_not() {
    let (view, mut rng) = (view(2), StdRng::seed_from_u64(0));
    for _ in 0..2000 {
        let junk = Vec::from_iter(
            (0..rng.random_range(0..60)).map(|_| [0, 3, rng.random()][rng.random_range(0..3)]),
        );
        holding(&view, &voters(0, 0..8)).answer(Slot(0), &junk);
        let (found, _) = compare(&view, &Voters::new(), |_, _| Some(junk.clone()));
        assert!(
            found
                .lacking
                .iter()
                .all(|(index, seats)| seats.is_subset(&view.committee(*index).unwrap().all()))
        );
    }
}

/// That release takes a comparison for a question about validators beyond the last, and names none.
#[test]
fn peers_that_do_not_compare_may_hold_a_last_vote() {
    let (view, spec) = (view(4), Spec::larchmont());
    let (mut witness, later) = (Witness::new(&spec, 64), spec.slot_start(Slot(1)));
    witness.note(Slot(0), [ValidatorIndex(8)]);
    let (found, _) = compare(&view, &voters(0, 0..8), |_, question| {
        Some(witness.answer(Question::decode(question)?, (later, later), None)?.encode())
    });
    assert!(found.has_more || found.still_in_reach < 1.0, "a vote that they hold does not show");
}

/// Node 0 has dealt with its own side alone, and counts on all. Gives whether it finds a quorum, and how many it asks.
fn poll(closing: &mut Closing, view: &Arc<SlotView>, is_in_reach: impl Fn(NodeId) -> bool) -> (bool, usize) {
    poll_with_ports(closing, view, |_| true, is_in_reach)
}

/// The same, where only some nodes have an inbound port.
fn poll_with_ports(
    closing: &mut Closing,
    view: &Arc<SlotView>,
    has_port: impl Fn(NodeId) -> bool,
    is_in_reach: impl Fn(NodeId) -> bool,
) -> (bool, usize) {
    let others = Vec::from_iter(view.topology().rows().concat().into_iter().filter(|it| it.0 > 0));
    let (peer, mut now, mut asked) = (holding(view, &Voters::new()), Duration::ZERO, 0);
    closing.ended(view, &Voters::new(), &[Hash256::ZERO]);
    closing.compare(
        view,
        Some(NodeId(0)),
        others.iter().copied().filter(|it| is_in_reach(*it)).take(1).collect(),
    );
    closing.poll(Some(NodeId(0)), &others, has_port);
    loop {
        let mut answers = Vec::new();
        closing.ask(now, |node, question| {
            asked += 1;
            answers.extend(is_in_reach(node).then(|| (node, peer.answer(view.slot, question))));
        });
        answers.iter().for_each(|(node, answer)| closing.take(*node, view.slot, answer));
        if let Some((_, compared)) = closing.next_result(now) {
            return (compared.still_in_reach > 0.0, asked);
        }
        now = closing.next_due().unwrap();
    }
}

#[test]
fn a_poll_finds_a_quorum_on_a_small_roster_just_where_there_is_one() {
    for nodes in [2, 3, 4, 6, 7, 16, 21] {
        let view = view(nodes);
        for ours in 1..=nodes {
            let (has_quorum, _) = poll(&mut Closing::seeded(0), &view, |node| node.0 < ours);
            assert_eq!(has_quorum, 3 * ours > 2 * nodes, "{ours} of {nodes}");
        }
    }
}

#[test]
fn no_half_of_a_split_finds_a_quorum_though_all_that_it_has_dealt_with_answer() {
    for (nodes, ours) in [(48, 23), (48, 25), (2500, 1300)] {
        let view = view(nodes);
        assert!((0..100).all(|seed| !poll(&mut Closing::seeded(seed), &view, |node| node.0 < ours).0));
    }
}

#[test]
fn a_healthy_node_polls_twenty_and_one_of_a_roster_with_a_tenth_down_learns_how_many_it_takes() {
    let (view, mut later) = (view(2500), 0);
    for seed in 0..50 {
        let mut closing = Closing::seeded(seed);
        assert!(matches!(poll(&mut closing, &view, |_| true), (true, 20..=21)));
        assert!(poll(&mut closing, &view, |node| node.0 % 10 != 5).0);
        let (has_quorum, asked) = poll(&mut closing, &view, |node| node.0 % 10 != 5);
        assert!(has_quorum);
        later += asked;
    }
    assert!(later < 50 * 64, "{later}");
}

#[test]
fn a_guests_poll_counts_the_nodes_that_refuse_it() {
    let view = view(48);
    let (all, mut closing) = (view.topology().rows().concat(), holding(&view, &Voters::new()));
    closing.compare(&view, None, Vec::new());
    closing.poll(None, &all, |_| true);
    closing.ask(Duration::ZERO, |_, _| {});
    assert!(closing.awaits_quorum());
    closing.take_refusals(|_| all.clone());
    assert!(!closing.awaits_quorum());
}

/// 25 of 48 are in reach, and among them are all 16 that have a port.
#[test]
#[should_panic(expected = "half of the roster passes for a quorum")]
fn known_issue_1462_no_quorum_is_found_when_those_cut_off_have_no_inbound_port() {
    let has_quorum =
        |ports| poll_with_ports(&mut Closing::seeded(0), &view(48), |it| it.0 < ports, |it| it.0 < 25).0;
    assert!(!has_quorum(48), "it fails even where all have a port");
    assert!(!has_quorum(16), "half of the roster passes for a quorum");
}

/// 27 of 30 are in reach. The three that are dead are among the six that have a port.
#[test]
#[should_panic(expected = "nine tenths of the roster are no quorum")]
fn known_issue_1462_a_quorum_is_found_when_a_few_nodes_with_a_port_are_dead() {
    let is_alive = |node: NodeId| !(3..6).contains(&node.0);
    let has_quorum =
        |ports| poll_with_ports(&mut Closing::seeded(0), &view(30), |it| it.0 < ports, is_alive).0;
    assert!(has_quorum(30), "it fails even where all have a port");
    assert!(has_quorum(6), "nine tenths of the roster are no quorum");
}
