//! Asks for memory ahead of its use, since most of the job's time is cache misses.

/// What so many messages need is fetched together.
pub const GROUP: usize = 32;

/// Starts to fetch `list[at]`, which need not exist.
#[inline(always)]
pub fn prefetch<T>(list: &[T], at: usize) {
    branches::prefetch_read_data::<T, 0>(list.as_ptr().wrapping_add(at));
}
