//! The versions of format 6, which came from the database's positions and times.
//!
//! A version is a *position*, and then a count of the changes so far. A change stands at its place in the database's
//! log. Its repeat stands there again, below whatever has followed it, so it brings nothing back.
//!
//! - **Eras.** Places compare only within one log, and only while that does not go back. So each stretch of a log is
//!   an era, and their positions are laid end to end.
//! - **Barriers.** A snapshot's row has no place. It stands above all that its partition has had. A later change of that
//!   partition is lifted as high, unless the partition had already got past it. Only a partition keeps Debezium's order.
//!
//! In doubt a change counts as new, and then so do all that follow it. That can show an old row until Debezium has
//! finished repeating. The other mistake would last.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::transaction::Transaction;
use crate::advice::START_AFRESH;
use crate::encoding::{Origin, Reading, Stamp, Steps};
use crate::mirror::position::{COUNT_BITS, Position, remember};
use crate::mirror::ruler::Point;
use crate::mirror::snapshots::Snapshots;
use crate::mirror::stream::Stream;

/// The cluster forgets a deleted key after at most twice this many changes.
const HORIZON_EVERY: u64 = 1_000_000;

/// All that the next version depends on. Each round holds it.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Versions {
    count: u64,
    /// The highest position so far.
    top: Position,
    /// Oldest first.
    eras: Vec<Era>,
    /// By partition.
    lanes: Vec<Lane>,
    /// The last barrier that stood across all partitions.
    barrier: Position,
    snapshots: Snapshots,
    /// When Debezium read the earliest row that a snapshot might have to remove.
    has_rows_since: Option<i64>,
    /// Where the last truncation stands, and when Debezium read it.
    truncation: (Position, i64),
    /// Nothing new can stand below the first. The second is to follow it.
    horizons: [Position; 2],
    /// How many changes have come from a log since the horizon moved.
    changes: u64,
}

pub enum Ending {
    /// All rows below this version are older than the snapshot.
    Floor(u128),
    /// No version lies between the older rows and those that must stay.
    InVain,
}

/// The furthest position and the latest commit among some changes. A change beyond either is none of them.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Reach(Position, i64);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Era {
    log: u64,
    /// The position of its place 0.
    base: Position,
    /// In its own places.
    reach: Reach,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Lane {
    reach: Reach,
    /// When Debezium read its latest change.
    read_at: i64,
    barrier: Position,
    /// The changes that the barrier does not lift.
    behind: Reach,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    transaction: Option<Transaction>,
}

impl Versions {
    /// The version of a `partition`'s next change, which Debezium read at this time.
    pub fn next(&mut self, partition: usize, origin: Origin, read_at: i64) -> Result<u128> {
        let new_lane = Lane { barrier: self.barrier, ..Lane::default() };
        self.lanes.resize(self.lanes.len().max(partition + 1), new_lane);
        let position = match origin {
            Origin::Log(stamp) => self.of_change(partition, stamp, read_at),
            Origin::Snapshot(row) => self.of_snapshot(row, read_at).max(self.horizons[0]),
            Origin::Incremental => self.of_reading(partition, read_at),
            Origin::Unplaced => self.lanes[partition].lift(self.top, Reach::default()),
        };
        self.count += 1;
        if !matches!(origin, Origin::Snapshot(_)) {
            self.note_rows(read_at);
        }
        self.changes += u64::from(!matches!(origin, Origin::Snapshot(_)));
        if self.changes == HORIZON_EVERY {
            (self.horizons, self.changes) = ([self.horizons[1], self.raise_barrier()], 0);
        }
        ensure!(
            self.count >> COUNT_BITS == 0 && self.top.0 >> (u128::BITS - COUNT_BITS) == 0,
            "the topic's changes, or their places in the database's log, have outgrown a version; {START_AFRESH}"
        );
        Ok(position.version() + u128::from(self.count))
    }

    /// The change that was given this `version` was a truncation.
    pub fn note_truncation(&mut self, version: u128, read_at: i64) {
        self.truncation = self.truncation.max((Position(version >> COUNT_BITS), read_at));
    }

    /// If this snapshot's `row` was its last, what becomes of the rows that the snapshot lacks.
    pub fn end_of(&mut self, row: Reading, read_at: i64) -> Option<Ending> {
        let floor = self.snapshots.floor_after(row)?;
        let had_rows = self.has_rows_since.is_some_and(|it| it < read_at);
        self.note_rows(read_at);
        Some(match floor {
            Position(0) if had_rows => Ending::InVain,
            floor => Ending::Floor(floor.version()),
        })
    }

    fn note_rows(&mut self, read_at: i64) {
        self.has_rows_since = Some(self.has_rows_since.unwrap_or(read_at).min(read_at));
    }

    /// Only a repeat can still get a version below this.
    pub fn horizon(&self) -> u128 {
        self.horizons[0].version()
    }

    fn of_change(&mut self, partition: usize, stamp: Stamp, read_at: i64) -> Position {
        let base = self.base_of(stamp);
        let (place, reach) = (base.plus(stamp.place), Reach(base.plus(stamp.reach), stamp.time));
        let lane = &mut self.lanes[partition];
        // A transaction that another has followed is over.
        let is_repeat =
            (stamp.steps == Steps::OfOneServer).then_some(stamp.step).is_some_and(|offset| {
                place < lane.reach.0
                    || Transaction::has_passed(&mut lane.transaction, place, offset, read_at)
            });
        let place = Position(place.0 - u128::from(is_repeat));
        (lane.reach, lane.read_at) = (lane.reach.with(reach), lane.read_at.max(read_at));
        self.top = self.top.max(reach.0);
        if lane.behind.covers(reach) { place } else { place.max(lane.barrier) }
    }

    /// That of the era which a change belongs to. One begins if its log is another, or has gone back.
    fn base_of(&mut self, Stamp { log, reach, time, .. }: Stamp) -> Position {
        let reach = Reach(Position(reach), time);
        if let Some(era) = self.eras.iter().find(|it| it.log == log && it.reach.covers(reach)) {
            return era.base;
        }
        if let Some(era) = self.eras.last_mut().filter(|it| it.log == log && it.reach.0 <= reach.0)
        {
            era.reach = era.reach.with(reach);
            return era.base;
        }
        // It may be a repeat after all, and the repeats that follow it must then win too.
        if self.eras.iter().any(|it| it.reach.1 >= time) {
            self.eras.clear();
        }
        let base = self.top.plus(1);
        remember(&mut self.eras, Era { log, base, reach });
        base
    }

    fn of_snapshot(&mut self, row @ Reading { began, .. }: Reading, read_at: i64) -> Position {
        if let Some(position) = self.snapshots.position_of(row) {
            return position;
        }
        // The database may have been put back, and its clock too.
        if self
            .eras
            .last()
            .is_some_and(|it| it.log == began.log && it.reach.0 > Position(began.reach))
        {
            self.eras.clear();
        }
        // A later change can come first, in a partition that has none of its rows.
        let is_passed =
            self.lanes.iter().any(|it| it.read_at > read_at && it.reach.1 >= began.time);
        let position = self.raise_barrier();
        self.snapshots.begin(row, position, is_passed);
        position
    }

    fn of_reading(&mut self, partition: usize, read_at: i64) -> Position {
        let lane = &mut self.lanes[partition];
        let truncation = Some(self.truncation).filter(|it| it.1 <= read_at).unwrap_or_default().0;
        // A producer may be sending it again, with the changes that followed it.
        let behind = if read_at > lane.read_at { lane.reach } else { Reach::default() };
        lane.lift(lane.reach.0.max(truncation), behind)
    }

    /// Puts a barrier across all partitions, above everything so far.
    fn raise_barrier(&mut self) -> Position {
        self.top = self.top.plus(1);
        self.barrier = self.top;
        for lane in &mut self.lanes {
            lane.lift(self.top, lane.reach);
        }
        self.top
    }

    pub fn is_used(&self) -> bool {
        self.count > 0
    }

    /// Where the last truncation lay in its log, if that is still known.
    pub fn truncation(&self) -> Option<Point> {
        let (era, place) = self.place_of(self.truncation.0)?;
        Some(Point { log: era.log, commit: place, place, time: era.reach.1, read_at: 0 })
    }

    fn place_of(&self, position: Position) -> Option<(&Era, Position)> {
        let era = self.eras.iter().rfind(|it| it.base <= position)?;
        Some((era, Position(position.0 - era.base.0))).filter(|it| it.1 <= era.reach.0)
    }
}

impl From<Versions> for Stream {
    fn from(old: Versions) -> Self {
        let reached = old.lanes.iter().map(|Lane { reach: Reach(position, time), .. }| {
            let (era, place) = old.place_of(*position)?;
            Some(Point { log: era.log, commit: place, place, time: *time, read_at: -1 })
        });
        Self::inherited((old.top, old.count), reached, old.snapshots.clone())
    }
}

impl Lane {
    /// Raises its barrier to at least this `position`, and returns it.
    fn lift(&mut self, position: Position, behind: Reach) -> Position {
        (self.barrier, self.behind) = (self.barrier.max(position), behind);
        self.barrier
    }
}

/// That of no changes.
impl Default for Reach {
    fn default() -> Self {
        Self(Position(0), -1)
    }
}

impl Reach {
    fn with(self, other: Self) -> Self {
        Self(self.0.max(other.0), self.1.max(other.1))
    }

    fn covers(self, other: Self) -> bool {
        self.with(other) == self
    }
}
