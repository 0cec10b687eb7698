//! Saving and restoring workers, a chunk at a time.
//!
//! A chunk is a list of sections, each the name of a keyed state and some of its entries. No key
//! is in two chunks, so they can be restored in any order.

use std::io;
use std::sync::atomic::Ordering;

use borsh::BorshDeserialize;
use bytes::Bytes;
use tidewater_progress::{Epoch, WorkerId};

use super::Engine;
use crate::state::NO_CUT;
use crate::{RestoreError, encode};

/// A chunk is given its room at once, since doubling at the very end would copy all of it.
const MOST_RESERVED: usize = 16 << 20;
const OVERSHOOT: usize = 256 << 10;

/// The next piece of a worker's checkpoint.
#[derive(Debug)]
pub enum Saved {
    /// This rank does not yet know the epoch to be complete.
    NotYet,
    /// Bytes for [`Engine::restore`].
    Chunk {
        /// They may exceed the size asked for, by 64 KiB and a few entries for each keyed state.
        bytes: Bytes,
        /// Whether the worker has now been saved in full.
        last: bool,
    },
    /// The checkpoint was given up, or a later one has replaced it.
    Abandoned,
}

impl Engine {
    /// The next chunk, of about `max_bytes`, of a local worker's state as it was at the end of
    /// `epoch`, which must have been closed as a checkpoint. The job carries on meanwhile.
    ///
    /// Calls for one worker must not overlap.
    pub fn save(&self, worker: WorkerId, epoch: Epoch, max_bytes: usize) -> Saved {
        if self.progress.lock().unfinished <= epoch {
            return Saved::NotYet;
        }
        let Some(slot) = self.slot(worker) else { return Saved::Abandoned };
        let mut chunk = Vec::with_capacity(max_bytes.min(MOST_RESERVED) + OVERSHOOT);
        // What has been set aside goes first, or it would pile up until its own state's turn came.
        for (name, state) in &slot.reachable.states {
            let (empty, start) = (chunk.len(), begin_section(name, &mut chunk));
            while chunk.len() < max_bytes && state.save_pre_images(epoch, &mut chunk) {}
            end_section(start, &mut chunk);
            if chunk.len() == start {
                chunk.truncate(empty);
            }
        }
        for (name, state) in &slot.reachable.states {
            let (start, mut done) = (begin_section(name, &mut chunk), false);
            while !done && chunk.len() < max_bytes.max(start + 1) {
                let Some(last) = state.save_some(epoch, &mut chunk) else {
                    return Saved::Abandoned;
                };
                done = last;
            }
            end_section(start, &mut chunk);
            if !done {
                return Saved::Chunk { bytes: chunk.into(), last: false };
            }
        }
        Saved::Chunk { bytes: chunk.into(), last: true }
    }

    /// Stops keeping old values for the checkpoint that is being saved.
    pub fn abandon_checkpoint(&self) {
        self.cut.store(NO_CUT, Ordering::Release);
    }

    /// Loads one chunk into a local worker. All chunks must be loaded before [`Engine::start`].
    pub fn restore(&self, worker: WorkerId, mut chunk: &[u8]) -> Result<(), RestoreError> {
        let states = &self.slot(worker).ok_or(RestoreError::Elsewhere(worker))?.reachable.states;
        while !chunk.is_empty() {
            let (name, length) = <(String, u64)>::deserialize(&mut chunk)?;
            let entries = chunk.split_off(..length as usize);
            let entries = entries.ok_or(io::Error::from(io::ErrorKind::UnexpectedEof))?;
            states.get(&name).ok_or(RestoreError::UnknownState(name))?.restore(entries)?;
        }
        Ok(())
    }
}

/// Returns where the section's entries start.
fn begin_section(name: &str, chunk: &mut Vec<u8>) -> usize {
    encode(&(name, 0u64), chunk);
    chunk.len()
}

fn end_section(start: usize, chunk: &mut [u8]) {
    let length = (chunk.len() - start) as u64;
    chunk[start - 8..start].copy_from_slice(&length.to_le_bytes());
}
