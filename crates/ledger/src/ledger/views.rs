//! What a ledger knows, as of the last event or poll.

use std::time::Duration;

use super::Ledger;
use crate::config::planted;
use crate::{
    Availability, ClusterId, Folder, Grid, Incarnation, KnownCommit, NodeId, State, Statistics,
};

impl Ledger {
    /// What this node has applied. It may lag the cluster: see [`Ledger::catch_up`].
    pub fn state(&self) -> &State {
        &self.state
    }

    /// Whether this node can take requests, and if not, why.
    pub fn availability(&self) -> Availability {
        if self.cluster().is_none() {
            Availability::Forming
        } else if self.leader().is_none() {
            self.admission.availability_without_leader()
        } else if self.incarnation().is_none() || self.rights().is_stalled {
            Availability::CatchingUp
        } else if !self.consensus.reachable().contains(self.config.node) {
            // It hears the leader but is not heard, so whatever it proposed would only time out.
            Availability::NoMajority
        } else {
            Availability::Ready
        }
    }

    /// Whether this node has caught up with the log, and has a sound fragment of every blob but
    /// those written in the last few seconds without it. Until then it counts as failed.
    pub fn is_whole(&self) -> bool {
        self.incarnation().is_some()
            && (self.blobs.is_whole(&self.state) || planted!(self.config, ReadyBeforeRebuilt))
    }

    /// The cluster's id, once it is on this node's disk.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.out.cluster
    }

    /// What this node's folder holds, unless that is just being written.
    pub fn folder(&self) -> Option<Folder> {
        self.admission.folder(&self.writer)
    }

    /// The latest entry that this node knows to have committed, for [`Config::committed`].
    ///
    /// [`Config::committed`]: crate::Config::committed
    pub fn known_commit(&self) -> Option<KnownCommit> {
        let at = self.consensus.known_commit();
        self.cluster().map(|cluster| KnownCommit { cluster, term: at.term, index: at.index })
    }

    /// This run's incarnation, once [`Ledger::state`] holds all that was committed before it began.
    pub fn incarnation(&self) -> Option<Incarnation> {
        self.admission.incarnation()
    }

    /// The leader, if it has been heard from lately.
    pub fn leader(&self) -> Option<NodeId> {
        self.consensus.leader(self.now)
    }

    /// What to add to the timeout of anything that waits for a majority of the disks. It grows while
    /// elections and commits are slow, and is zero while they are quick.
    pub fn backoff(&self) -> Duration {
        self.consensus.backoff()
    }

    /// Whether this node leads, and will soon leave office unless it hears from others.
    pub fn leads_others(&self) -> bool {
        let alone = [self.config.node].into_iter().collect();
        self.leader() == Some(self.config.node) && !self.state.membership().is_quorum(&alone)
    }

    /// The nodes that the leader has heard from lately, itself included. Empty without a leader.
    pub fn reachable(&self) -> Vec<NodeId> {
        self.leader().map_or(Vec::new(), |_| self.consensus.reachable().iter().collect())
    }

    /// Whether `node` is among [`Ledger::reachable`].
    pub fn reaches(&self, node: NodeId) -> bool {
        self.leader().is_some() && self.consensus.reachable().contains(node)
    }

    /// The cluster's nodes, as they are laid out for relaying.
    pub fn grid(&self) -> &Grid {
        &self.out.grid
    }

    /// How much input this node has taken, and neither acknowledged nor refused.
    pub fn pending_bytes(&self) -> usize {
        self.blobs.pending_bytes()
    }

    /// How much of this node's chunks is still on its way to the disks. Those that only wait for
    /// their commit cost the network nothing, and do not count.
    pub fn pending_chunk_bytes(&self) -> usize {
        self.blobs.pending_chunk_bytes()
    }

    /// Figures for monitoring.
    pub fn statistics(&self) -> Statistics {
        Statistics {
            term: self.consensus.term(),
            applied: self.state.applied(),
            log_entries: self.consensus.entries_since_snapshot(),
            blobs: self.state.catalog().copies().len() as u64,
            producer_names: self.state.producer_names(),
            ..self.blobs.statistics(&self.state, self.now)
        }
    }
}
