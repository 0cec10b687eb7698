//! Which [middle](crate::middle) hears of each label and each edge.
//!
//! A port's *class* is its remainder by a small number, and names the middle that is the label's home. So a shard
//! places a new label beside its neighbour by its choice of port, and nobody has to ask where a label is. One more class
//! is for *heavy* labels, which have many edges. Like a hub's links, those lie with the other end.

use crate::ids::{Home, Label, TOP};
use crate::limits::Limits;

/// Fewer middles than this would each work as hard as one does, for the ghosts between them.
const FEWEST: u32 = 4;

/// The middles have their workers to themselves if they are at most one in so many.
const SPARED_ONE_IN: u32 = 8;

#[derive(Clone, Copy)]
pub struct Middles {
    /// How many there are, which is at most eight.
    pub count: u32,
    pub workers: u32,
    /// A tree that shares so many accounts is heavy.
    heavy: u32,
}

impl Middles {
    pub fn new(workers: u32, limits: &Limits) -> Self {
        let most = workers / limits.workers_a_middle;
        let count = if most < FEWEST { 1 } else { most.min(limits.middles) };
        Self { count, workers, heavy: limits.heavy }
    }

    /// For the labels of the middles' own trees, which all go to the top.
    pub fn above(self) -> Self {
        Self { count: 1, workers: self.count, heavy: u32::MAX }
    }

    /// The worker that has a middle. A single one shares the top's.
    pub fn worker(self, middle: Home) -> Home {
        if self.count == 1 { TOP } else { ((u32::from(middle) + 1) % self.workers) as Home }
    }

    /// The middle that a worker has.
    pub fn on(self, worker: Home) -> Option<Home> {
        (0..self.count as Home).find(|&it| self.worker(it) == worker)
    }

    /// The workers that can be accounts' homes.
    pub fn shards(self) -> std::ops::Range<Home> {
        let spared = match self.workers / SPARED_ONE_IN {
            0 => 0,
            most if self.count > 1 && self.count <= most => 1 + self.count,
            _ => 1,
        };
        spared as Home..self.workers as Home
    }

    #[inline]
    pub fn classes(self) -> u32 {
        self.count + u32::from(self.count > 1)
    }

    /// The class of a label, unless it is heavy.
    #[inline]
    pub fn class_of(self, label: Label) -> Option<u32> {
        Some(label / self.workers % self.classes()).filter(|&it| it < self.count)
    }

    /// The class that a worker gives a label if it knows of no better.
    #[inline]
    pub fn usual_class(self, worker: u32) -> u32 {
        worker % self.count
    }

    /// The class of heavy labels, if a tree that shares so many accounts should have one.
    #[inline]
    pub fn heavy_class(self, shared: u32) -> Option<u32> {
        (self.count > 1 && shared >= self.heavy).then_some(self.count)
    }

    #[inline]
    pub fn home_of(self, label: Label) -> Home {
        self.class_of(label).unwrap_or_else(|| self.usual_class(label % self.workers)) as Home
    }

    /// The middle that keeps an edge, as the shard of `a` reports it.
    #[inline]
    pub fn of_edge(self, a: Label, b: Label) -> Home {
        let class = self.class_of(a).or_else(|| self.class_of(b));
        class.map_or_else(|| self.home_of(a), |it| it as Home)
    }
}
