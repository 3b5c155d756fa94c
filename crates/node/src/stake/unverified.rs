//! Checks the signatures that no core of this life has checked, before they are served.
//!
//! Stored aggregates have only a checksum. Verifying all at a start would take seconds of CPU from the votes, so a slot's
//! are verified when it is first read. That takes its committees, so one whose epoch the chain has not given is not served,
//! unless it was stored beside a beacon chain, with a digest of them.
//! Earlier releases stored no fork with them, so theirs is the first that they verify under as the schedule [turns](crate::slot_forks).

use bls::{KeySum, Message, Signature, Statement, Verdict, check_jointly};
use chain::EpochInfo;
use rustc_hash::FxHashMap;
use tracing::warn;
use types::{ForkVersion, Slot, Spec};

use super::source::committees_of;
use crate::best::Best;
use crate::handle::{Busy, Handle};
use crate::recent::Counted;
use crate::replaced::Dated;
use crate::slot_forks::frozen;

impl Handle {
    /// Whether what earlier lives had of a slot has been checked under its present fork and epoch.
    pub(crate) fn has_verified_earlier(&self, slot: Slot) -> bool {
        let checked = self.0.weighing.checked_under.lock().get(&slot).copied();
        checked == Some(Some((fork_in(&self.spec_in(slot), slot), self.replacements())))
    }

    /// Withholds what earlier lives had of a slot, for as long as any of it is false under the slot's fork and epoch.
    pub(crate) async fn verify_earlier(&self, slot: Slot) -> Result<(), Busy> {
        let is_stored = self.0.weighing.checked_under.lock().contains_key(&slot);
        let is_due = move |node: &Handle| is_stored && !node.has_verified_earlier(slot);
        let Some(Dated { info, replacements }) = is_due(self).then(|| self.dated_epoch(slot)).flatten()
        else {
            return Ok(());
        };
        let verify = move |node: &Handle| {
            let spec = frozen(&node.spec_in(slot));
            let earlier = node.0.history.lock().stored(slot);
            // Those of other committees are not served, unless a reorg brings those back.
            let Some(earlier) = earlier.filter(|it| {
                node.beacon_chain().is_none_or(|chain| {
                    !chain.feed.awaits_committees(slot)
                        && !chain.has_other_committees(slot)
                        && chain.lists_no_others(slot, it.committees, slot)
                })
            }) else {
                return;
            };
            if node.valid(&spec, slot, &info, earlier.aggregates.to_vec()).len() < earlier.aggregates.len() {
                warn!(%slot, "a stored aggregate does not verify, so its slot is withheld; unless the chain has replaced its epoch or the beacon nodes differ on a fork, check who can write to data_dir");
                node.0.history.lock().withhold_earlier(slot);
            } else {
                if !earlier.aggregates.is_empty()
                    && node.beacon_chain().is_some_and(|it| it.forks.infer(slot, &spec))
                {
                    node.recent().keep_forks(slot, spec.forks.to_vec());
                }
                node.0.history.lock().release_earlier(slot);
            }
            node.0.weighing.checked_under.lock().insert(slot, Some((fork_in(&spec, slot), replacements)));
        };
        self.in_task(async move |node| {
            let _turn = node.0.weighing.verifying.lock().await;
            if is_due(&node) { node.on_thread(verify).await } else { Ok(()) }
        })
        .await?
    }

    /// Adds a client's counted messages to a best aggregate from before a restart, where the core's sum does not fit it.
    /// The core checks no message that it has no use for.
    pub(crate) async fn add_to_earlier(&self, counted: Vec<&Counted>) -> Result<(), Busy> {
        for of_slot in counted.chunk_by(|a, b| a.0.slot == b.0.slot) {
            let slot = of_slot[0].0.slot;
            if self.earlier(slot).is_empty() {
                continue;
            }
            let Some((held, info)) = self.held(slot).await?.zip(self.epoch_of(slot)) else { continue };
            let if_lacking = |(view, message): &&Counted| {
                let piece = Best::of_message(view, message)?;
                let best = held.aggregates.iter().find(|it| it.is_like(&piece))?;
                let fits = !piece.bits.positions().any(|at| best.bits.get(at));
                fits.then_some(piece)
            };
            let pieces = Vec::from_iter(
                of_slot.iter().take_while(|_| !held.overlapping.is_empty()).filter_map(if_lacking),
            );
            if pieces.is_empty() {
                continue;
            }
            let add = move |node: &Handle| {
                let (valid, digest) =
                    (node.valid(&node.spec_in(slot), slot, &info, pieces), node.digest_of(slot));
                node.0.history.lock().join(slot, digest, || valid.into());
                node.tell_of_earlier(slot);
            };
            self.on_thread(add).await?;
        }
        Ok(())
    }

    /// Those of a slot's pieces that verify by the chain's committees and fork, as a beacon node's aggregate does.
    pub(crate) async fn verified(&self, slot: Slot, pieces: Vec<Best>) -> Vec<Best> {
        let Some(info) = self.epoch_of(slot).filter(|_| !pieces.is_empty()) else { return Vec::new() };
        self.on_thread(move |node| node.valid(node.chain().spec(), slot, &info, pieces))
            .await
            .unwrap_or_default()
    }

    fn epoch_of(&self, slot: Slot) -> Option<EpochInfo> {
        self.chain().feed().epoch(self.chain().spec().epoch_of(slot))
    }

    /// Those that are signed by exactly the members that they name, and for this slot.
    fn valid(&self, spec: &Spec, slot: Slot, info: &EpochInfo, aggregates: Vec<Best>) -> Vec<Best> {
        let (committees, mut messages) = (committees_of(self, slot, info), FxHashMap::default());
        for Best { value, .. } in &aggregates {
            messages.entry(value.root).or_insert_with(|| Message::hash(spec.vote_root(&value.data)));
        }
        let statement = |(best, sender): (Best, u64)| {
            let members = committees.of_slot(slot).nth(best.committee.into());
            let members = members.filter(|it| it.len() == best.bits.len() && best.value.data.slot == slot)?;
            let keys: Vec<_> =
                best.bits.positions().map(|at| info.registry.key(members[at])).collect::<Option<_>>()?;
            let (message, signature) =
                (&messages[&best.value.root], Signature::from_bytes(&best.signature).ok()?);
            Some((best, Statement { key: KeySum::of(keys), message, signature, sender }))
        };
        let (sound, statements): (Vec<_>, Vec<_>) =
            aggregates.into_iter().zip(0..).filter_map(statement).unzip();
        let judged = sound.into_iter().zip(check_jointly(&statements));
        judged.filter(|(_, verdict)| *verdict == Verdict::Valid).map(|(best, _)| best).collect()
    }
}

fn fork_in(spec: &Spec, slot: Slot) -> ForkVersion {
    spec.version_at(spec.epoch_of(slot))
}
