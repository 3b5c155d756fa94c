//! The watch in real time, under a clock that is wrong at the start. The chain and the peers are right.

use std::ops::Range;
use std::sync::atomic::AtomicI64;
use std::time::{Instant, SystemTime};

use tokio::time::{sleep, timeout};
use types::Epoch;

use super::*;
use crate::{PeersWord, Reached};

const SLOT_MS: u64 = 200;

fn true_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap()
}

/// A node that has seen the keys vote in these epochs.
struct Saw(Range<Epoch>);

impl Lookout for Saw {
    async fn voters(&self, epoch: Epoch, keys: &[PublicKeyBytes]) -> Result<Vec<PublicKeyBytes>> {
        ensure!(epoch < 18_000, "it has not ended");
        Ok(if self.0.contains(&epoch) { keys.into() } else { Vec::new() })
    }
}

/// A node that sees them once they have passed.
struct SeesLater(KeyCounts);

impl Lookout for SeesLater {
    async fn voters(&self, _: Epoch, keys: &[PublicKeyBytes]) -> Result<Vec<PublicKeyBytes>> {
        Ok(if is_in(&self.0, "signing") { keys.into() } else { Vec::new() })
    }
}

fn is_in(counts: &KeyCounts, state: &'static str) -> bool {
    counts.get_or_create(&[("state", state)]).get() == 1
}

/// Watches for one key, until it is in one of the states `ends`. The clock is put right after ten slots. `lookout` is given
/// the true slot of the start. Returns whether the signer then has the key.
async fn signs<L: Lookout>(
    slots_ahead: i64,
    ends: &[&'static str],
    lookout: impl FnOnce(u64, KeyCounts) -> L,
) -> bool {
    let spec = Spec { genesis_time: true_time().as_secs() - 600, slot_ms: SLOT_MS, ..Spec::larchmont() };
    let (dir, error_ms) = (TempDir::new().unwrap(), Arc::new(AtomicI64::new(slots_ahead * SLOT_MS as i64)));
    let error = error_ms.clone();
    let clock: Clock = Arc::new(move || {
        Duration::from_millis((true_time().as_millis() as u64).saturating_add_signed(error.load(Relaxed)))
    });
    let settings = Settings { interop_keys: "0".parse().unwrap(), watch_epochs: 2, ..Settings::default() };
    let (store, slot) =
        (FileStore::lock(&record_dir(dir.path())).unwrap(), spec.slot_at(true_time()).unwrap().0);
    let (manager, _) = KeyManager::open(&settings, dir.path(), &spec, clock.clone(), None).unwrap();
    let signer =
        Signer::unread(Bls, spec.clone(), Vec::new(), store, Options { clock, ..Options::default() });
    let (chain, counts) = (Arc::new(AtomicU64::new(slot)), manager.counts());
    let service =
        Service::start(signer, Routine { batches: false, script: None }, |_| Idle(chain.clone())).unwrap();
    let tell_the_time = |signer: &mut Signer| {
        let by = (signer.horizon.monotonic)();
        signer.hear_peers(Some(&[PeersWord::from(Reached { time: true_time(), by })]));
    };
    service.mailbox().ask(tell_the_time).await.unwrap();

    let story = async {
        let put_right_at = Instant::now() + 10 * spec.slot_duration();
        while !ends.iter().any(|state| is_in(&counts, state)) {
            chain.store(spec.slot_at(true_time()).unwrap().0, Relaxed);
            if Instant::now() > put_right_at {
                error_ms.store(0, Relaxed);
            }
            sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::select! {
        never = manager.run(service.mailbox().clone(), lookout(slot, counts.clone())) => match never {},
        ended = timeout(Duration::from_secs(60), story) => ended.expect("the watch did not end"),
    }
    service.mailbox().ask(|signer| signer.public_keys().count() == 1).await.unwrap()
}

const EITHER: &[&str] = &["signing", "withheld"];

#[tokio::test]
async fn a_slow_clock_does_not_let_epochs_from_before_the_start_count() {
    assert!(!signs(-50, EITHER, |start, _| Saw(start - 3..Epoch::MAX)).await);
}

#[tokio::test]
async fn a_slow_clock_does_not_make_the_last_lifes_votes_anothers() {
    assert!(signs(-50, EITHER, |start, _| Saw(0..start + 1)).await);
}

#[tokio::test]
async fn a_clock_that_was_far_ahead_does_not_hold_up_the_watch_for_as_long() {
    assert!(signs(18_000, EITHER, |_, _| Saw(0..0)).await);
}

#[tokio::test]
async fn a_key_that_has_passed_is_watched_for_until_it_has_signed() {
    assert!(!signs(0, &["withheld"], |_, counts| SeesLater(counts)).await);
}

/// A node that finds none in every fifth epoch, and fails so in the others. From the epoch `.0` on it sees the keys.
struct SeldomSure(Epoch, fn() -> anyhow::Error);

impl Lookout for SeldomSure {
    async fn voters(&self, epoch: Epoch, keys: &[PublicKeyBytes]) -> Result<Vec<PublicKeyBytes>> {
        match epoch {
            _ if epoch >= self.0 => Ok(keys.into()),
            _ if epoch.is_multiple_of(5) => Ok(Vec::new()),
            _ => Err(self.1()),
        }
    }
}

#[tokio::test]
async fn a_doubt_begins_the_watch_again_and_an_epoch_that_was_not_seen_does_not() {
    assert!(
        !signs(0, EITHER, |start, _| SeldomSure(start + 25, || anyhow::anyhow!("a peer had a vote"))).await
    );
    assert!(signs(0, EITHER, |_, _| SeldomSure(Epoch::MAX, || Blind("it was cut off".into()).into())).await);
}

/// A node that is still working out its answer about the first epoch after they have passed, as the next one runs.
struct AnswersLate(KeyCounts);

impl Lookout for AnswersLate {
    async fn voters(&self, _: Epoch, _: &[PublicKeyBytes]) -> Result<Vec<PublicKeyBytes>> {
        if is_in(&self.0, "signing") {
            self.0.get_or_create(&[("state", "asked")]).set(1);
            std::future::pending::<()>().await;
        }
        Ok(Vec::new())
    }
}

#[tokio::test]
#[should_panic(expected = "the signer has the key")]
async fn known_issue_501_a_key_that_has_passed_waits_for_the_answer_about_the_epoch_that_it_sat_out() {
    assert!(!signs(0, &["asked"], |_, counts| AnswersLate(counts)).await, "the signer has the key");
}
