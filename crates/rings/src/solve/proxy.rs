//! The ids of proxies.
//!
//! A *proxy* is a set with no segment of its own. It stands for a [hub](super::hubs), a
//! [hooked](super::plan) segment, or a [labelled](super::labeller) component. Its id has a label that no
//! block gives out.

use super::edges::Number;
use crate::ids::{BlockId, Label, SegmentId};

/// A block has at most 2²⁴ vertices, and no more labels.
const OF_HOOKED: Label = 1 << 25;
const OF_HUB: Label = 2 << 25;
const OF_PART: Label = 3 << 25;
const OF_COMPONENT: Label = 4 << 25;

pub fn of_hooked(id: SegmentId) -> SegmentId {
    SegmentId { label: OF_HOOKED + id.label, ..id }
}

pub fn of_hub(block: BlockId, number: usize) -> SegmentId {
    SegmentId { block, label: OF_HUB + number as Label }
}

/// For one worker's part of a large component, of which it has the set with this index.
pub fn of_part(block: BlockId, index: u16) -> SegmentId {
    SegmentId { block, label: OF_PART + Label::from(index) }
}

/// Any worker can name this one, so its home makes it when a message first comes for it.
pub fn of_component(label: Number) -> SegmentId {
    SegmentId { block: BlockId(label.worker().0), label: OF_COMPONENT + Label::from(label.index) }
}

pub fn is_proxy(id: SegmentId) -> bool {
    id.label >= OF_HOOKED
}

pub fn is_of_component(id: SegmentId) -> bool {
    id.label >= OF_COMPONENT
}
