//! A question or an answer about who has voted. One that decodes encodes to one that means the same.
#![no_main]
#![allow(dead_code)]

// The node keeps this to itself.
#[path = "../../crates/node/src/inquiry/wire.rs"]
mod wire;

use wire::{Answer, Question, Route};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some((route, message)) = Route::split(bytes) else { return };
    assert_eq!(Route::join(route, message), bytes);
    let bytes = message;
    if let Some(question) = Question::decode(bytes) {
        assert_eq!(question.encode(), bytes);
    }
    if let Some(answer) = Answer::decode(bytes) {
        assert_eq!(Answer::decode(&answer.encode()), Some(answer));
    }
});
