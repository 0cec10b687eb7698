//! When a node replaces the start of its log with a snapshot.
//!
//! A node hears nothing while it encodes its state, and in a large cluster that takes a tenth of a second.
//! An epoch would wait that long for a leader, a relay or a member. So a snapshot that is nearly due is
//! taken early, in the *lull* after an announcement, when the next close is furthest off.

use std::time::Duration;

use super::log::Log;
use crate::format::OLDEST_SPOKEN_FORMAT;
use crate::state::Changes;
use crate::timing::LULL_AFTER_ANNOUNCEMENT;
use crate::{Config, State, StateEvent};

/// The share of the usual log that is enough in a lull. On 128 nodes the rest is about 14 seconds' worth.
const NEARLY_DUE: f64 = 0.875;

#[derive(Default)]
pub(super) struct Compaction {
    next_lull: Option<Duration>,
}

impl Compaction {
    pub fn note_applied(&mut self, changes: &Changes, now: Duration) {
        if changes.events.iter().any(|it| matches!(it, StateEvent::Announced(_))) {
            self.next_lull = Some(now + LULL_AFTER_ANNOUNCEMENT);
        }
    }

    pub fn is_due(&mut self, log: &Log, state: &State, config: &Config, now: Duration) -> bool {
        let is_lull = self.next_lull.take_if(|at| now >= *at).is_some()
            && state.unannounced() == state.open_epoch();
        // Were all nodes to write a snapshot at once, the next commit would wait for it.
        let stagger = 1.0 + f64::from(config.node.0) / f64::from(4 * state.membership().ids());
        let share = if is_lull { NEARLY_DUE * stagger } else { stagger };
        state.format() >= OLDEST_SPOKEN_FORMAT
            && log.wants_snapshot(state.applied(), config.snapshot_every, share)
    }
}
