//! What is posted to all beacon nodes.

use bytes::Bytes;
use reqwest::header::HeaderMap;
use tokio::sync::watch;

use crate::via::Via;

/// Where a beacon node takes aggregates.
pub const AGGREGATES: &str = "/eth/v2/validator/aggregate_and_proofs";
/// Where it is told which committees' subnets its validators need.
pub(crate) const SUBSCRIPTIONS: &str = "/eth/v1/validator/beacon_committee_subscriptions";
/// Where it is told whom a proposer's blocks are to pay.
pub(crate) const FEE_RECIPIENTS: &str = "/eth/v1/validator/prepare_beacon_proposer";
/// Where it is given what it passes on to builders, whose answers it may wait for.
pub(crate) const REGISTRATIONS: &str = "/eth/v1/validator/register_validator";
/// Fee recipients from Gloas on. Unlike the other settings, a client sends each only once.
pub(crate) const PREFERENCES: &str = "/eth/v1/validator/proposer_preferences";
/// What a validator client posts to every beacon node that it has, so that each is ready to take over.
pub const FOR_ALL: [&str; 6] = [
    AGGREGATES,
    SUBSCRIPTIONS,
    SETTINGS[0],
    SETTINGS[1],
    PREFERENCES,
    "/eth/v1/validator/sync_committee_subscriptions",
];
/// Those of them whose order decides what holds.
pub(crate) const SETTINGS: [&str; 3] = [FEE_RECIPIENTS, REGISTRATIONS, PREFERENCES];
pub(crate) const SINGLES: &str = "/eth/v2/beacon/pool/attestations";

/// A list of votes, aggregates, subscriptions or settings, ready to be posted.
#[derive(Clone)]
pub(crate) struct Post {
    pub path: &'static str,
    pub headers: HeaderMap,
    pub body: Bytes,
    pub via: Via,
    /// How many items it has, unless it is a client's own bytes.
    pub length: Option<usize>,
    /// Whether any beacon node has taken it, however late. It closes when the post is no longer offered to any.
    pub is_taken: watch::Sender<bool>,
}

impl Post {
    pub(crate) fn new(path: &'static str, headers: HeaderMap, body: Bytes) -> Self {
        Self { path, headers, body, via: Via::current(), length: None, is_taken: watch::Sender::new(false) }
    }

    /// A beacon node refuses such a list for as long as it lacks the block that they are for.
    pub(crate) fn has_votes(&self) -> bool {
        [SINGLES, AGGREGATES].contains(&self.path)
    }
}
