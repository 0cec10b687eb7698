//! Which [middle](crate::middle) hears of each label and each edge.
//!
//! A port's *class* is its remainder by a small number, and names the middle that is the label's home. So a shard
//! places a new label beside its neighbour by its choice of port, and nobody has to ask where a label is. One more class
//! is for *heavy* labels, which have many edges. Like a hub's links, those lie with the other end.
//!
//! With many workers the middles' own labels go to a second *level* of middles in the same way, and only theirs to the top.

use crate::ids::{Home, Label, TOP};
use crate::limits::Limits;
use crate::numbering::Numbering;

/// Fewer middles than this would each work as hard as one does, for the ghosts between them.
const FEWEST: u32 = 4;
/// A smaller cluster loses more by a second level's hops and workers than its top gains.
const FEWEST_SECOND: u32 = 5;
/// Without a second level the top is the limit, so more middles than this would only take workers from the shards.
const MOST_ALONE: u32 = 8;

/// With so many workers, the top's is home to no account.
const TOP_SPARED_FROM: u32 = 8;
/// Nor are the middles', if they are at most one in so many.
const SPARED_ONE_IN: u32 = 4;

/// One level of middles. The top is a last level, of one.
#[derive(Clone, Copy, PartialEq)]
pub struct Middles {
    /// How many there are, which is at most 32.
    pub count: u32,
    /// How many report to them: all the workers, or the middles of the level below.
    pub workers: u32,
    /// The worker of the first. The others follow it. Higher levels have lower workers, which get the quieter machines.
    first: u32,
    /// How many the next level has, or 0 if that is the top.
    next: u32,
    /// A tree that shares so many accounts is heavy.
    heavy: u32,
    /// As in the [`Limits`].
    pub sparse_ports: u32,
    narrow_ports: u32,
}

impl Middles {
    /// The first level.
    pub fn new(workers: u32, limits: &Limits) -> Self {
        let count = |workers_each: u32, (fewest, most): (u32, u32), unused: u32| {
            let count = (workers / workers_each).min(most).min(unused);
            if workers / workers_each < fewest || count < 2 { 0 } else { count }
        };
        match count(limits.workers_a_middle, (FEWEST, limits.middles), workers - 1) {
            0 => Self::top(workers, limits),
            own => {
                let unused = workers - 1 - own;
                let next = count(
                    limits.workers_a_second_middle,
                    (FEWEST_SECOND, limits.second_middles),
                    unused,
                );
                let own = if next == 0 { own.min(MOST_ALONE) } else { own };
                let (first, heavy) = (1 + next, limits.heavy);
                Self { count: own, first, next, heavy, ..Self::top(workers, limits) }
            }
        }
    }

    /// A single forest on the top's worker, to which so many `workers` report.
    pub fn top(workers: u32, &Limits { sparse_ports, narrow_ports, .. }: &Limits) -> Self {
        let (first, heavy) = (TOP.into(), u32::MAX);
        Self { count: 1, workers, first, next: 0, heavy, sparse_ports, narrow_ports }
    }

    /// How the labels that it hears of are stored.
    pub fn numbering(self) -> Numbering {
        Numbering::new(self.workers, self.narrow_ports)
    }

    /// The level that hears of these middles' own trees.
    pub fn above(self) -> Self {
        match self.next {
            0 => Self { count: 1, workers: self.count, first: TOP.into(), heavy: u32::MAX, ..self },
            count => Self { count, workers: self.count, first: 1, next: 0, ..self },
        }
    }

    /// Whether the top is the next level.
    pub fn is_last(self) -> bool {
        self.next == 0
    }

    /// The level that reports to the top.
    pub fn last(self) -> Self {
        if self.is_last() { self } else { self.above() }
    }

    /// The level that reports to this one, unless the shards do.
    pub fn below(self, first: Self) -> Option<Self> {
        (self != first).then_some(first)
    }

    /// The worker that has a middle. A single one shares the top's.
    pub fn worker(self, middle: Home) -> Home {
        (self.first + u32::from(middle)) as Home
    }

    /// The middle that a worker has, of this level or the next. No worker has two.
    pub fn on(self, worker: Home) -> Option<(Self, Home)> {
        [self, self.last()].into_iter().find_map(|level| {
            let middle = u32::from(worker).checked_sub(level.first)?;
            (middle < level.count).then_some((level, middle as Home))
        })
    }

    /// The workers that can be accounts' homes.
    pub fn shards(self) -> std::ops::Range<Home> {
        let middles = self.count + self.next;
        let spared = match self.workers {
            ..TOP_SPARED_FROM => 0,
            workers if middles <= workers / SPARED_ONE_IN => self.first + self.count,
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
        Some(label.port().0 % self.classes()).filter(|&it| it < self.count)
    }

    /// The class that a worker gives a label if it knows of no better.
    #[inline]
    pub fn usual_class(self, worker: Home) -> u32 {
        u32::from(worker) % self.count
    }

    /// The class of heavy labels, if a tree that shares so many accounts should have one.
    #[inline]
    pub fn heavy_class(self, shared: u32) -> Option<u32> {
        (self.count > 1 && shared >= self.heavy).then_some(self.count)
    }

    #[inline]
    pub fn home_of(self, label: Label) -> Home {
        self.class_of(label).unwrap_or_else(|| self.usual_class(label.worker())) as Home
    }

    /// The middle that keeps an edge, as the shard of `a` reports it.
    #[inline]
    pub fn of_edge(self, a: Label, b: Label) -> Home {
        let class = self.class_of(a).or_else(|| self.class_of(b));
        class.map_or_else(|| self.home_of(a), |it| it as Home)
    }
}
