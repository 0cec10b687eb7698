//! Tells the log that a node left from a copy of it, which may be of any age.
//!
//! The log holds a *stamp*: the inode and birth time of its own file, and of the folder that it is
//! in. A copy has the original's stamp, and another inode or birth time. Renaming keeps both. The
//! change time and the device number are left out, since a `chown` or a reboot alters those.
//!
//! A snapshot of the whole file system keeps the stamp true, and so does overwriting the file in
//! place. Only the other nodes can expose those.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use bytes::Bytes;
use tidewater_ledger::LogKey;

/// Where the log holds its stamp. The ledger never sees this key.
pub(super) const KEY: u64 = u64::MAX;

/// The stamp that is true of the file at `path`.
pub(super) fn of(path: &Path) -> io::Result<Bytes> {
    let identify = |path: &Path| {
        let file = fs::metadata(path)?;
        // Some file systems keep no birth time.
        let born = file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        io::Result::Ok((file.ino(), born.map(|it| it.as_nanos())))
    };
    let folder = path.parent().expect("the log is in a folder");
    Ok(borsh::to_vec(&(identify(path)?, identify(folder)?))?.into())
}

/// Marks the `contents` of the log at `path` as a copy's, if the stamp that was `found` there is
/// another file's. Returns the changes that record that, and stamp it, which must be one write.
///
/// A log with no stamp is one that a salvage made, to be copied to its node.
pub(super) fn check(
    path: &Path,
    found: Option<Bytes>,
    contents: &mut BTreeMap<LogKey, Bytes>,
) -> io::Result<Vec<(u64, Option<Bytes>)>> {
    let own = of(path)?;
    if found.as_ref() == Some(&own) {
        return Ok(Vec::new());
    }
    let mut changes = vec![(KEY, Some(own))];
    if found.is_some() && !contents.is_empty() {
        contents.insert(LogKey::COPIED, Bytes::new());
        changes.push((LogKey::COPIED.0, Some(Bytes::new())));
    }
    Ok(changes)
}
