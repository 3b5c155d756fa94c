//! Numbers that name things. Each has a type of its own, so that one cannot stand in for another.
//!
//! In JSON, TOML, SSZ and logs, each is its bare number.

use std::fmt;
use std::num::{ParseIntError, TryFromIntError};
use std::ops::{Add, AddAssign, Range, Sub};
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tree_hash::{Hash256, PackedEncoding, TreeHash, TreeHashType};

/// Every active validator votes once an epoch.
pub type Epoch = u64;

/// The most validators that a registry holds.
pub const MAX_VALIDATORS: u32 = 1 << 22;

macro_rules! id {
    ($(#[$attribute:meta])* $name:ident($number:ty)) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $number);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(&self.0, f)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Debug::fmt(&self.0, f)
            }
        }

        impl FromStr for $name {
            type Err = ParseIntError;

            fn from_str(text: &str) -> Result<Self, ParseIntError> {
                text.parse().map(Self)
            }
        }

        impl From<$number> for $name {
            fn from(number: $number) -> Self {
                Self(number)
            }
        }

        impl From<$name> for u64 {
            fn from(id: $name) -> u64 {
                id.0.into()
            }
        }
    };
}

/// An id that is a place in a list. It has no arithmetic, but for the next in the list.
macro_rules! place {
    ($(#[$attribute:meta])* $name:ident($number:ty)) => {
        id!($(#[$attribute])* $name($number));

        impl $name {
            /// Each in the range, in order. Only the standard library's own types can be iterated as `a..b`.
            pub fn range(range: Range<Self>) -> impl DoubleEndedIterator<Item = Self> + ExactSizeIterator + Clone {
                (range.start.0..range.end.0).map(Self)
            }

            /// Those of a list of this length, in order.
            pub fn all(count: $number) -> impl DoubleEndedIterator<Item = Self> + ExactSizeIterator + Clone {
                (0..count).map(Self)
            }

            /// The one at this index of its list.
            ///
            /// # Panics
            /// If no such list can be that long.
            #[inline]
            pub fn from_index(index: usize) -> Self {
                Self(index.try_into().expect("a list's length is bounded where it is made"))
            }

            /// Its index in its list.
            #[inline]
            pub fn index(self) -> usize {
                self.0 as usize
            }

            /// The one after it.
            #[inline]
            pub fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl From<$name> for $number {
            fn from(id: $name) -> $number {
                id.0
            }
        }

        impl TryFrom<u64> for $name {
            type Error = TryFromIntError;

            fn try_from(number: u64) -> Result<Self, TryFromIntError> {
                number.try_into().map(Self)
            }
        }
    };
}

place!(
    /// A member's place in its committee, counted by home row, then operator, then validator index.
    Seat(u16)
);
place!(
    /// A validator's place in the registry.
    ValidatorIndex(u32)
);
place!(
    /// A node's place in the roster. A node that leaves keeps it.
    NodeId(u32)
);
id!(
    /// Slots count from 0 at genesis. A number of slots can be added or taken away, but not another slot.
    #[derive(ssz_derive::Encode, ssz_derive::Decode)]
    #[ssz(struct_behaviour = "transparent")]
    Slot(u64)
);

impl Slot {
    /// Later than any slot of a real chain.
    pub const MAX: Slot = Slot(u64::MAX);

    /// Each in the range, in order.
    pub fn range(range: Range<Slot>) -> impl DoubleEndedIterator<Item = Slot> + Clone {
        (range.start.0..range.end.0).map(Slot)
    }

    /// Each from this one up to and including `last`.
    pub fn through(self, last: Slot) -> impl DoubleEndedIterator<Item = Slot> + Clone {
        (self.0..=last.0).map(Slot)
    }

    /// This many slots later, or [`Slot::MAX`].
    pub fn saturating_add(self, slots: u64) -> Slot {
        Slot(self.0.saturating_add(slots))
    }

    /// This many slots earlier, or the slot of genesis.
    pub fn saturating_sub(self, slots: u64) -> Slot {
        Slot(self.0.saturating_sub(slots))
    }

    /// This many slots earlier, unless that is before genesis.
    pub fn checked_sub(self, slots: u64) -> Option<Slot> {
        self.0.checked_sub(slots).map(Slot)
    }

    /// How many slots after `earlier` this is; none if it is before.
    pub fn since(self, earlier: Slot) -> Option<u64> {
        self.0.checked_sub(earlier.0)
    }
}

impl Add<u64> for Slot {
    type Output = Slot;

    fn add(self, slots: u64) -> Slot {
        Slot(self.0 + slots)
    }
}

impl AddAssign<u64> for Slot {
    fn add_assign(&mut self, slots: u64) {
        self.0 += slots;
    }
}

impl Sub<u64> for Slot {
    type Output = Slot;

    fn sub(self, slots: u64) -> Slot {
        Slot(self.0 - slots)
    }
}

impl TreeHash for Slot {
    fn tree_hash_type() -> TreeHashType {
        u64::tree_hash_type()
    }

    fn tree_hash_packed_encoding(&self) -> PackedEncoding {
        self.0.tree_hash_packed_encoding()
    }

    fn tree_hash_packing_factor() -> usize {
        u64::tree_hash_packing_factor()
    }

    fn tree_hash_root(&self) -> Hash256 {
        self.0.tree_hash_root()
    }
}
