//! Reading an array into the processor's cache, which is quick when done in order.

use std::hint::black_box;

/// Reads a byte from each cache line of `items`.
pub fn warm<T>(items: &[T], byte_of: impl Fn(&T) -> u8) {
    black_box(items.iter().step_by(64 / size_of::<T>()).fold(0, |sum, it| sum ^ byte_of(it)));
}

/// Asks the processor to fetch a cache line. Unlike a read, this never waits, and any address will do.
#[inline(always)]
pub fn prefetch<T>(address: *const T) {
    branches::prefetch_read_data::<T, 0>(address);
}

/// Like [`prefetch`], for every cache line of `items`.
#[inline(always)]
pub fn prefetch_all<T>(items: &[T]) {
    let (start, bytes) = (items.as_ptr().cast::<u8>(), size_of_val(items));
    if bytes > 0 {
        let lines = (start.addr() % 64 + bytes).div_ceil(64);
        (0..lines).for_each(|line| prefetch(start.wrapping_add(64 * line)));
    }
}
