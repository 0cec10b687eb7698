//! Chooses nodes to do without, so that no bad link is left among the rest: a *vertex cover*.
//!
//! The smallest is NP-hard to find, and the leader asks at every tick, on the thread that sends its
//! heartbeats. So each way here has a bound on its work. Each takes a `guilt`, which ranks a node given
//! how many bad links it has left, and must be quick.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use tidewater_ledger::NodeId;
use xxhash_rust::xxh3::xxh3_64;

/// How many times one search may look at a node. That takes a few milliseconds.
const SEARCH_EFFORT: usize = 500_000;

/// The far ends of each node's bad links.
pub(super) struct BadLinks(Vec<Vec<NodeId>>);

/// A cover in the making.
#[derive(Clone)]
struct Partial<'a> {
    links: &'a BadLinks,
    /// How many links each node has that are yet to be covered.
    degrees: Vec<usize>,
    taken: Vec<NodeId>,
}

impl BadLinks {
    /// No link may be named twice.
    pub fn among(nodes: usize, links: impl Iterator<Item = (NodeId, NodeId)>) -> BadLinks {
        let mut far_ends = vec![Vec::new(); nodes];
        for (one, other) in links {
            far_ends[one.index()].push(other);
            far_ends[other.index()].push(one);
        }
        BadLinks(far_ends)
    }

    /// Takes the guiltiest node, again and again.
    pub fn cover<Guilt: Ord>(&self, guilt: impl Fn(NodeId, usize) -> Guilt) -> BTreeSet<NodeId> {
        Partial::of(self).finish(guilt, Partial::take)
    }

    /// Keeps the least guilty node and takes the far ends of its links. The first way may begin with a
    /// sound node that has as many bad links as the nodes that cause them.
    pub fn cover_around_the_best<Guilt: Ord>(
        &self,
        guilt: impl Fn(NodeId, usize) -> Guilt,
    ) -> BTreeSet<NodeId> {
        // Of equals, the first is kept.
        Partial::of(self).finish(|node, it| Reverse((guilt(node, it), node)), Partial::keep)
    }

    /// A cover of at most so many nodes, unless there is none or it is not found. The search is exhaustive
    /// as far as its effort goes, and a local one takes over from there.
    pub fn cover_within<Guilt: Ord>(
        &self,
        most: usize,
        guilt: impl Fn(NodeId, usize) -> Guilt,
    ) -> Option<BTreeSet<NodeId>> {
        let mut untried = vec![Partial::of(self)];
        for _ in 0..SEARCH_EFFORT / self.0.len() {
            let mut partial = untried.pop()?;
            if partial.taken.len() + partial.least_still_needed() > most {
                continue;
            }
            let Some((worst, _)) = partial.ends().max_by_key(|&(node, it)| guilt(node, it)) else {
                return Some(partial.taken.into_iter().collect());
            };
            // To take a node with one link is never better than to take its far end.
            let leaves = partial.ends().filter(|&(_, degree)| degree == 1);
            if let Some((leaf, _)) = leaves.min_by_key(|&(node, it)| guilt(node, it)) {
                partial.keep(leaf);
            } else {
                let mut otherwise = partial.clone();
                otherwise.keep(worst);
                untried.push(otherwise);
                partial.take(worst);
            }
            untried.push(partial);
        }
        self.cover_by_swaps(most)
    }

    /// Keeps one node after another at random, if that puts out at most one that is kept. So no fewer are
    /// ever kept, and the swaps make room for more. Unlike a search by branches, it can undo an early mistake.
    fn cover_by_swaps(&self, most: usize) -> Option<BTreeSet<NodeId>> {
        let nodes = self.0.len();
        let (mut is_kept, mut kept_far_ends) = (vec![false; nodes], vec![0_u32; nodes]);
        let mut taken = nodes;
        for turn in 0..SEARCH_EFFORT as u64 {
            let node = (xxh3_64(&turn.to_le_bytes()) % nodes as u64) as usize;
            if is_kept[node] || kept_far_ends[node] > 1 {
                continue;
            }
            for far in self.0[node].iter().map(|it| it.index()) {
                kept_far_ends[far] += 1;
                if std::mem::take(&mut is_kept[far]) {
                    self.0[far].iter().for_each(|it| kept_far_ends[it.index()] -= 1);
                    taken += 1;
                }
            }
            (is_kept[node], taken) = (true, taken - 1);
            if taken <= most {
                let all = (0..nodes as u32).map(NodeId);
                return Some(all.filter(|it| !is_kept[it.index()]).collect());
            }
        }
        None
    }
}

impl Partial<'_> {
    fn of(links: &BadLinks) -> Partial<'_> {
        Partial { links, degrees: links.0.iter().map(Vec::len).collect(), taken: Vec::new() }
    }

    /// The nodes that have links left, and how many.
    fn ends(&self) -> impl Iterator<Item = (NodeId, usize)> {
        (0..).map(NodeId).zip(self.degrees.iter().copied()).filter(|&(_, degree)| degree > 0)
    }

    /// Takes a `step` with the node of the highest `rank`, until no link is left.
    fn finish<Rank: Ord>(
        mut self,
        rank: impl Fn(NodeId, usize) -> Rank,
        step: fn(&mut Self, NodeId),
    ) -> BTreeSet<NodeId> {
        while let Some((node, _)) = self.ends().max_by_key(|&(node, it)| rank(node, it)) {
            step(&mut self, node);
        }
        self.taken.into_iter().collect()
    }

    /// No node covers more links than it has.
    fn least_still_needed(&self) -> usize {
        let most = self.degrees.iter().max().map_or(1, |&most| most.max(1));
        (self.degrees.iter().sum::<usize>() / 2).div_ceil(most)
    }

    fn take(&mut self, node: NodeId) {
        self.taken.push(node);
        self.degrees[node.index()] = 0;
        for far in &self.links.0[node.index()] {
            self.degrees[far.index()] = self.degrees[far.index()].saturating_sub(1);
        }
    }

    fn keep(&mut self, node: NodeId) {
        for &far in &self.links.0[node.index()] {
            if self.degrees[far.index()] > 0 {
                self.take(far);
            }
        }
    }
}
