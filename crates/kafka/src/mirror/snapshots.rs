//! Where each snapshot of a whole table began, so that its last row can remove the rows that it lacks.
//!
//! The threads of one snapshot can give its rows different ids, and its first row need not come first. So the rows
//! since the last finished snapshot all count as one, except for those that are shown to be of an earlier attempt.

use serde::{Deserialize, Serialize};

use super::position::{Position, remember};
use crate::encoding::Reading;
use crate::timings::{SNAPSHOT_THREADS_START_WITHIN, SNAPSHOT_TIME_LAGS_BY};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Snapshots(Vec<Run>);

/// The rows with one id.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Run {
    table: u64,
    id: u64,
    position: Position,
    /// By the database's clock.
    began_at: i64,
    has_first: bool,
    /// Whether a row that must stay may stand below it.
    hides_rows: bool,
    /// Known once its snapshot's last row has come.
    floor: Option<Position>,
    /// How many have come. Format 6 kept no count.
    #[serde(default)]
    rows: Option<u64>,
}

impl Snapshots {
    /// Where a `row` stands, unless it is the first with its id.
    pub fn position_of(&self, row: Reading) -> Option<Position> {
        self.0.iter().find(|it| it.has(row)).map(|it| it.position)
    }

    /// The rows with the id of this `row` stand at `position`. A later change `has_passed` them if it stands below.
    pub fn begin(&mut self, row: Reading, position: Position, has_passed: bool) {
        let Reading { table, id, began, .. } = row;
        let run = Run {
            table,
            id,
            position,
            began_at: began.time,
            has_first: false,
            hides_rows: has_passed,
            floor: None,
            rows: Some(0),
        };
        if let Some(forgotten) = remember(&mut self.0, run).filter(|it| it.floor.is_none()) {
            self.open(forgotten.table).for_each(|it| it.hides_rows = true);
        }
    }

    /// Notes a `row` that has a position. If it is the last, gives one below which all rows are older than its snapshot.
    pub fn floor_after(&mut self, row: Reading) -> Option<Position> {
        let own = self.0.iter_mut().find(|it| it.has(row))?;
        own.has_first |= row.is_first;
        own.rows = own.rows.map(|it| it + 1);
        if !row.is_last || own.floor.is_some() {
            return own.floor.filter(|_| row.is_last);
        }
        let first =
            self.open(row.table).filter(|it| it.has_first).last().map(|it| (it.id, it.began_at));
        let is_earlier = |run: &Run| {
            let slack = SNAPSHOT_THREADS_START_WITHIN.as_millis() as i64;
            let is_before = |(id, at): (u64, i64)| {
                run.id != id && (run.has_first || run.began_at < at.saturating_sub(slack))
            };
            !run.has(row) && first.is_some_and(is_before)
        };
        let runs = self.open(row.table).filter(|it| !is_earlier(it));
        let floor =
            runs.map(|it| if it.hides_rows { Position::default() } else { it.position }).min();
        self.open(row.table).for_each(|it| it.floor = floor);
        floor
    }

    /// How many rows have come of the snapshot that has this `floor`, if all of them were counted.
    pub fn rows_above(&self, floor: Position) -> Option<u64> {
        let runs = || self.0.iter().filter(|it| it.floor == Some(floor) && it.position >= floor);
        runs().any(|it| it.position == floor).then(|| runs().map(|it| it.rows).sum())?
    }

    pub fn last_began_at(&self) -> Option<i64> {
        self.0.last().map(|it| it.began_at)
    }

    /// Where the latest stands, if it may have seen a change that committed at this `time`.
    pub fn may_have_seen(&self, time: i64) -> Option<Position> {
        let (latest, slack) = (self.0.last()?, SNAPSHOT_TIME_LAGS_BY.as_millis() as i64);
        (time <= latest.began_at.saturating_add(slack)).then_some(latest.position)
    }

    pub fn forget_ended(&mut self, row: Reading) {
        self.0.retain(|it| !it.has(row) || it.floor.is_none());
    }

    /// Those of a `table` whose snapshot has not been seen to end.
    fn open(&mut self, table: u64) -> impl Iterator<Item = &mut Run> {
        self.0.iter_mut().filter(move |it| it.table == table && it.floor.is_none())
    }
}

impl Run {
    fn has(&self, row: Reading) -> bool {
        (self.table, self.id) == (row.table, row.id)
    }
}
