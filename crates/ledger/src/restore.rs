//! Makes one node's disk for a new cluster, from a backup.
//!
//! Each node does this by itself. The result is a function of the [`Replay`], the settings and the seed,
//! and the cluster's id depends on them all. So nodes that arrive at one id have the same log.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use crate::code::Coding;
use crate::membership::Formation;
use crate::position::Position;
use crate::replay::{Replay, ReplayError};
use crate::state::salvaged::SalvagedState;
use crate::strong_hash::strong_hash;
use crate::successor::Successor;
use crate::{BlobId, ClusterId, Config, LogKey, NodeId, State};

/// A restore under way: [`begin`](Restore::begin), [`add`](Restore::add) each of the state's
/// [blobs](State::blobs_to_recover), and [`finish`](Restore::finish).
pub struct Restore {
    node: NodeId,
    successor: Successor,
    formation: Formation,
    state: SalvagedState,
    end: Position,
}

/// One node's fragment of a blob, on its way to that node.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct RestoredFragment {
    blob: BlobId,
    coding: Coding,
    bytes: Bytes,
}

impl Restore {
    /// For the node that has these settings. `seed` must be the same on all, and never used before.
    pub fn begin(replay: Replay, config: Config, seed: &[u8]) -> Result<Restore, ReplayError> {
        let (node, build, end) = (config.node, config.build, replay.state().last_position());
        let seed = strong_hash(&(seed, replay.state(), replay.epoch()?, build, config.fingerprint));
        let successor = Successor::new(config);
        let formation = successor.formation(seed as u64);
        let mut state = replay.rewind(formation.cluster)?;
        state.hand_to(build);
        Ok(Restore { node, successor, formation, state, end })
    }

    /// For a build that may find its state in the checkpoint only as it computes an epoch: it then gives no
    /// answer about the epochs that the checkpoint covers.
    pub fn answer_only_after_checkpoint(&mut self) {
        self.state.answer_only_from(self.state.first_epoch());
    }

    /// Names the cluster that was backed up, so that `load` can rely on what that one acknowledged. What
    /// it took after the backup is to come again in its old order.
    pub fn descend_from(&mut self, old: &str) {
        self.state.note_ancestor(old, self.state.open_epoch(), false);
        self.state.check_resent_order();
    }

    /// The new cluster's id.
    pub fn cluster(&self) -> ClusterId {
        self.formation.cluster
    }

    /// What it will begin with.
    pub fn state(&self) -> &State {
        &self.state
    }

    /// Each node's fragment of `blob`. Any node of the restore may make them.
    pub fn code(&self, blob: BlobId, payload: Bytes) -> Vec<RestoredFragment> {
        let (len, digest) = (payload.len() as u64, xxh3_64(&payload));
        let coding =
            self.successor.coding(blob, (blob, Coding { len, needed: 1, nodes: 1, digest }));
        let fragments = coding.encode(blob, &[payload]).1.into_iter();
        fragments.map(|bytes| RestoredFragment { blob, coding, bytes }).collect()
    }

    /// Takes one of this node's fragments, and returns what to store.
    pub fn add(
        &mut self,
        RestoredFragment { blob, coding, bytes }: RestoredFragment,
    ) -> (BlobId, Bytes) {
        self.successor.add(blob, coding);
        (blob, bytes)
    }

    /// This node's log.
    pub fn finish(mut self) -> BTreeMap<LogKey, Bytes> {
        let mut logs = self.successor.logs(&mut self.state, self.end, &self.formation);
        logs.swap_remove(self.node.index())
    }
}
