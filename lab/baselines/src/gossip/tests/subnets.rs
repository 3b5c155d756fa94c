use types::{Slot, Spec, ValidatorIndex};

use super::*;
use crate::gossip::codec::{Gossiped, aggregate_and_proof, encode_aggregate, is_aggregator};
use crate::gossip::{Settings, Subnets};

const STRANGER: Peer = Peer::Guest(7);

fn core(id: u32) -> Core {
    Box::new(Subnets::new(Some(NodeId(id)), Spec::larchmont(), Settings { aggregate_at: 0.5 }, id.into()))
}

fn proof(net: &Net, wins: bool) -> [u8; 96] {
    let mut proofs = (0..=255).map(|byte| [byte; 96]);
    proofs.find(|proof| is_aggregator(&net.view.committees[0], proof) == wins).unwrap()
}

/// Node 0 is the subnet's backbone, node 1 has an aggregator, and node 2 has a validator that was not drawn.
fn line() -> Net {
    let mut net = Net::new(4, core);
    net.nodes[1].proofs = vec![(ValidatorIndex(1), proof(&net, true).into())];
    net.nodes[2].proofs = vec![(ValidatorIndex(2), proof(&net, false).into())];
    net.in_line()
}

fn aggregate(net: &Net, seats: std::ops::Range<u16>, proof: [u8; 96], signature: [u8; 96]) -> Bytes {
    let merge = Message { form: Form::Merge, ..vote(seats) };
    encode_aggregate(&aggregate_and_proof(&Spec::larchmont(), &net.view, &merge, Seat(9), proof), signature)
}

#[test]
fn a_node_is_on_two_subnets_and_on_those_where_it_aggregates() {
    let topics = |id: usize| Vec::from_iter(line().nodes[id].topics.clone());
    assert_eq!(topics(1), [Topic::Subnet(0), Topic::Subnet(2), Topic::Subnet(3), Topic::Aggregates]);
    assert_eq!(topics(2), [Topic::Subnet(4), Topic::Subnet(5), Topic::Aggregates]);
}

#[test]
fn votes_leave_their_subnet_only_in_an_aggregate_and_late_ones_never() {
    let mut net = line();
    net.submit(0, vote(0..3));
    net.submit(2, vote([7]));
    net.run_to(0.49);
    assert_eq!((net.holds(1), net.holds(3)), (vec![0, 1, 2, 7], vec![]));

    net.run_to(0.5);
    net.submit(0, vote([8]));
    net.run_to(0.99);
    assert_eq!((net.holds(1), net.holds(3)), (vec![0, 1, 2, 7, 8], vec![0, 1, 2, 7]));
}

#[test]
fn an_aggregator_with_every_vote_does_not_wait() {
    let mut net = line();
    net.submit(0, vote(0..SIZE));
    assert_eq!(net.holds(3).len(), usize::from(SIZE));
}

#[test]
fn an_aggregate_that_adds_nothing_to_the_topic_costs_no_check() {
    let mut net = line();
    for (seats, signature) in [(0..9, 3), (0..9, 4), (2..5, 5)] {
        net.hear(3, STRANGER, Topic::Aggregates, aggregate(&net, seats, proof(&net, true), [signature; 96]));
    }
    assert_eq!((net.checks(3), net.forwards(3), net.holds(0).len()), (1, 1, 9));
}

#[test]
fn only_a_drawn_aggregator_that_signed_may_publish() {
    let mut net = line();
    net.hear(3, Peer::Guest(1), Topic::Aggregates, aggregate(&net, 0..9, proof(&net, false), [3; 96]));
    net.hear(3, Peer::Guest(2), Topic::Aggregates, aggregate(&net, 0..9, proof(&net, true), FALSE));
    assert_eq!((net.bans(3), net.forwards(3), net.holds(3)), (2, 0, vec![]));
}

#[test]
fn a_vote_on_the_wrong_subnet_is_rejected() {
    let mut net = line();
    net.hear(0, STRANGER, Topic::Subnet(1), codec::encode_vote(&vote([1]), &net.view).unwrap());
    assert_eq!((net.judged(0, Judgement::Reject), net.checks(0)), (1, 0));
}

#[test]
fn an_aggregate_comes_back_as_it_was_sent() {
    let (net, spec) = (line(), Spec::larchmont());
    let merge = Message { form: Form::Merge, ..vote(3..9) };
    let unsigned = aggregate_and_proof(&spec, &net.view, &merge, Seat(9), proof(&net, true));
    let decoded = Gossiped::aggregate(&spec, &encode_aggregate(&unsigned, [3; 96])).unwrap();
    let (message, claim) = decoded.seat(&net.view, value(0)).unwrap();
    assert_eq!(
        (message, claim.map(|claim| (claim.aggregator, claim.root))),
        (merge, Some((ValidatorIndex(9), unsigned.root(&spec))))
    );
}

#[test]
fn on_a_large_roster_a_node_dials_a_few_nodes_of_every_subnet() {
    let homes = Homes::new(one_row(NodeId::all(2500)).into(), vec![None]);
    let mut core = core(77);
    core.handle(
        START,
        Input::Slot(SlotView::new(Slot(0), START, SLOT, homes.into(), [[ValidatorIndex(0)]]).into()),
    );
    let dials: Vec<NodeId> = std::iter::from_fn(|| core.poll(START))
        .filter_map(|output| if let Output::Dial(node) = output { Some(node) } else { None })
        .collect();
    let backbones: BTreeSet<_> = dials.iter().map(|node| node.0 % 32).collect();
    assert_eq!((dials.len(), backbones.len()), (68, 32));
}
