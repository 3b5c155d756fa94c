//! What every rule needs at hand while one node's slot is judged.

use super::life::Lives;
use crate::clause::{Clause, Finding};
use crate::record::{Form, Message, Micros, Run, Runs, Signature};
use crate::timeline::{Span, Troubles};
use crate::{Claim, Duties, Statement, Summary, Verifier};

/// The facts of one node and slot, and the summary that the verdicts go into.
pub(super) struct Bench<'a> {
    pub(super) run: &'a Run,
    pub(super) duties: &'a Duties,
    pub(super) verifier: &'a dyn Verifier,
    pub(super) troubles: &'a Troubles,
    pub(super) lives: &'a Lives,
    pub(super) down: Vec<Span>,
    pub(super) summary: Summary,
    /// The time and committee of the record being judged.
    pub(super) at: Micros,
    pub(super) committee: Option<u32>,
}

impl Bench<'_> {
    /// Turns to the next record.
    pub(super) fn turn_to(&mut self, at: Micros, committee: Option<u32>) {
        (self.at, self.committee) = (at, committee);
    }

    /// Judges one case of a clause, and says whether it holds.
    pub(super) fn require(&mut self, clause: Clause, holds: bool, detail: impl FnOnce() -> String) -> bool {
        let (node, slot, committee) = (self.summary.node, self.summary.slot, self.committee);
        let at_ms = self.duties.moments.ms_into(self.at);
        let finding = || Finding { clause, node, slot, committee, at_ms, detail: detail() };
        self.summary.verdicts.judge(clause, holds, finding);
        holds
    }

    pub(super) fn count(&mut self, name: &str, more: u64) {
        match self.summary.counters.get_mut(name) {
            Some(count) => *count += more,
            None => drop(self.summary.counters.insert(name.to_owned(), more)),
        }
    }

    pub(super) fn is_up(&self, span: Span) -> bool {
        !self.down.iter().any(|down| down.overlaps(span))
    }

    /// Whether that moment had certainly come, by the node's own clock.
    pub(super) fn clock_passed(&self, moment: Micros, at: Micros) -> bool {
        self.troubles.clock(at).0 >= moment
    }

    /// Judges a signature that the node counted, sent or served.
    pub(super) fn require_sum(
        &mut self,
        did: &str,
        committee: u32,
        value: Option<usize>,
        members: &Runs,
        signature: &Signature,
    ) {
        let holds = self.sum_verifies(committee, value, members, signature);
        self.require(Clause::Verifies, holds, || match value {
            Some(value) => {
                format!("{did} seats {members:?} for value {value} with a signature that is not theirs")
            }
            None => format!("{did} seats {members:?} for a value that the chain does not know"),
        });
        let identity = self.verifier.is_identity(signature);
        self.require(Clause::NoIdentity, !identity, || {
            format!("{did} the identity point for seats {members:?}")
        });
    }

    /// Judges a whole message that the node counted or sent.
    pub(super) fn require_valid(&mut self, did: &str, committee: u32, message: &Message) {
        let Message { members, form, .. } = message;
        self.require_sum(
            did,
            committee,
            self.duties.value_named(&message.value),
            members,
            &message.signature,
        );
        match form {
            Form::Single => {
                let detail = || format!("{did} seats {members:?} as a single");
                self.require(Clause::NoUnsealedBundle, members.len() == 1, detail);
            }
            Form::Batch(_) => {
                let flaw = self.seal_flaw(committee, message);
                let detail =
                    || format!("{did} a batch of seats {members:?}, but {}", flaw.unwrap_or_default());
                self.require(Clause::BatchSealed, flaw.is_none(), detail);
                let together = self.duties.committees[committee as usize].in_one_subtree(members);
                let detail = || format!("{did} a batch of seats {members:?}, which have different homes");
                self.require(Clause::BatchInOneSubtree, together, detail);
            }
            Form::Merge => {}
        }
    }

    /// Whether this is a valid single or a valid batch.
    pub(super) fn is_valid_source_message(&self, committee: u32, message: &Message) -> bool {
        let value = self.duties.value_named(&message.value);
        let verifies = || self.sum_verifies(committee, value, &message.members, &message.signature);
        match message.form {
            Form::Single => message.members.len() == 1 && verifies(),
            Form::Batch(_) => {
                self.duties.committees[committee as usize].in_one_subtree(&message.members)
                    && verifies()
                    && self.seal_flaw(committee, message).is_none()
            }
            Form::Merge => false,
        }
    }

    fn sum_verifies(
        &self,
        committee: u32,
        value: Option<usize>,
        members: &Runs,
        signature: &Signature,
    ) -> bool {
        value.is_some_and(|value| {
            let statement = Statement::Vote(&self.duties.values()[value]);
            self.duties.committees[committee as usize].has(members)
                && self.verifier.verify(self.duties, &Claim { committee, statement, members, signature })
        })
    }

    fn seal_flaw(&self, committee: u32, message: &Message) -> Option<&'static str> {
        let Message { members, form: Form::Batch(sealed), .. } = message else { return None };
        let (seated, batcher) = (&self.duties.committees[committee as usize], sealed.batcher);
        let verifies = |statement, signature| {
            self.verifier.verify(self.duties, &Claim { committee, statement, members, signature })
        };
        if !seated.has(members) || members.len() < 2 {
            Some("a batch needs two or more members of the committee")
        } else if !members.iter().any(|seat| seated.validators()[seat as usize] == batcher) {
            Some("its batcher is not a member")
        } else if !verifies(Statement::Seal { batcher }, &sealed.seal) {
            Some("not all of them sealed its batcher")
        } else if !verifies(Statement::Membership { batcher }, &sealed.batcher_signature) {
            Some("its batcher did not sign that membership")
        } else {
            None
        }
    }
}
