//! Signers that share a record in a real etcd.
//!
//! They are a program of their own, since a child process holds its parent's locks for a moment, and would fail other tests.
#![cfg(test)]
#![allow(clippy::unwrap_used, reason = "a test that cannot be set up should stop")]

mod etcd;
mod health;
mod leavings;
mod members;
mod mixed;
mod proxy;
mod rig;
mod running;
mod sizes;
mod watch;

use bls::{SecretKey, Signature};
use sealcast_signer::Refusal;
use types::{AttestationData, FeedKind, Hash256, PublicKeyBytes, Slot, ValidatorIndex};

use self::etcd::{Etcd, wait_until};
use self::rig::{BALLOTS, KEYS, Rig, Sharer, settle};

const SOME: [ValidatorIndex; 3] = [ValidatorIndex(0), ValidatorIndex(1), ValidatorIndex(2)];

struct Pair {
    rig: Rig,
    etcd: Etcd,
    a: Sharer,
    b: Sharer,
}

fn key(validator: u32) -> PublicKeyBytes {
    (&SecretKey::interop(validator).public_key()).into()
}

fn refusal(mut answers: Vec<Result<Signature, Refusal>>) -> Option<Refusal> {
    answers.remove(0).err()
}

/// What it releases, as a node would get it, and the labels of its refusals.
fn cast(signer: &mut Sharer, own: &AttestationData) -> (Vec<types::WireAttestation>, Vec<&'static str>) {
    let mut sent = Vec::new();
    let refused = signer
        .cast_as_decided(own, &[], |data, ballots| sent.extend(ballots.iter().map(|it| it.to_wire(data))));
    (sent, refused.iter().map(|(why, _)| why.label()).collect())
}

fn hindrance(signer: &Sharer) -> Option<&'static str> {
    signer.store.hindrance().map(|why| why.label())
}

impl Pair {
    /// They start in slot 1 and number their keys in opposite orders. Slot 3 has just begun.
    fn new() -> Option<Self> {
        Self::on(FeedKind::Development)
    }

    fn on(feed: FeedKind) -> Option<Self> {
        let (rig, etcd) = (Rig::on(feed), Etcd::new()?);
        let mut a = rig.start(&etcd, 0..KEYS);
        // Or `b` would take the store's numbers, which are those of `a`.
        etcd.control(&["del", "--prefix", "sealcast/"]).unwrap();
        let b = rig.start(&etcd, (0..KEYS).rev());
        settle(&mut a);
        let mut pair = Pair { rig, etcd, a, b };
        (1..=3).for_each(|slot| pair.enter(slot));
        Some(pair)
    }

    fn enter(&mut self, slot: u64) {
        self.rig.enter(&mut self.a, Slot(slot));
        self.rig.enter(&mut self.b, Slot(slot));
    }

    fn value(&self, slot: u64, head: u32) -> AttestationData {
        self.rig.value(Slot(slot), head)
    }

    fn row(&self, name: &str) -> String {
        format!("sealcast/{}/{name}", self.rig.spec.genesis_validators_root)
    }

    fn head(&self) -> String {
        self.etcd.control(&["get", &self.row("head"), "--print-value-only"]).unwrap()
    }

    fn writes(&self) -> u64 {
        serde_json::from_str::<serde_json::Value>(&self.head()).unwrap()["writes"].as_u64().unwrap()
    }

    /// `a` votes in slot 5 with all keys but one, and the store then loses that.
    fn assert_bars(mut self, lose: impl FnOnce(&mut Self)) {
        settle(&mut self.b);
        self.enter(5);
        self.etcd.on_disk("cp -r data copy");
        let [first, second, next] = [self.value(5, 0), self.value(5, 1), self.value(7, 1)];
        let (spared, mut decided) = ([ValidatorIndex(KEYS - 1)], Vec::new());
        self.a.cast_as_decided(&first, &spared, |data, ballots| {
            decided.extend(ballots.iter().map(|it| it.to_wire(data)))
        });
        assert_eq!(decided.len(), KEYS as usize - 1);
        lose(&mut self);
        let unaware = cast(&mut self.b, &second).0;
        assert!(unaware.is_empty() || unaware == decided);
        settle(&mut self.b);
        self.rig.enter(&mut self.b, Slot(5));
        // If it has happened to see those votes, it remembers. Of the other key, seals and blocks it knows nothing.
        let (sent, refused) = cast(&mut self.b, &second);
        assert!(
            sent.is_empty() && matches!(refused[..], ["barred"] | ["below_marks", "barred"]),
            "{refused:?}"
        );
        assert_eq!(refusal(self.b.vote(&spared, &second)), Some(Refusal::Barred { first: Slot(6) }));
        assert_eq!(
            refusal(self.b.seal(&spared, Slot(6), 0, SOME[0])),
            Some(Refusal::Barred { first: Slot(7) })
        );
        assert_eq!(
            self.b.sign_block(&key(0), Slot(5), Hash256::ZERO),
            Err(Refusal::Barred { first: Slot(6) })
        );
        self.rig.enter(&mut self.b, Slot(7));
        assert_eq!(cast(&mut self.b, &next).0.len(), KEYS as usize);
    }
}

#[test]
fn signers_that_are_shown_different_heads_release_the_same_bytes_with_two_writes_a_slot() {
    let Some(mut pair) = Pair::new() else { return };
    let before = pair.writes();
    for slot in 4..14 {
        std::thread::scope(|scope| {
            for signer in [&mut pair.a, &mut pair.b] {
                scope.spawn(move || signer.preseal(Slot(slot)).unwrap());
            }
        });
        pair.enter(slot);
        let values = [pair.value(slot, 0), pair.value(slot, 1)];
        let [a, b] = std::thread::scope(|scope| {
            let voting = [(&mut pair.a, &values[0]), (&mut pair.b, &values[1])].map(|(signer, value)| {
                scope.spawn(move || {
                    signer.announce(Slot(slot), &[], drop).unwrap();
                    cast(signer, value)
                })
            });
            voting.map(|it| it.join().unwrap())
        });
        assert_eq!((a.0.len(), &a.1[..]), (BALLOTS, &[][..]));
        assert_eq!(a, b);
    }
    assert_eq!(pair.writes() - before, 2 * 10);
}

#[test]
fn a_chains_own_values_are_decided_once_too() {
    let Some(mut pair) = Pair::on(FeedKind::External) else { return };
    let [first, second] = [1, 2].map(|byte| AttestationData::own(Slot(3), Hash256::repeat_byte(byte)));
    let sent = cast(&mut pair.a, &first);
    assert_eq!(sent.0.len(), KEYS as usize);
    assert_eq!(cast(&mut pair.b, &second), sent);
    assert_eq!(refusal(pair.b.vote(&SOME[..1], &second)), Some(Refusal::DoubleVote));
    assert_eq!(hindrance(&pair.b), None);
}

#[test]
fn the_second_of_two_blocks_or_seals_is_refused_whichever_signer_is_asked() {
    let Some(Pair { mut a, mut b, etcd: _etcd, rig: _rig }) = Pair::new() else { return };
    let block = |signer: &mut Sharer, root| signer.sign_block(&key(1), Slot(3), Hash256::repeat_byte(root));
    let signed = block(&mut a, 1).unwrap();
    assert_eq!([block(&mut b, 2), block(&mut b, 1)], [Err(Refusal::DoubleBlock), Ok(signed)]);
    assert_eq!(refusal(b.seal(&SOME[..1], Slot(4), 0, SOME[1])), None);
    assert_eq!(refusal(a.seal(&SOME[..1], Slot(4), 0, SOME[2])), Some(Refusal::DoubleSeal));
}

#[test]
fn a_barred_signer_decides_nothing_and_signs_only_what_was_decided_since_it_came() {
    let Some(mut pair) = Pair::new() else { return };
    let value = pair.value(3, 0);
    let mut early = pair.rig.start(&pair.etcd, 0..KEYS);
    pair.rig.enter(&mut early, Slot(3));
    let before = pair.writes();
    assert_eq!(cast(&mut early, &value), (vec![], vec!["barred"]));
    assert_eq!((pair.writes(), hindrance(&early)), (before, Some("barred")));

    let sent = cast(&mut pair.a, &value);
    wait_until("it follows", || cast(&mut early, &pair.value(3, 1)) == sent);
    assert_eq!(hindrance(&early), Some("barred"));
    let mut late = pair.rig.start(&pair.etcd, 0..KEYS);
    pair.rig.enter(&mut late, Slot(3));
    assert_eq!(cast(&mut late, &value), (vec![], vec!["barred"]));
}

#[test]
fn a_store_that_is_restored_to_just_what_a_signer_last_saw_bars_it() {
    let Some(pair) = Pair::new() else { return };
    pair.assert_bars(|pair| {
        pair.etcd.stop();
        pair.etcd.on_disk("rm -r data && mv copy data");
        pair.etcd.start();
    });
}

#[test]
fn a_store_that_is_replaced_by_an_empty_one_bars_it() {
    let Some(pair) = Pair::new() else { return };
    pair.assert_bars(|pair| {
        pair.etcd.stop();
        pair.etcd.on_disk("rm -r data");
        pair.etcd.start();
    });
}

#[test]
fn a_running_store_that_is_emptied_bars_it() {
    let Some(pair) = Pair::new() else { return };
    pair.assert_bars(|pair| drop(pair.etcd.control(&["del", "--prefix", "sealcast/"]).unwrap()));
}

#[test]
fn a_running_store_that_is_given_its_old_rows_back_bars_it() {
    let Some(pair) = Pair::new() else { return };
    pair.assert_bars(|pair| {
        let head = pair.row("head");
        let now: serde_json::Value =
            serde_json::from_str(&pair.etcd.control(&["get", &head, "-w", "json"]).unwrap()).unwrap();
        let before = format!("--rev={}", now["header"]["revision"].as_u64().unwrap() - 1);
        let old = pair.etcd.control(&["get", &head, &before, "--print-value-only"]).unwrap();
        pair.etcd.control(&["del", "--prefix", &pair.row("slots/")]).unwrap();
        pair.etcd.control(&["put", &head, &old]).unwrap();
    });
}

/// So it looks to a signer that was paused while another wrote, and the old rows were put back.
#[test]
fn a_head_that_is_put_back_just_as_a_signer_last_saw_it_bars_it() {
    let Some(mut pair) = Pair::new() else { return };
    settle(&mut pair.b);
    pair.etcd.control(&["put", &pair.row("head"), &pair.head()]).unwrap();
    assert_eq!(cast(&mut pair.b, &pair.rig.value(Slot(3), 0)), (vec![], vec!["barred"]));
}

#[test]
fn members_may_restart_one_at_a_time_but_two_at_once_bar_the_signer() {
    let (rig, Some(mut members)) = (Rig::on(FeedKind::Development), Etcd::cluster::<3>()) else { return };
    let mut signer = rig.start_on(&members, 0..KEYS);
    rig.enter(&mut signer, Slot(1));
    for (slot, stopped, refused) in
        [(3, 0..1, None), (4, 1..2, None), (5, 2..3, None), (6, 0..2, Some("barred"))]
    {
        wait_until("all are back", || signer.store.survey().iter().all(|(_, failure)| failure.is_none()));
        rig.enter(&mut signer, Slot(slot));
        members[stopped.clone()].iter_mut().for_each(Etcd::stop);
        members[stopped].iter_mut().for_each(Etcd::start);
        settle(&mut signer);
        assert_eq!(cast(&mut signer, &rig.value(Slot(slot), 0)).1.pop(), refused);
    }
}

#[test]
fn without_the_store_nothing_is_signed_and_the_health_says_why() {
    let Some(mut pair) = Pair::new() else { return };
    let value = pair.value(3, 0);
    pair.etcd.stop();
    // The second would find the first's claims, if they had been kept.
    for _ in 0..2 {
        assert_eq!(cast(&mut pair.a, &value), (vec![], vec!["shared_record"]));
        pair.a.resend(Slot(3), |_, _| panic!("it was never written")).unwrap_or_default();
    }
    let why = pair.a.store.hindrance().unwrap().to_string();
    assert!(why.contains(&pair.etcd.url) && why.contains("refused"), "{why}");
}

#[test]
fn a_signer_is_not_ready_from_the_moment_that_its_store_is_back_though_it_has_yet_to_bar_itself() {
    let Some(mut pair) = Pair::new() else { return };
    let (first, second) = (pair.value(3, 0), pair.value(4, 0));
    assert!(cast(&mut pair.a, &first).1.is_empty());
    assert_eq!(hindrance(&pair.a), None);
    pair.etcd.stop();
    wait_until("it is gone", || hindrance(&pair.a) == Some("shared_record"));
    pair.etcd.start();
    wait_until("it is back", || hindrance(&pair.a) != Some("shared_record"));
    assert!(hindrance(&pair.a).is_some());
    pair.enter(4);
    assert_eq!(cast(&mut pair.a, &second), (vec![], vec!["barred"]));
}

#[test]
fn a_key_that_leaves_one_signer_stops_in_all_though_the_store_is_emptied_and_is_barred_when_it_is_back() {
    let Some(mut pair) = Pair::new() else { return };
    let vote = |pair: &mut Pair, slot| refusal(pair.b.vote(&SOME[1..2], &pair.rig.value(Slot(slot), 0)));
    assert_eq!(vote(&mut pair, 3), None);
    let history = pair.a.remove_keys(&[key(1)]).unwrap();
    assert_eq!(serde_json::json!(history)["data"][0]["signed_attestations"][0]["target_epoch"], "3");
    pair.enter(4);
    assert_eq!(vote(&mut pair, 4), Some(Refusal::Left));

    pair.etcd.control(&["del", "--prefix", "sealcast/"]).unwrap();
    [&mut pair.a, &mut pair.b].into_iter().for_each(settle);
    [4, 6].into_iter().for_each(|slot| pair.enter(slot));
    assert_eq!(vote(&mut pair, 6), Some(Refusal::Left));

    pair.rig.record(&pair.etcd).set_left(&[key(1)], false).unwrap();
    settle(&mut pair.b);
    pair.enter(6);
    assert_eq!(vote(&mut pair, 6), Some(Refusal::Barred { first: Slot(7) }));
    pair.enter(7);
    assert_eq!(vote(&mut pair, 7), None);
}

#[test]
fn an_import_at_one_signer_binds_the_other_though_the_store_is_emptied() {
    let Some(mut pair) = Pair::new() else { return };
    let history = serde_json::json!({
        "metadata": {"interchange_format_version": "5", "genesis_validators_root": pair.rig.spec.genesis_validators_root},
        "data": [{"pubkey": key(1), "signed_blocks": [], "signed_attestations": [{"source_epoch": "0", "target_epoch": "9"}]}],
    });
    pair.a.import(&serde_json::from_value(history).unwrap()).unwrap();
    for slot in [3, 6] {
        pair.enter(slot);
        let answers = pair.b.vote(&SOME[..2], &pair.rig.value(Slot(slot), 0));
        assert_eq!(Vec::from_iter(answers.into_iter().map(Result::err)), [None, Some(Refusal::BelowMarks)]);
        pair.etcd.control(&["del", "--prefix", "sealcast/"]).unwrap();
        settle(&mut pair.b);
        pair.enter(slot);
    }
}

#[test]
fn old_slots_leave_the_store_and_its_history_and_nothing_is_signed_below_the_watermark() {
    let Some(mut pair) = Pair::new() else { return };
    for slot in 4..100 {
        pair.a.preseal(Slot(slot)).unwrap();
        pair.enter(slot);
        assert_eq!(cast(&mut pair.a, &pair.rig.value(Slot(slot), 0)).0.len(), BALLOTS);
    }
    assert!(pair.etcd.keys().len() <= 3 * 32 + 4, "{:?}", pair.etcd.keys());
    assert_eq!(pair.etcd.control(&["get", &pair.row("head"), "--rev=100"]), None);
    settle(&mut pair.b);
    assert_eq!(refusal(pair.b.seal(&SOME[..1], Slot(50), 0, SOME[1])), Some(Refusal::TooOld));
    assert_eq!(refusal(pair.b.vote(&SOME[..1], &pair.rig.value(Slot(50), 1))), Some(Refusal::BelowMarks));
}

#[test]
fn more_keys_than_one_write_can_hold_are_all_listed() {
    let (rig, Some(etcd)) = (Rig::on(FeedKind::Development), Etcd::new()) else { return };
    let keys = Vec::from_iter(
        (0..40_000u32).map(|n| PublicKeyBytes(std::array::from_fn(|at| n.to_be_bytes()[at % 4]))),
    );
    keys.chunks(39_000).for_each(|keys| rig.record(&etcd).begin(keys).unwrap());
    let record = rig.record(&etcd);
    assert!(record.export().data.iter().map(|it| it.pubkey).eq(keys));
}

#[test]
fn a_history_with_more_slots_of_seals_than_one_write_can_hold_is_imported() {
    let (rig, Some(etcd)) = (Rig::on(FeedKind::Development), Etcd::new()) else { return };
    let file = |version: &str, entry: serde_json::Value| {
        let root = rig.spec.genesis_validators_root;
        serde_json::json!({"metadata": {"interchange_format_version": version, "genesis_validators_root": root}, "data": [entry]})
    };
    let each = |name: &str, value: serde_json::Value| {
        let entry =
            |slot: u64| serde_json::json!({"slot": slot.to_string(), "committee_index": "0", name: value});
        Vec::from_iter((1000..1256).map(entry))
    };
    let votes = file(
        "5",
        serde_json::json!({"pubkey": key(0), "signed_blocks": [{"slot": "1255"}], "signed_attestations": []}),
    );
    let (seals, memberships) = (each("batcher", "0".into()), each("positions", [0, 1].into()));
    let seals = file(
        "1",
        serde_json::json!({"pubkey": key(0), "signed_seals": seals, "signed_memberships": memberships}),
    );
    let (votes, seals) = (serde_json::from_value(votes).unwrap(), serde_json::from_value(seals).unwrap());
    rig.record(&etcd).import(&votes, Some(&seals)).unwrap();
    let record = rig.record(&etcd);
    assert_eq!((record.export(), record.export_seals()), (votes, seals));
}

#[test]
fn a_signer_all_of_whose_keys_have_left_is_not_ready() {
    let Some(mut pair) = Pair::new() else { return };
    for (slot, leaving, expected) in [(3, 0..1, None), (4, 1..KEYS, Some("left"))] {
        pair.a.remove_keys(&Vec::from_iter(leaving.map(key))).unwrap();
        pair.enter(slot);
        cast(&mut pair.b, &pair.rig.value(Slot(slot), 0));
        assert_eq!(hindrance(&pair.b), expected);
    }
}

#[test]
fn a_key_that_leaves_just_after_a_restore_has_a_history_that_covers_what_was_lost() {
    let Some(mut pair) = Pair::new() else { return };
    settle(&mut pair.b);
    pair.enter(5);
    pair.etcd.on_disk("cp -r data copy");
    assert_eq!(refusal(pair.a.vote(&SOME[1..2], &pair.rig.value(Slot(5), 0))), None);
    pair.etcd.stop();
    pair.etcd.on_disk("rm -r data && mv copy data");
    pair.etcd.start();
    let mut history = None;
    wait_until("it has left", || {
        pair.enter(5);
        history = pair.b.remove_keys(&[key(1)]).ok();
        history.is_some()
    });
    assert_eq!(serde_json::json!(history)["data"][0]["signed_attestations"][0]["target_epoch"], "5");
}

#[test]
fn the_history_of_a_key_that_only_another_signer_has_covers_the_time_before_it_came() {
    let (rig, Some(etcd)) = (Rig::on(FeedKind::Development), Etcd::new()) else { return };
    let mut signer = rig.start(&etcd, 0..4);
    [1, 5].into_iter().for_each(|slot| rig.enter(&mut signer, Slot(slot)));
    rig.start(&etcd, 0..KEYS);
    settle(&mut signer);
    rig.enter(&mut signer, Slot(5));
    assert_eq!(cast(&mut signer, &rig.value(Slot(5), 0)).0.len(), 4);
    assert_eq!(hindrance(&signer), None);
    let history = signer.remove_keys(&[key(7)]).unwrap();
    assert_eq!(serde_json::json!(history)["data"][0]["signed_attestations"][0]["target_epoch"], "5");
}

#[test]
fn a_key_comes_back_in_every_signer_though_the_store_has_forgotten_that_it_left() {
    let Some(mut pair) = Pair::new() else { return };
    let vote = |pair: &mut Pair, slot| {
        settle(&mut pair.b);
        [slot - 1, slot].into_iter().for_each(|slot| pair.enter(slot));
        refusal(pair.b.vote(&SOME[1..2], &pair.rig.value(Slot(slot), 0)))
    };
    let lose = |pair: &mut Pair, line| {
        pair.etcd.stop();
        pair.etcd.on_disk(line);
        pair.etcd.start();
    };
    pair.a.remove_keys(&[key(1)]).unwrap();
    assert_eq!(vote(&mut pair, 4), Some(Refusal::Left));
    lose(&mut pair, "mv data left");
    let mut record = pair.rig.record(&pair.etcd);
    record.include(&[key(1)]);
    record.set_left(&[key(1)], false).unwrap();
    assert_eq!(vote(&mut pair, 5), None);

    // The store's word binds, since the key may have left again. But it is not carried into the next store.
    lose(&mut pair, "mv data back && mv left data");
    assert_eq!(vote(&mut pair, 6), Some(Refusal::Left));
    lose(&mut pair, "rm -r data");
    assert_eq!(vote(&mut pair, 7), None);

    // Nor does a return that is restored undo a later leaving.
    pair.rig.record(&pair.etcd).set_left(&[key(1)], true).unwrap();
    assert_eq!(vote(&mut pair, 8), Some(Refusal::Left));
    lose(&mut pair, "rm -r data && mv back data");
    assert_eq!(vote(&mut pair, 9), Some(Refusal::Left));
}

#[test]
fn a_key_that_is_imported_again_while_it_signs_is_not_barred() {
    let Some(mut pair) = Pair::new() else { return };
    pair.rig.record(&pair.etcd).set_left(&[key(1)], false).unwrap();
    assert_eq!(cast(&mut pair.b, &pair.rig.value(Slot(3), 0)).0.len(), KEYS as usize);
}

/// For all that a signer can tell, the other two have been restored and are taking other signers' writes.
#[test]
fn one_member_of_three_is_not_believed_though_it_takes_writes() {
    let (rig, Some(alone), Some(mut others)) =
        (Rig::on(FeedKind::Development), Etcd::new(), Etcd::cluster::<2>())
    else {
        return;
    };
    others.iter_mut().for_each(Etcd::stop);
    rig.record(&alone).begin(&[key(0)]).unwrap();
    let [second, third] = others;
    let refusal = rig.try_record(&[alone, second, third]).err().unwrap().to_string();
    assert!(refusal.contains("most of its members"), "{refusal}");
}
