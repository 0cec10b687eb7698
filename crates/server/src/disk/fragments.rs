//! Fragments, appended to segment files and found through an index in memory.
//!
//! Fragments are written once and die in about the order they came, so nothing is ever compacted: a
//! segment is deleted when its last fragment is. Deletions are not recorded. A deleted fragment may
//! reappear after a restart, and the ledger then deletes it again.

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, OpenOptions};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_ledger::BlobId;

use super::files::{read_past_cache, side_by_side, sync_dir};
use super::fingerprint::backdate;
use super::segment::{HEADER_BYTES, Header, Segment};
use crate::durable::private;
use crate::os::PacedWriter;

const SEGMENT_BYTES: u64 = 32 << 20;
/// One live fragment keeps its whole segment. So on a tight disk a segment ends at one part in this
/// many of the room, or else a checkpoint could free nothing.
const SEGMENT_ONE_IN: u64 = 32;
const LEAST_SEGMENT_BYTES: u64 = 1 << 20;
/// No version in a segment is so far above the segment's number, since one run counted out both.
const VERSION_SPAN: u64 = 1 << 40;

/// All the fragments on this node.
pub(super) struct Fragments {
    dir: PathBuf,
    index: Mutex<BTreeMap<BlobId, Place>>,
    /// Numbers both segments and versions.
    counter: AtomicU64,
    stored_bytes: AtomicU64,
    segments: Mutex<Vec<Weak<Segment>>>,
    /// Whether a change to a segment has been seen, and not yet reported.
    is_suspect: AtomicBool,
}

#[derive(Clone)]
struct Place {
    segment: Arc<Segment>,
    /// Where its header begins.
    at: u64,
    len: u64,
    /// Of two copies of a fragment, the one written later has the higher version.
    version: u64,
}

/// The end of the segment that one writer appends to. It does not keep the segment alive.
#[derive(Default)]
pub(super) struct Tail {
    segment: Weak<Segment>,
    len: u64,
}

impl Tail {
    /// Has the next write begin a new segment, if this one is large for a disk with so much `room`.
    pub(super) fn end_if_large_for(&mut self, room: u64) {
        if self.len >= (room / SEGMENT_ONE_IN).max(LEAST_SEGMENT_BYTES) {
            self.len = SEGMENT_BYTES;
        }
    }

    /// Has the kernel drop its copy of what has been written and synced. The next write then reuses
    /// those pages, which costs a third as much as finding fresh ones.
    pub(super) fn uncache(&self) {
        if let Some(segment) = self.segment.upgrade() {
            segment.uncache();
            Segment::release(segment);
        }
    }
}

fn create_dir(dir: &Path) -> io::Result<()> {
    if dir.exists() {
        return Ok(());
    }
    private::create_dir(dir).and_then(|()| dir.parent().map_or(Ok(()), sync_dir))
}

impl Fragments {
    /// Indexes the segments in `dir`.
    pub(super) fn open(dir: PathBuf) -> io::Result<Fragments> {
        create_dir(&dir)?;
        let (index, counter, stored_bytes, segments, is_suspect) = Default::default();
        let fragments = Fragments { dir, index, counter, stored_bytes, segments, is_suspect };
        let mut found = Vec::new();
        for entry in fs::read_dir(&fragments.dir)? {
            let path = entry?.path();
            if let Some(number) = path.file_stem().and_then(|it| it.to_str()?.parse::<u64>().ok()) {
                fragments.counter.fetch_max(number + 1, Relaxed);
                found.push((number, fragments.watch(path)));
            }
        }
        let to_sync = Vec::from_iter(found.iter().map(|(_, segment)| Some(segment)).chain([None]));
        let headers = side_by_side(&to_sync, |segment| match segment {
            Some(segment) => segment.headers(),
            None => sync_dir(&fragments.dir).map(|()| Vec::new()),
        })?;
        for ((number, segment), headers) in found.into_iter().zip(headers) {
            fragments.enter(number, segment, headers);
        }
        Ok(fragments)
    }

    fn enter(&self, number: u64, segment: Arc<Segment>, headers: Vec<(u64, Header)>) {
        for (at, Header { blob, version, len }) in headers {
            let Some(blob) = BlobId::from_bytes(&blob) else { continue };
            self.counter.fetch_max(version + 1, Relaxed);
            self.insert(blob, Place { segment: segment.clone(), at, len, version });
        }
        // What is rebuilt now must still be the later copy if another start reads the rest.
        if segment.is_unread() {
            self.counter.fetch_max(number + VERSION_SPAN, Relaxed);
        }
        Segment::release(segment);
    }

    fn watch(&self, path: PathBuf) -> Arc<Segment> {
        let segment = Segment::at(path);
        self.segments.lock().push(Arc::downgrade(&segment));
        segment
    }

    /// Whether something else has changed any segment since this was last asked.
    pub(super) fn patrol(&self) -> bool {
        self.segments.lock().retain(|segment| segment.strong_count() > 0);
        let segments = self.segments.lock().clone();
        for segment in segments.iter().filter_map(Weak::upgrade) {
            self.is_intact(&segment);
            Segment::release(segment);
        }
        self.is_suspect.swap(false, Relaxed)
    }

    fn is_intact(&self, segment: &Segment) -> bool {
        if segment.has_changed() {
            let path = segment.path.display();
            tracing::warn!(%path, "something else has changed a segment; checking every fragment");
            self.is_suspect.store(true, Relaxed);
        }
        !segment.is_altered()
    }

    pub(super) fn blobs(&self) -> Vec<BlobId> {
        self.index.lock().keys().copied().collect()
    }

    pub(super) fn stored_bytes(&self) -> u64 {
        self.stored_bytes.load(Relaxed)
    }

    /// Appends a group of fragments, and returns once one sync has made them all durable.
    /// Calls `progressed` whenever the device has finished part of a long write.
    pub(super) fn put(
        &self,
        tail: &mut Tail,
        group: &[(BlobId, Bytes)],
        progressed: &dyn Fn(),
    ) -> io::Result<()> {
        // Taken, so that a segment is never written again after a failure has left it in doubt.
        let Tail { segment, len } = std::mem::take(tail);
        let (segment, start) = match segment.upgrade() {
            Some(segment) if self.is_intact(&segment) && len < SEGMENT_BYTES => (segment, len),
            Some(finished) => {
                Segment::release(finished);
                (self.create_segment()?, 0)
            }
            None => (self.create_segment()?, 0),
        };
        let appended = self.append(&segment, start, group, progressed);
        if let Ok(len) = appended {
            *tail = Tail { segment: Arc::downgrade(&segment), len };
        }
        Segment::release(segment);
        appended.map(drop)
    }

    fn create_segment(&self) -> io::Result<Arc<Segment>> {
        let path = self.dir.join(format!("{:016}.segment", self.counter.fetch_add(1, Relaxed)));
        create_dir(&self.dir)?;
        private::create_new(&path)?;
        sync_dir(&self.dir)?;
        Ok(self.watch(path))
    }

    fn append(
        &self,
        segment: &Arc<Segment>,
        at: u64,
        group: &[(BlobId, Bytes)],
        progressed: &dyn Fn(),
    ) -> io::Result<u64> {
        let file = OpenOptions::new().write(true).open(&segment.path)?;
        let (mut places, mut parts, mut end) = (Vec::new(), VecDeque::new(), at);
        for (blob, bytes) in group {
            let (version, len) = (self.counter.fetch_add(1, Relaxed), bytes.len() as u64);
            let header = Header { blob: blob.to_bytes(), version, len };
            parts.extend([header.encode(end)?.into(), bytes.clone()]);
            places.push((*blob, Place { segment: segment.clone(), at: end, len, version }));
            end += HEADER_BYTES as u64 + len;
        }
        let mut writer = PacedWriter::new(&file, at);
        while !parts.is_empty() {
            segment.change(|| {
                let written = writer.fill_slice(&mut parts);
                backdate(&file);
                written
            })?;
            // A long write is nearly always waiting, so a change meanwhile must not pass for its own.
            if writer.pace()? {
                progressed();
            }
            if !parts.is_empty() {
                self.is_intact(segment);
            }
        }
        file.sync_data()?;
        places.into_iter().for_each(|(blob, place)| self.insert(blob, place));
        // A patrol may have reported it already, but too early to put these in doubt.
        self.is_suspect.fetch_or(segment.is_altered(), Relaxed);
        Ok(writer.offset())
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
        let Place { segment, at, len, .. } = self.index.lock().get(&blob)?.clone();
        let read = segment.read(at + HEADER_BYTES as u64, len as usize);
        Segment::release(segment);
        read.ok().map(Bytes::from)
    }

    /// The fragment as a start would find it after a power cut: on the device, behind its header.
    pub(super) fn check(&self, blob: BlobId) -> Option<Bytes> {
        let Place { segment, at, len, version } = self.index.lock().get(&blob)?.clone();
        let read = read_past_cache(&segment.path, at, HEADER_BYTES + len as usize);
        Segment::release(segment);
        let mut fragment = Bytes::from(read.ok()?);
        let header = Header::decode(&fragment.split_to(HEADER_BYTES), at)?;
        (header == Header { blob: blob.to_bytes(), version, len }).then_some(fragment)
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
