//! Keeps new votes from the core until it has those that an earlier life confirmed.
//!
//! Of two batches that overlap, the core counts the first. So a new one that came first could keep a confirmed one out.

use std::sync::Arc;

use bls::Signature;
use parking_lot::Mutex;
use protocol::{Message, Origin, Verdict};
use tokio::sync::oneshot;
use types::AttestationData;

/// As many as may wait for the core itself.
const MAX_WAITING: usize = 4096;

pub(crate) type Submission = (Arc<Message>, Origin<Signature>);

/// One caller's messages, and the way to give it their verdicts.
pub(crate) type Post = (Vec<Submission>, oneshot::Sender<Vec<Verdict>>);

/// It is closed to all at first.
#[derive(Default)]
pub(crate) struct Gate(Mutex<State>);

#[derive(Default)]
struct State {
    /// The values of which confirmed votes are not back yet. None until that is known.
    awaited: Option<Vec<AttestationData>>,
    waiting: Vec<Post>,
}

impl State {
    fn holds_back(&self, (messages, _): &Post) -> bool {
        let is_awaited =
            |value: &AttestationData| messages.iter().any(|(message, _)| message.value.data == *value);
        self.awaited.as_ref().is_none_or(|values| values.iter().any(is_awaited))
    }
}

impl Gate {
    /// Gives it back if it may go to the core now. If too many wait, it is dropped, which its caller takes for a busy node.
    pub(crate) fn pass(&self, post: Post) -> Option<Post> {
        let mut state = self.0.lock();
        if !state.holds_back(&post) {
            return Some(post);
        }
        if state.waiting.len() < MAX_WAITING {
            state.waiting.push(post);
        }
        None
    }

    /// From now on only votes for these values wait. Gives the posts that need wait no longer, oldest first.
    pub(crate) fn await_only(&self, values: Vec<AttestationData>) -> Vec<Post> {
        let mut state = self.0.lock();
        state.awaited = Some(values);
        let (waiting, free) =
            std::mem::take(&mut state.waiting).into_iter().partition(|it| state.holds_back(it));
        state.waiting = waiting;
        free
    }
}
