//! Everything that changes with the number of nodes, in one place.
//!
//! No other module compares a count of nodes with a constant. Each asks the [`Topology`] of the nodes that it
//! deals with: the cluster's, or one replica's. Nodes need not agree on the answers, since no promise rests
//! on them.

/// How so many nodes are best organised.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Topology {
    pub(crate) nodes: u32,
    pub(crate) relay_from: u32,
    pub(crate) mesh_up_to: u32,
}

impl Topology {
    /// Up to this size a relay's extra hop and doubled bytes cost more than connections do.
    pub const MESH_UP_TO: u32 = 128;
    pub(crate) const RELAY_FROM: u32 = 48;

    /// That of so many nodes. [`Config::topology`](crate::Config::topology) also heeds a test's settings.
    pub fn of(nodes: impl TryInto<u32>) -> Topology {
        let nodes = nodes.try_into().unwrap_or(u32::MAX);
        Topology { nodes, relay_from: Self::RELAY_FROM, mesh_up_to: Self::MESH_UP_TO }
    }

    /// Whether failures are frequent enough to be worth hiding with a second replica.
    pub fn fails_often(self) -> bool {
        self.nodes >= 16
    }

    /// Whether summing a replica's progress is work enough to keep from the nodes that have other duties.
    pub fn has_busy_root(self) -> bool {
        self.nodes > 16
    }

    /// Whether each node is so small a part of the processors that the most burdened are better left idle.
    pub fn has_spares(self) -> bool {
        self.nodes >= 24
    }

    /// Whether it saves enough packets to gather the nodes' heartbeats on their way to the leader.
    pub fn gathers_heartbeats(self) -> bool {
        self.nodes > 32
    }

    /// Whether one message to so many `receivers` is worth sending through relays.
    pub fn relays_to(self, receivers: u32) -> bool {
        receivers >= self.relay_from
    }

    /// Whether a message to all other nodes is. Rounds are then dear, so workers start before a close is final.
    pub fn has_relays(self) -> bool {
        self.relays_to(self.nodes.saturating_sub(1))
    }

    /// Whether each node should talk only to its row and its column of the [`Grid`](crate::Grid).
    pub fn is_sparse(self) -> bool {
        self.nodes > self.mesh_up_to
    }

    /// Whether each of so many `replicas` should have only the members that its workers need. Those that
    /// race each other gain more from quiet machines than from many.
    pub fn limits_size_of(self, replicas: u32) -> bool {
        (replicas > 1 && self.is_sparse()) || (replicas > 2 && self.has_spares())
    }

    /// Whether the machines are taken to be small ones, of which only the quickest should have workers.
    pub fn has_small_machines(self) -> bool {
        self.nodes >= 200
    }
}
