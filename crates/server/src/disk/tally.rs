//! A second count of the log's writes, kept apart from the log.
//!
//! `fjall` takes any record that it cannot frame for a torn tail, and silently drops it with all
//! that follows. One bad sector could so turn a sound log into a plausible older one. The tally
//! exposes that. It is noted only after a write is synced, so it may lag the log but never leads
//! it, and needs no sync of its own.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

pub(super) struct Tally(File);

impl Tally {
    pub(super) fn open(path: &Path) -> io::Result<Tally> {
        File::options().read(true).write(true).create(true).truncate(false).open(path).map(Tally)
    }

    /// How many writes the log must hold at least. A tally that is itself damaged knows of none.
    pub(super) fn writes(&self) -> u64 {
        let mut bytes = [0; 16];
        let read = self.0.read_exact_at(&mut bytes, 0).and_then(|()| borsh::from_slice(&bytes));
        read.map_or(0, |[count, check]: [u64; 2]| if count == !check { count } else { 0 })
    }

    /// A failure only leaves the tally behind, which is safe.
    pub(super) fn note(&self, writes: u64) {
        self.0.write_all_at([writes, !writes].map(u64::to_le_bytes).as_flattened(), 0).ok();
    }
}
