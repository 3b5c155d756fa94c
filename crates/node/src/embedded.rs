//! A node inside another program. `docs/guides/embedding.md` is its manual.

use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

use anyhow::Context;
use chain::Feed;
use futures::FutureExt;
use tokio::sync::oneshot;

use crate::run::run_with_feed;
use crate::{Config, Failure, Handle, Hooks};

/// A node on threads of its own, told of the chain by a [`Feed`] of yours. Dropping it stops it.
///
/// It needs no async runtime, and can be started inside one. It leaves the process's signals, limits, allocator and
/// logging alone, and logs through `tracing`.
pub struct Node {
    handle: Handle,
    /// Dropped to stop the node.
    running: Option<oneshot::Sender<()>>,
    thread: Option<JoinHandle<Result<(), Failure>>>,
}

impl Node {
    /// Returns once the keys are open and the ports taken. The network file must say `feed = "external"`.
    pub fn start(config: Config, feed: Arc<dyn Feed>) -> Result<Self, Failure> {
        let ((running, stopped), (started, handle)) = (oneshot::channel(), mpsc::channel());
        let hooks = Hooks {
            started: Some(Box::new(move |handle| drop(started.send(handle)))),
            shutdown: Some(stopped.map(drop).boxed()),
            ..Hooks::default()
        };
        let thread =
            thread::Builder::new().name("node".into()).spawn(move || run_with_feed(&config, hooks, feed));
        let thread = thread.context("cannot start a thread")?;
        match handle.recv() {
            Ok(handle) => Ok(Node { handle, running: Some(running), thread: Some(thread) }),
            Err(_) => Err(outcome(thread).err().unwrap_or(Failure::Crashed("main"))),
        }
    }

    /// How to read its aggregates, and to tell it that the feed has changed.
    pub fn handle(&self) -> &Handle {
        &self.handle
    }

    /// Whether it has ended by itself, which only a bug makes it do. [`Node::stop`] then says where.
    pub fn has_crashed(&self) -> bool {
        self.thread.as_ref().is_none_or(JoinHandle::is_finished)
    }

    /// Waits until it signs no more, and has given up its ports and its data folder.
    pub fn stop(mut self) -> Result<(), Failure> {
        self.end()
    }

    fn end(&mut self) -> Result<(), Failure> {
        self.running = None;
        self.thread.take().map_or(Ok(()), outcome)
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        let _ = self.end();
    }
}

fn outcome(thread: JoinHandle<Result<(), Failure>>) -> Result<(), Failure> {
    thread.join().unwrap_or(Err(Failure::Crashed("main")))
}
