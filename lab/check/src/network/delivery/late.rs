//! The votes that came by three-quarters slot, and where they were at its end.

use std::cell::OnceCell;

use rustc_hash::FxHashMap;

use super::Referee;
use crate::clause::{Clause, Verdicts};
use crate::record::{NodeId, Runs};
use crate::summary::Doubt::{self, Harsh, Lenient};

impl Referee<'_> {
    /// Takes the coverage at the slot's end within one group, and sees that late votes left their first node.
    pub(super) fn judge_end(&mut self, group: &[NodeId], excused: &mut Runs) {
        let holdings: Vec<_> = group.iter().filter_map(|&node| Some((node, self.holding(node)?))).collect();
        let [due, surely_due] = [Harsh, Lenient].map(|doubt| self.due_by_end(group, doubt));
        self.delivery.is_end_in_doubt |= due != surely_due;
        // Of the fewest votes that may have been due it lacks the most, so that coverage is never overstated.
        let votes = surely_due.len();
        let owed = || holdings.iter().filter(|(node, _)| self.scene.is_owed[*node as usize]);
        let at_end =
            owed().map(|(node, holding)| (*node, votes, holding.lacks_at_end.intersection(&due).len()));
        self.delivery.at_end.extend(at_end.collect::<Vec<_>>());

        let mut verdicts = Verdicts::default();
        for (node, holding) in &holdings {
            let late = holding.by_three_quarters.direct.minus(&holding.by_third.direct).intersection(&due);
            // Attackers' votes are left to the clause that asks for every node.
            let late = late.minus(&self.stolen);
            let mut others = owed().filter(|(other, _)| other != node).peekable();
            if late.is_empty() || others.peek().is_none() {
                continue;
            }
            let mut unspread = late;
            while !unspread.is_empty()
                && let Some((_, other)) = others.next()
            {
                unspread = unspread.intersection(&other.lacks_at_end);
            }
            if !unspread.is_empty() {
                let others = owed().filter(|(other, _)| other != node).map(|(_, other)| *other);
                let stuck = self.stuck_for_all(&self.splitters(*node, group), others, &unspread);
                self.delivery.are_excuses_in_doubt |= stuck.is_none() && self.scene.duties.disturbed;
                let stuck = stuck.unwrap_or_default();
                excused.add(&stuck);
                unspread = unspread.minus(&stuck);
            }
            verdicts.judge(Clause::LateSpread, unspread.is_empty(), || {
                let detail = format!(
                    "no other node counted its late votes of validators {:?}",
                    self.validators(&unspread)
                );
                self.finding(Clause::LateSpread, *node, self.scene.duties.moments.end, detail)
            });
        }
        self.delivery.verdicts.absorb(&verdicts, 2);
    }

    /// Sees that each node of a group that stays fit and connected ends the slot with every late vote of that group.
    pub(super) fn judge_late_delivery(&mut self, group: &[NodeId], excused: &mut Runs) {
        let (scene, tickets) = (self.scene, &self.committee.tickets);
        // What came by one-third slot is judged at two-thirds.
        let timely = self.reached_by_third(group.iter().copied(), Lenient);
        let late = self.due_by_end(group, Harsh).minus(&timely).minus(&self.dishonest_by_end);
        if late.is_empty() {
            return;
        }
        let splitters = self.splitters(group[0], group);
        let splittable = self.splittable(&splitters);
        let (sums, mut stuck_for) = (OnceCell::new(), FxHashMap::default());
        let mut verdicts = Verdicts::default();
        for &node in group.iter().filter(|&&node| scene.is_owed[node as usize]) {
            let Some(holding) = self.holding(node) else { continue };
            // Votes that were planned to be timely, and all came late, leave the deadline untried.
            self.delivery.is_any_owed |= tickets.timely.is_empty();
            let mut lacks = holding.lacks_at_end.intersection(&late);
            if !lacks.is_subset(&splittable) {
                if let Some(sums) =
                    sums.get_or_init(|| self.sums(&splitters, &splittable, |it| &it.late_pieces))
                {
                    let held = tickets.all.minus(&holding.lacks_at_end).minus(&splittable);
                    let stuck: &Runs = stuck_for.entry(held).or_insert_with_key(|held| sums.stuck(held));
                    excused.add(&lacks.intersection(stuck));
                    lacks = lacks.minus(stuck);
                } else {
                    self.delivery.are_excuses_in_doubt |= scene.duties.disturbed;
                }
            }
            self.note_lack(node, &lacks, true);
            verdicts.judge(Clause::LateDelivered, lacks.is_empty(), || {
                let detail = format!(
                    "ended the slot without the late votes of validators {:?}",
                    self.validators(&lacks)
                );
                self.finding(Clause::LateDelivered, node, scene.duties.moments.end, detail)
            });
        }
        self.delivery.verdicts.absorb(&verdicts, 2);
    }

    /// Counts, for each node of one group, the votes that were asked for in it and that the node never counted. Those
    /// that a signer was right to refuse are left out.
    pub(super) fn count_endless_waits(&mut self, group: &[NodeId]) {
        let (scene, committee) = (self.scene, self.committee);
        let is_due = |&(ticket, ballot): &(u32, u32)| {
            let validator = committee.validators()[committee.tickets.seat(ticket) as usize];
            scene.asks[ballot as usize].is_some_and(|ask| !ask.excused.contains(validator))
                && group.binary_search(&scene.source(ballot)).is_ok()
        };
        let due = scene.duties.starts.awaited(self.index).filter(is_due);
        let due = Runs::in_order(due.map(|(ticket, _)| ticket..ticket + 1));
        let waiting = group.iter().filter(|&&node| scene.is_owed[node as usize]);
        let lacks =
            waiting.filter_map(|&node| Some(self.holding(node)?.lacks_at_end.intersection(&due).len()));
        self.delivery.never_counted += lacks.sum::<usize>() as u64;
    }

    /// The votes that had reached a group by three-quarters slot.
    fn due_by_end(&self, group: &[NodeId], doubt: Doubt) -> Runs {
        let mut due = Runs::default();
        for holding in group.iter().filter_map(|&node| self.holding(node)) {
            holding.by_three_quarters.add_to(&mut due, doubt);
            due.add(&holding.in_ended_life.minus(self.lost(doubt)));
        }
        self.honest(&due)
    }
}
