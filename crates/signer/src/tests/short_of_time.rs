//! A signer that is short of time takes the cheaper way, and stops when its slot is over.

use std::sync::mpsc::{Receiver, Sender, channel};

use super::*;
use crate::worker::{Host, Routine, Worker};

/// What a host hears of a slot: how many ballots and votes left together, or how many votes were missed.
#[derive(Debug, PartialEq)]
enum Told {
    Sent { slot: u64, ballots: usize, votes: usize },
    Missed { slot: u64, votes: u64 },
}

/// Its validators are in committees of `size`. A slot's memberships take it so many milliseconds.
struct Busy {
    spec: Spec,
    now_ms: Arc<AtomicU64>,
    validators: Vec<ValidatorIndex>,
    size: u32,
    announcing: fn(Slot) -> u64,
    told: Sender<Told>,
}

fn in_committees_of(size: u32, validators: &[ValidatorIndex]) -> Vec<Duty> {
    let seat = |it: Duty| Duty { committee: it.position / size, position: it.position % size, ..it };
    duties(validators, size).into_iter().map(seat).collect()
}

impl Host for Busy {
    fn progress(&mut self) -> Option<Progress> {
        let slot = self.spec.slot_at(Duration::from_millis(self.now_ms.load(Relaxed)));
        Some(Progress { slot, unsure_by: 0, source: Some(self.head(slot?)?.source.epoch) })
    }

    fn duties(&mut self, _: Slot, _: &mut Signer) -> Option<Vec<Duty>> {
        Some(in_committees_of(self.size, &self.validators))
    }

    fn head(&mut self, slot: Slot) -> Option<AttestationData> {
        Some(DevChain::default().value(&self.spec, slot, 0))
    }

    fn announce(&mut self, _: Slot, _: Vec<Arc<Membership>>) {}

    fn check_ahead(&mut self, slot: Slot, _: Vec<Arc<Membership>>) {
        self.now_ms.fetch_add((self.announcing)(slot), Relaxed);
    }

    fn submit(&mut self, data: &AttestationData, ballots: Vec<Ballot>, _: Duration) {
        let votes = ballots.iter().map(|it| it.voters().len()).sum();
        self.told.send(Told::Sent { slot: data.slot.0, ballots: ballots.len(), votes }).unwrap();
    }

    fn voted(&mut self, _: Slot, _: Duration, _: &[(Refusal, Vec<ValidatorIndex>)]) {}

    fn missed(&mut self, slot: Slot, votes: u64) {
        self.told.send(Told::Missed { slot: slot.0, votes }).unwrap();
    }

    fn synced(&mut self, _: Duration) {}
}

/// A disk that says that each sync has taken this long.
struct Timed(FileStore, Duration);

impl Store for Timed {
    fn path(&self) -> PathBuf {
        self.0.path()
    }

    fn read_all(&mut self) -> Result<Vec<(Row, Vec<u8>)>, RecordError> {
        self.0.read_all()
    }

    fn write(&mut self, changes: Changes, _: &mut dyn FnMut() -> bool) -> Result<Duration, RecordError> {
        self.0.write(changes, &mut || false).map(|_| self.1)
    }

    fn set_aside(&mut self) -> Result<PathBuf, RecordError> {
        self.0.set_aside()
    }
}

fn host(rig: &Rig, keys: u32, size: u32) -> (Busy, Receiver<Told>) {
    let ((told, heard), validators) = (channel(), ValidatorIndex::all(keys).collect());
    let (spec, now_ms) = (rig.spec.clone(), rig.now_ms.clone());
    (Busy { spec, now_ms, validators, size, announcing: |_| 0, told }, heard)
}

/// A signer that starts in slot 3.
fn signer(rig: &Rig, validators: &[ValidatorIndex], sync: Duration) -> Signer {
    rig.set_clock(Slot(3), 0);
    let mut signer = rig.open_on(Timed(FileStore::lock(rig.dir.path()).unwrap(), sync), validators).unwrap();
    let keys = Vec::from_iter(validators.iter().map(|it| SecretKey::interop(it.0).public_key()));
    signer.identify(|public| validators.iter().copied().find(|it| keys[it.index()] == *public));
    signer
}

/// What the host hears of this slot.
fn play(rig: &Rig, (host, heard): (Busy, Receiver<Told>), sync: Duration, slot: u64) -> Vec<Told> {
    let mut worker =
        Worker::new(signer(rig, &host.validators, sync), Routine { batches: true, script: None }, host);
    while rig.now_ms.load(Relaxed) < rig.spec.slot_start(Slot(slot + 1)).as_millis() as u64 {
        rig.now_ms.fetch_add(worker.step().map_or(0, |wait| wait.as_millis() as u64 + 1), Relaxed);
    }
    let is_of_slot = |(Told::Sent { slot: its, .. } | Told::Missed { slot: its, .. }): &Told| *its == slot;
    heard.try_iter().filter(is_of_slot).collect()
}

#[test]
fn after_a_stall_only_groups_whose_singles_are_cheaper_go_as_singles() {
    let rig = Rig::new();
    // One group of 30, and one of 4.
    let (busy, heard) = host(&rig, 34, 30);
    let stalled = Busy { announcing: |slot| if (6..8).contains(&slot.0) { 4000 } else { 0 }, ..busy };
    let told = play(&rig, (stalled, heard), Duration::ZERO, 9);
    assert_eq!(told, [Told::Sent { slot: 9, ballots: 5, votes: 34 }]);
}

#[test]
fn a_slow_disk_stops_seals_only_if_singles_take_less_time_than_a_sync() {
    for (keys, ballots) in [(20, 20), (100, 1)] {
        let rig = Rig::new();
        let rig = Rig { spec: Spec { slot_ms: 40, ..rig.spec.clone() }, ..rig };
        let told = play(&rig, host(&rig, keys, keys), Duration::from_secs(60), 30);
        assert_eq!(told, [Told::Sent { slot: 30, ballots, votes: keys as usize }]);
    }
}

#[test]
fn signing_stops_at_the_slots_end_unless_a_beacon_chain_takes_the_votes_later() {
    for (feed, expected) in [(FeedKind::Development, 40), (FeedKind::Beacon, 100)] {
        let (rig, validators) = (Rig::on(feed, 1), Vec::from_iter(ValidatorIndex::all(100)));
        let (mut signer, mut votes) = (signer(&rig, &validators, Duration::ZERO), 0);
        rig.reach(&mut signer, Slot(3), 0);
        rig.reach(&mut signer, Slot(9), 0);
        signer.assign(Slot(9), in_committees_of(10, &validators));
        let refused = signer.cast(&rig.value(Slot(9), 0), &[], |ballots| {
            votes += ballots.len();
            rig.now_ms.fetch_add(1000, Relaxed);
        });
        assert_eq!((refused, votes), (Vec::new(), expected));
    }
}
