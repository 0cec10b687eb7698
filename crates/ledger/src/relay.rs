//! Talking to every node with about √n packets.
//!
//! ```text
//!  origin ──Spread──▶ one relay in each group ──Passed──▶ the rest of its group
//!  origin ◀─Gathered─ the same relay ◀───────────Reply─── each of them
//! ```
//!
//! Relays carry only first attempts. Whatever is resent is addressed to the node itself and is
//! answered likewise, so a dead or cut-off relay costs time and nothing else.
//!
//! On a sparse [`Grid`](crate::Grid) the groups are its columns, and the relays are the origin's
//! row. Otherwise nodes are grouped by their ids modulo a power of two. Two or four replicas divide
//! the nodes in the same way, so a paused relay holds up only the replica that it is holding up
//! already.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::NodeId;
use crate::blobs::FragmentMessage;
use crate::consensus::RaftMessage;
use crate::message::Body;
use crate::node_set::NodeSet;
use crate::outbox::Outbox;

/// How long the first reply waits at a relay for the rest of its group.
const GATHER_FOR: Duration = Duration::from_millis(2);

/// A message that may be relayed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Envelope {
    Raft(RaftMessage),
    Fragment(FragmentMessage),
}

/// Keeps apart the replies that one origin gets as leader and as writer, which sync separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Topic {
    Raft,
    Fragment,
}

impl Envelope {
    pub fn topic(&self) -> Topic {
        match self {
            Self::Raft(_) => Topic::Raft,
            Self::Fragment(_) => Topic::Fragment,
        }
    }

    fn expects_reply(&self) -> bool {
        !matches!(self, Self::Raft(message) if message.is_commit())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum RelayMessage {
    /// Envelopes, each with the nodes that are to get it.
    Spread(Vec<(Vec<NodeId>, Envelope)>),
    Passed {
        origin: NodeId,
        envelope: Envelope,
    },
    Reply {
        origin: NodeId,
        envelope: Envelope,
    },
    Gathered(Vec<(NodeId, Envelope)>),
}

/// The replies that a relay holds for one origin.
#[derive(Default)]
struct Gathering {
    awaited: Vec<NodeId>,
    replies: Vec<(NodeId, Envelope)>,
    due: Option<Duration>,
}

#[derive(Default)]
pub(crate) struct Relays {
    /// The fewest nodes that are worth relaying to.
    threshold: usize,
    /// The relay that brought an origin's last envelope, if one did. Replies go back the same way.
    routes: BTreeMap<(NodeId, Topic), NodeId>,
    gatherings: BTreeMap<(NodeId, Topic), Gathering>,
}

impl Relays {
    pub fn new(threshold: u32) -> Self {
        Self { threshold: threshold as usize, ..Self::default() }
    }

    pub fn heard_directly(&mut self, from: NodeId, topic: Topic) {
        self.routes.remove(&(from, topic));
    }

    pub fn wake_at(&self) -> Duration {
        self.gatherings.values().filter_map(|it| it.due).min().unwrap_or(Duration::MAX)
    }
}

impl Outbox {
    /// Sends many envelopes at once. Those for nodes that are not `lively` go directly.
    pub fn spread(&mut self, envelopes: Vec<(NodeId, Envelope)>, lively: &NodeSet) {
        let is_worthwhile = envelopes.len() >= self.relays.threshold;
        let count = match self.grid.is_sparse() {
            true => self.grid.columns(),
            false => (lively.len() as usize).isqrt().next_power_of_two(),
        };
        let mut groups = vec![Vec::new(); count];
        for (to, envelope) in envelopes {
            if is_worthwhile && to != self.node && lively.contains(to) {
                groups[self.group_of(to, count)].push((to, envelope));
            } else {
                self.send(to, envelope);
            }
        }
        for mut group in groups.into_iter().filter(|group| !group.is_empty()) {
            group.sort_by_key(|&(to, _)| to);
            let relay = self.relay_among(&group, count);
            let alike = group.chunk_by(|(_, one), (_, other)| one == other);
            let once = |run: &[(NodeId, Envelope)]| {
                (run.iter().map(|it| it.0).collect(), run[0].1.clone())
            };
            self.send(relay, RelayMessage::Spread(alike.map(once).collect()));
        }
    }

    fn group_of(&self, node: NodeId, groups: usize) -> usize {
        if self.grid.is_sparse() { self.grid.place_of(node).1 } else { node.index() % groups }
    }

    /// Always the same relay for one origin, and different ones for different origins.
    fn relay_among(&self, group: &[(NodeId, Envelope)], groups: usize) -> NodeId {
        let index = if self.grid.is_sparse() {
            let row_of = |node| self.grid.place_of(node).0;
            group.partition_point(|&(node, _)| row_of(node) < row_of(self.node))
        } else {
            self.node.index() + self.node.index() / groups
        };
        group[index % group.len()].0
    }

    /// Answers `origin` by the way that its envelope came.
    pub fn reply(&mut self, origin: NodeId, envelope: Envelope) {
        match self.relays.routes.get(&(origin, envelope.topic())) {
            Some(&relay) => self.send(relay, RelayMessage::Reply { origin, envelope }),
            None => self.send(origin, envelope),
        }
    }

    /// Does a relay's part, and returns the envelopes that are for this node, with their senders.
    pub fn relay(
        &mut self,
        from: NodeId,
        message: RelayMessage,
        now: Duration,
    ) -> Vec<(NodeId, Envelope)> {
        match message {
            RelayMessage::Spread(envelopes) => self.pass_on(from, envelopes),
            RelayMessage::Passed { origin, envelope } => {
                self.relays.routes.insert((origin, envelope.topic()), from);
                return vec![(origin, envelope)];
            }
            RelayMessage::Reply { origin, envelope } => {
                let gathering =
                    self.relays.gatherings.entry((origin, envelope.topic())).or_default();
                gathering.awaited.retain(|&node| node != from);
                gathering.replies.push((from, envelope));
                let due = gathering.due.get_or_insert(now + GATHER_FOR);
                *due = if gathering.awaited.is_empty() { now } else { *due };
            }
            RelayMessage::Gathered(replies) => return replies,
        }
        Vec::new()
    }

    fn pass_on(&mut self, origin: NodeId, envelopes: Vec<(Vec<NodeId>, Envelope)>) {
        if let Some((_, first)) = envelopes.first().filter(|(_, envelope)| envelope.expects_reply())
        {
            let gathering = self.relays.gatherings.entry((origin, first.topic())).or_default();
            gathering.awaited = envelopes.iter().flat_map(|(nodes, _)| nodes).copied().collect();
        }
        for (nodes, envelope) in envelopes {
            for node in nodes {
                self.send(node, RelayMessage::Passed { origin, envelope: envelope.clone() });
            }
        }
    }

    /// Sends on the replies that are complete, or have waited long enough.
    pub fn flush_replies(&mut self, now: Duration) {
        let mut gatherings = mem::take(&mut self.relays.gatherings);
        gatherings.retain(|&(origin, _), gathering| {
            if gathering.due.take_if(|due| *due <= now).is_some() {
                self.send(origin, RelayMessage::Gathered(mem::take(&mut gathering.replies)));
            }
            gathering.due.is_some() || !gathering.awaited.is_empty()
        });
        self.relays.gatherings = gatherings;
    }
}

impl From<Envelope> for Body {
    fn from(envelope: Envelope) -> Self {
        Self::Envelope(envelope)
    }
}

impl From<RelayMessage> for Body {
    fn from(message: RelayMessage) -> Self {
        Self::Relay(message)
    }
}
