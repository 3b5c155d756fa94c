//! The same scenario in slots of another length.

use super::{Late, Scenario};

impl Scenario {
    /// Votes are cast at the same shares of the new slot, and faults, attacks and phases are counted in slots already.
    /// What the world decides stays: round trips, bandwidth, CPU, skews, syncs, and attackers' rates.
    pub fn scaled_to(mut self, slot_ms: u64) -> Self {
        let (old, new) = (self.chain.slot_ms as f64, slot_ms as f64);
        let scale = |release_ms: &mut Option<[f64; 2]>, late: &mut Option<Late>| {
            let late = late.iter_mut().map(|late| &mut late.release_ms);
            // Not rounded: 1,333 ms of 4,000 is timely, and 500 of 1,500 only just.
            late.chain([release_ms]).flatten().flatten().for_each(|ms| *ms = *ms * new / old);
        };
        scale(&mut self.votes.release_ms, &mut self.votes.late);
        self.phases.iter_mut().for_each(|phase| scale(&mut phase.release_ms, &mut phase.late));
        self.chain.slot_ms = slot_ms;
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn votes_keep_their_share_of_the_slot_and_nothing_else_changes() {
        let scenario = |slot_ms: u64, [a, b, c, d]: [f64; 4]| {
            let votes = format!("release_ms = [{a}, {b}], late = {{ share = 0.1, release_ms = [{c}, {d}] }}");
            let text = format!(
                "name = 't'\nchain.slot_ms = {slot_ms}\noperators.nodes = 4\nvotes = {{ {votes} }}\n\
                 phase = [{{ at = 1, for = 1, {votes} }}, {{ at = 2, for = 1, absent = 0.5 }}]\n\
                 network = {{ regions.eu = 1, rtt_ms.eu-eu = 80, jitter_ms = 5, node_mbit_s = 50 }}\n\
                 fault = [{{ kind = 'clock-skew', at = 0.5, for = 2, ms = 70 }}]\n\
                 attack = [{{ kind = 'junk', at = 1, for = 1, per_second = 100 }}]"
            );
            Scenario::parse(&text).unwrap()
        };
        let usual = scenario(4000, [400.0, 1333.0, 1500.0, 4400.0]);
        assert_eq!(usual.scaled_to(1500), scenario(1500, [150.0, 499.875, 562.5, 1650.0]));
    }
}
