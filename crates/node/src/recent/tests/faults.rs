//! What is left after a disk that fails for a while, a power cut, and several restarts.

use std::collections::BTreeSet;

use super::*;

fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(30), "{what}");
        thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn a_slot_and_names_that_could_not_be_written_are_once_the_disk_is_well() {
    let (folder, node) = Handle::idle();
    let identity = Some(node.peer_id());
    let (recent, writer) = Recent::new(folder.path(), node.network(), identity);
    let in_the_way = folder.path().join("recent");
    fs::write(&in_the_way, "").unwrap();
    thread::spawn(move || writer.run(oneshot::channel().0));
    recent.keep_slot(Slot(7), aggregates(7));
    recent.keep_names(Slot(7), &RoaringBitmap::from([3]));
    let (writing, tried) = oneshot::channel();
    recent.send(1, Job::Votes(vec![counted(7, 0..1)], writing));
    assert!(tried.blocking_recv().is_err());

    fs::remove_file(in_the_way).unwrap();
    wait_until("they were never written", || {
        let left = Recent::new(folder.path(), node.network(), identity).1.read();
        left.slots == [(Slot(7), aggregates(7))] && left.names == [(Slot(7), RoaringBitmap::from([3]))]
    });
}

#[test]
fn a_slot_that_a_stop_cut_short_outlasts_the_slots_of_later_lives() {
    let (folder, node) = Handle::idle();
    for slot in 7..20 {
        let ((recent, writer), (tell, left)) =
            (Recent::new(folder.path(), node.network(), None), oneshot::channel());
        let life = thread::spawn(move || writer.run(tell));
        left.blocking_recv().unwrap();
        recent.keep_served(Slot(slot), None, [&first_of(0, 5)]);
        drop(recent);
        life.join().unwrap();
    }
    let served = life(folder.path(), node.network(), &[], &[]).served;
    assert_eq!(BTreeSet::from_iter(served.iter().map(|(slot, _)| slot.0)), BTreeSet::from_iter(7..20));
}

#[test]
fn slots_and_names_that_nobody_reads_soon_outlive_a_power_cut() {
    let (folder, node) = Handle::idle();
    let (recent, platter) = on_a_platter(folder.path(), node.network());
    recent.keep_slot(Slot(7), aggregates(7));
    recent.keep_names(Slot(7), &RoaringBitmap::from([3]));
    wait_until("they were never synced", || {
        let left = platter.lock().left(node.network());
        (left.slots.len(), left.names.len()) == (1, 1)
    });
}

#[tokio::test]
async fn a_reader_waits_until_what_it_gets_outlives_a_power_cut_or_the_disk_has_had_its_time() {
    // A busy machine may use up the patience, but not each time.
    for _ in 0..300 {
        let (folder, node) = Handle::idle();
        let (recent, platter) = on_a_platter(folder.path(), node.network());
        assert!(recent.keep_votes(vec![counted(7, 0..1)]).await);
        let began = Instant::now();
        recent.keep_slot(Slot(6), aggregates(6));
        recent.keep_served(Slot(7), None, [&first_of(0, 5)]);
        recent.aggregates_written().await;
        let (waited, left) = (began.elapsed(), platter.lock().left(node.network()));
        assert!((left.slots.len(), left.served.len()) == (1, 1) || waited >= READERS_PATIENCE);
        if waited < READERS_PATIENCE {
            return;
        }
    }
    panic!("no reader was answered before its patience ran out");
}

#[test]
fn a_file_that_cannot_be_opened_keeps_no_other_from_being_written() {
    let (folder, node) = Handle::idle();
    for name in ["aggregates-2", "votes-1"] {
        fs::create_dir_all(folder.path().join("recent/builder").join(name)).unwrap();
    }
    let slots = Vec::from_iter(0..9);
    life(folder.path(), node.network(), &Vec::from_iter(slots.iter().map(|it| counted(*it, 0..1))), &slots);
    let left = life(folder.path(), node.network(), &[], &[]);
    assert_eq!(Vec::from_iter(left.slots.iter().map(|(slot, _)| slot.0)), slots);
    assert_eq!(Vec::from_iter(left.votes.iter().map(|it| it.data().slot.0)), [7, 8]);
}

#[tokio::test]
async fn a_stop_ends_the_writer_with_all_written_though_the_nodes_handle_lives_on() {
    let (folder, node) = Handle::idle();
    let (recent, writer) = Recent::new(folder.path(), node.network(), None);
    let writing = thread::spawn(move || writer.run(oneshot::channel().0));
    recent.keep_slot(Slot(7), aggregates(7));
    recent.stop(async {}).await;
    wait_until("it never ended", || writing.is_finished());
    assert!(life(folder.path(), node.network(), &[], &[]).slots == [(Slot(7), aggregates(7))]);
}
