//! A client's certificates, which are read again when they are needed, so that files can be renewed under it.
//!
//! What last worked is kept. So files that are broken, or that the other end does not take yet, do no harm.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};
use tokio_rustls::TlsConnector;

use crate::advice::{is_about_tls, is_refusal_of_ours, tls_advice};
use crate::line::is_cut_short;
use crate::pem::{certificates, key_mismatch, private_key, provider};

const DAY: i64 = 24 * 3600;
/// A certificate's end is warned of for so long, or for the last tenth of its life if that is less.
const WARNED_FOR: i64 = 14 * DAY;

fn verifier(ca_file: &Path) -> Result<Arc<WebPkiServerVerifier>> {
    let mut trusted = RootCertStore::empty();
    for certificate in certificates(ca_file)? {
        trusted.add(certificate).with_context(|| format!("certificate file {}", ca_file.display()))?;
    }
    Ok(WebPkiServerVerifier::builder_with_provider(trusted.into(), provider()).build()?)
}

/// Trusts the certificates in a PEM file. It reads the file again before it refuses a server.
#[derive(Debug)]
struct Authorities {
    file: PathBuf,
    trusted: Mutex<Arc<WebPkiServerVerifier>>,
}

impl ServerCertVerifier for Authorities {
    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let mut trusted = self.trusted.lock();
        trusted.verify_server_cert(own, chain, name, ocsp, now).or_else(|error| {
            let renewed = verifier(&self.file).map_err(|_| error)?;
            renewed.verify_server_cert(own, chain, name, ocsp, now).inspect(|_| *trusted = renewed)
        })
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.trusted.lock().verify_tls12_signature(message, certificate, signed)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.trusted.lock().verify_tls13_signature(message, certificate, signed)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.trusted.lock().supported_verify_schemes()
    }
}

/// A client that trusts only the certificates in this PEM file, and has yet to be given its own.
pub(crate) fn trusting(
    ca_file: &Path,
) -> Result<rustls::ConfigBuilder<ClientConfig, rustls::client::WantsClientCert>> {
    let authorities = Authorities { file: ca_file.into(), trusted: verifier(ca_file)?.into() };
    let builder = ClientConfig::builder_with_provider(provider()).with_safe_default_protocol_versions()?;
    Ok(builder.dangerous().with_custom_certificate_verifier(Arc::new(authorities)))
}

/// The end of a client that has a certificate of its own.
pub struct Credentials {
    files: [PathBuf; 3],
    working: Mutex<TlsConnector>,
}

fn connector([ca, certificate, key]: &[PathBuf; 3]) -> Result<TlsConnector> {
    let config = trusting(ca)?.with_client_auth_cert(certificates(certificate)?, private_key(key)?);
    Ok(Arc::new(config.with_context(|| key_mismatch(certificate, key))?).into())
}

impl Credentials {
    /// From PEM files: whom it trusts, its own certificate followed by its chain, and its key.
    pub fn read(ca_file: &Path, certificate_file: &Path, key_file: &Path) -> Result<Self> {
        let files = [ca_file, certificate_file, key_file].map(Into::into);
        Ok(Credentials { working: connector(&files)?.into(), files })
    }

    /// Connects with what last worked, and if TLS may be why that fails, with the files as they are now. `connect` must
    /// wait for a reply, since a server refuses a client's certificate only after the handshake.
    pub async fn with<T, F: Future<Output = Result<T>>>(
        &self,
        connect: impl Fn(TlsConnector) -> F,
    ) -> Result<T> {
        let working = self.working.lock().clone();
        match connect(working).await {
            Err(error) if is_about_tls(&error) || is_cut_short(&error) => {
                let renewed =
                    connector(&self.files).map_err(|broken| anyhow::anyhow!("{error:#}, and {broken:#}"))?;
                connect(renewed.clone()).await.inspect(|_| *self.working.lock() = renewed)
            }
            outcome => outcome,
        }
    }

    /// As [`tls_advice`], and also if the server has refused the certificate that `own` names.
    pub fn advice(&self, error: &anyhow::Error, trust_with: &str, own: &str) -> Option<String> {
        if !is_refusal_of_ours(error) {
            return tls_advice(error, trust_with);
        }
        let why = self.expiry().unwrap_or_else(|| {
            "must be signed by an authority that the server trusts, and be for clients (clientAuth)".into()
        });
        Some(format!("it refuses the certificate that it was shown; {own} {why}"))
    }

    /// Says so, and what to do, if the certificate in its file is not valid now, or soon will not be.
    pub fn expiry(&self) -> Option<String> {
        let (file, chain) = (self.files[1].display(), certificates(&self.files[1]).ok()?);
        let validity = x509_parser::parse_x509_certificate(chain.first()?).ok()?.1.validity().clone();
        let (from, until, now) = (validity.not_before, validity.not_after, UnixTime::now().as_secs() as i64);
        match until.timestamp() - now {
            _ if now < from.timestamp() => {
                Some(format!("{file} is not valid before {from}; set this machine's clock"))
            }
            ..0 => Some(format!("{file} expired on {until}; renew it, which needs no restart")),
            left if left < WARNED_FOR.min((until.timestamp() - from.timestamp()) / 10) => {
                Some(format!("{file} expires on {until}; renew it, which needs no restart"))
            }
            _ => None,
        }
    }
}
