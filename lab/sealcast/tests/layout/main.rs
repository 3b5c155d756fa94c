//! The rules of ARCHITECTURE.md about what may depend on what.
#![cfg(test)]

mod crates;
mod files;
mod folders;
mod modules;
mod parts;

use std::path::PathBuf;

fn repository() -> PathBuf {
    env!("CARGO_MANIFEST_DIR").into()
}
