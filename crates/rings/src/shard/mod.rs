//! One worker's links and their forest.
//!
//! Each link lies on one shard. If its far end has another home, the shard keeps a *ghost* of that account. A tree
//! that shares no account with another shard is a whole ring, and nobody hears of it unless it is a giant.
//!
//! A shard knows nothing of frontiers. It may be given rows and ghosts' labels in any order, and repair at any time.

mod edges;
mod ghost_labels;
mod sharing;
mod slots;
mod verdicts;
mod witness;

use std::sync::Arc;

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use smallvec::SmallVec;
use tidewater_dataflow::Scope;

use self::ghost_labels::{GhostLabels, SavedGhostLabels};
use self::sharing::Sharing;
use self::slots::Slots;
use self::verdicts::{SavedVerdicts, Verdicts};
pub use self::witness::Witness;
use crate::directory::{Directory, SavedDirectory};
use crate::forest::{Bounds, Forest, SavedForest, Tier};
use crate::graph::Vertex;
use crate::hubs::{Hubs, SavedHubs};
use crate::ids::{Home, Label, Slot};
use crate::limits::Limits;
use crate::look_up::Ring;
use crate::message::{Message, Row};
use crate::route;
use crate::top::{FromTop, ToTop, Verdict};

/// What so many messages need is fetched together.
const GROUP: usize = 32;

/// Changes are counted for so many slots together.
const COUNTED: usize = 1 << 12;

/// An account with so many times [`Limits::hub`] links is a hub even if its neighbours are all at its home.
const HUB_AMONG_NEIGHBOURS: u32 = 16;

#[derive(Clone)]
pub struct SavedShard {
    me: Home,
    workers: u32,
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
        Self {
            me: Home::try_from(scope.worker().0).expect("a home fits in two bytes"),
            workers: scope.workers(),
            limits: *limits,
            secret: scope.hasher().stable_hash("slots"),
            forest: SavedForest::new(scope, "shard", bounds),
            directory: SavedDirectory::new(scope),
            hubs: SavedHubs::new(scope),
            ghosts: SavedGhostLabels::new(scope),
            verdicts: SavedVerdicts::new(scope),
            derived: Arc::default(),
        }
    }

    pub fn lock(&self) -> Shard<'_> {
        let (mut derived, forest) = (self.derived.lock(), self.forest.lock());
        let (ghosts, generation) = (self.ghosts.lock(), forest.generation());
        derived.take_if(|it| it.generation != generation);
        let derived = MutexGuard::map(derived, |it| {
            it.get_or_insert_with(|| Derived {
                generation,
                slots: Slots::of(&forest, self.secret),
                sharing: Sharing::of(&forest, &ghosts, self.me, self.workers, self.limits.giant),
                counts: Counts::default(),
                changed: Vec::new(),
            })
        });
        let (directory, hubs) = (self.directory.lock(), self.hubs.lock());
        let verdicts = self.verdicts.lock();
        Shard { saved: self, forest, directory, hubs, ghosts, verdicts, derived }
    }
}

/// Reading.
impl Shard<'_> {
    pub fn me(&self) -> Home {
        self.saved.me
    }

    pub fn workers(&self) -> u32 {
        self.saved.workers
    }

    /// How many vertices it has, ghosts included.
    pub fn size(&self) -> u32 {
        self.derived.slots.len() as u32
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
        self.ghost_labels(slot).iter().map(|it| (it % self.saved.workers) as Home)
    }

    /// The labels of those ghosts.
    pub fn ghost_labels(&self, slot: Slot) -> &[Label] {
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

    #[inline]
    pub fn port_of(&self, label: Label) -> u32 {
        label / self.saved.workers
    }

    /// Every port that is in use, or has a verdict, is below this.
    pub fn ports(&self) -> u32 {
        self.verdicts.ports().max(self.derived.sharing.ports())
    }

    pub fn tree_of_port(&self, port: u32) -> Option<(Tier, u32)> {
        self.derived.sharing.tree_of_port(port)
    }

    #[inline]
    pub fn prefetch_verdict(&self, port: u32) {
        self.verdicts.prefetch(port);
    }

    #[inline]
    pub fn verdict(&self, port: u32) -> Option<Verdict> {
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
        match self.verdict(self.port_of(tree.label)).expect("every label has a verdict") {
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
        let SavedShard { me, workers, limits, .. } = *self.saved;
        assert!(!self.needs_repair());
        let rebuilt = Sharing::of(&self.forest, &self.ghosts, me, workers, limits.giant);
        self.derived.sharing.check_against(&rebuilt);
    }
}

/// As an epoch opens, while no row is on its way.
impl Shard<'_> {
    /// Returns the vertices that the last epoch may have left unused.
    pub fn begin_epoch(&mut self) -> Vec<Slot> {
        let Derived { slots, sharing, counts, .. } = &mut *self.derived;
        sharing.begin_epoch();
        (*counts, slots.made) = Default::default();
        std::mem::take(&mut slots.emptied)
    }

    /// Frees those of these vertices that have no link and no ghost.
    pub fn free(&mut self, slots: &[Slot], witness: &mut impl Witness, out: &mut Vec<Message>) {
        for group in slots.chunks(GROUP) {
            let graph = self.forest.graph();
            tidewater_dataflow::prefetch(group.iter().map(|&it| graph.at(it)));
            group.iter().for_each(|&it| self.prefetch_slot(graph.at(it).id));
            for &slot in group {
                let vertex = *self.forest.graph().at(slot);
                if vertex.has_ends()
                    || vertex.is_linked()
                    || vertex.is(Vertex::FREE | Vertex::SPARE)
                {
                    continue;
                }
                self.derived.slots.free(&mut self.forest, slot, witness);
                if vertex.home().is_none() {
                    out.push(Message::Left { account: vertex.id, home: None });
                }
                if vertex.is(Vertex::HUB) {
                    self.announce_hub(vertex.id, None, out);
                }
            }
        }
    }

    /// Gives accounts other homes, as far as this shard's copies of them go. Each gets a vertex if that is here.
    pub fn rehome(&mut self, homes: &[(u64, Home)], witness: &mut impl Witness) {
        for group in homes.chunks(GROUP) {
            let slots = self.find_or_make(group.iter().map(|it| it.0), witness);
            slots
                .into_iter()
                .zip(group)
                .for_each(|(slot, it)| self.rehome_slot(slot, it.1, witness));
        }
    }

    pub fn rehome_slot(&mut self, slot: Slot, home: Home, witness: &mut impl Witness) {
        let Derived { slots, sharing, .. } = &mut *self.derived;
        let home = Some(home).filter(|&it| it != self.saved.me);
        sharing.rehome((&mut self.forest, &mut self.ghosts), slot, home, witness);
        slots.note_if_unused(&self.forest, slot);
    }

    /// Sends on all the links of vertices whose accounts have moved, once every copy knows its new home.
    pub fn send_links(
        &mut self,
        slots: &[Slot],
        witness: &mut impl Witness,
        out: &mut Vec<Message>,
    ) {
        let graph = self.forest.graph();
        slots.iter().for_each(|&it| graph.prefetch_vertex(it));
        slots.iter().for_each(|&it| graph.prefetch_list(it, 0));
        slots.iter().for_each(|&it| graph.prefetch_neighbours(it));
        slots.iter().for_each(|&it| self.send_links_of(it, witness, out));
    }

    fn send_links_of(&mut self, near: Slot, witness: &mut impl Witness, out: &mut Vec<Message>) {
        let ends = SmallVec::<[_; 8]>::from_iter(self.forest.graph().ends(near));
        for (far, sum) in ends {
            let [a, b] = [near, far].map(|it| self.forest.graph().at(it));
            let (key, other) = if self.hubs.key_of(a.id, b.id) == a.id { (a, b) } else { (b, a) };
            let [to, home] = [key, other].map(|it| it.home().unwrap_or(self.saved.me));
            let row =
                Row { key: key.id, far: other.id, delta: sum, home: Some(home), is_move: true };
            out.push(Message::Apply(to, row));
            self.add([near, far], -sum, true, witness);
        }
    }
}

/// While changes are applied. Only [`Self::repair`] may be called while the forest is in the middle of one.
impl Shard<'_> {
    /// Applies rows whose key has its home here.
    pub fn apply(&mut self, rows: &[Row], witness: &mut impl Witness, out: &mut Vec<Message>) {
        let prefetch = |shard: &Self, group: Option<&[Row]>| {
            let accounts = group.into_iter().flatten().flat_map(|it| [it.key, it.far]);
            accounts.for_each(|it| shard.prefetch_slot(it));
        };
        prefetch(self, rows.chunks(GROUP).next());
        for (at, group) in rows.chunks(GROUP).enumerate() {
            prefetch(self, rows.chunks(GROUP).nth(at + 1));
            let (mut ends, slots, me) = ([[0; 2]; GROUP], &mut self.derived.slots, self.saved.me);
            for (ends, row) in ends.iter_mut().zip(group) {
                ends[0] = slots.get_or_make(&mut self.forest, row.key, None, witness);
                ends[1] = match row.home.map(|home| Some(home).filter(|&it| it != me)) {
                    Some(home) => slots.get_or_make(&mut self.forest, row.far, home, witness),
                    None => slots.get(row.far).unwrap_or(0),
                };
                self.forest.graph().prefetch_vertex(ends[1]);
            }
            for &[key, far] in &ends[..group.len()] {
                self.forest.graph().prefetch_list(key, far);
                self.forest.graph().prefetch_list(far, key);
            }
            ends.into_iter()
                .zip(group)
                .for_each(|(ends, &row)| self.apply_one(ends, row, witness, out));
        }
    }

    /// `far` is 0 if the row removes a link to an account that is not here.
    #[inline]
    fn apply_one(
        &mut self,
        ends: [Slot; 2],
        row: Row,
        witness: &mut impl Witness,
        out: &mut Vec<Message>,
    ) {
        let ([key, far], Row { delta, is_move, .. }) = (ends, row);
        let is_hub = self.forest.graph().at(key).is(Vertex::HUB);
        if let Some(by_now) = is_hub.then(|| self.hubs.row(row.key, row.far, delta))
            && by_now.key != row.key
        {
            out.push(route::start(Row { is_move, ..by_now }));
        } else if far == 0 {
            out.push(Message::AskFar(Row { home: Some(self.saved.me), ..row }));
        } else {
            let old = self.add(ends, delta, is_move, witness);
            if old <= 0 && old + delta > 0 {
                ends.into_iter().for_each(|it| self.consider_hub(it, witness, out));
            }
            return;
        }
        let slots = &mut self.derived.slots;
        ends.into_iter()
            .filter(|&it| it != 0)
            .for_each(|it| slots.note_if_unused(&self.forest, it));
    }

    /// Returns the old sum.
    #[inline]
    fn add(
        &mut self,
        [a, b]: [Slot; 2],
        delta: i64,
        is_move: bool,
        witness: &mut impl Witness,
    ) -> i64 {
        witness.link(a, b, delta, is_move);
        let old = self.forest.add(a, b, delta, witness);
        let (Derived { slots, sharing, counts, changed, .. }, new) =
            (&mut *self.derived, old + delta);
        counts.came += u64::from(!is_move && old <= 0 && new > 0);
        counts.went += u64::from(!is_move && old > 0 && new <= 0);
        changed.resize(changed.len().max(a.max(b) as usize / COUNTED + 1), 0);
        [a, b].into_iter().for_each(|it| changed[it as usize / COUNTED] += 1);
        if new == 0 {
            [a, b].into_iter().for_each(|it| slots.note_if_unused(&self.forest, it));
        }
        if old.min(new) < 0 {
            [a, b].into_iter().for_each(|it| sharing.doubt(it));
        }
        old
    }

    /// Hears of the labels of ghosts whose home is here: each account, with the old label and the new port.
    pub fn hear_from_ghosts(&mut self, news: &[(u64, Label, u32)], witness: &mut impl Witness) {
        for group in news.chunks(GROUP) {
            let found = self.find_or_make(group.iter().map(|it| it.0), witness);
            let Derived { slots, sharing, .. } = &mut *self.derived;
            for (&slot, &(_, old, new)) in found.iter().zip(group) {
                sharing.hear_from_ghost(
                    (&mut self.forest, &mut self.ghosts),
                    slot,
                    (old, new),
                    witness,
                );
                slots.note_if_unused(&self.forest, slot);
            }
        }
    }

    /// The slots of up to [`GROUP`] accounts, with all fetched that a change to their sharing needs. One that is not here
    /// gets a vertex at home.
    #[inline]
    fn find_or_make(
        &mut self,
        accounts: impl Iterator<Item = u64> + Clone,
        witness: &mut impl Witness,
    ) -> SmallVec<[Slot; GROUP]> {
        accounts.clone().for_each(|it| self.prefetch_slot(it));
        let slots =
            accounts.map(|it| self.derived.slots.get_or_make(&mut self.forest, it, None, witness));
        let slots = SmallVec::from_iter(slots);
        slots.iter().for_each(|&it| self.prefetch_sharing(it));
        slots.iter().for_each(|&it| self.forest.prefetch_tree_of(it));
        slots
    }

    #[inline]
    fn consider_hub(&mut self, slot: Slot, witness: &mut impl Witness, out: &mut Vec<Message>) {
        let (graph, least) = (self.forest.graph(), self.saved.limits.hub);
        let (vertex, degree) = (graph.at(slot), graph.at(slot).degree());
        if degree < least
            || !degree.is_power_of_two()
            || vertex.home().is_some()
            || vertex.is(Vertex::HUB)
        {
            return;
        }
        let ghosts = graph.neighbours(slot).map(|it| graph.at(it)).filter(|it| it.home().is_some());
        let others = ghosts.filter(|it| self.hubs.home(it.id).is_none()).count() as u64;
        if degree / HUB_AMONG_NEIGHBOURS >= least || 4 * others >= 3 * u64::from(least) {
            let account = vertex.id;
            self.announce_hub(account, Some(self.saved.me), out);
            self.become_hub(account, witness, out);
        }
    }

    pub fn announce_hub(&mut self, account: u64, home: Option<Home>, out: &mut Vec<Message>) {
        self.hubs.set(account, home);
        out.extend((0..self.saved.workers as Home).map(|to| Message::Hub { to, account, home }));
    }

    /// On a new hub's home: sends its links away to their new keys. Sums add up, so changes may get there first.
    pub fn become_hub(&mut self, account: u64, witness: &mut impl Witness, out: &mut Vec<Message>) {
        let slot = self.derived.slots.get_or_make(&mut self.forest, account, None, witness);
        if self.forest.graph().at(slot).is(Vertex::HUB) {
            return;
        }
        self.forest.update(slot, witness, |it| it.set(Vertex::HUB, true));
        self.derived.slots.note_if_unused(&self.forest, slot);
        for (far, sum) in Vec::from_iter(self.forest.graph().ends(slot)) {
            let other = self.forest.graph().at(far);
            let row = Row { is_move: true, ..self.hubs.row(account, other.id, sum) };
            if let Some(to) = other.home().filter(|_| row.key != account) {
                out.push(Message::Apply(to, row));
                self.add([slot, far], -sum, true, witness);
            }
        }
    }

    /// Whether a repair would change anything, or tell anyone anything.
    pub fn needs_repair(&self) -> bool {
        self.forest.needs_repair() || self.derived.sharing.has_news()
    }

    /// Mends the forest for about `budget` vertices. If that finishes the repair, it sends what has changed for other
    /// workers, and returns true.
    pub fn repair(
        &mut self,
        mut budget: usize,
        witness: &mut impl Witness,
        out: (&mut Vec<Message>, &mut Vec<ToTop>),
    ) -> bool {
        let has_finished = self.forest.repair(&mut budget, witness);
        if has_finished {
            self.derived.sharing.publish((&mut self.forest, &self.ghosts), witness, out);
        }
        has_finished
    }

    pub fn hear_from_top(&mut self, news: &[FromTop], witness: &mut impl Witness) {
        self.verdicts.hear(news, self.saved.workers, witness);
    }
}
