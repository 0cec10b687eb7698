//! A large ring's name, size and part in the digest, kept at its home as sums over its shares.
//!
//! Members carry the ring's handle and not its name. So when the smallest of 380 million accounts
//! leaves, the cost is one `rename` row and two multiplications.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::WorkerId;

use super::account::{Handle, Weight};
use super::message::{Message, Tally};
use super::worker::Worker;
use crate::change::mix;

/// A large ring, at its home.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct LargeRing {
    pub summary: Summary,
    /// The wrapping sum of the members' mixed ids.
    sum: u64,
    weight: Weight,
    anchor: u64,
    /// The smallest member on each worker that has any, in order of worker.
    smallest: Vec<(WorkerId, u64)>,
}

/// What users see of a ring.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    /// Its smallest account.
    pub name: u64,
    /// How many accounts it has.
    pub size: u64,
}

impl LargeRing {
    /// The sum of the members' terms. The one that gives the ring its name has none.
    fn digest(&self) -> u64 {
        let name = mix(self.summary.name);
        if self.summary.size == 0 { 0 } else { self.sum.wrapping_sub(name).wrapping_mul(name | 1) }
    }

    fn add(&mut self, tally: &Tally) {
        self.summary.size = self.summary.size.wrapping_add_signed(tally.size_change);
        self.sum = self.sum.wrapping_add(tally.sum_change);
        self.weight = tally.weight;
        self.anchor = tally.anchor.unwrap_or(self.anchor);
        let position = self.smallest.binary_search_by_key(&tally.worker, |share| share.0);
        match (position, tally.smallest) {
            (Ok(position), Some(id)) => self.smallest[position].1 = id,
            (Ok(position), None) => _ = self.smallest.remove(position),
            (Err(position), Some(id)) => self.smallest.insert(position, (tally.worker, id)),
            (Err(_), None) => {}
        }
    }
}

impl Worker<'_> {
    /// Has a ring dissolved from its anchor.
    pub(super) fn uproot(&mut self, handle: Handle) {
        let ring = self.tables.large_rings.get(&handle).expect("a ring lasts until it is named");
        self.send(Message::Dissolve { to: ring.anchor });
    }

    /// Applies the tallies of the last ring that has any. They must be sorted.
    pub(super) fn name_one(&mut self) -> Option<usize> {
        let tallied = &mut self.work.tallied;
        let ring = tallied.last()?.ring;
        let tallies = tallied.split_off(tallied.partition_point(|tally| tally.ring < ring));
        self.name(ring, &tallies);
        Some(tallies.len())
    }

    fn name(&mut self, handle: Handle, tallies: &[Tally]) {
        let ring = self.tables.large_rings.get_or_insert_with(handle, LargeRing::default);
        let (old, old_digest) = (ring.summary, ring.digest());
        tallies.iter().for_each(|tally| ring.add(tally));
        ring.summary.name = ring.smallest.iter().map(|share| share.1).min().unwrap_or_default();
        self.digest = self.digest.wrapping_add(ring.digest()).wrapping_sub(old_digest);

        let (new, weight) = (ring.summary, ring.weight.revised(ring.summary.size));
        let (anchor, mut listeners) = (ring.anchor, Vec::new());
        if weight != std::mem::replace(&mut ring.weight, weight) {
            match self.tables.hubs.contains_key(&anchor) {
                true => listeners.extend((0..self.router.workers()).map(WorkerId)),
                false => listeners.extend(ring.smallest.iter().map(|share| share.0)),
            }
        }
        // Half the limit, so that a ring near it does not change its kind in every epoch.
        if new.size == 0 {
            self.tables.large_rings.remove(&handle);
        } else if new.size <= (self.limits.small_ring / 2) as u64 {
            self.tables.shrunken.insert(ring.anchor, ());
        }
        if old.size > 0 {
            self.tables.old_summaries.push(self.epoch, (handle, old));
        }
        if old.size > 0 && new.size > 0 && old.name != new.name {
            self.tables.renames.push(self.epoch, (old.name, new.name));
        }
        if new.size > 0 && tallies.iter().any(|tally| tally.has_arrivals) {
            self.tables.names.push(self.epoch, (handle, new.name));
        }
        for worker in listeners {
            self.send(Message::Reweigh { worker, ring: handle, anchor, weight });
        }
    }
}
