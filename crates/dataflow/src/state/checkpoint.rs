//! Saving and restoring a worker's keyed states, a chunk at a time.
//!
//! A chunk is a list of sections, each the name of a keyed state and some of its entries. No key
//! is in two chunks, so they can be restored in any order.

use std::collections::BTreeMap;
use std::io;

use borsh::BorshDeserialize;
use bytes::Bytes;
use tidewater_progress::Epoch;

use super::{RestoreError, Saveable};
use crate::encode;

/// A chunk is given its room at once, since doubling at the very end would copy all of it.
const MOST_RESERVED: usize = 16 << 20;
const OVERSHOOT: usize = 256 << 10;

/// The next piece of a worker's checkpoint.
#[derive(Debug)]
pub enum Saved {
    /// This rank does not yet know the epoch to be complete.
    NotYet,
    /// Bytes for [`Engine::restore`](crate::Engine::restore).
    Chunk {
        /// They may exceed the size asked for, by 64 KiB and a few entries for each keyed state.
        bytes: Bytes,
        /// Whether the worker has now been saved in full.
        last: bool,
    },
    /// The checkpoint was given up, or a later one has replaced it.
    Abandoned,
}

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
        let mut chunk = Vec::with_capacity(max_bytes.min(MOST_RESERVED) + OVERSHOOT);
        // Pre-images go first, or they would pile up until their own state's turn came.
        for (name, state) in &self.0 {
            let (empty, start) = (chunk.len(), begin_section(name, &mut chunk));
            while chunk.len() < max_bytes && state.save_pre_images(epoch, &mut chunk) {}
            end_section(start, &mut chunk);
            if chunk.len() == start {
                chunk.truncate(empty);
            }
        }
        for (name, state) in &self.0 {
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

    pub fn restore(&self, mut chunk: &[u8]) -> Result<(), RestoreError> {
        while !chunk.is_empty() {
            let (name, length) = <(String, u64)>::deserialize(&mut chunk)?;
            let entries = chunk.split_off(..length as usize);
            let entries = entries.ok_or(io::Error::from(io::ErrorKind::UnexpectedEof))?;
            self.0.get(&name).ok_or(RestoreError::UnknownState(name))?.restore(entries)?;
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
