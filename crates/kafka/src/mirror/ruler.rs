//! Lays a log's places along the positions, so that a truncation can have its floor *between* rows that have come.
//!
//! A truncation has no key, and so later changes can pass it in other partitions. It locks its table, so its place in
//! the log parts the earlier changes from the later. Nothing else depends on a ruler.

use serde::{Deserialize, Serialize};

use super::position::Position;
use crate::encoding::Stamp;

/// How far before its first change a ruler begins. Slower partitions, and transactions that were open, lie there.
const HEADROOM: u128 = 1 << 44;

/// Where a change lies in Debezium's order.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(from = "PointFields", into = "PointFields")]
pub struct Point {
    pub log: u64,
    pub commit: Position,
    pub place: Position,
    /// By the database's clock.
    pub time: i64,
    /// By Debezium's.
    pub read_at: i64,
}

type PointFields = (u64, Position, Position, i64, i64);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Ruler {
    /// The place `origin` stands at `base`.
    base: Position,
    origin: Position,
    /// The furthest that it has measured, with the latest times.
    furthest: Point,
    /// The same of the ruler before it.
    before: Option<Point>,
    /// Whether something now stands above its end.
    is_spent: bool,
}

impl Point {
    pub fn of(stamp: &Stamp, read_at: i64) -> Self {
        let (commit, place) = (Position(stamp.commit), Position(stamp.place));
        Self { log: stamp.strand, commit, place, time: stamp.time, read_at }
    }

    /// A log can go back, as after a restore. Both clocks then show that.
    pub fn is_after(&self, other: &Self) -> bool {
        match self.log == other.log {
            true => {
                (self.commit, self.place) > (other.commit, other.place)
                    && (self.time >= other.time || self.read_at >= other.read_at)
            }
            false => self.time >= other.time && self.read_at > other.read_at,
        }
    }
}

impl Ruler {
    /// The position of a change. If the `ruler` does not fit it, another begins above the `top`.
    pub fn measure(ruler: &mut Option<Self>, at: Point, top: Position) -> Position {
        let fits = |it: &Self| {
            let Point { log, commit, .. } = it.furthest;
            !it.is_spent && log == at.log && (commit <= at.commit || it.furthest.is_after(&at))
        };
        let before = ruler.as_ref().map(|it| it.furthest);
        ruler.take_if(|it| !fits(it));
        let ruler = ruler.get_or_insert_with(|| {
            let origin = Position(at.place.0.saturating_sub(HEADROOM));
            Self { base: top.plus(1), origin, furthest: at, before, is_spent: false }
        });
        let Point { time, read_at, .. } = ruler.furthest;
        let furthest = if ruler.furthest.is_after(&at) { ruler.furthest } else { at };
        ruler.furthest =
            Point { time: time.max(at.time), read_at: read_at.max(at.read_at), ..furthest };
        ruler.position_of(at)
    }

    pub fn spend(&mut self) {
        self.is_spent = true;
    }

    /// The position that parts the changes before a `truncation` from those after it, if it has measured all of those.
    pub fn cut_at(&self, truncation: Point) -> Option<Position> {
        let has_all = !self.before.is_some_and(|it| it.is_after(&truncation));
        (has_all && self.furthest.log == truncation.log && truncation.place > self.origin)
            .then(|| self.position_of(truncation))
    }

    fn position_of(&self, at: Point) -> Position {
        self.base.plus(at.place.0.saturating_sub(self.origin.0))
    }
}

impl From<PointFields> for Point {
    fn from((log, commit, place, time, read_at): PointFields) -> Self {
        Self { log, commit, place, time, read_at }
    }
}

impl From<Point> for PointFields {
    fn from(Point { log, commit, place, time, read_at }: Point) -> Self {
        (log, commit, place, time, read_at)
    }
}
