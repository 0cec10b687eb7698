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
    "a Debezium event that is either of a second snapshot, of a second row with one key, or a repeat after a restart within a second (remove message.key.columns, keep retriable.restart.connector.wait.ms over 1000, or give --never-repeats if each event is written exactly once)",
);

#[derive(Default)]
pub struct Seen {
    /// By both of their ids, and by those that their repeats have had in other servers' logs.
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

    fn event(&self, id: EventId) -> Option<&(Found, Writing)> {
        self.find(|it| it.events.get(&id))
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

    /// Remembers where an `event` that is left out has its original in another server's log.
    pub fn leave_out(&mut self, event: &Event) {
        if self.event(event.id).is_none()
            && let Some(&original) = self.event(event.id_on_any_server)
        {
            self.new.events.insert(event.id, original);
        }
    }

    /// Whether a producer has sent this very `event` before.
    pub fn is_retry(&self, event: &Event) -> bool {
        self.event(event.id).is_some_and(|it| it.1.hash == event.writing.hash)
    }

    /// Whether an `event` repeats a remembered one. Fails if it may or may not.
    pub fn is_repeat(&self, event: &Event) -> Result<bool, Unreadable> {
        let at_same_place = self.event(event.id);
        let twin = at_same_place.or_else(|| self.event(event.id_on_any_server));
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
            let apart = twin.read_at.zip(event.writing.read_at).map(|(a, b)| a.abs_diff(b).into());
            let may_follow_restart =
                event.kind == Kind::Change && apart >= Some(QUICKEST_DEBEZIUM_RESTART.as_millis());
            return (self.is_retry(event) || may_follow_restart).then_some(true).ok_or(SHARED_KEY);
        }
        match at_same_place {
            // The transaction has undone this change, and now makes it again.
            None => Ok(fits.is_none() && !changes_row),
            Some(_) if changes_row && last.place == event.place => Err(SAME_PLACE),
            Some(_) => Ok(true),
        }
    }
}
