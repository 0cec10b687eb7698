//! Whether a worker's state is still that of a release.

use tidewater_dataflow::{Scope, State};
use tidewater_rings_18::SavedBlocks;

pub struct SavedLayout {
    pub(super) blocks: SavedBlocks,
    /// It has an entry once any epoch has opened on today's state. A worker may have had no blocks, so those do not say.
    is_current: State<(), ()>,
}

impl SavedLayout {
    pub fn new(scope: &Scope) -> Self {
        let is_current = scope.local("layout of ghosts");
        let condition = is_current.clone();
        scope.answer_only_once(move || !condition.lock().is_empty());
        Self { blocks: SavedBlocks::new(scope), is_current }
    }

    pub fn is_current(&self) -> bool {
        !self.is_current.lock().is_empty()
    }

    /// Call it as each epoch opens.
    pub fn note_current(&self) {
        if !self.is_current() {
            self.is_current.lock().insert((), ());
        }
    }
}
