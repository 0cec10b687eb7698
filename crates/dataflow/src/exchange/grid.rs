//! Relaying over a grid.
//!
//! A packet costs a machine far more than a byte does. So a rank with frames for many others
//! sends them along its row, to be passed down the columns. Each rank then writes to about 2√N
//! others, in packets that are about √N times fuller, for the price of one more hop.
//!
//! A relayed frame earns credit on its first hop only when it leaves on its second. That cannot
//! deadlock, because hops are taken in one order: a first hop never waits for another of its kind.

use tidewater_progress::Rank;

/// How many ranks share a row or a column with any one.
pub(crate) fn neighbours(ranks: u32) -> u32 {
    2 * (columns(ranks) - 1)
}

fn columns(ranks: u32) -> u32 {
    (ranks - 1).isqrt() + 1
}

pub(super) fn next_hop(ranks: u32, from: Rank, to: Rank) -> Rank {
    let columns = columns(ranks);
    let corner =
        |row_of: Rank, column_of: Rank| row_of.0 / columns * columns + column_of.0 % columns;
    match corner(from, to) {
        same_column if same_column == from.0 => to,
        along_row if along_row < ranks => Rank(along_row),
        // The last row may be short. Then the other corner exists.
        _ => Rank(corner(to, from)),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_rank_is_two_hops_away_through_few_neighbours() {
        for ranks in (2..70).chain([128, 1000]) {
            for from in (0..ranks).map(Rank) {
                let mut neighbours = BTreeSet::new();
                for to in (0..ranks).map(Rank).filter(|to| *to != from) {
                    let hop = next_hop(ranks, from, to);
                    assert!(hop != from && hop.0 < ranks);
                    assert!(hop == to || next_hop(ranks, hop, to) == to);
                    neighbours.insert(hop);
                }
                assert!(neighbours.len() as u32 <= 2 * ranks.isqrt() + 1);
            }
        }
    }

    #[test]
    fn no_hops_can_wait_for_each_other_in_a_circle() {
        for ranks in 2..100 {
            let columns = columns(ranks);
            let kind = |from: Rank, to: Rank| {
                let is_in_full_row = from.0 / columns < ranks / columns;
                (is_in_full_row, from.0 % columns == to.0 % columns)
            };
            for (from, to) in (0..ranks * ranks).map(|it| (Rank(it / ranks), Rank(it % ranks))) {
                let relay = next_hop(ranks, from, to);
                assert!(relay == to || kind(from, relay) < kind(relay, to));
            }
        }
    }
}
