//! The square on which a large cluster's nodes are laid out, in order of their ids unless they have zones.
//!
//! ```text
//!   0  1  2  3      Node 5 has 4, 6 and 7 in its row, and 1, 9 and 13 in its column.
//!   4 [5] 6 (7)     It reaches node 15 through either corner, 7 or 13.
//!   8  9 10 11
//!  12(13)14 [15]
//! ```
//!
//! Zones fill one column after another. A corner is in the column of one end or the other, so the loss of a
//! third zone does not come between two nodes.
//!
//! Everything that relays does so along these rows and columns, so all of it shares about 2√n
//! connections a node. Nodes need not agree on the grid: if they do not, it only costs connections.

use std::collections::BTreeSet;

use crate::{NodeId, Topology};

/// The cluster's nodes, in rows and columns. The last row may be short.
#[derive(Clone, Debug)]
pub struct Grid {
    /// In order of their ids, and the place of each in `cells`.
    nodes: Vec<NodeId>,
    places: Vec<usize>,
    /// One row after another.
    cells: Vec<NodeId>,
    columns: usize,
    topology: Topology,
    /// By column, the nodes that have no workers. Empty unless they are at least a third of all.
    spares: Vec<Vec<NodeId>>,
}

impl Grid {
    /// `nodes` must be in order. Up to `mesh_up_to` of them may all talk to each other.
    pub fn new(nodes: impl Iterator<Item = NodeId>, mesh_up_to: u32) -> Self {
        let nodes: Vec<_> = nodes.collect();
        let columns = nodes.len().saturating_sub(1).isqrt() + 1;
        let topology = Topology { mesh_up_to, ..Topology::of(nodes.len()) };
        let (places, cells) = ((0..nodes.len()).collect(), nodes.clone());
        Self { topology, nodes, places, cells, columns, spares: Vec::new() }
    }

    /// The same nodes, with each zone in as few columns as can be.
    pub fn with_zones(mut self, zone_of: impl Fn(NodeId) -> Option<usize>) -> Self {
        let mut by_zone = Vec::from_iter(0..self.nodes.len());
        by_zone.sort_by_cached_key(|&index| zone_of(self.nodes[index]));
        let down = |column| (column..self.nodes.len()).step_by(self.columns);
        for (index, place) in by_zone.into_iter().zip((0..self.columns).flat_map(down)) {
            (self.places[index], self.cells[place]) = (place, self.nodes[index]);
        }
        self
    }

    /// The same grid, told which nodes have workers.
    pub fn with_members(mut self, members: &BTreeSet<NodeId>) -> Self {
        let spares_in = |column| {
            let nodes = self.cells.iter().skip(column).step_by(self.columns);
            nodes.copied().filter(|it| !members.contains(it)).collect()
        };
        let has_enough = 3 * members.len() <= 2 * self.nodes.len();
        self.spares = (0..self.columns).filter(|_| has_enough).map(spares_in).collect();
        self
    }

    /// If `from` has workers, the nodes without any that can stand in for its corner on the way to `to`, the
    /// best first. They are in the column of `to`, and each row has its own favourite.
    pub fn spares_between(&self, from: NodeId, to: NodeId) -> impl Iterator<Item = NodeId> {
        let spares_by = |node| self.spares.get(self.place_of(node).1).map_or(&[][..], |it| it);
        let spares = if spares_by(from).contains(&from) { &[] } else { spares_by(to) };
        let (before, after) = spares.split_at(self.place_of(from).0 % spares.len().max(1));
        after.iter().chain(before).copied()
    }

    /// Whether `node` has workers, while enough others have none to stand in for its corners.
    pub fn has_stand_ins(&self, node: NodeId) -> bool {
        self.spares.get(self.place_of(node).1).is_some_and(|spares| !spares.contains(&node))
    }

    /// The nodes in the same column as `node`, itself included.
    pub fn column_of(&self, node: NodeId) -> impl Iterator<Item = NodeId> + Clone {
        self.cells.iter().skip(self.place_of(node).1).step_by(self.columns).copied()
    }

    /// Every node, in order.
    pub fn nodes(&self) -> &[NodeId] {
        &self.nodes
    }

    /// How many nodes a full row has.
    pub fn columns(&self) -> usize {
        self.columns
    }

    /// Whether there are so many nodes that each should talk only to its row and its column.
    pub fn is_sparse(&self) -> bool {
        self.topology.is_sparse()
    }

    /// A node's row and column. One that is not on the grid gets the place of the next that is.
    pub fn place_of(&self, node: NodeId) -> (usize, usize) {
        let next = self.nodes.partition_point(|&other| other < node);
        let index = self.places.get(next).copied().unwrap_or(next);
        (index / self.columns, index % self.columns)
    }

    /// The nodes in the same row as `node`, itself included.
    pub fn row_of(&self, node: NodeId) -> &[NodeId] {
        self.cells.chunks(self.columns).nth(self.place_of(node).0).unwrap_or(&[])
    }

    /// The others in the same row or column as `node`.
    pub fn neighbours_of(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        self.row_of(node)
            .iter()
            .copied()
            .chain(self.column_of(node))
            .filter(move |&other| other != node)
    }

    /// The nodes that are neighbours of both `from` and `to`, the one in `from`'s row first. There
    /// are none if the two are neighbours themselves, or if either is not on the grid.
    pub fn corners(&self, from: NodeId, to: NodeId) -> impl Iterator<Item = NodeId> + Clone {
        let (one, other) = (self.place_of(from), self.place_of(to));
        let at = |row: usize, column: usize| self.cells.get(row * self.columns + column).copied();
        let are_placed = at(one.0, one.1) == Some(from) && at(other.0, other.1) == Some(to);
        let are_apart = are_placed && one.0 != other.0 && one.1 != other.1;
        [at(one.0, other.1), at(other.0, one.1)].into_iter().flatten().filter(move |_| are_apart)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_of_two_zones_have_a_corner_outside_the_third() {
        let zone_of = |node: NodeId| node.index() % 3;
        let grid = Grid::new((0..144).map(NodeId), 0).with_zones(|it| Some(zone_of(it)));
        for (&from, &to) in
            grid.nodes().iter().flat_map(|it| std::iter::repeat(it).zip(grid.nodes()))
        {
            assert!(grid.column_of(from).all(|it| zone_of(it) == zone_of(from)));
            assert!(
                grid.corners(from, to).all(|it| [from, to].map(zone_of).contains(&zone_of(it)))
            );
        }
    }

    #[test]
    fn any_two_nodes_are_neighbours_or_share_one() {
        for count in (1..40).chain([129, 250]) {
            let grid = Grid::new((0..count).map(|it| NodeId(3 * it)), 0);
            let are_near = |one, other| grid.neighbours_of(one).any(|it| it == other);
            for &from in grid.nodes() {
                assert!(grid.neighbours_of(from).count() as u32 <= 2 * count.isqrt());
                assert_eq!(grid.corners(from, NodeId(1)).count(), 0);
                for &to in grid.nodes().iter().filter(|&&to| to != from) {
                    assert_eq!(are_near(from, to), grid.corners(from, to).count() == 0);
                    assert!(
                        grid.corners(from, to).all(|it| are_near(from, it) && are_near(it, to))
                    );
                }
            }
        }
    }
}
