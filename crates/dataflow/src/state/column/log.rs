//! One segment's part of a column's undo log: a list that is only appended to.
//!
//! A worker appends to hundreds of these in no order, which the processor cannot foresee. So the end of each is one
//! pointer away, and the memory after it is fetched ahead.

/// Few enough that an allocator takes a block for small. No block is ever copied but the first.
const BLOCK: usize = 128;

/// How many bytes after its end a log fetches.
const AHEAD: usize = 128;

pub(super) struct Log<T> {
    last: Vec<T>,
    /// The block that will follow that one, once the log has filled any.
    next: Vec<T>,
    full: Vec<Vec<T>>,
}

impl<T> Log<T> {
    pub fn new() -> Self {
        Self { last: Vec::new(), next: Vec::new(), full: Vec::new() }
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

    #[inline]
    pub fn push(&mut self, item: T) {
        if self.last.len() == BLOCK {
            self.turn_block();
        }
        self.last.push(item);
        let (ahead, room) = (size_of_val(&self.last[..]) + AHEAD, BLOCK * size_of::<T>());
        let block = if ahead < room { &self.last } else { &self.next };
        let address = block.as_ptr().cast::<u8>().wrapping_add(ahead % room);
        branches::prefetch_read_data::<u8, 0>(address);
    }

    #[cold]
    fn turn_block(&mut self) {
        let next = std::mem::replace(&mut self.next, Vec::with_capacity(BLOCK));
        self.full.push(std::mem::replace(&mut self.last, next));
    }
}
