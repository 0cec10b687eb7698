//! Links, sightings and unlinks from several topics, as one batch.
//!
//! An epoch can close after any batch, and applies its unlinks first. So one batch has all these rows up to some time,
//! but for those that its own later unlinks would clear. Every epoch then ends at a state that the topics were in.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use crate::keys::Keys;
use crate::record::Found;

pub const UNLINKS: &str = "unlinks";
/// The inputs whose earlier rows an unlink clears.
pub const CLEARED: [&str; 2] = ["links", "sightings"];
/// The input that takes rows of all three.
pub const PAIR_CHANGES: &str = "pair_changes";
const HEADER: &str = "op,from,to,until\n";

/// The same for a pair in either direction.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pair(u64);

pub struct PairRow {
    pub pair: Pair,
    pub is_unlink: bool,
    /// As CSV for [`PAIR_CHANGES`].
    pub line: Vec<u8>,
}

/// Some rows, each with its record's own timestamp.
pub type PairRows = Vec<(Found, PairRow)>;

/// The rows that a batch leaves out, since an earlier batch had a later row of their pair. Each has its record's
/// partition and offset, by which they are sorted.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Cleared(Vec<(usize, i64, Pair)>);

/// Whether rows of these two inputs do not commute.
pub fn are_opposed(one: &str, other: &str) -> bool {
    let clears = |it| [UNLINKS, PAIR_CHANGES].contains(&it);
    let links = |it| CLEARED.contains(&it) || it == PAIR_CHANGES;
    clears(one) && links(other) || clears(other) && links(one)
}

/// Leaves out the links of one topic of [`PAIR_CHANGES`] that its later unlinks clear. A partition keeps its own order.
pub fn combine_one(rows: &PairRows) -> (Vec<u8>, Keys) {
    let mut unlinks = HashMap::<_, BTreeMap<_, (i64, i64)>>::new();
    for (found, row) in rows.iter().filter(|it| it.1.is_unlink) {
        let last =
            unlinks.entry(row.pair).or_default().entry(found.partition).or_insert((0, found.time));
        *last = (found.offset, found.time.max(last.1));
    }
    batch_of(rows.iter().filter(|(found, row)| {
        let is_later = |(&partition, &(offset, time)): (&usize, &(i64, i64))| {
            if partition == found.partition { offset > found.offset } else { time > found.time }
        };
        row.is_unlink || !unlinks.get(&row.pair).is_some_and(|it| it.iter().any(is_later))
    }))
}

/// The batch of these `rows` as CSV, and the pairs that it links and unlinks. Within a millisecond, an unlink is first.
pub fn combine<'r>(rows: impl Iterator<Item = &'r (Found, PairRow)> + Clone) -> (Vec<u8>, Keys) {
    let mut unlinked_at = HashMap::new();
    for (found, row) in rows.clone().filter(|it| it.1.is_unlink) {
        let time = unlinked_at.entry(row.pair).or_insert(found.time);
        *time = found.time.max(*time);
    }
    batch_of(rows.filter(|(found, row)| {
        row.is_unlink || unlinked_at.get(&row.pair).is_none_or(|&it| it <= found.time)
    }))
}

fn batch_of<'r>(rows: impl Iterator<Item = &'r (Found, PairRow)>) -> (Vec<u8>, Keys) {
    let (mut csv, mut keys) = (Vec::from(HEADER), Keys::default());
    for (_, row) in rows {
        csv.extend_from_slice(&row.line);
        if row.is_unlink { &mut keys.overruled } else { &mut keys.set }.insert(row.pair.0);
    }
    (csv, keys)
}

impl Pair {
    /// Ids that `are_numbers` have several spellings.
    pub fn of(row: &[Cow<str>], are_numbers: bool) -> Self {
        let hash = |id: &Cow<str>| {
            let id = if are_numbers { id.trim().trim_start_matches(['+', '-', '0']) } else { id };
            SipHasher13::new().hash(id.as_bytes())
        };
        Self(row.iter().take(2).map(hash).fold(0, u64::wrapping_add))
    }
}

/// A valid `row` of the input with these `columns`, as one of [`PAIR_CHANGES`].
pub fn as_pair_change<'r>(columns: &[&str], row: &'r [Cow<str>]) -> [&'r str; 4] {
    let (op, until) = match columns.get(2) {
        Some(&"to") => return [row[0].trim(), &row[1], &row[2], &row[3]],
        None => ("unlink", ""),
        Some(&"until") => ("sight", &*row[2]),
        Some(_) => (if row[2].contains('-') { "remove" } else { "add" }, ""),
    };
    [op, &row[0], &row[1], until]
}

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

    pub fn retain(&mut self, keeps: impl Fn(usize, i64) -> bool) {
        self.0.retain(|it| keeps(it.0, it.1));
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
