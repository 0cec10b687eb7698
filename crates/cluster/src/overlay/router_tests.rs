//! Routers alone, on a network of fixed delay.

use std::collections::{BTreeSet, VecDeque};

use tidewater_ledger::Urgency;

use super::*;
use crate::protocol::Body;

const STEP: Duration = Duration::from_millis(1);

struct Network {
    chart: Chart,
    overlays: Vec<Router>,
    now: Duration,
    delay: Duration,
    in_flight: VecDeque<(Duration, NodeId, Effect)>,
    cut: BTreeSet<(u32, u32)>,
    /// A link that carries all but bulk.
    stuck_bulk: Option<(u32, u32)>,
    unsent: Vec<Vec<Effect>>,
    /// Each packet's two ends, and each delivered message's.
    packets: Vec<(u32, u32)>,
    delivered: BTreeSet<(u32, u32)>,
}

struct Chart {
    grid: Grid,
    poorly_linked: Vec<u32>,
    down: Vec<u32>,
}

impl Map for Chart {
    fn grid(&self) -> &Grid {
        &self.grid
    }

    fn leader(&self) -> Option<NodeId> {
        None
    }

    fn seems_up(&self, node: NodeId) -> bool {
        !self.down.contains(&node.0)
    }

    fn is_poorly_linked(&self, node: NodeId) -> bool {
        self.poorly_linked.contains(&node.0)
    }
}

impl Network {
    fn new(nodes: u32) -> Network {
        let ids = || (0..nodes).map(NodeId);
        let (now, delay, in_flight, cut, packets, delivered) = Default::default();
        let overlays = ids().map(|id| Router::new(id, 7)).collect();
        let unsent = ids().map(|_| Vec::new()).collect();
        Network {
            chart: Chart { grid: Grid::new(ids(), 0), poorly_linked: Vec::new(), down: Vec::new() },
            overlays,
            now,
            delay,
            in_flight,
            cut,
            stuck_bulk: None,
            unsent,
            packets,
            delivered,
        }
    }

    fn send(&mut self, from: u32, to: u32, urgency: Urgency) {
        let message = Content::Node(Default::default(), Body::BypassRelay.into()).into();
        self.unsent[from as usize].push(Effect::Send { to: NodeId(to), message, urgency });
    }

    fn run(&mut self, millis: u32) {
        for _ in 0..millis {
            for (overlay, unsent) in self.overlays.iter_mut().zip(&mut self.unsent) {
                let due = overlay.dispatch(std::mem::take(unsent), &self.chart, self.now);
                self.in_flight
                    .extend(due.into_iter().map(|it| (self.now + self.delay, overlay.us, it)));
            }
            self.now += STEP;
            while let Some((_, from, effect)) = self.in_flight.pop_front_if(|it| it.0 <= self.now) {
                self.carry(from, effect);
            }
        }
    }

    fn keeps_to_the_grid(&self) -> bool {
        self.packets
            .iter()
            .all(|&(from, to)| self.chart.grid.corners(NodeId(from), NodeId(to)).count() == 0)
    }

    fn carry(&mut self, from: NodeId, effect: Effect) {
        let Effect::Send { to, message, urgency } = effect else { panic!("{effect:?}") };
        self.packets.push((from.0, to.0));
        let messages = match message.0 {
            _ if self.cut.contains(&(from.0, to.0)) => Vec::new(),
            _ if urgency == Urgency::Bulk && self.stuck_bulk == Some((from.0, to.0)) => Vec::new(),
            Wire::Direct(content) => vec![(from, content)],
            Wire::Restore(_) | Wire::Round(_) => unreachable!("only a host sends that"),
            Wire::Bundle(bundle) => self.overlays[to.index()].receive(from, bundle, self.now),
        };
        self.delivered.extend(messages.iter().map(|(sender, _)| (sender.0, to.0)));
    }
}

#[test]
fn when_all_write_to_all_each_sends_a_few_packets_to_each_neighbour_and_none_to_others() {
    for urgency in [Urgency::Urgent, Urgency::Bulk] {
        let mut network = Network::new(140);
        let pairs = (0..140).flat_map(|from| (0..140).map(move |to| (from, to)));
        let pairs: BTreeSet<_> = pairs.filter(|(from, to)| from != to).collect();
        pairs.iter().for_each(|&(from, to)| network.send(from, to, urgency));
        network.run(2000);
        assert_eq!(network.delivered, pairs);
        assert!(network.keeps_to_the_grid());
        assert!(network.packets.len() <= 140 * 22 * 4, "{}", network.packets.len());
    }
}

#[test]
fn no_state_of_the_relays_links_keeps_two_nodes_apart_and_a_mended_relay_is_used_again() {
    // Of four nodes, 0 reaches 3 through 1.
    let links = [(0, 1), (1, 0), (1, 3), (3, 1)];
    for (broken, urgency) in (0..16).flat_map(|it| [(it, Urgency::Urgent), (it, Urgency::Bulk)]) {
        let mut network = Network::new(4);
        network.cut.extend((0..4).filter(|bit| broken >> bit & 1 == 1).map(|bit| links[bit]));
        network.send(0, 3, urgency);
        if urgency == Urgency::Bulk {
            // The first may be lost, as any message may.
            network.run(1100);
            network.send(0, 3, urgency);
        }
        network.run(320);
        assert!(network.delivered.contains(&(0, 3)), "{:?}", network.cut);

        network.run(1100);
        network.cut.clear();
        for _ in 0..3 {
            (network.packets, network.delivered) = Default::default();
            network.send(0, 3, urgency);
            network.run(400);
        }
        assert!(network.delivered.contains(&(0, 3)) && !network.packets.contains(&(0, 3)));
    }
}

#[test]
fn when_every_link_is_slow_the_relays_are_soon_trusted_again() {
    let mut network = Network::new(49);
    network.delay = Duration::from_millis(300);
    for _ in 0..6 {
        (network.packets, network.delivered) = Default::default();
        for (from, to) in (0..49).flat_map(|from| (1..49).map(move |it| (from, (from + it) % 49))) {
            network.send(from, to, Urgency::Urgent);
        }
        network.run(1000);
    }
    assert_eq!(network.delivered.len(), 49 * 48);
    assert!(network.keeps_to_the_grid());
}

#[test]
fn a_node_that_calls_everyone_for_a_minute_is_answered_over_the_grid() {
    let mut network = Network::new(49);
    for _ in 0..300 {
        (1..49).for_each(|node| network.send(0, node, Urgency::Urgent));
        network.run(10);
        (1..49).for_each(|node| network.send(node, 0, Urgency::Urgent));
        network.run(190);
    }
    assert_eq!(network.delivered.len(), 2 * 48);
    assert!(network.keeps_to_the_grid());
}

#[test]
fn a_node_gets_round_one_broken_link_to_a_node_that_keeps_calling_it() {
    for broken in [(3, 1), (3, 2), (1, 0), (2, 0)] {
        let mut network = Network::new(4);
        network.cut.insert(broken);
        for _ in 0..10 {
            network.delivered.retain(|_| network.now > Duration::from_millis(500));
            network.send(0, 3, Urgency::Urgent);
            network.run(10);
            network.send(3, 0, Urgency::Urgent);
            network.run(190);
        }
        assert!(network.delivered.contains(&(3, 0)), "{broken:?}");
    }
}

#[test]
fn a_node_whose_relays_are_all_gone_is_still_heard() {
    let mut network = Network::new(4);
    network.cut.extend([(3, 1), (3, 2), (0, 1), (0, 2)]);
    network.send(3, 0, Urgency::Urgent);
    network.run(320);
    assert!(network.delivered.contains(&(3, 0)));
}

#[test]
fn bulk_keeps_to_a_relay_whose_receipts_are_only_late() {
    // The second is later than any patience, but its bytes are seen to cross.
    for (delay, is_backed_up) in [(250, false), (1000, true)] {
        let mut network = Network::new(4);
        network.delay = Duration::from_millis(delay);
        for _ in 0..100 {
            for (node, peer) in [(0, 1), (1, 3)].into_iter().filter(|_| is_backed_up) {
                network.overlays[node].link_is_backed_up(NodeId(peer), network.now);
            }
            network.send(0, 3, Urgency::Bulk);
            network.run(100);
        }
        assert!(network.delivered.contains(&(0, 3)) && network.keeps_to_the_grid(), "{delay}");
    }
}

#[test]
fn bulk_goes_round_a_relay_whose_every_receipt_is_later_than_a_request_may_take() {
    let mut network = Network::new(4);
    network.delay = Duration::from_secs(4);
    for _ in 0..300 {
        network.send(0, 3, Urgency::Bulk);
        network.run(100);
    }
    let direct = network.packets.iter().filter(|&&ends| ends == (0, 3)).count();
    assert!(direct >= 240, "{direct} of the 260 that had time to arrive");
}

#[test]
fn a_node_whose_link_is_poor_is_given_nothing_to_relay() {
    for (poorly_linked, first_hop) in [(vec![], 1), (vec![1], 2), (vec![1, 2], 3)] {
        let mut network = Network::new(4);
        network.chart.poorly_linked = poorly_linked;
        network.send(0, 3, Urgency::Bulk);
        network.run(100);
        assert!(network.delivered.contains(&(0, 3)) && network.packets[0] == (0, first_hop));
    }
}

#[test]
fn bulk_that_has_gone_round_a_relay_returns_only_once_the_old_bundles_have_left_the_link() {
    let mut network = Network::new(4);
    network.cut.insert((0, 1));
    for millis in [1100, 10] {
        network.send(0, 3, Urgency::Bulk);
        network.run(millis);
    }
    network.cut.clear();
    for is_stuck in [true, false] {
        network.stuck_bulk = is_stuck.then_some((0, 1));
        for _ in 0..5 {
            network.packets.clear();
            network.send(0, 3, Urgency::Bulk);
            network.run(400);
        }
        assert_eq!(network.packets.contains(&(0, 3)), is_stuck);
    }
}

#[test]
fn a_corner_passes_on_the_bulk_of_many_senders_once_a_tick() {
    let mut network = Network::new(256);
    for turn in 0..100 {
        network.send(1 + turn % 15, 16, Urgency::Bulk);
        network.run(10);
    }
    network.run(1000);
    assert_eq!(network.delivered.len(), 15);
    let count = |ends| network.packets.iter().filter(|&&it| it == ends).count();
    assert!(count((0, 16)) <= 10 && count((16, 0)) <= 3);
}

#[test]
fn a_members_bulk_is_relayed_by_nodes_without_workers_for_as_long_as_they_answer() {
    let mut network = Network::new(16);
    let members = (8..16).map(NodeId).collect();
    network.chart.grid = network.chart.grid.with_members(&members);
    (0..15).for_each(|to| network.send(15, to, Urgency::Bulk));
    network.run(100);
    assert_eq!(network.delivered.len(), 15);
    assert!(network.packets.iter().all(|&(from, to)| from < 8 || to < 8));

    network.cut.extend((0..8).map(|spare| (15, spare)));
    for _ in 0..2 {
        network.packets.clear();
        network.send(15, 8, Urgency::Bulk);
        network.run(1100);
    }
    assert!(network.packets.contains(&(12, 8)));
}

#[test]
fn the_few_spares_that_survive_a_mass_failure_do_not_relay_all_of_the_bulk() {
    let mut network = Network::new(64);
    network.chart.grid = network.chart.grid.with_members(&(0..24).map(NodeId).collect());
    network.chart.down.extend(33..64);
    for member in 0..24 {
        (0..33).filter(|&to| to != member).for_each(|to| network.send(member, to, Urgency::Bulk));
    }
    network.run(100);
    assert_eq!(network.delivered.len(), 24 * 32);
    let senders = BTreeSet::from_iter(network.packets.iter().filter(|it| it.1 == 27));
    assert!(senders.len() <= 24 / 2, "{senders:?}");
}
