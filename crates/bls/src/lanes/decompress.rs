//! Decompressing signatures. Only the square root, which is nearly all of the work, is taken in vectors.

use std::array::from_fn;

use blst::{
    blst_fp, blst_fp_from_be_bytes, blst_fp2, blst_fp2_add, blst_fp2_cneg, blst_fp2_mul, blst_fp2_sqr,
    blst_p2_affine, blst_p2_affine_compress, blst_p2_affine_on_curve,
};

use super::vector::{BLST_BITS, Vector, power_of_two, square_root};

/// The three flags in an encoding's first byte, and the one that picks between `y` and `-y`.
const FLAGS: u8 = 0xe0;
const SIGN_FLAG: u8 = 0x20;
/// The curve is `y² = x³ + 4 + 4i`.
const B: blst_fp2 = blst_fp2 { fp: [power_of_two(BLST_BITS + 2); 2] };

/// Each point, if blst finds it on the curve and compresses it to the same bytes.
///
/// # Safety
/// The processor has `V`'s instructions.
#[inline(always)]
pub(super) unsafe fn points<const N: usize, V: Vector<N>>(
    encodings: [&[u8; 96]; N],
) -> [Option<blst_p2_affine>; N] {
    let xs = encodings.map(x_of);
    let squares = xs.each_ref().map(y_squared);
    let real = unsafe { V::from_blst(from_fn(|lane| &squares[lane].fp[0])) };
    let imaginary = unsafe { V::from_blst(from_fn(|lane| &squares[lane].fp[1])) };
    let [real, imaginary] = square_root(&real, &imaginary);
    let (real, imaginary) = (real.to_blst(), imaginary.to_blst());
    from_fn(|lane| confirmed(xs[lane], blst_fp2 { fp: [real[lane], imaginary[lane]] }, encodings[lane]))
}

fn x_of(encoding: &[u8; 96]) -> blst_fp2 {
    let mut bytes = *encoding;
    bytes[0] &= !FLAGS;
    blst_fp2 { fp: [element(&bytes[48..]), element(&bytes[..48])] }
}

fn y_squared(x: &blst_fp2) -> blst_fp2 {
    let [mut square, mut cube, mut sum] = [blst_fp2::default(); 3];
    unsafe {
        blst_fp2_sqr(&mut square, x);
        blst_fp2_mul(&mut cube, &square, x);
        blst_fp2_add(&mut sum, &cube, &B);
    }
    sum
}

/// The point with `y` or `-y` that has this encoding, if either is one.
fn confirmed(x: blst_fp2, y: blst_fp2, encoding: &[u8; 96]) -> Option<blst_p2_affine> {
    let (mut point, mut bytes) = (blst_p2_affine { x, y }, [0; 96]);
    // SAFETY: blst writes 96 bytes.
    unsafe { blst_p2_affine_compress(bytes.as_mut_ptr(), &point) };
    let other_sign = (bytes[0] ^ encoding[0]) & SIGN_FLAG;
    unsafe { blst_fp2_cneg(&mut point.y, &y, other_sign != 0) };
    bytes[0] ^= other_sign;
    // blst takes `(0, 0)` for the identity, and so to be on the curve.
    let is_point = point != blst_p2_affine::default() && unsafe { blst_p2_affine_on_curve(&point) };
    (is_point && bytes == *encoding).then_some(point)
}

/// A big-endian integer, modulo the field's prime.
pub(super) fn element(bytes: &[u8]) -> blst_fp {
    let mut element = blst_fp::default();
    // SAFETY: the pointer comes with its slice's length.
    unsafe { blst_fp_from_be_bytes(&mut element, bytes.as_ptr(), bytes.len()) };
    element
}
