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
