//! Publishing an epoch, and working back from the present to an earlier one.
//!
//! Whatever is published leaves its old value in a log. So a value as of epoch `E` is the first
//! one logged after `E`, or else the present one.

use hashbrown::HashMap;
use tidewater::{Epoch, FEED_EPOCHS, Record};

use super::log::{self, Log};
use super::tables::Tables;
use crate::change::digest_term;

/// For how many epochs look-ups are kept: the 20 promised, and room for a worker to run ahead.
const LOOK_UP_EPOCHS: u64 = 64;

/// What one worker's part of an epoch means to the others.
pub struct Published {
    pub digest_change: u64,
    /// Rings, and how many followers each gained here.
    pub resizes: Vec<(u64, i64)>,
}

impl Tables<'_> {
    /// Ends the current epoch: the labels of the `listed` accounts become their rings.
    pub fn publish(&mut self, listed: Vec<u64>) -> Published {
        let (mut moves, mut old_rings, mut digest_change) = (Vec::new(), Vec::new(), 0u64);
        let mut resizes = HashMap::with_hasher(self.hasher);
        for id in listed {
            let account = self.accounts.get_mut(&id).expect("only publishing removes an account");
            let (old, new) = (account.ring, account.label);
            (account.ring, account.listed) = (new, false);
            if account.is_blank() {
                self.accounts.remove(&id);
            }
            if old != new {
                moves.push((id, new));
                old_rings.push((id, old));
                let change = digest_term(id, new).wrapping_sub(digest_term(id, old));
                digest_change = digest_change.wrapping_add(change);
                for (ring, gain) in [(old, -1), (new, 1)].into_iter().filter(|it| it.0 != id) {
                    *resizes.entry(ring).or_insert(0) += gain;
                }
            }
        }
        let epoch = std::mem::replace(self.current, self.current.next());
        log::append(self.moves, epoch, &moves);
        log::append(self.old_rings, epoch, &old_rings);
        log::forget(self.moves, epoch, FEED_EPOCHS);
        log::forget(self.old_rings, epoch, LOOK_UP_EPOCHS);
        log::forget(self.resizes, epoch, LOOK_UP_EPOCHS);
        Published { digest_change, resizes: resizes.into_iter().filter(|it| it.1 != 0).collect() }
    }

    /// Takes in what other workers published about the rings named for this worker's accounts.
    pub fn resize(&mut self, epoch: Epoch, resizes: &[(u64, i64)]) {
        log::append(self.resizes, epoch, resizes);
        for &(ring, gain) in resizes {
            let followers = self.followers.get_or_insert_with(ring, || 0);
            *followers += gain;
            if *followers == 0 {
                self.followers.remove(&ring);
            }
        }
    }

    /// The ring that an account was in. Like the rest, `None` if `epoch` has been forgotten.
    pub fn ring_at(&self, epoch: Epoch, id: u64) -> Option<u64> {
        let logged = self.after(self.old_rings, epoch)?.find(|row| row.0 == id).map(|row| row.1);
        Some(logged.unwrap_or_else(|| self.accounts.get(&id).map_or(id, |account| account.ring)))
    }

    /// How many members a ring had.
    pub fn size_at(&self, epoch: Epoch, ring: u64) -> Option<u64> {
        let later = self.after(self.resizes, epoch)?.filter(|row| row.0 == ring);
        let gained: i64 = later.map(|row| row.1).sum();
        Some((1 + self.followers.get(&ring).unwrap_or(&0) - gained) as u64)
    }

    /// Up to `limit` of the smallest followers above `after` that a ring had on this worker.
    /// There is no index, so this reads every account.
    pub fn followers_at(
        &self,
        epoch: Epoch,
        ring: u64,
        after: u64,
        limit: usize,
    ) -> Option<Vec<u64>> {
        let mut then = HashMap::with_hasher(self.hasher);
        for &(id, old) in self.after(self.old_rings, epoch)? {
            then.entry(id).or_insert(old);
        }
        let now = self.accounts.iter().filter(|(_, account)| account.ring == ring);
        let unmoved = now.map(|(&id, _)| id).filter(|id| !then.contains_key(id));
        let moved = then.iter().filter(|(_, old)| **old == ring).map(|(&id, _)| id);
        let mut followers: Vec<u64> = unmoved.chain(moved).filter(|&id| id > after).collect();
        if followers.len() > limit {
            followers.select_nth_unstable(limit);
            followers.truncate(limit);
        }
        Some(followers)
    }

    /// This worker's part of an epoch's feed.
    pub fn moves_in(&self, epoch: Epoch) -> Option<Vec<(u64, u64)>> {
        self.remembers(epoch, FEED_EPOCHS).then(|| log::rows(self.moves, epoch).copied().collect())
    }

    fn remembers(&self, epoch: Epoch, age: u64) -> bool {
        epoch < *self.current && self.current.0 - epoch.0 <= age
    }

    /// The rows of later epochs, oldest first. Another worker may have published the current one.
    fn after<'a, T: Record>(
        &self,
        log: &'a Log<T>,
        epoch: Epoch,
    ) -> Option<impl Iterator<Item = &'a T> + use<'a, T>> {
        let later = self.remembers(epoch, LOOK_UP_EPOCHS).then(|| epoch.0 + 1..=self.current.0)?;
        Some(later.flat_map(move |later| log::rows(log, Epoch(later))))
    }
}
