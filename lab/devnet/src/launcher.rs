//! Runs one host's nodes from the first slot to the last, and watches them.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use check::record::{Entry, Fault, Process};
use serde_json::json;
use tokio::sync::watch;
use tokio::task::JoinSet;
use types::Slot;

use super::duties::Duties;
use super::host::Host;
use super::observed::Observed;
use super::progress::{Line, SlotStats};
use super::supervisor::Supervisor;
use super::{forgeries, heartbeat, listener, moves, narration, probes, reads, slashable, temptation};
use crate::observed::Status;

const POLL_EVERY: Duration = Duration::from_millis(100);
/// How long after a slot the nodes have written their figures for it.
const STATS_AFTER: Duration = Duration::from_millis(150);

/// How a run ended.
pub(super) enum Ending {
    Complete {
        /// The crashes and pauses that others did to nodes, and ended again.
        outside_faults: Vec<Fault>,
        /// The nodes that failed by themselves, on record or after its end.
        failed: Vec<u32>,
    },
    Interrupted,
}

/// Returns once every node has been stopped and every record is written.
pub(super) async fn launch(host: &Host) -> anyhow::Result<Ending> {
    let (over, is_over) = watch::channel(false);
    let told_to_stop = node::process::stop_signal()?;
    let duties = Arc::new(Duties::new(host.setup.clone(), host.homes.clone()));
    let (mut supervisors, mut helpers, mut nodes) = (JoinSet::new(), JoinSet::new(), Vec::new());
    for &id in &host.nodes {
        let (status, watched) = watch::channel(Status { last_killed: host.interrupted, ..Status::default() });
        let node = Arc::new(Observed::new(host.setup.clone(), id, watched, host.heartbeat.clone())?);
        if let Some(at) = host.interrupted {
            node.record_at(at, Entry::Process(Process::Killed));
        }
        supervisors.spawn(Supervisor::new(node.clone(), status).run(is_over.clone()));
        helpers.spawn(temptation::after_each_restart(node.clone(), duties.clone()));
        helpers.spawn(moves::run(host.setup.clone(), id));
        nodes.push(node);
    }
    let listening = listener::listen(host.network.clone(), nodes.clone(), duties.clone());
    helpers.spawn(async { listening.await.unwrap_or_else(|error| println!("no listening peer: {error:#}")) });
    helpers.spawn(host.heartbeat.clone().beat());
    helpers.spawn(narration::tell_faults(host.setup.clone()));
    if host.index.is_some() {
        helpers.spawn(heartbeat::sync_records(host.setup.clone()));
    }

    let mut is_complete = false;
    let run = async {
        tokio::try_join!(announce(host, &nodes, &mut helpers), watch_slots(host, &nodes, &duties))?;
        is_complete = true;
        if host.setup.goes_on {
            tokio::try_join!(close_records(host, &nodes), watch_further_slots(host, &nodes))?;
        }
        Ok(())
    };
    let outcome: anyhow::Result<()> = tokio::select! {
        outcome = run => outcome,
        Some(supervisor) = supervisors.join_next() => supervisor?.map(drop),
        () = told_to_stop => Ok(()),
    };
    helpers.shutdown().await;
    over.send_replace(true);
    let outside_faults = supervisors.join_all().await.into_iter().collect::<anyhow::Result<Vec<_>>>()?;
    nodes.iter().try_for_each(|node| node.finish())?;
    outcome?;
    let records_end = host.setup.clock.unix(host.setup.records_end());
    let outside_faults = outside_faults.into_iter().flatten().filter(|it| it.from < records_end).collect();
    let failed = nodes.iter().filter(|node| node.status.borrow().failed).map(|node| node.id).collect();
    Ok(if is_complete { Ending::Complete { outside_faults, failed } } else { Ending::Interrupted })
}

/// To the checker, a run that goes on ends here. Each node closes its own files.
async fn close_records(host: &Host, nodes: &[Arc<Observed>]) -> anyhow::Result<()> {
    println!("the scenario's slots are over, and the nodes go on; Ctrl-C stops them and prints the report");
    host.setup.clock.sleep_until(host.setup.records_end() + STATS_AFTER).await;
    nodes.iter().try_for_each(|node| node.finish())
}

/// Never ends, unless a task panics.
async fn watch_further_slots(host: &Host, nodes: &[Arc<Observed>]) -> anyhow::Result<()> {
    let (mut slot, mut tasks) = (host.setup.plan.scored_slots().end, JoinSet::new());
    loop {
        host.setup.clock.sleep_until(host.setup.plan.slot_start(slot)).await;
        while tasks.try_join_next().transpose()?.is_some() {}
        tasks.spawn(watch_slot(nodes.to_vec(), slot));
        // A machine that has slept does not catch up.
        slot = host.setup.slot_now().unwrap_or(slot).max(slot) + 1;
    }
}

/// Waits for the nodes to come up, and then tells people and scripts where they are.
async fn announce(host: &Host, nodes: &[Arc<Observed>], helpers: &mut JoinSet<()>) -> anyhow::Result<()> {
    let setup = &host.setup;
    for node in nodes {
        while node.client.health().await.is_none() {
            let status = *node.status.borrow();
            if status.failed {
                let log = std::fs::read_to_string(setup.folders.node(node.id).log()).unwrap_or_default();
                bail!("node {} did not start: {}", node.id, log.lines().last().unwrap_or("it left no log"));
            }
            if status.birth.is_none() && setup.clock.elapsed().is_some() {
                break;
            }
            tokio::time::sleep(POLL_EVERY).await;
        }
    }
    let wait = setup.clock.until(Duration::ZERO);
    println!("{} nodes are up, {:.1} s before slot 0", nodes.len(), wait.as_secs_f64());
    show_overview(host, nodes, helpers).await;
    if host.index.is_none() {
        // Scripts take this file to mean that the network is in use.
        setup.clock.sleep_until(Duration::ZERO).await;
    }
    write_nodes_file(host, nodes).context("cannot write nodes.json")
}

async fn show_overview(host: &Host, nodes: &[Arc<Observed>], helpers: &mut JoinSet<()>) {
    let Ok(listener) = tokio::net::TcpListener::bind(host.setup.ports.overview()).await else { return };
    let watched = |node: &Arc<Observed>| node::api::overview::Watched {
        id: node.id,
        api: node.client.url().into(),
        region: host.setup.plan.region_of(node.id).unwrap_or_default().into(),
    };
    let (name, watched) = (host.run.scenario.clone(), nodes.iter().map(watched).collect());
    helpers.spawn(async move { drop(node::api::overview::serve(listener, name, watched).await) });
    let is_short = host.index.is_none() && !host.setup.goes_on;
    let hint = if is_short { " (--until-ctrl-c keeps them running)" } else { "" };
    println!("watch them at http://{}/{hint}", host.setup.ports.overview());
}

fn write_nodes_file(host: &Host, nodes: &[Arc<Observed>]) -> anyhow::Result<()> {
    let setup = &host.setup;
    let entry = |node: &Arc<Observed>| {
        let own = setup.plan.nodes[node.id as usize].signers.first();
        let peer_id = node::identity::peer_id(&setup.identity(node.id));
        json!({
            "id": node.id,
            "pid": node.status.borrow().birth.map(|birth| birth.pid),
            "api": node.client.url(),
            "p2p": format!("{}/p2p/{peer_id}", setup.p2p_address(node.id)),
            "data_dir": setup.folders.node(node.id).disk(),
            "validators": own.map_or(&[][..], |signer| &setup.plan.signers[*signer].validators),
            "command": setup.command(node.id),
            "log": setup.folders.node(node.id).log(),
            "token_file": setup.opens_api(node.id).then(|| setup.folders.token()),
            "network": setup.folders.network(),
        })
    };
    let lines: Vec<String> = nodes.iter().map(|node| entry(node).to_string()).collect();
    // Scripts poll for the file, so it appears whole.
    let unfinished = setup.folders.out.join("nodes.json.part");
    std::fs::write(&unfinished, format!("[\n{}\n]\n", lines.join(",\n")))?;
    Ok(std::fs::rename(unfinished, setup.folders.out.join("nodes.json"))?)
}

async fn watch_slots(host: &Host, nodes: &[Arc<Observed>], duties: &Arc<Duties>) -> anyhow::Result<()> {
    let (plan, clock) = (&host.setup.plan, host.setup.clock);
    let now = host.setup.slot_now().unwrap_or(Slot(0));
    let mut tasks = JoinSet::new();
    for slot in Slot::range(now..plan.scored_slots().end) {
        clock.sleep_until(plan.slot_start(slot)).await;
        while tasks.try_join_next().transpose()?.is_some() {}
        for node in nodes {
            tasks.spawn(reads::after_the_end(node.clone(), slot, duties.clone()));
            tasks.spawn(probes::post_bad_messages(node.clone(), slot, duties.clone()));
            tasks.spawn(forgeries::post(node.clone(), slot, duties.clone()));
            tasks.spawn(slashable::ask(node.clone(), slot, duties.clone()));
        }
        tasks.spawn(watch_slot(nodes.to_vec(), slot));
    }
    tasks.join_all().await;
    Ok(())
}

/// Reads every node at the slot's deadline, and prints the slot's line when it is over.
async fn watch_slot(nodes: Vec<Arc<Observed>>, slot: Slot) {
    let reading: Vec<_> =
        nodes.iter().map(|node| tokio::spawn(reads::at_the_deadline(node.clone(), slot))).collect();
    let Some(setup) = nodes.first().map(|node| &node.setup) else { return };
    let (plan, end) = (&setup.plan, setup.plan.slot_start(slot + 1));
    let mut line = Line {
        slot,
        warm_up: slot < plan.scored_slots().start,
        last_slot: plan.scored_slots().end - 1,
        nodes: nodes.len(),
        validators: f64::from(plan.scenario.chain.validators) / setup.spec.slots_per_epoch as f64,
        served: Vec::new(),
        stats: Vec::new(),
    };
    setup.clock.sleep_until(end + STATS_AFTER).await;
    for (node, served) in nodes.iter().zip(reading) {
        let served = served.await.ok().flatten();
        if plan.is_honest(node.id, end - Duration::from_micros(1)) {
            line.served.extend(served);
            line.stats.extend(SlotStats::read(&setup.folders.node(node.id).slot_stats(), slot));
        }
    }
    println!("{line}");
}
