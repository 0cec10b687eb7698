//! Works out how far apart the nodes' clocks are, from the messages between them.
//!
//! The quickest message each way between two nodes is taken to have been equally quick, as in NTP. That
//! is wrong by at most half of their round trip, so pairs with a short one count for most.

use std::collections::{BTreeMap, BTreeSet};

const REFINEMENTS: usize = 200;

/// For a sender and a receiver, the least that a time of receipt has exceeded that of sending.
pub(crate) type Quickest = BTreeMap<(u64, u64), i64>;

struct Link {
    peer: u64,
    /// How far the peer's clock is ahead.
    ahead: f64,
    round_trip: i64,
}

/// How far each node's clock is ahead of the first one's. A node that talked with none is left out.
pub(crate) fn offsets(quickest: &Quickest) -> BTreeMap<u64, i64> {
    let mut links = BTreeMap::<u64, Vec<Link>>::new();
    for (&(node, peer), &there) in quickest {
        if let Some(&back) = quickest.get(&(peer, node)) {
            let (ahead, round_trip) =
                ((there as f64 - back as f64) / 2.0, there.saturating_add(back));
            links.entry(node).or_default().push(Link {
                peer,
                ahead,
                round_trip: round_trip.max(1),
            });
        }
    }
    let mut offsets = along_best_links(&links);
    for _ in 0..REFINEMENTS {
        for (node, links) in &links {
            let weight = |link: &Link| (link.round_trip as f64).powi(-4);
            let sum: f64 = links.iter().map(|it| weight(it) * (offsets[&it.peer] - it.ahead)).sum();
            offsets.insert(*node, sum / links.iter().map(weight).sum::<f64>());
        }
    }
    let first = offsets.values().next().copied().unwrap_or(0.0);
    offsets.into_iter().map(|(node, offset)| (node, (offset - first).round() as i64)).collect()
}

/// A first estimate, over the spanning tree with the shortest round trips.
fn along_best_links(links: &BTreeMap<u64, Vec<Link>>) -> BTreeMap<u64, f64> {
    let mut offsets = BTreeMap::new();
    let mut next = BTreeSet::from_iter(links.keys().map(|&node| (i64::MAX, node, 0)));
    while let Some((_, node, offset)) = next.pop_first() {
        offsets.entry(node).or_insert_with(|| {
            let onward = |it: &Link| (it.round_trip, it.peer, (offset as f64 + it.ahead) as i64);
            next.extend(links[&node].iter().map(onward));
            offset as f64
        });
    }
    offsets
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_with_a_queue_one_way_does_not_mislead() {
        let clocks = [0, 40_000, -25_000];
        let delay = |pair| if pair == (0, 2) { 30_000 } else { 500 };
        let pairs = (0..3).flat_map(|from| (0..3).map(move |to| (from, to)));
        let seen = |(from, to)| delay((from, to)) + clocks[to as usize] - clocks[from as usize];
        let quickest = pairs.filter(|it| it.0 != it.1).map(|it| (it, seen(it))).collect();
        assert_eq!(Vec::from_iter(offsets(&quickest).into_values()), clocks);
    }
}
