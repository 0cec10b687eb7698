//! Frees a shard's accounts and gives them other homes, while no row is on its way, and then sends their links after them.

use smallvec::SmallVec;

use super::{Derived, Shard, Witness};
use crate::fetch::GROUP;
use crate::graph::Vertex;
use crate::ids::{Home, Slot};
use crate::message::{Message, Row};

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
