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
//! On a sparse [`Grid`] the groups are its columns, and the relays are the origin's
//! row. Otherwise nodes are grouped by their ids modulo a power of two. Two or four replicas divide
//! the nodes in the same way, so a paused relay holds up only the replica that it is holding up
//! already.

mod gathering;
mod slow;

use std::collections::BTreeMap;
use std::time::Duration;

use self::gathering::Gathering;
use self::slow::SlowRelays;
use crate::message::{Body, Envelope, RelayMessage, Topic};
use crate::node_set::NodeSet;
use crate::{Config, Grid, Membership, NodeId};

/// Off the grid there are no more groups than this. Each costs the origin four packets.
const MOST_GROUPS: usize = 8;

/// Messages to send, each with its receiver.
type Outgoing = Vec<(NodeId, Body)>;

pub(crate) struct Relays {
    node: NodeId,
    pub grid: Grid,
    /// The fewest nodes that are worth relaying to.
    threshold: usize,
    /// The relay that brought an origin's last envelope, if one did. Replies go back the same way.
    routes: BTreeMap<(NodeId, Topic), NodeId>,
    gatherings: BTreeMap<(NodeId, Topic), Gathering>,
    slow: SlowRelays,
}

impl Relays {
    pub fn new(config: &Config, membership: &Membership) -> Self {
        Self {
            node: config.node,
            grid: Grid::new(membership.nodes(), config.mesh_up_to),
            threshold: config.relay_from as usize,
            routes: BTreeMap::new(),
            gatherings: BTreeMap::new(),
            slow: SlowRelays::default(),
        }
    }

    pub fn heard_directly(&mut self, from: NodeId, topic: Topic) {
        self.routes.remove(&(from, topic));
    }

    pub fn wake_at(&self) -> Duration {
        self.gatherings.values().filter_map(Gathering::due).min().unwrap_or(Duration::MAX)
    }

    /// Addresses many envelopes at once. Those for nodes that are not `responsive` go directly.
    pub fn spread(&mut self, envelopes: Vec<(NodeId, Envelope)>, responsive: &NodeSet) -> Outgoing {
        let is_worthwhile = envelopes.len() >= self.threshold;
        let count = match self.grid.is_sparse() {
            true => self.grid.columns(),
            false => (responsive.len() as usize).isqrt().next_power_of_two().min(MOST_GROUPS),
        };
        let (mut groups, mut outgoing) = (vec![Vec::new(); count], Vec::new());
        for (to, envelope) in envelopes {
            if is_worthwhile && to != self.node && responsive.contains(to) {
                groups[self.group_of(to, count)].push((to, envelope));
            } else {
                outgoing.push((to, envelope.into()));
            }
        }
        for mut group in groups.into_iter().filter(|group| !group.is_empty()) {
            group.sort_by_key(|&(to, _)| to);
            let relay = self.relay_among(&group, count);
            if group[0].1.subject().is_some() {
                self.slow.asked(group[0].1.topic(), relay);
            }
            let alike = group.chunk_by(|(_, one), (_, other)| one == other);
            let once = |run: &[(NodeId, Envelope)]| {
                (run.iter().map(|it| it.0).collect(), run[0].1.clone())
            };
            outgoing.push((relay, RelayMessage::Spread(alike.map(once).collect()).into()));
        }
        outgoing
    }

    fn group_of(&self, node: NodeId, groups: usize) -> usize {
        if self.grid.is_sparse() { self.grid.place_of(node).1 } else { node.index() % groups }
    }

    /// Always the same relay for one origin unless it is slow, and different ones for different origins.
    fn relay_among(&self, group: &[(NodeId, Envelope)], groups: usize) -> NodeId {
        let index = if self.grid.is_sparse() {
            let row_of = |node| self.grid.place_of(node).0;
            group.partition_point(|&(node, _)| row_of(node) < row_of(self.node))
        } else {
            self.node.index() + self.node.index() / groups
        };
        let in_turn = group.iter().cycle().skip(index % group.len()).take(group.len());
        let quickest = in_turn.min_by_key(|(node, it)| self.slow.slowness(it.topic(), *node));
        quickest.expect("a group is not empty").0
    }

    /// Addresses an answer to `origin` so that it goes by the way that its envelope came.
    pub fn reply(&self, origin: NodeId, envelope: Envelope) -> (NodeId, Body) {
        match self.routes.get(&(origin, envelope.topic())) {
            Some(&relay) => (relay, RelayMessage::Reply { origin, envelope }.into()),
            None => (origin, envelope.into()),
        }
    }

    /// Does a relay's part. Also returns the envelopes that are for this node, with their senders.
    pub fn receive(
        &mut self,
        from: NodeId,
        message: RelayMessage,
        now: Duration,
    ) -> (Outgoing, Vec<(NodeId, Envelope)>) {
        match message {
            RelayMessage::Spread(envelopes) => (self.pass_on(from, envelopes, now), Vec::new()),
            RelayMessage::Passed { origin, envelope } => {
                self.routes.insert((origin, envelope.topic()), from);
                (Vec::new(), vec![(origin, envelope)])
            }
            RelayMessage::Reply { origin, envelope } => {
                let gathering = self.gatherings.entry((origin, envelope.topic())).or_default();
                gathering.add(from, envelope, now);
                Default::default()
            }
            RelayMessage::Gathered(replies) => {
                for (_, own) in replies.iter().filter(|(node, _)| *node == from) {
                    self.slow.answered(own.topic(), from, now);
                }
                (Vec::new(), replies)
            }
        }
    }

    fn pass_on(
        &mut self,
        origin: NodeId,
        envelopes: Vec<(Vec<NodeId>, Envelope)>,
        now: Duration,
    ) -> Outgoing {
        if let Some((_, first)) = envelopes.first()
            && let Some(subject) = first.subject()
        {
            let gathering = self.gatherings.entry((origin, first.topic())).or_default();
            let asked = envelopes.iter().filter(|(_, it)| it.subject() == Some(subject));
            gathering.expect(subject, asked.flat_map(|(nodes, _)| nodes).copied().collect(), now);
        }
        let mut outgoing = Vec::new();
        for (nodes, envelope) in envelopes {
            let passed = Body::from(RelayMessage::Passed { origin, envelope });
            outgoing.extend(nodes.into_iter().map(|node| (node, passed.clone())));
        }
        outgoing
    }

    /// The replies that their origins may be waiting for, or that have been held long enough.
    pub fn due_replies(&mut self, now: Duration) -> Outgoing {
        self.slow.set_time(now);
        let mut outgoing = Vec::new();
        self.gatherings.retain(|&(origin, _), gathering| {
            let replies = gathering.take_if_due(now);
            outgoing.extend(replies.map(|it| (origin, RelayMessage::Gathered(it).into())));
            !gathering.is_over()
        });
        outgoing
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::State;
    use crate::message::{Kind, RaftMessage};

    const ORIGIN: NodeId = NodeId(9);
    const ENVELOPE: Envelope =
        Envelope::Raft(RaftMessage { term: 1, kind: Kind::HeartbeatReply(None) });

    #[test]
    fn a_relay_that_is_much_slower_than_the_others_is_passed_over_for_a_while() {
        let mut origin = Relays::new(&Config::new(ORIGIN, 64), State::new(64).membership());
        let nodes: NodeSet = (0..64).map(NodeId).filter(|&it| it != ORIGIN).collect();
        let mut round = |now: Duration, slow: Option<NodeId>| {
            let sent = origin.spread(nodes.iter().map(|it| (it, ENVELOPE)).collect(), &nodes);
            origin.due_replies(now);
            for &(relay, _) in &sent {
                let took = if Some(relay) == slow { 40 } else { 8 + u64::from(relay.0 % 8) };
                let reply = RelayMessage::Gathered(vec![(relay, ENVELOPE)]);
                origin.receive(relay, reply, now + Duration::from_millis(took));
            }
            Vec::from_iter(sent.into_iter().map(|(relay, _)| relay))
        };
        let at = |step| Duration::from_millis(100) * step;
        let usual = round(at(0), None);
        assert!((1..100).all(|step| round(at(step), None) == usual));
        let later = Vec::from_iter((100..140).map(|step| round(at(step), Some(usual[0]))));
        assert!(later[39][0] != usual[0] && later[39][1..] == usual[1..]);
        round(at(4000), None);
        assert_eq!(round(at(4001), None), usual);
    }
}
