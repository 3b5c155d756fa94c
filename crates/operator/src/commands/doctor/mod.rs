//! `sealcast doctor`: checks a node's files, disk, clock, reachability and agreement with its peers, and names each fix.
//!
//! It changes nothing, and is safe beside a running node. What it cannot check it says so of, and never calls it well.

mod agreement;
mod api;
mod clock;
mod disk;
mod files;
mod finding;
mod reachability;

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use node::Config;
use reqwest::Url;

use self::api::{Node, Survey};
use self::files::Files;
use self::finding::{Finding, Level};

/// Give it the settings that the node has.
#[derive(clap::Args)]
pub struct Args {
    /// The node's settings file
    #[arg(long, short, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The network file [default: network.toml]
    #[arg(long, value_name = "FILE")]
    network: Option<PathBuf>,
    /// Where the signing record is kept [default: data]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// The node's identity file
    #[arg(long, value_name = "FILE")]
    identity: Option<PathBuf>,
    /// Where the node serves its API [default: 127.0.0.1:5052]
    #[arg(long, value_name = "IP:PORT")]
    api: Option<SocketAddr>,
    /// Another node's API, to compare clocks, network files and aggregates with; may be given again
    #[arg(long, value_name = "URL")]
    peer: Vec<String>,
}

pub(crate) fn run(args: Args) -> Result<ExitCode> {
    let mut config = args.config.as_deref().map(Config::load).transpose()?.unwrap_or_default();
    config.network = args.network.unwrap_or(config.network);
    config.data_dir = args.data_dir.unwrap_or(config.data_dir);
    config.identity = args.identity.or(config.identity);
    config.api.listen = args.api.unwrap_or(config.api.listen);
    for peer in &args.peer {
        let is_url = Url::parse(peer).is_ok_and(|url| url.scheme().starts_with("http"));
        ensure!(is_url, "--peer {peer} is not a URL; write one such as http://192.0.2.7:5052");
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let checks = runtime.block_on(examine(&config, &args.peer))?;
    runtime.shutdown_background();
    for (subject, findings) in &checks {
        findings.iter().for_each(|finding| finding.print(subject));
    }
    let has_failed = checks.iter().flat_map(|(_, findings)| findings).any(|it| it.level == Level::Fail);
    Ok(if has_failed { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}

async fn examine(config: &Config, peers: &[String]) -> Result<Vec<(&'static str, Vec<Finding>)>> {
    let (files, on_files) = Files::read(config);
    let mut checks = vec![("files", on_files), ("disk", disk::check(&config.data_dir))];
    let own = match Node::new(&own_url(config.api.listen))?.survey().await {
        Ok(own) => own,
        Err(error) => {
            let fix = "start it with `sealcast node`, or say where it is with --api or --config";
            checks.push(("node", vec![Finding::fail(format!("{error:#}"), fix)]));
            let skipped = || vec![Finding::skipped("not checked, since the node does not answer")];
            checks.extend(["clock", "reachability", "agreement"].map(|subject| (subject, skipped())));
            return Ok(checks);
        }
    };
    let (mut on_node, mut others) = (files.compare_with(&own), Vec::<Survey>::new());
    for peer in peers {
        match Node::new(peer)?.survey().await {
            Ok(other) => others.push(other),
            Err(error) => {
                on_node.push(Finding::fail(format!("{error:#}"), "give a --peer whose API you can reach"))
            }
        }
    }
    checks.extend([
        ("node", on_node),
        ("clock", clock::check(&own, &others)),
        ("reachability", reachability::check(config, &own, &others).await),
        ("agreement", agreement::check(&own, &others).await),
    ]);
    Ok(checks)
}

fn own_url(mut api: SocketAddr) -> String {
    if api.ip().is_unspecified() {
        api.set_ip(if api.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() });
    }
    format!("http://{api}")
}
