//! The slots that the core has been given: their values, their rosters, and our own place on those.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use chain::{Feed, PeerId, Roster, Told};
use protocol::{SlotView, Time, Value};
use tracing::warn;
use types::{Hash256, NodeId, Slot};

use crate::Contact;
use crate::handle::Prepared;
use crate::report::TOLERATED_SKEW;

/// By a clock that cannot leap, a slot is over this many slot lengths after it was prepared.
const LIFETIME: u32 = 2;
/// Far more than are given while a vote waits, which is two slots at most.
const SEATINGS_KEPT: usize = 32;

struct Held {
    prepared: Prepared,
    since: Instant,
    /// Those that the chain has given come first, in its order.
    values: Vec<Arc<Value>>,
    /// How often they have changed.
    edition: usize,
    /// Whether the chain has given one, beside those that were only expected.
    was_told: bool,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Open,
    /// Perhaps because the clock leapt over it.
    EndedEmpty,
    Ended,
}

/// How many nodes a slot's roster has beside us.
pub(super) fn other_nodes(view: &SlotView, us: Option<NodeId>) -> usize {
    let nodes: usize = view.topology().rows().iter().map(Vec::len).sum();
    nodes - usize::from(us.is_some_and(|node| view.topology().row_of(node).is_some()))
}

/// The previous slot, the current one and the next; and for a while, those that a step of the clock has left behind.
#[derive(Default)]
pub(super) struct Slots {
    held: BTreeMap<Slot, Held>,
    /// The one that was added last.
    latest: Slot,
    /// Each seating that a slot was given, oldest first. A vote can wait for longer than its slot is held.
    seatings: VecDeque<(Slot, u32)>,
    /// The rosters that the transport was last told of.
    told: Vec<Arc<Roster>>,
}

impl Slots {
    pub(super) fn add(&mut self, prepared: Prepared) {
        let (latest, lifetime) = (prepared.view.slot, LIFETIME * prepared.view.length);
        self.held.retain(|slot, held| slot.0.abs_diff(latest.0) <= 2 || held.since.elapsed() < lifetime);
        let (since, stage) = (Instant::now(), Stage::Open);
        // A slot is taken again when the clock has come back, and may have other committees by then.
        if !self.seatings.contains(&(latest, prepared.view.seating)) {
            self.note_seating(&prepared.view);
        }
        self.held
            .insert(latest, Held { prepared, since, values: Vec::new(), edition: 0, was_told: false, stage });
        self.latest = latest;
    }

    /// Gives a slot other committees. False if it has ended.
    pub(super) fn replace(&mut self, prepared: Prepared) -> bool {
        let Some(held) = self.held.get_mut(&prepared.view.slot).filter(|held| held.stage == Stage::Open)
        else {
            return false;
        };
        (held.prepared, held.values) = (prepared.clone(), Vec::new());
        self.note_seating(&prepared.view);
        true
    }

    fn note_seating(&mut self, view: &SlotView) {
        if self.seatings.len() == SEATINGS_KEPT {
            self.seatings.pop_front();
        }
        self.seatings.push_back((view.slot, view.seating));
    }

    /// Whether a message for the slot may name seats of the committees that it had before.
    pub(super) fn has_new_committees(&self, slot: Slot) -> bool {
        self.seatings.iter().filter(|(seated, _)| *seated == slot).count() > 1
    }

    pub(super) fn told_in(&self, slot: Slot) -> Option<Told> {
        self.held.get(&slot)?.prepared.told
    }

    /// The roots of the values that the core has been given for this slot.
    pub(super) fn roots(&self, slot: Slot) -> impl Iterator<Item = &Hash256> {
        self.held.get(&slot).into_iter().flat_map(|held| &held.values).map(|value| &value.root)
    }

    /// It changes whenever those do.
    pub(super) fn edition(&self, slot: Slot) -> usize {
        self.held.get(&slot).map_or(0, |held| held.edition)
    }

    /// The one of them that our signers vote for.
    pub(super) fn root_of_head(&self, slot: Slot, feed: &dyn Feed) -> Option<&Hash256> {
        let head = feed.first_head(slot)?;
        self.held.get(&slot)?.values.iter().find(|value| value.data == head).map(|value| &value.root)
    }

    /// Oldest first.
    pub(super) fn views(&self) -> Vec<Arc<SlotView>> {
        self.held.values().map(|held| held.prepared.view.clone()).collect()
    }

    pub(super) fn ended(&mut self, slot: Slot, is_empty: bool) {
        if let Some(held) = self.held.get_mut(&slot) {
            held.stage = if is_empty { Stage::EndedEmpty } else { Stage::Ended };
        }
    }

    /// The slots that ended with no votes, and by this time are far from their end. The core may refuse one that is
    /// nearer, and that must still be here if the clock goes back further.
    pub(super) fn ended_too_soon(&self, now: Time) -> Vec<Prepared> {
        self.far_from_their_end(Stage::EndedEmpty, now)
    }

    /// The same of those that ended with votes.
    pub(super) fn ended_too_soon_with_votes(&self, now: Time) -> Vec<Prepared> {
        self.far_from_their_end(Stage::Ended, now)
    }

    fn far_from_their_end(&self, stage: Stage, now: Time) -> Vec<Prepared> {
        let ended = self.held.values().filter(|held| held.stage == stage);
        let is_far_from_end = |view: &SlotView| now < view.start.max(view.end() - 2 * TOLERATED_SKEW);
        ended.map(|held| held.prepared.clone()).filter(|prepared| is_far_from_end(&prepared.view)).collect()
    }

    /// Whether votes of the slot are overdue, and the chain has given no value. Those that others counted were then dropped.
    pub(super) fn is_headless(&self, slot: Slot, now: Time) -> bool {
        self.held.get(&slot).is_some_and(|held| !held.was_told && held.prepared.view.two_thirds() <= now)
    }

    /// The values that the feed has learnt since it was last asked.
    pub(super) fn new_values(&mut self, feed: &dyn Feed) -> Vec<Arc<Value>> {
        let mut new = Vec::new();
        for (slot, held) in self.held.iter_mut().filter(|(_, held)| held.stage == Stage::Open) {
            let told = feed.values(*slot);
            held.was_told |= !told.is_empty();
            let before = held.values.clone();
            for data in told.iter().cloned().chain(feed.expected_values(*slot)) {
                if held.values.iter().all(|known| known.data != data) {
                    held.values.push(Value::new(data));
                    new.extend(held.values.last().cloned());
                }
            }
            held.values
                .sort_by_key(|value| told.iter().position(|it| *it == value.data).unwrap_or(usize::MAX));
            held.edition +=
                usize::from(!held.values.iter().map(Arc::as_ptr).eq(before.iter().map(Arc::as_ptr)));
        }
        new
    }

    /// Our place, if we are active in either slot.
    pub(super) fn place_of(&self, identity: &PeerId) -> Option<NodeId> {
        self.rosters().find_map(|roster| {
            roster.id_of(identity).filter(|id| roster.get(*id).is_some_and(|node| node.active))
        })
    }

    /// Whether the roster says that anybody can call this node.
    pub(super) fn has_port(&self, node: NodeId) -> bool {
        self.rosters().any(|roster| roster.get(node).is_some_and(|it| it.reachable))
    }

    /// Whether the latest slot's roster has no node but us.
    pub(super) fn is_alone(&self, us: Option<NodeId>) -> bool {
        self.held.get(&self.latest).is_some_and(|held| other_nodes(&held.prepared.view, us) == 0)
    }

    /// The nodes that are active in either slot, at their latest addresses, if that has changed. So a node that
    /// joins can link before its first slot, and one that leaves can finish its last. If we leave, and our address
    /// goes to another node, we have none.
    pub(super) fn changed_contacts(&mut self, us: &PeerId) -> Option<Vec<Contact>> {
        let mut rosters: Vec<_> = self.rosters().cloned().collect();
        rosters.dedup_by(|one, other| Arc::ptr_eq(one, other));
        if rosters.iter().map(Arc::as_ptr).eq(self.told.iter().map(Arc::as_ptr)) {
            return None;
        }
        self.told = rosters;
        let latest: BTreeMap<_, _> = self.told.iter().flat_map(|roster| roster.active()).collect();
        let next = self.told.last().into_iter().flat_map(|roster| roster.active());
        let (staying, taken): (BTreeSet<_>, BTreeSet<_>) =
            next.map(|(node, entry)| (node, Contact::new(node, entry).address)).unzip();
        let contacts = latest.into_iter().map(|(node, entry)| {
            if let Err(problem) = entry.check() {
                warn!(node = node.0, problem, "this roster address cannot be used");
            }
            let mut contact = Contact::new(node, entry);
            if contact.identity == *us && !staying.contains(&node) && taken.contains(&contact.address) {
                contact.address.clear();
            }
            contact
        });
        Some(contacts.collect())
    }

    /// Of the current slot and the next.
    fn rosters(&self) -> impl Iterator<Item = &Arc<Roster>> {
        self.held.range(self.latest.saturating_sub(1)..).map(|(_, held)| &held.prepared.roster)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use chain::{DevChain, EpochInfo};
    use protocol::{Homes, Shape, Topology};
    use types::{AttestationData, Epoch, Spec, ValidatorIndex};

    use super::*;

    /// A slot with one seat. It has no length, so that it may be forgotten at once.
    fn prepared(slot: u64, member: u32) -> Prepared {
        let topology = Arc::new(Topology::new([(NodeId(0), None)], Shape { row_size: 64, mergers: 2 }));
        let homes = Arc::new(Homes::new(topology, vec![None; 2]));
        let view = SlotView::new(Slot(slot), Time(0), Duration::ZERO, homes, [[ValidatorIndex(member)]]);
        Prepared { view: Arc::new(view), roster: Arc::default(), told: None }
    }

    fn value(root: u8) -> AttestationData {
        DevChain::default().value(&Spec::larchmont(), Slot(1), root.into())
    }

    /// It expects 64 old heads, and has given this one.
    struct Lagging(Option<u8>);

    impl Feed for Lagging {
        fn current_slot(&self, _: Duration) -> Option<Slot> {
            None
        }

        fn epoch(&self, _: Epoch) -> Option<EpochInfo> {
            None
        }

        fn values(&self, _: Slot) -> Vec<AttestationData> {
            self.0.map(value).into_iter().collect()
        }

        fn expected_values(&self, _: Slot) -> Vec<AttestationData> {
            (0..64).map(value).collect()
        }
    }

    #[test]
    fn the_head_comes_first_and_is_told_anew_however_many_values_were_expected_before_it() {
        for head in [63, 64] {
            let mut slots = Slots::default();
            slots.add(prepared(1, 0));
            let editions = [None, None, Some(head)].map(|head| {
                slots.new_values(&Lagging(head));
                slots.edition(Slot(1))
            });
            assert_eq!(editions, [1, 1, 2]);
            assert_eq!(slots.roots(Slot(1)).next(), Some(&Value::new(value(head)).root));
        }
    }

    #[test]
    fn a_slot_that_was_forgotten_has_new_committees_if_it_comes_back_with_others() {
        for member in 0..2 {
            let mut slots = Slots::default();
            [prepared(1, 0), prepared(9, 0)].into_iter().for_each(|it| slots.add(it));
            assert_eq!(slots.views().len(), 1);
            slots.add(prepared(1, member));
            assert_eq!(slots.has_new_committees(Slot(1)), member == 1);
        }
    }

    #[test]
    fn a_slot_that_is_taken_again_still_has_new_committees() {
        let (prepared, mut slots) = (prepared(1, 0), Slots::default());
        slots.add(prepared.clone());
        assert!(!slots.has_new_committees(Slot(1)) && slots.replace(prepared.clone()));
        slots.ended(Slot(1), true);
        slots.add(prepared);
        assert!(slots.has_new_committees(Slot(1)));
    }
}
