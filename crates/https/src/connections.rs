//! A listener's open connections, and who must leave when there are too many.
//!
//! A connection is *trusted* from its first request that is, and no stranger then turns it out. Until then it is a
//! stranger's. The two kinds have their own places, so neither can use up the other's. When the strangers' are all
//! taken, a newcomer takes the place of, in this order:
//!
//! 1. a connection of the address that is furthest beyond its allowance, so that a flood from one turns out only its own;
//! 2. one of an address that no trusted request has come from, since a signer's is a stranger's for a round trip too;
//! 3. one that carries no event stream;
//! 4. one of the address that had used most of the strangers' share;
//! 5. the oldest.
//!
//! When the trusted places are all taken, a newcomer waits for one. Only a [reader](Connection::set_reading) that was not
//! going to stay open gives its place up, once it has had a moment, so that no crowd of readers keeps a voter out.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::timeout;

/// The connections that an honest client may open at once, and one whose address is known.
const ALLOWANCE: usize = 16;
const KNOWN_ALLOWANCE: usize = 128;
const MAX_KNOWN: usize = 256;
/// A voter's question about its duties is answered in less, however many read.
const READERS_MOMENT: Duration = Duration::from_millis(250);

/// One open connection.
#[derive(Clone)]
pub struct Connection(Arc<State>);

struct State {
    number: u64,
    address: IpAddr,
    opened: Instant,
    is_streaming: AtomicBool,
    is_reading: AtomicBool,
    used: AtomicU64,
    closed: Notify,
}

impl Connection {
    /// One that no listener has. `from` is its client's address.
    pub fn apart(from: IpAddr) -> Self {
        Self::new(0, from)
    }

    fn new(number: u64, from: IpAddr) -> Self {
        let address = match from.to_canonical() {
            IpAddr::V6(from) => Ipv6Addr::from_bits(from.to_bits() >> 64 << 64).into(),
            from => from,
        };
        let (is_streaming, is_reading, used, closed) = Default::default();
        Self(Arc::new(State {
            number,
            address,
            opened: Instant::now(),
            is_streaming,
            is_reading,
            used,
            closed,
        }))
    }

    /// Its client's address. Of an IPv6 one only the /64 counts, since any host has all of that.
    pub fn address(&self) -> IpAddr {
        self.0.address
    }

    /// Says whether it carries an event stream, and so is in use however old it is.
    pub fn set_streaming(&self, is_streaming: bool) {
        self.0.is_streaming.store(is_streaming, Relaxed);
    }

    pub(crate) fn is_streaming(&self) -> bool {
        self.0.is_streaming.load(Relaxed)
    }

    /// Says that its request only reads, and so may be cut short for a newcomer.
    pub fn set_reading(&self) {
        self.0.is_reading.store(true, Relaxed);
    }

    /// Says what its address had used of the share when it was opened.
    pub(crate) fn set_used(&self, micros: u64) {
        self.0.used.store(micros, Relaxed);
    }

    /// Ends it, with whatever it is doing.
    pub fn close(&self) {
        self.0.closed.notify_one();
    }
}

#[derive(Default)]
struct Table {
    /// By number, and so oldest first.
    strangers: BTreeMap<u64, Connection>,
    /// The same, with whether each may stay open between requests.
    trusted: BTreeMap<u64, (Connection, bool)>,
    /// Where trusted requests have come from, the latest first.
    known: VecDeque<IpAddr>,
}

impl Table {
    fn turn_out_a_reader(&self) {
        let mut passing = self.trusted.values().filter(|(_, is_kept)| !is_kept).map(|(it, _)| it);
        let oldest = passing.find(|it| it.0.is_reading.load(Relaxed) && !it.is_streaming());
        oldest.filter(|it| it.0.opened.elapsed() >= READERS_MOMENT).inspect(|it| it.close());
    }

    fn turn_out_one(&mut self) {
        let mut held = HashMap::<IpAddr, (usize, bool)>::new();
        self.strangers.values().for_each(|it| held.entry(it.address()).or_default().0 += 1);
        self.known.iter().for_each(|address| held.entry(*address).or_default().1 = true);
        let rank = |it: &&Connection| {
            let (count, is_known) = held[&it.address()];
            let beyond = count.saturating_sub(if is_known { KNOWN_ALLOWANCE } else { ALLOWANCE });
            // Roughly, or else an address's newest would always leave.
            let used = (it.0.used.load(Relaxed) / 1000).checked_ilog(4).filter(|_| beyond == 0 && !is_known);
            (Reverse(beyond), is_known, it.is_streaming(), Reverse(used), it.0.number)
        };
        if let Some(leaver) = self.strangers.values().min_by_key(rank).cloned() {
            self.strangers.remove(&leaver.0.number);
            leaver.close();
        }
    }
}

/// A connection's entry, which goes when this is dropped.
pub(crate) struct Place {
    pub(crate) connection: Connection,
    places: usize,
    table: Arc<Mutex<Table>>,
}

impl Place {
    /// Whether a trusted request has come from its address.
    pub(crate) fn is_known(&self) -> bool {
        self.table.lock().known.contains(&self.connection.address())
    }

    /// Notes a trusted request. False if the connection is one too many to keep, and should end with the reply.
    pub(crate) fn trust(&self) -> bool {
        let (State { number, address, .. }, mut table) = (&*self.connection.0, self.table.lock());
        if table.strangers.remove(number).is_some() {
            let is_kept = table.trusted.len() < self.places;
            table.trusted.insert(*number, (self.connection.clone(), is_kept));
            table.known.retain(|known| known != address);
            table.known.push_front(*address);
            table.known.truncate(MAX_KNOWN);
        }
        table.trusted.get(number).is_some_and(|(_, is_kept)| *is_kept)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let (number, mut table) = (self.connection.0.number, self.table.lock());
        table.strangers.remove(&number);
        table.trusted.remove(&number);
    }
}

/// Dropping this closes them all.
pub(crate) struct Connections {
    places: usize,
    admitted: u64,
    table: Arc<Mutex<Table>>,
    tasks: JoinSet<()>,
}

impl Connections {
    /// Strangers get `places`. So do trusted connections that stay open, and as many again that end with their reply.
    pub(crate) fn new(places: usize) -> Self {
        Self { places, admitted: 0, table: Arc::default(), tasks: JoinSet::new() }
    }

    /// Where trusted requests have come from.
    pub(crate) fn known(&self) -> Vec<IpAddr> {
        self.table.lock().known.clone().into()
    }

    /// Whether it is this machine's own address, or one that a trusted request has come from.
    pub(crate) fn may_be_a_writers(&self, from: IpAddr) -> bool {
        let is_own =
            [Ipv4Addr::LOCALHOST.into(), IpAddr::from(Ipv6Addr::LOCALHOST)].contains(&from.to_canonical());
        is_own || self.table.lock().known.contains(&Connection::apart(from).address())
    }

    /// Waits until a newcomer can be given a place. Meanwhile later ones are in the kernel's queue.
    pub(crate) async fn room(&mut self) {
        while self.tasks.try_join_next().is_some() {}
        while self.table.lock().trusted.len() >= 2 * self.places {
            self.table.lock().turn_out_a_reader();
            _ = timeout(READERS_MOMENT / 10, self.tasks.join_next()).await;
        }
    }

    /// Runs what `serve` makes, unless the connection is closed first.
    pub(crate) async fn admit<F>(&mut self, from: IpAddr, serve: impl FnOnce(Place) -> F)
    where
        F: Future + Send + 'static,
    {
        self.admitted += 1;
        let connection = Connection::new(self.admitted, from);
        {
            let mut table = self.table.lock();
            if table.strangers.len() >= self.places {
                table.turn_out_one();
            }
            table.strangers.insert(self.admitted, connection.clone());
        }
        let serve =
            serve(Place { connection: connection.clone(), places: self.places, table: self.table.clone() });
        self.tasks.spawn(async move {
            tokio::select! {
                biased;
                () = connection.0.closed.notified() => {}
                _ = serve => {}
            }
        });
        // Lets it read its request, and its predecessor close, before the next of a flood is taken.
        tokio::task::yield_now().await;
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::{Sender, channel};

    use super::*;

    const PLACES: usize = 512;

    fn host(number: usize) -> IpAddr {
        [10, 0, (number >> 8) as u8, number as u8].into()
    }

    /// A connection that lasts until it is turned out or the sender is dropped.
    async fn connect(connections: &mut Connections, from: IpAddr, first: impl FnOnce(&Place)) -> Sender<()> {
        let (sender, receiver) = channel();
        connections.room().await;
        let serve = |place| {
            first(&place);
            async move { (receiver.await, place).0 }
        };
        connections.admit(from, serve).await;
        sender
    }

    fn idle(_: &Place) {}

    fn trusted(place: &Place) {
        place.trust();
    }

    #[tokio::test]
    async fn a_flood_turns_out_only_its_own_oldest() {
        let mut connections = Connections::new(PLACES);
        let signer = connect(&mut connections, host(1), trusted).await;
        let builder = connect(&mut connections, host(2), idle).await;
        let mut flood = Vec::new();
        for _ in 0..2 * PLACES {
            flood.push(connect(&mut connections, host(1), idle).await);
        }
        assert!(!signer.is_closed() && !builder.is_closed());
        let (gone, left) = flood.split_at(PLACES + 1);
        assert!(gone.iter().all(Sender::is_closed) && !left.iter().any(Sender::is_closed));
    }

    #[tokio::test]
    async fn a_flood_from_one_ipv6_network_is_one_flood() {
        let mut connections = Connections::new(PLACES);
        let in_network = |network, host| IpAddr::from([0x2001, 0xdb8, 0, network, 0, 0, 0, host]);
        let (builder, mut flood) = (connect(&mut connections, in_network(1, 1), idle).await, Vec::new());
        for host in 0..2 * PLACES as u16 {
            flood.push(connect(&mut connections, in_network(2, host), idle).await);
        }
        assert!(!builder.is_closed());
    }

    #[tokio::test]
    async fn a_flood_from_many_addresses_spares_newcomers_streams_and_an_address_that_had_the_token() {
        let mut connections = Connections::new(PLACES);
        drop(connect(&mut connections, host(1), trusted).await);
        let mut spared =
            vec![connect(&mut connections, host(2), |it| it.connection.set_streaming(true)).await];
        let mut flood = Vec::new();
        for at in 0..2 * PLACES {
            flood.push(connect(&mut connections, host(100 + at), idle).await);
            if at < 8 {
                spared.push(connect(&mut connections, host(1), idle).await);
            } else if (PLACES + 100..PLACES + 108).contains(&at) {
                spared.push(connect(&mut connections, host(3), idle).await);
            }
        }
        assert!(!spared.iter().any(Sender::is_closed) && flood[..PLACES].iter().all(Sender::is_closed));
    }

    #[tokio::test]
    async fn a_crowd_of_trusted_readers_keeps_no_newcomer_out() {
        let (mut connections, mut crowd) = (Connections::new(PLACES), Vec::new());
        for at in 0..2 * PLACES {
            let first = |place: &Place| {
                place.trust();
                if at != PLACES {
                    place.connection.set_reading();
                }
            };
            crowd.push(connect(&mut connections, host(1), first).await);
        }
        timeout(100 * READERS_MOMENT, connections.room()).await.unwrap();
        assert!((0..crowd.len()).filter(|at| crowd[*at].is_closed()).eq([PLACES + 1]));
    }

    #[tokio::test]
    async fn trusted_connections_beyond_their_places_are_not_kept_and_then_a_newcomer_waits() {
        let (mut connections, mut writers) = (Connections::new(PLACES), Vec::new());
        for at in 0..2 * PLACES {
            let first = |place: &Place| assert_eq!(place.trust(), at < PLACES);
            writers.push(connect(&mut connections, host(1), first).await);
        }
        assert!(timeout(Duration::from_millis(10), connections.room()).await.is_err());
        assert!(!writers.iter().any(Sender::is_closed));
        writers.pop();
        connections.room().await;
    }
}
