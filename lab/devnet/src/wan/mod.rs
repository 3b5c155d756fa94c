//! A wide-area network for datagrams, in user space: delay, jitter, bandwidth, loss and silent partitions.
//!
//! A sender keeps each sealed datagram until it is due at the other end, and a thread of the shaper's own then sends
//! it from the node's socket. So the node's threads wake only when they would on a real network, and what the shaping
//! costs can be told from what the node costs. Nothing is added to the wire, and an ordinary node can join.

mod downlink;
mod pipe;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{io, thread};

use net::{Batch, Outlet, Shaper};
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::time::{ClockId, clock_gettime};

use self::downlink::Downlink;
use self::pipe::Pipe;

/// What is due within this much leaves together, so the thread wakes about once a millisecond at most.
const EARLY: Duration = Duration::from_micros(700);

/// The paths from one node to all others.
pub(crate) trait Paths: Send + 'static {
    /// How long datagrams that leave together take to this address, with the jitter drawn afresh.
    fn delay(&mut self, to: SocketAddr) -> Duration;
    /// Whether one that leaves and arrives at these moments is lost or cut off.
    fn loses(&mut self, to: SocketAddr, leaves: Instant, arrives: Instant) -> bool;
}

/// One node's access link. All its sockets share the uplink.
#[derive(Clone)]
pub(crate) struct Wan {
    shared: Arc<Shared>,
    down_mbit_s: Option<f64>,
}

struct Shared {
    state: Mutex<State>,
    sooner: Condvar,
    cpu_us: AtomicU64,
}

struct State {
    paths: Box<dyn Paths>,
    uplink: Pipe,
    /// By when they are due, and then in the order of sending.
    on_the_way: BTreeMap<(Instant, u64), Datagram>,
    sent: u64,
}

struct Datagram {
    from: Outlet,
    to: SocketAddr,
    bytes: Vec<u8>,
}

impl Wan {
    /// With these limits in Mbit/s, where `None` is no limit. Its thread ends with the process.
    pub(crate) fn start(
        paths: impl Paths,
        up_mbit_s: Option<f64>,
        down_mbit_s: Option<f64>,
    ) -> io::Result<Self> {
        let state = State {
            paths: Box::new(paths),
            uplink: Pipe::new(up_mbit_s),
            on_the_way: BTreeMap::new(),
            sent: 0,
        };
        let shared =
            Arc::new(Shared { state: Mutex::new(state), sooner: Condvar::new(), cpu_us: AtomicU64::new(0) });
        let carrier = shared.clone();
        thread::Builder::new().name("shaper".into()).spawn(move || carrier.carry())?;
        Ok(Self { shared, down_mbit_s })
    }

    /// The shaper for one more socket.
    pub(crate) fn shaper(&self) -> Box<dyn Shaper> {
        Box::new(Shaped {
            shared: self.shared.clone(),
            outlet: None,
            downlink: Downlink::new(self.down_mbit_s),
        })
    }

    /// The CPU time of its thread, less that of the system calls that send, which the node would have made itself.
    pub(crate) fn cpu_us(&self) -> u64 {
        self.shared.cpu_us.load(Ordering::Relaxed)
    }
}

impl Shared {
    fn carry(&self) {
        let (mut state, mut sending, mut batch) = (self.state.lock(), Duration::ZERO, Batch::default());
        loop {
            let later = state.on_the_way.split_off(&(Instant::now() + EARLY, 0));
            let due: Vec<Datagram> = std::mem::replace(&mut state.on_the_way, later).into_values().collect();
            MutexGuard::unlocked(&mut state, || {
                for together in due.chunk_by(|one, other| one.from == other.from) {
                    batch.clear();
                    together.iter().for_each(|datagram| batch.push(datagram.to, &datagram.bytes));
                    let before = thread_cpu();
                    together[0].from.send(&batch);
                    self.cpu_us.store((before - sending).as_micros() as u64, Ordering::Relaxed);
                    sending += thread_cpu() - before;
                }
            });
            match state.next_due() {
                Some(due) => drop(self.sooner.wait_until(&mut state, due + EARLY / 2)),
                None => self.sooner.wait(&mut state),
            }
        }
    }
}

impl State {
    fn next_due(&self) -> Option<Instant> {
        self.on_the_way.first_key_value().map(|(&(due, _), _)| due)
    }
}

struct Shaped {
    shared: Arc<Shared>,
    outlet: Option<Outlet>,
    downlink: Downlink,
}

impl Shaper for Shaped {
    fn bound(&mut self, outlet: Outlet) {
        self.outlet = Some(outlet);
    }

    fn outgoing(&mut self, _: Duration, datagrams: &mut Batch<SocketAddr>) {
        let Some(outlet) = self.outlet.as_ref().filter(|_| !datagrams.is_empty()) else { return };
        let (now, mut state) = (Instant::now(), self.shared.state.lock());
        let first_before = state.next_due();
        // Jitter comes from queues, which do not reorder what is sent back to back.
        let mut delays = BTreeMap::new();
        for (to, bytes) in datagrams.iter() {
            let Some(leaves) = state.uplink.pass(now, now, bytes.len()) else { continue };
            let arrives = leaves + *delays.entry(to).or_insert_with(|| state.paths.delay(to));
            if !state.paths.loses(to, leaves, arrives) {
                state.sent += 1;
                let order = (arrives, state.sent);
                state.on_the_way.insert(order, Datagram { from: outlet.clone(), to, bytes: bytes.into() });
            }
        }
        let is_sooner = state.next_due() != first_before;
        drop(state);
        if is_sooner {
            self.shared.sooner.notify_one();
        }
        datagrams.clear();
    }

    fn incoming(&mut self, now: Duration, datagrams: &mut Batch<SocketAddr>) {
        self.downlink.pass(now, datagrams);
    }

    fn next_due(&self) -> Option<Duration> {
        self.downlink.next_due()
    }
}

fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
