//! Keeps readers from filling the HTTP thread, which votes and duties share with them.
//!
//! Readers take turns for each step of a handler and each piece of a reply, and between two turns all else that is
//! ready runs. So a voter waits for a step or two, however many readers there are. A reader that waits holds no turn.

use std::sync::Arc;

use axum::Router;
use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use https::{Trust, step_by_step};
use signer::remote::FROM_SIGNER;
use tokio::sync::Mutex;

/// The same routes, in turns.
pub(super) fn in_turns<S: Clone + Send + Sync + 'static>(routes: Router<S>) -> Router<S> {
    routes.route_layer(from_fn_with_state(Arc::default(), answer))
}

/// Lets a newcomer have this request's connection when there are too many, unless it is a signer's.
pub(super) async fn give_way(request: Request) -> Request {
    let trust = request.extensions().get::<Trust>().filter(|_| !request.headers().contains_key(FROM_SIGNER));
    trust.inspect(|it| it.connection().set_reading());
    request
}

async fn answer(State(line): State<Arc<Mutex<()>>>, request: Request, next: Next) -> Response {
    let (parts, body) = step_by_step(&line, next.run(request)).await.into_parts();
    // One that is whole is short: [`https::Replies`] has cut up the others.
    let is_whole = body.size_hint().exact().is_some();
    Response::from_parts(parts, if is_whole { body } else { Body::from_stream(https::in_turns(line, body)) })
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use axum::body::Bytes;
    use axum::routing::get;
    use tokio::task::{JoinSet, yield_now};
    use tower_service::Service;

    use super::*;

    #[tokio::test]
    async fn other_work_waits_for_few_of_the_readers_that_come_at_once_and_each_gets_its_whole_reply() {
        let (answered, reply) =
            (Arc::new(AtomicUsize::new(0)), Bytes::from_iter((0..251).cycle().take((3 << 18) + 1)));
        let (counter, body) = (answered.clone(), reply.clone());
        let handler = async move || {
            counter.fetch_add(1, Relaxed);
            body
        };
        let (mut routes, mut readers) = (in_turns(Router::new().route("/", get(handler))), JoinSet::new());
        for _ in 0..50 {
            let reply = routes.call(Request::new(Body::empty()));
            readers.spawn(async { axum::body::to_bytes(reply.await.unwrap().into_body(), usize::MAX).await });
        }
        let mut seen = 0;
        while seen < 50 {
            yield_now().await;
            let before = std::mem::replace(&mut seen, answered.load(Relaxed));
            assert!(seen - before < 5, "{} readers ran in a row", seen - before);
        }
        assert!(readers.join_all().await.into_iter().all(|it| it.unwrap() == reply));
    }
}
