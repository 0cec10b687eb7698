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
    /// One whose steps take up to so many `bytes`, if that is more than usual.
    pub fn of(bytes: usize) -> Self {
        Self { bytes, longest: None }
    }

    pub fn ids(&self) -> usize {
        let fitting = |bytes, length| bytes / (ID_OVERHEAD_BYTES + length);
        let longest = self.longest.unwrap_or(LONGEST_ID);
        // Later ids may be far longer, and a large step must fit its bytes even then.
        fitting(STEP_BYTES, longest).max(fitting(self.bytes, LONGEST_ID))
    }

    /// Notes the length of a step's longest text, if the step had any ids.
    pub fn note(&mut self, longest: Option<usize>) {
        self.longest = self.longest.max(longest);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_step_keeps_to_its_bytes_when_the_longest_ids_follow_short_ones() {
        let mut stride = Stride::of(16 << 20);
        stride.note(Some(1));
        assert!((15 << 20..=16 << 20).contains(&(stride.ids() * (ID_OVERHEAD_BYTES + LONGEST_ID))));
    }
}
