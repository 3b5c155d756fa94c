//! Notices peers that a chain has [told](Told) other keys, stakes or nodes, by an extension at the start of each frame.
//!
//! Each difference is reported. Only other keys cut a peer off, without blame, since its true votes would seem false.

use std::borrow::Cow;

use chain::Told;
use net::MAX_PAYLOAD;
use protocol::Peer;
use rustc_hash::FxHashMap;
use types::Slot;
use unsigned_varint::decode;

use super::slots::Slots;
use crate::metrics::Traffic;

/// The extension's first byte, its number and its length. The core's extensions have the numbers below 64.
const HEAD: [u8; 3] = [0x10, 64, 12];
const BYTES: usize = HEAD.len() + size_of::<Told>();
/// For so many slots, a frame with no room for the extension goes by its sender's last.
const REMEMBERED_SLOTS: u64 = 4;

/// The peers that have other keys, and the last slot for which they have shown that.
#[derive(Default)]
pub(super) struct Agreement(FxHashMap<Peer, Slot>);

impl Agreement {
    /// Whether the core may be given this frame.
    pub(super) fn admits(&mut self, peer: Peer, frame: &[u8], slots: &Slots, traffic: &Traffic) -> bool {
        if let Some((slot, ours, items)) = split(frame, slots)
            && let Some(&[keys, stakes, roster, ..]) = items.strip_prefix(&HEAD).map(|it| it.as_chunks().0)
        {
            if keys == ours.keys {
                self.0.remove(&peer)
            } else {
                self.0.insert(peer, slot)
            };
            if ours != (Told { keys, stakes, roster }) {
                let parts = [
                    ("keys", keys != ours.keys),
                    ("stakes", stakes != ours.stakes),
                    ("nodes", roster != ours.roster),
                ];
                let differing = Vec::from_iter(parts.iter().filter(|it| it.1).map(|it| it.0));
                traffic.disagrees(peer, format!("its chain has given it other {}", differing.join(" and ")));
            }
        }
        let is_apart = self.0.contains_key(&peer);
        if let (Peer::Node(node), true) = (peer, is_apart) {
            traffic.estranged.lock().insert(node);
        }
        !is_apart
    }

    pub(super) fn slot_prepared(&mut self, slot: Slot) {
        self.0.retain(|_, shown| shown.0.abs_diff(slot.0) <= REMEMBERED_SLOTS);
    }
}

/// The frame with the extension, unless that would take another datagram. Then comes the `other` for its slot and the room left.
pub(super) fn extended<'a>(
    frame: &'a [u8],
    slots: &Slots,
    other: impl FnOnce(Slot, usize) -> Option<Vec<u8>>,
) -> Cow<'a, [u8]> {
    let Ok((slot, items)) = decode::u64(frame) else { return frame.into() };
    let room = MAX_PAYLOAD.saturating_sub(frame.len());
    let told = slots.told_in(Slot(slot)).filter(|_| BYTES <= room);
    let mut added = told.map(|it| [&HEAD[..], &it.keys, &it.stakes, &it.roster].concat()).unwrap_or_default();
    added.extend(other(Slot(slot), room - added.len()).into_iter().flatten());
    if added.is_empty() {
        return frame.into();
    }
    [&frame[..frame.len() - items.len()], &added, items].concat().into()
}

/// A frame's slot, and what follows the extension.
pub(super) fn without_extension(frame: &[u8]) -> Option<(Slot, &[u8])> {
    let (slot, items) = decode::u64(frame).ok()?;
    Some((Slot(slot), if items.starts_with(&HEAD) { items.get(BYTES..)? } else { items }))
}

/// A frame's slot, what we were told for that, and its items.
fn split<'a>(frame: &'a [u8], slots: &Slots) -> Option<(Slot, Told, &'a [u8])> {
    let (slot, items) = decode::u64(frame).ok()?;
    Some((Slot(slot), slots.told_in(Slot(slot))?, items))
}
