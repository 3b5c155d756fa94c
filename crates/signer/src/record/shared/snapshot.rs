//! The shared record's rows as they were after one write, and the test that a reply continues them. No I/O.
//!
//! Every write also replaces the *head*, and only if that is still the one that its writer saw. So the writes form one
//! sequence. The head counts them and has a digest of all rows, by which any other change to the store shows.
//!
//! In format 1 every row is plain. The first write of a row that is [in pages](pages) or packed makes it format 2.

mod pages;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use types::Slot;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub(super) use self::pages::{Change, NOT_PLAIN};
use self::pages::{MOST_STEPS, PAGES, Pages, SPARE, Spare, page_name};
use super::etcd::{self, Pair, Reply, Request};

/// The latest format that this release reads.
const FORMAT: u64 = 2;
/// A record of format 1 that is in use stays so for this many writes of a contact, if it can: over two hours, at 4 s.
/// A signer that knows no other stops at the change, and by then this one is past its bar.
const WRITES_TO_STAY_PLAIN: u64 = 4096;
/// Pages that were written ahead are kept for so many writes.
const WRITES_TO_KEEP_PAGES: u64 = 256;
/// A reply to a look or a write has no more, unless it is asked for the rest.
const ROWS_OF_NEWS: usize = 8;
const HEAD: &str = "head";
pub(super) const SLOTS: &str = "slots/";

/// What the names of a slot's rows begin with. They sort by slot.
pub(super) fn slot_folder(slot: Slot) -> String {
    format!("{SLOTS}{:020}/", slot.0)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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

/// The lowest that has all these rows' forms.
fn format_of(stored: &Rows) -> u64 {
    if stored.iter().any(|(name, row)| name == SPARE || row.bytes.starts_with(&NOT_PLAIN)) {
        FORMAT
    } else {
        1
    }
}

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub(super) struct Snapshot {
    /// Which unbroken stretch of contact with the store it is from. Only this process counts them.
    pub contact: u64,
    folder: Arc<str>,
    cluster: u64,
    /// The revisions at which the head was first and last written.
    created: u64,
    pub revision: u64,
    head: Head,
    /// The count of writes until which its rows should stay plain.
    plain_until: u64,
    /// The rows as the store has them, which the digest is of. A page needs none, since its name is its hash.
    stored: Rows,
    pages: Pages,
    /// The rows with their pages joined. One that lacks a page is left as it is stored, which nobody can read.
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
    /// False if it only writes pages ahead.
    pub is_last: bool,
    outcome: Snapshot,
}

impl Snapshot {
    pub(super) fn find(folder: &Arc<str>, contact: u64, reply: Reply) -> Found {
        #[derive(Deserialize)]
        struct Versioned {
            format: u64,
        }
        let mut whole =
            Snapshot { contact, folder: folder.clone(), cluster: reply.header.cluster_id, ..Self::default() };
        let Pair { value, create_revision: created, mod_revision: revision, version, .. } =
            whole.take_in(reply).unwrap_or_default();
        if let Ok(Versioned { format }) = serde_json::from_slice(&value)
            && format > FORMAT
        {
            return Found::Newer(format);
        }
        let (digest, key) = (digest(&whole.stored), format!("{folder}{HEAD}"));
        match serde_json::from_slice::<Head>(&value) {
            Ok(head) if (head.writes, head.digest) == (version, digest) && head.to_bytes() == value => {
                let is_in_use = whole.stored.keys().any(|name| name.starts_with(SLOTS));
                let plain_until = if is_in_use { head.writes + WRITES_TO_STAY_PLAIN } else { 0 };
                whole.join_pages(&Self::default());
                Found::Sound(Snapshot { created, revision, head, plain_until, ..whole })
            }
            _ => {
                let head = Head {
                    format: format_of(&whole.stored),
                    era: rand::random(),
                    writes: version + 1,
                    first_slot: 0,
                    digest,
                };
                let put = etcd::put(&key, &head.to_bytes());
                Found::Unsound(Request::transaction(&[etcd::was_written_at(&key, revision)], &[put], &[]))
            }
        }
    }

    /// Adds a reply's rows and pages, and returns its head.
    fn take_in(&mut self, reply: Reply) -> Option<Pair> {
        let mut head = None;
        for pair in reply.pairs() {
            match String::from_utf8_lossy(pair.key.get(self.folder.len()..).unwrap_or_default()).into_owned()
            {
                name if name == HEAD => head = Some(pair),
                name if name.starts_with(PAGES) => self.pages.extend([pages::page(&pair.value)]),
                name => insert(&mut self.stored, name, pair.value),
            }
        }
        head
    }

    /// Makes `rows` from what is stored. False if a row that has changed since `earlier` lacks a page.
    fn join_pages(&mut self, earlier: &Snapshot) -> bool {
        let mut is_whole = true;
        let mut joined = |name: &String, row: &Arc<Content>| {
            let Some(hashes) = pages::listed(&row.bytes) else { return Some(row.clone()) };
            if earlier.stored.get(name) == Some(row) {
                return earlier.rows.get(name).cloned();
            }
            let bytes = pages::join(hashes, &self.pages);
            is_whole &= bytes.is_some();
            Some(Arc::new(Content { hash: row.hash, bytes: bytes? }))
        };
        let stored = self.stored.iter().filter(|(name, _)| *name != SPARE);
        self.rows = stored
            .map(|(name, row)| (name.clone(), joined(name, row).unwrap_or_else(|| row.clone())))
            .collect();
        is_whole
    }

    fn pages_in_use(&self) -> BTreeSet<u128> {
        self.stored.values().filter_map(|row| pages::listed(&row.bytes)).flatten().collect()
    }

    fn spare(&self) -> Spare {
        self.stored.get(SPARE).and_then(|row| postcard::from_bytes(&row.bytes).ok()).unwrap_or_default()
    }

    /// Whether rows should be written so that a release that knows only format 1 can go on.
    pub(super) fn stays_plain(&self) -> bool {
        self.head.format == 1 && self.head.writes < self.plain_until
    }

    /// Does `then` if this is still the record, and otherwise reads the first of the rows that have changed.
    fn if_current(&self, then: &[serde_json::Value], rows: usize) -> Request {
        let key = format!("{}{HEAD}", self.folder);
        let conditions =
            [etcd::was_written_at(&key, self.revision), etcd::has_value(&key, &self.head.to_bytes())];
        Request::transaction(&conditions, then, &[etcd::read(&self.folder, self.revision, rows)])
    }

    /// A patient one suits a slow member, and rows of any length.
    pub(super) fn look(&self, is_patient: bool) -> Request {
        if is_patient { self.if_current(&[], 1).patient() } else { self.if_current(&[], ROWS_OF_NEWS) }
    }

    /// The next write towards this change. The last one replaces its rows, and deletes those of the slots before `first_slot`.
    pub(super) fn write(&self, change: &Change, first_slot: Slot) -> Write {
        let (mut outcome, mut steps, folder) = (self.clone(), Vec::new(), &self.folder);
        let (new_pages, is_last) = change.next_pages(&self.pages);
        for hash in new_pages {
            steps.push(etcd::put(&format!("{folder}{}", page_name(hash)), &change.pages[&hash]));
            outcome.pages.insert(hash, change.pages[&hash].clone());
        }
        for (name, bytes) in change.rows.iter().filter(|_| is_last) {
            steps.extend(outcome.put(name, bytes));
        }
        if is_last && first_slot.0 > self.head.first_slot {
            steps.push(etcd::delete(
                &format!("{folder}{SLOTS}"),
                &format!("{folder}{}", slot_folder(first_slot)),
            ));
            prune(&mut outcome.stored, first_slot.0);
            outcome.head.first_slot = first_slot.0;
        }
        steps.extend(outcome.sweep(change, MOST_STEPS - steps.len()));
        outcome.join_pages(self);
        outcome.head.format = self.head.format.max(format_of(&outcome.stored));
        (outcome.head.writes, outcome.head.digest) = (self.head.writes + 1, digest(&outcome.stored));
        steps.push(etcd::put(&format!("{folder}{HEAD}"), &outcome.head.to_bytes()));
        Write { request: self.if_current(&steps, ROWS_OF_NEWS), is_last, outcome }
    }

    /// Stores a row, and returns the step for that unless it is so already.
    fn put(&mut self, name: &str, bytes: &[u8]) -> Option<serde_json::Value> {
        self.stored.get(name).is_none_or(|old| old.bytes != bytes).then(|| {
            insert(&mut self.stored, name.into(), bytes.into());
            etcd::put(&format!("{}{name}", self.folder), bytes)
        })
    }

    /// Deletes up to `most` pages that are not needed, now or for this change, and lists the rest as spare.
    fn sweep(&mut self, change: &Change, most: usize) -> Vec<serde_json::Value> {
        let (in_use, before, now) = (self.pages_in_use(), self.spare(), self.head.writes);
        let due = |hash| match change.pages.contains_key(hash) {
            true => now + WRITES_TO_KEEP_PAGES,
            false => before.get(hash).copied().unwrap_or(0),
        };
        let mut spare =
            Spare::from_iter(self.pages.keys().filter(|it| !in_use.contains(it)).map(|it| (*it, due(it))));
        let mut steps = Vec::new();
        for (hash, _) in spare.extract_if(.., |_, due| *due <= now).take(most) {
            self.pages.remove(&hash);
            steps.push(etcd::remove(&format!("{}{}", self.folder, page_name(hash))));
        }
        if spare != before {
            steps.extend(self.put(SPARE, &postcard::to_stdvec(&spare).expect("it is plain data")));
        }
        steps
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
        let pair = next.take_in(reply)?;
        next.head = serde_json::from_slice(&pair.value).ok()?;
        (next.created, next.revision) = (pair.create_revision, pair.mod_revision);
        prune(&mut next.stored, next.head.first_slot);
        let (in_use, spare) = (next.pages_in_use(), next.spare());
        next.pages.retain(|hash, _| in_use.contains(hash) || spare.contains_key(hash));
        let is_sound = (next.head.writes, next.head.digest) == (pair.version, digest(&next.stored))
            && next.head.format <= FORMAT
            && next.join_pages(self);
        (is_sound && next.head.writes > self.head.writes && next.may_follow(self)).then(|| Arc::new(next))
    }

    /// False if it surely lacks something of the `earlier` one. True shows little: another signer's writes may be lost.
    pub(super) fn may_follow(&self, earlier: &Snapshot) -> bool {
        let identity = |it: &Snapshot| (it.cluster, it.created, it.head.era);
        identity(self) == identity(earlier) && (self.writes() > earlier.writes() || self.head == earlier.head)
    }

    #[cfg(test)]
    pub(super) fn with_row(&self, byte: u8) -> Arc<Self> {
        self.write(&Change::in_parts(vec![("row".into(), vec![byte])], false)[0], Slot(0)).outcome.into()
    }

    /// Whether a write of these rows that was judged by them alone holds as well for the `later` record. None that prunes does.
    pub(super) fn is_alike<'a>(
        &self,
        later: &Snapshot,
        mut names: impl Iterator<Item = &'a str>,
        first_slot: Slot,
    ) -> bool {
        (self.contact, self.head.first_slot) == (later.contact, later.head.first_slot)
            && first_slot.0 <= self.head.first_slot
            && names.all(|name| self.rows.get(name) == later.rows.get(name))
    }

    /// This record with those rows of a `later` one. The store has passed it, so no write is ever made of it.
    pub(super) fn with_rows_of<'a>(&self, later: &Snapshot, names: impl Iterator<Item = &'a str>) -> Self {
        let mut mixed = self.clone();
        mixed.rows.extend(names.filter_map(|name| Some((name.into(), later.rows.get(name)?.clone()))));
        mixed
    }

    pub(super) fn is_same_as(&self, other: &Snapshot) -> bool {
        (self.head, self.revision) == (other.head, other.revision)
    }

    pub(super) fn writes(&self) -> u64 {
        self.head.writes
    }

    /// Whether it is just what this write would make, whichever signer made it.
    pub(super) fn is_made_by(&self, Write { outcome, .. }: &Write) -> bool {
        (self.contact, self.head) == (outcome.contact, outcome.head) && self.stored == outcome.stored
    }
}
