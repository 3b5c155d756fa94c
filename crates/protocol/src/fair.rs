//! A bounded queue that serves its senders in turn, so that a flood delays only the flooder.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use crate::Source;

/// One first-in, first-out line for each sender.
#[derive(Debug)]
pub struct FairQueue<T> {
    lines: FxHashMap<Source, VecDeque<T>>,
    turns: VecDeque<Source>,
    len: usize,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        FairQueue { lines: FxHashMap::default(), turns: VecDeque::new(), len: 0 }
    }
}

impl<T> FairQueue<T> {
    /// Queues an item, or hands it back if its sender has `limit` waiting. Refusing the newest means that
    /// a flood cannot push out what was promised.
    pub fn push(&mut self, sender: Source, item: T, limit: usize) -> Result<(), T> {
        if self.lines.get(&sender).map_or(0, VecDeque::len) >= limit {
            return Err(item);
        }
        let line = self.lines.entry(sender).or_default();
        if line.is_empty() {
            self.turns.push_back(sender);
        }
        line.push_back(item);
        self.len += 1;
        Ok(())
    }

    /// The oldest item of the sender whose turn it is.
    pub fn pop(&mut self) -> Option<(Source, T)> {
        let sender = self.turns.pop_front()?;
        let line = self.lines.get_mut(&sender)?;
        let item = line.pop_front()?;
        if line.is_empty() {
            self.lines.remove(&sender);
        } else {
            self.turns.push_back(sender);
        }
        self.len -= 1;
        Some((sender, item))
    }

    /// Takes out all that one sender has waiting.
    pub fn remove(&mut self, sender: Source) -> VecDeque<T> {
        let line = self.lines.remove(&sender).unwrap_or_default();
        self.turns.retain(|other| *other != sender);
        self.len -= line.len();
        line
    }

    /// Has those of a sender's oldest items of which `must_wait` holds wait behind its others.
    pub fn put_back(&mut self, sender: Source, must_wait: impl Fn(&T) -> bool) {
        if let Some(line) = self.lines.get_mut(&sender) {
            line.rotate_left(line.iter().position(|it| !must_wait(it)).unwrap_or(0));
        }
    }

    /// Takes out one of the few items before a sender's newest, if `is_stale` holds of it.
    pub fn drop_stale(&mut self, sender: Source, is_stale: impl Fn(&T) -> bool) -> Option<T> {
        let line = self.lines.get_mut(&sender)?;
        let stale = line.iter().rev().skip(1).take(8).position(is_stale)?;
        self.len -= 1;
        line.remove(line.len() - 2 - stale)
    }

    /// How many items are waiting.
    pub fn len(&self) -> usize {
        self.len
    }

    /// How many senders they are from.
    pub fn senders(&self) -> usize {
        self.turns.len()
    }

    /// Whether none is.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Peer;

    #[test]
    fn a_flood_neither_delays_nor_evicts_another_sender() {
        let (flooder, mut queue) = (Source::Peer(Peer::Guest(0)), FairQueue::default());
        let taken = (0..100).filter(|item| queue.push(flooder, *item, 10).is_ok()).count();
        queue.push(Source::Api, 1000, 10).unwrap();
        assert_eq!((taken, queue.pop(), queue.pop()), (10, Some((flooder, 0)), Some((Source::Api, 1000))));
        assert_eq!((queue.remove(flooder).len(), queue.pop()), (9, None));
    }
}
