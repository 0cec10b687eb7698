//! The top's state, and when it repairs.

use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use tidewater_dataflow::Scope;

use super::batch::Batch;
use super::inbox::Inbox;
use super::messages::{FromTop, ToTop};
use super::slots::{Labels, Slots};
use super::verdicts::Verdicts;
use crate::forest::{Bounds, Forest, SavedForest, Tier};
use crate::ids::Label;
use crate::middles::Middles;
use crate::numbering::{LabelColumn, SavedLabelColumn};

/// Before the close, a repair waits until it has a message for so many of the vertices that the last one placed.
const PLACED_A_MESSAGE: u64 = 2;
/// If an epoch's last repair places most labels, and too many for its messages, then earlier ones spare it nothing.
/// For as long as the last places most labels, they then wait for so many messages for each vertex that it placed.
const HEARD_WHILE_FUTILE: u64 = 16;
/// While more are waiting, a repair follows about so many messages, whose vertices are then still in the cache.
const BATCH: u64 = if cfg!(test) { 20 } else { 1024 };

#[derive(Clone)]
pub struct SavedTop {
    level: Middles,
    giant: u64,
    forest: SavedForest,
    pages: SavedLabelColumn,
    cache: Arc<Mutex<Cache>>,
}

#[derive(Default)]
struct Cache {
    generation: Option<u64>,
    inbox: Inbox,
    batch: Batch,
    slots: Slots,
    verdicts: Verdicts,
    /// The vertices that the last repair placed, and those that all have placed.
    cost: u64,
    placed: u64,
    /// Whether a repair before the close would be done all over again after it.
    is_futile: bool,
}

pub struct Top<'a> {
    saved: &'a SavedTop,
    forest: Forest<'a>,
    pages: LabelColumn<'a>,
    cache: MutexGuard<'a, Cache>,
}

impl SavedTop {
    pub fn new(scope: &Scope, level: Middles, bounds: Bounds) -> Self {
        // No tree of its own is open.
        let forest = SavedForest::new(scope, "top", Bounds { giant: u64::MAX, ..bounds });
        let pages = SavedLabelColumn::new(scope, "top pages", level.numbering());
        Self { level, giant: bounds.giant, forest, pages, cache: Arc::default() }
    }

    pub fn lock(&self) -> Top<'_> {
        let (mut cache, forest, pages) = (self.cache.lock(), self.forest.lock(), self.pages.lock());
        let generation = Some(forest.generation() + pages.generation());
        if cache.generation != generation {
            let labels = Labels::new(&pages, self.level);
            let slots = Slots::of(labels);
            let verdicts = Verdicts::of(&forest, labels, self.giant);
            *cache = Cache { generation, slots, verdicts, ..Cache::default() };
        }
        Top { saved: self, forest, pages, cache }
    }
}

impl<'a> Top<'a> {
    #[cfg(test)]
    pub fn forest(&self) -> &Forest<'a> {
        &self.forest
    }

    /// Call it as an epoch opens.
    pub fn open(&mut self, sweep: usize, epoch: u64) {
        self.forest.close_seams(sweep, epoch, &mut self.cache.verdicts);
    }

    /// Queues some of one shard's messages for [`Self::work`]. No repair comes between them.
    pub fn handle(&mut self, messages: Vec<ToTop>) {
        self.cache.inbox.push(messages);
    }

    /// Works until the budget is spent, and returns whether nothing is left to do for now.
    ///
    /// Verdicts may be revised until the epoch `has_closed`. It must have been given all its messages by then.
    pub fn work(
        &mut self,
        has_closed: bool,
        mut budget: usize,
        out: &mut impl FnMut(u16, FromTop),
    ) -> bool {
        self.go_on(has_closed, &mut budget, out).is_some()
    }

    fn go_on(
        &mut self,
        has_closed: bool,
        budget: &mut usize,
        out: &mut impl FnMut(u16, FromTop),
    ) -> Option<()> {
        loop {
            self.tell(budget, out)?;
            let Cache { cost, is_futile, ref inbox, .. } = *self.cache;
            let heard = inbox.heard as u64;
            let enough =
                if is_futile { HEARD_WHILE_FUTILE * cost } else { cost / PLACED_A_MESSAGE };
            let pays = heard > 0 && heard >= enough;
            let is_due = if inbox.is_empty() {
                pays || has_closed
            } else {
                pays && heard >= BATCH && !inbox.is_far_behind(usize::MAX)
            };
            if self.forest.is_repairing() || is_due && self.forest.needs_repair() {
                self.repair(has_closed, budget)?;
            } else if *budget == 0 {
                return None;
            } else if let Some(messages) = self.cache.inbox.pop() {
                self.apply(&messages);
                *budget = budget.saturating_sub(4 * messages.len());
            } else {
                if has_closed {
                    self.cache.verdicts.begin_giants();
                }
                return self.tell(budget, out);
            }
        }
    }

    fn tell(&mut self, budget: &mut usize, out: &mut impl FnMut(u16, FromTop)) -> Option<()> {
        let labels = Labels::new(&self.pages, self.saved.level);
        self.cache.verdicts.go_on(&mut self.forest, labels, budget, out)
    }

    fn repair(&mut self, has_closed: bool, budget: &mut usize) -> Option<()> {
        let cache = &mut *self.cache;
        if cache.is_futile && !self.forest.is_repairing() && self.forest.is_shattered() {
            self.forest.uproot();
        }
        self.forest.repair(budget, &mut cache.verdicts).then_some(())?;
        self.forest.forget_touched();
        let placed = std::mem::replace(&mut cache.placed, self.forest.placed());
        let heard = std::mem::take(&mut cache.inbox.heard) as u64;
        cache.cost = cache.placed - placed;
        if has_closed {
            let places_most = 2 * cache.cost > u64::from(self.forest.size()).max(BATCH);
            cache.is_futile =
                places_most && (cache.is_futile || cache.cost > PLACED_A_MESSAGE * heard);
        }
        cache.verdicts.begin_labels();
        Some(())
    }

    /// Messages of one kind are applied together, so that the processor can foresee more branches.
    fn apply(&mut self, messages: &[ToTop]) {
        let Cache { slots, batch, verdicts, .. } = &mut *self.cache;
        batch.add(messages, |it| slots.get_or_add(it, &mut self.pages, &mut self.forest));
        batch.weigh(&mut self.forest, self.saved.giant, verdicts);
        batch.link(&mut self.forest, verdicts);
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
    pub fn labels_with(&self, label: Label, each: impl FnMut(Label)) {
        let tree = self.cache.slots.get(label).map_or(0, |it| self.forest.graph().at(it).tree);
        let (labels, mut slots) = (Labels::new(&self.pages, self.saved.level), vec![]);
        if tree != 0 {
            self.forest.ring_members(Tier::Lower, tree, &mut slots);
        }
        slots.into_iter().map(|it| labels.label(it)).for_each(each);
    }
}

#[cfg(test)]
mod tests {
    use tidewater_dataflow::TestCluster;

    use super::*;
    use crate::ids::Port;
    use crate::limits::Limits;

    /// Changes one in so many links of a path, and returns whether the top has repaired.
    fn change(top: &mut Top, one_in: usize, deltas: &[i8], has_closed: bool) -> bool {
        let label = |port| Label::new(Port(port), 0);
        for &delta in deltas {
            let edge = |it| ToTop::Edge { a: label(it), b: label(it + 1), delta };
            top.handle((10..4000).step_by(one_in).map(edge).collect());
        }
        assert!(top.work(has_closed, usize::MAX, &mut |_, _| {}));
        !top.forest.needs_repair()
    }

    #[test]
    fn a_top_waits_for_the_close_while_its_last_repairs_place_most_labels() {
        let dataflow = |scope: &Scope| {
            let bounds = Bounds { small: 32, full: 1 << 19, giant: 256 };
            let saved = SavedTop::new(scope, Middles::top(1, &Limits::default()), bounds);
            scope.epochs().inspect(move |_, ()| {
                let top = &mut saved.lock();
                change(top, 1, &[1], true);
                assert!(change(top, 1, &[-1, 1], false));
                change(top, 100, &[-1], true);
                assert!(!change(top, 100, &[1], false));
                assert!(!change(top, 1, &[-1, 1], false), "a few cuts have placed most labels");
                assert!(change(top, 1, &[-1, 1].repeat(10), false), "what waits is bounded");
                change(top, 100, &[-1, 1], true);
                assert!(change(top, 1, &[-1, 1], false));
            });
        };
        TestCluster::new(dataflow, 1, 1, 0).unwrap().finish_epoch();
    }
}
