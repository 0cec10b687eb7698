//! Connections that are made, held, opened and broken as the server's are. Only runs that resume a
//! machine have them; in the others, a packet needs no connection.
//!
//! A *session* is the life of one connection. Its ends swap hellos, and each end neither writes nor
//! reads until its node has opened it. It breaks when a process at either end does, or after a
//! silence, and whatever was on its way is then lost.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use tidewater_cluster::NodeId;
use tidewater_cluster::ledger::NewConnection;

use super::event::Event;
use super::machine::{Input, Machine, Packet};
use super::network::Network;
use crate::cluster::random::{Random, millis};
use crate::cluster::scenario::Scenario;
use crate::event_queue::EventQueue;

/// How often connections are looked at. Each look makes a missing one with a chance of a half.
const UPKEEP_EVERY: Duration = millis(50);

/// A connection is given up after hearing nothing for this long. An end that is held still pings.
const SILENCE: Duration = millis(2250);

/// One node's end of its way to one peer.
#[derive(Default)]
struct End {
    is_open: bool,
    /// What its node has sent, and its peer, while it was not open.
    queued: Vec<Packet>,
    unread: Vec<Packet>,
}

struct Session {
    serial: u64,
    last_worked: Duration,
}

pub struct Sessions {
    /// By the node and then its peer.
    ends: BTreeMap<(NodeId, NodeId), End>,
    /// By the lower node and then the higher.
    sessions: BTreeMap<(NodeId, NodeId), Session>,
    serials: u64,
    latency: Duration,
    random: Random,
}

fn pair(one: NodeId, other: NodeId) -> (NodeId, NodeId) {
    (one.min(other), one.max(other))
}

impl Sessions {
    pub fn new(scenario: &Scenario, events: &mut EventQueue<Event>) -> Sessions {
        events.after(UPKEEP_EVERY, Event::Upkeep);
        let (latency, random) = (scenario.hardware.latency, Random::new(scenario.seed, "sessions"));
        Sessions { ends: BTreeMap::new(), sessions: BTreeMap::new(), serials: 0, latency, random }
    }

    fn end(&mut self, node: NodeId, peer: NodeId) -> &mut End {
        self.ends.entry((node, peer)).or_default()
    }

    fn serial(&self, node: NodeId, peer: NodeId) -> Option<u64> {
        self.sessions.get(&pair(node, peer)).map(|session| session.serial)
    }

    /// Returns the packet and the serial of its session, unless it has to wait for its connection.
    pub fn send(&mut self, from: NodeId, to: NodeId, packet: Packet) -> Option<(u64, Packet)> {
        if self.end(from, to).is_open {
            return Some((self.serial(from, to)?, packet));
        }
        self.end(from, to).queued.push(packet);
        None
    }

    /// Returns a packet that has arrived in the session of that `serial`, if it is to be read now.
    pub fn arrive(
        &mut self,
        from: NodeId,
        to: NodeId,
        serial: u64,
        packet: Packet,
    ) -> Option<Packet> {
        self.serial(from, to).filter(|&current| current == serial)?;
        if self.end(to, from).is_open {
            return Some(packet);
        }
        self.end(to, from).unread.push(packet);
        None
    }

    /// Returns the packets that are now to be sent, and those that are now to be read.
    pub fn open(&mut self, node: NodeId, connection: NewConnection) -> [Vec<Packet>; 2] {
        if self.serial(node, connection.peer) != Some(connection.serial) {
            return Default::default();
        }
        let open = End { is_open: true, ..End::default() };
        let End { queued, unread, .. } = mem::replace(self.end(node, connection.peer), open);
        [queued, unread]
    }

    pub fn drop_queued(&mut self, node: NodeId) {
        self.ends
            .iter_mut()
            .filter(|((of, _), _)| *of == node)
            .for_each(|(_, end)| end.queued.clear());
    }

    /// Breaks every connection of a node whose process has ended or been replaced.
    pub fn forget(&mut self, node: NodeId) {
        let pairs =
            Vec::from_iter(self.sessions.keys().copied().filter(|&(a, b)| a == node || b == node));
        pairs.into_iter().for_each(|(one, other)| self.hang_up(one, other));
        self.drop_queued(node);
    }

    fn hang_up(&mut self, one: NodeId, other: NodeId) {
        self.sessions.remove(&pair(one, other));
        for (node, peer) in [(one, other), (other, one)] {
            let end = self.end(node, peer);
            (end.is_open, end.unread) = (false, Vec::new());
        }
    }

    /// Gives up the connections that have fallen silent, and tries to make those that are missing.
    pub fn keep_up(
        &mut self,
        machines: &[Machine],
        network: &mut Network,
        events: &mut EventQueue<Event>,
    ) {
        events.after(UPKEEP_EVERY, Event::Upkeep);
        let (now, nodes) = (events.now(), (0..machines.len() as u32).map(NodeId));
        for (low, high) in nodes.flat_map(|high| (0..high.0).map(move |low| (NodeId(low), high))) {
            let ways = [(low, high), (high, low)];
            let awake = |node: NodeId| {
                let machine = &machines[node.index()];
                machine.process.as_ref().filter(|_| now >= machine.paused_until)
            };
            let is_linked = ways.iter().all(|&(from, to)| now >= network.path(from, to).cut_until);
            let can_talk = is_linked && awake(low).is_some() && awake(high).is_some();
            if let Some(session) = self.sessions.get_mut(&(low, high)) {
                if can_talk {
                    session.last_worked = now;
                } else if now > session.last_worked + SILENCE {
                    self.hang_up(low, high);
                }
            } else if !can_talk {
                // The attempt fails, and takes with it what was waiting.
                ways.into_iter().for_each(|(node, peer)| self.end(node, peer).queued.clear());
            } else if self.random.bool() {
                self.serials += 1;
                let serial = self.serials;
                self.sessions.insert((low, high), Session { serial, last_worked: now });
                for (node, peer) in ways {
                    let hello = awake(peer).expect("they can talk").node.ledger().hello(node);
                    let connection = NewConnection { peer, serial, follows_a_failure: true };
                    let input = Input::Connected(connection, Box::new(hello));
                    events.after(
                        self.latency,
                        Event::Input(node, Some(machines[node.index()].starts), input),
                    );
                }
            }
        }
    }
}
