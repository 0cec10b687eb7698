//! Saving and restoring a worker's keyed states, a chunk at a time.
//!
//! No key is in two chunks of one cut, so those can be restored in any order. They are written a
//! segment at a time across all the states. Each chunk of a large save therefore has only a few
//! segments, and can be deleted once those have later images. An increment's images come last, and
//! begin a chunk unless its changes are few. So the chunks' sizes show how large the images are.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::{RwLock, RwLockReadGuard};
use tidewater_progress::{Epoch, SegmentSet};

use super::chunk::{ChunkWriter, for_each_section};
use super::{Entries, RestoreError, RollbackError, Saveable, Saved};

/// All the keyed states of one worker, by name.
#[derive(Default)]
pub(crate) struct States {
    by_name: BTreeMap<String, Arc<dyn Saveable>>,
    /// Those that a restore skips.
    pub discarded: BTreeSet<String>,
    /// Shared by whoever is using them.
    users: RwLock<()>,
    is_retired: AtomicBool,
}

impl States {
    /// Returns whether the name was taken already.
    pub fn insert(&mut self, name: &str, state: impl Saveable + 'static) -> bool {
        self.by_name.insert(name.into(), Arc::new(state)).is_some()
    }

    /// Must be held by whoever runs the job's code on them. There is none once they are retired.
    #[inline]
    pub fn enter(&self) -> Option<RwLockReadGuard<'_, ()>> {
        self.users.try_read().filter(|_| !self.is_retired.load(Ordering::Acquire))
    }

    /// Lets nobody else [enter](Self::enter). Returns the states, unless somebody has yet to leave.
    pub fn retire(&self) -> Option<States> {
        self.is_retired.store(true, Ordering::Release);
        let (by_name, discarded) = (self.by_name.clone(), self.discarded.clone());
        self.users.try_write().map(|_| States { by_name, discarded, ..Self::default() })
    }

    pub fn roll_back(&self, cut: Epoch) -> Result<(), RollbackError> {
        self.by_name.values().try_for_each(|state| state.roll_back(cut))
    }

    pub fn clear(&self, segments: SegmentSet) -> Result<(), RollbackError> {
        self.by_name.values().try_for_each(|state| state.clear(segments))
    }

    pub fn swap(&self, other: &States) {
        assert!(self.by_name.keys().eq(other.by_name.keys()), "both are of one dataflow");
        self.by_name.values().zip(other.by_name.values()).for_each(|(own, it)| own.swap(&**it));
    }

    #[cfg(test)]
    pub fn save(&self, epoch: Epoch, max_bytes: usize) -> Saved {
        self.save_in_format((epoch, SegmentSet::NONE), max_bytes, u32::MAX)
    }

    /// The next chunk, of about `max_bytes`, of the cut that was made at the end of `epoch`, with those `images`.
    pub fn save_in_format(
        &self,
        (epoch, images): (Epoch, SegmentSet),
        max_bytes: usize,
        format: u32,
    ) -> Saved {
        let Some(_entered) = self.enter() else { return Saved::Abandoned };
        let mut chunk = ChunkWriter::new(max_bytes, format);
        let mut turns: Vec<_> = self.by_name.values().map(|state| (0, state)).collect();
        let mut first_image = Some(SegmentSet::COUNT - images.len());
        while let Some((turn, state)) = turns.iter_mut().min_by_key(|(turn, _)| *turn)
            && *turn < SegmentSet::COUNT
        {
            if first_image.take_if(|first| *turn >= *first).is_some() && chunk.is_worth_a_trip() {
                return chunk.finish(false);
            }
            let Some(next) = state.save_some(epoch, *turn, &mut chunk) else {
                return Saved::Abandoned;
            };
            if next < SegmentSet::COUNT && chunk.room() == 0 {
                return chunk.finish(false);
            }
            *turn = next;
        }
        chunk.finish(true)
    }

    pub fn restore(&self, chunk: &[u8], segments: SegmentSet) -> Result<(), RestoreError> {
        for_each_section(chunk, segments, |name, section| match self.by_name.get(name) {
            Some(state) => state.restore(section),
            None if self.discarded.contains(name) => Ok(()),
            None => Err(RestoreError::UnknownState(name.into())),
        })
    }

    /// What `show` makes of each state, by name.
    pub fn entries(&self, show: fn(&dyn Saveable) -> Entries) -> BTreeMap<String, Entries> {
        self.by_name.iter().map(|(name, state)| (name.clone(), show(&**state))).collect()
    }
}
