//! Which of several sources of a chain is asked: a node's beacon nodes, or a remote signer's nodes.
//!
//! A source is known by its place in the operator's list. The best standing wins, and among equals the earlier place.

/// How well a source serves, from worst to best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    /// It is not known to be on our chain and fork.
    Unknown,
    /// It is, but is not synced. While there is none better, a client's other business still goes to it.
    Unusable,
    /// It says that it is synced, but keeps us waiting, refuses values or is stuck. While none is better it is still asked.
    Slow,
    /// It is synced and prompt, but another has what it lacks: an execution client, or the latest block.
    Crippled,
    /// Nothing is known against it.
    Usable,
}

/// Whether this source is as good as any, and at least `lowest`.
pub fn is_asked(all: &[Standing], rank: usize, lowest: Standing) -> bool {
    all[rank] >= lowest && all.iter().all(|other| *other <= all[rank])
}

/// The first of those.
pub fn first_asked(all: &[Standing], lowest: Standing) -> Option<usize> {
    in_order(all, lowest).first().copied()
}

/// All that are at least `lowest`, the best first.
pub fn in_order(all: &[Standing], lowest: Standing) -> Vec<usize> {
    let mut ranks = Vec::from_iter((0..all.len()).filter(|rank| all[*rank] >= lowest));
    ranks.sort_by_key(|rank| std::cmp::Reverse(all[*rank]));
    ranks
}

#[cfg(test)]
mod tests {
    use super::Standing::*;
    use super::*;

    #[test]
    fn the_best_standing_comes_first_and_then_the_operators_order() {
        let all = [Slow, Unknown, Crippled, Unusable, Crippled];
        assert_eq!(in_order(&all, Unusable), [2, 4, 0, 3]);
        assert_eq!([Slow, Usable].map(|lowest| first_asked(&all, lowest)), [Some(2), None]);
        assert_eq!([0, 2, 4].map(|rank| is_asked(&all, rank, Slow)), [false, true, true]);
    }
}
