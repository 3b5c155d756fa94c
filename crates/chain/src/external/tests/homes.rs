//! Stated homes that come with an epoch.

use super::growth::LATER;
use super::*;
use crate::ToldSoFar;
use crate::stated::tests::{forgery, statement};

#[test]
fn true_statements_hold_from_their_epoch_and_a_repeat_names_the_others_however_old_it_is() {
    let (rig, good) = (Rig::new(), statement(5, Some("eu"), 0..3));
    let homes =
        json!([forgery(6, 0..3), good, "nonsense", statement(4, None, 0..3), statement(9, None, 4..5)]);
    let change = update(6, 0, json!({"homes": homes, "deposits": [Deposit::new(&SecretKey::interop(4))]}));
    let refused = |feed: &ExternalFeed| {
        Vec::from_iter(feed.refused_in(&change).unwrap().into_iter().map(|it| it.field))
    };
    let expected = [0, 2, 3, 4].map(|at| format!("homes[{at}]"));
    let feed = rig.open();
    rig.give(&feed, 5, 0, json!({})).unwrap();
    feed.give_epoch(change.clone(), LATER).unwrap();
    feed.save_recent().unwrap();
    for feed in [&feed, &rig.open()] {
        let [before, at] = [5, 6].map(|epoch| feed.epoch(epoch).unwrap());
        assert!(before.roster.statements().is_empty());
        assert_eq!(at.roster.statements(), std::slice::from_ref(&good));
        assert_ne!(ToldSoFar::default().of(&before).roster, ToldSoFar::default().of(&at).roster);
        assert_eq!(refused(feed), expected);
    }
    feed.give_epoch(update(900, 1, json!({"homes": [statement(7, None, 0..3)]})), LATER).unwrap();
    assert!(feed.epoch(6).is_none());
    assert_eq!(refused(&feed), expected);
    assert_eq!(feed.status().changes, 2, "homes alone are a change, so none is missed");
}

/// The statements that a feed holds after an epoch for each of these sequence numbers.
fn numbers_taken(numbers: &[u64]) -> Vec<u64> {
    let rig = Rig::new();
    let feed = rig.open();
    for (nth, seq) in (0..).zip(numbers) {
        rig.give(&feed, 5 + nth, nth, json!({"homes": [statement(*seq, Some("eu"), 0..3)]})).unwrap();
    }
    let last = feed.epoch(4 + numbers.len() as u64).unwrap();
    last.roster.statements().iter().map(|it| it.seq()).collect()
}

#[test]
fn a_statement_that_the_previous_release_took_is_taken_whatever_its_number() {
    assert_eq!(numbers_taken(&[5, 1 << 60, 6]), [5, 1 << 60]);
}

#[test]
#[should_panic(expected = "the home is pinned")]
fn known_issue_1282_a_chains_epoch_cannot_pin_a_home() {
    assert_eq!(numbers_taken(&[u64::MAX, 6]).last(), Some(&6), "the home is pinned");
}
