//! Tells whether a MySQL transaction that goes on after a pause may be another server's repeat of it.
//!
//! A GTID's changes have other offsets on each server, so those show nothing. But a repeat equals a change that the
//! partition has had, and can show an older row only if the transaction has changed some row twice. A round's marks
//! have no room for that, so the transaction is read back from the topic.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::Result;

use crate::encoding::{Change, Does, Key, Origin};
use crate::mapping::Mapping;
use crate::record::Found;
use crate::sieve::{Rules, Sieve};
use crate::source::Source;

/// By partition, the last transaction that was read back. A large one can pause often, and is read only once.
#[derive(Default)]
pub struct Resumptions(BTreeMap<usize, ReadBack>);

#[derive(Default)]
struct ReadBack {
    since: i64,
    next: i64,
    /// The log and the id of the transaction.
    of: Option<(u64, u64)>,
    contents: HashSet<u64>,
    /// The contents of each row's first change.
    rows: HashMap<Key, u64>,
    has_row_twice: bool,
}

impl Resumptions {
    /// Whether the change that was `found` may bring back an older row of a transaction that began at offset `since`.
    pub async fn may_repeat(
        &mut self,
        (Found { partition, offset, .. }, since): (Found, i64),
        (source, sieve): (&Source<'_>, &mut Sieve<'_>),
        mapping: &Mapping,
    ) -> Result<bool> {
        // It is taken out, so that a failure leaves none that is half read.
        let known = self.0.remove(&partition).filter(|it| it.since == since && it.next <= offset);
        let mut read = known.unwrap_or(ReadBack { since, next: since, ..ReadBack::default() });
        let mut is_known = false;
        while read.next <= offset {
            let (offsets, records) = source.some_of(partition, read.next..offset + 1).await?;
            if offsets.start > read.next {
                // Its start has expired.
                return Ok(true);
            }
            for (found, change) in sieve.sift(Rules::new(mapping), records.into()).await?.changes {
                is_known = !read.add(&change) && found.offset == offset;
            }
            read.next = offsets.end.min(offset + 1);
        }
        let may_repeat = is_known && read.has_row_twice;
        self.0.insert(partition, read);
        Ok(may_repeat)
    }
}

impl ReadBack {
    /// Returns false if the transaction has had this very `change`.
    fn add(&mut self, change: &Change) -> bool {
        let (Origin::Log(stamp), Does::Link(key, _) | Does::Delete(key)) =
            (&change.origin, &change.does)
        else {
            return true;
        };
        let (own, contents) = ((stamp.log, stamp.transaction), change.identity.contents);
        if *self.of.get_or_insert(own) != own {
            return true;
        }
        self.has_row_twice |= *self.rows.entry(*key).or_insert(contents) != contents;
        self.contents.insert(contents)
    }
}
