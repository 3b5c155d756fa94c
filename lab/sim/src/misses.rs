//! Traces some of a slot's misses to their causes, from the diaries that its verdict was made of.

use std::collections::{BTreeMap, VecDeque};

use check::Lack;
use check::record::{Event as Step, Source};
use rayon::prelude::*;
use types::{NodeId, Slot};

use super::diary::{self, Pages};
use super::library::Library;
use super::trace::{Stage, describe};
use super::world::World;
use super::{Address, Micros};

/// A slot's first steps are handed over with the slot before.
const HANDOVERS_KEPT: usize = 2;

/// The last handovers of all diaries, by node, each with the library that it points into.
#[derive(Default)]
pub(super) struct Archive(VecDeque<(Vec<Pages>, Library)>);

/// One duty's steps at all honest nodes, in order of time.
type Steps = Vec<(Micros, Address, Step)>;

impl Archive {
    pub(super) fn keep(&mut self, pages: Vec<Pages>, library: Library) {
        self.0.truncate(HANDOVERS_KEPT - 1);
        self.0.push_front((pages, library));
    }

    /// Tells of as many `lacks` of each kind as the options ask for.
    pub(super) fn trace(&self, world: &World, slot: Slot, lacks: &[Lack]) -> String {
        let of_kind = |is_late| lacks.iter().filter(move |it| it.is_late == is_late);
        let chosen = [false, true].map(|is_late| of_kind(is_late).take(world.options.trace_misses));
        let chosen = Vec::from_iter(chosen.into_iter().flatten());
        let Some(view) = world.view(slot).filter(|_| !chosen.is_empty()) else { return String::new() };
        let duties = self.steps(slot, |committee| chosen.iter().any(|it| it.committee == committee));
        let tell = |lack: &&Lack| {
            let (topology, slot_start) = (view.topology(), world.slot_start(slot));
            let stage = Stage { topology, committee: lack.committee as _, slot_start };
            tell(&stage, slot, lack, duties.get(&lack.committee).map_or(&[], |steps| steps))
        };
        chosen.iter().map(tell).collect()
    }

    fn steps(&self, slot: Slot, is_chosen: impl Fn(u32) -> bool + Sync) -> BTreeMap<u32, Steps> {
        let mut duties = BTreeMap::<_, Steps>::new();
        for (diaries, library) in self.0.iter().rev() {
            let steps: Vec<_> =
                diaries.par_iter().map(|it| diary::steps(it, library, slot, &is_chosen)).collect();
            for (node, steps) in (0..).zip(steps) {
                for (at, committee, step) in steps {
                    duties.entry(committee).or_default().push((at, node, step));
                }
            }
        }
        duties.values_mut().for_each(|steps| steps.sort_by_key(|(at, ..)| *at));
        duties
    }
}

/// How far the vote spread, the way that it took towards the node, and all that the node did in that duty.
fn tell(stage: &Stage, slot: Slot, lack: &Lack, steps: &[(Micros, Address, Step)]) -> String {
    let &Lack { is_late, node: victim, committee, seat } = lack;
    let mut counted = BTreeMap::new();
    for (at, node, step) in steps.iter().filter(|(.., step)| holds(step, seat)) {
        if let Step::Accepted { from, .. } = step {
            counted.entry(*node).or_insert((*at, *from));
        }
    }
    let merges = |node: Address| stage.topology.merges(NodeId(node), stage.committee);
    let spread = |is_chosen: &dyn Fn(Address) -> bool| {
        let mut times = Vec::from_iter(counted.iter().filter(|it| is_chosen(*it.0)).map(|it| it.1.0));
        times.sort_unstable();
        let ms = |place: usize| stage.ms(times[place]);
        match times.len() {
            0 => "none".to_owned(),
            all => {
                format!("{all}, from {:.0} to {:.0} ms, half by {:.0}", ms(0), ms(all - 1), ms((all - 1) / 2))
            }
        }
    };
    let when = if is_late { "at the slot's end" } else { "at two-thirds slot" };
    let mut text = format!(
        "Slot {slot}, committee {committee}: node {victim} ({}) lacked seat {seat} {when}.\n\
         Mergers that counted it: {}. All nodes: {}.\n",
        stage.place(victim),
        spread(&merges),
        spread(&|_| true),
    );

    // If it never came, the way ends at the nearest node that had it: a merger of the same row, or else the last of all.
    let row = |node| stage.topology.row_of(NodeId(node));
    let nearness = |&(&node, &(at, _)): &(&Address, &(Micros, Source))| {
        (node == victim, merges(node) && row(node) == row(victim), at)
    };
    let giver = |node: &Address| match counted.get(node)? {
        (_, Source::Peer(peer)) => Some(*peer),
        _ => None,
    };
    let end = counted.iter().max_by_key(nearness).map(|(node, _)| *node);
    let way = Vec::from_iter(std::iter::successors(end, giver).take(counted.len() + 1).chain([victim]));
    let is_shown = |(_, node, step): &&(Micros, Address, Step)| {
        let is_elsewhere = match step {
            Step::Answered { to: peer, .. } | Step::AskedBy { from: peer, .. } => !way.contains(peer),
            _ => false,
        };
        // Where no node counted it, its few steps are all shown.
        let is_on_its_way = holds(step, seat) && (end.is_none() || way.contains(node));
        !is_elsewhere && (*node == victim || is_on_its_way)
    };
    let mut shown = Vec::from_iter(steps.iter().filter(is_shown).cloned());
    shown.dedup_by(|next, last| match (&next.2, &mut last.2) {
        (Step::Forwarded { to: more, message: same }, Step::Forwarded { to, message })
            if (next.0, next.1) == (last.0, last.1) && same == message =>
        {
            to.extend(more);
            true
        }
        _ => false,
    });
    for (at, node, step) in shown {
        let mark = if holds(&step, seat) { '*' } else { ' ' };
        text += &stage.line(at, node, &format!("{mark} {}", describe(&step, false)));
    }
    text + "\n"
}

/// Whether the step's message has this seat, or its request asks for it.
fn holds(step: &Step, seat: u32) -> bool {
    match step {
        Step::Arrived { message, .. }
        | Step::Checking { message, .. }
        | Step::Accepted { message, .. }
        | Step::Kept { message, .. }
        | Step::Forwarded { message, .. }
        | Step::Answered { message, .. } => message.members.contains(seat),
        Step::Asked { wanted, .. } | Step::AskedBy { wanted, .. } => wanted.contains(seat),
        Step::Evidence(_) => false,
    }
}

#[cfg(test)]
mod tests {
    use scenario::Scenario;

    use crate::{Finished, Options, simulate};

    /// No core could deliver with so much loss.
    const LOSSY: &str = r#"
        name = "lossy"
        slots = 2
        warmup_slots = 1
        chain = { validators = 480, committees = 4 }
        operators = { nodes = 24 }
        protocol = { row_size = 8 }
        votes = { release_ms = [100, 200], late = { share = 0.3, release_ms = [2900, 2990] } }
        network = { regions = { one = 1 }, rtt_ms = { one-one = 380 }, loss = 0.7 }
    "#;

    fn run(trace_misses: usize) -> Finished {
        simulate(Scenario::parse(LOSSY).unwrap(), Options { trace_misses, ..Options::default() }, |_| {})
    }

    #[test]
    fn a_traced_miss_shows_the_votes_way_from_its_signer_and_changes_no_figure() {
        let (plain, traced) = (run(0), run(2));
        assert_eq!((plain.report.to_json(), plain.misses.as_str()), (traced.report.to_json(), ""));
        let stories = Vec::from_iter(traced.misses.split_terminator("\n\n"));
        let of_kind = |when| stories.iter().filter(|it| it.lines().next().unwrap().ends_with(when)).count();
        assert_eq!(["at two-thirds slot.", "at the slot's end."].map(of_kind), [4, 4], "{}", traced.misses);
        for story in stories {
            assert!(story.contains("* accepted  from Signer"), "{story}");
            let victim = story.split(' ').nth(5).unwrap();
            let deadline = if story.contains("at two-thirds slot.") { 2666.0 } else { 4000.0 };
            let steps = story.lines().skip(2).map(|line| (Vec::from_iter(line.split_whitespace()), line));
            let mut counts_it =
                steps.filter(|(words, line)| words[2] == victim && line.contains("* accepted"));
            assert!(counts_it.all(|(words, _)| words[0].parse::<f64>().unwrap() > deadline), "{story}");
        }
    }
}
