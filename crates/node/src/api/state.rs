//! What every handler is given, and how it does slow work.

use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use chain::EpochInfo;
use tokio::sync::Semaphore;
use types::{Epoch, Slot, Spec};

use super::connections::Room;
use super::error::{ApiError, ApiResult};
use crate::Handle;

/// Holds the singles of 20,000 validators as JSON.
pub(super) const WRITE_LIMIT: usize = 16 << 20;

/// Each stream costs a look at the aggregates whenever they grow.
const MAX_STREAMS: usize = 64;

/// Readers' slow questions are answered one at a time, so that they take at most one thread from the votes.
const MAX_SLOW_READS: usize = 1;

/// What every handler gets. Strangers have one, and those who may write another.
#[derive(Clone)]
pub(super) struct Api {
    pub(super) node: Handle,
    pub(super) signer_endpoints: bool,
    /// Whether its replies must fit the room of [strangers off loopback](super::strangers).
    pub(super) has_little_room: bool,
    pub(super) streams: Arc<Room>,
    /// Only for those who may write, so that pages, builders and strangers cannot shut out a validator's client.
    pub(super) voter_streams: Arc<Room>,
    slow_reads: Arc<Semaphore>,
}

impl Api {
    pub(super) fn new(node: Handle, signer_endpoints: bool, has_little_room: bool) -> Self {
        let [streams, voter_streams] = [MAX_STREAMS; 2].map(Room::for_streams);
        Self {
            node,
            signer_endpoints,
            has_little_room,
            streams,
            voter_streams,
            slow_reads: Semaphore::new(MAX_SLOW_READS).into(),
        }
    }

    pub(super) fn spec(&self) -> &Spec {
        self.node.chain().spec()
    }

    /// The node's clock, since the Unix epoch.
    pub(super) fn now(&self) -> Duration {
        self.node.clock().unix_time()
    }

    /// The slot by the node's clock; 0 before genesis too.
    pub(super) fn slot(&self) -> Slot {
        self.node.current_slot().unwrap_or(Slot(0))
    }

    pub(super) fn epoch(&self) -> Epoch {
        self.spec().epoch_of(self.slot())
    }

    pub(super) fn epoch_info(&self, epoch: Epoch) -> ApiResult<EpochInfo> {
        let unknown =
            || ApiError::unavailable(format!("the chain has not given epoch {epoch}; ask again later"));
        self.node.chain().feed().epoch(epoch).ok_or_else(unknown)
    }

    /// Answers a reader on a blocking thread, in its turn.
    pub(super) async fn slow_read<T: Send + 'static>(
        self,
        read: impl FnOnce(&Api) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let turn = self.slow_reads.clone().acquire_owned().await;
        blocking(move || {
            let _turn = turn;
            read(&self)
        })
        .await
    }
}

pub(super) async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> ApiResult<T> + Send + 'static,
) -> ApiResult<T> {
    let failed = |error| ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, error);
    tokio::task::spawn_blocking(work).await.map_err(failed)?
}
