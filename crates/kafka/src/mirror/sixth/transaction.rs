//! The order within a MySQL transaction, whose changes all stand at its GTID.
//!
//! Their offsets in the files differ from server to server, so a repeat after a failover may lie anywhere. Only offsets
//! that Debezium has read straight on from one another are compared. In doubt a change counts as new.

use serde::{Deserialize, Serialize};

use crate::mirror::position::Position;
use crate::timings::QUICKEST_FAILOVER;

/// What a partition has had of its latest transaction, in one server's files.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Transaction {
    at: Position,
    first: Position,
    furthest: Position,
    /// The offset of the last change, and when Debezium read it.
    last: (Position, i64),
}

impl Transaction {
    /// Notes a change at this `offset` of the transaction `at` a position. Returns whether a later one has come before.
    pub fn has_passed(latest: &mut Option<Self>, at: Position, offset: u128, read_at: i64) -> bool {
        let offset = Position(offset);
        let goes_on = |(last, then): (Position, i64)| {
            offset >= last && u128::from(read_at.abs_diff(then)) < QUICKEST_FAILOVER.as_millis()
        };
        let (first, furthest) = match latest.take() {
            Some(it) if it.at == at && (offset == it.first || goes_on(it.last)) => {
                (it.first, it.furthest.max(offset))
            }
            _ => (offset, offset),
        };
        *latest = Some(Self { at, first, furthest, last: (offset, read_at) });
        offset < furthest
    }
}
