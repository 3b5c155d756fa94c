//! What every handler is given, and how it does slow work.

use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::http::StatusCode;
use certificate::Threshold;
use chain::{Committees, EpochInfo};
use futures::future::OptionFuture;
use https::Room;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinError;
use types::{Epoch, Hash256, Slot, Spec};

use super::error::{ApiError, ApiResult};
use super::format::{Body, Encoded};
use super::memo::Memo;
use crate::hooks::BeforeReading;
use crate::stake::{Basis, Certificates, Sizes, SizesKey, Votes};
use crate::{Aggregates, Handle, KEPT_SLOTS};

/// Holds the singles of 20,000 validators as JSON.
pub(super) const WRITE_LIMIT: usize = 16 << 20;

/// Each stream costs a look at the aggregates whenever they grow.
const MAX_STREAMS: usize = 64;

/// A stock client names fewer validators at once. Whoever names more waits among the readers.
const MOST_OF_A_VOTER: usize = 1 << 15;
/// What an index takes in a body at most.
const BYTES_PER_INDEX: usize = 16;
/// A voter's questions are of so many sizes, each twice the last.
const SIZES: usize = MOST_OF_A_VOTER.ilog2() as usize + 1;

/// The bodies of so many bytes may be decoded at once and then wait, among voters' questions and among the others.
const DECODED_AT_ONCE: usize = 1 << 20;

/// Whether a question with a body of this length may be a voter's.
pub(super) fn may_be_a_voters(body_length: usize) -> bool {
    body_length <= MOST_OF_A_VOTER * BYTES_PER_INDEX
}

/// Whose requests one [`Api`] serves. Each kind has its own, and so holds no turn, stream or room that another waits for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Callers {
    /// Sealcast's signers, which may write and say what they are.
    Signers,
    /// All others who may write: stock validator clients, and readers.
    Writers,
    /// Those who may not.
    Strangers {
        /// Whether their replies must fit the room of [strangers off loopback](super::strangers).
        has_little_room: bool,
    },
}

/// What all callers share, since it is the same for all.
#[derive(Default)]
pub(super) struct Memos {
    /// Shuffles of past epochs, by epoch, seed and count of replacements.
    pub(super) shuffles: Memo<(Epoch, Hash256, u64), Arc<Committees>, 2>,
    /// A reply takes 3.5 MB for 400,000 validators.
    pub(super) committees: Memo<Vec<(Slot, Shuffle)>, Encoded, 3>,
    /// By whether they are SSZ.
    pub(super) aggregates: Memo<(bool, Option<Sizes>, Aggregates), Encoded, 4>,
    pub(super) sizes: Memo<SizesKey, Sizes, { KEPT_SLOTS + 2 }>,
    pub(super) attestations: Memo<(bool, Slot, Aggregates), Encoded, 4>,
    pub(super) certificates: Memo<(Basis, Threshold, Votes), Option<Certificates>, 4>,
}

/// Stands for one drawing of an epoch's committees, and does not keep it in memory.
pub(super) struct Shuffle(pub(super) Weak<Committees>);

impl PartialEq for Shuffle {
    fn eq(&self, other: &Self) -> bool {
        self.0.ptr_eq(&other.0)
    }
}

/// What every handler gets.
#[derive(Clone)]
pub(super) struct Api {
    pub(super) node: Handle,
    pub(super) signer_endpoints: bool,
    pub(super) has_little_room: bool,
    pub(super) streams: Arc<Room>,
    /// Only for those who may write, so that pages, builders and strangers cannot shut out a validator's client.
    pub(super) voter_streams: Arc<Room>,
    pub(super) memos: Arc<Memos>,
    pub(super) before_reading: Option<BeforeReading>,
    /// Where its slow questions wait. A line takes at most one thread from the votes.
    line: Arc<Mutex<()>>,
    readers_line: Arc<Mutex<()>>,
    /// Only one question of each size is in the voters' line, so that a crowd holds up only its like.
    by_size: Arc<[Mutex<()>; SIZES]>,
    decoded: [Arc<Semaphore>; 2],
    size: Option<usize>,
    is_for_readers: bool,
}

impl Api {
    /// For the routes that a validator's client needs in order to vote.
    pub(super) fn new(node: Handle, signer_endpoints: bool, callers: Callers, memos: Arc<Memos>) -> Self {
        let [streams, voter_streams] = [MAX_STREAMS; 2].map(Room::for_streams);
        let line = Arc::<Mutex<()>>::default();
        Self {
            node,
            signer_endpoints,
            has_little_room: callers == Callers::Strangers { has_little_room: true },
            streams,
            voter_streams,
            memos,
            before_reading: None,
            readers_line: if callers == Callers::Writers { Arc::default() } else { line.clone() },
            line,
            by_size: Arc::default(),
            decoded: [DECODED_AT_ONCE; 2].map(|bytes| Semaphore::new(bytes).into()),
            size: None,
            is_for_readers: false,
        }
    }

    /// The same, for all other routes.
    pub(super) fn for_readers(self) -> Self {
        Self { line: self.readers_line.clone(), size: None, is_for_readers: true, ..self }
    }

    /// The same, for a question about this many validators.
    pub(super) fn for_count(self, validators: usize) -> Self {
        let size = Some(validators.max(1).ilog2() as usize);
        if validators > MOST_OF_A_VOTER || self.is_for_readers {
            self.for_readers()
        } else {
            Self { size, ..self }
        }
    }

    /// The same, for a question with this body.
    pub(super) fn for_body(self, body: &Body) -> Self {
        self.for_count(body.len().div_ceil(BYTES_PER_INDEX))
    }

    /// For a question that waits with an answer for each item of its body, and so holds many times that.
    pub(super) async fn room_to_decode(&self, body: &Body) -> ApiResult<Option<OwnedSemaphorePermit>> {
        let room = self.decoded[usize::from(self.is_for_readers)].clone();
        let taking = room.acquire_many_owned(body.len().min(DECODED_AT_ONCE) as u32);
        Ok(https::apart(taking).await.map_err(failed)?.ok())
    }

    /// Nothing public ties a node off the roster to its validators, so it names them to no stranger on another machine.
    pub(super) fn may_name_own_validators(&self) -> ApiResult<()> {
        if self.has_little_room && self.node.node_id().is_none() {
            let message =
                "a node off the roster tells of its own validators only to those with its token; send that";
            return Err(ApiError::new(StatusCode::FORBIDDEN, message));
        }
        Ok(())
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

    /// Does slow work on a blocking thread, in its turn.
    pub(super) async fn slow_read<T: Send + 'static>(
        self,
        read: impl FnOnce(&Api) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        if let Some(stranger) = https::Account::current() {
            return stranger.work_aside(move || read(&self)).await.map_err(failed)?;
        }
        let turn = {
            let _first_of_its_size =
                OptionFuture::from(self.size.map(|size| self.by_size[size].lock())).await;
            self.line.clone().lock_owned().await
        };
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
    tokio::task::spawn_blocking(work).await.map_err(failed)?
}

fn failed(error: JoinError) -> ApiError {
    ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, error)
}
