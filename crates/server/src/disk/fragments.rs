//! Fragments, appended to segment files and found through an index in memory.
//!
//! Fragments are written once and die in about the order they came, so nothing is ever compacted: a
//! segment is deleted when its last fragment is. Deletions are not recorded. A deleted fragment may
//! reappear after a restart, and the ledger then deletes it again.
//!
//! ```text
//! | blob: 28 | version: 8 | len: 8 | checksum of those: 4 | the fragment, which the ledger checks |
//! ```

use std::collections::BTreeMap;
use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_ledger::BlobId;

use super::folder::sync_dir;

const SEGMENT_BYTES: u64 = 32 << 20;
const HEADER_BYTES: usize = 48;

/// All the fragments on this node.
pub(super) struct Fragments {
    dir: PathBuf,
    index: Mutex<BTreeMap<BlobId, Place>>,
    /// Numbers both segments and versions.
    counter: AtomicU64,
    stored_bytes: AtomicU64,
}

#[derive(Clone)]
struct Place {
    segment: Arc<Segment>,
    offset: u64,
    len: u64,
    /// Of two copies of a fragment, the one written later has the higher version.
    version: u64,
}

struct Segment {
    path: PathBuf,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    blob: [u8; 28],
    version: u64,
    len: u64,
}

/// The end of the segment that one writer appends to. It does not keep the segment alive.
#[derive(Default)]
pub(super) struct Tail {
    segment: Weak<Segment>,
    len: u64,
}

impl Fragments {
    /// Indexes the segments in `dir`. Whatever follows a damaged header is lost.
    pub(super) fn open(dir: PathBuf) -> io::Result<Fragments> {
        fs::create_dir_all(&dir)?;
        let (counter, stored_bytes) = Default::default();
        let fragments = Fragments { dir, index: Mutex::default(), counter, stored_bytes };
        for entry in fs::read_dir(&fragments.dir)? {
            let path = entry?.path();
            if let Some(number) = path.file_stem().and_then(|it| it.to_str()?.parse::<u64>().ok()) {
                fragments.counter.fetch_max(number + 1, Relaxed);
                fragments.scan(Arc::new(Segment { path }))?;
            }
        }
        sync_dir(&fragments.dir)?;
        Ok(fragments)
    }

    fn scan(&self, segment: Arc<Segment>) -> io::Result<()> {
        let file = File::open(&segment.path)?;
        // A killed process may have left writes that only the page cache holds.
        file.sync_data()?;
        let (size, mut offset) = (file.metadata()?.len(), 0);
        while let Some(Header { blob, version, len }) = Header::read(&file, offset)
            && let Some(blob) = BlobId::from_bytes(&blob)
            && len <= size - offset - HEADER_BYTES as u64
        {
            offset += HEADER_BYTES as u64;
            self.counter.fetch_max(version + 1, Relaxed);
            self.insert(blob, Place { segment: segment.clone(), offset, len, version });
            offset += len;
        }
        Segment::release(segment);
        Ok(())
    }

    pub(super) fn blobs(&self) -> Vec<BlobId> {
        self.index.lock().keys().copied().collect()
    }

    pub(super) fn stored_bytes(&self) -> u64 {
        self.stored_bytes.load(Relaxed)
    }

    /// Appends a group of fragments, and returns once one sync has made them all durable.
    pub(super) fn put(&self, tail: &mut Tail, group: &[(BlobId, Bytes)]) -> io::Result<()> {
        // Taken, so that a segment is never written again after a failure has left it in doubt.
        let Tail { segment, len } = std::mem::take(tail);
        let (segment, start) = match segment.upgrade() {
            Some(segment) if len < SEGMENT_BYTES => (segment, len),
            Some(full) => {
                Segment::release(full);
                (self.create_segment()?, 0)
            }
            None => (self.create_segment()?, 0),
        };
        let appended = self.append(&segment, start, group);
        if let Ok(len) = appended {
            *tail = Tail { segment: Arc::downgrade(&segment), len };
        }
        Segment::release(segment);
        appended.map(drop)
    }

    fn create_segment(&self) -> io::Result<Arc<Segment>> {
        let path = self.dir.join(format!("{:016}.segment", self.counter.fetch_add(1, Relaxed)));
        File::create_new(&path)?;
        sync_dir(&self.dir)?;
        Ok(Arc::new(Segment { path }))
    }

    fn append(
        &self,
        segment: &Arc<Segment>,
        at: u64,
        group: &[(BlobId, Bytes)],
    ) -> io::Result<u64> {
        let file = OpenOptions::new().write(true).open(&segment.path)?;
        let (mut places, mut offset) = (Vec::new(), at);
        for (blob, bytes) in group {
            let (version, len) = (self.counter.fetch_add(1, Relaxed), bytes.len() as u64);
            Header { blob: blob.to_bytes(), version, len }.write(&file, offset)?;
            offset += HEADER_BYTES as u64;
            file.write_all_at(bytes, offset)?;
            places.push((*blob, Place { segment: segment.clone(), offset, len, version }));
            offset += len;
        }
        file.sync_data()?;
        places.into_iter().for_each(|(blob, place)| self.insert(blob, place));
        Ok(offset)
    }

    fn insert(&self, blob: BlobId, place: Place) {
        self.stored_bytes.fetch_add(place.len, Relaxed);
        let mut index = self.index.lock();
        let superseded = match index.get(&blob) {
            Some(newer) if newer.version > place.version => Some(place),
            _ => index.insert(blob, place),
        };
        drop(index);
        self.forget(superseded);
    }

    /// `None` if the fragment is absent or unreadable.
    pub(super) fn get(&self, blob: BlobId) -> Option<Bytes> {
        let Place { segment, offset, len, .. } = self.index.lock().get(&blob)?.clone();
        let mut bytes = vec![0; len as usize];
        let read = File::open(&segment.path).and_then(|it| it.read_exact_at(&mut bytes, offset));
        Segment::release(segment);
        read.ok().map(|()| bytes.into())
    }

    pub(super) fn delete(&self, blob: BlobId) {
        let place = self.index.lock().remove(&blob);
        self.forget(place);
    }

    fn forget(&self, place: Option<Place>) {
        if let Some(Place { segment, len, .. }) = place {
            self.stored_bytes.fetch_sub(len, Relaxed);
            Segment::release(segment);
        }
    }
}

impl Segment {
    /// Deletes the file if this was the last use of it. Merely dropping a segment, as at shutdown,
    /// never does.
    fn release(segment: Arc<Segment>) {
        if let Some(Segment { path }) = Arc::into_inner(segment)
            && let Err(error) = fs::remove_file(&path)
        {
            tracing::warn!(path = %path.display(), %error, "cannot delete a segment");
        }
    }
}

impl Header {
    fn write(&self, file: &File, offset: u64) -> io::Result<()> {
        let mut bytes = borsh::to_vec(self)?;
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        file.write_all_at(&bytes, offset)
    }

    fn read(file: &File, offset: u64) -> Option<Header> {
        let mut bytes = [0; HEADER_BYTES];
        file.read_exact_at(&mut bytes, offset).ok()?;
        let (fields, checksum) = bytes.split_last_chunk()?;
        (crc32fast::hash(fields).to_le_bytes() == *checksum)
            .then(|| borsh::from_slice(fields).ok())?
    }
}
