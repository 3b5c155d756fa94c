use super::super::pace::{Dose, Pace};
use super::*;

#[test]
fn no_doses_put_repair_off_until_it_is_too_late() {
    let (times, mut pace) = (scene(23).0.times, Pace::default());
    for now in (1600..2600).step_by(50).map(at) {
        pace.poured(Dose { gained: 1000, held: 5000, size: 6250 }, false, &times, now);
    }
    assert!(times.last_call < pace.pouring_until());
    assert!(pace.pouring_until() + 4 * times.round() <= times.deadline);
}

#[test]
fn stragglers_put_nothing_off() {
    let (times, mut pace) = (scene(23).0.times, Pace::default());
    pace.poured(Dose { gained: 100, held: 6000, size: 6250 }, false, &times, at(1700));
    assert_eq!(pace.pouring_until(), Time(0));
}
