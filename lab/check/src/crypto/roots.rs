//! SSZ signing roots of the three things that validators sign, written from the specifications.

use sha2::{Digest, Sha256};

use crate::record::{Bitlist, Bytes, Chain, Slot, VoteData};

type Chunk = [u8; 32];

const ATTESTER: [u8; 4] = [0x01, 0, 0, 0];
const OWN_VALUE: [u8; 4] = [0x53, 0x56, 0, 0x01];
const BATCH_SEAL: [u8; 4] = [0x0B, 0, 0, 0];
const BATCHER: [u8; 4] = [0x0B, 0, 0, 0xFF];

pub(super) fn vote(chain: &Chain, data: &VoteData) -> Chunk {
    if data.is_own() {
        return signed(chain, OWN_VALUE, vec![number(data.slot), data.beacon_block_root.0]);
    }
    let source = pair(&number(data.source_epoch), &data.source_root.0);
    let target = pair(&number(data.target_epoch), &data.target_root.0);
    let fields = vec![number(data.slot), number(data.index), data.beacon_block_root.0, source, target];
    signed(chain, ATTESTER, fields)
}

pub(super) fn seal(chain: &Chain, slot: Slot, committee: u32, batcher: u32) -> Chunk {
    signed(chain, BATCH_SEAL, vec![number(slot), number(committee.into()), number(batcher.into())])
}

pub(super) fn membership(chain: &Chain, slot: Slot, committee: u32, members: &Bitlist) -> Chunk {
    let len = members.bit_count().unwrap_or(0);
    let mut bytes = members.0.clone();
    if let Some(last) = bytes.last_mut() {
        *last &= !(1 << (len % 8));
    }
    bytes.truncate(len.div_ceil(8));
    let chunks = bytes.chunks(32).map(|chunk| Bytes::padded(chunk).0).collect();
    let bits = pair(&merkle(chunks, chain.bitlist_limit.div_ceil(256)), &number(len as u64));
    signed(chain, BATCHER, vec![number(slot), number(committee.into()), bits])
}

fn signed(chain: &Chain, domain_type: [u8; 4], fields: Vec<Chunk>) -> Chunk {
    let fork = pair(&Bytes::padded(&chain.fork_version.0).0, &chain.genesis_validators_root.0);
    let domain = Bytes::padded(&[&domain_type[..], &fork[..28]].concat()).0;
    let width = fields.len() as u64;
    pair(&merkle(fields, width), &domain)
}

/// The root of a tree with room for `width` chunks.
fn merkle(mut layer: Vec<Chunk>, width: u64) -> Chunk {
    let mut empty = [0; 32];
    for _ in 0..width.next_power_of_two().ilog2() {
        layer = layer.chunks(2).map(|two| pair(&two[0], two.get(1).unwrap_or(&empty))).collect();
        empty = pair(&empty, &empty);
    }
    layer.first().copied().unwrap_or(empty)
}

fn pair(left: &Chunk, right: &Chunk) -> Chunk {
    Sha256::new().chain_update(left).chain_update(right).finalize().into()
}

fn number(value: u64) -> Chunk {
    Bytes::padded(&value.to_le_bytes()).0
}
