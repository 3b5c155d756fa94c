//! Tasks that nobody waits for. If one panics the node ends, so that it never runs on without a part and says it is well.
//!
//! A task that serves one request is not among them: its caller gets an error, and no stranger should be able to end a node.

use std::panic::AssertUnwindSafe;

use futures::FutureExt;
use tokio::sync::watch;

/// Holds the name of the first that has panicked.
#[derive(Default)]
pub(crate) struct Tasks(watch::Sender<Option<&'static str>>);

impl Tasks {
    /// The same work, but its panic resolves [`Tasks::crashed`].
    pub(crate) fn watched<F: Future>(
        &self,
        name: &'static str,
        work: F,
    ) -> impl Future<Output = ()> + use<F> {
        let crashed = self.0.clone();
        async move {
            if AssertUnwindSafe(work).catch_unwind().await.is_err() {
                crashed.send_modify(|first| _ = first.get_or_insert(name));
            }
        }
    }

    /// The name of the first task to panic.
    pub(crate) async fn crashed(&self) -> &'static str {
        let mut crashed = self.0.subscribe();
        crashed.wait_for(Option::is_some).await.ok().and_then(|name| *name).unwrap_or_default()
    }
}
