use super::*;
use crate::Refusal;
use crate::column::policy::WANTS_PER_DUTY;
use crate::column::server::{Server, Stock};

/// Node 3 after one-third slot. Node 13 is its twin, 4 is in its column, and 23 follows it.
struct Merger {
    scene: Scene,
    io: Io<Sum>,
    pool: Pool<Sum>,
    server: Server,
    has_totals: bool,
    owed: Seats,
}

impl Merger {
    fn holding(sums: impl IntoIterator<Item = Range<u16>>) -> Self {
        let (scene, mut io) = scene(3);
        io.now = at(1500);
        Merger {
            scene,
            io,
            pool: pool_of(sums),
            server: Server::default(),
            has_totals: true,
            owed: seats(0..SEATS),
        }
    }

    fn take(&mut self, from: Peer, want: Want) -> Result<(), Refusal> {
        self.server.take(from, want, &self.scene, self.io.now)
    }

    fn serve(&mut self) -> Vec<Seats> {
        let (pool, held_back, owed) = (&self.pool, &Seats::new(), &self.owed);
        let stock = |_| Stock {
            pool,
            held_back,
            owed,
            were_any_late: false,
            serves: true,
            has_no_sums: false,
            is_bridged: false,
            is_awaited: false,
        };
        self.server.serve(self.has_totals, false, stock, &self.scene, &mut self.io);
        sent_votes(&mut self.io)
    }

    fn ask(&mut self, from: Peer, want: Want) -> Vec<Seats> {
        self.take(from, want).unwrap();
        self.serve()
    }

    fn wave(&mut self) -> Vec<Seats> {
        self.server.wave(true, self.io.now);
        self.serve()
    }

    fn retry(&mut self) -> Vec<Seats> {
        self.server.wake(0, self.pool.next_serial());
        self.server.unstick(self.io.now);
        self.serve()
    }
}

fn pieces(run: Range<u16>) -> Want {
    Want { wanted: seats(run), ..want(WantKind::Only, Seats::new()) }
}

#[test]
fn a_follower_is_answered_in_waves_and_never_twice_with_the_same() {
    let mut merger = Merger { has_totals: false, ..Merger::holding([0..20, 20..50]) };
    assert_eq!(merger.ask(peer(23), want(WantKind::Follow, Seats::new())), []);
    merger.has_totals = true;
    assert_eq!(merger.wave(), [seats(0..50)]);
    count(&mut merger.pool, 50..90);
    assert_eq!([merger.serve(), merger.wave(), merger.wave()], [vec![], vec![seats(50..90)], vec![]]);
}

#[test]
fn once_repair_has_begun_each_sum_for_a_follower_contains_those_before() {
    let mut merger = Merger::holding([0..10, 10..20]);
    merger.io.now = merger.scene.times.first_round;
    assert_eq!(merger.ask(peer(23), want(WantKind::Follow, seats(0..10))), [seats(10..20)]);
    count(&mut merger.pool, 20..50);
    assert_eq!([merger.wave(), merger.wave()], [vec![seats(10..50)], vec![]]);
}

#[test]
fn any_other_request_is_answered_once_and_again_only_if_it_is_made_again() {
    let (mut merger, rest) = (Merger::holding([0..20, 20..50]), want(WantKind::Rest, Seats::new()));
    assert_eq!([(); 2].map(|()| merger.ask(peer(23), rest.clone())), [[seats(0..50)], [seats(0..50)]]);
    count(&mut merger.pool, 50..90);
    assert_eq!(merger.wave(), []);
}

#[test]
fn another_merger_gets_the_pieces_themselves() {
    let answer = Merger::holding([0..20, 20..50]).ask(peer(4), want(WantKind::Rest, Seats::new()));
    assert_eq!(answer, [seats(0..20), seats(20..50)]);
}

#[test]
fn an_answer_that_is_stuck_is_finished_once_the_piece_is_cut() {
    let mut merger = Merger::holding([0..16, 16..32]);
    assert_eq!(
        merger.ask(peer(23), want(WantKind::Rest, seats(0..4).union(&seats(99..120)))),
        [seats(16..32)]
    );
    assert_eq!(merger.server.needs(0).stuck, seats(4..16));
    cut(&mut merger.pool, 0..4);
    assert_eq!((merger.retry(), merger.server.needs(0).stuck), (vec![seats(4..16)], Seats::new()));
}

#[test]
fn a_stranger_makes_us_need_no_cut() {
    let (mut merger, stranger) = (Merger::holding([0..16, 16..32]), Peer::Guest(Peer::NAMED_GUESTS));
    merger.io.now = merger.scene.times.owed_until;
    merger.ask(stranger, want(WantKind::Rest, seats(0..4).union(&seats(99..100))));
    merger.ask(stranger, pieces(0..4));
    let needs = merger.server.needs(0);
    assert!(needs.stuck.is_empty() && needs.pieces.is_empty());
}

#[test]
fn a_request_for_pieces_is_answered_now_and_as_more_come() {
    let mut merger = Merger::holding([0..16, 48..50]);
    assert_eq!(merger.ask(peer(4), pieces(48..64)), [seats(48..50)]);
    [16..32, 50..52].into_iter().for_each(|run| drop(count(&mut merger.pool, run)));
    assert_eq!([merger.retry(), merger.retry()], [vec![seats(50..52)], vec![]]);
}

#[test]
fn until_the_cells_have_come_only_the_twin_gets_pieces() {
    let mut merger = Merger::holding([48..50, 50..52]);
    merger.io.now = at(500);
    assert_eq!(merger.ask(peer(13), pieces(48..50)), [seats(48..50)]);
    assert_eq!(merger.ask(peer(4), pieces(50..52)), []);
    assert_eq!(merger.ask(peer(23), want(WantKind::Follow, Seats::new())), [seats(48..52)]);
    merger.io.now = at(1400);
    merger.server.wake_all();
    assert_eq!(merger.serve(), []);
    merger.io.now = merger.scene.times.near_cells;
    merger.server.wake_all();
    assert_eq!(merger.serve(), [seats(50..52)]);
}

#[test]
fn a_guest_gets_no_sum_while_that_could_make_a_vote_owed() {
    for (guest, request) in
        [(Peer::Guest(0), want(WantKind::Follow, Seats::new())), (peer(NODES), pieces(48..50))]
    {
        let mut merger = Merger::holding([48..50, 90..99]);
        assert_eq!(merger.ask(guest, request), []);
        merger.io.now = merger.server.admit_guests(&merger.scene, merger.io.now);
        assert_eq!(merger.io.now, merger.scene.times.owed_until);
        merger.server.admit_guests(&merger.scene, merger.io.now);
        assert!(merger.serve().iter().any(|sum| seats(48..50).is_subset(sum)));
    }
}

#[test]
fn one_peers_requests_for_a_duty_have_a_quota() {
    let mut merger = Merger::holding([]);
    assert_eq!((0..1000).filter(|_| merger.take(peer(23), pieces(0..9)).is_ok()).count(), WANTS_PER_DUTY);
    assert_eq!(merger.take(peer(33), pieces(0..9)), Ok(()));
}

#[test]
fn one_peers_answers_stay_under_the_committees_size() {
    let mut merger = Merger::holding((0..SEATS).map(|seat| seat..seat + 1));
    let answers: usize = (0..3).map(|_| merger.ask(peer(4), pieces(0..SEATS)).len()).sum();
    assert_eq!(answers, usize::from(SEATS) - 1);
}

#[test]
fn before_the_deadline_late_votes_go_apart_and_only_to_followers() {
    let mut merger = Merger::holding([0..8, 8..16]);
    merger.owed = seats(0..8);
    assert_eq!(merger.ask(peer(23), want(WantKind::Follow, Seats::new())), [seats(0..8), seats(8..16)]);
    assert_eq!(merger.ask(peer(24), want(WantKind::Rest, Seats::new())), [seats(0..8)]);
    merger.io.now = at(2700);
    assert_eq!(merger.ask(peer(25), want(WantKind::Rest, Seats::new())), [seats(0..16)]);
}

#[test]
fn an_answer_that_is_not_sent_again_costs_its_asker_nothing() {
    let mut merger = Merger::holding([0..16, 16..SEATS]);
    merger.io.now = merger.scene.times.last_call;
    assert_eq!(merger.ask(peer(24), want(WantKind::Follow, seats(0..4))).len(), 2);
    assert!((0..1000).all(|_| merger.wave().is_empty()));
    merger.ask(peer(24), pieces(4..8));
    assert_eq!(merger.server.needs(0).pieces, seats(4..8), "it has had too little to be refused a cut");
}
