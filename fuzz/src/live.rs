//! A real node inside the fuzzer's process, so that its coverage counts and a panic on any thread is a finding.

use std::net::{SocketAddr, TcpListener};
use std::sync::{LazyLock, mpsc};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use chain::{DevChain, KeyTable, Network, RegistrySection, Roster, RosterNode};
use node::{ApiConfig, Config, Handle, Hooks, identity};
use types::{Slot, Spec};

use crate::scratch;

/// Slots last an hour, so that inputs can name the running one.
pub const SLOT: u64 = 5;

/// The only node of its network, with a signer for half of the 32 validators.
pub struct Live {
    pub handle: Handle,
    pub api: SocketAddr,
    pub p2p: SocketAddr,
}

pub static NODE: LazyLock<Live> = LazyLock::new(|| {
    let free_port = || TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let (api, p2p) = (free_port(), free_port());
    let config = Config {
        network: scratch().join("network.toml"),
        data_dir: scratch().join("data"),
        identity: Some(scratch().join("identity")),
        listen: Some(p2p),
        api: ApiConfig { listen: api, signer_endpoints: true, ..ApiConfig::default() },
        signer: signer::Settings {
            interop_keys: types::ValidatorIndex::all(16).collect(),
            ..signer::Settings::default()
        },
        ..Config::default()
    };
    network(p2p).save(&config.network).unwrap();

    let (started, running) = mpsc::channel();
    let hooks =
        Hooks { started: Some(Box::new(move |handle| started.send(handle).unwrap())), ..Hooks::default() };
    std::thread::spawn(move || panic!("the node ended: {:?}", node::run(&config, hooks)));
    let handle: Handle = running.recv().unwrap();
    while handle.view(Slot(SLOT)).is_none() {
        std::thread::sleep(Duration::from_millis(10));
    }
    Live { handle, api, p2p }
});

/// Writes the identity and the key table of a one-node network, and describes it.
pub fn network(p2p: SocketAddr) -> Network {
    let own = identity::from_secret([1; 32]);
    identity::save(&own, &scratch().join("identity")).unwrap();
    let address = format!("/ip4/127.0.0.1/udp/{}", p2p.port()).parse().unwrap();
    let entry = RosterNode::new(identity::peer_id(&own), address);
    let table = KeyTable::interop_at(&scratch().join("keys"), 32).unwrap();
    let genesis_time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() - SLOT * 3600;
    Network {
        name: "fuzz".into(),
        spec: Spec { genesis_time, slot_ms: 3_600_000, committees_per_slot: 2, ..Spec::larchmont() },
        development: DevChain::default(),
        protocol: Default::default(),
        changes: Vec::new(),
        upgrades: Vec::new(),
        registry: RegistrySection::new(scratch().join("keys"), &table, Vec::new()),
        roster: Roster::try_from(vec![entry]).unwrap(),
    }
}
