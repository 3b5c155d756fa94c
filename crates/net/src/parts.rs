//! The rare payload that needs several datagrams. It is lost as a whole if a part is.
//!
//! Parts have consecutive stamps, so a part's stamp less its index names the payload, across restarts too.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::packet::{IP_AND_UDP, Kind, MAX_PAYLOAD, OVERHEAD};
use crate::{Dropped, PublicKey};

/// The largest payload of all: 38,336 bytes.
pub const MAX_SPLIT_PAYLOAD: usize = MAX_PARTS * PART_BYTES;

/// The largest datagram on a path that loses large ones. It fits the 576 bytes that any IPv4 host must take.
pub const MAX_SLICE_DATAGRAM: usize = 508;
pub(crate) const SLICE_BYTES: usize = MAX_SLICE_DATAGRAM - OVERHEAD - PREFIX;

const MAX_PARTS: usize = 32;
/// A part starts with its index and the count.
const PREFIX: usize = 2;
const PART_BYTES: usize = MAX_PAYLOAD - PREFIX;
/// A payload's parts leave together, and take 33 ms at the slowest uplink.
const TIMEOUT: Duration = Duration::from_secs(1);
const UNFINISHED_PER_PEER: usize = 4;
/// About 20 MB. It takes hundreds of hostile roster nodes to keep this full, and that stops only split payloads.
const MAX_HELD_PARTS: usize = 16 * 1024;

/// What a payload comes to when it is sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Size {
    /// How many datagrams.
    pub datagrams: usize,
    /// Their bytes, as written to the socket.
    pub bytes: usize,
}

impl Size {
    /// For a payload of this many bytes.
    pub fn of(payload: usize) -> Self {
        if payload <= MAX_PAYLOAD {
            Self { datagrams: 1, bytes: payload + OVERHEAD }
        } else {
            Self::in_parts(payload)
        }
    }

    pub(crate) fn in_parts(payload: usize) -> Self {
        Self::split_as(Kind::Part, payload)
    }

    pub(crate) fn split_as(kind: Kind, payload: usize) -> Self {
        let datagrams = payload.div_ceil(piece_bytes(kind));
        Self { datagrams, bytes: payload + datagrams * (OVERHEAD + PREFIX) }
    }

    /// With the headers of IPv6 and UDP: what the pacer is charged.
    pub fn on_the_wire(self) -> usize {
        self.bytes + self.datagrams * IP_AND_UDP
    }
}

fn piece_bytes(kind: Kind) -> usize {
    if kind == Kind::Slice { SLICE_BYTES } else { PART_BYTES }
}

/// Each part's prefix and bytes, for a payload of 1 to [`MAX_SPLIT_PAYLOAD`] bytes.
pub(crate) fn split(kind: Kind, payload: &[u8]) -> impl ExactSizeIterator<Item = ([u8; PREFIX], &[u8])> {
    let count = payload.len().div_ceil(piece_bytes(kind)) as u8;
    (0..count).zip(payload.chunks(piece_bytes(kind))).map(move |(index, bytes)| ([index, count], bytes))
}

#[derive(Default)]
pub(crate) struct Reassembly {
    /// By sender and first stamp.
    unfinished: BTreeMap<(PublicKey, u64), Unfinished>,
    held_parts: usize,
    abandoned: u64,
}

struct Unfinished {
    kind: Kind,
    since: Duration,
    parts: Vec<Option<Box<[u8]>>>,
}

impl Unfinished {
    fn held(&self) -> usize {
        self.parts.iter().flatten().count()
    }
}

impl Reassembly {
    /// Takes an authentic part, and gives the payload if that was its last.
    pub(crate) fn add(
        &mut self,
        now: Duration,
        (sender, kind, stamp): (PublicKey, Kind, u64),
        part: &[u8],
    ) -> Result<Option<Vec<u8>>, Dropped> {
        let (&[index, count], bytes) = part.split_first_chunk().ok_or(Dropped::Malformed)?;
        let name = (sender, stamp.wrapping_sub(index.into()));
        let (index, count) = (usize::from(index), usize::from(count));
        let piece = piece_bytes(kind);
        if index >= count
            || count > MAX_SPLIT_PAYLOAD.div_ceil(piece)
            || (index + 1 < count && bytes.len() != piece)
        {
            return Err(Dropped::Malformed);
        }
        if !self.unfinished.contains_key(&name) {
            self.make_room(sender);
        }
        if self.held_parts >= MAX_HELD_PARTS {
            return Err(Dropped::NoRoom);
        }
        let begin = || Unfinished { kind, since: now, parts: vec![None; count] };
        let payload = self.unfinished.entry(name).or_insert_with(begin);
        if payload.kind != kind || payload.parts.len() != count || payload.parts[index].is_some() {
            return Err(Dropped::Malformed);
        }
        payload.parts[index] = Some(bytes.into());
        self.held_parts += 1;
        if payload.held() < count {
            return Ok(None);
        }
        Ok(self.remove(name).map(|whole| whole.parts.into_iter().flatten().collect::<Vec<_>>().concat()))
    }

    /// Gives up on payloads that have waited too long. Returns how many were given up since the last call.
    pub(crate) fn sweep(&mut self, now: Duration) -> u64 {
        for (_, payload) in self.unfinished.extract_if(.., |_, payload| now >= payload.since + TIMEOUT) {
            self.held_parts -= payload.held();
            self.abandoned += 1;
        }
        std::mem::take(&mut self.abandoned)
    }

    /// A sender makes room only at its own cost.
    fn make_room(&mut self, sender: PublicKey) {
        let own = self.unfinished.range((sender, 0)..=(sender, u64::MAX));
        if let Some((&oldest, _)) = own.rev().nth(UNFINISHED_PER_PEER - 1) {
            self.remove(oldest);
            self.abandoned += 1;
        }
    }

    fn remove(&mut self, name: (PublicKey, u64)) -> Option<Unfinished> {
        self.unfinished.remove(&name).inspect(|payload| self.held_parts -= payload.held())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn add(to: &mut Reassembly, sender: u16, stamp: u64, part: &[u8]) -> Result<Option<Vec<u8>>, Dropped> {
        let key = PublicKey(std::array::from_fn(|index| sender.to_be_bytes()[index % 2]));
        to.add(Duration::ZERO, (key, Kind::Part, stamp), part)
    }

    fn full(index: u8, count: u8) -> Vec<u8> {
        [&[index, count][..], &[0; PART_BYTES]].concat()
    }

    proptest! {
        #[test]
        fn a_payload_comes_whole_with_its_last_part_in_any_order(
            length in 1..=MAX_SPLIT_PAYLOAD,
            order in Just((0..MAX_PARTS).collect::<Vec<_>>()).prop_shuffle(),
        ) {
            let payload: Vec<u8> = (0..length).map(|index| (index % 251) as u8).collect();
            let parts: Vec<Vec<u8>> = split(Kind::Part, &payload).map(|(prefix, bytes)| [&prefix, bytes].concat()).collect();
            let mut reassembly = Reassembly::default();
            let mut results: Vec<_> = order.into_iter().filter(|&index| index < parts.len())
                .map(|index| add(&mut reassembly, 1, 70 + index as u64, &parts[index]))
                .collect();
            prop_assert_eq!(results.pop(), Some(Ok(Some(payload))));
            prop_assert!(results.iter().all(|result| *result == Ok(None)));
            prop_assert_eq!(reassembly.held_parts, 0);
        }
    }

    #[test]
    fn parts_that_do_not_fit_are_refused() {
        let mut reassembly = Reassembly::default();
        assert_eq!(add(&mut reassembly, 1, 0, &full(0, 2)), Ok(None));
        for part in [vec![0], vec![0, 2, 9], full(0, 0), full(2, 2), full(1, 33), full(1, 3)] {
            assert_eq!(add(&mut reassembly, 1, 1, &part), Err(Dropped::Malformed));
        }
    }

    #[test]
    fn a_sender_that_never_finishes_displaces_only_its_own() {
        let mut reassembly = Reassembly::default();
        add(&mut reassembly, 1, 0, &full(0, 2)).unwrap();
        (0..100).for_each(|stamp| drop(add(&mut reassembly, 2, stamp, &full(0, 2))));
        assert_eq!(reassembly.held_parts, 1 + UNFINISHED_PER_PEER);
        assert!(add(&mut reassembly, 1, 1, &full(1, 2)).unwrap().is_some());
        assert_eq!((reassembly.sweep(TIMEOUT), reassembly.held_parts), (100, 0));
    }

    #[test]
    fn payloads_that_were_begun_cannot_grow_past_the_bound() {
        let mut reassembly = Reassembly::default();
        for (index, sender) in (0..31).flat_map(|index| (0..1000).map(move |sender| (index, sender))) {
            let _ = add(&mut reassembly, sender, index.into(), &full(index, 32));
        }
        assert_eq!(reassembly.held_parts, MAX_HELD_PARTS);
    }

    #[test]
    fn many_senders_meet_a_bound_that_time_lifts() {
        let (mut reassembly, part) = (Reassembly::default(), full(0, 2));
        let taken = (0..20_000).filter(|&sender| add(&mut reassembly, sender, 0, &part).is_ok()).count();
        assert_eq!(taken, MAX_HELD_PARTS);
        reassembly.sweep(TIMEOUT);
        assert_eq!(add(&mut reassembly, 20_000, 0, &part), Ok(None));
    }
}
