//! A key that has left at one signer is of no more use to the other.

use std::time::{Duration, SystemTime};

use chain::stated::Unsigned;
use sealcast_signer::Refusal;
use types::{Hash256, Slot};

use crate::rig::{BALLOTS, KEYS, settle};
use crate::{Pair, cast, key};

/// Key 0 has left at `a`, and `b` knows that.
fn without_the_first_key() -> Option<Pair> {
    let mut pair = Pair::new()?;
    pair.a.remove_keys(&[key(0)]).unwrap();
    settle(&mut pair.b);
    Some(pair)
}

#[test]
fn it_is_not_chosen_as_batcher() {
    let Some(mut pair) = without_the_first_key() else { return };
    pair.b.preseal(Slot(4)).unwrap();
    pair.enter(4);
    let (sent, refused) = cast(&mut pair.b, &pair.rig.value(Slot(4), 0));
    assert_eq!((sent.len(), refused), (BALLOTS, vec!["left"]));
}

#[test]
fn it_states_no_home() {
    let Some(pair) = without_the_first_key() else { return };
    let signed = pair.b.state_home(&Unsigned { seq: 1, home: None }).unwrap();
    assert_eq!((signed.statements[0].validators().len(), signed.left_out), (u64::from(KEYS) - 1, 1));
}

#[test]
fn it_signs_no_exit_from_the_moment_that_it_has_left_and_is_offered_to_no_client() {
    let Some(mut pair) = Pair::new() else { return };
    pair.a.remove_keys(&[key(0)]).unwrap();
    assert_eq!(pair.b.sign_exit(&key(0), Hash256::ZERO), Err(Refusal::Left));
    assert!(pair.b.sign_exit(&key(1), Hash256::ZERO).is_ok());
    assert_eq!(pair.b.offered_keys(), Vec::from_iter((1..KEYS).rev().map(key)));
}

#[test]
fn its_leaving_is_no_older_than_the_chain_though_the_machines_clock_is() {
    let Some(mut pair) = Pair::new() else { return };
    let in_an_hour = SystemTime::UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(3600);
    let slot = pair.rig.spec.slot_at(in_an_hour).unwrap();
    pair.enter(slot.0);
    pair.a.remove_keys(&[key(0)]).unwrap();
    assert_eq!(pair.rig.record(&pair.etcd).left_in(&key(0), &pair.rig.spec), Some(Some(slot)));
}
