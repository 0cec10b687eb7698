//! The feed: each epoch's renames and moves, as workers keep them and as they are put together.
//!
//! An account that joins a large ring is logged under the ring's handle, and the ring's home logs
//! its name. The two are matched only when the feed is read, which saves the epoch a trip from
//! every home back to every worker.
//!
//! An account may move in both parts of an epoch. Its early row is dropped when the feed is read.

use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::{HashMap, HashSet};
use tidewater::Epoch;

use super::account::Handle;
use super::large_ring::Changed;
use super::stage::Part;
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
    pub fn log_arrivals(&mut self, part: (Epoch, Part), ring: Handle, accounts: &[u64]) {
        for run in accounts.chunks(LONGEST_RUN) {
            let chunk = self.arrivals.room_for(part, 2 + run.len());
            chunk.extend([ring.0, run.len() as u64]);
            let start = chunk.len();
            chunk.extend(run);
            // In order they take a third less of a checkpoint.
            chunk[start..].sort_unstable();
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

    /// So many chunks of this worker's moves in each part, from the one numbered `first`.
    pub fn moves_in(&self, epoch: Epoch, first: u32, chunks: u32) -> SomeMoves {
        let mut early = self.moves_in_part((epoch, Part::Early), first, chunks);
        self.drop_overtaken(&mut early, (epoch, Part::Late));
        let late = self.moves_in_part((epoch, Part::Late), first, chunks);
        early.moves.extend(late.moves);
        early.arrivals.extend(late.arrivals);
        SomeMoves { has_more: early.has_more || late.has_more, ..early }
    }

    fn moves_in_part(&self, part: (Epoch, Part), first: u32, chunks: u32) -> SomeMoves {
        let (mut small, mut large) =
            (self.moves.chunks(part, first), self.arrivals.chunks(part, first));
        let moves = small.by_ref().take(chunks as usize).flatten().copied().collect();
        let arrivals = large.by_ref().take(chunks as usize).flatten().copied().collect();
        SomeMoves { moves, arrivals, has_more: small.next().is_some() || large.next().is_some() }
    }

    /// Leaves in `early` only the accounts that did not move again in `late`.
    fn drop_overtaken(&self, early: &mut SomeMoves, late: (Epoch, Part)) {
        let mut kept: HashSet<u64> = early.moves.iter().map(|row| row.0).collect();
        kept.extend(runs(&early.arrivals).flat_map(|run| run.1));
        if kept.is_empty() {
            return;
        }
        let arrived = self.arrivals.chunks(late, 0).flat_map(|it| runs(it)).flat_map(|run| run.1);
        for account in self.moves.rows(late).map(|row| &row.0).chain(arrived) {
            kept.remove(account);
        }
        early.moves.retain(|row| kept.contains(&row.0));
        let mut arrivals = Vec::new();
        for (ring, accounts) in runs(&early.arrivals) {
            let accounts = accounts.iter().filter(|&account| kept.contains(account));
            arrivals.extend([ring.0, accounts.clone().count() as u64]);
            arrivals.extend(accounts);
        }
        early.arrivals = arrivals;
    }
}

impl SomeMoves {
    /// Adds each account and its new ring to `moves`.
    pub fn add_to(&self, moves: &mut Vec<(u64, u64)>, names: &HashMap<Handle, u64>) {
        moves.extend(&self.moves);
        for (ring, accounts) in runs(&self.arrivals) {
            // A ring with no name was flooded later in the epoch, so these accounts moved again.
            if let Some(&name) = names.get(&ring) {
                moves.extend(accounts.iter().map(|&account| (account, name)));
            }
        }
    }
}

/// Each ring in a list of arrivals, and the accounts that came to it.
pub fn runs(mut arrivals: &[u64]) -> impl Iterator<Item = (Handle, &[u64])> {
    std::iter::from_fn(move || {
        let [ring, count, rest @ ..] = arrivals else { return None };
        let accounts;
        (accounts, arrivals) = rest.split_at(*count as usize);
        Some((Handle(*ring), accounts))
    })
}
