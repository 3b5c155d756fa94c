//! All strangers together get a fixed share of a real node, and its own votes leave whatever they do.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bls::Signature;
use net::{Event, Refusal};
use node::Hooks;
use protocol::{Aggregate, Claim, CommitteeIndex, Input, Output, Strategy, Time};
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::oneshot;
use types::{Credential, NodeId, Slot};

use crate::crowd::{self, Attack, Crowd, Plan};
use crate::support::{http, unix_time, wait_for};
use crate::testnet::{Shape, Testnet};

const ALL: u32 = 48;
const UPLINK_MBIT_S: f64 = 10.0;
/// An eighth of the uplink, in bytes a second.
const SHARE: f64 = UPLINK_MBIT_S * 1e6 / 8.0 / 8.0;

#[test]
fn strangers_within_their_own_quotas_cannot_keep_a_node_s_votes_in() {
    let mut net = Testnet::new(Shape::default());
    net.configs[0].uplink_mbit_s = UPLINK_MBIT_S;
    net.begin_in(1);
    (0..3).for_each(|node| net.start(node));
    net.wait_for_votes(1, 0, ALL);

    // Three times the acks that the uplink can carry.
    let probes = Plan {
        attack: Attack::Probes,
        strangers: 32,
        frames_per_second: 1400,
        stay: Duration::MAX,
        as_node: None,
    };
    let (began, crowd) = (Instant::now(), Crowd::attack(&net, probes));
    wait_for("every place to be taken", || (crowd.tally.admitted.load(Relaxed) == 32).then_some(()));
    let (first, tally) = (net.slot() + 1, crowd.tally.clone());
    net.wait_for_slot(first + 3);
    drop(crowd);
    let (sent, received) = (tally.bytes_sent.load(Relaxed) as f64, tally.bytes_received.load(Relaxed) as f64);
    let most = SHARE * (began.elapsed().as_secs_f64() + 2.0);

    // The last of these comes after the attack.
    for slot in first..=first + 3 {
        let ended = || net.logged(1, "slot ended").into_iter().find(|line| line["slot"] == slot);
        assert_eq!(wait_for("the slot's end", ended)["votes"], ALL, "slot {slot}");
    }
    assert!(sent > 2.0 * most, "the attack was too weak to show anything: {sent} bytes");
    assert!(received < most, "strangers got {received} bytes");
}

/// A core that spends a millisecond of CPU on each frame, and counts them.
struct Wasteful(Arc<AtomicU32>);

impl Strategy<Signature> for Wasteful {
    fn handle(&mut self, _: Time, input: Input<Signature>) {
        let cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
        if matches!(input, Input::Frame(..)) {
            let until = cpu_time() + Duration::from_millis(1);
            while cpu_time() < until {}
            self.0.fetch_add(1, Relaxed);
        }
    }

    fn next_check(&mut self, _: Time) -> Option<Vec<Claim<Signature>>> {
        None
    }

    fn poll(&mut self, _: Time) -> Option<Output<Signature>> {
        None
    }

    fn next_wakeup(&self) -> Option<Time> {
        None
    }

    fn best(&self, _: Slot, _: CommitteeIndex) -> Vec<Aggregate<Signature>> {
        Vec::new()
    }

    fn is_ready(&self) -> bool {
        true
    }
}

#[test]
fn strangers_get_a_fiftieth_of_a_core_however_dear_their_frames_are() {
    let mut net = Testnet::new(Shape { nodes: 1, ..Shape::default() });
    net.begin_in(0);
    let (frames, (stop, stopped)) = (Arc::new(AtomicU32::new(0)), oneshot::channel::<()>());
    let counter = frames.clone();
    let hooks = Hooks {
        wrap_strategy: Some(Box::new(move |_, _| Box::new(Wasteful(counter.clone())))),
        shutdown: Some(Box::pin(async { drop(stopped.await) })),
        ..Hooks::default()
    };
    let config = &net.configs[0];
    std::thread::scope(|scope| {
        let _stop_when_dropped = stop;
        scope.spawn(|| node::run(config, hooks).unwrap());
        net.wait_until_ready(0);
        let plan = Plan {
            attack: Attack::Probes,
            strangers: 32,
            frames_per_second: 30,
            stay: Duration::MAX,
            as_node: None,
        };
        let (began, crowd) = (Instant::now(), Crowd::attack(&net, plan));
        // By their bytes alone, the share would let in all of these.
        wait_for("1,500 frames", || (crowd.tally.bytes_sent.load(Relaxed) > 1500 * 50).then_some(()));
        // What one turn reads is let in before its price is known.
        let most = 20.0 * (began.elapsed().as_secs_f64() + 2.0) + 256.0;
        let taken = f64::from(frames.load(Relaxed));
        assert!((32.0..most).contains(&taken), "{taken} frames were taken");
    });
}

#[test]
fn off_loopback_readers_without_the_token_share_an_eighth_of_the_uplink_and_hold_up_none_with_it() {
    const LARGE: &str = "/eth/v1/beacon/states/head/validators";
    const COMMITTEES: &str = "/eth/v1/beacon/states/head/committees?epoch=0";
    let mut net = Testnet::new(Shape { nodes: 1, validators: 2560, ..Shape::default() });
    let (api, token) = (net.configs[0].api.listen, net.path("token"));
    std::fs::write(&token, "sesame").unwrap();
    net.configs[0].api.token_file = Some(token);
    net.configs[0].api.listen.set_ip(Ipv4Addr::UNSPECIFIED.into());
    (net.configs[0].uplink_mbit_s, net.configs[0].signer) = (UPLINK_MBIT_S, Default::default());
    net.start(0);
    net.wait_until_ready(0);

    let (began, mut received) = (Instant::now(), 0);
    let ask = |_| {
        let mut socket = TcpStream::connect(api).unwrap();
        write!(socket, "GET {LARGE} HTTP/1.1\r\nhost: x\r\n\r\n").unwrap();
        socket.set_nonblocking(true).unwrap();
        socket
    };
    let mut strangers: Vec<_> = (0..100).map(ask).collect();
    wait_for("two seconds of the share", || {
        received += strangers.iter_mut().filter_map(|it| it.read(&mut [0; 1 << 16]).ok()).sum::<usize>();
        (received as f64 > 2.0 * SHARE).then_some(())
    });
    assert!(
        (received as f64) < SHARE * (began.elapsed().as_secs_f64() + 1.5),
        "strangers got {received} bytes"
    );

    // They have minutes of the share still to come, which is longer than this client waits.
    let whole = http().get(net.url(0, LARGE)).bearer_auth("sesame").send().unwrap().text().unwrap();
    assert!(whole.len() > 1_000_000);
    drop(strangers);
    let (status, pieced) = net.get(0, COMMITTEES).unwrap();
    let unlimited = http().get(net.url(0, COMMITTEES)).bearer_auth("sesame").send().unwrap().text().unwrap();
    assert!(status == 200 && pieced.len() > 16 << 10 && pieced == unlimited);
}

/// Calls node 0 from this address of loopback, with a credential for `validator` that `signer` has signed.
fn call_from(net: &Testnet, host: u8, validator: u32, signer: u32) -> net::Socket {
    let (identity, issued_ms) = (node::identity::Identity::generate(), unix_time().as_millis() as u64);
    let root = net.network.spec.credential_root(&identity.public().to_bytes().into(), issued_ms);
    let signature = bls::SecretKey::interop(signer).sign(&bls::Message::hash(root)).into();
    let mut socket = crowd::caller(&identity, [127, 0, 0, host], &net.network, &crowd::victim(net));
    socket.set_credential(Some(Credential { validator_index: validator.into(), issued_ms, signature }));
    socket
}

/// Runs the callers until each has had this event, and gives all that they had.
fn events_until(wanted: &Event, mut callers: Vec<net::Socket>) -> Vec<Event> {
    let mut events = Vec::new();
    wait_for(&format!("{wanted:?}"), || {
        callers.retain_mut(|caller| {
            caller.read(true, &mut Default::default()).unwrap();
            caller.flush();
            let before = events.len();
            events.extend(std::iter::from_fn(|| caller.poll_event()));
            !events[before..].contains(wanted)
        });
        callers.is_empty().then_some(())
    });
    events
}

#[test]
fn a_neighbour_s_false_credentials_get_no_member_refused() {
    let mut net = Testnet::new(Shape { nodes: 1, ..Shape::default() });
    net.configs[0].guests.max_guests = 0;
    net.start(0);
    net.wait_until_ready(0);
    let forgers = (0..64).map(|_| call_from(&net, 200, 0, 1)).collect();
    events_until(&Event::Refused(NodeId(0), Refusal::BadSignature), forgers);
    let members =
        (0..40).map(|validator| call_from(&net, 2 + validator as u8, validator, validator)).collect();
    let events = events_until(&Event::Welcomed(NodeId(0)), members);
    assert_eq!(events.iter().filter(|it| **it == Event::Refused(NodeId(0), Refusal::Busy)).count(), 0);
}
