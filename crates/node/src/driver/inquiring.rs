//! Carries the [inquiry](crate::inquiry)'s questions and answers between the transport and the parts that make them.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::FutureExt;
use net::{Quota, Rate};
use protocol::{Peer, Time};
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::time::{Instant, Sleep, sleep_until};

use super::publisher::Publisher;
use crate::history::room;
use crate::inquiry::{Answer, Asker, Question, Replies, Subject};
use crate::{Handle, Inquiry, Transport};

/// Bytes of answers to one peer. An honest one needs a few hundred in an epoch, or 3 for each of many scattered keys.
const ANSWERS: Rate = Rate { per_second: 64 << 10, burst: 256 << 10 };
/// What the smallest answer counts as.
const LEAST_ANSWER: usize = 1 << 10;
/// How this node names itself while it is off the roster. No guest has that number.
const OWN_GUEST: Peer = Peer::Guest(u32::MAX);

pub(super) struct Inquiries {
    handle: Handle,
    asker: Asker,
    /// Emptied in each turn, which reads a bounded number of datagrams.
    questions: Vec<(Peer, Question)>,
    /// Of the peers that were answered lately.
    spent: FxHashMap<Peer, Quota>,
    began: Instant,
    alarm: Option<Pin<Box<Sleep>>>,
}

impl Inquiries {
    pub(super) fn new(handle: Handle) -> Self {
        let (spec, (questions, spent, alarm)) = (handle.chain().spec(), Default::default());
        let asker = Asker::new(spec, room(spec.slots_per_epoch as usize));
        Self { handle, asker, questions, spent, began: Instant::now(), alarm }
    }

    pub(super) fn begin(
        &mut self,
        subject: Subject,
        client: oneshot::Sender<Arc<Replies>>,
        transport: &dyn Transport,
    ) {
        let ended = self.handle.chain().spec().slot_start(subject.slot + 1);
        let (age, us) = (self.handle.clock().unix_time().saturating_sub(ended), self.own_name());
        let guests = || {
            let peers = transport.peers().into_iter().map(|it| it.peer);
            peers.filter(|peer| peer.is_named_guest()).chain([us]).collect()
        };
        self.asker.ask((self.began.elapsed(), age), subject, guests, client);
    }

    /// Takes what has come. Ready if there is something to [`send`](Self::send).
    pub(super) fn poll(&mut self, transport: &mut dyn Transport, cx: &mut Context<'_>) -> Poll<()> {
        while let Some((from, inquiry)) = transport.take_inquiry() {
            match inquiry {
                Inquiry::Question(bytes) => {
                    self.questions.extend(Question::decode(&bytes).map(|it| (from, it)))
                }
                Inquiry::Answer(bytes) => {
                    Answer::decode(&bytes).into_iter().for_each(|it| self.asker.take(from, &it))
                }
            }
        }
        let now = self.began.elapsed();
        let due = self.asker.next_due(now);
        if due.is_some_and(|due| due <= now) || !self.questions.is_empty() {
            return Poll::Ready(());
        }
        self.alarm = due.map(|due| Box::pin(sleep_until(self.began + due)));
        self.alarm.as_mut().map_or(Poll::Pending, |alarm| alarm.poll_unpin(cx))
    }

    /// The core must have been drained at `now`, so that the witness has all votes of the slots that have ended.
    pub(super) fn send(&mut self, now: Time, publisher: &Publisher, transport: &mut dyn Transport) {
        let (us, steady) = (self.own_name(), self.began.elapsed());
        let times = (now.since(Time(0)), self.handle.0.started.elapsed());
        let answer = |question| publisher.witness.answer(question, times, publisher.estranged.first());
        // Two builders have nothing to ask each other.
        for (to, question) in
            self.questions.drain(..).filter(|it| matches!(it.0, Peer::Node(_)) || us != OWN_GUEST)
        {
            let quota = self.spent.entry(to).or_default();
            if quota.wait(ANSWERS, 0, steady).is_zero()
                && let Some(bytes) = answer(question).map(|answer| answer.encode())
            {
                quota.charge(ANSWERS, bytes.len().max(LEAST_ANSWER) as u64, steady);
                transport.send_inquiry(to, Inquiry::Answer(bytes));
            }
        }
        while let Some((to, question)) = self.asker.next_question(steady) {
            if to != us {
                transport.send_inquiry(to, Inquiry::Question(question.encode()));
            } else if let Some(answer) = answer(question) {
                self.asker.take(us, &answer);
            }
        }
    }

    /// Forgets the quotas that are full again.
    pub(super) fn slot_over(&mut self) {
        let now = self.began.elapsed();
        self.spent.retain(|_, quota| !quota.wait(ANSWERS, ANSWERS.burst - 1, now).is_zero());
    }

    fn own_name(&self) -> Peer {
        self.handle.node_id().map_or(OWN_GUEST, Peer::Node)
    }
}
