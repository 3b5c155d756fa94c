//! A crowd of strangers who attack node 0 from outside, each with a key and a socket of its own.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use bls::SecretKey;
use chain::Network;
use net::{Batch, Contact, Event, MAX_PAYLOAD, Peer, Priority, Socket};
use node::datagrams::Setup;
use node::identity::{self, Identity};
use protocol::wire::{Delivery, Item, Subject, Want, WantKind, Writer};
use protocol::{Form, Value};
use types::{Hash256, NodeId, Seat, Seats, Slot};

use crate::support::unix_time;
use crate::testnet::Testnet;

const VICTIM: NodeId = NodeId(0);
const ROUND: Duration = Duration::from_millis(10);

/// What each stranger sends once it has a place.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Attack {
    /// Probes that each name another far-off slot, so that no two acks share a frame and no slot's end drops one.
    Probes,
    /// Frames full of sets that hold the first seat and the last, which take 6 bytes to name and 8 KiB as bits.
    WideSets,
    /// Requests for all that a builder gets, again and again.
    Requests,
    /// Singles whose signature only a pairing shows to be false.
    Forgeries,
}

/// An attack and its size.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Plan {
    pub(crate) attack: Attack,
    /// How many call the victim at one time.
    pub(crate) strangers: usize,
    /// What one with a place sends in a second.
    pub(crate) frames_per_second: u32,
    /// How long it uses its place before it makes a new identity.
    pub(crate) stay: Duration,
    /// A roster node that is not running, whose identity the one attacker then has.
    pub(crate) as_node: Option<usize>,
}

/// Totals since the attack began. Bytes are those of whole datagrams.
#[derive(Default)]
pub(crate) struct Tally {
    pub(crate) identities: AtomicU64,
    pub(crate) admitted: AtomicU64,
    pub(crate) bytes_sent: AtomicU64,
    pub(crate) bytes_received: AtomicU64,
    is_over: AtomicBool,
}

/// The attack ends when this is dropped.
pub(crate) struct Crowd {
    pub(crate) tally: Arc<Tally>,
    thread: Option<JoinHandle<()>>,
}

struct Stranger {
    socket: Socket,
    admitted: Option<Instant>,
    frames: u32,
}

impl Crowd {
    pub(crate) fn attack(net: &Testnet, plan: Plan) -> Self {
        let (network, tally) = (net.network.clone(), Arc::<Tally>::default());
        let victim = victim(net);
        let stolen =
            plan.as_node.map(|node| identity::load(net.configs[node].identity.as_ref().unwrap()).unwrap());
        let shared = tally.clone();
        Self { tally, thread: Some(thread::spawn(move || run(plan, stolen, &network, &victim, &shared))) }
    }
}

impl Drop for Crowd {
    fn drop(&mut self) {
        self.tally.is_over.store(true, Relaxed);
        let ended = self.thread.take().map(JoinHandle::join);
        assert!(thread::panicking() || matches!(ended, Some(Ok(()))), "the attack broke down");
    }
}

pub(crate) fn victim(net: &Testnet) -> Contact {
    let key = net::PublicKey(identity::public_key(&net.network.roster.nodes()[0].peer_id).unwrap());
    Contact { node: VICTIM, key, address: net.configs[0].listen.map(|it| it.to_string()) }
}

/// A socket that calls the victim for as long as it is run.
pub(crate) fn caller(identity: &Identity, from: [u8; 4], network: &Network, victim: &Contact) -> Socket {
    let setup = Setup::guest(identity, network).unwrap();
    let mut socket = Socket::bind((from, 0).into(), setup.config, Default::default()).unwrap();
    socket.set_roster(std::slice::from_ref(victim)).unwrap();
    socket.keep_open(VICTIM, Duration::MAX);
    socket
}

fn run(plan: Plan, stolen: Option<Identity>, network: &Network, victim: &Contact, tally: &Tally) {
    let newcomer = || {
        let socket =
            caller(&stolen.clone().unwrap_or_else(Identity::generate), [127, 0, 0, 1], network, victim);
        tally.identities.fetch_add(1, Relaxed);
        Stranger { socket, admitted: None, frames: 0 }
    };
    let forgery = SecretKey::interop(0).sign(&bls::Message::hash(Hash256::ZERO)).to_bytes();
    let mut strangers: Vec<_> = std::iter::repeat_with(newcomer).take(plan.strangers).collect();
    while !tally.is_over.load(Relaxed) {
        let began = Instant::now();
        for stranger in &mut strangers {
            let stayed = stranger.admitted.map_or(Duration::ZERO, |since| since.elapsed());
            if stayed > plan.stay {
                *stranger = newcomer();
                continue;
            }
            while f64::from(stranger.frames) < stayed.as_secs_f64() * f64::from(plan.frames_per_second) {
                let frame = plan.attack.frame(network, forgery);
                let _ = stranger.socket.send(Peer::Node(VICTIM), &frame, Priority::Normal, 10 * ROUND);
                stranger.frames += 1;
            }
            stranger.exchange(tally);
        }
        thread::sleep(ROUND.saturating_sub(began.elapsed()));
    }
}

impl Stranger {
    fn exchange(&mut self, tally: &Tally) {
        let before = self.socket.endpoint().counters().clone();
        while self.socket.read(true, &mut Batch::default()).unwrap() {}
        self.socket.flush();
        while let Some(event) = self.socket.poll_event() {
            if event == Event::Welcomed(VICTIM) && self.admitted.is_none() {
                self.admitted = Some(Instant::now());
                tally.admitted.fetch_add(1, Relaxed);
            }
        }
        let after = self.socket.endpoint().counters();
        tally.bytes_sent.fetch_add(after.bytes_sent - before.bytes_sent, Relaxed);
        tally.bytes_received.fetch_add(after.bytes_received - before.bytes_received, Relaxed);
    }
}

impl Attack {
    fn frame(self, network: &Network, forgery: [u8; 96]) -> Vec<u8> {
        let (spec, far_off) = (&network.spec, Slot(rand::random_range(1 << 40..1 << 41)));
        let slot = spec.slot_at(unix_time()).unwrap_or_default();
        let committee = || rand::random_range(0..spec.committees_per_slot as u16);
        let size = (network.registry.validators / spec.committees_per_slot) as u16;
        match self {
            Attack::Probes => {
                let mut writer = Writer::new(far_off);
                writer.put(&Item::Probe(0));
                writer.finish().into()
            }
            Attack::WideSets => {
                // Encoding these costs as much as decoding them once did, so one is repeated.
                let wide = Seats::from_iter([Seat(0), Seat(u16::MAX - 1)]);
                let want = Want { committee: 0, kind: WantKind::Only, wanted: wide.clone(), loose: wide };
                let mut writer = Writer::new(far_off);
                let head = writer.size();
                writer.put(&Item::Want(want));
                let frame = writer.finish();
                let (head, item) = frame.split_at(head);
                [head, &item.repeat((MAX_PAYLOAD - head.len()) / item.len())].concat()
            }
            Attack::Requests => full_frame(slot, || {
                let (wanted, loose) = ((Seat(0)..Seat(size)).into(), Seats::new());
                Item::Want(Want { committee: committee(), kind: WantKind::Follow, wanted, loose })
            }),
            Attack::Forgeries => {
                let value = Value::new(network.development.value(spec, slot, 0)).name();
                full_frame(slot, || {
                    let seats = Seats::one(Seat(rand::random_range(0..size)));
                    let subject = Subject { committee: committee(), value, seats };
                    Item::Votes(subject, forgery, Form::Single, Delivery::Urgent)
                })
            }
        }
    }
}

fn full_frame(slot: Slot, mut item: impl FnMut() -> Item) -> Vec<u8> {
    let mut writer = Writer::new(slot);
    while writer.put_within(&item(), MAX_PAYLOAD) {}
    writer.finish().into()
}
