//! What a healthy datagram costs to seal, send, read and open, on loopback: `cargo bench -p sealcast-net --bench datagrams`.

#![allow(clippy::unwrap_used, reason = "a benchmark")]

use std::time::{Duration, Instant};

use sealcast_net::*;
use types::NodeId;

const DATAGRAMS: usize = 6000;
const ROUNDS: usize = 41;

fn main() {
    for listen in ["[::]:0", "127.0.0.1:0"] {
        for at_once in [1, 30] {
            let mut times = Vec::from_iter((0..ROUNDS).map(|_| round(listen, at_once)));
            times.sort_unstable();
            let (least, median) = (times[0], times[ROUNDS / 2]);
            println!(
                "on {listen}, {at_once} at once: {median:.2?} each in the median round, {least:.2?} in the best"
            );
        }
    }
}

/// One thread is both ends and never sleeps, so its time is CPU time.
fn round(listen: &str, at_once: usize) -> Duration {
    let identity = |who| Identity::from_secret(&[who; 32]);
    let mut sockets = [0, 1].map(|who| {
        let config = Config::new(identity(who), Constants::new([("name", "cost")]).unwrap());
        let limits = Limits { node_bytes_per_second: u32::MAX, ..Limits::default() };
        let config = Config { uplink: Uplink::megabits(10_000), limits, ..config };
        Socket::bind(listen.parse().unwrap(), config, Options::default()).unwrap()
    });
    let roster = [0, 1].map(|who| Contact {
        node: NodeId(who.into()),
        key: identity(who).public(),
        address: Some(format!("127.0.0.1:{}", sockets[usize::from(who)].local_address().port())),
    });
    sockets.iter_mut().for_each(|socket| socket.set_roster(&roster).unwrap());
    let ([mut sender, mut receiver], mut payloads, start) = (sockets, Batch::default(), Instant::now());
    for _ in 0..DATAGRAMS / at_once {
        for _ in 0..at_once {
            sender.send(Peer::Node(NodeId(1)), &[0; 400], Priority::Normal, Duration::from_secs(9)).unwrap();
        }
        sender.flush();
        payloads.clear();
        while payloads.len() < at_once {
            assert!(start.elapsed() < Duration::from_secs(9), "a datagram was lost, or the pacer held it");
            receiver.read(true, &mut payloads).unwrap();
        }
    }
    start.elapsed() / DATAGRAMS as u32
}
