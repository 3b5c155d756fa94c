//! The watch for keys that vote elsewhere, and the check of a vouch, with each kind of record.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, anyhow, ensure};
use sealcast_signer::manager::{Blind, Lookout};
use sealcast_signer::vouch::{Unchecked, give};
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use types::{Epoch, PublicKeyBytes};

use crate::etcd::Etcd;
use crate::running::{Outside, Running, network, now, until, way_to};

/// A node that says so whether the key has voted in an epoch.
pub(crate) struct Says<F>(pub F);

impl<F: Fn(Epoch) -> A + Send + Sync, A: Future<Output = Result<bool>> + Send> Lookout for Says<F> {
    async fn voters(&self, epoch: Epoch, keys: &[PublicKeyBytes]) -> Result<Vec<PublicKeyBytes>> {
        ensure!(epoch < 18_000, "it has not ended");
        Ok(if self.0(epoch).await? { keys.into() } else { Vec::new() })
    }
}

#[derive(Clone, Copy, Default)]
struct Start {
    /// The clock is put right after ten slots.
    slots_ahead: i64,
    /// How far ahead the key's imported history ends.
    mark_ahead: Option<u64>,
}

/// Whether a key that is watched for two epochs votes, or else is withheld. It must be the same with both kinds of record.
/// `has_voted` is the node's answer, given the true epoch of the start and the one that is asked about.
async fn votes<A: Future<Output = Result<bool>> + Send + 'static>(
    start: Start,
    has_voted: impl Fn(Epoch, Epoch, Outside) -> A + Copy + Send + Sync + 'static,
) -> bool {
    let etcd = Etcd::new();
    let play = async |store: Option<&Etcd>| {
        let spec = network();
        let began = now(&spec);
        let mut signer = Running::start(&spec, store.map(|it| &it.url[..]), 2, start.slots_ahead);
        let outside = signer.outside.clone();
        if let Some(ahead) = start.mark_ahead {
            signer.import_mark(&spec, began + ahead).await;
        }
        signer.watch_by(Says(move |epoch| has_voted(began, epoch, outside.clone())));
        until("the watch ends", || {
            if now(&spec) > began + 10 {
                signer.clock_error_ms.store(0, Relaxed);
            }
            signer.outside.has_voted() || signer.outside.is("withheld")
        })
        .await;
        let held = signer.service.mailbox().ask(|it| it.public_keys().count()).await.unwrap();
        assert_eq!(held == 1, signer.outside.has_voted());
        held == 1
    };
    let (local, shared) = tokio::join!(play(None), play(etcd.as_ref()));
    assert_eq!(local, shared, "with a local record, and with a shared one");
    local
}

const SLOW: Start = Start { slots_ahead: -50, mark_ahead: None };

#[tokio::test]
async fn a_key_that_votes_elsewhere_is_withheld_though_the_record_does_not_know_it() {
    assert!(!votes(Start::default(), async |_, _, signer: Outside| Ok(signer.is("watching"))).await);
}

#[tokio::test]
async fn an_imported_mark_that_is_ahead_explains_no_vote_before_the_key_has_passed_or_after() {
    let start = Start { mark_ahead: Some(5_000), ..Start::default() };
    assert!(!votes(start, async |_, _, _| Ok(true)).await);
    assert!(!votes(start, async |_, _, signer: Outside| Ok(signer.is("signing"))).await);
}

#[tokio::test]
async fn a_slow_clock_does_not_let_epochs_from_before_the_start_count() {
    assert!(!votes(SLOW, async |start: Epoch, epoch: Epoch, _| Ok(epoch >= start - 3)).await);
}

#[tokio::test]
async fn a_slow_clock_does_not_make_the_last_lifes_votes_anothers() {
    assert!(votes(SLOW, async |start: Epoch, epoch: Epoch, _| Ok(epoch <= start)).await);
}

#[tokio::test]
async fn a_clock_that_was_far_ahead_does_not_hold_up_the_watch_for_as_long() {
    assert!(votes(Start { slots_ahead: 18_000, mark_ahead: None }, async |_, _, _| Ok(false)).await);
}

#[tokio::test]
async fn a_key_that_has_passed_is_watched_for_until_it_has_signed() {
    assert!(!votes(Start::default(), async |_, _, signer: Outside| Ok(signer.is("signing"))).await);
}

#[tokio::test]
async fn a_doubt_begins_the_watch_again_and_an_epoch_that_was_not_seen_does_not() {
    let doubts = async |start: Epoch, epoch: Epoch, _| {
        ensure!(epoch >= start + 25 || epoch.is_multiple_of(5), "a peer had a vote");
        Ok(epoch >= start + 25)
    };
    assert!(!votes(Start::default(), doubts).await);
    let is_blind = async |_, epoch: Epoch, _| {
        epoch.is_multiple_of(5).then_some(false).ok_or_else(|| anyhow!(Blind("it was cut off".into())))
    };
    assert!(votes(Start::default(), is_blind).await);
}

#[tokio::test]
async fn a_key_that_has_passed_waits_for_the_answer_about_the_epoch_that_it_sat_out() {
    let late = async |_, _, signer: Outside| {
        let has_passed = signer.is("signing");
        sleep(network().slot_duration() * 6 * has_passed.into()).await;
        Ok(has_passed)
    };
    assert!(!votes(Start::default(), late).await);
}

#[tokio::test]
async fn a_node_that_cannot_see_that_epoch_does_not_let_the_key_sign() {
    let blind_at_first = async |start: Epoch, epoch: Epoch, signer: Outside| {
        ensure!(!signer.is("signing") || epoch > start + 20, Blind("it was cut off".into()));
        Ok(signer.is("signing"))
    };
    assert!(!votes(Start::default(), blind_at_first).await);
}

#[tokio::test]
async fn answers_that_always_come_after_the_keys_duty_do_not_keep_it_silent() {
    let slow = async |_, _, _| {
        sleep(network().slot_duration() * 2).await;
        Ok(false)
    };
    assert!(votes(Start::default(), slow).await);
}

#[tokio::test]
#[allow(clippy::await_holding_lock, reason = "other threads wait for it")]
async fn a_partners_votes_are_not_anothers_while_the_store_is_out_of_reach() {
    let (Some(etcd), spec) = (Etcd::new(), network()) else { return };
    let (partner, (way, cut)) = (Running::start(&spec, Some(&etcd.url), 0, 0), way_to(&etcd.url));
    until("the partner votes", || partner.outside.has_voted()).await;
    let (mut signer, seen) = (Running::start(&spec, Some(&way), 2, 0), Arc::new(AtomicU64::new(0)));
    signer.import_mark(&spec, 0).await;

    let (cut, times, votes) = (cut.write(), seen.clone(), partner.outside.votes.clone());
    signer.watch_by(Says(move |epoch| {
        let has_voted = votes.lock().contains(&epoch);
        times.fetch_add(has_voted.into(), Relaxed);
        async move { Ok(has_voted) }
    }));
    until("it has been told of their votes", || seen.load(Relaxed) > 2 || signer.outside.is("withheld"))
        .await;
    drop(cut);
    until("the watch ends", || !signer.outside.is("watching")).await;
    assert!(signer.outside.is("signing"));
    drop(partner);
    let alone_from = now(&spec) + 1;
    until("it votes alone", || signer.outside.votes.lock().last() >= Some(&alone_from)).await;
}

/// A node that stops looking at the first sign of any key. Key 0 is the partner's, and key 1 votes elsewhere while it is watched for.
struct StopsEarly {
    partner: Outside,
    signer: Outside,
}

impl Lookout for StopsEarly {
    async fn voters(&self, epoch: Epoch, keys: &[PublicKeyBytes]) -> Result<Vec<PublicKeyBytes>> {
        let has_voted = [self.partner.votes.lock().contains(&epoch), self.signer.is("watching")];
        let voters = (0..).zip(has_voted).filter(|(_, has)| *has).map(|(at, _)| crate::key(at));
        Ok(voters.filter(|key| keys.contains(key)).take(1).collect())
    }
}

#[tokio::test]
async fn a_partners_votes_do_not_hide_that_another_key_votes_elsewhere() {
    let (Some(etcd), spec) = (Etcd::new(), network()) else { return };
    let partner = Running::start(&spec, Some(&etcd.url), 0, 0);
    until("the partner votes", || partner.outside.has_voted()).await;
    let mut signer = Running::holding("0-1", &spec, Some(&etcd.url), 2, 0);
    signer.watch_by(StopsEarly { partner: partner.outside.clone(), signer: signer.outside.clone() });
    until("the watch ends", || signer.outside.is("signing") || signer.outside.is("withheld")).await;
    assert!(signer.outside.is("withheld"));
}

/// How many keys a vouch covers, or why it is refused.
async fn vouch(signer: &Running) -> Result<u64, String> {
    let dir = signer.dir.path().to_owned();
    let answer = spawn_blocking(move || give(&dir, Unchecked::Refuse)).await.unwrap();
    answer.map(|it| it.covered).map_err(|error| error.to_string())
}

#[tokio::test]
async fn a_vouch_is_refused_only_for_a_vote_that_the_record_lacks() {
    let (etcd, spec) = (Etcd::new(), network());
    for store in [None, etcd.as_ref().map(|it| &it.url[..])] {
        // It waits in its watch, so its record ends with the import.
        let (mut signer, last) = (Running::start(&spec, store, 1000, 0), now(&spec) - 3);
        signer.import_mark(&spec, last).await;
        let voted_in = Arc::new(AtomicU64::new(last));
        let seen = voted_in.clone();
        signer.watch_by(Says(move |epoch| std::future::ready(Ok(epoch == seen.load(Relaxed)))));
        assert_eq!(vouch(&signer).await, Ok(1));
        voted_in.store(last + 2, Relaxed);
        assert!(vouch(&signer).await.is_err_and(|why| why.contains("the record lacks that vote")));
    }
}

#[tokio::test]
#[allow(clippy::await_holding_lock, reason = "other threads wait for it")]
async fn a_vouch_is_not_judged_by_a_copy_that_lacks_a_partners_votes() {
    let (Some(etcd), spec) = (Etcd::new(), network()) else { return };
    let (partner, (way, cut)) = (Running::start(&spec, Some(&etcd.url), 0, 0), way_to(&etcd.url));
    let (mut signer, votes) = (Running::start(&spec, Some(&way), 0, 0), partner.outside.votes.clone());
    signer.watch_by(Says(move |epoch| std::future::ready(Ok(votes.lock().contains(&epoch)))));
    until("it votes", || signer.outside.has_voted()).await;
    let (_cut, cut_in) = (cut.write(), now(&spec));
    until("the partner votes on", || partner.outside.votes.lock().last() > Some(&(cut_in + 2))).await;
    let why = vouch(&signer).await.unwrap_err();
    assert!(why.contains("shared signing record") && !why.contains("lacks that vote"), "{why}");
}
