//! Gets one host ready: its folders, its share of the nodes, and the files that they start from.

use std::net::{IpAddr, Ipv4Addr, TcpListener, UdpSocket};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use chain::{KeyTable, Network};
use check::files::SUMMARY;
use check::record::{Micros, Mode, Run};
use protocol::Homes;
use scenario::{Plan, Scenario};
use types::Slot;

use super::folders::Folders;
use super::heartbeat::Heartbeat;
use super::lifeline::Lifeline;
use super::placement::{self, Ports};
use super::setup::{Manifest, Setup};
use super::{Options, clock, disks};

const DEFAULT_SCENARIO: &str = include_str!("../devnet.toml");
const NODES_LINKED_A_SECOND: u64 = 100;

/// This host's part in a run.
pub(super) struct Host {
    pub(super) setup: Arc<Setup>,
    pub(super) network: Arc<Network>,
    pub(super) homes: Arc<Homes>,
    pub(super) run: Run,
    /// Its place among several hosts.
    pub(super) index: Option<u32>,
    /// Its nodes.
    pub(super) nodes: Vec<u32>,
    /// If it carries on a run, when the earlier launcher was last alive.
    pub(super) interrupted: Option<Micros>,
    pub(super) heartbeat: Arc<Heartbeat>,
    _lifeline: Lifeline,
    _port_marks: Vec<UdpSocket>,
}

impl Host {
    pub(super) fn prepare(options: &Options) -> anyhow::Result<Self> {
        let plan = Plan::new(match &options.scenario {
            Some(path) => Scenario::load(path, &options.overrides)?,
            None => Scenario::parse(DEFAULT_SCENARIO)?.with(&options.overrides)?,
        });
        anyhow::ensure!(
            options.strategy.baseline().is_none() || !plan.is_open(),
            "`unlisted`, `unreachable` and `new-address` need --strategy grid"
        );
        let (names, ips) = hosts(options)?;
        let index = options.host_index.unwrap_or(0);
        let (ports, port_marks) = match (options.base_port, &options.hosts) {
            (None, None) => Ports::find_free(plan.nodes.len())?,
            (base, _) => (Ports::counting_from(base, plan.nodes.len())?, Vec::new()),
        };
        let folders = folders(options)?;
        let lifeline = Lifeline::hold(&folders.lifeline())?;
        let keys = std::path::absolute(options.key_table.clone().unwrap_or(folders.data.join("keys.table")))?;
        let table = KeyTable::interop_at(&keys, plan.scenario.chain.validators)?;
        // So that all the nodes share one copy in memory.
        let _ = std::fs::set_permissions(&keys, PermissionsExt::from_mode(0o444));

        let usual_linking = options.hosts.as_ref().map(|_| plan.nodes.len() as u64 / NODES_LINKED_A_SECOND);
        let manifest = Manifest {
            scenario: plan.scenario.to_toml(),
            strategy: options.strategy,
            start: options.start.unwrap_or_else(|| earliest_start(&plan)),
            goes_on: options.until_ctrl_c,
            ports,
            linking: Duration::from_secs(options.link_seconds.or(usual_linking).unwrap_or(0)),
            hosts: ips,
            folders,
            program: std::env::current_exe()?,
        };
        let text = serde_json::to_vec_pretty(&manifest)?;
        let setup = Setup::new(manifest, plan);
        let nodes: Vec<u32> = (0..).zip(&setup.host_of).filter(|it| *it.1 == index).map(|it| it.0).collect();
        let interrupted = Heartbeat::last(&setup.folders.heartbeat(), &text);
        ensure!(
            interrupted.is_some() || !setup.clock.until(setup.plan.end()).is_zero(),
            "a run from --start {} is over by now; give a time that is still to come",
            setup.spec.genesis_time
        );
        nodes.iter().try_for_each(|node| require_free_ports(&setup, *node))?;
        if interrupted.is_none() {
            clear_earlier_run(&setup.folders, &nodes)?;
        }
        for node in &nodes {
            let folder = setup.folders.node(*node);
            std::fs::create_dir_all(folder.disk())?;
            let _ = std::fs::remove_file(folder.identity());
            node::identity::save(&setup.identity(*node), &folder.identity())?;
        }
        std::fs::write(setup.folders.manifest(), &text)?;
        std::fs::write(setup.folders.token(), setup.token())?;
        let network = setup.network(&keys, &table)?;
        network.save(&setup.folders.network())?;

        let homes = setup.plan.homes(setup.judged_as());
        let run = describe(&setup, &homes, names);
        write_run(&setup, &run)?;
        Ok(Self {
            heartbeat: Arc::new(Heartbeat::create(&setup.folders.heartbeat(), &text)?),
            setup: Arc::new(setup),
            network: Arc::new(network),
            homes: Arc::new(homes),
            run,
            index: options.host_index,
            nodes,
            interrupted,
            _lifeline: lifeline,
            _port_marks: port_marks,
        })
    }
}

/// Tells the checker what the run is meant to be.
pub(super) fn write_run(setup: &Setup, run: &Run) -> anyhow::Result<()> {
    let slots = Slot::range(Slot(0)..setup.plan.scored_slots().end);
    let slots: Vec<_> = slots.map(|slot| evidence::slot_plan(&setup.plan, &setup.spec, slot)).collect();
    Ok(check::files::write_run(&setup.folders.records, run, &slots)?)
}

/// The hosts' names and addresses. One machine alone has an address and no name.
fn hosts(options: &Options) -> anyhow::Result<(Vec<String>, Vec<IpAddr>)> {
    let Some(path) = &options.hosts else { return Ok((Vec::new(), vec![Ipv4Addr::LOCALHOST.into()])) };
    let names = placement::read_hosts(path)?;
    let (index, count) = (options.host_index.unwrap_or(0), names.len());
    ensure!(
        (index as usize) < count,
        "--host-index {index} is past the {count} hosts of {}; it counts from 0",
        path.display()
    );
    let ips = names.iter().map(|name| placement::resolve(name)).collect::<anyhow::Result<_>>()?;
    Ok((names, ips))
}

/// Otherwise another program's answers on these ports would be taken for the node's.
fn require_free_ports(setup: &Setup, node: u32) -> anyhow::Result<()> {
    /// The nodes of a launcher that was killed just now may take a moment to go.
    const TIMEOUT: Duration = Duration::from_secs(1);
    let began = Instant::now();
    let p2p = (setup.listen_ip(node), setup.ports.p2p(node)).into();
    for (address, is_udp) in [(setup.ports.api(node), false), (p2p, setup.sends_datagrams())] {
        let bind =
            || if is_udp { UdpSocket::bind(address).map(drop) } else { TcpListener::bind(address).map(drop) };
        while let Err(error) = bind() {
            ensure!(
                began.elapsed() < TIMEOUT,
                "node {node} cannot listen on {address}: {error}; give another --base-port"
            );
            std::thread::sleep(TIMEOUT / 50);
        }
    }
    Ok(())
}

fn folders(options: &Options) -> anyhow::Result<Folders> {
    let make = |flag, path: &Path| {
        let made = std::fs::create_dir_all(path).and_then(|()| path.canonicalize());
        made.with_context(|| format!("{flag} {} cannot be used as a folder; give another", path.display()))
    };
    let out: PathBuf = match &options.out {
        Some(out) => make("--out", out)?,
        None => tempfile::Builder::new().prefix("sealcast-devnet-").tempdir()?.keep(),
    };
    let data = make("--data", options.data.as_ref().unwrap_or(&out))?;
    let records = make("--records", options.records.as_ref().unwrap_or(&data))?;
    Ok(Folders { out, data, records })
}

/// Removes what an earlier run left in these folders, and nothing else.
fn clear_earlier_run(folders: &Folders, nodes: &[u32]) -> anyhow::Result<()> {
    for name in ["nodes.json", "report.json", "report.html", SUMMARY] {
        let _ = std::fs::remove_file(folders.out.join(name));
        let _ = std::fs::remove_file(folders.records.join(name));
    }
    disks::wipe(&folders.record_files())?;
    Ok(nodes.iter().try_for_each(|node| disks::wipe(folders.node(*node).path()))?)
}

/// The first whole second by which this machine can have started all nodes and linked them.
fn earliest_start(plan: &Plan) -> u64 {
    const LEAST: Duration = Duration::from_secs(2);
    const EACH_NODE: Duration = Duration::from_millis(60);
    const EACH_LINK: Duration = Duration::from_millis(3);
    const EACH_VALIDATOR: Duration = Duration::from_micros(2);
    let nodes = plan.nodes.len() as u32;
    let work =
        (EACH_NODE + EACH_LINK * nodes.min(140) + EACH_VALIDATOR * plan.scenario.chain.validators) * nodes;
    let cores = std::thread::available_parallelism().map_or(1, usize::from) as u32;
    (Duration::from_micros(clock::now()) + LEAST + work / cores).as_secs() + 1
}

fn describe(setup: &Setup, homes: &Homes, hosts: Vec<String>) -> Run {
    let mut run = evidence::describe_run(&setup.plan, &setup.spec, homes, setup.judged_as(), Mode::Processes);
    run.nodes.iter_mut().zip(&setup.host_of).for_each(|(node, host)| node.host = *host);
    run.hosts = hosts;
    run.notes.push(
        "`cores` and `cores_per_1000_validators` are not honoured: real nodes share their machine's cores"
            .into(),
    );
    run
}
