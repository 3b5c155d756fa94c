//! The rules of ARCHITECTURE.md about what may depend on what.
#![cfg(test)]

mod crates;
mod files;
mod folders;
mod modules;

use std::path::{Path, PathBuf};

fn repository() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap().to_owned()
}
