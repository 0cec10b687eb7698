//! Makes one connected part of a region into a tree, with each member at the lowest rank that it
//! can have. This is plain sequential code, and Dijkstra's search.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::ranks::rank_below;
use super::region::{Part, Region};

/// Its buffers are used again for the next part. Members go by their positions within the part.
#[derive(Default)]
pub struct Tree {
    nodes: Vec<Node>,
    /// The neighbours of each member in turn.
    neighbours: Vec<u32>,
    /// A rank above a position, for each member that has been reached. Some are out of date.
    reached: BinaryHeap<Reverse<u64>>,
    /// The members that are settled, parents before their children.
    pub placed: Vec<Placed>,
}

/// A member, and its place in the tree.
#[derive(Clone, Copy, Default)]
pub struct Placed {
    pub id: u64,
    pub degree: u32,
    pub rank: u32,
    pub parent: u64,
    /// Where its parent is in [`Tree::placed`], if it is there.
    pub parents_turn: Option<u32>,
}

#[derive(Default)]
struct Node {
    /// The best place so far, if it has been reached.
    best: Placed,
    is_reached: bool,
    /// Its part of [`Tree::neighbours`].
    start: u32,
    end: u32,
}

impl Tree {
    /// Starts afresh, with no member reached.
    pub fn read(&mut self, region: &Region, part: &Part<'_>) {
        let at = |member: u32| region.positions[member as usize];
        let node = |&member| Node {
            best: Placed { id: region.id(member), ..Placed::default() },
            ..Node::default()
        };
        self.placed.clear();
        self.nodes.clear();
        self.nodes.extend(part.members.iter().map(node));
        let ends = part.links.iter().flat_map(|&((a, b), _)| [(at(a), at(b)), (at(b), at(a))]);
        ends.clone().for_each(|(end, _)| self.nodes[end as usize].best.degree += 1);
        let mut start = 0;
        for node in &mut self.nodes {
            (node.start, node.end) = (start, start);
            start += node.best.degree;
        }
        self.neighbours.resize(start as usize, 0);
        ends.for_each(|(end, other)| {
            let node = &mut self.nodes[end as usize];
            self.neighbours[node.end as usize] = other;
            node.end += 1;
        });
        part.offers.iter().for_each(|offer| self.nodes[at(offer.0) as usize].best.degree += 1);
    }

    /// Makes the best linked member the anchor, since it is the likeliest to last.
    pub fn anchor(&mut self) {
        let busiest = (0..).zip(&mut self.nodes).max_by_key(|(_, node)| node.best.degree);
        let (position, node) = busiest.expect("a part has members");
        node.is_reached = true;
        self.reached.push(Reverse(position));
    }

    /// The member at `position` could hang from `parent`.
    pub fn offer(&mut self, position: u32, parent: u64, parents_rank: u32, turn: Option<u32>) {
        let node = &mut self.nodes[position as usize];
        let rank = rank_below(parents_rank, node.best.degree as usize);
        if !std::mem::replace(&mut node.is_reached, true) || rank < node.best.rank {
            node.best = Placed { rank, parent, parents_turn: turn, ..node.best };
            self.reached.push(Reverse(u64::from(rank) << 32 | u64::from(position)));
        }
    }

    /// Settles every member.
    pub fn grow(&mut self) {
        while let Some(Reverse(next)) = self.reached.pop() {
            let Node { best, start, end, .. } = self.nodes[next as u32 as usize];
            if u64::from(best.rank) == next >> 32 {
                let turn = Some(self.placed.len() as u32);
                self.placed.push(best);
                for link in start..end {
                    self.offer(self.neighbours[link as usize], best.id, best.rank, turn);
                }
            }
        }
    }
}
