//! Memory: one hub on loopback, which exchanges a frame with each of its peers every 2 s.

use std::collections::HashSet;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use crate::{Setup, Transport, life, thread_each};

const EVERY: Duration = Duration::from_secs(2);
const FRAME: [u8; 675] = [0; 675];

fn setup(own: u32, roster: impl IntoIterator<Item = u32>) -> Setup {
    let address = |node| SocketAddr::from((Ipv4Addr::LOCALHOST, 2000 + node as u16));
    let roster = roster.into_iter().map(|node| (node, address(node))).collect();
    Setup { own, port: address(own).port(), roster, read_interval: None }
}

pub fn hub<T: Transport>(peers: u32, span: Duration) -> Result<()> {
    life(async move {
        let (before, stop) = (own_kilobytes()?, Instant::now() + span);
        let (mut hub, mut heard, mut unanswered) =
            (T::open(&setup(0, 0..=peers))?, HashSet::new(), Vec::new());
        while Instant::now() < stop {
            hub.run_until(Instant::now() + Duration::from_millis(10), |peer, _| unanswered.push(peer))
                .await?;
            for peer in unanswered.drain(..) {
                heard.insert(peer);
                hub.send(peer, &FRAME);
            }
        }
        let grown = own_kilobytes()? - before;
        println!("{} of {peers} peers heard: {:.1} MB", heard.len(), grown as f64 * 1024.0 / 1e6);
        Ok(())
    })
}

pub fn spokes<T: Transport>(nodes: Range<u32>, span: Duration) -> Result<()> {
    let stop = Instant::now() + span;
    let spoke = |own| {
        // A storm of handshakes would leave the hub's heap larger than its connections need.
        std::thread::sleep((span / 2).mul_f64(rand::random()));
        life(async move {
            let mut spoke = T::open(&setup(own, [0, own]))?;
            while Instant::now() < stop {
                spoke.send(0, &FRAME);
                spoke.run_until(Instant::now() + EVERY, |_, _| ()).await?;
            }
            Ok(())
        })
    };
    thread_each(nodes, spoke).map(drop)
}

/// Resident, and not from files. The kernel's memory for sockets is not in it.
fn own_kilobytes() -> Result<u64> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let figure = status.split_whitespace().skip_while(|&word| word != "RssAnon:").nth(1);
    Ok(figure.context("the kernel does not tell")?.parse()?)
}
