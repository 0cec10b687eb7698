//! The top level: a forest whose vertices are the shards' open trees. It lasts from one epoch to the next.

use crate::forest::Forest;
use crate::graph::Vertex;
use crate::wire::{Kind, Packet};

pub struct Top {
    pub forest: Forest,
}

impl Top {
    pub fn new() -> Self {
        Self { forest: Forest::new() }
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

    pub fn repair(&mut self) {
        self.forest.repair();
        self.forest.touched.clear();
    }
}
