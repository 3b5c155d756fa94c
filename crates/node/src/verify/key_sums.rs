//! The sum of any seats' keys, in few additions.
//!
//! A committee is cut into blocks, at least at each subtree, and the running totals of the blocks are made ahead
//! of the slot. A sum then takes each block that it mostly covers from those totals and subtracts the absent keys,
//! and adds the present keys of the other blocks. So a cell or a root costs one addition for each absent member.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bls::{KeySum, PublicKey};
use chain::Registry;
use protocol::{Committee, CommitteeIndex, Row, SlotView};
use types::{Seat, Seats};

/// Subtrees above this size are cut further, which bounds what the edges of a long run cost.
const LONGEST_BLOCK: usize = 256;

/// Adding two totals costs about this many bulk additions of keys.
const TOTAL_COST: usize = 3;

/// The prepared sums of one slot.
pub(super) struct SlotKeys {
    registry: Arc<Registry>,
    committees: Vec<Blocks>,
}

struct Blocks {
    /// Block `i` is the seats `cuts[i]..cuts[i + 1]`.
    cuts: Vec<Seat>,
    /// The sum of all keys before each cut.
    totals: OnceLock<Vec<KeySum>>,
}

impl SlotKeys {
    pub(super) fn new(registry: Arc<Registry>, view: &SlotView) -> Self {
        let rows = view.topology().rows().len() as Row;
        let blocks = |committee: &Committee| {
            let starts = (0..rows).flat_map(|row| Seat::range(committee.subtree(row)).step_by(LONGEST_BLOCK));
            Blocks {
                cuts: starts.chain([Seat::from_index(committee.size())]).collect(),
                totals: OnceLock::new(),
            }
        };
        Self { registry, committees: view.committees.iter().map(blocks).collect() }
    }

    pub(super) fn committee<'a>(
        &'a self,
        view: &'a SlotView,
        index: CommitteeIndex,
    ) -> Option<CommitteeKeys<'a>> {
        let blocks = self.committees.get(usize::from(index))?;
        Some(CommitteeKeys { registry: &self.registry, members: view.committee(index)?, blocks })
    }
}

/// How to make one sum.
#[derive(Default)]
pub(super) struct Recipe {
    /// Runs of whole blocks.
    blocks: Vec<Range<usize>>,
    plus: Seats,
    minus: Seats,
}

impl Recipe {
    /// In additions of one key.
    pub(super) fn cost(&self) -> usize {
        2 * TOTAL_COST * self.blocks.len() + self.plus.len() + self.minus.len()
    }
}

/// One committee's keys.
pub(super) struct CommitteeKeys<'a> {
    registry: &'a Registry,
    members: &'a Committee,
    blocks: &'a Blocks,
}

impl<'a> CommitteeKeys<'a> {
    pub(super) fn members(&self) -> &Committee {
        self.members
    }

    /// Whether these are one or more seats of this committee.
    pub(super) fn has(&self, seats: &Seats) -> bool {
        !seats.is_empty() && seats.end().index() <= self.members.size()
    }

    pub(super) fn key(&self, seat: Seat) -> &'a PublicKey {
        self.registry.key(self.members.validator(seat)).expect("committees are drawn from this registry")
    }

    /// The running totals, made now if they are not yet.
    pub(super) fn prepare(&self) -> &[KeySum] {
        self.blocks.totals.get_or_init(|| {
            let blocks =
                self.blocks.cuts.windows(2).map(|cut| Seat::range(cut[0]..cut[1]).map(|seat| self.key(seat)));
            let mut totals = vec![KeySum::default()];
            for sum in KeySum::of_each(blocks) {
                totals.push(sum.plus(&totals[totals.len() - 1]));
            }
            totals
        })
    }

    pub(super) fn recipe(&self, seats: &Seats) -> Recipe {
        // Unprepared, a sum of most of the committee costs what preparing does, and the next would again.
        let use_totals = self.blocks.totals.get().is_some() || 2 * seats.len() > self.members.size();
        if !use_totals || seats.len() <= 2 * TOTAL_COST {
            return Recipe { plus: seats.clone(), ..Recipe::default() };
        }
        let cuts = &self.blocks.cuts;
        let mut present = vec![0; cuts.len()];
        let mut block = 0;
        for mut run in seats.runs() {
            while !run.is_empty() {
                if run.start >= cuts[block + 1] {
                    block += 1;
                    continue;
                }
                let end = run.end.min(cuts[block + 1]);
                present[block] += Seat::range(run.start..end).len();
                run.start = end;
            }
        }
        let (mut blocks, mut covered) = (Vec::<Range<usize>>::new(), Seats::new());
        for (block, cut) in cuts.windows(2).enumerate() {
            if 2 * present[block] > Seat::range(cut[0]..cut[1]).len() {
                covered.push_run(cut[0]..cut[1]);
                match blocks.last_mut() {
                    Some(run) if run.end == block => run.end += 1,
                    _ => blocks.push(block..block + 1),
                }
            }
        }
        Recipe { blocks, plus: seats.difference(&covered), minus: covered.difference(seats) }
    }

    pub(super) fn summands(&self, recipe: &Recipe) -> Summands<'a> {
        let keys = |seats: &Seats| seats.iter().map(|seat| self.key(seat)).collect();
        let blocks = recipe.blocks.iter().fold(KeySum::default(), |sum, run| {
            let totals = self.prepare();
            sum.plus(&totals[run.end]).minus(&totals[run.start])
        });
        Summands { ready: blocks, plus: keys(&recipe.plus), minus: keys(&recipe.minus) }
    }
}

/// A sum whose single keys are yet to be added, which costs less for a whole job at once.
pub(super) struct Summands<'a> {
    ready: KeySum,
    plus: Vec<&'a PublicKey>,
    minus: Vec<&'a PublicKey>,
}

impl From<&PublicKey> for Summands<'_> {
    fn from(key: &PublicKey) -> Self {
        Self { ready: key.into(), plus: Vec::new(), minus: Vec::new() }
    }
}

impl Summands<'_> {
    pub(super) fn sum_each(all: &[&Self]) -> Vec<KeySum> {
        let sums =
            KeySum::of_each(all.iter().flat_map(|it| [&it.plus, &it.minus]).map(|keys| keys.iter().copied()));
        all.iter()
            .zip(sums.as_chunks().0)
            .map(|(it, [plus, minus])| it.ready.plus(plus).minus(minus))
            .collect()
    }
}
