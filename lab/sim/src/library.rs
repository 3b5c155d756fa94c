//! One copy of each message, for all the diaries that mention it.

use std::sync::{Arc, Mutex};

use protocol::{Event, Message};
use rustc_hash::FxHashMap;

const SHELVES: usize = 1024;

/// One copy of each message that any node has received, by the start of its signature.
pub(super) struct Library(Vec<Mutex<FxHashMap<u64, Arc<Message>>>>);

impl Library {
    pub(super) fn new() -> Self {
        Library((0..SHELVES).map(|_| Mutex::default()).collect())
    }

    /// Points a step at the shared copy of its message. Which node's copy that is cannot be told.
    pub(super) fn share(&self, event: &mut Event) {
        let (Event::Arrived { message, .. }
        | Event::Checking { message, .. }
        | Event::Accepted { message, .. }) = event
        else {
            return;
        };
        let key = u64::from_le_bytes(message.signature.as_chunks().0[0]);
        let mut shelf =
            self.0[(key >> 32) as usize % SHELVES].lock().expect("nothing that holds a shelf can panic");
        let shared = shelf.entry(key).or_insert_with(|| message.clone());
        if shared == message {
            *message = shared.clone();
        }
    }
}
