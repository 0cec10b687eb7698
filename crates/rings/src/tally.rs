//! Counts work for the tests in `growth`: each vertex, place of a list and verdict that is read.

#[cfg(test)]
thread_local! {
    /// A test cluster runs on one thread.
    pub static TALLY: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
}

/// Outside this crate's own tests it does nothing.
#[inline(always)]
pub fn count() {
    #[cfg(test)]
    TALLY.set(TALLY.get() + 1);
}
