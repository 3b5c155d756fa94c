//! The files that a start needs: whether they can be used, and whether the running node is using them.

use std::io::ErrorKind;
use std::net::UdpSocket;
use std::path::Path;

use anyhow::{Result, anyhow};
use chain::{Network, PeerId};
use node::{Config, identity};
use signer::keys::{Surveyed, retired_at_a_start, survey};
use signer::{NO_PLACE_FIX, NotePlaces, Settings, remote};

use super::api::Survey;
use super::finding::Finding;

/// Each as far as it could be read.
pub(super) struct Files {
    network: Option<Network>,
    identity: Option<PeerId>,
    /// How many keys a start would find.
    keys: Option<usize>,
    keystores: Option<Surveyed>,
    /// How many of their keys have left.
    retired: usize,
}

impl Files {
    /// The network's `genesis_validators_root`.
    pub(super) fn chain(&self) -> Option<types::Hash256> {
        self.network.as_ref().map(|network| network.spec.genesis_validators_root)
    }

    /// Settings that are not from a file say nothing of the node's feed.
    pub(super) fn read(config: &Config, is_from_file: bool) -> (Self, Vec<Finding>) {
        let mut findings = Vec::new();
        let mut note = |what: Result<String>| findings.push(what.map_or_else(broken, Finding::ok));
        let (mut network, mut identity) = (None, None);
        note(node::load_network(&config.network).and_then(|loaded| {
            let network = network.insert(loaded);
            let validators = network.open_registry()?.count();
            node::check_genesis(config, network)?;
            Ok(format!("{} and its table of {validators} keys can be used", config.network.display()))
        }));
        if let Some(path) = &config.identity {
            note(
                identity::load(path)
                    .map(|key| format!("{} is {}", path.display(), identity.insert(identity::peer_id(&key)))),
            );
        }
        let feed = network.as_ref().filter(|_| is_from_file).map(|it| it.spec.feed);
        if let Err(error) = config.check().and(feed.map_or(Ok(()), |feed| config.check_feed(feed))) {
            note(Err(error));
        }
        let (api, signer) = (&config.api, &config.signer);
        for path in
            [&api.token_file, &api.chain_token_file, &signer.keymanager_token_file].into_iter().flatten()
        {
            note(token_in(path));
        }
        match (&api.certificate_file, &api.key_file) {
            (Some(certificate), Some(key)) => note(
                https::acceptor(certificate, key)
                    .map(|_| format!("{} and its key can be used", certificate.display())),
            ),
            (None, None) => {}
            _ => note(Err(anyhow!("HTTPS needs both certificate_file and key_file"))),
        }
        let mut files = Self { network, identity, keys: None, keystores: None, retired: 0 };
        findings.extend(files.read_keys(signer, &config.data_dir));
        for mut address in config.listen.into_iter().chain([api.listen]) {
            address.set_port(0);
            if UdpSocket::bind(address).is_err_and(|it| it.kind() == ErrorKind::AddrNotAvailable) {
                findings.push(broken(anyhow!("{} is no address of this machine to listen on", address.ip())));
            }
        }
        (files, findings)
    }

    /// The same for a remote signer.
    pub(super) fn of_signer(config: &remote::Config) -> (Self, Vec<Finding>) {
        let (mut network, signer) = (None, &config.signer);
        let loaded = node::load_network(&config.network).map(|it| network = Some(it));
        let mut tried = vec![loaded.map(|()| format!("{} can be used", config.network.display()))];
        tried.extend(signer.check().err().map(Err));
        tried.extend(
            [&config.token_file, &signer.keymanager_token_file].into_iter().flatten().map(|it| token_in(it)),
        );
        tried.extend(config.ca_file.iter().map(|file| {
            https::first_certificate(file).map(|_| format!("{} holds certificates", file.display()))
        }));
        let mut findings = Vec::from_iter(tried.into_iter().map(|it| it.map_or_else(broken, Finding::ok)));
        let mut files = Self { network, identity: None, keys: None, keystores: None, retired: 0 };
        findings.extend(files.read_keys(signer, &config.data_dir));
        (files, findings)
    }

    fn read_keys(&mut self, signer: &Settings, data_dir: &Path) -> Vec<Finding> {
        let (mut findings, mut keys) = (Vec::new(), Some(signer.interop_keys.count()));
        if let Some(dir) = &signer.keystores {
            let (surveyed, name) = (survey(dir, signer, data_dir), dir.display());
            self.keystores = surveyed.as_ref().ok().copied();
            keys = keys.zip(self.keystores).map(|(fixed, stored)| fixed + stored.keys);
            findings.push(match surveyed {
                Ok(Surveyed { keystores, untried: 0, .. }) => {
                    Finding::ok(format!("the {keystores} keystores in {name} open"))
                }
                Ok(Surveyed { keystores, untried, .. }) => Finding::skipped(format!(
                    "{untried} of the {keystores} keystores in {name} are well formed, but were not opened"
                )),
                Err(error) => broken(error.into()),
            });
            if !NotePlaces::of(dir).can_outlive(data_dir) {
                findings.push(no_place_for_the_note("a signer"));
            }
        }
        let chain = self.chain().filter(|_| signer.has_keys());
        let retired = chain.map_or(Ok(0), |chain| retired_at_a_start(signer, data_dir, chain));
        self.retired = retired.map_err(|error| findings.push(broken(error.into()))).unwrap_or(0);
        self.keys = keys.filter(|_| signer.has_keys());
        findings
    }

    pub(super) fn compare_with(&self, running: &Survey) -> Vec<Finding> {
        let (about, url) = (&running.about, &running.api.url);
        let is_listed =
            |network: &Network| network.roster.active().any(|(_, it)| it.peer_id == about.peer_id);
        let mut findings = vec![match about.node {
            Some(node) => Finding::ok(format!("node {node} is running at {url}")),
            None if about.is_member => Finding::ok(format!("a member is running at {url}")),
            None if self.identity.is_none() => Finding::ok(format!("a builder is running at {url}")),
            None if !running.is_ready && self.network.as_ref().is_some_and(is_listed) => {
                Finding::skipped(format!(
                    "{} is on the network file's roster, but the node has not caught up with its chain to confirm that",
                    about.peer_id
                ))
            }
            None => Finding::warn(
                format!("{} is not on the roster, so it follows as a builder", about.peer_id),
                "unless that is meant, have it added with `sealcast network add-node`, and get the new network file",
            ),
        }];
        if self.identity.is_some_and(|identity| identity != about.peer_id) {
            findings.push(Finding::fail(
                format!("the running node is {}, not the one in the identity file", about.peer_id),
                "restart it with that --identity, or give the right node's --api",
            ));
        }
        if self.network.as_ref().is_some_and(|network| network.digest() != about.network_digest) {
            findings.push(Finding::fail(
                "the network file is not the one that the node is running on",
                "the node's log says why it did not take the file; put the old one back, or restart the node if all nodes have the new one",
            ));
        }
        let held = running.keys.signing + running.keys.watching + running.keys.withheld;
        match self.keys {
            Some(found) if found < held => findings.push(Finding::fail(
                format!("the running signer has {held} keys, and its next start would find {found}"),
                "restore the keystores from their backup, or give the settings that the node has",
            )),
            None if held > 0 => findings.push(Finding::skipped(format!(
                "the running signer's {held} keys were not compared with keystores; --config names those"
            ))),
            _ => findings.extend(self.keystores.and_then(|it| compare_keys(it.digest, running.keys.digest))),
        }
        if self.retired > running.keys.withheld && running.keys.signing + running.keys.watching > 0 {
            findings.push(Finding::fail(
                format!("by these files {} keys have left with an export, and would not sign after a restart", self.retired),
                "give the node's own --data-dir; else, if no other signer has them, stop the node and give their keystores to `sealcast keys import`",
            ));
        }
        // Its service may be denied what this command is allowed.
        findings.extend(running.keys.is_note_unwritable.then(|| no_place_for_the_note("the running signer")));
        if !running.is_ready && about.trouble.is_none() {
            findings.push(Finding::fail(
                "it has not caught up with its peers, or no longer hears them",
                "wait a few seconds after a start; else see reachability below, and check that the chain's feed is running",
            ));
        }
        findings
    }
}

fn broken(error: anyhow::Error) -> Finding {
    Finding::fail(format!("{error:#}"), "mend that before the next start")
}

fn token_in(file: &Path) -> Result<String> {
    signer::read_token(file).map(|_| format!("{} holds a token", file.display()))
}

fn no_place_for_the_note(who: &str) -> Finding {
    let what = format!(
        "{who} can note its last vote nowhere outside the data folder, so if that is lost, a wrong clock can cause a double vote"
    );
    Finding::fail(what, NO_PLACE_FIX)
}

fn compare_keys(stored: Option<i64>, running: Option<i64>) -> Option<Finding> {
    match stored.zip(running) {
        Some((stored, running)) if stored == running => None,
        Some(_) => Some(Finding::fail(
            "keystores were added or replaced under the running signer, and its next start would find other keys than it has",
            "restore any that is gone from its backup; one that was added signs only after a restart",
        )),
        None if running.is_none() => Some(Finding::skipped(
            "the keystores were not compared with the running signer's keys, since the node names none",
        )),
        None => Some(Finding::skipped(
            "the keystores were not compared with the running signer's keys, since some state no public key",
        )),
    }
}
