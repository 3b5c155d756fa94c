//! What the link's thread does with each member: connect, check who it is, and then read and write.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use https::Line;
use reqwest::Url;
use tokio::time::{sleep, sleep_until, timeout};
use tracing::warn;

use super::super::etcd::{Declined, ROWS_AT_ONCE, Reply, Request};
use super::super::snapshot::{Found, Snapshot, Write};
use super::member::{Member, Unfit};
use super::{CONNECT_WITHIN, Members, Purpose, State, Task};

/// How often each member is asked for news.
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// The same for one that has just failed, which gets no write until it answers.
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(20);
/// And for its alarms and its list of members.
const REPORT_EVERY: Duration = Duration::from_secs(1);
const RECONNECT_EVERY: Duration = Duration::from_millis(100);
/// After so many failures in a row, a look is patient.
const PATIENT_AFTER: u32 = 8;
const WARN_EVERY: Duration = Duration::from_secs(24 * 3600);

impl Members {
    /// Says so if the signer's own certificate, as it is on the disk, has ended or soon will.
    pub(super) fn expiry(&self) -> Option<String> {
        self.tls.as_ref()?.expiry().map(|it| format!("--shared-record-cert-file {it}"))
    }

    pub(super) async fn warn_of_expiry(&self) -> Infallible {
        loop {
            self.expiry().inspect(|expiry| warn!("{expiry}"));
            sleep(WARN_EVERY).await;
        }
    }

    pub(super) async fn keep_connected(&self, member: usize) -> Infallible {
        loop {
            let Err(error) = self.session(member).await;
            let cause = self.explain(&error);
            {
                let State { contact, roll, .. } = &mut *self.state.lock();
                contact.lose(member);
                roll.lose(member, error.is::<Unfit>());
                contact.resize(roll.size());
            }
            self.note(member, Some(cause));
            sleep(RECONNECT_EVERY).await;
        }
    }

    fn explain(&self, error: &anyhow::Error) -> String {
        let advice = self
            .tls
            .as_ref()
            .and_then(|it| it.advice(error, "--shared-record-ca-file", "--shared-record-cert-file"));
        format!("{}{}", error.root_cause(), advice.map(|it| format!(": {it}")).unwrap_or_default())
    }

    /// Takes note of how a member's request went.
    fn note(&self, member: usize, failure: Option<String>) {
        self.state.lock().roll.note(member, failure);
        self.has_changed.notify_all();
    }

    async fn connect(&self, url: &Url) -> Result<Member> {
        let open = async |tls: Option<https::TlsConnector>| {
            let opening = timeout(CONNECT_WITHIN, Line::open(url, tls.as_ref()));
            Member::over(opening.await.ok().context("it takes no connection")??).await
        };
        match &self.tls {
            Some(credentials) => credentials.with(|tls| open(Some(tls))).await,
            None => open(None).await.map_err(|error| match https::is_cut_short(&error) {
                true => anyhow!("it closes each new connection; if it has TLS, use https://"),
                false => error,
            }),
        }
    }

    async fn session(&self, member: usize) -> Result<Infallible> {
        let mut connection = self.connect(&self.urls[member]).await?;
        while let Err(declined) = self.take_report(member, &mut connection).await? {
            self.note(member, Some(declined.why));
            sleep(RECONNECT_EVERY).await;
        }
        let (mut look_at, mut report_at) = (Instant::now(), Instant::now() + REPORT_EVERY);
        let mut failures = 0;
        loop {
            let has_work = self.has_work.notified();
            let task = self.state.lock().task(member, look_at, report_at);
            let outcome = match task {
                Task::WaitUntil(time) => tokio::select! {
                    error = connection.line.closed() => return Err(error),
                    () = has_work => continue,
                    () = sleep_until(time.into()) => continue,
                },
                // If one of these two is declined, the next does its work.
                Task::Report => {
                    let _ = self.take_report(member, &mut connection).await?;
                    report_at = Instant::now() + REPORT_EVERY;
                    continue;
                }
                Task::Compact { revision } => {
                    let _ = connection.ask(&Request::compact(revision)).await?;
                    continue;
                }
                Task::ReadAll { contact } => self.read_all(member, &mut connection, contact).await?,
                Task::Ask(base, write) => {
                    self.ask(member, &mut connection, base, write, failures == PATIENT_AFTER).await?
                }
            };
            failures = if outcome.is_ok() { 0 } else { failures % PATIENT_AFTER + 1 };
            let is_settled = outcome.is_ok() && self.state.lock().contact.newest().is_some();
            look_at = Instant::now() + if is_settled { LOOK_EVERY } else { LOOK_AGAIN_AFTER };
            self.note(member, outcome.err().map(|it| it.why));
        }
    }

    async fn take_report(&self, member: usize, connection: &mut Member) -> Result<Result<(), Declined>> {
        let report = match connection.report().await? {
            Ok(report) => report,
            Err(declined) => return Ok(Err(declined)),
        };
        let State { contact, roll, cluster, refusal, .. } = &mut *self.state.lock();
        cluster.admit(&report, &roll.addresses)?;
        let had_alarm = roll.alarm().is_some();
        roll.enter(member, report)?;
        refusal.take_if(|_| had_alarm && roll.alarm().is_none());
        contact.resize(roll.size());
        self.has_changed.notify_all();
        Ok(Ok(()))
    }

    /// Notes the cluster of a member whose record is believed.
    fn keep_cluster(&self, State { contact, roll, cluster, .. }: &mut State, member: usize) -> Result<()> {
        let believed = roll.report(member).filter(|_| contact.trusts(member) && contact.newest().is_some());
        believed
            .map_or(Ok(()), |report| cluster.keep(report, &roll.addresses))
            .inspect_err(|_| contact.lose(member))
    }

    /// Asks, and goes on with a read of the rows that were written `after` a revision until the reply has them all.
    async fn ask_in_full(
        &self,
        connection: &mut Member,
        request: &Request,
        after: u64,
    ) -> Result<Result<Reply, Declined>> {
        let (mut reply, mut most) = match connection.ask(request).await? {
            Ok(reply) => (reply, ROWS_AT_ONCE),
            declined => return Ok(declined),
        };
        while let Some(last) = reply.stopped_at().filter(|_| self.purpose == Purpose::Sign) {
            match connection
                .ask(&Request::read_on(&self.folder, after, most, last, reply.header.revision))
                .await?
            {
                Ok(next) => reply.extend(next),
                Err(_) if most > 1 => most = most.div_ceil(6),
                Err(Declined { why, .. }) => return Ok(Err(Declined { why, is_final: false })),
            }
            self.state.lock().read_at = Instant::now();
        }
        Ok(Ok(reply))
    }

    async fn read_all(
        &self,
        member: usize,
        connection: &mut Member,
        contact: u64,
    ) -> Result<Result<(), Declined>> {
        let reply = match self.ask_in_full(connection, &Request::read_first(&self.folder), 0).await? {
            Ok(reply) => reply,
            Err(declined) => return Ok(Err(declined)),
        };
        match Snapshot::find(&self.folder, contact, reply) {
            Found::Newer(format) => {
                anyhow::bail!("a newer Sealcast has written the record, in format {format}; run that release")
            }
            _ if self.purpose == Purpose::Examine => {
                self.state.lock().examined.insert(member);
                // One read shows all that there is to see.
                self.note(member, None);
                std::future::pending().await
            }
            Found::Sound(whole) => {
                let mut state = self.state.lock();
                state.contact.begin(member, whole);
                self.keep_cluster(&mut state, member)?;
                (state.answered_at, state.refusal) = (Instant::now(), None);
                self.has_work.notify_waiters();
                Ok(Ok(()))
            }
            Found::Unsound(begin_era) => Ok(connection.ask(&begin_era).await?.map(drop)),
        }
    }

    async fn ask(
        &self,
        member: usize,
        connection: &mut Member,
        base: Arc<Snapshot>,
        write: Option<Arc<Write>>,
        is_patient: bool,
    ) -> Result<Result<(), Declined>> {
        let sent = self.state.lock().contact.now();
        let request = write.as_ref().map_or_else(|| base.look(is_patient), |it| it.request.clone());
        let reply = match (self.ask_in_full(connection, &request, base.revision).await?, &write) {
            (Ok(reply), _) => reply,
            (Err(Declined { why, is_final: true }), Some(write)) => {
                let mut state = self.state.lock();
                state.pending.take_if(|it| Arc::ptr_eq(&it.write, write));
                state.refusal = Some(format!("the store refuses to write: {why}"));
                return Ok(Ok(()));
            }
            (Err(declined), _) => return Ok(Err(declined)),
        };
        let seen = base.after(write.as_deref(), reply);
        let mut state = self.state.lock();
        if seen.as_ref().is_some_and(|it| !Arc::ptr_eq(it, &base)) {
            state.refusal = None;
        }
        let backed_until = state.contact.backed_until();
        state.contact.hear(member, sent, &base, seen);
        self.keep_cluster(&mut state, member)?;
        if state.contact.backed_until() > backed_until {
            state.answered_at = Instant::now();
        }
        if (0..self.urls.len()).any(|other| state.contact.awaits(other)) {
            self.has_work.notify_waiters();
        }
        Ok(Ok(()))
    }
}
