//! Makes zeros of the long runs that a forest does not use, so that their memory can go back to the system.
//!
//! Nothing moves, and no column gets shorter. So every slot and tree that a journal names can still be read.

use std::ops::Range;

use fixedbitset::FixedBitSet;

use super::level::Level;

#[derive(Clone, Copy)]
enum Column {
    Vertices,
    Trees,
    Lists,
}

/// What has yet to be blanked. Until all has been, no vertex or link may be added, and no repair begun.
pub struct Unused(Vec<(Column, Range<u32>)>);

/// Sorts some `free` numbers below `end`, so that the least is taken first. Returns each run of at least `least`.
fn runs(free: &mut Vec<u32>, end: usize, least: u32) -> Vec<Range<u32>> {
    let mut set = FixedBitSet::with_capacity(end);
    set.extend(free.iter().map(|&it| it as usize));
    *free = set.ones().rev().map(|it| it as u32).collect();
    let runs = free.chunk_by(|a, b| *a == b + 1).filter(|it| it.len() >= least as usize);
    runs.map(|it| it[it.len() - 1]..it[0] + 1).collect()
}

impl Unused {
    pub(super) fn of(level: &mut Level, free_slots: &mut Vec<u32>, least: u32) -> Self {
        let slots = runs(free_slots, level.graph.len() as usize, least);
        let trees = runs(&mut level.work.free_trees, level.trees.len(), least);
        let lists = level.graph.join_unused_lists(least);
        let all = [(Column::Vertices, slots), (Column::Trees, trees), (Column::Lists, lists)];
        Self(
            all.into_iter()
                .flat_map(|(of, runs)| runs.into_iter().map(move |it| (of, it)))
                .collect(),
        )
    }

    /// Blanks about so many elements, and returns whether it has finished.
    pub(super) fn blank_some(&mut self, level: &mut Level, most: u32) -> bool {
        let Some((column, run)) = self.0.pop() else {
            level.graph.release_zeros();
            level.trees.release_zeros();
            return true;
        };
        // No pair of slots is parted.
        let end = run.end.min(run.start.saturating_add(most + 1) & !1);
        self.0.extend((end < run.end).then_some((column, end..run.end)));
        let some = run.start..end;
        match column {
            Column::Vertices => level.graph.blank(some),
            Column::Lists => level.graph.blank_lists(some),
            Column::Trees => {
                assert!(some.clone().map(|it| level.tree(it)).all(|it| it.size | it.label == 0));
                level.trees.zero(some);
            }
        }
        false
    }
}
