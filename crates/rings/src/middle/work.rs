//! A middle's state, and what it does with its messages.

use std::sync::Arc;

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tidewater_dataflow::Scope;

use super::ghost_slots::{GhostSlots, name};
use super::relay::{Relay, View};
use crate::fetch::{BURST, GROUP, push_if};
use crate::forest::{Bounds, Forest, SavedForest, Tier};
use crate::ids::{ABSENT, Home, Label, Port, Slot};
use crate::middles::Middles;
use crate::numbering::{LabelColumn, SavedLabelColumn, Tags};
use crate::shard::{GhostLabels, SavedGhostLabels, SavedVerdicts, Sharing, Verdicts};
use crate::top::{Batch, FromTop, Inbox, Labels, Slots, ToTop};

/// A message takes about as much of a budget as so many vertices of a repair do.
const MESSAGE: usize = 4;
/// A repair follows at most about so many reports, since all that it changes is published in one step.
const UNPUBLISHED: usize = 1 << 15;
/// While reports wait they come first, since they may outdate any verdict. But no more changes than this stay untold.
const UNTOLD: usize = if cfg!(test) { 20 } else { 1 << 17 };

#[derive(Clone)]
pub struct SavedMiddle {
    me: Option<Home>,
    middles: Middles,
    tags: Tags,
    giant: u64,
    forest: SavedForest,
    pages: SavedLabelColumn,
    /// By slot, the label that a ghost last had there.
    names: SavedLabelColumn,
    ghosts: SavedGhostLabels,
    verdicts: SavedVerdicts,
    derived: Arc<Mutex<Option<Derived>>>,
}

pub struct Middle<'a> {
    me: Home,
    saved: &'a SavedMiddle,
    forest: Forest<'a>,
    pages: LabelColumn<'a>,
    names: LabelColumn<'a>,
    ghosts: GhostLabels<'a>,
    /// What the top has said of this middle's own labels.
    verdicts: Verdicts<'a>,
    derived: MappedMutexGuard<'a, Derived>,
}

/// What is not saved, and is rebuilt after a restore or a rollback.
struct Derived {
    generation: u64,
    slots: Slots,
    ghost_slots: GhostSlots,
    sharing: Sharing,
    relay: Relay,
    batch: Batch,
    /// What waits to be handled: shards' reports, ghosts' labels, and the top's news.
    reports: Inbox,
    labels: Vec<(Label, Label, Port)>,
    news: Vec<(Home, Vec<FromTop>)>,
}

/// What a middle sends, besides verdicts.
#[derive(Default)]
pub struct Out {
    /// For other middles: a shard's label whose home that is, with its ghost's old label and new port.
    pub labels: Vec<(Home, (Label, Label, Port))>,
    /// For other middles too: questions about the class beside such a label, from the ghost in some slot.
    pub questions: Vec<(Home, (Label, Slot))>,
    pub reports: Vec<ToTop>,
    /// Whether it has repaired, and so must be told when the top has finished.
    pub has_repaired: bool,
}

impl SavedMiddle {
    /// Every worker declares the state, and few use it.
    pub fn new(scope: &Scope, middles: Middles, bounds: Bounds) -> Self {
        let own = middles.on(scope.worker().0 as Home);
        let middles = own.map_or(middles, |it| it.0);
        let (below, above) = (middles.numbering(), middles.above().numbering());
        Self {
            tags: above.tags(own.map_or(0, |it| it.1)),
            me: own.map(|it| it.1),
            middles,
            giant: bounds.giant,
            forest: SavedForest::new(scope, "middle", bounds),
            pages: SavedLabelColumn::new(scope, "middle pages", below),
            names: SavedLabelColumn::new(scope, "middle names of ghosts", below),
            ghosts: SavedGhostLabels::new(scope, "middle", above),
            verdicts: SavedVerdicts::new(scope, "middle"),
            derived: Arc::default(),
        }
    }

    /// This worker's middle, if it has one.
    pub fn lock(&self) -> Option<Middle<'_>> {
        let me = self.me?;
        let (mut derived, forest, pages) =
            (self.derived.lock(), self.forest.lock(), self.pages.lock());
        let (names, ghosts, verdicts) =
            (self.names.lock(), self.ghosts.lock(), self.verdicts.lock());
        let (generation, middles) = (forest.generation(), self.middles);
        derived.take_if(|it| it.generation != generation);
        let derived = MutexGuard::map(derived, |it| {
            it.get_or_insert_with(|| {
                let (batch, reports, labels, news) = Default::default();
                Derived {
                    generation,
                    slots: Slots::of(Labels::new(&pages, middles)),
                    ghost_slots: GhostSlots::of(
                        &forest,
                        Labels::new(&pages, middles),
                        names.read(),
                    ),
                    sharing: Sharing::of(
                        &forest,
                        (&ghosts, &verdicts),
                        me,
                        middles.above(),
                        self.giant,
                    ),
                    relay: Relay::of(self.view(&forest, &pages, &verdicts)),
                    batch,
                    reports,
                    labels,
                    news,
                }
            })
        });
        Some(Middle { me, saved: self, forest, pages, names, ghosts, verdicts, derived })
    }

    fn view<'a, 'f>(
        &self,
        forest: &'a Forest<'f>,
        pages: &'a LabelColumn,
        verdicts: &'a Verdicts<'f>,
    ) -> View<'a, 'f> {
        let labels = Labels::new(pages, self.middles);
        View { forest, labels, verdicts, tags: self.tags }
    }
}

impl Middle<'_> {
    pub fn level(&self) -> Middles {
        self.saved.middles
    }

    /// Call it as an epoch opens.
    pub fn open(&mut self, sweep: usize, epoch: u64) {
        self.derived.sharing.begin_epoch();
        self.forest.close_seams(sweep, epoch, &mut self.derived.relay);
    }

    /// This and the next two only queue their messages, for [`Self::work`].
    pub fn hear_from_below(&mut self, reports: Vec<ToTop>) {
        self.derived.reports.push(reports);
    }

    pub fn hear_from_middle(&mut self, labels: Vec<(Label, Label, Port)>) {
        self.derived.labels.extend(labels);
    }

    pub fn hear_from_above(&mut self, from: Home, news: Vec<FromTop>) {
        self.derived.news.push((from, news));
    }

    /// Returns the class for each ghost that another middle asks about.
    pub fn answer(&self, questions: &[(Label, Slot)]) -> Vec<(Slot, u32)> {
        let Derived { slots, sharing, .. } = &*self.derived;
        let slots = Vec::from_iter(questions.iter().map(|it| slots.get(it.0).unwrap_or(0)));
        let classes = slots.chunks(GROUP).flat_map(|it| sharing.classes_beside(&self.forest, it));
        questions.iter().map(|it| it.1).zip(classes).collect()
    }

    pub fn hear_answers(&mut self, answers: Vec<(Slot, u32)>) {
        // A ghost that has lost its edge meanwhile has had no label to take back.
        self.derived.ghost_slots.doubted.extend(answers.iter().map(|it| it.0));
        self.derived.sharing.wishes.answers.extend(answers);
    }

    /// Works until the budget is spent, and returns whether nothing is left to do for now. A repair asks if it has moved
    /// `asks_from` shared vertices.
    pub fn work(
        &mut self,
        (mut budget, asks_from): (usize, usize),
        out: &mut Out,
        tell: &mut impl FnMut(Home, FromTop),
    ) -> bool {
        if !self.forest.is_repairing() {
            // Half of the budget is left for the repair.
            let kept = budget / 2;
            while budget > kept
                && let Some(reports) = self.derived.reports.pop()
            {
                self.apply(&reports);
                budget = budget.saturating_sub(MESSAGE * reports.len()).max(kept);
            }
            self.apply_labels();
            if self.derived.reports.is_far_behind(UNPUBLISHED) {
                return false;
            }
            self.derived.reports.heard = 0;
        }
        if self.forest.needs_repair() || self.derived.sharing.has_news() {
            out.has_repaired = true;
            let Derived { sharing, relay, ghost_slots, .. } = &mut *self.derived;
            if !self.forest.repair(&mut budget, relay) {
                return false;
            }
            let mut tell_home = |to, slot, _, old, new| {
                out.labels.push((to, (name(self.names.read(), slot), old, new)));
                push_if(&mut ghost_slots.doubted, new == ABSENT, slot);
            };
            sharing.wishes.asks_from = asks_from;
            sharing.publish(
                (&mut self.forest, &self.ghosts),
                relay,
                (&mut tell_home, &mut out.reports),
            );
            out.questions.extend(sharing.wishes.questions.drain(..).map(|slot| {
                let home = self.forest.graph().at(slot).home().expect("it is a ghost");
                (home, (name(self.names.read(), slot), slot))
            }));
            ghost_slots.free_unused(&self.forest, self.names.read());
            relay.await_verdicts(self.saved.view(&self.forest, &self.pages, &self.verdicts));
        }
        self.hear_news();
        let Derived { relay, reports, labels, .. } = &mut *self.derived;
        let has_finished = reports.is_empty() && labels.is_empty();
        if has_finished || relay.untold() >= UNTOLD {
            relay.tell(self.saved.view(&self.forest, &self.pages, &self.verdicts), tell);
        }
        has_finished
    }

    /// Call it when the top has said all that it will in this epoch, and that has been worked on.
    pub fn finish(&mut self, tell: &mut impl FnMut(Home, FromTop)) {
        let Derived { sharing, relay, .. } = &mut *self.derived;
        relay.awaited().into_iter().for_each(|it| relay.hear_of(it, sharing.tree_of_port(it)));
        relay.tell(self.saved.view(&self.forest, &self.pages, &self.verdicts), tell);
        relay.holders.tell(|it| self.verdicts.giant(it), tell);
    }

    fn apply(&mut self, reports: &[ToTop]) {
        let Derived { slots, ghost_slots, batch, relay, .. } = &mut *self.derived;
        for group in reports.chunks(GROUP) {
            for report in group {
                // The label of the worker that reports is at home here, unless it is heavy.
                if let ToTop::Edge { b, .. } = *report {
                    ghost_slots.prefetch(b);
                }
            }
            batch.add(group, |label| match self.saved.middles.home_of(label) {
                home if home == self.me => {
                    slots.get_or_add(label, &mut self.pages, &mut self.forest)
                }
                home => {
                    let columns = (&mut self.pages, &mut self.names);
                    ghost_slots.get_or_add((label, home), columns, &mut self.forest)
                }
            });
        }
        batch.weigh(&mut self.forest, self.saved.giant, relay);
        batch.link(&mut self.forest, relay);
    }

    fn apply_labels(&mut self) {
        let Derived { slots, labels, sharing, relay, .. } = &mut *self.derived;
        let slot = |(label, old, new)| {
            (slots.get_or_add(label, &mut self.pages, &mut self.forest), (old, new))
        };
        let labels = Vec::from_iter(labels.drain(..).map(slot));
        for group in labels.chunks(GROUP) {
            sharing.prefetch_all(&self.forest, &self.ghosts, group.iter().map(|it| it.0));
            for &(slot, change) in group {
                sharing.hear_from_ghost((&mut self.forest, &mut self.ghosts), slot, change, relay);
            }
        }
    }

    fn hear_news(&mut self) {
        let Derived { sharing, relay, news, .. } = &mut *self.derived;
        for (from, news) in news.drain(..) {
            self.verdicts.hear(&news, (from, self.me), &mut ());
            for burst in news.chunks(BURST) {
                let port = |it: &FromTop| it.label().map(Label::port);
                burst.iter().filter_map(port).for_each(|it| sharing.prefetch_port(it));
                for news in burst {
                    port(news).inspect(|&it| relay.hear_of(it, sharing.tree_of_port(it)));
                    if let FromTop::Giant(giant) = *news {
                        relay.holders.hear(giant);
                    }
                }
            }
        }
    }

    /// The change since the last call in the digest of the rings that are whole here.
    pub fn take_digest(&mut self) -> u64 {
        self.forest.take_digest()
    }

    /// The digest of those rings, by a scan.
    pub fn whole_digest(&self) -> u64 {
        self.forest.whole_digest()
    }

    /// Once an epoch is solved, for a shard's label whose home is here: the label at the top that its ring has. If the
    /// ring is whole here, it adds all of the ring's `labels` instead.
    pub fn follow(&self, label: Label, labels: &mut Vec<Label>) -> Option<Label> {
        let slot = self.derived.slots.get(label).expect("an open tree's label is known");
        let (tier, tree) = self.forest.ring_tree(self.forest.graph().at(slot).tree);
        let above =
            Some(self.saved.tags.port(self.forest.tree(tier, tree))).filter(|&it| it != ABSENT);
        if above.is_none() {
            self.list(tier, tree, labels);
        }
        above.map(|it| self.saved.tags.label(it))
    }

    /// Adds the shards' labels that one of this middle's own stands for. A tree with seams is left to its upper tree.
    pub fn expand(&self, above: Label, labels: &mut Vec<Label>) {
        let tree = self.derived.sharing.tree_of_port(above.port());
        let whole = tree.filter(|&(tier, tree)| self.forest.tree(tier, tree).upper == 0);
        whole.inspect(|&(tier, tree)| self.list(tier, tree, labels));
    }

    fn list(&self, tier: Tier, tree: u32, labels: &mut Vec<Label>) {
        let (mut slots, names) = (Vec::new(), Labels::new(&self.pages, self.saved.middles));
        self.forest.ring_members(tier, tree, &mut slots);
        slots.retain(|&it| self.forest.graph().at(it).home().is_none());
        labels.extend(slots.into_iter().map(|it| names.label(it)));
    }
}

#[cfg(test)]
impl Middle<'_> {
    /// Between epochs: checks that a restore would rebuild what this middle has told, and that no ghost has leaked.
    pub fn check_derived(&self) {
        let (level, giant) = (self.saved.middles, self.saved.giant);
        let sharing = Sharing::of(
            &self.forest,
            (&self.ghosts, &self.verdicts),
            self.me,
            level.above(),
            giant,
        );
        self.derived.sharing.check_against(&sharing);
        let ghosts =
            GhostSlots::of(&self.forest, Labels::new(&self.pages, level), self.names.read());
        assert_eq!(self.derived.ghost_slots.counts(), ghosts.counts());
    }
}
