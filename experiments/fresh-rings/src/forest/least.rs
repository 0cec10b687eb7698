//! Finds a tree's smallest id again, once that account has left it.

use std::mem::take;

use super::Forest;

/// So many vertices share one lower bound on their ids.
const CHUNK: usize = 256;

impl Forest {
    /// Call it for a vertex that is in a tree, or about to be.
    pub(super) fn lower_floor(&mut self, number: u32) {
        let chunk = number as usize / CHUNK;
        if self.floors.len() <= chunk {
            self.floors.resize(chunk + 1, u64::MAX);
        }
        self.floors[chunk] = self.floors[chunk].min(self.graph.at(number).id);
    }

    pub(super) fn find_least(&mut self, tree: u32) -> u64 {
        self.scan_for_least(tree).unwrap_or_else(|| self.walk_for_least(tree))
    }

    /// Finds a large tree's smallest id in the few chunks that could hold it, unless a walk would be cheaper.
    fn scan_for_least(&mut self, tree: u32) -> Option<u64> {
        let it = self.trees[tree as usize];
        let mut budget = (8 * it.size as usize).checked_sub(self.floors.len() + 8 * CHUNK)?;
        let mut least = self.graph.at(it.root).id;
        for (floor, chunk) in self.floors.iter_mut().zip(self.graph.vertices.chunks(CHUNK)) {
            if *floor < least {
                budget = budget.checked_sub(CHUNK)?;
                let placed = chunk.iter().filter(|it| it.tree != 0);
                *floor = placed.fold(u64::MAX, |floor, it| floor.min(it.id));
                let members = chunk.iter().filter(|it| it.tree == tree);
                least = members.fold(least, |least, it| least.min(it.id));
            }
        }
        Some(least)
    }

    fn walk_for_least(&mut self, tree: u32) -> u64 {
        let mut members = take(&mut self.queue);
        self.walk(tree, &mut members);
        let least = members.drain(..).fold(u64::MAX, |least, it| least.min(self.graph.at(it).id));
        self.queue = members;
        least
    }
}
