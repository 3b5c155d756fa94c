//! Keeps inquiries under the node's ceiling of datagrams. They get only what the core leaves of its lower half.

use std::collections::VecDeque;
use std::time::Duration;

use net::Inquiry;

/// The bytes of an answer that one datagram holds, and those that it adds.
const PIECE: usize = 1198;
const HEADER: usize = 34;
/// The ceiling of a node with no votes and no roster, as `docs/timing.md` gives it.
const LEAST_CEILING: usize = 12_288;
/// A slot's length is counted in so many parts.
const PARTS: u32 = 16;

/// How much more may be sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Room {
    Plenty,
    /// Too little to relay questions for nodes that can be asked directly.
    Little,
    None,
}

/// The datagrams that the core and the inquiries have sent in the last slot's length, by a steady clock.
pub(crate) struct Share {
    slot: Duration,
    /// The roster's size, by which the ceiling grows.
    pub(crate) nodes: usize,
    /// The inquiries' datagrams and bytes that the core has yet to be told of.
    pub(crate) beside_the_core: (usize, usize),
    /// Oldest first: when each part ends, and what was sent in it.
    parts: VecDeque<(Duration, usize)>,
}

impl Share {
    pub(crate) fn new(slot: Duration) -> Self {
        Self { slot, nodes: 0, beside_the_core: (0, 0), parts: VecDeque::new() }
    }

    /// Counts a question or an answer, and gives its datagrams.
    pub(crate) fn spend_on(
        &mut self,
        (Inquiry::Question(bytes) | Inquiry::Answer(bytes)): &Inquiry,
        now: Duration,
    ) -> usize {
        let datagrams = bytes.len().div_ceil(PIECE);
        self.spend(datagrams, now);
        self.beside_the_core.0 += datagrams;
        self.beside_the_core.1 += bytes.len() + datagrams * HEADER;
        datagrams
    }

    pub(crate) fn spend(&mut self, datagrams: usize, now: Duration) {
        match self.parts.back_mut() {
            Some((end, sent)) if now < *end => *sent += datagrams,
            _ => {
                self.parts.retain(|(end, _)| now < *end + self.slot);
                self.parts.push_back((now + self.slot / PARTS, datagrams));
            }
        }
    }

    pub(crate) fn room(&self, now: Duration) -> Room {
        let sent: usize = self.parts.iter().filter(|(end, _)| now < *end + self.slot).map(|it| it.1).sum();
        match 4 * sent / (LEAST_CEILING + self.nodes) {
            0 => Room::Plenty,
            1 => Room::Little,
            _ => Room::None,
        }
    }
}
