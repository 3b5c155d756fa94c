//! Hashing messages to G2 (RFC 9380). Each function gives nothing in the exceptional cases, which no known message
//! hashes to.

use std::array::from_fn;
use std::sync::LazyLock;

use blst::{blst_expand_message_xmd, blst_fp, blst_fp_sqrt, blst_fp2, blst_p2_affine, blst_uint64_from_fp};

use super::coordinate::{Coordinate, Fp2x4, SWAPPED_HALVES};
use super::curve::Points;
use super::decompress::element;
use super::extension::{Fp2x8, small};
use super::g2::psi;
use super::vector::{Fp2, Vector, padded};

static ROOT_OF_MINUS_5: LazyLock<blst_fp> = LazyLock::new(|| {
    let mut root = blst_fp::default();
    assert!(unsafe { blst_fp_sqrt(&mut root, &small(-5)) });
    root
});

type Curve<const N: usize, V> = Points<Fp2<N, V>>;

/// The point of each of one to `N` messages.
///
/// # Safety
/// The processor has `V`'s instructions.
#[inline(always)]
pub(super) unsafe fn points<const N: usize, V: Vector<N>>(
    messages: &[&[u8]],
    tag: &[u8],
) -> Option<[blst_p2_affine; N]> {
    let elements = elements(messages, tag);
    let [first, second] = [0, 1].map(|at| padded(&elements).map(|pair| &pair[at]));
    let (first, second) = unsafe { (Fp2::<N, V>::load(first), Fp2::load(second)) };
    affine(&clear_cofactor(&map_to_curve(&first)?.plus(&map_to_curve(&second)?), |it| it.times_z(|_, _| ())))
}

/// The same for up to four messages in eight lanes, in little over half the time.
#[target_feature(enable = "avx512ifma")]
pub(super) fn few_points(messages: &[&[u8]], tag: &[u8]) -> Option<[blst_p2_affine; 8]> {
    // Both halves of each message fit one vector.
    let elements = elements(messages, tag);
    let elements: [_; 8] = padded(&elements);
    let halves = map_to_curve(&Fp2x8::from_blst(from_fn(|lane| &elements[lane][lane / 4])))?;
    let [x, y, z] = [&halves.x, &halves.y, &halves.z].map(|it| it.shuffled(it, SWAPPED_HALVES));
    let times_z = |points: &_| Points::<Fp2x4>::from_eight(points).times_z(|_, _| ()).to_eight();
    affine(&clear_cofactor(&halves.plus(&Points { x, y, z }), times_z))
}

/// Each message's two elements of the extension field.
fn elements(messages: &[&[u8]], tag: &[u8]) -> Vec<[[blst_fp; 2]; 2]> {
    Vec::from_iter(messages.iter().map(|message| {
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
    }))
}

fn affine<const N: usize, V: Vector<N>>(Points { x, y, z }: &Curve<N, V>) -> Option<[blst_p2_affine; N]> {
    let inverse = z.inverse()?;
    let (x, y) = z.apart(
        #[inline(always)]
        || (x.times(&inverse).to_blst(), y.times(&inverse).to_blst()),
    );
    Some(from_fn(|lane| blst_p2_affine { x: blst_fp2 { fp: x[lane] }, y: blst_fp2 { fp: y[lane] } }))
}

/// The simplified SWU map to `y² = x³ + Ax + B`, and from there the isogeny to the signatures' curve.
fn map_to_curve<const N: usize, V: Vector<N>>(u: &Fp2<N, V>) -> Option<Curve<N, V>> {
    let (a, b) = (u.small(0, 240), u.small(1012, 1012));
    u.apart(
        #[inline(always)]
        || {
            let t = u.squared().times(&u.small(-2, -1));
            let sum = t.squared().plus(&t);
            let first = b.times(&sum.plus(&u.small(1, 0))).times(&a.times(&sum).negated().inverse()?);
            let (root, squares) = right_side(&first, &a, &b).root_of_norm();
            let x = first.only_in(squares, &t.times(&first));
            // The second `x` has `t³` times the first's right side, and the norm of `t` is 5 times the square of `u`'s.
            let factor = t.norm().times(&u.norm()).times(&u.constant(&[*ROOT_OF_MINUS_5; 2]).real);
            let (y, found) = right_side(&x, &a, &b).square_root(&root.only_in(squares, &root.times(&factor)));
            if found.count_ones() < N as u32 {
                return None;
            }
            let (ys, us) = (y.to_blst(), u.to_blst());
            let same_sign = (0..N).map(|lane| u8::from(sign(&ys[lane]) == sign(&us[lane])) << lane).sum();
            Some(isogeny(&x, &y.only_in(same_sign, &y.negated())))
        },
    )
}

#[inline(always)]
fn right_side<F: Coordinate>(x: &F, a: &F, b: &F) -> F {
    x.squared().plus(a).times(x).plus(b)
}

/// The standard's isogeny of degree 3, in Vélu's form. With `d` as the distance from the kernel's `x`, it gives
/// `((x + v/d + u/d²) / 9, -y (1 - v/d² - 2u/d³) / 27)`.
#[inline(always)]
fn isogeny<const N: usize, V: Vector<N>>(x: &Fp2<N, V>, y: &Fp2<N, V>) -> Curve<N, V> {
    let (d, u, v) = (x.minus(&x.small(-6, 6)), x.small(16, 16), x.small(0, 48));
    let (dd, vd_and_u) = (d.squared(), v.times(&d).plus(&u));
    let ddd = dd.times(&d);
    Points {
        x: x.times(&dd).plus(&vd_and_u).times(&d.scaled(3)),
        y: y.times(&vd_and_u.plus(&u).minus(&ddd)),
        z: ddd.scaled(27),
    }
}

/// `(z² - z - 1) P + (z - 1) ψ(P) + ψ²(2P)`, after Budroni and Pintore (2017). An identity on the way leaves `z` zero.
fn clear_cofactor<const N: usize, V: Vector<N>>(
    point: &Curve<N, V>,
    times_z: impl Fn(&Curve<N, V>) -> Curve<N, V>,
) -> Curve<N, V> {
    let sum = times_z(point).plus(&psi(point));
    times_z(&sum).plus(&sum.plus(point).negated()).plus(&psi(&psi(&point.doubled())))
}

/// The standard's `sgn0`: whether the first part that is not zero is odd.
fn sign(parts: &[blst_fp; 2]) -> bool {
    let mut words = [0; 6];
    // SAFETY: blst writes six words.
    unsafe { blst_uint64_from_fp(words.as_mut_ptr(), &parts[usize::from(parts[0] == blst_fp::default())]) };
    words[0] & 1 == 1
}
