//! Divides a cluster that has zones among its replicas, so that the loss of a zone leaves the others running.
//!
//! Which nodes share a *home* depends only on the zones, and so no failure moves a node to another. No home
//! is too small to hold the job's state, however uneven the zones are.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tidewater_ledger::NodeId;

use super::size::fewest_in_home;

/// The nodes of each of so many `replicas`, or `None` if the `voters` are not in several zones.
pub(super) fn homes_by_zone(
    voters: impl Iterator<Item = (NodeId, Option<usize>)>,
    replicas: usize,
) -> Option<Vec<Vec<NodeId>>> {
    let mut zones = BTreeMap::<_, Vec<_>>::new();
    voters.for_each(|(node, zone)| zones.entry(zone).or_default().push(node));
    let voters: usize = zones.values().map(Vec::len).sum();
    let strays = zones.remove(&None).unwrap_or_default();
    let count = Some(zones.len()).filter(|&it| it > 1)?;
    // Zones share a home if they are more than the replicas, and replicas share a zone if they are fewer.
    let mut homes = vec![Vec::new(); replicas];
    for (zone, nodes) in zones.into_values().enumerate() {
        let sharers = Vec::from_iter((zone % replicas..replicas).step_by(count));
        for (place, &node) in nodes.iter().enumerate() {
            homes[sharers[place * sharers.len() / nodes.len()]].push(node);
        }
    }
    let smallest = |homes: &[Vec<NodeId>]| (0..replicas).min_by_key(|&it| homes[it].len());
    for node in strays {
        let home = smallest(&homes)?;
        homes[home].push(node);
    }
    let fewest = fewest_in_home(voters as u32, replicas as u32) as usize;
    while let Some(home) = smallest(&homes).filter(|&it| homes[it].len() < fewest) {
        let lent = homes.iter_mut().max_by_key(|it| it.len())?.pop()?;
        homes[home].push(lent);
    }
    Some(homes)
}

/// Gives each replica the home that has most of its members, so that few of them move.
pub(super) fn match_to_replicas(
    homes: Vec<Vec<NodeId>>,
    replica_of: impl Fn(NodeId) -> Option<usize>,
) -> Vec<Vec<NodeId>> {
    let mut shared = BTreeMap::<_, usize>::new();
    for (home, nodes) in homes.iter().enumerate() {
        let replicas = nodes.iter().filter_map(|&it| replica_of(it)).filter(|&it| it < homes.len());
        replicas.for_each(|replica| *shared.entry((replica, home)).or_default() += 1);
    }
    let mut pairs = Vec::from_iter(shared);
    pairs.sort_by_key(|&(_, members)| Reverse(members));
    let mut matched = vec![None; homes.len()];
    let mut free = Vec::from_iter(homes.into_iter().map(Some));
    for ((replica, home), _) in pairs {
        if matched[replica].is_none() {
            matched[replica] = free[home].take();
        }
    }
    let mut rest = free.into_iter().flatten();
    matched.into_iter().filter_map(|home| home.or_else(|| rest.next())).collect()
}
