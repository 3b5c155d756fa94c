use super::*;
use crate::column::handover::Lane;
use crate::column::verify::{Entry, Haste, Queue, Taken};

fn push(queue: &mut Queue, lane: Lane, from: Peer, run: Range<u16>) {
    let waiting = Waiting { from: Source::Peer(from), ..answer_from(0, run) };
    queue.push(lane, Entry::Votes(waiting), at(0)).unwrap();
}

fn job(queue: &mut Queue) -> Vec<Waiting> {
    let mut job = Vec::new();
    queue.fill_job(at(0), false, |entry| {
        job.extend(if let Entry::Votes(waiting) = entry { Some(waiting) } else { None });
        Taken::Costs(1)
    });
    job
}

#[test]
fn a_flood_of_totals_neither_delays_originals_nor_is_checked_with_strangers() {
    let mut queue = Queue::default();
    (0..1000).for_each(|seat| push(&mut queue, Lane::Totals, peer(1), seat..seat + 1));
    push(&mut queue, Lane::Unexpected, Peer::Guest(2), 0..1);
    push(&mut queue, Lane::Gather, peer(3), 0..1);
    let senders: Vec<_> = job(&mut queue).into_iter().map(|it| it.from).collect();
    assert_eq!(senders[0], Source::Peer(peer(3)));
    assert!(senders.len() < 1000 && !senders.contains(&Source::Peer(Peer::Guest(2))));
}

#[test]
fn a_sum_replaces_only_its_own_senders_older_one() {
    let mut queue = Queue::default();
    for (from, run) in [(1, 0..4), (2, 0..5), (1, 0..9)] {
        push(&mut queue, Lane::Totals, peer(from), run);
    }
    let mut sizes: Vec<_> = seats_of(job(&mut queue)).iter().map(Seats::len).collect();
    sizes.sort_unstable();
    assert_eq!(sizes, [5, 9]);
}

#[test]
fn from_the_last_call_on_a_job_of_spare_work_is_short() {
    let [before, after] = [Haste::Owed, Haste::Totals].map(|haste| {
        let mut queue = Queue::default();
        (0..1000).for_each(|seat| push(&mut queue, Lane::Spare, peer(1), seat..seat + 1));
        queue.press(haste);
        job(&mut queue).len()
    });
    assert_eq!(4 * after, before);
}
