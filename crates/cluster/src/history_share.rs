//! How much of `keep_bytes` a node's workers may spend, so that history gives way before input is refused.
//!
//! The share halves after each epoch in which memory was nearly full, and doubles after each other one. So a
//! passing shortage costs only some of the history. The promised epochs are kept whatever the share is.
//!
//! History is in every checkpoint too, so it is also kept to a part of the room that the disks have left.

use tidewater_progress::Epoch;

/// After so many, what is left is too little to matter.
const MOST_HALVINGS: u32 = 16;
/// After so many, the histories that are not counted give way too, down to this part of the allowance.
const LAST_RESORT_HALVINGS: u32 = 5;
const UNCOUNTED_ONE_IN: u64 = 4;

#[derive(Default)]
pub(crate) struct HistoryShare {
    halvings: u32,
    unannounced: Epoch,
    /// Whether it has been halved since that became the first unannounced epoch.
    is_halved: bool,
    /// The leader's news of the bytes that each kind of history may have, while the disks are tight.
    pub most_on_disks: Option<u64>,
}

impl HistoryShare {
    pub fn follow(&mut self, unannounced: Epoch, is_nearly_full: bool) {
        if std::mem::replace(&mut self.unannounced, unannounced) != unannounced
            && !std::mem::take(&mut self.is_halved)
        {
            self.halvings = self.halvings.saturating_sub(1);
        }
        if is_nearly_full && !std::mem::replace(&mut self.is_halved, true) {
            self.halvings = MOST_HALVINGS.min(self.halvings + 1);
        }
    }

    pub fn of(&self, bytes: u64) -> u64 {
        bytes >> self.halvings
    }

    /// What is left of so many `bytes` for the histories that are not counted, if they must give way.
    pub fn last_resort(&self, bytes: u64) -> Option<u64> {
        (self.halvings >= LAST_RESORT_HALVINGS).then_some(bytes / UNCOUNTED_ONE_IN)
    }
}
