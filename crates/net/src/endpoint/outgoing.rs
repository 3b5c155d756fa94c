//! What waits in the pacer. It is not sealed yet, so that its stamp is the moment when it leaves.

use std::net::SocketAddr;

use types::{Credential, NodeId};

use crate::fellows::Introduction;
use crate::keys::PairKeys;
use crate::packet::{
    CHALLENGE_BYTES, Cookie, HELLO_BYTES, Kind, MEMBERS_HELLO_BYTES, Nonce, REFUSAL_BYTES, TIME_ANSWER_BYTES,
    TIME_QUESTION_BYTES, Tag,
};
use crate::{OVERHEAD, Peer, Refusal, Size};

pub(super) enum Outgoing {
    Sealed {
        to: Peer,
        kind: Kind,
        body: Vec<u8>,
    },
    Hello {
        to: NodeId,
        credential: Option<Box<Credential>>,
    },
    HelloToFellow {
        to: Introduction,
    },
    Challenge {
        to: SocketAddr,
        cookie: Cookie,
        echo: Tag,
    },
    Moved {
        to: NodeId,
        address: SocketAddr,
        cookie: Cookie,
    },
    Refusal {
        to: SocketAddr,
        why: Refusal,
        echo: Tag,
    },
    TimeQuestion {
        to: NodeId,
        nonce: Nonce,
        only_at: Option<SocketAddr>,
    },
    TimeAnswer {
        to: SocketAddr,
        keys: PairKeys,
        nonce: Nonce,
    },
    /// So many of so many bytes each, with indices that count up from `first`.
    Probes {
        to: Peer,
        flags: u8,
        first: u8,
        count: u8,
        bytes: usize,
    },
    Raw {
        to: SocketAddr,
        bytes: Vec<u8>,
    },
}

impl Outgoing {
    /// The roster node that it is for, if a relay may carry it.
    pub(super) fn sealed_for(&self) -> Option<NodeId> {
        match self {
            Self::Sealed { to: Peer::Node(node), kind, .. }
                if !matches!(kind, Kind::Relay | Kind::Detour) =>
            {
                Some(*node)
            }
            _ => None,
        }
    }

    /// The same for a detour, on which a return path can be opened too.
    pub(super) fn bound_for(&self) -> Option<NodeId> {
        if let Self::Hello { to, .. } = self { Some(*to) } else { self.sealed_for() }
    }

    /// The roster node to whose address in use it goes.
    pub(super) fn addressed_to(&self) -> Option<NodeId> {
        match *self {
            Self::Sealed { to, .. } => to.node(),
            Self::Hello { to, .. } | Self::TimeQuestion { to, only_at: None, .. } => Some(to),
            _ => None,
        }
    }

    pub(super) fn size(&self) -> Size {
        match self {
            Self::Sealed { kind, body, .. } if kind.is_split() => Size::split_as(*kind, body.len()),
            Self::Sealed { body, .. } => Size::of(body.len()),
            Self::Hello { credential: Some(_), .. } => Size { datagrams: 1, bytes: MEMBERS_HELLO_BYTES },
            Self::Refusal { .. } => Size { datagrams: 1, bytes: REFUSAL_BYTES },
            Self::Hello { .. } | Self::HelloToFellow { .. } => Size { datagrams: 1, bytes: HELLO_BYTES },
            Self::Challenge { .. } | Self::Moved { .. } => Size { datagrams: 1, bytes: CHALLENGE_BYTES },
            Self::TimeQuestion { .. } => Size { datagrams: 1, bytes: TIME_QUESTION_BYTES },
            Self::TimeAnswer { .. } => Size { datagrams: 1, bytes: TIME_ANSWER_BYTES },
            &Self::Probes { count, bytes, .. } => {
                Size { datagrams: count.into(), bytes: usize::from(count) * (OVERHEAD + bytes) }
            }
            Self::Raw { bytes, .. } => Size { datagrams: 1, bytes: bytes.len() },
        }
    }
}
