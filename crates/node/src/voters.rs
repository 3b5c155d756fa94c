//! Which keys voted in an epoch, for a signer that watches for its own elsewhere, or is being vouched for.
//!
//! "None of them" is said only by a node that could have seen them, and has [asked](crate::testimony) the others. One that
//! follows a beacon chain asks that too,
//! since other clients send their votes there. A beacon node hears only some votes by gossip, and forgets them when it
//! restarts, so the blocks are read as well, and until they can hold the votes there is no answer.
//!
//! A signer may ask several nodes. A failure is [`Blind`], and so lets another node's "none" count, only once all that
//! this one could have heard is known to hold no sign of the keys.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use beacon::attesters;
use bls::ProvenKey;
use chain::{Assignment, Committees, Registry};
use rustc_hash::FxHashMap;
use signer::manager::{Blind, LOOK_BACK_FOR, LOOK_FOR, Lookout, Seen, Sign, Signs};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};
use tracing::warn;
use types::{Epoch, PublicKeyBytes, Slot, Spec, ValidatorIndex};

use crate::beacon_chain::BeaconChain;
use crate::history::Coverage;
use crate::inclusion::BLOCKS_TO_WAIT;
use crate::ledger::Place;
use crate::testimony::Testimony;
use crate::{Handle, KEPT_SLOTS, hand_over};

type Validators = FxHashMap<ValidatorIndex, PublicKeyBytes>;

impl Lookout for Handle {
    async fn voters(&self, epoch: Epoch, keys: &[PublicKeyBytes]) -> Result<Vec<PublicKeyBytes>> {
        let has_ended = self.current_slot().is_some_and(|slot| epoch < self.chain().spec().epoch_of(slot));
        ensure!(has_ended, "epoch {epoch} has not ended by this node's clock");
        self.compared_of(self.chain().spec().first_slot(epoch + 1).saturating_sub(1), Vec::new()).await?;
        let Some(info) = self.chain().feed().epoch(epoch) else {
            let why = format!("the chain has not given epoch {epoch}");
            // Its beacon nodes cannot be asked about the keys, so any that answers at all may have heard them.
            if let Some(chain) = self.beacon_chain() {
                ensure!(chain.pool.live(epoch, &[ValidatorIndex(0)]).await.is_blank(), why);
            }
            bail!(Blind(why));
        };

        let (node, keys, registry) = (self.clone(), keys.to_vec(), info.registry.clone());
        let (validators, mut voters) = tokio::task::spawn_blocking(move || {
            let validators = identify(&registry, keys);
            let voters = in_our_aggregates(&node, epoch, &validators);
            (validators, voters)
        })
        .await?;
        let mut blind = None;
        if let Some((chain, committees)) = self.beacon_chain().zip(info.committees.as_ref())
            && voters.is_empty()
            && !validators.is_empty()
        {
            match on_the_chain(chain, epoch, committees, &validators).await {
                Ok(seen) => voters = seen,
                Err(error) => blind = Some(error.downcast::<Blind>()?),
            }
        }
        if voters.is_empty() {
            let asked = Vec::from_iter(validators.keys().copied());
            let (node, testimony) = (self.clone(), Testimony::of(self, epoch, &asked).await?);
            tokio::task::spawn_blocking(move || {
                for doubt in validators.keys().filter_map(|validator| testimony.clears(*validator).err()) {
                    ensure!(doubt.is_silence(), doubt);
                    blind.get_or_insert_with(|| Blind(doubt.to_string()));
                }
                could_see(&node, epoch, &validators, &info.registry, blind)
            })
            .await??;
            return Ok(Vec::new());
        }
        Ok(voters.iter().filter_map(|voter| validators.get(voter)).copied().collect())
    }

    async fn signs(&self, epoch: Epoch, keys: &[PublicKeyBytes]) -> Signs {
        let running = self.current_slot().map(|slot| self.chain().spec().epoch_of(slot));
        let has_no_blocks = self.beacon_chain().is_none() || Some(epoch) > running;
        let (node, keys, began) = (self.clone(), keys.to_vec(), Instant::now());
        let prepared = tokio::task::spawn_blocking(move || {
            // A beacon chain's feed drops an epoch long before the node drops its aggregates. Validators keep their numbers.
            let running = node.chain().spec().epoch_of(node.current_slot()?);
            let onward = epoch.max(running.saturating_sub(KEPT_SLOTS as u64))..=running;
            let info = node.chain().feed().epoch(epoch).filter(|_| epoch <= running);
            let info = info.or_else(|| onward.into_iter().find_map(|it| node.chain().feed().epoch(it)))?;
            Some((identify(&info.registry, keys), node.chain().committees(epoch)))
        });
        let Ok(Some((validators, committees))) = prepared.await else {
            return Signs { seen: Vec::new(), is_complete: has_no_blocks };
        };
        let (asked, committees) = (Vec::from_iter(validators.keys().copied()), committees.as_ref());
        let until = Instant::now() + LOOK_FOR;
        let has_found = Notify::new();
        let recent = async {
            let (counted, blocks, live) = tokio::join!(
                counted(self, epoch, committees, &asked, until),
                async {
                    timeout_at(until, in_blocks(self.beacon_chain()?, epoch, committees?, &asked))
                        .await
                        .ok()?
                        .ok()
                },
                async { timeout_at(until, self.beacon_chain()?.pool.live(epoch, &asked)).await.ok() },
            );
            if !counted.is_empty() || blocks.as_ref().is_some_and(|it| !it.voters.is_empty()) {
                has_found.notify_one();
            }
            (counted, blocks, live)
        };
        // One vote refuses a vouch, and must not be lost by waiting for more.
        let older = async {
            tokio::select! {
                voters = in_older_blocks(self, epoch, &asked, began + LOOK_BACK_FOR) => voters,
                () = has_found.notified() => None,
            }
        };
        let ((counted, blocks, live), older) = tokio::join!(recent, older);
        let is_recent = Some(epoch.saturating_add(1)) >= running;
        let is_read = older.as_ref().map_or(is_recent && blocks.is_some(), |(_, is_whole)| *is_whole);
        let is_plain =
            |it: &ValidatorIndex| blocks.as_ref().is_some_and(|read| !read.carried_over.contains(it));
        let (live, unclear) = live.into_iter().flat_map(|it| it.seen).partition(is_plain);
        let in_blocks =
            older.into_iter().flat_map(|it| it.0).chain(blocks.into_iter().flat_map(|it| it.voters));
        let voted = counted.into_iter().chain(in_blocks).collect();
        let named = |(sign, seen): (Sign, BTreeSet<ValidatorIndex>)| {
            let keys = Vec::from_iter(seen.iter().filter_map(|it| validators.get(it)).copied());
            (!keys.is_empty()).then_some(Seen { sign, keys })
        };
        let signs = [(Sign::Voted, voted), (Sign::Live, live), (Sign::LiveOrIncluded, unclear)];
        let is_complete = has_no_blocks || asked.is_empty() || is_read;
        Signs { seen: signs.into_iter().filter_map(named).collect(), is_complete }
    }
}

/// A key that the registry has is sound, so the costly part of decoding is left out.
fn identify(registry: &Registry, keys: Vec<PublicKeyBytes>) -> Validators {
    keys.into_iter()
        .filter_map(|key| Some((registry.index_of(ProvenKey::on_beacon_chain(&key.0).ok()?.key())?, key)))
        .collect()
}

/// Those of the `asked` whose votes it has counted, in the running slot or an earlier life too.
async fn counted(
    node: &Handle,
    epoch: Epoch,
    chains: Option<&Arc<Committees>>,
    asked: &[ValidatorIndex],
    until: Instant,
) -> Vec<ValidatorIndex> {
    let mut voters = Vec::new();
    for slot in slots(node.chain().spec(), epoch).filter(|slot| Some(*slot) <= node.current_slot()) {
        let (held, earlier) = match timeout_at(until, node.held(slot)).await {
            // That has verified what earlier lives have left.
            Ok(Ok(held)) => (held, node.0.history.lock().earlier(slot)),
            _ => (node.ended(slot), None),
        };
        let now = node.current_slot().unwrap_or_default();
        let earlier = earlier.filter(|it| {
            node.beacon_chain().is_none_or(|chain| chain.lists_no_others(slot, it.committees, now))
        });
        let lists = [held.map(|it| it.aggregates), earlier.map(|it| it.aggregates)];
        {
            let history = node.0.history.lock();
            voters.extend(asked.iter().filter(|it| history.taken_before.contains(&(slot, **it))));
        }
        let prepared = node.beacon_chain().and_then(|chain| chain.prepared_with(slot));
        let Some(committees) = prepared.as_ref().or(chains) else { continue };
        let is_in = |duty: Assignment| {
            duty.slot == slot && lists.iter().flatten().any(|it| Place::from(duty).is_in(it))
        };
        voters.extend(asked.iter().filter(|it| committees.assignment(**it).is_some_and(is_in)));
    }
    voters
}

/// The same by a beacon chain's blocks, for an epoch before the last, and whether all of them were read.
async fn in_older_blocks(
    node: &Handle,
    epoch: Epoch,
    asked: &[ValidatorIndex],
    until: Instant,
) -> Option<(Vec<ValidatorIndex>, bool)> {
    let (chain, spec) = (node.beacon_chain().filter(|_| !asked.is_empty())?, node.chain().spec());
    node.current_slot().filter(|now| epoch < spec.epoch_of(*now).saturating_sub(1))?;
    let read = timeout_at(until, chain.older_votes.among(&chain.pool, spec, epoch, asked)).await;
    let read = read.context("that takes too long").and_then(|it| it);
    read.inspect_err(|error| {
        warn!(epoch, error = format!("{error:#}"), "cannot check a vouch against this epoch's blocks");
    })
    .ok()
}

fn slots(spec: &Spec, epoch: Epoch) -> impl Iterator<Item = Slot> {
    Slot::range(spec.first_slot(epoch)..spec.first_slot(epoch + 1))
}

/// What a beacon chain's blocks say of some validators in an epoch.
#[derive(Default)]
pub(crate) struct InBlocks {
    pub(crate) voters: BTreeSet<ValidatorIndex>,
    /// Those of whom a block of the epoch may hold a vote of the one before. Lodestar calls them live in this one.
    carried_over: BTreeSet<ValidatorIndex>,
    /// The first slot that too few have followed to hold its votes.
    pub(crate) first_open: Slot,
}

/// Fails if it has found none, and cannot be sure of that.
async fn on_the_chain(
    chain: &BeaconChain,
    epoch: Epoch,
    committees: &Committees,
    validators: &Validators,
) -> Result<Vec<ValidatorIndex>> {
    let asked = Vec::from_iter(validators.keys().copied());
    let (live, in_blocks) =
        tokio::join!(chain.pool.live(epoch, &asked), in_blocks(chain, epoch, committees, &asked));
    // Without the blocks, a key's own last vote cannot be told from another signer's.
    let InBlocks { mut voters, carried_over, first_open } = match in_blocks {
        Err(error) if live.is_blank() => bail!(Blind(format!("{error:#}"))),
        in_blocks => in_blocks?,
    };
    voters.extend(live.seen.difference(&carried_over));
    if voters.is_empty() {
        ensure!(
            live.seen.is_empty(),
            "a beacon node calls a key live, but may mean its vote of the epoch before"
        );
        live.doubt.map_or(Ok(()), Err)?;
        live.unheard.map_or(Ok(()), |why| Err(Blind(format!("{why:#}"))))?;
        ensure!(
            asked.iter().filter_map(|it| committees.assignment(*it)).all(|duty| duty.slot < first_open),
            Blind(format!("too few blocks have followed epoch {epoch} to hold its last votes"))
        );
    }
    Ok(voters.into_iter().collect())
}

pub(crate) async fn in_blocks(
    chain: &BeaconChain,
    epoch: Epoch,
    committees: &Committees,
    validators: &[ValidatorIndex],
) -> Result<InBlocks> {
    let validators = BTreeSet::from_iter(validators.iter().copied());
    let spec = chain.feed.spec();
    let start = spec.first_slot(epoch);
    let read = chain.pool.ask_followed(|node| chain.watched_blocks.read(node, start.saturating_sub(1))).await;
    let blocks = read.context("cannot read the chain's blocks")?;
    ensure!(!chain.feed.awaits_committees(start), "a reorg has put the committees of epoch {epoch} in doubt");
    for block in &blocks {
        hand_over::note_block(chain, epoch, block.root, &block.attestations).await;
    }
    // A vote was cast though a reorg has orphaned its block.
    let mut found = InBlocks { voters: chain.dues.in_blocks(epoch, &validators), ..InBlocks::default() };
    let is_asked = |validator: &ValidatorIndex| validators.contains(validator);
    for (block, attestation) in blocks.iter().flat_map(|it| it.attestations.iter().map(|one| (it.slot, one)))
    {
        let slot = attestation.data.slot;
        if spec.epoch_of(slot) == epoch {
            let voters = attesters(attestation, committees).context("a block's votes fit no committees")?;
            found.voters.extend(voters.into_iter().filter(is_asked));
        } else if spec.epoch_of(block) == epoch {
            match chain.prepared_with(slot).and_then(|earlier| attesters(attestation, &earlier)) {
                Some(voters) => found.carried_over.extend(voters.into_iter().filter(is_asked)),
                None => found.carried_over.extend(&validators),
            }
        }
    }
    // An epoch is asked about only during the next.
    let enough = (spec.slots_per_epoch as usize - 1).clamp(1, BLOCKS_TO_WAIT);
    let slots = BTreeSet::from_iter(blocks.iter().map(|it| it.slot));
    found.first_open = slots.into_iter().nth_back(enough - 1).unwrap_or_default();
    Ok(found)
}

/// It may shuffle.
fn in_our_aggregates(node: &Handle, epoch: Epoch, validators: &Validators) -> Vec<ValidatorIndex> {
    let Some(chains) = node.chain().committees(epoch) else { return Vec::new() };
    let mut voters = BTreeSet::new();
    for slot in slots(node.chain().spec(), epoch) {
        let Some(held) = node.ended(slot) else { continue };
        let committees = node.committees_in(slot, &chains);
        let has_voted = |validator: &&ValidatorIndex| {
            let duty = committees.assignment(**validator).filter(|duty| duty.slot == slot);
            duty.is_some_and(|duty| {
                Place::from(duty).is_in(&held.aggregates) && !is_from_before(node, **validator, duty)
            })
        };
        voters.extend(validators.keys().filter(has_voted));
    }
    voters.into_iter().collect()
}

/// Whether an earlier life has saved this vote. Then a wrong clock has had its slot run twice, and the vote may be the
/// watching signer's own.
fn is_from_before(node: &Handle, validator: ValidatorIndex, duty: Assignment) -> bool {
    node.0.history.lock().had_under_another_clock(validator, duty)
}

/// It may shuffle too. A doubt in any slot goes before what the node is blind to.
fn could_see(
    node: &Handle,
    epoch: Epoch,
    validators: &Validators,
    registry: &Registry,
    mut blind: Option<Blind>,
) -> Result<()> {
    let committees =
        node.chain().committees(epoch).with_context(|| format!("the chain has not given epoch {epoch}"))?;
    for slot in slots(node.chain().spec(), epoch) {
        let held = node.0.history.lock().get(slot);
        let Some(held) = held else {
            blind.get_or_insert(Blind(format!("this node did not run slot {slot}, or has forgotten it")));
            continue;
        };
        if node.coverage(slot, &held) == Coverage::Unknown {
            blind.get_or_insert(Blind(format!(
                "this node did not see all of slot {slot}: it started in it, stood still, had no head or not the voters', was left \
                 behind by its peers, or could not reach over two thirds of the roster"
            )));
        }
        if let Some(node) = held.estranged {
            bail!(
                "in slot {slot} node {node} ran with another network file, release or committees, and the keys may be \
                 voting there; have it mended or stopped, or take it off the roster"
            );
        }
        for &validator in validators.keys() {
            let operators = node.schedule().operators_of(validator, node.chain().feed().as_ref(), registry);
            if blind.is_none() && operators.into_iter().any(|it| held.is_beyond_reach(it)) {
                blind = Some(Blind(format!(
                    "in slot {slot} this node could not reach the part of the network where the keys may be running"
                )));
            }
            let duty = committees.assignment(validator).filter(|duty| duty.slot == slot);
            ensure!(
                !duty.is_some_and(|duty| is_from_before(node, validator, duty)),
                "validator {validator} voted in slot {slot} before this node restarted, so one of the two clocks was wrong"
            );
            ensure!(
                !duty.is_some_and(|duty| held.unchecked.contains(duty)),
                "in slot {slot} a peer had a vote of validator {validator} that this node could not count"
            );
            ensure!(
                !node.0.history.lock().doubts.contains(validator, slot),
                "a peer lately had a vote of validator {validator} that could not be checked, so it may still be voting unseen"
            );
        }
        ensure!(
            !node
                .beacon_chain()
                .is_some_and(|chain| chain.feed.awaits_committees(slot) || chain.is_reshuffled(slot)),
            "this node ran slot {slot} with committees that a reorg has replaced"
        );
    }
    blind.map_or(Ok(()), |it| Err(it.into()))
}
