//! The edits that turn a lost cluster's state into a new cluster's first.
//!
//! No command makes them. They happen once, offline, in a [`Salvage`](crate::Salvage), so they are
//! offered only on a state that has been taken away from its log.

use std::collections::BTreeMap;
use std::ops::Deref;

use tidewater_progress::Epoch;

use super::State;
use super::catalog::Catalog;
use super::changes::{Batch, Changes};
use super::checkpoints::Checkpoints;
use super::command::ClusterSettings;
use super::epochs::MissingBatch;
use super::manifest::Checkpoint;
use super::members::Members;
use super::runs::Runs;
use crate::code::Coding;
use crate::{BlobId, ClusterId};

/// A state to which no more of its log will be applied.
pub(crate) struct SalvagedState(State);

impl Deref for SalvagedState {
    type Target = State;

    fn deref(&self) -> &State {
        &self.0
    }
}

impl SalvagedState {
    pub fn new(state: State) -> Self {
        Self(state)
    }

    /// Seals the kept checkpoint, now that it has been decoded.
    pub fn seal_kept_checkpoint(&mut self) {
        let changes = &mut Changes::default();
        self.0.change_checkpoints(changes, Checkpoints::seal);
        self.0.announce(changes);
        self.follow_builds();
    }

    /// Takes out the batches that the new `cluster` will lack, and frees their ids to be sent again.
    /// Their epochs, and all later ones, will have other digests than were announced.
    pub fn drop_batches(
        &mut self,
        cluster: ClusterId,
        is_lost: impl Fn(&Batch) -> bool,
    ) -> Vec<MissingBatch> {
        let state = &mut self.0;
        let missing = state.epochs.salvage(cluster, is_lost);
        if let Some(first) = missing.iter().map(|batch| batch.epoch).min() {
            state.announcements.retract_from(first);
            let (builds, mut context) = state.builds_mut();
            builds.forget_retracted(&mut context);
            state.epochs.age_ids(Epoch(0), state.unannounced());
        }
        missing
    }

    /// Takes back the closes of `epoch` and all later ones, none of which may be announced. A fence
    /// comes back with them, since none is ever beyond the open epoch.
    pub fn reopen(&mut self, epoch: Epoch) {
        let state = &mut self.0;
        state.builds.fence = state.builds.fence.map(|fence| fence.min(epoch));
        state.epochs.reopen(epoch);
        state.announcements.age_from(epoch);
    }

    /// A state with nothing but this one's batches, all in the open epoch 0. Without the checkpoint
    /// their epochs would mean nothing, and the ids of the batches behind it must not count as applied.
    pub fn into_one_epoch(self) -> Self {
        let State { applied, clock, settings, epochs, .. } = self.0;
        let settings = ClusterSettings { secret: settings.secret, ..Default::default() };
        Self(State { applied, clock, settings, epochs: epochs.into_one_epoch(), ..State::new(1) })
    }

    /// Forgets the old nodes and all that they were in the middle of. Every blob that is still
    /// referred to must be among `codings`, which say how the new nodes hold it.
    pub fn move_to_new_nodes(&mut self, nodes: u32, codings: &BTreeMap<BlobId, Coding>) {
        self.0.generations.stop_all();
        self.0.change_checkpoints(&mut Changes::default(), Checkpoints::drop_pending);
        self.0.change_checkpoints(&mut Changes::default(), Checkpoints::trim_unneeded);
        // The edits may leave a handover nothing to wait for, and no request expects to find one so.
        self.follow_builds();
        (self.0.members, self.0.runs) = (Members::initial(nodes), Runs::default());

        let chunks = self.checkpoint().into_iter().flat_map(Checkpoint::blobs);
        let batches = self.epochs().flat_map(|(_, record)| &record.batches);
        let references = chunks.chain(batches.map(|batch| batch.blob));
        self.0.catalog = Catalog::of(references.map(|blob| (blob, codings[&blob])));
    }

    fn follow_builds(&mut self) {
        let (builds, mut context) = self.0.builds_mut();
        builds.follow(false, &mut context);
    }
}
