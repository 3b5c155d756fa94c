//! The test vectors of `docs/datagrams.md`, read from that page.

use super::*;
use crate::packet::Packet;

/// The hex after `name`, which may run on over indented lines.
fn vector(name: &str) -> Vec<u8> {
    let page = include_str!("../../../../../docs/datagrams.md");
    let (_, rest) = page.split_once(&format!("\n{name}: ")).unwrap();
    hex::decode(rest.replace("\n ", " ").lines().next().unwrap().replace(' ', "")).unwrap()
}

fn endpoint(secret: &str, now: Now, roster: &[Listed]) -> Endpoint {
    let identity = Identity::from_secret(&vector(secret).try_into().unwrap());
    let mut endpoint = Endpoint::new(now, Config { identity, ..config(0) }, &[0; 32]);
    endpoint.set_roster(now, roster);
    endpoint
}

fn sent(endpoint: &mut Endpoint, now: Now) -> Vec<Vec<u8>> {
    let mut batch = Batch::default();
    endpoint.transmit(now, &mut batch);
    batch.iter().map(|(_, bytes)| bytes.into()).collect()
}

#[test]
fn the_page_s_packets_are_ours() {
    let now = Now { steady: SECOND, unix_micros: TODAY as u64 };
    let keyed = |host, name| Listed { key: PublicKey(vector(name).try_into().unwrap()), ..listed(host) };
    let roster = [keyed(0, "public A"), keyed(1, "public B")];
    let (mut a, mut payloads) = (endpoint("secret A", now, &roster), Batch::default());

    a.send(now, node(1), b"vote", Priority::Normal, SECOND).unwrap();
    assert_eq!(sent(&mut a, now), [vector("payload")]);

    a.keep_open(now, NodeId(1), Duration::MAX);
    assert_eq!(sent(&mut a, now), [vector("first hello")]);
    a.receive(now, address(1), &vector("challenge"), &mut payloads);
    assert_eq!(sent(&mut a, now), [vector("second hello")]);
    a.receive(now, address(1), &vector("welcome"), &mut payloads);
    assert_eq!(a.poll_event(), Some(Event::Welcomed(NodeId(1))));

    a.receive(now, address(1), &vector("other constants"), &mut payloads);
    let Some(Event::ConstantsDiffer(_, differences)) = a.poll_event() else { panic!("no difference") };
    assert_eq!(differences[0].to_string(), "slot_ms is 4000 here and 2000 there");
    assert_eq!(Packet::parse(&sent(&mut a, now)[0]).unwrap().header.kind, Kind::Constants);
}
