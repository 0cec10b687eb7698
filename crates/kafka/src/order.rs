//! What a round says to its connector's peers, and what it leaves out because of them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::pairs::Pair;

/// For each peer by name, the offsets in its topic before which every later round heeds every record.
pub type Seen = BTreeMap<String, Vec<i64>>;

/// The rows that a batch leaves out, since a peer's later row of their pair has overtaken them. Each has its record's
/// partition and offset, by which they are sorted.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Cleared(Vec<(usize, i64, Pair)>);

impl Cleared {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn extend(&mut self, rows: Vec<(usize, i64, Pair)>) {
        self.0.extend(rows);
        self.0.sort_by_key(|it| (it.0, it.1));
    }

    /// Each one's partition and offset.
    pub fn places(&self) -> impl Iterator<Item = (usize, i64)> {
        self.0.iter().map(|it| (it.0, it.1))
    }

    /// The pairs that are left out of one record.
    pub fn of(&self, partition: usize, offset: i64) -> impl Iterator<Item = Pair> {
        let place = (partition, offset);
        let rest = &self.0[self.0.partition_point(|it| (it.0, it.1) < place)..];
        rest.iter().take_while(move |it| (it.0, it.1) == place).map(|it| it.2)
    }
}
