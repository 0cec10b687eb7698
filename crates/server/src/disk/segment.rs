//! One file of fragments, end to end.
//!
//! ```text
//! | blob: 28 | version: 8 | len: 8 | checksum of those: 4 | the fragment, which the ledger checks |
//! ```

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;

use super::files;
use super::fingerprint::Fingerprint;

pub(super) const HEADER_BYTES: usize = 48;

pub(super) struct Segment {
    pub(super) path: PathBuf,
    /// How this process left the file. It is locked for each write of our own.
    left_as: Mutex<Fingerprint>,
    is_altered: AtomicBool,
    /// Whether some of it could not be read at the start. It is then kept for the next start to try.
    is_unread: AtomicBool,
    is_uncached: AtomicBool,
}

#[derive(Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Header {
    pub(super) blob: [u8; 28],
    pub(super) version: u64,
    pub(super) len: u64,
}

impl Segment {
    pub(super) fn at(path: PathBuf) -> Arc<Segment> {
        let (is_altered, is_unread, is_uncached) = Default::default();
        Arc::new(Segment {
            left_as: Mutex::new(Fingerprint::of(&path)),
            path,
            is_altered,
            is_unread,
            is_uncached,
        })
    }

    /// Deletes the file if this was the last use of it. Merely dropping a segment, as at shutdown,
    /// never does.
    pub(super) fn release(segment: Arc<Segment>) {
        if let Some(Segment { path, is_unread, .. }) = Arc::into_inner(segment)
            && !is_unread.into_inner()
            && let Err(error) = fs::remove_file(&path)
            && error.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!(path = %path.display(), %error, "cannot delete a segment");
        }
    }

    /// Whether something else has changed the file since this was last asked.
    pub(super) fn has_changed(&self) -> bool {
        // A writer is at work, and asked just before it began.
        let Some(mut left_as) = self.left_as.try_lock() else { return false };
        let found = Fingerprint::of(&self.path);
        let has_changed = std::mem::replace(&mut *left_as, found) != found;
        self.is_altered.fetch_or(has_changed, Relaxed);
        has_changed
    }

    /// Whether something else has ever changed it. Nothing more may then be appended.
    pub(super) fn is_altered(&self) -> bool {
        self.is_altered.load(Relaxed)
    }

    /// Makes a change of our own.
    pub(super) fn change(&self, write: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let mut left_as = self.left_as.lock();
        let result = write();
        *left_as = left_as.after_own_write(Fingerprint::of(&self.path));
        result
    }

    /// Each whole fragment's header, and where that begins. A damaged header costs only its own.
    pub(super) fn headers(&self) -> io::Result<Vec<(u64, Header)>> {
        let mut headers = Vec::new();
        // A killed process, or a copy, may have left writes that only the page cache holds.
        let synced = File::open(&self.path).and_then(|file| file.sync_all());
        match synced.and_then(|()| self.read_headers(&mut headers)) {
            Err(error) if files::is_fault_of_process(&error) => return Err(error),
            Err(error) => {
                let path = self.path.display();
                tracing::warn!(%path, %error, "cannot read all of a segment; keeping the file");
                self.is_unread.store(true, Relaxed);
            }
            Ok(()) => {}
        }
        Ok(headers)
    }

    pub(super) fn is_unread(&self) -> bool {
        self.is_unread.load(Relaxed)
    }

    /// Adds as many of those as can be read, durable or not.
    pub(super) fn read_headers(&self, headers: &mut Vec<(u64, Header)>) -> io::Result<()> {
        let file = File::open(&self.path)?;
        let (size, mut offset) = (file.metadata()?.len(), 0);
        while let Some((at, header)) = next_header(&file, offset, size)?
            && header.len <= size - at - HEADER_BYTES as u64
        {
            offset = at + HEADER_BYTES as u64 + header.len;
            headers.push((at, header));
        }
        Ok(())
    }

    /// A chunk is seldom read twice, and to find pages to cache it in costs more than the read itself.
    pub(super) fn read(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        match self.is_uncached.load(Relaxed) {
            true => files::read_past_cache(&self.path, offset, len),
            false => files::read(&self.path, offset, len),
        }
    }

    /// Only a hint, so a failure does not matter.
    pub(super) fn uncache(&self) {
        self.is_uncached.store(true, Relaxed);
        #[cfg(target_os = "linux")]
        if let Ok(file) = File::open(&self.path) {
            rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).ok();
        }
    }
}

/// The header at `offset`, or failing that the first after it.
fn next_header(file: &File, offset: u64, size: u64) -> io::Result<Option<(u64, Header)>> {
    let search = |len: u64| {
        let mut bytes = vec![0; len.min(size - offset) as usize];
        file.read_exact_at(&mut bytes, offset)?;
        let mut windows = (offset..).zip(bytes.windows(HEADER_BYTES));
        Ok(windows.find_map(|(at, window)| Some((at, Header::decode(window, at)?))))
    };
    match search(HEADER_BYTES as u64) {
        Ok(None) => search(size),
        found => found,
    }
}

impl Header {
    pub(super) fn encode(&self, offset: u64) -> io::Result<Vec<u8>> {
        let mut bytes = borsh::to_vec(self)?;
        bytes.extend(checksum(&bytes, offset));
        Ok(bytes)
    }

    pub(super) fn decode(bytes: &[u8], offset: u64) -> Option<Header> {
        let (fields, found) = bytes.split_last_chunk()?;
        let header: Header = borsh::from_slice(fields).ok()?;
        // The length rules out most places in a search, and is cheaper than the checksum.
        let is_plausible = (1..u64::from(u32::MAX)).contains(&header.len);
        (is_plausible && checksum(fields, offset) == *found).then_some(header)
    }
}

/// It covers the header's place too, so that a search takes no lookalike in a payload for one.
fn checksum(fields: &[u8], offset: u64) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new_with_initial(offset as u32);
    hasher.update(fields);
    hasher.finalize().to_le_bytes()
}
