//! A union-find that many threads use at once.
//!
//! A node's parent is never larger than the node, and is only ever replaced by another member of
//! its set. So there are no cycles, and a stale read only lengthens a walk.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use rayon::prelude::*;

pub(crate) struct Forest {
    parents: Vec<AtomicU32>,
}

impl Forest {
    pub fn new(nodes: u32) -> Self {
        Self { parents: (0..nodes).into_par_iter().map(AtomicU32::new).collect() }
    }

    pub fn join(&self, mut a: u32, mut b: u32) {
        loop {
            (a, b) = (self.root(a), self.root(b));
            let (low, high) = (a.min(b), a.max(b));
            if low == high
                || self.parent(high).compare_exchange(high, low, Relaxed, Relaxed).is_ok()
            {
                return;
            }
        }
    }

    /// The root of each node, once all joining is over.
    pub fn into_roots(self) -> Vec<u32> {
        (0..self.parents.len() as u32).into_par_iter().map(|node| self.root(node)).collect()
    }

    fn root(&self, mut node: u32) -> u32 {
        loop {
            let parent = self.parent(node).load(Relaxed);
            let grandparent = self.parent(parent).load(Relaxed);
            if parent == grandparent {
                return parent;
            }
            self.parent(node).store(grandparent, Relaxed);
            node = grandparent;
        }
    }

    fn parent(&self, node: u32) -> &AtomicU32 {
        &self.parents[node as usize]
    }
}
