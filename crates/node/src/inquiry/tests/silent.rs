//! Which silent nodes keep any key from being called idle.

use super::*;

/// In which these do not answer.
fn without(nodes: usize, silent: &[usize]) -> Network {
    let mut net = Network::new(nodes, 0);
    silent.iter().for_each(|node| net.nodes[*node].is_reachable = false);
    net
}

fn waits_for(node: u32, others: usize) -> Result<(), Doubt> {
    Err(Doubt::MayBeCutOff { node: NodeId(node), others })
}

fn hear(net: &mut Network, by: usize, node: u32, in_slot: u64) {
    net.nodes[by].lately.as_mut().unwrap().heard(NodeId(node), spec().slot_start(Slot(in_slot)));
}

#[test]
fn on_a_small_roster_any_silent_node_is_waited_for_until_it_answers_or_is_named() {
    for nodes in [7, SMALL_ROSTER] {
        let mut net = without(nodes, &[5]);
        let replies = net.ask();
        assert_eq!(clear(&replies, 0, 0), waits_for(5, 0));
        assert_eq!(replies.suffice_for(ValidatorIndex(0), Demand::AnyAnswer, None, []), Ok(()));
        (net.nodes[5].is_reachable, net.nodes[5].started) = (true, net.now);
        net.now += spec().slot_duration();
        assert_eq!(clear(&net.ask(), 0, 0), Ok(()));
        let mut net = Network { stopped: vec![NodeId(5)], ..without(nodes, &[5]) };
        assert_eq!(clear(&net.ask(), 0, 0), Ok(()));
    }
}

#[test]
fn on_a_large_roster_each_silent_node_is_waited_for_that_any_one_other_has_lately_heard() {
    for (stopped, expected) in
        [(vec![], waits_for(5, 2)), (vec![5, 6], waits_for(2499, 0)), (vec![5, 6, 2499], Ok(()))]
    {
        let mut net = without(2500, &[3, 4, 5, 6, 2499]);
        net.stopped = stopped.into_iter().map(NodeId).collect();
        for (node, slot) in [(4, 7), (5, 8), (6, 10), (7, 10), (2499, 10)] {
            hear(&mut net, 1000, node, slot);
        }
        assert_eq!(clear(&net.ask(), 0, 0), expected);
    }
}

#[test]
fn no_silent_node_is_taken_to_be_down_while_a_third_of_the_roster_lists_none() {
    for (older, expected) in [(38, Ok(())), (39, waits_for(119, 0))] {
        let mut net = without(120, &[119]);
        net.nodes[..older].iter_mut().for_each(|node| node.lately = None);
        assert_eq!(clear(&net.ask(), 0, 50), expected);
    }
}

#[test]
fn a_list_that_is_too_long_for_an_answer_leaves_nobody_out() {
    let mut net = without(5000, &[4998]);
    (0..5000).step_by(2).for_each(|node| hear(&mut net, 1, node, 10));
    assert_eq!(clear(&net.ask(), 0, 0), waits_for(4998, 0));
}

#[test]
fn the_list_has_the_documented_bytes_and_is_asked_for_after_the_question() {
    let question = Question { slot: SLOT, from: 0 };
    assert_eq!(hex::encode(question.encode_for_heard()), "000000000000000a0000000001");
    assert_eq!(
        [question.encode(), question.encode_for_heard()].map(|it| Question::asks_for_heard(&it)),
        [false, true]
    );
    let (heard, validators) = (Some(vec![1..=2, 9..=9]), vec![4..=6]);
    let answer =
        Answer { question, is_whole: true, slots_run: 0, estranged: None, lost: None, heard, validators };
    let bytes = answer.encode();
    assert_eq!(hex::encode(&bytes[12..]), "01fffffffe0401010600ffffffff0402");
    assert_eq!(Answer::decode(&bytes), Some(answer));
    assert!((0..26).all(|length| Answer::decode(&bytes[..length]).is_none()));
}

#[test]
fn on_a_large_roster_a_key_waits_for_a_node_that_it_last_voted_through_however_long_that_is_silent() {
    let later = |net: &mut Network, slots: u64| {
        net.now = spec().slot_start(SLOT + slots + 1);
        net.ask_about(SLOT + slots)
    };
    for (answers_since, stopped, waits) in
        [(0, None, true), (1, None, true), (2, None, false), (0, Some(5), false)]
    {
        let mut net = without(SMALL_ROSTER + 1, &[]);
        net.vote(5, [7]);
        (0..=answers_since).for_each(|slots| drop(later(&mut net, slots)));
        (net.nodes[5].is_reachable, net.stopped) = (false, stopped.map(NodeId).into_iter().collect());
        let replies = later(&mut net, 500);
        let doubt = Doubt::SilentHost { validator: ValidatorIndex(7), node: NodeId(5) };
        assert_eq!([7, 8].map(|key| clear(&replies, key, 0).err()), [waits.then_some(doubt), None]);
    }
}

/// No answer has ever named the key there.
#[test]
#[should_panic(expected = "a vote beyond the cut is denied")]
fn known_issue_940_a_node_of_a_large_roster_that_has_long_been_cut_off_is_waited_for() {
    let mut net = without(SMALL_ROSTER + 1, &[5]);
    net.vote(5, [7]);
    assert!(clear(&net.ask(), 7, 0).is_err(), "a vote beyond the cut is denied");
}
