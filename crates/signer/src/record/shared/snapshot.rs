//! The shared record's rows as they were after one write, and the test that a reply continues them. No I/O.
//!
//! Every write also replaces the *head*, and only if that is still the one that its writer saw. So the writes form one
//! sequence. The head counts them and has a digest of all rows, by which any other change to the store shows.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use types::Slot;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::etcd::{self, Pair, Reply, Request};

/// The format that this release writes, and the latest that it reads.
const FORMAT: u64 = 1;
const HEAD: &str = "head";
pub(super) const SLOTS: &str = "slots/";

/// What the names of a slot's rows begin with. They sort by slot.
pub(super) fn slot_folder(slot: Slot) -> String {
    format!("{SLOTS}{:020}/", slot.0)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Head {
    format: u64,
    /// Drawn by whoever found the store empty, or changed by something other than a signer.
    era: u64,
    /// Equal to etcd's own count, unless an old head was put back.
    writes: u64,
    /// The watermark. Earlier slots' rows are deleted.
    first_slot: u64,
    digest: u64,
}

impl Head {
    fn to_bytes(self) -> Vec<u8> {
        serde_json::to_vec(&self).expect("it is plain data")
    }
}

/// A row's content.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Content {
    hash: u64,
    pub bytes: Vec<u8>,
}

pub(super) type Rows = BTreeMap<String, Arc<Content>>;

fn insert(rows: &mut Rows, name: String, bytes: Vec<u8>) {
    let hash = xxh3_64_with_seed(&bytes, xxh3_64(name.as_bytes()));
    rows.insert(name, Arc::new(Content { hash, bytes }));
}

fn digest(rows: &Rows) -> u64 {
    rows.values().fold(0, |sum, row| sum.wrapping_add(row.hash))
}

fn prune(rows: &mut Rows, first_slot: u64) {
    let first = slot_folder(Slot(first_slot));
    rows.retain(|name, _| !name.starts_with(SLOTS) || *name >= first);
}

/// Adds a reply's rows, and returns its head.
fn take_in(rows: &mut Rows, folder: &str, reply: Reply) -> Option<Pair> {
    let mut head = None;
    for pair in reply.pairs() {
        match String::from_utf8_lossy(pair.key.get(folder.len()..).unwrap_or_default()).into_owned() {
            name if name == HEAD => head = Some(pair),
            name => insert(rows, name, pair.value),
        }
    }
    head
}

/// See the [module](self).
#[derive(Clone, Debug)]
pub(super) struct Snapshot {
    /// Which unbroken stretch of contact with the store it is from. Only this process counts them.
    pub contact: u64,
    folder: Arc<str>,
    cluster: u64,
    /// The revisions at which the head was first and last written.
    created: u64,
    pub revision: u64,
    head: Head,
    pub rows: Rows,
}

/// What a read of the whole record shows.
pub(super) enum Found {
    Sound(Snapshot),
    /// It is empty, or was changed by something other than a signer. This begins a new era, which every signer notices.
    Unsound(Request),
    /// A later release has written it, in this format.
    Newer(u64),
}

/// A write, and the record that it would make.
pub(super) struct Write {
    pub request: Request,
    outcome: Snapshot,
}

impl Snapshot {
    pub(super) fn find(folder: &Arc<str>, contact: u64, reply: Reply) -> Found {
        #[derive(Deserialize)]
        struct Versioned {
            format: u64,
        }
        let (cluster, mut rows) = (reply.header.cluster_id, Rows::new());
        let Pair { value, create_revision: created, mod_revision: revision, version, .. } =
            take_in(&mut rows, folder, reply).unwrap_or_default();
        if let Ok(Versioned { format }) = serde_json::from_slice(&value)
            && format > FORMAT
        {
            return Found::Newer(format);
        }
        let (digest, key) = (digest(&rows), format!("{folder}{HEAD}"));
        match serde_json::from_slice::<Head>(&value) {
            Ok(head) if (head.writes, head.digest) == (version, digest) && head.to_bytes() == value => {
                Found::Sound(Snapshot {
                    contact,
                    folder: folder.clone(),
                    cluster,
                    created,
                    revision,
                    head,
                    rows,
                })
            }
            _ => {
                let head =
                    Head { format: FORMAT, era: rand::random(), writes: version + 1, first_slot: 0, digest };
                let put = etcd::put(&key, &head.to_bytes());
                Found::Unsound(Request::transaction(&[etcd::was_written_at(&key, revision)], &[put], &[]))
            }
        }
    }

    /// Does `then` if this is still the record, and otherwise reads what has changed.
    fn if_current(&self, then: &[serde_json::Value]) -> Request {
        let key = format!("{}{HEAD}", self.folder);
        let conditions =
            [etcd::was_written_at(&key, self.revision), etcd::has_value(&key, &self.head.to_bytes())];
        Request::transaction(&conditions, then, &[etcd::read(&self.folder, self.revision)])
    }

    pub(super) fn look(&self) -> Request {
        self.if_current(&[])
    }

    /// Replaces these rows, and deletes those of the slots before `first_slot`.
    pub(super) fn write(&self, rows: Vec<(String, Vec<u8>)>, first_slot: Slot) -> Write {
        let (mut outcome, mut steps, folder) = (self.clone(), Vec::new(), &self.folder);
        for (name, bytes) in rows {
            steps.push(etcd::put(&format!("{folder}{name}"), &bytes));
            insert(&mut outcome.rows, name, bytes);
        }
        if first_slot.0 > self.head.first_slot {
            steps.push(etcd::delete(
                &format!("{folder}{SLOTS}"),
                &format!("{folder}{}", slot_folder(first_slot)),
            ));
            prune(&mut outcome.rows, first_slot.0);
            outcome.head.first_slot = first_slot.0;
        }
        (outcome.head.writes, outcome.head.digest) = (self.head.writes + 1, digest(&outcome.rows));
        steps.push(etcd::put(&format!("{folder}{HEAD}"), &outcome.head.to_bytes()));
        Write { request: self.if_current(&steps), outcome }
    }

    /// The record by the reply to a look or a `write` of this one's. None if that does not continue it.
    pub(super) fn after(self: &Arc<Self>, write: Option<&Write>, reply: Reply) -> Option<Arc<Self>> {
        if reply.header.cluster_id != self.cluster {
            return None;
        }
        if reply.succeeded {
            let written =
                |write: &Write| Snapshot { revision: reply.header.revision, ..write.outcome.clone() };
            return Some(write.map_or_else(|| self.clone(), |write| Arc::new(written(write))));
        }
        let mut next = Snapshot::clone(self);
        let pair = take_in(&mut next.rows, &self.folder, reply)?;
        next.head = serde_json::from_slice(&pair.value).ok()?;
        (next.created, next.revision) = (pair.create_revision, pair.mod_revision);
        prune(&mut next.rows, next.head.first_slot);
        let is_sound = (next.head.writes, next.head.digest) == (pair.version, digest(&next.rows));
        (is_sound && next.head.writes > self.head.writes && next.may_follow(self)).then(|| Arc::new(next))
    }

    /// False if it surely lacks something of the `earlier` one. True shows little: another signer's writes may be lost.
    pub(super) fn may_follow(&self, earlier: &Snapshot) -> bool {
        let identity = |it: &Snapshot| (it.cluster, it.created, it.head.era, it.head.format);
        identity(self) == identity(earlier) && (self.writes() > earlier.writes() || self.head == earlier.head)
    }

    #[cfg(test)]
    pub(super) fn blank() -> Self {
        let head = Head { format: FORMAT, era: 0, writes: 1, first_slot: 0, digest: 0 };
        Snapshot {
            contact: 0,
            folder: "/".into(),
            cluster: 1,
            created: 1,
            revision: 1,
            head,
            rows: Rows::new(),
        }
    }

    #[cfg(test)]
    pub(super) fn with_row(&self, byte: u8) -> Arc<Self> {
        self.write(vec![("row".into(), vec![byte])], Slot(0)).outcome.into()
    }

    pub(super) fn is_same_as(&self, other: &Snapshot) -> bool {
        (self.head, self.revision) == (other.head, other.revision)
    }

    pub(super) fn writes(&self) -> u64 {
        self.head.writes
    }

    /// Whether it is just what this write would make, whichever signer made it.
    pub(super) fn is_made_by(&self, Write { outcome, .. }: &Write) -> bool {
        (self.contact, self.head) == (outcome.contact, outcome.head) && self.rows == outcome.rows
    }
}
