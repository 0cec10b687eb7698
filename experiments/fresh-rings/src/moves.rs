//! Moves small open trees to a neighbour's shard, so that the top does not grow for ever. No answer depends on it.
//!
//! It runs as an epoch opens. The homes change first, and after a barrier the links follow them as ordinary rows.

use crate::forest::Forest;
use crate::graph::Vertex;
use crate::router::{Router, owner};
use crate::sharing::Sharing;
use crate::table::mix;
use crate::wire::{Kind, Packet, Row, deltas};

/// A tree of `size` vertices that a sweep passes moves with a chance of `EFFORT / size`, unless it is over `LARGEST`.
const EFFORT: u64 = 6;
const LARGEST: u32 = 256;

#[derive(Default)]
pub struct Moves {
    cursor: usize,
    /// The vertices whose home has changed, and whose links are still here.
    leaving: Vec<u32>,
    pub count: u64,
}

impl Moves {
    /// Looks at one in `sweep` of the trees, and gives some of them new homes.
    pub fn choose(
        &mut self,
        sweep: usize,
        router: &Router,
        forest: &mut Forest,
        sharing: &mut Sharing,
        out: &mut [Packet],
    ) {
        let mut members = Vec::new();
        for _ in 0..forest.trees.len().div_ceil(sweep) {
            self.cursor = (self.cursor + 1) % forest.trees.len();
            let tree = forest.trees[self.cursor];
            let roll = mix(tree.sum ^ router.epoch);
            if tree.shared == 0 || tree.size > LARGEST || roll % u64::from(tree.size) >= EFFORT {
                continue;
            }
            forest.walk(self.cursor as u32, &mut members);
            let at = |number: u32| forest.graph.at(number);
            let neighbour = members.iter().find_map(|&it| match at(it).home {
                home if home == router.me => sharing.ghost_shards(at(it), it).next(),
                home => (router.hubs.get(at(it).id) == 0).then_some(home),
            });
            members.retain(|&it| at(it).home == router.me);
            let is_pinned = members.iter().any(|&it| at(it).is(Vertex::HUB | Vertex::NEGATIVE));
            let Some(home) = neighbour.filter(|_| !is_pinned) else { continue };
            for &number in &members {
                let vertex = *forest.graph.at(number);
                out[owner(vertex.id, out.len() - 1)].push(Kind::Moved, (vertex.id, home));
                for shard in sharing.ghost_shards(&vertex, number) {
                    out[shard as usize].push(Kind::Rehome, (vertex.id, home));
                }
                sharing.rehome(forest, number, home);
            }
            self.leaving.extend(&members);
        }
        self.count += self.leaving.len() as u64;
    }

    /// Sends the links of the vertices that have left, and notes their ends as `emptied`.
    pub fn send_links(
        &mut self,
        router: &Router,
        forest: &mut Forest,
        emptied: &mut Vec<u32>,
        out: &mut [Packet],
    ) {
        for (at, &near) in self.leaving.iter().enumerate() {
            self.leaving.get(at + 12).inspect(|&&it| forest.prefetch_vertex(it));
            self.leaving.get(at + 8).inspect(|&&it| forest.graph.prefetch_list(it, 0));
            self.leaving.get(at + 4).inspect(|&&it| forest.graph.prefetch_neighbours(it));
            while let Some(far) = { forest.graph.neighbours(near).next() } {
                let (a, b) = (*forest.graph.at(near), *forest.graph.at(far));
                let (key, other) =
                    if router.row(a.id, b.id, 1).key == a.id { (a, b) } else { (b, a) };
                let sum = forest.graph.sum(near, far);
                for delta in deltas(sum) {
                    let row = Row { key: key.id, far: other.id, delta, home: other.home };
                    out[key.home as usize].push(Kind::Apply, row);
                }
                forest.set_sum(near, far, sum, 0);
                emptied.extend((!forest.graph.at(far).is_linked()).then_some(far));
            }
        }
        emptied.append(&mut self.leaving);
    }
}
