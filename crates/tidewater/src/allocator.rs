//! The allocator: mimalloc, because workers free on one thread what they allocate on another, which
//! the system's allocator does slowly.
//!
//! The `mimalloc` crate asks for every block to be aligned. That adds a few bytes to most requests
//! of over a kilobyte, and so gives a block that would have filled its size class the next one up,
//! which is up to a quarter larger. Here only an unusual alignment is asked for.

use std::alloc::{GlobalAlloc, Layout};

use libmimalloc_sys::{
    mi_free, mi_malloc, mi_malloc_aligned, mi_realloc, mi_realloc_aligned, mi_zalloc,
    mi_zalloc_aligned,
};

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// What C promises of any `malloc`, for a block that is at least as large.
const USUAL_ALIGNMENT: usize = 16;

struct Allocator;

#[inline]
fn is_usual(size: usize, alignment: usize) -> bool {
    alignment <= USUAL_ALIGNMENT.min(size)
}

// SAFETY: each call gives a block of the size and alignment asked for, or null, and `mi_free` and
// both kinds of reallocation take a block from any of them.
#[allow(unsafe_code, reason = "an allocator cannot be written without it")]
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match (layout.size(), layout.align()) {
            (size, alignment) if is_usual(size, alignment) => unsafe { mi_malloc(size).cast() },
            (size, alignment) => unsafe { mi_malloc_aligned(size, alignment).cast() },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match (layout.size(), layout.align()) {
            (size, alignment) if is_usual(size, alignment) => unsafe { mi_zalloc(size).cast() },
            (size, alignment) => unsafe { mi_zalloc_aligned(size, alignment).cast() },
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, _: Layout) {
        unsafe { mi_free(block.cast()) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        match layout.align() {
            alignment if is_usual(size, alignment) => unsafe {
                mi_realloc(block.cast(), size).cast()
            },
            alignment => unsafe { mi_realloc_aligned(block.cast(), size, alignment).cast() },
        }
    }
}

#[cfg(test)]
mod tests {
    fn stays_aligned<T: Default>() {
        let mut items = Vec::<T>::new();
        for _ in 0..3000 {
            items.reserve_exact(1);
            items.push(T::default());
            let fresh = Vec::<T>::with_capacity(items.len());
            assert!(items.as_ptr().is_aligned() && fresh.as_ptr().is_aligned());
        }
    }

    #[test]
    fn blocks_of_every_size_are_aligned_as_asked() {
        #[derive(Default)]
        #[repr(align(128))]
        struct Line(#[expect(dead_code, reason = "it gives the type a size")] u8);
        stays_aligned::<u64>();
        stays_aligned::<u128>();
        stays_aligned::<Line>();
    }
}
