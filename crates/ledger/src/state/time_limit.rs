//! The latest time at which an epoch may close, if there is one.
//!
//! Time alone can give a job work, as when sightings lapse. A node that lacks the memory for all of that at once
//! sets a limit, and moves it on as the work is done. After an outage the time then catches up in steps, and each
//! epoch is exact for its own time. See `journal/bounding-a-lapse.md`.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::time::Timestamp;

/// The first format that has a limit.
pub const TIME_LIMIT_SINCE_FORMAT: u32 = 19;

/// Sets, moves or lifts the limit. It does nothing unless the limit is still what its node saw.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct MoveTimeLimit {
    pub from: Option<Timestamp>,
    pub to: Option<Timestamp>,
}

impl MoveTimeLimit {
    pub fn apply_to(self, limit: &mut Option<Timestamp>) {
        if *limit == self.from {
            *limit = self.to;
        }
    }
}
