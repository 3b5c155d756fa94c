//! The first step: all that can be judged from one node's records alone.

mod answers;
mod asks;
mod bench;
mod ceiling;
mod clients;
mod duty;
mod intake;
mod life;
mod pile;
mod quorum;
mod signing;
mod taps;
mod turn;

use std::collections::BTreeMap;
use std::sync::Arc;

use bench::Bench;
use duty::Duty;
use intake::Intake;
use life::Lives;
use pile::{Pile, Traced};

use crate::clause::Clause;
use crate::record::{Entry, Event, Micros, NodeId, Process, Record, Run, Signable, SigningStep, Slot};
use crate::summary::{CURVE_POINTS, LinkChange, Readied};
use crate::timeline::{MS, RESTART_GRACE, Span, Troubles};
use crate::{Duties, Summary, Verifier};

/// Judges one node, slot by slot. It keeps only the records of open slots, and the signer's history.
pub struct NodeJudge {
    run: Arc<Run>,
    node: NodeId,
    hostile_since: Micros,
    troubles: Troubles,
    lives: Lives,
    signer: signing::History,
    /// The earliest slot that is not closed yet.
    open: Slot,
    piles: BTreeMap<Slot, Pile>,
}

impl NodeJudge {
    /// A judge for one of the run's nodes.
    pub fn new(run: Arc<Run>, node: NodeId) -> Self {
        let attacks = run.attacks.iter().filter(|attack| attack.nodes.contains(&node));
        Self {
            hostile_since: attacks.map(|attack| attack.from).min().unwrap_or(Micros::MAX),
            troubles: Troubles::of(&run, node),
            lives: Lives::default(),
            signer: signing::History::default(),
            open: run.first_slot,
            piles: BTreeMap::new(),
            run,
            node,
        }
    }

    /// Takes a record of any slot. The node's own trace must come in the order in which it happened.
    pub fn push(&mut self, record: Record) {
        let Record { at, entry } = record;
        match entry {
            Entry::Process(change) => self.lives.note(at, change),
            Entry::Synced => self.signer.note_sync(at),
            _ => {}
        }
        // An attacker's word on itself is no evidence.
        if at >= self.hostile_since && !matches!(entry, Entry::Attacked { .. } | Entry::Cost(_)) {
            // But an attack that broke down has tested nothing.
            match entry {
                Entry::Lost { count } => {
                    self.damaged(at, format!("the attacker lost {count} frames or records"))
                }
                Entry::Process(Process::Died) => self.damaged(at, "the attacker ended by itself".to_owned()),
                _ => {}
            }
            return;
        }
        if let Entry::Signer(signing) = &entry
            && let (Signable::Vote(data), SigningStep::Released(signature)) = (&signing.what, &signing.step)
            && (self.open..=self.run.last_slot()).contains(&data.slot)
        {
            self.piles.entry(data.slot).or_default().released.insert(*signature);
        }
        match pile::slot_of(&entry) {
            Some(slot) if slot > self.run.last_slot() => {}
            Some(slot) if slot >= self.open => self.piles.entry(slot).or_default().add(at, entry),
            Some(_) => self.pile_at(at).stale.push((at, entry)),
            None => self.pile_at(at).add(at, entry),
        }
    }

    /// Notes that the records are damaged from some time on. This fails the run.
    pub(crate) fn damaged(&mut self, at: Micros, how: String) {
        self.pile_at(at).damage.push((at, how));
    }

    /// Whether a trace may end after this record, or with none: a fault killed that life, or it is an attacker's.
    pub(crate) fn may_end_abruptly(&self, last_at: Option<Micros>) -> bool {
        let rest_of_life = match last_at {
            Some(at) => {
                Span::new(self.lives.started(at).unwrap_or(0), self.next_start(at).unwrap_or(Micros::MAX))
            }
            None => Span::new(0, Micros::MAX),
        };
        self.hostile_since != Micros::MAX || self.lives.killed_in(rest_of_life)
    }

    pub(crate) fn next_start(&self, after: Micros) -> Option<Micros> {
        self.lives.starts().find(|&start| start > after)
    }

    /// How many lives lasted long enough that each must have left a trace.
    pub(crate) fn long_lives(&self) -> usize {
        self.lives
            .starts()
            .filter(|&born| !self.lives.killed_in(Span::new(born, born + RESTART_GRACE)))
            .count()
    }

    /// Judges a slot. Call it for each slot in turn, once the slot is over and its aggregates have been read.
    pub fn close(&mut self, duties: &Duties, verifier: &dyn Verifier) -> Summary {
        let (slot, moments) = (duties.slot(), duties.moments);
        self.open = slot + 1;
        let mut pile = self.piles.remove(&slot).unwrap_or_default();
        pile.signings.sort_by_key(|(at, _)| *at);
        pile.readings.sort_by_key(|(at, _)| *at);

        let mut summary = Summary::default();
        (summary.node, summary.slot) = (self.node, slot);
        summary.counters = std::mem::take(&mut pile.counters);
        summary.cost = pile.cost.clone();
        summary.restarted =
            self.lives.started(moments.third).filter(|_| self.lives.life_at(moments.third) > 1);
        [summary.below_minimum, summary.below_minimum_by_end] =
            [moments.deadline, moments.end].map(|until| {
                self.run.nodes.get(self.node as usize).is_some_and(|node| {
                    node.below_minimum
                        || self.troubles.below_minimum(node.cores, Span::new(moments.start, until))
                })
            });
        let mut down = self.lives.down();
        down.push(Span::new(self.hostile_since, Micros::MAX));
        summary.down = down.iter().copied().filter(|down| down.overlaps(moments.whole())).collect();

        let (run, troubles, lives) = (&*self.run, &self.troubles, &self.lives);
        let mut bench = Bench {
            run,
            duties,
            verifier,
            troubles,
            lives,
            down,
            summary,
            at: moments.start,
            committee: None,
        };
        for (at, how) in &pile.damage {
            bench.turn_to(*at, None);
            bench.require(Clause::Complete, false, || how.clone());
        }
        if self.hostile_since <= moments.start {
            return bench.summary;
        }
        for (at, signing) in &pile.signings {
            bench.turn_to(*at, None);
            self.signer.judge(&mut bench, signing);
        }
        bench.summary.asks = asks::judge(&mut bench, &self.signer, &pile.signings);
        judge_duties(&mut bench, &pile);
        judge_stale(&mut bench, &pile);
        judge_conduct(&mut bench, &pile);
        ceiling::judge(&mut bench, &pile.cost);
        bench.summary
    }

    fn pile_at(&mut self, at: Micros) -> &mut Pile {
        self.piles.entry(self.run.slot_at(at).min(self.run.last_slot()).max(self.open)).or_default()
    }
}

fn judge_duties(bench: &mut Bench<'_>, pile: &Pile) {
    let duties = bench.duties;
    let (committees, values) = (0..duties.committees.len() as u32, duties.values().len());
    let fresh = || committees.clone().map(|committee| Duty::new(committee, values)).collect::<Vec<_>>();
    let mut intakes: Vec<_> = committees.clone().map(|committee| Intake::new(committee, values)).collect();
    let (mut life, mut state) = (0, fresh());
    for (at, traced) in &pile.trace {
        // A new life remembers nothing of the slot.
        if std::mem::replace(&mut life, bench.lives.life_at(*at)) != life {
            state = fresh();
        }
        match traced {
            Traced::Link { peer, up } => {
                state.iter_mut().for_each(|duty| duty.reconnected(*peer));
                bench.summary.links.push(LinkChange {
                    at: duties.moments.offset(*at),
                    peer: Some(*peer),
                    up: *up,
                });
            }
            Traced::Duty { committee, event } => {
                bench.turn_to(*at, Some(*committee));
                match state.get_mut(*committee as usize) {
                    Some(duty) => duty.replay(bench, &mut intakes[*committee as usize], event),
                    None => drop(bench.require(Clause::Complete, false, || "no such committee".to_owned())),
                }
            }
        }
    }
    for born in bench.lives.starts().filter(|&born| duties.moments.whole().contains(born)) {
        let at = duties.moments.offset(born);
        let place = bench.summary.links.partition_point(|change| change.at < at);
        bench.summary.links.insert(place, LinkChange { at, peer: None, up: false });
    }
    owe_releases(bench, &mut intakes, pile);
    for (at, submission) in &pile.submissions {
        bench.turn_to(*at, Some(submission.committee));
        if let Some(intake) = intakes.get_mut(submission.committee as usize) {
            clients::judge_submission(bench, intake, submission);
        }
    }
    taps::owe_received(bench, &mut intakes, &pile.received);
    taps::judge_sent(bench, &intakes, &pile.heard);
    taps::judge_verifier(bench, pile);
    clients::judge_readings(bench, &mut intakes, &pile.readings);
    draw_curve(bench, &intakes);
    bench.summary.readied = pile.readied.iter().filter_map(|&at| readied(bench, &intakes, at)).collect();
    bench.summary.duties = intakes.into_iter().map(|intake| intake.finish(bench)).collect();
}

/// What the node's signer released is owed, whether or not the node's trace admits to it.
fn owe_releases(bench: &mut Bench<'_>, intakes: &mut [Intake<'_>], pile: &Pile) {
    let duties = bench.duties;
    for (at, signing) in &pile.signings {
        let (Signable::Vote(data), SigningStep::Released(_)) = (&signing.what, &signing.step) else {
            continue;
        };
        let Some(value) = duties.value_saying(data) else { continue };
        for (committee, seats) in duties.seats_of(&signing.validators) {
            bench.turn_to(*at, Some(committee));
            intakes[committee as usize].released(bench, value, seats);
        }
    }
}

/// What a node lacked as it said that it was ready, if its own clock had not ended the slot by then.
fn readied(bench: &Bench<'_>, intakes: &[Intake<'_>], at: Micros) -> Option<Readied> {
    let born =
        bench.lives.started(at).filter(|_| bench.troubles.clock(at).1.max(at) < bench.duties.moments.end)?;
    let lacks = intakes.iter().zip(&bench.duties.committees).map(|(intake, committee)| {
        committee.tickets.timely.minus(&committee.tickets.of_each(&intake.held(Span::new(born, at + 1))))
    });
    Some(Readied { born, at, lacks: lacks.collect() })
}

/// Notes how the count of held votes grew, and when it made a quorum.
fn draw_curve(bench: &mut Bench<'_>, intakes: &[Intake<'_>]) {
    let moments = bench.duties.moments;
    let born = bench.lives.started(moments.third).unwrap_or(0);
    let growth = intakes.iter().flat_map(|intake| &intake.growth).filter(|growth| growth.at >= born);
    let mut growth: Vec<_> = growth.map(|growth| (moments.offset(growth.at), growth.unseen)).collect();
    growth.sort_unstable();
    let validators: usize = bench.duties.committees.iter().map(|committee| committee.size()).sum();
    let (mut held, mut curve) = (0, vec![0; CURVE_POINTS]);
    for (at, more) in growth {
        let point = u64::from(at) * CURVE_POINTS as u64 / bench.run.slot_length();
        // Seats that do not exist have broken a clause already.
        let more = more.min(validators - held);
        curve[(point as usize).min(CURVE_POINTS - 1)] += more as u32;
        held += more;
        if 3 * held >= 2 * validators {
            bench.summary.quorum.get_or_insert(at);
        }
    }
    if !bench.duties.chain.stake.is_empty() {
        bench.summary.quorum = quorum::reached_at(bench.duties, intakes, born).map(|at| moments.offset(at));
    }
    bench.summary.curve = curve;
}

/// Records of slots that were closed before they came, or that lie before the run.
fn judge_stale(bench: &mut Bench<'_>, pile: &Pile) {
    for (at, entry) in &pile.stale {
        bench.turn_to(*at, None);
        match entry {
            Entry::Submitted(submission) => drop(clients::judge_if_over(bench, submission)),
            Entry::Duty {
                slot,
                event: Event::Accepted { message, .. } | Event::Kept { message, .. },
                ..
            } => {
                let over = bench.clock_passed(bench.run.moments(*slot).end, *at);
                bench.require(Clause::OverDropped, !over, || {
                    format!("took seats {:?} of ended slot {slot}", message.members)
                });
            }
            _ => {}
        }
    }
}

/// Bans, deaths, and costs that are not recorded.
fn judge_conduct(bench: &mut Bench<'_>, pile: &Pile) {
    /// How long a launcher may take to bring a node back after its fault.
    const RELAUNCH: Micros = 1_000 * MS;
    let (duties, troubles) = (bench.duties, bench.troubles);
    for &(at, peer) in &pile.bans {
        bench.turn_to(at, None);
        bench.count("bans", 1);
        bench.require(Clause::NoHonestBan, !duties.is_honest(peer, at), || {
            format!("banned honest node {peer}")
        });
    }
    for &(at, _) in pile.changes.iter().filter(|(_, change)| *change == Process::Died) {
        bench.turn_to(at, None);
        bench.require(Clause::DownByFault, false, || "its process ended by itself".to_owned());
    }
    if duties.slot() < bench.run.first_scored_slot() {
        return;
    }

    let whole = duties.moments.whole();
    let held_down = troubles.during(whole.widened(RELAUNCH, RELAUNCH)).filter(|(_, kind)| kind.holds_down());
    let mut excuses: Vec<_> = held_down.map(|(fault, _)| fault.widened(20 * MS, RELAUNCH)).collect();
    excuses.sort_by_key(|excuse| excuse.from);
    let unexcused = bench.lives.down().into_iter().filter(|down| down.overlaps(whole)).find_map(|down| {
        let excused_until = |at: Micros, excuse: &Span| if excuse.contains(at) { excuse.until } else { at };
        Some(excuses.iter().fold(down.from.max(whole.from), excused_until))
            .filter(|&at| at < down.until.min(whole.until))
    });
    bench.turn_to(unexcused.unwrap_or(whole.from), None);
    bench.require(Clause::DownByFault, unexcused.is_none(), || {
        "it was not running, and no fault says why".to_owned()
    });

    let is_steady = bench.is_up(whole.widened(bench.run.slot_length(), bench.run.slot_length()));
    taps::judge_counters(bench, &pile.counted, is_steady);
    if is_steady {
        let cost = &pile.cost;
        let known = [cost.bytes_sent, cost.frames_sent, cost.cpu_us, cost.signatures_checked]
            .iter()
            .all(Option::is_some);
        bench.require(Clause::Complete, known, || format!("its costs are not all recorded: {cost:?}"));
    }
}
