//! `sealcast doctor`: checks a node's files, disk, chain, clock, reachability, strain and agreement with its peers, and names each fix.
//!
//! It changes nothing, and is safe beside a running node. What it cannot check it says so of, and never calls it well.

mod agreement;
mod api;
mod chain;
mod clock;
mod disk;
mod files;
mod finding;
mod reachability;
mod record;
mod shared_record;
mod strain;
mod tokens;

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Result, ensure};
use node::Config;
use reqwest::Url;
use signer::remote;

use self::api::{Node, Survey};
use self::files::Files;
use self::finding::{Finding, Level};

/// Give it the settings that the node or the remote signer has.
#[derive(clap::Args)]
pub struct Args {
    /// The settings file of a node, or of a remote signer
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
    /// Where the node serves its API [default: as its settings say]
    #[arg(long, value_name = "URL", value_parser = api_url)]
    api: Option<Url>,
    /// Another node's API, to compare clocks, network files and aggregates with; may be given again
    #[arg(long, value_name = "URL", value_parser = api_url)]
    peer: Vec<Url>,
    /// Over HTTPS, trust only the certificates in this PEM file
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,
}

pub(crate) fn run(args: Args) -> Result<ExitCode> {
    let checks = match args.config.clone().filter(|file| is_a_signers(file)) {
        Some(file) => check_signer(&file, args)?,
        None => check_node(args)?,
    };
    for (subject, findings) in &checks {
        findings.iter().for_each(|finding| finding.print(subject));
    }
    let has_failed = checks.iter().flat_map(|(_, findings)| findings).any(|it| it.level == Level::Fail);
    Ok(if has_failed { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}

/// Each subject's findings.
type Checks = Vec<(&'static str, Vec<Finding>)>;

/// Whether these settings have one that only a remote signer takes, and none of a node's tables.
fn is_a_signers(file: &Path) -> bool {
    signer::read_settings::<toml::Table>(file, |_| Vec::new()).is_ok_and(|settings| {
        let has = |name| settings.contains_key(name);
        ["nodes", "fail_over", "token_file", "ca_file", "metrics"].into_iter().any(has)
            && !has("api")
            && !has("identity")
    })
}

fn check_signer(file: &Path, args: Args) -> Result<Checks> {
    ensure!(
        args.identity.is_none() && args.api.is_none() && args.peer.is_empty() && args.ca_file.is_none(),
        "{} has a remote signer's settings; --identity, --api, --peer and --ca-file are for a node",
        file.display()
    );
    let mut config = remote::Config::load(file)?;
    config.network = args.network.unwrap_or(config.network);
    config.data_dir = args.data_dir.unwrap_or(config.data_dir);
    let (files, on_files) = Files::of_signer(&config);
    let on_record = files.chain().map(|chain| shared_record::check(&config.signer, &config.data_dir, chain));
    Ok(vec![
        ("files", on_files),
        ("disk", disk::check(&config.data_dir, files.chain())),
        ("record", on_record.unwrap_or_default()),
        (
            "node",
            vec![Finding::skipped("a remote signer's nodes are not checked; give each one's own settings")],
        ),
    ])
}

fn check_node(args: Args) -> Result<Checks> {
    let mut config = args.config.as_deref().map(Config::load).transpose()?.unwrap_or_default();
    config.network = args.network.unwrap_or(config.network);
    config.data_dir = args.data_dir.unwrap_or(config.data_dir);
    config.identity = args.identity.or(config.identity);
    // A node's own certificate vouches for it, unless the operator names an authority.
    let own_ca_file = args.ca_file.as_deref().or(config.api.certificate_file.as_deref());
    let scheme = if config.api.certificate_file.is_some() { "https" } else { "http" };
    let keymanager =
        config.signer.keymanager_api.map(|it| Node::new(&own_url("http", it)?, None)).transpose()?;
    let mut own = Node::new(&args.api.map_or_else(|| own_url(scheme, config.api.listen), Ok)?, own_ca_file)?;
    own.token = config.api.token_file.as_deref().and_then(|file| signer::read_token(file).ok());
    let peers = args.peer.iter().map(|url| Node::new(url, args.ca_file.as_deref())).collect::<Result<_>>()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let checks = runtime.block_on(examine(&config, args.config.is_some(), own, keymanager, peers));
    runtime.shutdown_background();
    Ok(checks)
}

async fn examine(
    config: &Config,
    is_from_file: bool,
    own: Node,
    keymanager: Option<Node>,
    peers: Vec<Node>,
) -> Checks {
    let (files, on_files) = Files::read(config, is_from_file);
    let (on_disk, own) = (disk::check(&config.data_dir, files.chain()), own.survey().await);
    let on_disk = if own.is_ok() { disk::beside_a_running_node(config, on_disk) } else { on_disk };
    let mut checks = vec![("files", on_files), ("disk", on_disk)];
    if let Some(chain) = files.chain().filter(|_| is_from_file && config.signer.has_keys()) {
        checks.push(("record", shared_record::check(&config.signer, &config.data_dir, chain)));
    }
    let own = match own {
        Ok(own) => own,
        Err(error) => {
            let fix = "start it with `sealcast node`, or say where it is with --api or --config; over HTTPS, by a name in its certificate";
            checks.push(("node", vec![Finding::fail(format!("{error:#}"), fix)]));
            let skipped = || vec![Finding::skipped("not checked, since the node does not answer")];
            checks.extend(
                ["chain", "clock", "reachability", "strain", "agreement"].map(|subject| (subject, skipped())),
            );
            return checks;
        }
    };
    let (mut on_node, mut others) = (files.compare_with(&own), Vec::<Survey>::new());
    on_node.extend(tokens::check(config, &own.api, keymanager.as_ref()).await);
    for peer in peers {
        match peer.survey().await {
            Ok(other) => others.push(other),
            Err(error) => {
                on_node.push(Finding::fail(format!("{error:#}"), "give a --peer whose API you can reach"))
            }
        }
    }
    checks.extend([
        ("node", on_node),
        ("chain", chain::check(&own)),
        ("clock", clock::check(&own, &others)),
        ("reachability", reachability::check(config, &own, &others).await),
        ("strain", strain::check(&own)),
        ("agreement", agreement::check(&own, &others).await),
    ]);
    checks
}

fn own_url(scheme: &str, mut api: SocketAddr) -> Result<Url> {
    if api.ip().is_unspecified() {
        api.set_ip(if api.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() });
    }
    Ok(format!("{scheme}://{api}").parse()?)
}

/// Takes `IP:PORT` too, as `sealcast node --api` does.
fn api_url(text: &str) -> Result<Url, &'static str> {
    let text = text.parse::<SocketAddr>().map_or(text.into(), |address| format!("http://{address}"));
    let url = Url::parse(&text).ok().filter(|url| ["http", "https"].contains(&url.scheme()));
    url.ok_or("write a URL such as http://192.0.2.7:5052")
}
