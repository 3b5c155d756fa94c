//! Random draws. Each has a stream of its own, so that changing one key leaves the other draws alone.

use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use sha2::{Digest, Sha256};

/// The stream of random numbers for the `index`-th draw of one `purpose`.
pub fn stream(seed: u64, purpose: &str, index: u64) -> ChaCha8Rng {
    let hash = Sha256::new()
        .chain_update(seed.to_le_bytes())
        .chain_update(index.to_le_bytes())
        .chain_update(purpose);
    ChaCha8Rng::from_seed(hash.finalize().into())
}

/// A share of `total`, rounded to the nearest, and at least one if the share is above 0.
pub(super) fn count(share: f64, total: u32) -> u32 {
    ((share * f64::from(total)).round() as u32).max(u32::from(share > 0.0)).min(total)
}

/// A random share of `0..total`, in ascending order.
pub(super) fn pick(mut rng: ChaCha8Rng, share: f64, total: u32) -> Vec<u32> {
    let picked = rand::seq::index::sample(&mut rng, total as usize, count(share, total) as usize);
    let mut picked: Vec<u32> = picked.iter().map(|index| index as u32).collect();
    picked.sort_unstable();
    picked
}

/// Divides `total` by `weights`. Each weight above 0 gets at least one, while there is enough.
pub(super) fn apportion(total: u32, weights: &[f64]) -> Vec<u32> {
    let sum: f64 = weights.iter().sum();
    let exact: Vec<f64> = weights.iter().map(|weight| weight / sum * f64::from(total)).collect();
    let mut parts: Vec<u32> = exact.iter().map(|part| *part as u32).collect();
    let mut by_remainder: Vec<usize> = (0..parts.len()).collect();
    by_remainder.sort_by(|a, b| exact[*b].fract().total_cmp(&exact[*a].fract()));
    let left_over = total - parts.iter().sum::<u32>();
    by_remainder.iter().cycle().take(left_over as usize).for_each(|index| parts[*index] += 1);
    for index in (0..parts.len()).filter(|index| weights[*index] > 0.0) {
        if parts[index] == 0 {
            let Some(largest) = parts.iter_mut().max().filter(|largest| **largest > 1) else { break };
            *largest -= 1;
            parts[index] = 1;
        }
    }
    parts
}

/// Gives each of `total` things the index of one of `shares`, in those proportions and in random order.
pub(super) fn deal(mut rng: ChaCha8Rng, shares: &[f64], total: u32) -> Vec<usize> {
    let parts = apportion(total, shares).into_iter().enumerate();
    let mut dealt: Vec<usize> =
        parts.flat_map(|(index, part)| std::iter::repeat_n(index, part as usize)).collect();
    dealt.shuffle(&mut rng);
    dealt
}
