//! Notices when a node has to ask for far more votes than it is used to, as when a policer begins on its line.

/// So many more asks in a window are no sign of anything.
const FEW: f64 = 4.0;
/// How much of the usual count each window makes.
const WEIGHT: f64 = 0.25;

#[derive(Default)]
pub(super) struct Losses {
    asks: u64,
    usual: f64,
}

impl Losses {
    /// Ends a window, given all asks so far. Losses that last become the usual.
    pub(super) fn have_risen(&mut self, asks: u64) -> bool {
        let new = (asks - std::mem::replace(&mut self.asks, asks)) as f64;
        let have_risen = new > 2.0 * self.usual + FEW;
        self.usual += WEIGHT * (new - self.usual);
        have_risen
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_start_of_a_loss_is_a_rise() {
        let mut losses = Losses::default();
        let rises = [0, 3, 3, 43, 83, 123, 163, 203].map(|asks| losses.have_risen(asks));
        assert_eq!(rises, [false, false, false, true, true, true, false, false]);
    }
}
