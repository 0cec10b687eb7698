//! Which elements each segment has. Pages are dealt out to the segments in turn, so all grow alike.
//!
//! An element's *position* is its place among those of its segment.

use std::ops::Range;

use tidewater_progress::SegmentSet;

use crate::WorkerId;

/// How many elements a page has. Stored checkpoints depend on it.
pub(super) const PAGE: usize = 1024;

const ROUND: usize = PAGE * SegmentSet::COUNT;

#[inline]
pub(super) fn segment_of(index: usize) -> usize {
    index / PAGE % SegmentSet::COUNT
}

#[inline]
pub(super) fn position_of(index: usize) -> usize {
    index / ROUND * PAGE + index % PAGE
}

#[inline]
pub(super) fn index_at(segment: usize, position: usize) -> usize {
    position / PAGE * ROUND + segment * PAGE + position % PAGE
}

/// The pages of one segment of a column of `len` elements.
pub(super) fn pages_of(segment: usize, len: usize) -> impl Iterator<Item = Range<usize>> {
    (segment * PAGE..len).step_by(ROUND).map(move |start| start..len.min(start + PAGE))
}

/// The segment of a checkpoint that has a column's first page. All else here counts segments from that one.
///
/// It differs among columns and workers, or the images of the first segments would have the whole of every short column.
#[derive(Clone, Copy)]
pub(super) struct FirstSegment(usize);

impl FirstSegment {
    /// Checkpoints depend on it.
    pub fn of(name: &str, worker: WorkerId) -> Self {
        let add = |sum: usize, byte: u8| (31 * sum + usize::from(byte)) % SegmentSet::COUNT;
        Self((name.bytes().fold(0, add) + worker.0 as usize) % SegmentSet::COUNT)
    }

    /// The column's own number for a segment of a checkpoint.
    pub fn own(self, segment: usize) -> usize {
        (segment + SegmentSet::COUNT - self.0) % SegmentSet::COUNT
    }
}
