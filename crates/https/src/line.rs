//! One HTTP connection that is never opened again, for a client that must know that two replies came from one process.

use std::io::{self, ErrorKind};

use anyhow::{Context, Result, anyhow};
use http_body_util::{BodyExt, Full, Limited};
use hyper::Request;
use hyper::body::Bytes;
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::header::{CONTENT_TYPE, HOST};
use hyper_util::rt::TokioIo;
use reqwest::{StatusCode, Url};
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio_rustls::TlsConnector;

/// See the [module](self). Dropping it closes the connection.
pub struct Line {
    authority: String,
    has_tls: bool,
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
        let Some(tls) = tls else { return Self::over(stream, authority, false).await };
        let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned())?;
        Self::over(tls.connect(name, stream).await?, authority, true).await
    }

    async fn over(
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        authority: String,
        has_tls: bool,
    ) -> Result<Self> {
        let ((sender, work), mut connection) = (handshake(TokioIo::new(stream)).await?, JoinSet::new());
        connection.spawn(work);
        Ok(Line { authority, has_tls, sender, connection })
    }

    /// Whether it was opened with a connector.
    pub fn has_tls(&self) -> bool {
        self.has_tls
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
        let (head, body) = match self.sender.send_request(request).await {
            // The connection knows why it was not even sent.
            Err(error) if error.is_canceled() => return Err(self.closed().await),
            reply => reply?.into_parts(),
        };
        let body = Limited::new(body, limit).collect().await.map_err(|error| anyhow!(error))?;
        Ok((head.status, body.to_bytes()))
    }

    /// Waits until the other end has closed it, and says why.
    pub async fn closed(&mut self) -> anyhow::Error {
        match self.connection.join_next().await {
            Some(Ok(Err(error))) => error.into(),
            _ => io::Error::new(ErrorKind::UnexpectedEof, "it closed the connection").into(),
        }
    }
}

/// Whether a request failed because the other end closed the connection on it.
pub fn is_cut_short(error: &anyhow::Error) -> bool {
    let kinds = [ErrorKind::UnexpectedEof, ErrorKind::ConnectionReset, ErrorKind::BrokenPipe];
    error.chain().any(|cause| {
        cause.downcast_ref::<io::Error>().is_some_and(|it| kinds.contains(&it.kind()))
            || cause.downcast_ref().is_some_and(hyper::Error::is_incomplete_message)
    })
}
