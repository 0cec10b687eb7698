//! How many accounts a long reply names at a time, so that it holds little however long their ids are.

use crate::code::LONGEST_ID;

/// About what the ids of one step usually take. A reply holds them in a few forms.
const STEP_BYTES: usize = 2 << 20;
/// What an id takes beside its text.
pub const ID_OVERHEAD_BYTES: usize = 64;

/// It goes by the longest id so far, and by the longest possible until it has seen any.
pub struct Stride {
    bytes: usize,
    longest: Option<usize>,
}

impl Default for Stride {
    fn default() -> Self {
        Self::of(STEP_BYTES)
    }
}

impl Stride {
    /// One whose steps take about so many `bytes`.
    pub fn of(bytes: usize) -> Self {
        Self { bytes, longest: None }
    }

    pub fn ids(&self) -> usize {
        self.bytes / (ID_OVERHEAD_BYTES + self.longest.unwrap_or(LONGEST_ID))
    }

    /// Notes the length of a step's longest text, if the step had any ids.
    pub fn note(&mut self, longest: Option<usize>) {
        self.longest = self.longest.max(longest);
    }
}
