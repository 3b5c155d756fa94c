//! A node's folder `recent`: the bytes are one file as they are, and in another the content of a line whose checksum is
//! right. Only that line may come back, and what it holds can be used.
#![no_main]
#![allow(dead_code)]

// The node keeps these to itself.
#[path = "../../crates/node/src/recent/files.rs"]
mod files;
#[path = "../../crates/node/src/recent/records.rs"]
mod records;
mod best {
    pub(crate) use node::Best;
}
mod history {
    use node::Best;

    pub(crate) struct Ended {
        pub(crate) aggregates: std::sync::Arc<[Best]>,
        pub(crate) committees: Option<types::Hash256>,
        pub(crate) is_witnessed: bool,
    }
}

use std::sync::Arc;
use std::time::Duration;

use files::Files;
use protocol::{Homes, Shape, SlotView, Time, Topology};
use records::{KeptForward, KeptSlot, KeptVote};
use types::{NodeId, Slot, ValidatorIndex};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let folder = tempfile::tempdir().unwrap();
    let mut files = Files::new(folder.path().into(), "votes", 2, b"owner");
    files.append(Slot(7), &bytes.to_vec()).unwrap();
    std::fs::write(folder.path().join("votes-1"), bytes).unwrap();
    assert_eq!(files.read::<Vec<u8>>(), [(Slot(7), bytes.to_vec())]);

    let topology = Topology::new([(NodeId(0), None)], Shape { row_size: 1, mergers: 1 });
    let homes = Arc::new(Homes::new(topology.into(), vec![None; 8]));
    let members = Vec::from_iter(ValidatorIndex::all(8));
    let view = SlotView::new(Slot(7), Time(0), Duration::from_secs(4), homes, [members]);
    for vote in files.read::<Vec<KeptVote>>().into_iter().flat_map(|(_, votes)| votes) {
        assert!(vote.message(&view).is_none_or(|message| message.seats.iter().all(|seat| seat.index() < 8)));
    }
    for (_, forwards) in files.read::<Vec<KeptForward>>() {
        assert!(forwards.iter().filter_map(|it| it.forward(&view)).all(|it| it.seats.end().index() <= 8));
    }
    for (_, slot) in files.read::<KeptSlot>() {
        assert!(
            history::Ended::from(slot).aggregates.iter().all(|best| best.bits.count() <= best.bits.len())
        );
    }
});
