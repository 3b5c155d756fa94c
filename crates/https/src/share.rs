//! The CPU time that all strangers of one listener get together, whatever they make it do.
//!
//! Their work is done one step at a time, after all else that is ready on the thread, and is charged as measured. So
//! waiting costs nothing, and holds up nobody. The address that has lately used least goes first, and may draw deepest
//! on the share, so it does not wait for a greedy one's debt.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::{Duration, Instant};

use net::{Quota, Rate};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::Notify;
use tokio::task::{JoinError, JoinSet, spawn_blocking, yield_now};
use tokio::time::timeout;

use crate::steps::Steps;

/// In microseconds.
const WORK: Rate = Rate { per_second: 50_000, burst: 1_000_000 };
/// An address must leave as much of the burst as it has lately used, up to this. It covers the dearest answer twice.
const RESERVE: u64 = 800_000;
/// Less than any handshake.
const LITTLE: u64 = 100;
/// About what a step takes beside its own time, in wakeups and in this line.
const STEP: Duration = Duration::from_micros(5);
/// In this time, what an address has used fades to 37%.
const MEMORY: Duration = Duration::from_secs(60);
/// Beyond so many addresses, the half that have used least are forgotten.
const MOST_ADDRESSES: usize = 1 << 15;

tokio::task_local! {
    static PAYER: Account;
}

/// Who goes first among those whose addresses have used about as much.
#[derive(Clone, Copy)]
pub(crate) enum Order {
    Oldest,
    /// For work that is given up after a while. In a long line, the oldest would all be paid for and none finished.
    Newest,
}

pub(crate) struct Share {
    order: Order,
    origin: Instant,
    ledger: Mutex<Ledger>,
    /// Strangers get one blocking thread.
    aside: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Default)]
struct Ledger {
    quota: Quota,
    /// The logarithm of what each address has used, weighted by how late that was. So it orders them without ever fading.
    levels: HashMap<IpAddr, f64>,
    /// By level, and then in order of arrival.
    line: BTreeMap<(u64, u64), Arc<Notify>>,
    arrivals: u64,
    steps: u64,
}

impl Share {
    pub(crate) fn new(order: Order) -> Arc<Self> {
        Arc::new(Self { order, origin: Instant::now(), ledger: Mutex::default(), aside: Arc::default() })
    }

    pub(crate) fn of(self: &Arc<Self>, address: IpAddr) -> Account {
        let account = Account { share: self.clone(), address, class: 0, next_step: Arc::default() };
        Account { class: (1 + account.used() / LITTLE).ilog2(), ..account }
    }
}

/// One address's use of the strangers' share.
#[derive(Clone)]
pub struct Account {
    share: Arc<Share>,
    address: IpAddr,
    /// Roughly what the address had used at first. A handshake's own cost must not put its last step back.
    class: u32,
    next_step: Arc<NextStep>,
}

/// Of the connection that an account was opened for.
#[derive(Default)]
struct NextStep {
    is_in_line: AtomicBool,
    /// The step that takes up slow work's result needs no turn. Else results would pile up where nothing counts them.
    has_result: Notify,
}

/// A place in the line, which passes to the next when this is dropped.
struct Ticket<'a>(&'a Share, (u64, u64));

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        let line = &mut self.0.ledger.lock().line;
        line.remove(&self.1);
        line.first_key_value().inspect(|(_, next)| next.notify_one());
    }
}

impl Account {
    /// That of the stranger whose request is being worked on, if it is a stranger's.
    pub fn current() -> Option<Self> {
        PAYER.try_with(Self::clone).ok()
    }

    /// Does slow work on a blocking thread, within the share. Once begun, it is paid for even if nobody waits.
    pub async fn work_aside<T: Send + 'static>(
        self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, JoinError> {
        let in_turn = async move {
            let thread = loop {
                self.turn().await;
                let thread = self.share.aside.clone().lock_owned().await;
                // Those before it have paid by now.
                if self.wait(&self.share.ledger.lock()).is_zero() {
                    break thread;
                }
            };
            let next_step = self.next_step.clone();
            let result = spawn_blocking(move || (self.pay_for(work), thread).0).await;
            next_step.has_result.notify_one();
            result
        };
        apart(in_turn).await?
    }

    /// Runs `work`, and takes each of its steps out of the share for which it `is_a_strangers`.
    pub(crate) async fn meter<F: Future>(
        &self,
        work: F,
        mut is_a_strangers: impl FnMut() -> bool,
    ) -> F::Output {
        let mut steps = Steps::new(work);
        loop {
            let step = if is_a_strangers() {
                self.next_step.is_in_line.store(true, Relaxed);
                tokio::select! {
                    biased;
                    () = self.next_step.has_result.notified() => {}
                    () = self.turn() => {}
                }
                self.next_step.is_in_line.store(false, Relaxed);
                self.pay_for(|| PAYER.sync_scope(self.clone(), || steps.take()))
            } else {
                steps.take()
            };
            if let Poll::Ready(output) = step {
                return output;
            }
            steps.can_go_on().await;
        }
    }

    /// Whether its connection could go on, and waits for a turn.
    pub(crate) fn is_in_line(&self) -> bool {
        self.next_step.is_in_line.load(Relaxed)
    }

    /// What it has lately used, in microseconds.
    pub(crate) fn used(&self) -> u64 {
        self.used_by(&self.share.ledger.lock()) as u64
    }

    async fn turn(&self) {
        let called = Arc::new(Notify::new());
        let ticket = {
            let mut ledger = self.share.ledger.lock();
            ledger.arrivals += 1;
            let place = match self.share.order {
                // The bits of positive numbers are in their order.
                Order::Oldest => (self.level(&ledger).to_bits(), ledger.arrivals),
                Order::Newest => (self.class.into(), !ledger.arrivals),
            };
            ledger.line.insert(place, called.clone());
            Ticket(&self.share, place)
        };
        let wait = || {
            let ledger = self.share.ledger.lock();
            if ledger.line.keys().next() == Some(&ticket.1) { self.wait(&ledger) } else { Duration::MAX }
        };
        loop {
            match wait() {
                Duration::ZERO => {
                    // Whoever went ahead meanwhile has had this round's step.
                    let steps = self.share.ledger.lock().steps;
                    yield_now().await;
                    if wait().is_zero() && self.share.ledger.lock().steps == steps {
                        return;
                    }
                }
                wait => _ = timeout(wait, called.notified()).await,
            }
        }
    }

    fn wait(&self, ledger: &Ledger) -> Duration {
        ledger.quota.wait(WORK, RESERVE.min(self.used_by(ledger) as u64), self.share.origin.elapsed())
    }

    fn pay_for<T>(&self, work: impl FnOnce() -> T) -> T {
        let cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let (before, output) = (cpu_time(), work());
        let (cost, mut ledger) =
            ((STEP + cpu_time().saturating_sub(before)).as_micros(), self.share.ledger.lock());
        ledger.quota.charge(WORK, cost as u64, self.share.origin.elapsed());
        let level = self.level_of_one() + (self.used_by(&ledger) + cost as f64).ln();
        if ledger.levels.len() >= MOST_ADDRESSES {
            let mut levels = Vec::from_iter(ledger.levels.values().copied());
            let median = *levels.select_nth_unstable_by(MOST_ADDRESSES / 2, f64::total_cmp).1;
            ledger.levels.retain(|_, level| *level > median);
        }
        ledger.levels.insert(self.address, level);
        ledger.steps += 1;
        output
    }

    fn used_by(&self, ledger: &Ledger) -> f64 {
        (self.level(ledger) - self.level_of_one()).exp()
    }

    fn level(&self, ledger: &Ledger) -> f64 {
        self.level_of_one().max(ledger.levels.get(&self.address).copied().unwrap_or_default())
    }

    /// That of an address which has just used one microsecond.
    fn level_of_one(&self) -> f64 {
        self.share.origin.elapsed().div_duration_f64(MEMORY)
    }
}

/// Runs `work` in a task of its own, which ends if this is dropped.
///
/// A stranger's request may wait long for its next step, so it must do this way whatever others could queue behind.
pub async fn apart<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
) -> Result<T, JoinError> {
    JoinSet::from_iter([work]).join_next().await.expect("it has one task")
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn in_a_long_line_of_handshakes_a_new_one_is_finished_before_many_are_begun() {
        let share = Share::new(Order::Newest);
        let payer = share.of([192, 0, 2, 1].into());
        share.ledger.lock().quota.charge(WORK, WORK.burst + WORK.per_second, Duration::ZERO);
        let mut begun = JoinSet::new();
        for _ in 0..100 {
            let (earlier, share) = (payer.clone(), share.clone());
            let dear = move || share.ledger.lock().quota.charge(WORK, 10_000, share.origin.elapsed());
            begun.spawn(async move { earlier.meter(async { dear() }, || true).await });
        }
        while share.ledger.lock().arrivals < 100 {
            yield_now().await;
        }
        payer.meter(yield_now(), || true).await;
        assert!(share.ledger.lock().line.len() > 50);
    }

    #[tokio::test]
    async fn an_address_that_has_used_nothing_goes_ahead_of_newer_handshakes() {
        let share = Share::new(Order::Newest);
        let [signer, reader] = [1, 2].map(|host| IpAddr::from([192, 0, 2, host]));
        while share.of(reader).used() < 5000 {
            share.of(reader).pay_for(|| ());
        }
        share.ledger.lock().quota.charge(WORK, 100 * WORK.burst, Duration::ZERO);
        let [signer, reader] = [signer, reader].map(|it| share.of(it));
        let mut turns = [&signer, &reader].map(|it| Box::pin(it.turn()));
        turns.iter_mut().for_each(|turn| assert!(turn.now_or_never().is_none()));
        assert_eq!(share.ledger.lock().line.keys().next().map(|(_, arrival)| !arrival), Some(1));
    }

    #[tokio::test]
    async fn a_modest_address_waits_neither_for_a_greedy_one_s_steps_nor_for_its_debt() {
        let share = Share::new(Order::Oldest);
        let [greedy, modest] = [1, 2].map(|host| share.of([192, 0, 2, host].into()));
        while greedy.wait(&share.ledger.lock()) < Duration::from_secs(10) {
            greedy.pay_for(|| ());
        }
        let mut waiting = JoinSet::from_iter((0..100).map(|_| greedy.clone().work_aside(|| ())));
        while share.ledger.lock().line.len() < 100 {
            yield_now().await;
        }
        modest.meter(async { Account::current().unwrap().work_aside(|| ()).await.unwrap() }, || true).await;
        assert!(waiting.join_next().now_or_never().is_none());
        drop(waiting);
        while !share.ledger.lock().line.is_empty() {
            yield_now().await;
        }
        assert!(!greedy.wait(&share.ledger.lock()).is_zero(), "those that hung up stayed in the line");
    }
}
