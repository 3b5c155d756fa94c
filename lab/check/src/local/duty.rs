//! Promises 1 and 2, judged by replaying one node's trace for one duty.

use rustc_hash::{FxHashMap, FxHashSet};

use super::answers::Allowance;
use super::bench::Bench;
use super::intake::Intake;
use super::turn;
use crate::Duties;
use crate::clause::Clause;
use crate::record::{Event, Form, Message, NodeId, Purpose, Runs, Source, Transport, ValueName};

/// Checks of messages with no unseen vote that a node may make for one duty, beyond one for each seat.
const SPARE_CHECKS: usize = 64;

/// What one life of a node has done for one duty so far.
pub(super) struct Duty<'a> {
    committee: u32,
    /// For each value, the seats counted.
    held: Vec<Runs>,
    /// For each value, those and the seats of pieces checked in order to serve them.
    checked: Vec<Runs>,
    seen: Runs,
    /// Messages that held an unseen vote when they came.
    wanted_on_arrival: FxHashSet<&'a Message>,
    spare_checks: usize,
    from_hostile: FxHashSet<&'a Message>,
    finer_cuts: FxHashSet<&'a Message>,
    forwards: FxHashSet<&'a Message>,
    forwarded: Runs,
    links: FxHashMap<NodeId, Link<'a>>,
}

/// Its dealings with one peer's identity. They outlast any connection, so connecting again renews no quota.
#[derive(Default)]
struct Link<'a> {
    unasked_merges: u32,
    we_asked: Vec<Request<'a>>,
    allowance: Allowance<'a>,
    they_asked: Vec<Request<'a>>,
    answers: usize,
    /// Each answer given, and how many requests had come when it was last given.
    answered: FxHashMap<&'a Message, usize>,
    answered_on_connection: FxHashSet<&'a Message>,
}

/// The wanted seats, and the value unless any will do.
type Request<'a> = (Option<ValueName>, &'a Runs);

impl<'a> Duty<'a> {
    pub(super) fn new(committee: u32, values: usize) -> Self {
        Self {
            committee,
            held: vec![Runs::default(); values],
            checked: vec![Runs::default(); values],
            seen: Runs::default(),
            wanted_on_arrival: FxHashSet::default(),
            spare_checks: 0,
            from_hostile: FxHashSet::default(),
            finer_cuts: FxHashSet::default(),
            forwards: FxHashSet::default(),
            forwarded: Runs::default(),
            links: FxHashMap::default(),
        }
    }

    /// The connection to a peer opened or closed.
    pub(super) fn reconnected(&mut self, peer: NodeId) {
        if let Some(link) = self.links.get_mut(&peer) {
            link.answered_on_connection.clear();
        }
    }

    pub(super) fn replay(&mut self, bench: &mut Bench<'_>, intake: &mut Intake<'a>, event: &'a Event) {
        match event {
            Event::Arrived { from, message } => {
                if !message.members.is_subset(&self.seen) {
                    self.wanted_on_arrival.insert(message);
                }
                count_hostile(bench, *from, "hostile/arrived_with_unseen_votes");
                intake.arrived(bench, *from, message);
            }
            Event::Checking { from, message, purpose } => self.checking(bench, *from, message, *purpose),
            Event::Accepted { from, message, answer } => {
                self.accepted(bench, intake, *from, message, *answer)
            }
            Event::Kept { from, message } => {
                self.kept(bench, *from, message);
                intake.has_piece(bench, message);
            }
            Event::Forwarded { to, message } => {
                turn::require_may_push(bench, self.committee, to, message);
                self.forwarded(bench, message);
                intake.sent.push((message, false));
            }
            Event::Asked { to, value, wanted } => {
                let committee = self.committee;
                let link = self.link(*to);
                link.we_asked.push((*value, wanted));
                link.allowance.asked(bench, committee, wanted);
            }
            Event::AskedBy { from, value, wanted } => self.link(*from).they_asked.push((*value, wanted)),
            Event::Answered { to, message } => {
                self.answered(bench, *to, message);
                intake.sent.push((message, true));
            }
            Event::Evidence(pair) => {
                pair.iter()
                    .for_each(|message| bench.require_valid("kept as evidence", self.committee, message));
            }
        }
    }

    fn checking(&mut self, bench: &mut Bench<'_>, from: Source, message: &'a Message, purpose: Purpose) {
        count_hostile(bench, from, "hostile/checked");
        if let (Source::Peer(peer), Form::Merge) = (from, &message.form) {
            let committee = self.committee;
            self.link(peer).allowance.checked(bench, committee, peer, message);
        }
        let members = &message.members;
        // The grid says what it has kept. Aggregators under `subnets` pass on what they check, and keep nothing.
        let is_grid = bench.run.grid.is_some();
        if let (Purpose::Serve, false, Some(value)) =
            (purpose, is_grid, bench.duties.value_named(&message.value))
        {
            self.checked[value].add(members);
        }
        let unseen = !members.is_subset(&self.seen) || self.wanted_on_arrival.remove(message);
        let allowed = match purpose {
            Purpose::New => false,
            Purpose::Asked => unseen || self.was_asked_for(from, message),
            Purpose::Serve => !is_grid || message.form != Form::Merge && self.is_wanted(message),
            Purpose::Evidence => self.may_be_evidence(bench, message),
        };
        let detail = || format!("checked seats {members:?} from {from:?} as {purpose:?}, all of them seen");
        if bench.require(Clause::NoIdleCheck, unseen || allowed, detail) && !unseen {
            self.spare_checks += 1;
            let (checks, quota) = (self.spare_checks, check_quota(bench.duties, self.committee));
            let detail = || format!("{checks} checks of messages with no unseen vote; the quota is {quota}");
            bench.require(Clause::CheckQuota, checks <= quota, detail);
        }
    }

    fn accepted(
        &mut self,
        bench: &mut Bench<'_>,
        intake: &mut Intake<'a>,
        from: Source,
        message: &'a Message,
        answer: bool,
    ) {
        let members = &message.members;
        bench.require_valid("accepted", self.committee, message);
        require_in_time(bench, from, message);
        let unseen = members.minus(&self.seen);
        let detail = || format!("accepted seats {members:?} from {from:?}, all of them seen");
        bench.require(Clause::AcceptsOnlyUnseen, !unseen.is_empty(), detail);
        if message.form == Form::Merge {
            self.took_merge(bench, from, message, answer);
        }
        if let (Source::Peer(peer), true) = (from, answer) {
            self.link(peer).allowance.took(bench, peer);
        }
        if count_hostile(bench, from, "hostile/accepted") {
            self.from_hostile.insert(message);
        }
        self.seen.add(members);
        if let Some(value) = bench.duties.value_named(&message.value) {
            let gained = members.minus(&self.held[value]);
            self.held[value].add(members);
            intake.accepted(bench, from, message, gained, unseen.len());
        }
    }

    fn took_merge(&mut self, bench: &mut Bench<'_>, from: Source, message: &Message, answer: bool) {
        let members = &message.members;
        let Some(peer) = require_may_send_merges(bench, from, message) else { return };
        if answer {
            let detail =
                || format!("took seats {members:?} as an answer from node {peer}, but asked it for none");
            bench.require(Clause::MergeAskedFor, self.was_asked_for(from, message), detail);
            return;
        }

        let Some(grid) = turn::require_due(bench, self.committee, peer, members) else { return };
        let link = self.link(peer);
        link.unasked_merges += 1;
        let (taken, quota) = (link.unasked_merges, grid.merges_per_link);
        let detail = || format!("took {taken} unasked merges from node {peer}; the quota is {quota}");
        bench.require(Clause::MergeQuota, taken <= quota, detail);
    }

    fn kept(&mut self, bench: &mut Bench<'_>, from: Source, message: &'a Message) {
        let members = &message.members;
        bench.require_valid("kept", self.committee, message);
        require_in_time(bench, from, message);
        if message.form == Form::Merge
            && let Some(peer) = require_may_send_merges(bench, from, message)
        {
            self.link(peer).allowance.took(bench, peer);
            let detail = || format!("kept a merge of seats {members:?} from {from:?}, but asked it for none");
            bench.require(Clause::MergeAskedFor, self.was_asked_for(from, message), detail);
        }
        let detail =
            || format!("kept seats {members:?} from {from:?} as a finer cut, but had not seen them all");
        bench.require(Clause::FinerCutStays, members.is_subset(&self.seen), detail);
        if let Some(value) = bench.duties.value_named(&message.value) {
            self.checked[value].add(members);
        }
        self.finer_cuts.insert(message);
    }

    fn forwarded(&mut self, bench: &mut Bench<'_>, message: &'a Message) {
        if !self.forwards.insert(message) {
            return;
        }
        let members = &message.members;
        bench.summary.forwards += 1;
        self.require_sendable(bench, "forwarded", message);
        let detail = || format!("forwarded seats {members:?}, all of them in its earlier forwards");
        bench.require(Clause::ForwardAddsVote, !members.is_subset(&self.forwarded), detail);
        self.forwarded.add(members);
        let (forwards, size) = (self.forwards.len(), self.size(bench));
        bench.require(Clause::ForwardBound, forwards <= size, || {
            format!("{forwards} forwards for {size} seats")
        });
        if !self.finer_cuts.is_empty() {
            let detail = || format!("pushed on seats {members:?}, which it had only kept as a finer cut");
            bench.require(Clause::FinerCutStays, !self.finer_cuts.contains(message), detail);
        }
        if !self.from_hostile.is_empty() && self.from_hostile.contains(message) {
            bench.count("hostile/forwarded", 1);
        }
    }

    fn answered(&mut self, bench: &mut Bench<'_>, to: NodeId, message: &'a Message) {
        let (members, size) = (&message.members, self.size(bench));
        bench.summary.answers += 1;
        self.require_sendable(bench, "answered with", message);
        let link = self.link(to);
        let detail = || format!("answered node {to} with seats {members:?}, of which it had asked for none");
        bench.require(Clause::AnswerWanted, any_wanted(&link.they_asked, message), detail);
        let earlier = link.answered.insert(message, link.they_asked.len());
        let asked_again = earlier.is_none_or(|requests| any_wanted(&link.they_asked[requests..], message));
        let may_be_lost =
            link.answered_on_connection.insert(message) || bench.run.transport == Transport::Datagrams;
        bench.require(Clause::AnswerOnce, asked_again && may_be_lost, || {
            let how = if may_be_lost { "with no new request" } else { "on one connection" };
            format!("answered node {to} with seats {members:?} again {how}")
        });
        link.answers += 1;
        // A committee of one could otherwise never be served at all.
        let within = link.answers < size.max(2);
        bench.require(Clause::AnswerBound, within, || {
            format!("{} answers to node {to} for {size} seats", link.answers)
        });
    }

    fn require_sendable(&self, bench: &mut Bench<'_>, did: &str, message: &Message) {
        bench.require_valid(did, self.committee, message);
        if let Some(value) = bench.duties.value_named(&message.value) {
            let unbacked = message.members.minus(&self.held[value]).minus(&self.checked[value]);
            let detail = || format!("{did} seats {unbacked:?}, which are in nothing that it had verified");
            bench.require(Clause::TracesBack, unbacked.is_empty(), detail);
        }
    }

    /// A batch may show a second batcher or membership. Anything else can show only a second value.
    fn may_be_evidence(&self, bench: &Bench<'_>, message: &Message) -> bool {
        let value = bench.duties.value_named(&message.value);
        let mut others = self.held.iter().enumerate().filter(|(other, _)| Some(*other) != value);
        matches!(message.form, Form::Batch(_)) || others.any(|(_, held)| held.intersects(&message.members))
    }

    fn was_asked_for(&self, from: Source, message: &Message) -> bool {
        match from {
            Source::Peer(peer) => {
                self.links.get(&peer).is_some_and(|link| any_wanted(&link.we_asked, message))
            }
            // A signer is asked to split its batch outside the trace, and answers with singles or batches.
            Source::Signer | Source::Api => message.form != Form::Merge,
        }
    }

    fn is_wanted(&self, message: &Message) -> bool {
        self.links.values().any(|link| any_wanted(&link.they_asked, message))
    }

    fn link(&mut self, peer: NodeId) -> &mut Link<'a> {
        self.links.entry(peer).or_default()
    }

    fn size(&self, bench: &Bench<'_>) -> usize {
        bench.duties.committees[self.committee as usize].size()
    }
}

pub(super) fn check_quota(duties: &Duties, committee: u32) -> usize {
    duties.committees.get(committee as usize).map_or(0, |committee| committee.size() + SPARE_CHECKS)
}

fn any_wanted(requests: &[Request<'_>], message: &Message) -> bool {
    requests.iter().rev().any(|(value, wanted)| {
        value.is_none_or(|it| it == message.value) && wanted.intersects(&message.members)
    })
}

/// Judges where a merge came from. Returns its sender if that is a peer.
fn require_may_send_merges(bench: &mut Bench<'_>, from: Source, message: &Message) -> Option<NodeId> {
    let members = &message.members;
    let detail = || format!("took seats {members:?} from {from:?} without seals");
    bench.require(Clause::NoUnsealedBundle, matches!(from, Source::Peer(_)), detail);
    let Source::Peer(peer) = from else { return None };
    let detail = || format!("took a merge of seats {members:?} from {peer}, which is not on the roster");
    bench.require(Clause::MergeFromRoster, bench.run.is_on_roster(peer), detail);
    Some(peer)
}

fn require_in_time(bench: &mut Bench<'_>, from: Source, message: &Message) {
    let over = bench.clock_passed(bench.duties.moments.end, bench.at);
    let detail = || format!("took seats {:?} from {from:?} after the slot's end", message.members);
    bench.require(Clause::OverDropped, !over, detail);
}

/// Counts something that an attacker or a stranger caused, and says whether one did.
fn count_hostile(bench: &mut Bench<'_>, from: Source, name: &str) -> bool {
    let hostile = matches!(from, Source::Peer(peer) if !bench.duties.is_honest(peer, bench.at));
    if hostile {
        bench.count(name, 1);
    }
    hostile
}
