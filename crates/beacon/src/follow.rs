//! Runs the readers of heads and epochs together.

use std::sync::Arc;

use chain::{Feed, Registry, Roster};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::constants::OtherChain;
use crate::epochs::Epochs;
use crate::heads::Heads;
use crate::{BeaconFeed, Pool};

/// Keeps `feed` current from `pool`, and calls `on_news` when it may have a new value, and `on_reshuffle` when an
/// epoch has got other committees. `registry` and `roster` are the network file's.
///
/// It ends only if every beacon node is on another chain before any has given a word of ours, which is a mistake in
/// the settings. Whatever else goes wrong is logged and tried again.
pub async fn follow<F: Future>(
    pool: &Pool,
    feed: &BeaconFeed,
    registry: Arc<Registry>,
    roster: Arc<Roster>,
    on_news: impl Fn() + Sync,
    on_reshuffle: impl Fn() -> F,
) -> anyhow::Error {
    let mistakes = watch::Sender::new(vec![None; pool.nodes().len()]);
    let schedules = Mutex::default();
    let heads = pool.nodes().iter().enumerate().map(|(rank, node)| {
        let mistakes = &mistakes;
        Heads { pool, feed, schedules: &schedules, rank, on_news: &on_news }.run(move |error| {
            let mistake = error.is::<OtherChain>().then(|| format!("beacon node {node}: {error}"));
            mistakes.send_modify(|all| all[rank] = mistake);
        })
    });
    let epochs = Epochs { pool, feed, roster, longest: registry.into() };
    let all_mistaken = async {
        let is_new = || feed.rough_slot(feed.now()).is_none();
        let mut mistakes = mistakes.subscribe();
        let all = mistakes.wait_for(|all| all.iter().all(Option::is_some) && is_new()).await;
        all.ok().and_then(|all| all.first().cloned()?).unwrap_or_default()
    };
    tokio::select! {
        mistake = all_mistaken => anyhow::anyhow!(mistake),
        _ = futures::future::join(join_all(heads), epochs.run(on_reshuffle)) => unreachable!("the readers never end"),
    }
}
