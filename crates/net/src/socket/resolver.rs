//! Looks up the roster's DNS names in the background, again and again, so that a node that moves is found.
//! While a name fails, its last addresses stay.
//!
//! The system's resolver blocks, for 10 s or more if a name's server is silent. So each lookup has a thread of its
//! own, one that is overdue no longer counts against the others, and names that were slow last time have their own line.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, SyncSender};
use std::time::{Duration, Instant};
use std::{io, thread};

use crate::PublicKey;

const REFRESH: Duration = Duration::from_secs(60);
const RETRY: Duration = Duration::from_secs(2);
/// Lookups at once that are not overdue. Each asks two questions, and a local name server may take only 150.
const WIDTH: usize = 64;
const OVERDUE: Duration = Duration::from_millis(100);
/// More than a fifth of 2,500 names, all silent at a start.
const MAX_THREADS: usize = 512;
/// A name whose lookup took this long is looked up again only while fewer than [`WIDTH`] lookups run in all.
const SLOW: Duration = Duration::from_secs(1);

type LookUp = Arc<dyn Fn(&str) -> Vec<SocketAddr> + Send + Sync>;

/// A version of IP.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
pub enum Family {
    /// 4.
    #[strum(to_string = "IPv4")]
    V4,
    /// 6.
    #[strum(to_string = "IPv6")]
    V6,
}

impl Family {
    /// An address's.
    pub fn of(address: SocketAddr) -> Self {
        if address.is_ipv4() { Self::V4 } else { Self::V6 }
    }

    /// Whether a socket that is bound to `local` sends and receives in it. Only `[::]` serves both.
    pub fn is_served_by(self, local: SocketAddr) -> bool {
        self == Self::of(local) || (local.is_ipv6() && local.ip().is_unspecified())
    }
}

enum News {
    /// The lookup of the name with this index has ended.
    Ended(usize, Vec<SocketAddr>),
    Stop,
}

/// Its threads end when it is dropped, each once its lookup has.
pub(super) struct Resolver {
    found: Receiver<(PublicKey, Vec<SocketAddr>)>,
    news: Sender<News>,
    /// None if there is no name.
    thread: Option<thread::JoinHandle<()>>,
}

impl Resolver {
    /// Finds for each `host:port` the addresses that a socket bound to `local` can send to. If it has only others, it
    /// gives those, so that the system's refusal names the cause.
    pub(super) fn start(names: &[(PublicKey, String)], local: SocketAddr) -> io::Result<Self> {
        // The system puts first the addresses that it has a route to.
        let look_up = move |name: &str| {
            let all = name.to_socket_addrs().into_iter().flatten();
            let (usable, others): (Vec<_>, Vec<_>) = all.partition(|to| Family::of(*to).is_served_by(local));
            if usable.is_empty() { others } else { usable }
        };
        Self::start_with(names, Arc::new(look_up))
    }

    fn start_with(names: &[(PublicKey, String)], look_up: LookUp) -> io::Result<Self> {
        let ((tell, found), (news, heard)) = (mpsc::sync_channel(names.len()), mpsc::channel());
        let now = Instant::now();
        let schedule = Schedule {
            names: names.iter().map(|(key, name)| (*key, name.clone(), Vec::new())).collect(),
            prompt: (0..names.len()).map(|index| (now, index)).collect(),
            slow: BTreeSet::new(),
            running: BTreeMap::new(),
            look_up,
            news: news.clone(),
        };
        let spawn =
            || thread::Builder::new().name("resolver".into()).spawn(move || schedule.run(&heard, &tell));
        Ok(Self { found, news, thread: (!names.is_empty()).then(spawn).transpose()? })
    }

    /// Panics if its thread has, so that a node does not run on with addresses that are never looked up again.
    pub(super) fn found(&self) -> impl Iterator<Item = (PublicKey, Vec<SocketAddr>)> {
        assert!(!self.thread.as_ref().is_some_and(|it| it.is_finished()), "the resolver's thread has died");
        self.found.try_iter()
    }
}

impl Drop for Resolver {
    fn drop(&mut self) {
        let _ = self.news.send(News::Stop);
    }
}

/// Each name is in one of `prompt`, `slow` and `running`, by its index.
struct Schedule {
    /// With the addresses that were last told.
    names: Vec<(PublicKey, String, Vec<SocketAddr>)>,
    /// By when they are due.
    prompt: BTreeSet<(Instant, usize)>,
    slow: BTreeSet<(Instant, usize)>,
    /// With when they began.
    running: BTreeMap<usize, Instant>,
    look_up: LookUp,
    news: Sender<News>,
}

impl Schedule {
    fn run(mut self, heard: &Receiver<News>, tell: &SyncSender<(PublicKey, Vec<SocketAddr>)>) {
        loop {
            while let Some(index) = self.take_due() {
                self.begin(index);
            }
            match heard.recv_timeout(self.rest()) {
                Ok(News::Ended(index, addresses)) => {
                    self.end(index, !addresses.is_empty());
                    let (key, _, last) = &mut self.names[index];
                    if !addresses.is_empty() && *last != addresses {
                        last.clone_from(&addresses);
                        // It fails only once the resolver is dropped.
                        let _ = tell.send((*key, addresses));
                    }
                }
                Err(RecvTimeoutError::Timeout) => {}
                Ok(News::Stop) | Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    /// A name that is due, and that there is room for.
    fn take_due(&mut self) -> Option<usize> {
        let (now, running) = (Instant::now(), self.running.len());
        let fresh = self.running.values().filter(|began| now - **began < OVERDUE).count();
        let lines =
            [(&mut self.prompt, fresh < WIDTH && running < MAX_THREADS), (&mut self.slow, running < WIDTH)];
        let mut open = lines.into_iter().filter_map(|(line, has_room)| has_room.then_some(line));
        Some(open.find(|line| line.first().is_some_and(|(due, _)| *due <= now))?.pop_first()?.1)
    }

    /// Until the next name is due. One that is due already waits for a lookup to end, or to become overdue.
    fn rest(&self) -> Duration {
        let next = self.prompt.first().into_iter().chain(self.slow.first()).map(|(due, _)| *due).min();
        next.map_or(REFRESH, |due| due.saturating_duration_since(Instant::now())).max(OVERDUE / 4)
    }

    fn begin(&mut self, index: usize) {
        let (name, look_up, news) = (self.names[index].1.clone(), self.look_up.clone(), self.news.clone());
        self.running.insert(index, Instant::now());
        let work = move || drop(news.send(News::Ended(index, look_up(&name))));
        if thread::Builder::new().name("resolver".into()).spawn(work).is_err() {
            self.end(index, false);
        }
    }

    fn end(&mut self, index: usize, is_found: bool) {
        let was_slow = self.running.remove(&index).is_some_and(|began| began.elapsed() >= SLOW);
        let due = Instant::now() + if is_found { REFRESH } else { RETRY };
        if was_slow { &mut self.slow } else { &mut self.prompt }.insert((due, index));
    }
}

/// The order of lookups: new names before the others, and of each those with an address first. Names fall silent by the
/// domain, so among equals the domains take turns.
pub(super) fn in_order(
    names: &[(PublicKey, String)],
    before: &[(PublicKey, String)],
    has_address: impl Fn(&PublicKey) -> bool,
) -> Vec<(PublicKey, String)> {
    let (mut names, before) = (names.to_vec(), HashSet::<_>::from_iter(before));
    let mut turns = HashMap::<_, usize>::new();
    names.sort_by_cached_key(|it| {
        let rank = (before.contains(it), !has_address(&it.0));
        (rank, *turns.entry((rank, domain_of(&it.1))).and_modify(|turn| *turn += 1).or_default())
    });
    names
}

/// Without repeats, and with the families in turn, so that each is among the first few.
pub(super) fn interleaved(addresses: Vec<SocketAddr>, first: Option<Family>) -> Vec<SocketAddr> {
    let (first, mut seen, mut turns) =
        (first.or(addresses.first().copied().map(Family::of)), HashSet::new(), [0; 2]);
    let mut addresses = Vec::from_iter(addresses.into_iter().filter(|it| seen.insert(*it)));
    addresses.sort_by_cached_key(|it| {
        let rank = usize::from(Some(Family::of(*it)) != first);
        turns[rank] += 1;
        (turns[rank], rank)
    });
    addresses
}

/// The last two labels of a `host:port`.
fn domain_of(name: &str) -> Vec<String> {
    let host = name.rsplit_once(':').map_or(name, |(host, _)| host);
    host.rsplit_terminator('.').take(2).map(str::to_ascii_lowercase).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::RwLock;

    use super::*;

    #[test]
    #[should_panic(expected = "the resolver's thread has died")]
    fn a_thread_that_has_ended_does_not_go_unnoticed() {
        let resolver =
            Resolver::start_with(&[(PublicKey([0; 32]), "a".into())], Arc::new(|_| Vec::new())).unwrap();
        resolver.news.send(News::Stop).unwrap();
        while !resolver.thread.as_ref().unwrap().is_finished() {
            thread::sleep(Duration::from_millis(1));
        }
        resolver.found().count();
    }

    #[test]
    fn the_family_that_the_roster_names_comes_first_and_the_other_is_not_crowded_out() {
        let [a, b, c, x] = ["[::1]:1", "[::2]:1", "[::3]:1", "192.0.2.1:1"].map(|it| it.parse().unwrap());
        assert_eq!(interleaved(vec![a, b, a, c, x], None), [a, x, b, c]);
        assert_eq!(interleaved(vec![a, b, c, x], Some(Family::V4)), [x, a, b, c]);
    }

    /// More silent names than there are threads, and then a good one.
    fn crowd() -> Vec<(PublicKey, String)> {
        let mut names = vec![(PublicKey([0; 32]), "silent".to_owned()); MAX_THREADS + 1];
        names.push((PublicKey([1; 32]), "192.0.2.1:9000".into()));
        names
    }

    /// How many of the `wanted` are found, while no lookup of a silent name ends.
    fn found_of(names: &[(PublicKey, String)], wanted: usize, patience: Duration) -> usize {
        let outage = Arc::new(RwLock::new(()));
        let (_until_the_end, server) = (outage.write().unwrap(), outage.clone());
        let look_up = move |name: &str| Vec::from_iter(name.parse().inspect_err(|_| drop(server.read())));
        let resolver = Resolver::start_with(names, Arc::new(look_up)).unwrap();
        (0..wanted).take_while(|_| resolver.found.recv_timeout(patience).is_ok()).count()
    }

    #[test]
    fn after_a_change_of_roster_neither_a_new_name_nor_a_good_one_waits_for_the_silent() {
        let names = crowd();
        let as_new = in_order(&names, &names[..names.len() - 1], |_| false);
        let as_good = in_order(&names, &names, |key| key.0 == [1; 32]);
        assert_eq!([as_new, as_good].map(|it| found_of(&it, 1, Duration::from_secs(20))), [1, 1]);
    }

    /// The crowd in the order of a start, with its silent names in so many domains.
    fn at_a_start(domains: usize, is_good_one_recalled: bool) -> Vec<(PublicKey, String)> {
        let mut names = crowd();
        for (nth, (_, name)) in names[..=MAX_THREADS].iter_mut().enumerate() {
            *name = format!("node-{nth}.silent-{}.invalid:9000", nth % domains);
        }
        in_order(&names, &[], |key| is_good_one_recalled && key.0 == [1; 32])
    }

    #[test]
    fn at_a_start_a_good_name_waits_neither_for_silent_domains_nor_if_it_is_recalled_for_any_names() {
        let orders = [at_a_start(10, false), at_a_start(usize::MAX, true)];
        assert_eq!(orders.map(|it| found_of(&it, 1, Duration::from_secs(20))), [1, 1]);
    }

    #[test]
    #[should_panic(expected = "a good name waits for the silent")]
    fn known_issue_640_at_a_first_start_no_number_of_silent_domains_holds_up_a_good_name() {
        let names = at_a_start(usize::MAX, false);
        assert_eq!(found_of(&names, 1, Duration::from_secs(3)), 1, "a good name waits for the silent");
    }

    #[test]
    fn names_whose_servers_are_silent_hold_up_no_others() {
        let name = |index: usize| if index.is_multiple_of(5) { "silent" } else { "192.0.2.1:9000" };
        let names = Vec::from_iter((0..2500).map(|index| (PublicKey([0; 32]), name(index).to_owned())));
        assert_eq!(found_of(&names, 2000, Duration::from_secs(20)), 2000);
    }
}
