//! Frees a shard's accounts and gives them other homes, before it takes an epoch's rows, and then sends their links after them.

use fixedbitset::FixedBitSet;
use smallvec::SmallVec;

use super::{Derived, Shard, Witness};
use crate::fetch::GROUP;
use crate::forest::Unused;
use crate::graph::Vertex;
use crate::ids::{Home, Slot};
use crate::message::{Message, Row};

impl Shard<'_> {
    /// Returns the vertices that the last epoch may have left unused, each once.
    pub fn begin_epoch(&mut self) -> Vec<Slot> {
        let Derived { slots, sharing, counts, .. } = &mut *self.derived;
        sharing.begin_epoch();
        slots.note_size();
        (*counts, slots.made) = Default::default();
        let mut emptied = std::mem::take(&mut slots.emptied);
        let mut seen =
            FixedBitSet::with_capacity(emptied.iter().max().map_or(0, |&it| it as usize + 1));
        emptied.retain(|&it| !seen.put(it as usize));
        emptied
    }

    /// Lists those of these vertices that have no link and no ghost, and tells others that they are about to be freed.
    pub fn give_up(&mut self, slots: &[Slot], unused: &mut Vec<Slot>, out: &mut Vec<Message>) {
        slots.iter().for_each(|&it| self.forest.graph().prefetch_vertex(it));
        for &slot in slots {
            let (vertex, is_free) =
                (*self.forest.graph().at(slot), self.forest.graph().is_free(slot));
            if vertex.has_ends() || vertex.is_linked() || vertex.is(Vertex::SPARE) || is_free {
                continue;
            }
            unused.push(slot);
            if vertex.home().is_none() {
                out.push(Message::Left { account: vertex.id, home: None });
            }
            if vertex.is(Vertex::HUB) {
                self.announce_hub(vertex.id, None, out);
            }
        }
    }

    /// Frees vertices that have been given up.
    pub fn free(&mut self, slots: &[Slot], witness: &mut impl Witness) {
        for group in slots.chunks(GROUP) {
            let graph = self.forest.graph();
            group.iter().for_each(|&it| graph.prefetch_vertex(it));
            group.iter().for_each(|&it| self.prefetch_slot(graph.at(it).id));
            group.iter().for_each(|&it| self.derived.slots.free(&mut self.forest, it, witness));
        }
    }

    pub fn has_shrunk(&self) -> bool {
        self.derived.slots.has_shrunk(self.saved.limits.blanked)
    }

    /// What it no longer uses, if it has shrunk by enough to give that memory back.
    pub fn shrink(&mut self) -> Option<Unused> {
        self.derived.slots.shrink(&mut self.forest, self.saved.limits.blanked)
    }

    /// Gives back a step's worth of that, and returns whether it has finished.
    pub fn give_back(&mut self, unused: &mut Unused) -> bool {
        let has_finished = self.forest.blank_some(unused, self.saved.limits.step as u32);
        if has_finished {
            self.derived.sharing.release_zeros();
            self.ghosts.release_zeros();
        }
        has_finished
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

    /// The same, for vertices that are here.
    pub fn rehome_slots(&mut self, homes: &[(Slot, Home)], witness: &mut impl Witness) {
        for group in homes.chunks(GROUP) {
            let slots = group.iter().map(|it| it.0);
            self.derived.sharing.prefetch_all(&self.forest, &self.ghosts, slots);
            group.iter().for_each(|&(slot, home)| self.rehome_slot(slot, home, witness));
        }
    }

    fn rehome_slot(&mut self, slot: Slot, home: Home, witness: &mut impl Witness) {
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
