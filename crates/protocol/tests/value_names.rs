//! Two values whose roots are nearly the same, as a proposer with enough work could make them.
//!
//! No attacker in a run can find such a pair, so the roots here are made up.
#![cfg(test)]

use std::sync::Arc;
use std::time::Duration;

use bls::{SecretKey, Signature};
use sealcast_protocol::column::Column;
use sealcast_protocol::wire::{Delivery, Frame, Item, Subject};
use sealcast_protocol::{
    Claim, Form, Homes, Input, Outcome, Output, Peer, Role, Settings, SlotView, Strategy, Time, Topology,
    Value,
};
use types::{AttestationData, Hash256, NodeId, Seat, Seats, Slot, ValidatorIndex};

fn vote(seat: Seat, value: &Value) -> Signature {
    SecretKey::interop(seat.0.into()).sign(&bls::Message::hash(value.root))
}

fn check(claim: &Claim<Signature>) -> Outcome<Signature> {
    let message = &claim.vote.as_ref().unwrap().message;
    let right = vote(message.seats.first().unwrap(), &message.value);
    if message.signature == right.to_bytes() { Outcome::Valid(right) } else { Outcome::Invalid }
}

#[test]
fn values_whose_roots_differ_in_one_byte_are_counted_apart_and_get_nobody_banned() {
    for differing in 0..32 {
        let values = [0, 1].map(|byte| {
            let mut root = Hash256::ZERO;
            root[differing] = byte;
            Arc::new(Value { data: AttestationData { beacon_block_root: root, ..Default::default() }, root })
        });
        let topology = Topology::new(NodeId::all(2).map(|node| (node, None)), Settings::default().shape());
        let homes = Arc::new(Homes::new(Arc::new(topology), vec![None; 2]));
        let committee = [ValidatorIndex(0), ValidatorIndex(1)];
        let view = Arc::new(SlotView::new(Slot(0), Time(0), Duration::from_secs(4), homes, [committee]));
        let single = |(seat, value): (Seat, &Arc<Value>)| {
            let subject = Subject { committee: 0, value: value.name(), seats: Seats::one(seat) };
            Item::Votes(subject, vote(seat, value).to_bytes(), Form::Single, Delivery::Urgent)
        };
        let frame = Frame { slot: Slot(0), items: Seat::all(2).zip(&values).map(single).collect() }.encode();

        let (mut core, peer) = (Column::new(Role::Member(NodeId(0)), 25.0, 0), Peer::Node(NodeId(1)));
        core.handle(Time(0), Input::Slot(view.clone()));
        values.iter().for_each(|value| core.handle(Time(0), Input::Value(value.clone())));
        core.handle(Time(0), Input::LinkUp(peer));
        core.handle(Time(0), Input::Frame(peer, frame));
        let now = view.third();
        while let Some(claims) = core.next_check(now) {
            core.handle(now, Input::Checked(claims.iter().map(check).collect()));
        }
        let is_banned =
            std::iter::from_fn(|| core.poll(now)).any(|output| matches!(output, Output::Close(..)));
        assert!(!is_banned, "roots that differ in byte {differing} got an honest peer banned");
        assert_eq!(core.best(Slot(0), 0).len(), 2);
    }
}
