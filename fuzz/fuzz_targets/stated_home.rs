//! Stated homes. Each part is a statement's SSZ. One that can be read prints as it was, and none is taken unsigned.
#![no_main]

use std::sync::{Arc, LazyLock};

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use chain::stated::{Statement, in_force, sift};
use chain::{KeyTable, Registry, Validators};
use sealcast_fuzz::parts;
use types::{Hash256, Spec};

static REGISTRY: LazyLock<Registry> =
    LazyLock::new(|| Registry::new(Arc::new(KeyTable::interop(8).unwrap()), Validators::new([None; 8])));

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let line = |ssz| format!("{}{}", Statement::PREFIX, BASE64_URL_SAFE_NO_PAD.encode(ssz));
    let (lines, mut read) = (Vec::from_iter(parts(bytes).into_iter().map(line)), Vec::new());
    for line in &lines {
        read.extend(line.parse::<Statement>().inspect(|it| assert_eq!(it.to_string(), *line)));
    }
    let mut placed = Vec::from_iter(in_force(&Vec::from_iter(&read)).into_iter().flat_map(|it| it.1));
    placed.sort_unstable();
    assert!(placed.is_sorted_by(|one, next| one < next), "a validator has two homes");
    // The seeds are signed for another network.
    let spec = Spec { genesis_validators_root: Hash256::repeat_byte(7), ..Spec::larchmont() };
    assert_eq!(sift(&lines, &[], &REGISTRY, &spec).1.len(), lines.len());
});
