//! What the simulator charges.

use serde::{Deserialize, Serialize};

/// The sets of prices that are built in, by name. `journal/simulator.md` says how each was made.
const SETS: [(&str, &str); 4] = [
    ("quiet", include_str!("../costs/quiet.toml")),
    ("crowded", include_str!("../costs/crowded.toml")),
    ("fitted", include_str!("../costs/fitted.toml")),
    ("first-round", include_str!("../costs/first-round.toml")),
];

/// Microseconds of one core for each piece of work, and what else the real node is known to take.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Costs {
    /// A joint check's fixed part: one Miller loop, and the final exponentiation.
    pub check: f64,
    /// Hashing one of several messages to the curve.
    pub hash: f64,
    /// Hashing one message alone.
    pub hash_alone: f64,
    /// One more Miller loop, for each distinct message in a joint check.
    pub pairing: f64,
    /// Decoding one signature.
    pub decode: f64,
    /// Testing one signature's subgroup, and weighting it and its key for a joint check.
    pub weight: f64,
    /// What each of a joint check's first [`Costs::FEW`] signatures costs on top: only many share their work.
    #[serde(default)]
    pub weight_few: f64,
    /// Adding one public key to a sum.
    pub key: f64,
    /// One signature on a message that is hashed already.
    pub sign: f64,
    /// Making a table of a message's multiples.
    pub table: f64,
    /// One signature by that table.
    pub sign_by_table: f64,
    /// Planning for one key, and adding it to a batch's secret.
    pub sign_key: f64,
    /// Writing one step of the signing record.
    pub record: f64,
    /// Shuffling, seating and summing the keys of one committee member.
    pub prepare: f64,
    /// The share of that which sums keys. The core has the slot before that is done.
    #[serde(default)]
    pub summing_share: f64,
    /// Waking the network's thread.
    pub wake: f64,
    /// Sending one frame.
    pub send: f64,
    /// Receiving one frame.
    pub receive: f64,
    /// Encrypting or decrypting one byte.
    pub byte: f64,
    /// The core's own work: for one turn.
    pub turn: f64,
    /// For one input.
    pub input: f64,
    /// For one claim that it has checked.
    pub accept: f64,
    /// For one output.
    pub output: f64,
    /// For one operation on seat sets.
    pub set: f64,
    /// For one bitset that is made or changed.
    pub bitset: f64,
    /// For one word of a bitset that is passed over.
    pub word: f64,
    /// Adding two signatures.
    pub add: f64,
    /// Compressing one.
    pub compress: f64,
    /// On shared machines only: the share by which arithmetic takes longer when every core is busy.
    #[serde(default)]
    pub crowding: f64,
    /// On shared machines only: the laboratory's recording, for each signature that a node checks.
    #[serde(default)]
    pub recording: f64,
    /// On shared machines only: what the machine spends outside the node, for each frame that the node sends.
    #[serde(default)]
    pub outside: f64,
    /// On shared machines only: by how much a thread's share of the cores may differ from an equal one.
    #[serde(default)]
    pub unfairness: f64,
    /// Not CPU: the wait for one disk sync.
    pub sync: f64,
    /// Not CPU: from a process's start until its core runs.
    pub boot: f64,
}

impl Costs {
    /// Up to here, a joint check's time grows faster with each signature than it does beyond.
    pub const FEW: usize = 24;

    /// The built-in set of this name.
    pub fn named(name: &str) -> Option<Self> {
        let (_, text) = SETS.iter().find(|(known, _)| *known == name)?;
        Some(toml::from_str(text).expect("the built-in sets are tested"))
    }

    /// These prices, but for those that a TOML file sets.
    pub fn with(&self, file: &str) -> Result<Self, toml::de::Error> {
        let mut table = toml::Table::try_from(self).expect("prices are plain numbers");
        table.extend(file.parse::<toml::Table>()?);
        table.try_into()
    }

    /// With all work on the CPU this many times as dear. Shares and waits stay as they are.
    pub fn times(&self, factor: f64) -> Self {
        let table = toml::Table::try_from(self).expect("prices are plain numbers");
        let scale =
            |(name, price): (String, toml::Value)| (name, (price.as_float().unwrap_or(0.0) * factor).into());
        let scaled = toml::Table::from_iter(table.into_iter().map(scale));
        let Costs { summing_share, crowding, unfairness, sync, boot, .. } = *self;
        let scaled = scaled.try_into().expect("it has the same keys");
        Costs { summing_share, crowding, unfairness, sync, boot, ..scaled }
    }

    /// As a TOML file, each to three figures.
    pub fn to_file(&self) -> String {
        let table = toml::Table::try_from(self).expect("prices are plain numbers");
        let rounded =
            |price: &toml::Value| format!("{:.2e}", price.as_float().unwrap_or(0.0)).parse().unwrap_or(0.0);
        table.iter().map(|(name, price)| format!("{name} = {}\n", rounded(price))).collect()
    }

    /// The prices of a [`CoreWork`](crate::CoreWork)'s steps.
    pub fn of_the_core(&self) -> [f64; 7] {
        [self.turn, self.input, self.accept, self.output, self.set, self.bitset, self.word]
    }
}

impl Default for Costs {
    fn default() -> Self {
        Costs::named("quiet").expect("it is built in")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_factor_raises_the_price_of_work_and_not_waits_or_shares() {
        let [quiet, crowded, fitted] = ["quiet", "crowded", "fitted"].map(|name| Costs::named(name).unwrap());
        let raised = crowded.times(1.25);
        assert_eq!((raised.check, raised.outside, raised.sync), (fitted.check, fitted.outside, fitted.sync));
        assert_eq!((quiet.times(3.0).summing_share, quiet.times(1.0)), (quiet.summing_share, quiet.clone()));
    }

    #[test]
    fn a_file_replaces_some_prices_and_may_name_no_others() {
        let sets = SETS.map(|(name, _)| Costs::named(name).unwrap());
        assert_eq!(sets[1].with("send = 80").unwrap(), Costs { send: 80.0, ..sets[1].clone() });
        assert!(sets[0].with("sned = 80").unwrap_err().to_string().contains("`send`"));
    }
}
