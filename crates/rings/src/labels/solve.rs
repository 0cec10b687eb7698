//! Gives every loose account a place, once no link can change any more.
//!
//! Each connected part of a piece becomes a branch of the heaviest large ring that it has a link
//! to. With no such link it becomes a lone account, a small ring or a new large ring, by its size.
//! Either way its accounts hear in one hop.

use super::account::{Handle, Hold, Origin, Place, Weight};
use super::message::Message;
use super::region::{Part, Region, Was};
use super::small_ring::SmallRing;
use super::tree::Tree;
use super::worker::Worker;

impl Worker<'_> {
    /// Solves one piece. Returns how much work that was.
    pub(super) fn solve_one(&mut self) -> Option<usize> {
        let (piece, facts) = self.work.unsolved.pop()?;
        let leafy = self.limits.branch + self.limits.small_ring;
        let fresh = || Box::new((Region::new(self.hasher, leafy), Tree::default()));
        let mut solver = self.work.solver.take().unwrap_or_else(fresh);
        let (region, tree) = &mut *solver;
        match piece.origin {
            Origin::SmallRing => region.read(self.tables.small_rings.get(&piece.id), facts.iter()),
            _ => region.read(None, self.first_fact(piece).iter().chain(&facts)),
        }
        for part in region.parts() {
            // A small part with leaves is rare. It is made a large ring, and dissolved next epoch.
            let small =
                part.leaves.is_empty() && (2..=self.limits.small_ring).contains(&part.size());
            let (first, was) = region.members[part.members[0] as usize];
            if part.offers.is_empty() && small {
                self.keep_small(region, &part);
            } else if !part.offers.is_empty() {
                self.attach(region, &part, tree);
            } else if part.size() > 1 {
                self.found(region, &part, tree);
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
        self.work.solver = Some(solver);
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

    fn attach(&mut self, region: &Region, part: &Part<'_>, tree: &mut Tree) {
        let offers = part.offers.iter().map(|(_, offer)| offer);
        let best = offers.max_by_key(|offer| offer.ring.priority(offer.weight));
        let (ring, weight) = best.map(|offer| (offer.ring, offer.weight)).expect("it has offers");
        tree.read(region, part);
        for &(member, offer) in part.offers {
            let position = region.positions[member as usize];
            if offer.ring == ring {
                tree.offer(position, offer);
            } else {
                self.send(Message::Bridge { to: offer.account, from: offer.parent });
            }
        }
        self.grow(tree, part, ring, weight);
    }

    /// Starts a large ring.
    fn found(&mut self, region: &Region, part: &Part<'_>, tree: &mut Tree) {
        tree.read(region, part);
        tree.anchor();
        let ring = self.new_handle();
        self.grow(tree, part, ring, Weight::of(part.size() as u64));
    }

    fn grow(&mut self, tree: &mut Tree, part: &Part<'_>, ring: Handle, weight: Weight) {
        tree.grow();
        self.send_places(&tree.placed, part.offers.len(), ring, weight);
        self.make_shortcuts(&tree.placed);
    }
}
