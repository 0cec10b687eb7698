//! Whether any pair may have a sum, which only a row of `links` gives it.
//!
//! Until the first such row, the records say all that the rings hold, so the stage need not read an epoch's changes
//! back. Every worker gives the same answer once the epoch's rows have all come.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tidewater::{Epoch, Scope, State};

#[derive(Clone)]
pub struct Sums {
    /// Its one entry says that there are none. So a checkpoint of an earlier release says that there may be some.
    are_none: State<(), ()>,
    /// Whether an epoch has begun, before which that entry may be yet to come.
    has_begun: Arc<AtomicBool>,
}

impl Sums {
    pub fn new(scope: &Scope) -> Self {
        Self { are_none: scope.local("no sums"), has_begun: Arc::default() }
    }

    /// Whether every worker has been told of one, for the epoch that has begun here or an earlier one.
    pub fn are_known(&self) -> bool {
        self.has_begun.load(Ordering::Relaxed) && self.may_exist()
    }

    pub(super) fn may_exist(&self) -> bool {
        self.are_none.lock().is_empty()
    }

    pub(super) fn begin_epoch(&self, epoch: Epoch) {
        if epoch == Epoch(0) {
            self.are_none.lock().insert((), ());
        }
        self.has_begun.store(true, Ordering::Relaxed);
    }

    pub(super) fn note_one(&self) {
        self.are_none.lock().remove(&());
    }
}
