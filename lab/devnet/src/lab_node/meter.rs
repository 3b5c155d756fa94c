//! Measures what the node also counts for itself, so that the report need not take the node's word for it.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use baselines::links::{Io, WrapSocket};
use bls::Signature;
use check::record::{Cost, Counter};
use net::{Batch, Outlet, Shaper};
use node::Totals;
use protocol::{Claim, Event};
use rustix::time::{ClockId, clock_gettime};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// Running totals since the process began, one for each [`Counter`].
#[derive(Clone, Default)]
pub(super) struct Meter(Arc<[AtomicU64; Counter::ALL.len()]>);

impl Meter {
    pub(super) fn read(&self, counter: Counter) -> u64 {
        match counter {
            Counter::CpuUs => {
                let cpu = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
                cpu.unwrap_or_default().as_micros() as u64
            }
            _ => self.0[counter as usize].load(Ordering::Relaxed),
        }
    }

    /// Counts all that is written to these sockets.
    pub(super) fn on_sockets(&self, wrap: WrapSocket) -> WrapSocket {
        let meter = self.clone();
        Arc::new(move |socket, dialled| Box::new(Metered { io: wrap(socket, dialled), meter: meter.clone() }))
    }

    /// Counts all datagrams on their way to this shaper.
    pub(super) fn on_datagrams(&self, shaper: Box<dyn Shaper>) -> Box<dyn Shaper> {
        Box::new(MeteredDatagrams { shaper, meter: self.clone() })
    }

    /// Counts a job of the verifier. A batch's proof is two signatures.
    pub(super) fn verified(&self, claims: &[Claim<Signature>]) {
        let votes = claims.iter().filter(|claim| claim.vote.is_some()).count();
        let proofs = claims.iter().filter(|claim| claim.seal.is_some()).count();
        self.add(Counter::SignaturesChecked, votes + 2 * proofs);
    }

    /// Counts a step of the trace, which the checker holds against HTTP and the wire.
    pub(super) fn traced(&self, event: &Event) {
        match event {
            Event::Accepted { .. } => self.add(Counter::Accepted, 1),
            Event::Forwarded { .. } => self.add(Counter::Forwards, 1),
            Event::Answered { .. } => self.add(Counter::Answers, 1),
            _ => {}
        }
    }

    fn add(&self, counter: Counter, more: usize) {
        self.0[counter as usize].fetch_add(more as u64, Ordering::Relaxed);
    }
}

/// The node's own figure.
pub(super) fn claimed(totals: &Totals, counter: Counter) -> u64 {
    match counter {
        Counter::BytesSent => totals.bytes_sent,
        Counter::FramesSent => totals.frames_sent,
        Counter::CpuUs => totals.cpu.as_micros() as u64,
        Counter::SignaturesChecked => totals.signatures_checked,
        Counter::Accepted => totals.accepted,
        Counter::Forwards => totals.forwards,
        Counter::Answers => totals.answers,
    }
}

struct MeteredDatagrams {
    shaper: Box<dyn Shaper>,
    meter: Meter,
}

impl Shaper for MeteredDatagrams {
    fn bound(&mut self, outlet: Outlet) {
        self.shaper.bound(outlet);
    }

    fn outgoing(&mut self, now: Duration, datagrams: &mut Batch<SocketAddr>) {
        for (_, bytes) in datagrams.iter() {
            self.meter.add(Counter::BytesSent, bytes.len());
            self.meter.add(Counter::FramesSent, bytes.len().div_ceil(Cost::FRAME_BYTES));
        }
        self.shaper.outgoing(now, datagrams);
    }

    fn incoming(&mut self, now: Duration, datagrams: &mut Batch<SocketAddr>) {
        self.shaper.incoming(now, datagrams);
    }

    fn next_due(&self) -> Option<Duration> {
        self.shaper.next_due()
    }
}

struct Metered {
    io: Box<dyn Io>,
    meter: Meter,
}

impl AsyncRead for Metered {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_read(cx, out)
    }
}

impl AsyncWrite for Metered {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let written = ready!(Pin::new(&mut self.io).poll_write(cx, bytes))?;
        self.meter.add(Counter::BytesSent, written);
        self.meter.add(Counter::FramesSent, written.div_ceil(Cost::FRAME_BYTES));
        Poll::Ready(Ok(written))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_shutdown(cx)
    }
}
