//! What blobs are told of the rest of the ledger, and how they act on the world.

use std::time::Duration;

use super::message::FragmentMessage;
use super::task::Task;
use crate::node_set::NodeSet;
use crate::state::Storing;
use crate::timing::{HUNG_REQUEST_TIMEOUTS, LONGEST_PROBE_GAP, PROBE_INTERVAL_PER_NODE};
use crate::{Config, DiskId, DiskRequest, Failure, Incarnation, NodeId, Reply, State, Ticket};

/// The parts of the ledger that blobs work with.
pub(crate) struct Context<'a> {
    pub config: &'a Config,
    pub now: Duration,
    /// What to add to any wait for the holders' disks.
    pub backoff: Duration,
    /// What to add to any wait for their answers.
    pub slack: Duration,
    pub state: &'a State,
    pub incarnation: Option<Incarnation>,
    /// The nodes that the leader hears.
    pub reachable: &'a NodeSet,
    pub out: &'a mut dyn Outputs,
}

impl Context<'_> {
    /// The most bytes of one urgency that this node may have on their way to other disks, and
    /// likewise on their way from them.
    pub(super) fn window_bytes(&self) -> usize {
        self.config.max_pending_bytes / 8
    }

    /// Whether a holder could not take a fragment of this size from every node at once, beside
    /// their windows.
    pub(super) fn is_large(&self, fragment_bytes: usize) -> bool {
        fragment_bytes > 2 * self.window_bytes() / self.config.nodes as usize
    }

    /// The longest gap between two probes of one peer. All nodes may be probing all others.
    pub(super) fn longest_probe_interval(&self) -> Duration {
        let usual = self.config.election_timeout.min(LONGEST_PROBE_GAP);
        usual.max(self.time_to_probe_all())
    }

    /// The least time over which a node may probe every other, if all do so at once.
    pub(super) fn time_to_probe_all(&self) -> Duration {
        PROBE_INTERVAL_PER_NODE * self.config.nodes
    }

    /// When to probe next about something that has `waited` so long: ever more seldom.
    pub(super) fn next_probe_at(&self, waited: Duration) -> Duration {
        self.now + (waited / 4).max(self.config.heartbeat).min(self.longest_probe_interval())
    }

    /// How long work may go without any progress before it is given up.
    pub(super) fn stall_timeout(&self) -> Duration {
        self.config.request_timeout + self.backoff + self.slack
    }

    /// How long a disk may be on one request before that counts as hung.
    pub(super) fn hang_timeout(&self) -> Duration {
        HUNG_REQUEST_TIMEOUTS * self.stall_timeout()
    }
}

/// Where the effects of blobs go.
pub(crate) trait Outputs {
    fn send(&mut self, to: NodeId, message: FragmentMessage);
    /// Sends many messages at once, through relays among the `lively` nodes if that saves packets.
    fn spread(&mut self, messages: Vec<(NodeId, FragmentMessage)>, lively: &NodeSet);
    /// Answers a writer by the way that its last message came.
    fn reply(&mut self, writer: NodeId, message: FragmentMessage);
    /// Tells the leader, if there is one, of batches that are being stored.
    fn give_notice(&mut self, storing: Storing);
    fn disk(&mut self, request: DiskRequest) -> DiskId;
    fn run(&mut self, task: Task);
    fn answer(&mut self, ticket: Ticket, result: Result<Reply, Failure>);
}
