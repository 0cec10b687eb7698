//! The top level: a forest whose vertices are the shards' open trees. It lasts from one epoch to the next.

use crate::forest::{Bounds, Forest};
use crate::graph::Vertex;
use crate::wire::{Kind, Packet};

/// Before the close, a repair waits until it has a message for so many of the vertices that the last one placed.
const PLACED_A_MESSAGE: u64 = 2;

pub struct Top {
    pub forest: Forest,
    /// The messages since the last repair, and the vertices that it placed.
    heard: u64,
    cost: u64,
}

impl Top {
    pub fn new(bounds: Bounds) -> Self {
        Self { forest: Forest::new(bounds), heard: 0, cost: 0 }
    }

    fn make_room(&mut self, label: u32) {
        if self.forest.weights.len() <= label as usize {
            self.forest.graph.vertices.resize(label as usize + 1, Vertex::new(u64::MAX, 0, 0));
            self.forest.weights.resize(label as usize + 1, 0);
        }
    }

    pub fn receive(&mut self, inbox: &Packet) {
        let totals = inbox.read::<(u32, (u64, u64))>(Kind::Totals);
        let edges = inbox.read::<((u32, u32), i8)>(Kind::Edge);
        let labels = totals.iter().map(|it| it.0).chain(edges.iter().map(|it| it.0.0.max(it.0.1)));
        self.make_room(labels.max().unwrap_or(0));
        self.heard += (totals.len() + edges.len()) as u64;
        let forest = &mut self.forest;
        for (at, &(label, (sum, least))) in totals.iter().enumerate() {
            totals.get(at + 16).inspect(|it| forest.prefetch_vertex(it.0));
            totals.get(at + 8).inspect(|it| forest.prefetch_tree(it.0));
            forest.update(label, |it| {
                (it.weights[label as usize], it.graph.at_mut(label).id) = (sum, least);
            });
        }
        for (at, &((a, b), delta)) in edges.iter().enumerate() {
            if let Some(&((a, b), _)) = edges.get(at + 16) {
                [a, b].into_iter().for_each(|it| forest.graph.prefetch_vertex(it));
            }
            if let Some(&((a, b), _)) = edges.get(at + 8) {
                forest.graph.prefetch_list(a, b);
                forest.graph.prefetch_list(b, a);
            }
            let old = forest.graph.sum(a, b);
            forest.set_sum(a, b, old, old + i64::from(delta));
        }
    }

    pub fn repair(&mut self, has_closed: bool) {
        if has_closed || PLACED_A_MESSAGE * self.heard >= self.cost {
            let placed = self.forest.placed();
            self.forest.repair();
            self.forest.touched.clear();
            self.forest.upper.iter_mut().for_each(|it| it.forest.touched.clear());
            (self.heard, self.cost) = (0, self.forest.placed() - placed);
        }
    }
}
