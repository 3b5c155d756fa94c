//! The product makes folders in one place, which syncs them. No test can cut the power, so this reads the source.

use std::path::{Path, PathBuf};

use crate::repository;

fn files_that_make_folders(path: &Path) -> Vec<PathBuf> {
    if path.file_stem().is_some_and(|name| name == "tests") {
        return Vec::new();
    }
    if let Ok(entries) = path.read_dir() {
        return entries.flat_map(|entry| files_that_make_folders(&entry.unwrap().path())).collect();
    }
    let text = std::fs::read_to_string(path).unwrap_or_default();
    let product = text.split("#[cfg(test)]\nmod tests {").next().unwrap();
    let makes = ["create_dir", "DirBuilder"].iter().any(|call| product.contains(call));
    Vec::from_iter(makes.then(|| path.to_owned()))
}

#[test]
fn every_folder_is_made_by_the_function_that_syncs_it() {
    let crates = repository().join("crates");
    let sources = crates.read_dir().unwrap().map(|entry| entry.unwrap().path().join("src"));
    let found = Vec::from_iter(sources.flat_map(|source| files_that_make_folders(&source)));
    assert_eq!(found, [crates.join("chain/src/disk.rs")], "use `chain::disk::make_folder`");
}
