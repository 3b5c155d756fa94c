//! Posts a list to all beacon nodes, and keeps it in the backlog of each until that one has it.

use anyhow::Result;
use bytes::Bytes;
use chain::ranking::Standing::{Slow, Unusable, Usable};
use chain::ranking::is_asked;
use futures::StreamExt;
use reqwest::StatusCode;
use reqwest::header::{CONTENT_TYPE, HeaderMap, HeaderName, HeaderValue};
use serde::Serialize;
use tokio::time::timeout;
use types::{SignedAggregateAndProof, SingleAttestation, Slot, Spec};

use super::{NONE_USABLE, Pool};
use crate::post::{AGGREGATES, FOR_ALL, Post, SETTINGS, SINGLES, SUBSCRIPTIONS};
use crate::sending::{NotTaken, OnEnd, Recipient, Sending};

/// The parts of a slot for which a missed post rests when its replay has first failed, and at most.
const FIRST_REST_DIVISOR: u32 = 8;
const LONGEST_REST_DIVISOR: u32 = 2;
/// The part of a slot in which all nodes must have taken a list in SSZ.
const SSZ_DIVISOR: u32 = 8;
/// A signer's votes and aggregates of an epoch. Clients may have made thousands of posts.
const LAST_OFFERS_AT_ONCE: usize = 64;

impl Pool {
    /// Gives singles to the chain's own gossip.
    pub fn hand_over(&self, spec: &Spec, singles: &[SingleAttestation]) -> Sending {
        let Some(first) = singles.first() else { return Sending::of_nothing() };
        match json(SINGLES, Some(&spec.fork_name(first.data.slot)), singles) {
            Ok(post) => self.post(&post),
            Err(error) => Sending::failed(format!("{error:#}")),
        }
    }

    /// Whether votes or aggregates are on their way that no node has taken, within their first two slots.
    pub fn is_handing_over(&self) -> bool {
        self.handing_over.lock().iter().any(Sending::is_being_offered)
    }

    /// For a stop, which ends the backlogs: offers the votes and aggregates that only they have, until each is taken or
    /// refused, or has failed for a slot.
    pub async fn offer_backlogs(&self) {
        let mut posts = Vec::<Post>::new();
        for post in self.backlogs.iter().flat_map(|backlog| backlog.lock().untaken_votes()) {
            if !posts.iter().any(|it| it.is_taken.same_channel(&post.is_taken)) {
                posts.push(post);
            }
        }
        let offer = |post: Post| async move {
            let ranks = post.via.clone().during_call(|| Vec::from_iter(self.onward()));
            let recipients = ranks.into_iter().map(|rank| (self.recipient(rank), Box::new(drop) as OnEnd));
            let sending = Sending::start(recipients.collect(), &post, self.slot);
            if sending.clone().answer().await.is_err_and(|it| !it.is_verdict()) {
                _ = sending.outcome().await;
            }
        };
        futures::stream::iter(posts).for_each_concurrent(LAST_OFFERS_AT_ONCE, offer).await;
    }

    /// Gives a slot's aggregates to the chain, as [`Self::broadcast`] does.
    pub async fn publish(
        &self,
        spec: &Spec,
        slot: Slot,
        aggregates: &[SignedAggregateAndProof],
    ) -> Result<()> {
        Ok(self.post(&json(AGGREGATES, Some(&spec.fork_name(slot)), aggregates)?).answer().await?)
    }

    /// The same for subscriptions to committees.
    pub async fn subscribe(&self, subscriptions: &[impl Serialize]) -> Result<()> {
        Ok(self.post(&json(SUBSCRIPTIONS, None, subscriptions)?).answer().await?)
    }

    /// Posts to one of [`FOR_ALL`](crate::FOR_ALL) at all usable nodes at once. The others get it when they are back, as
    /// it is of use for an epoch and more.
    ///
    /// Not every node reads SSZ there. So unless all take that at once, the client is asked for JSON by a 415.
    pub async fn broadcast(
        &self,
        path: &'static str,
        headers: HeaderMap,
        body: Bytes,
    ) -> Result<(), NotTaken> {
        let kind = headers.get(CONTENT_TYPE).map(|it| it.as_bytes().to_ascii_lowercase());
        let post = Post::new(path, headers, body);
        if self.nodes.len() == 1 || kind.is_none_or(|it| !it.starts_with(b"application/octet-stream")) {
            return self.post(&post).answer().await;
        }
        // One that is away needs settings when it is back. Aggregates have reached the chain without it.
        let may_do = post.has_votes() || self.standings.borrow().iter().all(|it| *it >= Slow);
        let sending = self.post(&post);
        if may_do && timeout(self.slot / SSZ_DIVISOR, sending.taken_by_all()).await == Ok(true) {
            return Ok(());
        }
        let mut refusal =
            NotTaken::unread("not every beacon node has taken this as SSZ; send application/json".into());
        refusal.status = Some(StatusCode::UNSUPPORTED_MEDIA_TYPE);
        Err(refusal)
    }

    fn post(&self, post: &Post) -> Sending {
        let all = self.standings.borrow().clone();
        let recipient = |rank: usize| {
            // One that is a block behind can still pass singles on, and they are worth most now.
            let is_sent = post.path == SINGLES || all[rank] >= Slow || is_asked(&all, rank, Unusable);
            let backlog = self.backlogs[rank].clone();
            let number = backlog.lock().push(post.clone(), is_sent);
            let on_end: OnEnd = Box::new(move |is_missed| backlog.lock().settle(number, is_missed));
            is_sent.then(|| (self.recipient(rank), on_end))
        };
        let recipients = Vec::from_iter(self.onward().filter_map(recipient));
        if recipients.is_empty() {
            return Sending::failed(NONE_USABLE.into());
        }
        let sending = Sending::start(recipients, post, self.slot);
        let mut handing_over = self.handing_over.lock();
        handing_over.retain(Sending::is_being_offered);
        handing_over.extend(post.has_votes().then(|| sending.clone()));
        sending
    }

    fn recipient(&self, rank: usize) -> Recipient {
        let standings = self.standings.subscribe();
        Recipient {
            node: self.nodes[rank].clone(),
            head: self.heads[rank].subscribe(),
            standing: Box::new(move || standings.borrow()[rank]),
        }
    }

    /// Gives a node what it has missed, for as long as it is usable. Each path has one post at a time, and waits for no other.
    pub(super) fn replay(&self, rank: usize) {
        let firsts = std::iter::from_fn(|| self.backlogs[rank].lock().replay_next());
        firsts.take(FOR_ALL.len() + 1).for_each(|first| self.replay_from(rank, first));
    }

    fn replay_from(&self, rank: usize, mut next: (u64, Post)) {
        let backlog = self.backlogs[rank].clone();
        let (to, slot) = (self.recipient(rank), self.slot);
        tokio::spawn(async move {
            let mut failed = Vec::new();
            loop {
                let (number, post) = next;
                let has_failed = to.give(&post).await.is_err_and(|it| post.has_votes() || !it.is_verdict());
                failed.extend(has_failed.then_some(number));
                let is_usable = (to.standing)() == Usable;
                let mut backlog = backlog.lock();
                // A setting cannot rest, since an older one may have undone it.
                if has_failed && !SETTINGS.contains(&post.path) {
                    backlog.put_off(number, slot / FIRST_REST_DIVISOR, slot / LONGEST_REST_DIVISOR);
                }
                backlog.settle(number, !is_usable || failed.contains(&number));
                let Some(later) = is_usable.then(|| backlog.replay_next_but(&failed)).flatten() else {
                    return;
                };
                next = later;
            }
        });
    }
}

fn json(path: &'static str, fork: Option<&str>, list: &[impl Serialize]) -> Result<Post> {
    let mut headers = HeaderMap::from_iter([(CONTENT_TYPE, HeaderValue::from_static("application/json"))]);
    if let Some(fork) = fork {
        headers.insert(HeaderName::from_static("eth-consensus-version"), fork.try_into()?);
    }
    Ok(Post { length: Some(list.len()), ..Post::new(path, headers, serde_json::to_vec(list)?.into()) })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;
    use tokio::sync::watch;
    use tokio::time::sleep;

    use super::*;
    use crate::BeaconNode;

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
        drop(pool.post(&Post::new(path, HeaderMap::new(), Bytes::new())));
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
    async fn a_vote_that_was_refused_for_long_is_still_offered() {
        let offered = timeout(Duration::from_secs(120), offers(AGGREGATES, &[503; 20])).await;
        assert_eq!(offered, Ok(21));
    }

    #[tokio::test]
    async fn a_vote_does_not_stay_on_offer_for_good_at_a_node_that_is_away() {
        let spec = Spec { slot_ms: 10, slots_per_epoch: 1, ..Spec::ethereum(1) };
        let pool = Pool::new(vec![BeaconNode::new("http://127.0.0.1:1", Duration::ZERO).unwrap()], &spec);
        let post = Post::new(SINGLES, HeaderMap::new(), Bytes::new());
        let is_taken = post.is_taken.subscribe();
        pool.backlogs[0].lock().push(post, false);
        sleep(2 * spec.slot_duration()).await;
        pool.set_standing(0, Unusable);
        assert!(is_taken.has_changed().is_err());
    }
}
