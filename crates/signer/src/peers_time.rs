//! What other machines say of the time. It can hold a signer back, and never lets it sign more: see `horizon.rs`.

use std::time::Duration;

use chain::Monotonic;

/// What a node has learnt by asking its roster peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeersTime<T = Duration> {
    /// It is waiting for their first answers.
    Asking,
    /// It is the whole roster.
    Alone,
    /// No peer has answered since its machine booted, and its operator has not confirmed the time.
    Silent,
    /// Most of those that answered have come to this time, since the Unix epoch.
    Told(T),
}

impl<T> PeersTime<T> {
    /// Whether a signer must wait for more. Development keys are public, so only keystores wait for silent peers.
    pub fn holds_up(&self, has_keystores: bool) -> bool {
        match self {
            Self::Asking => true,
            Self::Silent => has_keystores,
            Self::Alone | Self::Told(_) => false,
        }
    }

    /// The time, if there is one.
    pub fn told(self) -> Option<T> {
        if let Self::Told(time) = self { Some(time) } else { None }
    }

    /// The same, with the time in another form.
    pub fn map<U>(self, convert: impl FnOnce(T) -> U) -> PeersTime<U> {
        match self {
            Self::Asking => PeersTime::Asking,
            Self::Alone => PeersTime::Alone,
            Self::Silent => PeersTime::Silent,
            Self::Told(time) => PeersTime::Told(convert(time)),
        }
    }
}

/// Another machine's clock had come to `time` by the monotonic time `by`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reached {
    /// Since the Unix epoch.
    pub time: Duration,
    /// By the signer's monotonic clock.
    pub by: Monotonic,
}
