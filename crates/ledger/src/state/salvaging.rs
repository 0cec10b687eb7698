//! The edits that turn a lost cluster's state into a new cluster's first. No command makes them:
//! they happen once, offline, in a [`Salvage`](crate::Salvage).

use std::collections::BTreeMap;

use tidewater_progress::Epoch;

use super::epochs::batch_hash;
use super::{Batch, Catalog, Changes, EpochRecord, State};
use crate::code::Coding;
use crate::{BlobId, Membership};

/// A batch that was in the ledger, and that a salvage could not decode.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MissingBatch {
    /// The epoch that it was in.
    pub epoch: Epoch,
    /// The input that it fed.
    pub input: String,
    /// Its producer's number for it, if that is remembered. The ledger keeps no producer's name.
    pub sequence: Option<u64>,
    /// How many records it held.
    pub rows: u64,
}

impl State {
    /// Takes out the batches whose blobs are lost, and frees their ids to be sent again.
    pub(crate) fn drop_batches(&mut self, is_lost: impl Fn(BlobId) -> bool) -> Vec<MissingBatch> {
        let mut missing = Vec::new();
        for record in self.epochs.values_mut() {
            // From the last, so that each still has the place in its epoch that its id has.
            let lost = Vec::from_iter(record.batches.extract_if(.., |batch| is_lost(batch.blob)));
            for Batch { epoch, index, input, rows, len, .. } in lost.into_iter().rev() {
                let id = self.batch_ids.withdraw(epoch, index);
                // Without the id, any other hash will do to keep the two histories' chains apart.
                let hash = id.map_or(1, |(id, contents)| batch_hash(id, contents));
                record.batches_hash = record.batches_hash.wrapping_sub(hash);
                record.rows = record.rows.saturating_sub(rows);
                record.bytes -= len;
                self.batch_bytes -= len;
                missing.push(MissingBatch {
                    epoch,
                    input,
                    sequence: id.map(|it| it.0.sequence),
                    rows,
                });
            }
            (0..).zip(&mut record.batches).for_each(|(index, batch)| batch.index = index);
        }
        missing.sort_by_key(|it| (it.epoch, it.sequence));
        missing
    }

    /// A state with nothing but this one's batches, all in the open epoch 0. Without the checkpoint
    /// their epochs would mean nothing, and the ids of the batches behind it must not count as applied.
    pub(crate) fn into_one_epoch(self) -> State {
        let mut all = EpochRecord::default();
        for record in self.epochs.into_values() {
            for batch in record.batches {
                all.batches.push(Batch {
                    epoch: Epoch(0),
                    index: all.batches.len() as u32,
                    ..batch
                });
            }
            all.rows = all.rows.saturating_add(record.rows);
            all.bytes += record.bytes;
            all.batches_hash = all.batches_hash.wrapping_add(record.batches_hash);
        }
        let (applied, clock, batch_bytes) = (self.applied, self.clock, self.batch_bytes);
        State { applied, clock, batch_bytes, epochs: [(Epoch(0), all)].into(), ..State::new(1) }
    }

    /// Forgets the old nodes and all that they were in the middle of. Every blob that is still
    /// referred to must be among `codings`, which say how the new nodes hold it.
    pub(crate) fn move_to_new_nodes(&mut self, nodes: u32, codings: &BTreeMap<BlobId, Coding>) {
        self.stop_generations(&mut Changes::default());
        self.epochs.values_mut().for_each(|record| record.cut_for = None);
        // The new nodes know nothing of what the old ones announced.
        self.builds.forgotten_before = self.open;
        self.membership = Membership::initial(nodes);
        (self.addresses, self.runs, self.confirmations, self.votes) = Default::default();

        let chunks = self.sealed.iter().flat_map(|sealed| sealed.blobs());
        let batches = self.epochs.values().flat_map(|record| &record.batches);
        let references = chunks.chain(batches.map(|batch| batch.blob));
        self.catalog = Catalog::of(references.map(|blob| (blob, codings[&blob])));
    }
}
