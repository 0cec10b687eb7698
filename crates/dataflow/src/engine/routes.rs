//! Where this seat sends a parcel next.
//!
//! A packet costs a machine far more than a byte does. In a large cluster, seats are therefore
//! laid out on a grid, and a parcel goes along its row and then down a column. Each seat talks to
//! about 2√N others, in packets that are about √N times fuller, for the price of one more hop.

use std::sync::Arc;

use tidewater_progress::{Seat, WorkerId};

use super::Setup;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Destination {
    /// The mailbox of a local worker.
    Slot(usize),
    /// Another seat, which has the worker or will pass the parcel on.
    Hop(Seat),
}

/// Cheap to clone, and clones can be recognised.
#[derive(Clone, Default)]
pub(crate) struct Routes {
    local: Arc<[WorkerId]>,
    /// Each distinct destination.
    pub destinations: Arc<[Destination]>,
    /// For each worker, an index into `destinations`.
    pub by_worker: Arc<[u32]>,
}

impl Routes {
    pub fn new(setup: &Setup, relay: bool) -> Self {
        let (mut local, mut destinations, mut by_worker) = (Vec::new(), Vec::new(), Vec::new());
        let mut index_of_hop = vec![None; setup.seats as usize];
        for (worker, &seat) in (0..).map(WorkerId).zip(&setup.placement) {
            let mut add = |destination| {
                destinations.push(destination);
                destinations.len() as u32 - 1
            };
            by_worker.push(if seat == setup.seat {
                local.push(worker);
                add(Destination::Slot(local.len() - 1))
            } else {
                let hop = if relay { next_hop(setup.seats, setup.seat, seat) } else { seat };
                *index_of_hop[hop.index()].get_or_insert_with(|| add(Destination::Hop(hop)))
            });
        }
        Self { local: local.into(), destinations: destinations.into(), by_worker: by_worker.into() }
    }

    pub fn local_workers(&self) -> &[WorkerId] {
        &self.local
    }

    pub fn destination(&self, worker: WorkerId) -> Option<Destination> {
        self.by_worker.get(worker.index()).map(|index| self.destinations[*index as usize])
    }

    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.by_worker, &other.by_worker)
    }
}

fn next_hop(seats: u32, from: Seat, to: Seat) -> Seat {
    let columns = (seats - 1).isqrt() + 1;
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
