//! The feed: each epoch's renames and moves, as workers keep them and as they are put together.
//!
//! An account that joins a large ring is logged under the ring's handle, and the ring's home logs
//! its name. The two are matched only when the feed is read, which saves the epoch a trip from
//! every home back to every worker.

use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::HashMap;
use tidewater::Epoch;

use super::account::Handle;
use super::large_ring::Changed;
use super::tables::Tables;

/// The most accounts under one mention of a handle.
pub const LONGEST_RUN: usize = 510;

/// What one worker knows of the names of large rings at the end of an epoch.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Names {
    /// Old and new names.
    pub renames: Vec<(u64, u64)>,
    /// The name of each ring that gained members.
    pub names: Vec<(Handle, u64)>,
}

/// Some of the moves on one worker in one epoch.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SomeMoves {
    /// Accounts, and the names of their new small rings.
    moves: Vec<(u64, u64)>,
    /// Runs, each of a handle, a count, and so many accounts. The initial graph's feed is kept for
    /// 300 epochs like any other, so it matters that an account takes only eight bytes.
    arrivals: Vec<u64>,
    pub has_more: bool,
}

impl Tables<'_> {
    pub fn log_arrivals(&mut self, epoch: Epoch, ring: Handle, accounts: &[u64]) {
        for run in accounts.chunks(LONGEST_RUN) {
            let chunk = self.arrivals.room_for(epoch, 2 + run.len());
            chunk.extend([ring.0, run.len() as u64]);
            chunk.extend(run);
        }
    }

    pub fn names_in(&self, epoch: Epoch) -> Names {
        if epoch == self.newest() {
            return self.newest_names();
        }
        let renames = self.renames.rows(epoch).copied().collect();
        Names { renames, names: self.names.rows(epoch).copied().collect() }
    }

    /// Logs the names of the newest epoch, which must be complete.
    pub fn log_names(&mut self) {
        let (epoch, Names { renames, names }) = (self.newest(), self.newest_names());
        renames.into_iter().for_each(|row| self.renames.push(epoch, row));
        names.into_iter().for_each(|row| self.names.push(epoch, row));
    }

    fn newest_names(&self) -> Names {
        let (mut renames, mut names) = (Vec::new(), Vec::new());
        for (&handle, &Changed { old, has_arrivals }) in self.changed_rings.iter() {
            let new = self.large_rings.get(&handle).expect("it stays until it is reviewed").summary;
            if old.size > 0 && new.size > 0 && old.name != new.name {
                renames.push((old.name, new.name));
            }
            if new.size > 0 && has_arrivals {
                names.push((handle, new.name));
            }
        }
        Names { renames, names }
    }

    /// So many chunks of this worker's moves, from the one numbered `first`.
    pub fn moves_in(&self, epoch: Epoch, first: u32, chunks: u32) -> SomeMoves {
        let (mut small, mut large) =
            (self.moves.chunks(epoch, first), self.arrivals.chunks(epoch, first));
        let moves = small.by_ref().take(chunks as usize).flatten().copied().collect();
        let arrivals = large.by_ref().take(chunks as usize).flatten().copied().collect();
        SomeMoves { moves, arrivals, has_more: small.next().is_some() || large.next().is_some() }
    }
}

impl SomeMoves {
    /// Adds each account and its new ring to `moves`.
    pub fn add_to(&self, moves: &mut Vec<(u64, u64)>, names: &HashMap<Handle, u64>) {
        moves.extend(&self.moves);
        let mut runs = &self.arrivals[..];
        while let [ring, count, rest @ ..] = runs {
            let accounts;
            (accounts, runs) = rest.split_at(*count as usize);
            // A ring with no name was flooded later in the epoch, so these accounts moved again.
            if let Some(&name) = names.get(&Handle(*ring)) {
                moves.extend(accounts.iter().map(|&account| (account, name)));
            }
        }
    }
}
