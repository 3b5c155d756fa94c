//! HTTP clients and servers, and TLS for both ends. The only user of `rustls`.
//!
//! Its cryptography is `ring`'s, which the product builds anyway. `reqwest` must be told so before it makes any
//! client, and Clippy therefore sends every caller here. No client uses a proxy.

mod addresses;
mod advice;
mod connections;
mod door;
mod events;
mod idle;
mod line;
mod lobby;
mod names;
mod pages;
mod renewed;
mod replies;
mod room;
mod server;
mod share;
mod steps;

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use reqwest::redirect::{Action, Attempt, Policy};
use reqwest::{ClientBuilder, StatusCode, Url};
use rustls::ServerConfig;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
pub use tokio_rustls::{TlsAcceptor, TlsConnector};

pub use self::addresses::endpoint;
pub use self::advice::tls_advice;
pub use self::connections::Connection;
pub use self::events::events;
pub use self::line::{Line, is_cut_short};
pub use self::pages::is_from_a_page;
pub use self::renewed::Credentials;
pub use self::replies::{Holds, Replies, in_turns};
pub use self::room::{Held, Room};
pub use self::server::{Server, Trust};
pub use self::share::{Account, apart};
pub use self::steps::step_by_step;

/// A client for plain HTTP. It trusts no certificate, and so needs none on the machine.
pub fn plain_client() -> ClientBuilder {
    builder().tls_certs_only([])
}

/// A client for `url`. Over HTTPS it trusts the certificates in `ca_file` alone, which may be renewed, or else the machine's.
pub fn client_for(url: &Url, ca_file: Option<&Path>) -> Result<ClientBuilder> {
    if url.scheme() != "https" {
        return Ok(plain_client());
    }
    // Not even a redirect may lead to plain HTTP.
    let client = builder().https_only(true);
    let Some(file) = ca_file else { return Ok(client) };
    Ok(client.tls_backend_preconfigured(renewed::trusting(file)?.with_no_client_auth()))
}

/// The server's end, from PEM files: a certificate followed by its chain, and its key.
pub fn acceptor(certificate_file: &Path, key_file: &Path) -> Result<TlsAcceptor> {
    let config = ServerConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(certificates(certificate_file)?, private_key(key_file)?);
    Ok(Arc::new(config.with_context(|| key_mismatch(certificate_file, key_file))?).into())
}

fn private_key(file: &Path) -> Result<PrivateKeyDer<'static>> {
    let name = file.display();
    let pem = text::read(file).with_context(|| format!("TLS key file {name}"))?;
    // The parser's own message may quote the file.
    PrivateKeyDer::from_pem_slice(pem.as_bytes())
        .map_err(|_| anyhow!("TLS key file {name} must hold a private key in PEM, with no passphrase"))
}

fn key_mismatch(certificate_file: &Path, key_file: &Path) -> String {
    format!(
        "{} must be the key of the first certificate in {}",
        key_file.display(),
        certificate_file.display()
    )
}

/// The certificate that a server with this PEM file presents, in DER.
pub fn first_certificate(file: &Path) -> Result<Vec<u8>> {
    Ok(certificates(file)?[0].to_vec())
}

fn certificates(file: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let pem = text::read(file).with_context(|| format!("certificate file {}", file.display()))?;
    let all: Vec<_> =
        CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<_, _>>().unwrap_or_default();
    ensure!(
        !all.is_empty(),
        "{} must hold certificates in PEM, as `-----BEGIN CERTIFICATE-----`",
        file.display()
    );
    Ok(all)
}

#[expect(clippy::disallowed_methods, reason = "this is the one place")]
fn builder() -> ClientBuilder {
    provider();
    // After a redirect, a `Referer` would give away a key that is in the address.
    let client = reqwest::Client::builder().redirect(Policy::custom(redirect)).referer(false);
    client.no_proxy().dns_resolver(names::Names::of_the_system())
}

/// Follows only those that repeat the request. The others turn a post into a `GET`, whose success would pass for the post's.
fn redirect(attempt: Attempt<'_>) -> Action {
    match attempt.status() {
        StatusCode::TEMPORARY_REDIRECT | StatusCode::PERMANENT_REDIRECT => {
            Policy::default().redirect(attempt)
        }
        _ => attempt.stop(),
    }
}

/// A program that embeds a node may have chosen already, and its choice stands.
#[expect(deprecated, reason = "it lacks only post-quantum key exchange; journal/keys.md has the trade")]
fn provider() -> Arc<CryptoProvider> {
    let _ = rustls::crypto::ring::default_provider().install_default();
    CryptoProvider::get_default().expect("one is installed by now").clone()
}

/// Whether a request failed because nothing listens at its address. A machine that is out of reach may still be running.
pub fn is_not_listening(error: &anyhow::Error) -> bool {
    let mut causes = error.chain().filter_map(|it| it.downcast_ref::<std::io::Error>());
    causes.any(|it| it.kind() == std::io::ErrorKind::ConnectionRefused)
}
