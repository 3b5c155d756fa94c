//! What a scenario must satisfy beyond its types, so that drawing its plan cannot fail.

use std::ops::RangeInclusive;

use super::{Fault, FaultKind, Homes, Late, NodeSet, Scenario, Settings, Signers, Sizes};

const MAX_COMMITTEE: u64 = 1 << 15;
const MAX_MS: f64 = 3_600_000.0;
const MAX_SLOTS: f64 = 1_000_000.0;

/// A key, as a dotted path, and what is wrong with its value.
pub(super) struct Flaw {
    pub(super) key: String,
    pub(super) problem: String,
}

type Verdict = Result<(), Flaw>;

fn require(holds: bool, key: &str, problem: impl Into<String>) -> Verdict {
    if holds { Ok(()) } else { Err(Flaw { key: key.into(), problem: problem.into() }) }
}

fn within(key: &str, value: f64, range: RangeInclusive<f64>) -> Verdict {
    require(
        range.contains(&value),
        key,
        format!("is {value}; it must be from {} to {}", range.start(), range.end()),
    )
}

fn share(key: &str, value: f64) -> Verdict {
    within(key, value, 0.0..=1.0)
}

/// Shares that divide a whole. Three times 0.33 is taken for what it means.
fn whole(key: &str, shares: impl Iterator<Item = f64> + Clone) -> Verdict {
    shares.clone().try_for_each(|value| share(key, value))?;
    let sum: f64 = shares.sum();
    require(
        (sum - 1.0).abs() <= 0.051,
        key,
        format!("has shares that add up to {sum:.3}; they must add up to 1"),
    )
}

fn listed<'a>(names: impl Iterator<Item = &'a String>) -> String {
    let names: Vec<_> = names.map(|name| format!("`{name}`")).collect();
    if names.is_empty() { "none".into() } else { names.join(", ") }
}

pub(super) fn validate(scenario: &Scenario) -> Verdict {
    require(i64::try_from(scenario.seed).is_ok(), "seed", "must be below 2^63")?;
    within("slots", scenario.slots as f64, 1.0..=MAX_SLOTS)?;
    within("warmup_slots", scenario.warmup_slots as f64, 0.0..=MAX_SLOTS)?;
    chain(scenario)?;
    operators(scenario)?;
    votes(scenario)?;
    network(scenario)?;
    for (name, set) in &scenario.sets {
        node_set(scenario, &format!("sets.{name}"), set, 0)?;
    }
    for (index, it) in scenario.faults.iter().enumerate() {
        let key = format!("fault.{index}");
        timing(scenario, &key, it.at, it.length, it.every)?;
        node_set(scenario, &format!("{key}.nodes"), &it.nodes, 0)?;
        it.others.iter().try_for_each(|others| node_set(scenario, &format!("{key}.others"), others, 0))?;
        fault_options(&key, it)?;
    }
    for (index, it) in scenario.attacks.iter().enumerate() {
        let key = format!("attack.{index}");
        timing(scenario, &key, it.at, it.length, it.every)?;
        node_set(scenario, &format!("{key}.nodes"), &it.nodes, 0)?;
        it.target.iter().try_for_each(|target| node_set(scenario, &format!("{key}.target"), target, 0))?;
        within(&format!("{key}.per_second"), it.per_second, 0.0..=1e7)?;
        let known = it.kind.variants();
        let names: Vec<_> = known.iter().map(|variant| format!("`{variant}`")).collect();
        let problem = format!("is none of `{}`'s, which has {}", it.kind, names.join(", "));
        require(it.variant.is_none_or(|it| known.contains(&it)), &format!("{key}.variant"), problem)?;
    }
    for (key, value) in &scenario.protocol {
        if let Err(error) = Settings::read([(key.clone(), value.clone())].into_iter().collect()) {
            let problem =
                format!("is wrong: {}; the signer has `announce_up_to` and `min_batch`", error.message());
            return require(false, &format!("protocol.{key}"), problem);
        }
    }
    scenario.expect.keys().try_for_each(|path| figure(path))
}

fn chain(Scenario { chain, .. }: &Scenario) -> Verdict {
    within("chain.validators", chain.validators.into(), 1.0..=types::MAX_VALIDATORS.into())?;
    within("chain.committees", chain.committees.into(), 1.0..=4096.0)?;
    within("chain.slot_ms", chain.slot_ms as f64, 30.0..=MAX_MS)?;
    within("chain.slots_per_epoch", chain.slots_per_epoch as f64, 1.0..=4096.0)?;
    if !chain.stake.is_empty() {
        whole("chain.stake", chain.stake.iter().map(|(share, _)| *share))?;
        let has_stake = chain.stake.iter().any(|&(share, units)| share > 0.0 && units > 0);
        require(has_stake, "chain.stake", "gives no validator any stake")?;
    }
    let size = u64::from(chain.validators).div_ceil(u64::from(chain.committees) * chain.slots_per_epoch);
    require(size <= MAX_COMMITTEE, "chain.committees", format!("is too few: each would have {size} members"))
}

fn operators(Scenario { operators, chain, .. }: &Scenario) -> Verdict {
    within("operators.nodes", operators.nodes.into(), 1.0..=100_000.0)?;
    within("operators.builders", operators.builders.into(), 0.0..=100_000.0)?;
    share("operators.unlisted", operators.unlisted)?;
    share("operators.unreachable", operators.unreachable)?;
    if let Some(stating) = operators.stating {
        share("operators.stating", stating)?;
        require(chain.homes == Homes::Stated, "operators.stating", r#"needs chain.homes = "stated""#)?;
    }
    within("operators.cores", operators.cores, 0.001..=1024.0)?;
    within("operators.cores_per_1000_validators", operators.cores_per_1000_validators, 0.0..=1024.0)?;
    match &operators.sizes {
        Sizes::Uniform => Ok(()),
        Sizes::Zipf { exponent, max } => {
            within("operators.sizes.zipf", *exponent, 0.0..=16.0)?;
            let least = chain.validators.div_ceil(operators.nodes);
            let problem = format!("must be at least {least} for these nodes to hold all validators");
            require(max.is_none_or(|max| max >= least), "operators.sizes.max", problem)
        }
        Sizes::Tiers(tiers) => (0..2)
            .try_for_each(|column| whole("operators.sizes.tiers", tiers.iter().map(|tier| tier[column]))),
    }
}

fn votes(scenario: &Scenario) -> Verdict {
    let votes = &scenario.votes;
    slot_votes(
        "votes",
        votes.release_ms,
        &votes.late,
        &votes.heads,
        [Some(votes.absent), Some(votes.offline)],
    )?;
    share("votes.unsealed", votes.unsealed)?;
    share("votes.doubled", votes.doubled)?;
    share("votes.split_keys", votes.split_keys)?;
    let Signers { apart, moving_keys } = &scenario.signers;
    for (key, set) in [("signers.apart", apart), ("signers.moving_keys", moving_keys)] {
        set.iter().try_for_each(|set| node_set(scenario, key, set, 0))?;
    }
    for (index, it) in scenario.phases.iter().enumerate() {
        let key = format!("phase.{index}");
        timing(scenario, &key, it.at, it.length, it.every)?;
        slot_votes(&key, it.release_ms, &it.late, &it.heads, [it.absent, it.offline])?;
    }
    Ok(())
}

fn slot_votes(
    table: &str,
    release_ms: Option<[f64; 2]>,
    late: &Option<Late>,
    heads: &Option<Vec<f64>>,
    [absent, offline]: [Option<f64>; 2],
) -> Verdict {
    let late = late.clone().unwrap_or_default();
    for (name, range) in [("release_ms", release_ms), ("late.release_ms", late.release_ms)] {
        let (key, [from, to]) = (format!("{table}.{name}"), range.unwrap_or_default());
        within(&key, from, 0.0..=MAX_MS)?;
        within(&key, to, from..=MAX_MS)?;
    }
    for (name, value) in [("late.share", Some(late.share)), ("absent", absent), ("offline", offline)] {
        share(&format!("{table}.{name}"), value.unwrap_or_default())?;
    }
    heads.iter().try_for_each(|heads| whole(&format!("{table}.heads"), heads.iter().copied()))
}

fn network(Scenario { network, .. }: &Scenario) -> Verdict {
    let regions = || network.regions.keys();
    if !network.regions.is_empty() {
        whole("network.regions", network.regions.values().copied())?;
    }
    for (pair, ms) in &network.rtt_ms {
        let key = format!("network.rtt_ms.{pair}");
        let known = regions().any(|a| regions().any(|b| *pair == format!("{a}-{b}")));
        require(
            known,
            &key,
            format!("must be two regions joined by `-`; the regions are: {}", listed(regions())),
        )?;
        within(&key, *ms, 0.0..=MAX_MS)?;
    }
    within("network.jitter_ms", network.jitter_ms, 0.0..=MAX_MS)?;
    share("network.loss", network.loss)?;
    [("node", network.node_mbit_s), ("up", network.up_mbit_s), ("down", network.down_mbit_s)]
        .into_iter()
        .try_for_each(|(way, limit)| {
            within(&format!("network.{way}_mbit_s"), limit.unwrap_or_default(), 0.0..=1e6)
        })
}

fn timing(scenario: &Scenario, table: &str, at: f64, length: f64, every: Option<f64>) -> Verdict {
    within(&format!("{table}.at"), at, 0.0 - scenario.warmup_slots as f64..=MAX_SLOTS)?;
    within(&format!("{table}.for"), length, 0.0..=MAX_SLOTS)?;
    every
        .filter(|every| *every != 0.0)
        .map_or(Ok(()), |every| within(&format!("{table}.every"), every, 0.01..=MAX_SLOTS))
}

fn node_set(scenario: &Scenario, key: &str, set: &NodeSet, depth: usize) -> Verdict {
    match set {
        NodeSet::Share(value) => share(key, *value),
        NodeSet::Region(name) => {
            let regions = &scenario.network.regions;
            let problem = format!("names the region `{name}`; the regions are: {}", listed(regions.keys()));
            require(regions.contains_key(name), key, problem)
        }
        NodeSet::Ids(ids) => {
            let count = scenario.operators.nodes + scenario.operators.builders;
            require(ids.iter().all(|id| *id < count), key, format!("must hold only ids below {count}"))
        }
        NodeSet::Set(name) => {
            let problem = format!("names the set `{name}`; the sets are: {}", listed(scenario.sets.keys()));
            require(scenario.sets.contains_key(name), key, problem)?;
            require(depth < scenario.sets.len(), key, "names sets that name each other in a circle")?;
            node_set(scenario, key, &scenario.sets[name], depth + 1)
        }
        NodeSet::Committee { index, .. } => {
            let count = scenario.chain.committees;
            require(u32::from(*index) < count, key, format!("must name a committee below {count}"))
        }
        NodeSet::Largest(_) | NodeSet::Builders(_) => Ok(()),
    }
}

fn fault_options(table: &str, fault: &Fault) -> Verdict {
    use FaultKind::{ClockSkew, OldDisk, Partition, SlowCpu, SlowDisk};
    let least_ms = if fault.kind == ClockSkew { -MAX_MS } else { 0.0 };
    let options: [(_, _, &[FaultKind], _); 5] = [
        ("others", fault.others.as_ref().map(|_| 0.0), &[Partition], 0.0..=0.0),
        ("one_way", fault.one_way.map(f64::from), &[Partition], 0.0..=1.0),
        ("ms", fault.ms, &[ClockSkew, SlowDisk], least_ms..=MAX_MS),
        ("age", fault.age, &[OldDisk], 0.0..=MAX_SLOTS),
        ("factor", fault.factor, &[SlowCpu], 1.0..=1e6),
    ];
    for (name, value, kinds, range) in options {
        let (key, Some(value)) = (format!("{table}.{name}"), value) else { continue };
        require(kinds.contains(&fault.kind), &key, format!("means nothing for `{}`; remove it", fault.kind))?;
        within(&key, value, range)?;
    }
    Ok(())
}

fn figure(path: &str) -> Verdict {
    let groups: [(&str, &[&str], &[&str]); 7] = [
        ("settle_ms", &[""], &["p50", "p99", "max", "builders_max"]),
        ("wait_ms", &[""], &["p50", "p99"]),
        ("quorum_ms", &[""], &["p50", "p99"]),
        ("slot_end_coverage", &[""], &["mean", "min"]),
        ("rss_mb", &[""], &["mean", "max"]),
        (
            "promises",
            &[".counting", ".forwarding", ".delivery", ".lateness", ".signing"],
            &["checked", "broken"],
        ),
        (
            "per_node_slot",
            &[".bytes_sent", ".frames_sent", ".cpu_ms", ".signatures_checked", ".forwards", ".answers"],
            &["mean", "max"],
        ),
    ];
    let mut known = Vec::new();
    for (group, middles, leaves) in groups {
        for middle in middles {
            known.extend(leaves.iter().map(|leaf| format!("{group}{middle}.{leaf}")));
        }
    }
    let found = path.starts_with("not_owed.")
        || ["nodes", "validators", "slots", "seed"].contains(&path)
        || known.iter().any(|it| it == path);
    let problem =
        format!("is no figure of the report; known are `not_owed.<reason>`, {}", listed(known.iter()));
    require(found, &format!("expect.{path}"), problem)
}
