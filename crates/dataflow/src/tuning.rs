//! Sizes that tests shrink, so that a few rows fill several pages and take every path.

use std::sync::LazyLock;

/// A size on which only the cost depends, and neither an answer nor how stored data is read.
///
/// A release always has the first value. A build with debug assertions has the second, unless the
/// variable `TIDEWATER_RELEASED_SIZES` is set, so that the same tests can check both.
pub struct Tuning<T> {
    released: T,
    tiny: T,
}

static ARE_TINY: LazyLock<bool> =
    LazyLock::new(|| std::env::var_os("TIDEWATER_RELEASED_SIZES").is_none());

impl<T: Copy> Tuning<T> {
    /// The size in a release, and the one in most tests.
    pub const fn new(released: T, tiny: T) -> Self {
        Self { released, tiny }
    }

    /// The size in this process.
    #[inline]
    pub fn get(&self) -> T {
        if cfg!(debug_assertions) && *ARE_TINY { self.tiny } else { self.released }
    }
}
