//! Files and folders that other users cannot read, whatever the umask. The data is not encrypted.
//!
//! A group may read what is made in a folder only if that folder is the user's own, and open to the
//! group, as for backups. A volume that is root's, and open to all, gives nobody any rights.
//!
//! What root makes in another user's folder is given to that user, so that a command which is run
//! with `sudo` leaves nothing that the node cannot write.

use std::fs::{self, DirBuilder, File, Metadata, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{
    DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown, lchown,
};
use std::path::Path;

use rustix::process::geteuid;

/// Parts of a mode.
pub(crate) const GROUP: u32 = 0o070;
pub(crate) const OTHERS: u32 = 0o007;

/// The parts of a mode that nothing in `folder` may have.
pub(crate) fn outsiders_of(folder: &Metadata) -> u32 {
    let is_own = geteuid().is_root() || geteuid().as_raw() == folder.uid();
    OTHERS | if is_own { GROUP & !folder.mode() } else { GROUP }
}

/// Makes a file that does not exist yet, and opens it to read and write.
pub(crate) fn create_new(path: &Path) -> io::Result<File> {
    create_with_mode(path, mode_at(path)?)
}

pub(super) fn mode_at(path: &Path) -> io::Result<u32> {
    Ok(0o640 & !outsiders_of(&folder_of(path)?))
}

/// Makes an empty file, in place of any of that name. A link of that name is not followed.
pub(crate) fn create(path: &Path) -> io::Result<File> {
    remove_if_present(path).and_then(|()| create_new(path))
}

/// Makes a folder, unless it exists.
pub(crate) fn create_dir(path: &Path) -> io::Result<()> {
    let folder = folder_of(path)?;
    match DirBuilder::new().mode(0o750 & !outsiders_of(&folder)).create(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists && path.is_dir() => return Ok(()),
        other => other?,
    }
    give_to_owner_of(&folder, |user, group| lchown(path, user, group));
    Ok(())
}

pub(super) fn create_with_mode(path: &Path, mode: u32) -> io::Result<File> {
    let file = File::options().read(true).write(true).create_new(true).mode(mode).open(path)?;
    give_to_owner_of(&folder_of(path)?, |user, group| fchown(&file, user, group));
    Ok(file)
}

pub(super) fn remove_if_present(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        other => other,
    }
}

/// Takes the rights of those `users` away from a file, or from a folder and all that it holds.
/// Only `path` itself has to succeed, since it guards the rest.
pub(crate) fn shut_out(users: u32, path: &Path) -> io::Result<()> {
    for entry in fs::read_dir(path).into_iter().flatten().flatten() {
        if entry.file_type().is_ok_and(|it| !it.is_symlink()) {
            shut_out(users, &entry.path()).ok();
        }
    }
    restrict(users, path)
}

/// The same, for `path` alone. It need not exist.
pub(crate) fn restrict(users: u32, path: &Path) -> io::Result<()> {
    match path.metadata().map(|it| it.mode()) {
        Ok(mode) if mode & users != 0 => {
            fs::set_permissions(path, Permissions::from_mode(mode & !users))
        }
        _ => Ok(()),
    }
}

/// A container's root may lack the right to give files away. It is then the user that runs the node.
fn give_to_owner_of(
    folder: &Metadata,
    chown: impl FnOnce(Option<u32>, Option<u32>) -> io::Result<()>,
) {
    if geteuid().is_root() && folder.uid() != 0 {
        chown(Some(folder.uid()), Some(folder.gid())).ok();
    }
}

fn folder_of(path: &Path) -> io::Result<Metadata> {
    path.with_file_name(".").metadata()
}
