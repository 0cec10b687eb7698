//! What each epoch holds. An epoch's contents never change once it has closed.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_progress::{Epoch, Generation};
use xxhash_rust::xxh3::xxh3_64;

use super::command::{BatchHeader, BatchId, Descriptor};
use super::{Changes, Outcome, State, StateEvent};
use crate::{BlobId, Failure, MAX_EPOCHS_AHEAD, Reply};

/// A committed batch, and where its payload is.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    /// The epoch that it is in.
    pub epoch: Epoch,
    /// Its place among that epoch's batches.
    pub index: u32,
    /// The input that it feeds.
    pub input: String,
    /// How many records it holds.
    pub rows: u64,
    /// The blob that holds its payload, perhaps among others.
    pub blob: BlobId,
    /// Where in the blob the payload starts.
    pub offset: u64,
    /// The payload's length.
    pub len: u64,
}

/// One epoch's contents so far.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochRecord {
    /// Its batches, in the order that they committed.
    pub batches: Vec<Batch>,
    /// The sum of their rows.
    pub rows: u64,
    /// The sum of their lengths.
    pub bytes: u64,
    /// A hash of their ids and contents. It is a sum, so the order of their commits is not in it.
    pub batches_hash: u64,
    /// The generation that is to save a checkpoint when this epoch completes. For a running
    /// generation it is fixed by the close, even if the checkpoint is dropped later.
    pub cut_for: Option<Generation>,
    /// Whether it closed as a [bulk load](State::unsaved_bulk_load), where every generation cuts.
    pub is_bulk_load: bool,
}

impl State {
    pub(super) fn add_batches(
        &mut self,
        descriptor: &Descriptor,
        headers: Vec<BatchHeader>,
        changes: &mut Changes,
    ) -> Outcome {
        let mut offset = 0;
        let mut results = Vec::with_capacity(headers.len());
        for header in headers {
            let len = header.len;
            let epoch = self.add_batch(descriptor, offset, header, changes);
            results.push(epoch.map(Reply::Acknowledged));
            offset += len;
        }
        self.close_if_voted(changes);
        Outcome::Each(results)
    }

    fn add_batch(
        &mut self,
        descriptor: &Descriptor,
        offset: u64,
        header: BatchHeader,
        changes: &mut Changes,
    ) -> Result<Epoch, Failure> {
        let BatchHeader { input, id, epoch, rows, len, content_hash } = header;
        if let Some(joined) = self.batch_ids.find(id, content_hash)? {
            return Ok(joined);
        }
        let (open, epoch) = (self.open, epoch.unwrap_or(self.open));
        if epoch < open {
            return Err(Failure::EpochClosed { epoch });
        }
        if epoch.0 - open.0 > MAX_EPOCHS_AHEAD {
            return Err(Failure::EpochNotOpen { epoch, open });
        }
        self.check_descriptor(descriptor)?;
        let limit = self.settings.max_remembered_batches;
        self.batch_ids.remember(id, (epoch, content_hash), limit, open, self.clock)?;

        if let Some(votes) = self.votes.as_mut().filter(|_| epoch == open) {
            votes.count_batch(id);
        }
        self.refer_to(descriptor, changes);
        let record = self.epochs.entry(epoch).or_default();
        let index = record.batches.len() as u32;
        let batch = Batch { epoch, index, input, rows, blob: descriptor.blob, offset, len };
        record.batches.push(batch.clone());
        record.rows = record.rows.saturating_add(rows);
        record.bytes += len;
        record.batches_hash = record.batches_hash.wrapping_add(batch_hash(id, content_hash));
        self.batch_bytes += len;
        changes.events.push(StateEvent::Batch(batch));
        Ok(epoch)
    }

    /// Lets go of the batches of `epoch` and of all before it.
    pub(super) fn trim_through(&mut self, epoch: Epoch, changes: &mut Changes) {
        let kept = self.epochs.split_off(&epoch.next());
        for record in std::mem::replace(&mut self.epochs, kept).into_values() {
            self.batch_bytes -= record.bytes;
            record.batches.iter().for_each(|batch| self.catalog.let_go_of(batch.blob, changes));
        }
    }
}

pub(super) fn batch_hash(id: BatchId, content_hash: u64) -> u64 {
    xxh3_64(&borsh::to_vec(&(id, content_hash)).expect("a vector accepts every write"))
}
