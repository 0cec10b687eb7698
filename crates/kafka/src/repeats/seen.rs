//! The recent events that were applied, and what they prove about the next.
//!
//! The proofs rest on three facts. Debezium first writes a partition's events in the order of the log, so a
//! transaction that another has followed is over. A repeat has the transaction, key and columns of its
//! original. And if a key names one row, a new change begins with the row that the last one left.
//!
//! That leaves one case. Each MySQL server has a log of its own, so a transaction's change that comes again at
//! another place may be new, or a repeat after a failover. It is new if Debezium has read straight on from a new one.

use std::collections::HashMap;
use std::time::Duration;

use super::Premises;
use crate::encoding::{Event, EventId, Kind, Reach, RowHash, Writing};
use crate::faults::Unreadable;
use crate::record::Found;
use crate::timings::{QUICKEST_DEBEZIUM_RESTART, QUICKEST_FAILOVER};

pub const SAME_PLACE: Unreadable = Unreadable(
    "a Debezium change that was either made twice at one place in the log, or written twice (turn off binlog_transaction_compression, or give --never-repeats if each event is written exactly once)",
);
pub const SHARED_KEY: Unreadable = Unreadable(
    "a Debezium event that is either of a second snapshot, or of a second row with one key (remove message.key.columns, or give --never-repeats if each event is written exactly once)",
);
pub const OTHER_PLACE: Unreadable = Unreadable(
    "a Debezium change that was either made twice in one transaction, or repeated after a failover (if there was no failover, give --no-failover-before in place of --set-aside-before)",
);

#[derive(Default)]
pub struct Seen {
    /// By both of their ids, and by those that their repeats have had in other servers' logs.
    events: HashMap<EventId, (Found, Writing)>,
    /// By key.
    rows: HashMap<EventId, LastChange>,
    /// The last of each partition.
    transactions: HashMap<usize, (Found, u64)>,
    /// By partition.
    readings: HashMap<usize, Reading>,
}

/// Where Debezium was at a partition's last event, whether or not that was applied.
struct Reading {
    last: EventId,
    reach: Reach,
    writing: Writing,
    /// The last event that is known to have been new.
    newest: Option<EventId>,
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
    fn add(&mut self, found: Found, event: &Event) {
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
        self.readings.extend(more.readings);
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

    fn changes_row(&self, event: &Event) -> bool {
        self.last_change(event).is_none_or(|it| it.row != event.after)
    }

    fn reading(&self, partition: usize) -> Option<&Reading> {
        self.find(|it| it.readings.get(&partition))
    }

    /// Whether Debezium has read straight on to this `event`, from the newest of its `partition`.
    fn follows_newest(&self, partition: usize, event: &Event) -> bool {
        self.reading(partition).is_some_and(|it| {
            it.newest == Some(it.last)
                && event.reach.goes_on_from(it.reach)
                && apart(it.writing, event.writing).is_some_and(|it| it < QUICKEST_FAILOVER)
        })
    }

    fn note_reading(&mut self, partition: usize, event: &Event, is_new: bool) {
        let &Event { id: last, reach, writing, .. } = event;
        let newest = is_new.then_some(last).or_else(|| self.reading(partition)?.newest);
        self.new.readings.insert(partition, Reading { last, reach, writing, newest });
    }

    /// Remembers an `event` that is applied. One that changes no row may yet be a repeat.
    pub fn add(&mut self, found: Found, event: &Event) {
        let is_new = self.follows_newest(found.partition, event)
            || self.changes_row(event)
            || self.event(event.id_on_any_server).is_none();
        self.note_reading(found.partition, event, is_new);
        self.new.add(found, event);
    }

    /// Remembers where an `event` that is left out has its original in another server's log.
    pub fn leave_out(&mut self, found: Found, event: &Event) {
        self.note_reading(found.partition, event, false);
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
    pub fn is_repeat(
        &self,
        found: Found,
        event: &Event,
        premises: Premises,
    ) -> Result<bool, Unreadable> {
        let at_same_place = self.event(event.id);
        let twin = at_same_place.or_else(|| self.event(event.id_on_any_server));
        let Some((&(original, twin), last)) = twin.zip(self.last_change(event)) else {
            return Ok(false);
        };
        let latest = self.find(|it| it.transactions.get(&original.partition));
        if latest.is_some_and(|it| it.1 != event.transaction) {
            return Ok(true);
        }
        if at_same_place.is_none() {
            return self.is_from_another_server(found, event, premises);
        }
        if self.fits(event) == Some(false) {
            // It is a repeat, unless rows share keys. So stop if neither a retry nor a restart explains it.
            let may_follow_restart = event.kind == Kind::Change
                && apart(twin, event.writing) >= Some(QUICKEST_DEBEZIUM_RESTART);
            return (self.is_retry(event) || may_follow_restart).then_some(true).ok_or(SHARED_KEY);
        }
        if self.changes_row(event) && last.place == event.place {
            Err(SAME_PLACE)
        } else {
            Ok(true)
        }
    }

    /// The same, for a change that the latest transaction has already made at another place.
    fn is_from_another_server(
        &self,
        found: Found,
        event: &Event,
        premises: Premises,
    ) -> Result<bool, Unreadable> {
        let Found { partition, offset, .. } = found;
        match self.fits(event) {
            _ if self.follows_newest(partition, event) => Ok(false),
            Some(false) if !premises.reused_keys => Ok(true),
            // Either verdict gives the same rows.
            fits @ (None | Some(true)) if !self.changes_row(event) => Ok(fits.is_none()),
            _ if premises.no_failover_before.iter().any(|it| it.is_after(partition, offset)) => {
                Ok(false)
            }
            _ => Err(OTHER_PLACE),
        }
    }
}

/// The time between Debezium's readings of two events.
fn apart(one: Writing, other: Writing) -> Option<Duration> {
    Some(Duration::from_millis(one.read_at?.abs_diff(other.read_at?)))
}
