//! The one excuse that takes algebra: a vote that exists only in a sum which partly overlaps another.
//!
//! Signatures add and subtract, so a group of nodes can make any linear combination of the sums that its
//! members had. A node can count a further vote exactly if some combination holds that vote, holds every vote
//! once or not at all, and holds none that the node has counted. Where the search would be too long, the vote
//! is taken to be separable, and stays owed.

use std::cell::RefCell;
use std::collections::BTreeMap;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::record::Runs;

const PRIME: u64 = (1 << 31) - 1;
const MOST_TANGLED_SUMS: usize = 256;
const MOST_DIMENSIONS: usize = 12;

/// The sums that a group had which still overlap another, once each is less every other that it contains.
#[derive(Default)]
pub(super) struct Sums {
    count: usize,
    /// Their votes, in classes that no sum tells apart, each with the numbers of the sums that hold it.
    classes: Vec<(Vec<usize>, Runs)>,
    /// What [`Self::out_of_reach`] has found.
    found: RefCell<FxHashMap<Vec<bool>, Runs>>,
}

impl Sums {
    pub(super) fn new(sums: impl Iterator<Item = Runs>) -> Self {
        let mut waiting: Vec<Runs> = sums.collect::<FxHashSet<_>>().into_iter().collect();
        waiting.sort_by_cached_key(|sum| std::cmp::Reverse(sum.len()));
        let mut reduced: Vec<Runs> = Vec::new();
        while let Some(mut sum) = waiting.pop() {
            for smaller in &reduced {
                if smaller.is_subset(&sum) {
                    sum = sum.minus(smaller);
                }
            }
            if !sum.is_empty() {
                waiting.extend(reduced.extract_if(.., |larger| sum.is_subset(larger)));
                reduced.push(sum);
            }
        }
        let overlaps = |sum: &Runs| reduced.iter().any(|other| other != sum && other.intersects(sum));
        let tangled: Vec<_> =
            reduced.iter().filter(|sum| overlaps(sum)).take(MOST_TANGLED_SUMS + 1).collect();
        if tangled.len() > MOST_TANGLED_SUMS {
            return Self::default();
        }
        Self { count: tangled.len(), classes: classes(&tangled), found: RefCell::default() }
    }

    /// The votes that no combination can bring to a node which has counted `held`.
    pub(super) fn stuck(&self, held: &Runs) -> Runs {
        // A combination holds all of a class or none, so one counted vote bars its whole class.
        let barred = self.classes.iter().map(|(_, votes)| votes.intersects(held)).collect();
        self.found
            .borrow_mut()
            .entry(barred)
            .or_insert_with_key(|barred| self.out_of_reach(barred))
            .minus(held)
    }

    /// The votes that are in no combination which avoids the `barred` classes.
    fn out_of_reach(&self, barred: &[bool]) -> Runs {
        let mut atoms: Vec<_> = barred.iter().zip(&self.classes).collect();
        atoms.sort_by_key(|(is_barred, _)| !**is_barred);
        let counted = barred.iter().filter(|is_barred| **is_barred).count();
        let mut rows = vec![vec![0; atoms.len()]; self.count];
        for (atom, (_, (sums, _))) in atoms.iter().enumerate() {
            sums.iter().for_each(|&sum| rows[sum][atom] = 1);
        }
        reduce(&mut rows);
        rows.retain(|row| row[..counted].iter().all(|&x| x == 0) && row.iter().any(|&x| x != 0));

        // Each row alone is non-zero in its pivot column, so a usable combination takes each once or not at all.
        let mut free = vec![false; atoms.len()];
        if rows.len() > MOST_DIMENSIONS {
            rows.iter().for_each(|row| free.iter_mut().zip(row).for_each(|(free, &x)| *free |= x != 0));
        } else {
            for choice in 1..1_u32 << rows.len() {
                let chosen = || rows.iter().enumerate().filter(move |(row, _)| choice >> row & 1 == 1);
                let sum = |atom: usize| chosen().map(|(_, row)| row[atom]).sum::<u64>() % PRIME;
                if (counted..atoms.len()).all(|atom| sum(atom) <= 1) {
                    (counted..atoms.len()).for_each(|atom| free[atom] |= sum(atom) == 1);
                }
            }
        }
        let stuck = atoms.iter().zip(free).filter(|(_, free)| !free);
        stuck.flat_map(|((_, (_, votes)), _)| votes.ranges()).collect()
    }
}

fn classes(sums: &[&Runs]) -> Vec<(Vec<usize>, Runs)> {
    let mut within: FxHashMap<u32, Vec<usize>> = FxHashMap::default();
    for (index, sum) in sums.iter().enumerate() {
        sum.iter().for_each(|vote| within.entry(vote).or_default().push(index));
    }
    let mut classes = BTreeMap::<_, Vec<u32>>::new();
    within.into_iter().for_each(|(vote, sums)| classes.entry(sums).or_default().push(vote));
    classes.into_iter().map(|(sums, votes)| (sums, Runs::from_iter(votes))).collect()
}

/// Brings a matrix into reduced row echelon form, modulo [`PRIME`].
fn reduce(rows: &mut [Vec<u64>]) {
    let mut done = 0;
    for column in 0..rows.first().map_or(0, Vec::len) {
        let Some(found) = (done..rows.len()).find(|&row| rows[row][column] != 0) else { continue };
        rows.swap(done, found);
        let scale = inverse(rows[done][column]);
        let pivot: Vec<u64> = rows[done].iter().map(|x| x * scale % PRIME).collect();
        for row in rows.iter_mut().filter(|row| row[column] != 0) {
            let factor = PRIME - row[column];
            row.iter_mut().zip(&pivot).for_each(|(x, p)| *x = (*x + factor * p) % PRIME);
        }
        rows[done] = pivot;
        done += 1;
    }
}

/// By Fermat's little theorem.
fn inverse(x: u64) -> u64 {
    (0..31)
        .rev()
        .fold(1, |power, bit| power * power % PRIME * if (PRIME - 2) >> bit & 1 == 1 { x } else { 1 } % PRIME)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stuck(sums: &[&[u32]], held: &[u32]) -> Vec<u32> {
        let set = |votes: &[u32]| votes.iter().copied().collect::<Runs>();
        Sums::new(sums.iter().map(|sum| set(sum))).stuck(&set(held)).iter().collect()
    }

    #[test]
    fn two_sums_that_cut_across_each_other_cannot_be_merged() {
        assert_eq!(stuck(&[&[1, 2], &[2, 3]], &[1, 2]), [3]);
        assert_eq!(stuck(&[&[1, 2], &[2, 3], &[2, 4]], &[1, 2]), [3, 4]);
    }

    #[test]
    fn any_piece_that_splits_either_frees_the_vote() {
        for piece in [1, 2, 3] {
            assert_eq!(stuck(&[&[1, 2], &[2, 3], &[piece]], &[1, 2]), [0; 0]);
        }
    }

    #[test]
    fn a_combination_of_three_sums_counts_too() {
        assert_eq!(stuck(&[&[1, 2], &[2, 3], &[1, 4]], &[1, 2]), [0; 0]);
        assert_eq!(stuck(&[&[1, 2], &[2, 3], &[1, 3]], &[1, 2]), [0; 0]);
    }

    #[test]
    fn each_node_of_a_group_is_judged_by_what_it_holds_itself() {
        let sums = Sums::new([1..4, 3..6].map(Runs::from).into_iter());
        for (held, stuck) in
            [(1..4, 4..6), (2..6, 1..2), (1..5, 5..6), (1..2, 2..3), (3..6, 1..3), (0..0, 0..0)]
        {
            assert_eq!(sums.stuck(&held.into()), stuck.into());
        }
    }

    #[test]
    fn a_tangle_too_large_to_search_excuses_nothing() {
        // Every sum holds vote 0 and one other, and the node lacks only the last.
        let stuck =
            |sums: u32| Sums::new((1..=sums).map(|it| Runs::from_iter([0, it]))).stuck(&(0..sums).into());
        assert_eq!(stuck(MOST_TANGLED_SUMS as u32), Runs::one(MOST_TANGLED_SUMS as u32));
        assert!(stuck(MOST_TANGLED_SUMS as u32 + 1).is_empty());
    }

    #[test]
    fn a_node_that_holds_neither_sum_can_take_either() {
        assert_eq!(stuck(&[&[1, 2], &[2, 3]], &[]), [0; 0]);
    }
}
