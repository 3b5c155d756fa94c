//! What two nodes must agree on, by name, so that a difference can be told to both operators.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use sha2::{Digest, Sha256};

use crate::MAX_SPLIT_PAYLOAD;
use crate::packet::Fingerprint;

/// Names and values come from peers too, and end up in logs.
const MAX_TEXT: usize = 128;

/// A network's constants. Every packet carries their fingerprint, and a payload under another is dropped.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Constants(BTreeMap<String, String>);

/// Why these cannot be a network's constants.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadConstants {
    /// One of them cannot be written down.
    #[error(
        "constant {0:?}: give each name once and without `=`, and at most {MAX_TEXT} printable ASCII characters for a name or a value"
    )]
    Text(String),
    /// They cannot be sent.
    #[error("the constants come to {0} bytes, and must come to between 1 and {MAX_SPLIT_PAYLOAD}")]
    Size(usize),
}

/// One constant on which a peer disagrees.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Difference {
    /// Its name.
    pub name: String,
    /// Our value, if we have one.
    pub ours: Option<String>,
    /// The peer's, if it has one.
    pub theirs: Option<String>,
}

impl fmt::Display for Difference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [ours, theirs] = [&self.ours, &self.theirs].map(|value| value.as_deref().unwrap_or("not set"));
        write!(formatter, "{} is {ours} here and {theirs} there", self.name)
    }
}

impl Constants {
    /// From names and values, in any order. Give a digest in place of a long value.
    pub fn new(
        pairs: impl IntoIterator<Item = (impl Into<String>, impl Into<String>)>,
    ) -> Result<Self, BadConstants> {
        let plain =
            |text: &str| text.len() <= MAX_TEXT && text.bytes().all(|byte| matches!(byte, b' '..=b'~'));
        let mut constants = Self(BTreeMap::new());
        for (name, value) in pairs {
            let (name, value): (String, String) = (name.into(), value.into());
            if !plain(&name) || !plain(&value) || name.contains('=') || constants.0.contains_key(&name) {
                return Err(BadConstants::Text(name));
            }
            constants.0.insert(name, value);
        }
        match constants.encode().len() {
            1..=MAX_SPLIT_PAYLOAD => Ok(constants),
            bytes => Err(BadConstants::Size(bytes)),
        }
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        self.0.iter().flat_map(|(name, value)| [name, "=", value, "\n"]).collect::<String>().into_bytes()
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let lines = str::from_utf8(bytes).ok()?.split_terminator('\n');
        Self::new(lines.map(|line| line.split_once('=')).collect::<Option<Vec<_>>>()?).ok()
    }

    pub(crate) fn fingerprint(&self) -> Fingerprint {
        let digest = Sha256::digest(self.encode());
        [digest[0], digest[1], digest[2]]
    }

    pub(crate) fn differences<'a>(&'a self, theirs: &'a Self) -> impl Iterator<Item = Difference> {
        let names: BTreeSet<&String> = self.0.keys().chain(theirs.0.keys()).collect();
        names.into_iter().filter_map(|name| {
            let (ours, theirs) = (self.0.get(name), theirs.0.get(name));
            (ours != theirs).then(|| Difference {
                name: name.clone(),
                ours: ours.cloned(),
                theirs: theirs.cloned(),
            })
        })
    }
}

/// The constants before and after their latest change. A packet's stamp says which hold for it, so a change takes
/// effect at one moment for both ends, whatever the delay and however their clocks differ.
pub(crate) struct InForce {
    earlier: (Constants, Fingerprint),
    from_micros: u64,
    later: (Constants, Fingerprint),
}

impl InForce {
    pub(crate) fn new(constants: Constants) -> Self {
        let fingerprint = constants.fingerprint();
        Self { earlier: (constants.clone(), fingerprint), from_micros: 0, later: (constants, fingerprint) }
    }

    pub(crate) fn change(&mut self, from_micros: u64, constants: Constants) {
        if constants != self.later.0 || from_micros < self.from_micros {
            self.earlier = self.at(from_micros.saturating_sub(1)).clone();
            let fingerprint = constants.fingerprint();
            (self.from_micros, self.later) = (from_micros, (constants, fingerprint));
        }
    }

    pub(crate) fn constants(&self, stamp: u64) -> &Constants {
        &self.at(stamp).0
    }

    pub(crate) fn fingerprint(&self, stamp: u64) -> Fingerprint {
        self.at(stamp).1
    }

    fn at(&self, stamp: u64) -> &(Constants, Fingerprint) {
        if stamp < self.from_micros { &self.earlier } else { &self.later }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changed_missing_and_extra_constants_are_named() {
        let ours = Constants::new([("rows", "39"), ("slot_ms", "4000"), ("name", "a=b")]).unwrap();
        let theirs = Constants::decode(b"mergers=2\nname=a=b\nslot_ms=2000\n").unwrap();
        let told: Vec<String> = ours.differences(&theirs).map(|difference| difference.to_string()).collect();
        let expected = [
            "mergers is not set here and 2 there",
            "rows is 39 here and not set there",
            "slot_ms is 4000 here and 2000 there",
        ];
        assert_eq!(told, expected);
    }

    #[test]
    fn a_peer_cannot_write_what_it_likes_in_our_log() {
        let long = format!("a={}\n", "x".repeat(MAX_TEXT + 1));
        for bytes in
            [&b"a=\x1b[2J\n"[..], b"a=1\r\n", b"a\n", b"a=1\na=2\n", b"\xff=1\n", b"", long.as_bytes()]
        {
            assert_eq!(Constants::decode(bytes), None);
        }
    }
}
