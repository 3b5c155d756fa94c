//! A signer's lives beside beacon nodes whose blocks are late, missed or replaced, and that justify less than others.

mod beacon_node;
mod homes;
mod orders;
mod real_time;
mod reorgs;
mod spares;
mod steps;
mod turns;

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use signer::{Observer, Statement, Step};
use types::{AttestationData, Epoch, ValidatorIndex};

/// Every vote that was released, over all lives.
#[derive(Clone, Default)]
struct Votes(Arc<Mutex<HashMap<ValidatorIndex, Vec<AttestationData>>>>);

impl Votes {
    fn observer(&self) -> Observer {
        let votes = self.0.clone();
        Arc::new(move |statement, validators, step| {
            if let (Statement::Vote(data), Step::Released(_)) = (statement, step) {
                let mut votes = votes.lock().unwrap();
                validators.iter().for_each(|it| votes.entry(*it).or_default().push(data.clone()));
            }
        })
    }

    fn last_target(&self, validator: u32) -> Option<Epoch> {
        self.0.lock().unwrap().get(&ValidatorIndex(validator))?.iter().map(|vote| vote.target.epoch).max()
    }

    /// By the consensus spec's rule.
    fn assert_not_slashable(&self, story: impl std::fmt::Debug) {
        for (validator, votes) in self.0.lock().unwrap().iter() {
            for (a, b) in votes.iter().flat_map(|a| votes.iter().map(move |b| (a, b))) {
                let (a_span, b_span) = ((a.source.epoch, a.target.epoch), (b.source.epoch, b.target.epoch));
                assert!(
                    a == b || a_span.1 != b_span.1,
                    "{validator} voted twice for {a_span:?} in {story:?}"
                );
                let surrounds = a_span.0 < b_span.0 && b_span.1 < a_span.1;
                assert!(!surrounds, "{validator} surrounded {b_span:?} with {a_span:?} in {story:?}");
            }
        }
    }
}
