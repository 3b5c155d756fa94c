//! Questions on the time.

use super::*;

const HOUR: i64 = 3_600_000_000;

fn ask(network: &mut Network, from: usize, to: u32, nonce: u8) {
    let now = network.now(from);
    network.hosts[from].endpoint.ask_time(now, NodeId(to), [nonce; 16]);
}

fn answers_sent(network: &Network) -> usize {
    network.log.iter().filter(|datagram| datagram.bytes[0] == Kind::TimeAnswer as u8).count()
}

#[test]
fn anyone_is_told_the_time_whatever_its_clock_and_constants_are() {
    let mut network = Network::new(2);
    network.start(2, Config::new(identity(2), Constants::new([("rows", "1")]).unwrap()));
    for asker in [1, 2] {
        network.hosts[asker].clock -= HOUR;
        ask(&mut network, asker, 0, 7);
        network.run(DELAY);
        let unix_micros = network.now(0).unix_micros;
        network.run(DELAY);
        let told =
            Event::Time { node: NodeId(0), unix_micros, round_trip: 2 * DELAY, is_confirmed: Some(false) };
        assert_eq!(network.events(asker), [told]);
    }
    assert_eq!(network.hosts[0].endpoint.key_of(STRANGER), None, "a stranger takes no place by it");
    assert!(network.last(Kind::TimeAnswer).bytes.len() < network.last(Kind::TimeQuestion).bytes.len());
}

#[test]
fn an_answer_is_confirmed_only_until_the_clock_is_set() {
    let mut network = Network::new(2);
    let now = network.now(0);
    network.hosts[0].endpoint.confirm_clock(now, true);
    for (step, expected) in [(0, true), (-HOUR, false)] {
        network.hosts[0].clock += step;
        network.run(Duration::from_secs(1));
        ask(&mut network, 1, 0, 7);
        network.run(2 * DELAY);
        assert!(
            matches!(network.events(1)[..], [Event::Time { is_confirmed, .. }] if is_confirmed == Some(expected))
        );
    }
}

#[test]
fn only_the_asked_nodes_own_answer_to_an_open_question_is_taken() {
    let mut network = Network::new(2);
    ask(&mut network, 1, 0, 1);
    network.run(2 * DELAY);
    let old = network.last(Kind::TimeAnswer);
    network.events(1);
    network.cut = true;
    ask(&mut network, 1, 0, 2);
    network.run(2 * DELAY);
    let mut altered = old.clone();
    altered.bytes[16..32].fill(2);
    [old, altered].iter().for_each(|datagram| network.deliver(datagram));
    assert_eq!(network.events(1), []);
    assert_eq!([Dropped::Unasked, Dropped::Forged].map(|why| network.dropped(1, why)), [1, 1]);
}

#[test]
fn repeated_questions_get_few_answers_and_use_up_nobody_elses() {
    let mut network = Network::new(3);
    network.start(3, config(3));
    for (asker, answers_by_then) in [(3, 32), (2, 40), (1, 48)] {
        ask(&mut network, asker, 0, 7);
        let question = network.intercept(asker).remove(0);
        (0..1000).for_each(|_| network.deliver(&question));
        network.run(DELAY);
        assert_eq!(answers_sent(&network), answers_by_then);
    }
}
