//! One HTTP connection that is never opened again, for a client that must know that two replies came from one process.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use http_body_util::{BodyExt, Full, Limited};
use hyper::Request;
use hyper::body::Bytes;
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::header::{CONTENT_TYPE, HOST};
use hyper_util::rt::TokioIo;
use reqwest::{StatusCode, Url};
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, RootCertStore};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio_rustls::TlsConnector;

use crate::{certificates, key_mismatch, private_key, provider};

/// A client's end, from PEM files: whom it trusts, its own certificate followed by its chain, and its key.
pub fn connector(ca_file: &Path, certificate_file: &Path, key_file: &Path) -> Result<TlsConnector> {
    let mut trusted = RootCertStore::empty();
    for certificate in certificates(ca_file)? {
        trusted.add(certificate).with_context(|| format!("certificate file {}", ca_file.display()))?;
    }
    let config = ClientConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(trusted)
        .with_client_auth_cert(certificates(certificate_file)?, private_key(key_file)?);
    Ok(Arc::new(config.with_context(|| key_mismatch(certificate_file, key_file))?).into())
}

/// See the [module](self). Dropping it closes the connection.
pub struct Line {
    authority: String,
    sender: SendRequest<Full<Bytes>>,
    connection: JoinSet<hyper::Result<()>>,
}

impl Line {
    /// Connects to the host and port of `server`, over TLS if there is a connector. Needs a Tokio runtime.
    pub async fn open(server: &Url, tls: Option<&TlsConnector>) -> Result<Self> {
        let (host, port) =
            server.host_str().zip(server.port_or_known_default()).context("it names no server")?;
        let authority = format!("{host}:{port}");
        let stream = TcpStream::connect(&authority).await?;
        stream.set_nodelay(true)?;
        let Some(tls) = tls else { return Self::over(stream, authority).await };
        let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned())?;
        Self::over(tls.connect(name, stream).await?, authority).await
    }

    async fn over(
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        authority: String,
    ) -> Result<Self> {
        let ((sender, work), mut connection) = (handshake(TokioIo::new(stream)).await?, JoinSet::new());
        connection.spawn(work);
        Ok(Line { authority, sender, connection })
    }

    /// Posts JSON with one more header, and reads a reply of up to `limit` bytes. After an error the line is of no use.
    pub async fn post(
        &mut self,
        path: &str,
        (name, value): (&str, &str),
        json: Bytes,
        limit: usize,
    ) -> Result<(StatusCode, Bytes)> {
        let request = Request::post(path).header(HOST, &self.authority).header(name, value);
        let request = request.header(CONTENT_TYPE, "application/json").body(Full::new(json))?;
        if self.sender.ready().await.is_err() {
            return Err(self.closed().await);
        }
        let (head, body) = self.sender.send_request(request).await?.into_parts();
        let body = Limited::new(body, limit).collect().await.map_err(|error| anyhow!(error))?;
        Ok((head.status, body.to_bytes()))
    }

    /// Waits until the other end has closed it, and says why.
    pub async fn closed(&mut self) -> anyhow::Error {
        match self.connection.join_next().await {
            Some(Ok(Err(error))) => error.into(),
            _ => anyhow!("it closed the connection"),
        }
    }
}
