//! Gives the upper forest the seams of a repair, and the totals of the trees that have any.
//!
//! Afterwards the sum of a link in the upper forest is the number of live links between its two trees.

use foldhash::fast::FixedState;
use hashbrown::HashMap;

use super::budget::Cursor;
use super::level::{Level, Weight};
use super::tree::{Totals, Tree};
use super::witness::Witness;
use crate::graph::Vertex;

#[derive(Clone, Copy, Default)]
enum Step {
    #[default]
    Inherit,
    AddUp,
    Link,
    Weigh,
}

/// How far that has got, and the upper forest's free slots.
#[derive(Default)]
pub struct Lift {
    step: Step,
    cursor: Cursor,
    sums: HashMap<(u32, u32), i64, FixedState>,
    changes: Vec<((u32, u32), i64)>,
    free: Vec<u32>,
}

impl Lift {
    pub fn of(upper: &Level) -> Self {
        let slots = (1..upper.weights.len() as u32).rev();
        let free = slots.filter(|&it| upper.stands_for[it as usize] == 0).collect();
        Self { free, ..Self::default() }
    }

    /// Returns `None` if the budget was spent first.
    pub fn run(
        &mut self,
        lower: &mut Level,
        upper: &mut Level,
        budget: &mut usize,
        witness: &mut impl Witness,
    ) -> Option<()> {
        let Self { step, cursor, sums, changes, free } = self;
        loop {
            *step = match *step {
                Step::Inherit => {
                    cursor.run(budget, |at| {
                        let tree = *lower.work.seamed.get(at)?;
                        Some(inherit(tree, lower, upper, witness))
                    })?;
                    Step::AddUp
                }
                Step::AddUp => {
                    cursor.run(budget, |at| {
                        let &(a, b, delta) = lower.work.seams.get(at)?;
                        let (a, b) = (lower.survivor(a), lower.survivor(b));
                        if a != b {
                            *sums.entry((a.min(b), a.max(b))).or_default() += i64::from(delta);
                        }
                        Some(1)
                    })?;
                    *changes = std::mem::take(sums).into_iter().filter(|it| it.1 != 0).collect();
                    Step::Link
                }
                Step::Link => {
                    cursor.run(budget, |at| {
                        let &((a, b), delta) = changes.get(at)?;
                        let [a, b] = [a, b].map(|it| slot_of(it, lower, upper, free, witness));
                        upper.add(a, b, delta);
                        Some(6)
                    })?;
                    *changes = Vec::new();
                    Step::Weigh
                }
                Step::Weigh => {
                    cursor.run(budget, |at| {
                        let tree = *lower.work.seamed.get(at)?;
                        Some(weigh(tree, lower, upper, free, witness))
                    })?;
                    *step = Step::Inherit;
                    return Some(());
                }
            };
        }
    }
}

/// A merged tree's seams go to its survivor.
fn inherit(tree: u32, lower: &mut Level, upper: &mut Level, witness: &mut impl Witness) -> usize {
    let it = *lower.tree(tree);
    if !it.is(Tree::MERGED) {
        return 1;
    }
    let ends = Vec::from_iter(upper.graph.ends(it.upper));
    for &(far, sum) in &ends {
        let other = upper.stands_for[far as usize];
        upper.add(it.upper, far, -sum);
        lower.work.seams.push((tree, other, i32::try_from(sum).expect("seams fit in 31 bits")));
        // These may be its last seams, and cancel with others that have gone.
        lower.touch(other, witness);
    }
    1 + 4 * ends.len()
}

/// A tree's vertex in the upper forest, which it gets if it has none.
fn slot_of(
    tree: u32,
    lower: &mut Level,
    upper: &mut Level,
    free: &mut Vec<u32>,
    witness: &mut impl Witness,
) -> u32 {
    let mut slot = lower.touch(tree, witness).upper;
    if slot == 0 {
        slot = free.pop().unwrap_or_else(|| upper.push_weighed());
        lower.trees.at_mut(tree).upper = slot;
        lower.work.seamed.push(tree);
        *upper.stands_for.at_mut(slot) = tree;
    }
    slot
}

fn weigh(
    tree: u32,
    lower: &mut Level,
    upper: &mut Level,
    free: &mut Vec<u32>,
    witness: &mut impl Witness,
) -> usize {
    let it = *lower.tree(tree);
    let mut vertex = *upper.graph.at(it.upper);
    let has_seams = vertex.degree() > 0;
    let totals = if has_seams { it.totals() } else { Totals::NONE };
    if !has_seams {
        lower.trees.at_mut(tree).upper = 0;
        *upper.stands_for.at_mut(it.upper) = 0;
        free.push(it.upper);
    }
    vertex.id = totals.least;
    vertex.set(Vertex::SHARED, has_seams && it.shared > 0);
    upper.replace(it.upper, vertex, Some(Weight::new(totals)), witness);
    4
}
