//! Small files in a data folder that only commands read. Any may be absent, which proves nothing.

use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use sha2::{Digest, Sha256};

use super::files::{LOG, LOG_FILE, SETTINGS, UNUSED, VOUCHED};
use super::offline::lock;
use crate::durable;

/// Notes that a node runs on the folder. It must start even on a full disk, so a failure leaves no record.
pub(crate) fn note_run(folder: &Path, settings: &str) {
    fs::remove_file(folder.join(VOUCHED)).ok();
    fs::remove_file(folder.join(UNUSED)).ok();
    if settings_of(folder).as_deref() != Some(settings) {
        fs::remove_file(folder.join(SETTINGS)).ok();
        durable::replace_private(&folder.join(SETTINGS), settings).ok();
    }
}

/// A note that is there and cannot be read counts as empty, and so as damaged.
pub(crate) fn settings_of(folder: &Path) -> Option<String> {
    match fs::read_to_string(folder.join(SETTINGS)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        text => Some(text.unwrap_or_default()),
    }
}

/// Notes that the folder's log is as a salvage has just written it.
pub(crate) fn note_unused(folder: &Path) -> Result<()> {
    durable::replace_private(&folder.join(UNUSED), &hash_of_log(folder)?)
}

/// Moves `folders` into `bin`, but only if each is known to have nothing that its salvage did not write.
pub(crate) fn discard_unused(folders: &[PathBuf], bin: &Path) -> Result<()> {
    let lock_unused = |folder: &PathBuf| {
        let lock = lock(folder).with_context(|| format!("cannot replace {}", folder.display()))?;
        let noted = fs::read_to_string(folder.join(UNUSED)).ok();
        ensure!(
            noted.is_some() && noted == hash_of_log(folder).ok(),
            "{} may have been used; start that cluster's nodes, or run `init` in a new folder",
            folder.display()
        );
        Ok(lock)
    };
    let _locks = folders.iter().map(lock_unused).collect::<Result<Vec<_>>>()?;
    for folder in folders {
        durable::create_dir_all(bin)?;
        fs::rename(folder, bin.join(folder.file_name().context("a folder has no name")?))?;
    }
    Ok(())
}

fn hash_of_log(folder: &Path) -> io::Result<String> {
    Ok(hex::encode(Sha256::digest(fs::read(folder.join(LOG).join(LOG_FILE))?)))
}

pub(super) fn note_vouching(folder: &Path, ticket: &str) -> Result<()> {
    durable::replace_private(&folder.join(VOUCHED), ticket)
}

pub(super) fn vouching_of(folder: &Path) -> Option<String> {
    fs::read_to_string(folder.join(VOUCHED)).ok()
}
