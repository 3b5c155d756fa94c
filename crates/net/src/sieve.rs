//! Has the kernel drop a flood, so that it takes neither a thread's time nor the room in a socket's queue.
//!
//! While a socket wastes more than its allowance, each *source* that is over its own is shut out: a subnet, a host, or
//! one port of a host. No source is shut out that includes an address which the socket's owner spares. A sample still
//! passes, and shows when the flood has ended. Sources that each stay small, as forged ones can, are not stopped.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::time::Duration;

use nix::libc::{
    BPF_ABS, BPF_ALU, BPF_B, BPF_H, BPF_IMM, BPF_JA, BPF_JEQ, BPF_JMP, BPF_JSET, BPF_LD, BPF_MEM, BPF_RET,
    BPF_RSH, BPF_ST, SKF_AD_OFF, SKF_AD_RANDOM, SKF_NET_OFF,
};
use socket2::{SockFilter, SockRef};

use crate::failures::{Block, host_of, subnet_of};
use crate::{PublicKey, Quota, Rate};

/// In datagrams that are read for nothing, each about two microseconds.
const OF_ALL: Rate = Rate { per_second: 10_000, burst: 1024 };
/// As many as are taken from all strangers. Whoever forges a newcomer's address must keep this up to shut it out.
const OF_SOURCE: Rate = Rate::per_second(1024);
/// Its hosts that are shut out one by one do not count, so it takes many to shut out their neighbours.
const OF_SUBNET: Rate = Rate::per_second(8 * OF_SOURCE.per_second);
/// One in so many passes.
const SAMPLE: u32 = 256;
/// So a flood cannot rest and come back for each slot's votes.
const LONGEST_DEBT: Duration = Duration::from_secs(30);
const REVIEW_EVERY: Duration = Duration::from_millis(20);
/// How soon a source is let in that has come to be spared.
const RENEW_EVERY: Duration = Duration::from_secs(1);
const MOST_COUNTED: usize = 8192;
/// Their program fits the 20 KiB that older kernels allow a socket.
const MOST_SHUT: usize = 128;
const MOST_GUESTS: usize = 64;
/// Where a datagram names its sender, counted from the UDP header.
const HINT_AT: i32 = 8 + 4;

type Source = (Block, Option<u16>);

/// See the [module](self). Times are by a steady clock.
#[derive(Default)]
pub struct Sieve {
    all: Quota,
    sources: HashMap<Source, Quota>,
    /// The worst of them, from when they are over their allowance until it is whole again.
    flooding: HashSet<Source>,
    /// Those of these that are not spared.
    shut: HashSet<Source>,
    next_review: Duration,
    next_renewal: Duration,
}

impl Sieve {
    /// What came `from` there has wasted as much as so many datagrams.
    pub fn note(&mut self, now: Duration, from: SocketAddr, cost: u64) {
        let is_sample = sources_of(from).iter().any(|source| self.shut.contains(source));
        if !is_sample && self.all.spend(OF_ALL, cost, now) {
            return;
        }
        let [_, host, _] = sources_of(from);
        let is_over = self.sources.get(&host).is_some_and(|it| !it.wait(OF_SOURCE, 0, now).is_zero());
        let stands_alone = self.flooding.contains(&host) || (is_over && self.flooding.len() < MOST_SHUT);
        for source in sources_of(from).into_iter().skip(stands_alone.into()) {
            if self.sources.len() < MOST_COUNTED || self.sources.contains_key(&source) {
                let cost = if is_sample { cost * u64::from(SAMPLE) } else { cost };
                let quota = self.sources.entry(source).or_default();
                quota.charge(allowance(&source), cost, now);
                quota.forgive(allowance(&source), LONGEST_DEBT, now);
            }
            // Its ports need no entries of their own.
            if self.shut.contains(&source) {
                break;
            }
        }
    }

    /// When to [review](Self::review), if nothing else happens.
    pub fn next_due(&self) -> Option<Duration> {
        (!self.sources.is_empty()).then_some(self.next_review)
    }

    /// Sets the socket's filter, if that is due. Datagrams that name one of the `guests` pass from anywhere.
    pub fn review<I: IntoIterator<Item = SocketAddr>>(
        &mut self,
        now: Duration,
        socket: &impl AsFd,
        guests: &[PublicKey],
        spared: impl FnOnce() -> I,
    ) {
        if self.next_due().is_none_or(|due| now < due) {
            return;
        }
        self.next_review = now + REVIEW_EVERY;
        self.sources.retain(|it, quota| !quota.wait(allowance(it), allowance(it).burst - 1, now).is_zero());
        let debts = self
            .sources
            .iter()
            .map(|(source, quota)| (Reverse(quota.wait(allowance(source), 0, now)), *source));
        let mut debts =
            Vec::from_iter(debts.filter(|(debt, it)| !debt.0.is_zero() || self.flooding.contains(it)));
        debts.sort_unstable();
        let flooding = debts.into_iter().take(MOST_SHUT).map(|(_, source)| source).collect();
        if self.flooding == flooding && (self.flooding.is_empty() || now < self.next_renewal) {
            return;
        }
        (self.flooding, self.next_renewal) = (flooding, now + RENEW_EVERY);
        let mut shut = self.flooding.clone();
        spared().into_iter().flat_map(sources_of).for_each(|source| _ = shut.remove(&source));
        if shut != self.shut {
            // If the kernel refuses, all is read.
            if shut.is_empty() || SockRef::from(socket).attach_filter(&program(&shut, guests)).is_err() {
                Self::lift(socket);
                shut.clear();
            }
            self.shut = shut;
        }
    }

    /// Takes the filter off a socket, if it has one. A connection inherits its listener's.
    pub fn lift(socket: &impl AsFd) {
        let _ = SockRef::from(socket).detach_filter();
    }
}

fn sources_of(address: SocketAddr) -> [Source; 3] {
    [(subnet_of(address), None), (host_of(address), None), (host_of(address), Some(address.port()))]
}

fn is_subnet(((length, _), _): &Source) -> bool {
    !length.is_multiple_of(32)
}

fn allowance(source: &Source) -> Rate {
    if is_subnet(source) { OF_SUBNET } else { OF_SOURCE }
}

/// Classic BPF, which needs no privilege. It notes a packet's host in the cells 0 and 1, its port in cell 2,
/// and in cell 3 what its subnet has of cell 0.
fn program(shut: &HashSet<Source>, guests: &[PublicKey]) -> Vec<SockFilter> {
    /// The upper half of an IPv4 host. No packet comes from such an IPv6 one.
    const IPV4: u32 = u32::MAX;
    let branch = |code: u32, operand, yes, no| SockFilter::new(code as u16, yes, no, operand);
    let plain = |code, operand| branch(code, operand, 0, 0);
    let load = |size, at: i32| plain(BPF_LD | BPF_ABS | size, at.cast_unsigned());
    let word = |at| load(0, at);
    let (pass, drop) = (|| plain(BPF_RET, u32::MAX), || plain(BPF_RET, 0));

    let mut program =
        vec![word(SKF_AD_OFF + SKF_AD_RANDOM), branch(BPF_JMP | BPF_JSET, SAMPLE - 1, 1, 0), pass()];
    for guest in guests.iter().take(MOST_GUESTS) {
        program.extend([
            word(HINT_AT),
            branch(BPF_JMP | BPF_JEQ, u32::from_be_bytes(guest.hint()), 0, 1),
            pass(),
        ]);
    }
    let lower_half = |bits_of_host| {
        [word(SKF_NET_OFF + 12), plain(BPF_ST, 0), plain(BPF_ALU | BPF_RSH, bits_of_host), plain(BPF_ST, 3)]
            .into_iter()
    };
    let of_ipv4 = Vec::from_iter(lower_half(8).chain([plain(BPF_LD | BPF_IMM, IPV4)]));
    let past_those = plain(BPF_JMP | BPF_JA, of_ipv4.len() as u32);
    let of_ipv6 = Vec::from_iter(lower_half(16).chain([word(SKF_NET_OFF + 8), past_those]));
    program.extend([load(BPF_B, SKF_NET_OFF), branch(BPF_JMP | BPF_JSET, 0x20, 0, of_ipv6.len() as u8)]);
    program.extend(of_ipv6.into_iter().chain(of_ipv4));
    program.extend([plain(BPF_ST, 1), load(BPF_H, 0), plain(BPF_ST, 2)]);
    for source @ &((length, bits), port) in shut {
        let lower_bits = (length - 1) % 32 + 1;
        let lower = (if is_subnet(source) { 3 } else { 0 }, (bits % (1 << lower_bits)) as u32);
        let upper = (1, if length <= 32 { IPV4 } else { (bits >> lower_bits) as u32 });
        let cells = Vec::from_iter([lower, upper].into_iter().chain(port.map(|it| (2, it.into()))));
        for (nth, &(cell, value)) in cells.iter().enumerate() {
            let rest = 2 * (cells.len() - nth) as u8 - 1;
            program.extend([plain(BPF_LD | BPF_MEM, cell), branch(BPF_JMP | BPF_JEQ, value, 0, rest)]);
        }
        program.push(drop());
    }
    program.push(pass());
    program
}

#[cfg(test)]
mod tests {
    use std::net::{IpAddr, UdpSocket};

    use super::*;

    const GUEST: PublicKey = PublicKey([7; 32]);

    /// Whether most of what `from` sends arrives. The `friend`, which is spared, marks the end.
    fn passes(from: &UdpSocket, byte: u8, to: &UdpSocket, friend: &UdpSocket) -> bool {
        let send = |from: &UdpSocket, bytes: &[u8]| {
            from.send_to(bytes, (from.local_addr().unwrap().ip(), to.local_addr().unwrap().port())).unwrap()
        };
        (0..40).for_each(|_| _ = send(from, &[byte; 32]));
        send(friend, &[0; 33]);
        std::iter::repeat_with(|| to.recv(&mut [0; 64]).unwrap()).take_while(|length| *length == 32).count()
            > 20
    }

    #[test]
    fn only_the_sources_of_a_flood_are_shut_out_and_only_until_it_has_ended() {
        let bind = |host: &str| UdpSocket::bind((host.parse::<IpAddr>().unwrap(), 0));
        // A machine may lack IPv6.
        let (any, own) = if bind("::1").is_ok() { ("::", "::1") } else { ("0.0.0.0", "127.0.0.1") };
        let [socket, friend, beside_it, flooder, its_other_port, bystander] =
            [any, own, own, "127.0.0.2", "127.0.0.2", "127.0.0.3"].map(|host| bind(host).unwrap());
        let (mut sieve, now) = (Sieve::default(), Duration::ZERO);
        for (from, count) in [(&flooder, 3000), (&beside_it, 3000), (&friend, 3000), (&bystander, 1000)] {
            (0..count).for_each(|_| sieve.note(now, from.local_addr().unwrap(), 1));
        }
        let all = [&friend, &bystander, &beside_it, &flooder, &its_other_port];
        sieve.review(now, &socket, &[GUEST], || friend.local_addr());
        assert_eq!(all.map(|from| passes(from, 0, &socket, &friend)), [true, true, false, false, false]);
        assert!(passes(&flooder, GUEST.0[0], &socket, &friend));
        sieve.review(now + LONGEST_DEBT, &socket, &[GUEST], || friend.local_addr());
        assert_eq!((all.map(|from| passes(from, 0, &socket, &friend)), sieve.next_due()), ([true; 5], None));
    }

    #[test]
    fn a_subnet_is_shut_out_whose_hosts_each_stay_small() {
        let [socket, friend, flooder, bystander] = ["0.0.0.0", "127.0.0.1", "127.0.1.7", "127.0.2.7"]
            .map(|host| UdpSocket::bind((host, 0)).unwrap());
        let mut sieve = Sieve::default();
        (0..50_000).for_each(|nth| sieve.note(Duration::ZERO, ([127, 0, 1, nth as u8], 9).into(), 1));
        sieve.review(Duration::ZERO, &socket, &[], || friend.local_addr());
        assert_eq!([&flooder, &bystander].map(|from| passes(from, 0, &socket, &friend)), [false, true]);
    }

    #[test]
    #[should_panic(expected = "the flood is read")]
    fn known_issue_641_a_flood_from_many_addresses_is_not_read() {
        let (mut sieve, socket) = (Sieve::default(), UdpSocket::bind("127.0.0.1:0").unwrap());
        for nth in 0..200_000_u32 {
            let (now, [.., a, b]) = (Duration::from_micros(5) * nth, (nth % 1000).to_be_bytes());
            sieve.note(now, ([10, a, b, 1], 9).into(), 1);
            sieve.review(now, &socket, &[], || None);
        }
        assert!(!sieve.shut.is_empty(), "the flood is read");
    }
}
