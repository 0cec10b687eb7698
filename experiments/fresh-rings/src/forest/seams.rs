//! Keeps a forest's trees small. A link between two trees that are left apart is a *seam*.
//!
//! The trees that have seams are the vertices of an *upper* forest, which has no bounds. A link that joins or parts two
//! giants then relabels their trees there, and not their accounts.

use std::mem::{replace, take};

use foldhash::HashMap;

use super::Forest;
use crate::graph::Vertex;
use crate::table::mix;

/// A tree of `size` vertices that a sweep passes joins a neighbour with a chance of `EFFORT / size`.
const EFFORT: u64 = 64;

#[derive(Clone, Copy)]
pub struct Bounds {
    /// A new link merges a tree of up to this size into its neighbour at once.
    pub small: u32,
    /// A tree takes in other trees' lost vertices only while its size and their links add up to less than this.
    pub full: u32,
}

impl Bounds {
    pub const NONE: Self = Self { small: u32::MAX, full: u32::MAX };

    /// Two trees of this size are never merged.
    pub(super) fn heavy(self) -> u32 {
        self.full / 16
    }
}

pub struct Upper {
    pub forest: Forest,
    /// The tree that each of its vertices stands for, or 0.
    pub trees: Vec<u32>,
    free: Vec<u32>,
    cursor: usize,
}

impl Upper {
    pub(super) fn new() -> Self {
        let mut forest = Forest::new(Bounds::NONE);
        forest.weights.push(0);
        Self { forest, trees: vec![0], free: Vec::new(), cursor: 0 }
    }

    fn add(&mut self, tree: u32) -> u32 {
        let number = self.free.pop().unwrap_or_else(|| {
            self.forest.graph.vertices.push(Vertex::new(u64::MAX, 0, 0));
            self.forest.weights.push(0);
            self.trees.push(0);
            self.trees.len() as u32 - 1
        });
        self.trees[number as usize] = tree;
        number
    }
}

impl Forest {
    /// Adds up the changes to the number of seams between each two trees. A merged tree's go to its survivor.
    fn take_seams(&mut self, upper: &mut Upper) -> HashMap<(u32, u32), i64> {
        let mut seams = take(&mut self.seams);
        for at in 0..self.touched.len() {
            let tree = self.touched[at].0;
            let (it, forest) = (self.trees[tree as usize], &mut upper.forest);
            if it.is_merged && it.upper != 0 {
                for far in Vec::from_iter(forest.graph.neighbours(it.upper)) {
                    let (sum, other) = (forest.graph.sum(it.upper, far), upper.trees[far as usize]);
                    forest.set_sum(it.upper, far, sum, 0);
                    seams.push((tree, other, sum as i32));
                    // These may be its last seams, and cancel with others that have gone.
                    self.touch(other);
                }
            }
        }
        let mut sums = HashMap::default();
        for (a, b, delta) in seams.drain(..) {
            let (a, b) = (self.survivor(a), self.survivor(b));
            if a != b {
                *sums.entry((a.min(b), a.max(b))).or_default() += i64::from(delta);
            }
        }
        self.seams = seams;
        sums
    }

    /// Gives the upper forest the seams of this repair, and the totals of the trees that have any.
    pub(super) fn lift(&mut self) {
        let Some(mut upper) = self.upper.take() else { return self.seams.clear() };
        for ((a, b), delta) in self.take_seams(&mut upper).into_iter().filter(|it| it.1 != 0) {
            let [a, b] = [a, b].map(|tree| {
                let it = self.touch(tree);
                if it.upper == 0 {
                    it.upper = upper.add(tree);
                }
                it.upper
            });
            let old = upper.forest.graph.sum(a, b);
            upper.forest.set_sum(a, b, old, old + delta);
        }
        for &(tree, ..) in &self.touched {
            let it = &mut self.trees[tree as usize];
            let number = it.upper;
            if number == 0 {
                continue;
            } else if upper.forest.graph.at(number).degree() == 0 {
                (it.upper, upper.trees[number as usize]) = (0, 0);
                upper.free.push(number);
            }
            let flags = Vertex::SHARED * u8::from(it.shared > 0 && it.upper != 0);
            upper.forest.update(number, |forest| {
                forest.weights[number as usize] = it.sum;
                let vertex = forest.graph.at_mut(number);
                vertex.id = it.least;
                let others = vertex.flags & !Vertex::SHARED;
                if replace(&mut vertex.flags, others | flags) != others | flags {
                    forest.moved.push(number);
                }
            });
        }
        upper.forest.repair();
        self.upper = Some(upper);
    }

    /// Looks at one in `sweep` of the trees with seams, and has the next repair merge some into a neighbour.
    pub fn close_seams(&mut self, sweep: usize, epoch: u64) {
        let Some(mut upper) = self.upper.take() else { return };
        let mut members = Vec::new();
        for _ in 0..upper.trees.len().div_ceil(sweep) {
            upper.cursor = (upper.cursor + 1) % upper.trees.len();
            let tree = upper.trees[upper.cursor];
            let it = self.trees[tree as usize];
            if tree == 0
                || it.size >= self.bounds.heavy()
                || mix(it.sum ^ epoch) % u64::from(it.size) >= EFFORT
            {
                continue;
            }
            self.walk(tree, &mut members);
            let links = members.iter().flat_map(|&a| self.graph.neighbours(a).map(move |b| (a, b)));
            let seam = { links }.find(|link| {
                let other = self.graph.at(link.1).tree;
                other != tree && self.trees[other as usize].size >= it.size
            });
            if let Some(seam) = seam {
                self.bridges.push(seam);
                self.touch(tree).may_merge = true;
            }
        }
        self.upper = Some(upper);
    }
}
