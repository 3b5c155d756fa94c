//! The validators that have a duty in one slot: their root, and proofs against it.
//!
//! It keeps 12 bytes for each, and the Merkle tree from its blocks of leaves up. A set is made from another by hashing
//! only the blocks that differ, so a chain on which everyone votes in every slot pays for its changes alone.

use std::collections::BTreeMap;
use std::ops::Range;

use bls::PublicKey;
use types::{Bitlist, Domain, Hash256, Slot, Spec, ValidatorIndex};

use crate::certificate::{Certificate, Member, Proof};
use crate::commitment::{Commitment, NO_KEYS, leaf, on_duty_root};
use crate::merkle::{DEPTH, Levels, lacked_by};
use crate::stake::Stake;

/// Lower nodes are hashed again for each proof that needs them. Keeping them would take 80 bytes a validator, not 10.
const BLOCK_HEIGHT: usize = 3;
/// The keys beneath each node of this height are kept summed.
const SUM_HEIGHT: usize = 10;
const HAS_KEY: &str = "every member has a key";

/// See the [module](self). The default one is empty.
#[derive(Debug)]
pub struct ValidatorSet {
    /// In order.
    members: Vec<ValidatorIndex>,
    stakes: Vec<u64>,
    /// But for those that cancel.
    key_sums: BTreeMap<usize, PublicKey>,
    tree: Levels,
}

impl Default for ValidatorSet {
    fn default() -> Self {
        let tree = Levels::above(Vec::new(), BLOCK_HEIGHT, DEPTH);
        Self { members: Vec::new(), stakes: Vec::new(), key_sums: BTreeMap::new(), tree }
    }
}

impl ValidatorSet {
    /// The set of these validators with these stakes. `key` gives each one's key, whose possession must have been proven.
    ///
    /// # Panics
    /// Unless they are in rising order, and `key` knows them all.
    pub fn new<'a>(
        members: impl IntoIterator<Item = (ValidatorIndex, u64)>,
        key: impl Fn(ValidatorIndex) -> Option<&'a PublicKey>,
    ) -> Self {
        Self::default().changed_to(members, key)
    }

    /// The same as [`Self::new`], and quicker the more they have in common with this set, which must be of the same chain.
    #[must_use]
    pub fn changed_to<'a>(
        &self,
        members: impl IntoIterator<Item = (ValidatorIndex, u64)>,
        key: impl Fn(ValidatorIndex) -> Option<&'a PublicKey>,
    ) -> Self {
        let (members, stakes): (Vec<_>, Vec<_>) = members.into_iter().unzip();
        assert!(members.is_sorted_by(|a, b| a < b), "members are in rising order");
        let mut new = Self { members, stakes, ..Self::default() };
        let blocks = new.spans(BLOCK_HEIGHT, self).map(|(block, changed)| match changed {
            Some(places) => (block, new.hash(places, &key).node(BLOCK_HEIGHT, block)),
            None => (block, self.tree.node(BLOCK_HEIGHT, block)),
        });
        new.tree = Levels::above(blocks.collect(), BLOCK_HEIGHT, DEPTH);
        let sums = new.spans(SUM_HEIGHT, self).filter_map(|(span, changed)| {
            let sum = |places| PublicKey::sum_each([new.part(places).map(|it| key(it.0).expect(HAS_KEY))])[0];
            Some((span, changed.map_or_else(|| self.key_sums.get(&span).copied(), sum)?))
        });
        new.key_sums = sums.collect();
        new
    }

    /// Each with its stake, in order.
    pub fn members(&self) -> impl Iterator<Item = (ValidatorIndex, u64)> {
        self.part(0..self.count())
    }

    /// How many they are.
    pub fn count(&self) -> usize {
        self.members.len()
    }

    /// The stake of them all.
    pub fn total_stake(&self) -> Stake {
        self.stakes.iter().copied().sum()
    }

    /// What a verifier must trust: that these are the validators of this slot on this chain.
    pub fn root(&self, spec: &Spec, slot: Slot) -> Hash256 {
        self.commitment(spec, slot).root(Some(slot))
    }

    /// A root that is the same for every slot with this set and this slot's fork. None where an epoch has several slots:
    /// it would let the few who are on duty in one of them certify any.
    pub fn set_root(&self, spec: &Spec, slot: Slot) -> Option<Hash256> {
        (spec.slots_per_epoch == 1).then(|| self.commitment(spec, slot).root(None))
    }

    /// The proof for a certificate of a slot that has this set. `key` is as for [`Self::new`].
    pub fn prove<'a>(
        &self,
        spec: &Spec,
        certificate: &Certificate,
        key: impl Fn(ValidatorIndex) -> Option<&'a PublicKey>,
    ) -> Proof {
        let lists_signers = 2 * certificate.signers.count() < self.count();
        let listed = self.members().filter(|it| certificate.signers.get(it.0.index()) == lists_signers);
        let members = Vec::from_iter(listed.map(|it| member(it, &key)));

        let lacked = lacked_by(members.iter().map(|member| member.index as usize).collect());
        let (low, high) = lacked.split_at(lacked.partition_point(|(height, _)| *height < BLOCK_HEIGHT));
        let mut hashes = vec![Hash256::ZERO; low.len()];
        let block_of = |nth: &usize| low[*nth].1 >> (BLOCK_HEIGHT - low[*nth].0);
        let mut by_block = Vec::from_iter(0..low.len());
        by_block.sort_by_key(block_of);
        for wanted in by_block.chunk_by(|a, b| block_of(a) == block_of(b)) {
            let start = |block: usize| self.members.partition_point(|it| it.index() >> BLOCK_HEIGHT < block);
            let block = self.hash(start(block_of(&wanted[0]))..start(block_of(&wanted[0]) + 1), &key);
            wanted.iter().for_each(|&nth| hashes[nth] = block.node(low[nth].0, low[nth].1));
        }
        hashes.extend(high.iter().map(|&(height, at)| self.tree.node(height, at)));

        let Commitment { domain, aggregate_pubkey, on_duty_root, .. } =
            self.commitment(spec, certificate.data.slot);
        Proof { domain, aggregate_pubkey, on_duty_root, members, hashes }
    }

    fn commitment(&self, spec: &Spec, slot: Slot) -> Commitment {
        let len = self.members.last().map_or(0, |last| last.index() + 1);
        Commitment {
            domain: spec.domain(Domain::BeaconAttester, spec.epoch_of(slot)),
            total_stake: self.total_stake(),
            aggregate_pubkey: PublicKey::sum_each([self.key_sums.values()])[0].map_or(NO_KEYS, Into::into),
            on_duty_root: on_duty_root(&Bitlist::from_positions(
                len,
                self.members.iter().map(|it| it.index()),
            )),
            members_root: self.tree.node(DEPTH, 0),
        }
    }

    /// Each node at this height that has members beneath it, with their places in `members` unless `old` has the same.
    fn spans(&self, height: usize, old: &Self) -> impl Iterator<Item = (usize, Option<Range<usize>>)> {
        let span_of = move |member: &ValidatorIndex| member.index() >> height;
        let (mut end, mut old_start) = (0, 0);
        self.members.chunk_by(move |a, b| span_of(a) == span_of(b)).map(move |members| {
            let (span, places) = (span_of(&members[0]), end..end + members.len());
            end = places.end;
            old_start += old.members[old_start..].iter().take_while(|it| span_of(it) < span).count();
            let before = old.part(old_start..old.count()).take_while(|it| span_of(&it.0) == span);
            (span, before.ne(self.part(places.clone())).then_some(places))
        })
    }

    fn part(&self, places: Range<usize>) -> impl Iterator<Item = (ValidatorIndex, u64)> {
        places.map(|at| (self.members[at], self.stakes[at]))
    }

    fn hash<'a>(
        &self,
        block: Range<usize>,
        key: &impl Fn(ValidatorIndex) -> Option<&'a PublicKey>,
    ) -> Levels {
        let members = self.part(block).map(|it| member(it, key));
        Levels::above(
            members.map(|it| (it.index as usize, leaf(&it.pubkey, it.stake))).collect(),
            0,
            BLOCK_HEIGHT,
        )
    }
}

fn member<'a>(
    (index, stake): (ValidatorIndex, u64),
    key: &impl Fn(ValidatorIndex) -> Option<&'a PublicKey>,
) -> Member {
    Member { index: index.into(), pubkey: key(index).expect(HAS_KEY).into(), stake }
}
