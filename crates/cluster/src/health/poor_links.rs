//! The leader's verdict on the links that [lose packets](super::losses): which of them are *poor*.
//!
//! A link is held against the loss at which a majority of the nodes each reach a majority. So however
//! large a minority is lossy, it cannot pass for the usual; and loss that all share accuses nobody.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_ledger::NodeId;

use super::chance::Sample;
use crate::protocol::{Heartbeat, LinkLoss, Loss};

/// The latest of each voter that is there.
type Heartbeats<'a> = BTreeMap<NodeId, &'a Heartbeat>;

/// The poor links between those voters, the lower id first.
pub(super) fn poor_links(heartbeats: &Heartbeats, majority: usize) -> BTreeSet<(NodeId, NodeId)> {
    let usual = heartbeats.values().filter_map(|it| it.usual_loss).collect();
    // In a large cluster, a few nodes of a sound majority have little but lossy neighbours.
    let Some(usual) = Loss::of_best(majority - majority / 4, usual) else { return BTreeSet::new() };
    let count = heartbeats.values().map(|it| it.losses.len()).sum();
    let (mut links, mut stalling) = (Vec::new(), BTreeSet::new());
    for (&node, heartbeat) in heartbeats {
        // A link is as bad as its worse direction.
        for link in
            heartbeat.losses.iter().filter(|it| stands_out(heartbeats, (node, it), usual, count))
        {
            links.push((node.min(link.peer), node.max(link.peer)));
            stalling.extend([node, link.peer].into_iter().filter(|_| link.stalls));
        }
    }
    // A lossy node's links begin to stall one by one, and the first would not show which end is to blame.
    links
        .into_iter()
        .filter(|(one, other)| stalling.contains(one) || stalling.contains(other))
        .collect()
}

/// Whether several nodes have a poor link to the `leader`, and reach a majority far better than it does.
/// A lossy leader may hear too few of a sound majority to know what is usual, or whom to drop.
pub(super) fn is_outdone(leader: NodeId, heartbeats: &Heartbeats, majority: usize) -> bool {
    let Some(own) = heartbeats.get(&leader).and_then(|it| it.usual_loss) else { return false };
    let does_better = |&(&node, heartbeat): &(&NodeId, &&Heartbeat)| {
        heartbeat.usual_loss.filter(|&usual| own.dwarfs(usual)).is_some_and(|usual| {
            let mut to_the_leader =
                heartbeat.losses.iter().filter(|it| it.peer == leader && it.stalls);
            to_the_leader.any(|link| stands_out(heartbeats, (node, link), usual, heartbeats.len()))
        })
    };
    heartbeats.iter().filter(does_better).count() >= (majority / 4).max(2)
}

/// Whether a node's link, one of `count`, loses more than the `usual`, its load and chance explain.
fn stands_out(
    heartbeats: &Heartbeats,
    (node, link): (NodeId, &LinkLoss),
    usual: Loss,
    count: usize,
) -> bool {
    heartbeats.get(&link.peer).is_some_and(|peer| {
        let is_flooded = peer.has_flooded_link() || heartbeats[&node].has_flooded_link();
        (!is_flooded || link.loss >= Loss::OF_A_FLOODED_LINK)
            && Sample::of(link.packets, link.loss).stands_out(usual, count)
    })
}

/// The nodes whose round trips are long at times for losses that are not theirs alone. One lossy link
/// spoils too few samples for that, and a node that is an end of every lossy link may well be choked.
pub(super) fn delayed_by_losses<'a>(
    heartbeats: impl Iterator<Item = (NodeId, &'a Heartbeat)>,
) -> BTreeSet<NodeId> {
    let mut peers = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
    for (node, heartbeat) in heartbeats {
        for report in &heartbeat.losses {
            peers.entry(node).or_default().insert(report.peer);
            peers.entry(report.peer).or_default().insert(node);
        }
    }
    let links = peers.values().map(BTreeSet::len).sum::<usize>() / 2;
    peers.into_iter().filter(|(_, it)| (2..links).contains(&it.len())).map(|it| it.0).collect()
}
