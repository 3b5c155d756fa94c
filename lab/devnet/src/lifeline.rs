//! Ties every node's life to the launcher's, so that none is left behind however the launcher ends.
//!
//! The launcher holds a lock that the kernel frees when it ends, and each node exits on getting it. That
//! also covers a node that someone else restarted. A paused node cannot act, so on Linux the launcher's own
//! children ask the kernel to kill them as well.

use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;
use std::process::{Child, Command};
use std::sync::{LazyLock, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, bail};

/// Set for the launcher's own children.
const CHILD_MARK: &str = "SEALCAST_LAUNCHER_CHILD";

/// How long nodes of an earlier launcher may take to let go of the lock.
const HANDOVER: Duration = Duration::from_secs(1);

/// The launcher's end. Nodes exit when it is dropped.
pub(super) struct Lifeline {
    _lock: File,
}

impl Lifeline {
    pub(super) fn hold(path: &Path) -> anyhow::Result<Self> {
        let file = File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        let began = Instant::now();
        loop {
            match file.try_lock() {
                Ok(()) => return Ok(Self { _lock: file }),
                Err(TryLockError::Error(error)) => return Err(error.into()),
                Err(TryLockError::WouldBlock) if began.elapsed() > HANDOVER => {
                    bail!("another devnet holds {}; stop it, or give this one another --out", path.display())
                }
                Err(TryLockError::WouldBlock) => std::thread::sleep(HANDOVER / 50),
            }
        }
    }
}

/// Starts a child of the launcher.
///
/// The kernel kills it when the *thread* that started it ends, and an async runtime ends threads that it has no use
/// for. So all children are started by one thread, which lasts as long as the launcher.
pub(super) fn spawn(mut command: Command) -> io::Result<Child> {
    type Order = (Command, mpsc::Sender<io::Result<Child>>);
    static PARENT: LazyLock<mpsc::Sender<Order>> = LazyLock::new(|| {
        let (sender, orders) = mpsc::channel::<Order>();
        std::thread::spawn(move || {
            for (mut command, reply) in orders {
                let _ = reply.send(command.spawn());
            }
        });
        sender
    });
    command.env(CHILD_MARK, "1");
    let (reply, started) = mpsc::channel();
    PARENT.send((command, reply)).map_err(io::Error::other)?;
    started.recv().map_err(io::Error::other)?
}

/// The node's end: makes this process end with the launcher.
pub(super) fn follow(path: &Path) -> anyhow::Result<()> {
    if std::env::var_os(CHILD_MARK).is_some() {
        // In a session of its own it does not get the Ctrl-C that is meant for the launcher, and Linux shares
        // a busy machine out node by node rather than thread by thread.
        let _ = rustix::process::setsid();
        #[cfg(target_os = "linux")]
        rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    }
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    if file.try_lock_shared().is_ok() {
        bail!("the devnet that this node belongs to has ended; start a new one with `sealcast devnet`");
    }
    std::thread::Builder::new().name("lifeline".into()).spawn(move || {
        let _ = file.lock_shared();
        std::process::exit(0);
    })?;
    Ok(())
}

/// Keeps a second process from running as the same node, for as long as this one lives.
pub(super) fn claim(path: &Path) -> anyhow::Result<()> {
    std::mem::forget(Lifeline::hold(path).map_err(|_| anyhow::anyhow!("stop it first"))?);
    Ok(())
}
