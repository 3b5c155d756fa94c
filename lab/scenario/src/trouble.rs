//! The keys of a scenario's faults and attacks.

use serde::{Deserialize, Serialize};

use super::NodeSet;

/// A `[[fault]]`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// What happens.
    pub kind: FaultKind,
    /// When it begins, in slots from the first scored one.
    #[serde(default)]
    pub at: f64,
    /// How many slots it lasts.
    #[serde(default, rename = "for")]
    pub length: f64,
    /// How often it repeats, in slots.
    pub every: Option<f64>,
    /// Whom it strikes.
    #[serde(default)]
    pub nodes: NodeSet,
    /// For a partition: the other side, if it is not all the rest. Nodes on neither side reach both.
    pub others: Option<NodeSet>,
    /// For a partition: only what `nodes` send is lost.
    pub one_way: Option<bool>,
    /// For a skewed clock, how far it is ahead. For a slow disk, what each sync takes longer.
    pub ms: Option<f64>,
    /// For an old disk: its age in slots.
    pub age: Option<f64>,
    /// For a slow CPU: how many times slower it is.
    pub factor: Option<f64>,
}

impl Fault {
    /// A fault that strikes once, with no options.
    pub fn new(kind: FaultKind, at: f64, length: f64, nodes: NodeSet) -> Self {
        Fault {
            kind,
            at,
            length,
            every: None,
            nodes,
            others: None,
            one_way: None,
            ms: None,
            age: None,
            factor: None,
        }
    }
}

/// What a fault does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum FaultKind {
    /// Killed, then started again.
    Crash,
    /// The same, with unsynced writes lost and connections left silent.
    PowerLoss,
    /// Killed, then started on an empty disk.
    WipeDisk,
    /// Killed, then started on its disk as it once was.
    OldDisk,
    /// Stopped, then continued.
    Pause,
    /// Cut off from the rest, silently.
    Partition,
    /// Its clock is off.
    ClockSkew,
    /// Each sync takes longer.
    SlowDisk,
    /// Writes fail.
    FullDisk,
    /// It computes more slowly.
    SlowCpu,
    /// It has another address from then on, and what is sent to the old one is lost.
    NewAddress,
}

impl FaultKind {
    /// The kinds that any node must bear. Saved seeds draw from this list, so it must not change.
    pub const GENERAL: &[Self] = {
        use FaultKind::*;
        &[Crash, PowerLoss, WipeDisk, OldDisk, Pause, Partition, ClockSkew, SlowDisk, FullDisk, SlowCpu]
    };

    /// Whether the node's process ends, to be started again afterwards.
    pub fn kills(self) -> bool {
        matches!(self, Self::Crash | Self::PowerLoss | Self::WipeDisk | Self::OldDisk)
    }
}

/// An `[[attack]]`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attack {
    /// What the attackers do.
    pub kind: AttackKind,
    /// The one way in which they do it. By default they use all that the kind has.
    pub variant: Option<Variant>,
    /// When it begins, in slots from the first scored one.
    #[serde(default)]
    pub at: f64,
    /// How many slots it lasts.
    #[serde(default, rename = "for")]
    pub length: f64,
    /// How often it repeats, in slots.
    pub every: Option<f64>,
    /// The attackers.
    #[serde(default)]
    pub nodes: NodeSet,
    /// Their victims. By default, every peer that they can reach.
    pub target: Option<NodeSet>,
    /// Messages from each attacker to all its targets together.
    #[serde(default)]
    pub per_second: f64,
    /// The attack's size: votes to rebundle, or connections to open.
    #[serde(default)]
    pub k: u32,
    /// Whether the attackers also aim at followers whose requests stand from an earlier slot.
    // Off by default. It about doubles a censor's misses (`journal/bugs/1381-censors-who-know-their-followers.md`). It is
    // off so that saved seeds and scorecards keep their attackers. Turn it on in any new test of an attack on followers.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub knows_followers: bool,
}

/// What attackers do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum AttackKind {
    /// Rebundle seen votes into ever new valid subsets.
    Harvest,
    /// Sign batches and merges of their own votes that overlap each other.
    Overlap,
    /// Claim unseen votes with bad signatures.
    Forge,
    /// Send malformed frames and floods of requests.
    Junk,
    /// Vote for several values and seal several batchers.
    Equivocate,
    /// Resend old messages.
    Replay,
    /// Pass on nothing.
    Withhold,
    /// Leave honest votes out of their merges.
    Censor,
    /// Forge and send junk under identities that are not on the roster.
    Sybil,
    /// Censor with sums that are fuller than the honest ones, and keep cutting across the repair.
    Outbid,
    /// Feign silence, and then have honest batches split into singles.
    Split,
    /// Censor, and fake a wave of votes so that repair waits.
    Wave,
    /// Outbid in some slots, and be honest in the others.
    Turns,
    /// Make honest mergers' cells cut across what their column holds.
    Frame,
    /// Raise the alarm with sums that are not even signed.
    Alarm,
    /// Lie about the time and the distance, in acks that nobody asked for.
    Mislead,
    /// Answer one request again and again, with one more secret vote each time.
    Dribble,
    /// Call owed votes late, or late ones owed.
    Relabel,
    /// Feign a split, claim to bridge it, and flood the requests of go-betweens.
    Bridge,
    /// Call waves of late votes for no reason.
    Call,
    /// Tell neighbours false counts.
    Count,
    /// Lie about the requests to follow that stand.
    Stand,
    /// Offer to stand in for mergers that are not lost, and pass on nothing of their rows.
    Volunteer,
    /// Say that columns are gone which are not.
    Takeover,
    /// Drive guests to patrons, and give them nothing as one.
    Patron,
}

impl AttackKind {
    /// The kinds that are not made for one rule of the core. Saved seeds draw from this list, so it must not change.
    pub const GENERAL: &[Self] = {
        use AttackKind::*;
        &[Harvest, Overlap, Forge, Junk, Equivocate, Replay, Withhold, Censor, Sybil]
    };

    /// The ways of doing it.
    pub fn variants(self) -> &'static [Variant] {
        use Variant::*;
        match self {
            Self::Overlap => &[Plain, Trickle, Reconnect],
            Self::Forge => &[Plain, Aimed],
            Self::Replay => &[Plain, Echo],
            Self::Censor | Self::Split | Self::Turns | Self::Mislead | Self::Dribble | Self::Relabel => {
                &[Plain, Subtle]
            }
            Self::Call | Self::Count | Self::Stand => &[Plain, Subtle],
            Self::Volunteer | Self::Takeover | Self::Patron => &[Plain],
            Self::Sybil => &[Plain, Aimed, Smuggle],
            Self::Harvest | Self::Junk | Self::Equivocate | Self::Withhold => &[Plain],
            Self::Outbid | Self::Wave | Self::Frame | Self::Alarm | Self::Bridge => &[Plain],
        }
    }
}

/// One way of doing a kind of attack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum Variant {
    /// The simplest form. Saved seeds use it, so its draws must not change.
    Plain,
    /// As a merger, push more merges than the quota, each with one unseen vote.
    Trickle,
    /// The same, connecting again before the quota is used up.
    Reconnect,
    /// Spend each link on another forgery, sent so that it is checked.
    Aimed,
    /// Send each peer's own messages back to it.
    Echo,
    /// The form that is harder to notice. A censor pads a sum much, and leaves little out.
    Subtle,
    /// As a stranger, wait, offer one vote, and answer the request with an unsealed bundle.
    Smuggle,
}
