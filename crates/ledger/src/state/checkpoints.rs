//! Checkpoints: planned before a close, filled with chunks, and sealed when whole.
//!
//! Input is trimmed only by the command that seals a checkpoint, so the ledger always holds a
//! whole checkpoint and every batch after it.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_progress::{Epoch, Generation, WorkerId};

use super::command::{ChunkHeader, Descriptor};
use super::{Changes, State, StateEvent};
use crate::{BlobId, Cut, Failure, Urgency, fragments_needed};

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

    fn is_whole(&self) -> bool {
        let has = |worker| self.workers.get(&WorkerId(worker)).is_some_and(WorkerChunks::is_whole);
        self.summary.as_ref().is_some_and(|&(workers, _)| (0..workers).all(has))
    }
}

impl State {
    /// The room that each disk keeps for the next checkpoint, and so does not give to batches.
    ///
    /// Only a checkpoint frees any room, and its size is not known until it has been saved. So a
    /// disk keeps as much free as the last checkpoint and the input since take up. Any checkpoint
    /// of up to half the disk then fits, and a larger one would leave no room for its successor.
    ///
    /// The room is reckoned for a cluster that has all its nodes. With fewer, each must store more,
    /// but to keep room for that would refuse input as soon as they failed.
    pub fn checkpoint_reserve(&self) -> u64 {
        let bytes = |checkpoint: &Option<Checkpoint>| checkpoint.as_ref().map_or(0, |it| it.bytes);
        let unsaved = (bytes(&self.sealed) + self.batch_bytes).saturating_sub(bytes(&self.pending));
        let voters = self.membership.voter_count();
        unsaved / u64::from(fragments_needed(voters, voters, Urgency::Bulk).unwrap_or(1))
    }

    pub(super) fn plan_checkpoint(
        &mut self,
        generation: Generation,
        changes: &mut Changes,
    ) -> Result<(), Failure> {
        if !self.is_running(generation) || self.pending.is_some() || self.builds.fence.is_some() {
            return Err(Failure::Superseded);
        }
        self.plan_cut(generation, self.open, changes);
        Ok(())
    }

    pub(super) fn plan_cut(&mut self, generation: Generation, epoch: Epoch, changes: &mut Changes) {
        let cut = Cut { generation, epoch };
        self.epochs.entry(epoch).or_default().cut_for = Some(generation);
        self.pending = Some(Checkpoint { cut, summary: None, workers: BTreeMap::new(), bytes: 0 });
        changes.events.push(StateEvent::CheckpointPlanned(cut));
    }

    /// The checkpoint at `cut` if it can be added to, or `None` if it is sealed already.
    fn checkpoint_to_fill(&mut self, cut: Cut) -> Result<Option<&mut Checkpoint>, Failure> {
        match (&mut self.pending, &self.sealed) {
            (Some(pending), _) if pending.cut == cut && cut.epoch < self.open => Ok(Some(pending)),
            (_, Some(sealed)) if sealed.cut == cut => Ok(None),
            _ => Err(Failure::Superseded),
        }
    }

    pub(super) fn add_chunk(
        &mut self,
        descriptor: &Descriptor,
        header: ChunkHeader,
        changes: &mut Changes,
    ) -> Result<(), Failure> {
        self.check_descriptor(descriptor)?;
        let Some(checkpoint) = self.checkpoint_to_fill(header.cut)? else { return Ok(()) };
        let worker = checkpoint.workers.entry(header.worker).or_default();
        if worker.chunks.contains_key(&header.index) {
            return Ok(());
        }
        worker.chunks.insert(header.index, descriptor.blob);
        worker.last = worker.last.or(header.last.then_some(header.index));
        checkpoint.bytes += descriptor.coding.len;
        self.refer_to(descriptor, changes);
        self.seal_if_whole(changes);
        Ok(())
    }

    pub(super) fn summarize(
        &mut self,
        cut: Cut,
        summary: (u32, Bytes),
        changes: &mut Changes,
    ) -> Result<(), Failure> {
        if let Some(checkpoint) = self.checkpoint_to_fill(cut)? {
            checkpoint.summary.get_or_insert(summary);
            self.seal_if_whole(changes);
        }
        Ok(())
    }

    fn seal_if_whole(&mut self, changes: &mut Changes) {
        let Some(whole) = self.pending.take_if(|pending| pending.is_whole()) else { return };
        let cut = whole.cut;
        for blob in self.sealed.replace(whole).iter().flat_map(Checkpoint::blobs) {
            self.catalog.let_go_of(blob, changes);
        }
        self.trim_through(cut.epoch, changes);
        self.release_bulk_load(cut);
        changes.events.push(StateEvent::CheckpointSealed(cut));
    }

    pub(super) fn abandon(&mut self, cut: Cut, changes: &mut Changes) {
        if self.pending.as_ref().is_some_and(|pending| pending.cut == cut) {
            self.drop_pending_checkpoint(changes);
            self.release_bulk_load(cut);
        }
    }

    pub(super) fn drop_pending_checkpoint(&mut self, changes: &mut Changes) {
        let Some(dropped) = self.pending.take() else { return };
        let cut = dropped.cut;
        if cut.epoch == self.open {
            self.epochs.entry(self.open).or_default().cut_for = None;
        }
        dropped.blobs().for_each(|blob| self.catalog.let_go_of(blob, changes));
        changes.events.push(StateEvent::CheckpointDropped(cut));
    }
}
