use super::*;
use crate::Ceiling;
use crate::column::egress::{Favour, Limiter, Need};

const SLOT: Duration = Duration::from_secs(4);

/// So many frames of 800 have gone to node 1, whose share is two.
fn spent(frames: usize, now: Time) -> Limiter {
    let mut limiter = Limiter::default();
    limiter.roster_size = 100;
    limiter.set_ceiling(Ceiling { frames: 800, bytes: 1 << 30, signatures: 16_000 });
    limiter.advance(now, SLOT);
    limiter.sent(Need::Extras, peer(1), frames, 0);
    limiter
}

#[test]
fn waves_go_on_when_all_else_has_stopped() {
    let allows =
        |frames| [Need::Others, Need::Waves].map(|need| spent(frames, at(0)).may_send(need, peer(1)));
    assert_eq!([500, 650, 700].map(allows), [[true, true], [false, true], [false, false]]);
}

#[test]
fn one_peer_cannot_spend_anothers_share() {
    let limiter = spent(650, at(0));
    assert_eq!([1, 2].map(|node| limiter.may_send(Need::Extras, peer(node))), [false, true]);
}

#[test]
fn what_was_spent_counts_for_a_slot_even_if_the_clock_is_put_back() {
    let mut limiter = spent(700, at(60_000));
    let allows = [0, 4000, 4300].map(|now| {
        limiter.advance(at(now), SLOT);
        [Need::Waves, Need::Extras].map(|need| limiter.may_send(need, peer(1)))
    });
    assert_eq!(allows, [[false; 2], [false; 2], [true; 2]]);
}

#[test]
fn favours_end_for_whoever_has_had_many_until_the_next_slot() {
    let (mut limiter, [flooder, other]) = (spent(0, at(0)), [1, 2].map(|node| Source::Peer(peer(node))));
    limiter.checked(Some(Favour::Plain), flooder, 5000);
    assert!(!limiter.may_do(Favour::Plain, flooder) && limiter.may_do(Favour::Plain, other));
    limiter.begin_slot();
    assert!(limiter.may_do(Favour::Plain, flooder));
}

#[test]
fn what_the_node_sends_outside_the_core_counts_against_the_same_ceiling() {
    let mut limiter = spent(0, at(0));
    limiter.sent_beside(650, 0);
    assert!(limiter.may_send(Need::Waves, peer(1)));
    limiter.sent_beside(50, 0);
    assert!(!limiter.may_send(Need::Waves, peer(1)));
}
