//! Gives every loose account a place, once no link can change any more.
//!
//! Each connected part of a piece becomes a branch of the heaviest large ring that it has a link
//! to. With no such link it becomes a lone account, a small ring or a new large ring, by its size.
//! Either way its accounts hear in one hop.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::account::{Handle, Hold, Phase, Piece, Place, Weight};
use super::message::{Fact, Message};
use super::region::{Part, Region, Was};
use super::small_ring::SmallRing;
use super::worker::Worker;

/// A place in a tree that is open to the member at `position` of a part. Lowest rank first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Opening {
    rank: Reverse<u32>,
    position: u32,
    parent: u64,
}

impl Worker<'_> {
    /// Solves one piece. Returns how much work that was.
    pub(super) fn solve(&mut self, piece: Piece, mut facts: Vec<Fact>) -> usize {
        facts.extend(self.first_fact(piece));
        // The ring that was here has the most links, already in order, so it goes first.
        facts.reverse();
        let mut region = std::mem::take(&mut self.work.region);
        region.read(&facts);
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
                self.send(Message::Settle { to: first, place: Place::Alone });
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
        effort
    }

    /// An account takes the place that its piece has found for it.
    pub(super) fn settle(&mut self, id: u64, place: Place) {
        match place {
            Place::Held(hold) => {
                self.unsettle(id, place);
                if let Phase::Flooding(weight) = hold.phase {
                    self.work.floods.push(id, hold, weight);
                }
            }
            _ => self.settle_small(id, place),
        }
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
                self.send(Message::Settle { to, place: Place::Small(name) });
            }
        }
    }

    fn attach(&mut self, region: &Region, part: &Part<'_>) {
        let offers = part.offers.iter().map(|(_, offer)| offer);
        let best = offers.max_by_key(|offer| offer.ring.priority(offer.weight));
        let (ring, weight) = best.map(|offer| (offer.ring, offer.weight)).expect("it has offers");
        let mut openings = BinaryHeap::new();
        // The lighter rings lose their labels, in floods that start from where they touch.
        let mut floods = Vec::new();
        for &(member, offer) in part.offers {
            let position = region.positions[member as usize];
            if offer.ring == ring {
                let rank = Reverse(offer.rank + 1);
                openings.push(Opening { rank, position, parent: offer.parent });
            } else {
                floods.push(position);
            }
        }
        floods.sort_unstable();
        let links = both_ways(region, part);
        self.grow(region, part, &links, (ring, weight), openings, &floods);
    }

    /// Starts a large ring, anchored at its best linked member, which is the likeliest to last.
    fn found(&mut self, region: &Region, part: &Part<'_>) {
        let links = both_ways(region, part);
        let busiest = links.chunk_by(|a, b| a.0 == b.0).max_by_key(|links| links.len());
        let position = busiest.expect("a part of several accounts has links")[0].0;
        let parent = region.id(part.members[position as usize]);
        let openings = [Opening { rank: Reverse(0), position, parent }].into();
        let label = (self.new_handle(), Weight::of(part.members.len() as u64));
        self.grow(region, part, &links, label, openings, &[]);
    }

    /// Settles every member of a part, each by a shortest path from one of `openings`.
    fn grow(
        &mut self,
        region: &Region,
        part: &Part<'_>,
        links: &[(u32, u32)],
        (ring, weight): (Handle, Weight),
        mut openings: BinaryHeap<Opening>,
        floods: &[u32],
    ) {
        let mut settled = vec![false; part.members.len()];
        while let Some(Opening { rank: Reverse(rank), position, parent }) = openings.pop() {
            if std::mem::replace(&mut settled[position as usize], true) {
                continue;
            }
            let to = region.id(part.members[position as usize]);
            let floods = floods.binary_search(&position).is_ok();
            let phase = if floods { Phase::Flooding(weight) } else { Phase::Placed(weight) };
            self.send(Message::Settle {
                to,
                place: Place::Held(Hold { ring, parent, rank, phase }),
            });
            let onward = links[links.partition_point(|link| link.0 < position)..].iter();
            for &(_, position) in onward.take_while(|link| link.0 == position) {
                if !settled[position as usize] {
                    openings.push(Opening { rank: Reverse(rank + 1), position, parent: to });
                }
            }
        }
    }
}

/// Each link of a part in both directions, as positions within the part, in ascending order.
fn both_ways(region: &Region, part: &Part<'_>) -> Vec<(u32, u32)> {
    let at = |member: u32| region.positions[member as usize];
    let pairs = part.links.iter().flat_map(|&((a, b), _)| [(at(a), at(b)), (at(b), at(a))]);
    let mut links: Vec<_> = pairs.collect();
    links.sort_unstable();
    links
}
