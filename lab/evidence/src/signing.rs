//! What a signer's observer sees.

use check::record::{Bytes, Signable, Signing, SigningStep};
use protocol::Point;
use signer::{Statement, Step};
use types::ValidatorIndex;

use crate::trace::vote_data;

/// One request, release or refusal.
pub fn signing<P: Point>(
    statement: Statement<'_>,
    validators: &[ValidatorIndex],
    step: Step<'_, P>,
) -> Signing {
    let what = match statement {
        Statement::Vote(data) => Signable::Vote(vote_data(data)),
        Statement::Seal { slot, committee, batcher } => {
            Signable::Seal { slot: slot.0, committee, batcher: batcher.0 }
        }
        Statement::Membership { slot, committee, batcher } => {
            Signable::Membership { slot: slot.0, committee, batcher: batcher.0 }
        }
    };
    let step = match step {
        Step::Asked => SigningStep::Asked,
        Step::Released(signature) => SigningStep::Released(Bytes(signature.to_bytes())),
        Step::Refused(why) => SigningStep::Refused(why.label().into()),
    };
    Signing { what, validators: validators.iter().map(|it| it.0).collect(), step }
}
