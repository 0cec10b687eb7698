//! Exposes a second cluster: one that was formed from a `cluster.toml` that is older than a growth.
//!
//! Its nodes look just like those of a new cluster. But the nodes that were added to the first never
//! stop calling them, and have ids that the second has never given out. So a node probes such *later
//! nodes* when they come from another cluster, and gives way once a majority of that cluster has
//! replied from sound disks. What is left of a cluster that was given up for lost thus stops nothing,
//! and the first cluster never gives way, since it has given out every id of the second. Nor does one
//! that a salvage made.

use std::collections::{BTreeMap, BTreeSet};

use crate::message::ProbeReply;
use crate::timing::PROBE_LATER_NODES_HEARTBEATS;
use crate::{ClusterId, Membership, NodeId};

pub(super) const SECOND_CLUSTER: &str = "this node is in a second cluster, which was formed from an \
                                         old cluster.toml while the first was still running; it has \
                                         the last copy of what it acknowledged, which must be sent \
                                         again; give it the current cluster.toml";

#[derive(Default)]
pub(super) struct LaterNodes {
    met: BTreeSet<NodeId>,
    /// The cluster from which each has last replied.
    replied: BTreeMap<NodeId, ClusterId>,
    heartbeats: u32,
}

impl LaterNodes {
    /// Notes a peer from another cluster. Returns whether it is a later node, and a new one.
    pub fn meet(&mut self, peer: NodeId, ours: &Membership) -> bool {
        peer.0 >= ours.ids() && self.met.insert(peer)
    }

    /// For when a node of this cluster has that id after all.
    pub fn forget(&mut self, peer: NodeId) {
        self.met.remove(&peer);
        self.replied.remove(&peer);
    }

    /// The peers to probe at this heartbeat.
    pub fn on_heartbeat(&mut self) -> Vec<NodeId> {
        self.heartbeats = (self.heartbeats + 1) % PROBE_LATER_NODES_HEARTBEATS;
        self.met.iter().copied().filter(|_| self.heartbeats == 0).collect()
    }

    /// Takes a peer's reply from another cluster, and returns whether `node` must give way to that.
    pub fn hear(
        &mut self,
        (peer, cluster, reply): (NodeId, ClusterId, &ProbeReply),
        (node, ours): (NodeId, &Membership),
    ) -> bool {
        if peer.0 < ours.ids() || reply.abstains {
            self.replied.remove(&peer);
            return false;
        }
        let theirs = &reply.membership;
        self.met.extend(theirs.nodes().filter(|it| it.0 >= ours.ids()));
        self.replied.insert(peer, cluster);
        let witnesses = self.replied.iter().filter(|&(_, &it)| it == cluster).map(|(&it, _)| it);
        // Either node of a pair has everything, and is all that there can be without this one.
        let partner = (theirs.voter_count() == 2).then_some(node);
        theirs.is_quorum(&witnesses.chain(partner).collect())
    }
}
