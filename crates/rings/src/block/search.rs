//! Breadth-first searches along the inner links of a block.

use smallvec::{SmallVec, smallvec};

use super::graph::Graph;
use crate::ids::{Label, Slot};
use crate::map::Map;

/// Some vertices. Most segments that split off or move have very few.
pub type Slots = SmallVec<[Slot; 16]>;

/// What became of a segment that has just lost the link between two vertices.
pub enum Outcome {
    Connected,
    /// These are all the vertices of one side, which is the smaller or not much larger.
    Split(Slots),
    /// The allowance ran out first.
    Unknown,
}

/// Every vertex that inner links connect to one of `roots`, nearest first.
pub fn reach(graph: &mut Graph, roots: &[Slot]) -> Slots {
    search_tree(graph, roots, |_| {})
}

/// Like [`reach`], and for each vertex after the roots, tells the position of the one that led to it.
fn search_tree(graph: &mut Graph, roots: &[Slot], mut parent: impl FnMut(usize)) -> Slots {
    let mut found = Slots::from_slice(roots);
    roots.iter().for_each(|&root| _ = graph.mark(root, 1));
    let mut position = 0;
    while let Some(&slot) = found.get(position) {
        for number in 0..graph.inner_degree(slot) {
            let far = graph.neighbour(slot, number);
            if graph.mark(far, 1) == 0 {
                found.push(far);
                parent(position);
            }
        }
        position += 1;
    }
    graph.unmark(&found);
    found
}

/// Searches from both `ends` by turns, until the searches meet or one runs out of vertices. So the
/// cost, which comes out of `allowance`, is about twice the weight of the smaller side.
pub fn from_both_ends(graph: &mut Graph, ends: [Slot; 2], allowance: &mut u64) -> Outcome {
    if let Some(leaf) = ends.into_iter().find(|&end| graph.inner_degree(end) == 0) {
        return Outcome::Split(smallvec![leaf]);
    }
    let mut sides = [1, 2].map(|mark| Side::new(graph, ends[usize::from(mark - 1)], mark));
    let outcome = loop {
        let turn = usize::from(sides[0].cost_after_next(graph) > sides[1].cost_after_next(graph));
        let side = &mut sides[turn];
        let Some(left) = allowance.checked_sub(side.cost_after_next(graph) - side.cost) else {
            break Outcome::Unknown;
        };
        *allowance = left;
        if side.meets_the_other(graph) {
            break Outcome::Connected;
        } else if side.done == side.found.len() {
            break Outcome::Split(side.found.clone());
        }
    };
    sides.iter().for_each(|side| graph.unmark(&side.found));
    outcome
}

struct Side {
    mark: u8,
    found: Slots,
    /// How many of those have had their links followed. Some have not.
    done: usize,
    cost: u64,
}

impl Side {
    fn new(graph: &mut Graph, start: Slot, mark: u8) -> Self {
        graph.mark(start, mark);
        Self { mark, found: smallvec![start], done: 0, cost: 0 }
    }

    #[inline]
    fn cost_after_next(&self, graph: &Graph) -> u64 {
        self.cost + 1 + graph.inner_degree(self.found[self.done]) as u64
    }

    /// Follows the links of one more vertex.
    #[inline]
    fn meets_the_other(&mut self, graph: &mut Graph) -> bool {
        let slot = self.found[self.done];
        (self.cost, self.done) = (self.cost_after_next(graph), self.done + 1);
        graph.prefetch_neighbours(slot);
        (0..graph.inner_degree(slot)).any(|number| {
            let far = graph.neighbour(slot, number);
            let old = graph.mark(far, self.mark);
            if old == 0 {
                self.found.push(far);
            }
            old != 0 && old != self.mark
        })
    }
}

/// Cuts a spanning tree of `root`'s segment into connected parts that weigh at most `most`, or are
/// single vertices. Returns all but the part with `root`.
pub fn partition(graph: &mut Graph, root: Slot, most: u32) -> Vec<Vec<Slot>> {
    let mut parents = vec![0];
    let order = search_tree(graph, &[root], |parent| parents.push(parent));
    let mut weights: Vec<u32> = order.iter().map(|&slot| 1 + graph.degree(slot)).collect();
    // By position: 1 more than the number of the part that starts there, or 0.
    let (mut starts, mut parts) = (vec![0; order.len()], Vec::new());
    let mut positions: Vec<usize> = (1..order.len()).collect();
    for children in positions.chunk_by_mut(|&a, &b| parents[a] == parents[b]).rev() {
        // The lightest subtrees stay with their parent, so that those which are cut off are large.
        children.sort_unstable_by_key(|&child| weights[child]);
        for &child in &*children {
            if weights[parents[child]] + weights[child] <= most {
                weights[parents[child]] += weights[child];
            } else {
                parts.push(Vec::new());
                starts[child] = parts.len();
            }
        }
    }
    for (position, &slot) in order.iter().enumerate() {
        if starts[position] == 0 {
            starts[position] = starts[parents[position]];
        }
        if let Some(part) = starts[position].checked_sub(1) {
            parts[part].push(slot);
        }
    }
    parts
}

/// Finds the connected parts of the segments that are `chosen`, and returns them by segment.
pub fn components(graph: &mut Graph, chosen: impl Fn(Label) -> bool) -> Map<Label, Vec<Slots>> {
    let (mut is_seen, mut parts) =
        (vec![false; graph.slots() as usize], Map::<_, Vec<_>>::default());
    for slot in 0..graph.slots() {
        if !is_seen[slot as usize] && graph.is_used(slot) && chosen(graph.label(slot)) {
            let part = reach(graph, &[slot]);
            part.iter().for_each(|&slot| is_seen[slot as usize] = true);
            parts.entry(graph.label(slot)).or_default().push(part);
        }
    }
    parts
}
