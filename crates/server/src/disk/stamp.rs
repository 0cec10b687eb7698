//! Tells the log that a node left from a copy of it, which may be of any age.
//!
//! The log holds a *stamp*: the inode and birth time of its own file, of the folder that it is in, and
//! of its [witness](super::witness). A copy has the original's stamp, and another inode or birth time.
//! Renaming keeps both. The change time and the device number are left out, since a `chown` or a reboot
//! alters those.
//!
//! Overwriting a file in place keeps both too. But every write renames the witness, and stamps the log
//! with the name. An overwrite leaves that name as it is, or makes another file under the old one.
//!
//! A snapshot of the whole file system keeps the stamp true. Only the other nodes can expose that.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::witness::{Witness, Writes};

/// Where the log holds its stamp. The ledger never sees this key.
pub(super) const KEY: u64 = u64::MAX;

/// The inode and birth of the log's file, of its folder and of its witness.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Place([(u64, Option<u128>); 3]);

impl Place {
    pub(super) fn of(path: &Path, witness: &Witness) -> io::Result<Place> {
        Ok(Place([identify(path)?, identify(folder_of(path))?, identify(&witness.path())?]))
    }

    /// The change that stamps the log which is here.
    pub(super) fn stamp(self, writes: Writes) -> io::Result<(u64, Option<Bytes>)> {
        Ok((KEY, Some(borsh::to_vec(&(self, writes))?.into())))
    }
}

pub(super) fn folder_of(path: &Path) -> &Path {
    path.parent().expect("the log is in a folder")
}

/// An inode's number is used again at once. Where no births are kept, its generation stands in.
fn identify(path: &Path) -> io::Result<(u64, Option<u128>)> {
    let file = File::open(path)?;
    let metadata = file.metadata()?;
    let birth = metadata.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    let birth = birth.map(|it| it.as_nanos()).filter(|&it| it > 0);
    Ok((metadata.ino(), birth.or_else(|| generation(&file))))
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "rustix does not wrap FS_IOC_GETVERSION")]
fn generation(file: &File) -> Option<u128> {
    use std::os::fd::AsRawFd;
    let mut generation: libc::c_ulong = 0;
    // SAFETY: the call writes at most a long, to one that outlives it.
    let result = unsafe { libc::ioctl(file.as_raw_fd(), libc::FS_IOC_GETVERSION, &mut generation) };
    (result == 0).then_some(generation.into())
}

#[cfg(not(target_os = "linux"))]
fn generation(_: &File) -> Option<u128> {
    None
}

/// The witness of the log at `path` and the id of the log's last write, if the stamp that was `found` there
/// is its own.
pub(super) fn check(path: &Path, found: Option<Bytes>) -> io::Result<Option<(Witness, u64)>> {
    if let Some(Ok((place, writes))) = found.map(|it| borsh::from_slice::<(Place, Writes)>(&it))
        && let Some(witness) = Witness::find(folder_of(path))?
        && witness.agrees_with(writes)
        && place == Place::of(path, &witness)?
    {
        return Ok(Some((witness, writes[1])));
    }
    Ok(None)
}
