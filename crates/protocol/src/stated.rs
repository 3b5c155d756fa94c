//! Which rows take the validators whose operators have stated a home.
//!
//! It reads only the grid and the statements, in their order, so all nodes find the same rows. No statement takes a row
//! past [`MOST_SHARES`] times its share of the validators, and earlier ones have the first claim to its room.

use types::{NodeId, ValidatorIndex};

use crate::mix::mix;
use crate::{Row, Topology};

/// A row's mergers check what comes from its validators, so this bounds the work that statements can heap on them.
const MOST_SHARES: usize = 2;

/// Validators that one operator has stated a home for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stated<'a> {
    /// The operator's node, if it is on the roster. Its row is then the home.
    pub node: Option<NodeId>,
    /// Otherwise the home is a row of this region.
    pub region: Option<&'a str>,
    /// Whether it withdraws earlier statements. The home then goes by index.
    pub is_withdrawal: bool,
    /// In ascending order. None is in another statement.
    pub validators: Vec<ValidatorIndex>,
}

impl Stated<'_> {
    /// Every row, the wanted one first and then the others of its region.
    fn choices(&self, topology: &Topology) -> Vec<Row> {
        let mut rows = Vec::from_iter(0..topology.rows().len() as Row);
        let own = self.node.and_then(|node| topology.row_of(node));
        let region = own.map_or(self.region, |row| topology.region(row));
        let first = self.validators.first().map_or(0, |it| it.0.into());
        // Regions that have too few nodes for a row share those that are of no region.
        rows.sort_by_cached_key(|row| {
            let its = topology.region(*row);
            (Some(*row) != own, its != region, its.is_some(), mix(mix(1, first), (*row).into()))
        });
        rows
    }
}

/// Moves the validators of each statement in `rows`, which has every validator's home by index.
pub(crate) fn place(topology: &Topology, rows: &mut [Row], statements: &[Stated]) {
    let nodes: usize = topology.rows().iter().map(Vec::len).sum();
    if statements.is_empty() || nodes == 0 {
        return;
    }
    let most = |members: &Vec<NodeId>| (MOST_SHARES * (rows.len() * members.len()).div_ceil(nodes)) as isize;
    let mut room = Vec::from_iter(topology.rows().iter().map(most));
    rows.iter().for_each(|row| room[usize::from(*row)] -= 1);
    for validator in statements.iter().flat_map(|it| &it.validators) {
        room[usize::from(rows[validator.index()])] += 1;
    }
    let mut has_taken_any = vec![false; room.len()];
    for statement in statements {
        let mut left = statement.validators.clone();
        // Those who return find their row as earlier statements have left it.
        left.retain(|validator| {
            let row = usize::from(rows[validator.index()]);
            let stays = statement.is_withdrawal && (room[row] > 0 || !has_taken_any[row]);
            room[row] -= isize::from(stays);
            !stays
        });
        let mut left = left.iter();
        for row in statement.choices(topology) {
            let room = &mut room[usize::from(row)];
            for validator in left.by_ref().take((*room).max(0) as usize) {
                rows[validator.index()] = row;
                *room -= 1;
                has_taken_any[usize::from(row)] = true;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::sync::Arc;

    use super::*;
    use crate::{Homes, Shape};

    /// Rows 0 and 1 are in Asia, and 2 to 5 in Europe. Each has a share of 100 validators.
    fn homes(operators: Vec<Option<NodeId>>, statements: &[Stated]) -> Homes {
        let nodes = NodeId::all(24).map(|node| (node, Some(if node.0 < 8 { "asia" } else { "eu" })));
        let topology = Topology::new(nodes, Shape { row_size: 4, mergers: 2 });
        Homes::with_stated(Arc::new(topology), operators, statements.to_vec())
    }

    fn stated(node: Option<u32>, region: &str, validators: Range<u32>) -> Stated<'_> {
        let validators = validators.map(ValidatorIndex).collect();
        Stated { node: node.map(NodeId), region: Some(region), is_withdrawal: false, validators }
    }

    fn counts(homes: &Homes, validators: Range<u32>) -> [usize; 6] {
        let mut counts = [0; 6];
        validators.for_each(|it| counts[usize::from(homes.home(ValidatorIndex(it)).unwrap())] += 1);
        counts
    }

    #[test]
    fn a_listed_operator_gets_its_row_a_guest_one_of_its_region_and_the_rest_go_by_index() {
        let homes =
            homes(vec![None; 600], &[stated(Some(1), "eu", 580..600), stated(None, "asia", 290..310)]);
        assert_eq!(counts(&homes, 580..600), [0, 20, 0, 0, 0, 0]);
        assert!([[20, 0, 0, 0, 0, 0], [0, 20, 0, 0, 0, 0]].contains(&counts(&homes, 290..310)));
        assert_eq!(counts(&homes, 0..290), [100, 100, 90, 0, 0, 0]);
        assert_eq!([0, 300, 590].map(|it| homes.operator(ValidatorIndex(it))), [None, None, Some(NodeId(1))]);
    }

    #[test]
    fn no_row_gets_over_twice_its_share_and_those_that_came_first_stay() {
        let mut statements = vec![stated(Some(0), "asia", 590..600)];
        statements.extend((200..590).map(|it| stated(Some(2), "asia", it..it + 1)));
        let homes = homes(vec![None; 600], &statements);
        assert_eq!(counts(&homes, 590..600), [10, 0, 0, 0, 0, 0]);
        assert_eq!(counts(&homes, 200..390), [90, 100, 0, 0, 0, 0]);
        assert_eq!(counts(&homes, 0..600).into_iter().max(), Some(200));
    }

    fn withdrawn(validators: Range<u32>) -> Stated<'static> {
        Stated { region: None, is_withdrawal: true, ..stated(None, "", validators) }
    }

    #[test]
    fn a_withdrawal_takes_no_room_from_an_earlier_statement() {
        let homes = homes(vec![None; 600], &[stated(Some(0), "asia", 420..600), withdrawn(0..100)]);
        assert_eq!(counts(&homes, 420..600), [180, 0, 0, 0, 0, 0]);
        assert_eq!((counts(&homes, 0..100)[0], homes.group(ValidatorIndex(99))), (20, 0));
    }

    /// Release `a1767648` passes over withdrawals here.
    #[test]
    fn a_withdrawal_that_moved_nobody_leaves_the_homes_of_the_previous_release() {
        let crowded = Vec::from_iter((0..600).map(|it| (it >= 300).then_some(NodeId(0))));
        for (operators, first) in [(vec![None; 600], 200..300), (crowded, 200..210)] {
            let [early, late] = [stated(Some(0), "asia", first), stated(Some(0), "asia", 100..200)];
            let with = homes(operators.clone(), &[early.clone(), withdrawn(0..100), late.clone()]);
            let without = homes(operators, &[early, late]);
            let place = |homes: &Homes, it| (homes.home(it), homes.group(it));
            assert!(ValidatorIndex::all(600).all(|it| place(&with, it) == place(&without, it)));
        }
    }

    #[test]
    fn validators_whose_operator_has_left_go_by_their_statement() {
        let homes = homes(vec![Some(NodeId(99)); 600], &[stated(Some(1), "eu", 580..600)]);
        assert_eq!(counts(&homes, 570..600), [0, 20, 0, 0, 0, 10]);
    }

    #[test]
    fn what_the_chain_records_or_lacks_cannot_be_stated() {
        let mut operators = vec![None; 600];
        operators[7] = Some(NodeId(8));
        let homes = homes(operators, &[stated(Some(1), "asia", 7..9), stated(None, "asia", 600..700)]);
        assert_eq!(counts(&homes, 7..9), [0, 1, 1, 0, 0, 0]);
        assert_eq!([7, 8].map(|it| homes.operator(ValidatorIndex(it))), [8, 1].map(|it| Some(NodeId(it))));
    }
}
