//! Which of the host's addresses a datagram leaves from, on a socket that is bound to all of them.
//!
//! The system would take the one that it prefers, and NATs and firewalls drop an answer from an address that was not
//! called. So a caller is answered from the address that it called, and all else leaves from the roster's,
//! [while that works](super::panel).

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use crate::LEASE;

/// All members, and as many others. Beyond that, a new caller is treated like a roster node.
const MOST_CALLERS: usize = 32 * 1024;
/// While a caller renews its call, as it does each second, a forged one to another address changes nothing.
const FIRM_FOR: Duration = Duration::from_millis(2500);
/// How long the roster's address is left alone once the system has refused it. A floating one may come back.
const RETRY_AFTER: Duration = Duration::from_secs(4);

#[derive(Debug, Default)]
pub(super) struct Sources {
    listed: Option<IpAddr>,
    refused_until: Option<Instant>,
    pub(super) prefers_systems: bool,
    /// Which address each has called, and when.
    callers: HashMap<SocketAddr, (IpAddr, Instant)>,
    /// Until then, some caller needs another address than the roster's.
    differs_until: Option<Instant>,
    next_sweep: Option<Instant>,
}

/// Whether a datagram can go from the one to the other.
pub(super) fn suits(source: IpAddr, to: SocketAddr) -> bool {
    source.is_ipv4() == to.is_ipv4() && source.is_loopback() == to.ip().is_loopback()
}

impl Sources {
    pub(super) fn listed(&self) -> Option<IpAddr> {
        self.listed
    }

    pub(super) fn set_listed(&mut self, listed: Option<IpAddr>) {
        if std::mem::replace(&mut self.listed, listed) != listed {
            self.refused_until = None;
            self.differs_until = self.callers.values().map(|(_, at)| *at + LEASE).max();
        }
    }

    pub(super) fn called(&mut self, now: Instant, caller: SocketAddr, local: IpAddr) {
        if self.next_sweep.is_none_or(|due| due <= now) {
            self.callers.retain(|_, (_, at)| now < *at + LEASE);
            self.next_sweep = Some(now + LEASE);
        }
        let may_note = match self.callers.get(&caller) {
            Some(&(last, at)) => last == local || at + FIRM_FOR <= now,
            None => self.callers.len() < MOST_CALLERS,
        };
        if may_note {
            self.callers.insert(caller, (local, now));
            if Some(local) != self.listed {
                self.differs_until = Some(now + LEASE);
            }
        }
    }

    /// `None` leaves it to the system.
    pub(super) fn choose(&self, now: Instant, to: SocketAddr) -> Option<IpAddr> {
        let lasts = |until: Option<Instant>| until.is_some_and(|until| now < until);
        let called =
            (self.prefers_systems || lasts(self.differs_until)).then(|| self.callers.get(&to)).flatten();
        (called.filter(|(_, at)| now < *at + LEASE).map(|(local, _)| *local)).or(self
            .listed
            .filter(|it| suits(*it, to) && !self.prefers_systems && !lasts(self.refused_until)))
    }

    /// The system will not send from this address: it belongs to a NAT, or has been taken away.
    pub(super) fn refused(&mut self, now: Instant, source: IpAddr, to: SocketAddr) {
        self.callers.remove(&to);
        if Some(source) == self.listed {
            self.refused_until = Some(now + RETRY_AFTER);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn host(last: u8) -> IpAddr {
        [192, 0, 2, last].into()
    }

    #[test]
    fn a_caller_keeps_the_address_that_it_calls_for_as_long_as_it_does() {
        let (mut sources, start, caller) = (Sources::default(), Instant::now(), (host(9), 9).into());
        sources.set_listed(Some(host(1)));
        sources.called(start, caller, host(2));
        sources.called(start + FIRM_FOR / 2, caller, host(3));
        let chosen = [FIRM_FOR, LEASE].map(|after| sources.choose(start + after, caller));
        assert_eq!(chosen, [Some(host(2)), Some(host(1))]);
        sources.called(start + FIRM_FOR, caller, host(3));
        assert_eq!(sources.choose(start + LEASE, caller), Some(host(3)));
    }

    #[test]
    fn forged_calls_fill_a_bounded_table_that_empties_again() {
        let (mut sources, start) = (Sources::default(), Instant::now());
        (0..=u16::MAX).for_each(|port| sources.called(start, (host(9), port).into(), host(1)));
        assert_eq!(sources.callers.len(), MOST_CALLERS);
        sources.called(start + LEASE, (host(8), 9).into(), host(1));
        assert_eq!(sources.callers.len(), 1);
    }
}
