//! A running node whose clock leaps ahead and comes back. Its signer is apart, with a clock that is right.

use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use node::{Clock, Hooks};
use tokio::sync::oneshot;
use types::Slot;

use crate::signer::{held, is_prepared, start_signer, without_keys};
use crate::support::{unix_time, wait_for};
use crate::testnet::Shape;

const ALL: u32 = 48;
const SLOT_MS: u64 = 1500;
const SLOTS_IN_AN_HOUR: u64 = 3_600_000 / SLOT_MS;

#[test]
fn a_clock_that_leaps_ahead_and_comes_back_costs_only_the_slots_that_it_cut_short() {
    let net = without_keys(Shape { nodes: 1, slot_ms: SLOT_MS, ..Shape::default() });
    let (ahead_us, (stop, stopped)) = (Arc::new(AtomicI64::new(0)), oneshot::channel::<()>());
    let set_ahead = |slots: u64| ahead_us.store((slots * SLOT_MS * 1000) as i64, Relaxed);
    let offset = ahead_us.clone();
    let hooks = Hooks {
        clock: Clock::skewed(move || offset.load(Relaxed)),
        shutdown: Some(Box::pin(async { drop(stopped.await) })),
        ..Hooks::default()
    };
    let served = |slot: u64| net.get(0, &format!("/sealcast/v1/aggregates/{slot}")).unwrap();
    let wait_until_prepared =
        |slot| wait_for("a slot to be prepared", || is_prepared(&net, 0, slot).then_some(()));
    let wait_for_a_full_slot = || {
        wait_for("a slot with every vote", || {
            Some(net.slot()).filter(|&slot| held(&net, 0, slot) == Some(ALL))
        })
    };
    let votes_at_half = |slot| {
        net.wait_for_slot(slot);
        std::thread::sleep(Duration::from_millis(SLOT_MS / 2));
        held(&net, 0, slot)
    };

    // It even starts an hour ahead, and runs a slot there.
    set_ahead(SLOTS_IN_AN_HOUR);
    let (_signer, config) = (start_signer(&net, "0-47", &[0]), &net.configs[0]);
    std::thread::scope(|scope| {
        let _stop_when_dropped = stop;
        scope.spawn(|| node::run(config, hooks).unwrap());
        wait_for("a slot an hour on", || held(&net, 0, net.slot() + SLOTS_IN_AN_HOUR));
        // Long enough for the signer to hear of it.
        std::thread::sleep(Duration::from_millis(500));
        set_ahead(0);
        let mut slot = wait_for_a_full_slot();

        // Far past the prepared slot, into the slot after it, and into the prepared slot itself.
        for slots in [2 * SLOTS_IN_AN_HOUR, 2, 1] {
            wait_until_prepared(slot + 1);
            set_ahead(slots);
            let cut_short = served(slot);
            // A slot that it leapt over has no result, not even an empty one. One that it leapt into has no votes.
            assert!(held(&net, 0, slot + 1).is_none_or(|votes| votes == 0 && slots == 1));
            let is_shown = |status: String| status.contains(&format!("\"slot\":{},", slot + slots));
            wait_for("the slot that it leapt into", || {
                is_shown(net.get(0, "/sealcast/v1/status")?.1).then_some(())
            });
            set_ahead(0);
            assert_eq!(votes_at_half(slot + 1), Some(ALL), "after a leap of {slots} slots");
            assert_eq!(served(slot), cut_short);
            slot += 1;
        }

        // Into the prepared slot and on past its end. It counted no vote, so it is run again when it truly comes.
        wait_until_prepared(slot + 1);
        for slots in [1, 2] {
            set_ahead(slots);
            assert!(held(&net, 0, slot + 1).is_none_or(|votes| votes == 0 && slots == 1));
        }
        set_ahead(0);
        assert_eq!(votes_at_half(slot + 1), Some(ALL));
        assert_eq!(votes_at_half(slot + 2), Some(ALL));
        assert_eq!(held(&net, 0, slot - 2), Some(ALL));
    });
}

#[test]
fn a_clock_that_comes_back_by_way_of_a_slots_last_moments_does_not_cost_that_slot() {
    let net = without_keys(Shape { nodes: 1, slot_ms: SLOT_MS, ..Shape::default() });
    // While this is not zero, the clock stands at it.
    let (shown_us, (stop, stopped)) = (Arc::new(AtomicI64::new(0)), oneshot::channel::<()>());
    let shown = shown_us.clone();
    let offset = move || match shown.load(Relaxed) {
        0 => 0,
        time => time - unix_time().as_micros() as i64,
    };
    let hooks = Hooks {
        clock: Clock::skewed(offset),
        shutdown: Some(Box::pin(async { drop(stopped.await) })),
        ..Hooks::default()
    };
    let (_signer, config) = (start_signer(&net, "0-47", &[0]), &net.configs[0]);
    std::thread::scope(|scope| {
        let _stop_when_dropped = stop;
        scope.spawn(|| node::run(config, hooks).unwrap());
        let slot = wait_for("three steps that fit before a slot begins", || {
            let slot = Some(net.slot()).filter(|&slot| held(&net, 0, slot) == Some(ALL))? + 1;
            is_prepared(&net, 0, slot).then_some(())?;
            // Into the prepared slot, past its end, and back into its last 200 ms.
            for millis in [100, SLOT_MS + 100, SLOT_MS - 200] {
                let time = net.network.spec.slot_start(Slot(slot)) + Duration::from_millis(millis);
                shown_us.store(time.as_micros() as i64, Relaxed);
                held(&net, 0, slot);
                std::thread::sleep(Duration::from_millis(40));
            }
            shown_us.store(0, Relaxed);
            Some(slot).filter(|&slot| net.slot() < slot)
        });
        net.wait_for_slot(slot + 1);
        assert_eq!(held(&net, 0, slot), Some(ALL));
    });
}
