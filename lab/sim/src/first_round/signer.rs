//! A model of the signer: the real one's rules and costs, without its database.
//!
//! It records before it releases, repeats what it has recorded, and after a restart signs nothing new for
//! a slot that an earlier life could have signed. Where a batch cannot be made, it votes with singles.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use adversary::Signable as Statement;
use check::record::{Bytes, Runs, Signable, Signing, SigningStep};
use protocol::{BatchProof, CommitteeIndex, Form, Membership, Message, Point, Value};
use signer::FEW_SINGLES;
use types::{Seat, Seats, Slot, ValidatorIndex};

use crate::stand_in::Key;
use crate::timetable::SlotTable;
use crate::{Micros, StandIn};
use evidence::vote_data;
use scenario::{Ask, Settings};

/// A signer's validators that share a committee and a home, and so can form a batch.
#[derive(Clone, Debug)]
pub(super) struct Group {
    pub(super) committee: CommitteeIndex,
    pub(super) seats: Seats,
}

/// Work for the signer's thread.
#[derive(Debug)]
pub(super) struct Job {
    pub(super) table: Arc<SlotTable>,
    /// An index into the plan's signers.
    pub(super) signer: usize,
    pub(super) task: Task,
    pub(super) asked_at: Micros,
}

#[derive(Debug)]
pub(super) enum Task {
    Seal,
    Announce,
    Vote,
    /// Sign again as singles those of these seats that it has voted with.
    Split(Group),
}

/// What a job has made. None of it leaves before the disk is synced and the signing is paid for.
#[derive(Debug, Default)]
pub(super) struct Made {
    /// The record that it added, which has yet to be synced.
    written: Option<RecordKey>,
    pub(super) signatures: usize,
    pub(super) hashes: usize,
    pub(super) keys: usize,
    pub(super) memberships: Vec<Membership>,
    pub(super) votes: Vec<(Arc<Message>, StandIn)>,
    pub(super) evidence: Vec<Signing>,
    /// What the job goes on to make once this has left.
    pub(super) then: Option<Box<Made>>,
}

impl Made {
    pub(super) fn needs_sync(&self) -> bool {
        self.written.is_some()
    }

    /// One signature for these keys, and so many messages hashed.
    fn charge(&mut self, group: &Group, hashes: usize) {
        self.signatures += 1;
        self.hashes += hashes;
        self.keys += group.seats.len();
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Signed {
    Seals,
    Memberships,
    Votes,
}

/// A slot, a signer of the plan, and what it signed.
type RecordKey = (Slot, usize, Signed);

/// The signing record of one node. Batchers follow from the slot, so it is enough to know what was signed.
#[derive(Debug, Default)]
pub(super) struct Disk {
    written: BTreeMap<RecordKey, Micros>,
    /// The last slot in which an earlier life could have voted.
    horizon: Option<Slot>,
    /// The signers whose large batches' memberships are signed in memory, and for which slot.
    drafted: BTreeMap<usize, Slot>,
    /// The keys that this life knows to be in another signer too.
    pub(super) shared: BTreeSet<ValidatorIndex>,
    /// Those that were known when each slot was sealed. The recorded seals keep a slot's groups as they were.
    sealed_apart: BTreeMap<(Slot, usize), BTreeSet<ValidatorIndex>>,
    pub(super) full: bool,
}

impl Disk {
    /// Forgets what was written from `time` on.
    pub(super) fn roll_back(&mut self, time: Micros) {
        self.written.retain(|_, at| *at < time);
    }

    pub(super) fn bar_up_to(&mut self, horizon: Option<Slot>) {
        self.horizon = horizon;
        self.drafted.clear();
        self.shared.clear();
    }

    pub(super) fn has_voted(&self, slot: Slot, signer: usize) -> bool {
        self.written.contains_key(&(slot, signer, Signed::Votes))
    }

    /// A signer's groups, with the shared keys in groups of their own.
    fn groups(&self, table: &SlotTable, signer: usize) -> Vec<Group> {
        let groups = groups(table, signer);
        let Some(shared) = self.sealed_apart.get(&(table.view.slot, signer)) else { return groups };
        let parts = groups.iter().flat_map(|group| part(table, group, shared));
        parts.filter(|group| !group.seats.is_empty()).collect()
    }

    /// Does a job.
    pub(super) fn sign(&mut self, job: &Job, now: Micros, settings: &Settings) -> Made {
        let (slot, table) = (job.table.view.slot, &*job.table);
        self.written.retain(|(written, ..), _| *written + 2 >= slot);
        let holds = |signed| self.written.contains_key(&(slot, job.signer, signed));
        let (sealed, announced, voted) =
            (holds(Signed::Seals), holds(Signed::Memberships), holds(Signed::Votes));
        self.sealed_apart.retain(|(written, _), _| *written + 2 >= slot);
        if matches!(job.task, Task::Seal) && !sealed {
            self.sealed_apart.insert((slot, job.signer), self.shared.clone());
        }
        let groups = &*self.groups(table, job.signer);
        let batches = || groups.iter().filter(|group| group.seats.len() >= settings.min_batch);
        let is_small = |group: &&Group| group.seats.len() <= settings.announce_up_to;
        let mut pen = Pen { table, made: Made::default() };

        match (&job.task, &table.asks[job.signer]) {
            (Task::Seal, _)
                if batches().next().is_some()
                    && self.record(job, Signed::Seals, now, &mut pen.made).is_ok() =>
            {
                batches().for_each(|group| pen.seal(group));
            }
            (Task::Announce, _) if sealed => {
                let (small, large): (Vec<_>, Vec<_>) = batches().partition(is_small);
                if !small.is_empty() && self.record(job, Signed::Memberships, now, &mut pen.made).is_ok() {
                    small.iter().for_each(|group| pen.made.charge(group, 1));
                    pen.made.memberships = small.iter().map(|group| pen.membership(group)).collect();
                }
                large.iter().for_each(|group| pen.made.then.get_or_insert_default().charge(group, 1));
                self.drafted.insert(job.signer, slot);
            }
            (Task::Vote, Some(ask)) => {
                let value = &table.values[ask.value];
                if let Err(reason) = self.record(job, Signed::Votes, now, &mut pen.made) {
                    pen.made.evidence.push(request(table, ask, SigningStep::Refused(reason.into())));
                    return pen.made;
                }
                let drafted = self.drafted.get(&job.signer) == Some(&slot);
                let mut broken = Vec::new();
                pen.made.hashes += 1;
                for group in groups {
                    let present = voters(table, group, ask);
                    let is_whole = present.seats == group.seats;
                    if !sealed || group.seats.len() < settings.min_batch {
                        pen.singles(&present, value);
                    } else if announced && is_small(&group) {
                        // A second membership would conflict with the one announced.
                        if is_whole {
                            pen.vote(&present, value, Form::Batch(pen.proof(&present)));
                        } else {
                            broken.push(present);
                        }
                    } else if present.seats.contains(batcher(group))
                        && present.seats.len() >= settings.min_batch
                    {
                        // Seals were summed for the whole group, so a smaller one needs its own sum.
                        if !is_whole {
                            pen.made.charge(&present, 0);
                        }
                        if !(is_whole && drafted && !is_small(&group)) {
                            pen.made.charge(&present, 1);
                        }
                        let proof = pen.membership(&present).proof;
                        pen.vote(&present, value, Form::Batch(proof));
                    } else {
                        broken.push(present);
                    }
                }
                if broken.iter().map(|group| group.seats.len()).sum::<usize>() > FEW_SINGLES {
                    let mut later = Pen { table, made: Made::default() };
                    broken.iter().for_each(|group| later.singles(group, value));
                    pen.made.then = Some(Box::new(later.made));
                } else {
                    broken.iter().for_each(|group| pen.singles(group, value));
                }
            }
            (Task::Split(wanted), Some(ask)) if voted => {
                pen.made.hashes += 1;
                for group in groups.iter().filter(|group| group.committee == wanted.committee) {
                    let seats = voters(table, group, ask).seats.intersection(&wanted.seats);
                    pen.singles(&Group { committee: group.committee, seats }, &table.values[ask.value]);
                }
            }
            _ => {}
        }
        pen.made
    }

    /// Ends a job's sync. If the disk has filled up meanwhile, the record is lost and the job is refused.
    pub(super) fn finish_sync(&mut self, job: &Job, made: &mut Made, now: Micros, settings: &Settings) {
        if let Some(lost) = made.written.filter(|_| self.full) {
            self.written.remove(&lost);
            *made = self.sign(job, now, settings);
        }
    }

    fn record(
        &mut self,
        job: &Job,
        signed: Signed,
        now: Micros,
        made: &mut Made,
    ) -> Result<(), &'static str> {
        let slot = job.table.view.slot;
        if self.written.contains_key(&(slot, job.signer, signed)) {
            return Ok(());
        }
        // Seals are signed a slot ahead, so they are barred a slot longer.
        if self.horizon.is_some_and(|horizon| slot <= horizon + u64::from(signed == Signed::Seals)) {
            return Err("barred");
        }
        if self.full {
            return Err("disk");
        }
        self.written.insert((slot, job.signer, signed), now);
        made.written = Some((slot, job.signer, signed));
        Ok(())
    }
}

/// A step of the request that `ask` stands for.
pub(super) fn request(table: &SlotTable, ask: &Ask, step: SigningStep) -> Signing {
    let asked =
        table.duties[ask.signer].iter().filter(|duty| ask.absent.binary_search(&duty.validator).is_err());
    let validators = asked.map(|duty| duty.validator.0).collect();
    Signing { what: Signable::Vote(vote_data(&table.values[ask.value].data)), validators, step }
}

fn groups(table: &SlotTable, signer: usize) -> Vec<Group> {
    let group = |duties: &[signer::Duty]| {
        let members = &table.view.committees[duties[0].committee as usize];
        let seats = duties.iter().filter_map(|duty| members.seat_at(duty.position as usize)).collect();
        Group { committee: duties[0].committee as CommitteeIndex, seats }
    };
    table.duties[signer].chunk_by(|a, b| (a.committee, a.home) == (b.committee, b.home)).map(group).collect()
}

fn voters(table: &SlotTable, group: &Group, ask: &Ask) -> Group {
    let members = &table.view.committees[usize::from(group.committee)];
    let present = |seat: &Seat| ask.absent.binary_search(&members.validator(*seat)).is_err();
    Group { committee: group.committee, seats: group.seats.iter().filter(present).collect() }
}

/// The members that are `shared`, and the others.
fn part(table: &SlotTable, group: &Group, shared: &BTreeSet<ValidatorIndex>) -> [Group; 2] {
    let members = &table.view.committees[usize::from(group.committee)];
    let apart: Seats = group.seats.iter().filter(|seat| shared.contains(&members.validator(*seat))).collect();
    let others = group.seats.difference(&apart);
    [apart, others].map(|seats| Group { committee: group.committee, seats })
}

fn batcher(group: &Group) -> Seat {
    group.seats.first().expect("a group has a member")
}

/// Signs, and keeps count of the cost and the evidence.
struct Pen<'a> {
    table: &'a SlotTable,
    made: Made,
}

impl Pen<'_> {
    fn seal(&mut self, group: &Group) {
        let (slot, committee, batcher) = self.duty(group);
        self.made.charge(group, 1);
        self.release(
            Signable::Seal { slot: slot.0, committee: committee.into(), batcher: batcher.0 },
            group,
            self.proof(group).seal,
        );
    }

    /// Releases a membership, whose signing is charged apart.
    fn membership(&mut self, group: &Group) -> Membership {
        let ((slot, committee, batcher), proof) = (self.duty(group), self.proof(group));
        self.release(
            Signable::Membership { slot: slot.0, committee: committee.into(), batcher: batcher.0 },
            group,
            proof.batcher_signature,
        );
        Membership { committee, seats: group.seats.clone(), proof }
    }

    fn singles(&mut self, group: &Group, value: &Arc<Value>) {
        for seat in group.seats.iter() {
            self.vote(&Group { committee: group.committee, seats: Seats::one(seat) }, value, Form::Single);
        }
    }

    fn vote(&mut self, group: &Group, value: &Arc<Value>, form: Form) {
        self.made.charge(group, 0);
        let point = self.key(group).sign(Statement::Vote(value).root(&self.table.spec));
        let Group { committee, seats } = group.clone();
        let message = Message { committee, value: value.clone(), seats, signature: point.to_bytes(), form };
        self.release(Signable::Vote(vote_data(&value.data)), group, message.signature);
        self.made.votes.push((Arc::new(message), point));
    }

    fn proof(&self, group: &Group) -> Arc<BatchProof> {
        let (slot, committee, validator) = self.duty(group);
        let membership = Statement::Membership { view: &self.table.view, committee, seats: &group.seats }
            .root(&self.table.spec);
        Arc::new(BatchProof {
            batcher: batcher(group),
            seal: self
                .key(group)
                .sign(Statement::Seal { slot, committee, batcher: validator }.root(&self.table.spec))
                .to_bytes(),
            batcher_signature: Key::of(validator).sign(membership).to_bytes(),
        })
    }

    fn release(&mut self, what: Signable, group: &Group, signature: [u8; 96]) {
        let step = SigningStep::Released(Bytes(signature));
        let members = &self.table.view.committees[usize::from(group.committee)];
        let validators: Runs = group.seats.iter().map(|seat| members.validator(seat).0).collect();
        self.made.evidence.push(Signing { what, validators, step });
    }

    fn key(&self, group: &Group) -> Key {
        self.table.key(group.committee, group.seats.runs().map(|run| run.start.index()..run.end.index()))
    }

    /// The slot, the committee, and the batcher's validator index.
    fn duty(&self, group: &Group) -> (Slot, u16, ValidatorIndex) {
        let view = &self.table.view;
        (view.slot, group.committee, view.committees[usize::from(group.committee)].validator(batcher(group)))
    }
}
