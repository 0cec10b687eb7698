//! A set of a segment's entries: one bit for each position.

#[derive(Default)]
pub(super) struct Positions {
    words: Vec<u64>,
}

impl Positions {
    /// Every position below `len`.
    pub fn all(len: usize) -> Self {
        let mut words = vec![u64::MAX; len / 64];
        words.extend((!len.is_multiple_of(64)).then(|| (1 << (len % 64)) - 1));
        Self { words }
    }

    pub fn is_empty(&self) -> bool {
        self.words.iter().rev().all(|word| *word == 0)
    }

    /// Returns whether `position` is new to the set.
    #[inline]
    pub fn insert(&mut self, position: usize) -> bool {
        if position / 64 >= self.words.len() {
            self.words.resize(position / 64 + 1, 0);
        }
        let word = &mut self.words[position / 64];
        let old = *word;
        *word |= 1 << (position % 64);
        old != *word
    }

    /// Returns whether `position` was in the set.
    #[inline]
    pub fn take(&mut self, position: usize) -> bool {
        let Some(word) = self.words.get_mut(position / 64) else { return false };
        let old = *word;
        *word &= !(1 << (position % 64));
        old != *word
    }

    /// Takes the highest position.
    #[inline]
    pub fn pop(&mut self) -> Option<usize> {
        while self.words.pop_if(|word| *word == 0).is_some() {}
        let position = self.words.last()?.ilog2() as usize + 64 * (self.words.len() - 1);
        self.take(position);
        Some(position)
    }

    /// Follows a removal at `position`, whose place the entry at `last` takes. Returns whether the
    /// removed entry was in the set.
    pub fn swap_remove(&mut self, position: usize, last: usize) -> bool {
        let was_in = self.take(position);
        if self.take(last) {
            self.insert(position);
        }
        was_in
    }
}
