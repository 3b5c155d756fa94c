use super::*;
use crate::column::egress::Forwards;
use crate::column::merger::{Cells, Wave};
use crate::column::policy::MERGES_PER_DUTY;

/// Node 3, which gathers the seats from 48 to 63.
struct Merger {
    scene: Scene,
    io: Io<Sum>,
    pool: Pool<Sum>,
    cells: Cells,
    forwards: Forwards,
    held_back: Seats,
    owed: Seats,
    has_taken_over: bool,
}

impl Merger {
    fn new() -> Self {
        let ((scene, io), (cells, forwards, held_back)) = (scene(3), Default::default());
        Merger {
            scene,
            io,
            pool: Pool::new(),
            cells,
            forwards,
            held_back,
            owed: seats(0..SEATS),
            has_taken_over: false,
        }
    }

    /// Counts these singles, and sends a wave to one other merger.
    fn wave(&mut self, new: Range<u16>) -> &mut Io<Sum> {
        for seat in new {
            self.cells.gather(&message(seats(seat..seat + 1)), count(&mut self.pool, seat..seat + 1));
        }
        let (pool, held_back) = (&self.pool, &self.held_back);
        let wave = Wave {
            stragglers: &Seats::new(),
            committee: 0,
            pool,
            held_back,
            to: &[NodeId(4)],
            owed: &self.owed,
            is_for_twin: false,
            may_push_merges: !self.has_taken_over,
        };
        self.cells.send(&wave, &mut self.forwards, &self.scene, &mut self.io);
        &mut self.io
    }
}

#[test]
fn a_cell_is_a_running_sum_and_leaves_only_if_it_has_grown() {
    let mut merger = Merger::new();
    let waves = [48..50, 0..0, 50..51].map(|new| sent_votes(merger.wave(new)));
    assert_eq!(waves, [vec![seats(48..50)], vec![], vec![seats(48..51)]]);
}

#[test]
fn a_cell_leaves_out_our_own_vote_that_waits_for_a_later_wave() {
    let mut merger = Merger::new();
    merger.held_back = count(&mut merger.pool, 60..61);
    assert_eq!(sent_votes(merger.wave(48..50)), [seats(48..50)]);
}

#[test]
fn another_rows_votes_wait_for_one_third_slot_and_are_never_summed() {
    let mut merger = Merger::new();
    assert_eq!(sent_votes(merger.wave(46..50)), [seats(48..50)]);
    merger.io.now = merger.scene.times.third;
    assert_eq!(sent_votes(merger.wave(0..0)), [seats(46..47), seats(47..48)]);
}

#[test]
fn past_its_quota_of_merges_a_merger_offers_what_it_gathers() {
    let mut merger = Merger::new();
    for _ in 0..MERGES_PER_DUTY {
        // A subtree is too small to use up the quota, so the same cell is made again and again.
        merger.pool = Pool::new();
        assert_eq!(sent_votes(merger.wave(48..50)), [seats(48..50)]);
    }
    assert!(matches!(&sent(merger.wave(50..51))[..], [(4, Item::Offer(it))] if it.seats == seats(50..51)));
}

#[test]
fn a_thin_cell_is_its_rows_last_word_only_if_the_twin_has_as_many() {
    let mut cells = Cells::default();
    let mut is_last = |row, from, run| cells.is_last_word(row, peer(from), &message(seats(run)), 16.0);
    assert!(is_last(0, 0, 0..16));
    assert!(!is_last(1, 1, 16..19) && !is_last(1, 1, 16..19));
    assert!(!is_last(1, 11, 16..18) && is_last(1, 11, 16..19));
}

#[test]
fn late_votes_have_a_cell_of_their_own() {
    let mut merger = Merger::new();
    merger.owed = seats(48..50);
    assert_eq!(sent_votes(merger.wave(48..53)), [seats(48..50), seats(50..53)]);
}

#[test]
fn a_contested_original_goes_as_a_piece_unless_a_cell_has_held_it() {
    let mut merger = Merger::new();
    merger.cells.contest(&seats(50..51));
    assert_eq!(sent_votes(merger.wave(48..51)), [seats(48..50), seats(50..51)]);
    merger.cells.contest(&seats(48..49));
    assert_eq!(sent_votes(merger.wave(51..52)), [seats(48..50).union(&seats(51..52))]);
}

#[test]
fn the_cells_of_a_column_that_has_taken_over_are_answers_and_use_no_quota_of_pushes() {
    let mut merger = Merger { has_taken_over: true, ..Merger::new() };
    merger.io.now = at(2200);
    for pair in (64..SEATS).step_by(2).map(|seat| seat..seat + 2) {
        merger.cells.gather(&message(seats(pair.clone())), count(&mut merger.pool, pair));
    }
    merger.wave(48..50);
    assert!(merger.cells.take_for_askers().len() > MERGES_PER_DUTY);
}
