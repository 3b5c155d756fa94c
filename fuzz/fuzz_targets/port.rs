//! A running node takes any bytes on its peer port: bare, or sealed by a guest that it has welcomed.
#![no_main]

use std::net::UdpSocket;
use std::sync::LazyLock;
use std::time::Duration;

use node::datagrams::{Datagrams, Setup};
use node::{Contact, Transport};
use protocol::wire::{Frame, Item};
use protocol::{Input, Peer};
use sealcast_fuzz::live::{NODE, SLOT};
use tokio::runtime::{Builder, Runtime};
use types::{NodeId, Slot};

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().enable_all().build().unwrap());

/// Ends at the node's first reply. A guest that is banned for the bytes gets none.
async fn as_guest(bytes: &[u8]) {
    let setup = Setup::guest(&node::identity::from_secret(rand::random()), NODE.handle.network()).unwrap();
    let mut guest: Box<dyn Transport> = Box::new(Datagrams::new(setup).unwrap());
    let (node, identity, address) = (NodeId(0), NODE.handle.peer_id(), NODE.p2p.to_string());
    guest.set_roster(vec![Contact { node, identity, address, family: None }]);
    guest.dial(node);
    // Once for the dial, and again for the node's welcome.
    while let Input::LinkUp(_) = guest.next_input().await {
        guest.send(Peer::Node(node), bytes);
        guest.send(Peer::Node(node), &Frame { slot: Slot(SLOT), items: vec![Item::Probe(0)] }.encode());
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| match input {
    [choice, bytes @ ..] if choice % 2 == 0 => {
        drop(UdpSocket::bind("127.0.0.1:0").unwrap().send_to(bytes, NODE.p2p))
    }
    [_, bytes @ ..] => {
        let _inside = RUNTIME.enter();
        let _ = RUNTIME.block_on(tokio::time::timeout(Duration::from_millis(20), as_guest(bytes)));
    }
    [] => {}
});
