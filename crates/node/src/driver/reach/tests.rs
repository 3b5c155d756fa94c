use std::ops::Range;
use std::time::Duration;

use protocol::{Homes, Shape, Topology};
use types::ValidatorIndex;

use super::*;

/// Regions of one row each, with ten nodes in a row unless there are fewer in all. Each node runs one validator.
fn view(nodes: u32) -> SlotView {
    let regions = Vec::from_iter((0..nodes).map(|node| format!("{:02}", node / 10)));
    let roster = (0..nodes).map(NodeId).zip(regions.iter().map(|it| Some(it.as_str())));
    let topology = Topology::new(roster, Shape { row_size: 10, mergers: 2 });
    let homes = Homes::new(topology.into(), (0..nodes).map(|node| Some(NodeId(node))).collect());
    let members = Vec::from_iter(ValidatorIndex::all(nodes));
    SlotView::new(Slot(0), Time(0), Duration::from_secs(4), homes.into(), [members])
}

fn peers(tried: impl IntoIterator<Item = u32>, answers: impl Fn(u32) -> bool) -> Vec<PeerHealth> {
    let state = |node| if answers(node) { PeerState::Answering } else { PeerState::Silent };
    let health = |node| PeerHealth { peer: Peer::Node(NodeId(node)), round_trip: None, state: state(node) };
    tried.into_iter().map(health).collect()
}

#[derive(Debug, PartialEq)]
struct Found {
    has_quorum: bool,
    unheard: Arc<[NodeId]>,
}

/// Node 0's slot, given the core's word on its peers at each tenth of it.
fn slot(view: &SlotView, voters: impl Iterator<Item = u32>, peers: impl Fn(u32) -> Vec<PeerHealth>) -> Found {
    let mut looks = Looks::default();
    (0..10).for_each(|tenth| looks.look(view, view.at(f64::from(tenth) / 10.0), || peers(tenth)));
    let voted = voters.filter_map(|voter| view.committees[0].seat_of(ValidatorIndex(voter))).collect();
    let reach = looks.ended(view, Some(NodeId(0)), &[(0, voted)].into(), &peers(10));
    Found { has_quorum: reach.has_quorum(1.0), unheard: reach.unheard }
}

fn quorum(unheard: Range<u32>) -> Found {
    Found { has_quorum: true, unheard: unheard.map(NodeId).collect() }
}

#[test]
fn a_quorum_is_over_two_thirds_of_the_roster_whether_or_not_anybody_votes() {
    for nodes in 1..=10 {
        for ours in 1..=nodes {
            for voters in [0, ours] {
                let reach = slot(&view(nodes), 0..voters, |_| peers(1..nodes, |node| node < ours));
                assert_eq!(reach.has_quorum, 3 * ours > 2 * nodes, "{ours} of {nodes}");
            }
        }
    }
}

#[test]
fn votes_show_the_nodes_that_were_not_tried_and_answers_those_whose_keys_are_idle() {
    let view = view(100);
    assert_eq!(slot(&view, 0..100, |_| peers(1..3, |_| true)), quorum(0..0));
    assert_eq!(slot(&view, 0..0, |_| peers((1..100).step_by(10), |_| true)), quorum(0..0));
    // A tenth have crashed, all over the network.
    let is_up = |node| node % 10 != 5;
    assert_eq!(slot(&view, (0..100).filter(|it| is_up(*it)), |_| peers(1..30, is_up)), quorum(0..0));
}

#[test]
fn neither_half_has_a_quorum_though_all_whom_it_tried_have_answered() {
    let view = view(100);
    assert!(!slot(&view, 0..50, |_| peers(1..50, |_| true)).has_quorum);
    assert!(!slot(&view, (0..100).step_by(2), |_| peers((2..100).step_by(2), |_| true)).has_quorum);
}

#[test]
fn the_larger_side_does_not_speak_for_a_row_that_it_has_lost() {
    assert_eq!(slot(&view(100), 0..85, |_| peers([1, 2, 88, 95], |node| node < 85)), quorum(80..100));
}

#[test]
fn a_split_counts_though_it_heals_or_begins_after_the_votes_and_one_late_reply_does_not() {
    let cut = |voters, tenths: Range<u32>| {
        slot(&view(4), 0..voters, |tenth| peers(1..4, |node| node == 1 || !tenths.contains(&tenth)))
            .has_quorum
    };
    assert_eq!([cut(2, 0..8), cut(4, 6..11)], [false; 2]);
    assert_eq!([cut(2, 0..3), cut(2, 6..7), cut(2, 10..11)], [true; 3]);
}

#[test]
fn a_third_that_falls_silent_shows_in_the_running_slot() {
    let (view, mut looks) = (view(3), Looks::default());
    let quorums = [0.4, 0.6].map(|share| {
        looks.look(&view, view.at(share), || peers(1..3, |node| node == 1));
        looks.are_few_silent()
    });
    assert_eq!(quorums, [true, false]);
}

#[test]
fn three_slots_of_peers_that_do_not_hear_it_show_a_cut_until_one_answers() {
    let (mut one_way, silent) = (OneWay::default(), || peers(1..4, |_| false));
    // Peers that are down say nothing of what it sends.
    for (has_heard, is_heard) in
        [(false, true); 4].into_iter().chain([(true, true), (true, true), (true, false)])
    {
        one_way.slot_ended(has_heard, &silent());
        assert_eq!(one_way.is_heard(silent), is_heard);
    }
    assert!(one_way.is_heard(|| peers(1..4, |node| node == 2)));
}

#[test]
fn a_node_that_no_peer_answers_knows_by_two_thirds_and_until_one_does() {
    let (view, mut looks, mut unanswered) = (view(4), Looks::default(), Unanswered::default());
    // A peer that is late for under a second is only busy.
    for (share, answers, has_lasted) in [
        (0.34, false, false),
        (0.5, false, false),
        (0.66, false, true),
        (0.67, true, false),
        (0.68, false, false),
        (0.8, false, false),
        (1.0, false, false),
        (1.1, false, true),
    ] {
        let (now, peers) = (view.at(share), || peers(1..4, |node| answers && node == 2));
        looks.look(&view, now, peers);
        assert_eq!(unanswered.has_lasted(&looks, now, peers), has_lasted, "at {share}");
    }
}

#[test]
fn untried_nodes_whose_votes_did_not_come_are_counted_on_unless_such_nodes_are_down() {
    let view = view(100);
    let counted = |voters: u32, peers: Vec<PeerHealth>| {
        let voted = (0..voters).filter_map(|it| view.committees[0].seat_of(ValidatorIndex(it))).collect();
        Looks::default().ended(&view, Some(NodeId(0)), &[(0, voted)].into(), &peers).counted.len()
    };
    assert_eq!([true, false].map(|answers| counted(80, peers([85, 95], |_| answers))), [99, 79]);
    assert_eq!(counted(50, peers([85, 95], |_| false)), 97);
}

#[test]
fn a_running_slot_with_half_of_the_votes_has_no_quorum_at_the_deadline_until_the_rest_come() {
    let (view, mut looks) = (view(100), Looks::default());
    let found = [(0.5, 50), (0.66, 50), (0.7, 100)].map(|(share, voters)| {
        let voted = (0..voters).filter_map(|it| view.committees[0].seat_of(ValidatorIndex(it))).collect();
        let so_far = || ([(0, voted)].into(), peers(1..10, |_| true));
        looks.has_quorum_so_far(&view, view.at(share), Some(NodeId(0)), so_far)
    });
    assert_eq!(found, [true, false, true]);
}
