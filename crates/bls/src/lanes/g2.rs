//! Getting into G2: testing signatures' subgroup, and hashing messages (RFC 9380).

use std::array::from_fn;
use std::sync::LazyLock;

use blst::{
    blst_expand_message_xmd, blst_fp, blst_fp2, blst_fp12, blst_fp12_frobenius_map, blst_p2_affine,
    blst_uint64_from_fp,
};

use super::coordinate::Fp2x8;
use super::curve::{MINUS_Z, Points};
use super::decompress::element;
use super::vector::padded;
use crate::sparse::Sparse;

/// `γ` and `γ³`, where `γw` is the `p`th power of the tower's `w`.
static GAMMAS: LazyLock<[blst_fp2; 2]> = LazyLock::new(|| {
    let (mut sum, mut image) = (blst_fp12::default(), blst_fp12::default());
    let one = sum.fp6[0].fp2[0];
    sum.fp6[1].fp2[..2].fill(one);
    unsafe { blst_fp12_frobenius_map(&mut image, &sum, 1) };
    [image.fp6[1].fp2[0], image.fp6[1].fp2[1]]
});

#[target_feature(enable = "avx512ifma")]
pub(super) fn load(points: [&blst_p2_affine; 8]) -> Points<2> {
    Points::from_blst(points.map(|point| &point.x.fp), points.map(|point| &point.y.fp))
}

/// The endomorphism that untwists a point, applies Frobenius and twists it back.
#[target_feature(enable = "avx512ifma")]
fn psi(points: &Points<2>) -> Points<2> {
    let [gamma, gamma_cubed] = GAMMAS.each_ref().map(|factor| Fp2x8::splat(factor));
    let Points { x, y, z } = points;
    Points { x: x.conjugate().times(&gamma), y: y.conjugate(), z: z.conjugate().times(&gamma_cubed) }
}

/// Whether each point of the curve is in G2: by Scott's test (2021), as in blst, if `ψ` multiplies it by `z`.
#[target_feature(enable = "avx512ifma")]
pub(super) fn are_in_subgroup(points: [&blst_p2_affine; 8]) -> [bool; 8] {
    let points = load(points);
    let lanes = psi(&points).equals(&points.times_z());
    from_fn(|lane| lanes >> lane & 1 == 1)
}

/// Eight points that add up to the weighted sum, if every point passes that test. Its doublings serve the weights too.
#[target_feature(enable = "avx512ifma")]
pub(super) fn tested_sums(terms: &[(&blst_p2_affine, &Sparse)]) -> Option<Points<2>> {
    let add = |sum: &mut Option<Points<2>>, more: &Points<2>| {
        *sum = Some(sum.as_ref().map_or(*more, |sum| sum.plus(more)));
    };
    let mut sum = None;
    for some in terms.chunks(8) {
        let (terms, mut times_minus_z) = (padded(some), None);
        let points = load(terms.map(|term| term.0));
        let mut weighted = points.times_sparse(terms.map(|term| term.1), |place, power| {
            if MINUS_Z >> place & 1 == 1 {
                add(&mut times_minus_z, power);
            }
        });
        let passed = psi(&points).equals(&times_minus_z?.negated());
        if passed != u8::MAX {
            return None;
        }
        weighted.take_lanes(!(u8::MAX >> (8 - some.len())), &Points::identity());
        add(&mut sum, &weighted);
    }
    sum
}

/// Each message's point. None in the exceptional cases, which no known message hashes to.
#[target_feature(enable = "avx512ifma")]
pub(super) fn hash(messages: [&[u8]; 8], tag: &[u8]) -> Option<[blst_p2_affine; 8]> {
    let elements = messages.map(|message| {
        let mut bytes = [0; 256];
        // SAFETY: each pointer comes with its slice's length.
        unsafe {
            let out = bytes.as_mut_ptr();
            blst_expand_message_xmd(
                out,
                bytes.len(),
                message.as_ptr(),
                message.len(),
                tag.as_ptr(),
                tag.len(),
            );
        }
        [0, 128].map(|at| [element(&bytes[at..][..64]), element(&bytes[at + 64..][..64])])
    });
    let half = |at: usize| map_to_curve(elements.each_ref().map(|pair| &pair[at]));
    let Points { x, y, z } = clear_cofactor(&half(0)?.plus(&half(1)?));
    let inverse = z.inverse()?;
    let (x, y) = (x.times(&inverse).to_blst(), y.times(&inverse).to_blst());
    Some(from_fn(|lane| blst_p2_affine { x: blst_fp2 { fp: x[lane] }, y: blst_fp2 { fp: y[lane] } }))
}

/// The simplified SWU map to `y² = x³ + Ax + B`, and from there the isogeny to the signatures' curve.
#[target_feature(enable = "avx512ifma")]
fn map_to_curve(elements: [&[blst_fp; 2]; 8]) -> Option<Points<2>> {
    let (a, b) = (Fp2x8::small(0, 240), Fp2x8::small(1012, 1012));
    let right_side = |x: &Fp2x8| x.squared().plus(&a).times(x).plus(&b);
    let t = Fp2x8::from_blst(elements).squared().times(&Fp2x8::small(-2, -1));
    let sum = t.squared().plus(&t);
    let first = b.times(&sum.plus(&Fp2x8::one())).times(&a.times(&sum).negated().inverse()?);
    let x = first.only_in(right_side(&first).squares(), &t.times(&first));
    let (y, found) = right_side(&x).square_root();
    let ys = y.to_blst();
    let same_sign = (0..8).map(|lane| u8::from(sign(&ys[lane]) == sign(elements[lane])) << lane).sum();
    (found == u8::MAX).then(|| isogeny(&x, &y.only_in(same_sign, &y.negated())))
}

/// The standard's isogeny of degree 3, in Vélu's form. With `d` as the distance from the kernel's `x`, it gives
/// `((x + v/d + u/d²) / 9, -y (1 - v/d² - 2u/d³) / 27)`.
#[target_feature(enable = "avx512ifma")]
fn isogeny(x: &Fp2x8, y: &Fp2x8) -> Points<2> {
    let (d, u, v) = (x.minus(&Fp2x8::small(-6, 6)), Fp2x8::small(16, 16), Fp2x8::small(0, 48));
    let (dd, vd_and_u) = (d.squared(), v.times(&d).plus(&u));
    let ddd = dd.times(&d);
    Points {
        x: x.times(&dd).plus(&vd_and_u).times(&d.scaled(3)),
        y: y.times(&vd_and_u.plus(&u).minus(&ddd)),
        z: ddd.scaled(27),
    }
}

/// `(z² - z - 1) P + (z - 1) ψ(P) + ψ²(2P)`, after Budroni and Pintore (2017).
#[target_feature(enable = "avx512ifma")]
fn clear_cofactor(point: &Points<2>) -> Points<2> {
    let sum = point.times_z().plus(&psi(point));
    sum.times_z().plus(&sum.plus(point).negated()).plus(&psi(&psi(&point.doubled())))
}

/// The standard's `sgn0`: whether the first part that is not zero is odd.
fn sign(parts: &[blst_fp; 2]) -> bool {
    let mut words = [0; 6];
    // SAFETY: blst writes six words.
    unsafe { blst_uint64_from_fp(words.as_mut_ptr(), &parts[usize::from(parts[0] == blst_fp::default())]) };
    words[0] & 1 == 1
}
