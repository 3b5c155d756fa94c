//! Telling signers that they share keys, so that they stop sending batches that overlap.
//!
//! A signer seals each key to one batcher, and signs one membership for each batcher. So two good memberships of
//! one duty that differ and share a seat are *rivals*: they prove that the keys in both are in two signers.
//! Whoever holds both sends each the way that the other came, and so hop by hop to the signer, which is told.
//!
//! A batch that cannot be counted is not checked. Its sender gets the rival all the same, and answers with the
//! batch's membership once it has checked that. Only what is verified is ever sent, or told to a signer.

use rustc_hash::FxHashMap;
use types::Seats;

use crate::column::egress::{Io, Turn};
use crate::column::policy::{RIVALS_PER_BATCH, Scene, spend};
use crate::wire::Item;
use crate::{Membership, Output, Peer, Source};

/// So many singles cost a signer and its mergers little.
const SMALL_BATCH: usize = 16;

#[derive(Debug)]
struct Held {
    membership: Membership,
    came_from: Vec<Source>,
    sent_to: Vec<Source>,
}

/// One duty's verified memberships.
#[derive(Debug, Default)]
pub(crate) struct Rivals {
    held: Vec<Held>,
    /// The seats of them all.
    seats: Seats,
    /// Whether any two of them are rivals.
    pub(crate) is_any: bool,

    /// How many each peer has been sent because of what another has.
    told: FxHashMap<Source, usize>,
    checked: FxHashMap<Source, usize>,
}

fn are_rivals(one: &Membership, other: &Membership) -> bool {
    one != other && !one.seats.is_disjoint(&other.seats)
}

fn is_own(source: &Source) -> bool {
    !matches!(source, Source::Peer(_))
}

impl Rivals {
    /// Whether this very membership has been verified.
    pub(crate) fn holds(&self, membership: &Membership) -> bool {
        self.position(membership).is_some()
    }

    /// Whether it would be proof, if it were good.
    pub(crate) fn has_rival_of(&self, membership: &Membership) -> bool {
        !self.seats.is_disjoint(&membership.seats)
            && self.held.iter().any(|held| are_rivals(&held.membership, membership))
    }

    /// The peers that a verified membership has come from.
    pub(crate) fn senders(&self, membership: &Membership) -> impl Iterator<Item = Peer> + use<'_> {
        let sources = self.position(membership).into_iter().flat_map(|at| &self.held[at].came_from);
        sources.filter_map(|source| if let Source::Peer(peer) = source { Some(*peer) } else { None })
    }

    /// The verified memberships that hold any of these seats and have a rival.
    pub(crate) fn contested<'a>(&'a self, seats: &'a Seats) -> impl Iterator<Item = &'a Membership> {
        let all = self.held.iter().take_while(|_| self.is_any).map(|held| &held.membership);
        all.filter(|it| !it.seats.is_disjoint(seats) && self.has_rival_of(it))
    }

    /// Whether it would be proof about our own keys.
    pub(crate) fn has_own_rival_of(&self, membership: &Membership) -> bool {
        self.held
            .iter()
            .any(|held| held.came_from.iter().any(is_own) && are_rivals(&held.membership, membership))
    }

    /// The seats of each verified membership that shares any with these.
    pub(crate) fn sharing<'a>(&'a self, seats: &'a Seats) -> impl Iterator<Item = &'a Seats> {
        self.held.iter().map(|held| &held.membership.seats).filter(|held| !held.is_disjoint(seats))
    }

    /// Whether these are the seats of a small batch, and a verified membership has only some of them.
    pub(crate) fn cut_small_batch(&self, seats: &Seats) -> bool {
        seats.len() <= SMALL_BATCH && self.sharing(seats).any(|rival| !seats.is_subset(rival))
    }

    /// Tells the sender of a batch that cannot be counted of its rivals. Returns whether the batch is worth a check as one.
    pub(crate) fn turn_away<P>(
        &mut self,
        from: Source,
        batch: &Membership,
        scene: &Scene,
        io: &mut Io<P>,
    ) -> bool {
        let is_held = self.holds(batch);
        if is_held {
            self.compare(from, batch, scene, io);
        } else if !self.has_rival_of(batch) {
            return false;
        }
        self.send_rivals(from, batch, scene, io);
        // A client cannot answer as a peer does.
        !is_held && from == Source::Api && self.spend_check(from)
    }

    /// How many of one sender's rivals are checked.
    pub(crate) fn most_checked(&self) -> usize {
        RIVALS_PER_BATCH * self.held.iter().filter(|held| held.came_from.iter().any(is_own)).count().max(1)
    }

    /// Uses up one of the checks that a sender's rivals get.
    pub(crate) fn spend_check(&mut self, sender: Source) -> bool {
        let most = self.most_checked();
        spend(self.checked.entry(sender).or_default(), most)
    }

    /// Keeps a verified membership, and lets its source and each rival's hear of the other.
    pub(crate) fn compare<P>(
        &mut self,
        from: Source,
        membership: &Membership,
        scene: &Scene,
        io: &mut Io<P>,
    ) {
        let (has_rival, known) = (self.has_rival_of(membership), self.position(membership));
        let index = known.unwrap_or_else(|| {
            self.seats.add(&membership.seats);
            self.held.push(Held {
                membership: membership.clone(),
                came_from: Vec::new(),
                sent_to: Vec::new(),
            });
            self.held.len() - 1
        });
        let came_from = &mut self.held[index].came_from;
        if came_from.contains(&from) || came_from.len() >= RIVALS_PER_BATCH {
            return;
        }
        came_from.push(from);
        if !has_rival {
            return;
        }
        self.is_any = true;
        let (mut shared, mut others) = (Seats::new(), Vec::new());
        for rival in self.held.iter().filter(|held| are_rivals(&held.membership, membership)) {
            if is_own(&from) || (known.is_none() && rival.came_from.iter().any(is_own)) {
                shared.add(&rival.membership.seats.intersection(&membership.seats));
            }
            others.extend(rival.came_from.iter().map(|source| (*source, rival.membership.clone())));
        }
        self.send_rivals(from, membership, scene, io);
        for (source, rival) in others {
            let told = self.told.get(&source).copied().unwrap_or(0);
            let more = self.send_up_to(RIVALS_PER_BATCH - told, source, &rival, scene, io);
            self.told.insert(source, told + more);
        }
        if !shared.is_empty() {
            let members = scene.committee(membership.committee);
            io.emit(Output::SharedKeys(shared.iter().map(|seat| members.validator(seat)).collect()));
        }
    }

    /// Sends a peer the rivals of a membership that came from it, as far as its quota goes.
    pub(crate) fn send_rivals<P>(
        &mut self,
        to: Source,
        membership: &Membership,
        scene: &Scene,
        io: &mut Io<P>,
    ) {
        self.send_up_to(RIVALS_PER_BATCH, to, membership, scene, io);
    }

    /// Returns how many it has sent.
    fn send_up_to<P>(
        &mut self,
        most: usize,
        to: Source,
        membership: &Membership,
        scene: &Scene,
        io: &mut Io<P>,
    ) -> usize {
        let Source::Peer(peer) = to else { return 0 };
        let rivals = self.held.iter_mut().filter(|held| are_rivals(&held.membership, membership));
        let first = rivals.filter(|held| !held.came_from.contains(&to)).take(RIVALS_PER_BATCH);
        let mut sent = 0;
        for held in first.filter(|held| !held.sent_to.contains(&to)).take(most) {
            held.sent_to.push(to);
            io.outbox.put(peer, scene.slot(), &Item::Membership(held.membership.clone()), Turn::Bulk);
            sent += 1;
        }
        sent
    }

    fn position(&self, membership: &Membership) -> Option<usize> {
        if !membership.seats.is_subset(&self.seats) {
            return None;
        }
        self.held.iter().position(|held| held.membership == *membership)
    }
}
