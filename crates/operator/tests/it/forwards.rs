//! What a node has forwarded in a slot outlives its process.

use std::sync::mpsc::{self, Sender};

use bls::Signature;
use node::{Core, Hooks};
use protocol::{Aggregate, Claim, CommitteeIndex, Forward, Input, Output, Strategy, Time};
use rustix::process::Signal;
use types::{Seat, Seats, Slot};

use crate::answers::{in_a_long_slot, vote, with_hooks};
use crate::support::wait_for;

/// A core, and where to tell the forwards that it inherits.
struct Heir(Core, Sender<Vec<Forward>>);

impl Strategy<Signature> for Heir {
    fn handle(&mut self, now: Time, input: Input<Signature>) {
        if let Input::Forwarded(_, forwards) = &input {
            let _ = self.1.send(forwards.clone());
        }
        self.0.handle(now, input);
    }

    fn next_check(&mut self, now: Time) -> Option<Vec<Claim<Signature>>> {
        self.0.next_check(now)
    }

    fn poll(&mut self, now: Time) -> Option<Output<Signature>> {
        self.0.poll(now)
    }

    fn next_wakeup(&self) -> Option<Time> {
        self.0.next_wakeup()
    }

    fn best(&self, slot: Slot, committee: CommitteeIndex) -> Vec<Aggregate<Signature>> {
        self.0.best(slot, committee)
    }

    fn is_ready(&self) -> bool {
        self.0.is_ready()
    }
}

#[test]
fn a_node_that_was_killed_tells_its_next_core_what_it_had_forwarded_in_the_slot() {
    let mut net = in_a_long_slot(2);
    (0..2).for_each(|node| net.start(node));
    vote(&net, 0, 3);
    wait_for("a forward", || net.metric(0, "sealcast_forwards_total").filter(|count| *count > 0.0));
    // Its 200 follows a later write.
    vote(&net, 0, 4);
    net.stop(0, Signal::KILL);
    let (tell, told) = mpsc::channel();
    let wrap = move |core, _: &_| Box::new(Heir(core, tell.clone())) as Core;
    let hooks = Hooks { wrap_strategy: Some(Box::new(wrap)), ..Hooks::default() };
    let forwards = with_hooks(&net.configs[0], hooks, || wait_for("its note", || told.try_recv().ok()));
    assert_eq!((forwards[0].committee, &forwards[0].seats), (0, &Seats::one(Seat(3))));
}
