//! A running node takes any bytes on its peer port, before the handshake or after it.
#![no_main]

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::LazyLock;
use std::time::Duration;

use node::Contact;
use node::links::{Event, Links, Setup};
use protocol::wire::{Frame, Item};
use sealcast_fuzz::live::{NODE, SLOT};
use tokio::runtime::{Builder, Runtime};
use types::{NodeId, Slot};

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().enable_all().build().unwrap());

fn before_handshake(bytes: &[u8]) -> std::io::Result<usize> {
    let mut socket = TcpStream::connect(NODE.p2p).unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(100)))?;
    socket.write_all(bytes)?;
    socket.shutdown(Shutdown::Write)?;
    socket.read_to_end(&mut Vec::new())
}

/// Ends at the node's first reply, or when it closes the link.
async fn after_handshake(bytes: &[u8]) {
    let name = node::protocol_name(NODE.handle.network(), NODE.handle.strategy());
    let mut links = Links::new(Setup::new(node::identity::from_secret(rand::random()), name)).unwrap();
    links.set_roster(vec![Contact {
        node: NodeId(0),
        identity: NODE.handle.peer_id(),
        address: NODE.p2p.to_string(),
    }]);
    links.dial(NodeId(0));
    links.flush();
    while let Event::Up(peer) = links.next_event().await {
        links.send_raw(peer, bytes);
        links.send(peer, &Frame { slot: Slot(SLOT), items: vec![Item::Ping] }.encode());
        links.flush();
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| match input {
    [choice, bytes @ ..] if choice % 2 == 0 => drop(before_handshake(bytes)),
    [_, bytes @ ..] => {
        let _inside = RUNTIME.enter();
        let _ = RUNTIME.block_on(tokio::time::timeout(Duration::from_millis(20), after_handshake(bytes)));
    }
    [] => {}
});
