//! Each attack, with real keys, against the node's real verifier: what should be valid is, and what should not is not.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use baselines::gossip::codec::Gossiped;
use baselines::gossip::{AggregatorClaim, GossipOutput, Judgement, LOCAL, Received, Topic};
use bls::Signature;
use chain::{Chain, DevFeed, KeyTable, Registry};
use check::record::{Entry, Strategy as StrategyName};
use node::verify::Verifier;
use protocol::wire::{Delivery, Frame, Item};
use protocol::{
    Aggregate, Claim, CommitteeIndex, Event, Form, Input, Message, Outcome, Output, Peer, SlotView, Source,
    Time, Value, VoteClaim,
};
use scenario::{Plan, Scenario};
use types::{NodeId, Seats, Slot, Spec};

use super::*;

/// A core that says what it is given to say.
pub(crate) struct Parrot(pub(crate) VecDeque<Output<Signature>>);

impl Strategy<Signature> for Parrot {
    fn handle(&mut self, _: Time, _: Input<Signature>) {}

    fn next_check(&mut self, _: Time) -> Option<Vec<Claim<Signature>>> {
        None
    }

    fn poll(&mut self, _: Time) -> Option<Output<Signature>> {
        self.0.pop_front()
    }

    fn next_wakeup(&self) -> Option<Time> {
        None
    }

    fn best(&self, _: Slot, _: CommitteeIndex) -> Vec<Aggregate<Signature>> {
        Vec::new()
    }

    fn is_ready(&self) -> bool {
        true
    }
}

/// What the first merger of a committee of 48 sent in the first half of a slot. Nodes 0 and 1 of six are hostile.
struct Sent {
    /// Each vote-carrying message of a known value, and whether it verifies.
    messages: Vec<(Message, bool)>,
    undecodable: usize,
    counted: BTreeSet<String>,
    /// The honest votes that its core had accepted, and wanted to pass on.
    honest: Seats,
}

pub(crate) fn first_slot(plan: &Plan, strategy: StrategyName) -> (Arc<Chain>, Arc<SlotView>, Arc<Value>) {
    let (spec, keys) = (plan.spec(0), KeyTable::interop(plan.scenario.chain.validators).unwrap());
    let registry = Arc::new(Registry::new(Arc::new(keys), plan.validators()));
    let feed = DevFeed { spec: spec.clone(), chain: plan.dev_chain(), registry, roster: Arc::default() };
    let value = Value::new(feed.chain.value(&spec, Slot(0), 0));
    let chain = Arc::new(Chain::new(spec, Arc::new(feed)));
    let (homes, committees) = (Arc::new(plan.homes(strategy)), chain.committees(0).unwrap());
    let view = SlotView::new(Slot(0), Time(0), plan.slot_length(), homes, committees.of_slot(Slot(0)));
    (chain, Arc::new(view), value)
}

fn run(kind: &str, strategy: StrategyName) -> Sent {
    run_variant(kind, "plain", strategy)
}

fn run_variant(kind: &str, variant: &str, strategy: StrategyName) -> Sent {
    let text = format!(
        "name = 't'\nwarmup_slots = 0\nchain = {{ validators = 48, committees = 1 }}\noperators.nodes = 6\n\
         attack = [{{ kind = '{kind}', variant = '{variant}', for = 1, nodes.ids = [0, 1], per_second = 100, k = 20 }}]"
    );
    let plan = Plan::new(Scenario::parse(&text).unwrap());
    let (spec, (chain, view, value)) = (plan.spec(0), first_slot(&plan, strategy));

    let (mut keys, members) = (InteropKeys::new(spec.clone()), &view.committees[0]);
    let honest: Seats =
        members.all().iter().filter(|seat| members.operator(*seat) > Some(NodeId(1))).collect();
    let says = honest.iter().flat_map(|seat| {
        let signature = keys.sign(&[members.validator(seat)], Signable::Vote(&value)).to_bytes();
        let message = Message {
            committee: 0,
            value: value.clone(),
            seats: Seats::one(seat),
            signature,
            form: Form::Single,
        };
        let items = vec![Item::Votes(routes::subject(&message), signature, Form::Single, Delivery::Urgent)];
        let accepted = Event::Accepted { from: Source::Api, message: message.into(), answer: false };
        [
            Output::Event(accepted),
            Output::Send(Peer::Node(NodeId(5)), Frame { slot: Slot(0), items }.encode()),
        ]
    });
    let (core, log) = (Box::new(Parrot(says.collect())), Log::default());
    let conspiracy = Conspiracy::new(&plan, strategy, spec.clone());
    let mut attacker = conspiracy.wrap(NodeId(0), core, keys, &log);
    let links = (2..6).map(|node| Input::LinkUp(Peer::Node(NodeId(node))));
    [Input::Slot(view.clone()), Input::Value(value.clone())]
        .into_iter()
        .chain(links)
        .for_each(|it| attacker.handle(Time(0), it));

    let (mut messages, mut undecodable) = (Vec::new(), 0);
    while let Some(now) = attacker.next_wakeup().filter(|now| *now < Time(0) + Duration::from_secs(2)) {
        while let Some(output) = attacker.poll(now) {
            match read(output, &spec, &view, &value) {
                Some(some) => messages.extend(some),
                None => undecodable += 1,
            }
        }
    }
    let verifier = Verifier::new(chain.clone());
    let judged = |(message, aggregator): Read| {
        let received = Vec::from_iter(aggregator.map(|claim| Received(Peer::Guest(0), claim)));
        let vouched =
            baselines::aggregators::check(&chain, &received).iter().all(|it| *it == Judgement::Accept);
        let (seal, vote) =
            (message.membership(), Some(VoteClaim { message: message.clone().into(), known: None }));
        let claim = Claim { view: view.clone(), committee: 0, sender: Source::Api, vote, seal };
        (message, vouched && matches!(verifier.check(&[claim])[0], Outcome::Valid(_)))
    };
    let what = |entry| if let Entry::Attacked { what, .. } = entry { Some(String::from(what)) } else { None };
    let counted = log.drain().into_iter().filter_map(what).collect();
    Sent { messages: messages.into_iter().map(judged).collect(), undecodable, counted, honest }
}

type Read = (Message, Option<AggregatorClaim>);

fn read(output: Output<Signature>, spec: &Spec, view: &SlotView, value: &Arc<Value>) -> Option<Vec<Read>> {
    match output {
        Output::Send(LOCAL, frame) => {
            let GossipOutput::Publish(topic, bytes) = GossipOutput::from_frame(&frame) else {
                return Some(Vec::new());
            };
            let gossiped = if topic == Topic::Aggregates {
                Gossiped::aggregate(spec, &bytes)
            } else {
                Gossiped::vote(&bytes)
            };
            let known = Some(gossiped.ok()?).filter(|it| *it.data() == value.data);
            Some(Vec::from_iter(known.and_then(|it| it.seat(view, value.clone()).ok())))
        }
        Output::Send(_, bytes) => {
            let votes = |item| match item {
                Item::Votes(subject, signature, form, _) if subject.value == value.name() => Some((
                    Message { committee: 0, value: value.clone(), seats: subject.seats, signature, form },
                    None,
                )),
                _ => None,
            };
            Some(Frame::decode(&bytes).ok()?.items.into_iter().filter_map(votes).collect())
        }
        _ => Some(Vec::new()),
    }
}

impl Sent {
    /// Leaving out the singles that the honest core passed on.
    fn own(&self) -> impl Iterator<Item = &(Message, bool)> {
        self.messages
            .iter()
            .filter(|(it, valid)| !(*valid && it.form == Form::Single && it.seats.is_subset(&self.honest)))
    }

    fn distinct_and_all_valid(&self) -> usize {
        assert!(self.own().all(|(_, valid)| *valid));
        self.own().map(|(message, _)| &message.seats).collect::<BTreeSet<_>>().len()
    }
}

const STRATEGIES: [StrategyName; 3] = [StrategyName::Grid, StrategyName::Flat, StrategyName::Subnets];

#[test]
fn a_harvester_sends_ever_new_valid_subsets_that_hold_honest_votes() {
    for strategy in STRATEGIES {
        let sent = run("harvest", strategy);
        assert!(sent.distinct_and_all_valid() > 40, "{strategy:?}");
        assert!(sent.own().any(|(message, _)| !message.seats.is_disjoint(&sent.honest)));
    }
}

#[test]
fn overlapping_batches_are_validly_sealed_and_hold_only_colluders() {
    for strategy in STRATEGIES {
        let sent = run("overlap", strategy);
        assert!(sent.distinct_and_all_valid() > 40, "{strategy:?}");
        assert!(sent.own().all(|(message, _)| message.seats.is_disjoint(&sent.honest)));
        assert!(sent.own().any(|(message, _)| message.membership().is_some()));
    }
}

#[test]
fn a_forger_tries_every_kind_and_none_verifies() {
    for strategy in STRATEGIES {
        let sent = run("forge", strategy);
        assert_eq!(sent.counted.len(), 8, "{strategy:?}: {:?}", sent.counted);
        assert!(sent.own().count() > 100 && sent.own().all(|(_, valid)| !valid));
    }
}

#[test]
fn an_equivocator_validly_seals_several_batchers() {
    let sent = run("equivocate", StrategyName::Grid);
    sent.distinct_and_all_valid();
    let batchers = sent.own().filter_map(|(message, _)| Some(message.membership()?.proof.batcher));
    assert!(
        batchers.collect::<BTreeSet<_>>().len() > 1 && sent.counted.contains("singles for invented values")
    );
}

#[test]
fn a_censors_valid_sum_cuts_across_the_honest_one() {
    let sent = run("censor", StrategyName::Subnets);
    assert!(sent.distinct_and_all_valid() > 0);
    for (Message { seats, .. }, _) in sent.own() {
        assert!(
            !seats.is_disjoint(&sent.honest)
                && !seats.is_subset(&sent.honest)
                && !sent.honest.is_subset(seats)
        );
    }
}

#[test]
fn a_withholder_sends_no_vote_and_a_replayer_sends_them_again() {
    assert!(run("withhold", StrategyName::Grid).messages.is_empty());
    let sent = run("replay", StrategyName::Grid);
    assert!(sent.messages.len() > 2 * sent.honest.len() && sent.counted.contains("votes of far-off slots"));
}

#[test]
fn junk_is_both_floods_and_frames_that_do_not_decode() {
    let sent = run("junk", StrategyName::Grid);
    assert!(sent.undecodable > 0 && sent.counted.contains("frames of requests"));
}

#[test]
fn an_attacker_waits_until_its_window_has_opened_on_every_host() {
    let text = "name = 't'\nwarmup_slots = 0\nchain.validators = 48\noperators.nodes = 6\n\
                attack = [{ kind = 'junk', at = 1, for = 1, nodes.ids = [0] }]";
    let plan = Plan::new(Scenario::parse(text).unwrap());
    let (spec, spread) = (plan.spec(0), Duration::from_millis(50));
    let attacker = Conspiracy::across_hosts(&plan, StrategyName::Grid, spec.clone(), spread).wrap(
        NodeId(0),
        Box::new(Parrot(VecDeque::new())),
        InteropKeys::new(spec),
        &Log::default(),
    );
    assert_eq!(attacker.next_wakeup(), Some(Time(0) + plan.slot_length() + spread));
}

#[test]
fn an_aimed_forger_keeps_each_link_for_one_forgery_and_none_is_both_sound_and_valid() {
    let sent = run_variant("forge", "aimed", StrategyName::Grid);
    // Four victims. Any forgery gets its sender banned, so a second on the same link would never be looked at.
    assert_eq!(sent.counted.len(), 4, "{:?}", sent.counted);
    assert!(sent.own().count() > 100 && sent.own().all(|(_, valid)| !valid));
}

#[test]
fn a_subtle_censors_valid_sum_lacks_a_few_honest_votes_and_is_fuller_than_they_are() {
    let sent = run_variant("censor", "subtle", StrategyName::Subnets);
    sent.distinct_and_all_valid();
    let fullest = sent.own().map(|(message, _)| &message.seats).max_by_key(|seats| seats.len()).unwrap();
    assert!((1..=3).contains(&sent.honest.difference(fullest).len()) && fullest.len() > sent.honest.len());
}

#[test]
fn a_frame_that_an_attacker_cannot_decode_is_not_sent_and_fails_the_run() {
    let text = "name = 't'\nwarmup_slots = 0\nchain.validators = 8\noperators.nodes = 2\n\
                attack = [{ kind = 'withhold', for = 1, nodes.ids = [0] }]";
    let (plan, log) = (Plan::new(Scenario::parse(text).unwrap()), Log::default());
    let (spec, unreadable) = (plan.spec(0), bytes::Bytes::from_static(&[0, 0xff]));
    let core = Box::new(Parrot([Output::Send(Peer::Node(NodeId(1)), unreadable.clone())].into()));
    let mut attacker = Conspiracy::new(&plan, StrategyName::Grid, spec.clone()).wrap(
        NodeId(0),
        core,
        InteropKeys::new(spec),
        &log,
    );
    attacker.handle(Time(0), Input::Frame(Peer::Node(NodeId(1)), unreadable));
    assert!(attacker.poll(Time(0)).is_none());
    assert_eq!(log.drain(), [Entry::Lost { count: 2 }]);
}
