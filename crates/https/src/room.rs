//! What connections hold for as long as their clients like, and who must give it up when there is too little.
//!
//! Event streams, and room for bodies and for replies that are not yet read, go first come, first served. When they run
//! out, a newcomer may close a connection that has stopped reading, or that holds more than its part. So what one idle
//! connection or one address holds is denied to nobody.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::connections::Connection;
use crate::share::{Account, apart};

/// A paced reply of which nothing has been taken for this long is nobody's.
const STALLED: Duration = Duration::from_secs(10);
/// Any other is by then, if a newcomer needs its room.
const PAUSED: Duration = Duration::from_secs(2);
/// And by then in any case, since what it shares with the rest of the process may have been replaced.
const ABANDONED: Duration = Duration::from_secs(120);
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Something that there is a fixed amount of.
pub struct Room {
    size: usize,
    kind: Kind,
    holdings: Mutex<Holdings>,
    /// Those that wait for it, the latest last.
    line: Mutex<Vec<Arc<Notify>>>,
}

#[derive(PartialEq)]
enum Kind {
    /// They may have nothing to send, and so never stall.
    Streams,
    /// They leave slowly whatever their clients do, so a newcomer cannot wait for them.
    PacedReplies,
    /// They leave as fast as they are read, and yield only when they are not.
    Replies,
    /// They grow as they arrive, have a timeout of their own, and yield only to another address.
    Bodies,
}

#[derive(Default)]
struct Holdings {
    given: u64,
    /// By number, and so oldest first.
    open: BTreeMap<u64, Holding>,
}

struct Holding {
    connection: Connection,
    amount: usize,
    /// The address of its bytes. Holdings of the same bytes count once.
    shares: Option<usize>,
    /// The pieces that wait for its client.
    unsent: usize,
    moved: Instant,
    /// A stranger's connection also waits for its turns, which is not its client's fault.
    account: Option<Account>,
}

impl Holding {
    fn new(connection: &Connection, amount: usize, shares: Option<usize>) -> Self {
        let (connection, account) = (connection.clone(), Account::current());
        Self { connection, amount, shares, unsent: 0, moved: Instant::now(), account }
    }

    fn is_unread_for(&self, span: Duration) -> bool {
        self.unsent > 0
            && self.moved.elapsed() >= span
            && !self.account.as_ref().is_some_and(Account::is_in_line)
    }
}

fn total<'a>(holdings: impl Iterator<Item = &'a Holding>) -> usize {
    let (mut own, mut shared) = (0, HashMap::new());
    for it in holdings {
        match it.shares {
            Some(bytes) => _ = shared.insert(bytes, it.amount),
            None => own += it.amount,
        }
    }
    own + shared.values().sum::<usize>()
}

/// Gives its amount back when it is dropped.
pub struct Held {
    room: Arc<Room>,
    number: u64,
}

impl Room {
    /// Places for event streams.
    pub fn for_streams(count: usize) -> Arc<Self> {
        Self::new(count, Kind::Streams)
    }

    /// For replies that leave within a share of the uplink.
    pub fn for_paced_replies(bytes: usize) -> Arc<Self> {
        Self::new(bytes, Kind::PacedReplies)
    }

    pub(crate) fn for_replies(bytes: usize) -> Arc<Self> {
        Self::new(bytes, Kind::Replies)
    }

    /// For the bodies of requests.
    pub fn for_bodies(bytes: usize) -> Arc<Self> {
        Self::new(bytes, Kind::Bodies)
    }

    fn new(size: usize, kind: Kind) -> Arc<Self> {
        Arc::new(Self { size, kind, holdings: Mutex::default(), line: Mutex::default() })
    }

    /// Takes what is free, or else closes as many connections as it must and may. None if that would not be enough.
    pub fn take(self: &Arc<Self>, amount: usize, connection: &Connection) -> Option<Held> {
        self.admit(Holding::new(connection, amount, None)).ok()
    }

    /// The same for a reply, which `shares` the bytes at some address with others. One of any size fits, and leaves some room.
    pub(crate) fn take_for_reply(
        self: &Arc<Self>,
        amount: usize,
        shares: Option<usize>,
        connection: &Connection,
    ) -> Option<Held> {
        self.admit(Holding::new(connection, amount.min(self.size / 4 * 3), shares)).ok()
    }

    /// The same, but waits for room. The latest goes first, so a backlog of clients that do not read holds up no newcomer.
    pub(crate) async fn wait_for(self: &Arc<Self>, amount: usize, connection: &Connection) -> Option<Held> {
        let (room, mut newcomer) =
            (self.clone(), Holding::new(connection, amount.min(self.size / 4 * 3), None));
        let in_line = async move {
            let waiter = Waiter(&room, Arc::default());
            room.line.lock().push(waiter.1.clone());
            loop {
                if !room.line.lock().last().is_some_and(|it| Arc::ptr_eq(it, &waiter.1)) {
                    waiter.1.notified().await;
                    continue;
                }
                newcomer = match room.admit(newcomer) {
                    Ok(held) => return held,
                    Err(turned_away) => turned_away,
                };
                _ = timeout(LOOK_EVERY, waiter.1.notified()).await;
            }
        };
        apart(in_line).await.ok()
    }

    fn call_the_next(&self) {
        self.line.lock().last().inspect(|it| it.notify_one());
    }

    fn admit(self: &Arc<Self>, newcomer: Holding) -> Result<Held, Holding> {
        let mut holdings = self.holdings.lock();
        let leavers = match self.kind {
            Kind::Replies => self.who_does_not_read(&holdings.open, &newcomer),
            _ => self.who_must_leave(&holdings.open, newcomer.amount, newcomer.connection.address()),
        };
        let Some(leavers) = leavers else { return Err(newcomer) };
        close(&mut holdings.open, leavers);
        self.mark(&newcomer, true);
        holdings.given += 1;
        let number = holdings.given;
        holdings.open.insert(number, newcomer);
        Ok(Held { room: self.clone(), number })
    }

    /// A stream's request has a body and a reply too, whose rooms must leave the mark alone.
    fn mark(&self, holding: &Holding, is_streaming: bool) {
        if self.kind == Kind::Streams {
            holding.connection.set_streaming(is_streaming);
        }
    }

    /// As few as will do, of those that have gone unread for longest.
    fn who_does_not_read(&self, open: &BTreeMap<u64, Holding>, newcomer: &Holding) -> Option<Vec<u64>> {
        let (mut unread, read): (Vec<_>, Vec<_>) = open.iter().partition(|(_, it)| it.is_unread_for(PAUSED));
        unread.sort_by_key(|(_, it)| Reverse(it.moved));
        let fits = |kept: usize| {
            total(read.iter().chain(&unread[..kept]).map(|(_, it)| *it).chain([newcomer])) <= self.size
        };
        let not_abandoned = unread.partition_point(|(_, it)| it.moved.elapsed() < ABANDONED);
        let kept = Vec::from_iter(0..=not_abandoned).partition_point(|kept| fits(*kept)).checked_sub(1)?;
        Some(unread[kept..].iter().map(|(number, _)| **number).collect())
    }

    fn who_must_leave(&self, open: &BTreeMap<u64, Holding>, wanted: usize, from: IpAddr) -> Option<Vec<u64>> {
        if total(open.values()) + wanted <= self.size {
            return Some(Vec::new());
        }
        let mut totals = HashMap::from([(from, wanted)]);
        open.values().for_each(|it| *totals.entry(it.connection.address()).or_default() += it.amount);
        let (mut staying, mut leaving) = (Vec::from_iter(open.iter().rev()), Vec::new());
        while totals.values().sum::<usize>() > self.size {
            let claim = |it: &Holding| {
                let (address, is_stalled) = (it.connection.address(), it.moved.elapsed() >= STALLED);
                let is_stalled = is_stalled && self.kind == Kind::PacedReplies;
                let has_more = if address == from {
                    it.amount > wanted && self.kind != Kind::Bodies
                } else {
                    totals[&address] > totals[&from]
                };
                (is_stalled || has_more).then_some((is_stalled, totals[&address], it.amount))
            };
            // Of equals this gives the last, which is the oldest.
            let claims = staying.iter().enumerate().filter_map(|(at, (_, it))| Some((claim(it)?, at)));
            let (number, holding) = staying.remove(claims.max()?.1);
            *totals.get_mut(&holding.connection.address())? -= holding.amount;
            leaving.push(*number);
        }
        Some(leaving)
    }
}

/// A place in a room's line.
struct Waiter<'a>(&'a Room, Arc<Notify>);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.line.lock().retain(|it| !Arc::ptr_eq(it, &self.1));
        self.0.call_the_next();
    }
}

fn close(open: &mut BTreeMap<u64, Holding>, leavers: Vec<u64>) {
    leavers.iter().filter_map(|number| open.remove(number)).for_each(|it| it.connection.close());
}

impl Held {
    /// Takes more, as [`Room::take`] does, or only what is free.
    pub fn grow(&self, amount: usize, may_close: bool) -> Option<()> {
        let open = &mut self.room.holdings.lock().open;
        let from = open.get(&self.number)?.connection.address();
        let leavers = self.room.who_must_leave(open, amount, from).filter(|it| may_close || it.is_empty())?;
        close(open, leavers);
        open.get_mut(&self.number).map(|holding| holding.amount += amount)
    }

    /// Notes that its client has taken some of the reply.
    pub fn has_moved(&self) {
        self.change(|it| it.moved = Instant::now());
    }

    /// Says what the reply has come to hold. It is about what was waited for.
    pub(crate) fn settle(&self, amount: usize, shares: Option<usize>) {
        self.change(|it| (it.amount, it.shares) = (amount.min(self.room.size / 4 * 3), shares));
        self.room.call_the_next();
    }

    /// The same bytes, which keep the room until the socket has taken them.
    pub(crate) fn lend(self: &Arc<Self>, bytes: Bytes) -> Bytes {
        self.change(|it| (it.unsent, it.moved) = (it.unsent + 1, Instant::now()));
        Bytes::from_owner(Unsent(bytes, self.clone()))
    }

    fn change(&self, change: impl FnOnce(&mut Holding)) {
        self.room.holdings.lock().open.get_mut(&self.number).map(change);
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.room.holdings.lock().open.remove(&self.number).inspect(|it| self.room.mark(it, false));
        self.room.call_the_next();
    }
}

struct Unsent(Bytes, Arc<Held>);

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Unsent {
    fn drop(&mut self) {
        self.1.change(|it| (it.unsent, it.moved) = (it.unsent - 1, Instant::now()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn from(host: u8) -> Connection {
        Connection::apart([192, 0, 2, host].into())
    }

    fn is_open(held: &Held) -> bool {
        held.room.holdings.lock().open.contains_key(&held.number)
    }

    #[test]
    fn one_address_keeps_only_the_streams_that_nobody_else_wants() {
        let room = Room::for_streams(64);
        let take_all = |host| Vec::from_iter(std::iter::from_fn(|| room.take(1, &from(host))));
        let (idle, builder) = (take_all(1), take_all(2));
        assert_eq!((idle.len(), builder.len(), take_all(1).len()), (64, 32, 0));
        assert!(!idle[..32].iter().any(is_open) && idle[32..].iter().chain(&builder).all(is_open));
    }

    #[test]
    fn a_connection_counts_as_a_stream_s_for_as_long_as_that_lasts() {
        let (connection, bodies) = (from(1), Room::for_bodies(100));
        let body = bodies.take(1, &connection).unwrap();
        let stream = Room::for_streams(1).take(1, &connection).unwrap();
        drop((body, bodies.take(1, &connection)));
        assert!(connection.is_streaming());
        drop(stream);
        assert!(!connection.is_streaming());
    }

    #[test]
    fn a_large_reply_yields_to_a_small_one_but_to_its_like_only_once_it_has_stalled() {
        let room = Room::for_paced_replies(100);
        let large = room.take(99, &from(1)).unwrap();
        assert!(room.take(99, &from(2)).is_none() && is_open(&large));
        room.holdings.lock().open.values_mut().for_each(|it| it.moved -= STALLED);
        let next = room.take(99, &from(2)).unwrap();
        assert!(!is_open(&large));
        assert!(room.take(2, &from(2)).is_some() && !is_open(&next));
    }

    #[test]
    fn a_reply_that_is_read_yields_to_nobody_and_of_the_unread_only_the_oldest_do() {
        let room = Room::for_replies(100);
        let take = |amount| room.take_for_reply(amount, None, &from(1)).map(Arc::new);
        let held = [30, 30, 30].map(|amount| take(amount).unwrap());
        let _pieces = [&held[1], &held[2]].map(|it| it.lend(Bytes::new()));
        assert!(take(20).is_none());
        for (nth, it) in (1..).zip(room.holdings.lock().open.values_mut()) {
            it.moved -= PAUSED * nth;
        }
        assert!(take(71).is_none() && held.iter().all(|it| is_open(it)));
        assert!(take(20).is_some());
        assert_eq!(held.each_ref().map(|it| is_open(it)), [true, true, false]);
    }

    #[test]
    fn replies_of_the_same_bytes_count_once() {
        let room = Room::for_replies(100);
        let alike = Vec::from_iter((0..9).map_while(|_| room.take_for_reply(60, Some(1), &from(1))));
        assert!(alike.len() == 9 && room.take_for_reply(60, Some(2), &from(1)).is_none());
    }
}
