//! Attacks on the grid, with real keys and the node's real verifier.
//!
//! Even nodes are row 0, whose mergers are 0 and 2. Odd nodes are row 1, with 1 and 3. Nodes 0 and 5 are hostile, and
//! node 0 is watched for half a slot. Its row follows it and brings it singles, node 1 answers it with those of the
//! other row, and node 7 asks it for all that it has.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use check::record::Strategy;
use node::verify::Verifier;
use protocol::wire::{Delivery, Frame, Item, Mark, Want, WantKind};
use protocol::{
    Claim, Committee, Form, Input, Message, Outcome, Output, Peer, SlotView, Source, Time, Value, VoteClaim,
};
use scenario::{Plan, Scenario};
use types::{NodeId, Seat, Seats, Slot};

use crate::routes::votes;
use crate::tests::{Parrot, first_slot};
use crate::{Conspiracy, InteropKeys, Keys, Log, Signable};

pub(super) const HOSTILE: [u32; 2] = [0, 5];
pub(super) const FOLLOWERS: [u32; 4] = [4, 6, 8, 10];
pub(super) const PROBE: u16 = 1_000;

pub(super) struct Watched {
    pub(super) view: Arc<SlotView>,
    /// Everything that it sent, with the receiver.
    pub(super) items: Vec<(u32, Item)>,
    /// What it sent to a guest that has called it. Only a patron has one.
    pub(super) to_guest: Vec<Item>,
    /// The messages among those, and whether each verifies.
    pub(super) messages: Vec<(u32, Delivery, Message, bool)>,
}

fn seats_of(members: &Committee, chosen: impl Fn(u32) -> bool) -> Seats {
    members.all().iter().filter(|seat| members.operator(*seat).is_some_and(|node| chosen(node.0))).collect()
}

/// What it hears: when, from whom, and what.
fn script(members: &Committee, value: &Arc<Value>, keys: &mut InteropKeys) -> VecDeque<(u64, u32, Item)> {
    let want = |kind| Item::Want(Want { committee: 0, kind, wanted: members.all(), loose: Seats::new() });
    let mut single = |seat: Seat| {
        let signature = keys.sign(&[members.validator(seat)], Signable::Vote(value)).to_bytes();
        let message = Message {
            committee: 0,
            value: value.clone(),
            seats: Seats::one(seat),
            signature,
            form: Form::Single,
        };
        match members.operator(seat).map_or(0, |node| node.0) {
            source if source % 2 == 0 => (500, source, votes(&message, Delivery::Urgent)),
            _ => (900, 1, votes(&message, Delivery::Answer)),
        }
    };
    let mut script: Vec<_> =
        seats_of(members, |node| !HOSTILE.contains(&node)).iter().map(&mut single).collect();
    script.extend(FOLLOWERS.map(|node| (0, node, want(WantKind::Follow))));
    script.extend(
        [want(WantKind::Rest), Item::Probe(PROBE), Item::Digest(1, vec![Mark::default()])]
            .map(|it| (1_500, 7, it)),
    );
    script.sort_by_key(|(ms, ..)| *ms);
    script.into()
}

fn watch(kind: &str, variant: &str) -> Watched {
    watch_node(0, 120, kind, variant)
}

pub(super) fn watch_node(node: u32, validators: u32, kind: &str, variant: &str) -> Watched {
    let text = format!(
        "name = 't'\nwarmup_slots = 0\nchain = {{ validators = {validators}, committees = 1 }}\noperators.nodes = 12\n\
         protocol = {{ row_size = 6 }}\n\
         attack = [{{ kind = '{kind}', variant = '{variant}', for = 1, nodes.ids = {HOSTILE:?}, per_second = 100 }}]"
    );
    let plan = Plan::new(Scenario::parse(&text).unwrap());
    let ((chain, view, value), mut keys) =
        (first_slot(&plan, Strategy::Grid), InteropKeys::new(plan.spec(0)));
    let mut script = script(&view.committees[0], &value, &mut keys);
    let conspiracy = Conspiracy::new(&plan, Strategy::Grid, plan.spec(0));
    let mut attacker =
        conspiracy.wrap(NodeId(node), Box::new(Parrot(VecDeque::new())), keys, &Log::default());
    attacker.handle(Time(0), Input::Slot(view.clone()));
    attacker.handle(Time(0), Input::Value(value.clone()));

    if kind == "patron" {
        attacker.handle(Time(0), Input::LinkUp(Peer::Guest(0)));
    }

    let (mut items, mut to_guest) = (Vec::new(), Vec::new());
    for ms in (0..2_000).step_by(20) {
        let now = Time(0) + Duration::from_millis(ms);
        while let Some((_, from, item)) = script.pop_front_if(|(at, ..)| *at <= ms) {
            let (from, frame) = (Peer::Node(NodeId(from)), Frame { slot: Slot(0), items: vec![item] });
            attacker.handle(now, Input::LinkUp(from));
            attacker.handle(now, Input::Frame(from, frame.encode()));
        }
        while let Some(output) = attacker.poll(now) {
            let Output::Send(to, bytes) = output else { continue };
            let sent = Frame::decode(&bytes).into_iter().flat_map(|frame| frame.items);
            match to {
                Peer::Node(to) => items.extend(sent.map(|item| (to.0, item))),
                Peer::Guest(_) => to_guest.extend(sent),
            }
        }
    }
    let verifier = Verifier::new(chain);
    let judged = |(to, item): &(u32, Item)| {
        let Item::Votes(subject, signature, form, delivery) = item.clone() else { return None };
        let message = Message { committee: 0, value: value.clone(), seats: subject.seats, signature, form };
        let (seal, vote) =
            (message.membership(), Some(VoteClaim { message: message.clone().into(), known: None }));
        let claim = Claim { view: view.clone(), committee: 0, sender: Source::Api, vote, seal };
        Some((*to, delivery, message, matches!(verifier.check(&[claim])[0], Outcome::Valid(_))))
    };
    Watched { messages: items.iter().filter_map(judged).collect(), view, items, to_guest }
}

impl Watched {
    pub(super) fn seats_of(&self, chosen: impl Fn(u32) -> bool) -> Seats {
        seats_of(&self.view.committees[0], chosen)
    }

    pub(super) fn merges(&self, how: Delivery) -> impl Iterator<Item = (u32, &Seats)> {
        let sent = self
            .messages
            .iter()
            .filter(move |(_, delivery, it, _)| *delivery == how && it.form == Form::Merge);
        sent.map(|(to, _, message, _)| (*to, &message.seats))
    }

    pub(super) fn all_valid(&self) -> bool {
        self.messages.iter().all(|(.., valid)| *valid)
    }

    /// Whether it sent cells to a merger and answers to a follower.
    fn uses_both_ways(&self) -> bool {
        self.merges(Delivery::Wave).any(|(to, _)| to <= 3)
            && self.merges(Delivery::Answer).any(|(to, _)| FOLLOWERS.contains(&to))
    }
}

#[test]
fn a_censors_cells_and_totals_are_valid_and_cut_across_the_honest_ones() {
    for variant in ["plain", "subtle"] {
        let sent = watch("censor", variant);
        let (members, honest) = (&sent.view.committees[0], sent.seats_of(|node| !HOSTILE.contains(&node)));
        assert!(sent.all_valid());
        let cells: BTreeSet<_> =
            sent.merges(Delivery::Wave).map(|(to, seats)| (to, members.common_home(seats))).collect();
        assert_eq!(cells, [1, 2, 3].into_iter().flat_map(|to| [(to, Some(0)), (to, Some(1))]).collect());
        for (_, seats) in sent.merges(Delivery::Wave).chain(sent.merges(Delivery::Answer)) {
            assert!(!seats.is_disjoint(&honest) && !seats.is_subset(&honest), "{variant}: {seats:?}");
        }
        let in_cells = sent.merges(Delivery::Wave).fold(Seats::new(), |all, (_, seats)| all.union(seats));
        let left_out = honest.difference(&in_cells).len();
        assert!(if variant == "plain" { 30..70 } else { 1..15 }.contains(&left_out), "{variant}: {left_out}");
    }
}

#[test]
fn a_censor_shows_a_follower_its_own_votes_and_hides_some_of_them_from_all_others() {
    let sent = watch("censor", "plain");
    for follower in FOLLOWERS {
        let own = sent.seats_of(|node| node == follower);
        let sums = || sent.merges(Delivery::Answer).chain(sent.merges(Delivery::Wave));
        assert!(sums().any(|(to, seats)| to == follower && own.is_subset(seats)));
        let shown =
            sums().filter(|(to, _)| *to != follower).fold(Seats::new(), |all, (_, seats)| all.union(seats));
        assert!(!own.is_subset(&shown));
    }
}

#[test]
fn a_censor_answers_another_request_with_one_honest_vote_of_each_subtree_and_much_padding() {
    let sent = watch("censor", "plain");
    let answers: Vec<_> = sent.merges(Delivery::Answer).filter(|(to, _)| *to == 7).collect();
    let [(_, seats)] = answers[..] else { panic!("{answers:?}") };
    let padding = sent.seats_of(|node| HOSTILE.contains(&node));
    assert_eq!((seats.difference(&padding).len(), seats.intersection(&padding).len()), (2, 20));
}

#[test]
fn a_plain_censor_raises_false_alarms_and_a_subtle_one_and_a_withholder_seem_far_away() {
    for (kind, variant, is_loud) in
        [("censor", "plain", true), ("censor", "subtle", false), ("withhold", "plain", false)]
    {
        let items = watch(kind, variant).items;
        assert_eq!(items.iter().any(|(to, item)| *to == 7 && matches!(item, Item::Digest(..))), is_loud);
        assert_eq!(items.contains(&(7, Item::Ack(PROBE - 400))), !is_loud);
    }
}

#[test]
fn subsets_overlaps_and_forgeries_go_both_as_cells_and_as_answers() {
    for (kind, variant) in [("harvest", "plain"), ("overlap", "plain"), ("equivocate", "plain")] {
        assert!(watch(kind, variant).uses_both_ways(), "{kind} {variant}");
    }
    let sent = watch("forge", "plain");
    assert!(sent.uses_both_ways() && sent.messages.iter().all(|(.., valid)| !valid));
}

#[test]
fn junk_holds_every_kind_of_request() {
    let kind = |(_, item): &(u32, Item)| match item {
        Item::Want(want) => format!("{:?}", want.kind),
        other => format!("{other:?}").split('(').next().unwrap_or_default().to_owned(),
    };
    let kinds: BTreeSet<_> = watch("junk", "plain").items.iter().map(kind).collect();
    let due = ["Ack", "Digest", "Follow", "Got", "Offer", "Only", "Probe", "Rest"];
    assert!(due.iter().all(|it| kinds.contains(*it)), "{kinds:?}");
}
