//! The sum of any seats' keys, by its [`Recipe`] and from sums that are made ahead of the slot.
//!
//! Every such sum comes from the registry's own keys, so a recipe changes only how long a sum takes.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bls::{KeySum, PublicKey};
use chain::Registry;
use protocol::{Committee, CommitteeIndex, Row, SlotView};
use types::{Seat, Seats, ValidatorIndex};

use super::recipe::{Block, Layout, Recipe};

/// Their keys are about a megabyte.
const BLOCKS_AT_ONCE: usize = 64;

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

    /// Makes the sums of all committees that have none yet.
    pub(super) fn prepare(&self, view: &SlotView) {
        let all = (0..).map_while(|index| self.committee(view, index));
        let open = Vec::from_iter(all.filter(|keys| keys.sums.get().is_none()));
        for (keys, sums) in open.iter().zip(Sums::of_each(&open)) {
            // A check never waits for this thread: one that needed the sums sooner has made the same.
            let _ = keys.sums.set(sums);
        }
    }
}

impl Sums {
    /// Goes row by row. One committee has a key in nearly every page of the table, and finding a page costs more than
    /// adding its key. A row's keys and operators fill a few hundred pages, which all committees share.
    fn of_each(committees: &[CommitteeKeys<'_>]) -> Vec<Self> {
        let empty =
            |_| Self { layout: Layout::default(), bundles: Vec::new(), totals: vec![KeySum::default()] };
        let mut all = Vec::from_iter(committees.iter().map(empty));
        let rows = committees.first().map_or(0, |keys| keys.rows as Row);
        for row in 0..rows {
            all.iter_mut().zip(committees).for_each(|(sums, keys)| sums.layout.add_row(keys.members, row));
            let fewest = if row + 1 < rows { BLOCKS_AT_ONCE } else { 1 };
            while all.iter().map(|sums| sums.blocks_left().len()).sum::<usize>() >= fewest {
                Self::add_blocks(&mut all, committees);
            }
        }
        all
    }

    fn blocks_left(&self) -> &[Block] {
        &self.layout.blocks()[self.totals.len() - 1..]
    }

    /// Sums the next few blocks of each committee. Blocks are made of bundles, so each key is added only once.
    fn add_blocks(all: &mut [Self], committees: &[CommitteeKeys<'_>]) {
        let (mut blocks, each) = (Vec::new(), BLOCKS_AT_ONCE.div_ceil(all.len()));
        for (at, sums) in all.iter().enumerate() {
            let runs = |block: &Block| &sums.layout.bundles()[block.bundles.clone()];
            blocks.extend(sums.blocks_left().iter().take(each).map(|it| (at, it.seats.clone(), runs(it))));
        }
        let runs = blocks.iter().flat_map(|(at, _, runs)| runs.iter().map(|run| (*at, run)));
        let bundles = PublicKey::sum_each(runs.map(|(at, run)| committees[at].keys(run.clone())));
        let mut next = bundles.iter();
        let block_sums = KeySum::of_each(blocks.iter().map(|(at, seats, runs)| {
            let (mut parts, mut start) = (Vec::with_capacity(Seat::range(seats.clone()).len()), seats.start);
            for (run, bundle) in runs.iter().zip(&mut next) {
                parts.extend(committees[*at].keys(start..run.start).chain(bundle));
                start = run.end;
            }
            parts.extend(committees[*at].keys(start..seats.end));
            parts
        }));
        let owners = Vec::from_iter(blocks.iter().map(|(at, _, runs)| (*at, runs.len())));
        let mut bundles = bundles.iter();
        for ((at, count), sum) in owners.into_iter().zip(block_sums) {
            let Self { bundles: own, totals, .. } = &mut all[at];
            own.extend(bundles.by_ref().take(count));
            totals.push(sum.plus(&totals[totals.len() - 1]));
        }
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

    fn keys(&self, run: Range<Seat>) -> impl Iterator<Item = &'a PublicKey> {
        self.members.validators()[run.start.index()..run.end.index()].iter().map(|it| self.key_of(*it))
    }

    /// The sums, made now if they are not yet.
    pub(super) fn prepare(&self) -> &'a Sums {
        self.sums.get_or_init(|| Sums::of_each(std::slice::from_ref(self)).remove(0))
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
