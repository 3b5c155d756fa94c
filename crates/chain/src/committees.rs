//! The committees of one epoch.

use std::sync::OnceLock;

use tree_hash::Hash256;
use types::{Epoch, Slot, Spec, ValidatorIndex};

use crate::{Validators, shuffle};

/// Where one validator votes in an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Assignment {
    /// The duty's slot.
    pub slot: Slot,
    /// The duty's committee.
    pub committee: u32,
    /// Its bit in that committee's bitlists.
    pub position: u32,
    /// The committee's size.
    pub committee_len: u32,
}

/// The active validators of an epoch, shuffled and cut as by the consensus spec's `compute_committee`.
#[derive(Debug)]
pub struct Committees {
    epoch: Epoch,
    first_slot: Slot,
    slots: u64,
    per_slot: u32,
    shuffled: Vec<ValidatorIndex>,
    /// Each validator's place in `shuffled`; built when first needed.
    places: OnceLock<Vec<u32>>,
}

impl PartialEq for Committees {
    fn eq(&self, other: &Self) -> bool {
        (self.epoch, self.per_slot, &self.shuffled) == (other.epoch, other.per_slot, &other.shuffled)
    }
}

const INACTIVE: u32 = u32::MAX;

impl Committees {
    /// Shuffles the validators that are active in `epoch`.
    pub fn draw(spec: &Spec, epoch: Epoch, seed: &Hash256, validators: &Validators) -> Self {
        let mut indices: Vec<_> = validators.active_in(epoch).into_iter().map(u32::from).collect();
        shuffle(&mut indices, seed);
        Self::cut(spec, epoch, spec.committees_per_slot, indices.into_iter().map(ValidatorIndex).collect())
    }

    /// Cuts validators that are shuffled already into `per_slot` committees for each slot.
    pub fn cut(spec: &Spec, epoch: Epoch, per_slot: u32, shuffled: Vec<ValidatorIndex>) -> Self {
        Self {
            epoch,
            first_slot: spec.first_slot(epoch),
            slots: spec.slots_per_epoch,
            per_slot,
            shuffled,
            places: OnceLock::new(),
        }
    }

    /// The epoch that they were drawn for.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// How many committees each slot has.
    pub fn per_slot(&self) -> u32 {
        self.per_slot
    }

    /// The members of all committees, one after another.
    pub(crate) fn members(&self) -> &[ValidatorIndex] {
        &self.shuffled
    }

    /// A duty's members, in bitlist order. Empty if this epoch has no such duty.
    pub fn committee(&self, slot: Slot, committee: u32) -> &[ValidatorIndex] {
        match slot.since(self.first_slot) {
            Some(offset) if offset < self.slots && committee < self.per_slot => {
                let number = offset * u64::from(self.per_slot) + u64::from(committee);
                &self.shuffled[self.start(number)..self.start(number + 1)]
            }
            _ => &[],
        }
    }

    /// All committees of `slot`, in order.
    pub fn of_slot(&self, slot: Slot) -> impl Iterator<Item = &[ValidatorIndex]> {
        (0..self.per_slot).map(move |committee| self.committee(slot, committee))
    }

    /// Where `validator` votes; `None` if it is unknown or not active.
    pub fn assignment(&self, validator: ValidatorIndex) -> Option<Assignment> {
        let place = *self.places().get(validator.index()).filter(|place| **place != INACTIVE)?;
        // The last committee that starts at or before this place.
        let number = ((u64::from(place) + 1) * self.count() - 1) / self.shuffled.len() as u64;
        let start = self.start(number);
        Some(Assignment {
            slot: self.first_slot.saturating_add(number / u64::from(self.per_slot)),
            committee: (number % u64::from(self.per_slot)) as u32,
            position: place - start as u32,
            committee_len: (self.start(number + 1) - start) as u32,
        })
    }

    fn count(&self) -> u64 {
        self.slots * u64::from(self.per_slot)
    }

    fn start(&self, number: u64) -> usize {
        (self.shuffled.len() as u64 * number / self.count()) as usize
    }

    fn places(&self) -> &[u32] {
        self.places.get_or_init(|| {
            let len = self.shuffled.iter().max().map_or(0, |last| last.index() + 1);
            let mut places = vec![INACTIVE; len];
            for (place, validator) in self.shuffled.iter().enumerate() {
                places[validator.index()] = place as u32;
            }
            places
        })
    }
}
