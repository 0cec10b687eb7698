//! Asks for memory ahead of its use, so that many cache misses overlap.
//!
//! A read would do the same, but holds up the instructions behind it until it is answered.

const LINE_BYTES: usize = 64;

/// Starts to bring all of `value` into the processor's cache, and does not wait for it.
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    let (start, bytes) = (std::ptr::from_ref(value).cast::<u8>(), size_of_val(value));
    let fetch = |offset| branches::prefetch_read_data::<u8, 0>(start.wrapping_add(offset));
    (0..bytes.div_ceil(LINE_BYTES)).for_each(|line| fetch(line * LINE_BYTES));
    if bytes > align_of_val(value) {
        fetch(bytes - 1);
    }
}
