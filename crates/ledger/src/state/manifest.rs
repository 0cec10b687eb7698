//! A checkpoint's manifest: which blobs hold each worker's saved state.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_progress::WorkerId;

use super::command::{ChunkHeader, Descriptor};
use crate::{BlobId, Cut};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct WorkerChunks {
    chunks: BTreeMap<u32, BlobId>,
    last: Option<u32>,
}

impl WorkerChunks {
    fn is_whole(&self) -> bool {
        let highest = self.chunks.keys().next_back().copied();
        self.last.is_some_and(|last| highest == Some(last) && self.chunks.len() > last as usize)
    }
}

/// Every worker's saved state at one cut, or as much of it as has arrived.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    cut: Cut,
    /// How many workers there are, and the summary.
    summary: Option<(u32, Bytes)>,
    workers: BTreeMap<WorkerId, WorkerChunks>,
    bytes: u64,
}

impl Checkpoint {
    /// Its name.
    pub fn cut(&self) -> Cut {
        self.cut
    }

    /// What was given to [`Ledger::summarize_checkpoint`](crate::Ledger::summarize_checkpoint).
    pub fn summary(&self) -> Option<&Bytes> {
        self.summary.as_ref().map(|(_, summary)| summary)
    }

    /// One worker's chunks, in order.
    pub fn chunks(&self, worker: WorkerId) -> Vec<BlobId> {
        self.workers.get(&worker).map_or(Vec::new(), |of| of.chunks.values().copied().collect())
    }

    /// The sum of its chunks' lengths, before coding.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// How many workers it has, once it is summarized.
    pub(crate) fn workers(&self) -> Option<u32> {
        self.summary.as_ref().map(|&(workers, _)| workers)
    }

    /// Every worker's chunks.
    pub(crate) fn blobs(&self) -> impl Iterator<Item = BlobId> {
        self.workers.values().flat_map(|worker| worker.chunks.values().copied())
    }

    pub(super) fn is_whole(&self) -> bool {
        let has = |worker| self.workers.get(&WorkerId(worker)).is_some_and(WorkerChunks::is_whole);
        self.summary.as_ref().is_some_and(|&(workers, _)| (0..workers).all(has))
    }

    pub(super) fn empty(cut: Cut) -> Self {
        Self { cut, summary: None, workers: BTreeMap::new(), bytes: 0 }
    }

    /// Returns whether the chunk is new.
    pub(super) fn add_chunk(&mut self, descriptor: &Descriptor, header: ChunkHeader) -> bool {
        let worker = self.workers.entry(header.worker).or_default();
        if worker.chunks.contains_key(&header.index) {
            return false;
        }
        worker.chunks.insert(header.index, descriptor.blob);
        worker.last = worker.last.or(header.last.then_some(header.index));
        self.bytes += descriptor.coding.len;
        true
    }

    pub(super) fn summarize(&mut self, workers: u32, summary: Bytes) {
        self.summary.get_or_insert((workers, summary));
    }
}
