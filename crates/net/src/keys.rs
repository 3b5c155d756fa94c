//! Identities, and the keys that any two of them share without having met.
//!
//! This is NIST SP 800-56A's static-static scheme: X25519 between the two identities, HKDF-SHA-256 for one key each
//! way, and AES-128-GCM-SIV. Those keys outlive restarts, and a node with no disk and a wrong clock cannot promise
//! never to repeat a nonce. Under GCM-SIV a repeat shows only that two whole packets were the same.

use std::fmt;

use aes_gcm_siv::{AeadInOut, Aes128GcmSiv, KeyInit};
use ed25519_dalek::{SigningKey, VerifyingKey};
use hkdf::Hkdf;
use sha2::Sha256;
use x25519_dalek::StaticSecret;
use zeroize::Zeroizing;

use crate::packet::{Hint, Packet, Tag, nonce};

const SALT: &[u8] = b"sealcast-datagrams-1";

/// An Ed25519 public key, as the roster has it.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct PublicKey(pub [u8; 32]);

impl PublicKey {
    pub(crate) fn hint(&self) -> Hint {
        let [a, b, c, d, ..] = self.0;
        [a, b, c, d]
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

/// A node's or a guest's own key.
#[derive(Clone)]
pub struct Identity {
    secret: StaticSecret,
    public: PublicKey,
}

impl Identity {
    /// The identity with this Ed25519 secret.
    pub fn from_secret(secret: &[u8; 32]) -> Self {
        let key = SigningKey::from_bytes(secret);
        Self { secret: key.to_scalar_bytes().into(), public: PublicKey(key.verifying_key().to_bytes()) }
    }

    /// What others know this identity by.
    pub fn public(&self) -> PublicKey {
        self.public
    }

    /// `None` for our own key, under which a reflected packet would pass, and for bytes that are no one's key.
    pub(crate) fn agree(&self, peer: &PublicKey) -> Option<PairKeys> {
        let point = VerifyingKey::from_bytes(&peer.0).ok()?.to_montgomery();
        let shared = self.secret.diffie_hellman(&point.to_bytes().into());
        if *peer == self.public || !shared.was_contributory() {
            return None;
        }
        let kdf = Hkdf::<Sha256>::new(Some(SALT), shared.as_bytes());
        let key = |sender: &PublicKey, receiver: &PublicKey| {
            let mut key = Zeroizing::new([0; 16]);
            kdf.expand_multi_info(&[&sender.0, &receiver.0], key.as_mut()).expect("HKDF gives 16 bytes");
            key
        };
        Some(PairKeys { sending: key(&self.public, peer), receiving: key(peer, &self.public) })
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Identity").field(&self.public).finish()
    }
}

/// The keys shared with one peer. They are expanded for each packet, which keeps a peer's state small.
#[derive(Clone)]
pub(crate) struct PairKeys {
    sending: Zeroizing<[u8; 16]>,
    receiving: Zeroizing<[u8; 16]>,
}

impl PairKeys {
    /// Appends a whole packet: `clear`, which starts with the header, then `secret` encrypted, then the tag.
    pub(crate) fn seal(&self, clear: &[u8], secret: &[&[u8]], out: &mut Vec<u8>) -> Tag {
        out.extend_from_slice(clear);
        let start = out.len();
        secret.iter().for_each(|piece| out.extend_from_slice(piece));
        let tag = Aes128GcmSiv::new((&*self.sending).into())
            .encrypt_inout_detached(&nonce(clear).into(), clear, (&mut out[start..]).into())
            .expect("a datagram is far below the cipher's limit");
        out.extend_from_slice(&tag);
        tag.into()
    }

    /// Whether the peer sealed this packet for us. Only then does `plain` hold what was encrypted.
    #[must_use]
    pub(crate) fn open(&self, packet: &Packet<'_>, plain: &mut Vec<u8>) -> bool {
        plain.clear();
        plain.extend_from_slice(packet.sealed);
        let (nonce, tag) = (nonce(packet.clear).into(), packet.tag.into());
        Aes128GcmSiv::new((&*self.receiving).into())
            .decrypt_inout_detached(&nonce, packet.clear, plain.as_mut_slice().into(), &tag)
            .is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::packet::{Header, Kind};

    fn pair(own: u8, peer: u8) -> PairKeys {
        let [own, peer] = [own, peer].map(|byte| Identity::from_secret(&[byte; 32]));
        own.agree(&peer.public()).unwrap()
    }

    fn sealed(keys: &PairKeys, payload: &[u8]) -> Vec<u8> {
        let header = Header { kind: Kind::Payload, network: [1; 3], sender: [2; 4], stamp: 3 };
        let mut datagram = Vec::new();
        keys.seal(&header.encode(), &[payload], &mut datagram);
        datagram
    }

    fn opens(keys: &PairKeys, datagram: &[u8]) -> bool {
        Packet::parse(datagram).is_some_and(|packet| keys.open(&packet, &mut Vec::new()))
    }

    #[test]
    fn only_the_receiver_opens_a_packet() {
        let datagram = sealed(&pair(1, 2), b"vote");
        assert!(opens(&pair(2, 1), &datagram));
        assert!(!opens(&pair(1, 2), &datagram), "reflected to its sender");
        assert!(!opens(&pair(3, 1), &datagram), "sent on to a third node");
    }

    #[test]
    fn every_bit_is_authenticated() {
        let (datagram, keys) = (sealed(&pair(1, 2), b"vote"), pair(2, 1));
        for bit in 0..datagram.len() * 8 {
            let mut changed = datagram.clone();
            changed[bit / 8] ^= 1 << (bit % 8);
            assert!(!opens(&keys, &changed), "bit {bit}");
        }
    }

    #[test]
    fn a_repeated_nonce_repeats_no_keystream() {
        let keystream = |byte: u8| -> Vec<u8> {
            sealed(&pair(1, 2), &[byte; 16])[16..32].iter().map(|sealed| sealed ^ byte).collect()
        };
        assert_ne!(keystream(0), keystream(1));
    }

    #[test]
    fn no_keys_are_shared_with_ourselves_or_a_point_of_small_order() {
        let own = Identity::from_secret(&[1; 32]);
        let with_y = |y| PublicKey(std::array::from_fn(|index| if index == 0 { y } else { 0 }));
        let (order_four, neutral, off_the_curve) = (with_y(0), with_y(1), with_y(2));
        for key in [own.public(), order_four, neutral, off_the_curve] {
            assert!(own.agree(&key).is_none(), "{key:?}");
        }
    }
}
