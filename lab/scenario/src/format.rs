//! The keys of a scenario file, and their defaults.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Attack, Fault, NodeSet};

/// One run, as its file describes it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// Names the run in its report.
    pub name: String,
    /// Decides every draw.
    #[serde(default = "number::<1>")]
    pub seed: u64,
    /// How many slots are scored.
    #[serde(default = "number::<10>")]
    pub slots: u64,
    /// Slots run first, and scored only for counting, forwarding and signing.
    #[serde(default = "number::<3>")]
    pub warmup_slots: u64,
    /// The chain's constants.
    pub chain: Chain,
    /// Who runs the validators.
    pub operators: Operators,
    /// When and how they vote.
    #[serde(default)]
    pub votes: Votes,
    /// Where the keys are.
    #[serde(default)]
    pub signers: Signers,
    /// Other ways to vote, for some slots. A later phase wins over an earlier one.
    #[serde(default, rename = "phase", skip_serializing_if = "Vec::is_empty")]
    pub phases: Vec<Phase>,
    /// Delay, loss and bandwidth.
    #[serde(default)]
    pub network: Network,
    /// Named node sets, each drawn once.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub sets: BTreeMap<String, NodeSet>,
    /// What breaks.
    #[serde(default, rename = "fault", skip_serializing_if = "Vec::is_empty")]
    pub faults: Vec<Fault>,
    /// Who attacks.
    #[serde(default, rename = "attack", skip_serializing_if = "Vec::is_empty")]
    pub attacks: Vec<Attack>,
    /// Settings of the grid and the signer that differ from their defaults.
    #[serde(default, skip_serializing_if = "toml::Table::is_empty")]
    pub protocol: toml::Table,
    /// Upper limits on figures of the report, by dotted path.
    #[serde(default, deserialize_with = "dotted", skip_serializing_if = "BTreeMap::is_empty")]
    pub expect: BTreeMap<String, f64>,
}

fn number<const N: u64>() -> u64 {
    N
}

/// Reads `"a.b" = 1` and `a.b = 1` alike, though TOML takes the second for a nested table.
fn dotted<'de, D: serde::Deserializer<'de>>(input: D) -> Result<BTreeMap<String, f64>, D::Error> {
    let mut limits = BTreeMap::new();
    let mut left: Vec<_> = toml::Table::deserialize(input)?.into_iter().collect();
    while let Some((path, value)) = left.pop() {
        match value {
            toml::Value::Table(table) => {
                left.extend(table.into_iter().map(|(k, v)| (format!("{path}.{k}"), v)))
            }
            value => {
                let not_a_number = |_| serde::de::Error::custom(format!("`{path}` must be a number"));
                let limit = value.try_into().map_err(not_a_number)?;
                limits.insert(path, limit);
            }
        }
    }
    Ok(limits)
}

/// The `[chain]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Chain {
    /// Validators in the registry.
    pub validators: u32,
    /// Committees in each slot.
    pub committees: u32,
    /// The length of a slot.
    pub slot_ms: u64,
    /// Every validator votes once an epoch.
    pub slots_per_epoch: u64,
    /// What decides a validator's home row.
    pub homes: Homes,
    /// `[share of validators, stake of each]`, in order of validator index. If it is empty, each has 1.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub stake: Vec<(f64, u64)>,
    /// Whether votes are for 32 bytes of the chain's own, and not in Ethereum's form.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub own_values: bool,
}

impl Default for Chain {
    fn default() -> Self {
        Self {
            validators: 40_000,
            committees: 64,
            slot_ms: 4000,
            slots_per_epoch: 1,
            homes: Homes::Operator,
            stake: Vec::new(),
            own_values: false,
        }
    }
}

/// What decides a validator's home row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Homes {
    /// Its operator's row.
    Operator,
    /// Its index: the chain does not record who runs it.
    Index,
    /// Its index, unless its operator has stated a home.
    Stated,
}

/// The `[operators]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Operators {
    /// One for each operator.
    pub nodes: u32,
    /// Further nodes, which have no validators and only read aggregates.
    #[serde(default)]
    pub builders: u32,
    /// The share of the operators, smallest first, that are on no roster. If there are any, nobody names a builder either.
    #[serde(default)]
    pub unlisted: f64,
    /// The share, smallest first, that are behind a NAT which picks ports at random.
    #[serde(default)]
    pub unreachable: f64,
    /// The share, drawn at random, that have stated a home if `homes = "stated"`. All have, unless it is set.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stating: Option<f64>,
    /// How validators are shared out.
    #[serde(default)]
    pub sizes: Sizes,
    /// CPU of each node, in the simulator.
    #[serde(default = "half")]
    pub cores: f64,
    /// CPU on top of that.
    #[serde(default)]
    pub cores_per_1000_validators: f64,
}

fn half() -> f64 {
    0.5
}

/// How validators are shared among operators.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "toml::Value", into = "toml::Value")]
pub enum Sizes {
    /// Equally.
    #[default]
    Uniform,
    /// The n-th largest gets a share of `1 / n^exponent`.
    Zipf {
        /// How steeply sizes fall.
        exponent: f64,
        /// The most that one operator gets.
        max: Option<u32>,
    },
    /// By tiers of `[share of nodes, share of validators]`, and equally within a tier.
    Tiers(Vec<[f64; 2]>),
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SizesTable {
    zipf: Option<f64>,
    max: Option<u32>,
    tiers: Option<Vec<[f64; 2]>>,
}

impl TryFrom<toml::Value> for Sizes {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        const FORMS: &str =
            r#"write "uniform", { zipf = 1.0, max = 5000 } or { tiers = [[0.1, 0.5], [0.9, 0.5]] }"#;
        if value.as_str() == Some("uniform") {
            return Ok(Self::Uniform);
        }
        match value.try_into().map_err(|error| format!("{}; {FORMS}", error.message()))? {
            SizesTable { zipf: Some(exponent), max, tiers: None } => Ok(Self::Zipf { exponent, max }),
            SizesTable { zipf: None, max: None, tiers: Some(tiers) } => Ok(Self::Tiers(tiers)),
            _ => Err(FORMS.into()),
        }
    }
}

impl From<Sizes> for toml::Value {
    fn from(sizes: Sizes) -> Self {
        let table = match sizes {
            Sizes::Uniform => return "uniform".into(),
            Sizes::Zipf { exponent, max } => SizesTable { zipf: Some(exponent), max, tiers: None },
            Sizes::Tiers(tiers) => SizesTable { zipf: None, max: None, tiers: Some(tiers) },
        };
        Self::try_from(table).expect("numbers and lists of them are TOML")
    }
}

/// The `[votes]` table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Votes {
    /// When signers are asked to vote. By default, from a twentieth to three tenths of the slot.
    pub release_ms: Option<[f64; 2]>,
    /// Operators that are asked at another time.
    pub late: Option<Late>,
    /// The share of validators that do not vote, drawn each slot.
    pub absent: f64,
    /// The share of operators that do not vote, drawn each slot.
    pub offline: f64,
    /// Shares of operators that vote for each value. By default there is one value.
    pub heads: Option<Vec<f64>>,
    /// The share of operators that send singles and no seals.
    pub unsealed: f64,
    /// That share is of the operators with at most this many validators.
    pub unsealed_max: Option<u32>,
    /// The share of operators that submit the same messages to a second node.
    pub doubled: f64,
    /// Whether that second node is a builder, and not on the roster.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub doubled_to_builders: bool,
    /// The share of operators whose keys are in two signers.
    pub split_keys: f64,
}

impl Votes {
    /// When signers that are not late are asked, in slots of this length.
    pub fn usual_release_ms(&self, slot_ms: u64) -> [f64; 2] {
        self.release_ms.unwrap_or([slot_ms as f64 / 20.0, slot_ms as f64 * 0.3])
    }
}

/// The `[signers]` table. Only real processes honour it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Signers {
    /// Operators whose signer runs apart from their node, and votes through its API.
    pub apart: Option<NodeSet>,
    /// Operators that keep moving two of their keys between two more signers.
    pub moving_keys: Option<NodeSet>,
}

/// Operators that are asked to vote at another time than the rest.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Late {
    /// Their share, drawn each slot.
    pub share: f64,
    /// When they are asked. By default, when the others are.
    pub release_ms: Option<[f64; 2]>,
}

/// A `[[phase]]`: other [`Votes`] values for the slots that begin within it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Phase {
    /// When it begins, in slots from the first scored one.
    pub at: f64,
    /// How many slots it lasts.
    #[serde(rename = "for")]
    pub length: f64,
    /// How often it repeats, in slots.
    pub every: Option<f64>,
    /// Replaces [`Votes::release_ms`].
    pub release_ms: Option<[f64; 2]>,
    /// Replaces [`Votes::late`].
    pub late: Option<Late>,
    /// Replaces [`Votes::absent`].
    pub absent: Option<f64>,
    /// Replaces [`Votes::offline`].
    pub offline: Option<f64>,
    /// Replaces [`Votes::heads`].
    pub heads: Option<Vec<f64>>,
}

/// The `[network]` table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Network {
    /// Each region's share of the nodes. By default there is one region.
    pub regions: BTreeMap<String, f64>,
    /// Round trips by pair of regions, written `a-b` in either order.
    pub rtt_ms: BTreeMap<String, f64>,
    /// A random extra of up to this much on a round trip.
    pub jitter_ms: f64,
    /// The share of packets that are lost.
    pub loss: f64,
    /// Bandwidth each way.
    pub node_mbit_s: Option<f64>,
    /// Bandwidth out of a node.
    pub up_mbit_s: Option<f64>,
    /// Bandwidth into a node.
    pub down_mbit_s: Option<f64>,
}

impl Network {
    /// The limit on what a node sends, if there is one.
    pub fn up_limit_mbit_s(&self) -> Option<f64> {
        self.up_mbit_s.or(self.node_mbit_s).filter(|limit| *limit > 0.0)
    }

    /// The limit on what a node receives, if there is one.
    pub fn down_limit_mbit_s(&self) -> Option<f64> {
        self.down_mbit_s.or(self.node_mbit_s).filter(|limit| *limit > 0.0)
    }
}
