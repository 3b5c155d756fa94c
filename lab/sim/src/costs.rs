//! What the simulator charges.

use serde::{Deserialize, Serialize};

use crate::Micros;

const QUIET: &str = include_str!("../costs/quiet.toml");
const BUSY_BOX: &str = include_str!("../costs/busy-box.toml");

/// The sets of prices that are built in, by name. Each file replaces some prices of those before it.
/// `journal/simulator.md`, `journal/true-prices.md` and `journal/calendar-and-checks.md` say how they were made.
const SETS: [(&str, &[&str]); 8] = [
    ("quiet", &[QUIET]),
    ("crowded", &[include_str!("../costs/crowded.toml")]),
    ("fitted", &[include_str!("../costs/fitted.toml")]),
    ("first-round", &[include_str!("../costs/first-round.toml")]),
    ("quiet-now", &[QUIET, include_str!("../costs/quiet-now.toml")]),
    ("busy-box", &[QUIET, BUSY_BOX]),
    ("busy-cluster", &[QUIET, BUSY_BOX, include_str!("../costs/busy-cluster.toml")]),
    ("day-box", &[include_str!("../costs/day-box.toml")]),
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
    /// What a turn costs on top if all that the thread uses has left the caches.
    #[serde(default)]
    pub cold: f64,
    /// Sending one frame.
    pub send: f64,
    /// What a turn's first frame costs on top if the kernel's sending has left the caches.
    #[serde(default)]
    pub cold_send: f64,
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
    /// The API, the ledger and saving, for one slot.
    #[serde(default)]
    pub upkeep: f64,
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
    /// On shared machines only: what the machine spends on each datagram, ahead of all the nodes' threads.
    #[serde(default)]
    pub packet: f64,
    /// On shared machines only: the most by which one machine's prices differ from these, as a share.
    #[serde(default)]
    pub spread: f64,
    /// On shared machines only: the mean share of time in which the hypervisor has a machine's cores.
    #[serde(default)]
    pub stolen: f64,
    /// Not CPU: the mean length of a spell in which it has them, or has not.
    #[serde(default)]
    pub stall: f64,
    /// Not CPU, and on shared machines only: the mean time that a datagram takes beyond the scenario's delay.
    #[serde(default)]
    pub transit: f64,
    /// Not CPU: after so long unused, half of something has left the caches. With 0, every turn costs one `wake`.
    #[serde(default)]
    pub cooling: f64,
    /// Not CPU: while frames come densely, the socket is read only this often.
    #[serde(default)]
    pub read_interval: f64,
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
        let (_, files) = SETS.iter().find(|(known, _)| *known == name)?;
        let tested = "the built-in sets are tested";
        let prices = files.iter().flat_map(|file| file.parse::<toml::Table>().expect(tested));
        Some(toml::Table::from_iter(prices).try_into().expect(tested))
    }

    /// The names of the built-in sets.
    pub fn names() -> impl Iterator<Item = &'static str> {
        SETS.iter().map(|(name, _)| *name)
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
        let scaled = scaled.try_into().expect("it has the same keys");
        Costs {
            summing_share: self.summing_share,
            crowding: self.crowding,
            unfairness: self.unfairness,
            spread: self.spread,
            stolen: self.stolen,
            stall: self.stall,
            transit: self.transit,
            cooling: self.cooling,
            read_interval: self.read_interval,
            sync: self.sync,
            boot: self.boot,
            ..scaled
        }
    }

    /// As a TOML file, each to three figures.
    pub fn to_file(&self) -> String {
        let table = toml::Table::try_from(self).expect("prices are plain numbers");
        let rounded =
            |price: &toml::Value| format!("{:.2e}", price.as_float().unwrap_or(0.0)).parse().unwrap_or(0.0);
        table.iter().map(|(name, price)| format!("{name} = {}\n", rounded(price))).collect()
    }

    /// What it costs to begin a turn after so long asleep. A thread that never slept is not woken.
    pub(crate) fn wakeup_after(&self, asleep: Micros) -> f64 {
        if asleep == 0 && self.cooling > 0.0 { 0.0 } else { self.wake + self.cold * self.coldness(asleep) }
    }

    /// The share of something that has left the caches after so long unused.
    pub(crate) fn coldness(&self, unused: Micros) -> f64 {
        if self.cooling > 0.0 { unused as f64 / (unused as f64 + self.cooling) } else { 0.0 }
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
    fn a_wakeup_costs_more_after_a_longer_sleep_and_nothing_after_none() {
        let [quiet, busy] = ["quiet", "busy-box"].map(|name| Costs::named(name).unwrap());
        let half_cold = busy.wake + busy.cold / 2.0;
        assert_eq!([0, busy.cooling as Micros].map(|asleep| busy.wakeup_after(asleep)), [0.0, half_cold]);
        assert_eq!([0, 1500].map(|asleep| quiet.wakeup_after(asleep)), [quiet.wake; 2]);
        assert_eq!(busy.times(2.0).wakeup_after(700), 2.0 * busy.wakeup_after(700));
    }

    #[test]
    fn a_file_replaces_some_prices_and_may_name_no_others() {
        let sets = SETS.map(|(name, _)| Costs::named(name).unwrap());
        assert_eq!(sets[1].with("send = 80").unwrap(), Costs { send: 80.0, ..sets[1].clone() });
        assert!(sets[0].with("sned = 80").unwrap_err().to_string().contains("`send`"));
    }
}
