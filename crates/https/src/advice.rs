//! Says how to fix a TLS handshake that failed. The library's own errors only name what it found.

use std::error::Error;
use std::io;

use rustls::{AlertDescription, CertificateError};

/// None unless TLS is why the request failed. `trust_with` is the setting that names the certificates to trust.
pub fn tls_advice(error: &anyhow::Error, trust_with: &str) -> Option<String> {
    let fault = match error.chain().find_map(of_tls)? {
        rustls::Error::InvalidCertificate(fault) => fault,
        rustls::Error::InvalidMessage(_) => {
            return Some("it does not speak TLS at that port; try http://".into());
        }
        _ => return None,
    };
    Some(match fault {
        CertificateError::NotValidForName | CertificateError::NotValidForNameContext { .. } => format!(
            "its certificate is for another host; use an address that is in its subjectAltName, or make a new one and \
             trust that with {trust_with}"
        ),
        CertificateError::Expired
        | CertificateError::ExpiredContext { .. }
        | CertificateError::NotValidYet
        | CertificateError::NotValidYetContext { .. } => {
            "its certificate is not valid at this time; renew it, or set this machine's clock".into()
        }
        // The verifier passes this one on only as text.
        CertificateError::Other(other) if format!("{other:?}").contains("CaUsedAsEndEntity") => format!(
            "its certificate is marked as an authority's, as `openssl req -x509` does by default; make it again with \
             `-addext basicConstraints=critical,CA:FALSE -addext subjectAltName=DNS:ITS_HOST`, and trust that with \
             {trust_with}"
        ),
        _ => format!("its certificate is not trusted; give it, or its authority's, with {trust_with}"),
    })
}

pub(crate) fn is_about_tls(error: &anyhow::Error) -> bool {
    error.chain().find_map(of_tls).is_some()
}

/// Whether the server has turned down the client's certificate.
pub(crate) fn is_refusal_of_ours(error: &anyhow::Error) -> bool {
    use AlertDescription::{BadCertificate, CertificateExpired, CertificateRequired, UnknownCA};
    matches!(
        error.chain().find_map(of_tls),
        Some(rustls::Error::AlertReceived(
            BadCertificate | CertificateExpired | CertificateRequired | UnknownCA
        ))
    )
}

/// An `io::Error` does not list what it wraps among its sources.
fn of_tls<'a>(error: &'a (dyn Error + 'static)) -> Option<&'a rustls::Error> {
    error.downcast_ref().or_else(|| of_tls(error.downcast_ref::<io::Error>()?.get_ref()?))
}
