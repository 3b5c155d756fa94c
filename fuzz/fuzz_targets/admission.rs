//! Callers show any credentials, while checks end in any order and the roster changes. Only a caller whose credential
//! was found good is ever heard as that validator's member.
#![no_main]

use std::net::SocketAddr;
use std::time::Duration;

use net::{
    Application, Batch, Config, Constants, Endpoint, FIRST_MEMBER, Identity, Limits, Listed, Now, Peer,
    Priority, Refusal,
};
use types::{Credential, NodeId};

const HOSTS: u8 = 5;

#[derive(arbitrary::Arbitrary, Debug)]
enum Step {
    Show { host: u8, validator: Result<bool, u64>, age_ms: i32, signature: u8 },
    Send { host: u8 },
    Restart { host: u8 },
    Move { host: u8, subnet: u8 },
    Judge { which: u8, is_good: bool },
    Roster { hosts: u8 },
    Exit { validator: u8 },
    BanTheLastHeard { seconds: u8 },
    Wait { millis: u16 },
}

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<Step>)| {
    let identity = |host: u8| Identity::from_secret(&[host; 32]);
    let address = |host: u8, subnet: u8| SocketAddr::from(([10, 0, subnet, host], 9));
    let listed = |host| Listed {
        node: NodeId(u32::from(host)),
        key: identity(host).public(),
        address: Some(address(host, 0)),
    };
    let start = |now, host| {
        let config = Config::new(identity(host), Constants::new([("name", "fuzz")]).unwrap());
        let limits = Limits { max_strangers: usize::from(input.0 % 3), ..Limits::default() };
        let mut endpoint = Endpoint::new(now, Config { limits, ..config }, &[host; 32]);
        endpoint.set_roster(now, &[listed(0)]);
        endpoint.keep_open(now, NodeId(0), if host == 0 { Duration::ZERO } else { Duration::MAX });
        (endpoint, address(host, 0))
    };
    let mut now = Now { steady: Duration::ZERO, unix_micros: 1_800_000_000_000_000 };
    let mut hosts = Vec::from_iter((0..HOSTS).map(|host| start(now, host)));
    let (mut checking, mut good, mut last_heard) = (Vec::new(), Vec::<Application>::new(), None);
    let at = |host: u8| usize::from(host % HOSTS);

    for step in input.1 {
        let mut payloads = Batch::default();
        let mut pause = 10;
        match step {
            Step::Show { host, validator, age_ms, signature } => {
                hosts[at(host)].0.set_credential(Some(Credential {
                    validator_index: validator.map_or_else(|any| any, u64::from),
                    issued_ms: (now.unix_micros / 1000).wrapping_add_signed(-i64::from(age_ms)),
                    signature: [signature; 96].into(),
                }))
            }
            Step::Send { host } => {
                let lifetime = Duration::from_secs(1);
                let _ =
                    hosts[at(host)].0.send(now, Peer::Node(NodeId(0)), &[host], Priority::Normal, lifetime);
            }
            Step::Restart { host } => {
                hosts[at(host)] = start(now, host % HOSTS);
                checking.retain(|_| at(host) != 0);
            }
            Step::Move { host, subnet } => hosts[at(host)].1 = address(host % HOSTS, subnet),
            Step::Judge { which, is_good } if usize::from(which) < checking.len() => {
                let application = checking.remove(which.into());
                good.extend(is_good.then_some(application));
                let verdict = is_good.then_some(()).ok_or(Refusal::BadSignature);
                hosts[0].0.judge(now, application, verdict, &mut payloads);
            }
            Step::Judge { .. } => {}
            Step::Roster { hosts: mask } => {
                let roster =
                    Vec::from_iter((0..HOSTS).filter(|host| (mask | 1) >> host & 1 == 1).map(listed));
                hosts.iter_mut().for_each(|(endpoint, _)| endpoint.set_roster(now, &roster));
            }
            Step::Exit { validator } => hosts[0].0.retain_members(now, |it| it.0 != u32::from(validator)),
            Step::BanTheLastHeard { seconds } => {
                last_heard
                    .into_iter()
                    .for_each(|it| hosts[0].0.ban(now, it, Duration::from_secs(seconds.into())));
            }
            Step::Wait { millis } => pause = millis.into(),
        }
        for from in 0..hosts.len() {
            let (mut datagrams, source) = (Batch::default(), hosts[from].1);
            hosts[from].0.transmit(now, &mut datagrams);
            hosts[from].0.prepare_keys(1);
            for (to, datagram) in datagrams.iter() {
                match hosts.iter().position(|(_, address)| *address == to) {
                    Some(0) => hosts[0].0.receive(now, source, datagram, &mut payloads),
                    Some(other) => hosts[other].0.receive(now, source, datagram, &mut Batch::default()),
                    None => {}
                }
            }
        }
        checking.extend(hosts[0].0.next_application());
        for (origin, payload) in payloads.iter() {
            last_heard = Some(origin.peer);
            if let Peer::Guest(number @ FIRST_MEMBER..) = origin.peer {
                let claim = (identity(payload[0] % HOSTS).public(), u64::from(number - FIRST_MEMBER));
                assert!(good.iter().any(|it| (it.identity, it.credential.validator_index) == claim));
            }
        }
        now.steady += Duration::from_millis(pause);
        now.unix_micros += pause * 1000;
    }
});
