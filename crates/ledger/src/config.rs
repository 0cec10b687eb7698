//! A ledger's settings, and the quorum arithmetic that follows from the number of nodes.

use std::time::Duration;

use crate::{NodeId, Urgency};

/// How one node's ledger is set up.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Config {
    /// This node.
    pub node: NodeId,
    /// How many nodes there are. All of them vote and hold fragments.
    pub nodes: u32,
    /// A hash of whatever else must be the same on every node, for the cluster's whole life.
    pub fingerprint: u64,
    /// If set, the leader closes an epoch this often.
    pub epoch_every: Option<Duration>,
    /// For how many epochs a batch id is remembered. Fixed when the cluster forms.
    pub retained_epochs: u64,
    /// The most batch ids, and the most producers, to remember. Fixed when the cluster forms.
    pub max_remembered_batches: usize,
    /// How often the leader is heard from. Retries are counted in heartbeats, too.
    pub heartbeat: Duration,
    /// How long a silent node is still believed to be there.
    pub election_timeout: Duration,
    /// How long each stage of a request may take: storing fragments, then committing.
    pub request_timeout: Duration,
    /// How much unacknowledged input this node holds before it refuses more.
    pub max_pending_bytes: usize,
    /// The fewest log entries between two snapshots.
    pub snapshot_every: u64,
    /// The fewest nodes to which one message is worth sending through relays.
    pub relay_from: u32,
    /// A bug for the simulator to find.
    #[cfg(feature = "planted-bugs")]
    pub planted: Option<PlantedBug>,
}

/// A deliberate breach of one rule that durability rests on.
#[cfg(feature = "planted-bugs")]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedBug {
    /// Holders confirm a fragment before it is synced.
    AckBeforeSync,
    /// A blob counts as stored once it can be decoded, with no fragments to spare.
    TooFewFragments,
    /// A node with an empty or old disk votes at once.
    WipedNodeVotes,
    /// Fragments are swept while their descriptor can still commit.
    CommitAfterSweep,
}

/// Whether the named bug is planted. In the product this is the constant `false`.
macro_rules! planted {
    ($config:expr, $bug:ident) => {{
        #[cfg(feature = "planted-bugs")]
        let planted = $config.planted == Some($crate::PlantedBug::$bug);
        #[cfg(not(feature = "planted-bugs"))]
        let planted = false;
        planted
    }};
}
pub(crate) use planted;

impl Config {
    /// The defaults for one node of a cluster of `nodes`.
    pub fn new(node: NodeId, nodes: u32) -> Self {
        Self {
            node,
            nodes,
            fingerprint: 0,
            epoch_every: None,
            retained_epochs: 300,
            max_remembered_batches: 1_000_000,
            heartbeat: Duration::from_millis(100),
            election_timeout: Duration::from_secs(1),
            request_timeout: Duration::from_secs(5),
            max_pending_bytes: 256 << 20,
            snapshot_every: 4096,
            relay_from: 48,
            #[cfg(feature = "planted-bugs")]
            planted: None,
        }
    }

    pub(crate) fn majority(&self) -> u32 {
        self.nodes / 2 + 1
    }

    /// How many nodes may be gone for good.
    pub(crate) fn minority(&self) -> u32 {
        self.nodes - self.majority()
    }

    pub(crate) fn everyone(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.nodes).map(NodeId)
    }

    pub(crate) fn peers(&self) -> impl Iterator<Item = NodeId> + use<> {
        let me = self.node;
        self.everyone().filter(move |&node| node != me)
    }

    /// How many nodes must hold a fragment so that every majority has the `needed` that decode.
    /// Never fewer than a majority, which gives a cluster of two a second copy.
    pub fn holders_required(&self, needed: u32) -> u32 {
        if planted!(self, TooFewFragments) {
            return needed;
        }
        (needed + self.minority()).max(self.majority())
    }

    /// How many fragments are needed to decode a blob that is written while `usable` nodes can
    /// store it. Each node stores that fraction of it. `None` if they are not a majority.
    ///
    /// More means smaller fragments but more holders to wait for. In a healthy cluster a batch
    /// leaves a quarter of the nodes free to be slow. Nobody waits for a checkpoint's chunks, so
    /// they leave only a sixteenth.
    pub fn fragments_needed(&self, usable: u32, urgency: Urgency) -> Option<u32> {
        if usable < self.majority() {
            return None;
        }
        let margin = usable - self.minority();
        // The log waits for a majority anyway, so whatever a majority can hold costs no waiting.
        let free = if self.nodes > 2 { self.majority() - self.minority() } else { 1 };
        let spare = match urgency {
            Urgency::Urgent => margin / 2,
            Urgency::Bulk => (self.nodes / 16).max(1).min(margin / 2),
        };
        Some((margin - spare).max(free))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_majority_can_decode_and_the_usable_nodes_are_enough_to_write() {
        for (nodes, urgency) in (1..=200).flat_map(|n| [(n, Urgency::Urgent), (n, Urgency::Bulk)]) {
            let config = Config::new(NodeId(0), nodes);
            assert_eq!(config.fragments_needed(config.majority() - 1, urgency), None);
            for usable in config.majority()..=nodes {
                let needed = config.fragments_needed(usable, urgency).unwrap();
                let holders = config.holders_required(needed);
                assert!(holders <= usable, "{usable} of {nodes}");
                assert!(holders - config.minority() >= needed, "{usable} of {nodes}");
            }
        }
    }
}
