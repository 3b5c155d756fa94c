//! Rule 10, ahead of the rounds: the next column finds out that the one before it is gone, and tells the rows.
//!
//! Whoever has lost all of a row's mergers says so to their *standbys*, the nodes that would take their place. Only those
//! probe the column. Everyone else probes just its own row's mergers, once a standby has taken over. So nothing is sent
//! while one twin of each row answers, and no node gives up a column on another's word alone.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::IteratorRandom;
use types::NodeId;

use crate::column::egress::{Io, Turn};
use crate::column::policy::{NEVER, Place, SLACK, Scene};
use crate::wire::Item;
use crate::{CommitteeIndex, Peer, Row, Time};

/// So many live nodes of our row are probed beside the column, and all but one must answer. In a split they do not, and
/// nor where it is we or the whole network that is slow.
const CONTROLS: usize = 6;
/// How often a notice is sent. A source that misses them all keeps its votes from everyone.
const NOTICES: usize = 3;

/// A column's silence is being tested. Meanwhile it is no sign of a split.
#[derive(Debug)]
struct Trial {
    since: Time,
    /// Who must all stay silent, and who must answer.
    called: Vec<NodeId>,
    controls: Vec<NodeId>,
    /// Whether a silent row is not enough, so that more of the column are yet to be called.
    is_opening: bool,
}

/// We have taken a column's place, and tell a row so.
#[derive(Debug, Default)]
struct Notice {
    sent: usize,
    due: Time,
}

/// One slot's watch. A column goes by its first committee.
#[derive(Debug, Default)]
pub(crate) struct Standby {
    reported: BTreeSet<(CommitteeIndex, Row)>,
    trials: BTreeMap<CommitteeIndex, Trial>,
    /// The columns that have answered in a trial, and the earliest for another.
    cleared: BTreeMap<CommitteeIndex, Time>,
    /// The nodes whose notice has been tested.
    heeded: BTreeSet<(CommitteeIndex, NodeId)>,
    /// The rows in which a standby has taken over.
    turned: BTreeSet<(CommitteeIndex, Row)>,
    taken: BTreeSet<CommitteeIndex>,
    notices: BTreeMap<(CommitteeIndex, Row), Notice>,
}

fn columns(scene: &Scene) -> std::ops::Range<CommitteeIndex> {
    let count = scene.place.topology.columns().min(scene.view.committees.len());
    0..if scene.effort.standby_calls == 0 { 0 } else { count as CommitteeIndex }
}

fn standbys(place: &Place, row: Row, column: CommitteeIndex) -> impl Iterator<Item = NodeId> + '_ {
    place.mergers_after(1, row, column)
}

fn stands_by(place: &Place, column: CommitteeIndex) -> bool {
    standbys(place, place.row, column).any(|it| place.is_me(it))
}

/// Whether a node may tell our row that a column is gone: a standby of ours, or of the row that stands in for it.
fn speaks_for_us(node: NodeId, column: CommitteeIndex, place: &Place) -> bool {
    place.rows_from(place.row).take(2).flat_map(|row| standbys(place, row, column)).any(|it| it == node)
}

/// Whoever silences a column may reach some of its standbys too. Their twins make up for those.
fn set_aside<P>(column: CommitteeIndex, is_aside: bool, place: &Place, io: &mut Io<P>) {
    let mergers =
        place.rows().flat_map(|row| place.topology.mergers(row, column).chain(standbys(place, row, column)));
    mergers.for_each(|node| io.peers.set_aside(node, is_aside));
}

impl Standby {
    /// A peer says that a column is gone. It matters whether that `is_our_supplier` of anything.
    pub(crate) fn take<P>(
        &mut self,
        from: Peer,
        column: CommitteeIndex,
        is_our_supplier: bool,
        scene: &Scene,
        io: &mut Io<P>,
    ) {
        let place = &scene.place;
        if !columns(scene).contains(&column) {
            return;
        }
        if stands_by(place, column) {
            // It has missed our notices, or is not among those who get them.
            if place.takeovers(column) == 1 && place.merger_for(from, column).is_none() {
                io.outbox.put(from, scene.slot(), &Item::Gone(column), Turn::Reply);
            }
            self.open(column, scene, io);
        } else if let Peer::Node(node) = from
            && (speaks_for_us(node, column, place)
                || (is_our_supplier && place.me.is_none())
                || place.topology.row_of(node).is_some_and(|row| self.has_told(node, column, row, place)))
            && self.heeded.insert((column, node))
        {
            self.cleared.remove(&column);
            self.open(column, scene, io);
        }
    }

    /// A node has asked for our cells of a committee, so it has taken over there.
    pub(crate) fn hear_of_new_merger<P>(
        &mut self,
        from: Peer,
        committee: CommitteeIndex,
        scene: &Scene,
        io: &mut Io<P>,
    ) {
        let (place, column) = (&scene.place, committee % scene.place.topology.columns() as CommitteeIndex);
        let is_standby = |row: &Row| standbys(place, *row, column).any(|it| Peer::Node(it) == from);
        if let Some(row) = place.row_of(from).filter(is_standby)
            && columns(scene).contains(&column)
            && stands_by(place, column)
        {
            self.turned.insert((column, row));
            self.open(column, scene, io);
        }
    }

    /// Whether a column's silence would show that it is gone. In trouble that takes the word of most rows.
    fn is_plain<P>(&self, column: CommitteeIndex, place: &Place, io: &Io<P>) -> bool {
        !stands_by(place, column) || !io.peers.may_be_split() || self.have_most_turned(column, place)
    }

    fn have_most_turned(&self, column: CommitteeIndex, place: &Place) -> bool {
        2 * self.turned.range((column, 0)..=(column, Row::MAX)).count() > place.rows().len()
    }

    /// A column is not gone. Its nodes may still be the standbys of one that is.
    fn count_again<P>(&self, column: CommitteeIndex, place: &Place, io: &mut Io<P>) {
        set_aside(column, false, place, io);
        self.taken.iter().for_each(|it| set_aside(*it, true, place, io));
    }

    fn has_told(&self, node: NodeId, column: CommitteeIndex, row: Row, place: &Place) -> bool {
        self.reported.contains(&(column, row)) && standbys(place, row, column).any(|it| it == node)
    }

    fn open<P>(&mut self, column: CommitteeIndex, scene: &Scene, io: &mut Io<P>) {
        let (place, times) = (&scene.place, &scene.times);
        let is_opening = stands_by(place, column);
        if place.takeovers(column) > 0
            || place.i_merge(column)
            || io.now >= if is_opening { times.last_call } else { times.deadline }
            || self.trials.contains_key(&column)
            || self.cleared.get(&column).is_some_and(|until| io.now < *until)
        {
            return;
        }
        set_aside(column, true, place, io);
        if !self.is_plain(column, place, io) {
            return self.count_again(column, place, io);
        }
        let mut trial = Trial { since: io.now, called: Vec::new(), controls: Vec::new(), is_opening };
        trial.call(place.mergers(place.row, column), scene, io);
        // After a false alarm, the next costs only the probes of our own row's mergers.
        if is_opening && !self.cleared.contains_key(&column) {
            trial.call_column(column, scene, io);
        }
        self.trials.insert(column, trial);
    }

    /// Peers have fallen silent. Tells the standbys of each row that has no merger left.
    pub(crate) fn report<P>(&mut self, scene: &Scene, io: &mut Io<P>) {
        let place = &scene.place;
        if io.peers.is_troubled() || io.now >= scene.times.last_call || columns(scene).is_empty() {
            return;
        }
        let lost = io.peers.tried().filter(|it| io.peers.is_lost(*it));
        for row in BTreeSet::from_iter(lost.filter_map(|it| place.topology.row_of(it))) {
            for column in columns(scene).filter(|it| place.takeovers(*it) == 0 && !place.i_merge(*it)) {
                if self.trials.contains_key(&column)
                    || !place.mergers(row, column).all(|it| io.peers.is_lost(it))
                    || !self.reported.insert((column, row))
                {
                    continue;
                }
                for node in standbys(place, row, column).filter(|it| !place.is_me(*it)) {
                    io.outbox.put(Peer::Node(node), scene.slot(), &Item::Gone(column), Turn::Wave);
                }
                if row == place.row && stands_by(place, column) {
                    self.open(column, scene, io);
                }
            }
        }
    }

    /// Ends the trials that can be ended, and returns the columns that are gone.
    pub(crate) fn judge<P>(&mut self, scene: &Scene, io: &mut Io<P>) -> Vec<CommitteeIndex> {
        let (place, mut gone) = (&scene.place, Vec::new());
        for (column, mut trial) in std::mem::take(&mut self.trials) {
            let has_answered = |node: &&NodeId| io.peers.has_answered_since(**node, trial.since);
            let is_refuted =
                trial.called.iter().any(|it| has_answered(&it)) || !self.is_plain(column, place, io);
            let is_silent = trial.called.iter().all(|it| io.peers.is_silent(*it));
            let are_in = trial.controls.iter().filter(has_answered).count() + 1 >= trial.controls.len()
                || self.have_most_turned(column, place);
            let is_overdue = io.now >= trial.since + 2 * scene.times.trips.far + 8 * SLACK;
            // The rounds may have come to the same finding.
            if place.takeovers(column) > 0 || (is_silent && are_in && !is_refuted && !trial.is_opening) {
                self.taken.insert(column);
                gone.push(column);
            } else if is_refuted || is_overdue {
                self.count_again(column, place, io);
                self.cleared.insert(column, io.now + 2 * SLACK);
            } else {
                if is_silent && trial.is_opening {
                    trial.call_column(column, scene, io);
                }
                self.trials.insert(column, trial);
            }
        }
        gone
    }

    /// As a new merger, tells our row, and any whose standbys are lost and for which we stand in. Those who `follow` a
    /// column here know already. Returns when that is next due.
    pub(crate) fn notify<P>(
        &mut self,
        follows: impl Fn(Peer, CommitteeIndex) -> bool,
        scene: &Scene,
        io: &mut Io<P>,
    ) -> Time {
        let (place, mut next) = (&scene.place, NEVER);
        for &column in self.taken.iter().filter(|it| stands_by(place, **it) && io.now < scene.times.deadline)
        {
            let is_ours = |row: &Row| {
                let is_orphaned = || standbys(place, *row, column).all(|it| io.peers.is_silent(it));
                *row == place.row || (is_orphaned() && place.rows_from(*row).nth(1) == Some(place.row))
            };
            for row in Vec::from_iter(place.rows().filter(is_ours)) {
                let notice = self.notices.entry((column, row)).or_default();
                if notice.due <= io.now {
                    notice.sent += 1;
                    notice.due =
                        if notice.sent < NOTICES { io.now + SLACK + scene.times.trips.near } else { NEVER };
                    let members = place.topology.members(row).iter().filter(|it| !place.is_me(**it));
                    for peer in members.map(|it| Peer::Node(*it)).filter(|it| !follows(*it, column)) {
                        io.outbox.put(peer, scene.slot(), &Item::Gone(column), Turn::Wave);
                    }
                }
                next = next.min(notice.due);
            }
        }
        next
    }
}

impl Trial {
    fn call<P>(&mut self, nodes: impl Iterator<Item = NodeId>, scene: &Scene, io: &mut Io<P>) {
        for node in nodes {
            if !io.peers.is_silent(node) {
                io.probe(node, scene.slot(), Turn::Wave);
            }
            self.called.push(node);
        }
    }

    /// The nearest answer soonest. A split by region leaves them in reach, and then the column is not gone.
    fn call_column<P>(&mut self, column: CommitteeIndex, scene: &Scene, io: &mut Io<P>) {
        let place = &scene.place;
        let others = scene.rows.iter().skip(1).flat_map(|row| place.mergers(*row, column));
        self.call(others.take(scene.effort.standby_calls), scene, io);
        let row = place.topology.members(place.row).iter().copied();
        let is_fit =
            |it: &NodeId| !place.is_me(*it) && !place.merges(*it, column) && !io.peers.is_silent(*it);
        self.controls = row.filter(is_fit).choose_multiple(&mut io.rng, CONTROLS);
        self.controls.iter().for_each(|it| io.probe(*it, scene.slot(), Turn::Wave));
        self.is_opening = false;
    }
}
