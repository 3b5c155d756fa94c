//! Small networks of the real `sealcast node`, started from files as an operator would.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};
use std::sync::MutexGuard;
use std::sync::atomic::{AtomicU32, Ordering};

use chain::{DevChain, KeyTable, Network, OperatorRun, RegistrySection, Roster, RosterNode};
use node::{Config, identity};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use types::{NodeId, Slot, Spec, ValidatorIndex};

use crate::support::{exclusive, http, sealcast, unix_time, wait_for};

/// What to make. Each node runs an equal run of the validators; builders are numbered after the nodes.
#[derive(Clone, Copy)]
pub(crate) struct Shape {
    pub(crate) nodes: u32,
    pub(crate) builders: u32,
    pub(crate) validators: u32,
    pub(crate) committees: u32,
    pub(crate) slot_ms: u64,
}

impl Default for Shape {
    fn default() -> Self {
        Self { nodes: 3, builders: 0, validators: 48, committees: 2, slot_ms: 1000 }
    }
}

/// Holds the tests' lock, and kills its processes when dropped.
pub(crate) struct Testnet {
    pub(crate) network: Network,
    /// Each node's settings, which a test may change before it starts the node.
    pub(crate) configs: Vec<Config>,
    processes: Vec<Option<Child>>,
    dir: TempDir,
    _turn: MutexGuard<'static, ()>,
}

impl Testnet {
    /// Writes the files and starts nothing.
    pub(crate) fn new(shape: Shape) -> Self {
        let (_turn, dir) = (exclusive(), tempfile::tempdir().unwrap());
        let keys = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("interop-{}.keys", shape.validators));
        let table = KeyTable::interop_at(&keys, shape.validators).unwrap();
        let first =
            |node: u32| (u64::from(node) * u64::from(shape.validators) / u64::from(shape.nodes)) as u32;
        let (mut roster, mut configs, mut runs) = (Roster::default(), Vec::new(), Vec::new());
        for node in 0..shape.nodes + shape.builders {
            let mut config = Config {
                network: dir.path().join("network.toml"),
                data_dir: dir.path().join(format!("data-{node}")),
                ..Config::default()
            };
            config.api.listen = free_address();
            if node < shape.nodes {
                let key = identity::Identity::generate();
                identity::save(&key, config.identity.insert(dir.path().join(format!("{node}.key")))).unwrap();
                let port = config.listen.insert(free_address()).port();
                let address = format!("/dns4/localhost/udp/{port}").parse().unwrap();
                roster.add(RosterNode::new(identity::peer_id(&key), address)).unwrap();
                runs.push(OperatorRun {
                    first: ValidatorIndex(first(node)),
                    count: first(node + 1) - first(node),
                    node: NodeId(node),
                });
                config.signer.interop_keys = (first(node)..first(node + 1)).map(ValidatorIndex).collect();
            }
            configs.push(config);
        }
        let network = Network {
            name: "testnet".into(),
            spec: Spec {
                genesis_time: unix_time().as_secs(),
                slot_ms: shape.slot_ms,
                committees_per_slot: shape.committees,
                ..Spec::larchmont()
            },
            development: DevChain::default(),
            protocol: Default::default(),
            changes: Vec::new(),
            upgrades: Vec::new(),
            registry: RegistrySection::new(keys, &table, runs),
            roster,
        };
        network.save(&configs[0].network).unwrap();
        Self { network, processes: configs.iter().map(|_| None).collect(), configs, dir, _turn }
    }

    /// Starts every node, and waits until all are ready.
    pub(crate) fn running(shape: Shape) -> Self {
        let mut net = Self::new(shape);
        (0..net.configs.len()).for_each(|node| net.start(node));
        (0..net.configs.len()).for_each(|node| net.wait_until_ready(node));
        net
    }

    /// Moves genesis ahead, so that no restart horizon bars the first slot, and saves the network file.
    pub(crate) fn begin_in(&mut self, seconds: u64) {
        self.network.spec.genesis_time = unix_time().as_secs() + seconds;
        self.network.save(&self.configs[0].network).unwrap();
    }

    pub(crate) fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    /// The command that runs a node with its present settings.
    pub(crate) fn command(&self, node: usize) -> Command {
        let settings = self.path(&format!("{node}.toml"));
        fs::write(&settings, self.configs[node].to_toml().unwrap()).unwrap();
        let mut command = sealcast();
        command.args(["node", "--log-format", "json", "--config"]).arg(settings);
        command
    }

    pub(crate) fn start(&mut self, node: usize) {
        self.start_as(node, self.command(node));
    }

    pub(crate) fn start_as(&mut self, node: usize, mut command: Command) {
        assert!(self.processes[node].is_none(), "node {node} is running");
        let log = File::options().create(true).append(true).open(self.path(&format!("{node}.log"))).unwrap();
        self.processes[node] = Some(command.stderr(log).spawn().unwrap());
    }

    pub(crate) fn pid(&self, node: usize) -> Pid {
        Pid::from_child(self.processes[node].as_ref().unwrap())
    }

    pub(crate) fn signal(&self, node: usize, signal: Signal) {
        kill_process(self.pid(node), signal).unwrap();
    }

    /// Sends a signal that ends the node, and waits for the end.
    pub(crate) fn stop(&mut self, node: usize, signal: Signal) -> ExitStatus {
        self.signal(node, signal);
        self.processes[node].take().unwrap().wait().unwrap()
    }

    pub(crate) fn url(&self, node: usize, path: &str) -> String {
        format!("http://{}{path}", self.configs[node].api.listen)
    }

    /// The status and the body, if the node answers.
    pub(crate) fn get(&self, node: usize, path: &str) -> Option<(u16, String)> {
        let client = http();
        let response = client.get(self.url(node, path)).send().ok()?;
        Some((response.status().as_u16(), response.text().ok()?))
    }

    /// The status and the JSON of the reply, if the node answers.
    pub(crate) fn post(
        &self,
        node: usize,
        path: &str,
        token: Option<&str>,
        body: &Value,
    ) -> Option<(u16, Value)> {
        let client = http();
        let request = client.post(self.url(node, path)).json(body);
        let response =
            token.into_iter().fold(request, |request, token| request.bearer_auth(token)).send().ok()?;
        Some((response.status().as_u16(), response.json().ok()?))
    }

    /// The value of one series, named with its labels if it has any.
    pub(crate) fn metric(&self, node: usize, series: &str) -> Option<f64> {
        let (_, text) = self.get(node, "/metrics")?;
        text.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
    }

    /// All of a node's memory that is in RAM, mapped files too.
    #[allow(dead_code, reason = "only a benchmark uses it")]
    pub(crate) fn resident_mb(&self, node: usize) -> f64 {
        let status =
            fs::read_to_string(format!("/proc/{}/status", self.processes[node].as_ref().unwrap().id()));
        let status = status.unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
        line.trim_end_matches("kB").trim().parse::<f64>().unwrap() * 1024.0 / 1e6
    }

    /// The log lines so far, over all the node's lives, whose message begins so.
    pub(crate) fn logged(&self, node: usize, message: &str) -> Vec<Value> {
        let lines = self.log(node);
        let lines = lines.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
        lines.filter(|line| line["message"].as_str().is_some_and(|text| text.starts_with(message))).collect()
    }

    pub(crate) fn slot(&self) -> u64 {
        self.network.spec.slot_at(unix_time()).unwrap().0
    }

    pub(crate) fn wait_for_slot(&self, slot: u64) {
        std::thread::sleep(self.network.spec.slot_start(Slot(slot)).saturating_sub(unix_time()));
    }

    pub(crate) fn wait_until_ready(&self, node: usize) {
        wait_for("readiness", || self.get(node, "/eth/v1/node/health").filter(|(status, _)| *status == 200));
    }

    /// Waits for a slot, from `first` on, at whose end the node held this many votes.
    pub(crate) fn wait_for_votes(&self, node: usize, first: u64, votes: u32) -> u64 {
        wait_for(&format!("{votes} votes at node {node}"), || {
            let lines = self.logged(node, "slot ended");
            let slots =
                lines.iter().filter(|line| line["votes"] == votes).filter_map(|line| line["slot"].as_u64());
            slots.filter(|slot| *slot >= first).min()
        })
    }

    fn log(&self, node: usize) -> String {
        fs::read_to_string(self.path(&format!("{node}.log"))).unwrap_or_default()
    }
}

impl Drop for Testnet {
    fn drop(&mut self) {
        for mut process in self.processes.drain(..).flatten() {
            let _ = process.kill().and_then(|()| process.wait());
        }
        if std::thread::panicking() {
            (0..self.configs.len()).for_each(|node| eprintln!("--- node {node}\n{}", self.log(node)));
        }
    }
}

/// A port below the range that the system hands to dialers, so that it is still free when a node restarts,
/// and below those that the devnet's tests claim.
pub(crate) fn free_address() -> SocketAddr {
    static TRIED: AtomicU32 = AtomicU32::new(0);
    let next = || 20_000 + (std::process::id() % 97 * 120 + TRIED.fetch_add(1, Ordering::Relaxed)) % 11_640;
    let mut candidates = std::iter::repeat_with(|| SocketAddr::from((Ipv4Addr::LOCALHOST, next() as u16)));
    candidates.find(|address| TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok()).unwrap()
}
