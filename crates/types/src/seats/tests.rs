use std::collections::BTreeSet;

use proptest::collection::btree_set;
use proptest::prelude::*;

use super::*;

fn seats<'a>(set: impl IntoIterator<Item = &'a u16>) -> Seats {
    set.into_iter().copied().map(Seat).collect()
}

proptest! {
    #[test]
    fn long_sets_that_nearly_agree_do_too(
        a in btree_set(0..300u16, 0..200),
        flips in btree_set(0..300u16, 0..4),
        from in 0..300u16,
    ) {
        let b: BTreeSet<_> = a.symmetric_difference(&flips).copied().filter(|seat| *seat >= from).collect();
        let (x, y) = (seats(&a), seats(&b));
        prop_assert_eq!(x.union(&y), seats(a.union(&b)));
        prop_assert_eq!(y.intersection(&x), seats(a.intersection(&b)));
        prop_assert_eq!(x.difference(&y), seats(a.difference(&b)));
        prop_assert_eq!(y.is_subset(&x), b.is_subset(&a));
    }

    #[test]
    fn runs_behave_as_plain_sets(a in btree_set(0..24u16, 0..20), b in btree_set(0..24u16, 0..20)) {
        let (x, y) = (seats(&a), seats(&b));
        prop_assert_eq!(x.iter().map(|seat| seat.0).collect::<BTreeSet<_>>(), a.clone());
        prop_assert_eq!(x.len(), a.len());
        for run in x.runs() {
            let numbers = run.start.0..run.end.0;
            prop_assert_eq!(Seats::from(run.clone()).is_subset(&y), b.range(numbers.clone()).count() == numbers.len());
            prop_assert_eq!(Seats::from(run).is_disjoint(&y), b.range(numbers).count() == 0);
        }
        prop_assert_eq!(x.count_in(Seat(5)..Seat(17)), a.range(5..17).count());
        prop_assert_eq!(x.union(&y), seats(a.union(&b)));
        prop_assert_eq!(x.intersection(&y), seats(a.intersection(&b)));
        prop_assert_eq!(x.difference(&y), seats(a.difference(&b)));
        prop_assert_eq!(x.is_subset(&y), a.is_subset(&b));
        prop_assert_eq!(x.is_disjoint(&y), a.is_disjoint(&b));
        prop_assert!(x.intersection(&y).is_subset(&y) && x.difference(&y).is_disjoint(&y));
        prop_assert!((0..25).all(|seat| x.contains(Seat(seat)) == a.contains(&seat)));
    }
}

/// A few long runs, or many short ones, across several words.
fn any_set() -> impl Strategy<Value = BTreeSet<u16>> {
    set_from(0..300)
}

fn set_from(starts: Range<u16>) -> impl Strategy<Value = BTreeSet<u16>> {
    let runs = |most, longest| proptest::collection::vec((starts.clone(), 0..longest), 0..most);
    prop_oneof![runs(3, 200u16), runs(40, 6u16)]
        .prop_map(|runs| runs.into_iter().flat_map(|(start, len)| start..start + len).collect())
}

proptest! {
    #[test]
    fn equal_sets_are_alike_however_they_were_made(a in any_set(), b in any_set()) {
        let of = |set: &BTreeSet<u16>| set.iter().copied().map(Seat).collect::<Seats>();
        let (x, y) = (of(&a), of(&b));
        prop_assert_eq!((x.is_subset(&y), x.is_disjoint(&y)), (a.is_subset(&b), a.is_disjoint(&b)));
        for (made, plain) in [(x.union(&y), &a | &b), (x.intersection(&y), &a & &b), (x.difference(&y), &a - &b)] {
            prop_assert!(made.iter().map(|seat| seat.0).eq(plain.iter().copied()));
            prop_assert_eq!(&made, &of(&plain));
            prop_assert_eq!((made.len(), made.run_count()), (plain.len(), made.runs().count()));
            prop_assert_eq!(made.count_in(Seat(60)..Seat(130)), plain.range(60..130).count());
            prop_assert_eq!(&Seats::from_runs(made.runs()), &made);
            let bitmap: Vec<u8> = made.bitmap().collect();
            prop_assert_eq!(Seats::from_bitmap(made.first().unwrap_or_default(), &bitmap), Some(made));
        }
    }
}

proptest! {
    #[test]
    fn a_set_changes_rightly_wherever_its_words_lie_and_its_copies_do_not(
        steps in proptest::collection::vec(
            (0..4, any::<bool>(), prop_oneof![any_set(), set_from(250..700), set_from(0..5000)]),
            1..12,
        ),
    ) {
        let (mut set, mut plain) = (Seats::new(), BTreeSet::new());
        for (step, is_shared, other) in steps {
            let (copy, named) = (is_shared.then(|| (set.clone(), seats(&plain))), Seats::from_runs(seats(&other).runs()));
            match step {
                0 => set.remove(&named),
                1 => set = set.intersection(&named),
                _ => set.add(&named),
            }
            plain = match step { 0 => &plain - &other, 1 => &plain & &other, _ => &plain | &other };
            prop_assert!(set.iter().map(|seat| seat.0).eq(plain.iter().copied()));
            prop_assert_eq!(&set, &seats(&plain));
            prop_assert_eq!((named.is_subset(&set), named.is_disjoint(&set)), (other.is_subset(&plain), other.is_disjoint(&plain)));
            prop_assert!(copy.is_none_or(|(copy, before)| copy == before));
        }
    }
}

#[test]
fn a_bitmap_cannot_name_a_seat_out_of_range() {
    assert_eq!(Seats::from_bitmap(Seat(u16::MAX - 1), &[1, 0]), Some(Seats::one(Seat(u16::MAX - 1))));
    assert_eq!(Seats::from_bitmap(Seat(u16::MAX - 1), &[2]), None);
}

proptest! {
    #[test]
    fn any_bitmap_names_its_seats(first in 0..200u16, bitmap in proptest::collection::vec(prop_oneof![Just(0), Just(255), any::<u8>()], 0..20)) {
        let is_set = |bit: &u16| bitmap[usize::from(bit / 8)] >> (bit % 8) & 1 == 1;
        let plain: Seats = (0..8 * bitmap.len() as u16).filter(is_set).map(|bit| Seat(first + bit)).collect();
        let mut named = Seats::from_bitmap(Seat(first), &bitmap).unwrap();
        prop_assert_eq!(&named, &plain);
        named.add(&Seats::one(Seat(999)));
        prop_assert_eq!(named, plain.union(&Seats::one(Seat(999))));
    }
}
