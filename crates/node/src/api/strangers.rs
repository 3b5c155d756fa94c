//! The share of the uplink and of memory that readers without a token get, however many they are, where the API is off
//! loopback. Their share of time is [the listener's](https::Account).
//!
//! Replies leave within an eighth of the uplink. Addresses take turns, and one that hangs up leaves nothing behind.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::{Arc, Weak};
use std::time::Instant;

use axum::Router;
use axum::body::{Body, Bytes, HttpBody};
use axum::extract::{Extension, Request, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_LENGTH;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, TryStreamExt, stream};
use https::{Connection, Held, Holds, Room, Trust};
use net::{Quota, Rate};
use tokio::sync::{Mutex, OwnedMutexGuard};

use super::error::{ApiError, ApiResult};
use super::guard::{self, Intake};

const UPLINK_DIVISOR: f64 = 8.0;
/// Replies take turns in pieces of this size.
pub(super) const PIECE: usize = 16 << 10;
/// A reply's headers, or the least that an event counts as: making a small one costs as much as a larger.
const LEAST_BYTES: usize = 512;
/// For replies of several pieces that are not yet read. It holds a few lists of 400,000 validators' committees.
const ROOM: usize = 16 << 20;

/// A quota that is waited for in order of arrival, by one request of each address at a time.
struct Line {
    rate: Rate,
    quota: Arc<Mutex<Quota>>,
    /// What the other requests of an address wait for meanwhile.
    gates: parking_lot::Mutex<HashMap<IpAddr, Weak<Mutex<()>>>>,
    origin: Instant,
}

impl Line {
    fn new(rate: Rate) -> Arc<Self> {
        Arc::new(Self { rate, quota: Arc::default(), gates: Default::default(), origin: Instant::now() })
    }

    /// Waits until something is left. Nobody else has a turn until this one is paid for.
    async fn turn(&self, from: IpAddr) -> OwnedMutexGuard<Quota> {
        let _first_of_its_address = self.gate(from).lock_owned().await;
        let quota = self.quota.clone().lock_owned().await;
        let wait = quota.wait(self.rate, 0, self.origin.elapsed());
        if !wait.is_zero() {
            tokio::time::sleep(wait).await;
        }
        quota
    }

    fn gate(&self, from: IpAddr) -> Arc<Mutex<()>> {
        let mut gates = self.gates.lock();
        gates.get(&from).and_then(Weak::upgrade).unwrap_or_else(|| {
            let gate = Arc::default();
            gates.retain(|_, gate| gate.strong_count() > 0);
            gates.insert(from, Arc::downgrade(&gate));
            gate
        })
    }

    async fn pay(self: Arc<Self>, from: IpAddr, cost: usize) {
        let pay = async move { self.turn(from).await.charge(self.rate, cost as u64, self.origin.elapsed()) };
        // It fails only when the node is stopping.
        let _ = https::apart(pay).await;
    }
}

/// The same routes, within the strangers' share.
pub(super) fn limit(routes: Router, uplink_mbit_s: f64, body_limit: usize) -> Router {
    limit_to(routes, Rate::per_second((uplink_mbit_s * 1e6 / 8.0 / UPLINK_DIVISOR) as u64), body_limit)
}

/// The same with another share of the uplink, in bytes.
pub(super) fn limit_to(routes: Router, uplink: Rate, body_limit: usize) -> Router {
    let uplink = Line::new(uplink);
    Router::new()
        .fallback_service(routes)
        .layer(from_fn_with_state(Intake::new(body_limit), guard::read_body))
        .layer(from_fn_with_state((uplink, Room::for_paced_replies(ROOM)), send_in_turn))
}

async fn send_in_turn(
    State((uplink, room)): State<(Arc<Line>, Arc<Room>)>,
    Extension(trust): Extension<Trust>,
    request: Request,
    next: Next,
) -> Response {
    let (from, reply) = (trust.connection().address(), next.run(request).await);
    let (held, reply) = match find_room(&room, &reply, trust.connection()) {
        Ok(held) => (held, reply),
        Err(error) => {
            drop(reply);
            (None, error.into_response())
        }
    };
    uplink.clone().pay(from, LEAST_BYTES).await;
    let (mut parts, body) = reply.into_parts();
    if let Some(length) = body.size_hint().exact() {
        parts.headers.entry(CONTENT_LENGTH).or_insert(length.into());
    }
    let send = move |piece: Bytes| {
        held.iter().for_each(Held::has_moved);
        let uplink = uplink.clone();
        async move {
            uplink.pay(from, piece.len().max(LEAST_BYTES)).await;
            Ok(piece)
        }
    };
    let pieces =
        body.into_data_stream().map_ok(|bytes| stream::iter(pieces(bytes)).map(Ok::<_, axum::Error>));
    Response::from_parts(parts, Body::from_stream(pieces.try_flatten().and_then(send)))
}

fn find_room(room: &Arc<Room>, reply: &Response, to: &Connection) -> ApiResult<Option<Held>> {
    let unmade = reply.extensions().get::<Holds>().map(|it| it.length.unwrap_or(it.bytes));
    match unmade.unwrap_or(reply.body().size_hint().lower() as usize) {
        ..=PIECE => Ok(None),
        length @ ..=ROOM => room.take(length, to).map(Some).ok_or_else(|| {
            ApiError::unavailable(
                "too many large replies are waiting to be read; ask again, or send the token",
            )
        }),
        length => Err(ApiError::new(
            StatusCode::FORBIDDEN,
            format!("the reply has {length} bytes; ask for under {ROOM}, or send the token"),
        )),
    }
}

/// Copies, so that a last piece which waits for the socket does not keep the whole.
fn pieces(bytes: Bytes) -> impl Iterator<Item = Bytes> {
    (0..bytes.len())
        .step_by(PIECE)
        .map(move |at| Bytes::copy_from_slice(&bytes[at..bytes.len().min(at + PIECE)]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_reader_waits_for_a_turn_or_two_of_another_address_and_not_for_all_its_requests() {
        let (line, order) = (Line::new(Rate::per_second(1)), parking_lot::Mutex::new(Vec::new()));
        let ask = async |host: u8| {
            let _turn = line.turn([192, 0, 2, host].into()).await;
            order.lock().push(host);
            tokio::task::yield_now().await;
        };
        futures::future::join_all([1; 20].into_iter().chain([2]).map(ask)).await;
        assert!(order.lock()[..3].contains(&2), "{order:?}");
    }
}
