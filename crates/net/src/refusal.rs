//! Why a node does not take a caller, or not as a member.

/// It is sent to the caller as one byte. Each message ends, after a semicolon, in the fix.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    thiserror::Error,
    strum::FromRepr,
    strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
#[repr(u8)]
#[expect(missing_docs, reason = "each message says what it means")]
pub enum Refusal {
    #[error(
        "all places for strangers are taken; a node whose Sealcast signer has an active validator needs none, and any \
         other can ask operators to name it with --guest"
    )]
    NoRoom = 0,
    #[error(
        "the credential's signature is not its validator's, for this node on this chain; check that signer and nodes \
         have the same network file"
    )]
    BadSignature = 1,
    #[error(
        "the credential's validator is not active; wait for its activation, or check that all follow the same chain"
    )]
    NotActive = 2,
    #[error(
        "the credential has expired, or is dated ahead; check that the signer is connected, and its clock"
    )]
    Untimely = 3,
    #[error(
        "another node has a later credential of the same validator; one key makes one node a member, so give the signer \
         a key for each of its nodes, and check that no other signer has this one"
    )]
    KeyInUse = 4,
    #[error("too many credentials wait to be checked; the node tries again by itself")]
    Busy = 5,
    #[error(
        "this node or its validator is banned for a false signature or a malformed frame; a ban ends after 16 slots, \
         so if it comes back, check that all follow the same chain"
    )]
    Banned = 6,
    #[error("this release does not know the reason that it was given; upgrade it")]
    Other = 255,
}
