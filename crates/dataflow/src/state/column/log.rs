//! One segment's part of a column's undo log: a list that is only appended to.
//!
//! A worker appends to hundreds of these in no order, which the processor cannot foresee. So the end of each is one
//! pointer away, and can be fetched ahead.

/// Few enough that an allocator takes a block for small. No block is ever copied but the first.
const BLOCK: usize = 128;

pub(super) struct Log<T> {
    last: Vec<T>,
    full: Vec<Vec<T>>,
}

impl<T> Log<T> {
    pub fn new() -> Self {
        Self { last: Vec::new(), full: Vec::new() }
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.full.iter().flatten().chain(&self.last)
    }

    #[inline]
    pub fn get(&self, position: usize) -> Option<&T> {
        let number = position / BLOCK;
        let last = (number == self.full.len()).then_some(&self.last);
        last.or_else(|| self.full.get(number))?.get(position % BLOCK)
    }

    /// Fetches the last byte that the next item will take. Its first is beside the item before.
    #[inline]
    pub fn prefetch_end(&self) {
        let end = self.last.as_ptr().wrapping_add(self.last.len() + 1).cast::<u8>();
        branches::prefetch_read_data::<u8, 0>(end.wrapping_sub(1));
    }

    #[inline]
    pub fn push(&mut self, item: T) {
        if self.last.len() == BLOCK {
            self.turn_block();
        }
        self.last.push(item);
    }

    #[cold]
    fn turn_block(&mut self) {
        self.full.push(std::mem::replace(&mut self.last, Vec::with_capacity(BLOCK)));
    }
}
