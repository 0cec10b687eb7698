//! How many accounts a long reply names at a time, so that it holds little however long their ids are.

use crate::code::LONGEST_ID;

/// About what the ids of one step take. A reply holds them in a few forms.
const STEP_BYTES: usize = 2 << 20;
/// What an id takes beside its text.
pub const ID_OVERHEAD_BYTES: usize = 64;

/// It goes by the longest id so far, and by the longest possible until it has seen any.
#[derive(Default)]
pub struct Stride {
    longest: Option<usize>,
}

impl Stride {
    pub fn ids(&self) -> usize {
        STEP_BYTES / (ID_OVERHEAD_BYTES + self.longest.unwrap_or(LONGEST_ID))
    }

    /// Notes the length of a step's longest text, if the step had any ids.
    pub fn note(&mut self, longest: Option<usize>) {
        self.longest = self.longest.max(longest);
    }
}
