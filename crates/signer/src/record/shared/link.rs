//! The thread that keeps a connection to every member of the store, watches the record, and carries writes.
//!
//! A write is conditional, so sending it twice does no harm. It goes to whichever member is free, and to another if that
//! has not answered soon. Its times decide only how long a vote waits.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::join_all;
use https::{Line, TlsConnector};
use parking_lot::{Condvar, Mutex};
use reqwest::Url;
use tokio::sync::{Notify, oneshot};
use tokio::time::{sleep, sleep_until, timeout};
use tracing::{info, warn};

use super::contact::Contact;
use super::etcd::{Declined, Request};
use super::snapshot::{Found, Snapshot, Write};
use crate::RecordError;
use crate::cores::raise_priority;

/// How often each member is asked for news.
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// The same for one that has just failed, which gets no write until it answers.
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(20);
const RECONNECT_EVERY: Duration = Duration::from_millis(100);
const CONNECT_WITHIN: Duration = Duration::from_secs(2);
/// Several times what a healthy member takes.
const NEXT_MEMBER_AFTER: Duration = Duration::from_millis(40);
/// A write waits until the store has been silent for this long, which covers an election at etcd's default timeout.
const PATIENCE: Duration = Duration::from_millis(2500);
/// And for this long in any case, since the silence may have been a pause of our own.
const LEAST_WAIT: Duration = Duration::from_millis(50);
const COMPACT_EVERY_WRITES: u64 = 64;
const SILENT: &str = "it has not answered in time";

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
    /// Why each member's last request failed.
    failures: Vec<Option<String>>,
    /// Why the store refused a write, until the record changes.
    refusal: Option<String>,
}

struct Members {
    urls: Vec<Url>,
    tls: Option<TlsConnector>,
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
    pub(super) fn start(urls: Vec<Url>, tls: Option<TlsConnector>, folder: &str) -> std::io::Result<Self> {
        let state = Mutex::new(State {
            contact: Contact::among(urls.len()),
            pending: None,
            answered_at: Instant::now(),
            failures: vec![None; urls.len()],
            refusal: None,
        });
        let (has_changed, has_work) = Default::default();
        let members = Arc::new(Members { urls, tls, folder: folder.into(), state, has_changed, has_work });
        let ((running, dropped), own) = (oneshot::channel(), members.clone());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        std::thread::Builder::new().name("shared record".into()).spawn(move || {
            raise_priority();
            let connections = join_all((0..own.urls.len()).map(|member| own.keep_connected(member)));
            runtime.block_on(futures::future::select(dropped, connections));
        })?;
        Ok(Link { members, _running: running.into() })
    }

    /// None between two contacts.
    pub(super) fn newest(&self) -> Option<Arc<Snapshot>> {
        self.members.state.lock().contact.newest().cloned()
    }

    /// Waits a moment for a contact, unless the store has long been silent.
    pub(super) fn await_contact(&self) -> Result<(), RecordError> {
        let mut state = self.members.state.lock();
        let until = state.answered_at + PATIENCE;
        self.members.has_changed.wait_while_until(&mut state, |it| it.contact.newest().is_none(), until);
        state.contact.newest().map(drop).ok_or_else(|| self.members.failure(&state))
    }

    /// Why no write can be made now.
    pub(super) fn trouble(&self) -> Option<RecordError> {
        let state = self.members.state.lock();
        let is_silent = state.contact.newest().is_none() || state.answered_at.elapsed() > PATIENCE;
        (is_silent || state.refusal.is_some()).then(|| self.members.failure(&state))
    }

    /// Each member's address, and why it can take no write.
    pub(super) fn members(&self) -> Vec<(String, Option<String>)> {
        self.members.list(&self.members.state.lock()).collect()
    }

    /// Waits a moment for them all.
    pub(super) fn await_members(&self) {
        let is_any_down = |state: &mut State| self.members.list(state).any(|(_, failure)| failure.is_some());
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
        news(&state).map(|newest| (newest, took)).ok_or_else(|| self.members.failure(&state))
    }
}

fn name(url: &Url) -> String {
    url.origin().ascii_serialization()
}

/// What a member's connection does next.
enum Task {
    ReadAll { contact: u64 },
    Ask(Arc<Snapshot>, Option<Arc<Write>>),
    WaitUntil(Instant),
}

impl State {
    fn task(&mut self, member: usize, look_at: Instant) -> Task {
        let now = Instant::now();
        let is_well = self.failures[member].is_none();
        let is_able = is_well && self.contact.trusts(member);
        let is_current = |it: &&mut Pending| {
            it.base.contact == self.contact.number()
                && self.contact.claimed().is_some_and(|new| new.is_same_as(&it.base))
        };
        let mut wake_at = look_at;
        if let Some(pending) = self.pending.as_mut().filter(|_| is_able).filter(is_current) {
            let due = pending.sent_at.map_or(now, |at| at + NEXT_MEMBER_AFTER);
            if due <= now {
                pending.sent_at = Some(now);
                return Task::Ask(pending.base.clone(), Some(pending.write.clone()));
            }
            wake_at = wake_at.min(due);
        }
        match self.contact.claimed() {
            _ if now < look_at && !(is_well && self.contact.awaits(member)) => Task::WaitUntil(wake_at),
            Some(claimed) => Task::Ask(claimed.clone(), None),
            None => Task::ReadAll { contact: self.contact.number() },
        }
    }
}

impl Members {
    fn list(&self, state: &State) -> impl Iterator<Item = (String, Option<String>)> {
        self.urls.iter().zip(&state.failures).enumerate().map(|(member, (url, failure))| {
            (name(url), failure.clone().or_else(|| (!state.contact.trusts(member)).then(|| SILENT.into())))
        })
    }

    fn failure(&self, state: &State) -> RecordError {
        let of_each = self
            .list(state)
            .map(|(name, failure)| format!("{name}: {}", failure.as_deref().unwrap_or(SILENT)));
        RecordError::Store(state.refusal.clone().unwrap_or_else(|| Vec::from_iter(of_each).join("; ")))
    }

    async fn keep_connected(&self, member: usize) -> Infallible {
        loop {
            let Err(error) = self.session(member).await;
            let advice = https::tls_advice(&error, "--shared-record-ca-file").map(|it| format!(": {it}"));
            self.state.lock().contact.lose(member);
            self.note(member, Some(format!("{}{}", error.root_cause(), advice.unwrap_or_default())));
            sleep(RECONNECT_EVERY).await;
        }
    }

    /// Takes note of how a member's request went.
    fn note(&self, member: usize, failure: Option<String>) {
        let before = std::mem::replace(&mut self.state.lock().failures[member], failure.clone());
        self.has_changed.notify_all();
        let member = name(&self.urls[member]);
        match (before, failure) {
            (None, Some(error)) => {
                warn!(member, error, "cannot use this member of the shared record's store")
            }
            (Some(_), None) => info!(member, "this member of the shared record's store answers again"),
            _ => {}
        }
    }

    async fn session(&self, member: usize) -> Result<Infallible> {
        let opening = timeout(CONNECT_WITHIN, Line::open(&self.urls[member], self.tls.as_ref()));
        let (mut line, mut look_at) =
            (opening.await.ok().context("it takes no connection")??, Instant::now());
        loop {
            let has_work = self.has_work.notified();
            let task = self.state.lock().task(member, look_at);
            let outcome = match task {
                Task::WaitUntil(time) => tokio::select! {
                    error = line.closed() => return Err(error),
                    () = has_work => continue,
                    () = sleep_until(time.into()) => continue,
                },
                Task::ReadAll { contact } => self.read_all(member, &mut line, contact).await?,
                Task::Ask(base, write) => self.ask(member, &mut line, base, write).await?,
            };
            let is_settled = outcome.is_ok() && self.state.lock().contact.newest().is_some();
            look_at = Instant::now() + if is_settled { LOOK_EVERY } else { LOOK_AGAIN_AFTER };
            self.note(member, outcome.err().map(|it| it.why));
        }
    }

    async fn read_all(&self, member: usize, line: &mut Line, contact: u64) -> Result<Result<(), Declined>> {
        let reply = match Request::read_all(&self.folder).send(line).await? {
            Ok(reply) => reply,
            Err(declined) => return Ok(Err(declined)),
        };
        match Snapshot::find(&self.folder, contact, reply) {
            Found::Sound(whole) => {
                let mut state = self.state.lock();
                state.contact.begin(member, whole);
                (state.answered_at, state.refusal) = (Instant::now(), None);
                self.has_work.notify_waiters();
                Ok(Ok(()))
            }
            Found::Unsound(begin_era) => Ok(begin_era.send(line).await?.map(drop)),
            Found::Newer(format) => {
                anyhow::bail!("a newer Sealcast has written the record, in format {format}; run that release")
            }
        }
    }

    async fn ask(
        &self,
        member: usize,
        line: &mut Line,
        base: Arc<Snapshot>,
        write: Option<Arc<Write>>,
    ) -> Result<Result<(), Declined>> {
        let sent = self.state.lock().contact.now();
        let request = write.as_ref().map_or_else(|| base.look(), |it| it.request.clone());
        let reply = match (request.send(line).await?, &write) {
            (Ok(reply), _) => reply,
            (Err(Declined { why, is_final: true }), Some(write)) => {
                let mut state = self.state.lock();
                state.pending.take_if(|it| Arc::ptr_eq(&it.write, write));
                state.refusal = Some(format!("the store refuses to write: {why}"));
                return Ok(Ok(()));
            }
            (Err(declined), _) => return Ok(Err(declined)),
        };
        let is_due = write.is_some() && reply.succeeded && base.writes().is_multiple_of(COMPACT_EVERY_WRITES);
        let seen = base.after(write.as_deref(), reply);
        {
            let mut state = self.state.lock();
            if seen.as_ref().is_some_and(|it| !Arc::ptr_eq(it, &base)) {
                state.refusal = None;
            }
            let backed_until = state.contact.backed_until();
            state.contact.hear(member, sent, &base, seen);
            if state.contact.backed_until() > backed_until {
                state.answered_at = Instant::now();
            }
            if (0..self.urls.len()).any(|other| state.contact.awaits(other)) {
                self.has_work.notify_waiters();
            }
        }
        if is_due {
            self.has_changed.notify_all();
            // If it is declined, the next one does its work.
            let _ = Request::compact(base.revision).send(line).await?;
        }
        Ok(Ok(()))
    }
}
