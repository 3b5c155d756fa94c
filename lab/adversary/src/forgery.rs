//! Well-formed messages that claim unseen votes and must not be counted.
//!
//! All but the first two are nearly right, and pass any node that leaves out one step.

use std::collections::BTreeMap;
use std::sync::Arc;

use protocol::{BatchProof, CommitteeIndex, Form, Message, Point};
use types::{Seat, Seats, Slot, ValidatorIndex};

use super::{Hand, Signable};

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr, strum::VariantArray)]
pub(super) enum Forgery {
    #[strum(serialize = "false singles")]
    Single,
    #[strum(serialize = "false cells")]
    Cell,
    #[strum(serialize = "batches with false votes")]
    BatchVotes,
    #[strum(serialize = "batches with false seals")]
    Seals,
    #[strum(serialize = "batches with a false batcher")]
    BatcherSignature,
    #[strum(serialize = "sums that count a vote twice")]
    CountedTwice,
    #[strum(serialize = "singles whose errors cancel")]
    CancellingErrors,
    #[strum(serialize = "points outside the subgroup")]
    OutsideSubgroup,
    /// Alone, a stray point always spoils the pairing. In a joint check it can vanish under the random weights.
    #[strum(serialize = "singles whose stray parts cancel")]
    CancellingStrays,
    #[strum(serialize = "batches that one member did not seal")]
    MissingSeal,
    #[strum(serialize = "batches whose batcher is no member")]
    OutsideBatcher,
    #[strum(serialize = "singles with many seats")]
    ManySeats,
    #[strum(serialize = "held signatures with an extra seat")]
    ExtraSeat,
    #[strum(serialize = "identity signatures")]
    Identity,
    #[strum(serialize = "batches with no seals")]
    NoSeals,
}

/// Makes forgeries for one slot.
pub(super) struct Forger<P> {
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

impl<P: Point> Forger<P> {
    pub(super) fn new() -> Self {
        Self { kits: BTreeMap::new(), error: None }
    }

    /// Whether the conspiracy has the votes in this duty for a forgery that is nearly right.
    pub(super) fn has_kit(&mut self, hand: &mut Hand<'_, P>, committee: CommitteeIndex) -> bool {
        self.kit(hand, committee).is_some()
    }

    fn kit(&mut self, hand: &mut Hand<'_, P>, committee: CommitteeIndex) -> Option<&Kit<P>> {
        self.kits.entry(committee).or_insert_with(|| Kit::new(hand, committee)).as_ref()
    }

    /// Messages that belong together, if they can be made now. The crude ones claim the seat `anyone`, or its cell.
    pub(super) fn make(
        &mut self,
        hand: &mut Hand<'_, P>,
        forgery: Forgery,
        committee: CommitteeIndex,
        anyone: Seat,
    ) -> Option<Vec<Message>> {
        let nonsense = Signable::Seal { slot: Slot(0), committee, batcher: ValidatorIndex(0) };
        let error =
            *self.error.get_or_insert_with(|| hand.agent.keys.sign(&[ValidatorIndex(u32::MAX)], nonsense));
        let (seats, point, form) = match forgery {
            Forgery::Single => (Seats::one(anyone), error, Form::Single),
            Forgery::Identity => (Seats::one(anyone), P::identity(), Form::Single),
            Forgery::Cell => (cell(hand, committee, anyone), error, Form::Merge),
            Forgery::ExtraSeat => return extra_seat(hand, committee).map(|merge| vec![merge]),
            _ => return self.kit(hand, committee)?.spoil(hand, forgery, committee, error),
        };
        Some(vec![hand.message(committee, seats, point, form)])
    }
}

impl<P: Point> Kit<P> {
    fn new(hand: &mut Hand<'_, P>, committee: CommitteeIndex) -> Option<Self> {
        let seats: [Seat; 2] = hand.colluders_in_one_home(committee, 2).try_into().ok()?;
        let (votes, both) =
            (seats.map(|seat| hand.votes(committee, &Seats::one(seat))), Seats::from_iter(seats));
        let seals = hand.seals(committee, &both, seats[0]);
        Some(Kit { seats, votes, proof: hand.proof(committee, &both, seats[0], seals) })
    }

    fn spoil(
        &self,
        hand: &mut Hand<'_, P>,
        forgery: Forgery,
        committee: CommitteeIndex,
        error: P,
    ) -> Option<Vec<Message>> {
        let Kit { seats: [a, b], votes: [of_a, of_b], proof } = self;
        let (both, sum, stray) =
            (Seats::from_iter([*a, *b]), of_a.plus(of_b), hand.agent.keys.outside_subgroup());
        let batch = |point, proof| vec![(both.clone(), point, Form::Batch(Arc::new(proof)))];
        let sealed_with = |seals: P| batch(sum, BatchProof { seal: seals.to_bytes(), ..proof.clone() });
        let single = |seat, point| (Seats::one(seat), point, Form::Single);
        let cancelling = |error| vec![single(*a, of_a.plus(error)), single(*b, of_b.minus(error))];
        let parts = match forgery {
            Forgery::BatchVotes => batch(sum.plus(&error), proof.clone()),
            Forgery::Seals => sealed_with(error),
            Forgery::NoSeals => sealed_with(P::identity()),
            Forgery::MissingSeal => sealed_with(hand.seals(committee, &Seats::one(*a), *a)),
            Forgery::BatcherSignature => {
                batch(sum, BatchProof { batcher_signature: error.to_bytes(), ..proof.clone() })
            }
            Forgery::OutsideBatcher => {
                let outsider = *hand.colluders(committee).iter().find(|seat| !both.contains(**seat))?;
                let seals = hand.seals(committee, &both, outsider);
                batch(sum, hand.proof(committee, &both, outsider, seals))
            }
            Forgery::CountedTwice => vec![(both.clone(), sum.plus(of_b), Form::Merge)],
            Forgery::ManySeats => vec![(both.clone(), sum, Form::Single)],
            Forgery::CancellingErrors => cancelling(&error),
            Forgery::CancellingStrays => cancelling(&stray),
            Forgery::OutsideSubgroup => vec![single(*a, of_a.plus(&stray))],
            Forgery::Single | Forgery::Identity | Forgery::Cell | Forgery::ExtraSeat => return None,
        };
        Some(
            parts
                .into_iter()
                .map(|(seats, point, form)| hand.message(committee, seats, point, form))
                .collect(),
        )
    }
}

/// The subtree of this node's row, or failing that, of this seat.
fn cell<P: Point>(hand: &Hand<'_, P>, committee: CommitteeIndex, seat: Seat) -> Seats {
    let members = hand.committee(committee);
    let row = hand.view().topology().row_of(hand.agent.node).filter(|row| !members.subtree(*row).is_empty());
    members.subtree(row.unwrap_or(members.home(seat))).into()
}

/// A total that everyone holds by now, with one more seat. A node that checks only what is new finds the identity.
fn extra_seat<P: Point>(hand: &mut Hand<'_, P>, committee: CommitteeIndex) -> Option<Message> {
    /// The share of the slot after which all nodes' totals agree.
    const SETTLED: f64 = 0.5;
    let totals =
        (hand.now >= hand.view().at(SETTLED)).then(|| hand.core.best(hand.view().slot, committee))?;
    let unseen =
        totals.iter().fold(hand.committee(committee).all(), |left, total| left.difference(&total.seats));
    let total = totals.into_iter().max_by_key(|total| total.seats.len())?;
    let seats = total.seats.union(&Seats::one(unseen.first()?));
    Some(Message { value: total.value, ..hand.message(committee, seats, total.point, Form::Merge) })
}
