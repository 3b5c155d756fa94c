//! What a request passes before its handler: the right to write, and the limits on bodies.

use std::sync::Arc;
use std::time::Duration;

use axum::body::BodyDataStream;
use axum::extract::{Extension, Request, State};
use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::Next;
use base64::prelude::{BASE64_STANDARD, Engine};
use futures::TryStreamExt;
use https::{Held, Room, Trust};
use subtle::ConstantTimeEq;
use tokio::time::timeout;

use super::error::{ApiError, ApiResult};

/// By then its votes are late anyway, and a stalled upload must give its room back.
const BODY_TIMEOUT: Duration = Duration::from_secs(10);

/// Who may submit and ask for signatures.
#[derive(Clone)]
pub(super) enum Writers {
    /// Any program that can reach the loopback address.
    Local,
    /// Whoever has this token.
    Token(Arc<str>),
    /// The API is off loopback and has no token.
    Nobody,
}

impl Writers {
    pub(super) fn new(token: Option<&str>, on_loopback: bool) -> Self {
        match token {
            Some(token) => Self::Token(token.into()),
            None if on_loopback => Self::Local,
            None => Self::Nobody,
        }
    }

    pub(super) fn admit(&self, headers: &HeaderMap) -> ApiResult<()> {
        let (status, message) = match self {
            // Else any web page that the operator opens could post to the loopback address, or read what writers may.
            Self::Local if https::is_from_a_page(headers) => (
                StatusCode::FORBIDDEN,
                "a web page may not write, nor read this; send no Origin header, ask `localhost`, or use a token",
            ),
            Self::Local => return Ok(()),
            Self::Token(token) if presented(headers).is_some_and(|it| it.ct_eq(token.as_bytes()).into()) => {
                return Ok(());
            }
            Self::Token(_) => (
                StatusCode::UNAUTHORIZED,
                "writing needs this node's token: send `Authorization: Bearer TOKEN`",
            ),
            Self::Nobody => (
                StatusCode::UNAUTHORIZED,
                "off loopback, writing needs a token, and this node has none: start it with --api-token-file",
            ),
        };
        Err(ApiError::new(status, message))
    }
}

/// A bearer token, or the password of `http://user:TOKEN@host`, which is all that stock clients can send.
fn presented(headers: &HeaderMap) -> Option<Vec<u8>> {
    let (scheme, credentials) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    if scheme.eq_ignore_ascii_case("basic") {
        let pair = BASE64_STANDARD.decode(credentials).ok()?;
        return pair.splitn(2, |byte| *byte == b':').nth(1).map(<[u8]>::to_vec);
    }
    scheme.eq_ignore_ascii_case("bearer").then(|| credentials.into())
}

pub(super) async fn writers_only(State(writers): State<Writers>, request: Request, next: Next) -> ApiResult {
    match writers.admit(request.headers()) {
        Ok(()) => Ok(next.run(request).await),
        Err(error) => Err(after_discarding(request.into_body().into_data_stream(), error).await),
    }
}

/// Room for bodies. Readers and writers each have their own, so that strangers cannot crowd out votes.
#[derive(Clone)]
pub(super) struct Intake {
    limit: usize,
    room: Arc<Room>,
}

impl Intake {
    /// Takes bodies of up to `limit` bytes, and holds four times that at once.
    pub(super) fn new(limit: usize) -> Self {
        Self { limit, room: Room::for_bodies(4 * limit) }
    }

    /// Room is taken as bytes arrive, so that announcing a large body and not sending it holds none.
    /// Of strangers, an address that holds more gives way. No writer is cut off for another.
    async fn read(&self, chunks: &mut BodyDataStream, trust: &Trust) -> ApiResult<(Vec<u8>, Held)> {
        let full = || ApiError::unavailable("too many large bodies are arriving at once; send it again");
        let (mut bytes, room) = (Vec::new(), self.room.take(0, trust.connection()).ok_or_else(full)?);
        while let Some(chunk) = chunks.try_next().await.map_err(ApiError::bad_request)? {
            if bytes.len() + chunk.len() > self.limit {
                let message = format!("the body is over {} bytes; send shorter lists", self.limit);
                return Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, message));
            }
            room.grow(chunk.len(), !trust.is_granted()).ok_or_else(full)?;
            bytes.extend_from_slice(&chunk);
        }
        bytes.shrink_to_fit();
        Ok((bytes, room))
    }
}

/// Reads the whole body, and keeps its room until the reply is made.
pub(super) async fn read_body(
    State(intake): State<Intake>,
    Extension(trust): Extension<Trust>,
    request: Request,
    next: Next,
) -> ApiResult {
    let (parts, body) = request.into_parts();
    let mut chunks = body.into_data_stream();
    match timeout(BODY_TIMEOUT, intake.read(&mut chunks, &trust)).await {
        Ok(Ok((bytes, _room))) => Ok(next.run(Request::from_parts(parts, bytes.into())).await),
        Ok(Err(error)) => Err(after_discarding(chunks, error).await),
        Err(_) => Err(ApiError::new(StatusCode::REQUEST_TIMEOUT, "the body took over 10 s; send it again")),
    }
}

/// A client that is cut off while it sends never sees the reason.
pub(super) async fn after_discarding(chunks: BodyDataStream, error: ApiError) -> ApiError {
    _ = timeout(BODY_TIMEOUT, chunks.try_for_each(|_| async { Ok(()) })).await;
    error
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admits(writers: &Writers, header: &'static str, value: &str) -> bool {
        writers.admit(&HeaderMap::from_iter([(header.parse().unwrap(), value.parse().unwrap())])).is_ok()
    }

    #[test]
    fn off_loopback_nobody_writes_without_a_token() {
        assert!(!admits(&Writers::new(None, false), "authorization", "Bearer "));
        assert!(admits(&Writers::new(None, true), "accept", "*/*"));
    }

    #[test]
    fn a_web_page_cannot_write_to_loopback() {
        assert!(!admits(&Writers::new(None, true), "origin", "https://example.org"));
    }

    #[test]
    fn a_token_is_needed_wherever_one_is_set() {
        let writers = Writers::new(Some("s3:cret"), true);
        assert!(admits(&writers, "authorization", "Bearer s3:cret"));
        assert!(admits(
            &writers,
            "authorization",
            &format!("Basic {}", BASE64_STANDARD.encode("me:s3:cret"))
        ));
        for wrong in ["Bearer s3:cre", "Bearer s3:crett", "s3:cret", "Basic s3:cret", "Other s3:cret"] {
            assert!(!admits(&writers, "authorization", wrong), "{wrong}");
        }
        assert!(!admits(&writers, "accept", "*/*"));
    }
}
