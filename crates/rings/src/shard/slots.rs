//! Which slot each account has on this worker, and which slots are free. One scan of the graph rebuilds all of it.

use crate::fetch::upcoming;
use crate::forest::{Forest, Unused, Witness};
use crate::graph::Vertex;
use crate::ids::{Home, Slot};
use crate::table::Table;

/// A shard has shrunk once it has lost one in so many of its accounts, and at least one for so many of its slots.
const LOST_ONE_IN: usize = 4;
const LOST_OF_SLOTS_ONE_IN: usize = 256;

pub struct Slots {
    index: Table<Slot>,
    free: Vec<Slot>,
    /// The vertices that may have no use left. They are freed as the next epoch opens.
    pub emptied: Vec<Slot>,
    /// How many accounts have been given their vertex here.
    pub made: u64,
    /// The most that have been in use as an epoch opened, since memory was last given back, and how many were then.
    most: usize,
    kept: usize,
}

impl Slots {
    pub fn of(forest: &Forest, secret: u64) -> Self {
        let (graph, index) = (forest.graph(), Table::new(secret));
        let (end, (free, emptied)) = (graph.len(), Default::default());
        let most = end.saturating_sub(1) as usize;
        let mut slots = Self { index, free, emptied, made: 0, most, kept: most };
        slots.index.reserve((1..end).filter(|&it| !graph.is_free(it)).count());
        for slot in (1..end).rev() {
            if let Some(ahead) = slot.checked_sub(16) {
                slots.index.prefetch(graph.at(ahead).id);
            }
            if graph.is_free(slot) {
                slots.free.push(slot);
            } else {
                slots.index.set(graph.at(slot).id, slot);
                slots.note_if_unused(forest, slot);
            }
        }
        slots
    }

    /// How many are in use.
    pub fn len(&self) -> usize {
        self.index.len()
    }

    #[inline]
    pub fn get(&self, account: u64) -> Option<Slot> {
        Some(self.index.get(account)).filter(|&it| it != 0)
    }

    #[inline]
    pub fn prefetch(&self, account: u64) {
        self.index.prefetch(account);
    }

    /// An account's slot. If it has none, it gets a ghost of that `home`, or else its own vertex.
    #[inline]
    pub fn get_or_make(
        &mut self,
        forest: &mut Forest,
        account: u64,
        home: Option<Home>,
        witness: &mut impl Witness,
    ) -> Slot {
        self.get(account).unwrap_or_else(|| {
            let vertex = home.map_or(Vertex::at_home(account), |it| Vertex::ghost(account, it));
            upcoming(&self.free).iter().for_each(|&it| forest.graph().prefetch_vertex(it));
            let slot = match self.free.pop() {
                Some(slot) => {
                    forest.unblank(slot);
                    slot
                }
                None => forest.push(unused()),
            };
            forest.update(slot, witness, |it| *it = vertex);
            self.index.set(account, slot);
            self.made += u64::from(home.is_none());
            slot
        })
    }

    #[inline]
    pub fn note_if_unused(&mut self, forest: &Forest, slot: Slot) {
        let vertex = forest.graph().at(slot);
        if !(vertex.has_ends() || vertex.is_linked()) {
            self.emptied.push(slot);
        }
    }

    pub fn free(&mut self, forest: &mut Forest, slot: Slot, witness: &mut impl Witness) {
        self.index.remove(forest.graph().at(slot).id);
        forest.update(slot, witness, |it| it.set(Vertex::FREE, true));
        self.free.push(slot);
    }

    /// Call it as an epoch opens, before any slot is freed.
    pub fn note_size(&mut self) {
        self.most = self.most.max(self.len());
    }

    /// Whether so many slots have been freed that a scan for runs of at least `least` is worth its cost. A few accounts
    /// can keep all runs short, so the loss of the last one counts too.
    pub fn has_shrunk(&self, least: u32) -> bool {
        let (len, free) = (self.len(), self.free.len());
        let enough = (self.most / LOST_ONE_IN).max((len + free) / LOST_OF_SLOTS_ONE_IN);
        free >= least as usize && (len + enough < self.most || (len == 0 && self.kept > 0))
    }

    /// If so, shrinks the index, and lists those runs.
    pub fn shrink(&mut self, forest: &mut Forest, least: u32) -> Option<Unused> {
        self.has_shrunk(least).then(|| {
            (self.most, self.kept) = (self.len(), self.len());
            self.index.shrink();
            forest.unused(&mut self.free, least)
        })
    }
}

fn unused() -> Vertex {
    let mut vertex = Vertex::at_home(0);
    vertex.set(Vertex::FREE, true);
    vertex
}
