//! What decoding a hostile frame allocates. This has a process to itself, since it counts allocations.

use std::alloc::System;

use cap::Cap;
use sealcast_protocol::wire::{Frame, Item, Want, WantKind};
use types::{Seat, Seats, Slot};

#[global_allocator]
static ALLOCATOR: Cap<System> = Cap::new(System, usize::MAX);

/// An item takes about 200 bytes once decoded, whatever it holds, and these have 12 or more on the wire.
const MOST_PER_BYTE: usize = 50;

#[test]
fn a_set_takes_memory_in_proportion_to_its_bytes_on_the_wire() {
    let two_runs = [0, u16::MAX - 1].map(Seat).into_iter().collect();
    let far_bitmap = (u16::MAX - 8..u16::MAX).step_by(2).map(Seat).collect();
    for seats in [two_runs, far_bitmap] {
        let want = Want { committee: 0, kind: WantKind::Only, wanted: Seats::clone(&seats), loose: seats };
        let bytes = Frame { slot: Slot(0), items: vec![Item::Want(want); 1000] }.encode();
        let before = ALLOCATOR.allocated();
        let frame = Frame::decode(&bytes).expect("it is well formed");
        // What a core looks at before it refuses them.
        assert!(frame.items.iter().all(|item| matches!(item, Item::Want(it) if it.wanted.end().0 > 60_000)));
        let held = ALLOCATOR.allocated() - before;
        println!("{} bytes on the wire take {held}", bytes.len());
        assert!(held < MOST_PER_BYTE * bytes.len());
    }
}
