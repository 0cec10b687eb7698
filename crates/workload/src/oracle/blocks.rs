//! Digests for many epochs of a huge graph, by halving time.
//!
//! Within a block of epochs, most links never change. Contract them: each component that they form
//! becomes one node, and if no changing link touches it, its share of the digest is settled for
//! the whole block. What is left is about as large as the block's changes. Then do the same to
//! each half of the block, until a block is one epoch and everything is settled.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use rayon::prelude::*;

use super::forest::Forest;
use super::spans::{self, Span};
use crate::rng::mix;
use crate::{Part, Workload};

/// Epochs in a block that is made from the seed. Longer blocks trade memory for time.
const BLOCK_EPOCHS: u64 = 256;
/// A block with more spans than this solves its halves one after the other, to bound memory.
const SPANS_SIDE_BY_SIDE: usize = 100_000_000;
/// Nodes that one thread takes at a time.
const CHUNK: usize = 1 << 14;

/// A workload with more accounts than the oracle can number.
#[derive(Debug, thiserror::Error)]
#[error("the oracle holds at most 4 billion accounts; use a smaller scale or fewer epochs")]
pub struct TooLarge;

/// The digest of each of `epochs`, worked out from the seed on every core.
pub fn digests(workload: &Workload, epochs: Range<u64>) -> Result<Vec<u64>, TooLarge> {
    digests_with_progress(workload, epochs, &|| ())
}

/// Like [`digests`], and calls `solved` once for each epoch.
pub fn digests_with_progress(
    workload: &Workload,
    epochs: Range<u64>,
    solved: &(dyn Fn() + Sync),
) -> Result<Vec<u64>, TooLarge> {
    let mut digests = Vec::new();
    // An epoch that changes much of the graph starts a block, where its changes need no spans.
    let is_huge =
        |&epoch: &u64| workload.rough_size(epoch, Part::WHOLE) > workload.accounts.population;
    let mut first = epochs.start;
    while first < epochs.end {
        let limit = epochs.end.min(first + BLOCK_EPOCHS);
        let end = (first + 1..limit).find(is_huge).unwrap_or(limit);
        digests.extend(Block::generate(workload, first..end)?.solve(solved));
        first = end;
    }
    Ok(digests)
}

/// Accounts that are known to be connected: all that the digest needs to know about them.
#[derive(Clone, Copy)]
struct Node {
    smallest: u64,
    /// The wrapping sum of `mix(account)`.
    weight: u64,
}

impl Node {
    fn account(id: u64) -> Self {
        Self { smallest: id, weight: mix(id) }
    }

    fn merge(self, other: Self) -> Self {
        let weight = self.weight.wrapping_add(other.weight);
        Self { smallest: self.smallest.min(other.smallest), weight }
    }

    /// This node's share of the digest, if it is a whole ring.
    fn digest(self) -> u64 {
        let name = mix(self.smallest);
        self.weight.wrapping_sub(name).wrapping_mul(name | 1)
    }
}

/// What is left of the graph, for some consecutive epochs, once it has been contracted.
struct Block {
    epochs: Range<u16>,
    /// The digest of the rings that are the same in all these epochs.
    settled: u64,
    nodes: Vec<Node>,
    /// The links that exist in only some of these epochs.
    spans: Vec<Span>,
}

impl Block {
    fn generate(workload: &Workload, epochs: Range<u64>) -> Result<Self, TooLarge> {
        let accounts = u32::try_from(workload.accounts_by(epochs.end - 1)).map_err(|_| TooLarge)?;
        let forest = Forest::new(accounts);
        spans::for_each_lasting(workload, &epochs, |from, to| forest.join(from, to));
        let roots = forest.into_roots();
        let spans = spans::changing(workload, &epochs, |span| between_roots(span, &roots));
        let nodes =
            merge_by_root(&roots, |number| Node::account(workload.accounts.id(number as u64)));
        Ok(Self::settle(0..(epochs.end - epochs.start) as u16, 0, roots, &nodes, spans))
    }

    fn solve(self, solved: &(dyn Fn() + Sync)) -> Vec<u64> {
        let Range { start, end } = self.epochs;
        if end - start == 1 {
            solved();
            return vec![self.settled];
        }
        let middle = start.midpoint(end);
        let (early, late) = rayon::join(|| self.narrow(start..middle), || self.narrow(middle..end));
        let side_by_side = self.spans.len() <= SPANS_SIDE_BY_SIDE;
        drop(self);
        let (early, late) = if side_by_side {
            rayon::join(|| early.solve(solved), || late.solve(solved))
        } else {
            (early.solve(solved), late.solve(solved))
        };
        [early, late].concat()
    }

    /// Contracts the links that last throughout a shorter run of epochs.
    fn narrow(&self, epochs: Range<u16>) -> Self {
        let forest = Forest::new(self.nodes.len() as u32);
        let lasting = self.spans.par_iter().filter(|span| span.covers(&epochs));
        lasting.for_each(|span| forest.join(span.ends[0], span.ends[1]));
        let roots = forest.into_roots();
        let changing = self.spans.par_iter().filter(|span| span.changes_in(&epochs));
        let spans = changing.filter_map(|&span| between_roots(span, &roots)).collect();
        let nodes = merge_by_root(&roots, |node| self.nodes[node]);
        Self::settle(epochs, self.settled, roots, &nodes, spans)
    }

    /// Settles the roots that no span touches, and numbers the others afresh.
    fn settle(
        epochs: Range<u16>,
        settled: u64,
        roots: Vec<u32>,
        nodes: &[SharedNode],
        mut spans: Vec<Span>,
    ) -> Self {
        let touched: Vec<_> = roots.par_iter().map(|_| AtomicBool::new(false)).collect();
        // Reading first keeps the giant ring's flag from bouncing between cores.
        let ends =
            spans.par_iter().flat_map_iter(|span| span.ends).map(|end| &touched[end as usize]);
        ends.filter(|flag| !flag.load(Relaxed)).for_each(|flag| flag.store(true, Relaxed));
        let is_touched = |node: &usize| touched[*node].load(Relaxed);

        let all = || (0..roots.len()).into_par_iter();
        let whole = all().filter(|node| roots[*node] as usize == *node && !is_touched(node));
        let digest = whole.map(|root| nodes[root].get().digest()).reduce(|| 0, u64::wrapping_add);
        let kept: Vec<u32> = all().filter(is_touched).map(|root| root as u32).collect();

        let mut renumbered = roots;
        for (new, &old) in kept.iter().enumerate() {
            renumbered[old as usize] = new as u32;
        }
        spans
            .par_iter_mut()
            .for_each(|span| span.ends = span.ends.map(|end| renumbered[end as usize]));
        let nodes = kept.par_iter().map(|&root| nodes[root as usize].get()).collect();
        Self { epochs, settled: settled.wrapping_add(digest), nodes, spans }
    }
}

/// The span with each end moved to its root, unless that makes it a loop.
fn between_roots(span: Span, roots: &[u32]) -> Option<Span> {
    let ends = span.ends.map(|end| roots[end as usize]);
    (ends[0] != ends[1]).then_some(Span { ends, ..span })
}

/// At each root's place, the merger of all the nodes under it.
fn merge_by_root(roots: &[u32], node: impl Fn(usize) -> Node + Sync) -> Vec<SharedNode> {
    let merged: Vec<_> = roots.par_iter().map(|_| SharedNode::empty()).collect();
    roots.par_chunks(CHUNK).enumerate().for_each(|(chunk, roots)| {
        let mut next = chunk * CHUNK;
        // Neighbours often share a root. Merging them first spares the giant ring's counters.
        for run in roots.chunk_by(|a, b| a == b) {
            let members = (next + 1..next + run.len()).map(&node);
            merged[run[0] as usize].merge(members.fold(node(next), Node::merge));
            next += run.len();
        }
    });
    merged
}

/// A [`Node`] that many threads merge into.
struct SharedNode {
    smallest: AtomicU64,
    weight: AtomicU64,
}

impl SharedNode {
    fn empty() -> Self {
        Self { smallest: AtomicU64::new(u64::MAX), weight: AtomicU64::new(0) }
    }

    fn merge(&self, node: Node) {
        self.smallest.fetch_min(node.smallest, Relaxed);
        self.weight.fetch_add(node.weight, Relaxed);
    }

    fn get(&self) -> Node {
        Node { smallest: self.smallest.load(Relaxed), weight: self.weight.load(Relaxed) }
    }
}
