//! Keeps the processor from waiting, since most of the job's time is cache misses and branches that it did not foresee.

/// What so many messages need is fetched together.
pub const GROUP: usize = 32;

/// Starts to fetch `list[at]`, which need not exist. It may lie in two cache lines.
#[inline(always)]
pub fn prefetch<T>(list: &[T], at: usize) {
    let first = list.as_ptr().wrapping_add(at).cast::<u8>();
    branches::prefetch_read_data::<u8, 0>(first);
    if !size_of::<T>().is_power_of_two() {
        branches::prefetch_read_data::<u8, 0>(first.wrapping_add(size_of::<T>() - 1));
    }
}

/// Appends a value if it is wanted, with no branch that the processor would have to foresee.
#[inline(always)]
pub fn push_if<T: Copy>(list: &mut Vec<T>, is_wanted: bool, value: T) {
    let len = list.len();
    list.push(value);
    list.truncate(len + usize::from(is_wanted));
}

/// So many entries of a queue are fetched together. A fetch that stands alone takes twenty times as long.
pub const BURST: usize = 64;

/// How much of a queue has been fetched. The queue may grow while it is worked through.
#[derive(Clone, Copy, Default)]
pub struct Fetched(usize);

impl Fetched {
    /// The entries to fetch before the one `at`, if that has not been fetched. A queue's first never has.
    #[inline(always)]
    pub fn next<'q, T>(&mut self, queue: &'q [T], at: usize) -> Option<&'q [T]> {
        if at != 0 && at < self.0 {
            return None;
        }
        self.0 = queue.len().min(at + BURST);
        queue.get(at..self.0)
    }
}

/// Before one in sixteen of a stack's pops, the entries that those will take. Before any other, nothing.
#[inline(always)]
pub fn upcoming(stack: &[u32]) -> &[u32] {
    if stack.len().is_multiple_of(16) { &stack[stack.len().saturating_sub(16)..] } else { &[] }
}
