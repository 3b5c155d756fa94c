//! A node's own settings, as its TOML file has them. What all nodes must share is in the network file.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{bail, ensure};
use chain::PeerId;
use serde::{Deserialize, Serialize};
use types::{FeedKind, Hash256, NodeId};

use crate::{BootAddress, identity};

/// By default, if there are as many cores. No job is large enough to keep many more busy.
const CHECKER_THREADS: NonZeroUsize = NonZeroUsize::new(4).expect("it is not zero");

/// A node's settings. In a file, relative paths start at the file's folder.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The network file.
    pub network: PathBuf,
    /// The digest of a genesis to run under, although `data_dir` has run under another. The refusal to start gives it.
    // None by default. It lets a node start on a corrected file; nothing else is gained. It is off because a node on an
    // edited genesis hears none of its peers. Give it once, when all nodes move to that file. See `journal/roster-edits.md`.
    pub accept_genesis: Option<String>,
    /// Roster nodes to fetch the network file, its key table and the chain's changes from, if those are not here yet.
    pub boot: Vec<BootAddress>,
    /// What they are checked against. Without it, the node waits for its chain to post one.
    pub boot_hash: Option<Hash256>,
    /// Whether the node hands those files to newcomers while it is on the roster, on the TCP port that has its UDP port's number.
    pub boot_service: bool,
    /// Where the signing record, an external chain's changes, and recent votes and slots are kept.
    pub data_dir: PathBuf,
    /// The identity file. Without one, or with one that is not on the roster, the node is a builder.
    pub identity: Option<PathBuf>,
    /// Where peers dial us. By default, the port that the roster gives, on every interface.
    pub listen: Option<SocketAddr>,
    /// False behind a NAT or a firewall that lets only answers in. The node then calls its peers.
    pub inbound_port: bool,
    /// What the node may send, in Mbit/s. Delivery is promised from 10 on.
    pub uplink_mbit_s: f64,
    /// A builder's region, so that it follows a row nearby.
    pub region: Option<String>,
    /// The most threads that check signatures. All but one are used only while cores are idle.
    pub checker_threads: NonZeroUsize,
    /// The Beacon APIs to follow, the preferred one first, on a network whose feed is `beacon`.
    pub beacon_nodes: Vec<String>,
    /// Whether each single from the signer or an API client goes to those beacon nodes at once. Without that, a vote
    /// misses the next block unless one of its committee's aggregators is on Sealcast.
    pub hand_over_votes: bool,
    /// Roster nodes that you know to be stopped, by id. Keys of theirs may be called idle though they do not answer.
    // Empty by default. It lets a watch pass for the keys of a dead machine. It is empty because a machine that does not
    // answer may still be signing. Name one once you have switched it off. See `journal/asking-who-voted.md`.
    pub stopped_nodes: Vec<NodeId>,
    /// The HTTP API.
    pub api: ApiConfig,
    /// The embedded signer, which runs if this names any keys.
    pub signer: signer::Settings,
    /// Bounds on peers that are not on the roster.
    pub guests: Guests,
}

/// The `[guests]` table: who off the roster is welcome, and what they can cost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Guests {
    /// Builders and voters whom no number of strangers can keep out.
    // Empty by default. A named guest has a place and a quota that strangers cannot take, and room for 8,192 waiting
    // messages where a stranger has 128. It is empty because only the operator knows whom to trust with that. Name
    // your own builders and spare nodes. See `journal/strangers.md` and `journal/bugs/47-spare-nodes-singles.md`.
    pub named: Vec<PeerId>,
    /// Strangers at one time. Members, which have proved a validator key, are not counted.
    pub max_guests: usize,
    /// What is read from one named guest in a second.
    pub guest_bytes_per_second: u32,
    /// What is read from all strangers together in a second. The work that they cause counts as bytes too.
    pub stranger_bytes_per_second: u32,
    /// Whether this node, while it is a builder, lets roster nodes give its address to any other, and not only to those
    /// that the same node names.
    // Off by default. With it, unnamed builders that are cut off together still exchange their clients' votes: the audit's run
    // `builders` had 7 misses without, and none with it (measured). It is off because anyone can pose as a builder, and
    // so learn the address. Turn it on if clients vote through this builder and its address is no secret. See
    // `journal/api-answers.md`.
    pub meet_others: bool,
    /// Whether no other guest is told this node's address, whatever `meet_others` says.
    // Off by default. It keeps the address from other builders; there is nothing to measure. It is off because named
    // guests that are cut off together then exchange no votes. Turn it on if only the roster may know the address. See
    // `journal/bugs/801-builders-never-met.md`.
    pub hide_address: bool,
}

impl Default for Guests {
    fn default() -> Self {
        Self {
            named: Vec::new(),
            max_guests: 256,
            guest_bytes_per_second: 512 * 1024,
            stranger_bytes_per_second: 256 * 1024,
            meet_others: false,
            hide_address: false,
        }
    }
}

/// The `[api]` table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ApiConfig {
    /// Where it listens.
    pub listen: SocketAddr,
    /// A file with the bearer token that writes need. Required for writes on any address but loopback.
    // Off by default. A token lets clients on other machines write, and keeps strangers out of their share of the
    // API; there is no figure for that. It is off because the API is on loopback by default. Set one if the API
    // listens elsewhere, or others use the machine. See `journal/http-api.md` and
    // `journal/bugs/24-idle-connections.md`.
    pub token_file: Option<PathBuf>,
    /// A certificate and its chain, in PEM. With it, the API is served over HTTPS only.
    // Off by default. HTTPS hides the token from the network; neither that gain nor its cost was measured. It is off
    // because it needs a certificate, and loopback needs none. Turn it on if the token crosses a network that is not
    // yours. See "TLS" in `journal/keys.md`.
    pub certificate_file: Option<PathBuf>,
    /// That certificate's private key, in PEM.
    pub key_file: Option<PathBuf>,
    /// A file with the bearer token of the chain, where the network's feed is external.
    pub chain_token_file: Option<PathBuf>,
    /// Whether clients may ask the embedded signer to sign.
    // Off by default. It lets a program ask for votes and seals, under the signer's usual checks; no gain was
    // measured. It is off because whoever may write could then choose what a key votes for. Turn it on to test a
    // signer from outside, as a devnet does. No journal entry is about it; `journal/planted-bugs.md` tells of that
    // use.
    pub signer_endpoints: bool,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            network: "network.toml".into(),
            accept_genesis: None,
            boot: Vec::new(),
            boot_hash: None,
            boot_service: true,
            data_dir: "data".into(),
            identity: None,
            listen: None,
            inbound_port: true,
            uplink_mbit_s: 25.0,
            region: None,
            checker_threads: std::thread::available_parallelism()
                .map_or(NonZeroUsize::MIN, |cores| cores.min(CHECKER_THREADS)),
            beacon_nodes: Vec::new(),
            hand_over_votes: true,
            stopped_nodes: Vec::new(),
            api: ApiConfig::default(),
            signer: signer::Settings::default(),
            guests: Guests::default(),
        }
    }
}

impl Default for ApiConfig {
    fn default() -> Self {
        Self {
            listen: (Ipv4Addr::LOCALHOST, 5052).into(),
            token_file: None,
            certificate_file: None,
            key_file: None,
            chain_token_file: None,
            signer_endpoints: false,
        }
    }
}

impl ApiConfig {
    /// It must be set exactly if the feed `is_external`.
    pub(crate) fn chain_token_file(&self, is_external: bool) -> anyhow::Result<Option<&Path>> {
        match (is_external, self.chain_token_file.as_deref()) {
            (false, Some(_)) => {
                bail!("--chain-token-file is set, but the network file does not have `feed = \"external\"`")
            }
            (true, None) => bail!(
                "this network's feed is external: give --chain-token-file, with the token that the chain sends"
            ),
            (_, file) => Ok(file),
        }
    }
}

impl Config {
    /// Reads a settings file.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        signer::read_settings(path, Self::paths)
    }

    /// The text of a settings file.
    pub fn to_toml(&self) -> anyhow::Result<String> {
        Ok(toml::to_string(self)?)
    }

    /// Finds a value that is out of range.
    pub fn check(&self) -> anyhow::Result<()> {
        let uplink = self.uplink_mbit_s;
        ensure!((0.1..=100_000.0).contains(&uplink), "uplink_mbit_s is {uplink}; set it from 0.1 to 100000");
        let threads = self.checker_threads;
        ensure!(threads.get() <= 1024, "checker_threads is {threads}; set it from 1 to 1024");
        for guest in &self.guests.named {
            ensure!(
                identity::public_key(guest).is_some(),
                "guests.named: {guest} holds no Ed25519 key; give what `sealcast identity show` prints"
            );
        }
        let ports = [
            ("--api", Some(self.api.listen)),
            ("--keymanager-api", self.signer.keymanager_api),
            ("--signing-api", self.signer.signing_api),
        ];
        let ports = Vec::from_iter(
            ports.into_iter().filter_map(|(flag, it)| Some((flag, it.filter(|it| it.port() != 0)?))),
        );
        for (at, (flag, ours)) in ports.iter().enumerate() {
            let overlaps = |it: &SocketAddr| {
                it.ip() == ours.ip()
                    || it.is_ipv4() == ours.is_ipv4()
                        && (it.ip().is_unspecified() || ours.ip().is_unspecified())
            };
            if let Some((other, _)) =
                ports[..at].iter().find(|(_, it)| it.port() == ours.port() && overlaps(it))
            {
                bail!("{other} and {flag} have the same port, {}; give each its own", ours.port());
            }
        }
        if self.signer.has_keys() { self.signer.check() } else { Ok(()) }
    }

    /// Fails unless they give a node what it needs to follow a chain through this kind of feed, and nothing for another.
    pub fn check_feed(&self, feed: FeedKind) -> anyhow::Result<()> {
        self.check_beacon_nodes(feed)?;
        self.api.chain_token_file(feed == FeedKind::External).map(drop)
    }

    pub(crate) fn check_beacon_nodes(&self, feed: FeedKind) -> anyhow::Result<()> {
        match (feed == FeedKind::Beacon, !self.beacon_nodes.is_empty()) {
            (false, true) => bail!(
                "--beacon-node is set, but the network file does not have `feed = \"beacon\"`; \
                 make one with `sealcast network new --beacon-node URL`"
            ),
            (true, false) => bail!(
                "this network follows a beacon chain: give --beacon-node, such as http://127.0.0.1:9596"
            ),
            _ => Ok(()),
        }
    }

    /// Where an external chain's changes are kept.
    pub(crate) fn chain_dir(&self) -> PathBuf {
        self.data_dir.join("chain")
    }

    /// The settings that are paths.
    pub fn paths(&mut self) -> Vec<&mut PathBuf> {
        [&mut self.network, &mut self.data_dir]
            .into_iter()
            .chain(&mut self.identity)
            .chain(&mut self.api.token_file)
            .chain(&mut self.api.certificate_file)
            .chain(&mut self.api.key_file)
            .chain(&mut self.api.chain_token_file)
            .chain(self.signer.paths())
            .collect()
    }
}
