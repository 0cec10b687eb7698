//! Gives every loose account a place, once no link can change any more.
//!
//! Each connected part of a piece becomes a branch of the heaviest large ring that it has a link
//! to. With no such link it becomes a lone account, a small ring or a new large ring, by its size.
//! Either way its accounts hear in one hop.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::account::{Handle, Hold, Origin, Place, Weight};
use super::message::Message;
use super::ranks::rank_below;
use super::region::{Part, Region, Was};
use super::shortcuts::Placed;
use super::small_ring::SmallRing;
use super::worker::Worker;

/// A part that is being made into a tree. Its members go by their positions within the part.
struct Tree {
    nodes: Vec<Node>,
    /// Each link in both directions, in ascending order.
    links: Vec<(u32, u32)>,
    openings: BinaryHeap<Opening>,
}

struct Node {
    id: u64,
    degree: usize,
    settled: bool,
}

/// A place in a tree that is open to the member at `position` of a part. Lowest rank first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Opening {
    rank: Reverse<u32>,
    position: u32,
    parent: u64,
    /// When the parent was placed, if it is in the same part.
    parents_turn: Option<usize>,
}

impl Worker<'_> {
    /// Solves one piece. Returns how much work that was.
    pub(super) fn solve_one(&mut self) -> Option<usize> {
        let (piece, facts) = self.work.unsolved.pop()?;
        let mut region = std::mem::take(&mut self.work.region);
        match piece.origin {
            Origin::SmallRing => region.read(self.tables.small_rings.get(&piece.id), facts.iter()),
            _ => region.read(None, self.first_fact(piece).iter().chain(&facts)),
        }
        for part in region.parts() {
            let small = (2..=self.limits.small_ring).contains(&part.members.len());
            let (first, was) = region.members[part.members[0] as usize];
            if part.offers.is_empty() && small {
                self.keep_small(&region, &part);
            } else if !part.offers.is_empty() {
                self.attach(&region, &part);
            } else if part.members.len() > 1 {
                self.found(&region, &part);
            } else if was != Was::Alone {
                self.send(Message::Settle { to: first, name: None });
            }
            // A name lives on only as the first member of a small ring.
            let kept = usize::from(part.offers.is_empty() && small);
            for &member in &part.members[kept..] {
                if let (id, Was::Small(name)) = region.members[member as usize]
                    && id == name
                {
                    self.send(Message::Keep { name, ring: None });
                }
            }
        }
        let effort = 1 + region.members.len() / 4;
        self.work.region = region;
        Some(effort)
    }

    /// An account is now in the small ring `name`, or alone.
    pub(super) fn settle(&mut self, id: u64, name: Option<u64>) {
        let place = name.map_or(Place::Alone, Place::Small);
        if let Some(old) = self.leave_place(id, place) {
            self.record_move(id, old, place, Weight::default());
        }
    }

    /// An account takes the place that its piece has found for it in a large ring.
    pub(super) fn take_hold(&mut self, id: u64, hold: Hold, weight: Weight) {
        let old =
            self.leave_place(id, Place::Held(hold)).expect("a gathered account is not adrift");
        self.record_move(id, old, Place::Held(hold), weight);
        self.greet_later(id);
    }

    fn keep_small(&mut self, region: &Region, part: &Part<'_>) {
        let name = region.id(part.members[0]);
        let at = |member: u32| region.positions[member as usize] as u8;
        let ring = SmallRing {
            members: part.members.iter().map(|&member| region.id(member)).collect(),
            links: part.links.iter().map(|&((a, b), _)| (at(a), at(b))).collect(),
        };
        self.send(Message::Keep { name, ring: Some(ring) });
        for &member in part.members {
            let (to, was) = region.members[member as usize];
            if was != Was::Small(name) {
                self.send(Message::Settle { to, name: Some(name) });
            }
        }
    }

    fn attach(&mut self, region: &Region, part: &Part<'_>) {
        let offers = part.offers.iter().map(|(_, offer)| offer);
        let best = offers.max_by_key(|offer| offer.ring.priority(offer.weight));
        let (ring, weight) = best.map(|offer| (offer.ring, offer.weight)).expect("it has offers");
        let mut tree = Tree::new(region, part);
        for &(member, offer) in part.offers {
            let position = region.positions[member as usize];
            if offer.ring == ring {
                tree.open(position, offer.parent, offer.rank, None);
            } else {
                self.send(Message::Bridge { to: offer.account, from: offer.parent });
            }
        }
        self.grow(tree, ring, weight);
    }

    /// Starts a large ring, anchored at its best linked member, which is the likeliest to last.
    fn found(&mut self, region: &Region, part: &Part<'_>) {
        let mut tree = Tree::new(region, part);
        let busiest = (0..).zip(&tree.nodes).max_by_key(|(_, node)| node.degree);
        let (position, anchor) = busiest.expect("a part has members");
        tree.openings.push(Opening {
            rank: Reverse(0),
            position,
            parent: anchor.id,
            parents_turn: None,
        });
        let ring = self.new_handle();
        self.grow(tree, ring, Weight::of(part.members.len() as u64));
    }

    /// Settles every member of a part, each at the lowest rank that it can have.
    fn grow(&mut self, mut tree: Tree, ring: Handle, weight: Weight) {
        let mut placed = Vec::with_capacity(tree.nodes.len());
        while let Some(opening) = tree.openings.pop() {
            let Opening { rank: Reverse(rank), position, parent, parents_turn } = opening;
            let node = &mut tree.nodes[position as usize];
            if std::mem::replace(&mut node.settled, true) {
                continue;
            }
            let to = node.id;
            placed.push(Placed { id: to, degree: node.degree, rank, parent: parents_turn });
            self.send(Message::Attach { to, ring, weight, parent, rank });
            let mut link = tree.links.partition_point(|link| link.0 < position);
            while let Some(&(_, child)) = tree.links.get(link).filter(|link| link.0 == position) {
                tree.open(child, to, rank, Some(placed.len() - 1));
                link += 1;
            }
        }
        self.make_shortcuts(&placed);
    }
}

impl Tree {
    fn new(region: &Region, part: &Part<'_>) -> Self {
        let at = |member: u32| region.positions[member as usize];
        let pairs = part.links.iter().flat_map(|&((a, b), _)| [(at(a), at(b)), (at(b), at(a))]);
        let mut links: Vec<_> = pairs.collect();
        links.sort_unstable();
        let node = |&member| Node { id: region.id(member), degree: 0, settled: false };
        let mut nodes: Vec<Node> = part.members.iter().map(node).collect();
        let ends =
            links.iter().map(|link| link.0).chain(part.offers.iter().map(|offer| at(offer.0)));
        ends.for_each(|position| nodes[position as usize].degree += 1);
        Self { nodes, links, openings: BinaryHeap::new() }
    }

    fn open(&mut self, position: u32, parent: u64, parents_rank: u32, parents_turn: Option<usize>) {
        let node = &self.nodes[position as usize];
        if !node.settled {
            let rank = Reverse(rank_below(parents_rank, node.degree));
            self.openings.push(Opening { rank, position, parent, parents_turn });
        }
    }
}
