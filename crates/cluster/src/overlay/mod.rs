//! Keeps a large cluster's control traffic on the rows and columns of its [`Grid`].
//!
//! ```text
//!  sender ──bundle──▶ the corner that it shares with the receiver ──bundle──▶ receiver
//!         ◀─receipt──                                             ◀─receipt──
//! ```
//!
//! The rest of the node addresses whom it likes. Here each message for a node that is no neighbour
//! becomes a letter, and the letters for one neighbour share a bundle. A node then has about 2√N
//! connections, and its packets are bounded by those, however many nodes it writes to or hears from.
//!
//! **If two nodes can talk directly, no third can keep them apart.** A neighbour that gives no
//! receipt in time is *silent* until it does. A sender goes straight to the receiver when its relay
//! is silent, and a relay whose way on is silent returns the letter, for the sender to do the same.
//! That needs neither a leader nor any agreement about who is alive.

pub(crate) mod aggregator;
mod link;
pub(crate) mod neighbourhood;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_ledger::{Grid, Ledger, NodeId, Urgency};

pub(crate) use self::link::Bundle;
use self::link::{Letter, Link};
use crate::protocol::message::{Body, Wire};
use crate::{Effect, Message};

/// If many neighbours have lately been given up on and then answered, all are overloaded. Going round
/// them would add copies and connections to the load, so each such neighbour buys the rest time.
const SLACK_PER_LATECOMER: Duration = Duration::from_millis(150);
const MOST_SLACK: Duration = Duration::from_secs(3);
const LATECOMERS_IN_OVERLOAD: usize = 5;
const LATENESS_REMEMBERED_FOR: Duration = Duration::from_secs(8);

/// What the overlay needs to know of the cluster.
pub(crate) trait Map {
    fn grid(&self) -> &Grid;
    /// This only helps to choose between two corners.
    fn seems_up(&self, node: NodeId) -> bool;
}

impl Map for Ledger {
    fn grid(&self) -> &Grid {
        self.grid()
    }

    fn seems_up(&self, node: NodeId) -> bool {
        self.reaches(node)
    }
}

pub(crate) struct Overlay {
    us: NodeId,
    links: BTreeMap<NodeId, Link>,
    /// Where links begin to number their bundles. It is random, so that a receipt which was meant
    /// for this node's last run confirms nothing.
    first_number: u64,
    /// The links that have something to do, by when.
    agenda: BTreeSet<(Duration, NodeId)>,
    /// Until when each counts as one.
    latecomers: BTreeMap<NodeId, Duration>,
    effects: Vec<Effect>,
}

impl Overlay {
    pub fn new(us: NodeId, seed: u64) -> Overlay {
        let (links, agenda, latecomers, effects) = Default::default();
        Overlay { us, links, first_number: seed, agenda, latecomers, effects }
    }

    /// Takes the messages that are to be relayed out of `effects`, and adds the bundles that are due.
    pub fn dispatch(&mut self, effects: Vec<Effect>, map: &impl Map, now: Duration) -> Vec<Effect> {
        let is_sparse = map.grid().is_sparse();
        if !is_sparse && self.links.is_empty() {
            return effects;
        }
        for effect in effects {
            match effect {
                Effect::Send { to, message: Message(Wire::Direct(body)), urgency }
                    if is_sparse && !body.tests_a_link() =>
                {
                    let letter = Letter { from: self.us, to, body };
                    let mut corners = map.grid().corners(self.us, to);
                    let relay = corners.clone().find(|&it| map.seems_up(it)).or(corners.next());
                    self.send(letter, relay, urgency);
                }
                other => self.effects.push(other),
            }
        }
        while self.wake_at() <= now
            && let Some((_, neighbour)) = self.agenda.pop_first()
        {
            self.attend_to(neighbour, now);
        }
        std::mem::take(&mut self.effects)
    }

    /// Does a relay's part, and returns the messages that are for this node, with their senders.
    pub fn receive(&mut self, from: NodeId, bundle: Bundle, now: Duration) -> Vec<(NodeId, Body)> {
        let urgency = bundle.urgency;
        if self.link(from).was_only_late(&bundle) {
            self.latecomers.insert(from, now + LATENESS_REMEMBERED_FOR);
        }
        let mut ours = Vec::new();
        for letter in self.link(from).receive(bundle, now) {
            match (letter.from == self.us, letter.to == self.us) {
                (true, true) => {}
                (false, true) => ours.push((letter.from, letter.body)),
                (true, false) => self.send(letter, None, urgency),
                (false, false) if self.link(letter.to).may_take() => {
                    self.link(letter.to).queue(letter, urgency);
                }
                (false, false) => self.give_back(letter, urgency),
            }
        }
        ours
    }

    /// Whether silence is, for now, likelier to mean overload than a broken link.
    pub fn is_overloaded(&self, now: Duration) -> bool {
        self.latecomers.values().filter(|&&until| now < until).count() >= LATECOMERS_IN_OVERLOAD
    }

    /// When to dispatch again at the latest.
    pub fn wake_at(&self) -> Duration {
        self.agenda.first().map_or(Duration::MAX, |&(due, _)| due)
    }

    fn send(&mut self, letter: Letter, relay: Option<NodeId>, urgency: Urgency) {
        match relay.filter(|&relay| self.link(relay).may_take()) {
            Some(relay) => self.link(relay).queue(letter, urgency),
            None => {
                let Letter { to, body, .. } = letter;
                self.effects.push(Effect::Send { to, message: body.into(), urgency });
            }
        }
    }

    /// Returns a letter that its next hop would not take to its sender, which may be this node.
    fn give_back(&mut self, letter: Letter, urgency: Urgency) {
        if letter.from == self.us {
            self.send(letter, None, urgency);
        } else {
            self.link(letter.from).queue(letter, urgency);
        }
    }

    /// The link is attended to at the next dispatch.
    fn link(&mut self, neighbour: NodeId) -> &mut Link {
        let link = self.links.entry(neighbour).or_insert_with(|| Link::new(self.first_number));
        if link.on_agenda != Some(Duration::ZERO) {
            if let Some(due) = link.on_agenda.replace(Duration::ZERO) {
                self.agenda.remove(&(due, neighbour));
            }
            self.agenda.insert((Duration::ZERO, neighbour));
        }
        link
    }

    fn attend_to(&mut self, to: NodeId, now: Duration) {
        self.latecomers.retain(|_, until| now < *until);
        let slack = MOST_SLACK.min(SLACK_PER_LATECOMER * self.latecomers.len() as u32);
        let link = self.links.get_mut(&to).expect("links are never dropped");
        let undelivered = link.give_up(now);
        while let Some(bundle) = link.next_bundle(now, slack) {
            let (urgency, message) = (bundle.urgency, Message(Wire::Bundle(bundle)));
            self.effects.push(Effect::Send { to, message, urgency });
        }
        link.on_agenda = link.wake_at();
        self.agenda.extend(link.on_agenda.map(|due| (due, to)));
        // One that was already on its way back is dropped: its sender will miss our receipts.
        for letter in undelivered.into_iter().filter(|letter| letter.from != to) {
            self.give_back(letter, Urgency::Urgent);
        }
    }
}
