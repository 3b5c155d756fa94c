//! A validator client's request is refused, or has a root that the record will hear of if it can be slashed.
#![no_main]

// It is private to its crate, and needs nothing else from there.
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
        Subject::Unslashable => assert!(![Kind::Attestation, Kind::BlockV2].contains(&request.kind)),
    }
});
