//! The top's state, and when it repairs.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use tidewater_dataflow::{Cells, Column, Scope};

use super::messages::{FromTop, ToTop};
use super::slots::{Labels, Slots};
use super::verdicts::Verdicts;
use crate::forest::{Bounds, Forest, SavedForest, Tier};

/// Before the close, a repair waits until it has a message for so many of the vertices that the last one placed.
const PLACED_A_MESSAGE: u64 = 2;
/// So many messages are prefetched together.
const GROUP: usize = 32;

#[derive(Clone)]
pub struct SavedTop {
    workers: u32,
    giant: u64,
    forest: SavedForest,
    pages: Column<u32>,
    cache: Arc<Mutex<Cache>>,
}

#[derive(Default)]
struct Cache {
    generation: Option<u64>,
    inbox: VecDeque<ToTop>,
    slots: Slots,
    verdicts: Verdicts,
    /// The messages since the last repair, the vertices that it placed, and those that all have placed.
    heard: u64,
    cost: u64,
    placed: u64,
}

pub struct Top<'a> {
    saved: &'a SavedTop,
    forest: Forest<'a>,
    pages: Cells<'a, u32>,
    cache: MutexGuard<'a, Cache>,
}

impl SavedTop {
    pub fn new(scope: &Scope, workers: u32, bounds: Bounds) -> Self {
        // No tree of its own is open.
        let forest = SavedForest::new(scope, "top", Bounds { giant: u64::MAX, ..bounds });
        let pages = scope.column("top pages");
        Self { workers, giant: bounds.giant, forest, pages, cache: Arc::default() }
    }

    pub fn lock(&self) -> Top<'_> {
        let (mut cache, forest, pages) = (self.cache.lock(), self.forest.lock(), self.pages.lock());
        let generation = Some(forest.generation() + pages.generation());
        if cache.generation != generation {
            let labels = Labels { pages: &pages, workers: self.workers };
            let verdicts = Verdicts::of(&forest, labels, self.giant);
            let slots = Slots::of(&pages, self.workers);
            *cache = Cache { generation, slots, verdicts, ..Cache::default() };
        }
        Top { saved: self, forest, pages, cache }
    }
}

impl<'a> Top<'a> {
    pub fn forest(&self) -> &Forest<'a> {
        &self.forest
    }

    /// Call it as an epoch opens.
    pub fn open(&mut self, sweep: usize, epoch: u64) {
        self.forest.close_seams(sweep, epoch, &mut self.cache.verdicts);
    }

    /// Queues messages for [`Self::work`].
    pub fn handle(&mut self, messages: impl IntoIterator<Item = ToTop>) {
        self.cache.inbox.extend(messages);
    }

    /// Works until the budget is spent, and returns whether nothing is left to do for now.
    ///
    /// Once the epoch `has_closed`, it must have been given all its messages. It then sends the verdicts.
    pub fn work(
        &mut self,
        has_closed: bool,
        mut budget: usize,
        out: &mut impl FnMut(u16, FromTop),
    ) -> bool {
        if self.forest.is_repairing() && !self.repair(&mut budget) {
            return false;
        }
        while !self.cache.inbox.is_empty() {
            if budget == 0 {
                return false;
            }
            budget = budget.saturating_sub(4 * self.apply_group());
        }
        let pays = self.cache.heard > 0 && PLACED_A_MESSAGE * self.cache.heard >= self.cache.cost;
        if (has_closed || pays) && self.forest.needs_repair() && !self.repair(&mut budget) {
            return false;
        }
        let labels = Labels { pages: &self.pages, workers: self.saved.workers };
        !has_closed || self.cache.verdicts.send(&self.forest, labels, &mut budget, out).is_some()
    }

    fn repair(&mut self, budget: &mut usize) -> bool {
        let cache = &mut *self.cache;
        let has_finished = self.forest.repair(budget, &mut cache.verdicts);
        if has_finished {
            self.forest.take_touched(Tier::Lower);
            self.forest.take_touched(Tier::Upper);
            let placed = std::mem::replace(&mut cache.placed, self.forest.placed());
            (cache.heard, cache.cost) = (0, cache.placed - placed);
        }
        has_finished
    }

    /// Applies the first few messages, and returns how many.
    fn apply_group(&mut self) -> usize {
        let (cache, forest, pages) = (&mut *self.cache, &mut self.forest, &mut self.pages);
        assert!(!cache.verdicts.is_sending(), "no message comes after the close");
        let count = cache.inbox.len().min(GROUP);
        let mut ends = [[0; 2]; GROUP];
        for (ends, message) in ends.iter_mut().zip(&cache.inbox) {
            let mut slot = |label| cache.slots.get_or_add(label, pages, forest);
            *ends = match *message {
                ToTop::Totals { label, .. } => [slot(label), 0],
                ToTop::Edge { a, b, .. } => [slot(a), slot(b)],
            };
        }
        for &[a, b] in &ends[..count] {
            forest.graph().prefetch_vertex(b);
            if b == 0 { forest.prefetch_vertex(a) } else { forest.graph().prefetch_vertex(a) }
        }
        for &[a, b] in &ends[..count] {
            if b == 0 {
                forest.prefetch_tree_of(a);
            } else {
                forest.graph().prefetch_list(a, b);
                forest.graph().prefetch_list(b, a);
            }
        }
        for ([a, b], message) in ends.into_iter().zip(cache.inbox.drain(..count)) {
            match message {
                ToTop::Totals { totals, .. } => {
                    let is_giant = totals.accounts >= self.saved.giant;
                    forest.weigh(a, totals, is_giant, &mut cache.verdicts);
                }
                ToTop::Edge { delta, .. } => _ = forest.add(a, b, delta.into(), &mut ()),
            }
        }
        cache.heard += count as u64;
        count
    }

    /// The change since the last call in the digest of the rings that have labels.
    pub fn take_digest(&mut self) -> u64 {
        self.forest.take_digest()
    }

    /// The digest of those rings, by a scan.
    pub fn whole_digest(&self) -> u64 {
        self.forest.whole_digest()
    }

    /// Calls `each` with every label of the ring that has this one. The epoch's verdicts must have been sent.
    pub fn labels_with(&self, label: u32, each: impl FnMut(u32)) {
        let tree = self.cache.slots.get(label).map_or(0, |it| self.forest.graph().at(it).tree);
        let (labels, mut slots) =
            (Labels { pages: &self.pages, workers: self.saved.workers }, vec![]);
        if tree != 0 {
            self.forest.ring_members(Tier::Lower, tree, &mut slots);
        }
        slots.into_iter().map(|it| labels.label(it)).for_each(each);
    }
}
