//! Carries the [inquiry](crate::inquiry)'s questions and answers between the transport and the parts that make them.

use std::pin::Pin;
use std::sync::Arc;
use std::task::Context;
use std::time::Duration;

use futures::FutureExt;
use net::{Quota, Rate};
use protocol::{Peer, Time};
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::time::{Instant, Sleep, sleep_until};
use types::Spec;

use super::Driver;
use crate::history::room;
use crate::inquiry::{Answer, Asker, Question, Replies, Subject};
use crate::transport::Inquiry;

/// Bytes of answers to one peer. An honest one needs a few hundred in an epoch, or 3 for each of many scattered keys.
const ANSWERS: Rate = Rate { per_second: 64 << 10, burst: 256 << 10 };
/// What the smallest answer counts as.
const LEAST_ANSWER: usize = 1 << 10;
/// How this node names itself while it is off the roster. No guest has that number.
const OWN_GUEST: Peer = Peer::Guest(u32::MAX);

pub(super) struct Inquiries {
    asker: Asker,
    /// Emptied in each turn, which reads a bounded number of datagrams.
    questions: Vec<(Peer, Question)>,
    /// Of the peers that were answered lately.
    spent: FxHashMap<Peer, Quota>,
    began: Instant,
    alarm: Option<Pin<Box<Sleep>>>,
}

impl Inquiries {
    pub(super) fn new(spec: &Spec) -> Self {
        let (questions, spent, alarm) = Default::default();
        let asker = Asker::new(spec, room(spec.slots_per_epoch as usize));
        Self { asker, questions, spent, began: Instant::now(), alarm }
    }

    pub(super) fn slot_over(&mut self) {
        let now = self.began.elapsed();
        self.spent.retain(|_, quota| !quota.wait(ANSWERS, ANSWERS.burst, now).is_zero());
    }
}

impl Driver {
    pub(super) fn begin_inquiry(
        &mut self,
        now: Time,
        subject: Subject,
        client: oneshot::Sender<Arc<Replies>>,
    ) {
        let ended = self.handle.chain().spec().slot_start(subject.slot + 1);
        let times = (self.inquiries.began.elapsed(), now.since(Time(0)).saturating_sub(ended));
        let us = self.own_name();
        let guests = || {
            let peers = self.transport.peers().into_iter().map(|it| it.peer);
            peers.filter(|peer| peer.is_named_guest()).chain([us]).collect()
        };
        self.inquiries.asker.ask(times, subject, guests, client);
    }

    /// Takes what has come, and has the driver act if there is something to send.
    pub(super) fn gather_inquiries(&mut self, cx: &mut Context<'_>) {
        let Inquiries { asker, questions, began, alarm, .. } = &mut self.inquiries;
        while let Some((from, inquiry)) = self.transport.take_inquiry() {
            match inquiry {
                Inquiry::Question(bytes) => questions.extend(Question::decode(&bytes).map(|it| (from, it))),
                Inquiry::Answer(bytes) => {
                    Answer::decode(&bytes).into_iter().for_each(|it| asker.take(from, &it))
                }
            }
        }
        let now = began.elapsed();
        let due = asker.next_due(now);
        *alarm = due.map(|due| Box::pin(sleep_until(*began + due)));
        let has_rung = alarm.as_mut().is_some_and(|alarm| alarm.poll_unpin(cx).is_ready());
        if has_rung || due.is_some_and(|due| due <= now) || !questions.is_empty() {
            self.tick();
        }
    }

    /// The core must have been drained at `now`, so that all votes of the slots that have ended are noted.
    pub(super) fn send_inquiries(&mut self, now: Time) {
        let (us, steady) = (self.own_name(), self.inquiries.began.elapsed());
        for (to, question) in std::mem::take(&mut self.inquiries.questions) {
            let quota = self.inquiries.spent.get(&to).copied().unwrap_or_default();
            // Two builders have nothing to ask each other.
            let may_ask = matches!(to, Peer::Node(_)) || us != OWN_GUEST;
            if may_ask
                && quota.wait(ANSWERS, 0, steady).is_zero()
                && let Some(bytes) = self.answer(now, question).map(|answer| answer.encode())
            {
                let cost = bytes.len().max(LEAST_ANSWER) as u64;
                self.inquiries.spent.entry(to).or_default().charge(ANSWERS, cost, steady);
                self.transport.send_inquiry(to, Inquiry::Answer(bytes));
            }
        }
        while let Some((to, question)) = self.inquiries.asker.next_question(steady) {
            if to != us {
                self.transport.send_inquiry(to, Inquiry::Question(question.encode()));
            } else if let Some(answer) = self.answer(now, question) {
                self.inquiries.asker.take(us, &answer);
            }
        }
    }

    fn answer(&self, now: Time, question: Question) -> Option<Answer> {
        let times: (Duration, _) = (now.since(Time(0)), self.handle.0.started.elapsed());
        self.publisher.witness.answer(question, times, self.publisher.estranged.first())
    }

    fn own_name(&self) -> Peer {
        self.handle.node_id().map_or(OWN_GUEST, Peer::Node)
    }
}
