//! Work that is done one step at a time, with other things between.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use tokio::sync::{Mutex, Notify};
use tokio::task::coop::consume_budget;
use tokio::task::yield_now;

pub(crate) struct Steps<F> {
    work: Pin<Box<F>>,
    wakeup: Arc<Wakeup>,
}

impl<F: Future> Steps<F> {
    pub(crate) fn new(work: F) -> Self {
        Self { work: Box::pin(work), wakeup: Arc::default() }
    }

    pub(crate) fn take(&mut self) -> Poll<F::Output> {
        self.work.as_mut().poll(&mut Context::from_waker(&Waker::from(self.wakeup.clone())))
    }

    pub(crate) async fn can_go_on(&mut self) {
        self.wakeup.0.notified().await;
        // Work that wakes itself must not keep the thread.
        consume_budget().await;
    }
}

/// Tells work that can go on from a task that is merely polled again. Each step wakes the task, so it would never rest.
#[derive(Default)]
struct Wakeup(Notify);

impl Wake for Wakeup {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

/// Takes each step of `work` in its turn, after all else that is ready on the thread.
pub async fn step_by_step<F: Future>(line: &Mutex<()>, work: F) -> F::Output {
    let mut steps = Steps::new(work);
    loop {
        let turn = line.lock().await;
        yield_now().await;
        if let Poll::Ready(output) = steps.take() {
            return output;
        }
        drop(turn);
        steps.can_go_on().await;
    }
}
