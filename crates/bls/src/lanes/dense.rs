//! The weights of the sieve in vectors, and why testing 18 sums is as strict as testing every signature.
//!
//! Multiplying a point's `x` by a cube root of one is a map `ω` with `ω² + ω + 1 = 0`, on the whole curve. So any
//! `a + bω` acts on any point, and `(a + bω)(a + bω²)` acts as the integer `a² - ab + b²`, which is called its norm.
//! A weight is `Σ d[i] 4^i` over 18 places. Each digit is one of the twelve numbers `±ω^k` and `±ω^k (1 - ω)`, drawn
//! evenly and in secret once the signatures are fixed. **Two digits differ by a number of norm 1, 3, 4, 7, 9 or 12.**
//!
//! **A signature outside the subgroup passes with probability at most 12^-18, which is under 2^-64.**
//!
//! 1. The curve's points are the direct sum of G2 and a group `H`, since their orders are coprime, and `ω` keeps each.
//!    A point is in G2 just when its part in `H` is zero. No prime below 13 divides the order of `H`.
//! 2. For each place, the signatures are summed under their digits there, and that sum gets Scott's test, which is exact.
//! 3. Let one signature have a part `T` other than zero, and fix all other digits of a place. If two of its own digits
//!    both made the sum's part zero, their difference would take `T` to zero. So would its norm, which has no prime
//!    factor over 7, and that cannot be. So at most one digit of twelve passes, whatever the other signatures are.
//! 4. The places are drawn independently, and all 18 must pass.
//!
//! **A false statement in the subgroup passes no more often,** since the 12^18 weights differ modulo the group's order.
//! Two strings differ by `4^i (d + 4e)`, where `d` is the difference in the lowest place in which they differ. That is not zero, as
//! a multiple of 4 has a norm of at least 16. Its norm is under 2^75, and so no multiple of the group's order.

use std::array::from_fn;

use rand::Rng;

pub(super) const PLACES: usize = 18;
pub(super) const DIGITS: u8 = 12;

/// The lowest place first.
pub(super) type Dense = [Digit; PLACES];

/// A number below [`DIGITS`], which stands for `±ω^k` or `±ω^k (1 - ω)`.
#[derive(Clone, Copy)]
pub(super) struct Digit(pub(super) u8);

impl Digit {
    /// The `k`.
    pub(super) fn power(self) -> usize {
        usize::from(self.0 % 3)
    }

    pub(super) fn is_negative(self) -> bool {
        self.0 % 6 >= 3
    }

    /// Whether it has the factor `1 - ω`.
    pub(super) fn is_long(self) -> bool {
        self.0 >= 6
    }
}

/// Each weight is as likely as any other.
pub(super) fn random(rng: &mut impl Rng) -> Dense {
    // Unlike `random_range`, this has no bias at all.
    let digits = rand::distr::Uniform::new(0, DIGITS).expect("there are digits");
    from_fn(|_| Digit(rng.sample(digits)))
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeSet, HashSet};

    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    /// The `a` and `b` of `a + bω`.
    fn value(digit: Digit) -> (i32, i32) {
        let first = if digit.is_long() { (1, -1) } else { (1, 0) };
        let (a, b) = (0..digit.power()).fold(first, |(a, b), _| (-b, a - b));
        if digit.is_negative() { (-a, -b) } else { (a, b) }
    }

    #[test]
    fn any_two_digits_differ_by_a_norm_from_1_to_12() {
        let values = Vec::from_iter((0..DIGITS).map(Digit).map(value));
        let mut norms = BTreeSet::new();
        for (at, one) in values.iter().enumerate() {
            let differences = values[..at].iter().map(|other| (one.0 - other.0, one.1 - other.1));
            norms.extend(differences.map(|(a, b)| a * a - a * b + b * b));
        }
        assert_eq!(Vec::from_iter(norms), [1, 3, 4, 7, 9, 12]);
    }

    #[test]
    fn there_are_more_than_2_to_the_64_weights() {
        assert!(u128::from(DIGITS).pow(PLACES as u32) > 1 << 64);
    }

    #[test]
    fn any_two_places_are_drawn_with_every_pair_of_digits() {
        let (mut rng, mut seen) = (StdRng::seed_from_u64(1), HashSet::new());
        for weight in std::iter::repeat_with(|| random(&mut rng)).take(3000) {
            for high in 0..PLACES {
                seen.extend((0..high).map(|low| (low, high, weight[low].0, weight[high].0)));
            }
        }
        assert_eq!(seen.len(), PLACES * (PLACES - 1) / 2 * usize::from(DIGITS).pow(2));
    }
}
