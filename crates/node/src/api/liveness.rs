//! Whether validators have voted in an epoch. A client asks before it starts, in case its keys run elsewhere.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Context;
use axum::extract::State;
use chain::{Assignment, Committees, Registry};
use serde::Serialize;
use signer::PeersTime;
use tokio::time::timeout;
use types::{Epoch, Slot, ValidatorIndex};

use super::duties::draw;
use super::error::{ApiError, ApiResult};
use super::format::{Body, Number, list_of};
use super::quoted::Quoted;
use super::state::Api;
use crate::beacon_chain::BeaconChain;
use crate::health;
use crate::history::{Best, Coverage, Held, Standing};
use crate::inquiry::WIDEST_GAP;
use crate::ledger::Place;
use crate::replaced::SlotState;
use crate::testimony::Testimony;
use crate::voters::in_blocks;

#[derive(Serialize)]
struct Liveness {
    index: Quoted,
    is_live: bool,
}

/// Whether each validator is live, if that is known.
struct Answers {
    all: Vec<(Quoted, Option<bool>)>,
    /// Why the first that is unknown is. A reason for each would be a hundred times the size of the question.
    doubt: Option<ApiError>,
}

impl FromIterator<(Quoted, ApiResult<bool>)> for Answers {
    fn from_iter<I: IntoIterator<Item = (Quoted, ApiResult<bool>)>>(answers: I) -> Self {
        let mut doubt = None;
        let all = answers.into_iter().map(|(index, is_live)| (index, known(is_live, &mut doubt))).collect();
        Self { all, doubt }
    }
}

fn known(is_live: ApiResult<bool>, doubt: &mut Option<ApiError>) -> Option<bool> {
    is_live.map_err(|why| _ = doubt.get_or_insert(why)).ok()
}

impl Answers {
    fn unseen(&self) -> Vec<ValidatorIndex> {
        let unseen = self.all.iter().filter(|(_, is_live)| *is_live == Some(false));
        unseen.filter_map(|(index, _)| ValidatorIndex::try_from(index.0).ok()).collect()
    }

    /// Asks again about each that is unseen.
    fn revise(&mut self, is_live: impl Fn(ValidatorIndex) -> ApiResult<bool>) {
        for (index, answer) in self.all.iter_mut().filter(|(_, is_live)| *is_live == Some(false)) {
            *answer = known(ValidatorIndex::try_from(index.0).map_or(Ok(false), &is_live), &mut self.doubt);
        }
    }

    /// With none live, one that is unknown fails the request. With one live, the unknown are only left out, since an error
    /// would hide that one from a client that starts anyway when its time is up.
    fn check(&mut self) -> ApiResult<()> {
        let is_any_live = self.all.iter().any(|(_, is_live)| *is_live == Some(true));
        self.doubt.take().filter(|_| !is_any_live).map_or(Ok(()), Err)
    }
}

/// Takes what this node has seen of each validator, and passes a "no" on only if the other nodes bear it out.
async fn borne_out(api: Api, epoch: Epoch, mut answers: Answers) -> ApiResult<Vec<(Quoted, bool)>> {
    answers.check()?;
    let testimony = Testimony::of(&api.node, epoch, &answers.unseen()).await;
    api.slow_read(move |_| {
        answers.revise(|validator| {
            let testimony = testimony.as_ref().map_err(ApiError::unavailable)?;
            testimony.clears(validator).map(|()| false).map_err(ApiError::unavailable)
        });
        answers.check()?;
        Ok(answers.all.into_iter().filter_map(|(index, is_live)| Some((index, is_live?))).collect())
    })
    .await
}

pub(super) async fn reply(api: Api, answers: Vec<(Quoted, bool)>) -> ApiResult {
    api.slow_read(|_| Ok(list_of(answers, |&(index, is_live)| Liveness { index, is_live }))).await
}

async fn held_in(api: &Api, epoch: Epoch) -> ApiResult<BTreeMap<Slot, Held>> {
    let slots = api.spec().first_slot(epoch)..api.spec().first_slot(epoch + 1);
    let (now, mut held) = (api.slot(), BTreeMap::new());
    let kept = api.node.0.history.lock().room() as u64;
    let may_be_held = |slot: &Slot| match now.since(*slot) {
        Some(age) => age <= kept,
        // The clock may have been put back.
        None => api.node.0.history.lock().get(*slot).is_some(),
    };
    for slot in Slot::range(slots).filter(may_be_held) {
        held.extend(api.node.compared(slot).await?.map(|held| (slot, held)));
    }
    Ok(held)
}

/// The final aggregates that are left of an epoch from before a restart, whatever the clock says now.
fn of_earlier_lives(api: &Api, epoch: Epoch) -> BTreeMap<Slot, Arc<[Best]>> {
    let slots = api.spec().first_slot(epoch)..api.spec().first_slot(epoch + 1);
    let history = api.node.0.history.lock();
    Slot::range(slots).filter_map(|slot| Some((slot, history.restored(slot)?.aggregates))).collect()
}

/// Whether a validator is in the aggregates of an epoch, whose committees by the chain are `committees`.
fn counted_in(
    api: &Api,
    held: &BTreeMap<Slot, Held>,
    committees: &Arc<Committees>,
) -> impl Fn(ValidatorIndex) -> bool {
    // After a reorg, a slot's bits may be of other committees than the chain's.
    let mut drawings = vec![committees.clone()];
    drawings.extend(held.keys().map(|slot| api.node.committees_in(*slot, committees)));
    drawings.dedup_by(|one, other| Arc::ptr_eq(one, other));
    move |validator| {
        drawings.iter().any(|drawing| {
            drawing.assignment(validator).is_some_and(|duty| {
                held.get(&duty.slot).is_some_and(|held| Place::from(duty).is_in(&held.aggregates))
                    && Arc::ptr_eq(drawing, &api.node.committees_in(duty.slot, committees))
            })
        })
    }
}

/// How much the node saw when it was asked.
struct Sight {
    now: Slot,
    /// By a clock that is behind, slots seem still to come that are over for everybody else.
    is_behind: bool,
    /// Whether peers have borne out its clock in this life, or there are none.
    knows_the_time: bool,
}

impl Sight {
    fn of(api: &Api) -> Self {
        // In this order, only a clock that was put back is in a slot which has ended. Peers tell of that only later.
        let (last_run, now) = (api.node.0.history.lock().run().max(), api.slot());
        let is_behind =
            last_run >= Some(now) || health::out_of_step(&api.node).is_some_and(|ahead| ahead < 0.0);
        let knows_the_time = match api.node.peers_time() {
            PeersTime::Alone => true,
            PeersTime::Told(time) if time <= api.now() + WIDEST_GAP => true,
            _ => api.node.is_witnessing(),
        };
        Self { now, is_behind, knows_the_time }
    }

    fn is_to_come(&self, api: &Api, slot: Slot) -> bool {
        self.knows_the_time && !self.is_behind && (slot > self.now || api.node.current_slot().is_none())
    }

    /// Fails unless a vote for this duty would be in `held`, had it been cast on Sealcast.
    fn would_have_seen(
        &self,
        api: &Api,
        held: &BTreeMap<Slot, Held>,
        registry: &Registry,
        validator: ValidatorIndex,
        duty: Assignment,
    ) -> ApiResult<()> {
        let operators =
            api.node.schedule().operators_of(validator, api.node.chain().feed().as_ref(), registry);
        let is_doubted = api.node.0.history.lock().doubts.contains(validator, duty.slot)
            || api.node.beacon_chain().is_some_and(|chain| chain.may_be_reshuffled(duty.slot));
        let shows_it = |held: &Held| {
            api.node.coverage(duty.slot, held) != Coverage::Unknown
                && !(self.is_behind && held.standing == Standing::Running)
                && !operators.iter().any(|it| held.may_lack(duty, *it))
        };
        if self.is_to_come(api, duty.slot) || (!is_doubted && held.get(&duty.slot).is_some_and(shows_it)) {
            return Ok(());
        }
        Err(ApiError::unavailable(format!(
            "this node did not see all of slot {}, could not reach enough of the network or check all votes in it, or \
             no longer keeps it; ask another node, or about a later epoch",
            duty.slot
        )))
    }
}

/// A beacon node's answer, in which those are live too whose votes only this node has.
pub(super) async fn with_own(
    api: Api,
    epoch: Epoch,
    listed: Vec<(Quoted, bool)>,
) -> ApiResult<Vec<(Quoted, bool)>> {
    let (info, sight) = (api.epoch_info(epoch).ok(), Sight::of(&api));
    let committees = info.as_ref().and_then(|info| info.committees.clone());
    let (mut held, mut is_any_unread) = (held_in(&api, epoch).await?, false);
    let of_this_life = held.clone();
    for (slot, earlier) in of_earlier_lives(&api, epoch) {
        match api.node.restored(slot) {
            Some(restored) if held.get(&slot).is_none_or(|it| it.aggregates.is_empty()) => {
                held.insert(slot, restored);
            }
            Some(_) => {}
            None => is_any_unread |= !earlier.is_empty(),
        }
    }
    is_any_unread |= committees.is_none() && held.values().any(|it| !it.aggregates.is_empty());
    let slots = || Slot::range(api.spec().first_slot(epoch)..api.spec().first_slot(epoch + 1));
    // Of a slot that a stop cut short, no aggregates are left.
    let is_unseen = |slot: &Slot| held.get(slot).is_none_or(|it| it.clone().served().is_none());
    let cut_short = Vec::from_iter(
        slots().filter(is_unseen).filter(|it| api.node.0.history.lock().may_be_cut_short(*it)),
    );
    is_any_unread |= committees.is_none() && !cut_short.is_empty();
    let answers = api.clone().slow_read(move |api| {
        let is_counted = committees.as_ref().map(|committees| counted_in(api, &held, committees));
        let has_voted = |validator| {
            if is_counted.as_ref().is_some_and(|is_counted| is_counted(validator)) {
                return Ok(true);
            }
            let duty = committees.as_ref().and_then(|committees| committees.assignment(validator));
            if is_any_unread || duty.is_some_and(|duty| cut_short.contains(&duty.slot)) {
                return Err(ApiError::unavailable(format!(
                    "this node has had votes of epoch {epoch} that the beacon node may lack, and cannot tell whose they \
                     are, as after a restart; ask another node, or about a later epoch"
                )));
            }
            // Where votes are not handed over, the beacon node's "no" says nothing of those that were cast on Sealcast.
            let Some(chain) = api.node.beacon_chain().filter(|chain| !chain.hands_over) else { return Ok(false) };
            // Committees that are in doubt do not show whose duty is still to come.
            let is_in_doubt = epoch <= api.epoch() && chain.feed.awaits_committees(api.spec().first_slot(epoch));
            match (info.as_ref().filter(|_| committees.is_some() && !is_in_doubt), duty) {
                (Some(info), Some(duty)) => {
                    sight.would_have_seen(api, &of_this_life, &info.registry, validator, duty).map(|()| false)
                }
                (None, _) if epoch <= api.epoch() => Err(ApiError::unavailable(format!(
                    "this node lacks the committees of epoch {epoch}, so it cannot tell who voted on Sealcast alone; \
                     ask another node, or about a later epoch"
                ))),
                _ => Ok(false),
            }
        };
        let answer = |(index, is_live): (Quoted, bool)| {
            (index, ValidatorIndex::try_from(index.0).ok().filter(|_| !is_live).map_or(Ok(is_live), has_voted))
        };
        Ok(listed.into_iter().map(answer).collect())
    });
    let mut answers = answers.await?;
    correct_by_blocks(&api, epoch, &mut answers).await;
    borne_out(api, epoch, answers).await
}

/// A beacon node forgets who was live when it restarts, and its blocks do not.
async fn correct_by_blocks(api: &Api, epoch: Epoch, answers: &mut Answers) {
    let unseen = answers.unseen();
    let Some(chain) = api.node.beacon_chain().filter(|_| epoch <= api.epoch() && !unseen.is_empty()) else {
        return;
    };
    let found = if epoch < api.epoch().saturating_sub(1) {
        by_older_blocks(api, chain, epoch, &unseen).await
    } else {
        // Without them the roster cannot be asked either, and that leaves no "not live".
        let Some(committees) = api.epoch_info(epoch).ok().and_then(|info| info.committees) else { return };
        by_recent_blocks(chain, epoch, &committees, &unseen).await
    };
    answers.revise(|validator| match &found {
        Ok(found) if found.voters.contains(&validator) => Ok(true),
        Ok(found) if found.in_doubt.contains(&validator) => Err(ApiError::unavailable(&found.why)),
        Ok(_) => Ok(false),
        Err(error) => Err(ApiError::unavailable(format!("{error:#}"))),
    });
}

/// What the blocks say of some validators.
struct ByBlocks {
    voters: BTreeSet<ValidatorIndex>,
    /// Those who may have voted though no block that was read shows it, and why.
    in_doubt: BTreeSet<ValidatorIndex>,
    why: String,
}

async fn by_older_blocks(
    api: &Api,
    chain: &BeaconChain,
    epoch: Epoch,
    asked: &[ValidatorIndex],
) -> anyhow::Result<ByBlocks> {
    let reading = chain.older_votes.among(&chain.pool, api.spec(), epoch, asked);
    let read = timeout(api.spec().slot_duration(), reading).await.context("they take too long");
    let (voters, is_whole) =
        read.and_then(|it| it).with_context(|| format!("cannot read the blocks of epoch {epoch}"))?;
    Ok(ByBlocks {
        voters: voters.into_iter().collect(),
        in_doubt: asked.iter().copied().filter(|_| !is_whole).collect(),
        why: format!("some blocks of epoch {epoch} cannot be read"),
    })
}

async fn by_recent_blocks(
    chain: &BeaconChain,
    epoch: Epoch,
    committees: &Committees,
    asked: &[ValidatorIndex],
) -> anyhow::Result<ByBlocks> {
    let found = in_blocks(chain, epoch, committees, asked).await?;
    let last = chain.pool.last_forgettable(&chain.feed);
    let is_in_doubt = |duty: Assignment| duty.slot >= found.first_open && Some(duty.slot) <= last;
    Ok(ByBlocks {
        in_doubt: asked.iter().copied().filter(|it| committees.assignment(*it).is_some_and(is_in_doubt)).collect(),
        voters: found.voters,
        why: "every beacon node has been away since that validator's duty, and too few blocks have followed it; ask \
              again in a few slots"
            .into(),
    })
}

pub(super) async fn of_epoch(State(api): State<Api>, Number(epoch): Number, body: Body) -> ApiResult {
    let (current, sight, api) = (api.epoch(), Sight::of(&api), api.for_body(&body));
    if epoch > current + 1 {
        return Err(ApiError::bad_request(format!("epoch {epoch} has not come; this is epoch {current}")));
    }
    let _room = api.room_to_decode(&body).await?;
    let held = held_in(&api, epoch).await?;
    let answers = api.clone().slow_read(move |api| {
        let indices: Vec<Quoted> = body.list("validator indices")?;
        super::duties::check_length(indices.len())?;
        let (committees, registry) = (draw(api, epoch)?, api.epoch_info(epoch)?.registry);
        let is_counted = counted_in(api, &held, &committees);
        let replaced = held.keys().find(|slot| matches!(api.node.slot_state(**slot), SlotState::Dropped | SlotState::Replaced));
        // Its "no" is what lets a client start signing, so that must not be a guess.
        let has_voted = |validator| {
            if is_counted(validator) {
                return Ok(true);
            }
            if api.node.beacon_chain().is_some() {
                // It may have voted there alone, or on a fork that gave it another duty.
                return Err(ApiError::unavailable(
                    "only a beacon node can say that a validator has not voted; give the epoch in plain digits",
                ));
            }
            if let Some(slot) = replaced {
                return Err(ApiError::unavailable(format!(
                    "this node ran slot {slot} with committees that the chain has taken back; ask another node, or about a \
                     later epoch"
                )));
            }
            let Some(duty) = committees.assignment(validator) else { return Ok(false) };
            if api.node.0.history.lock().had_under_another_clock(validator, duty) {
                return Err(ApiError::unavailable(format!(
                    "this node had a vote at that validator's place in slot {} before it restarted; ask another node, \
                     or about a later epoch",
                    duty.slot
                )));
            }
            sight.would_have_seen(api, &held, &registry, validator, duty).map(|()| false)
        };
        let answer = |index: Quoted| (index, ValidatorIndex::try_from(index.0).map_or(Ok(false), has_voted));
        Ok(indices.into_iter().map(answer).collect())
    });
    reply(api.clone(), borne_out(api, epoch, answers.await?).await?).await
}
