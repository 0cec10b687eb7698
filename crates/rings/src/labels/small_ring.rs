//! A small ring is kept whole on the worker of its smallest account. However deep it is, a split
//! is then worked out in one place, and its members hear of it in one hop.

use borsh::{BorshDeserialize, BorshSerialize};

use super::worker::Worker;

/// At least two accounts, and every link between them.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct SmallRing {
    /// In ascending order, so the first is the name.
    pub members: Box<[u64]>,
    /// Pairs of positions in `members`, lower first, in ascending order.
    pub links: Box<[(u8, u8)]>,
}

impl Worker<'_> {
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
