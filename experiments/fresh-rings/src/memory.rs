//! Huge pages and prefetching, since nearly all of the job's time is cache misses.

use std::alloc::{GlobalAlloc, Layout, System};

/// The system's allocator, which asks for huge pages as a node's allocator does.
pub struct HugePages;

fn advise(start: *mut u8, bytes: usize) -> *mut u8 {
    if bytes >= 1 << 21 {
        let page = start as usize & !4095;
        // SAFETY: the advice changes no contents.
        unsafe { libc::madvise(page as _, start as usize - page + bytes, libc::MADV_HUGEPAGE) };
    }
    start
}

// SAFETY: every call is passed on unchanged.
unsafe impl GlobalAlloc for HugePages {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        advise(unsafe { System.alloc(layout) }, layout.size())
    }

    unsafe fn dealloc(&self, start: *mut u8, layout: Layout) {
        unsafe { System.dealloc(start, layout) }
    }

    unsafe fn realloc(&self, start: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        advise(unsafe { System.realloc(start, layout, bytes) }, bytes)
    }
}

/// Starts to fetch `list[at]`, which need not exist.
pub fn prefetch<T>(list: &[T], at: usize) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch of any address is harmless.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch(list.as_ptr().wrapping_add(at).cast(), _MM_HINT_T0);
    }
}
