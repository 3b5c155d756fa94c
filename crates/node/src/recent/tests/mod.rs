use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::PathBuf;
use std::time::SystemTime;
use std::{io, thread};

use protocol::{BatchProof, CommitteeIndex, Form, Homes, Message, Shape, SlotView, Time, Topology, Value};
use types::{AttestationData, Bitlist, NodeId, Seat, Seats, ValidatorIndex};

use super::files::Files;
use super::records::KeptSlot;
use super::writer::SLOTS_OF_VOTES;
use super::*;
use crate::{Handle, KEPT_SLOTS, identity};

mod faults;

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

fn no_aggregates() -> Ended {
    Ended { aggregates: Arc::new([]), committees: None, is_witnessed: false }
}

fn aggregates(slot: u64) -> Ended {
    let (value, bits) = (counted(slot, 0..1).1.value.clone(), Bitlist::from_positions(8, [1, 5]));
    let aggregates = [Best { committee: 0, value, bits, signature: [4; 96] }].into();
    Ended { aggregates, committees: Some(Hash256::repeat_byte(5)), is_witnessed: true }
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
fn a_batch_inside_another_and_one_that_was_refused_come_back_once_each() {
    let (folder, node) = Handle::idle();
    let (recent, writer) = Recent::new(folder.path(), node.network(), None);
    let batches = [0..3, 0..2, 2..5, 2..5].map(|seats| counted(7, seats));
    for _ in 0..2 {
        recent.note_votes(batches[..2].to_vec());
        recent.note_refused(batches[2..3].to_vec());
    }
    (0..2).for_each(|_| recent.note_votes(batches[3..].to_vec()));
    drop(recent);
    writer.run(oneshot::channel().0);
    let back = life(folder.path(), node.network(), &[], &[]).votes;
    assert_eq!(Vec::from_iter(back.iter().map(KeptVote::is_refused)), [false, false, true, false]);
    assert!(back.iter().zip(&batches).all(|(vote, (view, it))| vote.message(view).unwrap() == **it));
}

/// Batches inside a counted one get a 200 unchecked, so anyone who reaches the API can make them up.
fn flood_of_pieces() -> impl Iterator<Item = Counted> {
    let (view, inner) = counted(7, 1..3);
    let made_up = move |byte| (view.clone(), Arc::new(Message { signature: [byte; 96], ..(*inner).clone() }));
    [counted(7, 0..3)].into_iter().chain((0..200).map(made_up))
}

fn comes_back_after_a_flood_of_pieces(vote: Counted) -> bool {
    let ((folder, node), view) = (Handle::idle(), vote.0.clone());
    let votes = flood_of_pieces().chain([vote.clone()]);
    life(folder.path(), node.network(), &Vec::from_iter(votes), &[]);
    let back = life(folder.path(), node.network(), &[], &[]).votes;
    assert!(back.len() < 50);
    back.iter().any(|it| it.message(&view).unwrap() == *vote.1)
}

#[test]
fn a_flood_of_pieces_fills_no_disk_and_keeps_out_no_new_vote() {
    assert!(comes_back_after_a_flood_of_pieces(counted(7, 3..5)));
}

#[test]
fn a_piece_that_the_core_has_used_is_written_however_many_came_before_it() {
    let ((folder, node), piece) = (Handle::idle(), counted(7, 0..2));
    let (recent, writer) = Recent::new(folder.path(), node.network(), None);
    recent.note_votes(flood_of_pieces().chain([piece.clone()]).collect());
    (0..2).for_each(|_| recent.note_checked(piece.clone()));
    drop(recent);
    writer.run(oneshot::channel().0);
    let back = life(folder.path(), node.network(), &[], &[]).votes;
    assert!(back.len() < 50);
    assert_eq!(back.iter().filter(|it| it.message(&piece.0).unwrap() == *piece.1).count(), 1);
}

#[test]
fn two_long_epochs_outlast_a_restart() {
    let (folder, node) = Handle::idle();
    let mut network = node.network().clone();
    network.spec.slots_per_epoch = 45;
    for slots in [0..50, 50..100].map(Vec::from_iter) {
        life(folder.path(), &network, &[], &slots);
    }
    let left = life(folder.path(), &network, &[], &[]);
    assert!(left.slots.iter().map(|(slot, _)| slot.0).eq(10..100));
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
    assert!(recent.keep_votes_or(vec![counted(7, 0..1)], async { true }).await);
    (0..1000).for_each(|slot| recent.keep_slot(Slot(slot), no_aggregates()));
    assert_eq!(never_run.jobs.try_iter().count(), 2);
    let mut waiting = Vec::new();
    let note = |slot: Slot, _: &Ended| {
        waiting.push(slot.0);
        Ok(())
    };
    never_run.desk.backlog.slots.write(note).unwrap();
    assert_eq!(waiting, Vec::from_iter(1000 - KEPT_SLOTS as u64..1000));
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
    while recent.keep_votes_or(vec![counted(7, 0..1)], async { true }).now_or_never() != Some(true) {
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
fn two_builders_with_no_identity_do_not_write_over_each_other() {
    let (folder, node) = Handle::idle();
    // Both are running before either has a vote.
    let mut writers = [(); 2].map(|()| Recent::new(folder.path(), node.network(), None).1);
    writers.iter_mut().for_each(|writer| assert!(writer.read().votes.is_empty()));
    for (seat, writer) in (0..).zip(&mut writers) {
        writer.write_votes(Slot(7), &[counted(7, seat..seat + 1)], Kind::Confirmed).unwrap();
    }
    let left = life(folder.path(), node.network(), &[], &[]);
    assert_eq!(left.votes.len(), 2, "one builder wrote over the other's vote");
}

#[tokio::test]
async fn a_vote_that_is_confirmed_beside_a_slow_disk_outlives_a_kill() {
    let (folder, node) = Handle::idle();
    // Its thread gets to no job before the kill, as when a first start's folders are still being synced.
    let (recent, _stalled) = Recent::new(folder.path(), node.network(), None);
    let reply = tokio::time::timeout(20 * PATIENCE, recent.keep_votes(vec![counted(7, 0..1)]));
    let is_confirmed = reply.await.is_ok();
    let left = life(folder.path(), node.network(), &[], &[]);
    assert!(!is_confirmed || left.votes.len() == 1, "confirmed, and lost by a restart");
}

#[test]
fn a_builder_that_comes_back_to_another_ones_folder_serves_no_less_than_it_did() {
    let (folder, node) = Handle::idle();
    let mut writers = [(); 2].map(|()| Recent::new(folder.path(), node.network(), None).1);
    for (writer, all) in writers.iter_mut().zip([no_aggregates(), aggregates(7)]) {
        writer.read();
        writer.slots.replace(Slot(7), &KeptSlot::from(&all)).unwrap();
    }
    drop(writers);
    assert_eq!(life(folder.path(), node.network(), &[], &[]).slots, [(Slot(7), aggregates(7))]);
}

/// What a power cut would leave: the names that were in the folder when that was synced, and each file as it was synced.
#[derive(Default)]
struct Platter {
    names: Vec<PathBuf>,
    files: BTreeMap<PathBuf, Vec<u8>>,
    is_failing: bool,
    /// Where the lines begin and end that a failed sync has dropped. No later sync writes them.
    dropped: Vec<std::ops::Range<usize>>,
}

impl Platter {
    fn sync(&mut self, path: &Path) -> io::Result<()> {
        if path.is_dir() {
            self.names = path.read_dir()?.map(|entry| entry.unwrap().path()).collect();
            return Ok(());
        }
        let mut bytes = fs::read(path)?;
        if self.is_failing {
            self.dropped.push(self.files.get(path).map_or(0, Vec::len)..bytes.len());
            return Err(io::Error::other("the disk fails"));
        }
        self.dropped.iter().for_each(|lines| bytes[lines.clone()].fill(b'\n'));
        self.files.insert(path.into(), bytes);
        Ok(())
    }

    fn votes(&self, network: &Network) -> usize {
        self.left(network).votes.len()
    }

    /// What a node finds that starts on it.
    fn left(&self, network: &Network) -> Left {
        let copy = tempfile::tempdir().unwrap();
        let folder = copy.path().join("recent/builder");
        fs::create_dir_all(&folder).unwrap();
        for (path, bytes) in self.files.iter().filter(|(path, _)| self.names.contains(path)) {
            fs::write(folder.join(path.file_name().unwrap()), bytes).unwrap();
        }
        life(copy.path(), network, &[], &[])
    }
}

fn on_a_platter(folder: &Path, network: &Network) -> (Recent, Arc<Mutex<Platter>>) {
    let ((recent, mut writer), platter) =
        (Recent::new(folder, network, None), Arc::<Mutex<Platter>>::default());
    for syncer in writer.syncers.iter_mut().flatten() {
        let disk = platter.clone();
        syncer.sync = Box::new(move |path| disk.lock().sync(path));
    }
    thread::spawn(move || writer.run(oneshot::channel().0));
    (recent, platter)
}

#[tokio::test]
async fn a_vote_that_is_confirmed_outlives_a_power_cut() {
    let (folder, node) = Handle::idle();
    let (recent, platter) = on_a_platter(folder.path(), node.network());
    for (before, (slot, seat)) in [(7, 0), (7, 1), (8, 0)].into_iter().enumerate() {
        assert!(recent.keep_votes(vec![counted(slot, seat..seat + 1)]).await);
        assert_eq!(platter.lock().votes(node.network()), before + 1);
    }
}

#[tokio::test]
async fn a_vote_whose_sync_failed_is_confirmed_only_by_a_peer_or_when_it_is_written_again() {
    let (folder, node) = Handle::idle();
    let (recent, platter) = on_a_platter(folder.path(), node.network());
    platter.lock().is_failing = true;
    assert!(!recent.keep_votes(vec![counted(7, 0..1)]).await);
    platter.lock().is_failing = false;
    assert!(recent.keep_votes(vec![counted(7, 0..1)]).await);
    assert_eq!(platter.lock().votes(node.network()), 1);
    platter.lock().is_failing = true;
    assert!(recent.keep_votes_or(vec![counted(7, 1..2)], async { true }).await);
}

#[tokio::test]
#[ignore = "long"]
async fn a_disk_that_hangs_confirms_nothing_and_keeps_only_the_first_client_waiting() {
    let (folder, node) = Handle::idle();
    let (recent, _never_run) = Recent::new(folder.path(), node.network(), None);
    for longest in [6 * LONGEST_WAIT, LONGEST_WAIT - PATIENCE] {
        assert_eq!(timeout(longest, recent.keep_votes(vec![counted(7, 0..1)])).await, Ok(false));
    }
}

#[test]
fn the_oldest_slots_give_way_though_a_copy_has_lost_the_files_times() {
    let (folder, node) = Handle::idle();
    for slots in [0..35, 35..70] {
        life(folder.path(), node.network(), &[], &Vec::from_iter(slots));
    }
    for number in 0..KEPT_SLOTS {
        let file = File::open(folder.path().join(format!("recent/builder/aggregates-{number}"))).unwrap();
        file.set_modified(std::time::UNIX_EPOCH + Duration::from_secs(1000 + number as u64)).unwrap();
    }
    life(folder.path(), node.network(), &[], &[70, 71]);
    let left = life(folder.path(), node.network(), &[], &[]);
    assert_eq!(Vec::from_iter(left.slots.iter().map(|(slot, _)| slot.0)), Vec::from_iter(8..72));
}

#[test]
fn the_oldest_slots_give_way_though_one_life_could_not_read_the_files() {
    let folder = tempfile::tempdir().unwrap();
    let (path, aside) = (folder.path().join("recent"), folder.path().join("aside"));
    let files = || Files::new(path.clone(), "aggregates", 4, b"owner");
    let write = |mut files: Files, slots: std::ops::Range<u64>| {
        slots.for_each(|slot| files.replace(Slot(slot), &slot).unwrap());
    };
    write(files(), 0..6);
    // A folder opens and has a time, but cannot be read.
    fs::rename(&path, &aside).unwrap();
    for (number, slot) in [4, 5, 2, 3].into_iter().enumerate() {
        let unreadable = path.join(format!("aggregates-{number}"));
        fs::create_dir_all(&unreadable).unwrap();
        let written = std::time::UNIX_EPOCH + Duration::from_secs(1000 + slot);
        File::open(unreadable).unwrap().set_modified(written).unwrap();
    }
    let mut second = files();
    assert!(second.read::<u64>().is_empty());
    fs::remove_dir_all(&path).unwrap();
    fs::rename(&aside, &path).unwrap();
    write(second, 6..7);
    let mut third = files();
    third.read::<u64>();
    write(third, 7..8);
    assert_eq!(Vec::from_iter(files().read::<u64>().into_iter().map(|(_, slot)| slot)), [4, 5, 6, 7]);
}

/// Starts a life that cannot read the files of these slots. Each file was written as many seconds after `began` as its slot.
fn start_without(folder: &Path, slots: &[u64], began: SystemTime) -> Files {
    let path = |slot: u64| folder.join(format!("aggregates-{}", slot % 4));
    let aside = |slot| path(slot).with_extension("aside");
    for &slot in slots {
        // A folder opens and has a time, but cannot be read.
        fs::rename(path(slot), aside(slot)).unwrap();
        fs::create_dir(path(slot)).unwrap();
        File::open(path(slot)).unwrap().set_modified(began + Duration::from_secs(slot)).unwrap();
    }
    let mut life = Files::new(folder.into(), "aggregates", 4, b"owner");
    life.read::<u64>();
    for &slot in slots {
        fs::remove_dir(path(slot)).unwrap();
        fs::rename(aside(slot), path(slot)).unwrap();
    }
    life
}

fn write_dated(mut life: Files, slots: std::ops::Range<u64>, began: SystemTime) {
    for slot in slots {
        life.replace(Slot(slot), &slot).unwrap();
        let file = File::open(life.path_of(Slot(slot)).unwrap()).unwrap();
        file.set_modified(began + Duration::from_secs(slot)).unwrap();
    }
}

fn slots_in(folder: &Path) -> Vec<u64> {
    Files::new(folder.into(), "aggregates", 4, b"owner")
        .read::<u64>()
        .into_iter()
        .map(|(_, slot)| slot)
        .collect()
}

#[test]
fn a_file_that_alone_cannot_be_read_keeps_its_turn() {
    for unread in 2..6 {
        let (folder, began) = (tempfile::tempdir().unwrap(), std::time::UNIX_EPOCH);
        write_dated(start_without(folder.path(), &[], began), 0..6, began);
        write_dated(start_without(folder.path(), &[unread], began), 6..7, began);
        assert_eq!(slots_in(folder.path()), [3, 4, 5, 6], "if that of slot {unread} could not be read");
    }
}

#[test]
fn the_order_outlasts_a_second_start_that_reads_nothing_under_a_clock_that_was_put_back() {
    // The earlier lives had a clock that was an hour ahead of this one.
    let (folder, began) = (tempfile::tempdir().unwrap(), SystemTime::now() + Duration::from_secs(3600));
    write_dated(start_without(folder.path(), &[], began), 0..4, began);
    let mut second = start_without(folder.path(), &[0, 1, 2, 3], began);
    second.serial = began.duration_since(std::time::UNIX_EPOCH).unwrap().as_micros() as u64;
    write_dated(second, 4..6, began);
    write_dated(start_without(folder.path(), &[2, 3, 4, 5], began), 6..7, began);
    assert_eq!(slots_in(folder.path()), [3, 4, 5, 6]);
}

#[test]
fn a_slot_that_an_earlier_release_wrote_is_read_and_is_not_taken_for_witnessed() {
    use ssz::{Decode, Encode};
    for ended in [no_aggregates(), aggregates(3)] {
        // It had no byte for that after its two offsets.
        let mut older = KeptSlot::from(&ended).as_ssz_bytes();
        older.remove(8);
        for offset in older[..8].chunks_mut(4) {
            let lower = u32::from_ssz_bytes(offset).unwrap() - 1;
            offset.copy_from_slice(&lower.to_le_bytes());
        }
        let read = Ended::from(KeptSlot::from_ssz_bytes(&older).unwrap());
        assert_eq!(read, Ended { is_witnessed: false, ..ended });
    }
}

/// An aggregate of the first so many of a large committee.
fn first_of(committee: CommitteeIndex, voters: usize) -> Best {
    Best { committee, bits: Bitlist::from_positions(2048, 0..voters), ..aggregates(7).aggregates[0].clone() }
}

#[test]
fn what_was_served_comes_back_whole_from_little_room_however_often_it_grew() {
    let (folder, node) = Handle::idle();
    let serve = |slot, readings: &mut dyn Iterator<Item = Vec<Best>>| {
        let (recent, mut writer) = Recent::new(folder.path(), node.network(), None);
        writer.read();
        for reading in readings {
            recent.keep_served(Slot(slot), None, &reading);
            writer.write_served().unwrap();
        }
    };
    serve(6, &mut [vec![first_of(0, 1)]].into_iter());
    serve(7, &mut [vec![first_of(9, 5)]].into_iter());
    // Some 12 MB of lines, none of which is about the committee that the last life served.
    serve(7, &mut (1..=2048).map(|voters| (0..8).map(|committee| first_of(committee, voters)).collect()));
    let served = life(folder.path(), node.network(), &[], &[]).served;
    let served = Vec::from_iter(served.into_iter().map(|(slot, it)| (slot.0, it.aggregates.to_vec())));
    let last = Vec::from_iter((0..8).map(|committee| first_of(committee, 2048)).chain([first_of(9, 5)]));
    assert_eq!(served, [(6, vec![first_of(0, 1)]), (7, last)]);
    let files = fs::read_dir(folder.path().join("recent/builder")).unwrap();
    assert!(files.map(|it| it.unwrap().metadata().unwrap().len()).sum::<u64>() < 3 << 20);
}

#[tokio::test]
async fn readers_wait_once_for_a_disk_that_hangs_and_queue_one_write() {
    let (folder, node) = Handle::idle();
    let (recent, never_run) = Recent::new(folder.path(), node.network(), None);
    let began = Instant::now();
    recent.keep_served(Slot(7), None, [&first_of(0, 1)]);
    timeout(Duration::from_secs(20), recent.aggregates_written()).await.unwrap();
    assert!(began.elapsed() >= READERS_PATIENCE, "it was served before it was written");
    for voters in 2..100 {
        recent.keep_served(Slot(7), None, [&first_of(0, voters)]);
        assert!(recent.aggregates_written().now_or_never().is_some());
    }
    assert_eq!(never_run.jobs.try_iter().count(), 1);
}

/// A lone node confirmed five singles in slot 0. In slot 1 it confirmed a batch, refused one that overlaps it, confirmed a
/// single, and was killed.
#[test]
fn a_folder_that_release_0_1_0_wrote_opens_whole() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/recent/written-by-0.1.0");
    let network = Network::load(&folder.join("network.toml")).unwrap();
    let left = Recent::new(&folder, &network, Some(network.roster.nodes()[0].peer_id)).1.read();

    let votes =
        left.votes.iter().map(|it| (it.data().slot.0, Vec::from_iter(it.validators()), it.is_refused()));
    let singles = (0..5).map(|validator| (0, vec![validator], false));
    let others = [(1, vec![0, 1, 2], false), (1, vec![2, 3, 4], true), (1, vec![7], false)];
    assert_eq!(Vec::from_iter(votes), Vec::from_iter(singles.chain(others)));

    let [(Slot(0), Ended { aggregates, committees: None, is_witnessed: true })] = &left.slots[..] else {
        panic!("slot 0 is not as it was written: {:?}", left.slots)
    };
    let root =
        bls::Message::hash(network.spec.vote_root(&network.development.value(&network.spec, Slot(0), 0)));
    let sum = bls::SecretKey::sum(&Vec::from_iter((0..5).map(bls::SecretKey::interop))).unwrap().sign(&root);
    assert_eq!(
        Vec::from_iter(aggregates.iter().map(|it| (it.bits.count(), it.signature))),
        [(5, sum.to_bytes())]
    );
}
