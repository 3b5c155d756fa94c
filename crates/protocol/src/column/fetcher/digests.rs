//! Rule 6: comparing all committees at once with a few random nodes, which is how a node learns that it may lack something.
//!
//! A digest has one mark for everything. A peer that agrees replies with no mark, and any other with one for each
//! committee. Silence says nothing. Only replies are heeded, so nobody can put a node in doubt at will.

use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};
use rustc_hash::FxHashMap;
use types::NodeId;

use crate::column::egress::{Io, Turn};
use crate::column::policy::{DIGESTS_PER_SLOT, Scene, spend};
use crate::column::tally::{History, REPLY, WITH_LATE, covers_late, mark_of_all};
use crate::wire::{Item, Mark};
use crate::{Peer, Refusal, Row};

/// Rule 6: how many a node that is catching up asks at once. One honest reply among them shows what it lacks.
/// That is all of a small network, and enough of a large one even if half are down and a fifth of the rest lie.
const POLLED: usize = 32;
/// Rule 10: how many rows are asked whether they too lack a committee. Three must, and a reply may be lost or slow.
const ROWS_POLLED: usize = 4;
/// Rule 13: how many more are asked in each round on guard. With a fifth hostile, two in three hold an honest total.
const VOUCHERS: usize = 6;

/// A peer's marks, under this salt.
pub(crate) type Reply = (Peer, u16, Vec<Mark>);

/// What a digest, or a reply to ours, shows of its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Likeness {
    Unknown,
    /// It has asked with the mark of just what we hold.
    Same,
    /// It has caught up, and says that it holds just what we do.
    Agreed,
}

#[derive(Debug, Default)]
pub(crate) struct Digests {
    has_sent: bool,
    /// Who has yet to reply to a digest, and its salt and mark.
    awaited: Vec<(Peer, u16, Mark)>,
    /// Who has yet to reply to a question of rule 10, and with what salt.
    polled: Vec<(Peer, u16)>,
    /// How many have agreed since the last round.
    agreed: usize,
    /// The salt and mark of the last digests, and how many of their replies have yet to agree.
    last: Option<(u16, Mark, usize)>,
    replies: Vec<Reply>,
    answered: FxHashMap<Peer, usize>,
}

impl Digests {
    /// Unless it `is_heeded`, only the probes leave. One that `is_poll` goes to many.
    pub(crate) fn send<'a, P>(
        &mut self,
        held: impl Iterator<Item = &'a History>,
        (is_heeded, is_poll): (bool, bool),
        scene: &Scene,
        io: &mut Io<P>,
    ) {
        let salt =
            io.rng.random::<u16>() & !(REPLY | WITH_LATE) | if scene.minds_late { WITH_LATE } else { 0 };
        let mark = mark_of_all(held, salt);
        let digest = Item::Digest(salt, vec![mark]);
        // The first round decides how soon repair begins.
        let is_first =
            is_heeded && io.now >= scene.times.third && !std::mem::replace(&mut self.has_sent, true);
        let mut nodes = partners(scene, io);
        nodes.extend(if is_first { partners(scene, io) } else { Vec::new() });
        if scene.guard.is_up() && io.now < scene.times.deadline {
            nodes.extend(Vec::from_iter(vouchers(scene, io).into_iter().filter(|it| !nodes.contains(it))));
        }
        if is_poll {
            let others = scene.place.anyone(io.rng.random::<u32>() as usize).filter(|it| !nodes.contains(it));
            nodes.extend(Vec::from_iter(others.take(POLLED.saturating_sub(nodes.len()))));
        }
        self.last = is_heeded.then_some((salt, mark, nodes.len()));
        for node in nodes {
            io.probe(node, scene.slot(), Turn::Request);
            if is_heeded {
                io.outbox.put(Peer::Node(node), scene.slot(), &digest, Turn::Request);
                self.awaited.push((Peer::Node(node), salt, mark));
            }
        }
    }

    /// Rule 10: asks a node in each of the nearest other rows what it holds, late votes too. Those replies put nothing in doubt.
    pub(crate) fn poll_near<'a, P>(
        &mut self,
        held: impl Iterator<Item = &'a History>,
        scene: &Scene,
        io: &mut Io<P>,
    ) {
        let (place, salt) = (&scene.place, io.rng.random::<u16>() & !REPLY | WITH_LATE);
        let digest = Item::Digest(salt, vec![mark_of_all(held, salt)]);
        // The nodes of one row have the same suppliers, so each row has one say.
        for row in scene.rows.iter().filter(|row| **row != place.row).take(ROWS_POLLED) {
            let members = place.topology.members(*row).iter().filter(|it| !io.peers.is_silent(**it));
            let Some(peer) = members.choose(&mut io.rng).copied().map(Peer::Node) else { continue };
            io.outbox.put(peer, scene.slot(), &digest, Turn::Request);
            self.polled.push((peer, salt | REPLY));
        }
    }

    /// Whether this is the first reply to such a question.
    pub(crate) fn take_polled(&mut self, from: Peer, salt: u16) -> bool {
        self.polled.extract_if(.., |it| *it == (from, salt)).count() > 0
    }

    /// Takes a peer's digest, or its reply to ours. We `may_agree` only if what is `held` is all that we know of.
    pub(crate) fn take<'a, P>(
        &mut self,
        (from, salt, theirs): Reply,
        held: impl Iterator<Item = &'a History> + Clone,
        may_agree: impl FnOnce() -> bool,
        scene: &Scene,
        io: &mut Io<P>,
    ) -> Result<Likeness, Refusal> {
        if salt & REPLY != 0 {
            let at = self.place_of(from, salt).ok_or(Refusal::OutOfTurn)?;
            let (_, salt, asked) = self.awaited.swap_remove(at);
            if !theirs.is_empty() {
                self.replies.push((from, salt, theirs));
                return Ok(Likeness::Unknown);
            }
            self.agreed += 1;
            if let Some((_, _, open)) = self.last.as_mut().filter(|it| it.0 == salt) {
                *open = open.saturating_sub(1);
            }
            // Its word does not cover what we have gained since.
            return Ok(if asked == mark_of_all(held, salt) { Likeness::Agreed } else { Likeness::Unknown });
        }
        if !spend(self.answered.entry(from).or_default(), scene.for_all_rounds(DIGESTS_PER_SLOT)) {
            return Err(Refusal::OverQuota);
        }
        let is_same = theirs == [mark_of_all(held.clone(), salt)];
        // Its sender may hold what we lack, so our next round compares too.
        self.last = self.last.filter(|_| is_same);
        let ours = match is_same && may_agree() {
            true => Vec::new(),
            false => held.map(|history| history.mark(salt)).collect(),
        };
        io.outbox.put(from, scene.slot(), &Item::Digest(salt | REPLY, ours), Turn::Reply);
        Ok(if is_same { Likeness::Same } else { Likeness::Unknown })
    }

    /// Whether a digest with this salt is the reply to one of ours.
    pub(crate) fn awaits(&self, from: Peer, salt: u16) -> bool {
        salt & REPLY != 0 && self.place_of(from, salt).is_some()
    }

    /// Whether all who got our last digest have agreed with it, and it still covers what is `held`.
    pub(crate) fn were_agreed<'a>(&self, held: impl Iterator<Item = &'a History>, with_late: bool) -> bool {
        self.last.is_some_and(|(salt, mark, open)| {
            open == 0 && covers_late(salt) == with_late && mark == mark_of_all(held, salt)
        })
    }

    /// Whether nobody has agreed with our last digests, so that the calm may be only our own.
    pub(crate) fn are_unanswered(&self) -> bool {
        self.agreed == 0 && self.last.is_some_and(|(.., open)| open > 0)
    }

    pub(crate) fn have_all_replied(&self) -> bool {
        self.awaited.is_empty()
    }

    fn place_of(&self, from: Peer, salt: u16) -> Option<usize> {
        self.awaited.iter().position(|it| (it.0, it.1) == (from, salt & !REPLY))
    }

    pub(crate) fn replies(&self) -> &[Reply] {
        &self.replies
    }

    pub(crate) fn has_replies(&self) -> bool {
        !self.replies.is_empty()
    }

    /// The replies since the last call, and how many peers held just what we did.
    pub(crate) fn take_replies(&mut self) -> (Vec<Reply>, usize) {
        (std::mem::take(&mut self.replies), std::mem::take(&mut self.agreed))
    }
}

/// Rule 13: nodes of the nearest other rows, whose suppliers are not ours or each other's.
fn vouchers<P>(scene: &Scene, io: &mut Io<P>) -> Vec<NodeId> {
    let (place, others) = (&scene.place, &scene.rows[1..]);
    let near = others.iter().filter(|row| place.region(**row) == place.region(place.row)).count();
    let rows =
        others[..near.max(ROWS_POLLED).min(others.len())].iter().choose_multiple(&mut io.rng, VOUCHERS);
    let pick = |row: &&Row| {
        let members = place.topology.members(**row).iter().filter(|it| !io.peers.is_silent(**it));
        members.choose(&mut io.rng).copied()
    };
    let mut nodes = Vec::from_iter(rows.iter().cycle().take(VOUCHERS).filter_map(pick));
    nodes.sort_unstable();
    nodes.dedup();
    nodes
}

/// A near one replies sooner, and one from anywhere may be across a divide. In trouble, two are known to be live.
fn partners<P>(scene: &Scene, io: &mut Io<P>) -> Vec<NodeId> {
    let (place, peers) = (&scene.place, &io.peers);
    if scene.plan.is_on() {
        let mut heard = Vec::from_iter(peers.senders().filter(|it| scene.hears(*it, peers)));
        heard.shuffle(&mut io.rng);
        let is_far = |it: &NodeId| place.region_of(*it) != place.region(place.row);
        // The nearest of other rows, but one of our own before a second that is far.
        heard.sort_by_key(|it| (is_far(it), peers.distance(place.region_of(*it))));
        let (ours, others): (Vec<_>, Vec<_>) =
            heard.into_iter().partition(|it| place.topology.row_of(*it) == Some(place.row));
        let near = others.iter().take(2).filter(|it| !is_far(it)).count();
        let nodes = Vec::from_iter(
            others.iter().take(near.max(1)).chain(ours.iter().take(usize::from(near < 2))).copied(),
        );
        if nodes.len() >= 2 {
            return nodes;
        }
    }
    let [near, any] = [(); 2]
        .map(|()| place.anyone(io.rng.random::<u32>() as usize).filter(|node| !peers.is_silent(*node)));
    let is_near = |node: &NodeId| place.region_of(*node) == place.region(place.row);
    // Our own row has our own suppliers, so its agreement shows little.
    let is_apart = |node: &NodeId| place.topology.row_of(*node) != Some(place.row);
    let mut near = near.filter(is_near);
    let mut partners = Vec::from_iter(near.clone().take(2).find(is_apart).or_else(|| near.next()));
    let mut others = any.clone().take(8).filter(is_apart).take(1).chain(any);
    while partners.len() < 2
        && let Some(node) = others.find(|node| !partners.contains(node))
    {
        partners.push(node);
    }
    if peers.is_troubled() {
        let live = peers.tried().filter(|node| peers.is_live(*node) && !partners.contains(node));
        partners.extend(live.choose_multiple(&mut io.rng, 2));
    }
    partners
}
