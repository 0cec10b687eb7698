//! The leader's verdict on the links that [lose packets](super::losses): which of them are *poor*.
//!
//! A link is held against the loss at which a majority of the nodes each reach a majority. So however
//! large a minority is lossy, it cannot pass for the usual; and loss that all share accuses nobody.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_ledger::NodeId;

use crate::protocol::{Heartbeat, Loss};

/// The poor links between the voters whose `heartbeats` these are, the lower id first.
pub(super) fn poor_links(
    heartbeats: &BTreeMap<NodeId, &Heartbeat>,
    majority: usize,
) -> BTreeSet<(NodeId, NodeId)> {
    // A link is as bad as its worse direction.
    let mut links = BTreeMap::<(NodeId, NodeId), (Loss, bool)>::new();
    for (&node, heartbeat) in heartbeats {
        for report in heartbeat.losses.iter().filter(|it| heartbeats.contains_key(&it.peer)) {
            let link = links.entry((node.min(report.peer), node.max(report.peer))).or_default();
            *link = (link.0.max(report.loss), link.1 || report.stalls);
        }
    }
    let usual = heartbeats.values().filter_map(|it| it.usual_loss).collect();
    // In a large cluster, a few nodes of a sound majority have little but lossy neighbours.
    let Some(usual) = Loss::of_best(majority - majority / 4, usual) else { return BTreeSet::new() };
    links.retain(|(one, other), &mut (loss, _)| {
        let is_flooded = [one, other].iter().any(|end| heartbeats[end].has_flooded_link());
        loss.dwarfs(usual) && (!is_flooded || loss >= Loss::OF_A_FLOODED_LINK)
    });
    // A lossy node's links begin to stall one by one, and the first would not show which end is to blame.
    let stalling = links.iter().filter(|(_, (_, stalls))| *stalls);
    let ends = BTreeSet::from_iter(stalling.flat_map(|(&(one, other), _)| [one, other]));
    links.into_keys().filter(|(one, other)| ends.contains(one) || ends.contains(other)).collect()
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
