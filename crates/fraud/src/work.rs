//! Counts work for the tests that hold a cost to the changes: each flag, or account, that the watch reads.

#[cfg(test)]
thread_local! {
    /// A test cluster runs on one thread.
    pub static COUNT: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
}

/// Outside this crate's own tests it does nothing.
#[inline(always)]
pub fn count() {
    #[cfg(test)]
    COUNT.set(COUNT.get() + 1);
}
