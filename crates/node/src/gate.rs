//! Keeps new votes from the core until it has those that an earlier life confirmed.
//!
//! Of two batches that overlap, the core counts the first. So a new one that came first could keep a confirmed one out.

use std::sync::Arc;

use bls::Signature;
use parking_lot::Mutex;
use protocol::{Form, Message, Origin, Verdict};
use tokio::sync::oneshot;
use types::{AttestationData, Slot};

/// As many as may wait for the core itself.
const MAX_WAITING: usize = 4096;

pub(crate) type Submission = (Arc<Message>, Origin<Signature>);

/// One caller's messages, and the way to give it their verdicts.
pub(crate) type Post = (Vec<Submission>, oneshot::Sender<Vec<Verdict>>);

/// The confirmed votes that are not back yet.
#[derive(Default)]
pub(crate) enum Awaited {
    #[default]
    Any,
    /// The disk is slow, and may have some of this slot or an earlier one. Singles pass, since they keep nothing out.
    UpTo(Slot),
    For(Vec<AttestationData>),
}

/// It is closed to all at first.
#[derive(Default)]
pub(crate) struct Gate(Mutex<State>);

#[derive(Default)]
struct State {
    awaited: Awaited,
    waiting: Vec<Post>,
}

impl State {
    fn holds_back(&self, (messages, _): &Post) -> bool {
        let mut messages = messages.iter().map(|(message, _)| message);
        match &self.awaited {
            Awaited::Any => true,
            Awaited::UpTo(last) => messages.any(|it| it.form != Form::Single && it.slot() <= *last),
            Awaited::For(values) => messages.any(|it| values.contains(&it.value.data)),
        }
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

    /// From now on only the rivals of these wait. Gives the posts that need wait no longer, oldest first.
    pub(crate) fn await_only(&self, awaited: Awaited) -> Vec<Post> {
        let mut state = self.0.lock();
        state.awaited = awaited;
        let (waiting, free) =
            std::mem::take(&mut state.waiting).into_iter().partition(|it| state.holds_back(it));
        state.waiting = waiting;
        free
    }
}
