//! The names in a data folder, and two operations on folders that several parts of the disk need.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

pub(super) const LOG: &str = "tidewater-log";
pub(super) const FRAGMENTS: &str = "tidewater-fragments";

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
