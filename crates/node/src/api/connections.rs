//! What connections hold for as long as their clients like, and who must give it up when there is too little.
//!
//! Event streams, and room for bodies and for replies that are not yet read, go first come, first served. When they run
//! out, a newcomer may close a connection that has stopped reading, or that holds more than its part. So what one idle
//! connection or one address holds is denied to nobody.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use https::Connection;
pub(super) use https::Trust;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A reply of which nothing has been taken for this long is nobody's.
const STALLED: Duration = Duration::from_secs(10);

/// Something that there is a fixed amount of.
pub(super) struct Room {
    size: usize,
    kind: Kind,
    holdings: Mutex<Holdings>,
}

#[derive(PartialEq)]
enum Kind {
    /// They may have nothing to send, and so never stall.
    Streams,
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
    moved: Instant,
}

/// Gives its amount back when it is dropped.
pub(super) struct Held {
    room: Arc<Room>,
    number: u64,
}

impl Room {
    pub(super) fn for_streams(count: usize) -> Arc<Self> {
        Arc::new(Self { size: count, kind: Kind::Streams, holdings: Mutex::default() })
    }

    pub(super) fn for_replies(bytes: usize) -> Arc<Self> {
        Arc::new(Self { size: bytes, kind: Kind::Replies, holdings: Mutex::default() })
    }

    pub(super) fn for_bodies(bytes: usize) -> Arc<Self> {
        Arc::new(Self { size: bytes, kind: Kind::Bodies, holdings: Mutex::default() })
    }

    /// Takes what is free, or else closes as many connections as it must and may. None if that would not be enough.
    pub(super) fn take(self: &Arc<Self>, amount: usize, connection: &Connection) -> Option<Held> {
        let mut holdings = self.holdings.lock();
        self.make_room(&mut holdings.open, amount, connection.address(), true)?;
        connection.set_streaming(self.kind == Kind::Streams);
        holdings.given += 1;
        let number = holdings.given;
        holdings
            .open
            .insert(number, Holding { connection: connection.clone(), amount, moved: Instant::now() });
        Some(Held { room: self.clone(), number })
    }

    fn make_room(
        &self,
        open: &mut BTreeMap<u64, Holding>,
        wanted: usize,
        from: IpAddr,
        may_close: bool,
    ) -> Option<()> {
        if open.values().map(|it| it.amount).sum::<usize>() + wanted > self.size {
            for number in may_close.then(|| self.who_must_leave(open, wanted, from))?? {
                open.remove(&number).inspect(|holding| holding.connection.close());
            }
        }
        Some(())
    }

    fn who_must_leave(&self, open: &BTreeMap<u64, Holding>, wanted: usize, from: IpAddr) -> Option<Vec<u64>> {
        let mut totals = HashMap::from([(from, wanted)]);
        open.values().for_each(|it| *totals.entry(it.connection.address()).or_default() += it.amount);
        let (mut staying, mut leaving) = (Vec::from_iter(open.iter().rev()), Vec::new());
        while totals.values().sum::<usize>() > self.size {
            let claim = |it: &Holding| {
                let (address, is_stalled) = (it.connection.address(), it.moved.elapsed() >= STALLED);
                let is_stalled = is_stalled && self.kind == Kind::Replies;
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

impl Held {
    /// Takes more, as [`Room::take`] does, or only what is free.
    pub(super) fn grow(&self, amount: usize, may_close: bool) -> Option<()> {
        let open = &mut self.room.holdings.lock().open;
        let from = open.get(&self.number)?.connection.address();
        self.room.make_room(open, amount, from, may_close)?;
        open.get_mut(&self.number).map(|holding| holding.amount += amount)
    }

    /// Notes that its client has taken some of the reply.
    pub(super) fn has_moved(&self) {
        if let Some(holding) = self.room.holdings.lock().open.get_mut(&self.number) {
            holding.moved = Instant::now();
        }
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.room.holdings.lock().open.remove(&self.number).inspect(|it| it.connection.set_streaming(false));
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
    fn a_large_reply_yields_to_a_small_one_but_to_its_like_only_once_it_has_stalled() {
        let room = Room::for_replies(100);
        let large = room.take(99, &from(1)).unwrap();
        assert!(room.take(99, &from(2)).is_none() && is_open(&large));
        room.holdings.lock().open.values_mut().for_each(|it| it.moved -= STALLED);
        let next = room.take(99, &from(2)).unwrap();
        assert!(!is_open(&large));
        assert!(room.take(2, &from(2)).is_some() && !is_open(&next));
    }
}
