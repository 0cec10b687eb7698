//! When a node replaces the start of its log with a snapshot.
//!
//! A node hears nothing while it encodes its state, and in a large cluster that takes a tenth of a second.
//! An epoch would wait that long for a leader, a relay or a member. So a snapshot that is nearly due is
//! taken early, in the *lull* after an announcement, when the next close is furthest off.
//!
//! A snapshot is also due once a checkpoint has covered a flood of batches. A quiet cluster would otherwise
//! keep their records on its disks for days.

use std::time::Duration;

use tidewater_progress::Epoch;

use super::log::Log;
use crate::disk_budget::snapshot_reserve;
use crate::format::OLDEST_SPOKEN_FORMAT;
use crate::state::Changes;
use crate::timing::LULL_AFTER_ANNOUNCEMENT;
use crate::{Config, State, StateEvent};

/// The share of the usual log that is enough in a lull. On 128 nodes the rest is about 14 seconds' worth.
const NEARLY_DUE: f64 = 0.875;

/// A log of this size is replaced as soon as the state has shrunk to this part of it.
const LARGE_LOG_BYTES: usize = 4 << 20;
const SHRUNK_TO_ONE_IN: usize = 2;
/// That is only worth a pause on a disk that has less room than so many times the log.
const TIGHT_TIMES_THE_LOG: u64 = 32;

#[derive(Default)]
pub(super) struct Compaction {
    next_lull: Option<Duration>,
    /// The first unsaved epoch when the state's size was last looked at.
    looked_at: Option<Epoch>,
}

impl Compaction {
    pub fn note_applied(&mut self, changes: &Changes, now: Duration) {
        if changes.events.iter().any(|it| matches!(it, StateEvent::Announced(_))) {
            self.next_lull = Some(now + LULL_AFTER_ANNOUNCEMENT);
        }
    }

    pub fn is_due(
        &mut self,
        log: &Log,
        (state, free_disk): (&State, u64),
        config: &Config,
        now: Duration,
    ) -> bool {
        let is_lull = self.next_lull.take_if(|at| now >= *at).is_some()
            && state.unannounced() == state.open_epoch();
        // Were all nodes to write a snapshot at once, the next commit would wait for it.
        let stagger = 1.0 + f64::from(config.node.0) / f64::from(4 * state.membership().ids());
        let share = if is_lull { NEARLY_DUE * stagger } else { stagger };
        state.format() >= OLDEST_SPOKEN_FORMAT
            && (log.wants_snapshot(state.applied(), config.snapshot_every, share)
                || free_disk / TIGHT_TIMES_THE_LOG < log.stored_bytes() as u64
                    && self.has_state_shrunk(log, state))
    }

    /// Only a checkpoint shrinks it much, so this looks once after each.
    fn has_state_shrunk(&mut self, log: &Log, state: &State) -> bool {
        let is_small = |bytes: usize| bytes * SHRUNK_TO_ONE_IN <= log.stored_bytes();
        state.applied() > log.snapshot_index()
            && self.looked_at.replace(state.first_epoch()) != Some(state.first_epoch())
            && log.stored_bytes() >= LARGE_LOG_BYTES
            && snapshot_reserve(state) == 0
            && borsh::object_length(state).is_ok_and(is_small)
    }
}
