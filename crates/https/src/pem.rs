//! Certificates and keys in PEM files, and the cryptography that uses them.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

pub(crate) fn private_key(file: &Path) -> Result<PrivateKeyDer<'static>> {
    let name = file.display();
    let pem = text::read(file).with_context(|| format!("TLS key file {name}"))?;
    // The parser's own message may quote the file.
    PrivateKeyDer::from_pem_slice(pem.as_bytes())
        .map_err(|_| anyhow!("TLS key file {name} must hold a private key in PEM, with no passphrase"))
}

pub(crate) fn key_mismatch(certificate_file: &Path, key_file: &Path) -> String {
    format!(
        "{} must be the key of the first certificate in {}",
        key_file.display(),
        certificate_file.display()
    )
}

pub(crate) fn certificates(file: &Path) -> Result<Vec<CertificateDer<'static>>> {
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

/// A program that embeds a node may have chosen already, and its choice stands.
#[expect(deprecated, reason = "it lacks only post-quantum key exchange; journal/keys.md has the trade")]
pub(crate) fn provider() -> Arc<CryptoProvider> {
    let _ = rustls::crypto::ring::default_provider().install_default();
    CryptoProvider::get_default().expect("one is installed by now").clone()
}
