//! Every order of blocks, clocks and disks, on Ethereum's constants and a hand-moved clock. The feed is the real
//! one, read over HTTP, and the signer is offered all that it gives.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::{Duration, Instant};

use beacon::{BeaconFeed, BeaconNode, Pool};
use bls::SecretKey;
use chain::{Feed, Monotonic};
use futures::future::OptionFuture;
use parking_lot::Mutex;
use signer::{Bls, Changes, Clock, Duty, Options, Progress, RecordError, Row, Signer, Store};
use tokio::sync::Notify;
use tokio::task::JoinHandle;
use types::{Epoch, Slot, Spec, ValidatorIndex};

use super::Votes;
use super::beacon_node::{FakeBeaconNode, TellsTime, on_beacon_chain};
use crate::testnet::{Shape, Testnet};

/// Times are in milliseconds from the start of this slot, the first of its epoch.
const FIRST: Slot = Slot(3200);
const EPOCH: Epoch = 100;
const SLOT_MS: i64 = 12_000;
const EPOCH_MS: i64 = 32 * SLOT_MS;
const VALIDATOR: ValidatorIndex = ValidatorIndex(0);

#[derive(Clone, Copy, Debug)]
enum Blocks {
    Late,
    TwoMissed,
    Replaced,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Disk {
    Empty,
    Old,
    Own,
}

#[derive(Clone, Copy, Debug)]
struct Story {
    blocks: Blocks,
    tells_time: TellsTime,
    /// How far the clock is ahead in the first life, and at the start of the second.
    clocks: (i64, i64),
    disk: Disk,
    /// Whether the second life has only a spare beacon node, on a fork that has justified less.
    fails_over: bool,
}

#[derive(Clone, Default)]
struct Memory(Arc<Mutex<BTreeMap<Row, Vec<u8>>>>);

impl Store for Memory {
    fn path(&self) -> PathBuf {
        "memory".into()
    }

    fn read_all(&mut self) -> Result<Vec<(Row, Vec<u8>)>, RecordError> {
        Ok(self.0.lock().clone().into_iter().collect())
    }

    fn write(&mut self, changes: Changes, _: &mut dyn FnMut() -> bool) -> Result<Duration, RecordError> {
        self.0.lock().extend(changes.rows);
        Ok(Duration::ZERO)
    }

    fn set_aside(&mut self) -> Result<PathBuf, RecordError> {
        unreachable!("memory is never damaged")
    }
}

struct World {
    spec: Spec,
    network: chain::Network,
    now_ms: Arc<AtomicU64>,
    error_ms: Arc<AtomicI64>,
    beacon_nodes: [FakeBeaconNode; 2],
    votes: Votes,
    disk: Memory,
    /// How many of the beacon nodes that are up a life is given.
    listed: usize,
}

struct Life {
    pool: Arc<Pool>,
    feed: Arc<BeaconFeed>,
    signer: Signer,
    news: Arc<Notify>,
    /// The slot of the chain's head when it began.
    first_head: Slot,
    following: JoinHandle<anyhow::Error>,
}

impl Drop for Life {
    fn drop(&mut self) {
        self.following.abort();
    }
}

impl World {
    async fn new(network: &chain::Network) -> Self {
        let (spec, now_ms) = (on_beacon_chain(Spec::ethereum(32)), Arc::new(AtomicU64::new(0)));
        let start = async || FakeBeaconNode::start(&spec, 32, clock(&now_ms, &Arc::default())).await;
        let (beacon_nodes, (error_ms, votes, disk)) = ([start().await, start().await], Default::default());
        World { spec, network: network.clone(), now_ms, error_ms, beacon_nodes, votes, disk, listed: 1 }
    }

    fn unix_time(&self, ms: i64) -> Duration {
        Duration::from_millis((self.spec.slot_start(FIRST).as_millis() as i64 + ms) as u64)
    }

    fn start(&self, at: i64, error_ms: i64) -> Life {
        self.now_ms.store(self.unix_time(at).as_millis() as u64, Relaxed);
        self.error_ms.store(error_ms, Relaxed);
        self.beacon_nodes.iter().for_each(FakeBeaconNode::tell_of_head);
        let (clock, monotonic) =
            (clock(&self.now_ms, &self.error_ms), Monotonic::simulated(clock(&self.now_ms, &Arc::default())));
        let feed = Arc::new(BeaconFeed::new(&self.spec, clock.clone()).with_monotonic(monotonic.clone()));
        let up = self.beacon_nodes.iter().filter(|node| node.behaviour.lock().is_up);
        let nodes =
            up.take(self.listed).map(|node| BeaconNode::new(&node.url, Duration::from_secs(30)).unwrap());
        let (pool, news) = (Arc::new(Pool::new(nodes.collect(), &self.spec)), Arc::new(Notify::new()));
        let (registry, roster) = (self.network.open_registry().unwrap(), self.network.roster.clone());
        let (asked, followed, on_news) = (pool.clone(), feed.clone(), news.clone());
        let following = tokio::spawn(async move {
            let on_news = || on_news.notify_waiters();
            beacon::follow(&asked, &followed, registry.into(), roster.into(), on_news, || async {}).await
        });
        let options =
            Options { clock, monotonic, observer: Some(self.votes.observer()), ..Options::default() };
        let keys = vec![SecretKey::interop(VALIDATOR.0).into()];
        let mut signer = Signer::open(Bls, self.spec.clone(), keys, self.disk.clone(), options).unwrap();
        signer.identify(|_| Some(VALIDATOR));
        Life { pool, feed, signer, news, first_head: self.beacon_nodes[0].head().0, following }
    }

    /// Returns once the event of that time's head has arrived. One that is still on its way when the time moves again
    /// is of an old block, which rightly tells the feed nothing of the time.
    async fn move_to(&self, life: &Life, at: i64) {
        let node = self.beacon_nodes.iter().find(|node| node.behaviour.lock().is_up).unwrap();
        // No answer may overtake the event, or the stream is taken for silent. But it is opened only after one.
        let _held = OptionFuture::from(life.feed.last_told().map(|_| node.answers.write())).await;
        self.now_ms.store(self.unix_time(at).as_millis() as u64, Relaxed);
        self.beacon_nodes.iter().for_each(FakeBeaconNode::tell_of_head);
        let asked_at = Instant::now();
        while life.feed.last_told() != Some(node.head().1) {
            assert!(asked_at.elapsed() < Duration::from_secs(60), "no event has arrived");
            tokio::task::yield_now().await;
        }
    }

    /// At each of these times the feed asks its beacon node, and the signer is asked to vote for every value that
    /// it then has for the slot. It has a duty in each slot, as reorgs could give it.
    async fn run(&self, life: &mut Life, times: impl IntoIterator<Item = i64>) {
        for at in times {
            self.move_to(life, at).await;
            let now = clock(&self.now_ms, &self.error_ms)();
            let own_slot = self.spec.slot_at(now).unwrap();
            // The first answer may be to a question from before the event. A clock that is two slots
            // ahead would get none.
            for _ in 0..2 {
                let heard = life.news.notified();
                self.beacon_nodes.iter().for_each(FakeBeaconNode::tell_of_head);
                tokio::time::timeout(Duration::from_secs(60), heard).await.unwrap();
            }
            let Some(slot) = life.feed.current_slot(now) else {
                assert_eq!(
                    self.beacon_nodes[0].head().0,
                    life.first_head,
                    "a new block has not told the time"
                );
                continue;
            };
            let source = life.feed.values(slot).iter().map(|value| value.source.epoch).max();
            life.signer.follow(Progress { slot: Some(slot), unsure_by: 0, source });
            let duty = Duty { validator: VALIDATOR, committee: 0, position: 0, committee_size: 1, home: 0 };
            life.signer.assign(own_slot, vec![duty]);
            for value in life.feed.values(own_slot).iter().rev() {
                life.signer.vote(&[VALIDATOR], value);
            }
        }
    }

    async fn play(&mut self, story: Story) {
        let around_first: &[(i64, u64)] = match story.blocks {
            Blocks::Late => &[(5500, 0), (SLOT_MS + 1000, 1)],
            Blocks::TwoMissed => &[],
            Blocks::Replaced => &[(1000, 0), (5000, 0), (SLOT_MS + 1000, 1)],
        };
        let on_time = |slot: u64| (self.spec.slot_start(Slot(slot)) + Duration::from_secs(1), Slot(slot));
        let blocks = (FIRST.0 - 80..FIRST.0).map(on_time);
        let blocks = blocks.chain(around_first.iter().map(|(at, nth)| (self.unix_time(*at), FIRST + *nth)));
        let blocks: Vec<_> = blocks.chain((FIRST.0 + 2..FIRST.0 + 100).map(on_time)).collect();
        for (node, justifies_up_to) in self.beacon_nodes.iter().zip([Epoch::MAX, EPOCH - 3]) {
            let (tells_time, blocks) = (story.tells_time, blocks.clone());
            *node.behaviour.lock() =
                super::beacon_node::Behaviour { is_up: true, tells_time, blocks, justifies_up_to };
        }
        (self.votes, self.disk) = Default::default();

        let mut life = self.start(-2 * EPOCH_MS + 500, 0);
        self.run(&mut life, [-2 * EPOCH_MS + 600, -2 * EPOCH_MS + 1500]).await;
        self.run(&mut life, [-EPOCH_MS + 1500]).await;
        assert_eq!(self.votes.last_target(0), Some(EPOCH - 1), "{story:?}");
        let old_disk = self.disk.0.lock().clone();
        self.error_ms.store(story.clocks.0, Relaxed);
        let killed_at = 4000 - story.clocks.0;
        self.run(&mut life, [-SLOT_MS + 1500, killed_at - 250]).await;
        assert!(story.clocks.0 != 0 || self.votes.last_target(0) == Some(EPOCH), "no vote in {story:?}");
        drop(life);

        match story.disk {
            Disk::Empty => self.disk = Memory::default(),
            Disk::Old => *self.disk.0.lock() = old_disk,
            Disk::Own => {}
        }
        self.beacon_nodes[0].behaviour.lock().is_up = !story.fails_over;
        let mut life = self.start(killed_at + 200, story.clocks.1);
        let later = [5600, 9800, SLOT_MS + 1500, SLOT_MS + 9800, 2 * SLOT_MS + 9800, 3 * SLOT_MS + 9800];
        self.run(&mut life, [killed_at + 300].into_iter().chain(later)).await;
        self.run(&mut life, [EPOCH_MS + 9800]).await;
        self.error_ms.store(0, Relaxed);
        self.run(&mut life, [EPOCH_MS + SLOT_MS + 1500]).await;
        self.votes.assert_not_slashable(story);

        // Nor is it safe by silence.
        self.beacon_nodes[1].behaviour.lock().justifies_up_to = Epoch::MAX;
        self.run(&mut life, [2 * EPOCH_MS + 1500]).await;
        self.votes.assert_not_slashable(story);
        assert_eq!(self.votes.last_target(0), Some(EPOCH + 2), "{story:?}");
    }
}

fn clock(now_ms: &Arc<AtomicU64>, error_ms: &Arc<AtomicI64>) -> Clock {
    let (now_ms, error_ms) = (now_ms.clone(), error_ms.clone());
    Arc::new(move || {
        Duration::from_millis(now_ms.load(Relaxed).saturating_add_signed(error_ms.load(Relaxed)))
    })
}

async fn play_all(clocks: &[(i64, i64)], fails_over: bool) {
    let net = Testnet::new(Shape { nodes: 1, validators: 32, ..Shape::default() });
    let mut world = World::new(&net.network).await;
    for blocks in [Blocks::Late, Blocks::TwoMissed, Blocks::Replaced] {
        for tells_time in [TellsTime::ByDate, TellsTime::BySyncDistance, TellsTime::Never] {
            for disk in [Disk::Empty, Disk::Old, Disk::Own] {
                for &clocks in clocks {
                    world.play(Story { blocks, tells_time, clocks, disk, fails_over }).await;
                }
            }
        }
    }
}

#[tokio::test]
async fn no_order_of_blocks_clocks_and_disks_ends_in_a_double_vote() {
    play_all(&[(0, 0), (0, -6000), (0, -30_000), (0, 6000), (6000, 0), (6000, -6000)], false).await;
}

#[tokio::test]
async fn no_failover_to_a_beacon_node_that_has_justified_less_ends_in_a_surround_vote() {
    play_all(&[(0, 0), (0, -6000)], true).await;
}

/// The second life sees what one does beside a spare whose `Date` is wrong. Here it is the only right clock.
#[tokio::test]
async fn a_spares_date_that_is_an_hour_ahead_of_all_else_may_be_the_true_time() {
    let net = Testnet::new(Shape { nodes: 1, validators: 32, ..Shape::default() });
    let mut world = World::new(&net.network).await;
    for (listed, starts_at, blocks_after) in [(1, -EPOCH_MS, 1000), (2, 2000 - 3_600_000, 1100)] {
        let block = |slot| (world.spec.slot_start(slot) + Duration::from_millis(blocks_after), slot);
        for node in &world.beacon_nodes {
            node.behaviour.lock().blocks = (FIRST - 400).through(FIRST).map(block).collect();
        }
        world.beacon_nodes[1].date_ahead.store(3600, Relaxed);
        (world.listed, world.disk) = (listed, Memory::default());
        let mut life = world.start(starts_at, 0);
        while !life.pool.states().iter().all(|(_, is_usable)| *is_usable) {
            world.run(&mut life, [starts_at]).await;
        }
        world.run(&mut life, [starts_at]).await;
        while life.feed.values(FIRST).is_empty() {
            world.run(&mut life, [1500]).await;
        }
        assert_eq!(world.votes.last_target(0), Some(EPOCH));
    }
    world.votes.assert_not_slashable("an hour again");
}

#[tokio::test]
async fn a_block_whose_event_was_held_up_is_not_taken_for_the_present() {
    let net = Testnet::new(Shape { nodes: 1, validators: 32, ..Shape::default() });
    let world = World::new(&net.network).await;
    let blocks = vec![(world.unix_time(1000 - SLOT_MS), FIRST - 1), (world.unix_time(1000), FIRST)];
    world.beacon_nodes[0].behaviour.lock().blocks = blocks;
    world.beacon_nodes[0].behaviour.lock().tells_time = TellsTime::Never;
    let mut life = world.start(500, 0);
    world.run(&mut life, [500, 2 * SLOT_MS + 500]).await;
    let (bounds, now) = (life.feed.time_bounds(Duration::ZERO).unwrap(), world.unix_time(2 * SLOT_MS + 500));
    assert!(bounds.contains(&now), "{now:?} is not in {bounds:?}");
}
