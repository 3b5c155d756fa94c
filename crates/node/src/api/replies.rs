//! Which [room](https::Replies) a reply waits in until it is read. Each kind of caller has its own, on any address, and among
//! those who may write, what a client needs in order to vote has its own too.

use axum::Router;
use axum::body::HttpBody;
use axum::extract::{Request, State};
use axum::middleware::{Next, from_fn_with_state};
use https::Replies;

use super::state::{Api, Callers, may_be_a_voters};

/// Holds a few lists of 400,000 validators' committees, or what one list of their duties is made from.
const READERS: usize = 16 << 20;
const VOTERS: usize = 8 << 20;

#[derive(Clone)]
struct Pair {
    voters: Replies,
    readers: Replies,
}

/// None for strangers off loopback, whose room comes with [their share of the uplink](super::strangers).
pub(super) struct Rooms(Option<Pair>);

impl Rooms {
    pub(super) fn new(callers: Callers) -> Self {
        let readers = Replies::new(if callers == Callers::Signers { VOTERS } else { READERS });
        Self(match callers {
            Callers::Writers => Some(Pair { voters: Replies::new(VOTERS), readers }),
            Callers::Strangers { has_little_room: true } => None,
            Callers::Signers | Callers::Strangers { .. } => Some(Pair { voters: readers.clone(), readers }),
        })
    }

    pub(super) fn for_readers(&self, routes: Router<Api>) -> Router<Api> {
        let Some(pair) = &self.0 else { return routes };
        routes.route_layer(from_fn_with_state(pair.readers.clone(), Replies::to_reads))
    }

    /// The routes must change nothing.
    pub(super) fn for_voters(&self, routes: Router<Api>) -> Router<Api> {
        let Some(pair) = &self.0 else { return routes };
        let by_size = async |State(pair): State<Pair>, request: Request, next: Next| {
            let is_voters = may_be_a_voters(request.body().size_hint().lower() as usize);
            Replies::to_reads(State(if is_voters { pair.voters } else { pair.readers }), request, next).await
        };
        routes.route_layer(from_fn_with_state(pair.clone(), by_size))
    }

    pub(super) fn for_writes(&self, routes: Router<Api>) -> Router<Api> {
        let Some(pair) = &self.0 else { return routes };
        routes.route_layer(from_fn_with_state(pair.voters.clone(), Replies::to_writes))
    }
}
