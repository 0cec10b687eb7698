//! A small ring is kept whole on the worker of its smallest account. However deep it is, a split
//! is then worked out in one place, and its members hear of it in one hop.

use borsh::{BorshDeserialize, BorshSerialize};

use super::region::{find_first, join};
use super::worker::Worker;

/// At least two accounts, and every link between them.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct SmallRing {
    /// In ascending order, so the first is the name.
    pub members: Box<[u64]>,
    /// Pairs of positions in `members`, lower first, in ascending order.
    pub links: Box<[(u8, u8)]>,
}

impl SmallRing {
    /// The links as they would be after one change, if that leaves the same accounts connected.
    fn links_after(&self, one: u64, other: u64, delta: i8) -> Option<Box<[(u8, u8)]>> {
        let position = |id| Some(self.members.binary_search(&id).ok()? as u8);
        let link = (position(one.min(other))?, position(one.max(other))?);
        match self.links.binary_search(&link) {
            Err(at) if delta > 0 => {
                Some([&self.links[..at], &[link], &self.links[at..]].concat().into())
            }
            Ok(at) if delta < 0 && self.links.len() >= self.members.len() => {
                let links = [&self.links[..at], &self.links[at + 1..]].concat();
                connects(&links, link).then(|| links.into())
            }
            // It splits the ring, or has overtaken another change to the same link.
            _ => None,
        }
    }
}

/// Whether `links` lead from one end of `pair` to the other.
fn connects(links: &[(u8, u8)], pair: (u8, u8)) -> bool {
    let mut firsts: [u32; 256] = std::array::from_fn(|position| position as u32);
    links.iter().for_each(|&(a, b)| join(&mut firsts, a.into(), b.into()));
    find_first(&mut firsts, pair.0.into()) == find_first(&mut firsts, pair.1.into())
}

impl Worker<'_> {
    /// Applies a change within the small ring `name` at once, unless it needs solving. That spares
    /// the ring a piece, and the epoch some work after its close. Returns whether it did.
    pub(super) fn change_within(&mut self, name: u64, one: u64, other: u64, delta: i8) -> bool {
        // Once the ring has a piece, a copy of its record may have gone to another worker.
        if self.work.gatherings.contains_key(&name) {
            return false;
        }
        let ring =
            self.tables.small_rings.get_mut(&name).expect("a ring is kept where its name is");
        ring.links_after(one, other, delta).map(|links| ring.links = links).is_some()
    }

    /// Replaces the small ring called `name`, and notes who came and went for later look-ups.
    pub(super) fn keep(&mut self, name: u64, ring: Option<SmallRing>) {
        let now: &[u64] = ring.as_ref().map_or(&[], |ring| &ring.members);
        let before: &[u64] = self.tables.small_rings.get(&name).map_or(&[], |ring| &ring.members);
        if !self.is_loading() && now != before {
            let mut crossed = |these: &[u64], but_not: &[u64]| {
                for &account in these.iter().filter(|id| but_not.binary_search(id).is_err()) {
                    self.tables.crossings.push(self.epoch, (name, account));
                }
            };
            crossed(now, before);
            crossed(before, now);
        }
        match ring {
            Some(ring) => self.tables.small_rings.insert(name, ring),
            None => self.tables.small_rings.remove(&name),
        };
    }
}
