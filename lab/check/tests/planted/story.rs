//! One slot of a small healthy grid, with real signatures, for tests to spoil.
//!
//! Nodes 0 to 2 are row 0, nodes 3 to 5 are row 1, and builder 6 follows row 0. There is one committee, merged by
//! nodes 0 and 3. Node `n` runs validators `4n` to `4n + 3`, whose seats have the same numbers. Times are
//! milliseconds into a 3 s slot, so votes are in by 1,000 and owed by 2,000.

use std::ops::Range;
use std::sync::Arc;

use sealcast_check::record::*;
use sealcast_check::{Clause, Duties, InteropKeys, Judge, NodeJudge, Report, Statement};

pub(crate) const SLOT: Slot = 10;
pub(crate) const BUILDER: NodeId = 6;
pub(crate) const STRANGER: NodeId = 99;

pub(crate) struct Story {
    pub(crate) run: Run,
    pub(crate) plan: SlotPlan,
    pub(crate) records: Vec<(NodeId, Record)>,
    duties: Duties,
    keys: InteropKeys,
    is_read: bool,
}

pub(crate) fn at(ms: i64) -> Micros {
    (SLOT * 3_000_000).saturating_add_signed(ms * 1_000)
}

pub(crate) fn seats_of(node: NodeId) -> Range<u32> {
    4 * node..4 * node + 4
}

pub(crate) fn data(head: u8) -> VoteData {
    VoteData {
        slot: SLOT,
        beacon_block_root: Bytes([head; 32]),
        source_epoch: SLOT - 1,
        target_epoch: SLOT,
        ..VoteData::default()
    }
}

impl Story {
    /// All vote at 800 ms, but for the last validator of node 5. Everyone holds every vote by 920 ms.
    pub(crate) fn healthy() -> Self {
        let mut story = Self::asked();
        for (merger, other) in [(0, 3), (3, 0)] {
            let cell = story.merge(story.voting(merger).start..story.voting(merger + 2).end);
            let row =
                |merger: NodeId| [merger + 1, merger + 2].into_iter().chain((merger == 0).then_some(BUILDER));
            for source in merger + 1..merger + 3 {
                story.pass(source, merger, 830, &story.batch(story.voting(source)));
            }
            row(merger).for_each(|mate| story.fetch(merger, mate, 860, &cell));
            story.pass(merger, other, 900, &cell);
            row(other).for_each(|mate| story.fetch(other, mate, 920, &cell));
        }
        story
    }

    /// The same where rows and the builder follow their mergers, and get one total.
    pub(crate) fn following() -> Self {
        let mut story = Self::asked();
        for (merger, other) in [(0, 3), (3, 0)] {
            for source in merger + 1..merger + 3 {
                story.pass(source, merger, 830, &story.batch(story.voting(source)));
            }
            story.pass(
                merger,
                other,
                900,
                &story.merge(story.voting(merger).start..story.voting(merger + 2).end),
            );
        }
        for (merger, node) in [(0, 1), (0, 2), (0, BUILDER), (3, 4), (3, 5)] {
            story.follows(merger, node, 920, &story.merge(0..23));
        }
        story
    }

    /// One node asks another for all votes under any value, and accepts the answer at `ms`.
    pub(crate) fn follows(&mut self, merger: NodeId, node: NodeId, ms: i64, message: &Message) {
        let (from, message) = (Source::Peer(merger), || message.clone());
        self.does(node, ms - 20, Event::Asked { to: merger, value: None, wanted: (0..24).into() });
        self.does(merger, ms - 15, Event::AskedBy { from: node, value: None, wanted: (0..24).into() });
        self.does(merger, ms - 10, Event::Answered { to: node, message: message() });
        self.does(node, ms, Event::Checking { from, message: message(), purpose: Purpose::New });
        self.does(node, ms, Event::Accepted { from, message: message(), answer: true });
    }

    /// The same, up to where each node has accepted its own signer's batch.
    pub(crate) fn asked() -> Self {
        let (run, plan) = (run(), plan());
        let duties = Duties::new(&run, plan.clone());
        let mut story =
            Self { keys: InteropKeys::new(&duties), duties, run, plan, records: Vec::new(), is_read: false };
        for node in 0..=BUILDER {
            story.add(node, -9_000, Entry::Process(Process::Started));
            for peer in (0..=BUILDER).filter(|&peer| peer != node) {
                story.add(node, -8_000, Entry::Link { peer, up: true });
            }
            let (bytes_sent, some) = (Some(1_000 * u64::from(node)), Some(1));
            let cost = Cost {
                slot: SLOT,
                bytes_sent,
                frames_sent: some,
                cpu_us: some,
                shaper_cpu_us: None,
                signatures_checked: some,
                rss_bytes: None,
                own_memory_bytes: None,
            };
            story.add(node, 3_000, Entry::Cost(Box::new(cost)));
            for &counter in Counter::ALL {
                story.add(
                    node,
                    3_000,
                    Entry::Counted { slot: SLOT, counter, claimed: 50_000, measured: 50_000 },
                );
            }
        }
        for node in 0..BUILDER {
            let (voting, batcher) = (story.voting(node), 4 * node);
            story.signs(node, -500, Signable::Seal { slot: SLOT, committee: 0, batcher }, seats_of(node));
            story.signs(node, 10, Signable::Membership { slot: SLOT, committee: 0, batcher }, voting.clone());
            story.signs(node, 800, Signable::Vote(data(1)), voting.clone());
            story.accepts(node, 810, Source::Signer, &story.batch(voting));
        }
        story
    }

    pub(crate) fn voting(&self, node: NodeId) -> Range<u32> {
        4 * node..(4 * node + 4).min(23)
    }

    pub(crate) fn sign(&self, statement: Statement<'_>, seats: &Runs) -> Signature {
        self.keys.sign(&self.duties, 0, statement, seats)
    }

    pub(crate) fn sum(&self, value: usize, members: Runs) -> Message {
        let value = &self.plan.values[value];
        Message {
            value: value.name,
            signature: self.sign(Statement::Vote(value), &members),
            members,
            form: Form::Merge,
        }
    }

    pub(crate) fn merge(&self, seats: Range<u32>) -> Message {
        self.sum(0, seats.into())
    }

    pub(crate) fn single(&self, seat: u32) -> Message {
        Message { form: Form::Single, ..self.merge(seat..seat + 1) }
    }

    pub(crate) fn batch(&self, seats: Range<u32>) -> Message {
        self.batch_by(seats.start, seats)
    }

    pub(crate) fn batch_by(&self, batcher: u32, seats: Range<u32>) -> Message {
        let sum = self.merge(seats);
        let [seal, batcher_signature] = [Statement::Seal { batcher }, Statement::Membership { batcher }]
            .map(|it| self.sign(it, &sum.members));
        Message { form: Form::Batch(Box::new(Sealed { batcher, seal, batcher_signature })), ..sum }
    }

    pub(crate) fn add(&mut self, node: NodeId, ms: i64, entry: Entry) {
        self.records.push((node, Record { at: at(ms), entry }));
    }

    /// A step of the trace, with what must go with it: a check before what is taken, and the verifier's record of that.
    pub(crate) fn does(&mut self, node: NodeId, ms: i64, event: Event) {
        let is_checked =
            matches!(self.records.last(), Some((_, Record { entry: Entry::Verified { .. }, .. })));
        if let Event::Accepted { from, message, .. } | Event::Kept { from, message } = &event
            && !is_checked
        {
            // It is right for an answer, and for any message with an unseen vote.
            let (from, message, purpose) = (*from, message.clone(), Purpose::Asked);
            self.does(node, ms, Event::Checking { from, message, purpose });
        }
        self.traces(node, ms, event.clone());
        if let Event::Checking { message, .. } = event {
            self.verifies(node, ms, &message);
        }
    }

    /// A step of the trace, and nothing else.
    pub(crate) fn traces(&mut self, node: NodeId, ms: i64, event: Event) {
        self.add(node, ms, Entry::Duty { slot: SLOT, committee: 0, event });
    }

    /// What the tap on the verifier sees.
    pub(crate) fn verifies(&mut self, node: NodeId, ms: i64, message: &Message) {
        self.add(
            node,
            ms,
            Entry::Verified { slot: SLOT, claims: [Verification::of(0, &message.signature.0)].into() },
        );
    }

    pub(crate) fn accepts(&mut self, node: NodeId, ms: i64, from: Source, message: &Message) {
        self.does(node, ms, Event::Arrived { from, message: message.clone() });
        self.does(node, ms, Event::Checking { from, message: message.clone(), purpose: Purpose::New });
        self.does(node, ms, Event::Accepted { from, message: message.clone(), answer: false });
    }

    /// One node forwards a message, and another accepts it 10 ms later, at `ms`.
    pub(crate) fn pass(&mut self, from: NodeId, to: NodeId, ms: i64, message: &Message) {
        self.does(from, ms - 10, Event::Forwarded { to: vec![to], message: message.clone() });
        self.accepts(to, ms, Source::Peer(from), message);
    }

    /// One node asks another for a message's votes, and accepts the answer at `ms`.
    pub(crate) fn fetch(&mut self, from: NodeId, to: NodeId, ms: i64, message: &Message) {
        self.asks(to, from, ms - 20, message);
        self.does(from, ms - 10, Event::Answered { to, message: message.clone() });
        self.does(
            to,
            ms,
            Event::Accepted { from: Source::Peer(from), message: message.clone(), answer: true },
        );
    }

    pub(crate) fn asks(&mut self, node: NodeId, peer: NodeId, ms: i64, message: &Message) {
        let (value, wanted) = (Some(message.value), &message.members);
        self.does(node, ms, Event::Asked { to: peer, value, wanted: wanted.clone() });
        self.does(peer, ms, Event::AskedBy { from: node, value, wanted: wanted.clone() });
    }

    pub(crate) fn signer(
        &mut self,
        node: NodeId,
        ms: i64,
        what: Signable,
        validators: Range<u32>,
        step: SigningStep,
    ) {
        self.add(node, ms, Entry::Signer(Box::new(Signing { what, validators: validators.into(), step })));
    }

    /// A signer is asked at `ms`, and releases 5 ms later.
    pub(crate) fn signs(&mut self, node: NodeId, ms: i64, what: Signable, validators: Range<u32>) {
        self.signer(node, ms, what, validators.clone(), SigningStep::Asked);
        self.signer(node, ms + 5, what, validators, SigningStep::Released(Signature::default()));
    }

    pub(crate) fn submits(&mut self, node: NodeId, ms: i64, message: Message, status: u16, error: &str) {
        let (replied, status, error) = (at(ms + 5), Some(status), error.to_owned());
        self.add(
            node,
            ms,
            Entry::Submitted(Box::new(Submission {
                slot: SLOT,
                committee: 0,
                message,
                replied,
                status,
                error,
            })),
        );
    }

    /// Plans that validator 23 vote after all, at this time.
    pub(crate) fn last_validator_votes(&mut self, ms: i64) -> Message {
        self.plan.ballots.push(Ballot { node: 5, at: at(ms), value: 0, absent: (20..23).into() });
        self.signs(5, ms, Signable::Vote(data(1)), 23..24);
        self.single(23)
    }

    /// Plans that validator 23 vote at 900 ms, and has its signer release the vote at `ms`.
    pub(crate) fn last_validator_votes_slowly(&mut self, ms: i64) -> Message {
        let vote = self.last_validator_votes(900);
        self.records.pop();
        self.signer(5, ms, Signable::Vote(data(1)), 23..24, SigningStep::Released(Signature::default()));
        vote
    }

    pub(crate) fn fault(&mut self, kind: FaultKind, nodes: &[NodeId], ms: Range<i64>) {
        for &node in nodes {
            let changes = match kind {
                FaultKind::Pause => [Process::Paused, Process::Resumed],
                FaultKind::Crash | FaultKind::PowerLoss | FaultKind::WipeDisk => {
                    [Process::Killed, Process::Started]
                }
                _ => continue,
            };
            self.forget(|of, record| of == node && (at(ms.start)..at(ms.end)).contains(&record.at));
            self.add(node, ms.start, Entry::Process(changes[0]));
            self.add(node, ms.end, Entry::Process(changes[1]));
        }
        self.run.faults.push(Fault {
            kind,
            nodes: nodes.to_vec(),
            from: at(ms.start),
            until: at(ms.end),
            from_outside: false,
        });
    }

    pub(crate) fn attacker(&mut self, node: NodeId) {
        self.run.attacks.push(Attack {
            kind: "censor".to_owned(),
            nodes: vec![node],
            from: at(0),
            until: at(3_000),
        });
    }

    pub(crate) fn forget(&mut self, mut which: impl FnMut(NodeId, &Record) -> bool) {
        self.records.retain(|(node, record)| !which(*node, record));
    }

    /// Takes out what a node did for the duty from some time on.
    pub(crate) fn falls_silent(&mut self, node: NodeId, ms: i64) {
        self.forget(|of, record| {
            of == node
                && record.at >= at(ms)
                && matches!(record.entry, Entry::Duty { .. } | Entry::Verified { .. })
        });
    }

    /// Reads each node's aggregates at 2,000, 3,300 and 3,600 ms, and finds what its trace says. Done once.
    pub(crate) fn read(&mut self) {
        if std::mem::replace(&mut self.is_read, true) {
            return;
        }
        self.records.sort_by_key(|(_, record)| record.at);
        for (node, ms) in (0..=BUILDER).flat_map(|node| [2_000, 3_300, 3_600].map(|ms| (node, ms))) {
            let (mut held, mut up) = ([Runs::default(), Runs::default()], false);
            for (_, record) in self.records.iter().filter(|(of, record)| *of == node && record.at <= at(ms)) {
                match &record.entry {
                    Entry::Process(Process::Started) => (held, up) = (Default::default(), true),
                    Entry::Process(change) => up = *change == Process::Resumed,
                    Entry::Duty { event: Event::Accepted { message, .. }, .. } => {
                        held[usize::from(message.value != self.plan.values[0].name)].add(&message.members);
                    }
                    _ => {}
                }
            }
            let held = held.into_iter().enumerate().filter(|(_, seats)| !seats.is_empty());
            let aggregates = held.map(|(value, seats)| self.aggregate(value, seats)).collect();
            if up {
                self.add(
                    node,
                    ms,
                    Entry::Read(Box::new(Reading {
                        slot: SLOT,
                        replied: at(ms + 2),
                        aggregates,
                        overlapping: Vec::new(),
                    })),
                );
            }
        }
    }

    pub(crate) fn aggregate(&self, value: usize, seats: Runs) -> Aggregate {
        let members = Members::Bits(self.duties.committees()[0].bitlist(&seats));
        Aggregate {
            committee: 0,
            data: self.plan.values[value].data,
            members,
            signature: self.sum(value, seats).signature,
        }
    }

    /// Makes a node serve this instead, in the reading at `ms`.
    pub(crate) fn serves(&mut self, node: NodeId, ms: i64, aggregate: Aggregate) {
        self.lists(node, ms, &[aggregate]);
    }

    /// The same for the first, with the others beside it.
    pub(crate) fn lists(&mut self, node: NodeId, ms: i64, all: &[Aggregate]) {
        self.read();
        for (_, record) in self.records.iter_mut().filter(|(of, record)| *of == node && record.at == at(ms)) {
            if let Entry::Read(reading) = &mut record.entry {
                (reading.aggregates, reading.overlapping) = (all[..1].into(), all[1..].into());
            }
        }
    }

    pub(crate) fn judge(mut self) -> Report {
        self.read();
        self.records.sort_by_key(|(_, record)| record.at);
        let run = Arc::new(self.run);
        let mut nodes: Vec<_> = (0..=BUILDER).map(|node| NodeJudge::new(Arc::clone(&run), node)).collect();
        self.records.into_iter().for_each(|(node, record)| nodes[node as usize].push(record));
        let mut judge = Judge::new(Arc::clone(&run));
        for slot in SLOT..=run.last_slot() {
            let duties = Duties::new(&run, SlotPlan { slot, ..self.plan.clone() });
            judge.add_slot(&duties, nodes.iter_mut().map(|node| node.close(&duties, &self.keys)).collect());
        }
        judge.finish()
    }

    /// Asserts that exactly these clauses are broken, and gives the report as JSON.
    #[track_caller]
    pub(crate) fn breaks(self, clauses: &[Clause]) -> serde_json::Value {
        let report = self.judge();
        assert_eq!(report.broken(), clauses, "{report}");
        assert_eq!(report.passed(), clauses.is_empty());
        report.to_json()
    }

    #[track_caller]
    pub(crate) fn passes(self) -> serde_json::Value {
        self.breaks(&[])
    }
}

fn run() -> Run {
    let ceiling = Some(Ceiling { bytes_sent: 10_000, frames_sent: 10, signatures_checked: 20 });
    let operator = |node| Node {
        validators: seats_of(node).into(),
        cores: 0.5,
        ceiling,
        host: node / 2,
        ..Node::default()
    };
    let registered = |node| Registered { validators: seats_of(node).into(), home: node / 3, operator: node };
    let rows = vec![vec![0, 1, 2], vec![3, 4, 5]];
    Run {
        scenario: "story".to_owned(),
        strategy: Strategy::Grid,
        transport: Transport::Datagrams,
        mode: Mode::Processes,
        seed: 1,
        chain: Chain {
            genesis: 0,
            slot_ms: 3_000,
            slots_per_epoch: 1,
            committees: 1,
            validators: 24,
            stake: Vec::new(),
            bitlist_limit: 2_048,
            fork_version: Bytes([1; 4]),
            genesis_validators_root: Bytes([2; 32]),
            registry: (0..BUILDER).map(registered).collect(),
        },
        first_slot: SLOT,
        warmup_slots: 0,
        slots: 1,
        nodes: (0..BUILDER)
            .map(operator)
            .chain([Node { builder: true, cores: 0.5, ..Node::default() }])
            .collect(),
        grid: Some(Grid {
            rows,
            mergers: 1,
            columns: 1,
            merges_per_link: 3,
            answers_per_request: 2,
            seats_per_request: 4,
        }),
        faults: Vec::new(),
        attacks: Vec::new(),
        expect: [].into(),
        hosts: ["a", "b", "c"].map(str::to_owned).into(),
        notes: Vec::new(),
    }
}

fn plan() -> SlotPlan {
    SlotPlan {
        slot: SLOT,
        seed: Bytes([3; 32]),
        placed: None,
        values: [1, 2].map(|head| Value { name: Bytes([head; 32]), data: data(head) }).into(),
        ballots: (0..BUILDER)
            .map(|node| Ballot { node, at: at(800), value: 0, absent: Runs::one(23) })
            .collect(),
    }
}
