//! When a node first held two thirds of the stake, in a run whose validators differ in stake.

use super::intake::Intake;
use crate::duties::Duties;
use crate::record::{Micros, Runs};

/// It counts what came from `born` on, for any value, and each validator once.
pub(super) fn reached_at(duties: &Duties, intakes: &[Intake<'_>], born: Micros) -> Option<Micros> {
    let stake_of = |validator: &u32| {
        let tier = duties.chain.stake.iter().find(|(validators, _)| validators.contains(*validator));
        u128::from(tier.map_or(1, |(_, stake)| *stake))
    };
    let total: u128 = duties.committees.iter().flat_map(|it| it.validators()).map(stake_of).sum();
    let growth =
        intakes.iter().enumerate().flat_map(|(index, it)| it.growth.iter().map(move |it| (index, it)));
    let mut growth = Vec::from_iter(growth.filter(|(_, growth)| growth.at >= born));
    growth.sort_by_key(|(_, growth)| growth.at);
    let (mut seen, mut held) = (vec![Runs::default(); intakes.len()], 0);
    growth.into_iter().find_map(|(index, growth)| {
        let (unseen, validators) = (growth.seats.minus(&seen[index]), duties.committees[index].validators());
        held += unseen.iter().map_while(|seat| validators.get(seat as usize)).map(stake_of).sum::<u128>();
        seen[index].add(&unseen);
        (total > 0 && 3 * held >= 2 * total).then_some(growth.at)
    })
}
