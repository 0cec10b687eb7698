//! Saving and restoring a worker's keyed states, a chunk at a time.
//!
//! No key is in two chunks of one cut, so those can be restored in any order. Images are written a
//! segment at a time across all the states. Each chunk of a full save therefore has only a few
//! segments, and can be deleted once those have later images.

use std::collections::BTreeMap;

use tidewater_progress::{Epoch, SegmentSet};

use super::chunk::{ChunkWriter, for_each_section};
use super::{Entries, RestoreError, Saveable, Saved};

/// All the keyed states of one worker, by name.
#[derive(Default)]
pub(crate) struct States(BTreeMap<String, Box<dyn Saveable>>);

impl States {
    /// Returns whether the name was taken already.
    pub fn insert(&mut self, name: &str, state: impl Saveable + 'static) -> bool {
        self.0.insert(name.into(), Box::new(state)).is_some()
    }

    /// The next chunk, of about `max_bytes`, of the cut that was made at the end of `epoch`.
    pub fn save(&self, epoch: Epoch, max_bytes: usize) -> Saved {
        let mut chunk = ChunkWriter::new(max_bytes);
        let mut turns: Vec<_> = self.0.values().map(|state| (0, state)).collect();
        while let Some((turn, state)) = turns.iter_mut().min_by_key(|(turn, _)| *turn)
            && *turn < SegmentSet::COUNT
        {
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
        for_each_section(chunk, segments, |name, section| {
            let state = self.0.get(name).ok_or_else(|| RestoreError::UnknownState(name.into()));
            state?.restore(section)
        })
    }

    /// What `show` makes of each state, by name.
    pub fn entries(&self, show: fn(&dyn Saveable) -> Entries) -> BTreeMap<String, Entries> {
        self.0.iter().map(|(name, state)| (name.clone(), show(&**state))).collect()
    }
}
