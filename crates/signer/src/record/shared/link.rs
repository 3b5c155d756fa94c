//! The thread that keeps a connection to every member of the store, watches the record, and carries writes.
//!
//! A write is conditional, so sending it twice does no harm. It goes to whichever member is free, and to another if that
//! has not answered soon. Its times decide only how long a vote waits.

mod cluster;
mod member;
mod roll;
mod session;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::join_all;
use https::Credentials;
use parking_lot::{Condvar, Mutex};
use reqwest::Url;
use tokio::sync::{Notify, oneshot};

pub(super) use self::cluster::KnownCluster;
use self::roll::Roll;
use super::contact::Contact;
use super::snapshot::{Snapshot, Write};
use crate::RecordError;
use crate::cores::raise_priority;

const CONNECT_WITHIN: Duration = Duration::from_secs(2);
/// Several times what a healthy member takes.
const NEXT_MEMBER_AFTER: Duration = Duration::from_millis(40);
/// It gets a millisecond more for so many bytes, since each copy enters the members' logs.
const BYTES_PER_MILLISECOND: usize = 5000;
/// A write waits until the store has been silent for this long, which covers an election at etcd's default timeout.
const PATIENCE: Duration = Duration::from_millis(2500);
/// And for this long in any case, since the silence may have been a pause of our own.
const LEAST_WAIT: Duration = Duration::from_millis(50);
/// A start waits no longer for a record that is still being read.
const LONGEST_READ: Duration = Duration::from_secs(20);
const COMPACT_EVERY_WRITES: u64 = 64;
const SILENT: &str = "it has not answered in time";

/// What a link is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    Sign,
    /// It only tries the members, and writes neither to the store nor to a file.
    Examine,
}

/// The state of a shared record's store.
pub struct Examination {
    /// Each member's address, and why it can take no write.
    pub members: Vec<(String, Option<String>)>,
    /// Whether enough of them can.
    pub has_majority: bool,
    /// What else may stop it later, each with its cure.
    pub warnings: Vec<String>,
}

struct Pending {
    base: Arc<Snapshot>,
    write: Arc<Write>,
    /// When it was last sent.
    sent_at: Option<Instant>,
}

struct State {
    contact: Contact,
    pending: Option<Pending>,
    /// When most members had last answered on trusted connections.
    answered_at: Instant,
    /// When a long read last got further.
    read_at: Instant,
    roll: Roll,
    cluster: KnownCluster,
    /// Why the store refused a write, until the record changes or an alarm ends.
    refusal: Option<String>,
    /// The record's count of writes when etcd was last told to compact.
    compacted_at: u64,
    /// The members that have shown the record to a link that only examines them.
    examined: BTreeSet<usize>,
}

struct Members {
    urls: Vec<Url>,
    tls: Option<Credentials>,
    purpose: Purpose,
    folder: Arc<str>,
    state: Mutex<State>,
    has_changed: Condvar,
    has_work: Notify,
}

/// A way to the store. Its thread ends when the last clone is dropped.
#[derive(Clone)]
pub(super) struct Link {
    members: Arc<Members>,
    _running: Arc<oneshot::Sender<()>>,
}

impl Link {
    /// It waits for nothing. The record's keys begin with `folder`.
    pub(super) fn start(
        urls: Vec<Url>,
        tls: Option<Credentials>,
        folder: &str,
        cluster: KnownCluster,
        purpose: Purpose,
    ) -> std::io::Result<Self> {
        let state = Mutex::new(State {
            contact: Contact::among(urls.len()),
            pending: None,
            answered_at: Instant::now(),
            read_at: Instant::now(),
            roll: Roll::of(urls.iter().map(|url| url.origin().ascii_serialization()).collect()),
            cluster,
            refusal: None,
            compacted_at: 0,
            examined: BTreeSet::new(),
        });
        let (has_changed, has_work) = Default::default();
        let members =
            Arc::new(Members { urls, tls, purpose, folder: folder.into(), state, has_changed, has_work });
        let ((running, dropped), own) = (oneshot::channel(), members.clone());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        std::thread::Builder::new().name("shared record".into()).spawn(move || {
            raise_priority();
            let connections = join_all((0..own.urls.len()).map(|member| own.keep_connected(member)));
            runtime.block_on(async {
                tokio::select! {
                    _ = dropped => {}
                    _ = connections => {}
                    never = own.warn_of_expiry() => match never {},
                }
            });
        })?;
        Ok(Link { members, _running: running.into() })
    }

    /// Waits a moment for the members, and fails if they show that no majority can ever be used.
    pub(super) fn check_fit(&self) -> Result<()> {
        let mut state = self.members.state.lock();
        self.members.has_changed.wait_while_for(&mut state, |it| !it.roll.is_called(), CONNECT_WITHIN);
        ensure!(!state.roll.is_hopeless(), state.failure());
        Ok(())
    }

    pub(super) fn examine(&self) -> Examination {
        self.await_members();
        let state = self.members.state.lock();
        let members = Vec::from_iter(state.list());
        let has_majority = 2 * members.iter().filter(|it| it.1.is_none()).count() > state.roll.size();
        let warnings = state.roll.omission().into_iter().chain(self.members.expiry()).collect();
        Examination { members, has_majority, warnings }
    }

    /// None between two contacts.
    pub(super) fn newest(&self) -> Option<Arc<Snapshot>> {
        self.members.state.lock().contact.newest().cloned()
    }

    /// Waits a moment for a contact, unless the store has long been silent.
    pub(super) fn await_contact(&self) -> Result<(), RecordError> {
        let mut state = self.members.state.lock();
        let until = |state: &State| {
            (state.answered_at.max(state.read_at) + PATIENCE).min(state.answered_at + LONGEST_READ)
        };
        while let time = until(&state)
            && Instant::now() < time
            && state.contact.newest().is_none()
        {
            self.members.has_changed.wait_until(&mut state, time);
        }
        state.contact.newest().map(drop).ok_or_else(|| state.failure())
    }

    /// Why no write can be made now.
    pub(super) fn trouble(&self) -> Option<RecordError> {
        let state = self.members.state.lock();
        let is_silent = state.contact.newest().is_none() || state.answered_at.elapsed() > PATIENCE;
        (is_silent || state.refusal().is_some()).then(|| state.failure())
    }

    /// Each member's address, and why it can take no write.
    pub(super) fn members(&self) -> Vec<(String, Option<String>)> {
        self.members.state.lock().list().collect()
    }

    /// Waits a moment for them all.
    pub(super) fn await_members(&self) {
        let is_any_down = |state: &mut State| state.list().any(|(_, failure)| failure.is_some());
        self.members.has_changed.wait_while_for(&mut self.members.state.lock(), is_any_down, PATIENCE);
    }

    /// Returns the record after the first write that follows `base`, ours or another's, and how long the last try took.
    /// While it waits it calls `meanwhile`, for as long as that returns true. After an error, ours may yet be made.
    pub(super) fn write(
        &self,
        base: &Arc<Snapshot>,
        write: Arc<Write>,
        meanwhile: &mut dyn FnMut() -> bool,
    ) -> Result<(Arc<Snapshot>, Duration), RecordError> {
        let Members { state, has_changed, has_work, .. } = &*self.members;
        let news = |state: &State| state.contact.newest().filter(|it| !Arc::ptr_eq(it, base)).cloned();
        let is_open = |state: &mut State| state.pending.is_some() && news(state).is_none();
        let until = {
            let mut state = state.lock();
            state.pending = Some(Pending { base: base.clone(), write, sent_at: None });
            (state.answered_at + PATIENCE).max(Instant::now() + LEAST_WAIT)
        };
        has_work.notify_waiters();
        while Instant::now() < until && is_open(&mut state.lock()) && meanwhile() {}
        let mut state = state.lock();
        has_changed.wait_while_until(&mut state, is_open, until);
        let sent_at = state.pending.take().and_then(|it| it.sent_at);
        let took = sent_at.map_or(Duration::ZERO, |at| state.answered_at.saturating_duration_since(at));
        news(&state).map(|newest| (newest, took)).ok_or_else(|| state.failure())
    }
}

/// What a member's connection does next.
enum Task {
    ReadAll { contact: u64 },
    Ask(Arc<Snapshot>, Option<Arc<Write>>),
    Report,
    Compact { revision: u64 },
    WaitUntil(Instant),
}

impl State {
    fn task(&mut self, member: usize, look_at: Instant, report_at: Instant) -> Task {
        let now = Instant::now();
        let is_well = self.roll.failure(member).is_none();
        let is_able = is_well && self.contact.trusts(member);
        let is_current = |it: &&mut Pending| {
            it.base.contact == self.contact.number()
                && self.contact.claimed().is_some_and(|new| new.is_same_as(&it.base))
        };
        let mut wake_at = look_at;
        if let Some(pending) = self.pending.as_mut().filter(|_| is_able).filter(is_current) {
            let for_its_bytes =
                Duration::from_millis((pending.write.request.len() / BYTES_PER_MILLISECOND) as u64);
            let due = pending.sent_at.map_or(now, |at| at + NEXT_MEMBER_AFTER + for_its_bytes);
            if due <= now {
                pending.sent_at = Some(now);
                return Task::Ask(pending.base.clone(), Some(pending.write.clone()));
            }
            wake_at = wake_at.min(due);
        }
        let is_awaited = is_well && self.contact.awaits(member);
        let is_idle = !is_awaited && (self.pending.is_none() || !is_able);
        let period = |writes| writes / COMPACT_EVERY_WRITES;
        match self.contact.newest() {
            Some(newest) if is_idle && is_able && period(newest.writes()) != period(self.compacted_at) => {
                self.compacted_at = newest.writes();
                return Task::Compact { revision: newest.revision.saturating_sub(COMPACT_EVERY_WRITES / 2) };
            }
            _ if is_idle && now >= report_at => return Task::Report,
            _ => {}
        }
        match self.contact.claimed() {
            _ if now < look_at && !is_awaited => Task::WaitUntil(wake_at),
            Some(claimed) => Task::Ask(claimed.clone(), None),
            None => Task::ReadAll { contact: self.contact.number() },
        }
    }

    /// Why the store takes no write, though it answers.
    fn refusal(&self) -> Option<&str> {
        self.roll.alarm().or(self.refusal.as_deref())
    }

    fn list(&self) -> impl Iterator<Item = (String, Option<String>)> {
        self.roll.addresses.iter().enumerate().map(|(member, address)| {
            let has_answered = self.contact.trusts(member) || self.examined.contains(&member);
            let failure = self.roll.failure(member).or((!has_answered).then_some(SILENT));
            (address.clone(), failure.or(self.refusal()).map(Into::into))
        })
    }

    fn failure(&self) -> RecordError {
        if let Some(refusal) = self.refusal() {
            return RecordError::Store(refusal.into());
        }
        let unless_failed = if self.contact.newest().is_some() { SILENT } else { "it answers" };
        let of_each = self
            .list()
            .map(|(name, failure)| format!("{name}: {}", failure.as_deref().unwrap_or(unless_failed)));
        let causes = Vec::from_iter(self.roll.omission().into_iter().chain(of_each));
        RecordError::Store(format!("most of its members are needed. {}", causes.join(". ")))
    }
}
