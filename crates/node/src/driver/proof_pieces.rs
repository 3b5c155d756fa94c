//! A batch that is too large for one [proof](super::proofs) travels in pieces, each with some of its validators.

use std::collections::VecDeque;

use protocol::{Peer, SignatureBytes};
use roaring::RoaringBitmap;
use ssz::{Decode, Encode};
use types::{AttestationData, MAX_VALIDATORS, ValidatorIndex};
use unsigned_varint::{decode, encode};

use crate::inquiry::Signed;

/// In the place of a count. No proof has room for so many.
const MARK: [u8; 2] = [0xff; 2];
/// They fit one proof though each took four bytes.
const PER_PIECE: usize = 9000;
/// Batches that lack a piece. Each takes under a megabyte.
const MOST_BEGUN: usize = 16;

pub(super) fn cut(batch: &Signed) -> Vec<Vec<u8>> {
    let mut validators = batch.validators.clone();
    validators.sort_unstable();
    let count = (validators.len() as u16).to_be_bytes();
    let piece = |some: &[ValidatorIndex]| {
        let (mut bytes, mut last) =
            ([&batch.data.as_ssz_bytes()[..], &batch.signature, &MARK, &count].concat(), 0);
        for &ValidatorIndex(next) in some {
            bytes.extend(encode::u32(next - std::mem::replace(&mut last, next), &mut encode::u32_buffer()));
        }
        bytes
    };
    validators.chunks(PER_PIECE).map(piece).collect()
}

/// Oldest first, each with its sender, and the bytes that all its pieces begin with.
#[derive(Default)]
pub(super) struct Begun(VecDeque<((Peer, Vec<u8>), RoaringBitmap)>);

impl Begun {
    /// The batch, if these bytes are a piece that completes one.
    pub(super) fn add(&mut self, from: Peer, bytes: &[u8]) -> Option<Signed> {
        let (data, rest) = bytes.split_at_checked(<AttestationData as Decode>::ssz_fixed_len())?;
        let (signature, rest): (&SignatureBytes, _) = rest.split_first_chunk()?;
        let (count, mut gaps) = rest.strip_prefix(&MARK)?.split_first_chunk()?;
        let name = (from, bytes[..bytes.len() - gaps.len()].to_vec());
        let begun = self.0.iter().position(|it| it.0 == name).and_then(|at| self.0.remove(at));
        let (mut validators, mut last) = (begun.map(|it| it.1).unwrap_or_default(), 0_u32);
        while !gaps.is_empty() {
            let (gap, rest) = decode::u32(gaps).ok()?;
            (last, gaps) = (last.checked_add(gap).filter(|it| *it < MAX_VALIDATORS)?, rest);
            validators.insert(last);
        }
        if validators.len() < u16::from_be_bytes(*count).into() {
            self.0.drain(..self.0.len().saturating_sub(MOST_BEGUN - 1));
            self.0.push_back((name, validators));
            return None;
        }
        let validators = validators.iter().map(ValidatorIndex).collect();
        Some(Signed {
            data: AttestationData::from_ssz_bytes(data).ok()?,
            signature: *signature,
            validators,
            places: None,
        })
    }
}
