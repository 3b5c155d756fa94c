//! Rule 6: what the replies to our digests say of one committee.
//!
//! A reply is only its sender's word, and one lie can name every committee. So it matters whether those that differ
//! outvote those that agree. Whoever holds what few others do is outvoted too, and its request then shows that.

use crate::Peer;
use crate::column::tally::Holding;
use crate::wire::Mark;

/// What one round's replies have found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Finding {
    Nothing,
    /// A peer may hold what we lack.
    Differs,
    /// Most do.
    Outvoted,
}

#[derive(Debug, Default)]
pub(crate) struct Doubt {
    pub(crate) is_raised: bool,
    /// Whether a peer held just what we did in the last round.
    pub(crate) is_shared: bool,
    /// Whether all that replied in the last round held only what we did before.
    pub(crate) is_ahead: bool,
    /// How many more have lately differed than agreed.
    dissent: isize,
    /// How many have shown a smaller set than ours, which we never held. One is as a rule from a node that is behind.
    lesser: usize,
    /// The last that differed and have not been asked since, and by how many votes each held more.
    pub(crate) dissenters: Vec<(Peer, usize)>,
    deficit: usize,
}

impl Doubt {
    /// Takes a round's replies for a committee of this `size`: so many that `agreed`, and the others' salts and marks.
    pub(crate) fn hear(
        &mut self,
        agreed: usize,
        replies: impl Iterator<Item = (Peer, u16, Mark)>,
        holding: &Holding,
        size: usize,
    ) -> Finding {
        let (mut dissenters, mut differs, mut is_any_behind) = (Vec::new(), false, false);
        (self.is_shared, self.dissent) = (agreed > 0, self.dissent.signum() - agreed as isize);
        for (from, salt, mark) in replies.filter(|(.., mark)| usize::from(mark.count) <= size) {
            let (history, count) = (holding.history_for(salt), usize::from(mark.count));
            if let Some(held) = history.find(mark, salt) {
                self.is_shared |= held == history.now();
                is_any_behind |= held != history.now();
                self.dissent -= isize::from(count > 0);
                continue;
            }
            let is_lesser = count < history.now().len();
            (self.dissent, self.lesser) = (self.dissent + 1, self.lesser + usize::from(is_lesser));
            differs |= !is_lesser || self.lesser >= 2;
            dissenters.push((from, count.saturating_sub(history.now().len())));
        }
        self.is_ahead = is_any_behind && !self.is_shared && dissenters.is_empty();
        self.deficit = dissenters.iter().map(|it| it.1).filter(|more| *more > 0).min().unwrap_or(0);
        if dissenters.is_empty() {
            return Finding::Nothing;
        }
        self.dissenters = dissenters;
        match differs || !self.is_shared {
            true if self.dissent > 0 => Finding::Outvoted,
            true => Finding::Differs,
            false => Finding::Nothing,
        }
    }

    pub(crate) fn is_outvoted(&self) -> bool {
        self.dissent > 0
    }

    /// The least by which a reply of the last round showed more votes than we held, if any did.
    pub(crate) fn deficit(&self) -> usize {
        self.deficit
    }
}
