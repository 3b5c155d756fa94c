//! Sends well-formed messages that claim unseen votes under false signatures.
//!
//! One forgery convicts a link, so each kind is drawn at random and goes where it will be checked. All but the first
//! two are nearly right, and pass any checker that leaves out one step.

use std::collections::BTreeMap;
use std::sync::Arc;

use protocol::{BatchProof, CommitteeIndex, Form, Message, Point};
use types::{Seat, Seats, Slot, ValidatorIndex};

use super::{Attack, Hand};

pub(super) struct Forge<P> {
    /// None for a duty in which no two colluders share a home.
    kits: BTreeMap<CommitteeIndex, Option<Kit<P>>>,
    /// A real point of the subgroup that is nobody's vote.
    error: Option<P>,
}

/// Two colluders' real votes, and their real batch.
struct Kit<P> {
    seats: [Seat; 2],
    votes: [P; 2],
    proof: BatchProof,
}

impl<P: Point> Kit<P> {
    fn new(hand: &mut Hand<'_, P>, committee: CommitteeIndex) -> Option<Self> {
        let seats: [Seat; 2] = hand.colluders_in_one_home(committee, 2).try_into().ok()?;
        let (votes, both) =
            (seats.map(|seat| hand.votes(committee, &Seats::one(seat))), Seats::from_iter(seats));
        let seals = hand.seals(committee, &both, seats[0]);
        Some(Kit { seats, votes, proof: hand.proof(committee, &both, seats[0], seals) })
    }
}

impl<P: Point> Forge<P> {
    pub(super) fn new() -> Self {
        Self { kits: BTreeMap::new(), error: None }
    }
}

impl<P: Point> Attack<P> for Forge<P> {
    fn strike(&mut self, hand: &mut Hand<'_, P>) {
        let Some(committee) = hand.duty() else { return };
        let nonsense = super::Signable::Seal { slot: Slot(0), committee, batcher: ValidatorIndex(0) };
        let error = *self
            .error
            .get_or_insert_with(|| hand.agent.keys.sign(&[types::ValidatorIndex(u32::MAX)], nonsense));
        let anyone = Seat::from_index(hand.draw(hand.committee(committee).size()));
        let kit = self.kits.entry(committee).or_insert_with(|| Kit::new(hand, committee));
        let kind = hand.draw(if kit.is_some() { 8 } else { 2 });

        let message = |seats, point, form| hand.message(committee, seats, point, form);
        let single = |seat, point| message(Seats::one(seat), point, Form::Single);
        let (what, messages): (_, Vec<Message>) = match (kind, kit) {
            (0, _) => ("false singles", vec![single(anyone, error)]),
            (1, _) | (_, None) => {
                let members = hand.committee(committee);
                let row = hand
                    .view()
                    .topology()
                    .row_of(hand.agent.node)
                    .filter(|row| !members.subtree(*row).is_empty());
                (
                    "false cells",
                    vec![message(
                        members.subtree(row.unwrap_or(members.home(anyone))).into(),
                        error,
                        Form::Merge,
                    )],
                )
            }
            (kind, Some(Kit { seats: [a, b], votes: [of_a, of_b], proof })) => {
                let (both, sum, wrong) = (Seats::from_iter([*a, *b]), of_a.plus(of_b), error.to_bytes());
                let batch = |point, proof| vec![message(both.clone(), point, Form::Batch(Arc::new(proof)))];
                match kind {
                    2 => ("batches with false votes", batch(sum.plus(&error), proof.clone())),
                    3 => {
                        ("batches with false seals", batch(sum, BatchProof { seal: wrong, ..proof.clone() }))
                    }
                    4 => (
                        "batches with a false batcher",
                        batch(sum, BatchProof { batcher_signature: wrong, ..proof.clone() }),
                    ),
                    5 => ("sums that count a vote twice", vec![message(both, sum.plus(of_b), Form::Merge)]),
                    6 => (
                        "singles whose errors cancel",
                        vec![single(*a, of_a.plus(&error)), single(*b, of_b.minus(&error))],
                    ),
                    _ => (
                        "points outside the subgroup",
                        vec![single(*a, of_a.plus(&hand.agent.keys.outside_subgroup()))],
                    ),
                }
            }
        };
        hand.deliver(what, &messages);
    }

    fn hoards_votes(&self) -> bool {
        true
    }
}
