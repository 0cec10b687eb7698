//! Talking to every node with about √n packets.
//!
//! ```text
//!  origin ──Spread──▶ one relay in each group ──Passed──▶ the rest of its group
//!  origin ◀─Gathered─ the same relay ◀──────────Replies── each of them
//! ```
//!
//! Relays carry only first attempts. Whatever is resent is addressed to the node itself and is
//! answered likewise, so a dead or cut-off relay costs time and nothing else.
//!
//! On a sparse [`Grid`], all steady writers send small fragments through the same relays, which pass them on
//! once a tick. A holder then gets one packet, makes one sync and sends one reply, however many write.

mod choice;
mod gathering;
mod slow;

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use self::choice::Choice;
use self::gathering::{Gathering, Pace};
use self::slow::SlowRelays;
use crate::message::{Body, Envelope, RelayMessage, Topic};
use crate::node_set::NodeSet;
use crate::timing::{SHARED_TICK_PER_HOLDER, SPARSE_RELAY_GATHER, STEADY_WRITER_PERIOD};
use crate::{Config, Grid, NodeId, State, Topology};

/// A node that writes less uses the relays in its own row, and so needs no more connections.
const BLOBS_OF_A_STEADY_WRITER: u32 = 5;

/// Messages to send, each with its receiver.
type Outgoing = Vec<(NodeId, Body)>;

/// Replies that are to share a packet, each with the origin that it is for.
#[derive(Default)]
struct Replies {
    made: Vec<(NodeId, Envelope)>,
    /// How many envelopes came in the relay's last packet, if several did.
    expected: usize,
    due: Option<Duration>,
}

pub(crate) struct Relays {
    node: NodeId,
    choice: Choice,
    /// The leader, and how many nodes it reaches, as of the last poll.
    pub leader: Option<NodeId>,
    pub reachable: u32,
    topology: Topology,
    /// The relay that brought an origin's last envelope, if one did. Replies go back the same way.
    routes: BTreeMap<(NodeId, Topic), NodeId>,
    gatherings: BTreeMap<(NodeId, Topic), Gathering>,
    /// What this node holds for each holder as a shared relay, and until when.
    held: BTreeMap<NodeId, Vec<(NodeId, Envelope)>>,
    next_tick: Option<Duration>,
    /// Its own replies, by the relay that they are to go through.
    replies: BTreeMap<NodeId, Replies>,
    slow: SlowRelays,
    /// The blobs that this node has spread, halved at the end of each period, and when that next is.
    recent_blobs: (u32, Duration),
}

impl Relays {
    pub fn new(config: &Config, state: &State) -> Self {
        Self {
            node: config.node,
            choice: Choice::new(config.node, state, config.mesh_up_to),
            leader: None,
            reachable: 0,
            topology: config.topology(),
            routes: BTreeMap::new(),
            gatherings: BTreeMap::new(),
            held: BTreeMap::new(),
            next_tick: None,
            replies: BTreeMap::new(),
            slow: SlowRelays::default(),
            recent_blobs: Default::default(),
        }
    }

    /// To be called after a close, and whenever the nodes or the members of a replica have changed.
    pub fn follow(&mut self, config: &Config, state: &State) {
        self.choice = Choice::new(self.node, state, config.mesh_up_to);
    }

    pub fn grid(&self) -> &Grid {
        &self.choice.grid
    }

    pub fn heard_directly(&mut self, from: NodeId, topic: Topic) {
        self.routes.remove(&(from, topic));
    }

    pub fn wake_at(&self) -> Duration {
        let gathered = self.gatherings.values().filter_map(Gathering::due);
        let own = self.replies.values().filter_map(|it| it.due);
        gathered.chain(own).chain(self.next_tick).min().unwrap_or(Duration::MAX)
    }

    /// Addresses many envelopes at once. Those for nodes that are not `responsive` go directly.
    pub fn spread(&mut self, envelopes: Vec<(NodeId, Envelope)>, responsive: &NodeSet) -> Outgoing {
        let is_worthwhile = self.topology.relays_to(envelopes.len() as u32);
        let is_shared = envelopes.first().is_some_and(|it| self.choice.may_share(&it.1));
        self.recent_blobs.0 += u32::from(is_shared);
        let is_shared = is_shared && self.recent_blobs.0 >= BLOBS_OF_A_STEADY_WRITER;
        let count = self.choice.groups(responsive);
        let (mut groups, mut outgoing) = (vec![Vec::new(); count], Vec::new());
        for (to, envelope) in envelopes {
            if is_worthwhile && to != self.node && responsive.contains(to) {
                groups[self.choice.group_of(to, count)].push((to, envelope));
            } else {
                outgoing.push((to, envelope.into()));
            }
        }
        for mut group in groups.into_iter().filter(|group| !group.is_empty()) {
            group.sort_by_key(|&(to, _)| to);
            let shared =
                self.choice.shared_relay(&group, self.leader, &self.slow).filter(|_| is_shared);
            let relay = shared.unwrap_or_else(|| self.choice.own_relay(&group, count, &self.slow));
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

    /// Answers `origin` by the way that its envelope came. Returns the answer if it is to go directly.
    pub fn reply(&mut self, origin: NodeId, envelope: Envelope) -> Option<Envelope> {
        let Some(&relay) = self.routes.get(&(origin, envelope.topic())) else {
            return Some(envelope);
        };
        self.replies.entry(relay).or_default().made.push((origin, envelope));
        None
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
            RelayMessage::Passed(envelopes) => {
                self.routes
                    .extend(envelopes.iter().map(|(origin, it)| ((*origin, it.topic()), from)));
                if envelopes.len() > 1 {
                    self.replies.entry(from).or_default().expected = envelopes.len();
                }
                (Vec::new(), envelopes)
            }
            RelayMessage::Replies(replies) => {
                for (origin, reply) in replies {
                    self.gatherings
                        .entry((origin, reply.topic()))
                        .or_default()
                        .add(from, reply, now);
                }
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
        let grid = &self.choice.grid;
        let pace = match grid.is_sparse() {
            false => Pace::Quick,
            true if 16 * self.reachable as usize > 15 * grid.nodes().len() => Pace::Thrifty,
            true => Pace::Sparse,
        };
        let tick = SHARED_TICK_PER_HOLDER * grid.columns() as u32;
        if let Some((_, first)) = envelopes.first()
            && let Some(subject) = first.subject()
        {
            let gathering = self.gatherings.entry((origin, first.topic())).or_default();
            let asked = envelopes.iter().filter(|(_, it)| it.subject() == Some(subject));
            let awaited = asked.flat_map(|(nodes, _)| nodes).copied().collect();
            gathering.expect(subject, awaited, pace, now);
        }
        let mut outgoing = Vec::new();
        for (nodes, envelope) in envelopes {
            if self.choice.may_share(&envelope) && self.choice.is_spare(self.node) {
                self.next_tick.get_or_insert(now + tick);
                for node in nodes {
                    self.held.entry(node).or_default().push((origin, envelope.clone()));
                }
            } else {
                let passed = Body::from(RelayMessage::Passed(vec![(origin, envelope)]));
                outgoing.extend(nodes.into_iter().map(|node| (node, passed.clone())));
            }
        }
        outgoing
    }

    /// What this node has held back, as a relay or for one, and is now to send.
    pub fn take_due(&mut self, now: Duration) -> Outgoing {
        self.slow.set_time(now);
        if now >= self.recent_blobs.1 {
            self.recent_blobs = (self.recent_blobs.0 / 2, now + STEADY_WRITER_PERIOD);
        }
        let is_due = |_: &NodeId, it: &mut Replies| {
            !it.made.is_empty()
                && (it.made.len() >= it.expected
                    || now >= *it.due.get_or_insert(now + SPARSE_RELAY_GATHER))
        };
        let replies = self.replies.extract_if(.., is_due);
        let mut outgoing = Outgoing::from_iter(
            replies.map(|(to, it)| (to, RelayMessage::Replies(it.made).into())),
        );
        if self.next_tick.take_if(|tick| *tick <= now).is_some() {
            let held = mem::take(&mut self.held).into_iter();
            outgoing.extend(held.map(|(to, all)| (to, RelayMessage::Passed(all).into())));
        }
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
    use crate::blobs::FragmentMessage;
    use crate::message::{Kind, RaftMessage};
    use crate::timing::{RELAY_AWAITS, RELAY_GATHER};
    use crate::{BlobId, Urgency};

    const ORIGIN: NodeId = NodeId(9);
    const ENVELOPE: Envelope =
        Envelope::Raft(RaftMessage { term: 1, kind: Kind::HeartbeatReply(None) });

    #[test]
    fn a_fresh_spread_after_a_lost_reply_is_answered_with_one_packet() {
        let mut relay = Relays::new(&Config::new(NodeId(0), 10), &State::new(10));
        // For each reply in turn, whether it makes the relay send the origin a packet.
        let round = |relay: &mut Relays, replying: &[u32], now| {
            let envelopes = vec![([1, 2, 3].map(NodeId).into(), ENVELOPE)];
            relay.receive(ORIGIN, RelayMessage::Spread(envelopes), now);
            Vec::from_iter(replying.iter().map(|&node| {
                relay.receive(NodeId(node), RelayMessage::Replies(vec![(ORIGIN, ENVELOPE)]), now);
                !relay.take_due(now).is_empty()
            }))
        };
        for (lost_at, pause) in [(Duration::ZERO, RELAY_GATHER), (RELAY_AWAITS, RELAY_AWAITS)] {
            assert_eq!(round(&mut relay, &[2, 3], lost_at), [false; 2]);
            assert_eq!(relay.take_due(lost_at + RELAY_GATHER).len(), 1);
            assert_eq!(round(&mut relay, &[1, 2, 3], lost_at + pause), [false, false, true]);
        }
    }

    #[test]
    fn a_relay_that_is_much_slower_than_the_others_is_passed_over_for_a_while() {
        let mut origin = Relays::new(&Config::new(ORIGIN, 64), &State::new(64));
        let nodes: NodeSet = (0..64).map(NodeId).filter(|&it| it != ORIGIN).collect();
        let mut round = |now: Duration, slow: Option<NodeId>| {
            let sent = origin.spread(nodes.iter().map(|it| (it, ENVELOPE)).collect(), &nodes);
            origin.take_due(now);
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
    fn on_a_sparse_grid_a_holder_gets_the_small_fragments_of_all_writers_in_one_packet() {
        let nodes: NodeSet = (0..144).map(NodeId).collect();
        let relays = |node| Relays::new(&Config::new(node, 144), &State::new(144));
        let mut all = Vec::from_iter(nodes.iter().map(relays));
        let (blob, urgency, fragment) = (BlobId::default(), Urgency::Urgent, vec![0; 2000].into());
        let store = FragmentMessage::Store { blob, urgency, still_to_copy: 0, fragment };
        for writer in (1..132).step_by(11) {
            all[writer].recent_blobs.0 = BLOBS_OF_A_STEADY_WRITER;
            let envelopes = nodes.iter().map(|it| (it, Envelope::Fragment(store.clone())));
            for (relay, body) in all[writer].spread(envelopes.collect(), &nodes) {
                if let Body::Relay(spread) = body {
                    let from = NodeId(writer as u32);
                    assert!(all[relay.index()].receive(from, spread, Duration::ZERO).0.is_empty());
                }
            }
        }
        let passed =
            Vec::from_iter(all.iter_mut().flat_map(|it| it.take_due(12 * SHARED_TICK_PER_HOLDER)));
        assert_eq!(passed.len(), 144);

        let (holder, Body::Relay(packet)) = passed[0].clone() else { panic!("{passed:?}") };
        let holder = &mut all[holder.index()];
        let (_, envelopes) = holder.receive(NodeId(132), packet, 12 * SHARED_TICK_PER_HOLDER);
        assert_eq!(envelopes.len(), 12);
        envelopes.into_iter().for_each(|(writer, it)| assert!(holder.reply(writer, it).is_none()));
        assert_eq!(holder.take_due(12 * SHARED_TICK_PER_HOLDER).len(), 1);
    }
}
