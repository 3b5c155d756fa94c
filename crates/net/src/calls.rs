//! The caller's side of return paths: which nodes we say hello to, and when. Only a guest, or a roster node with no
//! inbound port or a new address, has any.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use types::NodeId;

use crate::Priority;
use crate::packet::{Cookie, Kind, Tag};

/// Finds a restarted node well within the 2 s after which it owes votes, and keeps any NAT's mapping.
const KEEP_ALIVE: Duration = Duration::from_secs(1);
pub(crate) const RETRY: Duration = Duration::from_millis(250);
/// A guest in a split, or after a stall, may call the whole roster. So repeats to nodes that have never answered are this
/// far apart on average, and so are those to nodes that answered when [`PROMPT`] others had.
const PER_CALL: Duration = Duration::from_millis(2);
/// More than the nodes that a guest deals with in a healthy slot.
const PROMPT: usize = 256;
/// A challenge may answer any of this many hellos, which allows a round trip of a second.
const REMEMBERED_HELLOS: usize = 4;
/// How long a path is kept for the answers to what we sent.
const AFTER_SENDING: Duration = Duration::from_secs(4);
/// A guest's payload waits this long for a node's challenge: the longest round trip, and two lost hellos.
const HOLD_FOR: Duration = Duration::from_secs(1);
const MAX_HELD_PER_NODE: usize = 64;

/// A guest's payload for a node that would not know its sender yet.
pub(crate) struct Held {
    pub(crate) kind: Kind,
    pub(crate) body: Vec<u8>,
    pub(crate) priority: Priority,
    pub(crate) lifetime: Duration,
}

#[derive(Default)]
pub(crate) struct Calls {
    by_node: BTreeMap<NodeId, Call>,
    /// No hello is due before this.
    next_due: Option<Duration>,
    given_up: u64,
}

#[derive(Default)]
struct Call {
    wanted_until: Duration,
    due: Duration,
    last_hello: Duration,
    /// Whether it has one of the [`PROMPT`] places.
    is_prompt: bool,
    /// The least time from the last hello to the next, unless a payload or a challenge asks for one.
    rest: Duration,
    /// A challenge brings the next hello forward, but not twice in a row, or two nodes could spin.
    hurried: bool,
    /// Hellos since the last welcome.
    unwelcomed: usize,
    /// When its last packet came, and from where.
    heard: Option<(Duration, SocketAddr)>,
    /// How many relays have been tried for it.
    tries: usize,
    cookie: Cookie,
    hellos: [Option<Tag>; REMEMBERED_HELLOS],
    /// The node's name for the path, from its last welcome.
    path: Option<u64>,
    /// Whether the node has sent a cookie, and whether a hello has gone back with it.
    challenged: bool,
    introduced: bool,
    /// Each with the moment at which it is given up.
    held: Vec<(Duration, Held)>,
}

impl Call {
    fn is_unheard(&self) -> bool {
        !self.challenged && self.path.is_none()
    }

    fn renewal(&self) -> Duration {
        self.last_hello + self.rest.max(KEEP_ALIVE)
    }

    fn is_answering(&self) -> bool {
        self.path.is_some() && !self.is_silent()
    }

    /// A welcome takes two hellos if the first is challenged.
    fn is_silent(&self) -> bool {
        self.unwelcomed > 1 + usize::from(self.challenged)
    }
}

impl Calls {
    /// Calls a node for at least this long.
    pub(crate) fn keep_open(&mut self, now: Duration, node: NodeId, span: Duration) {
        let call = self.by_node.entry(node).or_insert_with(|| {
            self.next_due = Some(now);
            Call::default()
        });
        call.wanted_until = call.wanted_until.max(now.saturating_add(span));
    }

    pub(crate) fn sent_to(&mut self, now: Duration, node: NodeId) {
        self.keep_open(now, node, AFTER_SENDING);
        self.expect_reply(now, node);
    }

    /// If nothing comes back from a node that we call, our address may have changed or it restarted. A hello mends both.
    pub(crate) fn expect_reply(&mut self, now: Duration, node: NodeId) {
        if let Some(call) = self.by_node.get_mut(&node) {
            call.due = call.due.min(now + RETRY);
            self.next_due = self.next_due.min(Some(call.due));
        }
    }

    /// If we are calling this node, asks it for another cookie at once. Payloads go on, since it may still hear them.
    pub(crate) fn begin_anew(&mut self, now: Duration, node: NodeId) {
        if let Some(call) = self.by_node.get_mut(&node) {
            let Call { wanted_until, path, introduced, held, .. } = std::mem::take(call);
            (*call, self.next_due) =
                (Call { wanted_until, path, introduced, held, ..Call::default() }, Some(now));
        }
    }

    /// A packet of this node's has come.
    pub(crate) fn heard(&mut self, now: Duration, node: NodeId, from: SocketAddr) {
        if let Some(call) = self.by_node.get_mut(&node) {
            call.heard = Some((now, from));
            if call.path.is_some() && call.unwelcomed == 0 {
                call.due = call.renewal();
            }
        }
    }

    /// Where this node's packets have lately come from.
    pub(crate) fn heard_through(&self, now: Duration, node: NodeId) -> Option<SocketAddr> {
        let (at, from) = self.by_node.get(&node)?.heard?;
        (now < at + AFTER_SENDING).then_some(from)
    }

    /// Whether we have called this node for a while, in vain.
    pub(crate) fn is_silent(&self, node: NodeId) -> bool {
        self.by_node.get(&node).is_some_and(Call::is_silent)
    }

    /// The nodes that hold a return path to us.
    pub(crate) fn answering(&self) -> impl Iterator<Item = NodeId> {
        self.by_node.iter().filter(|(_, call)| call.is_answering()).map(|(node, _)| *node)
    }

    pub(crate) fn is_answering(&self, node: NodeId) -> bool {
        self.by_node.get(&node).is_some_and(Call::is_answering)
    }

    /// Counts up, from another number for each node.
    pub(crate) fn next_try(&mut self, node: NodeId) -> usize {
        let Some(call) = self.by_node.get_mut(&node) else { return 0 };
        call.tries += 1;
        node.index() + call.tries
    }

    /// Whether one of our last hellos to this node had this tag.
    pub(crate) fn has_said(&self, node: NodeId, tag: Tag) -> bool {
        self.by_node.get(&node).is_some_and(|call| call.hellos.contains(&Some(tag)))
    }

    /// Whether this node has been sent a hello that makes a stranger known to it.
    pub(crate) fn has_introduced(&self, node: NodeId) -> bool {
        self.by_node.get(&node).is_some_and(|call| call.introduced)
    }

    /// Keeps a payload until then, if there is room.
    #[must_use]
    pub(crate) fn hold(&mut self, now: Duration, node: NodeId, held: Held) -> bool {
        let call = self.by_node.get_mut(&node).filter(|call| call.held.len() < MAX_HELD_PER_NODE);
        call.map(|call| call.held.push((now + HOLD_FOR, held))).is_some()
    }

    /// The payloads that may follow a hello that is said now.
    pub(crate) fn release(&mut self, node: NodeId) -> Vec<Held> {
        let Some(call) = self.by_node.get_mut(&node).filter(|call| call.challenged) else {
            return Vec::new();
        };
        call.introduced = true;
        call.held.drain(..).map(|(_, held)| held).collect()
    }

    /// How many held payloads were given up since the last call.
    pub(crate) fn take_given_up(&mut self) -> u64 {
        std::mem::take(&mut self.given_up)
    }

    pub(crate) fn next_due(&self) -> Option<Duration> {
        self.next_due
    }

    /// The nodes to say hello to now.
    pub(crate) fn take_due(&mut self, now: Duration) -> Vec<NodeId> {
        if self.next_due.is_none_or(|due| now < due) {
            return Vec::new();
        }
        for call in self.by_node.values_mut() {
            self.given_up += call.held.extract_if(.., |(until, _)| *until <= now).count() as u64;
        }
        self.by_node.retain(|_, call| now < call.wanted_until);
        let unheard = self.by_node.values().filter(|call| call.is_unheard()).count();
        let mut prompt = self.by_node.values().filter(|call| call.is_prompt).count();
        let others = (self.by_node.len() - unheard).saturating_sub(PROMPT);
        let due = self.by_node.iter_mut().filter(|(_, call)| call.due <= now).map(|(&node, call)| {
            if !call.is_unheard() && !call.is_prompt && prompt < PROMPT {
                (call.is_prompt, prompt) = (true, prompt + 1);
            }
            call.rest = RETRY.max(match () {
                () if call.is_prompt => Duration::ZERO,
                () if call.is_unheard() => PER_CALL * unheard as u32,
                // A path lasts twice as long.
                () => (PER_CALL * others as u32).min(AFTER_SENDING),
            });
            (call.last_hello, call.due, call.unwelcomed) = (now, now + call.rest, call.unwelcomed + 1);
            node
        });
        let due = due.collect();
        self.next_due = self.by_node.values().map(|call| call.due).min();
        due
    }

    /// Has `seal` make a hello with the node's last cookie, and remembers its tag.
    pub(crate) fn say_hello(&mut self, node: NodeId, seal: impl FnOnce(&Cookie) -> Tag) {
        if let Some(call) = self.by_node.get_mut(&node) {
            call.hellos.rotate_right(1);
            call.hellos[0] = Some(seal(&call.cookie));
        }
    }

    /// Takes the cookie if the challenge echoes a recent hello, which only someone on the path can do.
    pub(crate) fn challenged(&mut self, now: Duration, node: NodeId, echo: Tag, cookie: Cookie) -> bool {
        let is_echo = self.has_said(node, echo);
        if is_echo {
            self.take_cookie(now, node, cookie);
        }
        is_echo
    }

    /// Says hello with this cookie, if we are calling the node.
    pub(crate) fn take_cookie(&mut self, now: Duration, node: NodeId, cookie: Cookie) {
        let Some(call) = self.by_node.get_mut(&node) else { return };
        (call.cookie, call.hellos, call.challenged) = (cookie, Default::default(), true);
        if !std::mem::replace(&mut call.hurried, true) {
            (call.due, self.next_due) = (now, Some(now));
        }
    }

    /// Whether the node holds a path that it did not hold before. `None` if we are not calling it.
    pub(crate) fn welcomed(&mut self, node: NodeId, path: u64) -> Option<bool> {
        let call = self.by_node.get_mut(&node)?;
        (call.due, call.hurried, call.unwelcomed) = (call.renewal(), false, 0);
        Some(call.path.replace(path) != Some(path))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: NodeId = NodeId(7);

    /// The milliseconds at which the node is greeted, while `answer` plays its part.
    fn hellos(calls: &mut Calls, until: u64, answer: impl Fn(&mut Calls, Duration)) -> Vec<u64> {
        let greeted = |&millis: &u64| {
            let now = Duration::from_millis(millis);
            let due = calls.take_due(now) == [NODE];
            if due {
                calls.say_hello(NODE, |_| [1; 16]);
                answer(calls, now);
            }
            due
        };
        (0..until).filter(greeted).collect()
    }

    fn calling() -> Calls {
        let mut calls = Calls::default();
        calls.keep_open(Duration::ZERO, NODE, Duration::MAX);
        calls
    }

    #[test]
    fn a_silent_node_is_called_four_times_a_second() {
        assert_eq!(hellos(&mut calling(), 1000, |_, _| ()), [0, 250, 500, 750]);
    }

    #[test]
    fn a_whole_roster_that_is_silent_is_called_about_once_in_a_slot() {
        let mut calls = Calls::default();
        (0..2500).for_each(|node| calls.sent_to(Duration::ZERO, NodeId(node)));
        let hellos: usize = (0..4000).map(|millis| calls.take_due(Duration::from_millis(millis)).len()).sum();
        assert_eq!(hellos, 2500);
    }

    /// A guest follows 64 nodes, and then sends one payload to each of 2,500, which answer for so many milliseconds.
    /// Returns how many hellos each is sent in a slot's length from then on.
    fn hellos_of_a_roll_call(answer_for: u64) -> Vec<usize> {
        let (mut calls, mut hellos) = (Calls::default(), vec![0; 2500]);
        (0..64).for_each(|node| calls.keep_open(Duration::ZERO, NodeId(2499 - node), Duration::MAX));
        for millis in 0..4500 {
            let now = Duration::from_millis(millis);
            (0..2500).take_while(|_| millis == 500).for_each(|node| calls.sent_to(now, NodeId(node)));
            for node in calls.take_due(now) {
                hellos[node.index()] += usize::from(millis >= 500);
                calls.release(node);
                match calls.has_introduced(node) {
                    _ if millis >= 500 + answer_for => {}
                    true => assert!(calls.welcomed(node, 1).is_some()),
                    false => calls.take_cookie(now, node, [1; 16]),
                }
            }
        }
        hellos
    }

    #[test]
    fn a_whole_roster_that_has_answered_is_called_about_once_more_and_earlier_paths_as_often_as_ever() {
        for (answer_for, to_suppliers) in [(4000, 4), (100, 15)] {
            let hellos = hellos_of_a_roll_call(answer_for);
            let all: usize = hellos.iter().sum();
            assert!(all < 4 * 2500, "{all} hellos");
            assert_eq!(hellos[2500 - 64..], [to_suppliers; 64]);
        }
    }

    #[test]
    fn a_path_opened_by_sending_is_kept_alive_for_a_while() {
        let mut calls = Calls::default();
        calls.sent_to(Duration::ZERO, NODE);
        let welcome = |calls: &mut Calls, _| assert!(calls.welcomed(NODE, 1).is_some());
        assert_eq!(hellos(&mut calls, 9000, welcome), [0, 1000, 2000, 3000]);
        assert_eq!(calls.next_due(), None);
    }

    #[test]
    fn endless_challenges_hurry_only_one_hello() {
        let challenge = |calls: &mut Calls, now| {
            assert!(!calls.challenged(now, NODE, [2; 16], [0; 16]), "it echoes no hello");
            assert!(calls.challenged(now, NODE, [1; 16], [0; 16]));
        };
        assert_eq!(hellos(&mut calling(), 600, challenge), [0, 1, 251, 501]);
    }
}
