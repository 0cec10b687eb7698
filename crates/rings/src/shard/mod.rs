//! One worker's links and their forest.
//!
//! Each link lies on one shard. If its far end has another home, the shard keeps a *ghost* of that account. A tree
//! that shares no account with another shard is a whole ring, and nobody hears of it unless it is a giant.
//!
//! A shard knows nothing of frontiers. It may be given rows and ghosts' labels in any order, and repair at any time.

mod changes;
mod edges;
mod ghost_labels;
mod homes;
mod ports;
mod questions;
mod sharing;
mod slots;
mod verdicts;
mod wishes;
mod witness;

use std::sync::Arc;

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tidewater_dataflow::Scope;

pub use self::ghost_labels::{GhostLabels, SavedGhostLabels};
pub use self::sharing::Sharing;
use self::slots::Slots;
pub use self::verdicts::{SavedVerdicts, Verdicts};
pub use self::witness::Witness;
use crate::directory::{Directory, SavedDirectory};
use crate::forest::{Bounds, Forest, SavedForest, Tier};
use crate::hubs::{Hubs, SavedHubs};
use crate::ids::{Home, Label, Port, Slot};
use crate::limits::Limits;
use crate::look_up::Ring;
use crate::middles::Middles;
use crate::numbering::Tags;
use crate::top::Verdict;

/// Changes are counted for so many slots together.
const COUNTED: usize = 1 << 12;

#[derive(Clone)]
pub struct SavedShard {
    me: Home,
    workers: u32,
    tags: Tags,
    limits: Limits,
    secret: u64,
    forest: SavedForest,
    directory: SavedDirectory,
    hubs: SavedHubs,
    ghosts: SavedGhostLabels,
    verdicts: SavedVerdicts,
    derived: Arc<Mutex<Option<Derived>>>,
}

pub struct Shard<'a> {
    saved: &'a SavedShard,
    pub forest: Forest<'a>,
    pub directory: Directory<'a>,
    pub hubs: Hubs<'a>,
    /// See [`crate::balance`].
    pub is_overfull: bool,
    ghosts: GhostLabels<'a>,
    verdicts: Verdicts<'a>,
    derived: MappedMutexGuard<'a, Derived>,
}

/// What is not saved, and is rebuilt after a restore or a rollback.
struct Derived {
    generation: u64,
    slots: Slots,
    sharing: Sharing,
    counts: Counts,
    live_links: u64,
    /// See [`Shard::take_changed_ends`].
    changed: Vec<u32>,
}

/// What an epoch's changes have done on one shard so far.
#[derive(Clone, Copy, Default)]
pub struct Counts {
    /// The links that have come to exist, and those that have ceased to.
    pub came: u64,
    pub went: u64,
    /// The accounts whose home it has become.
    pub made: u64,
}

impl SavedShard {
    pub fn new(scope: &Scope, limits: &Limits) -> Self {
        let bounds = Bounds { small: limits.small, full: limits.full, giant: limits.giant.into() };
        // So does their number, which ends ranges of homes.
        Home::try_from(scope.workers()).expect("a home fits in two bytes");
        let me = scope.worker().0 as Home;
        let numbering = Middles::new(scope.workers(), limits).numbering();
        Self {
            me,
            tags: numbering.tags(me),
            workers: scope.workers(),
            limits: *limits,
            secret: scope.hasher().stable_hash("slots"),
            forest: SavedForest::new(scope, "shard", bounds),
            directory: SavedDirectory::new(scope),
            hubs: SavedHubs::new(scope),
            ghosts: SavedGhostLabels::new(scope, "shard", numbering),
            verdicts: SavedVerdicts::new(scope, "shard"),
            derived: Arc::default(),
        }
    }

    fn sharing_of(&self, forest: &Forest, heard: (&GhostLabels, &Verdicts)) -> Sharing {
        let middles = Middles::new(self.workers, &self.limits);
        Sharing::of(forest, heard, self.me, middles, self.limits.giant.into())
    }

    pub fn lock(&self) -> Shard<'_> {
        let (mut derived, forest) = (self.derived.lock(), self.forest.lock());
        let (ghosts, verdicts) = (self.ghosts.lock(), self.verdicts.lock());
        let generation = forest.generation();
        derived.take_if(|it| it.generation != generation);
        let derived = MutexGuard::map(derived, |it| {
            it.get_or_insert_with(|| Derived {
                generation,
                slots: Slots::of(&forest, self.secret),
                sharing: self.sharing_of(&forest, (&ghosts, &verdicts)),
                counts: Counts::default(),
                live_links: live_ends(&forest) / 2,
                changed: Vec::new(),
            })
        });
        let (directory, hubs) = (self.directory.lock(), self.hubs.lock());
        Shard {
            saved: self,
            forest,
            directory,
            hubs,
            is_overfull: false,
            ghosts,
            verdicts,
            derived,
        }
    }
}

fn live_ends(forest: &Forest) -> u64 {
    forest.graph().vertices().iter().map(|it| u64::from(it.degree())).sum()
}

impl Shard<'_> {
    pub fn me(&self) -> Home {
        self.saved.me
    }

    /// How many vertices it has, ghosts included.
    pub fn size(&self) -> u32 {
        self.derived.slots.len() as u32
    }

    /// How many of its links have a sum above zero.
    pub fn live_links(&self) -> u64 {
        self.derived.live_links
    }

    #[inline]
    pub fn slot_of(&self, account: u64) -> Option<Slot> {
        self.derived.slots.get(account)
    }

    #[inline]
    pub fn prefetch_slot(&self, account: u64) {
        self.derived.slots.prefetch(account);
    }

    /// Fetches what a vertex has told others, and has heard from its ghosts.
    #[inline]
    pub fn prefetch_sharing(&self, slot: Slot) {
        self.derived.sharing.prefetch(slot);
        self.ghosts.prefetch(slot);
    }

    /// On an account's home: every other worker that has one of its links, whatever the sign of its sum.
    pub fn ghosts(&self, slot: Slot) -> impl Iterator<Item = Home> {
        self.ghost_labels(slot).map(Label::worker)
    }

    /// The labels of those ghosts.
    pub fn ghost_labels(&self, slot: Slot) -> impl Iterator<Item = Label> {
        self.ghosts.of(slot)
    }

    /// Among these is every vertex that has lost its last link or ghost in this epoch.
    pub fn emptied(&self) -> &[Slot] {
        &self.derived.slots.emptied
    }

    /// For each [`COUNTED`] slots, how many of their link ends have changed or moved since the last call.
    pub fn take_changed_ends(&mut self) -> Vec<u32> {
        std::mem::take(&mut self.derived.changed)
    }

    pub fn counts(&self) -> Counts {
        Counts { made: self.derived.slots.made, ..self.derived.counts }
    }

    /// Tells its trees' ports.
    #[inline]
    pub fn tags(&self) -> Tags {
        self.saved.tags
    }

    /// Every port that is in use, or has a verdict, is below this.
    pub fn ports(&self) -> u32 {
        self.verdicts.ports().max(self.derived.sharing.ports())
    }

    pub fn tree_of_port(&self, port: Port) -> Option<(Tier, u32)> {
        self.derived.sharing.tree_of_port(port)
    }

    #[inline]
    pub fn prefetch_verdict(&self, port: Port) {
        self.verdicts.prefetch(port);
    }

    #[inline]
    pub fn verdict(&self, port: Port) -> Option<Verdict> {
        self.verdicts.of(port)
    }

    #[inline]
    pub fn giant(&self, alias: u32) -> Option<Ring> {
        self.verdicts.giant(alias)
    }

    /// The ring of a lower tree, from when an epoch has been solved until the next one's first repair.
    pub fn ring_of_tree(&self, tree: u32) -> Ring {
        let (tier, tree) = self.forest.ring_tree(tree);
        let tree = self.forest.tree(tier, tree);
        if tree.label == 0 {
            return tree.ring();
        }
        match self.verdict(self.tags().port(tree)).expect("every label has a verdict") {
            Verdict::Ring(ring) => ring,
            Verdict::Giant(alias) => self.giant(alias).expect("its holders know a giant"),
        }
    }

    /// The same, for a vertex. A ghost in no tree does not know its account's ring.
    pub fn ring_of(&self, slot: Slot) -> Ring {
        match self.forest.graph().at(slot) {
            vertex if vertex.tree == 0 => Ring { id: vertex.id, size: 1 },
            vertex => self.ring_of_tree(vertex.tree),
        }
    }
}

#[cfg(test)]
impl Shard<'_> {
    /// Between epochs: checks that a restore would rebuild what this shard has told.
    pub fn check_derived(&self) {
        assert!(!self.needs_repair());
        assert_eq!(2 * self.live_links(), live_ends(&self.forest));
        let rebuilt = self.saved.sharing_of(&self.forest, (&self.ghosts, &self.verdicts));
        self.derived.sharing.check_against(&rebuilt);
    }
}
