//! An operator's beacon nodes in order of preference, and which of them are usable now.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use bytes::Bytes;
use chain::ranking::Standing::{self, Crippled, Slow, Unknown, Unusable, Usable};
use chain::ranking::{first_asked, is_asked};
use futures::future::join_all;
use parking_lot::Mutex;
use reqwest::header::{CONTENT_TYPE, HeaderMap, HeaderName, HeaderValue};
use reqwest::{Method, Response, StatusCode};
use serde::Serialize;
use tokio::sync::watch;
use tokio::time::{sleep, sleep_until, timeout_at};
use tracing::{info, warn};
use types::{
    Attestation, Epoch, Hash256, SignedAggregateAndProof, SingleAttestation, Slot, Spec, ValidatorIndex,
};

use crate::backlog::Backlog;
use crate::client::{AGGREGATES, Post, Refused, SETTINGS, SINGLES, SUBSCRIPTIONS, Syncing, is_busy};
use crate::sending::{NotTaken, Recipient};
use crate::{BeaconNode, Sending};

/// The part of a slot that the followed node has to take a block, before the others are offered it too.
const BLOCK_DIVISOR: u32 = 8;
/// The part of a slot for which a missed post rests when its replay has first failed.
const REST_DIVISOR: u32 = 8;

/// Another program's request.
#[derive(Clone, Copy)]
pub struct Errand<'a> {
    /// Its method.
    pub method: &'a Method,
    /// With its query.
    pub path: &'a str,
    /// Those that are to be passed on.
    pub headers: &'a HeaderMap,
    /// The whole of it.
    pub body: &'a Bytes,
}

/// The reply to an [`Errand`]. It is the caller's to read, whatever its status.
pub struct Relayed {
    /// As the beacon node gave it.
    pub reply: Response,
    /// Whether it is the followed node's, and no failure. A spare may be on another fork.
    pub is_firsthand: bool,
}

/// What the beacon nodes say of some validators in an epoch.
pub struct Live {
    /// Those that any has seen.
    pub seen: BTreeSet<ValidatorIndex>,
    /// Why there may be more.
    pub doubt: Option<anyhow::Error>,
    /// Why "none" would mean nothing: no synced node has answered.
    pub unheard: Option<anyhow::Error>,
    /// Whether one that is not syncing has replied, usable or not. It may have heard others, and its blocks may hold votes.
    is_any_up: bool,
}

impl Live {
    /// Whether none of them knows anything, or could.
    pub fn is_blank(&self) -> bool {
        self.seen.is_empty() && self.doubt.is_none() && self.unheard.is_some() && !self.is_any_up
    }
}

/// A beacon node is *usable* while it answers, is synced, and is on our chain and fork.
pub struct Pool {
    nodes: Vec<BeaconNode>,
    standings: watch::Sender<Vec<Standing>>,
    /// The slot of each one's head, and all that it last said of its progress.
    heads: Vec<watch::Sender<Slot>>,
    progress: Mutex<Vec<Option<Syncing>>>,
    backlogs: Vec<Arc<Mutex<Backlog>>>,
    problems: Mutex<Vec<String>>,
    /// Whether each one's constants, when last read, were another chain's.
    foreign: Mutex<Vec<bool>>,
    spec: Spec,
    slot: Duration,
}

impl Pool {
    /// None is usable until [`follow`](crate::follow) has heard from it.
    pub fn new(nodes: Vec<BeaconNode>, spec: &Spec) -> Self {
        let epoch = Duration::from_millis(spec.slot_ms * spec.slots_per_epoch);
        let backlogs = nodes.iter().map(|_| Arc::new(Mutex::new(Backlog::new(epoch)))).collect();
        let problems = Mutex::new(vec!["it has not answered yet".into(); nodes.len()]);
        Self {
            standings: watch::Sender::new(vec![Unknown; nodes.len()]),
            heads: nodes.iter().map(|_| watch::Sender::default()).collect(),
            progress: Mutex::new(vec![None; nodes.len()]),
            foreign: Mutex::new(vec![false; nodes.len()]),
            nodes,
            backlogs,
            problems,
            spec: spec.clone(),
            slot: spec.slot_duration(),
        }
    }

    /// Each beacon node, and whether it is usable.
    pub fn states(&self) -> Vec<(&BeaconNode, bool)> {
        self.nodes.iter().zip(self.standings.borrow().iter().map(|it| *it == Usable)).collect()
    }

    /// Why the node at this place in the list was last found unusable.
    pub fn problem(&self, rank: usize) -> String {
        self.problems.lock()[rank].clone()
    }

    pub(crate) fn note_problem(&self, rank: usize, error: &anyhow::Error) {
        self.problems.lock()[rank] = format!("{error:#}");
    }

    pub(crate) fn note_foreign(&self, rank: usize, is_foreign: bool) {
        self.foreign.lock()[rank] = is_foreign;
    }

    pub(crate) fn nodes(&self) -> &[BeaconNode] {
        &self.nodes
    }

    /// The last word of the node that clients reach, or else of the first that has given any: it tells the time before
    /// it is found usable.
    fn last_progress(&self) -> Option<Syncing> {
        let rank = first_asked(&self.standings.borrow(), Unusable);
        let progress = self.progress.lock();
        rank.map_or_else(|| progress.iter().find_map(|it| *it), |rank| progress[rank])
    }

    /// How many slots that node's head is behind. Many say 0 whenever they call themselves synced, so the slots that
    /// have ended by `now` since its block count too.
    pub fn sync_distance(&self, now: Slot) -> u64 {
        let ended_since = |head: Slot| now.since(head.saturating_add(1)).unwrap_or(0);
        self.last_progress().map_or(0, |it| it.sync_distance.max(ended_since(it.head_slot)))
    }

    /// Whether that node says that it cannot reach its execution client.
    pub fn is_execution_offline(&self) -> bool {
        self.last_progress().is_some_and(|it| it.el_offline)
    }

    pub(crate) fn note_progress(&self, rank: usize, syncing: &Syncing) {
        self.progress.lock()[rank] = Some(*syncing);
        self.heads[rank].send_if_modified(|head| std::mem::replace(head, syncing.head_slot) != *head);
    }

    pub(crate) fn followed(&self) -> Option<usize> {
        first_asked(&self.standings.borrow(), Usable)
    }

    /// The one that is asked first: the followed one, or else one that is slow.
    pub(crate) fn preferred(&self) -> Option<usize> {
        first_asked(&self.standings.borrow(), Slow)
    }

    pub(crate) fn rank_of(&self, node: &BeaconNode) -> Option<usize> {
        self.nodes.iter().position(|it| std::ptr::eq(it, node))
    }

    pub(crate) fn is_preferred(&self, node: &BeaconNode) -> bool {
        self.preferred().is_some_and(|rank| std::ptr::eq(node, &self.nodes[rank]))
    }

    pub(crate) fn has_usable_beside(&self, rank: usize) -> bool {
        self.standings.borrow().iter().enumerate().any(|(other, it)| *it == Usable && other != rank)
    }

    /// Whether another is usable, or would be without this one, as a slow one would that still gives values.
    pub(crate) fn has_stand_in_for(&self, rank: usize, gives_values: impl Fn(usize) -> bool) -> bool {
        let standings = self.standings.borrow().clone();
        let will_do = |other| standings[other] >= if gives_values(other) { Slow } else { Crippled };
        (0..standings.len()).any(|other| other != rank && will_do(other))
    }

    /// Whether another is usable, and has its execution client.
    pub(crate) fn has_whole_beside(&self, rank: usize) -> bool {
        let (standings, progress) = (self.standings.borrow().clone(), self.progress.lock());
        let is_whole = |other: usize| progress[other].is_some_and(|it| !it.el_offline);
        (0..standings.len()).any(|other| other != rank && standings[other] == Usable && is_whole(other))
    }

    pub(crate) fn standing(&self, rank: usize) -> Standing {
        self.standings.borrow()[rank]
    }

    pub(crate) fn set_standing(&self, rank: usize, standing: Standing) {
        let before = self.followed();
        self.standings.send_if_modified(|all| std::mem::replace(&mut all[rank], standing) != standing);
        if standing == Usable {
            self.replay(rank);
        } else if standing < Slow {
            self.backlogs[rank].lock().note_outage();
        }
        if let Some(followed) = self.followed().filter(|now| Some(*now) != before) {
            info!(beacon_node = %self.nodes[followed], "following");
        }
    }

    /// Gives a node what it has missed, one post at a time, for as long as it is usable.
    fn replay(&self, rank: usize) {
        let (backlog, standings) = (self.backlogs[rank].clone(), self.standings.subscribe());
        let Some(mut next) = backlog.lock().replay_next() else { return };
        let (node, first_rest) = (self.nodes[rank].clone(), self.slot / REST_DIVISOR);
        tokio::spawn(async move {
            let mut failed = Vec::new();
            loop {
                // A refusal is final, except that a node refuses aggregates for a block that it still lacks.
                let path = next.1.path;
                let may_pass = |error| path == AGGREGATES || NotTaken::of(&node, &error).status.is_none();
                let has_failed = node.publish(next.1).await.is_err_and(may_pass);
                failed.extend(has_failed.then_some(next.0));
                let is_usable = standings.borrow()[rank] == Usable;
                let mut backlog = backlog.lock();
                // A setting cannot rest, since an older one may have undone it.
                if has_failed && !SETTINGS.contains(&path) {
                    backlog.put_off(next.0, first_rest);
                }
                backlog.settle(next.0, !is_usable || failed.contains(&next.0));
                let Some(later) = is_usable.then(|| backlog.replay_next_but(&failed)).flatten() else {
                    return;
                };
                next = later;
            }
        });
    }

    /// Resolves once any beacon node is usable, or only slow.
    pub async fn any_usable(&self) {
        _ = self.standings.subscribe().wait_for(|all| first_asked(all, Slow).is_some()).await;
    }

    /// Resolves once another beacon node is asked first than now, or none.
    pub fn failed_over(&self) -> impl Future<Output = ()> + use<> {
        let (mut standings, preferred) = (self.standings.subscribe(), self.preferred());
        async move { _ = standings.wait_for(|all| first_asked(all, Slow) != preferred).await }
    }

    /// Asks the usable nodes in order, until one answers. One that hangs is left as soon as there is a better one,
    /// and asked anew if it is the best again.
    pub async fn ask<'a, T, F: Future<Output = Result<T>>>(
        &'a self,
        question: impl Fn(&'a BeaconNode) -> F,
    ) -> Result<T> {
        self.ask_down_to(Slow, false, question).await
    }

    /// Asks only the followed node, for an answer that means something only on its fork.
    pub async fn ask_followed<'a, T, F: Future<Output = Result<T>>>(
        &'a self,
        question: impl Fn(&'a BeaconNode) -> F,
    ) -> Result<T> {
        let question = &question;
        let asking = self.ask(|node| async move {
            ensure!(self.is_preferred(node), "it is not the one that is followed");
            question(node).await
        });
        asking.await
    }

    /// Those of the validators that any node has seen in the epoch, usable or not. Each knows only what it has heard
    /// itself, so every failure is a doubt, unless the node plainly cannot know: it is on another chain, is not running,
    /// is syncing, or does not serve the question. Only what it says now shows that.
    pub async fn live(&self, epoch: Epoch, validators: &[ValidatorIndex]) -> Live {
        let asking = (0..self.nodes.len()).map(|rank| async move {
            let is_synced = self.standing(rank) >= Slow;
            self.live_at(rank, epoch, validators)
                .await
                .map(|(answer, is_syncing)| (rank, is_synced, answer, is_syncing))
        });
        let answers = Vec::from_iter(join_all(asking).await.into_iter().flatten());
        let is_any_heard = answers.iter().any(|(_, is_synced, answer, _)| *is_synced && answer.is_ok());
        let unheard = (!is_any_heard).then(|| anyhow!(NONE_USABLE));
        let mut live = Live { seen: BTreeSet::new(), doubt: None, unheard, is_any_up: false };
        for (rank, _, answer, is_syncing) in answers {
            let node = &self.nodes[rank];
            let unanswered = || format!("{node} has not answered about liveness");
            live.is_any_up |= !is_syncing && answer.as_ref().err().is_none_or(is_unserved);
            match answer {
                Ok(seen) => live.seen.extend(seen),
                Err(error) if is_syncing || https::is_not_listening(&error) => {}
                Err(error) if !is_unserved(&error) => live.doubt = Some(error.context(unanswered())),
                Err(error) if !is_any_heard => live.unheard = Some(error.context(unanswered())),
                Err(error) => {
                    let error = format!("{error:#}");
                    warn!(beacon_node = %node, error, "this beacon node does not serve liveness; the watch goes without it");
                }
            }
        }
        live
    }

    /// One node's answer, and whether it is syncing. None if it is on another chain.
    async fn live_at(
        &self,
        rank: usize,
        epoch: Epoch,
        validators: &[ValidatorIndex],
    ) -> Option<(Result<Vec<ValidatorIndex>>, bool)> {
        let node = &self.nodes[rank];
        if self.standing(rank) == Unknown && self.foreign.lock()[rank] {
            match node.genesis(3 * node.timeout).await {
                Ok(genesis) if genesis.is_of(&self.spec) => {}
                Err(error) if !https::is_not_listening(&error) => {
                    return Some((
                        Err(anyhow!("it does not say which chain it is on now: {error:#}")),
                        false,
                    ));
                }
                _ => return None,
            }
        }
        // A signer apart waits only a slot.
        let until = tokio::time::Instant::now() + node.timeout * 7 / 2;
        let answer = node.live(epoch, validators).await;
        if answer.is_ok() && !self.progress.lock()[rank].is_some_and(|it| it.is_syncing) {
            return Some((answer, false));
        }
        Some(match timeout_at(until, node.syncing()).await.unwrap_or_else(|late| Err(late.into())) {
            Ok(now) => (answer, now.is_syncing),
            // A refusal means that the question is not served only if another is. A proxy may refuse all for a while.
            Err(error) if answer.as_ref().is_err_and(is_unserved) => {
                (Err(anyhow!("it refuses other questions too: {error:#}")), false)
            }
            Err(_) => (answer, false),
        })
    }

    /// The same as [`Self::ask`] for a question that may rightly take long, and so has no short timeout. One request can be lost while its
    /// node is well. So after a quarter slot a second runs beside it, for twice as long each time, and by turns goes first to
    /// the followed node and to the others.
    pub(crate) async fn insist<'a, T, F: Future<Output = Result<T>>>(
        &'a self,
        question: impl Fn(&'a BeaconNode) -> F,
    ) -> Result<T> {
        let again = async {
            let (mut patience, mut followed_last) = (self.slot / 4, false);
            sleep(patience).await;
            loop {
                patience *= 2;
                let until = tokio::time::Instant::now() + patience;
                if let Ok(Ok(answer)) =
                    timeout_at(until, self.ask_down_to(Slow, followed_last, &question)).await
                {
                    return answer;
                }
                sleep_until(until).await;
                followed_last = !followed_last;
            }
        };
        tokio::select! {
            biased;
            answer = self.ask(&question) => answer,
            answer = again => Ok(answer),
        }
    }

    /// Asks those of the best standing, unless that is below `lowest`.
    async fn ask_down_to<'a, T, F: Future<Output = Result<T>>>(
        &'a self,
        lowest: Standing,
        followed_last: bool,
        question: impl Fn(&'a BeaconNode) -> F,
    ) -> Result<T> {
        let (mut untried, mut failure) = (Vec::from_iter(0..self.nodes.len()), None);
        untried.sort_by_cached_key(|rank| followed_last && self.preferred() == Some(*rank));
        let mut standings = self.standings.subscribe();
        loop {
            let next = untried.iter().position(|rank| is_asked(&standings.borrow(), *rank, lowest));
            let Some(at) = next else { break };
            let rank = untried[at];
            let answer = tokio::select! {
                biased;
                () = async { _ = standings.wait_for(|all| !is_asked(all, rank, Unusable)).await } => continue,
                answer = question(&self.nodes[rank]) => answer,
            };
            untried.remove(at);
            match answer {
                Ok(answer) => return Ok(answer),
                Err(error) => _ = failure.get_or_insert(error.context(self.nodes[rank].to_string())),
            }
        }
        Err(failure.unwrap_or_else(|| anyhow!(NONE_USABLE)))
    }

    /// Passes on a request, to the next node too if one fails, is busy or answers with a server's error.
    pub async fn relay(&self, errand: Errand<'_>) -> Result<Relayed> {
        self.relay_until(errand, None, |status| !status.is_server_error() && !is_busy(status)).await
    }

    /// The same for a block, which cannot wait, and which one node may refuse only because it lacks the parent.
    pub async fn relay_block(&self, errand: Errand<'_>) -> Result<Relayed> {
        // That asks for it to be held back if its proposer has signed another, which a spare may not have seen.
        if errand.path.contains("consensus_and_equivocation") {
            return self.relay(errand).await;
        }
        let (is_taken, first) = (|status: StatusCode| status.is_success(), self.preferred());
        let of_spare = async {
            sleep(self.slot / BLOCK_DIVISOR).await;
            let relayed = self.relay_until(errand, Some(&self.nodes[first?]), is_taken).await;
            relayed.ok().filter(|it| is_taken(it.reply.status()))
        };
        tokio::select! {
            biased;
            in_turn = self.relay_until(errand, None, is_taken) => in_turn,
            Some(relayed) = of_spare => Ok(relayed),
        }
    }

    /// The first reply that will do, or else the first of all.
    async fn relay_until(
        &self,
        Errand { method, path, headers, body }: Errand<'_>,
        left_out: Option<&BeaconNode>,
        will_do: fn(StatusCode) -> bool,
    ) -> Result<Relayed> {
        // One that is not synced would say of any validator that it has not seen it.
        let lowest = if path.contains("/liveness") { Slow } else { Unusable };
        let first_error = &Mutex::new(None);
        let relayed = self.ask_down_to(lowest, false, |node| async move {
            ensure!(left_out.is_none_or(|it| !std::ptr::eq(it, node)), "it has been asked already");
            let reply = node.relay(method.clone(), path, headers.clone(), body.clone()).await?;
            if !will_do(reply.status()) {
                first_error.lock().get_or_insert(Relayed { reply, is_firsthand: false });
                bail!("it has failed");
            }
            Ok(Relayed { reply, is_firsthand: self.is_preferred(node) })
        });
        relayed.await.or_else(|error| first_error.lock().take().ok_or(error))
    }

    /// The aggregate of the first usable node that has one; after a failover the followed one may not. If that takes
    /// longer than `patience`, a spare's will do.
    pub async fn aggregate(
        &self,
        slot: Slot,
        committee: u32,
        root: Hash256,
        patience: Duration,
    ) -> Option<Attestation> {
        let of_spare = async {
            sleep(patience).await;
            let (spare, _) = self.states().into_iter().filter(|(_, usable)| *usable).nth(1)?;
            spare.aggregate(slot, committee, root).await.ok()
        };
        tokio::select! {
            in_turn = self.ask(|node| node.aggregate(slot, committee, root)) => in_turn.ok(),
            Some(aggregate) = of_spare => Some(aggregate),
        }
    }

    /// Gives singles to the chain's own gossip.
    ///
    /// They go to the unusable nodes too: one that is a block behind can still pass them on, and later is too late.
    pub fn hand_over(&self, spec: &Spec, singles: &[SingleAttestation]) -> Sending {
        let Some(first) = singles.first() else { return Sending::of_nothing() };
        match json(SINGLES, Some(&spec.fork_name(first.data.slot)), singles) {
            Ok(post) => self.send_to((0..self.nodes.len()).map(|rank| self.recipient(rank)), &post),
            Err(error) => Sending::failed(format!("{error:#}")),
        }
    }

    /// Gives a slot's aggregates to the chain, as [`Self::broadcast`] does.
    pub async fn publish(
        &self,
        spec: &Spec,
        slot: Slot,
        aggregates: &[SignedAggregateAndProof],
    ) -> Result<()> {
        Ok(self.post(json(AGGREGATES, Some(&spec.fork_name(slot)), aggregates)?).answer().await?)
    }

    /// The same for subscriptions to committees.
    pub async fn subscribe(&self, subscriptions: &[impl Serialize]) -> Result<()> {
        Ok(self.post(json(SUBSCRIPTIONS, None, subscriptions)?).answer().await?)
    }

    /// Posts to one of [`FOR_ALL`](crate::FOR_ALL) at all usable nodes at once. The others get it when they are back, as
    /// it is of use for an epoch and more.
    pub fn broadcast(&self, path: &'static str, headers: HeaderMap, body: Bytes) -> Sending {
        self.post(Post { path, headers, body })
    }

    /// Posts a block that one node has taken to those that gossip has not brought it to after `wait`, and again for two
    /// slots until they have it. One that lacks it would refuse the votes for it, and after a failover build without it.
    ///
    /// Not at once: Lodestar stumbles over a block that comes by both ways together.
    pub fn copy_block(&self, slot: Slot, wait: Duration, Errand { path, headers, body, .. }: Errand<'_>) {
        let until = Instant::now() + 2 * self.slot;
        for node in self.nodes.iter().filter(|_| self.nodes.len() > 1) {
            let (node, path, headers, body) = (node.clone(), path.to_owned(), headers.clone(), body.clone());
            tokio::spawn(async move {
                sleep(wait).await;
                while !node.copy_block(slot, &path, headers.clone(), body.clone()).await
                    && Instant::now() < until
                {
                    sleep(2 * wait).await;
                }
            });
        }
    }

    fn post(&self, post: Post) -> Sending {
        let all = self.standings.borrow().clone();
        let recipient = |rank: usize| {
            let is_sent = all[rank] >= Slow || is_asked(&all, rank, Unusable);
            let (backlog, is_usable) = (self.backlogs[rank].clone(), all[rank] == Usable);
            let number = backlog.lock().push(post.clone(), is_sent);
            let on_end =
                Box::new(move |has_arrived: bool| backlog.lock().settle(number, !(has_arrived && is_usable)));
            is_sent.then(|| Recipient { on_end, ..self.recipient(rank) })
        };
        self.send_to((0..all.len()).filter_map(recipient), &post)
    }

    fn recipient(&self, rank: usize) -> Recipient {
        let standings = self.standings.subscribe();
        Recipient {
            node: self.nodes[rank].clone(),
            head: self.heads[rank].subscribe(),
            is_synced: Box::new(move || standings.borrow()[rank] >= Slow),
            on_end: Box::new(drop),
        }
    }

    fn send_to(&self, recipients: impl Iterator<Item = Recipient>, post: &Post) -> Sending {
        let recipients = Vec::from_iter(recipients);
        if recipients.is_empty() {
            Sending::failed(NONE_USABLE.into())
        } else {
            Sending::start(recipients, post, self.slot)
        }
    }
}

const NONE_USABLE: &str = "no beacon node is usable; the node's log says why";

/// Whether it is a refusal that asking again will not change. Some give a 400 unless they were started with a flag.
fn is_unserved(error: &anyhow::Error) -> bool {
    let is_final = |status: StatusCode| {
        status == StatusCode::NOT_IMPLEMENTED || status.is_client_error() && !is_busy(status)
    };
    error.downcast_ref::<Refused>().is_some_and(|it| is_final(it.status))
}

fn json(path: &'static str, fork: Option<&str>, list: &[impl Serialize]) -> Result<Post> {
    let mut headers = HeaderMap::from_iter([(CONTENT_TYPE, HeaderValue::from_static("application/json"))]);
    if let Some(fork) = fork {
        headers.insert(HeaderName::from_static("eth-consensus-version"), fork.try_into()?);
    }
    Ok(Post { path, headers, body: serde_json::to_vec(list)?.into() })
}

#[cfg(test)]
mod tests {
    use futures::poll;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    /// How often a missed post is offered to a node that comes back, answers with these statuses, and then takes it.
    async fn offers(path: &'static str, statuses: &'static [u16]) -> usize {
        let port = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", port.local_addr().unwrap());
        let (count, offered) = watch::channel(0);
        tokio::spawn(async move {
            for status in statuses.iter().chain(std::iter::repeat(&200)) {
                let (mut stream, _) = port.accept().await.unwrap();
                _ = stream.read_u8().await;
                count.send_modify(|count| *count += 1);
                let reply = format!("HTTP/1.1 {status} -\r\nconnection: close\r\ncontent-length: 0\r\n\r\n");
                _ = stream.write_all(reply.as_bytes()).await;
                _ = stream.read_to_end(&mut Vec::new()).await;
            }
        });
        let spec = Spec { slot_ms: 80, slots_per_epoch: 8192, ..Spec::ethereum(1) };
        let pool = Pool::new(vec![BeaconNode::new(&url, Duration::from_secs(600)).unwrap()], &spec);
        drop(pool.broadcast(path, HeaderMap::new(), Bytes::new()));
        while !pool.backlogs[0].lock().is_empty() {
            pool.set_standing(0, Usable);
            sleep(Duration::from_millis(5)).await;
        }
        *offered.borrow()
    }

    #[tokio::test]
    async fn a_missed_post_is_offered_again_until_it_is_taken_or_refused_for_good() {
        assert_eq!(offers(AGGREGATES, &[503, 429, 400]).await, 4);
        assert_eq!(offers(SUBSCRIPTIONS, &[503, 400]).await, 2);
    }

    #[tokio::test]
    async fn a_node_that_was_left_for_a_better_one_is_asked_again_when_it_is_the_best() {
        let node = || BeaconNode::new("http://127.0.0.1:1", Duration::from_secs(1)).unwrap();
        let (pool, asked) = (Pool::new(vec![node(), node()], &Spec::ethereum(1)), &Mutex::new(Vec::new()));
        let stand = |all: [Standing; 2]| _ = pool.standings.send_replace(all.into());
        let mut asking = std::pin::pin!(pool.ask(|node| {
            asked.lock().extend(pool.rank_of(node));
            async move { if asked.lock().len() < 3 { std::future::pending().await } else { Ok(()) } }
        }));
        for standings in [[Usable, Usable], [Slow, Usable]] {
            stand(standings);
            assert!(poll!(&mut asking).is_pending());
        }
        stand([Usable, Slow]);
        asking.await.unwrap();
        assert_eq!(*asked.lock(), [0, 1, 0]);
    }
}
