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

mod slow;

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use self::slow::SlowRelays;
use crate::message::{Body, Envelope, RelayMessage, Topic};
use crate::node_set::NodeSet;
use crate::timing::{RELAY_AWAITS, RELAY_GATHER};
use crate::{Config, Grid, Membership, NodeId};

/// Messages to send, each with its receiver.
type Outgoing = Vec<(NodeId, Body)>;

/// The replies that a relay holds for one origin.
#[derive(Default)]
struct Gathering {
    /// Oldest first. An origin often spreads again before the last replies are in.
    spreads: Vec<Spread>,
    replies: Vec<(NodeId, Envelope)>,
    due: Option<Duration>,
}

/// Envelopes that a relay has passed on together.
struct Spread {
    awaited: Vec<NodeId>,
    expires_at: Duration,
}

impl Gathering {
    /// Holds a reply until its spread has had them all, or the first has waited long enough.
    fn add(&mut self, from: NodeId, envelope: Envelope, now: Duration) {
        self.replies.push((from, envelope));
        self.spreads.retain(|spread| now < spread.expires_at);
        let mut is_complete = false;
        if let Some(spread) = self.spreads.iter_mut().find(|it| it.awaited.contains(&from)) {
            spread.awaited.retain(|&node| node != from);
            is_complete = spread.awaited.is_empty();
        }
        let due = self.due.get_or_insert(now + RELAY_GATHER);
        *due = if is_complete { now } else { *due };
    }
}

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
        self.gatherings.values().filter_map(|it| it.due).min().unwrap_or(Duration::MAX)
    }

    /// Addresses many envelopes at once. Those for nodes that are not `responsive` go directly.
    pub fn spread(&mut self, envelopes: Vec<(NodeId, Envelope)>, responsive: &NodeSet) -> Outgoing {
        let is_worthwhile = envelopes.len() >= self.threshold;
        let count = match self.grid.is_sparse() {
            true => self.grid.columns(),
            false => (responsive.len() as usize).isqrt().next_power_of_two(),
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
            if group[0].1.expects_reply() {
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
        if let Some((_, first)) = envelopes.first().filter(|(_, envelope)| envelope.expects_reply())
        {
            let gathering = self.gatherings.entry((origin, first.topic())).or_default();
            let awaited = envelopes.iter().flat_map(|(nodes, _)| nodes).copied().collect();
            gathering.spreads.push(Spread { awaited, expires_at: now + RELAY_AWAITS });
        }
        let mut outgoing = Vec::new();
        for (nodes, envelope) in envelopes {
            let passed = Body::from(RelayMessage::Passed { origin, envelope });
            outgoing.extend(nodes.into_iter().map(|node| (node, passed.clone())));
        }
        outgoing
    }

    /// The replies that are complete, or have waited long enough.
    pub fn due_replies(&mut self, now: Duration) -> Outgoing {
        self.slow.set_time(now);
        let mut outgoing = Vec::new();
        self.gatherings.retain(|&(origin, _), gathering| {
            if gathering.due.take_if(|due| *due <= now).is_some() {
                let replies = RelayMessage::Gathered(mem::take(&mut gathering.replies));
                outgoing.push((origin, replies.into()));
            }
            gathering.spreads.retain(|it| now < it.expires_at && !it.awaited.is_empty());
            gathering.due.is_some() || !gathering.spreads.is_empty()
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

    fn relay() -> Relays {
        Relays::new(&Config::new(NodeId(0), 10), State::new(10).membership())
    }

    fn spread(relay: &mut Relays, now: Duration) {
        let envelopes = vec![([1, 2, 3].map(NodeId).into(), ENVELOPE)];
        relay.receive(ORIGIN, RelayMessage::Spread(envelopes), now);
    }

    /// For each reply in turn, whether it makes the relay send the origin a packet.
    fn replies<const N: usize>(relay: &mut Relays, nodes: [u32; N], now: Duration) -> [bool; N] {
        nodes.map(|node| {
            relay.receive(
                NodeId(node),
                RelayMessage::Reply { origin: ORIGIN, envelope: ENVELOPE },
                now,
            );
            !relay.due_replies(now).is_empty()
        })
    }

    #[test]
    fn spreads_that_overlap_are_answered_with_one_packet_each() {
        let (mut relay, now) = (relay(), Duration::ZERO);
        (0..2).for_each(|_| spread(&mut relay, now));
        assert_eq!(
            replies(&mut relay, [1, 2, 3, 1, 2, 3], now),
            [false, false, true, false, false, true]
        );
    }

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

    #[test]
    fn a_reply_that_was_lost_is_not_awaited_for_ever() {
        let mut relay = relay();
        spread(&mut relay, Duration::ZERO);
        assert_eq!(replies(&mut relay, [2, 3], Duration::ZERO), [false; 2]);
        assert_eq!(relay.due_replies(RELAY_GATHER).len(), 1);
        spread(&mut relay, RELAY_AWAITS);
        assert_eq!(replies(&mut relay, [1, 2, 3], RELAY_AWAITS), [false, false, true]);
    }
}
