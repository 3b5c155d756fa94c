//! Why the feed refused an update.

/// Why an update is not acknowledged.
#[derive(Debug, thiserror::Error)]
pub enum FeedError {
    /// No node would take it.
    #[error("{0}")]
    Invalid(String),
    /// It does not fit what this node has been told.
    #[error("{0}")]
    Conflict(String),
    /// A change is acknowledged only once it is on the disk. It has taken effect all the same.
    #[error("cannot save the change: {0}; send it again")]
    Disk(#[from] std::io::Error),
    /// Nothing is taken while epochs are being dropped.
    #[error("this node is still dropping epochs; send it again")]
    Busy,
}

pub(super) fn invalid(field: &str, problem: impl std::fmt::Display) -> FeedError {
    FeedError::Invalid(format!("{field}: {problem}"))
}
