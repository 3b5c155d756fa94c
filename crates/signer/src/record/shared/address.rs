//! Where a shared record is, and how a signer shows who it is there.

mod folders;

use std::net::IpAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use reqwest::Url;
use serde::{Deserialize, Serialize};
use types::Hash256;

use super::health::SharedStore;
use super::link::{KnownCluster, Link, Purpose};

/// The `[signer.shared_record]` table of a settings file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SharedRecord {
    /// The client address of every member of one etcd cluster. With none, the record is a file in the data folder.
    pub urls: Vec<String>,
    /// The certificates that the members' are signed with.
    pub ca_file: Option<PathBuf>,
    /// The certificate that the signer shows them.
    pub cert_file: Option<PathBuf>,
    /// Its key.
    pub key_file: Option<PathBuf>,
}

/// No message quotes the address, which may hold a password.
fn parse(number: usize, text: &str) -> Result<Url> {
    let which = format!("address {number} of --shared-record");
    let url = Url::parse(text.trim()).ok().filter(|url| ["http", "https"].contains(&url.scheme()));
    let url = url.with_context(|| format!("{which} must be like https://10.0.0.1:2379"))?;
    ensure!(
        url.as_str().strip_suffix('/') == Some(&url.origin().ascii_serialization()),
        "{which} must have only a host and a port; the store knows a signer by --shared-record-cert-file, and by no password"
    );
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    ensure!(
        url.scheme() == "https"
            || host == "localhost"
            || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback()),
        "{which} is plain HTTP to another machine, and whoever can write to the store can get the keys slashed; use https://"
    );
    Ok(url)
}

impl SharedRecord {
    /// Whether nothing is set.
    pub fn is_unset(&self) -> bool {
        *self == Self::default()
    }

    /// The settings that are paths.
    pub fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        self.ca_file.iter_mut().chain(&mut self.cert_file).chain(&mut self.key_file)
    }

    /// The members' addresses, if the settings can work.
    pub fn check(&self) -> Result<Vec<Url>> {
        let urls =
            (1..).zip(&self.urls).map(|(number, url)| parse(number, url)).collect::<Result<Vec<_>>>()?;
        for (number, url) in (1..).zip(&urls) {
            ensure!(
                !urls[..number - 1].contains(url),
                "address {number} of --shared-record repeats an earlier one; list each member once"
            );
        }
        let with_tls = urls.iter().filter(|url| url.scheme() == "https").count();
        ensure!(
            with_tls == 0 || with_tls == urls.len(),
            "--shared-record mixes http:// and https://; use one"
        );
        for (file, flag) in [(&self.ca_file, "ca"), (&self.cert_file, "cert"), (&self.key_file, "key")] {
            match (with_tls, file) {
                (0, Some(_)) => {
                    bail!("--shared-record-{flag}-file needs a --shared-record that begins with https://")
                }
                (1.., None) => {
                    bail!("a --shared-record that begins with https:// needs --shared-record-{flag}-file")
                }
                _ => {}
            }
        }
        Ok(urls)
    }

    /// Begins to connect, to whichever cluster is there. It waits for nothing. None if the record is not shared.
    pub fn connect(&self, genesis_validators_root: Hash256) -> Result<Option<SharedStore>> {
        Ok(self.link(genesis_validators_root, KnownCluster::default(), Purpose::Sign)?.map(SharedStore::new))
    }

    fn link(&self, network: Hash256, cluster: KnownCluster, purpose: Purpose) -> Result<Option<Link>> {
        let urls = self.check()?;
        let tls = match (&self.ca_file, &self.cert_file, &self.key_file) {
            (Some(ca), Some(certificate), Some(key)) => Some(https::Credentials::read(ca, certificate, key)?),
            _ => None,
        };
        let folder = format!("sealcast/{network}/");
        Ok((!urls.is_empty()).then(|| Link::start(urls, tls, &folder, cluster, purpose)).transpose()?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_that_is_unsafe_or_cannot_work_is_refused_without_being_quoted() {
        let check = |urls: &str| {
            let settings =
                SharedRecord { urls: urls.split(',').map(Into::into).collect(), ..SharedRecord::default() };
            settings.check().map_err(|error| format!("{error:#}"))
        };
        assert_eq!(check("http://127.0.0.1:2379,http://[::1]:1/, http://localhost:2").unwrap().len(), 3);
        for (urls, why) in [
            ("http://10.0.0.1:2379", "plain HTTP"),
            ("http://127.0.0.1:1,https://me:secret@store:2379", "address 2 "),
            ("https://store/?key=secret", "only a host and a port"),
            ("me:secret@store", "must be like"),
            ("http://127.0.0.1:1,http://127.0.0.1:2,http://127.0.0.1:1/", "address 3 "),
            ("https://store", "needs --shared-record-ca-file"),
            ("https://store,http://127.0.0.1", "mixes"),
        ] {
            let error = check(urls).unwrap_err();
            assert!(error.contains(why) && !error.contains("secret"), "{urls}: {error}");
        }
    }
}
