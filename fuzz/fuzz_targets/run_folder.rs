//! `sealcast check` on a small run's folder. An input is a list of faults done from outside, then a zero byte and
//! the damage to do to one of the files.
#![no_main]

extern crate check as sealcast_check;

#[path = "../../lab/check/tests/planted/folder.rs"]
mod folder;
#[path = "../../lab/check/tests/planted/story.rs"]
#[allow(dead_code, reason = "shared with the tests, which use more of it")]
mod story;

use std::fs;
use std::sync::LazyLock;

use arbitrary::{Arbitrary, Unstructured};
use sealcast_fuzz::{Damage, file_of};
use tempfile::TempDir;

/// All the records, and a folder with only one host's summary.
static GOOD: LazyLock<[TempDir; 2]> = LazyLock::new(|| {
    let (whole, summarised) =
        (folder::write(&mut story::Story::healthy(), |_| true), TempDir::new().unwrap());
    let summary = check::summarise_host(whole.path(), 0, check::SUMMARIES_MIB).unwrap().path;
    fs::rename(summary, summarised.path().join("summary.bin")).unwrap();
    [whole, summarised]
});
const FILES: [(usize, &str); 4] = [
    (0, "run.json"),
    (0, "records/0/trace-0000.jsonl"),
    (0, "records/0/outside-0000.jsonl"),
    (1, "summary.bin"),
];

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (faults, rest) = bytes.split_at(bytes.iter().position(|byte| *byte == 0).unwrap_or(bytes.len()));
    let Ok((_, which, damage)) = <(u8, u8, Damage)>::arbitrary_take_rest(Unstructured::new(rest)) else {
        return;
    };
    let (folder, name) = FILES[usize::from(which) % FILES.len()];
    let (path, faults) = (GOOD[folder].path().join(name), (!faults.is_empty()).then(|| file_of(faults)));
    let good = fs::read(&path).unwrap();
    fs::write(&path, damage.done_to(&good)).unwrap();
    let _ = check::judge_dirs(&[&GOOD[folder]], faults.as_deref());
    fs::write(path, good).unwrap();
});
