//! Which of a table's rows a snapshot removes that finds the table empty, and so has no record in its topic.
//!
//! Debezium reads no change while it takes a whole snapshot, so its clock parts the rows that go from those that stay.

use serde::{Deserialize, Serialize};

use crate::encoding::{Change, Origin};
use crate::record::Found;
use crate::timings::SNAPSHOT_TIME_LAGS_BY;

/// A snapshot that found no row.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct EmptyTable {
    /// The hashes that the table's name can have.
    pub names: [u64; 4],
    /// By Debezium's clock, in milliseconds.
    pub at: i64,
    /// Whether it counts at the end of a round, though no later change has come.
    pub is_due: bool,
}

/// When Debezium read a table's rows, in milliseconds.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Readings {
    first: Option<i64>,
    /// With its partition and offset.
    last: Option<(i64, usize, i64)>,
    /// No snapshot up to this time has anything left to remove.
    cleared: i64,
}

/// What an empty snapshot does to a table.
pub enum Emptying {
    Nothing,
    /// All the rows so far go.
    All,
    /// It has come after this record of a row that must stay.
    Passed(Found),
}

impl Readings {
    /// Those of a table of format 6, which kept none. No snapshot counts until it is told [how far](Self::inherit) that read.
    pub fn inherited() -> Self {
        Self { first: Some(i64::MIN), last: None, cleared: i64::MAX }
    }

    /// The last record that format 6 applied has this `time`.
    pub fn inherit(&mut self, time: i64) {
        if self.cleared == i64::MAX {
            self.cleared = time;
        }
    }

    pub fn note_row(&mut self, found: Found, Change { origin, read_at, .. }: &Change) {
        self.first = Some(self.first.unwrap_or(*read_at).min(*read_at));
        // Debezium's clock may have stepped back, which the database's then shows.
        let committed = match origin {
            Origin::Log(it) => it.time.saturating_sub(SNAPSHOT_TIME_LAGS_BY.as_millis() as i64),
            _ => i64::MIN,
        };
        self.last = self.last.max(Some((committed.max(*read_at), found.partition, found.offset)));
    }

    /// A truncation or a snapshot that was read at this time has removed all earlier rows.
    pub fn note_floor(&mut self, read_at: i64) {
        self.cleared = self.cleared.max(read_at);
    }

    /// Each snapshot counts only once, so that a clock which steps back later loses no row.
    pub fn empty(&mut self, at: i64) -> Emptying {
        if at <= self.cleared || self.first.is_none_or(|it| it >= at) {
            return Emptying::Nothing;
        }
        self.cleared = at;
        match self.last.filter(|it| it.0 > at) {
            Some((_, partition, offset)) => Emptying::Passed(Found { partition, offset, time: 0 }),
            None => Emptying::All,
        }
    }
}
