//! The part of the traffic in which the two ordinary shapes differ.

use crate::Recipe;
use crate::window::Window;

/// What a shape supplies, and what the traffic common to both ordinary shapes must know about it.
pub(super) struct Base {
    pub windows: Vec<Window>,
    /// Residents `0..mainland` are those that may belong to the largest ring.
    pub mainland: u64,
    /// An account that is always in the largest ring.
    pub capital: u64,
    /// A bound on the number of newcomers that have appeared by the end of an epoch.
    pub newcomers: fn(Recipe, u64) -> u64,
}
