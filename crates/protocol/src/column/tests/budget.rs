use super::*;
use crate::column::policy::WANTS_PER_DUTY;
use crate::column::server::{Account, Fund};

/// How many answers of 1,000 bytes are paid for.
fn drain(fund: &mut Fund, account: &mut Account, scene: &Scene, now: Time) -> usize {
    let mut pay = || fund.can_pay(account, scene, now).then(|| fund.charge(account, 1000)).is_some();
    (0..100_000).take_while(|_| pay()).count()
}

#[test]
fn a_flood_of_requests_leaves_others_their_allowance_and_the_fund_fills_again() {
    let (scene, mut fund) = (scene(3).0, Fund::default());
    let [mut flooder, other] = [24, 25].map(|node| Account::new(peer(node), &scene));
    let early = drain(&mut fund, &mut flooder, &scene, at(100));
    assert!(fund.can_pay(&other, &scene, at(100)));
    assert!(other.turn() < flooder.turn());
    assert!(drain(&mut fund, &mut flooder, &scene, scene.times.deadline) > early);
}

#[test]
fn our_row_and_column_are_allowed_more_than_other_nodes() {
    let (scene, mut fund) = (scene(3).0, Fund::default());
    drain(&mut fund, &mut Account::new(peer(24), &scene), &scene, at(100));
    let [row, column, other] =
        [23, 4, 25].map(|node| drain(&mut fund, &mut Account::new(peer(node), &scene), &scene, at(100)));
    assert!(row > other && column > other && other > 0);
}

#[test]
fn no_cut_is_made_for_a_stranger_or_for_one_who_has_had_its_share() {
    let scene = scene(3).0;
    let [mut node, builder, stranger] =
        [peer(24), Peer::Guest(0), Peer::Guest(Peer::NAMED_GUESTS)].map(|peer| Account::new(peer, &scene));
    assert!(node.may_have_cuts() && builder.may_have_cuts() && !stranger.may_have_cuts());
    drain(&mut Fund::default(), &mut node, &scene, at(100));
    assert!(!node.may_have_cuts());
}

#[test]
fn a_builders_requests_do_not_use_up_what_its_answers_need() {
    let scene = scene(3).0;
    let [asked_once, asked_often] = [1, WANTS_PER_DUTY].map(|requests| {
        let (mut fund, mut builder) =
            (Fund::default(), Account::new(Peer::Guest(Peer::NAMED_GUESTS), &scene));
        builder.allow_to_follow(&scene);
        (0..requests).for_each(|_| fund.charge_request(&mut builder));
        drain(&mut fund, &mut builder, &scene, at(2000))
    });
    assert_eq!(asked_often, asked_once);
}

#[test]
fn members_draw_on_a_fund_that_strangers_cannot_empty_and_leave_the_roster_s_alone() {
    let (scene, mut fund) = (scene(3).0, Fund::default());
    let [stranger, member, node] = [Peer::Guest(Peer::NAMED_GUESTS), Peer::Guest(Peer::MEMBERS), peer(24)]
        .map(|peer| drain(&mut fund, &mut Account::new(peer, &scene), &scene, at(2000)));
    assert!(member > 3 * stranger && node >= member);
}
