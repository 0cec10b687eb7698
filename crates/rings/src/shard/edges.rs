//! How many accounts each of a shard's labels shares with any other. The top is told only whether that is zero.

use crate::fetch::GROUP;
use crate::ids::{FIRST_PORT, Label, Port};
use crate::map::Map;
use crate::numbering::Numbering;
use crate::table::Table;

pub struct Edges {
    numbering: Numbering,
    /// By a port of this shard in the high half, and a narrow label's number in the low.
    counts: Table<u32>,
    /// The changes that have not been added to those. Most of those between large trees cancel, or add up.
    changes: Vec<(u64, i8)>,
    /// The same for wide labels.
    wide_counts: Map<(Port, Label), u32>,
    wide_changes: Vec<((Port, Label), i8)>,
}

/// Empties a list of changes, and gives the sums that are not zero, in order.
fn add_up<K: Copy + Ord>(changes: &mut Vec<(K, i8)>) -> Vec<(K, i64)> {
    let mut changes = std::mem::take(changes);
    changes.sort_unstable_by_key(|it| it.0);
    let sum = |it: &[(K, i8)]| (it[0].0, it.iter().map(|it| i64::from(it.1)).sum());
    changes.chunk_by(|a, b| a.0 == b.0).map(sum).filter(|it| it.1 != 0).collect()
}

/// The new count, and the delta to tell of if the edge has come or gone.
#[inline]
fn changed(old: u32, delta: i64) -> (u32, Option<i8>) {
    let new = u32::try_from(i64::from(old) + delta).expect("an edge goes only after it has come");
    (new, (old == 0 || new == 0).then_some(delta.signum() as i8))
}

impl Edges {
    pub fn new(numbering: Numbering) -> Self {
        let (changes, wide_counts, wide_changes) = Default::default();
        Self { numbering, counts: Table::new(0), changes, wide_counts, wide_changes }
    }

    /// It ignores a port or a label that names no tree.
    #[inline]
    pub fn count(&mut self, port: Port, label: Label, delta: i8) {
        if port >= FIRST_PORT && label.port() >= FIRST_PORT {
            match self.numbering.number(label) {
                Some(it) => self.changes.push((u64::from(port.0) << 32 | u64::from(it), delta)),
                None => self.wide_changes.push(((port, label), delta)),
            }
        }
    }

    pub fn is_settled(&self) -> bool {
        self.changes.is_empty() && self.wide_changes.is_empty()
    }

    /// Adds up the changes, and tells of each edge that has come or gone.
    pub fn settle(&mut self, mut tell: impl FnMut(Port, Label, i8)) {
        for group in add_up(&mut self.changes).chunks(GROUP) {
            group.iter().for_each(|it| self.counts.prefetch(it.0));
            for &(pair, delta) in group {
                let (new, news) = changed(self.counts.get(pair), delta);
                match new {
                    0 => self.counts.remove(pair),
                    new => self.counts.set(pair, new),
                }
                if let Some(delta) = news {
                    tell(Port((pair >> 32) as u32), self.numbering.label(pair as u32), delta);
                }
            }
        }
        for (pair, delta) in add_up(&mut self.wide_changes) {
            let (new, news) = changed(self.wide_counts.remove(&pair).unwrap_or(0), delta);
            self.wide_counts.extend((new > 0).then_some((pair, new)));
            news.inspect(|&delta| tell(pair.0, pair.1, delta));
        }
    }

    #[cfg(test)]
    pub fn is_like(&self, other: &Self) -> bool {
        let same = |(pair, count)| other.counts.get(pair) == count;
        self.counts.len() == other.counts.len()
            && self.counts.entries().all(same)
            && self.wide_counts == other.wide_counts
    }
}
