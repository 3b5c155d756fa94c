//! Which block builds on which, among the latest. It tells a beacon node that is ahead from one on another fork.

use std::collections::VecDeque;

use types::Hash256;

/// Of all beacon nodes together.
const BLOCKS_KEPT: usize = 256;

/// Blocks and their parents, the newest last.
#[derive(Default)]
pub(crate) struct Lineage(VecDeque<(Hash256, Hash256)>);

impl Lineage {
    pub(crate) fn note(&mut self, block: Hash256, parent: Hash256) {
        self.0.push_back((block, parent));
        if self.0.len() > BLOCKS_KEPT {
            self.0.pop_front();
        }
    }

    pub(crate) fn parent(&self, block: Hash256) -> Option<Hash256> {
        self.0.iter().rfind(|(child, _)| *child == block).map(|(_, parent)| *parent)
    }

    /// Whether `block` is `ancestor`, or is known to descend from it.
    pub(crate) fn builds_on(&self, block: Hash256, ancestor: Hash256) -> bool {
        let line = std::iter::successors(Some(block), |block| self.parent(*block));
        line.take(self.0.len() + 1).any(|block| block == ancestor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_known_descent_counts_and_a_circle_ends() {
        let (mut lineage, block) = (Lineage::default(), Hash256::repeat_byte);
        for (child, parent) in [(2, 1), (3, 2), (4, 1), (8, 9), (9, 8)] {
            lineage.note(block(child), block(parent));
        }
        let pairs = [(3, 3), (3, 1), (4, 2), (1, 3), (8, 1)];
        let found = pairs.map(|(child, ancestor)| lineage.builds_on(block(child), block(ancestor)));
        assert_eq!(found, [true, true, false, false, false]);
    }
}
