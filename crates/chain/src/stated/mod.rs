//! Homes that operators state for their validators. `docs/guides/homes.md` is the manual.
//!
//! A [`Statement`] travels in the roster's changes, with its signatures. It counts only if those hold, which each node
//! finds out for itself. What is then in force follows from the statements alone, and so is the same at every node.

mod checked;
mod statement;
#[cfg(test)]
pub(crate) mod tests;

use std::cmp::Reverse;
use std::collections::BTreeMap;

use roaring::RoaringBitmap;
use types::{Spec, ValidatorIndex};

pub use self::checked::Checked;
pub use self::statement::{Home, Statement, Unsigned};
use crate::Registry;

/// Any sequence number up to this is taken. As a time in milliseconds, it is in the year 10889.
const HIGHEST_FREE_SEQ: u64 = 1 << 48;
/// A higher one may be so far above that of a statement which it replaces. So nobody can take the last, and pin a home.
pub const LONGEST_STEP: u64 = 1 << 16;

/// Each validator goes by the statement with the highest sequence number that names it, and of equals by the first. So an
/// old one does nothing if it is published again. Gives the validators that go by each.
fn shares(statements: &[&Statement]) -> Vec<RoaringBitmap> {
    let mut latest_first = Vec::from_iter(statements.iter().enumerate());
    latest_first.sort_by_key(|(_, statement)| Reverse(statement.seq()));
    let (mut taken, mut shares) = (RoaringBitmap::new(), vec![RoaringBitmap::new(); statements.len()]);
    for (at, statement) in latest_first {
        shares[at] = statement.validators() - &taken;
        taken |= &shares[at];
    }
    shares
}

/// The homes that these true statements leave in force, in their order, and each one's validators.
pub fn in_force<'a>(statements: &[&'a Statement]) -> Vec<(&'a Home, Vec<ValidatorIndex>)> {
    latest(statements).into_iter().filter_map(|(home, validators)| Some((home?, validators))).collect()
}

/// The same with the withdrawals, which have no home.
pub fn latest<'a>(statements: &[&'a Statement]) -> Vec<(Option<&'a Home>, Vec<ValidatorIndex>)> {
    let with_any = statements.iter().zip(shares(statements)).filter(|(_, share)| !share.is_empty());
    with_any.map(|(it, share)| (it.home(), share.iter().map(ValidatorIndex).collect())).collect()
}

/// Refuses a sequence number that would leave too few for later statements.
///
/// It is for whoever publishes them. A node must judge a chain's epoch as every earlier release did, since nodes are given
/// old epochs at any time, and must all come to the same homes.
pub fn check_step(statement: &Statement, held: &[&Statement]) -> Result<(), String> {
    let is_followed = |it: &&Statement| {
        it.seq() >= statement.seq() - LONGEST_STEP && !it.validators().is_disjoint(statement.validators())
    };
    if statement.seq() <= HIGHEST_FREE_SEQ || held.iter().any(is_followed) {
        return Ok(());
    }
    Err(format!(
        "its sequence number {} is far above its validators' last; sign again without `--after`",
        statement.seq()
    ))
}

/// Which of these lines are worth adding to the true statements that are `held`, and why each other is refused, by its place.
pub fn sift(
    lines: &[impl AsRef<str>],
    held: &[&Statement],
    registry: &Registry,
    spec: &Spec,
) -> (Vec<(usize, Statement)>, BTreeMap<usize, String>) {
    let (mut new, mut refused) = (Vec::<(usize, Statement)>::new(), BTreeMap::new());
    for (at, line) in lines.iter().enumerate() {
        match line.as_ref().parse() {
            Ok(statement) => new.push((at, statement)),
            Err(problem) => _ = refused.insert(at, problem),
        }
    }
    let verdicts = Statement::check_all(&Vec::from_iter(new.iter().map(|it| &it.1)), registry, spec);
    refused.extend(new.iter().zip(verdicts).filter_map(|((at, _), verdict)| Some((*at, verdict.err()?))));
    new.retain(|(at, _)| !refused.contains_key(at));
    if !new.is_empty() {
        let all = Vec::from_iter(held.iter().copied().chain(new.iter().map(|it| &it.1)));
        let outdated =
            new.iter().zip(shares(&all).split_off(held.len())).filter(|(_, share)| share.is_empty());
        for ((at, statement), _) in outdated {
            let rivals = all.iter().filter(|it| !it.validators().is_disjoint(statement.validators()));
            let last = rivals.map(|it| it.seq()).max().unwrap_or_default();
            let problem = format!(
                "it is no newer than its validators' last statement; to replace that, sign with `--after {last}`"
            );
            refused.insert(*at, problem);
        }
    }
    new.retain(|(at, _)| !refused.contains_key(at));
    (new, refused)
}
