//! Questions and answers about who has voted, one in each part, for a witness, an asker and a comparison.
//! Each is also taken as a frame's list of heads. One that decodes encodes to one that means the same.
#![no_main]
#![allow(dead_code, unused_imports)]

// The node keeps these to itself.
#[path = "../../crates/node/src/driver/heads.rs"]
mod heads;
#[path = "../../crates/node/src/inquiry/mod.rs"]
mod inquiry;

use std::sync::Arc;
use std::time::Duration;

use inquiry::closing::{Closing, Voters, compared_slot};
use inquiry::{Answer, Asker, Demand, Question, Room, Route, Subject, Witness, relay};
use node::identity;
use protocol::{Homes, Peer, Shape, SlotView, Time, Topology};
use types::{NodeId, Seat, Slot, Spec, ValidatorIndex};

const SLOT: Slot = Slot(7);
/// Any question about an earlier slot is answered.
const NOW: Slot = Slot(1 << 20);
const NODES: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    // The first byte sets the length of an epoch, and for how many slots the witness has run.
    let Some((&first, bytes)) = bytes.split_first() else { return };
    let spec = Spec { slots_per_epoch: [1, 8, 64, 1000][usize::from(first % 4)], ..Spec::larchmont() };
    let (uptime, mut now) = (spec.slot_duration() * u32::from(first / 4).pow(2), Duration::ZERO);
    let mut heads = heads::Heads::default();
    let topology = Topology::new(NODES.map(|node| (node, None)), Shape { row_size: 3, mergers: 1 });
    let homes = Arc::new(Homes::new(topology.into(), vec![None; 64]));
    let committees = [0..32, 32..64].map(|members| Vec::from_iter(members.map(ValidatorIndex)));
    let view = Arc::new(SlotView::new(SLOT, Time(0), spec.slot_duration(), homes, committees));
    let (mut witness, mut asker, mut closing) =
        (Witness::new(&spec, 4), Asker::new(&spec, 4), Closing::default());
    witness.note(SLOT, [1, 2, 9].map(ValidatorIndex));
    closing.ended(&view, &Voters::from([(1, (Seat(3)..Seat(9)).into())]), &[]);
    closing.compare(&view, None, NODES.into());
    let (behind_nat, departed, stopped) = Default::default();
    let subject = Subject {
        slot: SLOT,
        roster: NODES.into(),
        behind_nat,
        awaited_guests: Vec::new(),
        departed,
        stopped,
        validators: 1 << 16,
    };
    let (client, mut replies) = tokio::sync::oneshot::channel();
    asker.ask((now, now), subject, Vec::new, client);

    for (bytes, from) in sealcast_fuzz::parts(bytes).into_iter().zip(NODES.into_iter().cycle()) {
        heads.note(from, SLOT, bytes);
        heads.is_rare(SLOT, [0; 3], None);
        let Some((route, message)) = Route::split(bytes) else { continue };
        assert_eq!(Route::join(route, message), bytes);
        if route.is_some() {
            assert_eq!(
                relay::verify(&identity::peer_id(&identity::from_secret([1; 32])), &spec, message),
                None
            );
        }
        if let Some(slot) = compared_slot(message) {
            assert!(closing.answer(slot, message).len() < net::MAX_PAYLOAD);
            closing.take(from, slot, message);
        }
        if let Some(question) = Question::decode(message) {
            assert!(message.starts_with(&question.encode()));
            let own = witness.answer(
                question,
                (spec.slot_start(NOW.min(question.slot.max(SLOT)) + 1), uptime),
                None,
            );
            assert_eq!(own.as_ref().and_then(|it| Answer::decode(&it.encode())), own);
        }
        if let Some(answer) = Answer::decode(message) {
            asker.take(Peer::Node(from), &answer);
            assert_eq!(Answer::decode(&answer.encode()), Some(answer));
        }
    }
    let (_, compared) = closing.give_up().unwrap();
    assert!(
        compared.lacking.iter().all(|(index, seats)| *index < 2 && seats.iter().all(|it| it.index() < 32))
    );
    while let Some(due) = asker.next_due(now) {
        now = now.max(due);
        asker.next_question(now, Room::Plenty, |_| NODES.into());
    }
    let replies = replies.try_recv().unwrap();
    let _ = replies.have_no_sign_of(ValidatorIndex(9));
    let demands = [Demand::AnyAnswer, Demand::LastSlots(1), Demand::LastSlots(63), Demand::WholeEpoch];
    let are_met = demands.map(|demand| replies.suffice_for(ValidatorIndex(9), demand, None, NODES).is_ok());
    assert!(are_met.is_sorted_by(|easier, harder| easier >= harder));
});
