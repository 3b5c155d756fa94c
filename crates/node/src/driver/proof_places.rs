//! [Proofs](super::proofs) of batches whose sender lacks their committees, and so gives their bits and not their members.

use protocol::{CommitteeIndex, SignatureBytes};
use ssz::{Decode, Encode};
use types::{AttestationData, Bitlist};

use crate::inquiry::Signed;

/// In the place of a count, for a batch that is the whole proof and for one of several. No proof has room for so many.
const ALONE: [u8; 2] = [0xff, 0xfe];
const ENTRY: [u8; 2] = [0xff, 0xfd];

/// Whether such batches share a proof.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Packing {
    /// So that a false one spoils no other, and every release can read them.
    #[default]
    Apart,
    /// So that all cost one pairing.
    Together,
}

/// What follows the value.
pub(super) fn alone(signature: &SignatureBytes, (committee, bits): &(CommitteeIndex, Bitlist)) -> Vec<u8> {
    [&signature[..], &ALONE, &committee.to_be_bytes(), &bits.as_ssz_bytes()].concat()
}

/// Any number of these may follow the value.
pub(super) fn entry(signature: &SignatureBytes, (committee, bits): &(CommitteeIndex, Bitlist)) -> Vec<u8> {
    let bits = bits.as_ssz_bytes();
    [&signature[..], &ENTRY, &committee.to_be_bytes(), &(bits.len() as u16).to_be_bytes(), &bits].concat()
}

/// By its first mark alone.
pub(super) fn is_one(proof: &[u8]) -> bool {
    let rest = proof.get(<AttestationData as Decode>::ssz_fixed_len() + size_of::<SignatureBytes>()..);
    rest.and_then(<[u8]>::first_chunk).is_some_and(|mark| [ALONE, ENTRY].contains(mark))
}

/// They have one value, and no validators yet.
pub(super) fn decode(proof: &[u8]) -> Option<Vec<Signed>> {
    let (data, mut entries) = proof.split_at_checked(<AttestationData as Decode>::ssz_fixed_len())?;
    let (data, mut batches) = (AttestationData::from_ssz_bytes(data).ok()?, Vec::new());
    while !entries.is_empty() {
        let (&signature, rest) = entries.split_first_chunk()?;
        let (&mark, rest) = rest.split_first_chunk()?;
        let (&committee, rest) = rest.split_first_chunk()?;
        let (bits, rest) = match (mark, rest.split_first_chunk()) {
            (ALONE, _) => (rest, &[][..]),
            (ENTRY, Some((&length, rest))) => rest.split_at_checked(u16::from_be_bytes(length).into())?,
            _ => return None,
        };
        let places = Some((u16::from_be_bytes(committee), Bitlist::from_ssz_bytes(bits).ok()?));
        batches.push(Signed { data: data.clone(), signature, validators: Vec::new(), places });
        entries = rest;
    }
    Some(batches)
}

#[cfg(test)]
mod tests {
    use types::NodeId;

    use super::super::proofs::{Proof, deal};
    use super::*;

    #[test]
    fn a_slots_batches_share_a_few_proofs_or_have_one_each_and_none_that_is_cut_short_panics() {
        let places =
            |committee| Some((committee, Bitlist::from_positions(100, [1, usize::from(committee) + 2])));
        let batch = |it| Signed {
            data: Default::default(),
            signature: [7; 96],
            validators: Vec::new(),
            places: places(it),
        };
        for (packing, count) in [(Packing::Together, 2), (Packing::Apart, 64)] {
            let mut proofs = Vec::new();
            deal((0..64).map(batch).collect(), packing, &[NodeId(0)], |_, proof| proofs.push(proof.to_vec()));
            assert_eq!(proofs.len(), count);
            assert!(proofs.iter().all(|it| is_one(it) && Proof::decode(it).is_none()));
            let mut read =
                Vec::from_iter(proofs.iter().flat_map(|it| decode(it).unwrap()).map(|it| it.places));
            read.sort_by_key(|it| it.as_ref().map(|(committee, _)| *committee));
            assert_eq!(read, Vec::from_iter((0..64).map(places)));
            (0..proofs[0].len()).for_each(|length| drop(decode(&proofs[0][..length])));
        }
    }
}
