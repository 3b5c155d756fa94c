//! The share of a node that readers without a token get, however many they are, where the API is off loopback.
//!
//! Their requests are answered one at a time, within a twentieth of the time, and the replies leave within an eighth of
//! the uplink. They wait their turn, and one that hangs up leaves nothing behind.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::body::{Body, Bytes, HttpBody};
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_LENGTH;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, TryStreamExt, stream};
use net::{Quota, Rate};
use tokio::sync::{Mutex, OwnedMutexGuard, OwnedSemaphorePermit, Semaphore};

use super::error::{ApiError, ApiResult};
use super::guard::{self, Intake};

/// In microseconds.
const WORK: Rate = Rate { per_second: 50_000, burst: 200_000 };
/// About what it takes to read a request and write its reply, which its handler's time leaves out.
const LEAST_WORK: Duration = Duration::from_micros(200);
const UPLINK_DIVISOR: f64 = 8.0;
/// Replies take turns in pieces of this size.
const PIECE: usize = 16 << 10;
/// A reply's headers, or the least that an event counts as: making a small one costs as much as a larger.
const LEAST_BYTES: usize = 512;
/// For replies of several pieces that are not yet read. It holds a few lists of 400,000 validators' committees.
const ROOM: usize = 16 << 20;

/// A quota that is waited for in order of arrival.
struct Line {
    rate: Rate,
    quota: Arc<Mutex<Quota>>,
    origin: Instant,
}

impl Line {
    fn new(rate: Rate) -> Arc<Self> {
        Arc::new(Self { rate, quota: Arc::default(), origin: Instant::now() })
    }

    /// Waits until something is left. Nobody else has a turn until this one is paid for.
    async fn turn(&self) -> OwnedMutexGuard<Quota> {
        let quota = self.quota.clone().lock_owned().await;
        let wait = quota.wait(self.rate, 0, self.origin.elapsed());
        if !wait.is_zero() {
            tokio::time::sleep(wait).await;
        }
        quota
    }

    fn pay(&self, mut turn: OwnedMutexGuard<Quota>, cost: usize) {
        turn.charge(self.rate, cost as u64, self.origin.elapsed());
    }
}

/// The same routes, within the strangers' share.
pub(super) fn limit(routes: Router, uplink_mbit_s: f64, body_limit: usize) -> Router {
    let uplink = Line::new(Rate::per_second((uplink_mbit_s * 1e6 / 8.0 / UPLINK_DIVISOR) as u64));
    // A body is read before its turn, so that a slow upload holds up nobody.
    Router::new()
        .fallback_service(routes)
        .layer(from_fn_with_state(Line::new(WORK), work_in_turn))
        .layer(from_fn_with_state(Intake::new(body_limit), guard::read_body))
        .layer(from_fn_with_state((uplink, Arc::new(Semaphore::new(ROOM))), send_in_turn))
}

async fn work_in_turn(State(work): State<Arc<Line>>, request: Request, next: Next) -> ApiResult {
    let turn = work.turn().await;
    // In a task of its own, or a client could hang up before it has paid.
    let answer = tokio::spawn(async move {
        let began = Instant::now();
        let reply = next.run(request).await;
        work.pay(turn, (LEAST_WORK + began.elapsed()).as_micros() as usize);
        reply
    });
    answer.await.map_err(|error| ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, error))
}

async fn send_in_turn(
    State((uplink, room)): State<(Arc<Line>, Arc<Semaphore>)>,
    request: Request,
    next: Next,
) -> Response {
    let reply = next.run(request).await;
    let (held, reply) = match find_room(&room, &reply) {
        Ok(held) => (held, reply),
        Err(error) => {
            drop(reply);
            (None, error.into_response())
        }
    };
    uplink.pay(uplink.turn().await, LEAST_BYTES);
    let (mut parts, body) = reply.into_parts();
    if let Some(length) = body.size_hint().exact() {
        parts.headers.entry(CONTENT_LENGTH).or_insert(length.into());
    }
    let send = move |piece: Bytes| {
        let (_held_until_it_is_read, uplink) = (&held, uplink.clone());
        async move {
            uplink.pay(uplink.turn().await, piece.len().max(LEAST_BYTES));
            Ok(piece)
        }
    };
    let pieces =
        body.into_data_stream().map_ok(|bytes| stream::iter(pieces(bytes)).map(Ok::<_, axum::Error>));
    Response::from_parts(parts, Body::from_stream(pieces.try_flatten().and_then(send)))
}

fn find_room(room: &Arc<Semaphore>, reply: &Response) -> ApiResult<Option<OwnedSemaphorePermit>> {
    match reply.body().size_hint().lower() as usize {
        ..=PIECE => Ok(None),
        length @ ..=ROOM => room.clone().try_acquire_many_owned(length as u32).map(Some).map_err(|_| {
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
