//! Space held back for the day when something else fills the disk. With it the node goes on voting,
//! and so learns which fragments it may delete.
//!
//! The room that it frees is for the log alone, even under a limit that the count of free space does
//! not show, such as a quota. So the log uses that room before the ballast can be made again, and no
//! fragment is stored while the ballast does not fit.
//!
//! It grows with the log, which needs room for a snapshot beside its file. What it gains is a part of
//! the room that is kept for the log anyway, and so still counts as free.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

use super::files::{RESERVE_BYTES, is_full, sync_dir};
use crate::durable::private;

pub(super) const BALLAST: &str = "ballast";

const LEAST_BYTES: u64 = 8 << 20;

/// A snapshot can be as large as the log, and is written twice. And the log must be able to grow for a
/// while, if a larger ballast does not fit at once.
const TIMES_THE_LOG: u64 = 4;

pub(super) struct Ballast {
    path: PathBuf,
    /// The size that it should have, and the size that it has, or 0.
    wanted: AtomicU64,
    held: Mutex<u64>,
}

impl Ballast {
    pub(super) fn of(folder: &Path) -> Ballast {
        let path = folder.join(BALLAST);
        // A crash can leave a part of one, which is then less than is wanted.
        let held = Mutex::new(path.metadata().map_or(0, |file| file.len()));
        Ballast { wanted: LEAST_BYTES.into(), held, path }
    }

    /// Sets the size at which it is next made to what a log of so many `bytes` needs.
    pub(super) fn cover(&self, bytes: u64) {
        let wanted = (TIMES_THE_LOG * bytes).next_power_of_two();
        self.wanted.store(wanted.clamp(LEAST_BYTES, RESERVE_BYTES), Relaxed);
    }

    /// How much of the disk it takes beyond its least size.
    pub(super) fn gained_bytes(&self) -> u64 {
        let taken = self.path.metadata().map_or(0, |file| file.len().min(512 * file.blocks()));
        taken.saturating_sub(LEAST_BYTES)
    }

    /// Gives the space up, and does `work` before anything else of this node's can take it.
    pub(super) fn spend_on<T>(&self, work: impl FnOnce() -> T) -> T {
        let mut held = self.held.lock();
        if std::mem::take(&mut *held) > 0 {
            tracing::warn!("the disk is full; using the space held back for the log");
        }
        self.remove();
        work()
    }

    /// Makes it again if it has been spent, or is too small. Returns false if there is no room for it.
    pub(super) fn restore(&self) -> bool {
        let (mut held, wanted) = (self.held.lock(), self.wanted.load(Relaxed));
        if *held >= wanted {
            return true;
        }
        // A part of it would hold the last of the room, and never be spent.
        let made = self.make(wanted).inspect_err(|_| self.remove());
        *held = if made.is_ok() { wanted } else { 0 };
        !made.is_err_and(|error| is_full(&error))
    }

    fn make(&self, bytes: u64) -> io::Result<()> {
        let existing = File::options().write(true).truncate(true).open(&self.path);
        let mut file = existing.or_else(|_| private::create(&self.path))?;
        let flags = rustix::fs::FallocateFlags::empty();
        match rustix::fs::fallocate(&file, flags, 0, bytes).map_err(io::Error::from) {
            Err(error) if !is_full(&error) => {
                let part = vec![1; LEAST_BYTES as usize];
                (0..bytes / LEAST_BYTES).try_for_each(|_| file.write_all(&part))
            }
            result => result,
        }
    }

    fn remove(&self) {
        fs::remove_file(&self.path).and_then(|()| self.path.parent().map_or(Ok(()), sync_dir)).ok();
    }
}
