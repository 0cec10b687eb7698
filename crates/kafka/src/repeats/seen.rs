//! The recent events that were applied, and what they prove about the next.
//!
//! The proofs rest on three facts. Debezium first writes a partition's events in the order of the log, so a
//! transaction that another has followed is over. A repeat has the transaction, key and columns of its
//! original. And if a key names one row, a new change begins with the row that the last one left.

use std::collections::HashMap;

use crate::encoding::{Event, EventId, Kind, RowHash, Unreadable, Writing};
use crate::record::Found;
use crate::timings::QUICKEST_DEBEZIUM_RESTART;

pub const SAME_PLACE: Unreadable = Unreadable(
    "a Debezium change that was either made twice at one place in the log, or written twice (turn off binlog_transaction_compression, or give --never-repeats if each event is written exactly once)",
);
pub const SHARED_KEY: Unreadable = Unreadable(
    "a Debezium event that is either of a second snapshot, or of a second row with one key (remove message.key.columns, or give --never-repeats if each event is written exactly once)",
);

#[derive(Default)]
pub struct Seen {
    /// By both of their ids.
    events: HashMap<EventId, (Found, Writing)>,
    /// By key.
    rows: HashMap<EventId, LastChange>,
    /// The last of each partition.
    transactions: HashMap<usize, (Found, u64)>,
}

struct LastChange {
    found: Found,
    place: u64,
    row: RowHash,
}

/// The events of earlier rounds, and those of a round that may not come to count.
pub struct History<'a> {
    pub earlier: &'a Seen,
    pub new: Seen,
}

impl Seen {
    pub fn add(&mut self, found: Found, event: &Event) {
        self.transactions.insert(found.partition, (found, event.transaction));
        let Some(key) = event.key else { return };
        self.events
            .extend([event.id, event.id_on_any_server].map(|it| (it, (found, event.writing))));
        self.rows.insert(key, LastChange { found, place: event.place, row: event.after });
    }

    pub fn extend(&mut self, more: Self) {
        self.events.extend(more.events);
        self.rows.extend(more.rows);
        self.transactions.extend(more.transactions);
    }

    pub fn retain(&mut self, is_kept: impl Fn(Found) -> bool) {
        self.events.retain(|_, it| is_kept(it.0));
        self.rows.retain(|_, it| is_kept(it.found));
    }
}

impl History<'_> {
    fn find<T>(&self, get: impl Fn(&Seen) -> Option<&T>) -> Option<&T> {
        get(&self.new).or_else(|| get(self.earlier))
    }

    fn last_change(&self, event: &Event) -> Option<&LastChange> {
        self.find(|it| it.rows.get(&event.key?))
    }

    /// The offset of the last event of a `partition` that was applied.
    pub fn last_offset(&self, partition: usize) -> Option<i64> {
        self.find(|it| it.transactions.get(&partition)).map(|it| it.0.offset)
    }

    /// Whether an `event` begins with the row that its key was left with, if both are known.
    pub fn fits(&self, event: &Event) -> Option<bool> {
        Some(event.before? == self.last_change(event)?.row)
    }

    /// Whether an `event` repeats a remembered one. Fails if it may or may not.
    pub fn is_repeat(&self, event: &Event) -> Result<bool, Unreadable> {
        let at_same_place = self.find(|it| it.events.get(&event.id));
        let twin = at_same_place.or_else(|| self.find(|it| it.events.get(&event.id_on_any_server)));
        let Some((&(found, twin), last)) = twin.zip(self.last_change(event)) else {
            return Ok(false);
        };
        let latest = self.find(|it| it.transactions.get(&found.partition));
        if latest.is_some_and(|it| it.1 != event.transaction) {
            return Ok(true);
        }
        let (fits, changes_row) = (self.fits(event), event.after != last.row);
        if fits == Some(false) {
            // It is a repeat, unless rows share keys. So stop if neither a retry nor a restart explains it.
            let is_retry = at_same_place.is_some() && twin.hash == event.writing.hash;
            let apart = twin.read_at.zip(event.writing.read_at).map(|(a, b)| a.abs_diff(b).into());
            let may_follow_restart =
                event.kind == Kind::Change && apart >= Some(QUICKEST_DEBEZIUM_RESTART.as_millis());
            return (is_retry || may_follow_restart).then_some(true).ok_or(SHARED_KEY);
        }
        match at_same_place {
            // The transaction has undone this change, and now makes it again.
            None => Ok(fits.is_none() && !changes_row),
            Some(_) if changes_row && last.place == event.place => Err(SAME_PLACE),
            Some(_) => Ok(true),
        }
    }
}
