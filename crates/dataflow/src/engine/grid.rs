//! Relaying over a grid.
//!
//! A packet costs a machine far more than a byte does. So a seat with parcels for many others
//! sends them along its row, to be passed down the columns. Each seat then writes to about 2√N
//! others, in packets that are about √N times fuller, for the price of one more hop.

use tidewater_progress::Seat;

/// How many seats share a row or a column with any one.
pub(super) fn neighbours(seats: u32) -> u32 {
    2 * (columns(seats) - 1)
}

fn columns(seats: u32) -> u32 {
    (seats - 1).isqrt() + 1
}

pub(super) fn next_hop(seats: u32, from: Seat, to: Seat) -> Seat {
    let columns = columns(seats);
    let corner =
        |row_of: Seat, column_of: Seat| row_of.0 / columns * columns + column_of.0 % columns;
    match corner(from, to) {
        same_column if same_column == from.0 => to,
        along_row if along_row < seats => Seat(along_row),
        // The last row may be short. Then the other corner exists.
        _ => Seat(corner(to, from)),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_seat_is_two_hops_away_through_few_neighbours() {
        for seats in (2..70).chain([128, 1000]) {
            for from in (0..seats).map(Seat) {
                let mut neighbours = BTreeSet::new();
                for to in (0..seats).map(Seat).filter(|to| *to != from) {
                    let hop = next_hop(seats, from, to);
                    assert!(hop != from && hop.0 < seats);
                    assert!(hop == to || next_hop(seats, hop, to) == to);
                    neighbours.insert(hop);
                }
                assert!(neighbours.len() as u32 <= 2 * seats.isqrt() + 1);
            }
        }
    }
}
