//! Orders a generation's members, so that no node has two heavy roles.
//!
//! The first ranks sum the others' progress. The last are dealt any extra workers, and the very last
//! holds worker 0, which jobs use as a coordinator. So the nodes that have other work go between them.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use tidewater_ledger::{Member, NodeId, Topology};
use tidewater_progress::Tree;

use super::plan::SlowNode;
use super::spares::BEARABLE_BURDEN;

/// Jobs give worker 0's helpers the next numbers. They are taken to be one worker in so many, and at most so many.
const HELPERS_ONE_IN: usize = 8;
const MOST_HELPERS: usize = 6;

/// The nodes that have less time for the job than others.
pub(crate) struct Burdens<'a> {
    pub leader: NodeId,
    /// Whether the cluster is large enough for burdens to be measured.
    pub are_measured: bool,
    /// Those that have lately taken batches from clients.
    pub takers: BTreeSet<NodeId>,
    pub slow: &'a [SlowNode],
    /// Each node's measured burden.
    pub burden: &'a dyn Fn(NodeId) -> u32,
    /// How much slower than the quickest machine it is, on the same scale.
    pub slowness: &'a dyn Fn(NodeId) -> u32,
}

/// `coordinators` hold worker 0 now. In a large replica, only one that can be the last rank is left there.
pub(crate) fn assign_ranks(
    members: &mut [Member],
    burdens: &Burdens,
    coordinators: &mut Vec<NodeId>,
) {
    let Burdens { leader, are_measured, takers, slow, burden, slowness } = burdens;
    let is_slow = |node| slow.iter().any(|it| it.node == node);
    // A root with little to do need only be neither the leader nor slow. Worker 0 gets the quietest of the rest.
    if members.is_empty() || !(*are_measured || Topology::of(members.len()).has_busy_root()) {
        if let Some(place) = members.iter().position(|member| member.node == *leader) {
            members.swap(place, 1.min(members.len() - 1));
        }
        members.sort_by_key(|member| is_slow(member.node));
        let able = (1..members.len()).rev().filter(|&it| !is_slow(members[it].node));
        let handicap = |&it: &usize| (members[it].node == *leader, slowness(members[it].node));
        if let Some(quietest) = able.min_by_key(handicap) {
            members[quietest..].rotate_left(1);
            coordinators.retain(|&node| !is_slow(node));
        }
        return;
    }
    // Clients that list every node tend to send to the first few, once they start.
    members.sort_by_key(|&Member { node, .. }| {
        let handicap = burden(node) + slowness(node);
        (is_slow(node), node == *leader, takers.contains(&node), handicap, Reverse(node))
    });
    // Worker 0 is one thread that every epoch waits for, so it gets the best of all.
    let parents = (Tree::new(members.len() as u32).parents() as usize).min(members.len() - 1);
    members[..=parents].rotate_left(1);
    members[parents..].reverse();
    coordinators.retain(|node| !is_slow(*node) && node != leader && !takers.contains(node));
    coordinators.retain(|&node| burden(node) <= BEARABLE_BURDEN / 2);
    if let Some(place) = members.iter().position(|it| coordinators.contains(&it.node)) {
        members.swap(place, members.len() - 1);
    }
}

/// Every epoch waits for worker 0's helpers too. So each gets a quiet member of its own, by changing places with
/// another worker. One that has such a member already stays there, and any other avoids the root.
pub(crate) fn spread_the_helpers(holders: &mut [NodeId], members: &[Member], burdens: &Burdens) {
    let handicap = |node| (burdens.burden)(node) + (burdens.slowness)(node);
    for helper in 1..=(holders.len() / HELPERS_ONE_IN).min(MOST_HELPERS) {
        let (seated, held_by) = (&holders[..helper], holders[helper]);
        let is_free = |node: &NodeId| {
            !seated.contains(node) && burdens.slow.iter().all(|it| it.node != *node)
        };
        let free = members.iter().skip(1).rev().map(|it| it.node).filter(is_free);
        let Some(quietest) = free.min_by_key(|&node| handicap(node)) else { return };
        if (!is_free(&held_by) || handicap(held_by) > handicap(quietest) + BEARABLE_BURDEN)
            && let Some(other) = holders.iter().rposition(|&node| node == quietest)
        {
            holders.swap(helper, other);
        }
    }
}

/// The root measures a worker's memory for each checkpoint, which it cannot with less than an even share.
pub(crate) fn give_the_root_a_share(members: &mut [Member], holders: &[NodeId]) {
    let held = |member: &Member| holders.iter().filter(|&&node| node == member.node).count();
    if let Some(place) = members.iter().position(|it| held(it) >= holders.len() / members.len()) {
        members.swap(0, place);
    }
}

#[cfg(test)]
mod tests {
    use tidewater_ledger::Incarnation;

    use super::*;

    fn ranked(count: u32, leader: u32, takers: &[u32], slow: u32) -> Vec<u32> {
        let member = |node| Member { node: NodeId(node), incarnation: Incarnation(1) };
        let mut members = Vec::from_iter((0..count).map(member));
        let slow = &[SlowNode { node: NodeId(slow), max_workers: 1 }];
        let takers = takers.iter().copied().map(NodeId).collect();
        assign_ranks(
            &mut members,
            &Burdens {
                leader: NodeId(leader),
                are_measured: false,
                takers,
                slow,
                burden: &|_| 0,
                slowness: &|_| 0,
            },
            &mut Vec::new(),
        );
        members.iter().map(|it| it.node.0).collect()
    }

    #[test]
    fn no_burdened_node_sums_progress_or_gets_the_first_workers() {
        let (nodes, parents) = (ranked(64, 63, &[0, 62, 50], 61), Tree::new(64).parents() as usize);
        assert_eq!(nodes[parents..][..5], [61, 63, 0, 50, 62]);
        assert_eq!([nodes[63], nodes[0]], [60, 59]);
        assert_eq!(BTreeSet::from_iter(nodes), (0..64).collect());
    }

    #[test]
    fn a_member_with_few_workers_is_not_the_root() {
        let mut members =
            [0, 1, 2].map(|node| Member { node: NodeId(node), incarnation: Incarnation(1) });
        give_the_root_a_share(&mut members, &[2, 2, 2, 1, 1, 0].map(NodeId));
        assert_eq!(members.map(|it| it.node.0), [1, 0, 2]);
    }

    #[test]
    fn before_any_input_the_first_nodes_are_taken_for_the_takers() {
        let nodes = ranked(20, 7, &[], 99);
        assert_eq!((nodes[19], nodes[0], nodes.contains(&0)), (19, 18, true));
    }

    #[test]
    fn a_small_replica_keeps_only_the_leader_and_the_slow_from_its_root_and_worker_0() {
        assert_eq!(ranked(5, 0, &[1], 2), [1, 0, 3, 2, 4]);
        assert_eq!([ranked(1, 0, &[0], 0), ranked(0, 0, &[], 0)], [vec![0], vec![]]);
    }
}
