//! What is known of the member at each address in the settings, and how that list differs from etcd's own. No I/O.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use tracing::{info, warn};

use super::member::{Report, Unfit};

#[derive(Default)]
struct Entry {
    /// Its last one, while it is connected.
    report: Option<Report>,
    /// Why its last request failed.
    failure: Option<String>,
    is_unfit: bool,
    /// The causes that were logged since it last answered.
    logged: BTreeSet<String>,
}

/// See the [module](self). Members go by their place in the list.
pub(super) struct Roll {
    pub addresses: Vec<String>,
    entries: Vec<Entry>,
    warned_of: Option<String>,
}

impl Roll {
    pub(super) fn of(addresses: Vec<String>) -> Self {
        Roll { entries: addresses.iter().map(|_| Entry::default()).collect(), addresses, warned_of: None }
    }

    pub(super) fn report(&self, member: usize) -> Option<&Report> {
        self.entries[member].report.as_ref()
    }

    fn reports(&self) -> impl Iterator<Item = &Report> {
        self.entries.iter().filter_map(|it| it.report.as_ref())
    }

    pub(super) fn failure(&self, member: usize) -> Option<&str> {
        self.entries[member].failure.as_deref()
    }

    pub(super) fn alarm(&self) -> Option<&str> {
        self.reports().find_map(|it| it.alarm.as_deref())
    }

    /// Of how many a majority is needed. The list counts too, since a member can be told to forget the others.
    pub(super) fn size(&self) -> usize {
        self.reports().map(|it| it.voters.len()).fold(self.entries.len(), usize::max)
    }

    /// Fails if that member is connected at another address, since it must count once.
    pub(super) fn enter(&mut self, member: usize, report: Report) -> Result<()> {
        let is_same = |it: &Report| (it.cluster, it.member) == (report.cluster, report.member);
        if let Some(other) =
            (0..self.entries.len()).find(|it| *it != member && self.report(*it).is_some_and(is_same))
        {
            bail!(Unfit(format!(
                "it is the same member as {}; list each member once",
                self.addresses[other]
            )));
        }
        let entry = &mut self.entries[member];
        (entry.report, entry.is_unfit) = (Some(report), false);
        let omission = self.omission();
        if let Some(omission) = omission.as_ref().filter(|_| omission != self.warned_of) {
            warn!("{omission}");
        }
        self.warned_of = omission;
        Ok(())
    }

    /// Its connection has ended.
    pub(super) fn lose(&mut self, member: usize, is_unfit: bool) {
        (self.entries[member].report, self.entries[member].is_unfit) = (None, is_unfit);
    }

    /// Takes note of how a member's request went, and logs each new cause.
    pub(super) fn note(&mut self, member: usize, failure: Option<String>) {
        /// A cause may quote something that changes.
        const MOST_LOGGED: usize = 8;
        let (entry, member) = (&mut self.entries[member], &self.addresses[member]);
        match &failure {
            Some(error) if entry.logged.len() < MOST_LOGGED && entry.logged.insert(error.clone()) => {
                warn!(member, error, "cannot use this member of the shared record's store")
            }
            None if !std::mem::take(&mut entry.logged).is_empty() => {
                info!(member, "this member of the shared record's store answers again")
            }
            _ => {}
        }
        entry.failure = failure;
    }

    /// Says so if the cluster has more members than the settings list.
    pub(super) fn omission(&self) -> Option<String> {
        let voters = &self.reports().max_by_key(|it| it.voters.len())?.voters;
        (voters.len() > self.entries.len()).then(|| {
            format!(
                "--shared-record lists {} of the store's {} members, and most of all must answer; list every one: {}",
                self.entries.len(),
                voters.len(),
                Vec::from_iter(voters.iter().filter_map(|it| it.client_urls.first().cloned())).join(",")
            )
        })
    }

    /// Whether no majority can ever answer, with these settings and these releases of etcd.
    pub(super) fn is_hopeless(&self) -> bool {
        2 * self.entries.iter().filter(|it| !it.is_unfit).count() <= self.size()
    }

    /// Whether enough have been tried to say that.
    pub(super) fn is_called(&self) -> bool {
        2 * self.reports().count() > self.size()
            || self.entries.iter().all(|it| it.report.is_some() || it.failure.is_some())
    }
}
