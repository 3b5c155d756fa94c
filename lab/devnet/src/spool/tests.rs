use std::sync::Arc;

use check::record::Strategy;
use protocol::{BatchProof, Peer, Source, Value};
use rand::Rng;
use types::{NodeId, Slot};

use super::*;
use crate::duties::Duties;
use crate::setup::Setup;

/// Spools the steps of so many messages, and returns the records that they stand for.
async fn spool_steps(dir: &Path, messages: usize) -> (Spool, Vec<Record>) {
    let setup = Setup::of_one_node(dir, None);
    let view = Duties::new(setup.clone(), Arc::new(setup.plan.homes(Strategy::Grid))).view(Slot(0)).await;
    let mut random = scenario::stream(1, "spool", 0);
    let draw = |_| {
        let first = random.random_range(0..100);
        let (seats, share) =
            (first..first + random.random_range(0..200), [0.5, 1.0][random.random_range(0..2)]);
        let proof = BatchProof { batcher: Seat(0), seal: [1; 96], batcher_signature: [2; 96] };
        let forms = [protocol::Form::Single, protocol::Form::Merge, protocol::Form::Batch(Arc::new(proof))];
        Message {
            committee: 0,
            value: Value::new(setup.plan.dev_chain().value(&setup.spec, Slot(0), 0)),
            seats: seats.filter(|_| random.random_bool(share)).map(Seat).collect(),
            // Few enough that different messages share a signature, as a forger's may.
            signature: [random.random_range(0..40); 96],
            form: forms[random.random_range(0..3)].clone(),
        }
    };
    let messages: Vec<_> = (0..messages).map(draw).map(Arc::new).collect();
    let (from, to) = (Source::Api, Peer::Node(NodeId(0)));
    let arrivals = messages.iter().map(|it| protocol::Event::Arrived { from, message: it.clone() });
    let later_steps = messages.iter().flat_map(|it| {
        let (value, want) = (Some(it.value.clone()), it.seats.clone());
        [
            protocol::Event::Accepted { from, message: it.clone(), answer: false },
            protocol::Event::AskedBy { from: to, slot: Slot(0), committee: 0, value, want },
            protocol::Event::Answered { to, message: it.clone() },
            protocol::Event::Banned { peer: to, until: protocol::Time(7) },
        ]
    });
    let mut spool = Spool::create(dir, 0).unwrap();
    let write = |(at, event): (Micros, protocol::Event)| {
        match evidence::step(&event, |guest| guest, |it| Some((it, &*view)), |seats| seats) {
            Ok(step) => spool.write_step(at, step).unwrap(),
            Err(other) => spool.write(at, &other).unwrap(),
        }
        Record { at, entry: evidence::entry(&event, |guest| guest, |_| Some(&view)) }
    };
    let records = (1..).zip(arrivals.chain(later_steps)).map(write).collect();
    spool.flush().unwrap();
    (spool, records)
}

async fn whole_spool(messages: usize) -> (Vec<u8>, Vec<Record>) {
    let dir = tempfile::tempdir().unwrap();
    let (spool, records) = spool_steps(dir.path(), messages).await;
    spool.finish().unwrap();
    (fs::read(dir.path().join("records/0/trace-0000.spool")).unwrap(), records)
}

fn read_all(bytes: &[u8]) -> (bool, Vec<Record>) {
    let mut records = Vec::new();
    let keep = |record| {
        records.push(record);
        Ok(())
    };
    (read(bytes, keep).unwrap(), records)
}

#[tokio::test]
async fn every_step_comes_back_as_the_checker_takes_it() {
    let (bytes, records) = whole_spool(100).await;
    assert_eq!(read_all(&bytes), (true, records));
}

#[tokio::test]
async fn a_spool_that_is_cut_anywhere_gives_all_records_before_the_cut_and_is_not_whole() {
    let (bytes, records) = whole_spool(5).await;
    let mut before = 0;
    for length in 0..bytes.len() {
        let (is_whole, read) = read_all(&bytes[..length]);
        assert!(!is_whole && records.starts_with(&read) && [before, before + 1].contains(&read.len()));
        before = read.len();
    }
    assert_eq!(before, records.len());
}

#[tokio::test]
async fn a_hole_is_recorded_as_a_loss() {
    let (mut bytes, _) = whole_spool(100).await;
    bytes[4096..8192].fill(0);
    let (is_whole, read) = read_all(&bytes);
    assert_eq!((is_whole, &read.last().unwrap().entry), (false, &Entry::Lost { count: 1 }));
}

#[tokio::test]
async fn each_life_is_unpacked_once_it_has_ended_and_keeps_its_number() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, folder) = (dir.path(), dir.path().join("records/0"));
    drop(spool_steps(dir, 1).await);
    fs::write(folder.join("trace-0000.jsonl.zst"), "an attempt that was cut short").unwrap();
    unpack(dir).unwrap();
    let running = spool_steps(dir, 1).await;
    unpack(dir).unwrap();
    assert_eq!(files_in(&folder), ["trace-0000.jsonl.zst", "trace-0001.spool"].map(|it| folder.join(it)));
    drop(running);
    unpack(dir).unwrap();
    let lives = ["trace-0000.jsonl.zst", "trace-0001.jsonl.zst"].map(|it| folder.join(it));
    assert_eq!(files_in(&folder), lives);
    assert_eq!(fs::read(&lives[0]).unwrap(), fs::read(&lives[1]).unwrap());
}
