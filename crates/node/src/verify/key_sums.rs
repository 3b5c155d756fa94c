//! The sum of any seats' keys, by its [`Recipe`] and from sums that are made ahead of the slot.
//!
//! Every such sum comes from the registry's own keys, so a recipe changes only how long a sum takes.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bls::{KeySum, PublicKey};
use chain::Registry;
use protocol::{Committee, CommitteeIndex, SlotView};
use types::{Seat, Seats, ValidatorIndex};

use super::recipe::{Block, Layout, Recipe};

/// The prepared sums of one slot.
pub(super) struct SlotKeys {
    registry: Arc<Registry>,
    committees: Vec<OnceLock<Sums>>,
}

/// Those of one committee.
pub(super) struct Sums {
    layout: Layout,
    /// None where colluders' keys cancel.
    bundles: Vec<Option<PublicKey>>,
    /// The sum of all keys before each block, and then of the whole committee.
    totals: Vec<KeySum>,
}

impl SlotKeys {
    pub(super) fn new(registry: Arc<Registry>, view: &SlotView) -> Self {
        Self { registry, committees: view.committees.iter().map(|_| OnceLock::new()).collect() }
    }

    pub(super) fn committee<'a>(
        &'a self,
        view: &'a SlotView,
        index: CommitteeIndex,
    ) -> Option<CommitteeKeys<'a>> {
        let (sums, rows) = (self.committees.get(usize::from(index))?, view.topology().rows().len());
        Some(CommitteeKeys { registry: &self.registry, members: view.committee(index)?, rows, sums })
    }
}

/// One committee's keys.
pub(super) struct CommitteeKeys<'a> {
    registry: &'a Registry,
    members: &'a Committee,
    rows: usize,
    sums: &'a OnceLock<Sums>,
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
        self.key_of(self.members.validator(seat))
    }

    fn key_of(&self, member: ValidatorIndex) -> &'a PublicKey {
        self.registry.key(member).expect("committees are drawn from this registry")
    }

    /// The sums, made now if they are not yet. Blocks are made of bundles, so each key is still added only once.
    pub(super) fn prepare(&self) -> &'a Sums {
        self.sums.get_or_init(|| {
            let layout = Layout::new(self.members, self.rows);
            let all = Vec::from_iter(self.members.validators().iter().map(|member| self.key_of(*member)));
            let keys = |run: Range<Seat>| all[run.start.index()..run.end.index()].iter().copied();
            let bundles = PublicKey::sum_each(layout.bundles().iter().cloned().map(keys));
            let parts = |block: &Block| {
                let (mut parts, mut start) =
                    (Vec::with_capacity(keys(block.seats.clone()).len()), block.seats.start);
                for at in block.bundles.clone() {
                    parts.extend(keys(start..layout.bundles()[at].start).chain(&bundles[at]));
                    start = layout.bundles()[at].end;
                }
                parts.extend(keys(start..block.seats.end));
                parts
            };
            let mut totals = vec![KeySum::default()];
            for sum in KeySum::of_each(layout.blocks().iter().map(parts)) {
                totals.push(sum.plus(&totals[totals.len() - 1]));
            }
            Sums { layout, bundles, totals }
        })
    }

    pub(super) fn recipe(&self, seats: &Seats) -> Recipe {
        // Unprepared, a sum of most of the committee costs what preparing does, and the next would again.
        if self.sums.get().is_some() || 2 * seats.len() > self.members.size() {
            self.prepare().layout.recipe(seats)
        } else {
            Recipe::singly(seats)
        }
    }

    /// What is to be added up for these seats, by their recipe.
    pub(super) fn summands(&self, seats: &Seats, recipe: &Recipe) -> Summands<'a> {
        let side = |bundles: &[usize], singles: Seats| {
            let bundles = bundles.iter().flat_map(|at| &self.prepare().bundles[*at]);
            bundles.chain(singles.iter().map(|seat| self.key(seat))).collect()
        };
        let blocks = recipe.blocks.iter().fold(KeySum::default(), |sum, run| {
            let totals = &self.prepare().totals;
            sum.plus(&totals[run.end]).minus(&totals[run.start])
        });
        Summands {
            ready: blocks,
            plus: side(&recipe.plus, seats.difference(&recipe.covered)),
            minus: side(&recipe.minus, recipe.covered.difference(seats)),
        }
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
