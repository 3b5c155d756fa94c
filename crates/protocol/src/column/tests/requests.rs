use super::*;
use crate::column::fetcher::Ask;
use crate::column::policy::{NEVER, WANTS_PER_DUTY, WITNESSES};

/// Node 9, which is no witness for row 0.
struct Merger {
    scene: Scene,
    io: Io<Sum>,
    duty: Lone,
}

impl Merger {
    fn new() -> Self {
        let (scene, mut io) = scene(9);
        io.now = at(1500);
        Merger { scene, io, duty: Lone::new(true) }
    }

    fn asked(&mut self) -> Vec<(u32, Seats)> {
        asked(&mut self.duty, &self.scene, &mut self.io)
            .into_iter()
            .map(|(to, want)| (to, want.wanted))
            .collect()
    }

    fn follow_claims(&mut self, now: Time, seen: Range<u16>) -> Vec<(u32, Seats)> {
        self.io.now = now;
        self.duty.tally.pool = pool_of(Some(seen).filter(|it| !it.is_empty()));
        self.asked()
    }

    /// Who is asked for the pieces of these seats, which answers are stuck on.
    fn cut(&mut self, now: Time, stuck: Range<u16>) -> Vec<u32> {
        let stuck = seats(stuck);
        self.io.now = now;
        self.duty.lacking.cuts.ask_gatherers(
            0,
            &stuck,
            &stuck,
            &mut self.duty.lacking.requests,
            &self.scene,
            &self.io,
        );
        let mut asked: Vec<_> = self.asked().into_iter().map(|(to, _)| to).collect();
        asked.sort_unstable();
        asked.dedup();
        asked
    }
}

#[test]
fn a_claim_is_asked_for_when_due_and_once_more_as_far_as_it_is_still_unseen() {
    let mut merger = Merger::new();
    merger.duty.lacking.requests.plan(Ask::Shown, peer(4), &seats(0..9), at(1600));
    assert_eq!(merger.follow_claims(at(1599), 0..0), []);
    assert_eq!(merger.follow_claims(at(1600), 0..3), [(4, seats(3..9))]);
    assert_eq!(merger.follow_claims(merger.duty.lacking.requests.next_due(), 0..5), [(4, seats(5..9))]);
    assert_eq!(merger.duty.lacking.requests.next_due(), NEVER);
}

#[test]
fn a_claim_whose_votes_have_come_meanwhile_costs_nothing() {
    let mut merger = Merger::new();
    merger.duty.lacking.requests.plan(Ask::Shown, peer(4), &seats(0..9), at(1600));
    assert_eq!(
        (merger.follow_claims(at(1600), 0..16), merger.duty.lacking.requests.next_due()),
        (vec![], NEVER)
    );
}

#[test]
fn a_small_cut_is_asked_of_the_mergers_then_of_the_witnesses_and_source_and_then_given_up() {
    let mut merger = Merger::new();
    let mut witnesses: Vec<_> = merger.scene.place.gatherers(0, 0).take(WITNESSES).map(|it| it.0).collect();
    witnesses.sort_unstable();
    assert_eq!(Merger::new().cut(at(1500), 0..16), witnesses, "a large one goes to them at once");
    assert_eq!(merger.cut(at(1500), 4..5), [0, 10]);
    assert!(merger.cut(at(1501), 4..5).is_empty() && merger.duty.lacking.cuts.overdue().is_empty());
    // Node 20 runs the validator in seat 4.
    assert_eq!(merger.cut(merger.duty.lacking.cuts.next_due(), 4..5), [&witnesses[..], &[20]].concat());
    assert_eq!(
        (merger.duty.lacking.cuts.overdue(), merger.duty.lacking.cuts.next_due()),
        (&seats(4..5), NEVER)
    );
    assert!(merger.cut(at(2500), 4..5).is_empty());
}

#[test]
fn a_silent_witness_is_replaced_by_the_next() {
    let mut merger = Merger::new();
    silence([0], &mut merger.io);
    let asked = merger.cut(at(1700), 0..16);
    assert!(asked.len() == WITNESSES && !asked.contains(&0));
}

#[test]
fn only_what_was_asked_of_a_peer_is_an_answer_from_it() {
    let mut merger = Merger::new();
    merger.cut(at(1500), 4..5);
    assert!(merger.duty.lacking.cuts.seeks(&seats(0..8)) && !merger.duty.lacking.cuts.seeks(&seats(8..16)));
    let covers = |(node, run)| merger.duty.lacking.requests.take_answer(peer(node), &seats(run));
    assert_eq!([(0, 0..8), (0, 8..16), (50, 0..8)].map(covers), [true, false, false]);
}

#[test]
fn no_peer_is_asked_more_often_than_it_would_answer() {
    let mut merger = Merger::new();
    let ask = |seat| {
        merger.duty.lacking.requests.plan(Ask::Cut, peer(4), &seats(seat..seat + 1), at(0));
        merger.asked().len()
    };
    assert_eq!((0..SEATS).map(ask).sum::<usize>(), WANTS_PER_DUTY);
}

#[test]
fn a_request_for_one_seat_lets_in_only_a_few_answers() {
    let mut merger = Merger::new();
    merger.cut(at(1500), 4..5);
    assert_eq!(
        (0..100).filter(|_| merger.duty.lacking.requests.take_answer(peer(0), &seats(0..8))).count(),
        9
    );
}
