//! Ethereum's Remote Signing API, through which a stock validator client proposes blocks with this signer's keys.
//! `docs/guides/blocks.md` is its manual. It is the same inside a node and apart.
//!
//! The standard has no authentication and Lodestar's client can send none, so it listens on loopback only.

mod attendance;
mod containers;
mod dispatcher;
mod message;
mod request;
mod routes;
#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::sync::Arc;

use anyhow::Result;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tracing::{info, warn};
use types::{FeedKind, Spec};

use self::attendance::Attendance;
use self::dispatcher::{AskTime, Dispatcher};
use self::routes::Requests;
use crate::service::Mailbox;
use crate::settings::listen_on;
use crate::{Clock, Settings};

/// A client may open one for each key that it wants a signature of.
const CONNECTIONS: usize = 4096;
/// How many of them may hold a payload at once. A slot has one, and a client may ask twice.
const LONG_BODIES: usize = 2;

/// See the [module](self). Without an address it only warns of the blocks that nobody proposes.
pub struct SigningApi {
    listener: Option<TcpListener>,
    signs_exits: bool,
    spec: Spec,
    clock: Clock,
    requests: Requests,
    without_client: Gauge,
    ask_time: Option<AskTime>,
}

impl SigningApi {
    /// Takes the port, if the settings name one. Call it in a Tokio runtime.
    pub fn bind(settings: &Settings, spec: &Spec, clock: Clock) -> Result<Self> {
        settings.check()?;
        let listener = match settings.signing_api {
            Some(address) => {
                let listener = listen_on(address, "--signing-api")?;
                info!(url = %format_args!("http://{}", listener.local_addr()?), "serving the Remote Signing API");
                Some(listener)
            }
            None => {
                if spec.feed == FeedKind::Beacon {
                    warn!(
                        "these validators will propose no blocks and miss their sync committees; \
                         give --signing-api, and run a validator client through it"
                    );
                }
                None
            }
        };
        let (requests, without_client) = Default::default();
        let (signs_exits, spec) = (settings.sign_exits, spec.clone());
        Ok(SigningApi { listener, signs_exits, spec, clock, requests, without_client, ask_time: None })
    }

    /// Has this awaited before each try at a new vote or a block.
    pub(crate) fn asking_the_time(self, ask_time: AskTime) -> Self {
        SigningApi { ask_time: Some(ask_time), ..self }
    }

    /// Adds its metrics.
    pub fn register(&self, registry: &mut Registry) {
        let help = "A validator client's requests for a signature, by type and outcome";
        registry.register("signer_client_requests", help, self.requests.clone());
        let help = "Keys that voted in the last epoch, and that no validator client proposes blocks for";
        registry.register("signer_keys_without_client", help, self.without_client.clone());
    }

    /// Serves until it is dropped. `is_sending` says whether votes have left the signer that its node lacks.
    pub async fn run(
        self,
        signer: Mailbox,
        is_sending: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Infallible {
        let attendance =
            Arc::new(Attendance::new(self.spec.clone(), self.clock.clone(), self.without_client));
        let dispatcher = Dispatcher::new(
            signer.clone(),
            self.spec.clone(),
            self.clock,
            Box::new(is_sending),
            self.ask_time,
        );
        let api = routes::Api {
            dispatcher,
            spec: self.spec.clone(),
            signs_exits: self.signs_exits,
            requests: self.requests,
            attendance: attendance.clone(),
            long_bodies: Arc::new(Semaphore::new(LONG_BODIES)),
        };
        let serve = async {
            if let Some(listener) = self.listener {
                let server = https::Server { listener, tls: None, places: CONNECTIONS };
                server.serve(|headers| !https::is_from_a_page(headers), routes::router(api)).await;
            }
        };
        let watch = async {
            if self.spec.feed == FeedKind::Beacon {
                attendance.watch(&signer).await;
            }
        };
        tokio::join!(serve, watch);
        std::future::pending().await
    }
}
