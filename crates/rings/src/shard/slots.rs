//! Which slot each account has on this worker, and which slots are free. One scan of the graph rebuilds all of it.

use crate::fetch::upcoming;
use crate::forest::{Forest, Witness};
use crate::graph::Vertex;
use crate::ids::{Home, Slot};
use crate::table::Table;

pub struct Slots {
    index: Table<Slot>,
    free: Vec<Slot>,
    /// The vertices that may have no use left. They are freed as the next epoch opens.
    pub emptied: Vec<Slot>,
    /// How many accounts have been given their vertex here.
    pub made: u64,
}

impl Slots {
    pub fn of(forest: &Forest, secret: u64) -> Self {
        let (graph, index) = (forest.graph(), Table::new(secret));
        let mut slots = Self { index, free: Vec::new(), emptied: Vec::new(), made: 0 };
        let end = graph.len();
        slots.index.reserve(end as usize);
        for slot in (1..end).rev() {
            if let Some(ahead) = slot.checked_sub(16) {
                slots.index.prefetch(graph.at(ahead).id);
            }
            let vertex = graph.at(slot);
            if vertex.is(Vertex::FREE) {
                slots.free.push(slot);
            } else {
                slots.index.set(vertex.id, slot);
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
                Some(slot) => slot,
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
}

fn unused() -> Vertex {
    let mut vertex = Vertex::at_home(0);
    vertex.set(Vertex::FREE, true);
    vertex
}
