//! What a rank shows its workers, and which changes to it each of them is waiting for.

use std::sync::Arc;

use tidewater_progress::{Antichain, Epoch, WatchId};

/// What a rank knows that its workers need to.
#[derive(Clone)]
pub(crate) struct View {
    /// By watch.
    pub frontiers: Vec<Arc<Antichain>>,
    /// The last epoch whose records may be handled.
    pub admitted: Epoch,
}

/// A set of the parts of a [`View`]. Watches may share a bit, which costs only a needless step.
#[derive(Clone, Copy, Default)]
pub(crate) struct Interest(u64);

impl Interest {
    pub const ADMISSION: Self = Self(1 << 63);

    pub fn watch(watch: WatchId) -> Self {
        Self(1 << (watch.0 % 63))
    }

    pub fn add(&mut self, other: Self) {
        self.0 |= other.0;
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }
}
