//! The names in a data folder, and what several parts of the disk need to know and do there.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

pub(super) const LOG: &str = "tidewater-log";
/// Within that folder.
pub(super) const LOG_FILE: &str = "log";
pub(super) const FRAGMENTS: &str = "tidewater-fragments";

/// Fragments are refused when they would leave less than this free, so that the log has room.
pub(super) const RESERVE_BYTES: u64 = 128 << 20;

pub(super) fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Makes the names in a folder durable.
pub(super) fn sync_dir(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// A folder that does not exist is an empty one.
pub(super) fn names_in(folder: &Path) -> io::Result<Vec<PathBuf>> {
    match fs::read_dir(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries?.map(|entry| Ok(entry?.file_name().into())).collect(),
    }
}
