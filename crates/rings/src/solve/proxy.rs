//! The ids of proxies.
//!
//! A *proxy* is a coordinated set with no segment of its own. It stands for a [hub](super::hubs), or for
//! a [hooked](super::plan) segment. Its id has a label that no block gives out.

use crate::ids::{BlockId, Label, SegmentId};

/// A block has at most 2²⁴ vertices, and no more labels.
const OF_HOOKED: Label = 1 << 25;
const OF_HUB: Label = 1 << 26;

pub fn of_hooked(id: SegmentId) -> SegmentId {
    SegmentId { label: OF_HOOKED + id.label, ..id }
}

pub fn of_hub(block: BlockId, number: usize) -> SegmentId {
    SegmentId { block, label: OF_HUB + number as Label }
}

pub fn is_proxy(id: SegmentId) -> bool {
    id.label >= OF_HOOKED
}
