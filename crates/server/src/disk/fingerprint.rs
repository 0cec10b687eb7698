//! Tells, for the price of a `stat`, whether something else has changed one of our files.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use crate::timings::BACKDATING;

/// Puts a file's time back after a write of our own. Another's write within the same tick of the
/// kernel's clock would otherwise leave it as it is. If this fails, a scrub still finds that write.
pub(super) fn backdate(file: &File) {
    file.set_modified(SystemTime::now() - BACKDATING).ok();
}

/// Differs once the file at a path has been deleted, replaced, cut short or written to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fingerprint {
    Absent,
    File { inode: u64, len: u64, modified: (i64, i64) },
}

impl Fingerprint {
    pub(super) fn of(path: &Path) -> Fingerprint {
        fs::metadata(path).map_or(Fingerprint::Absent, |file| Fingerprint::File {
            inode: file.ino(),
            len: file.len(),
            modified: (file.mtime(), file.mtime_nsec()),
        })
    }

    /// What to expect from now on, having `found` this after writing. If the file was deleted or
    /// replaced meanwhile, that is still to be noticed.
    pub(super) fn after_own_write(self, found: Fingerprint) -> Fingerprint {
        if found == Fingerprint::Absent || self.is_replaced_by(found) { self } else { found }
    }

    /// Whether `found` is of some other file.
    pub(super) fn is_replaced_by(self, found: Fingerprint) -> bool {
        match (self, found) {
            (Fingerprint::File { inode, .. }, Fingerprint::File { inode: now, .. }) => inode != now,
            (_, found) => found != Fingerprint::Absent,
        }
    }
}
