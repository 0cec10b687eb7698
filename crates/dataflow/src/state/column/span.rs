//! What has changed in a column from one cut to the next, or to the present.
//!
//! The invariant, while the column is not locked: an element that it had at the cut is as it was then unless its bit
//! is set. If there is a log, it has the old value of each such element, once.

use bytemuck::Pod;
use tidewater_progress::{Epoch, SegmentSet};

use super::array::Array;
use super::log::Log;
use super::pages::segment_of;

/// So many writes are filed together, so that the waits for their bits and their logs overlap.
const RECENT: usize = 64;

pub(super) struct Span<T: Pod> {
    /// The cut. With none, nothing is noted.
    pub since: Option<Epoch>,
    /// The column's length at the cut.
    pub len: usize,
    bits: Array<u64>,
    /// By segment, so that a save finds the part that it needs. It is empty if there is no log.
    log: Vec<Log<Old<T>>>,
    logged: usize,
    /// While the column is locked, what its latest writes have replaced.
    recent: Vec<Old<T>>,
}

#[derive(Clone, Copy)]
#[repr(C, packed)]
pub(super) struct Old<T: Pod> {
    pub index: u32,
    pub value: T,
}

impl<T: Pod> Span<T> {
    pub fn new(since: Option<Epoch>, len: usize) -> Self {
        let (log, logged, recent) = Default::default();
        let mut span = Self { since, len, bits: Array::zeros(0), log, logged, recent };
        if since.is_some() && len > 0 {
            span.log.resize_with(SegmentSet::COUNT, Log::new);
            span.bits.grow_to(len.div_ceil(64));
        }
        span
    }

    #[inline(always)]
    pub fn before_change(&mut self, index: u32, value: &T) {
        if self.since.is_some() && (index as usize) < self.len {
            self.recent.push(Old { index, value: *value });
            if self.recent.len() == RECENT {
                self.file();
            }
        }
    }

    #[inline]
    pub fn has_unfiled(&self) -> bool {
        !self.recent.is_empty()
    }

    /// Must come before the column is unlocked.
    #[inline(never)]
    pub fn file(&mut self) {
        let (recent, bits) = (&mut self.recent[..], &mut self.bits[..]);
        for old in &*recent {
            branches::prefetch_read_data::<u64, 0>(&bits[old.index as usize / 64]);
        }
        // No branch asks whether it is an element's first change, since the processor could not foresee that.
        let mut firsts = 0;
        for at in 0..recent.len() {
            let old = recent[at];
            let (word, bit) = (&mut bits[old.index as usize / 64], old.index % 64);
            recent[firsts] = old;
            firsts += (!*word >> bit & 1) as usize;
            *word |= 1 << bit;
        }
        if !self.log.is_empty() {
            let firsts = recent[..firsts].iter().map(|old| (segment_of(old.index as usize), old));
            firsts.clone().for_each(|(segment, _)| self.log[segment].prefetch_end());
            self.logged += firsts.len();
            firsts.for_each(|(segment, &old)| self.log[segment].push(old));
        }
        self.recent.clear();
    }

    /// Which of the 64 elements from `64 * word` on may have changed, or are new.
    #[inline]
    pub fn changed(&self, word: usize) -> u64 {
        let new = u64::MAX.unbounded_shl(self.len.saturating_sub(64 * word) as u32);
        self.bits.get(word).copied().unwrap_or(0) | new
    }

    /// Whether the old value of every element that has changed is known.
    pub fn has_log(&self) -> bool {
        !self.log.is_empty() || self.bits.is_empty()
    }

    pub fn drop_log(&mut self) {
        (self.log, self.logged) = (Vec::new(), 0);
    }

    /// What has been logged of one segment, oldest first, without the first `skipped`.
    pub fn olds(&self, segment: usize, skipped: usize) -> impl Iterator<Item = Old<T>> {
        let log = self.log.get(segment);
        (skipped..).map_while(move |at| log?.get(at).copied())
    }

    /// Takes the elements from the end of the span to its start.
    pub fn undo(&self, array: &mut Array<T>) {
        array.truncate(self.len);
        self.log.iter().flat_map(Log::iter).for_each(|old| array[old.index as usize] = old.value);
    }

    pub fn log_bytes(&self) -> usize {
        self.logged * size_of::<Old<T>>()
    }

    pub fn bytes(&self) -> usize {
        self.log_bytes() + size_of_val(&*self.bits)
    }
}
