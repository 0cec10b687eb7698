//! Applies some reports to a forest of labels, in an order that lets their memory be fetched ahead.

use super::messages::ToTop;
use crate::fetch::push_if;
use crate::forest::{Forest, Totals, Witness};
use crate::ids::{Label, Slot};

/// So many messages are prefetched together.
const GROUP: usize = 128;

/// Some reports by slot. The edges that come are apart from those that go.
#[derive(Default)]
pub struct Batch {
    weighed: Vec<(u32, Totals)>,
    added: Vec<(u32, u32, i8)>,
    removed: Vec<(u32, u32, i8)>,
}

impl Batch {
    pub fn add(&mut self, messages: &[ToTop], mut slot_of: impl FnMut(Label) -> Slot) {
        for message in messages {
            match *message {
                ToTop::Totals { label, totals } => {
                    self.weighed.push((slot_of(label), totals));
                }
                ToTop::Edge { a, b, delta } => {
                    let edge = (slot_of(a), slot_of(b), delta);
                    push_if(&mut self.added, delta > 0, edge);
                    push_if(&mut self.removed, delta < 0, edge);
                }
            }
        }
    }

    /// A label with a `giant`'s accounts stays in a tree even with no edge.
    pub fn weigh(&mut self, forest: &mut Forest, giant: u64, witness: &mut impl Witness) {
        for group in self.weighed.chunks(GROUP) {
            group.iter().for_each(|it| forest.prefetch_to_weigh(it.0));
            group.iter().for_each(|it| forest.prefetch_tree_of(it.0));
            for &(slot, totals) in group {
                forest.weigh(slot, totals, totals.accounts >= giant, witness);
            }
        }
        self.weighed.clear();
    }

    pub fn link(&mut self, forest: &mut Forest, witness: &mut impl Witness) {
        for group in self.added.chunks(GROUP).chain(self.removed.chunks(GROUP)) {
            let graph = forest.graph();
            for &(a, b, _) in group {
                graph.prefetch_vertex(a);
                graph.prefetch_vertex(b);
            }
            group.iter().for_each(|&(a, b, _)| graph.prefetch_link(a, b));
            group.iter().for_each(|&(a, b, delta)| _ = forest.add(a, b, delta.into(), witness));
        }
        self.added.clear();
        self.removed.clear();
    }
}
