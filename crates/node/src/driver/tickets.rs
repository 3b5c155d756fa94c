//! Gathers the verdicts on one request's messages, and answers when all are in.

use std::collections::BTreeMap;

use protocol::{Ticket, Verdict};
use tokio::sync::oneshot;

struct Open {
    verdicts: Vec<Option<Verdict>>,
    missing: usize,
    reply: oneshot::Sender<Vec<Verdict>>,
}

/// Bounded by the core's own queues, since it answers at once what it does not queue.
#[derive(Default)]
pub(super) struct Tickets {
    next: Ticket,
    /// By first ticket.
    open: BTreeMap<Ticket, Open>,
}

impl Tickets {
    /// Takes `count` consecutive tickets, and returns the first.
    pub(super) fn take(&mut self, count: usize, reply: oneshot::Sender<Vec<Verdict>>) -> Ticket {
        let first = self.next;
        self.next += count as Ticket;
        if count == 0 {
            let _ = reply.send(Vec::new());
        } else {
            self.open.insert(first, Open { verdicts: vec![None; count], missing: count, reply });
        }
        first
    }

    pub(super) fn settle(&mut self, ticket: Ticket, verdict: Verdict) {
        let Some((&first, open)) = self.open.range_mut(..=ticket).next_back() else { return };
        let Some(place @ None) = open.verdicts.get_mut((ticket - first) as usize) else { return };
        *place = Some(verdict);
        open.missing -= 1;
        if open.missing == 0
            && let Some(open) = self.open.remove(&first)
        {
            let _ = open.reply.send(open.verdicts.into_iter().flatten().collect());
        }
    }
}

#[cfg(test)]
mod tests {
    use protocol::Refusal;

    use super::*;

    #[test]
    fn verdicts_come_back_in_the_order_of_their_messages() {
        let (mut tickets, (reply, mut answer)) = (Tickets::default(), oneshot::channel());
        tickets.take(1, oneshot::channel().0);
        let first = tickets.take(2, reply);
        tickets.settle(first + 1, Verdict::Refused(Refusal::SlotOver));
        assert!(answer.try_recv().is_err());
        tickets.settle(first, Verdict::Counted);
        assert_eq!(answer.try_recv().unwrap(), [Verdict::Counted, Verdict::Refused(Refusal::SlotOver)]);
    }
}
