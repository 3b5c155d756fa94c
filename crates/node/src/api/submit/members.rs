//! Who is in a batch that the node cannot count. Its keys are running all the same, so watches are told of them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use chain::{Committees, EpochInfo};
use types::{BatchAttestation, Epoch, Slot, Spec, ValidatorIndex};

use crate::api::duties::draw;
use crate::api::state::Api;
use crate::inquiry::Signed;
use crate::{Handle, KEPT_SLOTS};

/// As many as the node keeps to prove. A batch's members take up to 32 times its size.
const NAMED_AT_ONCE: usize = 1 << 19;

/// Tells watches of votes that are made only a lot at a time.
pub(super) fn name_in_lots(node: &Handle, votes: impl Iterator<Item = Signed>) {
    let (mut lot, mut named) = (Vec::new(), 0);
    for vote in votes {
        named += vote.validators.len();
        lot.push(vote);
        if named >= NAMED_AT_ONCE {
            node.name_to_watches(std::mem::take(&mut lot));
            named = 0;
        }
    }
    node.name_to_watches(lot);
}

/// It may shuffle.
pub(super) fn name_members(api: &Api, batches: Vec<BatchAttestation>) {
    let (kept, others): (Vec<_>, Vec<_>) = batches.into_iter().partition(|it| is_kept(api, it.data.slot));
    let kept = by_epoch(api.spec(), kept, |epoch| draw(api, epoch).ok());
    name_in_lots(&api.node, others.into_iter().map(|it| with_members(it, None)).chain(kept));
}

/// An old epoch's committees cost a shuffle, so each is asked for once, whatever the order of the list.
fn by_epoch(
    spec: &Spec,
    mut batches: Vec<BatchAttestation>,
    mut committees_of: impl FnMut(Epoch) -> Option<Arc<Committees>>,
) -> impl Iterator<Item = Signed> {
    batches.sort_by_key(|it| it.data.slot);
    let mut last = None;
    let signed = move |batch: BatchAttestation| {
        let epoch = spec.epoch_of(batch.data.slot);
        last.take_if(|(of, _)| *of != epoch);
        with_members(batch, last.get_or_insert_with(|| (epoch, committees_of(epoch))).1.as_deref())
    };
    batches.into_iter().map(signed)
}

/// Its batcher, and the others too if its bits fit one of these committees.
fn with_members(batch: BatchAttestation, committees: Option<&Committees>) -> Signed {
    let (bits, index, batcher) =
        (batch.aggregation_bits, batch.committee_index.try_into().ok(), batch.batcher.try_into().ok());
    let members =
        committees.zip(index).and_then(|(all, index)| Signed::members(all, batch.data.slot, index, &bits));
    let validators =
        Vec::from_iter(members.into_iter().flatten().filter(|it| Some(*it) != batcher).chain(batcher));
    let places = index.filter(|_| validators.len() < bits.count()).map(|index| (index, bits));
    Signed { validators, data: batch.data, signature: batch.signature.0, places }
}

fn is_kept(api: &Api, slot: Slot) -> bool {
    api.slot().since(slot).is_none_or(|age| age <= KEPT_SLOTS as u64)
}

/// Without its epoch's committees, a batch shows only its batcher. So watches are told of all that have the same
/// operator. Most keys may have none, so of those only such as were named here before.
pub(super) fn name_unknown_members(api: &Api, batches: &[BatchAttestation]) {
    let (node, now) = (&api.node, api.slot());
    let info_at = |slot| node.chain().feed().epoch(api.spec().epoch_of(slot));
    let mut batchers = BTreeMap::<_, Vec<_>>::new();
    for batch in batches.iter().filter(|it| is_kept(api, it.data.slot) && node.view(it.data.slot).is_none()) {
        batchers.entry(batch.data.slot).or_default().extend(ValidatorIndex::try_from(batch.batcher));
    }
    batchers.retain(|slot, _| node.0.witness.lock().may_note(*slot, now) && info_at(*slot).is_none());
    if batchers.is_empty() {
        return;
    }
    let last_prepared = node.0.views.borrow().last().map(|view| view.slot);
    let Some(EpochInfo { registry, .. }) = info_at(now).or_else(|| info_at(last_prepared?)) else { return };
    for (slot, batchers) in batchers {
        let operator = |it| node.schedule().operator_in(api.spec().epoch_of(slot), it, &registry);
        let operators =
            BTreeSet::from_iter(batchers.into_iter().filter(|it| it.0 < registry.count()).map(operator));
        let named = node.0.witness.lock().all_named();
        let may_be_in = |it: &ValidatorIndex| {
            operators.contains(&operator(*it)) && (operator(*it).is_some() || named.contains(it.0))
        };
        let all = Vec::from_iter(ValidatorIndex::all(registry.count()).filter(may_be_in));
        node.0.witness.lock().note_untimely(slot, now, &all);
    }
}

#[cfg(test)]
mod tests {
    use types::{AttestationData, Bitlist, SignatureBytes};

    use super::*;

    #[test]
    fn late_batches_in_any_order_cost_one_shuffle_for_each_epoch() {
        let (spec, signature) = (Spec::larchmont(), SignatureBytes([0; 96]));
        let batch = |slot| BatchAttestation {
            committee_index: 0,
            aggregation_bits: Bitlist::from_positions(3, [0, 2]),
            data: AttestationData { slot: Slot(slot), ..Default::default() },
            signature,
            batcher: 10 * slot,
            batch_seal: signature,
            batcher_signature: signature,
        };
        let mut drawn = Vec::new();
        let signed = by_epoch(&spec, [4, 2, 3].repeat(5).into_iter().map(batch).collect(), |epoch| {
            drawn.push(epoch);
            let members = (0..3).map(|nth| ValidatorIndex(10 * epoch as u32 + nth)).collect();
            Some(Committees::cut(&spec, epoch, 1, members).into())
        });
        let signed = Vec::from_iter(signed);
        assert_eq!((drawn, signed.len()), (vec![2, 3, 4], 15));
        assert!(signed.iter().all(|it| it.validators == [2, 0].map(|nth| ValidatorIndex(10 * it.data.slot.0 as u32 + nth))));
    }
}
