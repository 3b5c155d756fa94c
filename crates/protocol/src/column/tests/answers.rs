use super::super::answer::{Grain, Memo, Stock};
use super::super::budget::{Account, Fund};
use super::super::cuts::Cuts;
use super::super::server::Server;
use super::*;
use crate::wire::{Want, WantKind};

/// A request from one who holds these seats.
fn want(kind: WantKind, held: Seats) -> Want {
    Want { committee: 0, kind, wanted: seats(0..SEATS).difference(&held), loose: Seats::new() }
}

/// The sums of the answer, and the seats that it is stuck on.
fn answer(pool: &Pool<Sum>, want: &Want, grain: Grain, doubtful: Seats) -> (Vec<Seats>, Seats) {
    let (scene, none) = (scene(0).0, Seats::new());
    let stock = Stock { members: scene.committee(0), pool, held_back: &none, doubtful };
    let answer = Memo::default().answer(&stock, want, &none, grain);
    assert!(answer.messages.iter().all(|it| it.signature == Sum::of(&it.seats).to_bytes()));
    (answer.messages.iter().map(|it| it.seats.clone()).collect(), answer.stuck)
}

#[test]
fn the_answer_is_the_total_if_that_contains_what_the_asker_holds() {
    let asked = want(WantKind::Rest, seats(4..8));
    assert_eq!(answer(&pool_of([0..16, 16..32]), &asked, Grain::Total, Seats::new()).0, [seats(0..32)]);
}

#[test]
fn otherwise_it_is_the_pieces_that_the_asker_wholly_lacks() {
    let asked = want(WantKind::Rest, seats(4..8).union(&seats(100..101)));
    let (sums, stuck) = answer(&pool_of([0..16, 16..32]), &asked, Grain::Total, Seats::new());
    assert_eq!((sums, stuck), (vec![seats(16..32)], seats(0..4).union(&seats(8..16))));
}

#[test]
fn a_doubtful_sum_is_not_passed_on() {
    let asked = want(WantKind::Rest, Seats::new());
    let found = answer(&pool_of([0..16, 16..32]), &asked, Grain::Total, seats(16..32));
    assert_eq!(found, (vec![seats(0..16)], seats(16..32)));
}

#[test]
fn a_follower_is_answered_a_wave_apart_and_never_twice_with_the_same() {
    let ((scene, mut io), mut server) = (scene(3), Server::default());
    server.take(Peer::Node(NodeId(23)), want(WantKind::Follow, Seats::new()), &scene, at(0)).unwrap();
    let mut serve = |millis, end| {
        let (pool, none) = (pool_of(std::iter::once(0..end)), Seats::new());
        let stock =
            Stock { members: scene.committee(0), pool: &pool, held_back: &none, doubtful: Seats::new() };
        io.now = at(millis);
        server.wake(0, io.now);
        let answer =
            |want: &Want, again: &Seats, grain, _: &_| Memo::default().answer(&stock, want, again, grain);
        server.serve(true, Duration::ZERO, answer, &scene, &mut io);
        sent(&mut io).len()
    };
    assert_eq!([serve(1400, 50), serve(1450, 90), serve(1500, 90), serve(1700, 90)], [1, 0, 1, 0]);
}

#[test]
fn a_flood_of_requests_leaves_others_their_allowance_and_the_fund_fills_again() {
    let (scene, mut fund) = (scene(3).0, Fund::default());
    let [mut flooder, mut other] = [24, 25].map(|node| Account::new(Peer::Node(NodeId(node)), &scene));
    let taken = (0..10_000).take_while(|_| fund.charge(&mut flooder, 1000, &scene, at(100))).count();
    assert!(taken < 200 && fund.charge(&mut other, 1000, &scene, at(100)));
    assert!(fund.charge(&mut flooder, 1000, &scene, at(1500)));
}

#[test]
fn a_cut_is_asked_of_the_giver_then_of_the_sources_and_then_given_up() {
    let ((scene, mut io), mut cuts, pool) = (scene(3), Cuts::default(), pool_of(std::iter::once(0..16)));
    cuts.note_holder(Peer::Node(NodeId(0)), &seats(0..16));
    let asked = |millis| {
        io.now = at(millis);
        cuts.tend(0, (seats(2..3), Seats::new()), &pool, &scene, &mut io).len()
    };
    // Row 0 has eight operators, and the giver is one of them.
    assert_eq!([1500, 1510, 1700, 1900, 2100, 2300].map(asked), [1, 0, 8, 1, 0, 0]);
}
