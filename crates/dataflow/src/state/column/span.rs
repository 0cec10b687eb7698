//! What has changed in a column from one cut to the next, or to the present.
//!
//! The invariant: an element that the column had at the cut is as it was then unless its bit is set. If
//! there is a log, it has the old value of each such element, once.

use bytemuck::Pod;
use tidewater_progress::{Epoch, SegmentSet};

use super::array::Array;
use super::log::Log;
use super::pages::segment_of;

pub(super) struct Span<T: Pod> {
    /// The cut. With none, nothing is noted.
    pub since: Option<Epoch>,
    /// The column's length at the cut.
    pub len: usize,
    bits: Array<u64>,
    /// By segment, so that a save finds the part that it needs. It is empty if there is no log.
    log: Vec<Log<Old<T>>>,
    logged: usize,
}

#[derive(Clone, Copy)]
#[repr(C, packed)]
pub(super) struct Old<T: Pod> {
    pub index: u32,
    pub value: T,
}

impl<T: Pod> Span<T> {
    pub fn new(since: Option<Epoch>, len: usize) -> Self {
        let mut span = Self { since, len, bits: Array::zeros(0), log: Vec::new(), logged: 0 };
        if since.is_some() && len > 0 {
            span.log.resize_with(SegmentSet::COUNT, Log::new);
            span.bits.grow_to(len.div_ceil(64));
            if !len.is_multiple_of(64) {
                span.bits[len / 64] = u64::MAX << (len % 64);
            }
        }
        span
    }

    #[inline]
    pub fn before_change(&mut self, index: u32, element: &T) {
        if let Some(word) = self.bits.get_mut(index as usize / 64)
            && *word & 1 << (index % 64) == 0
        {
            *word |= 1 << (index % 64);
            self.keep(index, element);
        }
    }

    #[inline(never)]
    fn keep(&mut self, index: u32, &value: &T) {
        if let Some(log) = self.log.get_mut(segment_of(index as usize)) {
            log.push(Old { index, value });
            self.logged += 1;
        }
    }

    #[inline]
    pub fn prefetch(&self, index: u32) {
        if let Some(word) = self.bits.get(index as usize / 64) {
            branches::prefetch_read_data::<u64, 0>(word);
        }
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
        self.log
            .iter()
            .flat_map(Log::iter)
            .for_each(|old| array[old.index as usize] = old.value);
    }

    pub fn log_bytes(&self) -> usize {
        self.logged * size_of::<Old<T>>()
    }

    pub fn bytes(&self) -> usize {
        self.log_bytes() + size_of_val(&*self.bits)
    }
}
