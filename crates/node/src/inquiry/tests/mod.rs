mod silent;

use std::sync::Arc;
use std::time::Duration;

use protocol::Peer;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use signer::PeersTime;
use tokio::sync::oneshot;
use types::{NodeId, Slot, Spec, ValidatorIndex};

use super::replies::SMALL_ROSTER;
use super::*;
use crate::identity::{from_secret, peer_id};

const SLOT: Slot = Slot(10);
const VALIDATORS: u32 = 100_000;

fn spec() -> Spec {
    Spec { genesis_time: 1000, ..Spec::larchmont() }
}

struct Node {
    witness: Witness,
    started: Duration,
    estranged: Option<NodeId>,
    is_reachable: bool,
    /// None if it runs a release that lists no nodes.
    lately: Option<Lately>,
}

/// An asker and a roster, in virtual time. It begins as [`SLOT`] ends, and datagrams take no time.
struct Network {
    asker: Asker,
    share: Share,
    nodes: Vec<Node>,
    stopped: Vec<NodeId>,
    loss: f64,
    rng: StdRng,
    now: Duration,
    /// When each was sent.
    questions: Vec<Duration>,
    to_the_silent: usize,
    answers: usize,
}

impl Network {
    fn new(nodes: usize, seed: u64) -> Self {
        let node = |_| Node {
            witness: Witness::new(&spec(), 64),
            started: Duration::ZERO,
            estranged: None,
            is_reachable: true,
            lately: Some(Lately::new(&spec())),
        };
        Self {
            asker: Asker::new(&spec(), 64),
            share: Share::new(spec().slot_duration()),
            nodes: (0..nodes).map(node).collect(),
            stopped: Vec::new(),
            loss: 0.0,
            rng: StdRng::seed_from_u64(seed),
            now: spec().slot_start(SLOT + 1),
            questions: Vec::new(),
            to_the_silent: 0,
            answers: 0,
        }
    }

    fn vote(&mut self, through: usize, validators: impl IntoIterator<Item = u32>) {
        self.nodes[through].witness.note(SLOT, validators.into_iter().map(ValidatorIndex));
    }

    fn ask(&mut self) -> Arc<Replies> {
        self.ask_about(SLOT)
    }

    fn ask_about(&mut self, slot: Slot) -> Arc<Replies> {
        let roster = (0..self.nodes.len() as u32).map(NodeId).collect();
        let subject = Subject {
            slot,
            roster,
            behind_nat: Default::default(),
            departed: Default::default(),
            stopped: self.stopped.clone(),
            awaited_guests: Vec::new(),
            validators: VALIDATORS,
        };
        let (client, mut replies) = oneshot::channel();
        self.asker.ask((self.now, Duration::ZERO), subject, Vec::new, client);
        loop {
            while let Some(Ask { to, question, .. }) =
                self.asker.next_question(self.now, self.share.room(self.now), |_| Vec::new())
            {
                self.exchange(to, question);
            }
            if let Ok(replies) = replies.try_recv() {
                return replies;
            }
            self.now = self.asker.next_due(self.now).expect("a client waits, and nothing is due");
        }
    }

    fn exchange(&mut self, to: Peer, question: Question) {
        let Peer::Node(id) = to else { panic!("there are no guests") };
        let (node, question) = (&self.nodes[id.index()], Question::decode(&question.encode()).unwrap());
        self.questions.push(self.now);
        self.to_the_silent += usize::from(!node.is_reachable);
        self.share.spend(1, self.now);
        if node.is_reachable && !self.rng.random_bool(self.loss) {
            self.answers += 1;
            let answer = node.witness.answer(question, (self.now, self.now - node.started), node.estranged);
            let heard = node.lately.as_ref().map(|it| it.all(spec().slot_start(SLOT)));
            self.asker.take(to, &Answer::decode(&Answer { heard, ..answer.unwrap() }.encode()).unwrap());
        }
    }
}

fn clear(replies: &Replies, validator: u32, operator: usize) -> Result<(), Doubt> {
    replies.have_no_sign_of(ValidatorIndex(validator))?;
    replies.suffice_for(ValidatorIndex(validator), Demand::WholeEpoch, Some(NodeId(operator as u32)), [])
}

#[test]
fn under_drawn_faults_no_key_is_denied_that_voted_through_its_operator_or_a_node_that_answers() {
    // A small roster clears 140. The next test demands more.
    for (more, fewest) in [(0, 70), (SMALL_ROSTER, 1000)] {
        let (cleared, refused) = idle_keys_under_drawn_faults(more);
        assert!(cleared > fewest && refused > 1000, "{cleared} cleared under faults, and {refused} refused");
    }
}

#[test]
#[should_panic(expected = "few idle keys are cleared")]
fn known_issue_1383_a_small_roster_clears_idle_keys_under_faults() {
    assert!(idle_keys_under_drawn_faults(0).0 > 1000, "few idle keys are cleared");
}

/// How many are cleared under faults, and how many refused, on rosters of up to 40 nodes and so many `more`. It fails if a vote is denied.
///
/// Node `n` is the operator of validators `3n` to `3n + 2`. The first votes there, the second anywhere, the third nowhere.
fn idle_keys_under_drawn_faults(more: usize) -> (usize, usize) {
    let (mut cleared, mut refused) = (0, 0);
    for seed in 0..300 {
        let size = more + 1 + seed as usize % 40;
        let (mut net, fault_rate) = (Network::new(size, seed), [0.0, 0.1, 0.3][seed as usize % 3]);
        let spares = Vec::from_iter((0..size).map(|_| net.rng.random_range(0..size)));
        for (node, spare) in spares.iter().enumerate() {
            net.vote(node, [3 * node as u32]);
            net.vote(*spare, [3 * node as u32 + 1]);
        }
        for node in &mut net.nodes {
            node.is_reachable = !net.rng.random_bool(fault_rate);
            if net.rng.random_bool(fault_rate) {
                (node.witness, node.started) =
                    (Witness::new(&spec(), 64), spec().slot_start(SLOT) + Duration::from_secs(2));
            }
        }
        net.loss = fault_rate;
        let replies = net.ask();
        for (node, spare) in spares.into_iter().enumerate() {
            let [own, moved, idle] = [0, 1, 2].map(|nth| clear(&replies, 3 * node as u32 + nth, node));
            let spare_was_heard =
                !matches!(clear(&replies, 3 * spare as u32 + 2, spare), Err(Doubt::SilentOperator { .. }));
            assert!(own.is_err() && (moved.is_err() || !spare_was_heard), "seed {seed}, node {node}");
            assert!(moved.is_err() || more > 0 || net.nodes[spare].is_reachable, "seed {seed}, node {node}");
            assert!(idle.is_ok() || (fault_rate > 0.0 && idle.is_err_and(Doubt::is_silence)), "seed {seed}");
            cleared += usize::from(fault_rate > 0.0 && idle.is_ok());
            refused += usize::from(idle.is_err());
        }
    }
    (cleared, refused)
}

#[test]
fn a_node_that_has_restarted_names_the_votes_on_its_disk_with_those_that_came_since() {
    let mut net = Network::new(7, 0);
    net.nodes[4].started = spec().slot_start(SLOT) + Duration::from_secs(2);
    net.nodes[4].witness.restore([(SLOT, ValidatorIndex(1)), (SLOT + 1, ValidatorIndex(3))]);
    net.vote(4, [2]);
    let replies = net.ask();
    assert_eq!([1, 2, 3].map(|validator| clear(&replies, validator, 0).is_ok()), [false, false, true]);
}

#[test]
fn a_whole_roster_is_asked_once_in_ten_seconds_however_many_clients_ask_and_within_a_second() {
    let mut net = Network::new(2500, 0);
    let began = net.now;
    assert_eq!(clear(&net.ask(), 7, 2499), Ok(()));
    assert!(net.now - began < Duration::from_secs(1));
    while net.now < began + Duration::from_secs(95) {
        net.now += Duration::from_millis(100);
        net.ask();
    }
    assert_eq!(net.questions.len(), 10 * 2500);
}

#[test]
fn a_vote_that_a_node_learns_of_after_it_has_answered_is_not_denied_for_good() {
    let mut net = Network::new(4, 0);
    assert_eq!(clear(&net.ask(), 7, 0), Ok(()));
    net.vote(2, [7]);
    // One that has answered need not stay.
    (net.nodes[0].is_reachable, net.now) = (false, net.now + Duration::from_millis(250));
    let replies = net.ask();
    assert_eq!([7, 8].map(|validator| clear(&replies, validator, 0).is_ok()), [false, true]);
}

#[test]
fn a_silent_roster_is_asked_within_half_of_the_ceiling() {
    let mut net = Network::new(2500, 0);
    net.nodes[4..].iter_mut().for_each(|node| node.is_reachable = false);
    let began = net.now;
    assert!(clear(&net.ask(), 7, 0).is_err());
    let slots = (net.now - began).div_duration_f64(spec().slot_duration()).ceil() as usize;
    let sent = &net.questions;
    assert!((2500..=slots * 12_288 / 2).contains(&sent.len()), "{} questions in {slots} slots", sent.len());
    let in_a_slot_from =
        |nth: usize| sent[nth..].partition_point(|at| *at < sent[nth] + spec().slot_duration());
    let most = (0..sent.len()).map(in_a_slot_from).max().unwrap();
    assert!(most <= (12_288 + 2500) / 2, "{most} questions in one slot's length");
}

#[test]
fn a_node_that_has_restarted_has_answered_but_not_for_the_whole_epoch() {
    let mut net = Network::new(7, 0);
    (net.nodes[0].started, net.nodes[1].is_reachable) = (net.now, false);
    let replies = net.ask();
    let suffice = |demand| {
        [0, 1].map(|it| replies.suffice_for(ValidatorIndex(7), demand, Some(NodeId(it)), []).is_ok())
    };
    assert_eq!([Demand::AnyAnswer, Demand::WholeEpoch].map(suffice), [[true, false], [false, false]]);
}

#[test]
fn a_node_that_has_restarted_speaks_only_for_the_slots_that_it_has_run_since() {
    let spec = Spec { slots_per_epoch: 8, ..spec() };
    let mut net = Network::new(3, 0);
    net.nodes.iter_mut().for_each(|node| node.witness = Witness::new(&spec, 64));
    net.nodes[0].started = spec.slot_start(Slot(9));
    let replies = net.ask();
    for operator in [Some(NodeId(0)), None] {
        let suffice =
            |slots| replies.suffice_for(ValidatorIndex(7), Demand::LastSlots(slots), operator, []).is_ok();
        assert_eq!([1, 2, 3].map(suffice), [true, true, false]);
    }
}

#[test]
fn in_a_long_epoch_an_answer_covers_nearly_all_slots_that_were_run_and_no_other() {
    let spec = Spec { slots_per_epoch: 256, ..spec() };
    let (question, now) = (Question { slot: Slot(250), from: 0 }, spec.slot_start(Slot(251)));
    for run in 0..250 {
        let answer = Witness::new(&spec, 64).answer(question, (now, run * spec.slot_duration()), None);
        let covered = u64::from(answer.unwrap().slots_run) * slots_per_step(&spec);
        assert!((covered..covered + 4).contains(&run.into()), "{covered} of {run}");
    }
}

#[test]
fn a_late_vote_of_an_epoch_that_its_node_slept_through_is_not_denied() {
    let mut net = Network::new(4, 0);
    net.nodes[0].witness.note(Slot(9), []);
    net.nodes[0].witness.note_untimely(SLOT, SLOT + 1, &[ValidatorIndex(7)]);
    let replies = net.ask();
    assert_eq!([7, 8].map(|validator| clear(&replies, validator, 0).is_ok()), [false, true]);
}

#[test]
fn lost_datagrams_are_made_up_for_and_the_silent_are_asked_only_a_few_times() {
    let mut net = Network::new(101, 0);
    (net.loss, net.nodes[0].is_reachable) = (0.1, false);
    let replies = net.ask();
    assert!((1..101).all(|operator| clear(&replies, 7, operator).is_ok()));
    let before = net.to_the_silent;
    for _ in 0..100 {
        net.now += Duration::from_secs(1);
        net.answers = 0;
        assert!(clear(&net.ask(), 7, 0).is_err());
        assert!(net.answers <= 100, "only a question that was lost is repeated");
    }
    assert_eq!(net.to_the_silent - before, 10);
    assert!(net.questions.len() < 101 * 113, "{} questions", net.questions.len());
}

#[test]
fn a_node_that_was_paused_is_heard_in_a_later_round() {
    let mut net = Network::new(4, 0);
    net.nodes[0].is_reachable = false;
    assert!(clear(&net.ask(), 7, 0).is_err());
    (net.nodes[0].is_reachable, net.now) = (true, net.now + Duration::from_secs(2));
    assert_eq!(clear(&net.ask(), 7, 0), Ok(()));
}

#[test]
fn two_thirds_of_the_roster_are_not_enough_unless_the_rest_is_named_as_stopped() {
    for (stopped, expected) in
        [(None, Err(Doubt::FewAnswers { answered: 2, asked: 3 })), (Some(NodeId(2)), Ok(()))]
    {
        let mut net = Network::new(3, 0);
        (net.nodes[2].is_reachable, net.stopped) = (false, Vec::from_iter(stopped));
        assert_eq!(clear(&net.ask(), 7, 0), expected);
    }
}

#[test]
fn an_empty_roster_leaves_nobody_to_wait_for_but_a_present_operator() {
    let (replies, validator, operator) = (Network::new(0, 0).ask(), ValidatorIndex(7), NodeId(0));
    assert_eq!(replies.suffice_for(validator, Demand::WholeEpoch, None, [operator]), Ok(()));
    assert_eq!(clear(&replies, 7, 0), Err(Doubt::SilentOperator { validator, operator }));
}

#[test]
fn a_relay_can_neither_alter_an_answer_nor_give_one_of_its_own_or_of_another_chain() {
    let [witness, other] = [[1; 32], [2; 32]].map(from_secret);
    let signed = relay::sign(&witness, &spec(), b"nobody");
    assert_eq!(relay::verify(&peer_id(&witness), &spec(), &signed), Some(&b"nobody"[..]));
    let other_chain = Spec { genesis_time: 1, ..spec() };
    for forged in [
        signed[..signed.len() - 1].to_vec(),
        signed[..10].to_vec(),
        relay::sign(&other, &spec(), b"nobody"),
        relay::sign(&witness, &other_chain, b"nobody"),
    ] {
        assert_eq!(relay::verify(&peer_id(&witness), &spec(), &forged), None);
    }
}

#[test]
fn a_relay_passes_on_few_questions_and_one_answer_for_each() {
    let (mut relay, route) = (relay::Relay::default(), Route { asker: NodeId(0), witness: NodeId(1) });
    assert_eq!(
        (0..1000).filter(|_| relay.passes_question(Peer::Node(route.asker), route, Duration::ZERO)).count(),
        128
    );
    assert!(relay.asker_of(Route { asker: NodeId(2), ..route }).is_none());
    assert_eq!((0..1000).filter(|_| relay.asker_of(route).is_some()).count(), 128);
    let (guest, of_a_guest) = (Peer::Guest(7), Route { asker: Route::GUEST, ..route });
    assert!(!relay.passes_question(guest, route, Duration::ZERO));
    assert_eq!((0..1000).filter(|_| relay.passes_question(guest, of_a_guest, Duration::ZERO)).count(), 32);
    assert_eq!(relay.asker_of(of_a_guest), Some(guest));
}

#[test]
fn a_node_that_is_named_as_stopped_and_runs_is_believed() {
    let mut net = Network::new(3, 0);
    net.vote(2, [7]);
    net.stopped.push(NodeId(2));
    let named = Doubt::Named { validator: ValidatorIndex(7), by: Some(Peer::Node(NodeId(2))) };
    assert_eq!(clear(&net.ask(), 7, 2), Err(named));
}

#[test]
fn a_list_that_goes_beyond_the_known_validators_leaves_only_the_unknown_in_doubt() {
    let a_full_page = (0..wire::RUNS_PER_PAGE as u32).map(|it| VALIDATORS - 1 - 2 * it);
    for (voters, is_in_doubt) in [
        (vec![VALIDATORS - 1], false),
        (vec![VALIDATORS], true),
        (vec![VALIDATORS - 1, VALIDATORS], true),
        (a_full_page.chain([VALIDATORS + 1]).collect(), true),
    ] {
        let mut net = Network::new(4, 0);
        net.vote(1, voters);
        let (replies, validator) = (net.ask(), ValidatorIndex(VALIDATORS + 1));
        let doubt = is_in_doubt.then_some(Doubt::Unknown { validator, by: Peer::Node(NodeId(1)) });
        assert_eq!(replies.have_no_sign_of(validator).err(), doubt);
        assert_eq!(replies.have_no_sign_of(ValidatorIndex(VALIDATORS)).is_err(), is_in_doubt);
        assert_eq!(replies.have_no_sign_of(ValidatorIndex(VALIDATORS - 2)), Ok(()));
    }
}

#[test]
fn word_of_an_estranged_node_holds_unless_that_node_answers() {
    for (is_reachable, expected) in [(false, Err(Doubt::Estranged(NodeId(3)))), (true, Ok(()))] {
        let mut net = Network::new(4, 0);
        (net.nodes[1].estranged, net.nodes[3].is_reachable) = (Some(NodeId(3)), is_reachable);
        assert_eq!(clear(&net.ask(), 7, 0), expected);
    }
}

#[test]
fn scattered_keys_come_in_pages_and_none_is_denied_before_its_page() {
    let mut net = Network::new(4, 0);
    net.vote(0, (0..VALIDATORS).step_by(2));
    net.loss = 0.05;
    let replies = net.ask();
    assert!((0..VALIDATORS).all(|validator| clear(&replies, validator, 1).is_ok() == (validator % 2 == 1)));

    let first =
        net.nodes[0].witness.answer(Question { slot: SLOT, from: 0 }, (net.now, net.now), None).unwrap();
    assert!(first.encode().len() <= 4 * 1198);
    let mut replies = Replies::new(&[], Vec::new(), &[]);
    replies.take(Peer::Node(NodeId(0)), &first, VALIDATORS);
    let is_open = |validator| replies.have_no_sign_of(ValidatorIndex(validator)).is_err();
    assert_eq!([1, 4093, 4097].map(is_open), [false, false, true]);
}

#[test]
fn a_slow_clock_does_not_date_a_start_within_the_epoch_before_it() {
    let (began, ms) = (spec().slot_start(SLOT), Duration::from_millis);
    let asked = spec().slot_start(SLOT + 2);
    let is_whole = |started: Duration, behind: Duration, peers| {
        let now = asked - behind;
        let times = (now, sure_uptime(now, asked - started, peers));
        Witness::new(&spec(), 64).answer(Question { slot: SLOT, from: 0 }, times, None).unwrap().is_whole
    };
    for peers in [PeersTime::Told(asked - ms(200)), PeersTime::Asking, PeersTime::Silent] {
        for behind in [0, 240, 1200, 2000].map(ms) {
            assert!(!is_whole(began + ms(100), behind, peers), "{behind:?} behind, {peers:?}");
            assert!(is_whole(began - ms(2500), behind, peers), "{behind:?} behind, {peers:?}");
        }
    }
    assert!(is_whole(began - ms(500), ms(0), PeersTime::Told(asked)));
}

#[test]
fn a_node_answers_only_for_slots_that_have_ended_and_not_wholly_for_those_that_it_has_forgotten() {
    let mut witness = Witness::new(&spec(), 64);
    (0..100).for_each(|slot| witness.note(Slot(slot), [ValidatorIndex(1)]));
    let now = spec().slot_start(Slot(100));
    let is_whole =
        |slot| Some(witness.answer(Question { slot: Slot(slot), from: 0 }, (now, now), None)?.is_whole);
    assert_eq!([20, 36, 99, 100, u64::MAX].map(is_whole), [Some(false), Some(true), Some(true), None, None]);
}

#[test]
fn an_answer_has_the_documented_bytes_and_no_others_cause_a_panic() {
    let question = Question { slot: Slot(10), from: 0 };
    let answer = Answer {
        lost: None,
        heard: None,
        question,
        is_whole: true,
        slots_run: 0,
        estranged: None,
        validators: vec![4..=6, 300..=300],
    };
    let bytes = answer.encode();
    assert_eq!(hex::encode(&bytes), "000000000000000a0000000001ffffffff0402a50200");
    assert_eq!(Answer::decode(&bytes), Some(answer));
    let mut rng = StdRng::seed_from_u64(0);
    for _ in 0..20_000 {
        let mut bytes = bytes[..rng.random_range(0..=bytes.len())].to_vec();
        bytes
            .extend((0..rng.random_range(0..16)).map(|_| [0xff, 0x0f, rng.random()][rng.random_range(0..3)]));
        if let Some(answer) = Answer::decode(&bytes) {
            Replies::default().take(Peer::Guest(0), &answer, rng.random_range(0..400));
        }
    }
}

#[test]
fn what_a_later_release_adds_to_a_question_or_an_answer_is_passed_over() {
    let question = Question { slot: Slot(10), from: 0 };
    assert_eq!(Question::decode(&[question.encode(), vec![7; 20]].concat()), Some(question));
    for is_whole in [false, true] {
        let answer = Answer {
            question,
            is_whole,
            slots_run: 0,
            estranged: None,
            lost: None,
            heard: None,
            validators: vec![4..=6, 9..=9],
        };
        let mut bytes = answer.encode();
        bytes[question.encode().len()] |= 2;
        assert_eq!(Answer::decode(&bytes), Some(answer));
    }
}

#[test]
#[should_panic(expected = "one node's bare word holds the key up")]
fn known_issue_588_a_roster_node_that_names_every_key_holds_up_none() {
    let mut net = Network::new(10, 0);
    net.vote(9, 0..VALIDATORS);
    assert!(clear(&net.ask(), 7, 0).is_ok(), "one node's bare word holds the key up");
}

#[test]
fn a_lost_node_is_told_as_an_id_that_no_roster_has() {
    let question = Question { slot: SLOT, from: 0 };
    let lost = Some(NodeId(5));
    let answer = Answer {
        question,
        is_whole: true,
        slots_run: 0,
        estranged: None,
        lost,
        heard: None,
        validators: Vec::new(),
    };
    assert!(answer.encode().ends_with(&[0x80, 0, 0, 5]));
    assert_eq!(Answer::decode(&answer.encode()), Some(answer));
}

#[test]
fn a_late_name_of_an_epoch_that_was_slept_through_is_written_down_once() {
    let mut witness = Witness::new(&spec(), 64);
    for expected in [vec![(SLOT, [4].into())], vec![]] {
        witness.note_for_its_epoch(SLOT, SLOT + 3, [ValidatorIndex(4)].into_iter());
        assert_eq!(witness.take_unwritten(), expected);
    }
}
