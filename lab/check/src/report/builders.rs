//! How much of what was released up to 250 ms after one-third slot the builders held at two-thirds slot.
//!
//! The late part is not owed. It is reported so that no other figure can be bought by holding votes back.

use std::ops::AddAssign;

use serde::{Serialize, Serializer};

/// A vote counts once for each builder that is connected to its node.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(crate) struct AtBuilders {
    pub(crate) all: Part,
    pub(crate) after_third: Part,
}

/// Written as a share, or as `null` if it is of nothing.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Part {
    pub(crate) held: u64,
    pub(crate) of: u64,
}

impl Part {
    pub(super) fn share(self) -> Option<f64> {
        (self.of > 0).then(|| self.held as f64 / self.of as f64)
    }
}

impl AddAssign for AtBuilders {
    fn add_assign(&mut self, other: Self) {
        for (ours, theirs) in [(&mut self.all, other.all), (&mut self.after_third, other.after_third)] {
            *ours = Part { held: ours.held + theirs.held, of: ours.of + theirs.of };
        }
    }
}

impl Serialize for Part {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.share().serialize(serializer)
    }
}
