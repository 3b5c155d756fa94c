//! A shorter form of the two rows that every slot writes. Each member holds thousands of past writes in memory. No I/O.
//!
//! A plain row of seals has two bytes for each key, and one of memberships two for each position.

use std::borrow::Cow;

use roaring::RoaringBitmap;

use super::super::snapshot::NOT_PLAIN;
use crate::record::history::{History, Seals};
use crate::record::{KeySet, Members, Row, Sealed};

const PACKED: u8 = 1;
/// A shorter row stays plain.
const WORTH_PACKING: usize = 1024;

/// The batchers, all keys that have sealed, and a [`width`] of bits for each: its batcher's number from 1, or 0 for none.
type PackedSeals = (Vec<Sealed>, KeySet, Vec<u8>);
/// For each batcher's key and committee: the steps from one position to the next, and the committee's size.
type PackedMemberships = Vec<((u32, u32), Vec<u32>, Option<u32>)>;

fn width(batchers: usize) -> u32 {
    usize::BITS - batchers.leading_zeros()
}

/// None if a key has two batchers, or is not among all.
fn pack_seals(Seals { by_batcher, all }: &Seals) -> Option<PackedSeals> {
    let mut numbers = vec![0u32; all.max()? as usize + 1];
    for (keys, number) in by_batcher.values().zip(1..) {
        keys.is_subset(all).then_some(())?;
        keys.iter().all(|key| std::mem::replace(&mut numbers[key as usize], number) == 0).then_some(())?;
    }
    let (mut bits, mut waiting, mut count) = (Vec::new(), 0u64, 0);
    for key in all {
        waiting |= u64::from(numbers[key as usize]) << count;
        count += width(by_batcher.len());
        while count >= 8 {
            bits.push(waiting as u8);
            (waiting, count) = (waiting >> 8, count - 8);
        }
    }
    bits.push(waiting as u8);
    Some((by_batcher.keys().copied().collect(), all.clone(), bits))
}

fn unpack_seals((batchers, all, bits): PackedSeals) -> Option<Seals> {
    let (mut sets, width) = (vec![Vec::new(); batchers.len() + 1], width(batchers.len()));
    let (mut bits, mut waiting, mut count) = (bits.into_iter(), 0u64, 0);
    for key in &all {
        while count < width {
            (waiting, count) = (waiting | u64::from(bits.next()?) << count, count + 8);
        }
        sets.get_mut((waiting & ((1 << width) - 1)) as usize)?.push(key);
        (waiting, count) = (waiting >> width, count - width);
    }
    let sets = sets.into_iter().skip(1).map(KeySet::from_iter);
    Some(Seals { by_batcher: batchers.into_iter().zip(sets).collect(), all })
}

/// The shorter of the row's two forms.
pub(crate) fn pack(row: Row, plain: Vec<u8>) -> Vec<u8> {
    let packed = || {
        let (mut part, begun) = (History::default(), [&NOT_PLAIN[..], &[PACKED]].concat());
        match row {
            Row::Seals(slot) => {
                part.read_row(row, &plain).ok()?;
                postcard::to_extend(&pack_seals(&part.seals[&slot])?, begun).ok()
            }
            Row::Memberships(slot) => {
                part.read_row(row, &plain).ok()?;
                let steps = |all: &RoaringBitmap| {
                    all.iter().scan(0, |last, next| Some(next - std::mem::replace(last, next))).collect()
                };
                let each = part.memberships[&slot]
                    .iter()
                    .map(|(duty, it)| (*duty, steps(&it.positions), it.committee_size));
                postcard::to_extend(&PackedMemberships::from_iter(each), begun).ok()
            }
            _ => None,
        }
    };
    (plain.len() > WORTH_PACKING).then(packed).flatten().filter(|it| it.len() < plain.len()).unwrap_or(plain)
}

/// The plain form of a row in either. None if it cannot be read.
pub(crate) fn unpack(row: Row, stored: &[u8]) -> Option<Cow<'_, [u8]>> {
    let Some(packed) = stored.strip_prefix(&NOT_PLAIN) else { return Some(stored.into()) };
    let (packed, mut part) = (packed.strip_prefix(&[PACKED])?, History::default());
    match row {
        Row::Seals(slot) => drop(part.seals.insert(slot, unpack_seals(postcard::from_bytes(packed).ok()?)?)),
        Row::Memberships(slot) => {
            let members = |(duty, steps, committee_size): (_, Vec<u32>, _)| {
                let positions = steps.into_iter().scan(0u32, |last, step| {
                    *last = last.wrapping_add(step);
                    Some(*last)
                });
                (duty, Members { positions: positions.collect(), committee_size })
            };
            let each: PackedMemberships = postcard::from_bytes(packed).ok()?;
            part.memberships.insert(slot, each.into_iter().map(members).collect());
        }
        _ => return None,
    }
    Some(part.write_row(row).into())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use types::{Slot, ValidatorIndex};

    use super::*;

    const SLOT: Slot = Slot(7);

    /// Key `2 * n` seals the batcher `choices[n]`. Those of batcher 0 have been forgotten.
    fn sealed(choices: &[u32]) -> History {
        let (mut history, sealed) =
            (History::default(), |it| Sealed { committee: it, batcher: ValidatorIndex(it) });
        for (choice, key) in choices.iter().zip((0..).step_by(2)) {
            history.add_seal(SLOT, sealed(*choice), &[key].into());
            let members = Members { positions: RoaringBitmap::new(), committee_size: choice.checked_sub(1) };
            history
                .memberships
                .entry(SLOT)
                .or_default()
                .entry((*choice, 1))
                .or_insert(members)
                .positions
                .insert(key);
        }
        history.seals.values_mut().for_each(|it| drop(it.by_batcher.remove(&sealed(0))));
        history
    }

    proptest! {
        #[test]
        fn a_packed_row_is_shorter_and_comes_back_whole_and_no_plain_reader_takes_it(
            choices in (2..70u32).prop_flat_map(|batchers| prop::collection::vec(0..batchers, 700..3000))
        ) {
            let history = sealed(&choices);
            for row in [Row::Seals(SLOT), Row::Memberships(SLOT)] {
                let packed = pack(row, history.write_row(row));
                prop_assert!(packed.len() < history.write_row(row).len());
                prop_assert_eq!(unpack(row, &packed).unwrap(), history.write_row(row));
                prop_assert!(History::default().read_row(row, &packed).is_err());
            }
        }
    }
}
