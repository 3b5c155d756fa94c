//! Whatever peers say, in whatever order, a core never panics, serves a false sum or loses a vote.
#![no_main]

libfuzzer_sys::fuzz_target!(|story: sealcast_fuzz::cores::Story| story.play());
