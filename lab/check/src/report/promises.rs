//! What a report leads with: the four promises in words, and the verdict on each.

use super::Report;
use crate::clause::Promise::{
    self, Blame, Conduct, Counting, Delivery, Forwarding, Lateness, Records, Signing,
};
use crate::clause::{Count, Verdict};

/// A sentence, and what is judged of it.
pub(super) type Claim = (&'static str, &'static [Promise]);

pub(super) const THE_FOUR: [Claim; 4] = [
    (
        "1. No aggregate counts a validator who did not sign, did not seal, or is counted already.",
        &[Counting],
    ),
    ("2. A node forwards only what adds an unseen vote.", &[Forwarding]),
    (
        "3. A vote that reaches an honest node by one-third slot is at every connected one by two-thirds. \
         Later votes are taken until the slot ends.",
        &[Delivery, Lateness],
    ),
    (
        "4. A restarted validator never signs a conflicting vote or seal, and signatures are durable before release.",
        &[Signing],
    ),
];

pub(super) const BESIDE_THEM: Claim = (
    "Beside the four: no honest node is banned, a node's work is bounded, and the evidence is complete.",
    &[Blame, Conduct, Records],
);

impl Report {
    /// The verdict in a word or two, and the words that follow it.
    pub(super) fn verdict_on(&self, promise: Promise) -> (Verdict, String, String) {
        let count @ Count { checked, broken } = self.promise(promise);
        let clauses = || self.clauses.iter().filter(|(clause, _)| clause.promise() == promise);
        let but = match clauses().filter(|(_, it)| it.verdict == Verdict::NotTried).count() {
            0 => String::new(),
            untried => {
                format!(", which tried {} of its {} rules", clauses().count() - untried, clauses().count())
            }
        };
        let (word, checks) = match count.verdict() {
            Verdict::Held => ("held".to_owned(), format!(" in {checked} checks{but}")),
            Verdict::Broken => (
                format!("BROKEN {} times", self.show_broken(promise, broken)),
                format!(" in {checked} checks{but}"),
            ),
            Verdict::NotTried => ("not tried".to_owned(), String::new()),
        };
        (count.verdict(), word, checks)
    }

    pub(super) fn show_broken(&self, promise: Promise, times: u64) -> String {
        self.bounds.show(&format!("promises.{promise}.broken"), times)
    }
}
