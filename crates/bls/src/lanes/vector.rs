//! What the two kinds of vector have in common, and the arithmetic that needs no more than that.
//!
//! Generic functions here and in their users are always inlined, into a caller that enables the instructions or into
//! [`Vector::apart`].

use std::array::from_fn;

use blst::{blst_fp, blst_fp_inverse, blst_fp_mul};

/// The field's modulus, `P`, lowest word first.
pub(super) const MODULUS: [u64; 6] = [
    0xb9feffffffffaaab,
    0x1eabfffeb153ffff,
    0x6730d2a0f6b0f624,
    0x64774b84f38512bf,
    0x4b1ba7b6434bacd7,
    0x1a0111ea397fe69a,
];
/// `-1 / P` modulo 2^64.
pub(super) const MINUS_INVERSE_OF_P: u64 = 0x89f3fffcfffcfffd;
/// blst's integers stand for their value divided by 2 to this power (Montgomery form).
pub(super) const BLST_BITS: u32 = 384;

/// `N` elements of the extension by `i² = -1`, whose arithmetic is in `extension`.
#[derive(Clone, Copy)]
pub(super) struct Fp2<const N: usize, V> {
    pub(super) real: V,
    pub(super) imaginary: V,
}

/// `N` elements of the base field side by side. A value exists only on a processor that has its instructions.
pub(super) trait Vector<const N: usize>: Copy {
    /// An integer stands for its value divided by 2 to this power.
    const BITS: u32;

    /// The integers that blst holds, times `2^shift`.
    ///
    /// # Safety
    /// The processor has this vector's instructions.
    unsafe fn load(elements: [&blst_fp; N], shift: u32) -> Self;

    /// The integers, reduced, as blst holds them. They must come from a product, and so be below `2 * P`.
    fn store(&self) -> [blst_fp; N];

    fn times(&self, other: &Self) -> Self;

    /// The square, or the square of that, and so on.
    fn squared(&self, times: usize) -> Self;

    fn plus(&self, other: &Self) -> Self;

    fn minus(&self, other: &Self) -> Self;

    /// This in the lanes whose bit is set, and `otherwise` in the rest.
    fn only_in(&self, lanes: u8, otherwise: &Self) -> Self;

    /// Takes the other's elements in the lanes whose bit is set.
    #[inline(always)]
    fn take_lanes(&mut self, lanes: u8, other: &Self) {
        *self = other.only_in(lanes, self);
    }

    /// The product with a small integer.
    fn scaled(&self, by: u16) -> Self;

    fn negated(&self) -> Self;

    /// Does `work` in a function of its own that has the instructions. `work` must be marked to be always inlined.
    fn apart<R>(&self, work: impl FnOnce() -> R) -> R;

    /// The sum of products in the extension field.
    fn complex_dot<const K: usize>(pairs: [(&Fp2<N, Self>, &Fp2<N, Self>); K]) -> Fp2<N, Self>;

    /// The sum of both squares, as small as a product.
    fn sum_of_squares(&self, other: &Self) -> Self;

    /// The lanes in which both are the same element.
    #[inline(always)]
    fn equals(&self, other: &Self) -> u8 {
        let differences = self.minus(other).to_blst();
        (0..N).map(|lane| u8::from(differences[lane] == blst_fp::default()) << lane).sum()
    }

    /// `self * (a - b)`.
    #[inline(always)]
    fn times_difference(&self, a: &Self, b: &Self) -> Self {
        self.times(&a.minus(b))
    }

    /// The product with one integer in every lane.
    #[inline(always)]
    fn times_integer(&self, integer: &blst_fp) -> Self {
        // SAFETY: `self` exists.
        self.times(&unsafe { Self::load([integer; N], 0) })
    }

    /// blst's elements.
    ///
    /// # Safety
    /// As for [`Self::load`].
    #[inline(always)]
    unsafe fn from_blst(elements: [&blst_fp; N]) -> Self {
        unsafe { Self::load(elements, 0) }.times_integer(&const { power_of_two(2 * Self::BITS - BLST_BITS) })
    }

    #[inline(always)]
    fn to_blst(self) -> [blst_fp; N] {
        self.times_integer(&const { power_of_two(BLST_BITS) }).store()
    }

    /// The power `(P - 3) / 4`. Its square times `self` is 1 for a square, and -1 for any other element but zero.
    #[inline(always)]
    fn inverse_root(&self) -> Self {
        let (square, mut odd_powers) = (self.squared(1), [*self; 16]);
        for at in 1..16 {
            odd_powers[at] = odd_powers[at - 1].times(&square);
        }
        // P ends in two ones, so the exponent is its other bits. After the first, they go in windows of up to five.
        let bit = |at: usize| (MODULUS[at / 64] >> (at % 64) & 1) as usize;
        let (mut power, mut done) = (*self, 380);
        while let Some(top) = (2..done).rfind(|at| bit(*at) == 1) {
            let bottom = (top.saturating_sub(4).max(2)..top).find(|at| bit(*at) == 1).unwrap_or(top);
            let digit = (bottom..=top).rfold(0, |digit, at| 2 * digit + bit(at));
            (power, done) = (power.squared(done - bottom).times(&odd_powers[digit / 2]), bottom);
        }
        power.squared(done - 2)
    }

    /// The inverses of products, by one inversion of blst's. None if one of them is zero.
    #[inline(always)]
    fn inverse(&self) -> Option<Self> {
        let inverses = inverses(self.store())?;
        // SAFETY: `self` exists.
        let inverses = unsafe { Self::load(inverses.each_ref(), 0) };
        // blst turns the integer `n` into `2^(2 * BLST_BITS) / n`, and our form needs `2^(2 * BITS) / n`.
        Some(inverses.times_integer(&const { power_of_two(3 * Self::BITS - 2 * BLST_BITS) }))
    }
}

/// A square root of `real + imaginary * i` in each lane that has one. It may miss the root of a real element, and the
/// other lanes hold anything.
#[inline(always)]
pub(super) fn square_root<const N: usize, V: Vector<N>>(real: &V, imaginary: &V) -> [V; 2] {
    let norm = real.squared(1).plus(&imaginary.squared(1));
    square_root_given(real, imaginary, &norm.times(&norm.inverse_root()))
}

/// The same for half the work, given either square root of the element's norm.
#[inline(always)]
pub(super) fn square_root_given<const N: usize, V: Vector<N>>(
    real: &V,
    imaginary: &V,
    of_norm: &V,
) -> [V; 2] {
    // If (u + vi)² = a + bi and n² = a² + b², then (a + n) / 2 is u² or -v², and 2uv = b.
    let half = const { power_of_two(V::BITS - 1) };
    let mean = real.plus(of_norm).times_integer(&half);
    let inverse_root = mean.inverse_root();
    let (first, second) = (mean.times(&inverse_root), imaginary.times_integer(&half).times(&inverse_root));
    let (squares, means) = (first.squared(1).store(), mean.store());
    let is_u = (0..N).map(|lane| u8::from(squares[lane] == means[lane]) << lane).sum();
    let negated = second.minus(&second.plus(&second));
    [first.only_in(is_u, &negated), second.only_in(is_u, &first)]
}

fn inverses<const N: usize>(elements: [blst_fp; N]) -> Option<[blst_fp; N]> {
    let product = |a: &blst_fp, b: &blst_fp| {
        let mut product = blst_fp::default();
        unsafe { blst_fp_mul(&mut product, a, b) };
        product
    };
    let mut running = elements;
    for lane in 1..N {
        running[lane] = product(&running[lane - 1], &elements[lane]);
    }
    if running[N - 1] == blst_fp::default() {
        return None;
    }
    let mut inverses = [blst_fp::default(); N];
    unsafe { blst_fp_inverse(&mut inverses[0], &running[N - 1]) };
    for lane in (1..N).rev() {
        inverses[lane] = product(&inverses[0], &running[lane - 1]);
        inverses[0] = product(&inverses[0], &elements[lane]);
    }
    Some(inverses)
}

/// `2^exponent` modulo `P`.
pub(super) const fn power_of_two(exponent: u32) -> blst_fp {
    let (mut value, mut step) = ([1, 0, 0, 0, 0, 0], 0);
    while step < exponent {
        value = cut(value, 64, 1);
        let (mut reduced, mut borrow, mut at) = ([0; 6], 0, 0);
        while at < 6 {
            let difference = value[at] as i128 - MODULUS[at] as i128 - borrow;
            (reduced[at], borrow, at) = (difference as u64, (difference < 0) as i128, at + 1);
        }
        if borrow == 0 {
            value = reduced;
        }
        step += 1;
    }
    blst_fp { l: value }
}

/// An integer times `2^shift`, in limbs of `width` bits.
pub(super) const fn cut<const LIMBS: usize>(words: [u64; 6], width: usize, shift: usize) -> [u64; LIMBS] {
    let (mut limbs, mut word) = ([0; LIMBS], 0);
    while word < 6 {
        let (mut at, up) = ((64 * word + shift) / width, (64 * word + shift) % width);
        let mut bits = (words[word] as u128) << up;
        while bits != 0 {
            (limbs[at], bits, at) = (limbs[at] | (bits % (1 << width)) as u64, bits >> width, at + 1);
        }
        word += 1;
    }
    limbs
}

/// One to `N` items, with some again in the lanes that are left. Four or fewer are the same in each four lanes.
pub(super) fn padded<const N: usize, T>(items: &[T]) -> [&T; N] {
    from_fn(|lane| items.get(lane).or(items.get(lane % 4)).unwrap_or(&items[0]))
}
