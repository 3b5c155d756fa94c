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
mod pem;
mod renewed;
mod replies;
mod room;
mod server;
mod share;
mod steps;

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use reqwest::redirect::{Action, Attempt, Policy};
use reqwest::{ClientBuilder, StatusCode, Url};
use rustls::ServerConfig;
pub use tokio_rustls::{TlsAcceptor, TlsConnector};

pub use self::addresses::endpoint;
pub use self::advice::tls_advice;
pub use self::connections::Connection;
pub use self::events::events;
pub use self::line::{Line, is_cut_short};
pub use self::pages::is_from_a_page;
use self::pem::{certificates, key_mismatch, private_key, provider};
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

/// The certificate that a server with this PEM file presents, in DER.
pub fn first_certificate(file: &Path) -> Result<Vec<u8>> {
    Ok(certificates(file)?[0].to_vec())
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

/// Whether a request failed because nothing listens at its address. A machine that is out of reach may still be running.
pub fn is_not_listening(error: &anyhow::Error) -> bool {
    let mut causes = error.chain().filter_map(|it| it.downcast_ref::<std::io::Error>());
    causes.any(|it| it.kind() == std::io::ErrorKind::ConnectionRefused)
}
