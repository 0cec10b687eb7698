//! Delivery in order and exactly once, over a network that delays, drops, repeats and reorders.
//!
//! Payloads are numbered, and kept until acknowledged. Nothing is resent on a timer alone: a slow
//! peer would then be sent everything twice, just when it can least afford it. A sender that has
//! waited a whole tick *probes*, and resends only if the receiver answers that something is missing.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};

/// What one end of a channel sends to the other.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Packet<T> {
    /// How many payloads the sender of this packet has delivered at its own end.
    pub acknowledged: u64,
    /// What else the packet says.
    pub content: Content<T>,
}

/// The kinds of packet.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Content<T> {
    /// Nothing but the acknowledgement.
    Acknowledgement,
    /// "You should have `sent` payloads by now."
    Probe {
        /// How many payloads went before this probe.
        sent: u64,
        /// How many times the prober had resent.
        resends: u64,
    },
    /// "I have not."
    Missing {
        /// Copied from the probe, so that many answers to one loss cause one resend.
        resends: u64,
    },
    /// A payload and its number, from 0.
    Payload(u64, T),
}

/// What came of receiving a packet.
#[derive(Debug)]
pub struct Received<T> {
    /// The payloads that are now next in order.
    pub delivered: Vec<T>,
    /// Packets to send back.
    pub replies: Vec<Packet<T>>,
}

/// One end of a reliable channel.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Endpoint<T> {
    sent: u64,
    /// The last payloads sent, which the peer may not have.
    unacknowledged: VecDeque<T>,
    /// What `sent` was at the last tick and at the one before.
    sent_at_ticks: [u64; 2],
    resends: u64,
    delivered: u64,
    /// Payloads that arrived before their turn.
    early: BTreeMap<u64, T>,
    owes_acknowledgement: bool,
}

impl<T> Default for Endpoint<T> {
    fn default() -> Self {
        Self {
            sent: 0,
            unacknowledged: VecDeque::new(),
            sent_at_ticks: [0; 2],
            resends: 0,
            delivered: 0,
            early: BTreeMap::new(),
            owes_acknowledgement: false,
        }
    }
}

impl<T: Clone> Endpoint<T> {
    /// Numbers `payload`, and keeps a copy until the peer has it.
    pub fn send(&mut self, payload: T) -> Packet<T> {
        self.unacknowledged.push_back(payload.clone());
        self.sent += 1;
        self.packet(Content::Payload(self.sent - 1, payload))
    }

    /// Takes in a packet from the peer.
    pub fn receive(&mut self, packet: Packet<T>) -> Received<T> {
        let newly_acknowledged =
            packet.acknowledged.min(self.sent).saturating_sub(self.acknowledged());
        self.unacknowledged.drain(..newly_acknowledged as usize);

        let mut received = Received { delivered: Vec::new(), replies: Vec::new() };
        match packet.content {
            Content::Payload(number, payload) => received.delivered = self.order(number, payload),
            Content::Probe { sent, resends } if self.delivered < sent => {
                received.replies.push(self.packet(Content::Missing { resends }));
            }
            Content::Probe { .. } => received.replies.push(self.acknowledge()),
            Content::Missing { resends } if resends == self.resends => {
                received.replies = self.resend();
            }
            Content::Missing { .. } | Content::Acknowledgement => {}
        }
        received
    }

    /// To be called at a steady pace, slower than a round trip, while the channel is not quiet.
    pub fn tick(&mut self) -> Option<Packet<T>> {
        self.tick_thriftily(false)
    }

    /// The same. If packets are costly and payloads are leaving, it leaves acknowledging to the next of those.
    pub fn tick_thriftily(&mut self, are_packets_costly: bool) -> Option<Packet<T>> {
        // The peer acknowledges within two ticks of its own, so two of ours have to pass.
        let overdue = self.is_overdue();
        let is_sending = are_packets_costly && self.sent > self.sent_at_ticks[0];
        self.sent_at_ticks = [self.sent, self.sent_at_ticks[0]];
        if overdue {
            Some(self.packet(Content::Probe { sent: self.sent, resends: self.resends }))
        } else {
            (self.owes_acknowledgement && !is_sending).then(|| self.acknowledge())
        }
    }

    /// An acknowledgement, for a peer that should not have to wait for the next tick.
    pub fn acknowledge(&mut self) -> Packet<T> {
        self.packet(Content::Acknowledgement)
    }

    /// Whether everything sent has been acknowledged, in both directions.
    pub fn is_quiet(&self) -> bool {
        self.unacknowledged.is_empty() && !self.owes_acknowledgement
    }

    /// Whether the peer has left a payload unacknowledged for longer than a healthy one would.
    pub fn is_overdue(&self) -> bool {
        self.acknowledged() < self.sent_at_ticks[1]
    }

    /// The payloads that the peer may not have yet, oldest first.
    pub fn unacknowledged(&self) -> impl ExactSizeIterator<Item = &T> {
        self.unacknowledged.iter()
    }

    fn acknowledged(&self) -> u64 {
        self.sent - self.unacknowledged.len() as u64
    }

    fn order(&mut self, number: u64, payload: T) -> Vec<T> {
        self.owes_acknowledgement = true;
        if number >= self.delivered {
            self.early.insert(number, payload);
        }
        let mut in_order = Vec::new();
        while let Some(next) = self.early.remove(&self.delivered) {
            in_order.push(next);
            self.delivered += 1;
        }
        in_order
    }

    fn resend(&mut self) -> Vec<Packet<T>> {
        self.resends += 1;
        let numbered = (self.acknowledged()..).zip(self.unacknowledged.clone());
        numbered.map(|(number, payload)| self.packet(Content::Payload(number, payload))).collect()
    }

    fn packet(&mut self, content: Content<T>) -> Packet<T> {
        self.owes_acknowledgement = false;
        Packet { acknowledged: self.delivered, content }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[derive(Default)]
    struct Pair {
        ends: [Endpoint<u32>; 2],
        in_flight: Vec<(usize, Packet<u32>)>,
        delivered: Vec<u32>,
    }

    impl Pair {
        fn deliver(&mut self, (to, packet): (usize, Packet<u32>)) {
            let received = self.ends[to].receive(packet);
            self.delivered.extend(received.delivered);
            self.in_flight.extend(received.replies.into_iter().map(|reply| (1 - to, reply)));
        }

        fn tick(&mut self) {
            for from in 0..2 {
                self.in_flight.extend(self.ends[from].tick().map(|packet| (1 - from, packet)));
            }
        }
    }

    #[test]
    fn ends_that_both_keep_sending_need_no_other_packets() {
        let mut pair = Pair::default();
        for payload in 0..10 {
            for from in 0..2 {
                let packet = pair.ends[from].send(payload);
                pair.deliver((1 - from, packet));
            }
            assert_eq!(pair.ends.each_mut().map(|it| it.tick_thriftily(true)), [None, None]);
        }
    }

    proptest! {
        #[test]
        fn every_payload_arrives_once_and_in_order_whatever_the_network_does(
            moves in prop::collection::vec((0..5u8, any::<prop::sample::Index>()), 0..200),
        ) {
            let (mut pair, mut sent) = (Pair::default(), 0);
            for (kind, pick) in moves {
                let pick = (!pair.in_flight.is_empty()).then(|| pick.index(pair.in_flight.len()));
                match (kind, pick) {
                    (0, Some(pick)) => drop(pair.in_flight.remove(pick)),
                    (1, Some(pick)) => pair.deliver(pair.in_flight[pick].clone()),
                    (2, _) => pair.tick(),
                    _ => {
                        pair.in_flight.push((1, pair.ends[0].send(sent)));
                        sent += 1;
                    }
                }
            }
            for _ in 0..5 {
                pair.tick();
                while !pair.in_flight.is_empty() {
                    let next = pair.in_flight.remove(0);
                    pair.deliver(next);
                }
            }
            prop_assert_eq!(pair.delivered, (0..sent).collect::<Vec<_>>());
            prop_assert!(pair.ends.iter().all(Endpoint::is_quiet));
        }
    }
}
