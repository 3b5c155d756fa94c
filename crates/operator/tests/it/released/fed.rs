//! The folders `*-fed`, each written by that release's binary. A lone node took epochs 0 to 5 from its chain, with one exit
//! in epoch 2. It was killed in slot 3, after a reader had been given all votes of that slot.

use super::*;
use crate::own_chain::TOKEN;

#[test]
fn a_node_that_is_upgraded_certifies_its_last_slots_in_this_life_and_the_next() {
    let _turn = exclusive();
    // Release 0.1.0 wrote no aggregates of a running slot.
    for (release, stakes) in [("0.1.0-fed", &[8, 8, 7][..]), ("a812170d-fed", &[8, 8, 7, 7])] {
        let copy = copy_of(release);
        let (mut config, micros) = (config_in(copy.path()), |time: Duration| time.as_micros() as i64);
        fs::write(config.api.chain_token_file.insert(copy.path().join("chain.token")), TOKEN).unwrap();
        let spec = Network::load(&config.network).unwrap().spec;
        let url = |path: &str| format!("http://{}/sealcast/v1/{path}", config.api.listen);
        for life in [10, 20] {
            let offset = micros(spec.slot_start(Slot(life))) - micros(unix_time());
            while_running(&config, Clock::skewed(move || offset), || {
                for (slot, stake) in stakes.iter().enumerate() {
                    let read = || {
                        http().get(url(&format!("certificates/{slot}"))).send().ok()?.error_for_status().ok()
                    };
                    let reply: Value = wait_for("a certificate", read).json().unwrap();
                    assert_eq!(reply["data"][0]["stake"], stake.to_string(), "{release}, slot {slot}");
                }
                // This has the feed's files written in the present form.
                let epoch = json!({"epoch": life.to_string(), "seed": spec.genesis_validators_root, "changes_before": "1"});
                let give = || {
                    http().post(url("chain/epochs")).bearer_auth(TOKEN).json(&epoch).send().unwrap().status()
                };
                assert_eq!(wait_for("the disk", || Some(give()).filter(|status| *status != 202)), 200);
            });
        }
    }
}
