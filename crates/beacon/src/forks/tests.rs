use types::Epoch;

use super::*;

fn forks(epochs: &[Epoch]) -> Vec<Fork> {
    let fork = |(at, &epoch)| Fork {
        name: "fulu".into(),
        epoch,
        version: [at, 0, 0, 0].into(),
        deadlines: <_>::default(),
    };
    Vec::from_iter((0..).zip(epochs).map(fork))
}

/// The epochs of our forks in epoch 10, after hearing of each beacon node's and the epoch of its head.
fn learnt(ours: &[Epoch], nodes: &[(&[Epoch], Epoch)]) -> Vec<Epoch> {
    learnt_over(0, ours, nodes)
}

/// The same, if each is heard this many slots after the one before.
fn learnt_over(slots: u64, ours: &[Epoch], nodes: &[(&[Epoch], Epoch)]) -> Vec<Epoch> {
    let word =
        |(rank, (epochs, head)): (usize, &(_, Epoch))| (320 + slots * rank as u64, rank, *epochs, 32 * head);
    learnt_from(ours, &Vec::from_iter(nodes.iter().enumerate().map(word)))
}

/// The same from words of `(slot, rank, epochs of its forks, slot of its head)`.
fn learnt_from(ours: &[Epoch], words: &[(u64, usize, &[Epoch], u64)]) -> Vec<Epoch> {
    let (spec, mut all) = (Spec { forks: forks(ours).into(), ..Spec::ethereum(1) }, Schedules::default());
    for &(now, rank, epochs, head) in words {
        all.hear(
            &spec,
            Slot(now),
            rank,
            Schedule { forks: forks(epochs), head_slot: Slot(head), is_last: false },
        );
    }
    spec.forks.to_vec().iter().map(|fork| fork.epoch).collect()
}

#[test]
fn the_first_synced_node_adds_and_moves_forks_and_a_spare_does_not() {
    assert_eq!(learnt(&[0], &[(&[0, 20], 10)]), [0, 20]);
    assert_eq!(learnt(&[0], &[(&[0, 5], 10)]), [0, 5]);
    assert_eq!(learnt(&[0, 20], &[(&[0, 30], 10)]), [0, 30]);
    assert_eq!(learnt(&[0, 5], &[(&[0, 30], 10), (&[0, 5], 10)]), [0, 30]);
    assert_eq!(learnt(&[0], &[(&[0], 10), (&[0, 5], 10)]), [0]);
}

#[test]
fn blocks_tell_a_missed_upgrade_from_a_fork_that_was_called_off() {
    assert_eq!(learnt(&[0, 20], &[(&[0], 10)]), [0, 20]);
    assert_eq!(learnt(&[0, 5], &[(&[0], 4)]), [0, 5]);
    assert_eq!(learnt(&[0], &[(&[0], 4), (&[0, 5], 10)]), [0, 5]);
    assert_eq!(learnt(&[0, 5], &[(&[0], 10)]), [0]);
    assert_eq!(learnt(&[0, 5], &[(&[0], 10), (&[0, 5], 4)]), [0]);
}

#[test]
fn a_node_that_missed_an_upgrade_and_has_blocks_of_its_own_does_not_win_by_answering_first() {
    assert_eq!(learnt(&[0, 5], &[(&[0], 10), (&[0, 5], 10)]), [0, 5]);
}

#[test]
fn a_first_node_that_is_far_behind_on_another_fork_is_left_until_it_is_well_ahead() {
    for (firsts, spares) in [(&[0][..], &[0, 5][..]), (&[0, 5], &[0, 99]), (&[0, 5], &[0])] {
        let words =
            [(175, 0, firsts, 160), (175, 1, spares, 175), (176, 0, firsts, 160), (176, 1, spares, 176)];
        let later = [(177, 1, spares, 176), (177, 0, firsts, 177)];
        let words = [&words[..], &later].concat();
        assert_eq!([2, 4, 6].map(|count| learnt_from(firsts, &words[..count])), [firsts, spares, spares]);
        // The first then gets every block, and the spare every third.
        let both = (178..186).flat_map(|now| [(now, 1, spares, now / 3 * 3), (now, 0, firsts, now)]);
        assert_eq!(learnt_from(firsts, &[words, both.collect()].concat()), firsts);
    }
}

#[test]
fn a_first_node_is_not_left_for_the_blocks_that_came_while_it_was_away() {
    assert_eq!(learnt_from(&[0], &[(200, 0, &[0, 99], 200), (220, 1, &[0, 5], 220)]), [0, 99]);
}

#[test]
fn a_fork_that_the_first_node_withdraws_is_dropped_unless_only_those_who_have_it_get_blocks() {
    let (with, without) = (&[0, 5][..], &[0][..]);
    let words = [(150, 0, with, 150), (150, 1, with, 150), (159, 0, without, 159), (161, 1, with, 161)];
    assert_eq!([3, 4].map(|count| learnt_from(with, &words[..count])), [without, with]);
    assert_eq!(learnt_from(with, &[words[0], words[1], (151, 1, without, 151)]), with);
}

#[test]
fn a_fork_that_one_block_of_a_spare_has_brought_goes_to_the_side_with_more_blocks() {
    let (with, without) = (&[0, 5][..], &[0][..]);
    let heads = [(0, 159), (1, 160), (0, 161), (0, 162), (1, 163), (1, 164)];
    let words = heads.map(|(rank, head): (usize, u64)| (head.max(161), rank, [without, with][rank], head));
    let learnt = [2, 3, 4, 5, 6].map(|count| learnt_from(without, &words[..count]));
    assert_eq!(learnt, [with, with, without, without, with]);
}

#[test]
fn a_spare_decides_once_the_first_has_been_silent_for_an_epoch() {
    let nodes: [(&[Epoch], Epoch); 2] = [(&[0, 30], 10), (&[0, 5], 10)];
    assert_eq!([32, 33].map(|slots| learnt_over(slots, &[0], &nodes)), [[0, 30], [0, 5]]);
}

/// Pairs of schedules that part in slot 160: a missed upgrade, withdrawal, postponement, and earlier date. The last share a later fork.
const RIVALS: [(&[Epoch], &[Epoch]); 5] = [
    (&[0], &[0, 5]),
    (&[0, 5], &[0]),
    (&[0, 5], &[0, 99]),
    (&[0, 99], &[0, 5]),
    (&[0, 5, 500], &[0, 99, 500]),
];

/// Whose schedule holds when the votes are due, in each slot from 160 on. In `blocks`, the `f`irst has one, the `s`pare, `b`oth
/// or neither. In a slot with a capital the first does not answer.
fn assert_holders(blocks: &str, holders: &str) {
    for (firsts, spares) in RIVALS {
        let (spec, mut all) =
            (Spec { forks: forks(firsts).into(), ..Spec::ethereum(1) }, Schedules::default());
        let (mut heads, mut found) = ([Slot(158); 2], String::new());
        for (now, block) in (159..).map(Slot).zip(format!("b{blocks}").chars()) {
            for (is_last, rank) in [(false, 0), (false, 1), (true, 1), (true, 0)] {
                if is_last && ["fbFB", "sbSB"][rank].contains(block) {
                    heads[rank] = now;
                }
                let schedule =
                    Schedule { forks: forks([firsts, spares][rank]), head_slot: heads[rank], is_last };
                if rank == 1 || !block.is_uppercase() {
                    all.hear(&spec, now, rank, schedule);
                }
            }
            found.push(if spec.forks.to_vec() == forks(firsts) { 'f' } else { 's' });
        }
        assert_eq!(&found[1..], holders, "{blocks}: {firsts:?} against {spares:?}");
    }
}

#[test]
fn blocks_decide_from_the_slot_in_which_any_two_schedules_part() {
    assert_holders("ssss", "ssss");
    assert_holders("--s-s", "ffsss");
    assert_holders("fsssfs", "ffssss");
    assert_holders("sfffsf", "sfffff");
}

#[test]
fn a_first_node_whose_chain_goes_on_is_not_left_for_an_empty_slot_or_an_outage() {
    assert_holders("bsbbssbb", "ffffffff");
    assert_holders("bbBBBBBBbb", "ffffssssff");
}

#[test]
fn one_whose_chain_has_ended_is_left_within_16_slots() {
    assert_holders(&["b".repeat(40), "s".repeat(16)].concat(), &["f".repeat(55), "s".into()].concat());
}

#[test]
fn a_stuck_first_node_does_not_hand_its_schedule_to_a_rival_while_another_has_blocks_under_it() {
    let (ours, other) = (&[0, 5][..], &[0, 99][..]);
    assert_eq!(learnt_from(ours, &[(170, 0, ours, 150), (170, 1, other, 165), (170, 2, ours, 169)]), ours);
}

#[test]
fn a_fork_that_no_node_has_is_in_doubt_until_a_block() {
    let (spec, mut all) = (Spec { forks: forks(&[0, 5]).into(), ..Spec::ethereum(1) }, Schedules::default());
    for (now, head, count, is_doubted) in [
        (159, 159, 2, false),
        (160, 159, 1, true),
        (191, 159, 1, true),
        (192, 159, 1, true),
        (193, 193, 1, false),
    ] {
        all.hear(&spec, Slot(now), 0, Schedule { forks: forks(&[0]), head_slot: Slot(head), is_last: false });
        assert_eq!((spec.forks.to_vec().len(), all.doubted().is_some()), (count, is_doubted), "{now}");
    }
}

#[test]
fn a_fork_that_has_had_a_block_is_not_doubted_once_its_only_node_has_gone() {
    let (with, without) = (&[0, 5][..], &[0][..]);
    let learnt = |head| learnt_from(with, &[(161, 1, with, head), (200, 0, without, 159)]);
    assert_eq!([161, 159].map(learnt), [with, without]);
}

#[test]
fn a_first_node_that_has_been_away_for_over_an_epoch_decides_as_soon_as_it_is_back() {
    let (with, without) = (&[0, 5][..], &[0][..]);
    let words = [(162, 0, without, 162), (200, 1, with, 200), (204, 1, with, 204), (206, 0, without, 206)];
    assert_eq!([3, 4].map(|count| learnt_from(without, &words[..count])), [with, without]);
}

/// Takes a word of the first node, which lacks the fork of slot 160, or of the spare. Tells whether the fork then holds.
fn has_fork(all: &mut Schedules, spec: &Spec, (now, rank, head, is_last): (u64, usize, u64, bool)) -> bool {
    let forks = forks(&[0, 5][..=rank]);
    all.hear(spec, Slot(now), rank, Schedule { forks, head_slot: Slot(head), is_last });
    spec.forks.to_vec().len() == 2
}

#[test]
fn a_slot_that_has_been_decided_stays_so_though_votes_are_due_later_under_the_winner() {
    let (spec, mut all) = (Spec { forks: forks(&[0]).into(), ..Spec::ethereum(1) }, Schedules::default());
    let words = [(160, 0, 159, false), (160, 1, 160, false), (160, 0, 159, true), (160, 0, 159, false)];
    assert_eq!(words.map(|word| has_fork(&mut all, &spec, word)), [false, false, true, true]);
}

#[test]
fn a_rivals_recalled_blocks_count_only_beside_those_of_the_first_node() {
    for (firsts, wins) in [(&[170, 169, 168, 159][..], false), (&[170, 159], true)] {
        let (spec, mut all) = (Spec { forks: forks(&[0]).into(), ..Spec::ethereum(1) }, Schedules::default());
        let (now, words) = (Slot(172), [(172, 0, 170, true), (172, 1, 172, true)]);
        assert_eq!(words.map(|word| has_fork(&mut all, &spec, word)), [false; 2]);
        all.recall(now, 1, &[172, 171, 159].map(Slot), None);
        assert_eq!([0, 1].map(|rank| all.to_recall(&spec, now, rank)), [Some((Slot(160), None)), None]);
        assert!(!has_fork(&mut all, &spec, words[1]));
        all.recall(now, 0, &Vec::from_iter(firsts.iter().copied().map(Slot)), None);
        assert_eq!(has_fork(&mut all, &spec, words[0]), wins);
    }
}

#[test]
fn a_recall_that_was_cut_short_goes_on_where_it_ended_unless_the_node_has_been_away_since() {
    let (spec, mut all) = (Spec { forks: forks(&[0]).into(), ..Spec::ethereum(1) }, Schedules::default());
    _ = [(172, 0, 170, true), (172, 1, 172, true)].map(|word| has_fork(&mut all, &spec, word));
    let parent = Some(Hash256::repeat_byte(1));
    all.recall(Slot(172), 1, &[172, 171].map(Slot), parent);
    let next = [172, 173, 175].map(|now| all.to_recall(&spec, Slot(now), 1).unwrap().1);
    assert_eq!(next, [parent, parent, None]);
}
