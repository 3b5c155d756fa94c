//! Stands between a driver and an honest core, and runs whichever attacks are due.

use std::sync::Arc;
use std::time::Duration;

use baselines::gossip::{GossipOutput, Judgement, LOCAL};
use bytes::Bytes;
use protocol::wire::{Frame, Item, Want};
use protocol::{
    Aggregate, Claim, CommitteeIndex, Event, Input, Origin, Output, Peer, PeerHealth, Point, Source,
    Strategy, Time, Verdict,
};
use scenario::{AttackKind, AttackWindow, Variant, stream};
use types::{NodeId, Slot};

use super::hand::{Agent, Memory};
use super::knowledge::Knowledge;
use super::{Hand, Keys, Log, cast};
use crate::attack::Attack;
use crate::column::relabel::relabel;
use crate::conspiracy::Conspiracy;

/// Strikes that are due are made together this often.
const TICK: Duration = Duration::from_millis(20);
/// An attacker that was held up does not make up for more than this.
const LONGEST_TICK: Duration = Duration::from_millis(200);

pub(super) struct Wrapper<P> {
    honest: Box<dyn Strategy<P>>,
    agent: Agent<P>,
    knowledge: Knowledge,
    /// Those that have not ended.
    campaigns: Vec<Campaign<P>>,
}

/// One window of one attack.
struct Campaign<P> {
    window: AttackWindow,
    from: Time,
    to: Time,
    next_tick: Time,
    /// Strikes that are due; the fraction carries over.
    credit: f64,
    /// An attack starts afresh in each slot.
    current: Option<(Slot, Box<dyn Attack<P>>, Memory)>,
}

impl<P: Point> Wrapper<P> {
    pub(super) fn new(
        conspiracy: Arc<Conspiracy>,
        node: NodeId,
        sybil: Option<u32>,
        windows: Vec<AttackWindow>,
        honest: Box<dyn Strategy<P>>,
        keys: Box<dyn Keys<P>>,
        log: Log,
    ) -> Self {
        let campaign = |window: AttackWindow| {
            let lead = conspiracy.leads.get(&(node, window.from)).copied().unwrap_or_default();
            let [from, to] = [window.from, window.to].map(|edge| conspiracy.genesis() + edge + lead);
            let from = from - cast::head_start(&window, sybil.is_some());
            Campaign { window, from, to, next_tick: from, credit: 0.0, current: None }
        };
        let campaigns = windows.into_iter().map(campaign).collect();
        let identity = sybil.map_or(0, |number| u64::from(number) + 1) << 32 | u64::from(node);
        let rng = stream(conspiracy.seed, "attacker", identity);
        let (outbox, dialled) = Default::default();
        let agent = Agent { conspiracy, node, is_sybil: sybil.is_some(), keys, rng, log, outbox, dialled };
        Self { honest, agent, knowledge: Knowledge::default(), campaigns }
    }

    fn is_attacking(&self, now: Time) -> bool {
        self.campaigns.iter().any(|campaign| (campaign.from..campaign.to).contains(&now))
    }

    /// The attacks on the grid that run within a slot from now.
    fn near_attacks(&self, now: Time) -> impl Iterator<Item = &AttackWindow> {
        let soon = now + Duration::from_millis(self.agent.conspiracy.spec.slot_ms);
        let is_near = move |it: &&Campaign<P>| it.from <= soon && !self.agent.conspiracy.gossips();
        self.campaigns.iter().filter(is_near).map(|it| &it.window)
    }

    /// Whether all running attacks agree to something.
    fn all(
        &mut self,
        now: Time,
        mut agrees: impl FnMut(&mut dyn Attack<P>, &mut Hand<'_, P>) -> bool,
    ) -> bool {
        let (agent, knowledge, core) = (&mut self.agent, &self.knowledge, &*self.honest);
        self.campaigns.iter_mut().all(|it| it.act(now, agent, knowledge, core, &mut agrees).unwrap_or(true))
    }

    fn tick(&mut self, now: Time) {
        for campaign in self.campaigns.iter_mut().filter(|campaign| campaign.next_tick <= now) {
            let elapsed = (now.since(campaign.next_tick) + TICK).min(LONGEST_TICK);
            let due = campaign.credit + campaign.window.per_second * elapsed.as_secs_f64();
            (campaign.credit, campaign.next_tick) = (due.fract(), now + TICK);
            campaign.act(now, &mut self.agent, &self.knowledge, &*self.honest, |attack, hand| {
                attack.tick(hand);
                (0..due as u64).for_each(|_| attack.strike(hand));
            });
        }
        let before = self.campaigns.len();
        self.campaigns.retain(|campaign| now < campaign.to);
        if self.agent.is_sybil && self.campaigns.len() < before && !self.is_attacking(now) {
            for peer in self.knowledge.links.clone() {
                self.knowledge.note_link(peer, false);
                self.agent.outbox.push_back(Output::Close(peer, now));
            }
        }
    }

    /// The frame without the items that an attack holds back. It stays a sign of life even if that is all of them.
    /// `None` if it is no frame.
    fn filter(
        &mut self,
        now: Time,
        bytes: Bytes,
        mut passes: impl FnMut(&mut dyn Attack<P>, &mut Hand<'_, P>, Slot, &Item) -> bool,
    ) -> Option<Bytes> {
        let Frame { slot, mut items } = Frame::decode(&bytes).ok()?;
        let before = items.len();
        items.retain(|item| self.all(now, |attack, hand| passes(attack, hand, slot, item)));
        Some(if items.len() == before { bytes } else { Frame { slot, items }.encode() })
    }

    fn censor_input(&mut self, now: Time, input: Input<P>) -> Option<Input<P>> {
        match input {
            Input::Frame(from, bytes) if from != LOCAL => {
                Some(Input::Frame(from, self.incoming(now, from, bytes)?))
            }
            Input::Submit(ticket, ref it, Origin::Signer { .. }) if self.hoards_votes(now, it.committee) => {
                self.agent.outbox.push_back(Output::Verdict(ticket, Verdict::Counted));
                None
            }
            Input::Announce(_, ref it, Source::Signer) if self.hoards_votes(now, it.committee) => None,
            other => Some(other),
        }
    }

    fn hoards_votes(&mut self, now: Time, committee: CommitteeIndex) -> bool {
        !self.all(now, |attack, hand| !attack.hoards_votes(hand, committee))
    }

    fn incoming(&mut self, now: Time, from: Peer, bytes: Bytes) -> Option<Bytes> {
        let filtered = self.filter(now, bytes.clone(), |attack, hand, slot, item| {
            let passes = !hand.gossips() && !hand.is_target(from) || attack.lets_in(hand, item);
            if slot == hand.view().slot || matches!(item, Item::Probe(_)) {
                attack.hears(hand, from, item);
                if let Item::Want(Want { committee, .. }) = item {
                    hand.asked(from, *committee);
                }
            }
            passes
        });
        // Another conspiracy's junk is for the honest core to judge.
        if self.agent.conspiracy.may_be_hostile(from) {
            filtered.or(Some(bytes))
        } else {
            self.decoded(filtered)
        }
    }

    /// For a frame that an honest core wrote.
    fn decoded(&self, filtered: Option<Bytes>) -> Option<Bytes> {
        if filtered.is_none() {
            self.agent.log.could_not_decode();
        }
        filtered
    }

    fn censor_output(&mut self, now: Time, output: Output<P>) -> Option<Output<P>> {
        match output {
            Output::Send(LOCAL, ref frame) => match GossipOutput::from_frame(frame) {
                GossipOutput::Judge(from, id, Judgement::Accept) if !self.lets_gossip(now) => {
                    Some(GossipOutput::Judge(from, id, Judgement::Ignore).into())
                }
                GossipOutput::Publish(..) if !self.lets_gossip(now) => None,
                _ => Some(output),
            },
            Output::Send(to, bytes) => {
                let passes = |attack: &mut dyn Attack<P>, hand: &mut Hand<'_, P>, _, item: &Item| {
                    let spared = (!hand.gossips() || hand.window.targets.is_some()) && !hand.is_target(to);
                    spared || attack.lets_out(hand, item)
                };
                let filtered = self.filter(now, bytes, passes);
                Some(Output::Send(to, self.decoded(filtered)?))
            }
            other => Some(other),
        }
    }

    /// The one attack that alters what the others send.
    fn relabelled(&self, now: Time, output: Output<P>) -> Output<P> {
        let is_on =
            |it: &&Campaign<P>| it.window.kind == AttackKind::Relabel && (it.from..it.to).contains(&now);
        match (self.campaigns.iter().find(is_on), output) {
            (Some(campaign), Output::Send(to, frame)) if !self.agent.conspiracy.gossips() => Output::Send(
                to,
                relabel(frame, campaign.window.variant != Some(Variant::Subtle), &self.agent.log),
            ),
            (_, output) => output,
        }
    }

    fn lets_gossip(&mut self, now: Time) -> bool {
        self.all(now, |attack, hand| attack.lets_gossip(hand))
    }
}

impl<P: Point> Campaign<P> {
    /// Gives the attack a turn, if its window is open and a slot is running.
    fn act<T>(
        &mut self,
        now: Time,
        agent: &mut Agent<P>,
        knowledge: &Knowledge,
        core: &dyn Strategy<P>,
        action: impl FnOnce(&mut dyn Attack<P>, &mut Hand<'_, P>) -> T,
    ) -> Option<T> {
        let slot = (self.from..self.to).contains(&now).then(|| knowledge.running(now))??;
        self.current.take_if(|(number, ..)| *number != slot.view.slot);
        let attack = || cast::attack(&self.window, agent.is_sybil, agent.conspiracy.gossips());
        let fresh = || (slot.view.slot, attack(), Memory::default());
        let (_, attack, memory) = self.current.get_or_insert_with(fresh);
        let mut hand = Hand { agent, memory, knowledge, core, slot, window: &self.window, now };
        Some(action(attack.as_mut(), &mut hand))
    }
}

impl<P: Point> Strategy<P> for Wrapper<P> {
    fn handle(&mut self, now: Time, input: Input<P>) {
        self.knowledge.note_input(&input);
        if let Input::Frame(from, frame) = &input
            && self.near_attacks(now).next().is_some()
        {
            self.knowledge.note_followers(*from, frame);
        }
        let input = if self.is_attacking(now) { self.censor_input(now, input) } else { Some(input) };
        if let Some(input) = input {
            self.honest.handle(now, input);
        }
    }

    fn next_check(&mut self, now: Time) -> Option<Vec<Claim<P>>> {
        self.honest.next_check(now)
    }

    fn poll(&mut self, now: Time) -> Option<Output<P>> {
        while let Some(output) = self.honest.poll(now) {
            match &output {
                Output::Event(Event::Accepted { message, .. }) => self.knowledge.note_accepted(message),
                Output::Event(Event::AskedBy { from, slot, committee, .. })
                    if self.near_attacks(now).any(|it| it.knows_followers) =>
                {
                    self.knowledge.note_request(*from, *slot, *committee)
                }
                Output::Close(peer, _) => self.knowledge.note_link(*peer, false),
                _ => {}
            }
            let output = if self.is_attacking(now) { self.censor_output(now, output) } else { Some(output) };
            if let Some(output) = output {
                return Some(self.relabelled(now, output));
            }
        }
        if self.agent.outbox.is_empty() {
            self.tick(now);
        }
        let output = self.agent.outbox.pop_front()?;
        if let Output::Close(peer, _) = output {
            // A driver does not report a close that it was told to make.
            self.knowledge.note_link(peer, false);
            self.honest.handle(now, Input::LinkDown(peer));
        }
        Some(self.relabelled(now, output))
    }

    fn next_wakeup(&self) -> Option<Time> {
        self.campaigns.iter().map(|campaign| campaign.next_tick).chain(self.honest.next_wakeup()).min()
    }

    fn best(&self, slot: Slot, committee: CommitteeIndex) -> Vec<Aggregate<P>> {
        self.honest.best(slot, committee)
    }

    fn is_ready(&self) -> bool {
        self.honest.is_ready()
    }

    fn peers(&self, now: Time) -> Vec<PeerHealth> {
        self.honest.peers(now)
    }

    fn strain(&self) -> protocol::Strain {
        self.honest.strain()
    }
}
