//! The ways in which a scenario names nodes.

use protocol::CommitteeIndex;
use serde::{Deserialize, Serialize};

/// A way to choose nodes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Keys", into = "Keys")]
pub enum NodeSet {
    /// This share of the operator nodes, drawn at random.
    Share(f64),
    /// All nodes in a region, builders too.
    Region(String),
    /// The operators with the most validators.
    Largest(u32),
    /// These nodes. Builders are numbered after the operators.
    Ids(Vec<u32>),
    /// The builders, if true.
    Builders(bool),
    /// A set named under `[sets]`.
    Set(String),
    /// The nodes that a committee needs most: its mergers, and then whoever would stand in.
    Committee {
        /// The committee.
        index: CommitteeIndex,
        /// How many nodes.
        first: u32,
    },
}

impl Default for NodeSet {
    fn default() -> Self {
        Self::Share(0.0)
    }
}

/// A [`NodeSet`] as a file has it.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Keys {
    share: Option<f64>,
    region: Option<String>,
    largest: Option<u32>,
    ids: Option<Vec<u32>>,
    builders: Option<bool>,
    set: Option<String>,
    committee: Option<CommitteeIndex>,
    first: Option<u32>,
}

impl TryFrom<Keys> for NodeSet {
    type Error = &'static str;

    fn try_from(keys: Keys) -> Result<Self, Self::Error> {
        const FORMS: &str = "write one of `share`, `region`, `largest`, `ids`, `builders` and `set`, \
            or `committee` together with `first`";
        if keys.committee.is_some() != keys.first.is_some() {
            return Err(FORMS);
        }
        let given = [
            keys.share.map(Self::Share),
            keys.region.map(Self::Region),
            keys.largest.map(Self::Largest),
            keys.ids.map(Self::Ids),
            keys.builders.map(Self::Builders),
            keys.set.map(Self::Set),
            keys.committee.zip(keys.first).map(|(index, first)| Self::Committee { index, first }),
        ];
        let mut given = given.into_iter().flatten();
        given.next().filter(|_| given.next().is_none()).ok_or(FORMS)
    }
}

impl From<NodeSet> for Keys {
    fn from(set: NodeSet) -> Self {
        let mut keys = Keys::default();
        match set {
            NodeSet::Share(share) => keys.share = Some(share),
            NodeSet::Region(name) => keys.region = Some(name),
            NodeSet::Largest(count) => keys.largest = Some(count),
            NodeSet::Ids(ids) => keys.ids = Some(ids),
            NodeSet::Builders(wanted) => keys.builders = Some(wanted),
            NodeSet::Set(name) => keys.set = Some(name),
            NodeSet::Committee { index, first } => (keys.committee, keys.first) = (Some(index), Some(first)),
        }
        keys
    }
}
