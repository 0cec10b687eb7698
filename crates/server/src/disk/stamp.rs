//! Tells the log that a node left from a copy of it, which may be of any age.
//!
//! The log holds a *stamp*: the inode and birth time of its own file, and of the folder that it is
//! in. A copy has the original's stamp, and another inode or birth time. Renaming keeps both. The
//! change time and the device number are left out, since a `chown` or a reboot alters those.
//!
//! Overwriting the file in place keeps both too. So two empty files lie beside it, the *witnesses*,
//! which are made afresh in turn as it is written to, and the stamp says when the younger was born.
//! Overwriting cannot put a birth time back. A crash leaves at most one witness that the stamp has
//! not seen, so two of them show that the log has gone back.
//!
//! A snapshot of the whole file system keeps the stamp true. Only the other nodes can expose that.

use std::collections::BTreeMap;
use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_ledger::LogKey;

use super::files::WITNESSES;

/// Where the log holds its stamp. The ledger never sees this key.
pub(super) const KEY: u64 = u64::MAX;

/// In nanoseconds. Some file systems keep none.
type Birth = Option<u128>;

#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
struct Stamp {
    /// The inode and birth of the log's file, and of its folder.
    place: [(u64, Birth); 2],
    younger_witness: Birth,
}

impl Stamp {
    fn of(path: &Path) -> io::Result<Stamp> {
        let identify = |path: &Path| fs::metadata(path).map(|file| (file.ino(), birth(&file)));
        let folder = path.parent().expect("the log is in a folder");
        let [_, (younger_witness, _)] = witnesses(path);
        Ok(Stamp { place: [identify(path)?, identify(folder)?], younger_witness })
    }
}

fn birth(file: &Metadata) -> Birth {
    Some(file.created().ok()?.duration_since(UNIX_EPOCH).ok()?.as_nanos())
}

/// Those of the log at `path`, the older first. One that is missing is the oldest.
fn witnesses(path: &Path) -> [(Birth, PathBuf); 2] {
    let mut witnesses = WITNESSES
        .map(|name| path.with_file_name(name))
        .map(|path| (fs::metadata(&path).ok().as_ref().and_then(birth), path));
    witnesses.sort();
    witnesses
}

/// The change that gives the log at `path` the stamp that is true of it.
pub(super) fn of(path: &Path) -> io::Result<(u64, Option<Bytes>)> {
    Ok((KEY, Some(borsh::to_vec(&Stamp::of(path)?)?.into())))
}

/// Makes the older witness afresh, if there is room. The log must be stamped before the next.
pub(super) fn renew_a_witness(path: &Path) {
    let [(_, older), _] = witnesses(path);
    fs::remove_file(&older).ok();
    File::create(older).ok();
}

/// Marks the `contents` of the log at `path` as a copy's, if the stamp that was `found` there is
/// another file's, or an earlier time's. Returns the changes that record that, and stamp it, which
/// must be one write.
pub(super) fn check(
    path: &Path,
    found: Option<Bytes>,
    contents: &mut BTreeMap<LogKey, Bytes>,
) -> io::Result<Vec<(u64, Option<Bytes>)>> {
    let (own, [(older_witness, _), _]) = (Stamp::of(path)?, witnesses(path));
    let stamp = found.as_ref().and_then(|found| borsh::from_slice::<Stamp>(found).ok());
    if stamp.as_ref() == Some(&own) {
        return Ok(Vec::new());
    }
    let is_own =
        stamp.is_some_and(|it| it.place == own.place && older_witness <= it.younger_witness);
    let mut changes = vec![of(path)?];
    if !is_own && !contents.is_empty() {
        contents.insert(LogKey::COPIED, Bytes::new());
        changes.push((LogKey::COPIED.0, Some(Bytes::new())));
    }
    Ok(changes)
}
