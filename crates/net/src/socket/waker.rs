//! How other threads end the socket's sleep.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use nix::sys::eventfd::{EfdFlags, EventFd};

/// Ends a socket's present or next [`wait`](crate::Socket::wait), from any thread.
#[derive(Clone, Debug)]
pub struct Waker(Arc<EventFd>);

impl Waker {
    pub(super) fn new() -> io::Result<Self> {
        Ok(Self(Arc::new(EventFd::from_flags(EfdFlags::EFD_NONBLOCK | EfdFlags::EFD_CLOEXEC)?)))
    }

    /// Never blocks.
    pub fn wake(&self) {
        // It fails only if the count is about to overflow, and then a wakeup is pending anyway.
        let _ = self.0.write(1);
    }

    /// Readable from a wakeup until it is taken.
    pub(super) fn fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }

    pub(super) fn take(&self) -> io::Result<()> {
        Ok(self.0.read().map(drop)?)
    }
}
