//! What nodes spend, by kind: the figures that tuning goes by.

use std::collections::BTreeMap;
use std::fmt;

use check::record::Cost;
use protocol::Form;
use protocol::wire::{Frame, Item, WantKind, Writer};
use strum::{EnumCount, IntoEnumIterator};
use types::Slot;

/// What CPU is spent on.
#[derive(Clone, Copy, Debug, EnumCount, strum::EnumIter, strum::Display)]
#[strum(serialize_all = "kebab-case")]
pub(super) enum Work {
    /// The fixed part of each joint check, and what its first few signatures cost on top.
    JointChecks,
    VoteChecks,
    SealChecks,
    KeySums,
    /// Finding the guilty in a failed joint check.
    Bisection,
    Wakeups,
    Sending,
    Receiving,
    /// The core's own work.
    Core,
    Signing,
    Preparation,
    Recording,
}

impl Work {
    /// Whether it keeps the multiplier busy, which two halves of a core share. The rest mostly waits for memory.
    fn is_arithmetic(self) -> bool {
        use Work::*;
        matches!(self, JointChecks | VoteChecks | SealChecks | KeySums | Bisection | Signing | Preparation)
    }
}

/// What bytes are sent for.
#[derive(Clone, Copy, Debug, EnumCount, strum::EnumIter, strum::Display)]
#[strum(serialize_all = "kebab-case")]
pub(super) enum Cargo {
    Singles,
    Batches,
    UrgentMerges,
    LateMerges,
    Answers,
    Memberships,
    Offers,
    Asks,
    Follows,
    /// Requests for exactly some seats.
    ExactAsks,
    Digests,
    Other,
    /// Slot numbers, value names, and what is around each datagram.
    Framing,
}

/// How many there were of something, and how much they came to.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Sum {
    count: u64,
    amount: f64,
}

impl Sum {
    fn add(&mut self, count: u64, amount: f64) {
        self.count += count;
        self.amount += amount;
    }
}

/// What one node spent in one slot, or the sum of many such.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Usage {
    node_slots: u64,
    /// The votes in the best aggregates at the slot's end.
    pub(super) served: u64,
    /// The share by which arithmetic takes longer just now, because the node's machine is busy.
    pub(super) crowding: f64,
    work: [Sum; Work::COUNT],
    cargo: [Sum; Cargo::COUNT],
    /// Frames by the fortieth of the slot in which they left, and by their first item that is not `Other`.
    timeline: BTreeMap<(u64, usize), u64>,
}

impl Usage {
    pub(super) fn worked(&mut self, work: Work, count: usize, micros: f64) -> f64 {
        let micros = if work.is_arithmetic() { micros * (1.0 + self.crowding) } else { micros };
        self.work[work as usize].add(count as u64, micros);
        micros
    }

    fn sent(&mut self, cargo: Cargo, bytes: usize) {
        self.cargo[cargo as usize].add(1, bytes as f64);
    }

    /// Counts a frame of `wire_len` bytes. Its items are told apart, which takes time, only if the share of the slot
    /// at which it left is given.
    pub(super) fn sent_frame(&mut self, frame: &[u8], wire_len: usize, left_at: Option<f64>) {
        let mut rest = wire_len;
        let items =
            left_at.and_then(|_| Frame::decode(frame).ok()).map(|frame| frame.items).unwrap_or_default();
        if let Some(share) = left_at {
            let kind =
                items.iter().map(|item| cargo_of(item) as usize).find(|kind| *kind != Cargo::Other as usize);
            *self
                .timeline
                .entry(((share * 40.0) as u64, kind.unwrap_or(Cargo::Other as usize)))
                .or_default() += 1;
        }
        for item in &items {
            let len = encoded_len(item).min(rest);
            self.sent(cargo_of(item), len);
            rest -= len;
        }
        self.cargo[Cargo::Framing as usize].add(wire_len.div_ceil(Cost::FRAME_BYTES) as u64, rest as f64);
    }

    /// Marks this as what one node spent in one slot.
    pub(super) fn of_one_slot(self) -> Self {
        Usage { node_slots: 1, ..self }
    }

    pub(super) fn absorb(&mut self, other: &Usage) {
        self.node_slots += other.node_slots;
        self.served += other.served;
        other.timeline.iter().for_each(|(key, frames)| *self.timeline.entry(*key).or_default() += frames);
        let ours = self.work.iter_mut().chain(&mut self.cargo);
        ours.zip(other.work.iter().chain(&other.cargo))
            .for_each(|(ours, theirs)| ours.add(theirs.count, theirs.amount));
    }

    pub(super) fn count(&self, work: Work) -> u64 {
        self.work[work as usize].count
    }

    pub(super) fn cost(&self, slot: u64) -> Cost {
        let total = |sums: &[Sum]| Some(sums.iter().map(|sum| sum.amount).sum::<f64>() as u64);
        let count = |work| self.count(work);
        Cost {
            slot,
            bytes_sent: total(&self.cargo),
            frames_sent: Some(self.cargo[Cargo::Framing as usize].count),
            cpu_us: total(&self.work),
            shaper_cpu_us: None,
            signatures_checked: Some(count(Work::VoteChecks) + 2 * count(Work::SealChecks)),
            rss_bytes: None,
            own_memory_bytes: None,
        }
    }
}

fn cargo_of(item: &Item) -> Cargo {
    match item {
        Item::Votes(.., delivery) if delivery.is_answer() => Cargo::Answers,
        Item::Votes(_, _, Form::Single, _) => Cargo::Singles,
        Item::Votes(_, _, Form::Batch(_), _) => Cargo::Batches,
        Item::Votes(.., delivery) if delivery.is_late() => Cargo::LateMerges,
        Item::Votes(..) => Cargo::UrgentMerges,
        Item::Membership(..) => Cargo::Memberships,
        Item::Offer(..) => Cargo::Offers,
        Item::Want(want) if want.kind == WantKind::Follow => Cargo::Follows,
        Item::Want(want) if want.kind == WantKind::Only => Cargo::ExactAsks,
        Item::Want(..) => Cargo::Asks,
        Item::Digest(..) => Cargo::Digests,
        _ => Cargo::Other,
    }
}

/// An item's length where its value is named already: what a second copy adds to a frame.
fn encoded_len(item: &Item) -> usize {
    let with_copies = |copies| {
        let mut writer = Writer::new(Slot(0));
        (0..copies).for_each(|_| writer.put(item));
        writer.finish().len()
    };
    with_copies(2) - with_copies(1)
}

impl fmt::Display for Usage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mean = |sum: &Sum| {
            (sum.count as f64 / self.node_slots as f64, sum.amount / self.node_slots as f64 / 1e3)
        };
        writeln!(f, "Mean for each honest node and scored slot:")?;
        writeln!(f, "{:.0} votes served at the slot's end", self.served as f64 / self.node_slots as f64)?;
        writeln!(f, "{:<14}{:>10}{:>9}    {:<14}{:>10}{:>9}", "CPU", "count", "ms", "sent", "count", "kB")?;
        let mut cargoes = Cargo::iter().zip(self.cargo.iter().map(mean));
        for (work, (jobs, ms)) in Work::iter().zip(self.work.iter().map(mean)) {
            write!(f, "{work:<14}{jobs:>10.1}{ms:>9.1}")?;
            if let Some((cargo, (items, kb))) = cargoes.next() {
                write!(f, "    {cargo:<14}{items:>10.1}{kb:>9.1}")?;
            }
            writeln!(f)?;
        }
        for (cargo, (items, kb)) in cargoes {
            writeln!(f, "{:<37}{cargo:<14}{items:>10.1}{kb:>9.1}", "")?;
        }
        writeln!(f, "Frames in each fortieth of the slot:")?;
        for cargo in Cargo::iter().filter(|cargo| self.timeline.keys().any(|key| key.1 == *cargo as usize)) {
            write!(f, "{cargo:<14}")?;
            for step in 0..40 {
                let frames =
                    self.timeline.get(&(step, cargo as usize)).unwrap_or(&0) / self.node_slots.max(1);
                write!(f, "{:>4}", if frames == 0 { ".".into() } else { frames.to_string() })?;
            }
            writeln!(f)?;
        }
        Ok(())
    }
}
