//! Checkpoints: planned before a close, filled with chunks, and sealed when whole.
//!
//! Input is trimmed only by the command that seals a checkpoint, so the ledger always holds a
//! whole checkpoint and every batch after it.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_progress::{Epoch, WorkerId};

use super::catalog::Catalog;
use super::changes::{Changes, StateEvent};
use super::command::{ChunkHeader, Descriptor};
use super::epochs::Epochs;
use crate::{BlobId, Cut, Failure};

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
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Checkpoints {
    sealed: Option<Checkpoint>,
    pending: Option<Checkpoint>,
}

impl Checkpoints {
    pub fn sealed(&self) -> Option<&Checkpoint> {
        self.sealed.as_ref()
    }

    pub fn pending(&self) -> Option<&Checkpoint> {
        self.pending.as_ref()
    }

    /// There must be none pending.
    pub fn plan(&mut self, cut: Cut, epochs: &mut Epochs, changes: &mut Changes) {
        epochs.set_cut(cut.epoch, Some(cut.generation));
        self.pending = Some(Checkpoint { cut, summary: None, workers: BTreeMap::new(), bytes: 0 });
        changes.events.push(StateEvent::CheckpointPlanned(cut));
    }

    /// The checkpoint at `cut` if it can be added to, or `None` if it is sealed already.
    fn unsealed(&mut self, cut: Cut, open: Epoch) -> Result<Option<&mut Checkpoint>, Failure> {
        match (&mut self.pending, &self.sealed) {
            (Some(pending), _) if pending.cut == cut && cut.epoch < open => Ok(Some(pending)),
            (_, Some(sealed)) if sealed.cut == cut => Ok(None),
            _ => Err(Failure::Superseded),
        }
    }

    /// Returns whether the chunk is new. `open` is the open epoch.
    pub fn add_chunk(
        &mut self,
        descriptor: &Descriptor,
        header: ChunkHeader,
        open: Epoch,
    ) -> Result<bool, Failure> {
        let Some(checkpoint) = self.unsealed(header.cut, open)? else { return Ok(false) };
        let worker = checkpoint.workers.entry(header.worker).or_default();
        if worker.chunks.contains_key(&header.index) {
            return Ok(false);
        }
        worker.chunks.insert(header.index, descriptor.blob);
        worker.last = worker.last.or(header.last.then_some(header.index));
        checkpoint.bytes += descriptor.coding.len;
        Ok(true)
    }

    pub fn summarize(
        &mut self,
        cut: Cut,
        summary: (u32, Bytes),
        open: Epoch,
    ) -> Result<(), Failure> {
        if let Some(checkpoint) = self.unsealed(cut, open)? {
            checkpoint.summary.get_or_insert(summary);
        }
        Ok(())
    }

    pub fn seal_if_whole(
        &mut self,
        epochs: &mut Epochs,
        catalog: &mut Catalog,
        changes: &mut Changes,
    ) {
        let Some(whole) = self.pending.take_if(|pending| pending.is_whole()) else { return };
        let (cut, previous) = (whole.cut, self.sealed.replace(whole));
        for blob in
            previous.iter().flat_map(Checkpoint::blobs).chain(epochs.trim_through(cut.epoch))
        {
            catalog.let_go_of(blob, changes);
        }
        epochs.release_bulk_load(cut.epoch);
        changes.events.push(StateEvent::CheckpointSealed(cut));
    }

    pub fn drop_pending(
        &mut self,
        epochs: &mut Epochs,
        catalog: &mut Catalog,
        changes: &mut Changes,
    ) {
        let Some(dropped) = self.pending.take() else { return };
        if dropped.cut.epoch == epochs.open() {
            epochs.set_cut(dropped.cut.epoch, None);
        }
        dropped.blobs().for_each(|blob| catalog.let_go_of(blob, changes));
        changes.events.push(StateEvent::CheckpointDropped(dropped.cut));
    }
}
