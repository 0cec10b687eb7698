//! What has changed in a column from one cut to the next, or to the present.
//!
//! The invariant: an element that the column had at the cut is as it was then unless its bit is set. If
//! there is a log, it has the old value of each such element, once.

use bytemuck::Pod;
use tidewater_progress::{Epoch, SegmentSet};

use super::array::Array;
use super::log::Log;
use super::pages::segment_of;

/// So many old values go to the log together.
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
    /// While the column is locked, the first `unfiled` of these have yet to go to the log.
    recent: Vec<Old<T>>,
    unfiled: usize,
}

#[derive(Clone, Copy)]
#[repr(C, packed)]
pub(super) struct Old<T: Pod> {
    pub index: u32,
    pub value: T,
}

impl<T: Pod> Span<T> {
    pub fn new(since: Option<Epoch>, len: usize) -> Self {
        let (log, logged, recent, unfiled) = Default::default();
        let mut span = Self { since, len, bits: Array::zeros(0), log, logged, recent, unfiled };
        if since.is_some() && len > 0 {
            span.log.resize_with(SegmentSet::COUNT, Log::new);
            span.recent.resize(RECENT, Old { index: 0, value: T::zeroed() });
            span.bits.grow_to(len.div_ceil(64));
            if !len.is_multiple_of(64) {
                span.bits[len / 64] = u64::MAX << (len % 64);
            }
        }
        span
    }

    /// No branch asks whether it is the element's first change, since the processor could not foresee that.
    #[inline]
    pub fn before_change(&mut self, index: u32, &value: &T) {
        let Some(word) = self.bits.get_mut(index as usize / 64) else { return };
        let is_first = !*word >> (index % 64) & 1;
        *word |= 1 << (index % 64);
        self.recent[self.unfiled] = Old { index, value };
        self.unfiled += is_first as usize;
        if self.unfiled == RECENT {
            self.file();
        }
    }

    /// Must come before the column is unlocked.
    #[inline(never)]
    pub fn file(&mut self) {
        let recent = &self.recent[..std::mem::take(&mut self.unfiled)];
        if !self.log.is_empty() {
            recent.iter().for_each(|&old| self.log[segment_of(old.index as usize)].push(old));
            self.logged += recent.len();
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
        self.log.iter().flat_map(Log::iter).for_each(|old| array[old.index as usize] = old.value);
    }

    pub fn log_bytes(&self) -> usize {
        self.logged * size_of::<Old<T>>()
    }

    pub fn bytes(&self) -> usize {
        self.log_bytes() + size_of_val(&*self.bits)
    }
}
