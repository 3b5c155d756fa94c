//! The slots that the core has been given: their values, their rosters, and our own place on those.

use std::collections::BTreeMap;
use std::sync::Arc;

use chain::{Feed, PeerId, Roster};
use protocol::Value;
use tracing::warn;
use types::{NodeId, Slot};

use crate::Contact;
use crate::handle::Prepared;

struct Held {
    prepared: Prepared,
    values: Vec<Arc<Value>>,
}

/// The current slot and the next.
#[derive(Default)]
pub(super) struct Slots {
    held: BTreeMap<Slot, Held>,
    /// The rosters that the links were last told of.
    told: Vec<Arc<Roster>>,
}

impl Slots {
    pub(super) fn add(&mut self, prepared: Prepared) {
        self.held.retain(|slot, _| *slot + 1 >= prepared.view.slot);
        self.held.insert(prepared.view.slot, Held { prepared, values: Vec::new() });
    }

    /// The values that the feed has learnt since it was last asked.
    pub(super) fn new_values(&mut self, feed: &dyn Feed) -> Vec<Arc<Value>> {
        let mut new = Vec::new();
        for (slot, held) in &mut self.held {
            for data in feed.values(*slot) {
                if held.values.iter().all(|known| known.data != data) {
                    held.values.push(Value::new(data));
                    new.extend(held.values.last().cloned());
                }
            }
        }
        new
    }

    /// Our place, if we are active in either slot.
    pub(super) fn place_of(&self, identity: &PeerId) -> Option<NodeId> {
        self.rosters().find_map(|roster| {
            roster.id_of(identity).filter(|id| roster.get(*id).is_some_and(|node| node.active))
        })
    }

    /// The nodes that are active in either slot, at their latest addresses, if that has changed. So a node that
    /// joins can link before its first slot, and one that leaves can finish its last.
    pub(super) fn changed_contacts(&mut self) -> Option<Vec<Contact>> {
        let mut rosters: Vec<_> = self.rosters().cloned().collect();
        rosters.dedup_by(|one, other| Arc::ptr_eq(one, other));
        if rosters.iter().map(Arc::as_ptr).eq(self.told.iter().map(Arc::as_ptr)) {
            return None;
        }
        self.told = rosters;
        let latest: BTreeMap<_, _> = self.told.iter().flat_map(|roster| roster.active()).collect();
        let contacts = latest.into_iter().map(|(node, entry)| {
            if let Err(problem) = entry.check() {
                warn!(node = node.0, problem, "this roster address cannot be used");
            }
            Contact::new(node, entry)
        });
        Some(contacts.collect())
    }

    fn rosters(&self) -> impl Iterator<Item = &Arc<Roster>> {
        self.held.values().map(|held| &held.prepared.roster)
    }
}
