//! Checking many signatures with one pairing for each distinct message.
//!
//! Each statement gets a secret random 64-bit weight, so errors that cancel in a plain sum pass with
//! probability 2^-64 for each equation. That argument needs every point in its subgroup, so each is checked
//! alone first. One weight can be 1 without loss, which makes a lone statement a plain verification.
//!
//! A failed check is halved, between senders first. Each halving costs one more equation, as the other half's
//! result follows by division. The search in one sender's statements ends at its first forgery.

use blst::blst_p2_affine;
use rand::Rng;

use crate::pairing::{Residue, Term};
use crate::{KeySum, Message, Signature, key_sum, lanes, signature};

/// The claim that exactly the keys in `key` signed `message`.
#[derive(Clone, Copy, Debug)]
pub struct Statement<'a> {
    /// The signers' keys, summed.
    pub key: KeySum,
    /// What they signed.
    pub message: &'a Message,
    /// Their signatures, summed.
    pub signature: Signature,
    /// Who answers for it. Statements that each need a verdict of their own get different senders.
    pub sender: u64,
}

/// What a check found out about one statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It holds.
    Valid,
    /// It is false, or its signature is outside the subgroup.
    Invalid,
    /// Its keys sum to zero or its signature is the identity. Colluders can make an honest sum so.
    Vacuous,
    /// Not judged, because another statement of the same sender is invalid.
    Skipped,
}

/// One verdict for each statement, in order.
pub fn check_jointly(statements: &[Statement<'_>]) -> Vec<Verdict> {
    let mut verdicts = vec![Verdict::Vacuous; statements.len()];
    let is_vacuous = |at: usize| statements[at].key.is_identity() || statements[at].signature.is_identity();
    let mut open: Vec<usize> = (0..statements.len()).filter(|&at| !is_vacuous(at)).collect();
    open.sort_by_key(|&at| statements[at].sender);
    open.iter().for_each(|&at| verdicts[at] = Verdict::Invalid);

    let points = signature::to_affine(open.iter().map(|&at| &statements[at].signature));
    let found = lanes::are_in_subgroup(&points);
    let (open, points): (Vec<usize>, Vec<_>) = (open.into_iter().zip(points).zip(found))
        .filter(|&((at, _), found)| found.unwrap_or_else(|| statements[at].signature.is_in_subgroup()))
        .map(|(sound, _)| sound)
        .unzip();
    if open.is_empty() {
        return verdicts;
    }

    let terms = weigh(open.iter().map(|&at| &statements[at]), points);
    let senders: Vec<u64> = open.iter().map(|&at| statements[at].sender).collect();
    let mut found = vec![Verdict::Skipped; open.len()];
    search(&terms, &senders, Residue::of(&terms), &mut found);
    for (at, verdict) in open.into_iter().zip(found) {
        verdicts[at] = verdict;
    }
    verdicts
}

fn weigh<'s, 'm: 's>(
    statements: impl Iterator<Item = &'s Statement<'m>> + Clone,
    signatures: Vec<blst_p2_affine>,
) -> Vec<Term<'m>> {
    let keys = key_sum::to_affine(&statements.clone().map(|statement| statement.key).collect::<Vec<_>>());
    // The thread's generator is a stream cipher seeded by the operating system.
    let mut rng = rand::rng();
    let weights = std::iter::once(1).chain(std::iter::repeat_with(|| rng.random_range(2..=u64::MAX)));
    (statements.zip(weights).zip(keys).zip(signatures))
        .map(|(((statement, weight), key), signature)| Term {
            key,
            signature,
            message: statement.message,
            weight,
        })
        .collect()
}

/// Judges `terms`, which are sorted by sender and have the given residue.
fn search(terms: &[Term<'_>], senders: &[u64], residue: Residue, verdicts: &mut [Verdict]) {
    if residue.holds() {
        return verdicts.fill(Verdict::Valid);
    }
    if terms.len() == 1 {
        return verdicts.fill(Verdict::Invalid);
    }
    let middle = terms.len() / 2;
    let between_senders =
        (1..terms.len()).filter(|&at| senders[at - 1] != senders[at]).min_by_key(|at| at.abs_diff(middle));
    let cut = between_senders.unwrap_or(middle);

    let left = Residue::of(&terms[..cut]);
    search(&terms[..cut], &senders[..cut], left, &mut verdicts[..cut]);
    let right = residue.without(&left);
    if between_senders.is_some() || left.holds() || right.holds() {
        search(&terms[cut..], &senders[cut..], right, &mut verdicts[cut..]);
    }
}
