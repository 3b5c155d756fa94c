//! What other machines say of the time. It can hold a signer back, and never lets it sign more: see `horizon.rs`.

use std::ops::Range;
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
    /// What those that answered say, or else what the node was told earlier in this boot.
    Told(T),
}

impl<T> PeersTime<T> {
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

impl<T> PeersTime<PeersClocks<T>> {
    /// Whether a signer must wait for more. Development keys are public, so only keystores wait for silent peers.
    pub fn holds_up(&self, has_keystores: bool) -> bool {
        match self {
            Self::Asking => true,
            Self::Silent | Self::Told(PeersClocks { backing: Backing::Few, .. }) => has_keystores,
            Self::Alone | Self::Told(_) => false,
        }
    }
}

/// How many machines stand behind a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display, strum::EnumString)]
#[strum(serialize_all = "snake_case")]
pub enum Backing {
    /// Under half of the peers that were asked, and none whose clock is confirmed. They may have been restored together with this machine.
    Few,
    /// Enough to go by, but only one peer, slow answers, or a word from earlier in this boot.
    Weak,
    /// At least half of those with an inbound port, and at least two, have answered promptly.
    Firm,
}

/// The two ends of what the peers' clocks show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeersClocks<T = Duration> {
    /// Over half of the answers show no later time than this. Nothing is signed far ahead of it.
    /// [`Duration::MAX`] if the node does not say.
    pub earliest: T,
    /// Over half of them may have come this far, however long they were under way. An earlier life may have too.
    pub latest: T,
    /// Who says so.
    pub backing: Backing,
    /// At least half of the answers are no older than this. None for a word from earlier in this boot.
    pub age: Option<Duration>,
}

impl<T> PeersClocks<T> {
    /// The same, with the times in another form.
    pub fn map<U>(self, convert: impl Fn(T) -> U) -> PeersClocks<U> {
        let Self { earliest, latest, backing, age } = self;
        PeersClocks { earliest: convert(earliest), latest: convert(latest), backing, age }
    }
}

impl PeersClocks {
    /// What it means to a signer that was told so within the monotonic times `given`. Each end is dated on its safe side.
    pub fn word(self, given: Range<Monotonic>, has_keystores: bool) -> PeersWord {
        let binds = self.backing >= if has_keystores { Backing::Weak } else { Backing::Firm }
            && self.earliest != Duration::MAX;
        PeersWord {
            earliest: binds.then_some(Reached { time: self.earliest, by: given.end }),
            latest: Reached { time: self.latest, by: given.start },
        }
    }
}

/// One node's [`PeersClocks`], as its signer keeps them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeersWord {
    /// None if too few say so to hold this signer back.
    pub earliest: Option<Reached>,
    /// It always counts.
    pub latest: Reached,
}

/// Another machine's clock had come to `time` by the monotonic time `by`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reached {
    /// Since the Unix epoch.
    pub time: Duration,
    /// By the signer's monotonic clock.
    pub by: Monotonic,
}

impl Reached {
    /// What that clock shows at another moment.
    pub fn at(self, moment: Monotonic) -> Duration {
        moment.unix_time(self.time, self.by)
    }
}

impl From<Reached> for PeersWord {
    /// Of peers that agree, and took no time to say so.
    fn from(reached: Reached) -> Self {
        PeersWord { earliest: Some(reached), latest: reached }
    }
}
