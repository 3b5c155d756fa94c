//! A dialer's claim to an identity, which costs a tenth of a handshake to check.
//!
//! A noise handshake names the dialer only in its last message, when the work is done. A limit on handshakes
//! alone would therefore let strangers use up the roster's share. So a dialer may open with a ticket:
//! the byte `0xff`, its Ed25519 key, and its signature over the listener's identity. The ticket only picks
//! whose allowance pays; noise still authenticates. A stock libp2p dialer sends none and counts as a stranger.

use libp2p::PeerId;
use libp2p::identity::{PublicKey, ed25519};

/// Opens a ticket. Multistream-select opens with `0x13`.
pub(super) const MARK: u8 = 0xff;
const KEY_BYTES: usize = 32;
/// A ticket's length after its mark.
pub(super) const BYTES: usize = KEY_BYTES + 64;

/// The ticket with which `identity` dials `listener`, mark included.
pub(super) fn write(identity: &ed25519::Keypair, listener: &PeerId) -> Vec<u8> {
    [&[MARK][..], &identity.public().to_bytes(), &identity.sign(&signed_text(listener))].concat()
}

/// A ticket as received.
pub(super) struct Ticket {
    key: ed25519::PublicKey,
    signature: Vec<u8>,
}

impl Ticket {
    pub(super) fn parse(bytes: &[u8; BYTES]) -> Option<Self> {
        let (key, signature) = bytes.split_at(KEY_BYTES);
        Some(Self { key: ed25519::PublicKey::try_from_bytes(key).ok()?, signature: signature.to_vec() })
    }

    pub(super) fn claims(&self) -> PeerId {
        PublicKey::from(self.key.clone()).to_peer_id()
    }

    pub(super) fn is_for(&self, listener: &PeerId) -> bool {
        self.key.verify(&signed_text(listener), &self.signature)
    }
}

fn signed_text(listener: &PeerId) -> Vec<u8> {
    [b"sealcast-ticket:".as_slice(), &listener.to_bytes()].concat()
}
