//! A large ring's name, size and part in the digest, kept at its home as sums over its shares.
//!
//! Members carry the ring's handle and not its name. So when the smallest of 380 million accounts
//! leaves, the cost is one `rename` row and two multiplications.
//!
//! A home never waits for the last tally. It applies each as it comes, and the digest follows, so
//! all is right once none is left. What needs the final figures is done as the next epoch begins.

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
    pub anchor: u64,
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

/// A large ring that has had a tally in the newest epoch.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Changed {
    /// What it was before that epoch: of no size, if it is new.
    pub old: Summary,
    /// Whether the feed will need its name.
    pub has_arrivals: bool,
}

impl LargeRing {
    /// The workers that have members.
    pub fn workers(&self) -> Vec<WorkerId> {
        self.smallest.iter().map(|share| share.0).collect()
    }

    /// The sum of the members' terms. The one that gives the ring its name has none.
    fn digest(&self) -> u64 {
        let name = mix(self.summary.name);
        if self.summary.size == 0 { 0 } else { self.sum.wrapping_sub(name).wrapping_mul(name | 1) }
    }

    /// `is_latest` is false if a later tally of the same share has overtaken this one.
    fn add(&mut self, tally: &Tally, is_latest: bool) {
        self.summary.size = self.summary.size.wrapping_add_signed(tally.size_change);
        self.sum = self.sum.wrapping_add(tally.sum_change);
        self.anchor = tally.anchor.unwrap_or(self.anchor);
        let position = self.smallest.binary_search_by_key(&tally.worker, |share| share.0);
        match (position, tally.smallest) {
            _ if !is_latest => {}
            (Ok(position), Some(id)) => self.smallest[position].1 = id,
            (Ok(position), None) => _ = self.smallest.remove(position),
            (Err(position), Some(id)) => self.smallest.insert(position, (tally.worker, id)),
            (Err(_), None) => {}
        }
    }
}

impl Worker<'_> {
    /// Applies the tallies that have come, if any have.
    pub(super) fn apply_tallies(&mut self) -> Option<usize> {
        let mut tallies = std::mem::take(&mut self.work.tallied);
        tallies.sort_by_key(|tally| tally.ring);
        tallies.chunk_by(|a, b| a.ring == b.ring).for_each(|tallies| self.apply(tallies));
        Some(tallies.len()).filter(|&count| count > 0)
    }

    /// Logs the names that the epoch before this one gave, and returns the rings that it changed.
    pub(super) fn close_books(&mut self) -> Vec<Handle> {
        self.tables.log_names();
        let changed: Vec<Handle> = self.tables.changed_rings.iter().map(|ring| *ring.0).collect();
        for handle in &changed {
            self.tables.changed_rings.remove(handle);
            if self.tables.large_rings.get(handle).is_some_and(|ring| ring.summary.size == 0) {
                self.tables.large_rings.remove(handle);
            }
        }
        changed
    }

    /// Reweighs a ring that has changed, and dissolves it if it has become small.
    pub(super) fn review_ring(&mut self, handle: Handle) {
        if self.tables.large_rings.contains_key(&handle) {
            self.revise_weight(handle);
            // Half the limit, so that a ring near it does not change its kind in every epoch.
            self.uproot(handle, (self.limits.small_ring / 2) as u64, None);
        }
    }

    /// Applies some tallies of one ring.
    fn apply(&mut self, tallies: &[Tally]) {
        let (handle, weight) = (tallies[0].ring, tallies[0].weight);
        let new = || LargeRing { weight, ..LargeRing::default() };
        let ring = self.tables.large_rings.get_or_insert_with(handle, new);
        let (old, old_digest) = (ring.summary, ring.digest());
        for tally in tallies {
            let latest = self.work.applied.entry((handle, tally.worker)).or_default();
            *latest = tally.sequence.max(*latest);
            ring.add(tally, *latest == tally.sequence);
        }
        ring.summary.name = ring.smallest.iter().map(|share| share.1).min().unwrap_or_default();
        self.digest = self.digest.wrapping_add(ring.digest()).wrapping_sub(old_digest);

        // A share that is new may have its weight from an offer made before the ring was reweighed.
        let (anchor, weight) = (ring.anchor, ring.weight);
        for tally in tallies.iter().filter(|tally| tally.weight != weight) {
            self.send(Message::Reweigh { worker: tally.worker, ring: handle, anchor, weight });
        }
        self.note_change(handle, old, tallies.iter().any(|tally| tally.has_arrivals));
    }

    fn note_change(&mut self, ring: Handle, old: Summary, has_arrivals: bool) {
        if let Some(changed) = self.tables.changed_rings.get_mut(&ring) {
            changed.has_arrivals |= has_arrivals;
        } else {
            self.tables.changed_rings.insert(ring, Changed { old, has_arrivals });
            if old.size > 0 {
                self.tables.old_summaries.push(self.epoch, (ring, old));
            }
        }
    }

    /// Shares disagree about a weight only until solving is over, and only a flood needs them not to.
    fn revise_weight(&mut self, handle: Handle) {
        let Some(ring) = self.tables.large_rings.get_mut(&handle) else { return };
        let (anchor, weight) = (ring.anchor, ring.weight.revised(ring.summary.size));
        if weight != std::mem::replace(&mut ring.weight, weight) {
            let listeners = match self.tables.hubs.contains_key(&anchor) {
                true => (0..self.router.workers()).map(WorkerId).collect(),
                false => ring.workers(),
            };
            for worker in listeners {
                self.send(Message::Reweigh { worker, ring: handle, anchor, weight });
            }
        }
    }
}
