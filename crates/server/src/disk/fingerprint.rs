//! Tells, for the price of a `stat`, whether something else has changed one of our files.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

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
