//! Which connections lead to the very store that this process has been reading. No I/O.
//!
//! A restored store may be exactly as one signer last saw it, and lack what another has written since. Nothing in it shows
//! that. But a restore ends the members' processes, and so their connections. So a *contact* begins with a read of the whole
//! record, and trusts that one connection. Another is trusted once a trusted one has answered a later request, since it then
//! led to a live member while the old store still had a quorum. Only trusted connections carry writes, and only their replies
//! are believed. The contact ends with any reply that does not continue the record, and when a trusted
//! connection closes and leaves under half of the members trusted: the others could be restored, and outvote those.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::snapshot::Snapshot;

/// A contact ends if a new connection has had so many replies, and no trusted one has had any.
const REPLIES_UNBACKED: u32 = 10;

/// When a request was sent, in the order of this process's events.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Moment(u64);

/// See the [module](self). Connections go by their member's place in the list.
#[derive(Default)]
pub(super) struct Contact {
    members: usize,
    number: u64,
    now: Moment,
    /// None between two contacts.
    newest: Option<Arc<Snapshot>>,
    trusted: BTreeSet<usize>,
    /// The others that have had replies: when the first came, and how many.
    waiting: BTreeMap<usize, (Moment, u32)>,
}

impl Contact {
    pub(super) fn among(members: usize) -> Self {
        Contact { members, ..Contact::default() }
    }

    /// That of the present contact, or of the one that is sought.
    pub(super) fn number(&self) -> u64 {
        self.number
    }

    pub(super) fn newest(&self) -> Option<&Arc<Snapshot>> {
        self.newest.as_ref()
    }

    pub(super) fn trusts(&self, member: usize) -> bool {
        self.trusted.contains(&member)
    }

    /// Whether a request on a trusted connection would make another trusted.
    pub(super) fn awaits_backing(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub(super) fn now(&mut self) -> Moment {
        self.now.0 += 1;
        self.now
    }

    /// Takes a read of the whole record, unless another has come first.
    pub(super) fn begin(&mut self, member: usize, whole: Snapshot) {
        if self.newest.is_none() && whole.contact == self.number {
            (self.newest, self.trusted) = (Some(Arc::new(whole)), [member].into());
        }
    }

    /// Takes the record by the reply to a request that was made of `base`.
    pub(super) fn hear(&mut self, member: usize, sent: Moment, base: &Snapshot, seen: Option<Arc<Snapshot>>) {
        if base.contact != self.number {
            return;
        }
        let Some(seen) = seen else { return self.end() };
        if self.trusts(member) {
            let backed = self.waiting.extract_if(.., |_, (first, _)| *first < sent);
            self.trusted.extend(backed.map(|(member, _)| member));
            self.newest = self.newest.take().into_iter().chain([seen]).min_by_key(|it| Reverse(it.writes()));
        } else {
            let now = self.now();
            let (_, replies) = self.waiting.entry(member).or_insert((now, 0));
            *replies += 1;
            if *replies > REPLIES_UNBACKED {
                self.end();
            }
        }
    }

    /// This member's connection has closed.
    pub(super) fn lose(&mut self, member: usize) {
        self.waiting.remove(&member);
        if self.trusted.remove(&member) && 2 * self.trusted.len() < self.members {
            self.end();
        }
    }

    fn end(&mut self) {
        *self = Contact { number: self.number + 1, now: self.now, ..Contact::among(self.members) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One that member 0 of three has begun.
    fn begun() -> (Contact, Arc<Snapshot>) {
        let mut contact = Contact::among(3);
        contact.begin(0, Snapshot::blank());
        let base = contact.newest().unwrap().clone();
        (contact, base)
    }

    fn answer(contact: &mut Contact, member: usize, base: &Arc<Snapshot>) {
        let sent = contact.now();
        contact.hear(member, sent, base, Some(base.clone()));
    }

    #[test]
    fn members_that_restart_one_at_a_time_keep_the_contact_and_two_at_once_end_it() {
        let (mut contact, base) = begun();
        [1, 2, 0].into_iter().for_each(|member| answer(&mut contact, member, &base));
        for member in 0..3 {
            contact.lose(member);
            answer(&mut contact, member, &base);
            answer(&mut contact, (member + 1) % 3, &base);
            assert!(contact.trusts(member));
        }
        contact.lose(0);
        contact.lose(1);
        assert!(contact.newest().is_none());
    }

    #[test]
    fn a_late_reply_to_an_earlier_request_does_not_make_a_new_connection_trusted() {
        let (mut contact, base) = begun();
        let sent = contact.now();
        answer(&mut contact, 1, &base);
        contact.hear(0, sent, &base, Some(base.clone()));
        assert!(!contact.trusts(1));
        (0..REPLIES_UNBACKED).for_each(|_| answer(&mut contact, 1, &base));
        assert!(contact.newest().is_none());
    }

    #[test]
    fn any_member_with_another_record_ends_the_contact_and_older_replies_begin_none() {
        let (mut contact, base) = begun();
        let sent = contact.now();
        contact.hear(1, sent, &base, None);
        answer(&mut contact, 0, &base);
        contact.begin(2, Snapshot::blank());
        assert!(contact.newest().is_none() && !contact.trusts(0));
    }
}
