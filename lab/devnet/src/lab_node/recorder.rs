//! Writes a node's trace and each slot's cost, on a thread of its own.
//!
//! It flushes at every visit, so SIGKILL loses the last [`VISIT_EVERY`] at most, which the checker allows for.

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use check::files::{Stream, Writer};
use check::record::{Cost, Entry, Micros, Record};
use node::{Handle, Totals};
use protocol::{Event, Message, SlotView, Time};
use types::{Seats, Slot};

use super::trace::{Note, Tray};
use crate::clock;
use crate::progress::Glance;
use crate::setup::Setup;

const VISIT_EVERY: Duration = Duration::from_millis(50);
/// The slot before, this one and the next.
const SLOTS_KEPT: usize = 3;

/// What the recorder reads.
#[derive(Clone, Default)]
pub(super) struct Sources {
    pub(super) tray: Tray,
    pub(super) attacks: adversary::Log,
    /// Set once the node runs.
    pub(super) node: Arc<OnceLock<Handle>>,
}

pub(super) struct Recorder {
    setup: Arc<Setup>,
    me: u32,
    sources: Sources,
    writer: Writer,
    slots: BTreeMap<Slot, Filling>,
    /// The slot whose cost is being counted, and the totals at its start.
    counting: Option<Slot>,
    before: Totals,
}

/// How one slot fills up.
struct Filling {
    view: Arc<SlotView>,
    seen: Vec<Seats>,
    to_quorum: usize,
    quorum_at: Option<Micros>,
}

impl Filling {
    fn new(view: Arc<SlotView>) -> Self {
        let validators: usize = view.committees.iter().map(|committee| committee.size()).sum();
        let seen = vec![Seats::new(); view.committees.len()];
        Self { view, seen, to_quorum: (validators * 2).div_ceil(3), quorum_at: None }
    }

    fn count(&mut self, at: Micros, message: &Message) {
        let Some(seen) = self.seen.get_mut(usize::from(message.committee)).filter(|_| self.to_quorum > 0)
        else {
            return;
        };
        let before = seen.len();
        seen.add(&message.seats);
        self.to_quorum = self.to_quorum.saturating_sub(seen.len() - before);
        self.quorum_at = (self.to_quorum == 0).then_some(at);
    }
}

impl Recorder {
    pub(super) fn new(setup: Arc<Setup>, me: u32, sources: Sources) -> anyhow::Result<Self> {
        let writer = Writer::create_packed(&setup.folders.records, me, Stream::Trace)?;
        let counting = setup.spec.slot_at(Duration::from_micros(clock::now()));
        Ok(Self { setup, me, sources, writer, slots: BTreeMap::new(), counting, before: Totals::default() })
    }

    /// Records until the other end of `stop` is dropped.
    pub(super) fn run(mut self, stop: &Receiver<()>) -> anyhow::Result<()> {
        loop {
            let next_slot = self.setup.plan.slot_start(self.counting.map_or(Slot(0), |slot| slot + 1));
            let rest = self.setup.clock.until(next_slot).min(VISIT_EVERY);
            let stopped = stop.recv_timeout(rest) != Err(RecvTimeoutError::Timeout);
            self.write_notes()?;
            if self.setup.clock.until(next_slot).is_zero() {
                self.turn_slot()?;
            }
            if stopped {
                return Ok(self.writer.finish()?);
            }
            self.writer.flush()?;
        }
    }

    fn write_notes(&mut self) -> anyhow::Result<()> {
        let waiting = self.sources.tray.take();
        // Only the roster has names here, so builders are strangers like any guest.
        let strangers = self.setup.plan.nodes.len() as u32;
        let guest_id = |guest: u32| strangers.saturating_add(guest);
        for (mut at, note) in waiting.notes {
            let entry = match note {
                Note::Event(event, told) => {
                    at = self.true_time(told, at);
                    if let Event::Accepted { message, .. } = &event
                        && let Some(slot) = self.slots.get_mut(&message.slot())
                    {
                        slot.count(at, message);
                    }
                    evidence::entry(&event, guest_id, |slot| self.slots.get(&slot).map(|it| &it.view))
                }
                Note::Link(peer, up) => Entry::Link { peer: evidence::peer_id(peer, guest_id), up },
                Note::View(view) => {
                    self.slots.entry(view.slot).or_insert_with(|| Filling::new(view));
                    if self.slots.len() > SLOTS_KEPT {
                        self.slots.pop_first();
                    }
                    continue;
                }
            };
            self.writer.write(&Record { at, entry })?;
        }
        let lost = (waiting.lost > 0).then_some(Entry::Lost { count: waiting.lost });
        for entry in self.sources.attacks.drain().into_iter().chain(lost) {
            self.writer.write(&Record { at: clock::now(), entry })?;
        }
        Ok(())
    }

    /// The true time of a reading of the node's clock, which was taken just before `seen`.
    fn true_time(&self, reading: Time, seen: Micros) -> Micros {
        let since_genesis = Duration::from_micros(seen.saturating_sub(self.setup.clock.unix(Duration::ZERO)));
        let skew_us = (self.setup.plan.condition(self.me, since_genesis).skew_ms * 1e3) as i64;
        // A skew may have ended between the two.
        reading.0.saturating_add_signed(-skew_us).min(seen)
    }

    fn turn_slot(&mut self) -> anyhow::Result<()> {
        let now = self.sources.node.get().map(|handle| handle.metrics().totals()).unwrap_or_default();
        let before = std::mem::replace(&mut self.before, now);
        let ended = self.counting.replace(self.counting.map_or(Slot(0), |slot| slot + 1));
        let Some(slot) = ended else { return Ok(()) };
        let (bytes_sent, cpu) = (now.bytes_sent - before.bytes_sent, now.cpu.saturating_sub(before.cpu));
        let memory = resident_bytes();
        let cost = Cost {
            slot: slot.0,
            bytes_sent: Some(bytes_sent),
            frames_sent: Some(now.frames_sent - before.frames_sent),
            cpu_us: Some(cpu.as_micros() as u64),
            signatures_checked: Some(now.signatures_checked - before.signatures_checked),
            rss_bytes: memory.map(|(all, _)| all),
        };
        self.writer.write(&Record { at: clock::now(), entry: Entry::Cost(Box::new(cost)) })?;

        let start = self.setup.clock.unix(self.setup.plan.slot_start(slot));
        let quorum_ms = self.slots.get(&slot).and_then(|it| Some(it.quorum_at?.saturating_sub(start) / 1000));
        let own_mb = memory.map_or(0, |(all, shared)| all.saturating_sub(shared) / 1_000_000);
        let glance = Glance { slot, own_mb, quorum_ms, bytes_sent, cpu_ms: cpu.as_millis() as u64 };
        // It is only for show, so a full disk must not end the recording.
        let _ = std::fs::write(self.setup.folders.node(self.me).glance(), serde_json::to_vec(&glance)?);
        Ok(())
    }
}

/// All of this process that is in memory, and the part that is shared: the key table and the program.
fn resident_bytes() -> Option<(u64, u64)> {
    let text = std::fs::read_to_string("/proc/self/statm").ok()?;
    let bytes =
        |field| Some(text.split(' ').nth(field)?.parse::<u64>().ok()? * rustix::param::page_size() as u64);
    bytes(1).zip(bytes(2))
}
