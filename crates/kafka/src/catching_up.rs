//! Keeps the changes that a snapshot has overtaken in one batch.
//!
//! A blocking snapshot reads the table later than the place at which Debezium paused, and the changes in between follow
//! it. They cannot be left out, since a commit can be logged before it is visible. But a key's *last* such change is no
//! older than the snapshot's row, and within a batch only the last counts. So a round does not end among them, unless
//! they outgrow it or are slow to come. This only chooses where rounds end, and so nothing of it is stored.

use std::collections::BTreeSet;

use crate::record::{Found, Records};
use crate::timings::{CATCHES_UP_WITHIN, POLL_EVERY};

/// So many more bytes of records are fetched meanwhile. With their schemas, that is about as many as fill a batch.
pub const EXTRA_BYTES: usize = 64 << 20;
/// It is a count, so that a broker that is slow to answer does not use it up.
const MOST_POLLS: u128 = CATCHES_UP_WITHIN.as_millis() / POLL_EVERY.as_millis();
/// Each Debezium that writes to the topic has its own latest snapshot.
const REMEMBERED: usize = 1024;

/// A round's changes of which a snapshot may have had a newer row.
#[derive(Default)]
pub struct Overtaken {
    /// The first since the round last could have ended: what names its snapshot, and its timestamp.
    first: Option<(u128, i64)>,
    /// The partitions that end with one.
    unfinished: BTreeSet<usize>,
}

/// The latest snapshots for which rounds have waited, each with its polls. A database's clock may be hours behind
/// Debezium's, and all its changes then look overtaken, so each snapshot has only so many.
#[derive(Default)]
pub struct CatchingUp(Vec<(u128, u128)>);

/// Where a round is to end.
#[derive(Debug, PartialEq)]
pub enum Cut {
    Here,
    /// After so many records, which leaves all of the next round to the changes.
    Earlier(usize),
    Later,
}

impl Overtaken {
    /// Takes the round's next row, and the `snapshot` that has overtaken it.
    pub fn note(&mut self, found: Found, snapshot: Option<u128>) {
        let Some(snapshot) = snapshot else {
            self.unfinished.remove(&found.partition);
            return;
        };
        if self.unfinished.is_empty() {
            self.first = Some((snapshot, found.time));
        }
        self.unfinished.insert(found.partition);
    }
}

impl CatchingUp {
    /// A batch has `room` for about so many `records`. To wait with a full one would only read it again and again. Each
    /// wait fetches more, so wide records fill it too.
    pub fn judge(&mut self, overtaken: &Overtaken, records: &Records, room: usize) -> Cut {
        let first = overtaken.first.filter(|_| !overtaken.unfinished.is_empty());
        let Some((snapshot, since)) = first else { return Cut::Here };
        let polls = self.0.extract_if(.., |it| it.0 == snapshot).next().map_or(0, |it| it.1 + 1);
        self.0.insert(0, (snapshot, polls));
        self.0.truncate(REMEMBERED);
        let earlier = records.iter().map(|it| it.iter().take_while(|it| it.time < since).count());
        let all = || records.iter().flatten();
        let is_full = all().count() >= room - room / 8
            || all().map(|it| it.bytes).sum::<usize>() >= EXTRA_BYTES;
        match earlier.sum() {
            _ if polls >= MOST_POLLS => Cut::Here,
            0 if is_full => Cut::Here,
            0 => Cut::Later,
            count => Cut::Earlier(count),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::Record;

    /// Each row is its partition, and the snapshot that has overtaken it.
    fn cut(waits: &mut CatchingUp, rows: &[(usize, Option<u128>)]) -> Cut {
        let (mut overtaken, mut records) = (Overtaken::default(), vec![Vec::new(); 2]);
        for (time, &(partition, snapshot)) in (0..).zip(rows) {
            overtaken.note(Found { partition, offset: time, time }, snapshot);
            records[partition].push(Record { time, ..Record::default() });
        }
        waits.judge(&overtaken, &records, 8)
    }

    #[test]
    fn a_round_ends_before_the_overtaken_changes_or_once_each_partition_has_passed_its_own() {
        let rows = [(0, None), (1, None), (0, Some(7)), (1, Some(7)), (0, None), (1, None)];
        let waits = &mut CatchingUp::default();
        assert_eq!(
            [0..2, 0..4, 2..5, 2..6].map(|it| cut(waits, &rows[it])),
            [Cut::Here, Cut::Earlier(2), Cut::Later, Cut::Here]
        );
        assert_eq!(cut(waits, &[(0, Some(7)); 8]), Cut::Here);
    }

    #[test]
    fn a_round_does_not_wait_with_more_than_its_extra_bytes() {
        let mut overtaken = Overtaken::default();
        overtaken.note(Found { partition: 0, offset: 0, time: 0 }, Some(7));
        let cut = |bytes| {
            let records = vec![vec![Record { bytes, ..Record::default() }]];
            CatchingUp::default().judge(&overtaken, &records, 8)
        };
        assert_eq!([EXTRA_BYTES - 1, EXTRA_BYTES].map(cut), [Cut::Later, Cut::Here]);
    }

    #[test]
    fn each_snapshot_holds_rounds_up_only_once() {
        let waits = &mut CatchingUp::default();
        let held = (0..1000).filter(|it| cut(waits, &[(0, Some(it % 2))]) == Cut::Later);
        assert_eq!(held.count() as u128, 2 * MOST_POLLS);
    }
}
