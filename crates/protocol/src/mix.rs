//! A short hash, which is the same at every node.

/// One step of the protocol's short hashes, which only tell honest nodes' states apart.
pub(crate) fn mix(state: u64, word: u64) -> u64 {
    const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    let once = (state ^ word).wrapping_mul(MULTIPLIER);
    (once ^ once >> 32).wrapping_mul(MULTIPLIER)
}
