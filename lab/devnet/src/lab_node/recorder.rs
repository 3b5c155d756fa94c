//! Writes a node's trace and each slot's cost, on a thread of its own.
//!
//! It flushes at every visit, so as a rule SIGKILL loses the last [`VISIT_EVERY`] at most, which the checker allows for.
//! But a busy machine can hold it up for longer. So a node that is to be killed serves no reading that is ahead of its trace.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Context;
use check::record::{self, Cost, Counter, Entry, Micros};
use evidence::Wiretap;
use node::Handle;
use protocol::{Event, Form, Time};
use types::Slot;

use super::filling::Filling;
use super::meter::{self, Meter};
use super::trace::{Note, NoteQueue, Waiting};
use super::voting::SigningLog;
use crate::progress::SlotStats;
use crate::setup::Setup;
use crate::spool::Spool;
use crate::strategy::StrategyName;
use crate::wan::Wan;
use crate::{clock, listener};

const VISIT_EVERY: Duration = Duration::from_millis(50);
/// The slot before, this one and the next.
const SLOTS_KEPT: usize = 3;

/// What the recorder reads.
#[derive(Clone, Default)]
pub(super) struct Sources {
    pub(super) notes: NoteQueue,
    pub(super) meter: Meter,
    pub(super) attacks: adversary::Log,
    /// The shaper of datagrams, whose cost is not the node's.
    pub(super) wan: Option<Wan>,
    /// Set once the node runs.
    pub(super) node: Arc<OnceLock<Handle>>,
}

pub(super) struct Recorder {
    setup: Arc<Setup>,
    me: u32,
    sources: Sources,
    spool: Spool,
    slots: BTreeMap<Slot, Filling>,
    wiretap: Wiretap,
    /// The slot whose cost is being counted.
    counting: Option<Slot>,
    counters: [Counting; Counter::ALL.len()],
    shaper_us_at_start: u64,
    /// The most at any visit in that slot, since the core frees its state as the slot ends.
    own_memory_bytes: Option<u64>,
    /// Kept open, as opening it costs a good part of a visit.
    statm: File,
}

/// One counter in the slot under way.
#[derive(Clone, Copy, Default)]
struct Counting {
    at_start: u64,
    /// The node's figure and ours, from the visit at which they were closest.
    closest: Option<(u64, u64)>,
}

impl Recorder {
    pub(super) fn new(setup: Arc<Setup>, me: u32, sources: Sources) -> anyhow::Result<Self> {
        let spool = if setup.is_past_records() {
            Spool::nowhere()
        } else {
            Spool::create(&setup.folders.records, me)?
        };
        let counting = setup.slot_now();
        let (slots, wiretap, counters, own_memory_bytes) = Default::default();
        Ok(Self {
            setup,
            me,
            sources,
            spool,
            slots,
            wiretap,
            counting,
            counters,
            shaper_us_at_start: 0,
            own_memory_bytes,
            statm: File::open("/proc/self/statm").context("cannot open /proc/self/statm")?,
        })
    }

    /// Records until the other end of `calls` is dropped. A call brings the next visit forward.
    pub(super) fn run(mut self, calls: &Receiver<()>, signing: &SigningLog) -> anyhow::Result<()> {
        let mut is_closed = false;
        loop {
            let next_slot = self.setup.plan.slot_start(self.counting.map_or(Slot(0), |slot| slot + 1));
            let rest = self.setup.clock.until(next_slot).min(VISIT_EVERY);
            let stopped = calls.recv_timeout(rest) == Err(RecvTimeoutError::Disconnected);
            let Waiting { notes, lost, readers } = self.sources.notes.take();
            self.write_notes(notes, lost)?;
            self.compare_counters();
            let own = resident_bytes(&self.statm).map(|(all, shared)| all.saturating_sub(shared));
            self.own_memory_bytes = self.own_memory_bytes.max(own);
            if self.setup.clock.until(next_slot).is_zero() {
                self.turn_slot()?;
            }
            if stopped {
                return self.spool.finish();
            }
            if !is_closed && self.setup.is_past_records() {
                std::mem::replace(&mut self.spool, Spool::nowhere()).finish()?;
                signing.finish()?;
                is_closed = true;
            }
            self.spool.flush()?;
            drop(readers);
        }
    }

    fn write_notes(&mut self, notes: Vec<(Micros, Note)>, lost: u64) -> anyhow::Result<()> {
        // Only the roster has names here, so builders are strangers like any guest.
        let strangers = self.setup.plan.nodes.len() as u32;
        let guest_id = |guest: u32| strangers.saturating_add(guest);
        for (mut at, note) in notes {
            let view_of = |slot| self.slots.get(&slot).map(|it| it.view.clone());
            let entries = match note {
                Note::Event(event, told) => {
                    at = self.true_time(told, at);
                    if let Event::Accepted { message, .. } = &event
                        && let Some(slot) = self.slots.get_mut(&message.slot())
                    {
                        slot.count(at, message);
                    }
                    self.write_event(at, &event, guest_id)?;
                    continue;
                }
                Note::Link(peer, up) => vec![Entry::Link { peer: evidence::peer_id(peer, guest_id), up }],
                // The listener records what it gets, and an answer that is recorded twice would seem sent twice.
                Note::Sent(listener::AS_GUEST, _) => continue,
                Note::Sent(to, frame) => self.wiretap.sent(evidence::peer_id(to, guest_id), &frame, view_of),
                Note::Received(from, frame) => self.wiretap.received(from, &frame),
                Note::Evidence(pair) => {
                    let entry = view_of(pair.second.slot()).map(|view| evidence::equivocation(&pair, &view));
                    vec![entry.unwrap_or(Entry::Lost { count: 1 })]
                }
                Note::Entry(entry) => vec![*entry],
                Note::View(view) => {
                    self.slots
                        .entry(view.slot)
                        .or_insert_with(|| Filling::new(view, self.setup.plan.stake()));
                    if self.slots.len() > SLOTS_KEPT {
                        self.slots.pop_first();
                    }
                    continue;
                }
            };
            entries.iter().try_for_each(|entry| self.spool.write(at, entry))?;
        }
        let lost = (lost > 0).then_some(Entry::Lost { count: lost });
        for entry in self.sources.attacks.drain().into_iter().chain(lost) {
            self.spool.write(clock::now(), &entry)?;
        }
        Ok(())
    }

    fn write_event(
        &mut self,
        at: Micros,
        event: &Event,
        guest_id: impl Fn(u32) -> u32,
    ) -> anyhow::Result<()> {
        let slots = &self.slots;
        let step =
            evidence::step(event, guest_id, |it| Some((it, &*slots.get(&it.slot())?.view)), |seats| seats);
        let mut step = match step {
            Ok(step) => step,
            Err(other) => return self.spool.write(at, &other),
        };
        // Under `subnets` a merge is an aggregator's, and is checked in order to be passed on.
        if let record::Event::Checking { message: (message, _), purpose, .. } = &mut step.2
            && self.setup.strategy == StrategyName::Subnets
            && message.form == Form::Merge
        {
            *purpose = record::Purpose::Serve;
        }
        self.spool.write_step(at, step)
    }

    /// The true time of a reading of the node's clock, which was taken just before `seen`.
    fn true_time(&self, reading: Time, seen: Micros) -> Micros {
        let since_genesis = Duration::from_micros(seen.saturating_sub(self.setup.clock.unix(Duration::ZERO)));
        let skew_us = (self.setup.plan.condition(self.me, since_genesis).skew_ms * 1e3) as i64;
        // A skew may have ended between the two.
        reading.0.saturating_add_signed(-skew_us).min(seen)
    }

    fn compare_counters(&mut self) {
        let Some(totals) = self.sources.node.get().map(|node| node.metrics().totals()) else { return };
        for (&counter, Counting { closest, .. }) in Counter::ALL.iter().zip(&mut self.counters) {
            let now = (meter::claimed(&totals, counter), self.sources.meter.read(counter));
            *closest =
                [now].into_iter().chain(*closest).min_by_key(|(claimed, ours)| claimed.abs_diff(*ours));
        }
    }

    fn turn_slot(&mut self) -> anyhow::Result<()> {
        let fresh =
            |index| Counting { at_start: self.sources.meter.read(Counter::ALL[index]), closest: None };
        let before = std::mem::replace(&mut self.counters, std::array::from_fn(fresh));
        let shaper_us = self.sources.wan.as_ref().map(Wan::cpu_us);
        let shaper_cpu_us = shaper_us.map(|now| now - std::mem::replace(&mut self.shaper_us_at_start, now));
        let ended = self.counting.replace(self.counting.map_or(Slot(0), |slot| slot + 1));
        let Some(slot) = ended else { return Ok(()) };
        let spent = |counter| self.counters[counter as usize].at_start - before[counter as usize].at_start;
        let cpu_us = spent(Counter::CpuUs).saturating_sub(shaper_cpu_us.unwrap_or(0));
        let (bytes_sent, own_memory_bytes) = (spent(Counter::BytesSent), self.own_memory_bytes.take());
        let cost = Cost {
            slot: slot.0,
            bytes_sent: Some(bytes_sent),
            frames_sent: Some(spent(Counter::FramesSent)),
            cpu_us: Some(cpu_us),
            shaper_cpu_us,
            signatures_checked: Some(spent(Counter::SignaturesChecked)),
            rss_bytes: resident_bytes(&self.statm).map(|(all, _)| all),
            own_memory_bytes,
        };
        let counted = Counter::ALL.iter().zip(before).filter_map(|(&counter, counting)| {
            counting.closest.map(|(claimed, measured)| Entry::Counted {
                slot: slot.0,
                counter,
                claimed,
                measured,
            })
        });
        for entry in counted.chain([Entry::Cost(Box::new(cost))]) {
            self.spool.write(clock::now(), &entry)?;
        }

        let start = self.setup.clock.unix(self.setup.plan.slot_start(slot));
        let quorum_ms = self.slots.get(&slot).and_then(|it| Some(it.quorum_at?.saturating_sub(start) / 1000));
        let own_mb = own_memory_bytes.unwrap_or(0) / 1_000_000;
        let stats = SlotStats { slot, own_mb, quorum_ms, bytes_sent, cpu_ms: cpu_us / 1000 };
        // It is only for show, so a full disk must not end the recording.
        let _ = std::fs::write(self.setup.folders.node(self.me).slot_stats(), serde_json::to_vec(&stats)?);
        Ok(())
    }
}

/// All of this process that is in memory, and the part that is shared: the key table and the program.
fn resident_bytes(statm: &File) -> Option<(u64, u64)> {
    let mut line = [0; 128];
    let length = statm.read_at(&mut line, 0).ok()?;
    let mut pages = str::from_utf8(&line[..length]).ok()?.split_ascii_whitespace().skip(1);
    let mut bytes = || Some(pages.next()?.parse::<u64>().ok()? * rustix::param::page_size() as u64);
    bytes().zip(bytes())
}
