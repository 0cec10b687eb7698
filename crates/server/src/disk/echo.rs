//! A second copy of the log's latest write, kept apart from the log and synced alongside it.
//!
//! `fjall` takes any record that it cannot frame for a torn tail, and silently drops it with all
//! that follows. One bad sector could so turn a sound log into a plausible older one. The echo
//! tells the two apart: a log that is one write behind it is given that write again, whether it was
//! torn or damaged, and one that is further behind has lost what it had confirmed.
//!
//! Two files take turns, so that a torn echo leaves the one before it.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::files::sync_dir;
use super::fingerprint::Fingerprint;

/// One atomic write to the log, and how many there have been with it.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Write {
    pub(super) number: u64,
    /// Of all that the log holds after it.
    pub(super) checksum: u32,
    pub(super) changes: Vec<(u64, Option<Bytes>)>,
}

pub(super) struct Echo {
    /// The one with the latest write, and then the one to write next.
    files: [EchoFile; 2],
}

struct EchoFile {
    path: PathBuf,
    file: File,
    left_as: Fingerprint,
}

impl Echo {
    /// Opens the echo in `dir`, and returns the latest write that it has whole.
    pub(super) fn open(dir: &Path) -> io::Result<(Echo, Option<Write>)> {
        let mut found = [EchoFile::open(dir.join("echo-0"))?, EchoFile::open(dir.join("echo-1"))?];
        sync_dir(dir)?;
        found.sort_by_key(|(_, write)| write.as_ref().map(|write| write.number));
        let [(older, _), (newer, latest)] = found;
        Ok((Echo { files: [newer, older] }, latest))
    }

    /// Returns once `write` is durable. After a failure the echo must be opened afresh.
    pub(super) fn repeat(&mut self, write: &Write) -> io::Result<()> {
        let body = borsh::to_vec(write)?;
        let record = borsh::to_vec(&(crc32fast::hash(&body), body))?;
        self.files.swap(0, 1);
        let EchoFile { path, file, left_as } = &mut self.files[0];
        file.write_all_at(&record, 0)?;
        *left_as = left_as.after_own_write(Fingerprint::of(path));
        file.sync_data()
    }

    /// Whether both files are as this process left them.
    pub(super) fn is_intact(&self) -> bool {
        self.files.iter().all(|it| Fingerprint::of(&it.path) == it.left_as)
    }
}

impl EchoFile {
    fn open(path: PathBuf) -> io::Result<(EchoFile, Option<Write>)> {
        let mut file =
            File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
        // A killed process may have left a write that only the page cache holds.
        file.sync_data()?;
        let mut bytes = Vec::new();
        let write = file.read_to_end(&mut bytes).ok().and_then(|_| unseal(&bytes));
        Ok((EchoFile { left_as: Fingerprint::of(&path), path, file }, write))
    }
}

/// The remains of a longer record may follow.
fn unseal(mut bytes: &[u8]) -> Option<Write> {
    let (checksum, body) = <(u32, Vec<u8>)>::deserialize(&mut bytes).ok()?;
    (crc32fast::hash(&body) == checksum).then(|| borsh::from_slice(&body).ok())?
}
