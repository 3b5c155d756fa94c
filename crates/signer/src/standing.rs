//! Whether the signer could vote by itself now. Health goes by this, and not by its last duty or by a list of bars.
//!
//! It is a trial: each key's next vote is judged by the rules that a true one meets, and nothing is claimed.

use std::time::{Duration, Instant};

use ssz::Encode;
use tokio::sync::watch;
use types::{AttestationData, PublicKeyBytes};

use crate::horizon::Basis;
use crate::lag::Lag;
use crate::record::KeySet;
use crate::{Key, Refusal, Scheme, Signer};

/// A signer that has had no head for so long cannot be counted on.
const STANDING_FOR_SLOTS: u32 = 2;

/// The keys that a signer's manager keeps from it. Each change of any key's state is told.
pub(crate) type Withheld = watch::Receiver<Vec<PublicKeyBytes>>;

/// Why the signer of a shared record could not have decided its last slot by itself.
#[derive(Clone)]
pub(crate) struct Standing {
    pub bar: Option<Refusal>,
    good_until: Instant,
    keys: Option<Withheld>,
}

impl Standing {
    /// It ends with time, and when a key comes, goes or is withheld.
    pub(crate) fn holds(&self) -> bool {
        Instant::now() < self.good_until && !self.keys.iter().any(|it| it.has_changed().unwrap_or(true))
    }
}

/// What would become of the keys' next votes. Keys that have left are no part of it, unless all have.
struct Trial {
    can_any_vote: bool,
    /// Why the others cannot. The ordinary waits come last.
    refusals: Vec<Refusal>,
}

impl<S: Scheme> Signer<S> {
    fn try_next_votes(&mut self, data: &AttestationData) -> Trial {
        if let Err(error) = self.load().and_then(|()| self.record.try_writing()) {
            return Trial { can_any_vote: false, refusals: vec![error.into()] };
        }
        let keys = self.keyring.ids() - self.record.left();
        let (span, restrict) = self.vote_restriction(data, &keys, Basis::OwnFeed, KeySet::new());
        let mut verdict =
            self.record.judge_next_votes(&self.spec, data.slot, span, &data.as_ssz_bytes(), &keys);
        restrict(&mut verdict);
        verdict
            .refused
            .retain(|(why, keys)| *why != Refusal::Watching || !keys.is_subset(&self.waiting_with_no_duty()));
        let mut refusals =
            Vec::from_iter(verdict.refused.iter().map(|(why, _)| why.as_reported(&self.spec, data.slot)));

        let withheld = self.watched.withheld.iter().flat_map(|it| it.borrow().clone()).collect::<Vec<_>>();
        let watched = Vec::from_iter(self.keyring.watched.borrow().iter().map(Key::name));
        for (why, keys) in [(Refusal::Withheld, &withheld), (Refusal::Watching, &watched)] {
            refusals.extend((!self.lacking(keys, self.record.left()).is_empty()).then_some(why));
        }
        if keys.is_empty() && refusals.is_empty() {
            let has_none = self.keyring.ids().is_empty() && withheld.is_empty() && watched.is_empty();
            refusals.push(if has_none { Refusal::NoKeys } else { Refusal::Left });
        }
        refusals.sort_by_key(|why| !why.lasts());
        Trial { can_any_vote: !verdict.new.is_empty(), refusals }
    }

    /// Why none of its keys can vote for this value or the next, if that [lasts](Refusal::lasts).
    pub(crate) fn stoppage(&mut self, data: &AttestationData) -> Option<Refusal> {
        let Trial { can_any_vote, refusals } = self.try_next_votes(data);
        // Keys that are no validators yet have no vote to lose.
        let counts = |why: &Refusal| *why == Refusal::Withheld || self.keyring.validators().next().is_some();
        refusals.into_iter().find(|why| !can_any_vote && why.lasts() && counts(why))
    }

    /// Notes for a shared record's health whether every key could have cast this vote without the other signers.
    pub(crate) fn note_standing(&mut self, data: &AttestationData) {
        if self.record.is_shared() {
            // Before the trial, so that no change is missed.
            self.watched.withheld.iter_mut().for_each(Withheld::mark_unchanged);
            let bar = self.try_next_votes(data).refusals.into_iter().next();
            let is_stuck = self.lag(data.slot) > Lag::Head(STANDING_FOR_SLOTS.into());
            self.note_bar(bar.or(is_stuck.then_some(Refusal::ChainBehind)));
        }
    }

    /// The same, where no trial is needed.
    pub(crate) fn note_bar(&mut self, bar: Option<Refusal>) {
        let good_for: Duration = STANDING_FOR_SLOTS * self.spec.slot_duration();
        let keys = self.watched.withheld.clone();
        self.record.note_standing(Some(Standing { bar, good_until: Instant::now() + good_for, keys }));
    }
}
