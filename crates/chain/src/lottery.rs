//! The draw of an epoch's mergers, by stake.
//!
//! It reads only the epoch's committees, stakes and roster. So nodes that agree on those agree on the draw, even on two
//! forks that have different seeds or blocks.

use sha2::{Digest, Sha256};
use types::NodeId;

use crate::{Committees, Validators};

/// The seed is a hash of so many of the epoch's first committee members. They hold more entropy than it can.
const SEED_MEMBERS: usize = 256;

/// One epoch's seed, and the stake behind each node.
#[derive(Debug)]
pub struct Lottery {
    seed: [u8; 32],
    stakes: Vec<u128>,
}

impl Lottery {
    /// A node has its `stated` stake, given in order of id, and that of the active validators that name it as operator.
    pub fn new(committees: &Committees, validators: &Validators, stated: impl Iterator<Item = u64>) -> Self {
        let mut stakes = Vec::from_iter(stated.map(u128::from));
        for &member in committees.members() {
            if let Some(stake) = validators.operator(member).and_then(|node| stakes.get_mut(node.index())) {
                *stake += u128::from(validators.stakes().of(member));
            }
        }
        let mut seed = Sha256::new().chain_update(committees.epoch().to_le_bytes());
        committees.members().iter().take(SEED_MEMBERS).for_each(|it| seed.update(it.0.to_le_bytes()));
        Self { seed: seed.finalize().into(), stakes }
    }

    /// Moves the winners of a row's `places` to the front of its `candidates`. A node wins one at most, and one with no
    /// stake wins only when no other is left.
    pub fn draw(&self, row: u16, candidates: &mut [NodeId], places: usize) {
        let stake = |node: &NodeId| self.stakes.get(node.index()).copied().unwrap_or(0);
        for place in 0..places.min(candidates.len()) {
            let (left, [ticket, turn]) = (&candidates[place..], self.numbers(row, place));
            let winner = match left.iter().map(stake).sum::<u128>() {
                0 => (ticket % left.len() as u128) as usize,
                total => {
                    let ends = left.iter().scan(0, |end, node| {
                        *end += stake(node);
                        Some(*end)
                    });
                    ends.take_while(|end| *end <= ticket % total).count()
                }
            };
            candidates.swap(place, place + winner);
            // Else the largest would always merge the first committees, and the smallest the last.
            candidates.swap(place, (turn % (place as u128 + 1)) as usize);
        }
    }

    fn numbers(&self, row: u16, place: usize) -> [u128; 2] {
        let hash = Sha256::new().chain_update(self.seed).chain_update(row.to_le_bytes());
        let hash: [u8; 32] = hash.chain_update((place as u32).to_le_bytes()).finalize().into();
        bytemuck::cast::<_, [[u8; 16]; 2]>(hash).map(u128::from_le_bytes)
    }
}

#[cfg(test)]
mod tests {
    use types::{Epoch, Spec, ValidatorIndex};

    use super::*;
    use crate::DevChain;

    const EPOCHS: u64 = 4000;

    fn order(epoch: Epoch, validators: &Validators, stated: &[u64], places: usize) -> Vec<NodeId> {
        let seed = DevChain::default().shuffling_seed(epoch);
        let committees = Committees::draw(&Spec::larchmont(), epoch, &seed, validators);
        let mut nodes = Vec::from_iter(NodeId::all(stated.len() as u32));
        Lottery::new(&committees, validators, stated.iter().copied()).draw(3, &mut nodes, places);
        nodes
    }

    /// In how many tenths of the epochs each node has this one of the places.
    fn tenths(validators: &Validators, stated: &[u64], place: usize, places: usize) -> Vec<u64> {
        let mut wins = vec![0; stated.len()];
        (0..EPOCHS).for_each(|epoch| wins[order(epoch, validators, stated, places)[place].index()] += 10);
        wins.into_iter().map(|wins| (wins + EPOCHS / 2) / EPOCHS).collect()
    }

    #[test]
    fn a_node_s_chance_is_its_share_of_the_stated_stake_and_that_of_active_validators() {
        let mut validators = Validators::new([0, 1, 1, 3].map(|node| Some(NodeId(node))));
        validators.set_stake(ValidatorIndex(1), 2);
        validators.set_stake(ValidatorIndex(3), 1000);
        validators.set_exit(ValidatorIndex(3), 0);
        assert_eq!(tenths(&validators, &[0, 1, 5, 0], 0, 1), [1, 4, 5, 0]);
    }

    #[test]
    fn the_largest_has_one_place_which_may_be_any_and_those_without_stake_share_the_rest() {
        for place in 0..2 {
            let shares = tenths(&Validators::new([None; 8]), &[0, 0, u64::MAX, 0, 0, 0], place, 2);
            assert_eq!(shares, [1, 1, 5, 1, 1, 1]);
        }
    }

    /// The attacker copies the smallest honest nodes. No draw that gives a node one place can tell them apart.
    #[test]
    #[should_panic(expected = "a fifth of the stake has won")]
    fn known_issue_626_a_fifth_of_uneven_stake_wins_a_fifth_of_the_places() {
        let honest = Vec::from_iter((1..=200).map(|rank| (1e9 / f64::from(rank).powf(1.1)) as u64));
        let mut left = honest.iter().sum::<u64>() / 4;
        let copies =
            honest.iter().rev().take_while(|it| left.checked_sub(**it).map(|rest| left = rest).is_some());
        let stakes = Vec::from_iter(honest.iter().chain(copies).copied());
        let places = (0..100)
            .flat_map(|epoch| order(epoch, &Validators::new([None; 8]), &stakes, 64).into_iter().take(64));
        let percent = places.filter(|node| node.index() >= honest.len()).count() / 64;
        assert!(percent <= 22, "a fifth of the stake has won {percent}% of the places");
    }

    #[test]
    fn every_candidate_stays_in_its_row() {
        for places in [0, 3, 5, 9] {
            let mut nodes = order(7, &Validators::new([None; 8]), &[4, 0, 9, 1, 0], places);
            nodes.sort_unstable();
            assert_eq!(nodes, Vec::from_iter(NodeId::all(5)));
        }
    }
}
