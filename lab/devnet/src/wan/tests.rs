//! Lower bounds are exact. Upper bounds would be timed tests, so they are checked only on a virtual clock.

use std::net::UdpSocket;

use net::{Config, Constants, Identity, Options, Socket};

use super::*;

const MS: Duration = Duration::from_millis(1);
/// A millisecond of 10 Mbit/s, with the headers.
const BYTES: usize = 1202;

/// Takes 30 ms, and loses every third datagram.
struct Lossy(u32);

impl Paths for Lossy {
    fn delay(&mut self, _: SocketAddr) -> Duration {
        30 * MS
    }

    fn loses(&mut self, _: SocketAddr, _: Instant, _: Instant) -> bool {
        self.0 += 1;
        self.0.is_multiple_of(3)
    }
}

fn numbered(count: u8, address: SocketAddr) -> Batch<SocketAddr> {
    let mut batch = Batch::default();
    (0..count).for_each(|number| batch.push(address, &[number; BYTES]));
    batch
}

#[test]
fn what_is_not_lost_comes_from_the_node_s_own_port_after_the_uplink_and_the_delay() {
    let far = UdpSocket::bind("127.0.0.1:0").unwrap();
    far.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let config = Config::new(Identity::from_secret(&[1; 32]), Constants::new([("name", "test")]).unwrap());
    let near = Socket::bind(([127, 0, 0, 1], 0).into(), config, Options::default()).unwrap();
    let wan = Wan::start(Lossy(0), Some(10.0), None).unwrap();
    let (mut shaper, mut batch, start) =
        (wan.shaper(), numbered(50, far.local_addr().unwrap()), Instant::now());
    shaper.bound(near.outlet());
    shaper.outgoing(Duration::ZERO, &mut batch);
    assert!(batch.is_empty());
    for number in (0..50).filter(|number| number % 3 != 2) {
        let mut buffer = [0; 1500];
        assert_eq!(far.recv_from(&mut buffer).unwrap(), (BYTES, near.local_address()));
        assert_eq!(buffer[0], number);
        assert!(start.elapsed() >= MS * (30 + u32::from(number)));
    }
    assert!(wan.cpu_us() > 0);
}

#[test]
fn a_downlink_passes_its_rate_in_order_and_drops_what_would_wait_over_250_ms() {
    let (mut downlink, from) = (Downlink::new(Some(10.0)), ([127, 0, 0, 1], 9).into());
    let (mut batch, mut now, mut passed) = (numbered(255, from), Duration::ZERO, Vec::new());
    loop {
        downlink.pass(now, &mut batch);
        passed.extend(batch.iter().map(|(_, bytes)| (u128::from(bytes[0]), now.as_millis())));
        batch.clear();
        let Some(due) = downlink.next_due() else { break };
        now = due;
    }
    assert_eq!(passed, Vec::from_iter((0..=250).map(|number| (number, number))));
}

#[test]
fn a_downlink_does_not_stand_still_while_its_node_is_busy() {
    let (mut downlink, mut batch) = (Downlink::new(Some(10.0)), numbered(100, ([127, 0, 0, 1], 9).into()));
    downlink.pass(100 * MS, &mut batch);
    assert_eq!((batch.len(), downlink.next_due()), (100, None));
}
