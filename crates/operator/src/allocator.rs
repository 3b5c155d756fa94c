//! The allocator of every Sealcast binary.

use mimalloc::{MiMalloc, option_set, sys};

/// Much is freed on another thread than the one that allocated it, which glibc does under a lock.
#[global_allocator]
static ALLOCATOR: MiMalloc = MiMalloc;

/// At once would save little more, and take ten times the page faults.
const RETURN_AFTER_MS: std::ffi::c_long = 10;

/// For a process that runs a node: take small pages, and give freed ones back soon.
///
/// A node's heap is mostly buffers that come and go with each slot, and by default it takes three times what is in use.
/// The simulator keeps the defaults.
pub fn keep_heap_small() {
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(true);
    option_set(sys::mi_option_allow_thp, 0);
    option_set(sys::mi_option_purge_delay, RETURN_AFTER_MS);
    option_set(sys::mi_option_arena_purge_mult, 1);
}
