//! Which elements each segment has. Pages are dealt out to the segments in turn, so all grow alike.
//!
//! An element's *position* is its place among those of its segment.

use std::ops::Range;

use tidewater_progress::SegmentSet;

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
