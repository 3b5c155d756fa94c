//! Lives beside a feed that knows the time only roughly, but rightly.

use super::*;

const SLOT_MS: i64 = 4000;

/// By how many slots a report is too early, and by how many more the latest that it allows is too late.
const REPORTS: [(u64, u64); 5] = [(0, 0), (1, 0), (0, 1), (1, 1), (2, 0)];

/// A disk that every life finds empty.
struct Forgetful;

impl Store for Forgetful {
    fn path(&self) -> PathBuf {
        "nowhere".into()
    }

    fn read_all(&mut self) -> Result<Vec<(Row, Vec<u8>)>, RecordError> {
        Ok(Vec::new())
    }

    fn write(&mut self, _: Changes, _: &mut dyn FnMut() -> bool) -> Result<Duration, RecordError> {
        Ok(Duration::ZERO)
    }

    fn set_aside(&mut self) -> Result<PathBuf, RecordError> {
        unreachable!("it is never damaged")
    }
}

/// A life on an empty disk. In each of `slots` it is offered a vote for every slot nearby, from each of `sources`.
fn life(rig: &Rig, slots: &[u64], error: i64, (early, late): (u64, u64), head: u32, sources: [u64; 3]) {
    rig.set_clock(Slot(slots[0]), 1000 * (1 + u64::from(head)));
    rig.clock_error_ms.store(error * SLOT_MS, Relaxed);
    let mut signer = rig.open_on(Forgetful, &ALL[..1]).unwrap();
    identify(&mut signer);
    for &now in slots {
        rig.set_clock(Slot(now), 1000 * (1 + u64::from(head)));
        let source = Some(rig.spec.epoch_of(Slot(now)));
        signer.follow(Progress { slot: Some(Slot(now - early)), unsure_by: early + late, source });
        for slot in Slot(now - 3).through(Slot(now + 2)) {
            signer.assign(slot, duties(&ALL[..1], 30));
            for back in sources {
                let mut data = rig.value(slot, head);
                data.source.epoch = data.target.epoch - back;
                signer.vote(&ALL[..1], &data);
            }
        }
    }
}

/// The ledger fails the test at the first double or surround vote.
#[test]
#[ignore = "long"]
fn no_clock_and_no_rough_report_ends_in_a_double_or_surround_vote() {
    for (feed, slots_per_epoch) in [(FeedKind::Beacon, 1), (FeedKind::Beacon, 2), (FeedKind::External, 2)] {
        for (last, first_error) in [(40, 0), (40, 2), (41, 0), (41, 2)] {
            for first_report in [(0, 0), (0, 1), (1, 1)] {
                let rig = Rig::on(feed, slots_per_epoch);
                life(&rig, &[last - 8, last - 2, last - 1, last], first_error, first_report, 0, [1, 2, 3]);
                let ledger = rig.ledger.lock().unwrap().clone();
                assert!(!ledger.votes.is_empty());
                for (error, report) in [-2, -1, 0, 2].into_iter().flat_map(|it| REPORTS.map(|of| (it, of))) {
                    *rig.ledger.lock().unwrap() = ledger.clone();
                    let slots = [last, last + 1, last + 2, last + 3, last + 10];
                    life(&rig, &slots, error, report, 1, [3, 2, 1]);
                    // Nor is it safe by silence.
                    assert!(rig.ledger.lock().unwrap().votes[&ALL[0]].len() > ledger.votes[&ALL[0]].len());
                }
            }
        }
    }
}
