//! Getting a whole total from a peer, when our mergers have not brought it.
//!
//! A digest tells only how many votes a peer holds. That is enough to pick one and ask it for all that we lack, which
//! takes one bitlist where offers would take one from every peer. The request stands, so the supplier's later totals
//! follow, and each contains the last. Several suppliers' totals would cut across each other, so there is one at a time.

use std::cmp::Reverse;
use std::time::Duration;

use rand::seq::IndexedRandom;

use super::context::Context;
use super::restraint::{FEW_DUTIES, UNINVITED_TOTAL_MS, WAVE_GAP_MS};
use super::round::Round;
use super::serve::STANDS_FOR;
use super::state::{Hint, Supply};
use crate::wire::Grain;
use crate::{CommitteeIndex, Peer, Piece, Point, Source, Time};

/// A peer's count says little after this long.
const HINT_LASTS: Duration = Duration::from_millis(800);
const MOST_HINTS: usize = 8;
/// From how long past one-third slot a mate is asked unseen: with no live merger, and with useless ones.
const BLIND_MS: (f64, f64) = (100.0, 300.0);
/// It is drawn from this many of the nearest, so that no one of them supplies every duty.
const BLIND_CHOICE: usize = 12;
/// How many suppliers may answer with nothing of use, while the trouble is general.
const IN_VAIN: usize = 2;
/// The quiet that mergers are given, and the latest time past one-third slot, by our need.
const BEHIND_MS: (f64, f64) = (WAVE_GAP_MS, 520.0);
const DOUBT_MS: (f64, f64) = (250.0, 700.0);
const AUDIT_MS: f64 = 750.0;
/// How many peers are asked in an audit until one answers, and how many that have fewer votes than we do.
const AUDITS: usize = 3;
const LOOKS_BEHIND: usize = 2;
/// How often a node that is in need, and that nobody answers, asks peers at random, and how many.
const LAST_RESORTS: (usize, usize) = (2, 3);
/// Mergers hide votes if they leave out one in this many of our row's.
const HIDING: usize = 10;

/// Why we would ask.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Need {
    /// No merger of our row is live.
    Orphan,
    /// Those that are will not answer, or hide our row's votes.
    Betrayed,
    /// They have brought far less than others hold.
    Behind,
    /// They have brought nearly as much, but there is reason to doubt them.
    Doubt,
    /// The same holds for most committees, so votes are in flight, or hostile ones fit only here and there.
    Audit,
}

impl Hint {
    fn is_far_ahead_of(&self, count: usize) -> bool {
        self.theirs * 9 > count * 10
    }
}

impl Supply {
    /// Notes who has let us down, drops the hints that no longer tell of anything, and puts the best first.
    fn review<P>(&mut self, held: usize, may_look_behind: bool, cx: &mut Context<P>) {
        if cx.now >= self.busy_until && !self.awaited.is_empty() {
            self.let_downs += 1;
            self.awaited.drain(..).for_each(|peer| cx.links.let_us_down(peer));
        }
        self.asked.retain(|(_, at)| cx.now < *at + STANDS_FOR * 3 / 4);
        self.hints.retain(|hint| {
            let is_close_behind = may_look_behind && hint.is_invited && hint.theirs * 10 > held * 8;
            (hint.theirs > held || is_close_behind || (hint.ours == held && hint.theirs == held))
                && cx.now < hint.at + HINT_LASTS
                && cx.is_live(hint.peer)
                && self.asked.iter().all(|(peer, _)| *peer != hint.peer)
        });
        // A far peer must be well ahead of a near one to be worth the wait.
        self.hints.sort_by_key(|hint| {
            let distance = cx.links.round_trip(hint.peer).as_millis() as usize;
            let lead = hint.theirs.saturating_sub(held) * 1000 / (200 + distance);
            (!hint.is_invited, cx.links.standing(hint.peer).0, Reverse(lead))
        });
    }

    fn has_asked(&self) -> bool {
        self.has_asked_blindly || !self.held_when_asked.is_empty()
    }

    /// Whether all whom we asked have had their time and said nothing.
    fn is_ignored<P>(&self, cx: &Context<P>) -> bool {
        self.has_asked()
            && !self.is_answered
            && cx.now >= self.busy_until
            && self.last_resorts < LAST_RESORTS.0
    }

    /// A peer has sent votes that we lack, whether they fit or not.
    pub(super) fn heard_from(&mut self, peer: Peer) {
        self.awaited.retain(|other| *other != peer);
        self.is_answered |= self.asked.iter().any(|(other, _)| *other == peer);
    }

    /// The most votes that our suppliers said they hold, if we have any.
    pub(super) fn promised(&self) -> Option<usize> {
        (!self.asked.is_empty()).then_some(self.promised)
    }

    /// Whether anyone is still to be asked, or waited for.
    pub(super) fn has_hints(&self) -> bool {
        !self.hints.is_empty() || !self.awaited.is_empty()
    }
}

impl<P: Point> Round<P> {
    pub(super) fn take_hint(
        &mut self,
        peer: Peer,
        committee: CommitteeIndex,
        theirs: usize,
        is_invited: bool,
        cx: &Context<P>,
    ) {
        let duty = self.duty_mut(committee);
        let (ours, hints) = (duty.public(cx.now).len(), &mut duty.supply.hints);
        hints.retain(|hint| hint.peer != peer);
        if is_invited || hints.len() < MOST_HINTS {
            hints.push(Hint { peer, theirs, ours, at: cx.now, is_invited });
            duty.wake_at(cx.now);
        }
    }

    /// Where our mergers are lost, or have brought far less than other committees' have, there is no time to swap
    /// digests first. Mates that have answered the roll call are asked as they come.
    pub(super) fn subscribe_blindly(&mut self, called_at: Time, cx: &mut Context<P>) {
        let usual = self.usual_count();
        let mut mates: Option<Vec<Peer>> = None;
        for committee in self.committees() {
            let duty = self.duty(committee);
            if self.place.i_merge(committee) || duty.supply.has_asked_blindly || !duty.supply.asked.is_empty()
            {
                continue;
            }
            let is_orphan = self.is_orphan(committee, cx);
            let turn = self.view.third() + cx.wait(if is_orphan { BLIND_MS.0 } else { BLIND_MS.1 }) + cx.lag;
            if cx.now < turn || (!is_orphan && self.at_hand(committee, cx) * 2 >= usual) {
                continue;
            }
            let mates = mates.get_or_insert_with(|| {
                let mut mates = self.near_column_mates(usize::MAX, cx);
                mates.retain(|mate| {
                    cx.links.has_replied_since(*mate, called_at) && !cx.links.is_distrusted(*mate)
                });
                mates.truncate(BLIND_CHOICE);
                mates
            });
            let chosen: Vec<_> =
                mates.choose_multiple(&mut cx.rng, if is_orphan { 1 } else { 2 }).copied().collect();
            for peer in chosen {
                self.subscribe(peer, committee, Grain::Total, cx);
                let supply = &mut self.duty_mut(committee).supply;
                supply.asked.push((peer, cx.now));
                supply.has_asked_blindly = true;
                self.duty_mut(committee).wake_at(cx.now);
            }
        }
    }

    pub(super) fn seek_supply(&mut self, committee: CommitteeIndex, cx: &mut Context<P>) {
        let supply = &self.duty(committee).supply;
        if !supply.has_hints() && (supply.is_answered || !supply.has_asked()) {
            return;
        }
        let mut supply = std::mem::take(&mut self.duty_mut(committee).supply);
        if let Some(later) = self.ask_the_best(committee, &mut supply, cx) {
            self.duty_mut(committee).wake_at(later);
        }
        self.duty_mut(committee).supply = supply;
    }

    /// How many votes our digest would show once the checker has caught up.
    fn at_hand(&self, committee: CommitteeIndex, cx: &Context<P>) -> usize {
        self.duty(committee).public(cx.now).union(&self.unchecked(committee, cx)).len()
    }

    /// Returns when to try again.
    fn ask_the_best(
        &mut self,
        committee: CommitteeIndex,
        supply: &mut Supply,
        cx: &mut Context<P>,
    ) -> Option<Time> {
        let held = self.at_hand(committee, cx);
        let need = self.need(committee, cx);
        // One that has fewer will ask us, and so show what it has. But padding can hide a gap from both.
        let may_look_behind =
            self.is_owed(cx) && (need == Need::Betrayed || supply.looks_behind < LOOKS_BEHIND);
        let is_time_to_look_behind = need == Need::Betrayed || self.last_call(cx).contains(&cx.now);
        supply.review(held, may_look_behind, cx);
        let is_in_need = matches!(need, Need::Orphan | Need::Betrayed) || supply.let_downs > 0;
        if is_in_need && supply.is_ignored(cx) && self.last_call(cx).contains(&cx.now) {
            // Those whom digests led us to may all be hostile, and there is no time for another swap.
            supply.last_resorts += 1;
            for peer in self.likely_peers(LAST_RESORTS.1, cx) {
                supply.hints.push(Hint { peer, theirs: held, ours: held, at: cx.now, is_invited: true });
            }
            supply.let_downs = supply.let_downs.max(supply.hints.len());
        }
        let Some(best) = supply.hints.first() else {
            let last_call = Some(self.last_call(cx).start).filter(|_| !supply.is_answered);
            return last_call.into_iter().chain([supply.busy_until]).filter(|at| cx.now < *at).min();
        };
        let need = if matches!(need, Need::Doubt | Need::Audit) && best.is_far_ahead_of(held) {
            Need::Behind
        } else {
            need
        };
        let mut turn = self.time_to_subscribe(committee, supply, held, need, cx)?;
        if best.theirs < held && !is_time_to_look_behind {
            turn = turn.max(self.last_call(cx).start);
        }
        if cx.now < turn {
            return Some(turn);
        }

        // A merger that will not cut its sum has most likely padded it, and then no total will ever contain ours.
        let duty = self.duty(committee);
        let is_padded = |piece: &Piece<P>| matches!(piece.from, Source::Peer(peer) if duty.is_deaf(peer));
        let is_tainted = duty.count.tallies().iter().flat_map(|tally| tally.pieces()).any(is_padded);
        let is_late = need != Need::Orphan && self.last_call(cx).contains(&cx.now);
        let grain = if is_tainted || is_late { Grain::Rest } else { Grain::Total };
        let count =
            1 + usize::from(need == Need::Betrayed || (need == Need::Behind && is_late)) + supply.let_downs;
        supply.held_when_asked.push(held);
        (supply.busy_until, supply.promised) = (cx.now, 0);
        for hint in supply.hints.drain(..count.min(supply.hints.len())) {
            self.subscribe(hint.peer, committee, grain, cx);
            supply.asked.push((hint.peer, cx.now));
            supply.awaited.extend((hint.theirs > held).then_some(hint.peer));
            supply.looks_behind += usize::from(hint.theirs < held);
            supply.busy_until = supply.busy_until.max(cx.now + cx.links.patience(hint.peer));
            supply.promised = supply.promised.max(hint.theirs);
        }
        Some(supply.busy_until)
    }

    /// What our mergers' conduct calls for, whatever others hold.
    fn need(&self, committee: CommitteeIndex, cx: &Context<P>) -> Need {
        let (duty, home) = (self.duty(committee), self.home(committee));
        let live = || self.place.mergers(self.place.row, committee).filter(|merger| cx.is_live(*merger));
        let ours = duty.public(cx.now).intersection(&home);
        let hidden = live().fold(ours, |seats, merger| seats.difference(&duty.claimed_by(merger)));
        let hides = hidden.len() * HIDING >= home.len().max(HIDING) && cx.now >= self.muster(cx);
        if live().next().is_none() {
            Need::Orphan
        } else if hides || live().all(|merger| duty.is_deaf(merger)) {
            Need::Betrayed
        } else if self.digests.differences <= FEW_DUTIES
            || live().any(|merger| duty.is_deaf(merger) || self.has_let_down(committee, merger, cx))
        {
            Need::Doubt
        } else {
            Need::Audit
        }
    }

    /// When to ask the best of the hints, if ever.
    fn time_to_subscribe(
        &self,
        committee: CommitteeIndex,
        supply: &Supply,
        held: usize,
        need: Need,
        cx: &Context<P>,
    ) -> Option<Time> {
        let (duty, best) = (self.duty(committee), supply.hints.first()?);
        let in_vain = supply.held_when_asked.iter().filter(|earlier| **earlier == held).count();
        let is_spent = match need {
            Need::Audit => {
                !self.is_owed(cx)
                    || supply.held_when_asked.len() >= if supply.is_answered { 1 } else { AUDITS }
            }
            Need::Doubt if !self.is_owed(cx) && self.digests.differences > FEW_DUTIES => true,
            _ => in_vain >= IN_VAIN + supply.let_downs && !best.is_far_ahead_of(held) && self.is_crowded(),
        };
        if is_spent {
            return None;
        }
        let after = |millis| self.view.third() + cx.wait(millis);
        let for_the_mergers = match need {
            Need::Orphan | Need::Betrayed => Time(0),
            Need::Audit => after(AUDIT_MS) + cx.lag / 4,
            // A sum from just anyone, counted ahead of the mergers' own, could cut across them all.
            _ if !best.is_invited => {
                self.after_quiet(duty.pushed_at, BEHIND_MS, cx).max(after(UNINVITED_TOTAL_MS))
            }
            Need::Behind if cx.settings.hold_back && self.is_thin(committee, best.theirs) => {
                self.last_call(cx).start
            }
            Need::Behind => self.after_quiet(duty.pushed_at, BEHIND_MS, cx).max(after(0.0) + cx.lag),
            Need::Doubt => self.after_quiet(duty.pushed_at, DOUBT_MS, cx),
        };
        if best.is_invited && best.is_far_ahead_of(supply.promised.max(held)) {
            return Some(for_the_mergers);
        }
        // Any other waits for the suppliers that we have, and for a pause in what they bring.
        let is_under_way = held < supply.promised || !supply.awaited.is_empty() || !supply.is_answered;
        let pause = duty.grew_at + cx.wait(WAVE_GAP_MS) + cx.lag / 2;
        let latest = if self.is_owed(cx) { self.last_call(cx).start.max(supply.busy_until) } else { pause };
        Some(for_the_mergers.max(pause.min(latest)).max(if is_under_way {
            supply.busy_until
        } else {
            Time(0)
        }))
    }
}
