//! The order in which a member reads and loads the chunks of a checkpoint.
//!
//! A worker's chunks of one save may be loaded side by side, but all of them before any of the next
//! save. Blobs are read oldest first, so a chunk only ever waits for reads that have already begun.
//!
//! An increment has only a chunk or two for each worker. So that one worker can still keep several cores busy,
//! a large chunk is loaded in *parts*, each with some of its segments.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use tidewater_ledger::{BlobId, Chunk};
use tidewater_progress::{Epoch, SegmentSet, WorkerId};

/// More parts would mostly wait for the same states' locks.
const MOST_PARTS: usize = 4;
/// A part takes about a millisecond at least.
const LEAST_PART_BYTES: usize = 128 << 10;

/// The chunks of one blob that this member's workers need.
pub(super) type Wanted = Vec<(WorkerId, Chunk)>;

#[derive(Default)]
pub(super) struct LoadOrder {
    unread: VecDeque<(BlobId, Wanted)>,
    /// Chunks that have been read, and wait for their turn.
    waiting: Vec<(WorkerId, Chunk, Bytes)>,
    /// How many chunks each worker has yet to finish loading, by the epoch of their save.
    unloaded: BTreeMap<(WorkerId, Epoch), usize>,
}

impl LoadOrder {
    /// Adds all that some workers need. None of them may have chunks here already.
    pub fn add(&mut self, chunks: Wanted) {
        let mut by_blob = BTreeMap::from_iter(self.unread.drain(..));
        for (worker, chunk) in chunks {
            by_blob.entry(chunk.blob).or_default().push((worker, chunk));
            *self.unloaded.entry((worker, chunk.epoch)).or_default() += 1;
        }
        let mut unread = Vec::from_iter(by_blob);
        // Within one save the workers take turns, so that each core has one to load.
        unread.sort_by_key(|(_, wanted)| (wanted[0].1.epoch, wanted[0].1.index, wanted[0].0));
        self.unread = unread.into();
    }

    /// The next blob to read, if it `fits`.
    pub fn next_read(&mut self, fits: impl FnOnce(BlobId) -> bool) -> Option<(BlobId, Wanted)> {
        self.unread.pop_front_if(|(blob, _)| fits(*blob))
    }

    pub fn arrived(&mut self, wanted: Wanted, blob: &Bytes) {
        let cut_out = |(worker, chunk): (WorkerId, Chunk)| (worker, chunk, chunk.within(blob));
        self.waiting.extend(wanted.into_iter().map(cut_out));
    }

    /// The chunks whose turn has come. Only a planted bug `ignores_order`.
    pub fn take_loadable(&mut self, ignores_order: bool) -> Vec<(WorkerId, Chunk, Bytes)> {
        let is_next = |&mut (worker, chunk, _): &mut (WorkerId, Chunk, Bytes)| {
            let mut earlier = self.unloaded.range((worker, Epoch(0))..(worker, chunk.epoch));
            earlier.next().is_none() || ignores_order
        };
        self.waiting.extract_if(.., is_next).collect()
    }

    /// Has a chunk of so many `bytes`, whose turn has come, loaded in these parts instead.
    pub fn divide(&mut self, worker: WorkerId, chunk: Chunk, bytes: usize) -> Vec<Chunk> {
        let count = (bytes / LEAST_PART_BYTES).min(chunk.segments.len()).clamp(1, MOST_PARTS);
        let mut parts = vec![chunk; count];
        parts.iter_mut().for_each(|part| part.segments = SegmentSet::NONE);
        // They take turns, since the segments that have images are neighbours, and far the largest.
        let segments = (0..SegmentSet::COUNT).filter(|&it| chunk.segments.contains(it));
        segments.enumerate().for_each(|(turn, it)| parts[turn % count].segments.insert(it));
        *self.unloaded.get_mut(&(worker, chunk.epoch)).expect("it is not loaded") += count - 1;
        parts
    }

    pub fn loaded(&mut self, worker: WorkerId, chunk: Chunk) {
        let key = (worker, chunk.epoch);
        let left = self.unloaded.remove(&key).expect("each chunk is loaded once") - 1;
        self.unloaded.extend((left > 0).then_some((key, left)));
    }

    pub fn awaits(&self, worker: WorkerId) -> bool {
        self.unloaded.range((worker, Epoch(0))..).next().is_some_and(|(key, _)| key.0 == worker)
    }

    pub fn is_done(&self) -> bool {
        self.unloaded.is_empty()
    }

    pub fn remaining(&self) -> usize {
        self.unloaded.values().sum()
    }
}
