//! Exposes a process that has gone back in time, as when a machine is resumed from an old snapshot
//! of its memory.
//!
//! Such a process has not started again, so no roll call tests its disk. As a leader it would fill
//! places in the log a second time in one term, which Raft cannot see. But its old connections are
//! useless, since their other ends have moved on, and so it must make new ones before it can harm
//! anyone. Every write that the ledger's messages may be in begins with a *stamp*, and every
//! connection begins with each end recalling the last stamp that it had from the other. A process
//! that is shown a stamp of its own which it does not remember has lived this stretch before.

use std::collections::VecDeque;
use std::io;
use std::time::Instant;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_ledger::Testimony;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::connect::Connection;
use crate::security::random_bytes;

/// Far more than are written to a connection between its breaking and our noticing.
const KEPT_STAMPS: usize = 4096;
/// A [`Recollection`] and its checksum.
pub(super) const RECALL_BYTES: usize = 16 + Testimony::BYTES + 4;

/// The last stamp that one end had from the other, and what its ledger knows.
type Recollection = (Stamp, Testimony);

/// Tells one write from every other, in this history or a forgotten one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Stamp {
    /// Drawn when the process starts.
    run: u64,
    /// Since then. A counter would repeat itself after a restore, and so would random numbers.
    nanos: u64,
}

#[cfg(test)]
impl Stamp {
    pub(super) fn a_moment_later(self) -> Stamp {
        Stamp { nanos: self.nanos + 1, ..self }
    }
}

/// What this process remembers of its dealings with one peer, across connections.
#[derive(Clone)]
pub(super) struct Memory {
    run: u64,
    began: Instant,
    sent: VecDeque<u64>,
    pub(super) heard: Stamp,
}

impl Default for Memory {
    fn default() -> Memory {
        let (run, began) = (u64::from_le_bytes(random_bytes()), Instant::now());
        Memory { run, began, sent: VecDeque::new(), heard: Stamp::default() }
    }
}

impl Memory {
    pub(super) fn stamp(&mut self) -> Stamp {
        if self.sent.len() == KEPT_STAMPS {
            self.sent.pop_front();
        }
        let nanos = self.began.elapsed().as_nanos() as u64;
        self.sent.push_back(nanos);
        Stamp { run: self.run, nanos }
    }

    /// Whether this process made `stamp`, and ought to remember that but does not.
    pub(super) fn has_forgotten(&self, stamp: Stamp) -> bool {
        let is_too_old = self.sent.len() == KEPT_STAMPS && stamp.nanos < self.sent[0];
        stamp.run == self.run && !is_too_old && !self.sent.contains(&stamp.nanos)
    }
}

/// Tells the peer what we recall, and returns what it does.
pub(super) async fn exchange(
    connection: &mut Connection,
    ours: Recollection,
) -> io::Result<Recollection> {
    let checksum = |it: Recollection| borsh::to_vec(&it).map(|bytes| crc32fast::hash(&bytes));
    connection.writer.write_all(&borsh::to_vec(&(ours, checksum(ours)?))?).await?;
    connection.writer.flush().await?;
    let mut bytes = [0; RECALL_BYTES];
    connection.reader.read_exact(&mut bytes).await?;
    let (recalled, sum): (Recollection, u32) = borsh::from_slice(&bytes)?;
    if checksum(recalled)? != sum {
        return Err(io::Error::other("the start of the connection was damaged"));
    }
    Ok(recalled)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restored_process_is_exposed_however_much_it_has_written_since() {
        let mut original = Memory::default();
        let shared = original.stamp();
        let mut restored = original.clone();
        let forgotten = original.stamp();
        assert!(restored.has_forgotten(forgotten));
        std::thread::sleep(std::time::Duration::from_millis(1));
        (0..1000).for_each(|_| _ = restored.stamp());
        assert!(restored.has_forgotten(forgotten) && !restored.has_forgotten(shared));
    }

    #[test]
    fn a_sound_process_is_never_accused() {
        let (mut memory, earlier_run) = (Memory::default(), Memory::default().stamp());
        let stamps: Vec<_> = (0..2 * KEPT_STAMPS).map(|_| memory.stamp()).collect();
        let mut recalled = stamps.into_iter().chain([earlier_run, Stamp::default()]);
        assert!(!recalled.any(|stamp| memory.has_forgotten(stamp)));
    }
}
