//! Asking a roster node the time. It works whatever the two clocks and networks are, and needs no return path.
//!
//! A question may be a replay or have a false source address. So it changes nothing but a quota, and its answer is shorter.

use std::net::SocketAddr;
use std::time::Duration;

use types::NodeId;

use super::outgoing::Outgoing;
use super::receive::spend;
use super::state::{Endpoint, Event, Question};
use crate::packet::{CONFIRMED, Packet, UNCONFIRMED};
use crate::peers::Standing;
use crate::quota::Rate;
use crate::{Dropped, Now, Peer, Priority, PublicKey};

/// One roster node's, named guest's or member's questions. An honest one asks four times in a row at most.
const QUESTIONS: Rate = Rate::per_second(8);
/// Those of everyone else together, each of which takes a key agreement: about 2 ms of CPU a second.
const STRANGERS_QUESTIONS: Rate = Rate::per_second(32);
/// Beyond this many, the oldest unanswered question is forgotten.
const OPEN_QUESTIONS: usize = 256;
/// A clock that has been set by more than this is no longer the one that was confirmed.
const SMALL_STEP: Duration = Duration::from_millis(250);

impl Endpoint {
    /// Whether answers may say that our clock is confirmed, for as long as it runs on from `now` without a step.
    pub fn confirm_clock(&mut self, now: Now, is_confirmed: bool) {
        self.confirmed_clock = is_confirmed.then_some(now);
    }

    pub(super) fn is_clock_confirmed(&self, now: Now) -> bool {
        self.confirmed_clock.is_some_and(|then| {
            now.unix().abs_diff(then.unix() + now.steady.saturating_sub(then.steady)) <= SMALL_STEP
        })
    }

    /// Asks once, and reports an answer as [`Event::Time`]. `nonce` must be random.
    pub fn ask_time(&mut self, now: Now, to: NodeId, nonce: [u8; 16]) {
        self.ask(now, Question { to, nonce, asked_at: now.steady, wants_time: true });
    }

    /// The same, but an answer is reported as [`Event::RoundTrip`].
    pub fn time_round_trip(&mut self, now: Now, to: NodeId, nonce: [u8; 16]) {
        self.ask(now, Question { to, nonce, asked_at: now.steady, wants_time: false });
    }

    fn ask(&mut self, now: Now, question @ Question { to, nonce, .. }: Question) {
        if self.questions.len() == OPEN_QUESTIONS {
            self.questions.pop_front();
        }
        self.questions.push_back(question);
        self.queue_own(now, Outgoing::TimeQuestion { to, nonce, only_at: None }, Priority::High);
    }

    pub(super) fn on_time_question(
        &mut self,
        now: Now,
        from: SocketAddr,
        question: &Packet<'_>,
    ) -> Result<(), Dropped> {
        let (key, nonce) = question.key().map(PublicKey).zip(question.cookie()).ok_or(Dropped::Malformed)?;
        let entry = self.peers.find(&key).and_then(|peer| self.peers.get_mut(peer));
        let (own, plain) = (&self.config.identity, &mut self.plain);
        let (keys, priority) = match entry {
            Some(entry) if matches!(entry.standing, Standing::Node | Standing::Named | Standing::Member) => {
                let keys = entry.keys(own).filter(|keys| keys.open(question, plain)).cloned();
                let keys = keys.ok_or(Dropped::Forged)?;
                spend(&mut entry.time_questions, QUESTIONS, now)?;
                (keys, Priority::Normal)
            }
            _ => {
                spend(&mut self.quotas.time_questions, STRANGERS_QUESTIONS, now)?;
                let keys = own.agree(&key).filter(|keys| keys.open(question, plain));
                (keys.ok_or(Dropped::Forged)?, Priority::Low)
            }
        };
        self.queue_own(now, Outgoing::TimeAnswer { to: from, keys, nonce }, priority);
        Ok(())
    }

    pub(super) fn on_time_answer(&mut self, now: Now, answer: &Packet<'_>) -> Result<(), Dropped> {
        let nonce = answer.cookie().ok_or(Dropped::Malformed)?;
        let Some(place) = self.questions.iter().position(|it| it.nonce == nonce) else {
            return self.on_proof_of_address(now, answer, nonce);
        };
        let Question { to: node, asked_at, wants_time, .. } = self.questions[place];
        let keys = self.peers.get(Peer::Node(node)).and_then(|entry| entry.keys(&self.config.identity));
        if !keys.is_some_and(|keys| keys.open(answer, &mut self.plain)) {
            return Err(Dropped::Forged);
        }
        self.questions.remove(place);
        if let Some(entry) = self.peers.get_mut(Peer::Node(node)) {
            entry.heard_at = Some(now.steady);
        }
        let round_trip = now.steady.saturating_sub(asked_at);
        let is_confirmed = match answer.header.network {
            CONFIRMED => Some(true),
            UNCONFIRMED => Some(false),
            _ => None,
        };
        let time = Event::Time { node, unix_micros: answer.header.stamp, round_trip, is_confirmed };
        self.report(if wants_time { time } else { Event::RoundTrip(node, round_trip) });
        Ok(())
    }
}
