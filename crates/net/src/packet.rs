//! The layout of a datagram: what can be read and checked without a key.

use types::Credential;

/// The largest datagram: an MTU of 1,280, less the headers of IPv6 and UDP.
pub const MAX_DATAGRAM: usize = 1280 - IP_AND_UDP;
/// What a datagram adds to its payload.
pub const OVERHEAD: usize = HEADER + size_of::<Tag>();
/// The largest payload that travels in one datagram: 1,200 bytes.
pub const MAX_PAYLOAD: usize = MAX_DATAGRAM - OVERHEAD;

pub(crate) const IP_AND_UDP: usize = 48;
pub(crate) const HELLO_BYTES: usize = OVERHEAD + KEY + size_of::<Cookie>();
pub(crate) const MEMBERS_HELLO_BYTES: usize = HELLO_BYTES + Credential::BYTES;
pub(crate) const REFUSAL_BYTES: usize = OVERHEAD + 1;
pub(crate) const CHALLENGE_BYTES: usize = OVERHEAD + size_of::<Cookie>();
pub(crate) const TIME_QUESTION_BYTES: usize = OVERHEAD + KEY + size_of::<Nonce>();
pub(crate) const TIME_ANSWER_BYTES: usize = OVERHEAD + size_of::<Nonce>();
pub(crate) const WELCOME_BYTES: usize = OVERHEAD + size_of::<u64>();
/// A probe has flags and an index, and then padding.
pub(crate) const PROBE_FIELDS: usize = 2;
const HEADER: usize = 16;
const KEY: usize = 32;

// A challenge and the time are all that a stranger can have sent to an unproved address.
const _: () = assert!(CHALLENGE_BYTES < HELLO_BYTES && TIME_ANSWER_BYTES < TIME_QUESTION_BYTES);

pub(crate) type Tag = [u8; 16];
pub(crate) type Cookie = [u8; 16];
/// In place of its network, an answer on the time says whether its sender can stand for its clock.
pub(crate) const CONFIRMED: Fingerprint = [0, 0, 1];
pub(crate) const UNCONFIRMED: Fingerprint = [0; 3];

/// What ties an answer on the time to its question. It lies where a cookie does.
pub(crate) type Nonce = [u8; 16];
/// A public key's first bytes, by which a packet names its sender. Several keys may have the same.
pub(crate) type Hint = [u8; 4];
/// The start of a digest of the sender's [`Constants`](crate::Constants).
pub(crate) type Fingerprint = [u8; 3];

/// A packet's first byte. A later release may add kinds, which this one drops in silence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
#[repr(u8)]
pub(crate) enum Kind {
    /// A whole payload.
    Payload = 0x10,
    /// One part of a larger payload.
    Part = 0x11,
    /// One part of the sender's constants.
    Constants = 0x12,
    /// "Send to me at the address that this came from." It may hold a credential.
    Hello = 0x13,
    /// "Say that again with this cookie." It is not sealed: in a tag's place it has the hello's.
    Challenge = 0x14,
    /// "I will."
    Welcome = 0x15,
    /// From a guest: "make me known to other guests". From a node: "these have said so".
    Fellows = 0x16,
    /// One part of a proof, which is taken whatever its sender's constants are.
    Proof = 0x17,
    /// "What time is it?" Taken whatever its stamp and its sender's constants are.
    TimeQuestion = 0x18,
    /// "It is this packet's stamp."
    TimeAnswer = 0x19,
    /// "Whose votes have entered the network through you?"
    Question = 0x1a,
    /// One part of the answer.
    Answer = 0x1b,
    /// "I will not, or not as a member, and this is why." Like a challenge, it has the hello's tag.
    Refusal = 0x1c,
    /// One part of "pass this packet on to that node".
    Relay = 0x1d,
    /// "Your payload did not come from your roster address. Call me, with this cookie."
    Moved = 0x1e,
    /// One part of a packet that a guest is to pass on, or is passing on.
    Detour = 0x1f,
    /// "Make me known to other guests, if you name me." Older nodes must not take it for `Fellows`.
    KnownFellows = 0x20,
    /// "Send this back at the same size", or that echo. It also names the faults that its path has.
    Probe = 0x21,
    /// One small part of what another kind would hold, for a path that loses large datagrams.
    Slice = 0x22,
}

impl Kind {
    /// Whether its body travels as [parts](crate::parts), however short it is.
    pub(crate) fn is_split(self) -> bool {
        use Kind::*;
        matches!(self, Part | Constants | Proof | Answer | Relay | Detour | Slice)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    pub(crate) kind: Kind,
    pub(crate) network: Fingerprint,
    pub(crate) sender: Hint,
    /// The sender's Unix time in microseconds.
    pub(crate) stamp: u64,
}

impl Header {
    pub(crate) fn encode(&self) -> [u8; HEADER] {
        let mut bytes = [self.kind as u8; HEADER];
        bytes[1..4].copy_from_slice(&self.network);
        bytes[4..8].copy_from_slice(&self.sender);
        bytes[8..].copy_from_slice(&self.stamp.to_be_bytes());
        bytes
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (&kind, bytes) = bytes.split_first()?;
        let (&network, bytes) = bytes.split_first_chunk()?;
        let (&sender, bytes) = bytes.split_first_chunk()?;
        let stamp = u64::from_be_bytes(*bytes.first_chunk()?);
        Some(Self { kind: Kind::from_repr(kind)?, network, sender, stamp })
    }
}

/// The sender that a datagram names, whatever its kind.
pub(crate) fn sender(datagram: &[u8]) -> Option<Hint> {
    (OVERHEAD..=MAX_DATAGRAM).contains(&datagram.len()).then(|| nonce(datagram))?.first_chunk().copied()
}

/// Whether a datagram seems to be a hello or a question on the time, whose sender needs no roster address.
pub(crate) fn is_call(datagram: &[u8]) -> bool {
    datagram.len() >= HELLO_BYTES
        && matches!(Kind::from_repr(datagram[0]), Some(Kind::Hello | Kind::TimeQuestion))
}

/// The sender and the stamp, from bytes that start with a header.
pub(crate) fn nonce(clear: &[u8]) -> [u8; 12] {
    std::array::from_fn(|index| clear[4 + index])
}

/// A datagram of a known kind and of a length that suits it. Nothing in it is authenticated yet.
#[derive(Debug)]
pub(crate) struct Packet<'a> {
    pub(crate) header: Header,
    /// The header, and what else is not encrypted.
    pub(crate) clear: &'a [u8],
    pub(crate) sealed: &'a [u8],
    pub(crate) tag: Tag,
}

impl<'a> Packet<'a> {
    pub(crate) fn parse(datagram: &'a [u8]) -> Option<Self> {
        let header = Header::decode(datagram)?;
        let (rest, &tag) = datagram.split_last_chunk()?;
        let (lengths, clear_bytes) = match header.kind {
            Kind::Payload | Kind::Part | Kind::Constants | Kind::Fellows | Kind::Proof => {
                (OVERHEAD..=MAX_DATAGRAM, HEADER)
            }
            Kind::Question | Kind::Answer | Kind::Relay | Kind::Detour => (OVERHEAD..=MAX_DATAGRAM, HEADER),
            Kind::Probe | Kind::Slice => (OVERHEAD + PROBE_FIELDS..=MAX_DATAGRAM, HEADER),
            Kind::KnownFellows => (OVERHEAD..=OVERHEAD, HEADER),
            Kind::Welcome => (WELCOME_BYTES..=MAX_DATAGRAM, HEADER),
            Kind::Moved => (CHALLENGE_BYTES..=CHALLENGE_BYTES, HEADER),
            Kind::Hello if datagram.len() == HELLO_BYTES => (HELLO_BYTES..=HELLO_BYTES, rest.len()),
            Kind::Hello => (MEMBERS_HELLO_BYTES..=MAX_DATAGRAM, HELLO_BYTES - size_of::<Tag>()),
            Kind::Refusal => (REFUSAL_BYTES..=REFUSAL_BYTES, rest.len()),
            Kind::Challenge => (CHALLENGE_BYTES..=CHALLENGE_BYTES, rest.len()),
            Kind::TimeQuestion => (TIME_QUESTION_BYTES..=TIME_QUESTION_BYTES, rest.len()),
            Kind::TimeAnswer => (TIME_ANSWER_BYTES..=TIME_ANSWER_BYTES, rest.len()),
        };
        let (clear, sealed) = rest.split_at_checked(clear_bytes)?;
        lengths.contains(&datagram.len()).then_some(Self { header, clear, sealed, tag })
    }

    /// A hello's or a time question's key, if it is the one that the header hints at.
    pub(crate) fn key(&self) -> Option<[u8; KEY]> {
        self.clear[HEADER..].first_chunk().copied().filter(|key| key.starts_with(&self.header.sender))
    }

    /// A hello's or a challenge's cookie, or the nonce of a question or an answer on the time.
    pub(crate) fn cookie(&self) -> Option<Cookie> {
        self.clear[HEADER..].last_chunk().copied()
    }

    pub(crate) fn len(&self) -> usize {
        self.clear.len() + self.sealed.len() + self.tag.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kind_has_its_lengths() {
        let lengths = |kind| {
            let parses = |&length: &usize| Packet::parse(&vec![kind; length]).is_some();
            let all: Vec<usize> = (0..1500).filter(parses).collect();
            all.first().copied().zip(all.last().copied())
        };
        let found: Vec<_> = (0..=255).filter_map(lengths).collect();
        assert_eq!(
            found,
            [
                (32, 1232),
                (32, 1232),
                (32, 1232),
                (80, 1232),
                (48, 48),
                (40, 1232),
                (32, 1232),
                (32, 1232),
                (80, 80),
                (48, 48),
                (32, 1232),
                (32, 1232),
                (33, 33),
                (32, 1232),
                (48, 48),
                (32, 1232),
                (32, 32),
                (34, 1232),
                (34, 1232)
            ]
        );
    }
}
