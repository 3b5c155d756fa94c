//! Bounds what replies hold until their clients have read them.
//!
//! A large reply takes its size out of a [`Room`], or what it [`Holds`] if it is made as it is read. If there is none, the
//! reply is dropped, and made again when there is. So a client that reads loses only time to those that do not, and a small
//! reply never waits.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody, to_bytes};
use axum::extract::{Request, State};
use axum::http::Method;
use axum::http::header::CONTENT_LENGTH;
use axum::middleware::Next;
use axum::response::Response;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::connections::Connection;
use crate::room::{Held, Room};
use crate::server::{CONNECTION_BUFFER, Trust, unavailable};
use crate::steps::step_by_step;

/// A reply of up to this size is part of its connection's buffers.
const SMALL: usize = 16 << 10;
/// Writing this much to a socket takes about a tenth of a millisecond.
const PIECE: usize = 256 << 10;
/// The most that our HTTP client buffers of a reply that is passed on, and what then waits for the socket.
const PASSING: usize = 512 << 10;
/// How long a request waits for room, if it can be answered again and if it cannot.
const PATIENCE: Duration = Duration::from_secs(60);
const PATIENCE_WITH_THE_REPLY: Duration = Duration::from_secs(3);

/// Among the extensions of a reply that is made as it is read.
#[derive(Clone, Copy)]
pub struct Holds {
    /// What it is made from, and one piece.
    pub bytes: usize,
    /// Its whole length, if that is known.
    pub length: Option<usize>,
}

/// Room for the replies to one kind of caller. Its clones share it.
#[derive(Clone)]
pub struct Replies {
    room: Arc<Room>,
    /// Long replies take turns for each piece, and between two turns all else that is ready runs.
    line: Arc<Mutex<()>>,
}

/// A reply, and the room that it needs.
struct Weighed {
    reply: Response,
    bytes: usize,
    /// Its body, if that is made already. Other replies may have the same bytes.
    whole: Option<Bytes>,
}

impl Weighed {
    fn shares(&self) -> Option<usize> {
        self.whole.as_ref().map(|it| it.as_ptr().addr())
    }
}

impl Replies {
    /// With room for so many bytes.
    pub fn new(bytes: usize) -> Self {
        Self { room: Room::for_replies(bytes), line: Arc::default() }
    }

    /// A layer for routes that change nothing. A post's body must have been read already, within a limit.
    pub async fn to_reads(State(replies): State<Self>, request: Request, next: Next) -> Response {
        let Some(trust) = request.extensions().get::<Trust>().cloned() else {
            return next.run(request).await;
        };
        let (parts, body) = request.into_parts();
        let body = match parts.method {
            Method::POST => to_bytes(body, usize::MAX).await.unwrap_or_default(),
            _ => Bytes::new(),
        };
        let make = || next.clone().run(Request::from_parts(parts.clone(), body.clone().into()));
        let bytes = match replies.send(weigh(make().await).await, &trust) {
            Ok(reply) => return reply,
            Err(too_much) => too_much.bytes,
        };
        let Some(held) = replies.wait(bytes, trust.connection(), PATIENCE).await else { return no_room() };
        replies.send_in(held, weigh(make().await).await, &trust)
    }

    /// A layer for any other routes. Put it where the request's body still has its room, which bounds those that wait.
    pub async fn to_writes(State(replies): State<Self>, request: Request, next: Next) -> Response {
        let Some(trust) = request.extensions().get::<Trust>().cloned() else {
            return next.run(request).await;
        };
        let weighed = match replies.send(weigh(next.run(request).await).await, &trust) {
            Ok(reply) => return reply,
            Err(too_much) => too_much,
        };
        let held = replies.wait(weighed.bytes, trust.connection(), PATIENCE_WITH_THE_REPLY).await;
        held.map_or_else(no_room, |held| replies.send_in(held, *weighed, &trust))
    }

    /// For a reply that comes from another server, which the layers cannot weigh. Once it has proved long, it waits for room.
    pub fn pass_on(&self, reply: Response, to: &Connection) -> Response {
        if reply.body().size_hint().exact().is_some() || reply.extensions().get::<Holds>().is_some() {
            return reply;
        }
        let (parts, body) = reply.into_parts();
        let state = (self.clone(), to.clone(), body.into_data_stream(), 0, None::<Arc<Held>>);
        let chunks =
            stream::try_unfold(state, move |(replies, to, mut chunks, passed, mut held)| async move {
                let Some(chunk) = chunks.try_next().await? else { return Ok(None) };
                let passed = passed + chunk.len();
                if passed > SMALL && held.is_none() {
                    let room = replies.wait(PASSING.max(passed), &to, PATIENCE).await;
                    held =
                        Some(room.ok_or_else(|| axum::Error::new("there is no room for the reply"))?.into());
                }
                let chunk = held.as_ref().map_or(chunk.clone(), |held| held.lend(chunk));
                Ok::<_, axum::Error>(Some((chunk, (replies, to, chunks, passed, held))))
            });
        Response::from_parts(parts, Body::from_stream(chunks))
    }

    async fn wait(&self, bytes: usize, to: &Connection, patience: Duration) -> Option<Held> {
        timeout(patience, self.room.wait_for(bytes, to)).await.ok()?
    }

    /// Gives it back if there is no room.
    fn send(&self, weighed: Weighed, trust: &Trust) -> Result<Response, Box<Weighed>> {
        if weighed.bytes <= SMALL {
            return Ok(weighed.reply);
        }
        match self.room.take_for_reply(weighed.bytes, weighed.shares(), trust.connection()) {
            Some(held) => Ok(self.send_in(held, weighed, trust)),
            None => Err(weighed.into()),
        }
    }

    fn send_in(&self, held: Held, weighed: Weighed, trust: &Trust) -> Response {
        held.settle(weighed.bytes, weighed.shares());
        let (held, (mut parts, body)) = (Arc::new(held), weighed.reply.into_parts());
        if let Some(whole) = weighed.whole.filter(|it| it.len() <= PIECE) {
            return Response::from_parts(parts, held.lend(whole).into());
        }
        if let Some(length) = body.size_hint().exact() {
            parts.headers.entry(CONTENT_LENGTH).or_insert(length.into());
        }
        // Strangers take turns already.
        let pieces = match trust.is_granted() {
            true => in_turns(self.line.clone(), body).left_stream(),
            false => in_pieces(body).right_stream(),
        };
        Response::from_parts(parts, Body::from_stream(pieces.map_ok(move |piece| held.lend(piece))))
    }
}

/// An event stream weighs nothing here: it has a place of its own.
async fn weigh(reply: Response) -> Weighed {
    if let Some(holds) = reply.extensions().get::<Holds>() {
        return Weighed { bytes: holds.bytes + CONNECTION_BUFFER, whole: None, reply };
    }
    if reply.body().size_hint().exact().is_none_or(|length| length <= SMALL as u64) {
        return Weighed { reply, bytes: 0, whole: None };
    }
    // It is whole already, so this copies nothing.
    let (parts, body) = reply.into_parts();
    let whole = to_bytes(body, usize::MAX).await.unwrap_or_default();
    Weighed {
        reply: Response::from_parts(parts, whole.clone().into()),
        bytes: whole.len(),
        whole: Some(whole),
    }
}

fn no_room() -> Response {
    unavailable("too many large replies are waiting to be read; ask again")
}

fn in_pieces(body: Body) -> impl Stream<Item = Result<Bytes, axum::Error>> + Unpin {
    let cut = |all: Bytes| {
        let starts = stream::iter((0..all.len()).step_by(PIECE));
        starts.map(move |at| Ok(all.slice(at..all.len().min(at + PIECE))))
    };
    body.into_data_stream().map_ok(cut).try_flatten()
}

/// A body in pieces, each of which is made in its turn, after all else that is ready on the thread.
pub fn in_turns(line: Arc<Mutex<()>>, body: Body) -> impl Stream<Item = Result<Bytes, axum::Error>> {
    stream::unfold((line, in_pieces(body)), |(line, mut pieces)| async move {
        let piece = step_by_step(&line, pieces.next()).await?;
        Some((piece, (line, pieces)))
    })
}
