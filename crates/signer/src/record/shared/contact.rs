//! Which connections lead to the very store that this process has been reading, and what they agree on. No I/O.
//!
//! A restored store may be exactly as one signer last saw it, and lack what another has written since. Nothing in it shows
//! that. But a restore ends the members' processes, and so their connections. And a member that outlives the others' restore
//! may go on confirming writes, so one member's word is not enough.
//!
//! A *contact* begins once most members have shown the same record, and trusts their connections. Another is trusted once
//! most members have answered later requests on trusted ones, since it then led to a live member of the old store. Only trusted
//! connections carry writes, and a record is believed only once most members have shown that very one on them. The contact
//! ends with any reply that does not continue the record, and when a trusted connection closes and leaves no majority.
//!
//! Each connection is to one process of a different member, which the link sees to.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::snapshot::Snapshot;

/// When a request was sent, in the order of this process's events.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Moment(u64);

/// A trusted connection's last reply.
#[derive(Default)]
struct Answer {
    sent: Moment,
    shown: Option<Arc<Snapshot>>,
}

impl Answer {
    fn shows(&self, record: &Snapshot) -> bool {
        self.shown.as_ref().is_some_and(|it| it.is_same_as(record))
    }
}

/// See the [module](self). Connections go by their member's place in the list.
#[derive(Default)]
pub(super) struct Contact {
    members: usize,
    number: u64,
    now: Moment,
    /// The latest record that most members have shown. None between two contacts.
    newest: Option<Arc<Snapshot>>,
    /// The latest that any has.
    claimed: Option<Arc<Snapshot>>,
    trusted: BTreeMap<usize, Answer>,
    /// The others that have had replies: when the first came.
    waiting: BTreeMap<usize, Moment>,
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

    /// What members are asked about. Nothing may be signed by it.
    pub(super) fn claimed(&self) -> Option<&Arc<Snapshot>> {
        self.claimed.as_ref()
    }

    pub(super) fn trusts(&self, member: usize) -> bool {
        self.trusted.contains_key(&member)
    }

    /// Whether this member's reply is needed to believe a record, or to trust another.
    pub(super) fn awaits(&self, member: usize) -> bool {
        self.claimed.as_ref().is_some_and(|claimed| match self.trusted.get(&member) {
            Some(last) => !last.shows(claimed) || self.waiting.values().any(|first| last.sent < *first),
            None => self.newest.is_none(),
        })
    }

    /// Most members have answered a request that was sent no earlier.
    pub(super) fn backed_until(&self) -> Moment {
        let mut sent = Vec::from_iter(self.trusted.values().map(|it| it.sent));
        sent.sort_unstable();
        sent.into_iter().nth_back(self.members / 2).unwrap_or_default()
    }

    pub(super) fn now(&mut self) -> Moment {
        self.now.0 += 1;
        self.now
    }

    /// Takes a read of the whole record, unless another has come first.
    pub(super) fn begin(&mut self, member: usize, whole: Snapshot) {
        if self.claimed.is_none() {
            let (whole, sent) = (Arc::new(whole), self.now());
            self.hear(member, sent, &whole, Some(whole.clone()));
        }
    }

    /// Takes the record by the reply to a request that was made of `base`.
    pub(super) fn hear(&mut self, member: usize, sent: Moment, base: &Snapshot, seen: Option<Arc<Snapshot>>) {
        if base.contact != self.number {
            return;
        }
        let Some(seen) = seen else { return self.end() };
        if self.trusts(member) || self.newest.is_none() {
            self.trusted.insert(member, Answer { sent, shown: Some(seen.clone()) });
            let is_later =
                |than: &Option<Arc<Snapshot>>| than.as_ref().is_none_or(|it| it.writes() < seen.writes());
            if is_later(&self.claimed) {
                self.claimed = Some(seen.clone());
            }
            if is_later(&self.newest)
                && 2 * self.trusted.values().filter(|it| it.shows(&seen)).count() > self.members
            {
                self.newest = Some(seen);
            }
            let backed_until = self.backed_until();
            let backed = self.waiting.extract_if(.., |_, first| *first < backed_until);
            self.trusted.extend(backed.map(|(member, _)| (member, Answer::default())));
        } else {
            let now = self.now();
            self.waiting.entry(member).or_insert(now);
        }
    }

    /// This member's connection has closed.
    pub(super) fn lose(&mut self, member: usize) {
        self.waiting.remove(&member);
        if self.trusted.remove(&member).is_some() && !self.has_majority() {
            self.end();
        }
    }

    /// The store now has so many members.
    pub(super) fn resize(&mut self, members: usize) {
        self.members = members;
        if self.newest.is_some() && !self.has_majority() {
            self.end();
        }
    }

    /// Without one, no new connection can come to be trusted.
    fn has_majority(&self) -> bool {
        2 * self.trusted.len() > self.members
    }

    fn end(&mut self) {
        *self = Contact { number: self.number + 1, now: self.now, ..Contact::among(self.members) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One that members 0 and 2 of three have begun.
    fn begun() -> (Contact, Arc<Snapshot>) {
        let mut contact = Contact::among(3);
        contact.begin(0, Snapshot::default());
        let base = contact.claimed().unwrap().clone();
        assert!(contact.newest().is_none() && contact.awaits(2));
        answer(&mut contact, 2, &base);
        assert!(contact.newest().is_some());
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
            assert!(!contact.trusts(member) && contact.awaits((member + 2) % 3));
            answer(&mut contact, (member + 2) % 3, &base);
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
        [0, 2].into_iter().for_each(|member| contact.hear(member, sent, &base, Some(base.clone())));
        assert!(!contact.trusts(1));
        // Nor do any number of its own, while the trusted ones are slow. The contact ends when one of those closes.
        (0..1000).for_each(|_| answer(&mut contact, 1, &base));
        assert!(!contact.trusts(1) && contact.newest().is_some());
        contact.lose(0);
        assert!(contact.newest().is_none());
    }

    #[test]
    fn a_contact_ends_when_its_connections_are_no_majority_of_a_store_that_has_grown() {
        let (mut contact, _) = begun();
        contact.resize(4);
        assert!(contact.newest().is_none());
    }

    #[test]
    fn any_member_with_another_record_ends_the_contact_and_older_replies_begin_none() {
        let (mut contact, base) = begun();
        let sent = contact.now();
        contact.hear(1, sent, &base, None);
        answer(&mut contact, 0, &base);
        contact.begin(2, Snapshot::default());
        assert!(contact.claimed().is_none() && contact.newest().is_none() && !contact.trusts(0));
    }

    #[test]
    fn a_write_is_believed_only_once_most_members_have_shown_that_very_one() {
        let (mut contact, base) = begun();
        let [ours, rival] = [1, 2].map(|byte| base.with_row(byte));
        for (member, shown, believed) in
            [(0, &ours, &base), (2, &rival, &base), (1, &ours, &base), (2, &ours, &ours)]
        {
            let sent = contact.now();
            contact.hear(member, sent, &base, Some(shown.clone()));
            assert!(contact.newest().unwrap().is_same_as(believed));
        }
    }
}
