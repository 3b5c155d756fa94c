//! Checks callers' credentials off the network thread, a few at a time, and gives the socket the node's own.

use std::task::{Context, Poll};

use futures::FutureExt;
use net::{Application, Batch, Origin, Refusal, Socket};
use prometheus_client::metrics::counter::Counter;
use tokio::task::{JoinHandle, spawn_blocking};
use types::{NodeId, Slot};

use crate::Handle;
use crate::members::ValidatorSet;

/// The first of them waits for the last.
const AT_ONCE: usize = 8;

pub(super) struct Credentials {
    node: Handle,
    /// Of the last slot that was prepared.
    validators: Option<ValidatorSet>,
    checking: Option<(Vec<Application>, JoinHandle<Vec<Verdict>>)>,
    checked: Counter,
}

type Verdict = Result<(), Refusal>;

impl Credentials {
    pub(super) fn new(node: Handle) -> Self {
        let checked = node.metrics().add("checked_credentials", "Callers' credentials that were checked");
        Self { node, validators: None, checking: None, checked }
    }

    pub(super) fn slot_prepared(&mut self, slot: Slot, socket: &mut Socket) {
        let Some(next) = ValidatorSet::of(&self.node, self.node.chain().spec().epoch_of(slot)) else {
            return;
        };
        let running = self.validators.replace(next);
        let both = || running.iter().chain(&self.validators);
        socket.retain_members(|validator| both().any(|it| it.is_active(validator)));
    }

    pub(super) fn refused(&self, by: NodeId, why: Refusal) {
        self.node.0.admission.refused(by, why);
    }

    /// Appends what new members had sent, and sees to it that the task is woken when a check ends.
    pub(super) fn poll(&mut self, socket: &mut Socket, payloads: &mut Batch<Origin>, cx: &mut Context<'_>) {
        socket.set_credential(self.node.0.admission.credential(self.node.clock().unix_time()));
        loop {
            if self.checking.is_none() {
                self.checking = self.begin_check(socket);
            }
            let Some((applications, check)) = &mut self.checking else { return };
            let Poll::Ready(verdicts) = check.poll_unpin(cx) else { return };
            let verdicts = verdicts.unwrap_or_else(|_| vec![Err(Refusal::Busy); AT_ONCE]);
            for (application, verdict) in applications.iter().zip(verdicts) {
                socket.judge(*application, verdict, payloads);
            }
            self.checked.inc_by(applications.len() as u64);
            self.checking = None;
            // Welcomes are queued, and timers have changed.
            cx.waker().wake_by_ref();
        }
    }

    fn begin_check(&self, socket: &mut Socket) -> Option<(Vec<Application>, JoinHandle<Vec<Verdict>>)> {
        let validators = self.validators.as_ref()?;
        let applications = Vec::from_iter(std::iter::from_fn(|| socket.next_application()).take(AT_ONCE));
        if applications.is_empty() {
            return None;
        }
        let (validators, chain, all) = (validators.clone(), self.node.chain().clone(), applications.clone());
        let check =
            move |it: Application| validators.check(chain.spec(), &it.identity.0.into(), &it.credential);
        Some((applications, spawn_blocking(move || all.into_iter().map(check).collect())))
    }
}
