//! Rule 11: nodes that reach each other only through a third.
//!
//! It owns who the go-betweens are (`finding`), the standing requests to and from them (`links`, `linking`), and the
//! `ways` through guests (`detours`). It only reads the tally. Its requests leave through repair and its answers through
//! the server, so it hands both to the shell.

mod detours;
mod finding;
mod linking;
mod links;
mod ways;

use std::sync::Arc;

use types::Seats;

pub(crate) use self::detours::Detours;
use self::finding::Bridge;
use self::linking::Linking;
use self::links::Links;
pub(crate) use self::ways::Ways;
use crate::column::egress::Io;
use crate::column::policy::{NEVER, SLACK, Scene, TICK};
use crate::column::tally::Duty;
use crate::wire::{Want, WantKind};
use crate::{Message, Peer, Point, Time};

/// One slot's go-betweens.
#[derive(Debug, Default)]
pub(crate) struct Bridging {
    pub(crate) duties: Vec<Links>,
    pub(crate) go_betweens: Bridge,
    pub(crate) detours: Detours,
}

/// The answers to one duty's standing requests.
pub(crate) struct LinkAnswers {
    /// Each with its asker, and whether it is charged for.
    pub(crate) answers: Vec<(Peer, Arc<Message>, bool)>,
    /// The votes that an asker can get only by a cut.
    pub(crate) stuck: Seats,
}

/// When links are next answered together, and whether that is now.
#[derive(Clone, Copy)]
pub(crate) struct LinkWave {
    at: Time,
    is_now: bool,
}

impl Bridging {
    pub(crate) fn new(duties: usize) -> Self {
        Bridging { duties: (0..duties).map(|_| Links::default()).collect(), ..Bridging::default() }
    }

    /// The slot begins again.
    pub(crate) fn rewind(&mut self) {
        *self = Bridging { detours: std::mem::take(&mut self.detours), ..Bridging::new(self.duties.len()) };
    }

    /// Only a go-between covers, and only the roster. One that cannot deal with a whole column gathers from its followers.
    pub(crate) fn may_link(&self, peer: Peer, want: &Want, scene: &Scene) -> bool {
        let (place, links) = (&scene.place, &self.duties[usize::from(want.committee)]);
        let is_member = place.row_of(peer).is_some();
        match want.kind {
            WantKind::Cover => is_member && self.go_betweens.is_between(),
            _ => {
                links.followed.contains(&peer) || (is_member && place.me.is_some() && !scene.effort.has_heads)
            }
        }
    }

    /// Takes a standing request, which has been found to be within its asker's quotas.
    pub(crate) fn take_link<P>(&mut self, node: Peer, want: &Want, scene: &Scene, io: &mut Io<P>) {
        let links = &mut self.duties[usize::from(want.committee)];
        if want.kind == WantKind::Gather {
            links.gatherers.insert(node, want.wanted.clone());
            self.go_betweens.take_go_between(node, &[], scene, io);
        } else {
            let is_again = links.followers.contains_key(&node);
            self.go_betweens.is_stirred |= !is_again;
            if scene.place.me.is_none() && !want.wanted.is_subset(&links.wanted_by_followers()) {
                links.stale.extend(&links.gathered);
            }
            // Another go-between has a side of its own, so no total of ours will fit.
            let has_misfit = is_again || matches!(node, Peer::Node(it) if self.go_betweens.knows(it));
            links.followers.insert(node, (want.wanted.clone(), has_misfit));
        }
        links.fresh.insert(node);
    }

    /// Finds go-betweens, and makes new links if it `may_link`. Returns when more is due.
    pub(crate) fn tend<P: Point>(
        &mut self,
        have_streamed: bool,
        may_link: bool,
        duties: &[Duty<P>],
        scene: &Scene,
        io: &mut Io<P>,
    ) -> Time {
        self.go_betweens.is_loaded = have_streamed || scene.times.is_lagging();
        let tell_at = self.go_betweens.tend(scene, io);
        self.mend_links(duties, scene, io);
        let bridge = &mut self.go_betweens;
        if may_link && std::mem::take(&mut bridge.is_stirred) && bridge.is_any() {
            let is_troubled = bridge.is_troubled(io);
            let all =
                linkings(&mut self.duties, duties).filter(|it| scene.committee(it.duty.committee).size() > 0);
            all.for_each(|mut it| it.make_links(bridge, is_troubled, scene, io));
        }
        tell_at.min(self.mend_links(duties, scene, io))
    }

    /// Who is to be told what we lack, in which duty.
    pub(crate) fn take_asks(&mut self) -> impl Iterator<Item = (usize, (WantKind, Peer))> {
        let asking = self.duties.iter_mut().enumerate().filter(|(_, links)| !links.asks.is_empty());
        asking.flat_map(|(at, links)| links.asks.drain(..).map(move |ask| (at, ask)))
    }

    fn mend_links<P: Point>(&mut self, duties: &[Duty<P>], scene: &Scene, io: &mut Io<P>) -> Time {
        let due = |it: &Linking<'_, P>| {
            let stale = (!it.links.stale.is_empty()).then_some(Time(0));
            it.links.misfits.values().map(|it| it.1).chain(stale).fold(it.renewal_due(scene), Time::min)
        };
        let (bridge, now) = (&mut self.go_betweens, io.now);
        if bridge.asked_at + 2 * TICK <= now {
            for mut it in linkings(&mut self.duties, duties).filter(|it| due(it) <= now) {
                bridge.asked_at = now;
                if !bridge.is_between() && !bridge.is_cut_off(io) {
                    it.links.renewed_until =
                        it.links.renewed_until.map(|at| at.max(now + scene.times.round()));
                } else if it.renewal_due(scene) <= now {
                    it.renew_links(!bridge.are_everywhere(scene), scene, io);
                    bridge.is_stirred = true;
                }
                it.mend_links(scene, io);
            }
        }
        linkings(&mut self.duties, duties)
            .map(|it| due(&it))
            .min()
            .unwrap_or(NEVER)
            .max(bridge.asked_at + 2 * TICK)
    }

    pub(crate) fn wave<P>(&self, scene: &Scene, io: &Io<P>) -> LinkWave {
        // A vote may have several links to cross, and in a small network a wave costs little.
        let rest = if scene.effort.is_small { TICK } else { SLACK + TICK };
        let at = (scene.times.third + 2 * TICK).max(self.go_betweens.answered_at + rest);
        LinkWave { at, is_now: at <= io.now && io.outbox.backlog() <= TICK }
    }

    /// Answers new requests at once, and all others in waves. None is answered ahead of our cell. Also returns when the
    /// answers are due that have to wait.
    pub(crate) fn answer<P: Point>(
        &mut self,
        wave: LinkWave,
        may_have_cuts: impl Fn(Peer) -> bool,
        duty: &Duty<P>,
        scene: &Scene,
        io: &Io<P>,
    ) -> (Option<LinkAnswers>, Time) {
        let (links, first) = (&mut self.duties[usize::from(duty.committee)], scene.times.third + 2 * TICK);
        let carried = links.carried.as_ref().map_or(0, |(_, originals)| originals.len());
        let serial = duty.pool.next_serial() + carried as u32;
        let has_news = links.has_news(serial);
        let (is_news, is_fresh) = (has_news && wave.is_now, !links.fresh.is_empty());
        if is_news {
            (links.serial, self.go_betweens.answered_at) = (serial, io.now);
        }
        let due = if has_news && !is_news { wave.at.max(io.now + TICK) } else { NEVER };
        if is_fresh && !is_news && (io.now < first || io.outbox.backlog() > TICK) {
            return (None, due.min(first.max(io.now + TICK)));
        }
        let answers = (is_news || is_fresh).then(|| {
            let mut stuck = Seats::new();
            let answers =
                Linking { links, duty }.link_answers(is_news, may_have_cuts, &mut stuck, scene, io.now);
            LinkAnswers { answers, stuck }
        });
        (answers, due)
    }
}

fn linkings<'a, P>(links: &'a mut [Links], duties: &'a [Duty<P>]) -> impl Iterator<Item = Linking<'a, P>> {
    links.iter_mut().zip(duties).map(|(links, duty)| Linking { links, duty })
}
