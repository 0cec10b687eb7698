//! The leader's verdict on the links that [lose packets](super::losses): which of them are *poor*.
//!
//! A link is held against the loss at which a majority of the nodes each reach a majority. So however
//! large a minority is lossy, it cannot pass for the usual; and loss that all share accuses nobody.
//! It must also lose more than [chance](super::chance) explains.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tidewater_ledger::NodeId;

use super::chance::{Sample, stand_out_together};
use crate::protocol::{Heartbeat, LinkLoss, Loss};

type Heartbeats<'a> = BTreeMap<NodeId, &'a Heartbeat>;

/// The latest heartbeat of each node that is there.
pub(super) struct Reports<'a> {
    voters: Heartbeats<'a>,
    /// Those that are joining or leaving. They set no standard, but may have workers.
    others: Heartbeats<'a>,
    majority: usize,
    usual: Option<Loss>,
    /// Whether full queues may explain the losses. They drop packets, and not evenly. But pings also wait
    /// where nothing is dropped, so a loss that lasts, or that marks out one node, is not put down to them.
    is_congested: bool,
}

impl<'a> Reports<'a> {
    pub fn new(voters: Heartbeats<'a>, others: Heartbeats<'a>, majority: usize) -> Self {
        let usual = voters.values().filter_map(|it| it.usual_loss).collect();
        // In a large cluster, a few nodes of a sound majority have little but lossy neighbours.
        let usual = Loss::of_best(majority - majority / 4, usual);
        let is_congested = voters.values().filter(|it| it.finds_queues).count() >= majority
            && !usual.is_some_and(|usual| has_a_lossy_node(&voters, usual));
        Reports { voters, others, majority, usual, is_congested }
    }

    /// The lower id comes first.
    pub fn poor_links(&self) -> BTreeSet<(NodeId, NodeId)> {
        let Some(usual) = self.usual else { return BTreeSet::new() };
        let all = || self.voters.iter().chain(&self.others);
        let count = all().map(|(_, it)| it.losses.len()).sum();
        let (mut by_end, mut has_stalled) = (BTreeMap::<_, Vec<_>>::new(), false);
        for (&node, heartbeat) in all() {
            // A link is as bad as its worse direction.
            for link in heartbeat
                .losses
                .iter()
                .filter(|it| self.exceeds_load(node, it, usual, self.is_congested))
            {
                let sample = Sample::of(link.packets, link.loss);
                by_end.entry(node).or_default().push((link.peer, sample));
                by_end.entry(link.peer).or_default().push((node, sample));
                has_stalled |= link.stalls && sample.stands_out(usual, count);
            }
        }
        // Lossy links prove it one by one, and the first does not show which end is to blame. So a node's
        // are judged together, those of the node with most first, and none is held against both its ends.
        let mut suspects = Vec::from_iter(by_end.into_iter().filter(|_| has_stalled));
        suspects.sort_by_key(|(_, links)| Reverse(links.len()));
        let (mut lossy, mut poor, of_a_node) =
            (BTreeSet::new(), BTreeSet::new(), 2 * all().count());
        for (node, mut links) in suspects {
            links.retain(|(peer, _)| !lossy.contains(peer));
            if stand_out_together(links.iter().map(|it| it.1), usual, count, of_a_node) {
                lossy.insert(node);
                poor.extend(links.iter().map(|&(peer, _)| (node.min(peer), node.max(peer))));
            }
        }
        poor
    }

    /// Whether several nodes have a poor link to the `leader`, and reach a majority far better than it
    /// does. A lossy leader may hear too few of a sound majority to know what is usual, or whom to drop.
    pub fn is_outdone(&self, leader: NodeId) -> bool {
        let own = self.voters.get(&leader).and_then(|it| Some((it.usual_loss?, &it.losses)));
        let Some((own, own_links)) = own else { return false };
        let does_better = |&(&node, heartbeat): &(&NodeId, &&Heartbeat)| {
            let usual = heartbeat.usual_loss.filter(|&usual| own.dwarfs(usual));
            let link = heartbeat.losses.iter().find(|it| it.peer == leader);
            let Some((usual, link)) = usual.zip(link) else { return false };
            // Those that it still hears may be mostly lossy, and so make its losses pass for congestion.
            let lossy = own_links.iter().filter(|it| is_lossy(&self.voters, it, usual));
            let is_congested = self.is_congested && lossy.count() < many_links(&self.voters);
            (link.stalls || own_links.iter().any(|it| it.peer == node && it.stalls))
                && self.exceeds_load(node, link, usual, is_congested)
                && Sample::of(link.packets, link.loss).stands_out(usual, self.voters.len())
        };
        self.voters.iter().filter(does_better).count() >= (self.majority / 4).max(2)
    }

    /// Whether a node's link loses more than the `usual` and load explain, though it may yet be chance.
    fn exceeds_load(&self, node: NodeId, link: &LinkLoss, usual: Loss, is_congested: bool) -> bool {
        let heartbeat = |node| self.voters.get(&node).or(self.others.get(&node));
        heartbeat(node).zip(heartbeat(link.peer)).is_some_and(|(own, peer)| {
            let is_flooded = peer.has_flooded_link() || own.has_flooded_link();
            let is_congested = is_congested && !link.has_lasted;
            (!is_flooded || link.loss >= Loss::OF_A_FLOODED_LINK)
                && (!is_congested || link.steady_loss >= Loss::OF_A_FLOODED_LINK)
                && link.loss.dwarfs(usual)
        })
    }
}

/// Whether some node has a steady loss on many of its links.
fn has_a_lossy_node(heartbeats: &Heartbeats, usual: Loss) -> bool {
    let all = heartbeats.iter().map(|(&node, &heartbeat)| (node, heartbeat));
    let peers = far_ends(all, |link| is_lossy(heartbeats, link, usual));
    peers.values().any(|it| it.len() >= many_links(heartbeats))
}

/// More than half of the links that a node has on a grid.
fn many_links(heartbeats: &Heartbeats) -> usize {
    heartbeats.len().isqrt() + 1
}

/// All that is sent to a node that has gone is lost, and that does not count.
fn is_lossy(heartbeats: &Heartbeats, link: &LinkLoss, usual: Loss) -> bool {
    heartbeats.contains_key(&link.peer) && link.steady_loss.dwarfs(usual)
}

/// The far ends of those of each node's links that are `lossy` in either direction.
fn far_ends<'a>(
    heartbeats: impl Iterator<Item = (NodeId, &'a Heartbeat)>,
    lossy: impl Fn(&LinkLoss) -> bool,
) -> BTreeMap<NodeId, BTreeSet<NodeId>> {
    let mut peers = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
    for (node, heartbeat) in heartbeats {
        for report in heartbeat.losses.iter().filter(|it| lossy(it)) {
            peers.entry(node).or_default().insert(report.peer);
            peers.entry(report.peer).or_default().insert(node);
        }
    }
    peers
}

/// The nodes whose round trips are long at times for losses that are not theirs alone. One lossy link
/// spoils too few samples for that, and a node that is an end of every lossy link may well be choked.
pub(super) fn delayed_by_losses<'a>(
    heartbeats: impl Iterator<Item = (NodeId, &'a Heartbeat)>,
) -> BTreeSet<NodeId> {
    let peers = far_ends(heartbeats, |_| true);
    let links = peers.values().map(BTreeSet::len).sum::<usize>() / 2;
    peers.into_iter().filter(|(_, it)| (2..links).contains(&it.len())).map(|it| it.0).collect()
}
