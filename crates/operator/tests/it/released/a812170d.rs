//! What the release at commit `a812170d` has stored.
//!
//! Its binary began the record of six keys, imported a history that bars one, and ran a lone node into slot 9. It exported
//! `history.json` with a vouch, and imported that back for all but one key. `moved` has the history of keystores whose
//! keys were then imported into another data folder. It also ran on a copy of `0.1.0-changes`, which gave `a812170d-changes`.

use signer::keys::DataFolder;

use super::*;

#[test]
fn its_record_and_history_are_read_as_they_were_written() {
    let (_turn, copy) = (exclusive(), copy_of("a812170d"));
    let path = |name: &str| copy.path().join(name);
    let spec = Network::load(&path("network.toml")).unwrap().spec;
    let network = spec.genesis_validators_root;
    let (history, seals) = (json_in(&path("history.json")), json_in(&path("history.seals.json")));
    // The first round writes each file in this release's form.
    for _ in 0..2 {
        let mut record = signer::Record::open(&path("data/signer"), network).unwrap();
        let (votes, sealed) =
            (record.export_at(&spec, spec.slot_start(Slot(10)), true), record.export_seals());
        assert_eq!((&json!(votes), &json!(sealed)), (&history, &seals));
        assert!(record.can_be_vouched_for());
        record.import(&votes, None).unwrap();

        let [mut kept, mut moved] = ["keystores", "moved"].map(|it| KeptHistory::read(&path(it)).unwrap());
        let left = json_in(&path("moved/sealcast-history"))["keys"][0]["exported"]["from"][0].take();
        let folders = [left.as_str().unwrap().into(), path("data")].map(|it| DataFolder::at(&it).unwrap());
        let retired = |history: &KeptHistory| folders.each_ref().map(|it| history.retired(network, it).len());
        assert_eq!([retired(&kept), retired(&moved)], [[1, 1], [6, 0]]);
        assert_eq!(moved.floors(network), votes.floors(Some(&sealed)));
        for history in [&mut kept, &mut moved] {
            history.raise(network, &history.floors(network));
            history.save().unwrap();
        }
    }
}

#[test]
fn its_log_of_a_chains_changes_is_whole() {
    let copy = copy_of("a812170d-changes");
    let network = Network::load(&copy.path().join("network.toml")).unwrap();
    let feed =
        ExternalFeed::open(&network, &copy.path().join("data/chain"), network.spec.slot_start(Slot(5)));
    let status = feed.unwrap().status();
    assert_eq!((status.changes, &*status.boot_hash.to_string()), (3, BOOT_HASH));
}

#[test]
fn an_upgraded_node_serves_its_last_slots() {
    serves_its_last_slots("a812170d");
}

#[test]
fn an_upgraded_node_votes_with_all_but_the_barred_key_and_the_retired_one() {
    votes_with_four_keys_and_keeps_their_history("a812170d");
}
