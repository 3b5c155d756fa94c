//! How much a node spends on other nodes' requests in one slot.
//!
//! Each asker has a small allowance of its own, which is all that an honest one needs as a rule. Beyond that they share
//! one fund, which fills as the slot goes on, so that nobody can use it up before it is needed.

use crate::column::egress::{SECOND, SUM, StrangersPool, time_in_pool};
use crate::column::policy::{GUESTS, PATRONS, Scene, WANTS_PER_DUTY};
use crate::{Peer, Time};

/// What it costs to take a request, in bytes of answers.
const REQUEST: usize = 256;
/// An asker's own allowance: a few totals. In a small network each asks for more, and there is more for each.
const OWN: usize = 4 << 10;
const OWN_IN_ALL: usize = 2 << 20;
/// The same for a node of our row or column, or a named builder: all the originals of a few subtrees.
const MATE: usize = 64 << 10;
/// A builder needs so many requests and totals for each committee that it follows here: many waves, or many values.
const FOLLOWING: (usize, usize) = (2, 32);
/// The fund's size at the deadline. It fills from one-third slot on, and has an eighth before that. Members have
/// one of their own, and other strangers one that is a quarter as large.
const FUND: usize = 1 << 20;

/// Which fund an asker draws on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Class {
    #[default]
    Stranger,
    Member,
    /// On the roster, or named by the operator.
    Known,
}

/// What one asker has had.
#[derive(Debug, Default)]
pub(crate) struct Account {
    spent: usize,
    allowance: usize,
    /// A builder that is behind asks for all that it follows in each round, which must not use up what its answers need.
    free_requests: usize,
    /// How many more committees it may follow here that we do not merge.
    passed_on: usize,
    /// If it is a stranger, when its own part of the transport's share will be full again.
    refilled_at: Time,
    class: Class,
}

impl Account {
    pub(crate) fn new(peer: Peer, scene: &Scene) -> Self {
        let place = &scene.place;
        let mut committees = 0..scene.view.committees.len() as u16;
        let is_mate = place.row_of(peer) == Some(place.row)
            || peer.is_named_guest()
            || committees
                .any(|committee| place.i_merge(committee) && place.merger_for(peer, committee).is_some());
        let own = if place.row_of(peer).is_some() { OWN.max(OWN_IN_ALL / place.roster.len()) } else { OWN };
        let class = match () {
            () if place.row_of(peer).is_some() || peer.is_named_guest() => Class::Known,
            () if peer.is_member() => Class::Member,
            () => Class::Stranger,
        };
        Account {
            spent: 0,
            free_requests: 0,
            passed_on: 0,
            refilled_at: Time(0),
            class,
            allowance: if is_mate { own.max(MATE) } else { own },
        }
    }

    /// In a short row, a builder follows very many committees at one node.
    pub(crate) fn allow_to_follow(&mut self, scene: &Scene) {
        let committees = 0..scene.view.committees.len() as u16;
        committees.filter(|it| scene.place.i_merge(*it)).for_each(|it| self.allow_for(it, scene));
        self.passed_on = scene.view.committees.len().div_ceil(PATRONS);
    }

    /// It follows a committee that we do not merge. That is paid for as far as a patron's part goes.
    pub(crate) fn allow_to_follow_too(&mut self, committee: u16, scene: &Scene) {
        if let Some(left) = self.passed_on.checked_sub(1) {
            self.passed_on = left;
            self.allow_for(committee, scene);
        }
    }

    fn allow_for(&mut self, committee: u16, scene: &Scene) {
        self.allowance += FOLLOWING.0 * REQUEST + FOLLOWING.1 * (SUM + scene.committee(committee).size() / 8);
        self.free_requests += scene.for_all_rounds(WANTS_PER_DUTY);
    }

    /// Whoever has used the least of its allowance goes first.
    pub(crate) fn turn(&self) -> usize {
        (self.spent << 10) / self.allowance
    }

    /// A cut is dear, so none is made for a stranger, or for one who has had its share.
    pub(crate) fn may_have_cuts(&self) -> bool {
        self.class != Class::Stranger && self.spent <= self.allowance
    }
}

/// What has been spent beyond the allowances: for each class.
#[derive(Debug, Default)]
pub(crate) struct Fund {
    spent: [usize; 3],
    pool: StrangersPool,
}

impl Fund {
    /// Whether anything is left for an asker.
    pub(crate) fn can_pay(&self, account: &Account, scene: &Scene, now: Time) -> bool {
        let times = &scene.times;
        let share = now.since(times.third).div_duration_f64(times.deadline.since(times.third));
        let size = if account.class == Class::Stranger { FUND / 4 } else { FUND };
        account.spent < account.allowance
            || (self.spent[account.class as usize] as f64) < size as f64 * (0.125 + 0.875 * share.min(1.5))
    }

    /// Whether an answer to this asker would leave now.
    pub(crate) fn has_room(&self, account: &Account, now: Time) -> bool {
        account.class != Class::Stranger || account.refilled_at < now + 2 * SECOND || self.pool.has_room(now)
    }

    /// Whether strangers have used a good part of their pool.
    pub(crate) fn is_tight(&self, now: Time) -> bool {
        self.pool.is_tight(now)
    }

    /// An answer of so many bytes has left, on an uplink of so many a second.
    pub(crate) fn send(&mut self, account: &mut Account, bytes: usize, uplink: f64, now: Time) {
        self.charge(account, bytes);
        if account.class != Class::Stranger {
            return;
        }
        let own = account.refilled_at.max(now) + time_in_pool(bytes, uplink) * GUESTS as u32;
        if account.refilled_at < now + 2 * SECOND {
            account.refilled_at = own;
        } else {
            self.pool.spend(bytes, uplink, now);
        }
    }

    pub(crate) fn charge_request(&mut self, account: &mut Account) {
        match account.free_requests.checked_sub(1) {
            Some(left) => account.free_requests = left,
            None => self.charge(account, REQUEST),
        }
    }

    /// An answer is never cut short, so the last may overdraw.
    pub(crate) fn charge(&mut self, account: &mut Account, bytes: usize) {
        account.spent += bytes;
        self.spent[account.class as usize] += bytes.min(account.spent.saturating_sub(account.allowance));
    }
}
