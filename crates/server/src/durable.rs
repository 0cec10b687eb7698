//! Files and folders that a power cut cannot take back, for all that a command writes.
//!
//! When a function here returns, the contents are on disk, and so is the name in its folder.

pub(crate) mod private;

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Context, Result};

/// Writes a file whole or not at all, in place of any of that name, and no more open than that was.
pub fn write(path: &Path, contents: &str) -> Result<()> {
    replace(path, contents).with_context(|| format!("cannot write {}", path.display()))
}

/// The same, for a caller that must tell one error from another.
pub(crate) fn replace(path: &Path, contents: &str) -> io::Result<()> {
    replace_with_mode(path, contents, path.metadata().map_or(0o666, |it| it.mode() & 0o777))
}

/// Writes a file that only its owner can read, whole or not at all, in place of any of that name.
pub fn replace_private(path: &Path, contents: &str) -> Result<()> {
    replace_with_mode(path, contents, 0o600)
        .with_context(|| format!("cannot write {}", path.display()))
}

/// The same for a file in a data folder, which a group can read if it has been let into that.
pub(crate) fn replace_in_folder(path: &Path, contents: &str) -> io::Result<()> {
    replace_with_mode(path, contents, private::mode_at(path)?)
}

fn replace_with_mode(path: &Path, contents: &str, mode: u32) -> io::Result<()> {
    let draft = path.with_added_extension("new");
    private::remove_if_present(&draft)
        .and_then(|()| private::create_with_mode(&draft, mode))
        .and_then(|file| fill(file, contents))
        .and_then(|()| fs::rename(&draft, path))
        .and_then(|()| sync_name(path))
}

/// Writes a new file that only its owner can read, from the moment it exists.
pub fn write_private(path: &Path, contents: &str) -> Result<()> {
    let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path);
    file.and_then(|file| fill(file, contents))
        .and_then(|()| sync_name(path))
        .with_context(|| format!("cannot create {}", path.display()))
}

/// Makes a folder, and any that are missing above it.
pub fn create_dir_all(path: &Path) -> io::Result<()> {
    let is_new = |it: &&Path| !it.as_os_str().is_empty() && !it.exists();
    let new = Vec::from_iter(path.ancestors().take_while(is_new));
    fs::create_dir_all(path)?;
    new.into_iter().try_for_each(sync_name)
}

fn fill(mut file: File, contents: &str) -> io::Result<()> {
    file.write_all(contents.as_bytes())?;
    file.sync_all()
}

/// A name is part of the folder that holds it.
fn sync_name(path: &Path) -> io::Result<()> {
    path.canonicalize()?.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}
