//! One slot's committees, with their members in seat order.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use types::{Deadlines, NodeId, Seat, Seats, Slot, ValidatorIndex};

use crate::{CommitteeIndex, Row, Time, Topology};

/// Every validator's home row. Changes only with the registry or the roster.
#[derive(Clone, Debug)]
pub struct Homes {
    topology: Arc<Topology>,
    rows: Arc<[Row]>,
    operators: Arc<Vec<Option<NodeId>>>,
    are_operators: bool,
    /// Each validator's place when all are sorted by home, operator and index.
    order: Arc<[u32]>,
}

impl Homes {
    /// Takes each validator's operator, as far as the registry records one. Those without are spread over
    /// the rows in ranges of indices.
    pub fn new(topology: Arc<Topology>, operators: Vec<Option<NodeId>>) -> Self {
        let row_by_share: Vec<Row> =
            topology.rows().iter().zip(0..).flat_map(|(members, row)| vec![row; members.len()]).collect();
        let by_index = |index: usize| row_by_share.get(index * row_by_share.len() / operators.len()).copied();
        let home = |(index, operator): (usize, &Option<NodeId>)| {
            operator.and_then(|node| topology.row_of(node)).or_else(|| by_index(index)).unwrap_or(0)
        };
        let rows: Arc<[Row]> = operators.iter().enumerate().map(home).collect();
        let mut sorted: Vec<usize> = (0..rows.len()).collect();
        sorted.sort_by_key(|index| (rows[*index], operators[*index]));
        let mut order = vec![0; rows.len()];
        sorted.into_iter().zip(0..).for_each(|(index, place)| order[index] = place);
        let are_operators = 2 * operators.iter().flatten().count() > operators.len();
        Homes { topology, rows, operators: operators.into(), are_operators, order: order.into() }
    }

    /// The same homes, in the grid [after a draw](Topology::after).
    #[must_use]
    pub fn after(&self, draw: impl Fn(Row, &mut [NodeId], usize)) -> Self {
        Homes { topology: Arc::new(self.topology.after(draw)), ..self.clone() }
    }

    /// The grid that these homes belong to.
    pub fn topology(&self) -> &Arc<Topology> {
        &self.topology
    }

    /// Whether the registry names the operators, so that most sources are in their votes' home row.
    pub fn are_operators(&self) -> bool {
        self.are_operators
    }

    /// A validator's home; none if there is no such validator.
    pub fn home(&self, validator: ValidatorIndex) -> Option<Row> {
        self.rows.get(validator.index()).copied()
    }

    /// The node that the registry names as a validator's operator.
    pub fn operator(&self, validator: ValidatorIndex) -> Option<NodeId> {
        *self.operators.get(validator.index())?
    }
}

/// One committee in one slot.
#[derive(Debug)]
pub struct Committee {
    homes: Arc<Homes>,
    validators: Vec<ValidatorIndex>,
    positions: Vec<u16>,
    seats_by_position: Vec<Seat>,
    /// The first seat of each row's subtree, and then the committee's size.
    subtree_starts: Vec<Seat>,
}

/// Sorts keys by their places, which are below `places` and lie above their lowest 16 bits.
fn sort_by_place(keys: &mut Vec<u64>, places: usize) {
    const DIGIT: usize = 10;
    if keys.len() < 1 << DIGIT {
        return keys.sort_unstable();
    }
    // A radix sort: two passes for up to a million validators.
    let mut sorted = vec![0; keys.len()];
    for shift in (0..=places.ilog2()).step_by(DIGIT) {
        let digit = |key: u64| (key >> (16 + shift)) as usize % (1 << DIGIT);
        let mut starts = [0_u32; 1 << DIGIT];
        keys.iter().for_each(|key| starts[digit(*key)] += 1);
        starts.iter_mut().fold(0, |before, count| before + std::mem::replace(count, before));
        for &key in keys.iter() {
            sorted[starts[digit(key)] as usize] = key;
            starts[digit(key)] += 1;
        }
        std::mem::swap(keys, &mut sorted);
    }
}

impl Committee {
    fn new(members: &[ValidatorIndex], homes: &Arc<Homes>) -> Self {
        assert!(members.len() < usize::from(u16::MAX), "a committee is far over any chain's limit");
        let key = |(member, position): (&ValidatorIndex, u64)| {
            u64::from(homes.order[member.index()]) << 16 | position
        };
        let mut keys: Vec<u64> = members.iter().zip(0..).map(key).collect();
        sort_by_place(&mut keys, homes.order.len());
        let positions: Vec<u16> = keys.iter().map(|key| *key as u16).collect();
        let validators: Vec<_> = positions.iter().map(|position| members[usize::from(*position)]).collect();
        let mut seats_by_position = vec![Seat(0); members.len()];
        positions.iter().zip(0..).for_each(|(at, seat)| seats_by_position[usize::from(*at)] = Seat(seat));
        let start =
            |row| Seat::from_index(validators.partition_point(|v| usize::from(homes.rows[v.index()]) < row));
        let subtree_starts = (0..=homes.topology.rows().len()).map(start).collect();
        Committee { homes: homes.clone(), validators, positions, seats_by_position, subtree_starts }
    }

    /// All that its signatures depend on: its size, and each seat's validator and position.
    fn words(&self) -> impl Iterator<Item = u64> {
        let seats = self.validators.iter().zip(&self.positions);
        let word = |(validator, position): (&ValidatorIndex, &u16)| {
            u64::from(*validator) << 16 | u64::from(*position)
        };
        std::iter::once(self.size() as u64).chain(seats.map(word))
    }

    /// How many members it has.
    pub fn size(&self) -> usize {
        self.validators.len()
    }

    /// Every seat.
    pub fn all(&self) -> Seats {
        Seats::from(Seat(0)..Seat::from_index(self.size()))
    }

    /// The members, indexed by seat.
    pub fn validators(&self) -> &[ValidatorIndex] {
        &self.validators
    }

    /// The member in a seat.
    pub fn validator(&self, seat: Seat) -> ValidatorIndex {
        self.validators[seat.index()]
    }

    /// A validator's seat, if it is a member.
    pub fn seat_of(&self, validator: ValidatorIndex) -> Option<Seat> {
        let place = self.homes.order.get(validator.index())?;
        let found = self.validators.binary_search_by_key(place, |member| self.homes.order[member.index()]);
        found.ok().map(Seat::from_index)
    }

    /// A seat's position in the chain's own order, which is its bit in `aggregation_bits`.
    pub fn position(&self, seat: Seat) -> usize {
        usize::from(self.positions[seat.index()])
    }

    /// The seat at a position in the chain's own order.
    pub fn seat_at(&self, position: usize) -> Option<Seat> {
        self.seats_by_position.get(position).copied()
    }

    /// The seats whose home is `row`.
    pub fn subtree(&self, row: Row) -> Range<Seat> {
        self.subtree_starts[usize::from(row)]..self.subtree_starts[usize::from(row) + 1]
    }

    /// A seat's home.
    pub fn home(&self, seat: Seat) -> Row {
        (self.subtree_starts.partition_point(|start| *start <= seat) - 1) as Row
    }

    /// The one home that all these seats share, if there is one.
    pub fn common_home(&self, seats: &Seats) -> Option<Row> {
        let home = self.home(seats.first().filter(|first| first.index() < self.size())?);
        (seats.end() <= self.subtree(home).end).then_some(home)
    }

    /// The node that the registry names as a seat's operator.
    pub fn operator(&self, seat: Seat) -> Option<NodeId> {
        self.homes.operator(self.validator(seat))
    }
}

/// All that the protocol needs to know of one slot. Made ahead of the slot, and never changed.
#[derive(Debug)]
pub struct SlotView {
    /// The slot's number.
    pub slot: Slot,
    /// When it starts.
    pub start: Time,
    /// How long it lasts.
    pub length: Duration,
    /// Where [`Self::third`] and [`Self::two_thirds`] lie.
    pub deadlines: Deadlines,
    /// The validators' homes, and through them the grid.
    pub homes: Arc<Homes>,
    /// Its committees, by index.
    pub committees: Vec<Committee>,
    /// A hash of who has which seat. Nodes on two sides of a reorg mean different validators by the same seats.
    pub seating: u32,
}

/// One step of the protocol's short hashes, which only tell honest nodes' states apart.
pub(crate) fn mix(state: u64, word: u64) -> u64 {
    const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    let once = (state ^ word).wrapping_mul(MULTIPLIER);
    (once ^ once >> 32).wrapping_mul(MULTIPLIER)
}

impl SlotView {
    /// Seats the members of each committee, which are given in the chain's own order.
    pub fn new<C: AsRef<[ValidatorIndex]>>(
        slot: Slot,
        start: Time,
        length: Duration,
        homes: Arc<Homes>,
        committees: impl IntoIterator<Item = C>,
    ) -> Self {
        let committees: Vec<_> = committees.into_iter().map(|c| Committee::new(c.as_ref(), &homes)).collect();
        let seating = (committees.iter().flat_map(Committee::words).fold(0, mix) >> 32) as u32;
        SlotView { slot, start, length, deadlines: Deadlines::THIRDS, homes, committees, seating }
    }

    /// The same slot on a chain that may have moved the deadlines.
    pub fn with_deadlines(self, deadlines: Deadlines) -> Self {
        SlotView { deadlines, ..self }
    }

    /// The grid in this slot.
    pub fn topology(&self) -> &Topology {
        &self.homes.topology
    }

    /// One committee, if the slot has it.
    pub fn committee(&self, index: CommitteeIndex) -> Option<&Committee> {
        self.committees.get(usize::from(index))
    }

    /// The nodes that these validators' votes go to first, each in its committee.
    pub fn mergers_of(&self, duties: impl Iterator<Item = (ValidatorIndex, u32)>) -> BTreeSet<NodeId> {
        let homes =
            duties.filter_map(|(validator, committee)| Some((self.homes.home(validator)?, committee)));
        homes
            .flat_map(|(home, committee)| self.topology().mergers(home, committee as CommitteeIndex))
            .collect()
    }

    /// The moment at which this share of the slot has passed.
    pub fn at(&self, share: f64) -> Time {
        self.start + self.length.mul_f64(share)
    }

    /// One-third slot, or where the chain has moved it: votes that have arrived by now are owed to everyone.
    pub fn third(&self) -> Time {
        self.start + self.deadlines.votes(self.length)
    }

    /// Two-thirds slot, or where the chain has moved it: every node must hold the owed votes by now.
    pub fn two_thirds(&self) -> Time {
        self.start + self.deadlines.aggregates(self.length)
    }

    /// The first moment that is no longer in the slot.
    pub fn end(&self) -> Time {
        self.start + self.length
    }
}
