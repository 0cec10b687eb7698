//! Two small files in a data folder that only commands read. Either may be absent.

use std::fs;
use std::path::Path;

use anyhow::Result;

use super::folder::owner_of;
use crate::durable;

/// The settings with which a node last ran there, for a salvage to inherit.
pub(super) const SETTINGS: &str = "tidewater-settings";
/// The ticket by which the folder got its vote, until a node runs there.
pub(super) const VOUCHED: &str = "tidewater-vouched";

/// Notes that a node runs on the folder. It must start even on a full disk, so a failure leaves no record.
pub(crate) fn note_run(folder: &Path, settings: &str) {
    fs::remove_file(folder.join(VOUCHED)).ok();
    if settings_of(folder).as_deref() != Some(settings) {
        fs::remove_file(folder.join(SETTINGS)).ok();
        durable::replace_private(&folder.join(SETTINGS), settings).ok();
    }
}

pub(crate) fn settings_of(folder: &Path) -> Option<String> {
    fs::read_to_string(folder.join(SETTINGS)).ok()
}

/// Whether the folder was made for the cluster of that name, and no node has run on it.
pub(crate) fn is_unused_folder_of(folder: &Path, name: &str) -> bool {
    let is_ours = |owner: String| owner.lines().any(|line| line == format!("cluster {name}"));
    owner_of(folder).is_some_and(is_ours) && !folder.join(SETTINGS).exists()
}

pub(super) fn note_vouching(folder: &Path, ticket: &str) -> Result<()> {
    durable::replace_private(&folder.join(VOUCHED), ticket)
}

pub(super) fn vouching_of(folder: &Path) -> Option<String> {
    fs::read_to_string(folder.join(VOUCHED)).ok()
}
