//! The slots of a middle's ghosts. A ghost has one only while it has an edge, so at a cut any without edges are free.

use crate::fetch::upcoming;
use crate::forest::Forest;
use crate::ids::{Home, Label, Slot};
use crate::numbering::{LabelColumn, LabelSlice};
use crate::table::Table;
use crate::top::{Labels, Slots};

pub struct GhostSlots {
    by_label: Table<Slot>,
    free: Vec<Slot>,
    /// Among these is every ghost that has no edge.
    pub doubted: Vec<Slot>,
}

/// The label that a ghost's slot last had.
#[inline]
pub fn name(names: LabelSlice, slot: Slot) -> Label {
    names.get(slot).expect("every ghost has a label")
}

impl GhostSlots {
    /// `names` has the label that each slot for ghosts last had.
    pub fn of(forest: &Forest, labels: Labels, names: LabelSlice) -> Self {
        let mut it = Self { by_label: Table::new(0), free: Vec::new(), doubted: Vec::new() };
        for slot in labels.of_ghosts() {
            match forest.graph().at(slot).has_ends() {
                true => it.by_label.set(name(names, slot).bits(), slot),
                false => it.free.push(slot),
            }
        }
        it
    }

    /// How many are in use, and how many are free.
    #[cfg(test)]
    pub fn counts(&self) -> [usize; 2] {
        [self.by_label.len(), self.free.len()]
    }

    #[inline]
    pub fn prefetch(&self, label: Label) {
        self.by_label.prefetch(label.bits());
    }

    #[inline]
    pub fn get_or_add(
        &mut self,
        (label, home): (Label, Home),
        (pages, names): (&mut LabelColumn, &mut LabelColumn),
        forest: &mut Forest,
    ) -> Slot {
        if let slot @ 1.. = self.by_label.get(label.bits()) {
            return slot;
        }
        if self.free.is_empty() {
            let slots = Slots::add_ghosts(pages, forest);
            names.grow_to(slots.end);
            self.free.extend(slots.rev());
        }
        for &soon in upcoming(&self.free) {
            forest.graph().prefetch_vertex(soon);
            names.prefetch_to_write(soon);
        }
        let slot = self.free.pop().expect("a page has been added");
        names.set(slot, Some(label));
        forest.update(slot, &mut (), |it| it.set_home(Some(home)));
        self.by_label.set(label.bits(), slot);
        self.doubted.push(slot);
        slot
    }

    /// Frees the ghosts that have no edge. Their homes must have been told of that.
    pub fn free_unused(&mut self, forest: &Forest, names: LabelSlice) {
        self.doubted.retain(|&it| !forest.graph().at(it).has_ends());
        self.doubted.iter().for_each(|&it| self.prefetch(name(names, it)));
        for slot in self.doubted.drain(..) {
            let label = name(names, slot).bits();
            if self.by_label.get(label) == slot {
                self.by_label.remove(label);
                self.free.push(slot);
            }
        }
    }
}
