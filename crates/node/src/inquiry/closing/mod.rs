//! Compares a slot that has ended with a sample of roster peers, before the node says that it has witnessed it.
//!
//! What a node hears during a slot says nothing of the slot's last part: a cut may begin then, and the last votes go only
//! to their column. So it asks afterwards, when no peer can count another vote. Each answer shows that its sender is
//! still in reach, and whose votes it has that this node lacks. The sample has a merger of each committee, and some nodes
//! of every row. A peer that did not know our head could count no vote for it, so if most did not, nothing is borne out.
//! Nor is it unless a [`poll`] finds over two thirds of the roster in reach.
//! Times are by a steady clock.

mod poll;
#[cfg(test)]
mod tests;
mod wire;

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use protocol::{CommitteeIndex, Peer, PeerHealth, Row, SlotView};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use types::{Hash256, NodeId, Seats, Slot};

use self::poll::Poll;
use self::wire::Mark;
pub(crate) use self::wire::{ValueTag, tag_of};
pub use self::wire::{Voters, compared_slot};

/// How many are asked beside the mergers.
const OTHERS: usize = 16;
/// How often a silent peer is asked.
const TRIES: u32 = 4;
const LONGEST_PAUSE: Duration = Duration::from_millis(250);
/// However short the slots, a peer on a busy machine gets so long.
const SHORTEST_PAUSE: Duration = Duration::from_millis(125);
/// The silent are waited for so long, unless the node stands still. That outlasts the longest round trip that is promised,
/// between clocks that are the furthest apart.
pub(crate) const LONGEST_COMPARISON: Duration = LONGEST_PAUSE.saturating_mul(TRIES);
/// A poll that is still open after so long asks more. The last try is no sooner.
const WIDENS_AFTER: Duration = SHORTEST_PAUSE.saturating_mul(TRIES - 1);
/// Of so many slots a node can tell others what it holds.
const KEPT: usize = 4;

pub(crate) fn union(mut voters: Voters, others: &Voters) -> Voters {
    others.iter().for_each(|(index, seats)| voters.entry(*index).or_default().add(seats));
    voters
}

/// What the sample has said.
#[derive(Debug, PartialEq)]
pub struct Compared {
    /// The share of those in reach during the slot who still were afterwards. It is 0 if most of these did not know our head,
    /// or the poll has not shown over two thirds of the roster.
    pub(crate) still_in_reach: f64,
    /// Whether one of them has a vote that this node lacks, or a third would not say.
    pub(crate) has_more: bool,
    /// Whose those are, as far as the answers had room.
    pub(crate) lacking: Voters,
}

impl Default for Compared {
    /// With nobody to ask.
    fn default() -> Self {
        Self { still_in_reach: 1.0, has_more: false, lacking: Voters::new() }
    }
}

/// Who had voted in a slot at its end, by committee.
struct Tally {
    slot: Slot,
    seats: Vec<Seats>,
    marks: Vec<Mark>,
    /// Those that the node knew, its head first.
    values: Vec<ValueTag>,
}

struct Comparison {
    view: Arc<SlotView>,
    ours: Arc<Tally>,
    /// The sample, and whether each has answered. A roster node is in its own.
    sample: BTreeMap<NodeId, bool>,
    /// Those of them that are asked only for their votes, and do not count as in reach.
    returned: Vec<NodeId>,
    poll: Option<Poll>,
    /// How many have answered that they did not know our head.
    without_head: usize,
    /// How many have answered without saying what they hold.
    blank: usize,
    tries_left: u32,
    due: Duration,
    first_asked: Option<Duration>,
    found: Compared,
}

impl Comparison {
    fn silent(&self) -> impl Iterator<Item = NodeId> {
        self.sample.iter().filter(|(_, has_answered)| !**has_answered).map(|(node, _)| *node)
    }

    fn awaits_quorum(&self) -> bool {
        self.poll.as_ref().is_some_and(|poll| !poll.has_passed())
    }

    fn is_over(&self, now: Duration) -> bool {
        (self.silent().next().is_none() && !self.awaits_quorum()) || (self.tries_left == 0 && self.due <= now)
    }

    /// Most of the sample is of one row, so each row counts by its size.
    fn share_answering(&self) -> f64 {
        let (topology, mut rows) = (self.view.topology(), BTreeMap::<_, (f64, f64)>::new());
        let steady = self.sample.iter().filter(|(node, _)| !self.returned.contains(node));
        for (row, has_answered) in steady.filter_map(|(it, has)| Some((topology.row_of(*it)?, *has))) {
            let (answered, asked) = rows.entry(row).or_default();
            (*answered, *asked) = (*answered + f64::from(has_answered), *asked + 1.0);
        }
        let size = |row: &_| topology.members(*row).len() as f64;
        let answering: f64 = rows.iter().map(|(row, (answered, asked))| size(row) * answered / asked).sum();
        answering / rows.keys().map(size).sum::<f64>().max(1.0)
    }
}

/// This node's comparisons, and its part in those of others.
pub struct Closing {
    /// Newest first.
    tallies: VecDeque<Arc<Tally>>,
    /// Oldest first.
    open: VecDeque<Comparison>,
    /// Draws the samples.
    rng: StdRng,
    /// Orders the roster for the polls.
    seed: u64,
    /// How many the last poll that passed took. Those that were down then are likely to be still.
    polled: usize,
}

impl Default for Closing {
    fn default() -> Self {
        Self::seeded(rand::random())
    }
}

impl Closing {
    /// One seed always draws the same samples.
    pub fn seeded(seed: u64) -> Self {
        let (tallies, open) = Default::default();
        Self { tallies, open, rng: StdRng::seed_from_u64(seed), seed, polled: 0 }
    }

    /// A slot has ended, and this node knows of these votes. It knew the values with these `roots`, its head first.
    pub fn ended(&mut self, view: &SlotView, voters: &Voters, roots: &[Hash256]) {
        let committees = 0..view.committees.len() as CommitteeIndex;
        let seats = Vec::from_iter(committees.map(|index| voters.get(&index).cloned().unwrap_or_default()));
        let marks = seats.iter().map(|seats| Mark::of(view.slot, seats)).collect();
        let values = roots.iter().map(tag_of).collect();
        self.tallies.truncate(KEPT - 1);
        self.tallies.push_front(Arc::new(Tally { slot: view.slot, seats, marks, values }));
    }

    /// Compares the slot that has just [ended](Self::ended) with some of the peers that were `in_reach` in it.
    pub fn compare(&mut self, view: &Arc<SlotView>, us: Option<NodeId>, in_reach: Vec<NodeId>) {
        let Some(ours) = self.tallies.front().cloned() else { return };
        let asked = sample(view, in_reach, &mut self.rng).into_iter().map(|node| (node, false));
        self.open.push_back(Comparison {
            view: view.clone(),
            ours,
            sample: asked.chain(us.map(|node| (node, true))).collect(),
            returned: Vec::new(),
            poll: None,
            without_head: 0,
            blank: 0,
            tries_left: TRIES,
            due: Duration::ZERO,
            first_asked: None,
            found: Compared::default(),
        });
    }

    /// Has that comparison show that over two thirds of the roster are in reach: `us`, and enough of those that are
    /// `counted` on. The ones with no inbound port cannot be asked, and are taken to be like the rest.
    pub(crate) fn poll(&mut self, us: Option<NodeId>, counted: &[NodeId], has_port: impl Fn(NodeId) -> bool) {
        let Some(open) = self.open.back_mut() else { return };
        let topology = open.view.topology();
        let nodes: usize = topology.rows().iter().map(Vec::len).sum();
        let own = f64::from(us.is_some_and(|us| topology.row_of(us).is_some()));
        let needed = (2.0 * nodes as f64 / 3.0 - own) / counted.len() as f64;
        let pool = Vec::from_iter(counted.iter().copied().filter(|node| has_port(*node)));
        open.poll = (!pool.is_empty()).then(|| Poll::new(self.seed, pool, needed, self.polled));
    }

    /// Whether a slot that has ended has yet to show that.
    pub(crate) fn awaits_quorum(&self) -> bool {
        self.open.iter().any(Comparison::awaits_quorum)
    }

    /// A node that has no place for a guest gives it no answer, but its refusal shows that it is in reach.
    /// `refused_since` gives those that have sent one since that time.
    pub(crate) fn take_refusals(&mut self, refused_since: impl Fn(Duration) -> Vec<NodeId>) {
        for open in self.open.iter_mut().filter(|it| it.awaits_quorum()) {
            if let Some((poll, began)) = open.poll.as_mut().zip(open.first_asked) {
                refused_since(began).into_iter().for_each(|node| _ = poll.take(node));
            }
        }
    }

    /// Adds peers that were out of reach for a part of that slot. They are the likeliest to have other votes.
    pub fn compare_also(&mut self, mut returned: Vec<NodeId>) {
        let Some(open) = self.open.back_mut() else { return };
        returned.retain(|node| !open.sample.contains_key(node));
        returned.shuffle(&mut self.rng);
        returned.truncate(OTHERS);
        open.sample.extend(returned.iter().map(|node| (*node, false)));
        open.returned = returned;
    }

    /// A guest that has patrons deals with few mergers, and only mergers have the last votes. So where the sample has none
    /// of a committee, this adds those of our own row that are not among the `peers` which were tried in that slot.
    pub fn compare_untried(&mut self, peers: &[PeerHealth]) {
        let Some(open) = self.open.back_mut() else { return };
        let topology = open.view.topology();
        let is_tried = |node: &NodeId| peers.iter().any(|it| it.peer == Peer::Node(*node));
        let tried_in = |row: &Row| topology.members(*row).iter().filter(|it| is_tried(it)).count();
        let row = (0..topology.rows().len() as Row).max_by_key(tried_in).unwrap_or(0);
        for column in 0..open.view.committees.len().min(topology.columns()) as CommitteeIndex {
            if !open.sample.keys().any(|node| topology.merges(*node, column)) {
                let untried = topology.mergers(row, column).filter(|it| !is_tried(it));
                open.sample.extend(untried.clone().map(|node| (node, false)));
                open.returned.extend(untried);
            }
        }
    }

    /// Gives `send` the questions that are due.
    pub fn ask(&mut self, now: Duration, mut send: impl FnMut(NodeId, &[u8])) {
        for open in self.open.iter_mut().filter(|it| it.tries_left > 0 && it.due <= now) {
            let question =
                wire::encode_question(open.ours.slot, &open.ours.marks, open.ours.values.first().copied());
            let pause = (open.view.length / 16).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
            if pause * (TRIES - open.tries_left) >= WIDENS_AFTER {
                open.poll.iter_mut().for_each(Poll::widen);
            }
            let polled = open.poll.iter().flat_map(Poll::silent).filter(|it| !open.sample.contains_key(it));
            open.silent().chain(polled).for_each(|node| send(node, &question));
            open.tries_left -= 1;
            open.first_asked.get_or_insert(now);
            open.due =
                now + if open.tries_left > 0 { pause } else { LONGEST_COMPARISON - pause * (TRIES - 1) };
        }
    }

    /// To a question about a `slot` that is over here. If this life did not run it, an earlier one may have had any vote.
    pub fn answer(&self, slot: Slot, question: &[u8]) -> Vec<u8> {
        let Some(Tally { seats, marks, values, .. }) =
            self.tallies.iter().map(|it| &**it).find(|it| it.slot == slot)
        else {
            return wire::encode_answer(slot, true, std::iter::empty());
        };
        let mut differing = Vec::new();
        for (((ours, theirs), seats), index) in marks.iter().zip(wire::marks_in(question)).zip(seats).zip(0..)
        {
            let excess = i32::from(ours.count) - i32::from(theirs.count);
            differing.extend((*ours != theirs).then_some((excess, (index, seats))));
        }
        differing.sort_by_key(|(excess, _)| Reverse(*excess));
        let has_more = differing.first().is_some_and(|(excess, _)| *excess >= 0);
        let mut answer =
            wire::encode_answer(slot, has_more, differing.into_iter().map(|(_, committee)| committee));
        answer.extend(wire::head_in(question).filter(|it| !values.contains(it)).map(|_| wire::HEAD_UNKNOWN));
        answer
    }

    /// Takes a peer's first answer.
    pub fn take(&mut self, from: NodeId, slot: Slot, answer: &[u8]) {
        let Some(open) = self.open.iter_mut().rfind(|it| it.view.slot == slot) else { return };
        let is_polled = open.poll.as_mut().is_some_and(|poll| poll.take(from));
        let is_sampled = open.sample.get_mut(&from).is_some_and(|has| !std::mem::replace(has, true));
        if !is_polled && !is_sampled {
            return;
        }
        open.without_head += usize::from(is_sampled && wire::says_head_unknown(slot, answer));
        open.blank += usize::from(is_sampled && wire::is_blank(slot, answer));
        // They are in reach, but as to votes they are silent.
        open.found.has_more |= 3 * open.blank >= open.sample.len().max(1);
        let sizes = Vec::from_iter(open.view.committees.iter().map(|it| it.size()));
        let (has_more, theirs) = wire::decode_answer(slot, answer, &sizes);
        for (index, seats) in theirs {
            let lacking = seats.difference(&open.ours.seats[usize::from(index)]);
            if !lacking.is_empty() {
                open.found.lacking.entry(index).or_default().add(&lacking);
            }
        }
        // One that is only polled may take no part in any slot, and then always says that it may have more.
        open.found.has_more |= (has_more && is_sampled) || !open.found.lacking.is_empty();
    }

    /// The oldest comparison, once all have answered or have had their time.
    pub fn next_result(&mut self, now: Duration) -> Option<(Slot, Compared)> {
        self.open.front().filter(|it| it.is_over(now))?;
        self.give_up()
    }

    /// Ends the oldest comparison with the answers so far.
    pub(crate) fn give_up(&mut self) -> Option<(Slot, Compared)> {
        let over = self.open.pop_front()?;
        let is_head_rare = 2 * over.without_head > over.sample.len() - over.silent().count();
        let polled = over.poll.as_ref().map_or(Some(self.polled), Poll::end);
        self.polled = polled.unwrap_or(self.polled);
        let still_in_reach = if is_head_rare || polled.is_none() { 0.0 } else { over.share_answering() };
        Some((over.view.slot, Compared { still_in_reach, ..over.found }))
    }

    /// Whether a peer that answers about this slot now would also be in time for an inquiry's last wave.
    pub(crate) fn has_just_begun(&self, slot: Slot, now: Duration) -> bool {
        let open = self.open.iter().filter(|it| it.view.slot == slot);
        open.filter_map(|it| it.first_asked).any(|at| now <= at + super::WIDEST_GAP)
    }

    pub(crate) fn is_comparing(&self, slot: Slot) -> bool {
        self.open.iter().any(|it| it.view.slot == slot)
    }

    /// When to [ask](Self::ask) again, or to look for a result.
    pub fn next_due(&self) -> Option<Duration> {
        let later = self.open.iter().skip(1).filter(|it| it.tries_left > 0);
        self.open.front().into_iter().chain(later).map(|it| it.due).min()
    }
}

/// Some of these nodes from each row in turn, and a merger of every committee that those do not merge.
fn sample(view: &SlotView, mut nodes: Vec<NodeId>, rng: &mut StdRng) -> Vec<NodeId> {
    let (topology, mut taken) = (view.topology(), BTreeMap::<_, usize>::new());
    nodes.shuffle(rng);
    nodes.sort_by_cached_key(|node| {
        *taken.entry(topology.row_of(*node)).and_modify(|it| *it += 1).or_default()
    });
    let rest = nodes.split_off(OTHERS.min(nodes.len()));
    for committee in 0..view.committees.len() as CommitteeIndex {
        let merges = |node: &NodeId| topology.merges(*node, committee);
        if !nodes.iter().any(merges) {
            nodes.extend(rest.iter().copied().find(merges));
        }
    }
    nodes
}
