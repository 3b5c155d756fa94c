//! A set's bitset, which is made only when it is first used.
//!
//! Six bytes can name the first seat and the last that there could be, and their bitset takes 8 KiB.

use std::ops::{Deref, Range};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use fixedbitset::{Block, FixedBitSet};

use crate::Seat;

const WORD: usize = Block::BITS as usize;

/// A set as it came.
pub(super) enum Packed {
    /// In order.
    Runs(Box<[Range<Seat>]>),
    /// From this seat on, lowest bit first.
    Bitmap(usize, Box<[u8]>),
}

pub(super) struct Bits {
    made: OnceLock<FixedBitSet>,
    /// Given up as the bitset is made, since a total's is as large.
    packed: Mutex<Option<Packed>>,
}

impl Packed {
    /// The length of its bitset.
    pub(super) fn room(&self) -> usize {
        match self {
            Packed::Runs(runs) => runs.last().map_or(0, |last| last.end.index()),
            Packed::Bitmap(first, bitmap) => first + 8 * bitmap.len() + WORD,
        }
    }

    fn unpack(&self) -> FixedBitSet {
        let mut bits = FixedBitSet::with_capacity(self.room());
        match self {
            Packed::Runs(runs) => {
                runs.iter().for_each(|run| bits.insert_range(run.start.index()..run.end.index()))
            }
            Packed::Bitmap(first, bitmap) => {
                let words = bits.as_mut_slice();
                for (at, byte) in (*first..).step_by(8).zip(bitmap) {
                    let shifted = u128::from(*byte) << (at % WORD);
                    words[at / WORD] |= shifted as Block;
                    words[at / WORD + 1] |= (shifted >> WORD) as Block;
                }
            }
        }
        bits
    }
}

impl Bits {
    /// The bitset, copied first if it is shared.
    pub(super) fn make_mut(bits: &mut Arc<Self>) -> &mut FixedBitSet {
        let bits = Arc::make_mut(bits);
        bits.made.get_or_init(|| bits.unpack());
        bits.made.get_mut().expect("it was just made")
    }

    fn unpack(&self) -> FixedBitSet {
        let packed = self.packed.lock().unwrap_or_else(PoisonError::into_inner).take();
        packed.expect("a bitset is made once").unpack()
    }
}

impl Clone for Bits {
    fn clone(&self) -> Self {
        FixedBitSet::clone(self).into()
    }
}

impl Deref for Bits {
    type Target = FixedBitSet;

    #[inline]
    fn deref(&self) -> &FixedBitSet {
        self.made.get_or_init(|| self.unpack())
    }
}

impl From<Packed> for Bits {
    fn from(packed: Packed) -> Self {
        Self { made: OnceLock::new(), packed: Mutex::new(Some(packed)) }
    }
}

impl From<FixedBitSet> for Bits {
    fn from(bits: FixedBitSet) -> Self {
        Self { made: bits.into(), packed: Mutex::new(None) }
    }
}
