//! Refusals in words.

use protocol::Refusal;

/// What a refusal means, for the submitter and for the operator.
pub(crate) fn meaning(reason: Refusal) -> &'static str {
    match reason {
        Refusal::NothingNew => "every vote in it was counted already, which is normal and costs no check",
        Refusal::SlotOver => "it came after its slot had ended",
        Refusal::TooEarly => "its slot has not begun by this node's clock; check both clocks",
        Refusal::UnknownValue => "it votes for a value that this node's chain does not know",
        Refusal::OtherCommittees => {
            "its sender has other committees for the slot, as for a moment after a reorg; if it lasts, check that \
             this node's chain is on the same fork as its peers'"
        }
        Refusal::Overlap => "it partly overlaps what is counted; its missing votes are fetched instead",
        Refusal::SpansHomes => "a batch whose members have different homes",
        Refusal::Identity => "its signature is the identity point, or would make the aggregate one",
        Refusal::OutOfTurn => "a merge that was neither asked for nor due from its sender",
        Refusal::OverQuota => "its sender's queue or quota was full; sending it again later is safe",
        Refusal::Malformed => "it could not be decoded, or contradicts itself",
        Refusal::BadSignature => "a signature in it does not verify: the vote, the seal or the batcher's",
    }
}
