//! Each test plants one violation in the records of a small healthy run, and sees that it is caught.
//! Others plant something that the promises excuse, and see that it is excused and counted.

#![expect(clippy::unwrap_used, reason = "a failed step of a test is a failed test")]

mod conduct;
mod counting;
mod delivery;
mod excuses;
mod folder;
mod forwarding;
mod grid;
mod lateness;
mod records;
mod report;
mod signing;
mod story;
mod summaries;
mod taps;
mod waits;
