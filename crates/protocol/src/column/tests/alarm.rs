use super::super::alarm::Alarm;
use super::*;

const SUBTREES: usize = 10;

fn with_suspects(rows: Range<u16>) -> Alarm {
    let mut alarm = Alarm::default();
    rows.for_each(|row| alarm.suspect(0, row));
    alarm
}

#[test]
fn one_subtree_raises_no_alarm_however_often_it_is_suspected() {
    let (mut alarm, mut io) = (Alarm::default(), scene(3).1);
    (0..100).for_each(|_| alarm.suspect(0, 4));
    assert!(!alarm.raise(SUBTREES, Slot(0), &mut io) && !alarm.is_raised());
}

#[test]
fn many_suspects_raise_it_once() {
    let (mut alarm, mut io) = (with_suspects(0..10), scene(3).1);
    assert!(alarm.raise(SUBTREES, Slot(0), &mut io));
    assert!(!alarm.raise(SUBTREES, Slot(0), &mut io) && alarm.is_raised());
}

#[test]
fn an_attack_is_expected_again_but_not_for_ever() {
    let mut io = scene(3).1;
    with_suspects(0..10).raise(SUBTREES, Slot(0), &mut io);
    let is_raised: Vec<_> =
        (1..100).map(|slot| Alarm::default().raise(SUBTREES, Slot(slot), &mut io)).collect();
    assert!(is_raised[0] && !is_raised[98]);
}

#[test]
fn what_a_split_explains_is_not_remembered() {
    let mut io = scene(3).1;
    silence(30..60, &mut io);
    assert!(with_suspects(0..10).raise(SUBTREES, Slot(0), &mut io));
    assert!(!Alarm::default().raise(SUBTREES, Slot(1), &mut io));
}
