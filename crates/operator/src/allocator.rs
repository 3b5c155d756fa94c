//! The allocator of every Sealcast binary.

use std::ffi::c_long;

use mimalloc::{MiMalloc, option_set, sys};

/// Much is freed on another thread than the one that allocated it, which glibc does under a lock.
#[global_allocator]
static ALLOCATOR: MiMalloc = MiMalloc;

/// For a process that runs a node: take small pages, and give them back as they are freed.
///
/// A node's heap is mostly buffers that come and go with each slot, and by default it takes nearly three times what is in use.
pub fn keep_heap_small() {
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(true);
    option_set(sys::mi_option_allow_thp, 0);
    // After any delay, a large buffer's pages are used again for a few small objects, and all stay resident.
    option_set(sys::mi_option_purge_delay, 0);
    node::hold_freed_pages_by(hold_freed_pages);
}

fn hold_freed_pages(holds: bool) {
    const LONGEST_HOLD_MS: c_long = 1000;
    if !holds {
        // With no delay, mimalloc no longer looks for pages that are waiting.
        mimalloc::collect(true);
    }
    option_set(sys::mi_option_purge_delay, if holds { LONGEST_HOLD_MS } else { 0 });
}

/// For a process that simulates or judges many nodes: tidy the heap seldom, since each time visits all of its pages.
pub fn expect_large_heap() {
    option_set(sys::mi_option_generic_collect, 1_000_000);
}
