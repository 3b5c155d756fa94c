//! Reading requests and writing replies: JSON as the Beacon API writes it, or SSZ by content type.
//!
//! Every way in which a request can be malformed ends here as a 4xx that names the input. Our own endpoints also refuse a
//! field that they do not know, since its sender thinks that it means something. The standard ones must let clients add fields.

use axum::body::Bytes;
use axum::extract::{FromRequest, FromRequestParts, Path, Request};
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use serde::de::DeserializeOwned;
use types::{Forks, KNOWN_FORKS};

use super::error::{ApiError, ApiResult};
use super::listing::{JSON, Listing};

const SSZ: &str = "application/octet-stream";
pub(super) const VERSION_HEADER: &str = "eth-consensus-version";
/// Their votes have another form.
pub(super) const FORKS_BEFORE_ELECTRA: [&str; 4] = ["altair", "bellatrix", "capella", "deneb"];

/// The usual envelope of a reply.
#[derive(Serialize)]
pub(super) struct Data<T> {
    pub(super) data: T,
}

pub(super) fn data(data: impl Serialize) -> Response {
    axum::Json(Data { data }).into_response()
}

/// The same for a list that may be long. It is slow work.
pub(super) fn list_of<T: Send + 'static, E: Serialize>(
    items: Vec<T>,
    entry: impl Fn(&T) -> E + Send + 'static,
) -> Response {
    Listing::new(Data { data: [(); 0] }, items, entry).measured()
}

pub(super) fn ssz(bytes: Vec<u8>) -> Response {
    Encoded::ssz(bytes).into_response()
}

/// A reply's body. Its clones share the bytes.
#[derive(Clone)]
pub(super) struct Encoded {
    kind: &'static str,
    bytes: Bytes,
}

impl Encoded {
    pub(super) fn json(body: impl Serialize) -> Self {
        Self { kind: JSON, bytes: serde_json::to_vec(&body).expect("our types always serialise").into() }
    }

    pub(super) fn ssz(bytes: Vec<u8>) -> Self {
        Self { kind: SSZ, bytes: bytes.into() }
    }
}

impl IntoResponse for Encoded {
    fn into_response(self) -> Response {
        ([(CONTENT_TYPE, self.kind)], self.bytes).into_response()
    }
}

/// Whether the `Accept` header ranks SSZ above JSON.
pub(super) fn wants_ssz(headers: &HeaderMap) -> bool {
    let accepted = headers.get(ACCEPT).and_then(|value| value.to_str().ok()).unwrap_or_default();
    let weight = |wanted: &str| {
        let mut parts = accepted.split(',').find(|entry| entry.trim().starts_with(wanted))?.split(';');
        Some(parts.find_map(|part| part.trim().strip_prefix("q=")?.parse().ok()).unwrap_or(1.0_f32))
    };
    weight(SSZ).unwrap_or(0.0) > weight(JSON).unwrap_or(0.0)
}

/// A request's body, not yet decoded.
pub(super) struct Body {
    bytes: Bytes,
    is_ssz: bool,
    is_strict: bool,
}

impl<S: Sync + Send> FromRequest<S> for Body {
    type Rejection = ApiError;

    async fn from_request(request: Request, _: &S) -> ApiResult<Self> {
        let (Parts { headers, uri, extensions, .. }, body) = request.into_parts();
        let header = |name| headers.get(name).map(|value| value.to_str().unwrap_or_default());
        if let Some(fork) = header(VERSION_HEADER) {
            check_fork(fork, extensions.get())?;
        }
        let kind = header("content-type").and_then(|kind| kind.split(';').next()).unwrap_or(JSON).trim();
        let is_ssz = kind.eq_ignore_ascii_case(SSZ);
        if !is_ssz && !kind.eq_ignore_ascii_case(JSON) {
            return Err(unsupported(&format!("Content-Type is `{kind}`; send {JSON}, or {SSZ} for SSZ")));
        }
        // `Intake` has read it already, within the limits.
        let bytes = axum::body::to_bytes(body, usize::MAX).await;
        Ok(Self {
            bytes: bytes.map_err(ApiError::bad_request)?,
            is_ssz,
            is_strict: uri.path().starts_with("/sealcast/"),
        })
    }
}

/// A later fork of the chain's own is taken too. The node votes under it, so a client must be able to.
fn check_fork(fork: &str, scheduled: Option<&Forks>) -> ApiResult<()> {
    let is_later = |name: &String| !KNOWN_FORKS.iter().chain(&FORKS_BEFORE_ELECTRA).any(|it| it == name);
    let later = scheduled.into_iter().flat_map(Forks::to_vec).map(|it| it.name).filter(is_later);
    let taken = Vec::from_iter(KNOWN_FORKS.map(String::from).into_iter().chain(later));
    if taken.iter().any(|name| name.eq_ignore_ascii_case(fork)) {
        return Ok(());
    }
    Err(ApiError::bad_request(format!("Eth-Consensus-Version is `{fork}`; send `{}`", taken.join("` or `"))))
}

impl Body {
    pub(super) fn len(&self) -> usize {
        self.bytes.len()
    }

    /// Decodes JSON. `expected` says what the body should be.
    pub(super) fn json<T: DeserializeOwned>(&self, expected: &str) -> ApiResult<T> {
        if self.is_ssz {
            return Err(unsupported(&format!("this endpoint has no SSZ form; send {JSON}")));
        }
        let complain = |problem| ApiError::bad_request(format!("the body must be {expected}: {problem}"));
        let mut reader = serde_json::Deserializer::from_slice(&self.bytes);
        let mut unknown = None;
        let mut note = |field: serde_ignored::Path<'_>| _ = unknown.get_or_insert_with(|| field.to_string());
        let value =
            serde_path_to_error::deserialize(serde_ignored::Deserializer::new(&mut reader, &mut note));
        let value = value.map_err(|error| complain(error.to_string()))?;
        if let Some(field) = unknown.filter(|_| self.is_strict) {
            return Err(complain(format!("unknown field `{field}`; leave it out")));
        }
        reader.end().map_err(|error| complain(error.to_string()))?;
        Ok(value)
    }

    /// Decodes a list of `item`, from JSON or SSZ.
    pub(super) fn list<T: DeserializeOwned + ssz::Decode>(&self, item: &str) -> ApiResult<Vec<T>> {
        if !self.is_ssz {
            return self.json(&format!("a JSON list of {item}"));
        }
        ssz::Decode::from_ssz_bytes(&self.bytes).map_err(|error| {
            ApiError::bad_request(format!("the body must be an SSZ list of {item}: {error:?}"))
        })
    }
}

fn unsupported(message: &str) -> ApiError {
    ApiError::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, message)
}

/// The query string. A list may be given as `id=1,2` or as `id=1&id=2`.
/// It is decoded at each use, since its parts can take many times its size, and a handler may wait long.
pub(super) struct Query(Uri);

impl<S: Sync + Send> FromRequestParts<S> for Query {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        Ok(Self(parts.uri.clone()))
    }
}

impl Query {
    fn pairs(&self) -> ApiResult<Vec<(String, String)>> {
        Ok(axum::extract::Query::try_from_uri(&self.0).map_err(ApiError::bad_request)?.0)
    }

    /// Refuses a parameter with any other name.
    pub(super) fn only(&self, names: &[&str]) -> ApiResult<&Self> {
        match self.pairs()?.iter().find(|(name, _)| !names.contains(&name.as_str())) {
            Some((name, _)) => Err(ApiError::bad_request(format!(
                "unknown parameter `{name}`; this endpoint takes `{}`",
                names.join("` and `")
            ))),
            None => Ok(self),
        }
    }

    pub(super) fn list<T: std::str::FromStr<Err: std::fmt::Display>>(&self, name: &str) -> ApiResult<Vec<T>> {
        let pairs = self.pairs()?;
        let texts = pairs.iter().filter(|(key, _)| key == name).flat_map(|(_, value)| value.split(','));
        let parse = |text: &str| {
            text.parse()
                .map_err(|error| ApiError::bad_request(format!("`{name}={text}` is not valid: {error}")))
        };
        texts.map(parse).collect()
    }

    pub(super) fn optional<T: std::str::FromStr<Err: std::fmt::Display>>(
        &self,
        name: &str,
    ) -> ApiResult<Option<T>> {
        let mut values = self.list(name)?;
        if values.len() > 1 {
            return Err(ApiError::bad_request(format!("give `{name}` only once")));
        }
        Ok(values.pop())
    }

    pub(super) fn required<T: std::str::FromStr<Err: std::fmt::Display>>(&self, name: &str) -> ApiResult<T> {
        self.optional(name)?.ok_or_else(|| ApiError::bad_request(format!("add `{name}=` to the query")))
    }
}

/// The slot or epoch that ends the path.
pub(super) struct Number(pub(super) u64);

impl<S: Sync + Send> FromRequestParts<S> for Number {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        let number = Path::from_request_parts(parts, state).await;
        number.map(|Path(number)| Self(number)).map_err(|_| {
            ApiError::bad_request(format!("the path {} must end in a whole number", parts.uri.path()))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ssz_is_sent_only_to_a_client_that_prefers_it() {
        for (accept, expected) in [
            ("*/*", false),
            ("application/octet-stream", true),
            ("application/octet-stream;q=1,application/json;q=0.9", true),
            ("application/json, application/octet-stream; q=0.5", false),
            ("application/octet-stream;q=0", false),
        ] {
            let headers = HeaderMap::from_iter([(ACCEPT, accept.parse().unwrap())]);
            assert_eq!(wants_ssz(&headers), expected, "{accept}");
        }
    }
}
