//! Enters in the ledger whether a beacon node has taken the singles that it was given.

use beacon::Sending;
use tracing::warn;
use types::{SingleAttestation, ValidatorIndex};

use crate::Handle;

/// Ends when the last try has.
pub(crate) async fn note_outcome(node: Handle, sending: Sending, singles: &[SingleAttestation]) {
    let failure = sending.outcome().await.err();
    for (at, single) in singles.iter().enumerate() {
        let Ok(voter) = ValidatorIndex::try_from(single.attester_index) else { continue };
        node.0.ledger.handed_over(
            single.data.slot,
            voter,
            !failure.as_ref().is_some_and(|it| it.includes(at)),
        );
    }
    if let Some((error, first)) = failure.zip(singles.first()) {
        node.metrics().failed_hand_overs.inc();
        let (slot, votes) = (first.data.slot.0, singles.len());
        warn!(slot, votes, error = error.to_string(), "no beacon node has taken all of these votes");
    }
}
