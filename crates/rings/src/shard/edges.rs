//! How many accounts each of a shard's labels shares with any other. The top is told only whether that is zero.

use crate::fetch::GROUP;
use crate::ids::{FIRST_PORT, Label};
use crate::table::Table;

pub struct Edges {
    first_label: Label,
    /// By a port of this shard in the high half, and a label in the low.
    counts: Table<u32>,
    /// The changes that have not been added to those. Most of those between large trees cancel, or add up.
    changes: Vec<(u64, i8)>,
}

impl Edges {
    pub fn new(workers: u32) -> Self {
        Self { first_label: FIRST_PORT * workers, counts: Table::new(0), changes: Vec::new() }
    }

    /// It ignores a port or a label that names no tree.
    #[inline]
    pub fn count(&mut self, port: u32, label: Label, delta: i8) {
        if port >= FIRST_PORT && label >= self.first_label {
            self.changes.push((u64::from(port) << 32 | u64::from(label), delta));
        }
    }

    pub fn is_settled(&self) -> bool {
        self.changes.is_empty()
    }

    /// Adds up the changes, and tells of each edge that has come or gone, in order.
    pub fn settle(&mut self, mut tell: impl FnMut(u32, Label, i8)) {
        let mut changes = std::mem::take(&mut self.changes);
        changes.sort_unstable_by_key(|it| it.0);
        let sum = |it: &[(u64, i8)]| (it[0].0, it.iter().map(|it| i32::from(it.1)).sum::<i32>());
        let sums = changes.chunk_by(|a, b| a.0 == b.0).map(sum).filter(|it| it.1 != 0);
        for group in Vec::from_iter(sums).chunks(GROUP) {
            group.iter().for_each(|it| self.counts.prefetch(it.0));
            for &(pair, delta) in group {
                let old = self.counts.get(pair);
                match old.strict_add_signed(delta) {
                    0 => self.counts.remove(pair),
                    new => self.counts.set(pair, new),
                }
                if old == 0 || old as i32 == -delta {
                    tell((pair >> 32) as u32, pair as Label, delta.signum() as i8);
                }
            }
        }
    }

    #[cfg(test)]
    pub fn is_like(&self, other: &Self) -> bool {
        let same = |(pair, count)| other.counts.get(pair) == count;
        self.counts.len() == other.counts.len() && self.counts.entries().all(same)
    }
}
