//! One whole node, among peers who say whatever they like.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;

use super::super::{Column, MERGES_PER_DUTY};
use super::*;
use crate::column::egress::votes;
use crate::wire::{Delivery, Mark, Subject};
use crate::{BatchProof, Claim, Event, Input, Membership, Origin, Outcome, Output, Strategy as _};

struct Node {
    core: Column<Sum>,
    now: Time,
    outputs: Vec<Output<Sum>>,
}

/// Votes are checked, and any seal is good.
pub(super) fn check(claim: &Claim<Sum>) -> Outcome<Sum> {
    let Some(vote) = &claim.vote else { return Outcome::Valid(Sum::identity()) };
    let right = Sum::of(&vote.message.seats);
    if vote.message.signature == right.to_bytes() { Outcome::Valid(right) } else { Outcome::Invalid }
}

impl Node {
    fn new(me: u32) -> Self {
        let mut core = Column::new(Role::Member(NodeId(me)), 25.0, 1);
        core.handle(at(0), Input::Slot(scene(me).0.view));
        core.handle(at(0), Input::Value(Value::new(AttestationData::default())));
        Node { core, now: at(0), outputs: Vec::new() }
    }

    fn hear(&mut self, from: Peer, items: Vec<Item>) {
        self.core.handle(self.now, Input::Frame(from, Frame { slot: Slot(0), items }.encode()));
    }

    /// Drives the core as a node does. Those peers ack its probes for which `acks` holds.
    fn run_until(&mut self, end: Time, acks: impl Fn(u32) -> bool) {
        for _ in 0..100_000 {
            if let Some(claims) = self.core.next_check(self.now) {
                self.core.handle(self.now, Input::Checked(claims.iter().map(check).collect()));
            }
            while let Some(output) = self.core.poll(self.now) {
                if let Output::Send(to @ Peer::Node(node), frame) = &output
                    && let Some(Item::Probe(number)) = Frame::decode(frame).unwrap().items.last()
                    && acks(node.0)
                {
                    self.hear(*to, vec![Item::Ack(*number)]);
                }
                self.outputs.push(output);
            }
            match self.core.next_wakeup().filter(|due| *due <= end) {
                Some(due) => self.now = self.now.max(due),
                None => return self.now = end,
            }
        }
        panic!("the core never rests at {:?}", self.now);
    }
}

#[test]
fn a_merger_that_connects_again_gets_no_new_quota() {
    let mut node = Node::new(3);
    for seat in 0..SEATS {
        node.run_until(at(1500 + 5 * u64::from(seat)), |_| true);
        node.core.handle(node.now, Input::LinkDown(peer(4)));
        node.core.handle(node.now, Input::LinkUp(peer(4)));
        let merge = Message { form: Form::Merge, ..(*message(seats(seat..seat + 1))).clone() };
        node.hear(peer(4), vec![votes(&merge, Delivery::Wave)]);
    }
    node.run_until(at(3000), |_| true);
    assert_eq!(node.core.best(Slot(0), 0)[0].seats.len(), MERGES_PER_DUTY);
}

/// Mostly within the first few subtrees, so that they meet.
fn any_seats() -> impl Strategy<Value = Seats> {
    prop_oneof![
        6 => (0..5u16, 0..16u16, 1..=16u16).prop_map(|(row, at, len)| seats(16 * row + at..16 * row + (at + len).min(16))),
        2 => (0..SEATS, 1..=SEATS).prop_map(|(at, len)| seats(at..(at + len).min(SEATS))),
        1 => vec(0..SEATS, 1..60).prop_map(|seats| seats.into_iter().map(Seat).collect()),
    ]
}

/// Few of them convict their sender, who would be heard no more.
fn any_item() -> impl Strategy<Value = Item> {
    use Delivery::*;
    let deliveries = select(&[Urgent, Late, Answer, Wave, LateAnswer, LateWave][..]);
    let kinds = select(&[WantKind::Follow, WantKind::Rest, WantKind::Only, WantKind::Fine][..]);
    (0..200, any_seats(), any_seats(), deliveries, kinds, any::<u16>()).prop_map(
        |(choice, seats, other, delivery, kind, number)| {
            let (sum, batcher) = ((*message(seats.clone())).clone(), seats.first().unwrap());
            let proof = Arc::new(BatchProof { batcher, seal: [1; 96], batcher_signature: [2; 96] });
            match choice {
                0 => votes(&Message { signature: [7; 96], ..sum }, delivery),
                1 => Item::Got(number, batcher),
                2..40 => votes(&message(Seats::one(batcher)), delivery),
                40..80 if seats.len() > 1 => votes(&Message { form: Form::Batch(proof), ..sum }, delivery),
                80..90 if seats.len() > 1 => Item::Membership(Membership { committee: 0, seats, proof }),
                90..120 => Item::Want(Want { committee: 0, kind, wanted: seats, loose: other }),
                120..130 => Item::Offer(Subject { committee: 0, value: sum.value.name(), seats }),
                130..135 => Item::Digest(number, vec![Mark::default(); usize::from(number % 5)]),
                135..145 => [Item::Probe, Item::Ack, Item::Clock][usize::from(number % 3)](number),
                145..150 => Item::Got(0, batcher),
                _ => votes(&sum, delivery),
            }
        },
    )
}

fn any_peer() -> impl Strategy<Value = Peer> {
    let guests = [Peer::Guest(0), Peer::Guest(Peer::NAMED_GUESTS), peer(NODES)];
    select([0, 1, 2, 4, 10, 13, 14, 33, 50].map(peer).into_iter().chain(guests).collect::<Vec<_>>())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn whatever_peers_say_the_node_rests_and_serves_only_true_sums(
        me in select(&[3, 23, NODES + 1][..]),
        silent_one_in in select(&[1, 2, 100][..]),
        frames in vec((0..80u64, any_peer(), vec(any_item(), 1..6)), 0..100),
    ) {
        let (mut node, acks) = (Node::new(me), |node| (node + 1) % silent_one_in != 0);
        for (pause, from, items) in frames {
            node.run_until(node.now + Duration::from_millis(pause), acks);
            node.hear(from, items);
        }
        node.run_until(at(9000), acks);
        prop_assert_eq!(node.core.next_wakeup(), None);
        for output in node.outputs {
            match output {
                Output::SlotOver(_, best) => prop_assert!(best.iter().all(|it| it.point == Sum::of(&it.seats))),
                Output::Send(_, frame) => for item in Frame::decode(&frame).unwrap().items {
                    if let Item::Votes(subject, signature, ..) = item {
                        prop_assert_eq!(signature, Sum::of(&subject.seats).to_bytes());
                    }
                },
                _ => {}
            }
        }
    }
}
#[test]
fn a_strangers_flood_leaves_room_for_an_owed_vote() {
    for flood in [0, 500] {
        let mut node = Node::new(3);
        node.run_until(at(500), |_| true);
        let forged =
            votes(&Message { signature: [7; 96], ..(*message(seats(33..34))).clone() }, Delivery::Urgent);
        (0..flood).for_each(|_| node.hear(Peer::Guest(Peer::NAMED_GUESTS), vec![forged.clone(); 10]));
        node.hear(peer(22), vec![votes(&message(seats(36..37)), Delivery::Urgent)]);
        node.run_until(at(2600), |_| true);
        assert_eq!(node.core.best(Slot(0), 0).len(), 1, "after {flood} frames");
    }
}

#[test]
fn acks_that_nobody_asked_for_lengthen_no_patience() {
    let mut peers = scene(0).1.peers;
    let before = peers.patience(0);
    (0..50).for_each(|_| _ = peers.acked(NodeId(NODES - 1), stamp(at(0)), at(900)));
    assert_eq!(peers.patience(0), before);
}

#[test]
fn strangers_leave_room_on_the_shelf() {
    let mut shelf = crate::column::tally::Shelf::default();
    for nth in 0..10_000 {
        let from = Source::Peer(Peer::Guest(Peer::NAMED_GUESTS + nth / 100));
        shelf.put_finer(Waiting { from, ..answer_from(1, 1..2) });
    }
    shelf.put_finer(answer_from(2, 2..3));
    assert_eq!(seats_of(shelf.take_useful(&pool_of([0..6, 20..22]), &seats(2..3))), [seats(2..3)]);
}

#[test]
fn a_clients_single_that_we_asked_for_lets_in_the_batch_that_overlaps() {
    let batch = |run: std::ops::Range<u16>| {
        let proof = BatchProof { batcher: Seat(run.start), seal: [1; 96], batcher_signature: [2; 96] };
        Arc::new(Message { form: Form::Batch(Arc::new(proof)), ..(*message(seats(run))).clone() })
    };
    let mut node = Node::new(3);
    node.run_until(at(1300), |_| true);
    node.core.handle(node.now, Input::Submit(0, batch(32..34), Origin::Api));
    node.run_until(at(1340), |_| true);
    node.hear(peer(22), vec![votes(&batch(33..36), Delivery::Urgent)]);
    node.run_until(at(1700), |_| true);
    assert!(node.outputs.iter().any(|output| matches!(output, Output::Split(..))));
    node.core.handle(node.now, Input::Submit(1, message(seats(33..34)), Origin::Api));
    node.run_until(at(2000), |_| true);
    assert_eq!(node.core.best(Slot(0), 0)[0].seats, seats(32..36));
}

#[test]
fn a_slot_that_the_clock_leapt_into_begins_again_when_it_truly_comes() {
    let mut view = Arc::into_inner(scene(23).0.view).unwrap();
    view.start = at(4000);
    let mut core = Column::new(Role::Member(NodeId(23)), 25.0, 1);
    core.handle(at(3000), Input::Slot(Arc::new(view)));
    let mut node = Node { core, now: at(7000), outputs: Vec::new() };
    node.run_until(at(7300), |_| true);
    (node.now, node.outputs) = (at(3900), Vec::new());
    node.run_until(at(4100), |_| true);
    let asks = |output: &Output<Sum>| matches!(output, Output::Event(Event::Asked { .. }));
    assert!(node.outputs.iter().any(asks));
}

#[test]
fn a_slot_takes_other_committees_only_until_it_has_counted_a_vote() {
    let submit = |ticket| Input::Submit(ticket, message(seats(0..1)), Origin::Api);
    let mut node = Node::new(23);
    let (first, second) = (scene(23).0.view, scene(23).0.view);
    node.core.handle(at(0), submit(0));
    node.core.handle(at(0), Input::Slot(first.clone()));
    node.core.handle(at(0), Input::Value(Value::new(AttestationData::default())));
    node.core.handle(at(0), submit(1));
    node.run_until(at(1000), |_| true);
    node.core.handle(node.now, Input::Slot(second));
    node.run_until(at(4000), |_| true);

    let verdicts = node.outputs.iter().filter_map(|output| match output {
        Output::Verdict(_, verdict) => Some(matches!(verdict, crate::Verdict::Counted)),
        _ => None,
    });
    assert_eq!(
        Vec::from_iter(verdicts),
        [false, true],
        "what waited under the old seats is to be sent again"
    );
    let ends = node.outputs.iter().filter_map(|output| match output {
        Output::SlotOver(view, best) => Some((Arc::ptr_eq(view, &first), best.len())),
        _ => None,
    });
    assert_eq!(Vec::from_iter(ends), [(true, 1)]);
}

#[test]
fn a_thin_cell_gets_its_merger_shunned_unless_a_split_explains_it() {
    let is_shunned = |reachable: u32| {
        let mut node = Node::new(3);
        node.run_until(at(1400), |peer| peer < reachable);
        for (from, run) in [(4, 64..80), (14, 64..72)] {
            node.hear(peer(from), vec![votes(&message(seats(run)), Delivery::Wave)]);
        }
        node.run_until(at(3000), |peer| peer < reachable);
        [4, 14].map(|merger| node.core.io.memory.shuns(NodeId(merger)))
    };
    assert_eq!([NODES, 15].map(is_shunned), [[false, true], [false, false]]);
}

/// Node 23 at this time, and its supplier for committee 0, which has sent it a first total of seats 16 to 159.
fn follower(millis: u64) -> (Node, Peer) {
    let mut node = Node::new(23);
    node.run_until(at(1400), |_| true);
    let asked = node.outputs.iter().find_map(|output| match output {
        Output::Event(Event::Asked { to, committee: 0, .. }) => Some(*to),
        _ => None,
    });
    node.hear(asked.unwrap(), vec![votes(&message(seats(16..SEATS)), Delivery::Answer)]);
    node.run_until(at(millis), |_| true);
    node.outputs.clear();
    (node, asked.unwrap())
}

fn stray_batch(run: std::ops::Range<u16>) -> Item {
    let proof = BatchProof { batcher: Seat(run.start), seal: [1; 96], batcher_signature: [2; 96] };
    votes(&Message { form: Form::Batch(Arc::new(proof)), ..(*message(seats(run))).clone() }, Delivery::Urgent)
}

#[test]
fn a_supplier_whose_sum_does_not_fit_is_told_at_once_what_we_hold() {
    let (mut node, supplier) = follower(1550);
    node.hear(peer(50), vec![stray_batch(10..14)]);
    node.run_until(at(1700), |_| true);
    node.outputs.clear();
    node.hear(supplier, vec![votes(&message(seats(0..12)), Delivery::Answer)]);
    node.run_until(at(1701), |_| true);
    let follows = |item: &Item| matches!(item, Item::Want(want) if want.kind == WantKind::Follow);
    let tells = |output: &Output<Sum>| matches!(output, Output::Send(to, frame) if *to == supplier && Frame::decode(frame).unwrap().items.iter().any(follows));
    assert!(node.outputs.iter().any(tells));
}

#[test]
fn a_stray_batch_does_not_overtake_the_sum_that_it_would_keep_out() {
    let (mut node, supplier) = follower(1550);
    node.hear(supplier, vec![votes(&message(seats(0..12)), Delivery::Answer)]);
    node.hear(peer(50), vec![stray_batch(10..14)]);
    node.run_until(at(1700), |_| true);
    assert!(seats(0..12).is_subset(&node.core.best(Slot(0), 0)[0].seats));
}

#[test]
fn a_vote_that_is_sent_as_owed_is_carried_on_at_once_however_late_it_comes() {
    let (mut node, _) = follower(1500);
    node.hear(peer(50), vec![votes(&message(seats(3..4)), Delivery::Urgent)]);
    node.run_until(at(1600), |_| true);
    assert!(node.outputs.iter().any(|output| matches!(output, Output::Event(Event::Forwarded { .. }))));
}
