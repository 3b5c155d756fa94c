use std::fs;

use futures::FutureExt;
use protocol::{BatchProof, Homes, Shape, Time, Topology, Value};
use types::{AttestationData, Bitlist, NodeId, Seat, ValidatorIndex};

use super::*;
use crate::{Handle, identity};

fn counted(slot: u64, seats: std::ops::Range<u16>) -> Counted {
    let topology = Topology::new([(NodeId(0), None)], Shape { row_size: 1, mergers: 1 });
    let homes = Arc::new(Homes::new(topology.into(), vec![None; 8]));
    let members: Vec<_> = ValidatorIndex::all(8).rev().collect();
    let view = SlotView::new(Slot(slot), Time(0), Duration::from_secs(4), homes, [members]);
    let (first, end) = (Seat(seats.start), Seat(seats.end));
    let proof = Arc::new(BatchProof { batcher: first, seal: [1; 96], batcher_signature: [2; 96] });
    let message = Message {
        committee: 0,
        value: Value::new(AttestationData { slot: Slot(slot), ..Default::default() }),
        seats: Seats::from(first..end),
        signature: [3; 96],
        form: if seats.len() == 1 { Form::Single } else { Form::Batch(proof) },
    };
    (view.into(), message.into())
}

fn aggregates(slot: u64) -> Arc<[Best]> {
    let (value, bits) = (counted(slot, 0..1).1.value.clone(), Bitlist::from_positions(8, [1, 5]));
    [Best { committee: 0, value, bits, signature: [4; 96] }].into()
}

/// One life, which keeps these and gives what it found at its start.
fn life(folder: &Path, network: &Network, votes: &[Counted], slots: &[u64]) -> Left {
    let ((recent, writer), (tell, mut left)) = (Recent::new(folder, network, None), oneshot::channel());
    for vote in votes {
        assert!(recent.send(1, Job::Votes(vec![vote.clone()], oneshot::channel().0)));
    }
    slots.iter().for_each(|&slot| recent.keep_slot(Slot(slot), aggregates(slot)));
    drop(recent);
    writer.run(tell);
    left.try_recv().unwrap()
}

#[test]
fn votes_come_back_once_each_and_a_torn_line_spoils_no_other() {
    let (folder, node) = Handle::idle();
    let life = |votes: &[Counted]| life(folder.path(), node.network(), votes, &[]).votes;
    let votes = [counted(7, 0..3), counted(7, 1..2), counted(7, 5..6), counted(7, 6..7)];
    life(&[&votes[..2], &votes[..3]].concat());
    let file = folder.path().join("recent/builder/votes-0");
    let whole = fs::read(&file).unwrap();
    fs::write(&file, &whole[..whole.len() - 9]).unwrap();
    life(&votes[3..]);
    let back: Vec<_> = life(&[]).iter().map(|vote| vote.message(&votes[0].0).unwrap()).collect();
    assert_eq!(back, [0, 1, 3].map(|at| (*votes[at].1).clone()));
}

#[test]
fn only_the_last_files_are_kept() {
    let (folder, node) = Handle::idle();
    for slots in [0..50, 50..100].map(Vec::from_iter) {
        life(
            folder.path(),
            node.network(),
            &Vec::from_iter(slots.iter().map(|slot| counted(*slot, 0..1))),
            &slots,
        );
    }
    let left = life(folder.path(), node.network(), &[], &[]);
    assert_eq!(left.slots, Vec::from_iter((36..100).map(|slot| (Slot(slot), aggregates(slot)))));
    assert_eq!(
        fs::read_dir(folder.path().join("recent/builder")).unwrap().count(),
        KEPT_SLOTS + SLOTS_OF_VOTES
    );
}

#[test]
fn nothing_damaged_or_of_another_network_comes_back() {
    let (folder, node) = Handle::idle();
    let slots = |network: &Network| life(folder.path(), network, &[], &[]).slots;
    life(folder.path(), node.network(), &[], &[7]);
    let mut other = node.network().clone();
    other.spec.genesis_time += 1;
    assert!(slots(&other).is_empty());

    let file = folder.path().join("recent/builder/aggregates-0");
    let sound = fs::read(&file).unwrap();
    assert_eq!(slots(node.network()), [(Slot(7), aggregates(7))]);
    for at in 0..sound.len() {
        let mut damaged = sound.clone();
        damaged[at] ^= 1 << (at % 8);
        fs::write(&file, damaged).unwrap();
        assert!(slots(node.network()).is_empty(), "byte {at}");
    }
}

#[tokio::test]
async fn a_disk_that_hangs_holds_up_a_reply_only_briefly_and_fills_no_memory() {
    let (folder, node) = Handle::idle();
    let (recent, never_run) = Recent::new(folder.path(), node.network(), None);
    recent.keep_votes(vec![counted(7, 0..1)]).await;
    (0..1000).for_each(|slot| recent.keep_slot(Slot(slot), Arc::new([])));
    assert_eq!(never_run.jobs.try_iter().count(), KEPT_SLOTS);
}

#[tokio::test]
async fn no_reply_waits_for_a_disk_that_has_hung_for_long() {
    let (folder, node) = Handle::idle();
    let (recent, writer) = Recent::new(folder.path(), node.network(), None);
    // Opening a pipe hangs until somebody opens its other end.
    let pipe = folder.path().join("recent/builder/votes-0");
    writer.votes.make_folder().unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    std::thread::spawn(move || writer.run(oneshot::channel().0));
    let began = Instant::now();
    while recent.keep_votes(vec![counted(7, 0..1)]).now_or_never().is_none() {
        assert!(began.elapsed() < Duration::from_secs(20), "each reply still waits");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

#[test]
fn two_nodes_on_one_folder_do_not_write_over_each_other() {
    let (folder, node) = Handle::idle();
    let identities = [(); 2].map(|()| Some(identity::peer_id(&identity::Identity::generate())));
    let life = |identity, votes| {
        let ((recent, writer), (tell, mut left)) =
            (Recent::new(folder.path(), node.network(), identity), oneshot::channel());
        assert!(recent.send(1, Job::Votes(votes, oneshot::channel().0)));
        drop(recent);
        writer.run(tell);
        left.try_recv().unwrap().votes.len()
    };
    assert_eq!(identities.map(|identity| life(identity, vec![counted(7, 0..1)])), [0, 0]);
    assert_eq!(identities.map(|identity| life(identity, Vec::new())), [1, 1]);
}

#[test]
#[should_panic(expected = "one builder wrote over the other's vote")]
fn known_issue_09_two_builders_with_no_identity_do_not_write_over_each_other() {
    let (folder, node) = Handle::idle();
    // Both are running before either has a vote.
    let mut writers = [(); 2].map(|()| Recent::new(folder.path(), node.network(), None).1);
    writers.iter_mut().for_each(|writer| assert!(writer.read().votes.is_empty()));
    for (seat, writer) in (0..).zip(&mut writers) {
        writer.write_votes(Slot(7), &[counted(7, seat..seat + 1)]).unwrap();
    }
    let left = life(folder.path(), node.network(), &[], &[]);
    assert_eq!(left.votes.len(), 2, "one builder wrote over the other's vote");
}

#[tokio::test]
#[should_panic(expected = "confirmed, and lost by a restart")]
async fn known_issue_09_a_vote_that_is_confirmed_beside_a_slow_disk_outlives_a_kill() {
    let (folder, node) = Handle::idle();
    // Its thread gets to no job before the kill, as when a first start's folders are still being synced.
    let (recent, _stalled) = Recent::new(folder.path(), node.network(), None);
    let reply = tokio::time::timeout(20 * PATIENCE, recent.keep_votes(vec![counted(7, 0..1)]));
    let is_confirmed = reply.await.is_ok();
    let left = life(folder.path(), node.network(), &[], &[]);
    assert!(!is_confirmed || left.votes.len() == 1, "confirmed, and lost by a restart");
}
