//! Points for tests: inside the subgroup, and outside it in every way that the curve allows.

use blst::{blst_p2_affine, blst_p2_unchecked_mult};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::{Message, Signature};

const ORDER: &str = "73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001";
/// The signatures' curve has `ORDER` times this, times the small factors, many points.
const LARGE_FACTOR: &str = "8d9f503deeeb5d5c423572788bea4d6ae0490c5afca1eeb2a9d75bb98b95878a\
                            fab9c0da5cf222c377d87384d026cd73826d177200c0d3b1";
const SMALL_FACTORS: [u32; 5] = [13 * 13, 23 * 23, 2713, 11953, 262069];

/// Distinct points of the subgroup.
pub(crate) fn messages(count: usize) -> Vec<blst_p2_affine> {
    (0..count).map(|at| Message::hash(at.to_le_bytes()).0).collect()
}

/// A compressed `x`, which is on the curve half of the time, and then outside the subgroup.
pub(crate) fn random_encoding(rng: &mut StdRng) -> [u8; 96] {
    let mut bytes = [0; 96];
    rng.fill(&mut bytes[..]);
    (bytes[0], bytes[48]) = (0x80 | bytes[0] & 0x2f, bytes[48] & 0x0f);
    bytes
}

/// For each of `count` random points: the point, its part outside the subgroup, and its parts of each small order.
pub(crate) fn strays(count: usize) -> Vec<Signature> {
    let (mut rng, mut strays) = (StdRng::seed_from_u64(2), Vec::new());
    for point in
        std::iter::repeat_with(|| Signature::from_bytes(&random_encoding(&mut rng))).flatten().take(count)
    {
        let outside = multiple(point, &hex::decode(ORDER).expect("it is hex"));
        let small = multiple(outside, &hex::decode(LARGE_FACTOR).expect("it is hex"));
        strays.extend([point, outside]);
        for kept in SMALL_FACTORS {
            let others = SMALL_FACTORS.into_iter().filter(|factor| *factor != kept);
            let part = others.fold(small, |point, factor| multiple(point, &factor.to_be_bytes()));
            assert!(multiple(part, &kept.to_be_bytes()).is_identity());
            strays.extend(Some(part).filter(|part| !part.is_identity()));
        }
    }
    strays
}

fn multiple(point: Signature, big_endian: &[u8]) -> Signature {
    let (scalar, mut product) = (Vec::from_iter(big_endian.iter().rev().copied()), point);
    unsafe { blst_p2_unchecked_mult(&mut product.0, &point.0, scalar.as_ptr(), 8 * scalar.len()) };
    product
}
