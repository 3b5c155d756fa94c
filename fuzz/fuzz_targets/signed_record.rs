//! Node records. Each part is a record's content as RLP, and gets a good signature if it holds one of three known keys.
//! Whatever nodes sign, the roster stays valid.
#![no_main]

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use chain::{NodeRecord, Roster, RosterNode, Signed};
use sealcast_fuzz::{parts, split};
use types::{Hash256, Spec};

fn list(content: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    alloy_rlp::Header { list: true, payload_length: content.len() }.encode(&mut bytes);
    [&bytes, content].concat()
}

fn signed(content: &[u8]) -> NodeRecord {
    let mut identities = (1..=3).map(|secret| node::identity::from_secret([secret; 32]));
    let enr = match identities.find(|it| split(content, &it.public().to_bytes()).is_some()) {
        Some(identity) => {
            let signature = alloy_rlp::encode(&identity.sign(&list(content))[..]);
            format!("enr:{}", BASE64_URL_SAFE_NO_PAD.encode(list(&[&signature, content].concat())))
        }
        None => String::from_utf8_lossy(content).into(),
    };
    NodeRecord::Signed(Signed { enr, stake: None })
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let spec = Spec { genesis_validators_root: Hash256::repeat_byte(7), ..Spec::larchmont() };
    let (records, mut roster) = (Vec::from_iter(parts(bytes).into_iter().map(signed)), Roster::default());
    for of_an_epoch in records.chunks(2) {
        let (taken, refused) = NodeRecord::sift(of_an_epoch, &roster, &spec);
        assert_eq!(taken.len() + refused.len(), of_an_epoch.len());
        for node in taken {
            assert_eq!(serde_json::from_value::<RosterNode>(serde_json::json!(node)).unwrap(), node);
            assert!(node.host_and_port().is_some());
            roster.upsert(node);
        }
        assert!(roster.is_empty() || roster.check().is_ok());
    }
});
