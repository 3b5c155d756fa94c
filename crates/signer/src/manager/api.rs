//! The standard Keymanager API, on a loopback port of its own and always behind a token.
//!
//! Keystores are opened on at most half of the cores, with no lock held, so that a large import neither starves the votes
//! nor holds up a removal. A change that has begun is finished even if its client goes away.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use axum::body::HttpBody;
use axum::extract::{Request, State};
use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use futures::future::OptionFuture;
use futures::{StreamExt, TryFutureExt, stream};
use https::Replies;
use rayon::{ThreadPool, ThreadPoolBuilder};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use serde_json::{Value, json};
use std::time::Duration;
use subtle::ConstantTimeEq;
use tokio::net::TcpListener;
use tokio::sync::{Mutex, Semaphore, oneshot};
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tracing::info;
use types::PublicKeyBytes;

use super::held::{Failure, HeldKeys, Status};
use super::watch::Watch;
use crate::Settings;
use crate::interchange::Interchange;
use crate::keys::OPENED_AT_ONCE;
use crate::keystore::Password;
use crate::service::Mailbox;
use crate::settings::{listen_on, read_token};

/// Holds 10,000 keystores, and a history that lists 1.5 million votes. Reading a body takes three times its size in memory.
const BODY_LIMIT: usize = 256 << 20;
/// A body of up to this size waits for no other.
const SHORT_BODY: usize = 64 << 10;
/// An upload that sends nothing for this long must give its room back.
const STALLED: Duration = Duration::from_secs(60);
/// For long replies that are not yet read.
const UNREAD: usize = 32 << 20;
/// For strangers, and as many for those who have the token.
const CONNECTIONS: usize = 256;

pub(super) struct Server {
    listener: TcpListener,
    token: String,
    /// Not the runtime's blocking threads, which are few, and which votes need.
    openers: Arc<ThreadPool>,
}

#[derive(Clone)]
struct Api {
    token: Arc<str>,
    keys: Arc<Mutex<HeldKeys>>,
    signer: Mailbox,
    watch: Watch,
    openers: Arc<ThreadPool>,
}

impl Server {
    /// Reads the token and takes the port, if the settings ask for the API.
    pub(super) fn bind(settings: &Settings) -> Result<Option<Self>> {
        settings.check()?;
        let Some((address, token_file)) =
            settings.keymanager_api.zip(settings.keymanager_token_file.as_deref())
        else {
            return Ok(None);
        };
        let token = read_token(token_file)?;
        let listener = listen_on(address, "--keymanager-api")?;
        info!(url = %format_args!("http://{}", listener.local_addr()?), "serving the Keymanager API");
        let threads =
            std::thread::available_parallelism().map_or(1, |it| it.get() / 2).clamp(1, OPENED_AT_ONCE);
        let openers = ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "keystores".into());
        Ok(Some(Server { listener, token, openers: openers.build()?.into() }))
    }

    pub(super) async fn serve(self, keys: Arc<Mutex<HeldKeys>>, signer: Mailbox, watch: Watch) {
        let api = Api { token: self.token.into(), keys, signer, watch, openers: self.openers };
        let token = api.token.clone();
        let unknown =
            "there is only /eth/v1/keystores here: fee recipients and the like are the validator client's";
        let replies = Replies::new(UNREAD);
        let listing = get(list).route_layer(from_fn_with_state(replies.clone(), Replies::to_reads));
        let changes = post(import)
            .delete(remove)
            .route_layer(from_fn_with_state(replies, Replies::to_writes))
            .route_layer(from_fn_with_state(Arc::new(Semaphore::new(BODY_LIMIT)), in_turn));
        let routes = Router::new()
            .route("/eth/v1/keystores", listing.merge(changes))
            .route("/eth/v1/remotekeys", get(async || Json(json!({"data": []}))))
            .method_not_allowed_fallback(async move || Error(StatusCode::METHOD_NOT_ALLOWED, unknown.into()))
            .fallback(async move || Error(StatusCode::NOT_FOUND, unknown.into()))
            .layer(from_fn_with_state(api.clone(), check_token))
            .with_state(api);
        let server = https::Server { listener: self.listener, tls: None, places: CONNECTIONS };
        server.serve(move |headers| admit(&token, headers).is_ok(), routes).await;
    }
}

pub(crate) struct Error(pub StatusCode, pub String);

type Reply = Result<Response, Error>;

pub(crate) fn bad_request(message: String) -> Error {
    Error(StatusCode::BAD_REQUEST, message)
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        (self.0, Json(json!({"code": self.0.as_u16(), "message": self.1}))).into_response()
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        let is_theirs = matches!(failure, Failure::History(_));
        Error(
            if is_theirs { StatusCode::BAD_REQUEST } else { StatusCode::INTERNAL_SERVER_ERROR },
            failure.to_string(),
        )
    }
}

async fn check_token(State(api): State<Api>, request: Request, next: Next) -> Result<Response, Error> {
    admit(&api.token, request.headers())?;
    Ok(next.run(request).await)
}

fn admit(expected: &str, headers: &HeaderMap) -> Result<(), Error> {
    let header = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    let fix = "send `Authorization: Bearer TOKEN`, with the token in --keymanager-token-file";
    match header.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer")) {
        Some((_, token)) if token.as_bytes().ct_eq(expected.as_bytes()).into() => Ok(()),
        Some(_) => Err(Error(StatusCode::FORBIDDEN, format!("the token is wrong: {fix}"))),
        None => Err(Error(StatusCode::UNAUTHORIZED, format!("there is no token: {fix}"))),
    }
}

/// Keeps a long request unread until those in hand have no more than [`BODY_LIMIT`] with it.
async fn in_turn(State(room): State<Arc<Semaphore>>, request: Request, next: Next) -> Response {
    let length =
        request.body().size_hint().upper().map_or(BODY_LIMIT, |it| it.min(BODY_LIMIT as u64) as usize);
    let _held = OptionFuture::from((length > SHORT_BODY).then(|| room.acquire_many(length as u32))).await;
    next.run(request).await
}

/// None if it breaks off, stalls or is too long.
async fn whole(request: Request) -> Option<Vec<u8>> {
    let (mut chunks, mut bytes) = (request.into_body().into_data_stream(), Vec::new());
    while let Some(chunk) = timeout(STALLED, chunks.next()).await.ok()? {
        bytes.extend_from_slice(&chunk.ok().filter(|it| bytes.len() + it.len() <= BODY_LIMIT)?);
    }
    Some(bytes)
}

/// No error quotes the body, which may hold passwords.
async fn read<T: DeserializeOwned + Send + 'static>(
    request: Request,
    form: &'static str,
) -> Result<T, Error> {
    let too_long = || {
        bad_request(format!(
            "the body broke off, or is over {BODY_LIMIT} bytes; if the history is that large, stop the signer, give \
             it to `sealcast keys import-history`, and then send the keys without it"
        ))
    };
    let body = whole(request).await.ok_or_else(too_long)?;
    blocking(move || {
        let parsed = serde_path_to_error::deserialize(&mut serde_json::Deserializer::from_slice(&body));
        parsed.map_err(|error| {
            bad_request(format!("the body must be {form}, and is wrong at `{}`", error.path()))
        })
    })
    .await?
}

async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T, Error> {
    spawn_blocking(work).await.map_err(|error| Error(StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))
}

fn listed(statuses: &[Status]) -> Vec<Value> {
    let entry = |status: &Status| match status {
        Status::Error(message) => json!({"status": "error", "message": message}),
        status => json!({"status": <&str>::from(status)}),
    };
    statuses.iter().map(entry).collect()
}

/// A long one takes a while to make and to drop, and a remote signer's votes leave on the thread that serves this API.
async fn reply(make: impl FnOnce() -> Result<Value, Failure> + Send + 'static) -> Reply {
    blocking(move || Ok(Json(make()?).into_response())).await?
}

async fn list(State(api): State<Api>) -> Reply {
    let entry = |(key, path, readonly): (_, Option<&str>, _)| json!({"validating_pubkey": key, "derivation_path": path.unwrap_or_default(), "readonly": readonly});
    let keys = api.keys.lock_owned().await;
    reply(move || Ok(json!({"data": Vec::from_iter(keys.list().map(entry))}))).await
}

/// A file within a request. The standard has its JSON as text, and some tools send the JSON itself.
struct Enclosed(String);

impl<'de> Deserialize<'de> for Enclosed {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let json = <&RawValue>::deserialize(deserializer)?.get();
        let text = if json.starts_with('{') { Ok(json.into()) } else { serde_json::from_str(json) };
        text.map(Enclosed).map_err(serde::de::Error::custom)
    }
}

impl Enclosed {
    fn history(self) -> Result<Option<Interchange>> {
        let json = text::decode(self.0.as_bytes())?;
        Ok(if json.trim().is_empty() { None } else { serde_json::from_str(&json)? })
    }
}

async fn import(State(api): State<Api>, request: Request) -> Reply {
    #[derive(Deserialize)]
    struct Import {
        keystores: Vec<Enclosed>,
        passwords: Vec<Password>,
        slashing_protection: Option<Enclosed>,
        #[serde(flatten)]
        unknown: BTreeMap<String, IgnoredAny>,
    }
    let form = r#"{"keystores": [JSON as text], "passwords": [text], "slashing_protection": JSON as text}"#;
    let Import { keystores, passwords, slashing_protection, unknown } = read(request, form).await?;
    if keystores.len() != passwords.len() {
        let (keystores, passwords) = (keystores.len(), passwords.len());
        return Err(bad_request(format!(
            "there are {keystores} keystores and {passwords} passwords; give one for each"
        )));
    }
    let history = blocking(move || slashing_protection.map_or(Ok(None), Enclosed::history)).await?;
    let history = history
        .map_err(|error| bad_request(format!("slashing_protection must be an EIP-3076 file: {error}")))?;
    if let Some(name) = unknown.keys().next().filter(|_| history.is_none()) {
        return Err(bad_request(format!(
            "the field `{name:.40}` is unknown; if it holds history, call it `slashing_protection`"
        )));
    }

    let open = api.keys.lock().await.folder().expect("the API runs only with a folder").opener();
    let (openers, at_once) = (api.openers.clone(), api.openers.current_num_threads());
    let begin = move |(Enclosed(json), password)| {
        let (open, (tell, opened)) = (open.clone(), oneshot::channel());
        openers.spawn(move || drop(tell.send(open(&json, password).map_err(|error| error.to_string()))));
        opened.unwrap_or_else(|error| Err(error.to_string()))
    };
    let newcomers =
        stream::iter(keystores.into_iter().zip(passwords)).map(begin).buffered(at_once).collect().await;
    let mut keys = api.keys.lock_owned().await;
    reply(move || {
        let statuses = keys.import(&api.signer, newcomers, history, || api.watch.begin())?;
        Ok(json!({"data": listed(&statuses)}))
    })
    .await
}

async fn remove(State(api): State<Api>, request: Request) -> Reply {
    #[derive(Deserialize)]
    struct Removal {
        pubkeys: Vec<PublicKeyBytes>,
    }
    let Removal { pubkeys } = read(request, r#"{"pubkeys": ["0x" and 96 hex digits]}"#).await?;
    let mut keys = api.keys.lock_owned().await;
    reply(move || {
        let (statuses, history) = keys.remove(&api.signer, &pubkeys)?;
        Ok(json!({"data": listed(&statuses), "slashing_protection": json!(history).to_string()}))
    })
    .await
}
