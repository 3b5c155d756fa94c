//! Moves an operator's keys to and fro between two signers by the Keymanager API, whatever faults are under way.
//!
//! It does what `docs/guides/keys.md` tells an operator to do: it asks again until it has a reply, and gives a key to
//! one signer only once the other has said that it is gone. Every other move leaves the history behind.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use bls::SecretKey;
use reqwest::Method;
use serde_json::{Value, json};
use signer::keystore::{Keystore, Password, Stretch};
use types::{PublicKeyBytes, Slot};

use super::setup::Setup;

const PASSWORD: &str = "development";
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// Keys that came in one slot have voted by this share of the second after it.
const MOVE_AT: f64 = 0.25;

/// One of the two signers.
#[derive(Clone, Copy, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub(super) enum Side {
    Inside,
    Apart,
}

impl Side {
    /// Its Keymanager API: the port of its node's API, on another loopback address.
    pub(super) fn api(self, setup: &Setup, node: u32) -> SocketAddr {
        (Ipv4Addr::new(127, 1, 0, 1 + self as u8), setup.ports.api(node).port()).into()
    }
}

/// Runs until it is cancelled, if the node has keys to move.
pub(super) async fn run(setup: Arc<Setup>, node: u32) {
    let Some(operator) = setup.plan.operators.get(node as usize).filter(|it| !it.moving_keys.is_empty())
    else {
        return;
    };
    let secrets: Vec<_> = operator.moving_keys.iter().map(|key| SecretKey::interop(key.0)).collect();
    let pubkeys: Vec<PublicKeyBytes> = secrets.iter().map(|secret| secret.public_key().into()).collect();
    let encrypt =
        |secret| json!(Keystore::encrypt(secret, &Password::new(PASSWORD), Stretch::Pbkdf2)).to_string();
    let keystores: Vec<_> = tokio::task::block_in_place(|| secrets.iter().map(encrypt).collect());
    let passwords = vec![PASSWORD; keystores.len()];
    let http = https::plain_client().build().expect("a plain client needs nothing");
    // With no timeout, since a request that was given up could still be carried out after a later one.
    let ask = async |side: Side, method: Method, body: Value| loop {
        let request =
            http.request(method.clone(), format!("http://{}/eth/v1/keystores", side.api(&setup, node)));
        let reply =
            async { request.bearer_auth(setup.token()).json(&body).send().await?.json::<Value>().await };
        let reply = reply.await.unwrap_or_default();
        if reply["data"].as_array().is_some_and(|all| all.iter().all(|it| it["status"] != "error")) {
            return reply;
        }
        tokio::time::sleep(ASK_AGAIN_AFTER).await;
    };
    let directions = [(Side::Apart, Side::Inside), (Side::Inside, Side::Apart)];
    for (nth, (from, to)) in directions.into_iter().cycle().enumerate() {
        let removal = ask(from, Method::DELETE, json!({ "pubkeys": pubkeys })).await;
        // In pairs, so that each direction is tried both ways.
        let history = (nth / 2 % 2 == 0).then_some(&removal["slashing_protection"]);
        let import =
            json!({ "keystores": keystores, "passwords": passwords, "slashing_protection": history });
        ask(to, Method::POST, import).await;
        println!("node {node}: {} keys moved to its signer {to}", pubkeys.len());
        let leave_in = setup.slot_now().map_or(Slot(0), |slot| slot + 2);
        let plan = &setup.plan;
        setup.clock.sleep_until(plan.time_in(leave_in, MOVE_AT)).await;
    }
}
