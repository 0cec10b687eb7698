//! Which entries of a segment a checkpoint has yet to save: one bit for each position.

/// A set of positions that can only shrink, or have a member moved down.
#[derive(Default)]
pub(super) struct Unsaved {
    words: Vec<u64>,
}

impl Unsaved {
    /// Every position below `len`.
    pub fn all(len: usize) -> Self {
        let mut words = vec![u64::MAX; len / 64];
        words.extend((!len.is_multiple_of(64)).then(|| (1 << (len % 64)) - 1));
        Self { words }
    }

    /// Returns whether `position` was unsaved.
    #[inline]
    pub fn take(&mut self, position: usize) -> bool {
        let Some(word) = self.words.get_mut(position / 64) else { return false };
        let old = *word;
        *word &= !(1 << (position % 64));
        old != *word
    }

    /// Takes the highest position.
    pub fn pop(&mut self) -> Option<usize> {
        while self.words.pop_if(|word| *word == 0).is_some() {}
        let position = self.words.last()?.ilog2() as usize + 64 * (self.words.len() - 1);
        self.take(position);
        Some(position)
    }

    /// The entry at `from` has moved down to `to`, which is not unsaved.
    pub fn follow(&mut self, from: usize, to: usize) {
        if self.take(from) {
            self.words[to / 64] |= 1 << (to % 64);
        }
    }
}
