//! Keys that are added while the signer runs.
//!
//! A key that arrives may have been signing elsewhere until that moment, and its seals do not travel with it. So it
//! gets a [`Horizon`] of its own, as if the signer had just started on an empty disk.

use chain::Monotonic;

use crate::horizon::Horizon;
use crate::record::KeySet;
use crate::{Progress, Refusal};

/// Beyond this many, a lot takes the horizon of the next once that has passed. So there are at most as many more as an
/// epoch has slots, and one for each epoch in which keys came and that the chain has not justified.
const MAX_LOTS: usize = 16;

/// The keys that came after the start, in lots, each with its horizon.
#[derive(Default)]
pub(crate) struct Arrivals(Vec<(KeySet, Horizon)>);

impl Arrivals {
    pub(crate) fn add(&mut self, mut keys: KeySet, horizon: Horizon) {
        if let Some((same_slot, _)) = self.0.pop_if(|(_, last)| last.begins_as(&horizon)) {
            keys |= same_slot;
        }
        self.0.push((keys, horizon));
        while self.0.len() > MAX_LOTS
            && let Some(at) = self.0.windows(2).position(|pair| pair[1].1.can_stand_for(&pair[0].1))
        {
            let (earlier, _) = self.0.remove(at);
            self.0[at].0 |= earlier;
        }
    }

    pub(crate) fn follow(&mut self, progress: Progress, asked_at: Monotonic) {
        self.0.iter_mut().for_each(|(_, horizon)| horizon.follow(progress, asked_at));
    }

    pub(crate) fn lots(&mut self) -> impl Iterator<Item = (&KeySet, &mut Horizon)> {
        self.0.iter_mut().map(|(keys, horizon)| (&*keys, horizon))
    }

    /// The lots that `ask` bars, each with the reason.
    pub(crate) fn barred(&mut self, ask: impl Fn(&mut Horizon) -> Option<Refusal>) -> Vec<(Refusal, KeySet)> {
        self.0.iter_mut().filter_map(|(keys, horizon)| Some((ask(horizon)?, keys.clone()))).collect()
    }
}
