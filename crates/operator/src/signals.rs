//! The signals of a node or a signer. A thread of their own hears them, so they work whatever else is stuck.

use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::Signal;
use tokio::signal::unix::{SignalKind, signal};

/// An orderly stop takes a few syncs. To end without it is as safe as a crash.
const STOP_PATIENCE: Duration = Duration::from_secs(10);

/// Resolves at SIGTERM or SIGINT. If the process has not ended soon after that, it is ended with code 1.
pub(crate) fn told_to_stop() -> Result<impl Future<Output = ()> + Send> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let stop_signal = {
        let _inside = runtime.enter();
        // It stays caught. A log that reaches `ulimit -f` then fails to write, as on a full disk.
        drop(signal(SignalKind::from_raw(Signal::XFSZ.as_raw())).context("cannot catch SIGXFSZ")?);
        node::process::stop_signal()?
    };
    let (tell, told) = tokio::sync::oneshot::channel::<()>();
    let listen = move || {
        runtime.block_on(stop_signal);
        drop(tell);
        std::thread::sleep(STOP_PATIENCE);
        tracing::error!("could not stop in order, as while keystores are opened or a disk hangs; ending now");
        crate::stderr::flush();
        std::process::exit(1);
    };
    std::thread::Builder::new().name("signals".into()).spawn(listen).context("cannot start a thread")?;
    Ok(async { drop(told.await) })
}
