//! Gossipsub's compressed messages. None unpacks to more than a few kilobytes, and packing loses nothing.
#![no_main]

use baselines::gossipsub::Snappy;
use libp2p::gossipsub::{DataTransform, RawMessage, TopicHash};
use types::Spec;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (snappy, topic) = (Snappy::new(&Spec::larchmont()), TopicHash::from_raw("votes"));
    let unpack = |data| {
        let ((source, sequence_number, signature, key, validated), topic) =
            (Default::default(), topic.clone());
        snappy.inbound_transform(RawMessage {
            source,
            data,
            sequence_number,
            topic,
            signature,
            key,
            validated,
        })
    };
    if let Ok(message) = unpack(bytes.to_vec()) {
        assert!(message.data.len() < 4096);
        let packed = snappy.outbound_transform(&topic, message.data.clone()).unwrap();
        assert_eq!(unpack(packed).unwrap().data, message.data);
    }
});
