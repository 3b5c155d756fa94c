//! A validator client's request is refused, or has a root that the record will hear of if it can be slashed.
#![no_main]
#![allow(dead_code, reason = "the signer uses more of them")]

// These are private to their crate, and need nothing else from there.
#[path = "../../crates/signer/src/signing_api/containers.rs"]
mod containers;
#[path = "../../crates/signer/src/signing_api/message.rs"]
mod message;
#[path = "../../crates/signer/src/signing_api/request.rs"]
mod request;

use request::{Kind, Request, Subject};
use types::Spec;

libfuzzer_sys::fuzz_target!(|body: &[u8]| {
    let spec = Spec::ethereum(1);
    let Ok(request) = Request::read(&spec, body) else { return };
    match request.subject {
        Subject::Vote(data) => assert_eq!(request.signing_root, spec.vote_root(&data)),
        Subject::Block(_) => assert_eq!(request.kind, Kind::BlockV2),
        Subject::Aggregate(_) => assert_eq!(request.kind, Kind::AggregateAndProofV2),
        Subject::PayloadVote(_) => assert_eq!(request.kind, Kind::PayloadAttestationMessage),
        Subject::Unslashable => assert!(![Kind::Attestation, Kind::BlockV2].contains(&request.kind)),
    }
});
