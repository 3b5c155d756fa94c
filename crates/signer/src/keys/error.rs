//! What is wrong with a file of keys.

use std::fmt;
use std::path::{Path, PathBuf};

/// A file that should have given a key, and what is wrong with it.
#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", path.display())]
pub struct KeyError {
    path: PathBuf,
    problem: String,
}

pub(crate) fn blame<E: fmt::Display>(path: &Path) -> impl Fn(E) -> KeyError {
    move |problem| KeyError { path: path.into(), problem: problem.to_string() }
}
