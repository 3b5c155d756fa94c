//! What the signer's thread tells its host.

use std::sync::mpsc::{Receiver, Sender, channel};

use super::*;
use crate::service::Service;
use crate::worker::{Host, Routine, Turn, Worker};

#[derive(Debug, PartialEq)]
enum Told {
    Voted(Slot),
    Missed(Slot, u64),
    Synced,
}

/// A host in slot 5, whose clock has moved on by a slot by the time that the memberships are announced.
struct Slow {
    head: AttestationData,
    now_ms: Arc<AtomicU64>,
    told: Sender<Told>,
}

impl Host for Slow {
    fn progress(&mut self) -> Option<Progress> {
        None
    }

    fn duties(&mut self, slot: Slot, _: &mut Signer) -> Option<Vec<Duty>> {
        (slot == Slot(5)).then(Vec::new)
    }

    fn head(&mut self, _: Slot) -> Option<AttestationData> {
        Some(self.head.clone())
    }

    fn announce(&mut self, _: Slot, _: Vec<Arc<Membership>>) {
        self.now_ms.fetch_add(4000, Relaxed);
    }

    fn submit(&mut self, _: &AttestationData, _: Vec<Ballot>, _: Duration) {}

    fn voted(&mut self, slot: Slot, _: Duration, _: &[(Refusal, Vec<ValidatorIndex>)]) {
        self.told.send(Told::Voted(slot)).unwrap();
    }

    fn missed(&mut self, slot: Slot, votes: u64) {
        self.told.send(Told::Missed(slot, votes)).unwrap();
    }

    fn synced(&mut self, _: Duration) {
        self.told.send(Told::Synced).unwrap();
    }
}

#[test]
fn a_signer_whose_earlier_steps_use_up_the_slot_reports_its_sync_and_the_votes_that_it_missed() {
    let (rig, (told, heard)) = (Rig::new(), channel());
    let mut signer = rig.sealed_for(Slot(5));
    signer.record.slowest_sync = None;
    let host = Slow { head: rig.value(Slot(5), 0), now_ms: rig.now_ms.clone(), told };
    // It takes the steps that are due before it reads the request to stop.
    drop(Service::start(signer, Routine { batches: true, script: None }, |_| host).unwrap());
    assert_eq!(Vec::from_iter(heard), [Told::Missed(Slot(5), ALL.len() as u64), Told::Synced]);
}

#[test]
fn a_slot_that_the_start_has_barred_is_not_reported_as_missed() {
    let (rig, (told, heard)) = (Rig::new(), channel());
    let mut signer = rig.start_in(Slot(5), 100);
    let duty = Duty { validator: ALL[0], committee: 0, position: 0, committee_size: 30, home: 0 };
    signer.assign(Slot(5), vec![duty]);
    let host = Slow { head: rig.value(Slot(5), 0), now_ms: rig.now_ms.clone(), told };
    let held_up = |_| Some(Turn { after: Duration::from_secs(1), ..Turn::default() });
    let mut worker = Worker::new(signer, Routine { batches: false, script: Some(Arc::new(held_up)) }, host);
    for _ in 0..2 {
        while worker.step().is_none() {}
        rig.now_ms.fetch_add(4000, Relaxed);
    }
    assert_eq!(heard.try_iter().find(|told| *told != Told::Synced), None);
}

#[test]
#[cfg(target_os = "linux")]
fn only_the_signers_thread_gains_priority_and_it_runs_even_if_it_may_not() {
    use rustix::process::{getpriority_process, nice};

    let niceness = || getpriority_process(None).unwrap();
    let usual = niceness();
    let allowed = std::thread::spawn(move || nice(-5).map_or(usual, |_| niceness())).join().unwrap();
    let (rig, (told, _heard)) = (Rig::new(), channel());
    let host = Asking(rig.value(Slot(5), 0), told);
    let routine = Routine { batches: true, script: None };
    let service = Service::start(rig.sealed_for(Slot(5)), routine, |_| host).unwrap();
    assert_eq!((service.mailbox().call(move |_| niceness()).unwrap(), niceness()), (allowed, usual));
}

/// A host that has other duties for slot 5 than the signer has planned.
struct Reorged {
    head: AttestationData,
    duties: Vec<Duty>,
    cast: Sender<Vec<Vec<u32>>>,
}

impl Host for Reorged {
    fn progress(&mut self) -> Option<Progress> {
        None
    }

    fn duties(&mut self, slot: Slot, _: &mut Signer) -> Option<Vec<Duty>> {
        (slot == Slot(5)).then(|| self.duties.clone())
    }

    fn dependent_root(&mut self, _: types::Epoch) -> Option<types::Hash256> {
        Some(types::Hash256::ZERO)
    }

    fn head(&mut self, _: Slot) -> Option<AttestationData> {
        Some(self.head.clone())
    }

    fn announce(&mut self, _: Slot, _: Vec<Arc<Membership>>) {}

    fn submit(&mut self, _: &AttestationData, ballots: Vec<Ballot>, _: Duration) {
        self.cast.send(shape(&ballots)).unwrap();
    }

    fn voted(&mut self, _: Slot, _: Duration, _: &[(Refusal, Vec<ValidatorIndex>)]) {}

    fn missed(&mut self, _: Slot, _: u64) {}

    fn synced(&mut self, _: Duration) {}
}

#[test]
fn a_plan_that_has_outlived_its_agenda_gives_way_to_a_reorgs_duties_but_nobody_votes_twice() {
    for has_voted in [false, true] {
        let (rig, (cast, heard)) = (Rig::new(), channel());
        let mut signer = rig.sealed_for(Slot(5));
        if has_voted {
            rig.cast(&mut signer, Slot(5), &[]);
        }
        let duties = signer.plans[&Slot(5)].duties()[1..].to_vec();
        let host = Reorged { head: rig.value(Slot(5), 9), duties, cast };
        let mut worker = Worker::new(signer, Routine { batches: true, script: None }, host);
        while worker.step().is_none() {}
        let mut cast = Vec::from_iter(heard.try_iter().flatten());
        cast.sort();
        assert_eq!(cast, if has_voted { Vec::new() } else { singles()[1..].to_vec() });
    }
}

/// A host in slot 5, which passes on why votes are refused.
struct Refused(AttestationData, Vec<Duty>, Sender<&'static str>);

impl Host for Refused {
    fn progress(&mut self) -> Option<Progress> {
        None
    }

    fn duties(&mut self, slot: Slot, _: &mut Signer) -> Option<Vec<Duty>> {
        (slot == Slot(5)).then(|| self.1.clone())
    }

    fn head(&mut self, _: Slot) -> Option<AttestationData> {
        Some(self.0.clone())
    }

    fn voted(&mut self, _: Slot, _: Duration, refused: &[(Refusal, Vec<ValidatorIndex>)]) {
        refused.iter().for_each(|(why, _)| self.2.send(why.label()).unwrap());
    }

    fn announce(&mut self, _: Slot, _: Vec<Arc<Membership>>) {}
    fn submit(&mut self, _: &AttestationData, _: Vec<Ballot>, _: Duration) {}
    fn missed(&mut self, _: Slot, _: u64) {}
    fn synced(&mut self, _: Duration) {}
}

#[test]
fn a_bar_that_no_start_explains_is_reported_as_a_failure() {
    for (slots_ahead, reason) in [(0, "barred"), (5, "barred"), (1000, "barred_for_long")] {
        let (rig, (told, heard)) = (Rig::new(), channel());
        let signer = rig.start_in(Slot(5 + slots_ahead), 100);
        rig.clock_error_ms.store(-4000 * slots_ahead as i64, Relaxed);
        let duty = Duty { validator: ALL[0], committee: 0, position: 0, committee_size: 30, home: 0 };
        let host = Refused(rig.value(Slot(5), 0), vec![duty], told);
        let mut worker = Worker::new(signer, Routine { batches: true, script: None }, host);
        while worker.step().is_none() {}
        assert_eq!(Vec::from_iter(heard.try_iter()), [reason], "{slots_ahead} slots ahead");
    }
}

/// A host in slot 5 whose node is still asking its peers the time. It passes on the size of each ballot.
struct Asking(AttestationData, Sender<usize>);

impl Host for Asking {
    fn progress(&mut self) -> Option<Progress> {
        Some(Progress { slot: Some(Slot(5)), unsure_by: 0, source: Some(self.0.source.epoch) })
    }

    fn peers_time(&mut self, _: &Clock<Monotonic>) -> Option<Vec<PeersWord>> {
        None
    }

    fn duties(&mut self, slot: Slot, _: &mut Signer) -> Option<Vec<Duty>> {
        (slot == Slot(5)).then(Vec::new)
    }

    fn head(&mut self, _: Slot) -> Option<AttestationData> {
        Some(self.0.clone())
    }

    fn submit(&mut self, _: &AttestationData, ballots: Vec<Ballot>, _: Duration) {
        ballots.iter().for_each(|ballot| self.1.send(ballot.voters().len()).unwrap());
    }

    fn announce(&mut self, _: Slot, _: Vec<Arc<Membership>>) {}
    fn voted(&mut self, _: Slot, _: Duration, _: &[(Refusal, Vec<ValidatorIndex>)]) {}
    fn missed(&mut self, _: Slot, _: u64) {}
    fn synced(&mut self, _: Duration) {}
}

#[test]
fn while_the_peers_are_asked_recorded_batches_go_out_whole_and_nothing_new_does() {
    for has_voted in [true, false] {
        let (rig, (told, heard)) = (Rig::new(), channel());
        let mut signer = rig.sealed_for(Slot(5));
        if has_voted {
            rig.cast(&mut signer, Slot(5), &[]);
            drop(signer);
            signer = rig.start();
        }
        let host = Asking(rig.value(Slot(5), 0), told);
        let mut worker = Worker::new(signer, Routine { batches: true, script: None }, host);
        while worker.step().is_none() {}
        let mut sizes = Vec::from_iter(heard.try_iter());
        sizes.sort_unstable();
        assert_eq!(sizes, if has_voted { vec![1, 3, 4] } else { Vec::new() });
    }
}

/// A host in this slot, with no duties or heads. It passes on the slots in which the signer had no turn.
pub(super) struct Elsewhen(pub Slot, pub Sender<Slot>);

impl Host for Elsewhen {
    fn progress(&mut self) -> Option<Progress> {
        Some(Progress { slot: Some(self.0), ..Progress::default() })
    }

    fn had_no_turn(&mut self, slot: Slot, _: &Signer) {
        self.1.send(slot).unwrap();
    }

    fn duties(&mut self, _: Slot, _: &mut Signer) -> Option<Vec<Duty>> {
        None
    }

    fn head(&mut self, _: Slot) -> Option<AttestationData> {
        None
    }

    fn announce(&mut self, _: Slot, _: Vec<Arc<Membership>>) {}
    fn submit(&mut self, _: &AttestationData, _: Vec<Ballot>, _: Duration) {}
    fn voted(&mut self, _: Slot, _: Duration, _: &[(Refusal, Vec<ValidatorIndex>)]) {}
    fn missed(&mut self, _: Slot, _: u64) {}
    fn synced(&mut self, _: Duration) {}
}

#[test]
fn slots_that_pass_with_no_duties_or_head_are_reported_from_the_third_on() {
    let (rig, (told, heard)) = (Rig::new(), channel());
    let mut worker = Worker::new(
        rig.start_in(Slot(5), 0),
        Routine { batches: true, script: None },
        Elsewhen(Slot(50), told),
    );
    for slot in 5..10 {
        rig.set_clock(Slot(slot), 0);
        while worker.step().is_none() {}
    }
    assert_eq!(Vec::from_iter(heard.try_iter()), [Slot(7), Slot(8)]);
}

/// A record that is not read until the test says so.
struct Stalled(FileStore, Receiver<()>);

impl Store for Stalled {
    fn path(&self) -> PathBuf {
        self.0.path()
    }

    fn read_all(&mut self) -> Result<Vec<(Row, Vec<u8>)>, RecordError> {
        self.1.recv_timeout(Duration::from_secs(30)).expect("nobody listened for the chain meanwhile");
        self.0.read_all()
    }

    fn write(
        &mut self,
        changes: Changes,
        meanwhile: &mut dyn FnMut() -> bool,
    ) -> Result<Duration, RecordError> {
        self.0.write(changes, meanwhile)
    }

    fn set_aside(&mut self) -> Result<PathBuf, RecordError> {
        self.0.set_aside()
    }
}

#[test]
fn a_record_that_takes_into_the_next_slot_to_open_bars_no_more() {
    let (rig, (go_on, told)) = (Rig::new(), channel());
    rig.set_clock(Slot(5), 2000);
    let now_ms = rig.now_ms.clone();
    let clock: Clock = Arc::new(move || Duration::from_millis(now_ms.load(Relaxed)));
    let options =
        Options { clock: clock.clone(), monotonic: Monotonic::simulated(clock), ..Options::default() };
    let monotonic = options.monotonic.clone();
    let store = Stalled(FileStore::lock(rig.dir.path()).unwrap(), told);
    let mut signer = Signer::unread(Bls, rig.spec.clone(), Vec::new(), store, options);
    let progress = || {
        go_on
            .send(())
            .ok()
            .map(|()| (Progress { slot: Some(Slot(5)), unsure_by: 0, source: None }, monotonic()))
    };
    signer.start(progress).unwrap();
    rig.reach(&mut signer, Slot(6), 100);
    assert_eq!(signer.first_slot(), Slot(6));
}

/// A machine on which memberships take a whole slot, until slot 14. It tells of each slot's ballots.
struct Starved(Spec, Arc<AtomicU64>, Sender<(u64, bool)>);

impl Host for Starved {
    fn progress(&mut self) -> Option<Progress> {
        let slot = self.0.slot_at(Duration::from_millis(self.1.load(Relaxed)));
        Some(Progress { slot, unsure_by: 0, source: Some(self.head(slot?)?.source.epoch) })
    }

    fn duties(&mut self, _: Slot, _: &mut Signer) -> Option<Vec<Duty>> {
        Some(duties(&ALL, 30))
    }

    fn head(&mut self, slot: Slot) -> Option<AttestationData> {
        Some(DevChain::default().value(&self.0, slot, 0))
    }

    fn announce(&mut self, slot: Slot, _: Vec<Arc<Membership>>) {
        self.1.fetch_add(if slot < Slot(14) { 4000 } else { 0 }, Relaxed);
    }

    fn submit(&mut self, data: &AttestationData, ballots: Vec<Ballot>, _: Duration) {
        self.2.send((data.slot.0, matches!(ballots[..], [Ballot::Batch(..)]))).unwrap();
    }

    fn voted(&mut self, _: Slot, _: Duration, _: &[(Refusal, Vec<ValidatorIndex>)]) {}

    fn missed(&mut self, _: Slot, _: u64) {}

    fn synced(&mut self, _: Duration) {}
}

#[test]
fn a_signer_whose_batches_leave_no_time_for_its_votes_sends_singles_and_later_batches_again() {
    let (rig, (told, heard)) = (Rig::new(), channel());
    let host = Starved(rig.spec.clone(), rig.now_ms.clone(), told);
    let mut worker = Worker::new(rig.start_in(Slot(3), 0), Routine { batches: true, script: None }, host);
    let mut sent: Vec<(u64, bool)> = Vec::new();
    while sent.last().is_none_or(|(_, is_batch)| !is_batch) {
        assert!(sent.len() < 50, "it never batches again");
        rig.now_ms.fetch_add(worker.step().map_or(0, |wait| wait.as_millis() as u64 + 1), Relaxed);
        sent.extend(heard.try_iter());
    }
    // The first slot has no seals, and two are lost.
    assert!(sent.iter().filter(|(slot, _)| (4..14).contains(slot)).count() >= 8, "{sent:?}");
}

/// It tells, of each batch that it is to send, whether it has had the membership ahead.
struct Checking(AttestationData, Vec<Arc<Membership>>, Sender<bool>);

impl Host for Checking {
    fn progress(&mut self) -> Option<Progress> {
        None
    }

    fn check_ahead(&mut self, _: Slot, drafts: Vec<Arc<Membership>>) {
        self.1 = drafts;
    }

    fn duties(&mut self, slot: Slot, _: &mut Signer) -> Option<Vec<Duty>> {
        (slot == self.0.slot).then(Vec::new)
    }

    fn submit(&mut self, _: &AttestationData, ballots: Vec<Ballot>, _: Duration) {
        for ballot in ballots {
            if let Ballot::Batch(membership, _) = ballot {
                self.2.send(self.1.iter().any(|it| Arc::ptr_eq(it, &membership))).unwrap();
            }
        }
    }

    fn head(&mut self, _: Slot) -> Option<AttestationData> {
        Some(self.0.clone())
    }

    fn announce(&mut self, _: Slot, _: Vec<Arc<Membership>>) {}
    fn voted(&mut self, _: Slot, _: Duration, _: &[(Refusal, Vec<ValidatorIndex>)]) {}
    fn missed(&mut self, _: Slot, _: u64) {}
    fn synced(&mut self, _: Duration) {}
}

#[test]
fn the_host_can_verify_large_batches_memberships_before_their_votes_are_due() {
    let (rig, (told, heard)) = (Rig { announce_up_to: 2, ..Rig::new() }, channel());
    let host = Checking(rig.value(Slot(5), 0), Vec::new(), told);
    let mut worker = Worker::new(rig.sealed_for(Slot(5)), Routine { batches: true, script: None }, host);
    while worker.step().is_none() {}
    assert_eq!(Vec::from_iter(heard.try_iter()), [true, true]);
}

#[test]
fn a_key_that_comes_after_the_next_slot_was_sealed_votes_in_it_and_breaks_no_batch() {
    let (rig, (told, _heard)) = (Rig::new(), channel());
    let (mut signer, key) = (rig.start_in(Slot(18), 0), Key::from(SecretKey::interop(1)));
    signer.remove_keys(&[key.name()]).unwrap();
    let host = Starved(rig.spec.clone(), rig.now_ms.clone(), told);
    let mut worker = Worker::new(signer, Routine { batches: true, script: None }, host);
    rig.set_clock(Slot(20), 3000);
    while worker.step().is_none() {}
    worker.signer().add_keys(vec![key]).unwrap();
    identify(worker.signer());
    rig.set_clock(Slot(21), 0);
    while worker.step().is_none() {}
    assert_eq!(worker.signer().voters(Slot(21)).len(), ALL.len());
    let ledger = rig.ledger.lock().unwrap();
    let batched = ledger.memberships.iter().filter(|((_, slot, _), _)| *slot == Slot(21));
    assert_eq!(batched.map(|(_, members)| members.len()).sum::<usize>(), ALL.len() - 1);
}

/// A host in slot 5 with no duties in it. It passes on the time at which it is asked for the next slot's.
struct Sealing(AttestationData, Arc<AtomicU64>, Sender<u64>);

impl Host for Sealing {
    fn progress(&mut self) -> Option<Progress> {
        Some(Progress { slot: Some(Slot(5)), unsure_by: 0, source: Some(self.0.source.epoch) })
    }

    fn duties(&mut self, slot: Slot, _: &mut Signer) -> Option<Vec<Duty>> {
        if slot == Slot(6) {
            self.2.send(self.1.load(Relaxed)).unwrap();
        }
        Some(Vec::new())
    }

    fn head(&mut self, _: Slot) -> Option<AttestationData> {
        Some(self.0.clone())
    }

    fn announce(&mut self, _: Slot, _: Vec<Arc<Membership>>) {}
    fn submit(&mut self, _: &AttestationData, _: Vec<Ballot>, _: Duration) {}
    fn voted(&mut self, _: Slot, _: Duration, _: &[(Refusal, Vec<ValidatorIndex>)]) {}
    fn missed(&mut self, _: Slot, _: u64) {}
    fn synced(&mut self, _: Duration) {}
}

#[test]
fn the_next_slots_seals_wait_for_a_late_vote_to_spread() {
    for (vote_ms, seal_ms) in [(1000, 2900), (2000, 3350), (2950, 4000), (3500, 3050)] {
        let (rig, (told, heard)) = (Rig::new(), channel());
        let signer = rig.sealed_for(Slot(5));
        rig.set_clock(Slot(5), 0);
        let (start, host) =
            (rig.now_ms.load(Relaxed), Sealing(rig.value(Slot(5), 0), rig.now_ms.clone(), told));
        let turn = move |_| Some(Turn { after: Duration::from_millis(vote_ms), ..Turn::default() });
        let mut worker = Worker::new(signer, Routine { batches: true, script: Some(Arc::new(turn)) }, host);
        for _ in 0..=80 {
            while worker.step().is_none() {}
            rig.now_ms.fetch_add(50, Relaxed);
        }
        assert_eq!(heard.try_recv().unwrap() - start, seal_ms, "a vote at {vote_ms} ms");
    }
}
