//! A new cluster that begins with what another one had, by a salvage or from a backup.
//!
//! It has a new id. Each blob is coded afresh for its nodes, and each node's log is one snapshot.

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::code::Coding;
use crate::disk::{LogWriter, encode, key};
use crate::membership::{FolderId, Formation};
use crate::position::Position;
use crate::raft::Log;
use crate::rejoin::Identity;
use crate::state::salvaged::SalvagedState;
use crate::survivors::StoredLog;
use crate::{BlobId, ClusterId, Config, NodeId, Urgency, fragments_needed};

pub(crate) struct Successor {
    /// That of any of its nodes.
    config: Config,
    /// By name, how its nodes hold each blob.
    codings: BTreeMap<BlobId, Coding>,
}

impl Successor {
    pub fn new(config: Config) -> Self {
        Self { config, codings: BTreeMap::new() }
    }

    /// Each node's fragment of `blob`, whose `payload` was read from that `copy`, with its `old` coding.
    pub fn code(
        &mut self,
        blob: BlobId,
        (copy, old): (BlobId, Coding),
        payload: Bytes,
    ) -> Vec<Bytes> {
        let coding = self.coding(blob, (copy, old));
        self.add(blob, coding);
        coding.encode(blob, &[payload]).1
    }

    /// How its nodes are to hold such a blob.
    pub fn coding(&self, blob: BlobId, (copy, old): (BlobId, Coding)) -> Coding {
        let nodes = self.config.nodes;
        let needed = fragments_needed(nodes, nodes, Urgency::Bulk).expect("all are a majority");
        old.changed_to((needed, nodes), copy, blob)
    }

    /// Notes that `blob` has been coded.
    pub fn add(&mut self, blob: BlobId, coding: Coding) {
        self.codings.insert(blob, coding);
    }

    /// Whether `blob` has been coded.
    pub fn has(&self, blob: BlobId) -> bool {
        self.codings.contains_key(&blob)
    }

    /// Draws the ids of the cluster and of its folders.
    pub fn formation(&self, seed: u64) -> Formation {
        let mut rng = StdRng::seed_from_u64(seed);
        let folders = (0..self.config.nodes).map(|_| FolderId(rng.r#gen())).collect();
        Formation { cluster: ClusterId(rng.r#gen()), folders, is_salvaged: true }
    }

    /// Each node's log, which is a snapshot at the old log's `end`. Numbering the entries on from there
    /// keeps the names of new blobs, which hold an entry's index, apart from those that are inherited.
    pub fn logs(
        &self,
        state: &mut SalvagedState,
        end: Position,
        formation: &Formation,
    ) -> Vec<StoredLog> {
        state.move_to_new_nodes(self.config.nodes, &self.codings);
        let mut writer = LogWriter::default();
        Log::store_starting_at(end, &encode(&**state), &mut writer);
        let log_of = |node| {
            let config = Config { node: NodeId(node), ..self.config.clone() };
            writer.put(key::IDENTITY, &Identity::of_initial_node(&config, formation.clone()));
            writer.queued_values()
        };
        (0..self.config.nodes).map(log_of).collect()
    }
}
