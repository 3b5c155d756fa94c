//! A cache of each thread's freed blocks, to stand before the global allocator. It gained the simulator 2%, and is not
//! used: see `journal/simulator-speed.md`.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::{copy_nonoverlapping, null_mut};

const STEP: usize = 16;
const CLASSES: usize = 33;
const MOST_KEPT: usize = 64;

thread_local! {
    /// For each size, the block that was freed last, and how many are chained to it.
    static FREE: [Cell<(*mut u8, usize)>; CLASSES] = const { [const { Cell::new((null_mut(), 0)) }; CLASSES] };
}

pub struct Cached<A>(pub A);

fn class(layout: Layout) -> Option<(usize, Layout)> {
    let class = Some(layout.size().div_ceil(STEP)).filter(|it| *it < CLASSES && layout.align() <= STEP)?;
    Some((class, Layout::from_size_align(class * STEP, STEP).ok()?))
}

unsafe impl<A: GlobalAlloc> GlobalAlloc for Cached<A> {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some((class, rounded)) = class(layout) else { return unsafe { self.0.alloc(layout) } };
        FREE.with(|free| match free[class].get() {
            (_, 0) => unsafe { self.0.alloc(rounded) },
            (block, kept) => {
                free[class].set((unsafe { *block.cast() }, kept - 1));
                block
            }
        })
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some((class, rounded)) = class(layout) else { return unsafe { self.0.dealloc(block, layout) } };
        FREE.with(|free| match free[class].get() {
            (_, MOST_KEPT) => unsafe { self.0.dealloc(block, rounded) },
            (next, kept) => {
                unsafe { *block.cast() = next };
                free[class].set((block, kept + 1));
            }
        })
    }

    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        unsafe {
            let new = Layout::from_size_align_unchecked(size, old.align());
            if class(old).is_none() && class(new).is_none() {
                return self.0.realloc(block, old, size);
            }
            let moved = self.alloc(new);
            if !moved.is_null() {
                copy_nonoverlapping(block, moved, size.min(old.size()));
                self.dealloc(block, old);
            }
            moved
        }
    }
}
