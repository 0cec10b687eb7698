//! Carries messages along the rows and columns of the [`Grid`], where that is sparse.
//!
//! ```text
//!  sender ──bundle──▶ the corner that it shares with the receiver ──bundle──▶ receiver
//!         ◀─receipt──                                             ◀─receipt──
//! ```
//!
//! The rest of the node addresses whom it likes. Here each message for a node that is no neighbour
//! becomes an envelope, and the envelopes for one neighbour share a bundle. A node then has about 2√N
//! connections, and its packets are bounded by those, however many nodes it writes to or hears from.
//!
//! A checkpoint sends every node a fragment of every chunk. So a corner passes those on only once a tick,
//! and their confirmations go back through that same corner, together. Where many nodes have no workers,
//! one of those stands in for the corner, so that one replica's checkpoint does not slow the others.
//!
//! **If two nodes can talk directly, no third can keep them apart.** A neighbour that gives no
//! receipt in time is *silent* until it does. A sender goes straight to the receiver when its relay
//! is silent, and a relay whose way on is silent returns the envelope, for the sender to do the same.
//! That needs neither a leader nor any agreement about who is alive.
//!
//! Messages for a node that has a [detour](super::detours) take that instead, on any grid.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_ledger::{Grid, Ledger, NodeId, Urgency};

use super::hop::Hop;
use super::short_cuts::{ShortCut, ShortCuts};
use crate::driver::Effect;
use crate::protocol::{Bundle, Content, Envelope, Lane, Message, Wire};
use crate::timing::{
    BULK_TICK_PER_NODE, LATE_NEIGHBOUR_REMEMBERED, LONGEST_BULK_TICK, MOST_SLACK,
    SLACK_PER_LATE_NEIGHBOUR,
};

/// So many neighbours that were given up on, and then answered, are a sign of overload.
const LATE_NEIGHBOURS_IN_OVERLOAD: usize = 5;

/// What the overlay needs to know of the cluster.
pub(crate) trait Map {
    fn grid(&self) -> &Grid;
    /// This only helps to choose between two corners.
    fn seems_up(&self, node: NodeId) -> bool;
    fn leader(&self) -> Option<NodeId>;
    /// Such a relay gives just enough receipts to be trusted, and loses much of what it is given.
    fn is_poorly_linked(&self, node: NodeId) -> bool;
}

impl Map for Ledger {
    fn grid(&self) -> &Grid {
        self.grid()
    }

    fn leader(&self) -> Option<NodeId> {
        self.leader()
    }

    fn seems_up(&self, node: NodeId) -> bool {
        self.reaches(node)
    }

    fn is_poorly_linked(&self, node: NodeId) -> bool {
        self.is_poorly_linked(node)
    }
}

/// A detour, as one of its ends sees it.
#[derive(Clone, Copy)]
pub(super) struct Way {
    pub relay: NodeId,
    pub until: Duration,
    pub carries_ledger: bool,
}

pub(crate) struct Router {
    us: NodeId,
    hops: BTreeMap<NodeId, Hop>,
    /// Where hops begin to number their bundles. It is random, so that a receipt which was meant
    /// for this node's last run confirms nothing.
    first_number: u64,
    /// The hops that have something to do, by when.
    agenda: BTreeSet<(Duration, NodeId)>,
    /// The neighbours that were only late when they were given up on, and until when that counts.
    late_neighbours: BTreeMap<NodeId, Duration>,
    /// By the node at the far end.
    detours: BTreeMap<NodeId, Way>,
    /// The neighbour, sender and receiver of each hello that has come over a present connection.
    hellos: BTreeSet<[NodeId; 3]>,
    /// How much longer than its own bulk this node holds that of others.
    bulk_tick: Duration,
    short_cuts: ShortCuts,
    effects: Vec<Effect>,
}

impl Router {
    pub fn new(us: NodeId, seed: u64) -> Router {
        let (hops, agenda, late_neighbours, detours, hellos, bulk_tick, effects) =
            Default::default();
        Router {
            us,
            hops,
            first_number: seed,
            agenda,
            late_neighbours,
            detours,
            hellos,
            bulk_tick,
            short_cuts: ShortCuts::default(),
            effects,
        }
    }

    pub(super) fn detour(&mut self, to: NodeId, way: Way) {
        self.detours.insert(to, way);
    }

    pub(super) fn note_hello(&mut self, via: NodeId, from: NodeId, to: NodeId) {
        self.hellos.insert([via, from, to]);
    }

    pub fn detoured(&self) -> impl Iterator<Item = NodeId> {
        self.detours.keys().copied()
    }

    pub fn end_detour_to(&mut self, node: NodeId) {
        self.detours.remove(&node);
    }

    pub fn end_detours_through(&mut self, node: NodeId) {
        self.detours.retain(|_, way| way.relay != node);
        self.hellos.retain(|&[via, ..]| via != node);
    }

    /// Takes the messages that are to be relayed out of `effects`, and adds the bundles that are due.
    pub fn dispatch(&mut self, effects: Vec<Effect>, map: &impl Map, now: Duration) -> Vec<Effect> {
        self.detours.retain(|_, way| now < way.until);
        let is_sparse = map.grid().is_sparse();
        if !is_sparse && self.hops.is_empty() && self.detours.is_empty() {
            return effects;
        }
        self.bulk_tick =
            LONGEST_BULK_TICK.min(BULK_TICK_PER_NODE * map.grid().nodes().len() as u32);
        let must_drop = effects.iter().any(|effect| matches!(effect, Effect::DropQueued));
        for effect in effects {
            match effect {
                Effect::Send { to, message, urgency }
                    if is_sparse || self.detours.contains_key(&to) =>
                {
                    self.route(to, message, urgency, map, now)
                }
                other => self.effects.push(other),
            }
        }
        while self.wake_at() <= now
            && let Some((_, neighbour)) = self.agenda.pop_first()
        {
            self.attend_to(neighbour, now);
        }
        if must_drop {
            // That applies to what has only now been bundled too, and to what might be sent again.
            self.hops.values_mut().for_each(|hop| hop.drop_from(self.us));
            self.effects.push(Effect::DropQueued);
        }
        std::mem::take(&mut self.effects)
    }

    fn route(
        &mut self,
        to: NodeId,
        message: Message,
        urgency: Urgency,
        map: &impl Map,
        now: Duration,
    ) {
        let is_ledgers = matches!(message.0, Wire::Direct(Content::Ledger(_)));
        let way = self.detours.get(&to).filter(|it| it.carries_ledger || !is_ledgers);
        let detour = way.map(|way| way.relay);
        let may_relay = |content: &Content, lane| {
            !content.tests_a_link()
                && (detour.is_some()
                    || (map.grid().is_sparse() && !content.is_best_sent_direct(lane)))
        };
        let (lane, content) = match (message.lane(urgency), message.0) {
            (lane, Wire::Direct(content)) if may_relay(&content, lane) => (lane, content),
            (_, wire) => {
                return self.effects.push(Effect::Send { to, message: Message(wire), urgency });
            }
        };
        let relay = detour.or_else(|| self.corner(to, &content, lane, map, now));
        let envelope = Envelope { from: self.us, to, is_on_a_detour: detour.is_some(), content };
        let is_far = detour.is_none() && relay.is_some();
        let may_cut = is_far && map.leader().is_some_and(|it| it == to || it == self.us);
        match may_cut.then(|| self.short_cuts.consider(to, &envelope.content, now)).flatten() {
            Some(ShortCut::Instead) => return self.send_direct(envelope, lane),
            Some(ShortCut::AsWell) => self.send_direct(envelope.clone(), lane),
            None => {}
        }
        self.send(envelope, relay, lane, now);
    }

    fn corner(
        &mut self,
        to: NodeId,
        content: &Content,
        lane: Lane,
        map: &impl Map,
        now: Duration,
    ) -> Option<NodeId> {
        let (one, other) =
            if content.comes_from_a_holder() { (to, self.us) } else { (self.us, to) };
        if (lane == Lane::Bulk || content.accompanies_bulk())
            && let Some(relay) = stand_in(one, other, map)
        {
            if [one, other].contains(&relay) {
                return None;
            } else if !map.is_poorly_linked(relay) && self.hop(relay).may_take(lane, now) {
                return Some(relay);
            }
        }
        let mut corners = map.grid().corners(one, other).filter(|&it| !map.is_poorly_linked(it));
        corners.clone().find(|&it| map.seems_up(it)).or(corners.next())
    }

    /// Does a relay's part, and returns the messages that are for this node, with their senders.
    pub fn receive(
        &mut self,
        from: NodeId,
        bundle: Bundle,
        now: Duration,
    ) -> Vec<(NodeId, Content)> {
        let lane = bundle.lane;
        if self.hop(from).was_only_late(&bundle) {
            self.late_neighbours.insert(from, now + LATE_NEIGHBOUR_REMEMBERED);
        }
        let mut ours = Vec::new();
        for envelope in self.hop(from).receive(bundle, now) {
            let lacks_hello = envelope.is_on_a_detour
                && !self.hellos.contains(&[from, envelope.from, envelope.to]);
            match (envelope.from == self.us, envelope.to == self.us) {
                (true, true) => {}
                // It may have waited for this connection since before one end was resumed.
                (false, _) if lacks_hello => {}
                (false, true) => ours.push((envelope.from, envelope.content)),
                (true, false) => self.send_direct(envelope, lane),
                // The receiver takes a relay's word for who sent it.
                (false, false) if envelope.from != from => {}
                (false, false) if self.hop(envelope.to).may_take(lane, now) => {
                    self.hop(envelope.to).queue(envelope, lane, false, now);
                }
                (false, false) => self.give_back(envelope, lane, now),
            }
        }
        ours
    }

    /// Bytes have just crossed the link to `neighbour`, after waiting long in its queues.
    pub fn link_is_backed_up(&mut self, neighbour: NodeId, now: Duration) {
        self.hops.entry(neighbour).and_modify(|hop| hop.backed_up_at = Some(now));
    }

    /// Whether silence is, for now, likelier to mean overload than a broken link.
    pub fn is_overloaded(&self, now: Duration) -> bool {
        self.late_neighbours.values().filter(|&&until| now < until).count()
            >= LATE_NEIGHBOURS_IN_OVERLOAD
    }

    /// When to dispatch again at the latest.
    pub fn wake_at(&self) -> Duration {
        self.agenda.first().map_or(Duration::MAX, |&(due, _)| due)
    }

    fn send(&mut self, envelope: Envelope, relay: Option<NodeId>, lane: Lane, now: Duration) {
        match relay.filter(|&relay| self.hop(relay).may_take(lane, now)) {
            Some(relay) => self.hop(relay).queue(envelope, lane, true, now),
            None => self.send_direct(envelope, lane),
        }
    }

    fn send_direct(&mut self, Envelope { to, content, .. }: Envelope, lane: Lane) {
        self.effects.push(Effect::Send { to, message: content.into(), urgency: lane.urgency() });
    }

    /// Returns an envelope that its next hop would not take to its sender, which may be this node.
    fn give_back(&mut self, envelope: Envelope, lane: Lane, now: Duration) {
        if envelope.from == self.us {
            self.send_direct(envelope, lane);
        } else {
            self.hop(envelope.from).queue(envelope, lane, false, now);
        }
    }

    /// The hop is attended to at the next dispatch.
    fn hop(&mut self, neighbour: NodeId) -> &mut Hop {
        let hop = self.hops.entry(neighbour).or_insert_with(|| Hop::new(self.first_number));
        hop.tick = self.bulk_tick;
        if hop.on_agenda != Some(Duration::ZERO) {
            if let Some(due) = hop.on_agenda.replace(Duration::ZERO) {
                self.agenda.remove(&(due, neighbour));
            }
            self.agenda.insert((Duration::ZERO, neighbour));
        }
        hop
    }

    fn attend_to(&mut self, to: NodeId, now: Duration) {
        self.late_neighbours.retain(|_, until| now < *until);
        let slack = MOST_SLACK.min(SLACK_PER_LATE_NEIGHBOUR * self.late_neighbours.len() as u32);
        let hop = self.hops.get_mut(&to).expect("hops are never dropped");
        let undelivered = hop.give_up(now);
        while let Some(bundle) = hop.next_bundle(now, slack) {
            let (urgency, message) = (bundle.lane.urgency(), Message(Wire::Bundle(bundle)));
            self.effects.push(Effect::Send { to, message, urgency });
        }
        hop.on_agenda = hop.wake_at();
        self.agenda.extend(hop.on_agenda.map(|due| (due, to)));
        // One that was already on its way back is dropped: its sender will miss our receipts.
        for envelope in undelivered.into_iter().filter(|envelope| envelope.from != to) {
            self.give_back(envelope, Lane::Control, now);
        }
    }
}

/// The node that is to carry a `member`'s bulk to a `holder` in place of their corner, if any is.
///
/// Spares do, while they are half of the holder's column. Any fewer, as after a mass failure, would each
/// carry several times what a member saves, and they are the slowest machines. So then all take their turn.
fn stand_in(member: NodeId, holder: NodeId, map: &impl Map) -> Option<NodeId> {
    let grid = Some(map.grid()).filter(|it| it.has_stand_ins(member))?;
    let is_free = |&it: &NodeId| map.seems_up(it) && map.leader() != Some(it);
    let spares = || grid.spares_between(member, holder).filter(is_free);
    if 2 * spares().count() >= grid.column_of(holder).count() {
        return spares().next();
    }
    grid.column_of(holder).filter(is_free).cycle().nth(grid.place_of(member).0)
}

#[cfg(test)]
#[path = "router_tests.rs"]
mod tests;
