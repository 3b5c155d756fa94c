//! An [`Endpoint`] on a UDP socket, for one plain thread that also does other work.
//!
//! That thread calls [`Socket::send`] as often as it likes, and then [`Socket::wait`], which sends it all with one
//! system call and sleeps until there is something to do. Other threads end the sleep with a [`Waker`].
//!
//! Under a runtime that does the sleeping, call [`Socket::flush`] and [`Socket::read`] in its place: at
//! [`Socket::next_due`], and when the [`Outlet`] is readable, unless the socket [is holding off](Socket::is_holding_off).

mod panel;
mod resolver;
mod roster;
mod sources;
mod udp;
mod waker;

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::time::{Duration, Instant, SystemTime};

use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, ppoll};
use rustc_hash::FxHashMap;
use types::{Credential, NodeId, ValidatorIndex};

use self::panel::Panel;
pub use self::resolver::Family;
use self::resolver::Resolver;
pub use self::udp::Outlet;
use self::udp::Udp;
pub use self::waker::Waker;
use crate::time::micros;
use crate::{
    Application, Batch, Config, Constants, Dropped, Endpoint, Event, Inquiry, Now, Origin, Peer, Priority,
    PublicKey, Refusal,
};

/// After this many datagrams the caller's timers get their turn, flood or not.
const READ_PER_TURN: usize = 256;
/// So many datagrams have paid for their wakeup. More may be a flood, which must not fill the kernel's buffer.
const FULL_BATCH: usize = 32;
/// About a quarter of a millisecond's work.
const KEYS_PER_TURN: usize = 4;
/// A port that was moved from is kept only for a moment, so a timer serves it.
const READ_FORMER_EVERY: Duration = Duration::from_millis(4);
const LONGEST_SLEEP: Duration = Duration::from_secs(3600);

/// How to reach one active node of the roster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Contact {
    /// Its index.
    pub node: NodeId,
    /// Its identity.
    pub key: PublicKey,
    /// `host:port`, with an IP address or a DNS name. None for a node with no inbound port.
    pub address: Option<String>,
}

/// Stands between an endpoint and its socket, so that a laboratory can delay, drop and partition datagrams.
///
/// Each method may remove datagrams, keep them, and add ones that it kept. Both are called on every turn, with an
/// empty batch too, and in the socket's thread, so a shaper can time itself. Times are by the steady clock.
pub trait Shaper: Send {
    /// Called first, for a shaper that sends what it kept from a thread of its own.
    fn bound(&mut self, _outlet: Outlet) {}

    /// What is about to be sent, and where to.
    fn outgoing(&mut self, _now: Duration, _datagrams: &mut Batch<SocketAddr>) {}

    /// What has just been read, and where from.
    fn incoming(&mut self, _now: Duration, _datagrams: &mut Batch<SocketAddr>) {}

    /// When it next wants to release a datagram.
    fn next_due(&self) -> Option<Duration> {
        None
    }
}

struct Unshaped;

impl Shaper for Unshaped {}

/// A socket's settings.
pub struct Options {
    /// While datagrams come closer together than this, they are read only this often, as a network card moderates its
    /// interrupts. Waking a thread costs more than all else that a datagram does. Zero reads each at once.
    pub read_interval: Duration,
    /// Unix time in microseconds.
    pub clock: Box<dyn Fn() -> u64 + Send>,
    /// By default, one that does nothing.
    pub shaper: Box<dyn Shaper>,
}

impl Options {
    /// The default of [`read_interval`](Self::read_interval).
    pub const READ_INTERVAL: Duration = Duration::from_millis(4);
}

impl Default for Options {
    fn default() -> Self {
        let clock = || micros(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        Self { read_interval: Self::READ_INTERVAL, clock: Box::new(clock), shaper: Box::new(Unshaped) }
    }
}

/// An endpoint, its UDP socket and its clocks.
pub struct Socket {
    endpoint: Endpoint,
    udp: Udp,
    /// The one before a move, which is still read.
    former: Option<Udp>,
    former_due: Duration,
    options: Options,
    started: Instant,
    waker: Waker,
    names: Vec<(PublicKey, String)>,
    /// When the lookups of these began.
    looking_since: Duration,
    families: FxHashMap<PublicKey, Family>,
    /// The addresses that the roster gives as such.
    written: FxHashMap<PublicKey, SocketAddr>,
    /// What names had resolved to before a restart, until there is a roster.
    recalled: FxHashMap<String, SocketAddr>,
    resolver: Resolver,
    panel: Panel,
    datagrams: Batch<SocketAddr>,
    last_read: Duration,
    /// While we hold off, when to read again.
    read_from: Option<Duration>,
}

impl Socket {
    /// `[::]` serves IPv6 and IPv4. A guest may leave the port to the system.
    pub fn bind(address: SocketAddr, config: Config, mut options: Options) -> io::Result<Self> {
        let udp = Udp::bind(address)?;
        options.shaper.bound(udp.outlet.clone());
        let waker = Waker::new()?;
        let (started, now) = (Instant::now(), Now { steady: Duration::ZERO, unix_micros: (options.clock)() });
        Ok(Self {
            endpoint: Endpoint::new(now, config, &rand::random()),
            resolver: Resolver::start(&[], udp.local())?,
            udp,
            panel: Panel::default(),
            former: None,
            former_due: Duration::ZERO,
            options,
            started,
            waker,
            names: Vec::new(),
            looking_since: Duration::ZERO,
            families: FxHashMap::default(),
            written: FxHashMap::default(),
            recalled: FxHashMap::default(),
            datagrams: Batch::default(),
            last_read: Duration::ZERO,
            read_from: None,
        })
    }

    /// Sends from this port from now on, and listens there. The last port is read too until it is
    /// [left](Self::leave_former_port). On an error nothing changes.
    pub fn move_to(&mut self, port: u16) -> io::Result<()> {
        let udp = Udp::bind((self.udp.local().ip(), port).into())?;
        self.options.shaper.bound(udp.outlet.clone());
        self.former = Some(std::mem::replace(&mut self.udp, udp));
        self.note_own_address();
        Ok(())
    }

    /// Closes the port that it has moved from, if any.
    pub fn leave_former_port(&mut self) {
        self.former = None;
    }

    /// Queues a payload until the next [`flush`](Self::flush) or [`wait`](Self::wait). See [`Endpoint::send`].
    pub fn send(
        &mut self,
        to: Peer,
        payload: &[u8],
        priority: Priority,
        lifetime: Duration,
    ) -> Result<(), Dropped> {
        self.take_resolved();
        self.endpoint.send(self.now(), to, payload, priority, lifetime)
    }

    /// See [`Endpoint::send_proof`].
    pub fn send_proof(&mut self, to: NodeId, proof: &[u8], lifetime: Duration) -> Result<(), Dropped> {
        self.take_resolved();
        self.endpoint.send_proof(self.now(), to, proof, lifetime)
    }

    /// See [`Endpoint::send_inquiry`].
    pub fn send_inquiry(&mut self, to: Peer, inquiry: Inquiry, lifetime: Duration) -> Result<(), Dropped> {
        self.take_resolved();
        self.endpoint.send_inquiry(self.now(), to, inquiry, lifetime)
    }

    /// See [`Endpoint::ask_time`].
    pub fn ask_time(&mut self, node: NodeId) {
        self.endpoint.ask_time(self.now(), node, rand::random());
    }

    /// See [`Endpoint::suspect_paths`].
    pub fn suspect_paths(&mut self) {
        self.endpoint.suspect_paths(self.now());
    }

    /// See [`Endpoint::time_round_trip`].
    pub fn time_round_trip(&mut self, node: NodeId) {
        self.endpoint.time_round_trip(self.now(), node, rand::random());
    }

    /// See [`Endpoint::confirm_clock`].
    pub fn confirm_clock(&mut self, is_confirmed: impl FnOnce(Duration) -> bool) {
        let now = self.now();
        self.endpoint.confirm_clock(now, is_confirmed(now.unix()));
    }

    /// See [`Endpoint::send_raw`].
    pub fn send_raw(&mut self, to: Peer, bytes: &[u8]) {
        self.endpoint.send_raw(self.now(), to, bytes);
    }

    /// Sends all that the pacer allows.
    pub fn flush(&mut self) {
        self.take_resolved();
        let now = self.now();
        self.panel.run(now, &mut self.endpoint, &self.udp);
        self.datagrams.clear();
        self.endpoint.transmit(now, &mut self.datagrams);
        self.options.shaper.outgoing(now.steady, &mut self.datagrams);
        self.endpoint.count(Dropped::SendFailed, self.udp.outlet.send(&self.datagrams));
    }

    /// Flushes, and runs the transport until there are payloads or events, a waker is used, or the time is up. It
    /// replaces what `payloads` held. With a zero timeout it still reads what has arrived.
    pub fn wait(&mut self, timeout: Duration, payloads: &mut Batch<Origin>) -> io::Result<()> {
        payloads.clear();
        let deadline = self.started.elapsed().saturating_add(timeout);
        loop {
            self.flush();
            let (readable, woken) = self.sleep(deadline)?;
            self.read(readable, payloads)?;
            if woken
                || !payloads.is_empty()
                || self.endpoint.has_events()
                || self.started.elapsed() >= deadline
            {
                return Ok(());
            }
        }
    }

    /// Appends the payloads that have arrived, and says whether more datagrams may be waiting. It never sleeps.
    /// Without `readable` it takes only what the shaper releases, and what has come to a former port.
    pub fn read(&mut self, readable: bool, payloads: &mut Batch<Origin>) -> io::Result<bool> {
        self.datagrams.clear();
        let mut more = readable;
        for _ in 0..READ_PER_TURN / udp::READ_AT_ONCE {
            more = more && self.udp.receive(&mut self.datagrams)?;
        }
        if let Some(former) = &mut self.former {
            for _ in 0..READ_PER_TURN / udp::READ_AT_ONCE {
                if !former.receive(&mut self.datagrams)? {
                    break;
                }
            }
            self.former_due = self.started.elapsed() + READ_FORMER_EVERY;
        }
        let now = self.now();
        self.read_from.take_if(|from| *from <= now.steady);
        if !self.datagrams.is_empty() {
            let interval = self.options.read_interval;
            let dense = self.datagrams.len() > 1 || now.steady < self.last_read + interval;
            let full = self.datagrams.len() >= FULL_BATCH;
            self.read_from = (dense && !full && !interval.is_zero()).then(|| now.steady + interval);
            self.last_read = now.steady;
        }
        self.options.shaper.incoming(now.steady, &mut self.datagrams);
        for (from, datagram) in self.datagrams.iter().filter(|(_, datagram)| !self.panel.takes(datagram)) {
            let dropped = self.endpoint.counters().all_dropped();
            self.endpoint.receive(now, from, datagram, payloads);
            if self.endpoint.counters().all_dropped() > dropped {
                self.udp.sieve.note(now.steady, from, 1);
            }
        }
        let (guests, addresses) = self.endpoint.spared();
        self.udp.sieve.review(now.steady, &self.udp.outlet, guests, || addresses);
        Ok(more)
    }

    /// Changes [`Options::read_interval`].
    pub fn set_read_interval(&mut self, interval: Duration) {
        self.options.read_interval = interval;
    }

    /// The next event. [`wait`](Self::wait) does not sleep until all are taken.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.endpoint.poll_event()
    }

    /// See [`Endpoint::take_estranged`].
    pub fn take_estranged(&mut self) -> std::collections::BTreeSet<NodeId> {
        self.endpoint.take_estranged()
    }

    /// See [`Endpoint::set_inbound_port`].
    pub fn set_inbound_port(&mut self, inbound_port: bool) {
        self.endpoint.set_inbound_port(inbound_port);
        self.note_own_address();
    }

    /// See [`Endpoint::keep_open`].
    pub fn keep_open(&mut self, node: NodeId, span: Duration) {
        self.endpoint.keep_open(self.now(), node, span);
    }

    /// See [`Endpoint::set_detour`].
    pub fn set_detour(&mut self, to: NodeId, through: Option<Peer>) {
        self.endpoint.set_detour(self.now(), to, through);
    }

    /// See [`Endpoint::take_passed_on`].
    pub fn take_passed_on(&mut self) -> crate::Size {
        self.endpoint.take_passed_on()
    }

    /// See [`Endpoint::set_credential`].
    pub fn set_credential(&mut self, credential: Option<Credential>) {
        self.endpoint.set_credential(credential);
    }

    /// See [`Endpoint::next_application`].
    pub fn next_application(&mut self) -> Option<Application> {
        self.endpoint.next_application()
    }

    /// See [`Endpoint::judge`].
    pub fn judge(
        &mut self,
        application: Application,
        verdict: Result<(), Refusal>,
        payloads: &mut Batch<Origin>,
    ) {
        self.endpoint.judge(self.now(), application, verdict, payloads);
    }

    /// See [`Endpoint::retain_members`].
    pub fn retain_members(&mut self, is_active: impl Fn(ValidatorIndex) -> bool) {
        self.endpoint.retain_members(self.now(), is_active);
    }

    /// See [`Endpoint::change_constants`].
    pub fn change_constants(&mut self, from_unix_micros: u64, constants: Constants) {
        self.endpoint.change_constants(from_unix_micros, constants);
    }

    /// See [`Endpoint::ban`].
    pub fn ban(&mut self, peer: Peer, span: Duration) {
        self.endpoint.ban(self.now(), peer, span);
    }

    /// See [`Endpoint::charge`].
    pub fn charge(&mut self, peer: Peer, work: Duration) {
        self.endpoint.charge(self.now(), peer, work);
    }

    /// See [`Endpoint::reward`].
    pub fn reward(&mut self, peer: Peer) {
        self.endpoint.reward(peer);
    }

    /// See [`Endpoint::is_banned`].
    pub fn is_banned(&self, peer: Peer) -> bool {
        self.endpoint.is_banned(self.now(), peer)
    }

    /// See [`Endpoint::prepare_keys`]. It takes about a quarter of a millisecond.
    pub fn prepare_keys(&mut self) -> bool {
        self.endpoint.prepare_keys(KEYS_PER_TURN)
    }

    /// Whether datagrams come so densely that none should wake the thread. [`next_due`](Self::next_due) will.
    pub fn is_holding_off(&self) -> bool {
        self.read_from.is_some()
    }

    /// When to flush and read, if nothing else happens.
    pub fn next_due(&self) -> Option<Instant> {
        let former = self.former.as_ref().map(|_| self.former_due);
        let (endpoint, shaper) = (self.endpoint.next_due(self.now()), self.options.shaper.next_due());
        let timers = [endpoint, shaper, self.read_from, former, self.panel.next_round];
        timers.into_iter().flatten().chain(self.udp.sieve.next_due()).min().map(|due| self.started + due)
    }

    /// The socket's sending end.
    pub fn outlet(&self) -> Outlet {
        self.udp.outlet.clone()
    }

    /// How long a payload of this priority would wait for the uplink.
    pub fn backlog(&self, priority: Priority) -> Duration {
        self.endpoint.backlog(self.now(), priority)
    }

    /// For its counters, and its peers' keys and addresses.
    pub fn endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    /// A handle for other threads.
    pub fn waker(&self) -> Waker {
        self.waker.clone()
    }

    /// The address that was bound.
    pub fn local_address(&self) -> SocketAddr {
        self.udp.local()
    }

    /// The bytes that the kernel holds for us while we are busy. Under 2 MB, ask for a higher `net.core.rmem_max`.
    pub fn receive_buffer(&self) -> io::Result<usize> {
        self.udp.receive_buffer()
    }

    fn now(&self) -> Now {
        Now { steady: self.started.elapsed(), unix_micros: (self.options.clock)() }
    }

    /// Whether the socket is to be read, and whether a waker was used. Keys are derived in place of sleeping.
    fn sleep(&mut self, deadline: Duration) -> io::Result<(bool, bool)> {
        let holding_off = self.is_holding_off();
        let until = self.next_due().map_or(deadline, |due| deadline.min(due - self.started));
        let mut span = until.saturating_sub(self.started.elapsed());
        if self.endpoint.has_events() || (!span.is_zero() && self.prepare_keys()) {
            span = Duration::ZERO;
        }
        let mut watched =
            [self.waker.fd(), self.udp.outlet.as_fd()].map(|fd| PollFd::new(fd, PollFlags::POLLIN));
        match ppoll(
            &mut watched[..if holding_off { 1 } else { 2 }],
            Some(span.min(LONGEST_SLEEP).into()),
            None,
        ) {
            Ok(_) | Err(Errno::EINTR) => {}
            Err(error) => return Err(error.into()),
        }
        let [woken, readable] = watched.map(|fd| fd.any().unwrap_or(true));
        if woken {
            self.waker.take()?;
        }
        // Once awake, for whatever reason, read: the caller's timers must not fire ahead of what has arrived.
        Ok((readable || holding_off, woken))
    }
}
