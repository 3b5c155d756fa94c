//! The numbers that a network's size sets.

use super::place::{ENOUGH_MERGERS, Place, WITNESSES};
use crate::wire::MOST_NAMED;

/// One in this many of a committee's votes, and no fewer than this, are more than stragglers.
pub(crate) const MUCH: usize = 32;
/// So many votes at once may be singles that keep their mergers busy.
pub(crate) const FLOOD: usize = 400;
/// A longer column makes each wave dear.
const FEW_ROWS: usize = 12;
/// From so many on, a hostile fifth holds both mergers of some row in two committees of three. Under that, a guard loses
/// more votes than it saves (`journal/censors.md`).
const GUARDED_ROWS: usize = 28;
/// A frame to each of so many mergers, and the check of each answer, take about a slack on half a core.
const FEW_MERGERS: usize = 128;

/// A request to follow stands for fewer slots than this.
pub(crate) const LONGEST_STANDING: u64 = 4;
/// So many of a node's suppliers are asked anew in each slot. Their acks show a fault, and a clock that has been set.
const RENEWED: usize = 8;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Effort {
    /// Once in how many slots a request to follow is made in our row.
    pub(crate) standing: u64,
    /// Whether a node can afford to deal with every merger of every committee, and to mend late votes beside owed ones.
    pub(crate) is_small: bool,
    /// Whether a go-between deals only with each region's first merger, since all are too many.
    pub(crate) has_heads: bool,
    /// Whether spares are soon needed, go-betweens may stand in a row, and builders be such.
    pub(crate) has_few_rows: bool,
    /// Whether signs of censors put a node on guard.
    pub(crate) guards: bool,
    /// The frames of a round's allowance: for what only we lack, and in all while we and the network are short of CPU.
    pub(crate) own_requests: usize,
    pub(crate) congested: usize,
    /// How many sources an audit may ask while the network lags.
    pub(crate) audited: usize,
    /// After a fault, how many steps a node takes in doubt before it turns to witnesses.
    pub(crate) excused: usize,
    /// Spares fill a column up to so many witnesses, and so many suppliers, although some of its mergers answer.
    pub(crate) witnesses: usize,
    pub(crate) suppliers: usize,
    /// How many more mergers are asked beside a far one.
    pub(crate) far_mergers: usize,
    /// How many probes of a pulse go beyond our row.
    pub(crate) far_probes: usize,
    /// How many nodes are asked for part of a piece whose giver is lost.
    pub(crate) searched: usize,
    /// How many peers are told whom we cannot reach, at first and in each round, and how many of those each is told of.
    pub(crate) told: usize,
    pub(crate) told_later: usize,
    pub(crate) named: usize,
    /// How many complaints must hold before a node is a go-between, at most.
    pub(crate) complaints: usize,
    /// How many of a column a standby probes beyond its row. With none, all nodes can afford to probe all of it.
    pub(crate) standby_calls: usize,
}

impl Effort {
    const SMALL: Self = Effort {
        standing: 1,
        is_small: true,
        has_heads: false,
        has_few_rows: true,
        guards: false,
        congested: 16,
        own_requests: 32,
        audited: 32,
        excused: 0,
        witnesses: 2 * WITNESSES,
        suppliers: ENOUGH_MERGERS,
        far_mergers: WITNESSES / 2,
        far_probes: 4,
        searched: 64,
        told: 32,
        told_later: 16,
        named: MOST_NAMED,
        complaints: 1,
        standby_calls: 0,
    };

    const MEDIUM: Self = Effort {
        is_small: false,
        excused: 2,
        far_mergers: 1,
        far_probes: 0,
        searched: 0,
        told_later: 4,
        named: 1,
        complaints: 4,
        ..Self::SMALL
    };

    const LARGE: Self = Effort {
        has_heads: true,
        has_few_rows: false,
        congested: 2,
        own_requests: 16,
        audited: 0,
        witnesses: 0,
        suppliers: 0,
        told: 8,
        standby_calls: WITNESSES,
        ..Self::MEDIUM
    };

    pub(crate) fn of(place: &Place, committees: usize) -> Self {
        let (rows, columns) = (place.rows().len(), committees.min(place.topology.columns()));
        let column = rows * place.topology.mergers_per_row();
        let Effort { has_few_rows, witnesses, suppliers, standby_calls, .. } = Self::SMALL;
        let effort = match () {
            () if rows >= FEW_ROWS => Self::LARGE,
            () if committees * column <= FEW_MERGERS => Self::SMALL,
            () if columns * column <= 2 * FEW_MERGERS => Self::MEDIUM,
            // A short column may be all hostile or all lost, however many others there are.
            () => Effort { has_few_rows, witnesses, suppliers, standby_calls, ..Self::LARGE },
        };
        let twins = place.topology.members(place.row).len() / place.topology.mergers_per_row();
        let standing = ((twins.min(columns) / RENEWED) as u64).clamp(1, LONGEST_STANDING);
        Effort { standing, guards: rows >= GUARDED_ROWS, ..effort }
    }
}
