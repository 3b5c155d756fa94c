//! What the nodes have answered about one epoch, and what follows from that for a key that is in no aggregate.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::OnceLock;

use protocol::Peer;
use roaring::RoaringBitmap;
use types::{NodeId, ValidatorIndex};

use super::hosts::{Hosts, insert_below};
use super::wire::Answer;

/// On a roster of up to so many, every node is waited for until the owner says that it is stopped. If each is down for an
/// hour a month, a larger one lacks some node for over an eighth of the time.
pub(super) const SMALL_ROSTER: usize = 100;

/// Why a key may not be called idle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Doubt {
    #[error("{} has had a vote of validator {validator} that this node has not counted, as on another fork", name(*by))]
    Named { validator: ValidatorIndex, by: Option<Peer> },
    #[error("{} is still listing its validators, and validator {validator} may be among them", name(Some(*by)))]
    Unlisted { validator: ValidatorIndex, by: Peer },
    #[error(
        "{} may have had votes of validators that this node does not know, such as {validator}; see whether this node has \
         missed a deposit, or ask another",
        name(Some(*by))
    )]
    Unknown { validator: ValidatorIndex, by: Peer },
    #[error(
        "a peer says that node {0} runs with another network file, release or committees, and the keys may be voting \
         there; have it mended or stopped, or take it off the roster"
    )]
    Estranged(NodeId),
    #[error(
        "node {operator}, which is or was the operator of validator {validator}, is silent or did not run all epoch, \
         and may be signing; once you know that it is stopped, start this node with `--stopped-node {operator}`"
    )]
    SilentOperator { validator: ValidatorIndex, operator: NodeId },
    #[error(
        "node {node} does not answer and may be running, so the keys may be voting there; wait, or once you know that it \
         is stopped, start this node with `--stopped-node {node}`{}",
        if *others > 0 { format!(". The same holds for {others} more") } else { String::new() }
    )]
    MayBeCutOff { node: NodeId, others: usize },
    #[error(
        "validator {validator} has voted through node {node}, which no longer answers and may be running; once you know \
         that it is stopped, start this node with `--stopped-node {node}`"
    )]
    SilentHost { validator: ValidatorIndex, node: NodeId },
    #[error(
        "a guest that this node names has just stopped answering, and the keys may be voting there; ask about a later epoch"
    )]
    SilentGuest,
    #[error(
        "only {answered} of {asked} roster nodes have answered for the whole epoch, and over two thirds must"
    )]
    FewAnswers { answered: usize, asked: usize },
}

fn name(peer: Option<Peer>) -> String {
    match peer {
        Some(Peer::Node(node)) => format!("node {node}"),
        Some(Peer::Guest(_)) => "a node off the roster".into(),
        None => "a peer".into(),
    }
}

impl Doubt {
    /// Whether it is only that somebody has not answered. Another node may have had that answer.
    pub(crate) fn is_silence(self) -> bool {
        !matches!(
            self,
            Self::Named { .. } | Self::Unlisted { .. } | Self::Unknown { .. } | Self::Estranged(_)
        )
    }
}

/// What an answer must cover to count, least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Demand {
    AnyAnswer,
    /// Its sender has run through so many [steps](super::slots_per_step) of slots, up to the one that was asked about.
    LastSlots(u64),
    /// Its sender has run since the epoch began.
    WholeEpoch,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Replies {
    /// The epoch's roster, without the nodes that the owner says are stopped.
    awaited: BTreeSet<NodeId>,
    /// The peers that have answered to the last page, and the most that one of their answers covered.
    answered: BTreeMap<Peer, Demand>,
    /// The same for the awaited only, most first.
    covered: OnceLock<Vec<Demand>>,
    stopped: Vec<NodeId>,
    /// The guests that were once on the roster, with their ids there.
    departed: Vec<(Peer, NodeId)>,
    named: RoaringBitmap,
    /// How many validators this node knows, and a peer whose list goes beyond them. That part is neither kept nor asked for.
    beyond: Option<(u32, Peer)>,
    /// From each one's first name to its last. Only to tell the owner whose word it was.
    spans: BTreeMap<Peer, RangeInclusive<u32>>,
    /// Where the next page begins of those that have more to say, and the least that one has covered so far.
    unfinished: BTreeMap<Peer, (u32, Demand)>,
    /// Who is said to be estranged, and has not answered itself.
    estranged: BTreeSet<NodeId>,
    /// The ids of those that were lately heard by one that has answered, and the peers that have listed all of theirs.
    heard: RoaringBitmap,
    listers: BTreeSet<Peer>,
    pub(super) is_large: bool,
    /// The awaited that have not answered, and may be running.
    lost: OnceLock<Vec<NodeId>>,
    /// The guests that must answer too.
    awaited_guests: Vec<Peer>,
    /// The awaited that had not answered by the last round's end, with whom each has named before, and all of those.
    silent_hosts: Hosts,
    hosted_by_them: OnceLock<RoaringBitmap>,
}

impl Replies {
    pub(super) fn new(roster: &[NodeId], stopped: Vec<NodeId>, guests: &[(Peer, Option<NodeId>)]) -> Self {
        let awaited = roster.iter().copied().filter(|node| !stopped.contains(node)).collect();
        let departed = guests.iter().filter_map(|&(peer, id)| Some((peer, id?))).collect();
        Self { awaited, stopped, departed, is_large: roster.len() > SMALL_ROSTER, ..Self::default() }
    }

    pub(super) fn awaiting(self, awaited_guests: Vec<Peer>) -> Self {
        Self { awaited_guests, ..self }
    }

    pub(super) fn round_ended(&mut self, hosts: &Hosts) {
        let silent = hosts.only(|node| self.awaited.contains(&node) && self.is_silent(node));
        (self.silent_hosts, self.hosted_by_them) = (silent, OnceLock::new());
    }

    fn is_silent(&self, node: NodeId) -> bool {
        !self.has_answered_anywhere(node, Demand::AnyAnswer)
    }

    fn silent_host_of(&self, validator: ValidatorIndex) -> Option<NodeId> {
        let is_hosted =
            self.hosted_by_them.get_or_init(|| self.silent_hosts.all_named()).contains(validator.0);
        is_hosted.then(|| self.silent_hosts.of(validator).find(|node| self.is_silent(*node)))?
    }

    /// Fails if a node has not answered through which the validator may be voting.
    fn lack_no_answer(&self, validator: ValidatorIndex) -> Result<(), Doubt> {
        if let Some((&node, others)) = self.lost.get_or_init(|| self.find_lost()).split_first() {
            return Err(Doubt::MayBeCutOff { node, others: others.len() });
        }
        if self.awaited_guests.iter().any(|guest| !self.meets(*guest, Demand::AnyAnswer)) {
            return Err(Doubt::SilentGuest);
        }
        self.silent_host_of(validator).map_or(Ok(()), |node| Err(Doubt::SilentHost { validator, node }))
    }

    /// A silent node is taken to be down only on a large roster, if over two thirds of that say that they have not heard it.
    fn find_lost(&self) -> Vec<NodeId> {
        let listers = self.awaited.iter().filter(|node| self.listers.contains(&Peer::Node(**node))).count();
        let can_tell = self.is_large && 3 * listers > 2 * self.awaited.len();
        let may_run = self.awaited.iter().copied().filter(|node| !can_tell || self.heard.contains(node.0));
        may_run.filter(|node| self.is_silent(*node)).collect()
    }

    /// On the roster, or as a guest that has left it.
    fn has_answered_anywhere(&self, node: NodeId, demand: Demand) -> bool {
        self.meets(Peer::Node(node), demand)
            || self.departed.iter().any(|(peer, id)| *id == node && self.meets(*peer, demand))
    }

    pub(super) fn page_due_from(&self, peer: Peer) -> u32 {
        self.unfinished.get(&peer).map_or(0, |(from, _)| *from)
    }

    /// Takes the page that was due, and says whether it was the last. There are so many `validators`.
    pub(super) fn take(&mut self, peer: Peer, answer: &Answer, validators: u32) -> bool {
        (self.covered, self.lost) = Default::default();
        let covers =
            if answer.is_whole { Demand::WholeEpoch } else { Demand::LastSlots(answer.slots_run.into()) };
        let covers = self.unfinished.remove(&peer).map_or(covers, |(_, so_far)| so_far.min(covers));
        insert_below(&mut self.named, &answer.validators, validators);
        if answer.next_page().or(answer.validators.last().map(|run| *run.end())) >= Some(validators) {
            self.beyond = Some((validators, peer));
        }
        if let Some((first, last)) = answer.validators.first().zip(answer.validators.last()) {
            let span = self.spans.entry(peer).or_insert(first.clone());
            *span = *span.start().min(first.start())..=*span.end().max(last.end());
        }
        self.estranged.extend(answer.estranged.filter(|node| self.awaited.contains(node)));
        self.heard.extend(answer.lost.filter(|node| self.awaited.contains(node)).map(|node| node.0));
        if let Some(heard) = &answer.heard {
            insert_below(&mut self.heard, heard, self.awaited.last().map_or(0, |node| node.0 + 1));
            self.listers.insert(peer);
        }
        let next_page = answer.next_page().filter(|from| *from < validators);
        if let Some(from) = next_page {
            self.unfinished.insert(peer, (from, covers));
        } else {
            self.answered.entry(peer).and_modify(|most| *most = covers.max(*most)).or_insert(covers);
        }
        self.estranged.retain(|node| self.answered.get(&Peer::Node(*node)) != Some(&Demand::WholeEpoch));
        next_page.is_none()
    }

    pub(super) fn meets(&self, peer: Peer, demand: Demand) -> bool {
        self.answered.get(&peer) >= Some(&demand)
    }

    pub(super) fn answered(&self) -> impl ExactSizeIterator<Item = Peer> {
        self.answered.keys().copied()
    }

    /// Fails if anybody's word says that the validator may have voted.
    pub(crate) fn have_no_sign_of(&self, validator: ValidatorIndex) -> Result<(), Doubt> {
        if self.named.contains(validator.0) {
            let mut peers = self.spans.iter().filter(|(_, span)| span.contains(&validator.0));
            let by = peers.next().map(|(peer, _)| *peer).filter(|_| peers.next().is_none());
            return Err(Doubt::Named { validator, by });
        }
        if let Some((&by, _)) = self.unfinished.iter().find(|(_, (from, _))| *from <= validator.0) {
            return Err(Doubt::Unlisted { validator, by });
        }
        self.estranged.first().map_or(Ok(()), |node| Err(Doubt::Estranged(*node)))?;
        let beyond = self.beyond.filter(|(known, _)| *known <= validator.0);
        beyond.map_or(Ok(()), |(_, by)| Err(Doubt::Unknown { validator, by }))
    }

    /// Fails unless the validator's operator has answered, on the roster or off it, those of its `other_operators`
    /// that are on the roster, and over two thirds of that. So must each node that may be running, since a key can vote
    /// through any, unless any answer will do because its votes would be on a beacon chain.
    pub(crate) fn suffice_for(
        &self,
        validator: ValidatorIndex,
        demand: Demand,
        operator: Option<NodeId>,
        other_operators: impl IntoIterator<Item = NodeId>,
    ) -> Result<(), Doubt> {
        let is_silent =
            |node: &NodeId| self.awaited.contains(node) && !self.has_answered_anywhere(*node, demand);
        let covered = self.covered.get_or_init(|| {
            let of_awaited = self.awaited.iter().filter_map(|node| self.answered.get(&Peer::Node(*node)));
            let mut covered = Vec::from_iter(of_awaited.copied());
            covered.sort_unstable_by(|one, other| other.cmp(one));
            covered
        });
        let (answered, asked) = (covered.partition_point(|it| *it >= demand), self.awaited.len());
        let is_accounted_for =
            |node: &NodeId| self.stopped.contains(node) || self.has_answered_anywhere(*node, demand);
        match operator
            .filter(|it| !is_accounted_for(it))
            .or_else(|| other_operators.into_iter().find(is_silent))
        {
            Some(operator) => Err(Doubt::SilentOperator { validator, operator }),
            None if asked > 0 && 3 * answered <= 2 * asked => Err(Doubt::FewAnswers { answered, asked }),
            None if demand > Demand::AnyAnswer => self.lack_no_answer(validator),
            None => Ok(()),
        }
    }
}
