//! The grid: subtree-aligned merging.

mod settings;

pub use settings::Settings;
