//! The leader's verdict on the links that [lose packets](super::losses): which of them are *poor*.
//!
//! A link is held against the loss at which a majority of the nodes each reach a majority. So however
//! large a minority is lossy, it cannot pass for the usual; and loss that all share accuses nobody.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_ledger::NodeId;

use super::chance::Sample;
use crate::protocol::{Heartbeat, Loss};

/// The poor links between the voters whose `heartbeats` these are, the lower id first.
pub(super) fn poor_links(
    heartbeats: &BTreeMap<NodeId, &Heartbeat>,
    majority: usize,
) -> BTreeSet<(NodeId, NodeId)> {
    let Some(usual) = usual_loss(heartbeats, majority) else { return BTreeSet::new() };
    let reports =
        heartbeats.iter().flat_map(|(&node, it)| it.losses.iter().map(move |it| (node, it)));
    let reports = Vec::from_iter(reports.filter(|(_, it)| heartbeats.contains_key(&it.peer)));
    // A link is as bad as its worse direction.
    let mut links = BTreeMap::<(NodeId, NodeId), (bool, bool)>::new();
    for &(node, report) in &reports {
        let is_flooded = [node, report.peer].iter().any(|end| heartbeats[end].has_flooded_link());
        let stands_out = Sample::of(report.packets, report.loss).stands_out(usual, reports.len())
            && (!is_flooded || report.loss >= Loss::OF_A_FLOODED_LINK);
        let link = links.entry((node.min(report.peer), node.max(report.peer))).or_default();
        *link = (link.0 || stands_out, link.1 || (stands_out && report.stalls));
    }
    links.retain(|_, &mut (stands_out, _)| stands_out);
    // A lossy node's links begin to stall one by one, and the first would not show which end is to blame.
    let stalling = links.iter().filter(|(_, (_, stalls))| *stalls);
    let ends = BTreeSet::from_iter(stalling.flat_map(|(&(one, other), _)| [one, other]));
    links.into_keys().filter(|(one, other)| ends.contains(one) || ends.contains(other)).collect()
}

fn usual_loss(heartbeats: &BTreeMap<NodeId, &Heartbeat>, majority: usize) -> Option<Loss> {
    let losses = heartbeats.values().filter_map(|it| it.usual_loss).collect();
    // In a large cluster, a few nodes of a sound majority have little but lossy neighbours.
    Loss::of_best(majority - majority / 4, losses)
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
