//! Decides when a new connection may open, in case this process has been resumed from a snapshot.
//!
//! Such a process has forgotten things, and has made no start that probes could test. But its old
//! connections are useless, since their other ends have moved on, so it must make new ones before it
//! can do harm. Each begins with both ends sending a [`Hello`](crate::Hello), and carries nothing
//! else until both have opened it.
//!
//! - **A peer that heard what the process has forgotten exposes it.** Messages carry a [`Stamp`], and
//!   a hello repeats the last one that its sender got.
//! - **The first peer that it reaches may be one that cannot tell.** So a connection is held until a
//!   ping that was sent after it came has been answered by a member over another, which shows that
//!   there has been no break.
//! - **If none is answered,** a leader holds it until it has left office, and then has its queued
//!   messages dropped. Any other node waits for all its peers' hellos, as a starting node waits for
//!   their replies, and for as long. If it has led, it then keeps its uncommitted entries to itself.
//!
//! So, however long anything takes, what a resumed leader says in office never crosses a connection
//! that was made after it was resumed, unless one from before still works.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64;

use crate::config::planted;
use crate::disk::encode;
use crate::message::{Body, Ping, Stamp};
use crate::outbox::Outbox;
use crate::timing::WAIT_FOR_ALL_TIMEOUTS;
use crate::{Config, Effect, Membership, NewConnection, NodeId};

/// Far more than are sent to a peer between a snapshot and the first hello after it.
const KEPT_STAMPS: usize = 4096;

/// How many peers are asked to prove a connection that follows no failure.
const RECENT_PEERS: usize = 8;

/// What this process remembers of one peer, across connections.
#[derive(Default)]
struct Peer {
    /// The hashes in the latest stamps that were sent to it, oldest first.
    sent: VecDeque<u32>,
    /// How many came before those.
    dropped: u64,
    last_sent_at: Option<Duration>,
    heard: Option<Stamp>,
}

/// A connection that may not open yet.
struct Held {
    connection: NewConnection,
    since: Duration,
}

/// What is known about this process's past, as far as new connections are concerned.
#[derive(Clone, Copy)]
enum Past {
    /// It has heard from nobody since it started, so it has nothing to forget.
    None,
    /// It last heard from this peer, and no connection has been held since.
    Unquestioned(NodeId),
    /// A connection was held at that time, and no ping has been answered since.
    InDoubt { since: Duration },
}

pub(crate) struct Handshakes {
    /// Drawn when the process starts.
    run: u64,
    past: Past,
    /// Those that have said hello.
    peers: BTreeMap<NodeId, Peer>,
    /// The last few of those that were heard from, the latest first.
    recent: VecDeque<NodeId>,
    held: BTreeMap<NodeId, Held>,
    /// Those that have said hello, or been found not to run, since the past was last unquestioned.
    answered: BTreeSet<NodeId>,
    was_leading: bool,
}

impl Handshakes {
    pub fn new(run: u64) -> Self {
        let (peers, recent, held, answered) = Default::default();
        Self { run, past: Past::None, peers, recent, held, answered, was_leading: false }
    }

    /// Must follow each hello from `peer` that has nothing against this process.
    pub fn begin_stamping(&mut self, peer: NodeId) {
        self.peers.entry(peer).or_default();
    }

    /// The stamp for a message to `peer`, unless that has never said hello.
    pub fn stamp(&mut self, peer: NodeId, now: Duration) -> Option<Stamp> {
        let Peer { sent, dropped, last_sent_at, heard } = self.peers.get_mut(&peer)?;
        if last_sent_at.replace(now) != Some(now) {
            sent.push_back(xxh3_64(&encode(&(sent.back(), now.as_nanos(), *heard))) as u32);
        }
        if sent.len() > KEPT_STAMPS {
            sent.pop_front();
            *dropped += 1;
        }
        Some(Stamp { run: self.run, count: *dropped + sent.len() as u64 - 1, hash: *sent.back()? })
    }

    /// Must be told of every message. Only a process that `is_believed` takes the place of another: the
    /// start of any other is in no log, so the stamp may be all that can expose the one before it.
    pub fn hear(&mut self, from: NodeId, stamp: Option<Stamp>, is_believed: bool) {
        let follows = |new: Stamp, old: Stamp| match new.run == old.run {
            true => new.count > old.count,
            false => is_believed,
        };
        if let (Some(peer), Some(stamp)) = (self.peers.get_mut(&from), stamp)
            && peer.heard.is_none_or(|heard| follows(stamp, heard))
        {
            peer.heard = Some(stamp);
            self.recent.retain(|&it| it != from);
            self.recent.push_front(from);
            self.recent.truncate(RECENT_PEERS);
        }
        if self.held.is_empty() {
            self.past = Past::Unquestioned(from);
            self.answered.clear();
        }
    }

    pub fn last_stamp_from(&self, peer: NodeId) -> Option<Stamp> {
        self.peers.get(&peer)?.heard
    }

    /// Whether this process sent `stamp` to `peer`, and ought to remember that but does not.
    pub fn has_forgotten(&self, peer: NodeId, stamp: Stamp) -> bool {
        let may_have_sent = |Peer { sent, dropped, .. }: &Peer| {
            let place = stamp.count.checked_sub(*dropped);
            place.is_none_or(|place| sent.get(place as usize) == Some(&stamp.hash))
        };
        stamp.run == self.run && !self.peers.get(&peer).is_some_and(may_have_sent)
    }

    /// Takes a connection whose peer has nothing against this process. Even one that follows no
    /// failure is held: a resumed process may have yet to find that its other connections are dead.
    pub fn connected(
        &mut self,
        connection: NewConnection,
        leads: bool,
        now: Duration,
        out: &mut Outbox,
    ) {
        let peer = connection.peer;
        self.begin_stamping(peer);
        self.answered.insert(peer);
        self.held.remove(&peer);
        let is_suspect = !matches!(self.past, Past::None);
        if !(leads || self.was_leading || is_suspect) {
            return out.effects.push(Effect::Open(connection));
        }
        self.held.insert(peer, Held { connection, since: now });
        match self.past {
            Past::InDoubt { .. } => return,
            Past::Unquestioned(last) if last != peer => self.ping(last, now, out),
            Past::Unquestioned(_) | Past::None => {}
        }
        self.past = Past::InDoubt { since: now };
    }

    /// Notes that nothing is listening at a peer's address, so that it has nothing to say.
    pub fn refused(&mut self, peer: NodeId) {
        self.answered.insert(peer);
    }

    pub fn ping(&self, peer: NodeId, now: Duration, out: &mut Outbox) {
        out.send(peer, Body::Ping(Ping { run: self.run, nanos: now.as_nanos() as u64 }));
    }

    /// The work of each heartbeat: while any connection is held, the others are tried.
    ///
    /// A large cluster connects on demand, so a ping can make another connection that is held. With no
    /// sign of a break, a follower therefore tries only the few that are sure to be connected.
    pub fn on_heartbeat(&self, now: Duration, out: &mut Outbox) {
        if !self.held.is_empty() {
            let has_failed = self.held.values().any(|it| it.connection.follows_a_failure);
            let is_tried = |peer| has_failed || self.was_leading || self.recent.contains(peer);
            let others =
                self.peers.keys().filter(|&it| !self.held.contains_key(it) && is_tried(it));
            others.for_each(|&peer| self.ping(peer, now, out));
        }
    }

    /// Opens the connections that came before the ping that is answered. An answer to an earlier one
    /// proves nothing, since it may have been waiting in a socket when the snapshot was taken.
    pub fn hear_pong(&mut self, from: NodeId, ping: Ping, out: &mut Outbox) {
        let sent_at = Duration::from_nanos(ping.nanos);
        let is_proven = |_: &NodeId, held: &mut Held| ping.run == self.run && sent_at >= held.since;
        let proven = Vec::from_iter(self.held.extract_if(.., is_proven));
        if !proven.is_empty() {
            let earliest = self.held.values().map(|held| held.since).min();
            self.past = earliest.map_or(Past::Unquestioned(from), |since| Past::InDoubt { since });
            self.answered = self.held.keys().copied().collect();
        }
        out.effects.extend(proven.into_iter().map(|(_, held)| Effect::Open(held.connection)));
    }

    /// Must come after all else that a poll sends. Returns whether it opened any without a proof.
    pub fn advance(
        &mut self,
        leads: bool,
        membership: &Membership,
        config: &Config,
        now: Duration,
        out: &mut Outbox,
    ) -> bool {
        if mem::replace(&mut self.was_leading, leads)
            && !leads
            && !planted!(config, QueueOutlivesOffice)
        {
            out.effects.push(Effect::DropQueued);
        }
        let have_all_answered =
            || membership.nodes().all(|it| it == config.node || self.answered.contains(&it));
        let has_waited = |until| now >= until || have_all_answered();
        let gives_up = self.waits_until(config).is_some_and(has_waited);
        if gives_up || planted!(config, OpenWithoutProof) {
            let held = mem::take(&mut self.held).into_values();
            out.effects.extend(held.map(|held| Effect::Open(held.connection)));
        }
        gives_up
    }

    /// When the held connections open without a proof. For a leader they never do.
    pub fn waits_until(&self, config: &Config) -> Option<Duration> {
        let Past::InDoubt { since } = self.past else { return None };
        let until = since + WAIT_FOR_ALL_TIMEOUTS * config.election_timeout;
        (!self.was_leading && !self.held.is_empty()).then_some(until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: NodeId = NodeId(1);

    fn process(run: u64) -> Handshakes {
        Handshakes { peers: [(PEER, Peer::default())].into(), ..Handshakes::new(run) }
    }

    fn stamp(process: &mut Handshakes, nanos: u64) -> Stamp {
        process.stamp(PEER, Duration::from_nanos(nanos)).unwrap()
    }

    #[test]
    fn a_restored_process_is_exposed_however_much_it_has_written_since() {
        let (mut original, mut restored) = (process(7), process(7));
        let [shared, _] = [&mut original, &mut restored].map(|it| stamp(it, 10));
        let forgotten = stamp(&mut original, 20);
        assert!(restored.has_forgotten(PEER, forgotten));
        (0..1000).for_each(|step| _ = stamp(&mut restored, 11 + 2 * step));
        assert!(restored.has_forgotten(PEER, forgotten) && !restored.has_forgotten(PEER, shared));
    }

    #[test]
    fn it_is_exposed_even_if_its_timers_fire_at_the_same_instants_again() {
        let (mut original, mut restored) = (process(7), process(7));
        let [_, forgotten] = [5, 10].map(|nanos| stamp(&mut original, nanos));
        [6, 10].into_iter().for_each(|nanos| _ = stamp(&mut restored, nanos));
        assert!(restored.has_forgotten(PEER, forgotten));
    }

    #[test]
    fn or_if_all_of_them_do_and_it_only_lacks_what_it_heard() {
        let (mut original, mut restored) = (process(7), process(7));
        original.hear(PEER, Some(stamp(&mut process(8), 1)), true);
        let [forgotten, _] = [&mut original, &mut restored].map(|it| stamp(it, 10));
        assert!(restored.has_forgotten(PEER, forgotten));
    }

    #[test]
    fn a_sound_process_is_never_accused() {
        let (mut sound, earlier_run) = (process(7), stamp(&mut process(6), u64::MAX));
        let stamps = Vec::from_iter((0..2 * KEPT_STAMPS as u64).map(|it| stamp(&mut sound, it)));
        assert!(!stamps.into_iter().chain([earlier_run]).any(|it| sound.has_forgotten(PEER, it)));
    }
}
