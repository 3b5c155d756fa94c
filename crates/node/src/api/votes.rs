//! "Did my vote arrive, and if not, why?": for a validator and a slot, for recent slots, and for all our own validators.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::BTreeMap;

use axum::extract::State;
use axum::response::IntoResponse;
use chain::Assignment;
use serde::Serialize;
use serde_utils::quoted_u32::Quoted;
use types::{Epoch, NodeId, Slot, ValidatorIndex};

use super::beacon::Id;
use super::duties::draw;
use super::error::{ApiError, ApiResult};
use super::format::{Body, Number, Query, data};
use super::state::{Api, blocking};
use crate::KEPT_SLOTS;
use crate::history::Coverage;
use crate::ledger::{Fate, LaterBlocks, Outcome, OwnVote, Place, SlotRecord, Stage, commonest};
use crate::testimony::Testimony;

const MAX_IDS: usize = 1000;
const LISTED_BY_DEFAULT: usize = 100;
const MAX_LISTED: usize = 10_000;
/// How many of each validator's latest votes are listed one by one.
const LATEST_VOTES: usize = 16;

#[derive(Serialize)]
struct Why {
    outcome: Outcome,
    reason: &'static str,
    message: String,
}

impl From<Fate> for Why {
    fn from(fate: Fate) -> Self {
        Self { outcome: fate.outcome(), reason: fate.reason(), message: fate.to_string() }
    }
}

#[derive(Serialize)]
struct Answer {
    validator: ValidatorIndex,
    slot: Slot,
    #[serde(flatten)]
    why: Why,
    in_batch: bool,
    head_ms: Option<u32>,
    sync_ms: Option<u32>,
    submitted_ms: Option<u32>,
    confirmed_ms: Option<u32>,
    confirmed_by: Option<NodeId>,
    block: Option<InBlock>,
}

/// What a beacon chain has done with an own vote.
#[derive(Clone, Copy, Serialize)]
#[serde(tag = "state", rename_all = "snake_case")]
enum InBlock {
    Included { slot: Slot, delay: u64 },
    Waiting,
    Missing,
}

impl InBlock {
    /// None if no blocks have been read since its slot began.
    fn of(slot: Slot, record: &SlotRecord, vote: &OwnVote) -> Option<Self> {
        match (vote.block, record.blocks) {
            (Some(block), _) => Some(Self::Included { slot: block, delay: block.since(slot).unwrap_or(0) }),
            (None, LaterBlocks::Unread) => None,
            (None, LaterBlocks::TooFew) => Some(Self::Waiting),
            (None, LaterBlocks::Enough) => Some(Self::Missing),
        }
    }
}

pub(super) async fn of_slot(State(api): State<Api>, Number(slot): Number, query: Query) -> ApiResult {
    api.may_name_own_validators()?;
    let (slot, ids) = (Slot(slot), query.only(&["id"])?.list::<Id>("id")?);
    if ids.is_empty() || ids.len() > MAX_IDS {
        return Err(ApiError::bad_request(format!("name 1 to {MAX_IDS} validators, as in `?id=1,2,3`")));
    }
    if slot > api.slot() {
        return Err(ApiError::bad_request(format!("slot {slot} has not come; this is slot {}", api.slot())));
    }
    api.node.compared_of(slot, Vec::new()).await?;
    // In this order, a slot that has ended by its record has its final aggregates.
    let (record, held) = (api.node.0.ledger.slot(slot), api.node.compared(slot).await?);
    let answers = api.clone().slow_read(move |api| {
        // It is asked most when the chain is down, and has not given this epoch.
        let known = |epoch: &Epoch| api.node.chain().feed().epoch(*epoch).is_some();
        let latest = (api.spec().epoch_of(slot)..=api.epoch()).take(KEPT_SLOTS).find(known);
        let registry =
            api.epoch_info(api.epoch()).or_else(|error| api.epoch_info(latest.ok_or(error)?))?.registry;
        // Only another node's validator needs a shuffle.
        let is_in_doubt = api.node.beacon_chain().is_some_and(|chain| chain.feed.awaits_committees(slot));
        let committees = LazyCell::new(|| {
            draw(api, api.spec().epoch_of(slot)).ok().map(|it| (api.node.committees_in(slot, &it), it))
        });
        let operators_of = |validator| {
            api.node.schedule().operators_of(validator, api.node.chain().feed().as_ref(), &registry)
        };
        // One that has been given to this node may still be running where it was.
        let may_run_beyond_reach = |validator| {
            held.as_ref()
                .is_some_and(|held| operators_of(validator).into_iter().any(|it| held.is_beyond_reach(it)))
        };
        let of_anothers = |validator, record: &SlotRecord| {
            let (held, (committees, chains)) = held.as_ref().zip(committees.as_ref())?;
            Some(match committees.assignment(validator).filter(|duty| duty.slot == slot) {
                // A reorg may have given it a duty that the slot was not run with.
                None if is_in_doubt || chains.assignment(validator).is_some_and(|duty| duty.slot == slot) => {
                    Fate::NotWitnessed
                }
                // So may a change of the chain that this node has missed.
                None if held.estranged.is_some() => Fate::NotWitnessed,
                None => Fate::NoDuty,
                Some(Assignment { committee, position, .. })
                    if (Place { committee, position }).is_in(&held.aggregates) =>
                {
                    Fate::FromElsewhere
                }
                Some(duty)
                    if record.end.is_some_and(|end| end.is_whole)
                        && (api.node.coverage(slot, held) == Coverage::Unknown
                            || operators_of(validator).into_iter().any(|it| held.may_lack(duty, it))
                            || api.node.0.history.lock().doubts.contains(validator, slot)) =>
                {
                    Fate::NotWitnessed
                }
                Some(_) => Fate::of_absent(record.end.as_ref()),
            })
        };
        let answer = |id: &Id| {
            let validator = id.index_in(&registry).filter(|index| index.0 < registry.count());
            let unknown = || format!("there is no validator {id}; `sealcast keys list` shows yours");
            let validator = validator.ok_or_else(|| ApiError::not_found(unknown()))?;
            let own = record.as_ref().and_then(|record| record.votes.get(&validator));
            let fate = record.as_ref().and_then(|record| match &own {
                Some(vote) => Some(match record.fate(vote) {
                    fate if fate.outcome() == Outcome::Missed && may_run_beyond_reach(validator) => {
                        Fate::NotWitnessed
                    }
                    fate => fate,
                }),
                None => of_anothers(validator, record),
            });
            let OwnVote { in_batch, head_ms, submitted_ms, is_signers, confirmation, .. } =
                own.clone().unwrap_or_default();
            let (confirmed_ms, confirmed_by) = confirmation.map(|it| (it.at_ms, it.by)).unzip();
            let why = fate.unwrap_or(Fate::NotKept).into();
            let block = record.as_ref().zip(own).and_then(|(record, vote)| InBlock::of(slot, record, &vote));
            let sync_ms = record.as_ref().filter(|_| is_signers).map(|record| record.sync_ms);
            Ok(Answer {
                validator,
                slot,
                why,
                in_batch,
                head_ms,
                sync_ms,
                submitted_ms,
                confirmed_ms,
                confirmed_by,
                block,
            })
        };
        ids.iter().map(answer).collect::<ApiResult<Vec<_>>>()
    });
    let mut answers = answers.await?;
    // A vote that was refused here keeps the reason for that.
    let absent = [Fate::NoVote, Fate::NoVoteUnjustified, Fate::NotSeen].map(|fate| fate.reason());
    let is_absent = move |it: &Answer| absent.contains(&it.why.reason);
    let unseen = Vec::from_iter(answers.iter().filter(|it| is_absent(it)).map(|it| it.validator));
    let testimony = Testimony::of(&api.node, api.spec().epoch_of(slot), &unseen).await;
    api.slow_read(move |_| {
        let is_idle = |validator| testimony.as_ref().is_ok_and(|it| it.clears(validator).is_ok());
        for answer in answers.iter_mut().filter(|it| is_absent(it) && !is_idle(it.validator)) {
            answer.why = Fate::MayVoteApart.into();
        }
        Ok(data(answers))
    })
    .await
}

#[derive(Serialize)]
struct RecentSlot {
    slot: Slot,
    votes: usize,
    voters: usize,
    last_vote_ms: Option<u32>,
    peers: usize,
    /// If not, more may have voted than it says.
    witnessed: bool,
    own_votes: usize,
    own_votes_arrived: usize,
    /// Among those, and their commonest reason.
    own_votes_late: usize,
    lateness: Option<Why>,
    own_votes_failed: usize,
    /// None unless a beacon chain's blocks have been read.
    own_votes_in_blocks: Option<usize>,
    /// The commonest reason among those that failed.
    failure: Option<Why>,
    /// Sent by clients and never verified.
    votes_refused: usize,
}

pub(super) async fn slots(State(api): State<Api>, query: Query) -> ApiResult {
    let limit = query.only(&["limit"])?.optional("limit")?.unwrap_or(usize::MAX);
    api.slow_read(move |api| {
        let newest_first = api.node.0.ledger.ended().into_iter().rev().take(limit);
        let slots = newest_first.filter_map(|(slot, record)| {
            let (end, (failure, failed)) = (record.end?, record.commonest(Fate::is_failure).unzip());
            let (lateness, late) = record.commonest(Fate::has_arrived_late).unzip();
            let count = |wanted: fn(&OwnVote) -> bool| record.votes.values().filter(wanted).count();
            let held = api.node.0.history.lock().get(slot);
            Some(RecentSlot {
                slot,
                votes: end.votes,
                voters: end.voters,
                last_vote_ms: end.last_vote_ms,
                peers: end.peers,
                witnessed: held.is_some_and(|held| api.node.is_witnessed(slot, &held)),
                own_votes: count(OwnVote::is_ours),
                own_votes_arrived: record
                    .votes
                    .values()
                    .filter(|vote| vote.is_ours() && record.fate(vote).has_arrived())
                    .count(),
                own_votes_late: late.unwrap_or(0),
                lateness: lateness.map(Why::from),
                own_votes_failed: failed.unwrap_or(0),
                own_votes_in_blocks: (record.blocks != LaterBlocks::Unread)
                    .then(|| count(|vote| vote.block.is_some())),
                failure: failure.map(Why::from),
                votes_refused: count(|vote| !vote.is_signers && matches!(vote.stage, Stage::Refused(_))),
            })
        });
        Ok(data(slots.collect::<Vec<_>>()))
    })
    .await
}

#[derive(Default, Serialize)]
struct OwnValidator {
    validator: ValidatorIndex,
    duties: usize,
    arrived: usize,
    failed: usize,
    /// Newest first.
    latest: Vec<LatestVote>,
    /// False if it is known only from refused messages.
    #[serde(skip)]
    is_ours: bool,
    /// That of its latest duty whose outcome is final.
    #[serde(skip)]
    settled: Option<Fate>,
}

#[derive(Serialize)]
struct LatestVote {
    slot: Slot,
    outcome: Outcome,
    reason: &'static str,
    block: Option<InBlock>,
}

#[derive(Serialize)]
struct OwnValidators {
    total: usize,
    /// Those whose latest duty failed, and the commonest reason.
    failing: usize,
    failure: Option<Why>,
    /// Those of whose latest duty this node cannot tell.
    unknown: usize,
    validators: Vec<OwnValidator>,
}

pub(super) async fn validators(State(api): State<Api>, query: Query) -> ApiResult {
    let limit = query.only(&["limit"])?.optional("limit")?.unwrap_or(LISTED_BY_DEFAULT);
    if limit > MAX_LISTED {
        return Err(ApiError::bad_request(format!(
            "`limit={limit}` is too many; ask for {MAX_LISTED} at most"
        )));
    }
    api.slow_read(move |api| {
        let mut all = BTreeMap::new();
        for (slot, record) in api.node.0.ledger.ended().into_iter().rev() {
            for (&validator, vote) in record.votes.iter() {
                let own = all.entry(validator).or_insert(OwnValidator { validator, ..Default::default() });
                let fate = record.fate(&vote);
                own.duties += 1;
                own.arrived += usize::from(fate.has_arrived());
                let is_refused = fate.outcome() == Outcome::Refused;
                own.failed += usize::from(fate.is_failure() || is_refused);
                own.is_ours |= vote.is_ours();
                let block = InBlock::of(slot, &record, &vote);
                if own.latest.len() < LATEST_VOTES {
                    own.latest.push(LatestVote {
                        slot,
                        outcome: fate.outcome(),
                        reason: fate.reason(),
                        block,
                    });
                }
                let is_awaited = fate.has_arrived() && matches!(block, Some(InBlock::Waiting));
                if vote.is_ours() && !is_awaited {
                    own.settled.get_or_insert(fate);
                }
            }
        }
        all.retain(|_, own| own.is_ours);
        let (total, mut validators) = (all.len(), all.into_values().collect::<Vec<_>>());
        let settled = validators.iter().filter_map(|own| own.settled.clone());
        let unknown =
            settled.clone().filter(|it| it.outcome() == Outcome::Unknown && !it.is_failure()).count();
        let (failure, failing) =
            commonest(settled.filter(|fate| fate.is_failure() && !fate.is_barred())).unzip();
        let (failure, failing) = (failure.map(Why::from), failing.unwrap_or(0));
        validators.sort_by_key(|own| Reverse(own.failed));
        validators.truncate(api.may_name_own_validators().map_or(0, |()| limit));
        Ok(data(OwnValidators { total, failing, failure, unknown, validators }))
    })
    .await
}

/// A signer apart says whose duties it skips on purpose.
pub(super) async fn skipped(State(api): State<Api>, Number(slot): Number, body: Body) -> ApiResult {
    blocking(move || {
        let validators: Vec<Quoted<ValidatorIndex>> = body.json("a list of validator indices")?;
        api.node.0.ledger.excuse(Slot(slot), &validators.into_iter().map(|it| it.value).collect());
        Ok(().into_response())
    })
    .await
}
