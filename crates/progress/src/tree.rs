//! The shape of the tree that reports go up and advances come down.
//!
//! A hop costs more than a child does, so the tree is as shallow as the greatest fan-in allows,
//! and then as narrow as that depth allows. It is fixed for a generation: changing a seat's parent
//! could let its later reports overtake its earlier ones.

use std::ops::Range;

use crate::Seat;

/// Seats laid out as a heap: seat 0 is the root, the next `fan_in` are its children, and so on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Tree {
    seats: u32,
    fan_in: u32,
}

impl Tree {
    /// The most children that a seat has in a generation of this size.
    ///
    /// At 64 machines, one level measured faster than two. In a deeper tree each child speaks for
    /// many seats, so it costs more, and the pacing that it needs is paid at every level.
    pub fn max_fan_in(seats: u32) -> u32 {
        if seats <= 65 { 64 } else { 24 }
    }

    /// The tree for a generation of `seats` nodes.
    pub fn new(seats: u32) -> Self {
        Self::with_max_fan_in(seats, Self::max_fan_in(seats))
    }

    /// A tree in which no seat has more than `most` children.
    pub fn with_max_fan_in(seats: u32, most: u32) -> Self {
        assert!(seats > 0 && most > 0, "a tree needs a root, and room for children");
        let levels = |fan_in| Self { seats, fan_in }.ancestors(Seat(seats - 1)).count();
        let fan_in = (1..most).find(|&fan_in| levels(fan_in) == levels(most)).unwrap_or(most);
        Self { seats, fan_in }
    }

    /// How many seats there are.
    pub fn seats(&self) -> u32 {
        self.seats
    }

    /// Where `seat` sends its reports, unless it is the root.
    pub fn parent(&self, seat: Seat) -> Option<Seat> {
        seat.0.checked_sub(1).map(|before| Seat(before / self.fan_in))
    }

    /// The seats that report to `seat`.
    pub fn children(&self, seat: Seat) -> impl ExactSizeIterator<Item = Seat> + use<> {
        let first = seat.0.saturating_mul(self.fan_in).saturating_add(1).min(self.seats);
        Range { start: first, end: (first + self.fan_in).min(self.seats) }.map(Seat)
    }

    /// `seat` and every seat whose reports pass through it.
    pub fn subtree(&self, seat: Seat) -> Vec<Seat> {
        let below = self.children(seat).flat_map(|child| self.subtree(child));
        std::iter::once(seat).chain(below).collect()
    }

    fn ancestors(self, seat: Seat) -> impl Iterator<Item = Seat> {
        std::iter::successors(self.parent(seat), move |seat| self.parent(*seat))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_seat_has_one_route_to_the_root() {
        for seats in [1, 2, 64, 65, 66, 128, 1000] {
            let tree = Tree::new(seats);
            let mut reached = tree.subtree(Seat(0));
            reached.sort();
            assert_eq!(reached, (0..seats).map(Seat).collect::<Vec<_>>());
            for seat in reached {
                assert!(tree.children(seat).all(|child| tree.parent(child) == Some(seat)));
            }
        }
    }

    #[test]
    fn the_tree_is_as_shallow_as_it_can_be_and_then_as_narrow() {
        let widths = [64, 128, 500, 1000].map(|seats| Tree::new(seats).children(Seat(0)).len());
        assert_eq!(widths, [63, 11, 22, 10]);
    }
}
