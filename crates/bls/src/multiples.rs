//! Signing one message with many keys, by a table of its multiples.
//!
//! A signature is the message times the key. With the table that is one addition for every five bits of the key, and no
//! doubling. Neither the steps nor the memory that they read depend on the key: each window reads its whole row, and
//! blst's addition takes the same time for a doubling or the identity. Only blst's last step, to affine form, has two
//! branches: for a sum of one term, and for an inverse that fails its check. A random key takes neither.

use blst::{
    blst_fp2_cneg, blst_p2, blst_p2_add_or_double, blst_p2_add_or_double_affine, blst_p2_affine,
    blst_p2_double, blst_p2_from_affine, blst_p2_to_affine, blst_p2s_to_affine,
};
use subtle::{ConditionallySelectable, ConstantTimeEq};

use crate::{Message, SecretKey, Signature};

const BITS: usize = 5;
/// A key has 255 bits, and the last window takes a carry.
const WINDOWS: usize = 255 / BITS + 1;
/// A window's digit runs from -15 to 16, and a negative one takes the same point as its opposite.
const ROW: usize = 1 << (BITS - 1);

/// A message's multiples. Making them costs about as much as 10 signatures, and each then costs under half.
pub struct Multiples(Vec<blst_p2_affine>);

impl Multiples {
    /// Row `w` has the message times `32^w`, times 1 to 16.
    pub fn of(message: &Message) -> Self {
        let (mut points, mut unit) = (Vec::with_capacity(WINDOWS * ROW), blst_p2::default());
        unsafe { blst_p2_from_affine(&mut unit, &message.0) };
        for _ in 0..WINDOWS {
            let (row, mut multiple) = (points.len(), unit);
            points.push(unit);
            for times in 2..=ROW {
                // A doubling costs under half of an addition.
                if times % 2 == 0 {
                    unsafe { blst_p2_double(&mut multiple, &points[row + times / 2 - 1]) };
                } else {
                    unsafe { blst_p2_add_or_double(&mut multiple, &points[row + times - 2], &unit) };
                }
                points.push(multiple);
            }
            unsafe { blst_p2_double(&mut unit, &multiple) };
        }
        let mut table = vec![blst_p2_affine::default(); points.len()];
        // SAFETY: both have this many points. A null after the first pointer says that they lie in one array.
        unsafe {
            blst_p2s_to_affine(
                table.as_mut_ptr(),
                [points.as_ptr(), std::ptr::null()].as_ptr(),
                points.len(),
            );
        }
        Self(table)
    }

    /// The same signature as [`SecretKey::sign`] gives.
    pub fn sign(&self, secret: &SecretKey) -> Signature {
        let byte = |at: usize| u32::from(secret.0.b.get(at).copied().unwrap_or(0));
        let (mut sum, mut carry) = (blst_p2::default(), 0);
        for (window, row) in self.0.chunks_exact(ROW).enumerate() {
            let (at, shift) = (window * BITS / 8, window * BITS % 8);
            let digit = ((byte(at) | byte(at + 1) << 8) >> shift & 31).wrapping_add(carry);
            carry = digit.wrapping_add(15) >> BITS;
            let is_negative = carry.ct_eq(&1);
            let mut term =
                pick(row, u32::conditional_select(&digit, &32u32.wrapping_sub(digit), is_negative));
            let (before, y) = (sum, term.y);
            unsafe {
                blst_fp2_cneg(&mut term.y, &y, is_negative.into());
                blst_p2_add_or_double_affine(&mut sum, &before, &term);
            }
        }
        // As blst does after signing: the coordinates of the sum could tell how it was reached.
        let mut affine = blst_p2_affine::default();
        unsafe { blst_p2_to_affine(&mut affine, &sum) };
        Signature::from_affine(&affine)
    }
}

/// The row's point with this number, from 1. For 0 it is all zeros, which blst takes for the identity.
fn pick(row: &[blst_p2_affine], wanted: u32) -> blst_p2_affine {
    let mut picked = blst_p2_affine::default();
    for (number, point) in (1u32..).zip(row) {
        let is_wanted = number.ct_eq(&wanted);
        for (to, from) in [(&mut picked.x, &point.x), (&mut picked.y, &point.y)] {
            for (to, from) in to.fp.iter_mut().zip(&from.fp) {
                to.l.iter_mut().zip(&from.l).for_each(|(to, from)| to.conditional_assign(from, is_wanted));
            }
        }
    }
    picked
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_table_gives_the_same_signatures_as_blst() {
        let message = Message::hash("a value");
        let multiples = Multiples::of(&message);
        let from =
            |text: &str| SecretKey::from_bytes(&hex::decode(text).unwrap().try_into().unwrap()).unwrap();
        let largest = from("73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000000");
        let small = (1..70).map(|key| from(&format!("{key:064x}")));
        // Every digit, and runs of carries.
        let patterns = (0..=255).map(|byte| from(&format!("3f{}", format!("{byte:02x}").repeat(31))));
        for key in (0..200).map(SecretKey::interop).chain(small).chain(patterns).chain([largest]) {
            assert_eq!(multiples.sign(&key).to_bytes(), key.sign(&message).to_bytes());
        }
    }
}
