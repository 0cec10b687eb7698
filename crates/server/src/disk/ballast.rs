//! Space held back for the day when something else fills the disk. With it the node goes on voting,
//! and so learns which fragments it may delete.
//!
//! The room that it frees is for the log alone, even under a limit that the count of free space does
//! not show, such as a quota. So the log uses that room before the ballast can be made again, and no
//! fragment is stored while the ballast does not fit.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

use super::files::{is_full, sync_dir};

const BALLAST_BYTES: u64 = 8 << 20;

pub(super) struct Ballast {
    path: PathBuf,
    is_held: Mutex<bool>,
}

impl Ballast {
    pub(super) fn of(folder: &Path) -> Ballast {
        let path = folder.join("ballast");
        // A crash can leave a part of one.
        let is_whole = path.metadata().is_ok_and(|file| file.len() == BALLAST_BYTES);
        Ballast { is_held: Mutex::new(is_whole), path }
    }

    /// Gives the space up, and does `work` before anything else of this node's can take it.
    pub(super) fn spend_on<T>(&self, work: impl FnOnce() -> T) -> T {
        let mut is_held = self.is_held.lock();
        if std::mem::take(&mut *is_held) {
            tracing::warn!("the disk is full; using the space held back for the log");
        }
        self.remove();
        work()
    }

    /// Makes it again if it has been spent. Returns false if there is no room for it.
    pub(super) fn restore(&self) -> bool {
        let mut is_held = self.is_held.lock();
        if *is_held {
            return true;
        }
        // A part of it would hold the last of the room, and never be spent.
        let made = self.make().inspect_err(|_| self.remove());
        *is_held = made.is_ok();
        !made.is_err_and(|error| is_full(&error))
    }

    fn make(&self) -> io::Result<()> {
        let mut file = File::create(&self.path)?;
        let flags = rustix::fs::FallocateFlags::empty();
        match rustix::fs::fallocate(&file, flags, 0, BALLAST_BYTES).map_err(io::Error::from) {
            Err(error) if !is_full(&error) => file.write_all(&vec![1; BALLAST_BYTES as usize]),
            result => result,
        }
    }

    fn remove(&self) {
        fs::remove_file(&self.path).and_then(|()| self.path.parent().map_or(Ok(()), sync_dir)).ok();
    }
}
