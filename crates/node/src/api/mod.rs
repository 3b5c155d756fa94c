//! The HTTP API and the live page. `docs/openapi.yaml` describes every route.
//!
//! Handlers never touch the protocol's state: they go through the node's [`Handle`], and whatever takes more
//! than a moment (decoding a large body, shuffling, listing validators) runs on a blocking thread. Connections,
//! bodies, unread replies, event streams and such work are each bounded. A request without the right to write is a stranger's:
//! strangers have their own of each, one small share of time, and off loopback one of the uplink. Sealcast's signers have
//! their own too. Among the rest, what a client needs in order to vote never waits behind readers.

mod acknowledge;
mod aggregates;
mod beacon;
mod boot_files;
mod booting;
mod certificates;
mod constants;
mod credential;
mod duties;
mod error;
mod events;
mod evidence;
mod feed;
mod format;
mod growth;
mod guard;
mod head;
mod listing;
mod liveness;
mod memo;
mod node_peers;
mod nonce;
pub mod overview;
mod page;
mod peers;
mod quoted;
mod readers;
mod relay;
mod replies;
mod resend;
mod safety;
mod signing;
mod state;
mod status;
mod strangers;
mod submit;
mod votes;

use std::sync::Arc;

use anyhow::Context;
use axum::Router;
use axum::extract::{Extension, Request, State};
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::middleware::{Next, from_fn_with_state, map_request};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use signer::remote::FROM_SIGNER;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tower_service::Service;
use tracing::{info, warn};
use types::Hash256;

pub(crate) use self::boot_files::routes as boot_routes;
use self::error::ApiError;
use self::guard::{Intake, Writers};
use self::replies::Rooms;
use self::state::{Api, Callers, Memos, WRITE_LIMIT};
use crate::hooks::BeforeReading;
use crate::{ApiConfig, Handle};

/// For strangers, and as many for those who may write.
const CONNECTIONS: usize = 512;
/// Holds the public keys of 40,000 validators.
const READ_LIMIT: usize = 4 << 20;

/// The API's socket and settings, ready to serve.
pub(crate) struct Server {
    listener: TcpListener,
    tls: Option<https::TlsAcceptor>,
    writers: Writers,
    /// Whoever has the token of the chain's routes.
    chain: Writers,
    /// The uplink that strangers get a share of. On loopback they use none.
    shared_mbit_s: Option<f64>,
    signer_endpoints: bool,
    feed: Router<Api>,
}

impl Server {
    /// Reads the token, and takes the port.
    pub(crate) async fn bind(config: &ApiConfig, uplink_mbit_s: f64, node: &Handle) -> anyhow::Result<Self> {
        let feed = feed::routes(config, node)?;
        Ok(Self { feed, ..Self::bind_without_feed(config, uplink_mbit_s).await? })
    }

    /// The same for a node that has no network yet.
    pub(crate) async fn bind_without_feed(config: &ApiConfig, uplink_mbit_s: f64) -> anyhow::Result<Self> {
        let token = config.token_file.as_deref().map(signer::read_token).transpose()?;
        let chain_token = config.chain_token_file.as_deref().map(signer::read_token).transpose()?;
        let chain = Writers::new(chain_token.as_deref(), false);
        let shared_mbit_s = (!config.listen.ip().is_loopback()).then_some(uplink_mbit_s);
        let tls = match (&config.certificate_file, &config.key_file) {
            (Some(certificate), Some(key)) => Some(https::acceptor(certificate, key)?),
            (None, None) => None,
            _ => anyhow::bail!("HTTPS needs both --api-certificate-file and --api-key-file"),
        };
        let listener = TcpListener::bind(config.listen).await;
        let listener = listener
            .with_context(|| format!("cannot serve the API on {}; set another with --api", config.listen))?;
        let writers = Writers::new(token.as_deref(), config.listen.ip().is_loopback());
        if matches!(writers, Writers::Nobody) {
            warn!(
                "the API is off loopback and has no token, so it is read-only; set --api-token-file to allow writes"
            );
        }
        let scheme = if tls.is_some() { "https" } else { "http" };
        info!(url = %format_args!("{scheme}://{}", listener.local_addr()?), "serving the API and the live page");
        Ok(Self {
            listener,
            tls,
            writers,
            chain,
            shared_mbit_s,
            signer_endpoints: config.signer_endpoints,
            feed: Router::new(),
        })
    }

    /// Passes on the chain's `boot_hash` and shows the `progress`, until the future is dropped.
    pub(crate) async fn serve_while_booting(
        self,
        boot_hash: watch::Sender<Option<Hash256>>,
        progress: watch::Receiver<String>,
    ) {
        let Self { listener, tls, chain, .. } = self;
        let routes = booting::routes(chain.clone(), boot_hash, progress);
        https::Server { listener, tls, places: CONNECTIONS }
            .serve(move |headers| chain.admit(headers).is_ok(), routes)
            .await;
    }

    /// Serves until the future is dropped, which closes its connections too.
    pub(crate) async fn serve(self, node: Handle, before_reading: Option<BeforeReading>) {
        let Self { listener, tls, writers, chain, shared_mbit_s, signer_endpoints, feed } = self;
        let strangers = Callers::Strangers { has_little_room: shared_mbit_s.is_some() };
        let memos = Arc::<Memos>::default();
        let [for_signers, for_writers, for_strangers] =
            [Callers::Signers, Callers::Writers, strangers].map(|callers| {
                let mut api = Api::new(node.clone(), signer_endpoints, callers, memos.clone());
                api.before_reading.clone_from(&before_reading);
                let routes = routes(&api, callers, writers.clone(), feed.clone());
                let Some(pool) = node.beacon_nodes() else { return routes };
                let relay = relay::handler(api, pool.clone(), writers.clone());
                Router::new().fallback_service(routes).layer(from_fn_with_state(relay, relay::divert))
            });
        let for_trusted = Router::new()
            .fallback_service(for_writers)
            .layer(from_fn_with_state(for_signers, divert_signers));
        let for_strangers = match shared_mbit_s {
            Some(uplink) => strangers::limit(for_strangers, uplink, READ_LIMIT),
            None => for_strangers,
        };
        let is_trusted =
            move |headers: &HeaderMap| [&writers, &chain].iter().any(|it| it.admit(headers).is_ok());
        https::Server { listener, tls, places: CONNECTIONS }
            .serve_apart(is_trusted, for_trusted, for_strangers, &[SINGLES, BATCHES])
            .await;
    }
}

async fn divert_signers(State(mut for_signers): State<Router>, request: Request, next: Next) -> Response {
    match request.headers().contains_key(FROM_SIGNER) {
        true => for_signers.call(request).await.into_response(),
        false => next.run(request).await,
    }
}

/// A vote that is posted here has reached the node, whether or not its client waits for the reply.
const SINGLES: &str = "/eth/v2/beacon/pool/attestations";
const BATCHES: &str = "/sealcast/v1/batches";

/// What a validator's client needs in order to vote.
fn voters_routes(writers: Writers, rooms: &Rooms) -> Router<Api> {
    let writes = Router::new()
        .route("/eth/v2/beacon/pool/attestations", post(submit::singles))
        .route("/sealcast/v1/beacon", get(relay::status))
        .route("/sealcast/v1/beacon/outstanding", post(relay::outstanding))
        .route("/sealcast/v1/batches", post(submit::batches))
        .route("/sealcast/v1/credential", get(credential::need).post(credential::take))
        .route("/sealcast/v1/memberships", post(submit::memberships))
        .route("/sealcast/v1/signer/vote", post(signing::vote))
        .route("/sealcast/v1/signer/seal", post(signing::seal))
        .route("/sealcast/v1/seen/{epoch}", post(signing::seen))
        .route("/sealcast/v1/skipped/{slot}", post(votes::skipped))
        .route("/sealcast/v1/voted/{epoch}", post(signing::voted));
    let writes = rooms
        .for_writes(writes)
        .route_layer(from_fn_with_state(Intake::new(WRITE_LIMIT), guard::read_body))
        .route_layer(from_fn_with_state(writers, guard::writers_only));
    let questions = Router::new()
        .route(
            "/eth/v1/beacon/states/head/validators",
            get(beacon::validators).post(beacon::validators_by_post),
        )
        .route("/eth/v1/validator/duties/attester/{epoch}", post(duties::attester))
        .route("/eth/v1/validator/duties/ptc/{epoch}", post(duties::of_blocks))
        .route("/eth/v1/validator/duties/sync/{epoch}", post(duties::sync))
        .route("/eth/v1/validator/liveness/{epoch}", post(liveness::of_epoch))
        .route("/eth/v1/validator/beacon_committee_subscriptions", post(acknowledge::subscriptions))
        .route("/eth/v1/validator/prepare_beacon_proposer", post(acknowledge::proposers))
        .route("/eth/v2/validator/aggregate_and_proofs", post(acknowledge::aggregates))
        .route("/sealcast/v1/homes", get(duties::homes).post(duties::homes_by_post));
    let questions = rooms
        .for_voters(questions)
        .route_layer(from_fn_with_state(Intake::new(READ_LIMIT), guard::read_body))
        .route_layer(map_request(readers::give_way));
    let others = Router::new()
        .route("/eth/v1/beacon/blocks/head/root", get(head::root))
        .route("/eth/v1/beacon/genesis", get(beacon::genesis))
        .route("/eth/v1/beacon/states/head/fork", get(constants::fork))
        .route("/eth/v1/beacon/states/head/validators/{id}", get(beacon::validator))
        .route("/eth/v1/config/deposit_contract", get(constants::deposit_contract))
        .route("/eth/v1/config/fork_schedule", get(constants::fork_schedule))
        .route("/eth/v1/config/spec", get(constants::spec))
        .route("/eth/v1/events", get(events::beacon))
        .route("/eth/v1/node/health", get(status::health))
        .route("/eth/v1/node/peer_count", get(node_peers::count))
        .route("/eth/v1/node/syncing", get(status::syncing))
        .route("/eth/v1/node/version", get(status::version))
        .route("/eth/v1/validator/attestation_data", get(duties::attestation_data))
        .route("/eth/v1/validator/duties/proposer/{epoch}", get(duties::of_blocks))
        .route("/eth/v2/node/version", get(status::version_v2))
        .route("/eth/v2/validator/duties/proposer/{epoch}", get(duties::of_blocks))
        .route("/eth/v2/validator/aggregate_attestation", get(aggregates::of_duty));
    rooms.for_voters(others).merge(questions).merge(writes)
}

fn readers_routes() -> Router<Api> {
    page::node()
        .route("/eth/v1/beacon/states/head/committees", get(duties::committees))
        .route("/eth/v1/node/peers", get(node_peers::list))
        .route("/metrics", get(status::metrics))
        .route("/sealcast/v1/aggregates/{slot}", get(aggregates::of_slot))
        .route("/sealcast/v1/attestations/{slot}", get(aggregates::packed))
        .route("/sealcast/v1/certificates/{slot}", get(certificates::of_slot))
        .route("/sealcast/v1/events", get(events::sealcast))
        .route("/sealcast/v1/evidence", get(evidence::all))
        .route("/sealcast/v1/node", get(peers::own))
        .route("/sealcast/v1/peers", get(peers::all))
        .route("/sealcast/v1/slots", get(votes::slots))
        .route("/sealcast/v1/status", get(status::summary))
        .route("/sealcast/v1/validator_sets/{slot}", get(certificates::validator_set))
        .route("/sealcast/v1/validators", get(votes::validators))
        .route("/sealcast/v1/votes/{slot}", get(votes::of_slot))
}

fn routes(api: &Api, callers: Callers, writers: Writers, feed: Router<Api>) -> Router {
    let rooms = Rooms::new(callers);
    let readers = rooms.for_readers(readers_routes());
    let readers = match callers {
        // They take turns already.
        Callers::Strangers { .. } => readers,
        Callers::Signers | Callers::Writers => readers::in_turns(readers),
    };
    voters_routes(writers, &rooms)
        .merge(feed)
        .with_state(api.clone())
        .merge(readers.route_layer(map_request(readers::give_way)).with_state(api.clone().for_readers()))
        .layer(Extension(api.spec().forks.clone()))
        .fallback(async |uri: Uri| {
            ApiError::not_found(format!("there is no {}; docs/openapi.yaml lists the endpoints", uri.path()))
        })
        .method_not_allowed_fallback(async |method: Method, uri: Uri| {
            let message = format!("{} does not take {method}; see the Allow header", uri.path());
            ApiError::new(StatusCode::METHOD_NOT_ALLOWED, message)
        })
}
