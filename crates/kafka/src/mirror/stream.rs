//! Gives a version to each change that one Debezium writes.
//!
//! A version is a *position*, and then a count of the changes so far. Positions never fall along a partition, nor lie
//! below a floor or a horizon that was sent. So whatever gets a version replaces its key's earlier rows.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::keyed::Doubt;
use super::position::{COUNT_BITS, Position};
use super::repeats::{Marks, Verdict};
use super::ruler::{Point, Ruler};
use super::snapshots::Snapshots;
use crate::advice::START_AFRESH;
use crate::encoding::{Change, Origin, Reading};
use crate::record::Found;

/// The cluster forgets a deleted key after at most twice this many changes.
pub const HORIZON_EVERY: u64 = 1_000_000;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Stream {
    count: u64,
    /// The highest position so far.
    top: Position,
    /// No new row stands below it.
    least: Position,
    /// By partition.
    lanes: Vec<Lane>,
    ruler: Option<Ruler>,
    snapshots: Snapshots,
    /// When Debezium read the earliest row that a snapshot might have to remove.
    has_rows_since: Option<i64>,
    /// The horizon, and the next one, each as a position and a count. The wait leaves room for a late truncation.
    horizons: [(Position, u64); 2],
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Lane(
    Marks,
    /// That of its last row.
    Position,
    /// When Debezium read its last change, though that was a repeat.
    i64,
);

impl Stream {
    /// Goes on above the `top` and the `count` of format 6, whose partitions had `reached` so far.
    pub fn inherited(
        (top, count): (Position, u64),
        reached: impl Iterator<Item = Option<Point>>,
        snapshots: Snapshots,
    ) -> Self {
        let top = top.plus(1);
        Self {
            count,
            top,
            least: top,
            lanes: reached.map(|it| Lane(Marks::inherited(it), top, 0)).collect(),
            ruler: None,
            snapshots,
            has_rows_since: (count > 0).then_some(i64::MIN),
            horizons: [(Position(0), 0), (top, count)],
        }
    }

    pub fn top(&self) -> Position {
        self.top
    }

    /// When its last change committed or its last snapshot began, by the database's clock.
    pub fn last_commit(&self) -> Option<i64> {
        self.points().map(|it| it.time).max().max(self.snapshots.last_began_at())
    }

    /// No new row gets a lower version.
    pub fn horizon(&self) -> u128 {
        self.horizons[0].0.version() + u128::from(self.horizons[0].1)
    }

    /// Gives a position above all so far, and above `other`, below which no new row stands.
    pub fn rise_above(&mut self, other: Position) -> Position {
        self.top = self.top.max(other).plus(1);
        self.least = self.top;
        self.ruler.iter_mut().for_each(Ruler::spend);
        self.top
    }

    /// Whether its partition has had this `change` of a row before.
    pub fn judge(&mut self, found: Found, change: &Change) -> Verdict {
        let Lane(marks, _, read_at) = self.lane(found.partition);
        match &change.origin {
            Origin::Log(stamp) => {
                *read_at = change.read_at_ns;
                return marks.judge(stamp, change.identity, change.read_at_ns, found.offset);
            }
            Origin::Snapshot(_) => marks.excuse(),
            Origin::Incremental | Origin::Unplaced => {}
        }
        // A producer may be sending it again, and the changes that followed it must then replace it again.
        if marks.points().any(|it| it.read_at >= change.read_at_ns) {
            marks.forget();
        }
        Verdict::New(None)
    }

    /// The version of a `partition`'s next row, which stands at `least` or above.
    pub fn next(&mut self, partition: usize, change: &Change, least: Position) -> Result<u128> {
        let measured = match change.origin {
            Origin::Log(stamp) => {
                Ruler::measure(&mut self.ruler, Point::of(&stamp, change.read_at_ns), self.top)
            }
            Origin::Snapshot(row) => self.of_snapshot(row, change.read_at_ns),
            Origin::Incremental => Position(0),
            Origin::Unplaced => self.top,
        };
        if !matches!(change.origin, Origin::Snapshot(_)) {
            self.note_rows(change.read_at_ns);
        }
        let position = measured.max(least).max(self.least).max(self.lane(partition).1);
        (self.lane(partition).1, self.top) = (position, self.top.max(position));
        self.count += 1;
        if self.count - self.horizons[1].1 >= HORIZON_EVERY {
            self.horizons = [self.horizons[1], (self.top, self.count)];
            self.least = self.least.max(self.horizons[0].0);
        }
        ensure!(
            self.count >> COUNT_BITS == 0 && self.top.0 >> (u128::BITS - COUNT_BITS) == 0,
            "the topic's changes, or their places in the database's log, have outgrown a version; {START_AFRESH}"
        );
        Ok(position.version() + u128::from(self.count))
    }

    /// The floor of a new truncation.
    pub fn truncate(&mut self, at: Option<Point>) -> Result<Position, Doubt> {
        match at.filter(|at| self.points().any(|it| it.is_after(at))) {
            None => Ok(self.rise_above(self.top)),
            Some(at) => (self.ruler.as_ref().and_then(|it| it.cut_at(at)))
                .filter(|it| *it > self.horizons[0].0)
                .ok_or(Doubt::PassedTruncation),
        }
    }

    /// Whether a `partition` has had a change from after this one.
    pub fn has_passed(&mut self, partition: usize, at: &Point) -> bool {
        self.lane(partition).0.points().any(|it| it.is_after(at))
    }

    /// Whether a snapshot's `row` shows that the database was put back, and its clock too, or may be of a replica
    /// that is behind. The changes that follow it are then needed again. A PostgreSQL standby's place proves nothing,
    /// since it may be what the standby has received, and not what it has applied.
    pub fn is_put_back(&self, row @ Reading { began, .. }: Reading, read_at: i64) -> bool {
        let is_ahead = |it: Point| {
            let is_later = it.commit > Position(began.reach) && it.time > began.time;
            it.log == began.strand && is_later && it.read_at <= read_at
        };
        self.begins_with(row)
            && (row.is_of_standby
                || self.points().any(is_ahead)
                || row.is_at_end_of_files
                    && (self.lanes.iter().filter_map(|it| it.0.last_in_files()).max())
                        .is_some_and(|it| it.0 <= read_at && it.1 > Position(began.place)))
    }

    /// Whether a snapshot's `row` is the first to come with its id.
    pub fn begins_with(&self, row: Reading) -> bool {
        self.snapshots.position_of(row).is_none()
    }

    pub fn forget_marks(&mut self) {
        self.lanes.iter_mut().for_each(|it| it.0.forget());
    }

    /// The next row with the id of this one, whose snapshot has ended, begins another.
    pub fn forget_snapshot(&mut self, row: Reading) {
        self.snapshots.forget_ended(row);
    }

    /// If this snapshot's `row` was its last, the position below which all rows are older than the snapshot.
    pub fn end_of(&mut self, row: Reading, read_at: i64) -> Option<Result<Position, Doubt>> {
        let floor = self.snapshots.floor_after(row)?;
        let had_rows = self.has_rows_since.is_some_and(|it| it < read_at);
        self.note_rows(read_at);
        Some(if floor == Position(0) && had_rows { Err(Doubt::PassedSnapshot) } else { Ok(floor) })
    }

    /// Names the snapshot that may have had a newer row than this `change` gives.
    pub fn overtaking_snapshot(&self, change: &Change) -> Option<u128> {
        let Origin::Log(stamp) = change.origin else { return None };
        self.snapshots.may_have_seen(stamp.time).map(Position::version)
    }

    /// Whether a `partition` has had a change that Debezium read after this time.
    pub fn has_read_past(&self, partition: usize, time: i64) -> bool {
        self.lanes.get(partition).is_some_and(|it| it.2 > time)
    }

    /// Whether each partition that has had a row has got past this time, except for this `one`.
    pub fn has_all_read_past(&self, one: usize, time: i64) -> bool {
        let is_past =
            |Lane(_, position, read_at): &Lane| *position == Position(0) || *read_at > time;
        self.lanes.iter().enumerate().all(|(partition, it)| partition == one || is_past(it))
    }

    /// How many rows have come of the snapshot that has this `floor`, if that is known.
    pub fn rows_above(&self, floor: Position) -> Option<u64> {
        self.snapshots.rows_above(floor)
    }

    fn of_snapshot(&mut self, row: Reading, read_at: i64) -> Position {
        if let Some(position) = self.snapshots.position_of(row) {
            return position;
        }
        self.lanes.iter_mut().for_each(|it| it.0.excuse());
        // A later change can come first, in a partition that has none of its rows.
        let is_later = |it: Point| it.read_at > read_at && it.time >= row.began.time;
        let is_passed = self.points().any(is_later);
        let position = self.rise_above(self.top);
        self.snapshots.begin(row, position, is_passed);
        position
    }

    fn points(&self) -> impl Iterator<Item = Point> {
        self.lanes.iter().flat_map(|it| it.0.points())
    }

    fn note_rows(&mut self, read_at: i64) {
        self.has_rows_since = Some(self.has_rows_since.unwrap_or(read_at).min(read_at));
    }

    fn lane(&mut self, partition: usize) -> &mut Lane {
        if partition >= self.lanes.len() {
            self.lanes.resize(partition + 1, Lane::default());
        }
        &mut self.lanes[partition]
    }
}
