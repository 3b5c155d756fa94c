//! EIP-2335 keystores.
#![no_main]

use signer::keystore::{Keystore, Password};

libfuzzer_sys::fuzz_target!(|json: &[u8]| {
    let Ok(keystore) = Keystore::parse(json) else { return };
    // A keystore may rightly ask for seconds of work, up to a limit.
    let Ok(file) = serde_json::from_slice::<serde_json::Value>(json) else { return };
    let number = |name| file["crypto"]["kdf"]["params"][name].as_u64().unwrap_or(1);
    let work = ["c", "n", "r", "p"].map(number).into_iter().fold(1, u64::saturating_mul);
    if !(1 << 10..=1 << 24).contains(&work) {
        let _ = (keystore.public_key(), keystore.decrypt(&Password::new("fuzz")));
    }
});
