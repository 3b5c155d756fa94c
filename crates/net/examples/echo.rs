//! Sends every payload back, for testing another implementation: `echo SECRET PEER_KEY PEER_ADDRESS [--call]`.
//!
//! Keys are in hex. It is node 1 of a roster of two, under the constants of the test vectors in `docs/datagrams.md`.
//! It listens on loopback, and prints its address and then its events.

use std::error::Error;
use std::time::Duration;

use hex::FromHex;
use sealcast_net::{
    Batch, Config, Constants, Contact, Event, Identity, Options, Priority, PublicKey, Socket,
};
use types::NodeId;

fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<String> = std::env::args().collect();
    let [_, secret, key, address, flags @ ..] = &args[..] else {
        return Err("give SECRET PEER_KEY PEER_ADDRESS [--call]".into());
    };
    let identity = Identity::from_secret(&FromHex::from_hex(secret)?);
    let roster = [
        Contact { node: NodeId(0), key: PublicKey(FromHex::from_hex(key)?), address: Some(address.clone()) },
        Contact { node: NodeId(1), key: identity.public(), address: None },
    ];
    let config = Config::new(identity, Constants::new([("rows", "39"), ("slot_ms", "4000")])?);
    let mut socket = Socket::bind(([127, 0, 0, 1], 0).into(), config, Options::default())?;
    socket.set_roster(&roster)?;
    if flags.iter().any(|flag| flag == "--call") {
        socket.keep_open(NodeId(0), Duration::MAX);
    }
    println!("{}", socket.local_address());

    let mut payloads = Batch::default();
    loop {
        socket.wait(Duration::MAX, &mut payloads)?;
        for (origin, payload) in payloads.iter() {
            let _ = socket.send(origin.peer, payload, Priority::Normal, Duration::from_secs(1));
        }
        while let Some(event) = socket.poll_event() {
            match event {
                Event::ConstantsDiffer(_, all) => all.iter().for_each(|it| println!("{it}")),
                other => println!("{other:?}"),
            }
        }
    }
}
