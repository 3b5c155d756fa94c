//! A reply for another program is read before it is passed on, so that another beacon node can be asked if it breaks off.
//! All such replies share some room for that. One that finds none is passed on as it comes.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// It holds any block with its blobs.
const LONGEST: usize = 32 << 20;
const ROOM: usize = LONGEST + LONGEST / 2;
/// So much of each reply needs no room.
const FREE: usize = 16 << 10;

#[derive(Clone)]
pub(crate) struct ReadAhead(Arc<Semaphore>);

impl Default for ReadAhead {
    fn default() -> Self {
        Self(Semaphore::new(ROOM).into())
    }
}

/// What has been read of a reply.
pub(crate) struct Start {
    pub(crate) bytes: Vec<u8>,
    pub(crate) is_whole: bool,
    room: Vec<OwnedSemaphorePermit>,
}

impl ReadAhead {
    pub(crate) async fn read(&self, response: &mut reqwest::Response) -> Result<Start, reqwest::Error> {
        let mut start = Start { bytes: Vec::new(), is_whole: false, room: Vec::new() };
        while let Some(chunk) = response.chunk().await? {
            start.bytes.extend_from_slice(&chunk);
            if start.bytes.len() > FREE {
                match self.0.clone().try_acquire_many_owned(chunk.len() as u32) {
                    Ok(room) if start.bytes.len() <= LONGEST => start.room.push(room),
                    _ => return Ok(start),
                }
            }
        }
        Ok(Start { is_whole: true, ..start })
    }
}

impl AsRef<[u8]> for Start {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// They keep their room for as long as any part of them is held.
impl From<Start> for Bytes {
    fn from(mut start: Start) -> Self {
        start.bytes.shrink_to_fit();
        Self::from_owner(start)
    }
}
