//! Turns keyed rows into updates, and parts those that name accounts from those that do not.

use std::collections::BTreeMap;

use compact_str::CompactString;
use sha2::{Digest, Sha256};
use tidewater::{Scope, Stream, Watch, WorkerId};

use super::row::{KEYED_LINKS, KeyedLink, Op};
use crate::inputs::{AccountId, Fact, Says};
use crate::key::{Bounds, Entry, Key, Update};

/// The facts of the links, and those of the other rows, whose accounts mean nothing.
pub fn split<A: AccountId>(scope: &Scope) -> (Stream<Fact<A>>, Stream<Fact<u64>>) {
    let (rows, workers) = (scope.input::<KeyedLink<A>>(KEYED_LINKS), scope.workers());
    let mut operator = scope.operator("keyed rows");
    let mut input = operator.input(&rows, Watch::Nothing);
    let ((mut with_accounts, links), (mut without, others)) =
        (operator.output(), operator.output());
    operator.build(move |_| {
        for (capability, rows) in input.by_ref() {
            let (mut links, mut others) = (Vec::with_capacity(rows.len()), Vec::new());
            let mut sources = BTreeMap::<CompactString, (u64, Bounds)>::new();
            for KeyedLink { source, version, op } in rows {
                let (source, bounds) =
                    sources.entry(source).or_insert_with_key(|it| (hash(it), Bounds::default()));
                let update = |text, until| {
                    Update::Key(Key { source: *source, text }, Entry::new(version, until))
                };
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
                    others.extend(
                        (0..workers).map(|it| Update::Bounds(WorkerId(it), source, bounds)),
                    );
                }
            }
            let fact = |it: Update| Fact { account: 0, other: None, says: Says::Keyed(it.into()) };
            with_accounts.send(&capability, links);
            without.send(&capability, others.into_iter().map(fact).collect());
        }
    });
    (links, others)
}

/// It is stored, so it may not change.
fn hash(source: &str) -> u64 {
    u64::from_be_bytes(*Sha256::digest(source).first_chunk().expect("it has 32 bytes"))
}
