//! Turns keyed rows into updates, and parts those that name accounts from those that do not.

use std::collections::BTreeMap;

use compact_str::CompactString;
use sha2::{Digest, Sha256};
use tidewater::WorkerId;

use super::row::{KeyedLink, Op};
use crate::inputs::{Fact, Says};
use crate::key::{Bounds, Entry, Key, Update};

/// The facts of the links, and the updates of the other rows, for so many `workers`.
pub fn split<A>(rows: Vec<KeyedLink<A>>, workers: u32) -> (Vec<Fact<A>>, Vec<Update>) {
    let (mut links, mut others) = (Vec::with_capacity(rows.len()), Vec::new());
    let mut sources = BTreeMap::<CompactString, (u64, Bounds)>::new();
    for KeyedLink { source, version, op } in rows {
        let (source, bounds) =
            sources.entry(source).or_insert_with_key(|it| (hash_of_source(it), Bounds::default()));
        let update =
            |text, until| Update::Key(Key { source: *source, text }, Entry::new(version, until));
        match op {
            Op::Link { key, pair: (from, to), until } => {
                links.push(Fact::of_pair(from, to, Says::Keyed(update(key, until).into())));
            }
            Op::Delete { key, until } => others.push(update(key, until)),
            Op::Floor => bounds.floor = bounds.floor.max(version),
            Op::Horizon => bounds.horizon = bounds.horizon.max(version),
        }
    }
    for (name, (source, bounds)) in sources {
        others.push(Update::Source(source, name));
        if bounds != Bounds::default() {
            others.extend((0..workers).map(|it| Update::Bounds(WorkerId(it), source, bounds)));
        }
    }
    (links, others)
}

/// It is stored, so it may not change.
pub fn hash_of_source(source: &str) -> u64 {
    u64::from_be_bytes(*Sha256::digest(source).first_chunk().expect("it has 32 bytes"))
}
