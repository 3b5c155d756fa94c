//! A merger's cells: for each subtree and value, the running sum of the originals that it has gathered.
//!
//! A cell holds nothing that came in another's sum, so its maker can always cut it back into originals.

use std::sync::Arc;
use std::time::Duration;

use types::NodeId;

use super::io::Io;
use super::ledger::Ledger;
use super::outbox::Turn;
use super::times::{SLACK, Times};
use crate::wire::Delivery;
use crate::{Form, Known, Message, Point, Row, Time};

#[derive(Debug)]
struct Cell<P> {
    row: Row,
    sum: Known<P>,
    /// The originals that no wave has taken yet. There is always a first.
    fresh: Vec<Arc<Message>>,
    first: Arc<Message>,
}

/// One duty's cells.
#[derive(Debug)]
pub(super) struct Cells<P> {
    cells: Vec<Cell<P>>,
    /// Originals that go to the column as they are, seals and all.
    relayed: Vec<(Row, Arc<Message>)>,
}

impl<P: Point> Cells<P> {
    pub(super) fn new() -> Self {
        Cells { cells: Vec::new(), relayed: Vec::new() }
    }

    /// Adds the votes that an original brought.
    pub(super) fn add(&mut self, row: Row, original: &Arc<Message>, votes: &Known<P>) {
        let is_it = |cell: &Cell<P>| cell.row == row && cell.first.value == original.value;
        let index = self.cells.iter().position(is_it).unwrap_or_else(|| {
            self.cells.push(Cell { row, sum: Known::nothing(), fresh: Vec::new(), first: original.clone() });
            self.cells.len() - 1
        });
        let cell = &mut self.cells[index];
        if !votes.seats.is_empty() && votes.seats.is_disjoint(&cell.sum.seats) {
            cell.sum.add(&votes.seats, &votes.point);
            cell.fresh.push(original.clone());
        }
    }

    pub(super) fn relay(&mut self, row: Row, original: &Arc<Message>) {
        self.relayed.push((row, original.clone()));
    }

    /// How many of a subtree's votes have been gathered.
    pub(super) fn gathered(&self, row: Row) -> usize {
        self.cells.iter().filter(|cell| cell.row == row).map(|cell| cell.sum.seats.len()).sum()
    }

    pub(super) fn have_grown(&self, among: impl Fn(Row) -> bool) -> bool {
        self.cells.iter().any(|cell| among(cell.row) && !cell.fresh.is_empty())
            || self.relayed.iter().any(|(row, _)| among(*row))
    }

    /// Sends the column each cell that has grown, among those of the rows that are `due`.
    pub(super) fn send(
        &mut self,
        due: impl Fn(Row) -> bool,
        to: &[NodeId],
        ledger: &mut Ledger,
        io: &mut Io<P>,
    ) {
        for (_, original) in self.relayed.extract_if(.., |(row, _)| due(*row)) {
            ledger.push(&original, to, (Delivery::Wave, Turn::Wave), io);
        }
        for cell in self.cells.iter_mut().filter(|cell| due(cell.row) && !cell.fresh.is_empty()) {
            let (seats, signature) = (cell.sum.seats.clone(), cell.sum.point.to_bytes());
            let sum = Arc::new(Message { seats, signature, form: Form::Merge, ..(*cell.first).clone() });
            let (fresh, how) = (std::mem::take(&mut cell.fresh), (Delivery::Wave, Turn::Wave));
            // A cell that grew only by originals which we forwarded ourselves is no new forward. They go again instead.
            if cell.sum.point.is_identity() || !ledger.push(&sum, to, how, io) {
                for original in &fresh {
                    ledger.push(original, to, how, io);
                }
            }
        }
    }
}

/// When a merger's cells leave: at one-third slot, and then a wave apart. Sooner only if its sources have gone quiet.
#[derive(Debug, Default)]
pub(super) struct CellClock {
    /// When the first and the last original came, and at how many moments they did.
    arrivals: Option<(Time, Time, u32)>,
    sent_at: Option<Time>,
}

impl CellClock {
    /// A pause of this many mean gaps comes by chance once in 400 arrivals.
    const GAPS: u32 = 6;

    pub(super) fn arrived(&mut self, now: Time) {
        let (first, last, count) = self.arrivals.unwrap_or((now, now, 0));
        self.arrivals = Some((first, now, count + u32::from(now.since(last) > Duration::from_millis(1))));
    }

    /// When the sources will have been quiet for so long that no more are expected.
    pub(super) fn quiet_at(&self) -> Option<Time> {
        let (first, last, gaps) = self.arrivals?;
        Some(last + (last.since(first) * Self::GAPS / gaps.max(1)).max(SLACK / 3))
    }

    pub(super) fn has_sent(&self) -> bool {
        self.sent_at.is_some()
    }

    /// When cells that have grown may leave. `has_most` says that our row has mostly voted.
    pub(super) fn due(&self, has_most: bool, times: &Times) -> Time {
        let rested = self.sent_at.map_or(Time(0), |at| at + times.wave(at));
        match self.sent_at.filter(|at| *at >= times.third) {
            Some(_) => rested,
            None => {
                self.quiet_at().filter(|_| has_most).map_or(times.third, |at| at.max(rested).min(times.third))
            }
        }
    }

    pub(super) fn sent(&mut self, now: Time) {
        self.sent_at = Some(now);
    }
}
