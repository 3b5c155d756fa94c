//! Two ways in for a merge that no attacker in a run can try.

use protocol::column::MERGES_PER_DUTY;

use super::*;

impl Bench {
    fn merge(&self, seats: Seats, delivery: Delivery) -> Item {
        let value = &self.table().values[0];
        let signature = self.sign(&seats, Signable::Vote(value));
        Item::Votes(Subject { committee: 0, value: value.name(), seats }, signature, Form::Merge, delivery)
    }

    /// What it has counted once it has had time for its checks.
    fn counted(&mut self) -> Seats {
        (0..2).for_each(|_| self.hear(self.peer(0, 2), Vec::new()));
        self.core.best(Slot(0), 0).pop().map(|best| best.seats).unwrap_or_default()
    }
}

#[test]
fn a_stranger_that_is_asked_to_split_its_batch_cannot_answer_with_a_merge() {
    for is_on_roster in [true, false] {
        let mut merger = Bench::new(0, 0);
        let sender = if is_on_roster { merger.peer(0, 3) } else { Peer::Guest(Peer::NAMED_GUESTS) };
        merger.give(Input::LinkUp(sender));
        merger.hear(merger.peer(0, 2), vec![merger.batch(Seat(0)..Seat(5))]);
        merger.hear(sender, vec![merger.batch(Seat(3)..Seat(8))]);
        assert_eq!(merger.counted().len(), 5);
        assert!(merger.asked.contains(&sender), "it must be asked for this to mean anything");
        merger.hear(sender, vec![merger.merge(Seats::from(Seat(5)..Seat(12)), Delivery::Answer)]);
        assert_eq!(merger.counted().len(), if is_on_roster { 12 } else { 5 });
    }
}

#[test]
fn a_link_that_comes_up_again_renews_no_quota_of_merges() {
    let mut merger = Bench::new(0, 0);
    let twin = merger.peer(0, 1);
    for seats in [Seat(0)..Seat(40), Seat(40)..Seat(80)] {
        let merges = Seat::range(seats).map(|seat| merger.merge(Seats::one(seat), Delivery::Wave));
        merger.hear(twin, merges.collect());
        merger.give(Input::LinkDown(twin));
        merger.give(Input::LinkUp(twin));
    }
    assert_eq!(merger.counted().len(), MERGES_PER_DUTY);
}
