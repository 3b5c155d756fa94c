//! The text files: networks, settings, scenarios, identities and deposits. One that is accepted can be used.
#![no_main]

use chain::{Committees, Deposit, Network};
use types::{Slot, ValidatorIndex};

libfuzzer_sys::fuzz_target!(|text: &str| {
    if let Ok(network) = Network::parse(text) {
        let spec = &network.spec;
        spec.slot_at(spec.slot_start(Slot(u64::MAX)));
        if network.registry.validators <= 1000 {
            let seed = network.development.shuffling_seed(1);
            assert!(
                Committees::draw(spec, 1, &seed, &network.validators())
                    .assignment(ValidatorIndex(0))
                    .is_some()
            );
        }
    }
    if let Ok(scenario) = scenario::Scenario::parse(text) {
        let size = [
            scenario.chain.validators.into(),
            scenario.operators.nodes.into(),
            scenario.operators.builders.into(),
            scenario.slots,
            scenario.warmup_slots,
        ];
        if size.iter().all(|count| *count <= 200) {
            scenario::Plan::new(scenario).asks(Slot(0));
        }
    }
    if let Ok(deposits) = serde_json::from_str::<Vec<Deposit>>(text) {
        deposits.iter().for_each(|deposit| _ = deposit.check());
    }
    let path = sealcast_fuzz::file_of(text.as_bytes());
    let _ = (node::Config::load(&path), signer::remote::Config::load(&path), node::identity::load(&path));
});
