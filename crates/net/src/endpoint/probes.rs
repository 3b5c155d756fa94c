//! Sending and answering the probes of [trials](crate::trials), and allowing for the faults that they find.
//!
//! A probe also says which faults its sender has found, and so does its echo. Both ends then send each other small
//! datagrams, or space them out, for a while. So a peer that knows no probes is never sent a slice.

use std::time::Duration;

use strum::IntoEnumIterator;

use super::outgoing::Outgoing;
use super::receive::spend;
use super::state::{Endpoint, Event, Inquiry, Origin};
use crate::detour::way_of;
use crate::packet::{Kind, PROBE_FIELDS};
use crate::parts::SLICE_BYTES;
use crate::peers::Entry;
use crate::quota::Rate;
use crate::trials::{Extent, PathFault, Width};
use crate::{Batch, Dropped, MAX_PAYLOAD, MAX_SPLIT_PAYLOAD, Now, Peer, Priority};

/// In a probe's first byte, beside the faults.
const ECHO: u8 = 0x80;
/// A small probe's index: of one that is part of a trial, and of one that only tells of faults.
const SMALL: u8 = 0xfe;
const NOTICE: u8 = 0xff;
/// A round of notices to 2,500 nodes takes 40 s.
const ALLOWED_FOR: Duration = Duration::from_secs(60);
const NOTICES_EVERY: Duration = Duration::from_secs(1);
const NOTICES_AT_ONCE: usize = 64;
const HEARD_WITHIN: Duration = Duration::from_secs(8);
/// Echoes to one peer, and those of trials to all peers of one kind: a tenth of the slowest uplink.
const ECHOES: Rate = Rate { per_second: 24, burst: 48 };
const ALL_ECHOES: Rate = Rate { per_second: 96, burst: 192 };
const ROOM_FOR_TRAIN: u64 = 32_000;
const TRAIN_TAKES: Duration = Duration::from_millis(250);
/// What a policed peer is sent: two fifths of the slowest line, since others send to it too.
const SPACED: Rate = Rate::per_second(500_000);
const LONGEST_SPACING: Duration = Duration::from_secs(1);

impl Endpoint {
    /// Where [trials](crate::Config::tries_paths) have found this fault.
    pub fn extent_of(&self, fault: PathFault) -> Extent {
        self.trials.as_ref().map_or(Extent::Nodes(Vec::new()), |trials| trials.extent(fault))
    }

    /// Says that far more has been lost of late than is usual, so that a policer is looked for at once.
    pub fn suspect_paths(&mut self, now: Now) {
        self.trials.iter_mut().for_each(|trials| trials.suspect(now.steady));
    }

    pub(super) fn next_probe_due(&self) -> Option<Duration> {
        let trials = self.trials.as_ref()?;
        Some(trials.next_due().min(if trials.has_found_any() { self.notices_due } else { Duration::MAX }))
    }

    pub(super) fn queue_probes(&mut self, now: Now) {
        if self.next_probe_due().is_none_or(|due| now.steady < due) {
            return;
        }
        let Some(mut trials) = self.trials.take() else { return };
        let was_heard = |entry: &Entry| entry.heard_at.is_some_and(|at| now.steady < at + HEARD_WITHIN);
        let nodes = || self.peers_in_reach(was_heard).into_iter().filter_map(Peer::node).collect();
        if let Some((node, count, width)) = trials.take_due(now.steady, nodes) {
            let (to, flags) = (Peer::Node(node), trials.faults_with(Some(node)));
            self.queue_probe(now, to, [flags, SMALL], 1, None);
            self.queue_probe(now, to, [flags, 0], count, Some(width));
        }
        self.pacer.set_burst(trials.burst_bytes().unwrap_or(u64::MAX).min(self.config.uplink.burst_bytes));
        if trials.has_found_any() && self.notices_due <= now.steady {
            self.notices_due = now.steady + NOTICES_EVERY;
            let mut peers = self.peers_in_reach(|_| true);
            let first = peers.partition_point(|peer| Some(*peer) <= self.last_noticed);
            peers.rotate_left(first);
            let notices = peers.into_iter().map(|to| (to, trials.faults_with(to.node())));
            for (to, flags) in notices.filter(|(_, flags)| *flags != 0).take(NOTICES_AT_ONCE) {
                self.queue_probe(now, to, [flags, NOTICE], 1, None);
                self.last_noticed = Some(to);
            }
        }
        self.trials = Some(trials);
    }

    /// Those that can be sent to directly and can answer, in order.
    fn peers_in_reach(&self, is_wanted: impl Fn(&Entry) -> bool) -> Vec<Peer> {
        let (own, is_reachable) = (self.config.identity.public(), self.is_reachable());
        let in_reach = |(peer, entry): &(Peer, &Entry)| {
            let can_answer = is_reachable || peer.node().is_none_or(|node| self.calls.is_answering(node));
            can_answer
                && entry.key != own
                && entry.route().is_some_and(|it| way_of(it).is_none())
                && is_wanted(entry)
        };
        let mut peers = Vec::from_iter(self.peers.all().filter(in_reach).map(|(peer, _)| peer));
        peers.sort_unstable();
        peers
    }

    fn queue_probe(
        &mut self,
        now: Now,
        to: Peer,
        [flags, index]: [u8; PROBE_FIELDS],
        count: u8,
        width: Option<Width>,
    ) {
        let priority = if index == NOTICE { Priority::Normal } else { Priority::Low };
        let bytes = width.map_or(PROBE_FIELDS, Width::payload);
        self.queue_own(now, Outgoing::Probes { to, flags, first: index, count, bytes }, priority);
    }

    pub(super) fn on_probe(&mut self, now: Now, from: Peer) -> Result<(), Dropped> {
        let &[flags, index] = self.plain.first_chunk().ok_or(Dropped::Malformed)?;
        let width = || {
            Width::iter()
                .find(|it| it.payload() == self.plain.len().min(MAX_PAYLOAD))
                .ok_or(Dropped::Malformed)
        };
        let width = (index < SMALL).then(width).transpose()?;
        let entry = self.peers.get_mut(from).ok_or(Dropped::UnknownSender)?;
        for fault in PathFault::iter().filter(|fault| flags & fault.bit() != 0) {
            entry.allowed_until[fault as usize] = now.steady + ALLOWED_FOR;
            self.allows_until = now.steady + ALLOWED_FOR;
        }
        if flags & ECHO == 0 {
            self.pay_for_echo(now, from, index)?;
            self.queue_probe(now, from, [flags | ECHO, index], 1, width);
        } else if let (Some(trials), Some(node), ..=SMALL) = (&mut self.trials, from.node(), index) {
            trials.answered(node, width.map(|width| (index, width)));
        }
        Ok(())
    }

    /// A trial's probes are echoed all or none: a quota that ended within them would look like a fault of the path.
    fn pay_for_echo(&mut self, now: Now, to: Peer, index: u8) -> Result<(), Dropped> {
        let entry = self.peers.get_mut(to).ok_or(Dropped::UnknownSender)?;
        let of_its_kind =
            &mut self.quotas.echoes[if to.is_member() { 1 } else { 2 * usize::from(to.is_stranger()) }];
        if index != NOTICE && entry.echoes_until <= now.steady {
            let shares = if to.is_member() { &self.members } else { &self.strangers };
            let is_in_share =
                [&shares.taken, &shares.sent].iter().all(|it| it.pool_holds(ROOM_FOR_TRAIN, now.steady));
            if (to.is_stranger() && !is_in_share) || !of_its_kind.wait(ALL_ECHOES, 0, now.steady).is_zero() {
                return Err(Dropped::OverQuota);
            }
            entry.echoes_until = now.steady + TRAIN_TAKES;
        }
        spend(&mut entry.echoes, ECHOES, now)?;
        of_its_kind.charge(ALL_ECHOES, (index != NOTICE).into(), now.steady);
        Ok(())
    }

    /// A return path to or from this peer has just opened, and payloads will not wait for the next round of notices.
    pub(super) fn give_notice(&mut self, now: Now, to: Peer) {
        if let Some(flags @ 1..) = self.trials.as_ref().map(|trials| trials.faults_with(to.node())) {
            self.queue_probe(now, to, [flags, NOTICE], 1, None);
        }
    }

    fn allows_for(&self, now: Now, peer: Peer, fault: PathFault) -> bool {
        now.steady < self.allows_until
            && self.peers.get(peer).is_some_and(|entry| now.steady < entry.allowed_until[fault as usize])
    }

    /// The same in small datagrams, if its path needs that.
    pub(super) fn sliced(&self, now: Now, outgoing: Outgoing) -> Outgoing {
        match outgoing {
            Outgoing::Sealed {
                to,
                kind:
                    kind @ (Kind::Payload
                    | Kind::Part
                    | Kind::Question
                    | Kind::Answer
                    | Kind::Proof
                    | Kind::Constants),
                body,
            } if body.len() > SLICE_BYTES && self.allows_for(now, to, PathFault::Narrow) => {
                Outgoing::Sealed { to, kind: Kind::Slice, body: [&[kind as u8], &body[..]].concat() }
            }
            other => other,
        }
    }

    /// Takes what slices have brought.
    pub(super) fn on_sliced(
        &mut self,
        now: Now,
        (origin, differs): (Origin, bool),
        whole: &[u8],
        payloads: &mut Batch<Origin>,
    ) -> Result<(), Dropped> {
        let (&kind, body) = whole.split_first().ok_or(Dropped::Malformed)?;
        let kind =
            Kind::from_repr(kind).filter(|_| body.len() <= MAX_SPLIT_PAYLOAD).ok_or(Dropped::Malformed)?;
        let peer = origin.peer;
        match (kind, differs) {
            _ if !self.peers.get(peer).is_some_and(|entry| self.hears(entry, kind)) => {
                return Err(Dropped::UnknownSender);
            }
            (Kind::Payload | Kind::Part, false) => payloads.push(origin, body),
            (Kind::Question, false) if body.len() <= MAX_PAYLOAD => {
                self.report(Event::Inquiry(peer, Inquiry::Question(body.into())))
            }
            (Kind::Answer, false) => self.report(Event::Inquiry(peer, Inquiry::Answer(body.into()))),
            (Kind::Proof, _) => self.report(Event::Proof(peer, body.into())),
            (Kind::Constants, true) => self.on_constants(now, origin, body)?,
            (_, true) => return Err(Dropped::OtherNetwork),
            (_, false) => return Err(Dropped::Malformed),
        }
        Ok(())
    }

    /// When so many bytes may go to the pacer, if they must wait for their turn on a policed path.
    pub(super) fn turn_of(
        &mut self,
        now: Now,
        to: Peer,
        bytes: usize,
        expires: Duration,
    ) -> Result<Option<Duration>, Dropped> {
        let is_policed = self.allows_for(now, to, PathFault::Policed);
        let Some(entry) = is_policed.then(|| self.peers.get_mut(to)).flatten() else { return Ok(None) };
        let turn = entry.next_turn.max(now.steady);
        if turn > expires.min(now.steady + LONGEST_SPACING) {
            return Err(Dropped::Expired);
        }
        entry.next_turn = turn + SPACED.time_for(bytes as u64);
        Ok((turn > now.steady).then_some(turn))
    }
}
