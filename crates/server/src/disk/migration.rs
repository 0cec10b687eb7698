//! Lets a program outside the node convert the log of a folder whose format is too old to open.

use std::path::Path;

use anyhow::Result;

use super::files::{LOG, LOG_FILE};
use super::folder::set_format_of;
use super::log_file::{Contents, LogFile};
use super::offline::{OldFolder, lock};
use super::witness::Witness;

/// The log of a stopped node's folder, which is only read. It is empty if it is missing or damaged.
pub fn read_log(path: &Path) -> Result<Contents> {
    Ok(OldFolder::open(path)?.1)
}

/// Gives a stopped node's folder this log, and then marks it as being of that `format`.
pub fn replace_log(path: &Path, log: &Contents, format: u32) -> Result<()> {
    let (_lock, folder) = (lock(path)?, path.join(LOG));
    LogFile::create(&folder.join(LOG_FILE), Witness::create(&folder)?, log)?;
    set_format_of(path, format)
}
