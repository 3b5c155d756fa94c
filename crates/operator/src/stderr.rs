//! Standard error, written by a thread of its own.
//!
//! Nobody else ever waits for it or hears of its errors. So a log that is full, closed or stalled costs only its lines,
//! and says how many once it works again.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use rustix::io::Errno;

/// Several thousand lines: hours of a healthy node's log. Beyond it, new lines are dropped.
const MAX_QUEUED_BYTES: usize = 1 << 20;
/// How long a process that is ending waits for its last lines.
const FLUSH_PATIENCE: Duration = Duration::from_secs(1);

static QUEUE: Mutex<Queue> = Mutex::new(Queue { lines: VecDeque::new(), bytes: 0, lost: 0 });
static CHANGED: Condvar = Condvar::new();

struct Queue {
    lines: VecDeque<Vec<u8>>,
    /// Of those, and of the one that is being written.
    bytes: usize,
    /// Since the last report.
    lost: u64,
}

/// Takes each write as whole lines, and never fails.
pub(crate) struct Stderr;

impl Write for Stderr {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = lock();
        if queue.bytes < MAX_QUEUED_BYTES {
            queue.bytes += line.len();
            queue.lines.push_back(line.to_vec());
            CHANGED.notify_all();
        } else {
            queue.lost += 1;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Starts the thread, and has panics reported through it too.
pub(crate) fn start() -> io::Result<()> {
    std::thread::Builder::new().name("log".into()).spawn(write_lines)?;
    std::panic::set_hook(Box::new(|panic| {
        let (thread, trace) = (std::thread::current(), std::backtrace::Backtrace::capture());
        print(&format!("thread '{}' {panic}", thread.name().unwrap_or("<unnamed>")));
        if trace.status() == std::backtrace::BacktraceStatus::Captured {
            print(&trace.to_string());
        }
        // A second panic would abort the process.
        flush();
    }));
    Ok(())
}

/// In place of `eprintln!`, which waits, and panics if it fails.
pub(crate) fn print(line: &str) {
    let _ = Stderr.write_all(format!("{line}\n").as_bytes());
}

/// Waits a short while for all that is queued to be written.
pub(crate) fn flush() {
    drop(CHANGED.wait_timeout_while(lock(), FLUSH_PATIENCE, |queue| queue.bytes > 0));
}

fn write_lines() {
    let mut is_cut_short = false;
    loop {
        let waited = CHANGED.wait_while(lock(), |queue| queue.lines.is_empty());
        let line = waited.unwrap_or_else(PoisonError::into_inner).lines.pop_front().unwrap_or_default();
        // The rest of a line that a full disk cut short must not spoil the next.
        is_cut_short = is_cut_short && write(b"\n") == 0;
        let written = if is_cut_short { 0 } else { write(&line) };
        is_cut_short |= 0 < written && written < line.len();

        let mut queue = lock();
        queue.lost += u64::from(written < line.len());
        let has_recovered = written == line.len() && queue.lines.is_empty();
        let lost = if has_recovered { std::mem::take(&mut queue.lost) } else { 0 };
        drop(queue);
        if lost > 0 {
            tracing::warn!(lines = lost, "log lines were lost; check the log's disk, or whatever reads it");
        }
        lock().bytes -= line.len();
        CHANGED.notify_all();
    }
}

/// How much was written. This takes no lock, which a thread that stalls would keep.
fn write(bytes: &[u8]) -> usize {
    let mut written = 0;
    while written < bytes.len() {
        match rustix::io::write(io::stderr(), &bytes[written..]) {
            Err(Errno::INTR) => {}
            // Another process that shares it has made it non-blocking.
            Err(Errno::AGAIN) => std::thread::sleep(Duration::from_millis(10)),
            Ok(0) | Err(_) => break,
            Ok(count) => written += count,
        }
    }
    written
}

fn lock() -> MutexGuard<'static, Queue> {
    QUEUE.lock().unwrap_or_else(PoisonError::into_inner)
}
