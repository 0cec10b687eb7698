//! A workload seen as links with lifetimes, instead of as changes.
//!
//! A generated remove matches an earlier add, and a negated window never holds a link that another
//! window holds. So a link exists exactly while one of its spans does.

use std::ops::Range;

use rayon::prelude::*;

use crate::Workload;
use crate::window::Window;

/// A link between two nodes that exists in epochs `born..gone`, counted from the block's first.
#[derive(Clone, Copy)]
pub(super) struct Span {
    pub ends: [u32; 2],
    pub born: u16,
    pub gone: u16,
}

impl Span {
    pub fn covers(&self, epochs: &Range<u16>) -> bool {
        self.born <= epochs.start && epochs.end <= self.gone
    }

    /// Whether the link exists in some of these epochs but not in all.
    pub fn changes_in(&self, epochs: &Range<u16>) -> bool {
        self.born < epochs.end && epochs.start < self.gone && !self.covers(epochs)
    }
}

/// Calls `visit`, from many threads, with each link that exists throughout `epochs`.
pub(super) fn for_each_lasting(
    workload: &Workload,
    epochs: &Range<u64>,
    visit: impl Fn(u32, u32) + Sync,
) {
    workload.positive_windows().into_par_iter().for_each(|window| {
        let items = window.live(epochs.end - 1).start..window.live(epochs.start).end;
        items.into_par_iter().for_each(|item| {
            window.links(item, &mut |from, to| visit(from as u32, to as u32));
        });
    });
}

/// Every other link that exists in any of `epochs`, as `rewrite` leaves it.
pub(super) fn changing(
    workload: &Workload,
    epochs: &Range<u64>,
    rewrite: impl Fn(Span) -> Option<Span> + Sync,
) -> Vec<Span> {
    let of_window = |window: &Window| changing_in_window(window, epochs, &rewrite);
    workload.positive_windows().into_par_iter().flat_map(of_window).flatten_iter().collect()
}

fn changing_in_window(
    window: &Window,
    epochs: &Range<u64>,
    rewrite: &(impl Fn(Span) -> Option<Span> + Sync),
) -> Vec<Vec<Span>> {
    let live: Vec<Range<i64>> = epochs.clone().map(|epoch| window.live(epoch)).collect();
    let (first, last) = (&live[0], &live[live.len() - 1]);
    let expiring = first.start..last.start.min(first.end);
    let arriving = first.end..last.end;
    let add_item = |mut spans: Vec<Span>, item: i64| {
        let born = live.partition_point(|live| live.end <= item) as u16;
        let gone = live.partition_point(|live| live.start <= item) as u16;
        if born < gone {
            window.links(item, &mut |from, to| {
                spans.extend(rewrite(Span { ends: [from as u32, to as u32], born, gone }));
            });
        }
        spans
    };
    expiring.into_par_iter().chain(arriving).fold(Vec::new, add_item).collect()
}
