//! The part of the traffic in which the ordinary shapes differ.

use std::ops::Range;

use crate::Recipe;
use crate::window::Window;

/// What a shape supplies, and what the traffic common to all ordinary shapes must know about it.
pub(super) struct Base {
    pub windows: Vec<Window>,
    /// The residents that the hot account may link to.
    pub partners: Range<u64>,
    /// An account that is always in the largest ring.
    pub capital: u64,
    /// A bound on the number of newcomers that have appeared by the end of an epoch.
    pub newcomers: Box<dyn Fn(Recipe, u64) -> u64 + Send + Sync>,
}
