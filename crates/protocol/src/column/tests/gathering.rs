use super::super::carrier::Carrier;
use super::super::cells::{CellClock, Cells};
use super::super::ledger::Ledger;
use super::super::peers::stamp;
use super::*;
use crate::Known;

/// Node 23, which has a vote whose home is its own row 3. That row's mergers are 3 and 13.
struct Source23 {
    scene: Scene,
    io: Io<Sum>,
    carrier: Carrier,
    ledger: Ledger,
}

impl Source23 {
    fn new(leaves_at: u64) -> Self {
        let (scene, mut io) = scene(23);
        io.peers.probed(NodeId(70), 0, at(0));
        io.peers.acked(NodeId(70), stamp(at(0)), at(40));
        let mut carrier = Carrier::default();
        carrier.carry(message(seats(52..53)), 3, at(leaves_at), true);
        Source23 { scene, io, carrier, ledger: Ledger::default() }
    }

    /// Who is sent the vote at this time. Those that `answer` acknowledge it.
    fn step(&mut self, millis: u64, answer: bool) -> Vec<u32> {
        self.io.now = at(millis);
        self.io.peers.advance(self.io.now);
        self.carrier.tend(&mut self.ledger, &self.scene, &mut self.io);
        let to: Vec<_> = sent(&mut self.io).into_iter().map(|(node, _)| node).collect();
        for node in to.iter().copied().map(NodeId).filter(|_| answer) {
            self.io.peers.acked(node, stamp(at(millis)), at(millis + 40));
            self.carrier.acknowledged(node, Seat(52));
        }
        to
    }
}

#[test]
fn an_original_that_is_acknowledged_and_shown_is_sent_once() {
    let mut source = Source23::new(500);
    assert_eq!((source.step(500, true), source.step(900, true)), (vec![3, 13], vec![]));
    source.carrier.shown(&seats(0..SEATS));
    assert_eq!(source.carrier.next_due(), None);
}

#[test]
fn silent_mergers_are_replaced_before_one_third_slot() {
    let mut source = Source23::new(500);
    source.step(500, false);
    assert!(source.step(620, true).contains(&4));
}

#[test]
fn an_original_that_no_sum_shows_goes_further_in_each_round() {
    let mut source = Source23::new(500);
    source.step(500, true);
    assert_eq!([1700, 1830, 2100].map(|millis| source.step(millis, true)), [[3, 13], [4, 14], [5, 15]]);
}

#[test]
fn a_late_vote_is_kept_from_peers_until_its_wave() {
    let mut source = Source23::new(3000);
    assert!(source.step(2000, true).is_empty() && source.carrier.held_back().len() == 1);
    assert!(source.step(3000, true) == [3, 13] && source.carrier.held_back().is_empty());
}

#[test]
fn a_cell_is_a_running_sum_and_leaves_only_if_it_has_grown() {
    let (mut io, mut ledger, mut cells) = (scene(3).1, Ledger::default(), Cells::new());
    let mut wave = |new: Range<u16>| {
        for vote in new.map(|seat| seats(seat..seat + 1)) {
            cells.add(3, &message(vote.clone()), &Known { point: Sum::of(&vote), seats: vote });
        }
        cells.send(|_| true, &[NodeId(4)], &mut ledger, &mut io);
        let seats_of =
            |(_, item)| if let Item::Votes(subject, ..) = item { Some(subject.seats) } else { None };
        sent(&mut io).into_iter().filter_map(seats_of).collect::<Vec<_>>()
    };
    assert_eq!([wave(48..50), wave(0..0), wave(50..51)], [vec![seats(48..50)], vec![], vec![seats(48..51)]]);
}

#[test]
fn cells_leave_early_only_if_most_have_voted_and_the_rest_are_quiet() {
    let (times, mut clock) = (scene(3).0.times, CellClock::default());
    (0..20).for_each(|nth| clock.arrived(at(100 + 10 * nth)));
    assert_eq!((clock.due(true, &times), clock.due(false, &times)), (at(350), times.third));
    clock.sent(times.third);
    assert_eq!(clock.due(true, &times), times.third + times.wave(times.third));
}
