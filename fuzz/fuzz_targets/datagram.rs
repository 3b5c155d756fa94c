//! An endpoint takes any datagrams, also from a peer that holds a good key. It hands over only what that peer sealed,
//! once, and sends an address that has never answered it no more than came from there, but for a rare *moved*.
#![no_main]

use std::collections::HashSet;
use std::net::SocketAddr;
use std::time::Duration;

use aes_gcm_siv::aead::{Aead, Payload};
use aes_gcm_siv::{Aes128GcmSiv, KeyInit};
use arbitrary::Arbitrary;
use net::{
    Batch, Config, Constants, Endpoint, FIRST_STRANGER, Identity, Listed, MAX_DATAGRAM, Now, Peer, Priority,
};
use types::{Credential, NodeId};

/// The endpoint is B of the test vectors in `docs/datagrams.md`, and its peer is A.
const KEY_FROM_A_TO_B: u128 = 0x8ca58bfa14f24be3406b9a1e71f4f992;
const NETWORK: [u8; 3] = [0x61, 0x03, 0x7f];
const HELLO: u8 = 0x13;
const CHALLENGE: u8 = 0x14;
const MOVED: u8 = 0x1e;
const DETOUR: u8 = 0x1f;
/// From 0x10 on, with one that is unknown.
const KINDS: u8 = 20;

#[derive(Arbitrary, Debug)]
enum Step<'a> {
    Raw {
        spoofed: bool,
        bytes: &'a [u8],
    },
    /// A good header, and no good tag.
    Forged {
        spoofed: bool,
        kind: u8,
        rest: &'a [u8],
    },
    Sealed {
        spoofed: bool,
        kind: u8,
        same_network: bool,
        coarse: i8,
        fine: u8,
        full: bool,
        /// It comes inside a detour, with these two of the three keys as its receiver and sender.
        detour: Option<[u8; 2]>,
        body: &'a [u8],
    },
    Replay {
        spoofed: bool,
        which: u8,
    },
    Wait {
        millis: u16,
    },
    Roster {
        has: [bool; 3],
    },
    Detour {
        node: bool,
        guest: Option<u8>,
    },
    Call,
    Judge {
        is_good: bool,
    },
    Send {
        guest: Option<u8>,
        length: u16,
    },
}

libfuzzer_sys::fuzz_target!(|steps: Vec<Step<'_>>| {
    let [peer, other, own] =
        [0, 64, 32].map(|first| Identity::from_secret(&std::array::from_fn(|at| first + at as u8)));
    let keys = [&peer, &other, &own].map(Identity::public);
    let (key, cipher) = (peer.public(), Aes128GcmSiv::new(&KEY_FROM_A_TO_B.to_be_bytes().into()));
    let [honest, victim] = [1, 2].map(|port| SocketAddr::from(([192, 0, 2, 1], port)));
    let mut now = Now { steady: Duration::ZERO, unix_micros: 1_800_000_000_000_000 };
    let constants = Constants::new([("rows", "39"), ("slot_ms", "4000")]).unwrap();
    let config = Config { meets_known_fellows: true, ..Config::new(own, constants) };
    let mut endpoint = Endpoint::new(now, config, &[0; 32]);
    let (mut sealed, mut taken) = (Vec::<Vec<u8>>::new(), HashSet::new());
    let (mut cookie, mut owed_to_victim) = (vec![0; 16], 0usize);
    let (mut has_been_listed, mut told_moved) = (false, None);

    for step in steps {
        let header = |kind: u8, same_network: bool, stamp: u64| {
            let network = if same_network { NETWORK } else { [0; 3] };
            [&[0x10 + kind % KINDS][..], &network, &key.0[..4], &stamp.to_be_bytes()].concat()
        };
        let seal = |clear: Vec<u8>, msg: &[u8]| {
            let secret = cipher.encrypt(clear[4..16].try_into().unwrap(), Payload { msg, aad: &clear });
            [clear, secret.unwrap()].concat()
        };
        let mut arriving = None;
        match step {
            Step::Raw { spoofed, bytes } => arriving = Some((spoofed, bytes.to_vec())),
            Step::Forged { spoofed, kind, rest } => {
                arriving = Some((spoofed, [&header(kind, true, now.unix_micros), rest].concat()));
            }
            Step::Sealed { spoofed, kind, same_network, coarse, fine, full, detour, body } => {
                let stamp = now.unix_micros.wrapping_add_signed(i64::from(coarse) * 20_000 + i64::from(fine));
                let (mut clear, mut body) = (header(kind, same_network, stamp), body.to_vec());
                if clear[0] == HELLO {
                    clear.extend(key.0.iter().chain(&cookie));
                    if full {
                        // The start of a current credential.
                        body.splice(
                            0..0,
                            [u64::from(fine), now.unix_micros / 1000].map(u64::to_le_bytes).concat(),
                        );
                        body.resize(body.len().max(Credential::BYTES), 0);
                    }
                } else if full {
                    body.resize(1200, b'x');
                }
                sealed.push(seal(clear, &body));
                if let Some([to, from]) = detour.map(|ends| ends.map(|end| keys[usize::from(end % 3)].0)) {
                    let part = [&[0, 1], &to[..8], &from[..8], sealed.last().unwrap()].concat();
                    sealed.push(seal(header(DETOUR - 0x10, true, stamp + 1), &part));
                }
                arriving = sealed.last().map(|packet| (spoofed, packet.clone()));
            }
            Step::Replay { spoofed, which } => {
                arriving = sealed.get(usize::from(which)).map(|packet| (spoofed, packet.clone()));
            }
            Step::Wait { millis } => {
                now.steady += Duration::from_millis(millis.into());
                now.unix_micros += u64::from(millis) * 1000;
            }
            Step::Roster { has } => {
                has_been_listed |= has[0];
                let listed =
                    |at: usize| Listed { node: NodeId(at as u32), key: keys[at], address: Some(honest) };
                endpoint.set_roster(now, &Vec::from_iter((0..3).filter(|at| has[*at]).map(listed)));
            }
            Step::Detour { node, guest } => {
                let guest = guest.map(|guest| Peer::Guest(FIRST_STRANGER + u32::from(guest % 2)));
                endpoint.set_detour(now, NodeId(node.into()), guest);
            }
            Step::Judge { is_good } => {
                if let Some(application) = endpoint.next_application() {
                    let verdict = is_good.then_some(()).ok_or(net::Refusal::BadSignature);
                    endpoint.judge(now, application, verdict, &mut Batch::default());
                }
            }
            Step::Call => endpoint.keep_open(now, NodeId(0), Duration::MAX),
            Step::Send { guest, length } => {
                let to = guest
                    .map_or(Peer::Node(NodeId(0)), |guest| Peer::Guest(FIRST_STRANGER + u32::from(guest)));
                let _ =
                    endpoint.send(now, to, &vec![0; length.into()], Priority::Low, Duration::from_secs(1));
            }
        }

        if let Some((spoofed, datagram)) = arriving {
            let mut payloads = Batch::default();
            owed_to_victim += if spoofed { datagram.len() } else { 0 };
            endpoint.receive(now, if spoofed { victim } else { honest }, &datagram, &mut payloads);
            for (origin, _) in payloads.iter() {
                assert_eq!(endpoint.key_of(origin.peer), Some(key));
                assert!(sealed.contains(&datagram), "a forgery was taken");
                assert!(taken.insert(origin.stamp), "a replay was taken");
            }
        }
        let mut datagrams = Batch::default();
        endpoint.transmit(now, &mut datagrams);
        for (to, datagram) in datagrams.iter() {
            assert!(datagram.len() <= MAX_DATAGRAM);
            if to == victim && datagram[0] == MOVED {
                // Only a roster node can cause one, and four in a second at most.
                assert!(has_been_listed && datagram.len() == 48);
                assert!(
                    told_moved
                        .replace(now.steady)
                        .is_none_or(|at| now.steady - at >= Duration::from_millis(250))
                );
            } else if to == victim {
                assert_eq!(datagram[0], CHALLENGE);
                owed_to_victim = owed_to_victim.checked_sub(datagram.len()).expect("traffic was amplified");
            } else if datagram[0] == CHALLENGE {
                cookie = datagram[16..32].to_vec();
            }
        }
    }
});
