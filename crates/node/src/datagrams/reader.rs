//! Runs a [`Socket`] inside a Tokio task: reads it when it is readable, and serves its timers.
//!
//! Waking the thread costs more than all else that a datagram does. So while the socket holds off, it is taken out of
//! the runtime's poll altogether, and only its timer wakes us.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use net::{Batch, Origin, Outlet, Socket};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::time::{Sleep, sleep};
use tracing::debug;

/// While we hold off, a thread that is awake anyway reads too, so that the core's timers do not fire ahead of what
/// has arrived. One turn of the driver polls several times, and needs only one system call.
const FRESH_FOR: Duration = Duration::from_micros(500);
/// How often the socket is read if the system will not watch it for us.
const UNWATCHED_INTERVAL: Duration = Duration::from_millis(4);

pub(super) struct Reader {
    watched: Option<AsyncFd<Outlet>>,
    timer: Pin<Box<Sleep>>,
    /// What the timer is set for.
    due: Option<Instant>,
    last_read: Instant,
    /// Whether the last read left datagrams behind.
    behind: bool,
    keys_to_prepare: bool,
}

impl Reader {
    pub(super) fn new() -> Self {
        let (timer, last_read) = (Box::pin(sleep(Duration::ZERO)), Instant::now());
        Self { watched: None, timer, due: None, last_read, behind: false, keys_to_prepare: false }
    }

    pub(super) fn roster_changed(&mut self) {
        self.keys_to_prepare = true;
    }

    pub(super) fn port_changed(&mut self) {
        self.watched = None;
    }

    /// Appends a bounded share of what has arrived, and sees to it that the task is woken when there is more to do.
    pub(super) fn read(&mut self, socket: &mut Socket, payloads: &mut Batch<Origin>, cx: &mut Context<'_>) {
        let now = Instant::now();
        let is_due = self.due.is_some_and(|due| due <= now);
        let readable = match &self.watched {
            // Readiness is cleared first, so whatever comes during the read sets it again.
            Some(watched) => watched.poll_read_ready(cx).map_ok(|mut ready| ready.clear_ready()).is_ready(),
            None => is_due || self.last_read + FRESH_FOR <= now,
        } || self.behind;
        if readable || is_due {
            self.last_read = now;
            let read = socket.read(readable, payloads);
            self.behind = read.inspect_err(|error| debug!(%error, "cannot read the socket")).unwrap_or(false);
        }
        let mut due = socket.next_due();
        if due.is_some_and(|due| due <= Instant::now()) {
            socket.flush();
            due = socket.next_due();
        }
        if self.keys_to_prepare && payloads.is_empty() {
            self.keys_to_prepare = socket.prepare_keys();
        }

        if socket.is_holding_off() {
            self.watched = None;
        } else if self.watched.is_none() {
            self.watched = watch(socket.outlet());
            due = due.into_iter().chain(self.watched.is_none().then(|| now + UNWATCHED_INTERVAL)).min();
        }
        let is_ready = self.watched.as_ref().is_some_and(|watched| watched.poll_read_ready(cx).is_ready());
        if self.poll_timer(due, cx).is_ready() || is_ready || self.behind || self.keys_to_prepare {
            cx.waker().wake_by_ref();
        }
    }

    fn poll_timer(&mut self, due: Option<Instant>, cx: &mut Context<'_>) -> Poll<()> {
        if std::mem::replace(&mut self.due, due) != due {
            // Set far ahead, it wakes nobody.
            let at = due.unwrap_or_else(|| Instant::now() + Duration::from_secs(3600));
            self.timer.as_mut().reset(at.into());
        }
        if due.is_some() { self.timer.as_mut().poll(cx) } else { Poll::Pending }
    }
}

/// Tokio's own `UdpSocket` would also wake us whenever a datagram has left.
#[expect(unsafe_code, reason = "an outlet keeps its one descriptor open for as long as it lives")]
fn watch(outlet: Outlet) -> Option<AsyncFd<Outlet>> {
    unsafe { AsyncFd::register_with_interest(outlet, Interest::READABLE) }.ok()
}
