//! The node: links, the checker pool, the HTTP API and metrics.

pub mod verify;
