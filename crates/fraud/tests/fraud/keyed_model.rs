//! What the documents say of keyed rows. It keeps every row that counts, and forgets none.

use std::collections::{BTreeMap, BTreeSet};

use tidewater::Timestamp;
use tidewater_fraud::{KeyedLink, Op};

use crate::model::pair;

#[derive(Clone, Default)]
pub struct KeyedModel {
    rows: BTreeSet<KeyedLink<u64>>,
}

impl KeyedModel {
    /// An epoch's horizons must come after its other rows.
    pub fn apply(&mut self, row: KeyedLink<u64>) {
        if row.op == Op::Floor || row.version >= self.bound(&row, &Op::Horizon) {
            self.rows.insert(row);
        }
    }

    /// The floors, and each key's greatest row, as an export has them at that time.
    pub fn rows(&self, now: i64) -> Vec<KeyedLink<u64>> {
        let mut greatest = BTreeMap::new();
        for row in &self.rows {
            let (key, held, until) = match row.op.clone() {
                Op::Link { key, pair: (a, b), until } => (key, (a != b).then(|| pair(a, b)), until),
                Op::Delete { key, until } => (key, None, until),
                Op::Floor | Op::Horizon => continue,
            };
            let rank = (row.version, until.is_none(), until, held.is_none(), held);
            let kept = greatest.entry((row.source.clone(), key)).or_insert(rank);
            *kept = rank.max(*kept);
        }
        let mut rows = BTreeSet::from_iter(self.bounds(&Op::Floor));
        for ((source, key), (version, _, until, _, held)) in greatest {
            let held = held.filter(|_| until.is_none_or(|it| it > Timestamp(now)));
            let op = match held {
                Some(pair) => Op::Link { key, pair, until },
                None => Op::Delete { key, until },
            };
            let row = KeyedLink { source, version, op };
            let is_forgotten = held.is_none() && version < self.bound(&row, &Op::Horizon);
            if version >= self.bound(&row, &Op::Floor) && !is_forgotten {
                rows.insert(row);
            }
        }
        rows.into_iter().collect()
    }

    pub fn horizons(&self) -> Vec<KeyedLink<u64>> {
        self.bounds(&Op::Horizon).collect()
    }

    fn bounds(&self, op: &Op<u64>) -> impl Iterator<Item = KeyedLink<u64>> {
        let all = self.rows.iter().filter(move |it| it.op == *op && it.version > 0);
        all.filter(move |it| it.version == self.bound(it, op)).cloned()
    }

    /// The floor or the horizon of a row's source.
    fn bound(&self, row: &KeyedLink<u64>, op: &Op<u64>) -> u128 {
        let greatest = self.rows.iter().rfind(|it| it.op == *op && it.source == row.source);
        greatest.map_or(0, |it| it.version)
    }
}
