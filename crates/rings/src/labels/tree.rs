//! Makes one connected part of a region into a tree, with each member at the lowest rank that it
//! can have. This is plain sequential code: a search that visits members in order of rank.
//!
//! How far a member stands below its parent depends only on the member. So the first neighbour to
//! reach it is its best parent, and no place is ever revised.

use std::cmp::Reverse;

use super::message::Offer;
use super::ranks::{LONGEST_STEP, rank_below};
use super::region::{Part, Region};

/// How many ranks may be waiting at once.
const RANKS_AHEAD: usize = LONGEST_STEP as usize + 1;

/// Its buffers are used again for the next part. Members go by their positions within the part.
#[derive(Default)]
pub struct Tree {
    nodes: Vec<Node>,
    /// The neighbours of each member in turn.
    neighbours: Vec<u32>,
    /// Members, and the places that they have been offered.
    offers: Vec<(u32, Offer)>,
    /// Members, and the leaves that hang from them.
    leaves: Vec<(u32, u64)>,
    /// By rank, in rotation: the members that have yet to be visited.
    waiting: [Vec<u32>; RANKS_AHEAD],
    /// The members that have their places, parents before their children.
    pub placed: Vec<Placed>,
}

/// A member, and its place in the tree.
#[derive(Clone, Copy)]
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
    id: u64,
    degree: u32,
    /// Where it is in [`Tree::placed`].
    turn: Option<u32>,
    /// Its part of [`Tree::neighbours`].
    start: u32,
    end: u32,
}

impl Tree {
    /// Starts afresh, with no member placed.
    pub fn read(&mut self, region: &Region, part: &Part<'_>) {
        let at = |member: u32| region.positions[member as usize];
        let node = |&member| Node { id: region.id(member), ..Node::default() };
        self.placed.clear();
        self.placed.reserve(part.size());
        self.offers.clear();
        self.waiting.iter_mut().for_each(Vec::clear);
        self.nodes.clear();
        self.nodes.extend(part.members.iter().map(node));
        let ends = part.links.iter().flat_map(|&((a, b), _)| [(at(a), at(b)), (at(b), at(a))]);
        ends.clone().for_each(|(end, _)| self.nodes[end as usize].degree += 1);
        let mut start = 0;
        for node in &mut self.nodes {
            (node.start, node.end) = (start, start);
            start += node.degree;
        }
        self.neighbours.resize(start as usize, 0);
        ends.for_each(|(end, other)| {
            let node = &mut self.nodes[end as usize];
            self.neighbours[node.end as usize] = other;
            node.end += 1;
        });
        part.offers.iter().for_each(|offer| self.nodes[at(offer.0) as usize].degree += 1);
        self.leaves.clear();
        self.leaves.extend(part.leaves.iter().map(|&(member, id)| (at(member), id)));
        self.leaves.iter().for_each(|leaf| self.nodes[leaf.0 as usize].degree += 1);
    }

    /// Makes the best linked member the anchor, since it is the likeliest to last.
    pub fn anchor(&mut self) {
        let busiest = (0..).zip(&mut self.nodes).max_by_key(|(_, node)| node.degree);
        let (position, node) = busiest.expect("a part has members");
        let Node { id, degree, .. } = *node;
        node.turn = Some(0);
        self.waiting[0].push(position);
        self.placed.push(Placed { id, degree, rank: 0, parent: 0, parents_turn: None });
    }

    /// The member at `position` could hang from an account that is held.
    pub fn offer(&mut self, position: u32, offer: Offer) {
        self.offers.push((position, offer));
    }

    /// Places every member, and then the leaves.
    pub fn grow(&mut self) {
        self.offers.sort_unstable_by_key(|(_, offer)| Reverse(offer.rank));
        let mut rank = 0;
        while self.placed.len() < self.nodes.len() {
            if self.waiting.iter().all(Vec::is_empty) {
                rank = self.offers.last().expect("a part is connected").1.rank;
            }
            while let Some((position, offer)) = self.offers.pop_if(|offer| offer.1.rank == rank) {
                self.reach(position, offer.parent, rank, None);
            }
            while let Some(position) = self.waiting[rank as usize % RANKS_AHEAD].pop() {
                let Node { id, turn, start, end, .. } = self.nodes[position as usize];
                for link in start..end {
                    self.reach(self.neighbours[link as usize], id, rank, turn);
                }
            }
            rank = rank.saturating_add(1);
        }
        for &(position, id) in &self.leaves {
            let Node { id: parent, turn, .. } = self.nodes[position as usize];
            let rank = rank_below(self.placed[turn.expect("all are placed") as usize].rank, 1);
            self.placed.push(Placed { id, degree: 1, rank, parent, parents_turn: turn });
        }
    }

    fn reach(&mut self, position: u32, parent: u64, parents_rank: u32, parents_turn: Option<u32>) {
        let node = &mut self.nodes[position as usize];
        let Node { id, degree, turn: None, .. } = *node else { return };
        node.turn = Some(self.placed.len() as u32);
        let rank = rank_below(parents_rank, degree as usize);
        self.waiting[rank as usize % RANKS_AHEAD].push(position);
        self.placed.push(Placed { id, degree, rank, parent, parents_turn });
    }
}
