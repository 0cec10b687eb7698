//! What a sealed checkpoint has replaced, but a slower replica may still be reading.
//!
//! Sealing never waits for another replica. Instead the epochs that it covers are kept here, and so is the
//! checkpoint that such a replica started from, until the leader sees that the replica has passed them. No
//! new generation needs any of this, so to trim it early costs only that replica a restart.
//!
//! The exception is a rollout's trial, which must match an epoch. While the checkpoint covers them all, it starts here.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_progress::Epoch;

use super::catalog::Catalog;
use super::changes::Changes;
use super::epochs::EpochRecord;
use super::manifest::Checkpoint;
use crate::{BlobId, Cut};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Untrimmed {
    epochs: BTreeMap<Epoch, EpochRecord>,
    bases: Vec<Checkpoint>,
}

impl Untrimmed {
    pub fn epochs(&self) -> &BTreeMap<Epoch, EpochRecord> {
        &self.epochs
    }

    pub fn base(&self, cut: Cut) -> Option<&Checkpoint> {
        self.bases.iter().find(|base| base.cut() == cut)
    }

    /// The latest epoch that can be computed again from what is kept, with the checkpoint before it.
    pub fn latest_start(&self) -> Option<(Epoch, Option<Cut>)> {
        let base = self.bases.last().map(Checkpoint::cut);
        let first = base.map_or(Epoch(0), |it| it.epoch.next());
        self.epochs.contains_key(&first).then_some((first, base))
    }

    pub fn blobs(&self) -> impl Iterator<Item = BlobId> {
        let batches = self.epochs.values().flat_map(|record| &record.batches);
        self.bases.iter().flat_map(Checkpoint::blobs).chain(batches.map(|batch| batch.blob))
    }

    /// Takes over these epochs, with their batches' references.
    pub fn keep(&mut self, mut epochs: BTreeMap<Epoch, EpochRecord>) {
        self.epochs.append(&mut epochs);
    }

    /// Keeps `base` readable for as long as the epoch after it.
    pub fn pin(&mut self, base: &Checkpoint, catalog: &mut Catalog) {
        base.blobs().for_each(|blob| catalog.refer_again(blob));
        self.bases.push(base.clone());
    }

    pub fn trim_before(&mut self, end: Epoch, catalog: &mut Catalog, changes: &mut Changes) {
        for base in self.bases.extract_if(.., |base| base.cut().epoch.next() < end) {
            base.blobs().for_each(|blob| catalog.let_go_of(blob, changes));
        }
        for (_, record) in self.epochs.extract_if(..end, |_, _| true) {
            record.batches.iter().for_each(|batch| catalog.let_go_of(batch.blob, changes));
        }
    }
}
