//! Many sums of points at once, in affine form and in blst's fields.
//!
//! An addition takes six products if its inversion is shared. blst shares one only within a sum, and so takes nearly
//! twice as many for a short one.

use std::ops::{Mul, Sub};

use blst::{
    blst_fp, blst_fp_inverse, blst_fp_mul, blst_fp_sqr, blst_fp_sub, blst_fp2, blst_fp2_inverse,
    blst_fp2_mul, blst_fp2_sqr, blst_fp2_sub,
};

/// Leaves only its sum in each bucket that has points. None in the rare case that two partial sums are equal or opposite.
pub(crate) fn add_up<F: Field>(buckets: &mut [Vec<(F, F)>]) -> Option<()> {
    while buckets.iter().any(|bucket| bucket.len() > 1) {
        halve(buckets)?;
    }
    Some(())
}

/// Adds up each bucket's points in pairs, with one inversion for all. None if a pair has the same `x`.
fn halve<F: Field>(buckets: &mut [Vec<(F, F)>]) -> Option<()> {
    let pairs = buckets.iter().flat_map(|bucket| bucket.as_chunks().0);
    let mut inverses = inverses(Vec::from_iter(pairs.map(|[a, b]| b.0 - a.0)))?.into_iter();
    for bucket in buckets {
        let (count, odd_one) = (bucket.len() / 2, bucket.as_chunks::<2>().1.first().copied());
        for (at, inverse) in (0..count).zip(&mut inverses) {
            let ((x1, y1), (x2, y2)) = (bucket[2 * at], bucket[2 * at + 1]);
            let slope = (y2 - y1) * inverse;
            let x = slope.squared() - x1 - x2;
            bucket[at] = (x, slope * (x1 - x) - y1);
        }
        bucket.truncate(count);
        bucket.extend(odd_one);
    }
    Some(())
}

/// Montgomery's trick: invert the product of all, then peel them off in reverse. None if one is zero.
fn inverses<F: Field>(mut elements: Vec<F>) -> Option<Vec<F>> {
    let mut products = elements.clone();
    for at in 1..products.len() {
        products[at] = products[at - 1] * elements[at];
    }
    let mut inverse = products.pop().filter(|all| *all != F::default())?.inverse();
    for (element, before) in elements[1..].iter_mut().zip(products).rev() {
        (*element, inverse) = (inverse * before, inverse * *element);
    }
    elements[0] = inverse;
    Some(elements)
}

/// The default is zero.
pub(crate) trait Field: Copy + Default + PartialEq + Mul<Output = Self> + Sub<Output = Self> {
    fn squared(self) -> Self;

    fn inverse(self) -> Self;
}

/// The result of one of blst's functions of elements.
macro_rules! by_blst {
    ($function:ident($($element:expr),*)) => {{
        let mut result = Self::default();
        unsafe { $function(&mut result.0, $(&$element.0),*) };
        result
    }};
}

macro_rules! field {
    ($(#[$doc:meta])* $name:ident($element:ty), $mul:ident, $sub:ident, $sqr:ident, $inverse:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq)]
        pub(crate) struct $name(pub(crate) $element);

        impl Field for $name {
            fn squared(self) -> Self {
                by_blst!($sqr(self))
            }

            fn inverse(self) -> Self {
                by_blst!($inverse(self))
            }
        }

        impl Mul for $name {
            type Output = Self;

            fn mul(self, other: Self) -> Self {
                by_blst!($mul(self, other))
            }
        }

        impl Sub for $name {
            type Output = Self;

            fn sub(self, other: Self) -> Self {
                by_blst!($sub(self, other))
            }
        }
    };
}

field!(
    /// A coordinate of a key.
    Fp(blst_fp), blst_fp_mul, blst_fp_sub, blst_fp_sqr, blst_fp_inverse
);
field!(
    /// A coordinate of a signature.
    Fp2(blst_fp2), blst_fp2_mul, blst_fp2_sub, blst_fp2_sqr, blst_fp2_inverse
);
