//! A fair sample of one of a worker's tables.

use std::hash::Hash;

use tidewater::{Keyed, Record, SegmentSet};

/// About so many of the entries. Each `turn` has others.
pub fn sample<K: Record + Hash + Eq, V: Record>(
    table: &Keyed<K, V>,
    wanted: usize,
    turn: u64,
) -> Vec<(&K, &V)> {
    let stride = (table.len() / SegmentSet::COUNT / wanted).max(1);
    let mut entries = Vec::new();
    // A part is in about the order of arrival, so it is sampled from end to end.
    for part in (turn as usize..).take(SegmentSet::COUNT) {
        if entries.len() >= wanted.min(table.len()) {
            break;
        }
        let some = table.part(part % SegmentSet::COUNT).skip(part / SegmentSet::COUNT % stride);
        entries.extend(some.step_by(stride));
    }
    entries
}
