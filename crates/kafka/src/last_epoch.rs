//! Which batches may share an epoch with the one before them.

use std::collections::HashSet;

use crate::keys::Keys;
use crate::round::Applied;

/// The keys that the connector has set in the epoch of the last batch that this process sent.
#[derive(Default)]
pub struct LastEpoch {
    next_sequence: u64,
    keys: HashSet<u64>,
}

impl LastEpoch {
    /// Whether batch `sequence` is known to overrule none of them.
    pub fn admits(&self, sequence: u64, keys: &Keys) -> bool {
        keys.overruled.is_empty()
            || sequence == self.next_sequence && self.keys.is_disjoint(&keys.overruled)
    }

    /// Batch `sequence` has joined `epoch`, and the one `before` it had been applied as that says.
    pub fn note(&mut self, sequence: u64, before: Applied, epoch: u64, keys: Keys) {
        if epoch.checked_sub(1).is_some_and(|it| before.is_by(it)) {
            self.keys.clear();
        } else if sequence != self.next_sequence {
            return;
        }
        self.keys.extend(keys.set);
        self.next_sequence = sequence + 1;
    }
}
