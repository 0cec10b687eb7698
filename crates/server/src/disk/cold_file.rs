//! The file to which a node moves its workers' [cold values](tidewater_dataflow::Cold).
//!
//! It has no name and is never synced, since it ends with the process. The newest pieces stay in memory, and one
//! thread moves the others, so no worker waits for a write. A piece that cannot be written stays in memory. One
//! that does not read back as it was written stops the node, whose workers are then restored from the checkpoint.
//!
//! The file leaves much of the disk free, but only while memory can do without it. The state may be far larger than
//! the memory, and each start must move it out again, however full the disk has become.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_dataflow::{ColdStore, Piece, StoredPiece};

use super::extents::Extents;
use crate::durable::private;
use crate::os::{self, Priority};
use crate::threads;
use crate::timings::{COLD_RETRY_EVERY, COLD_UPKEEP_EVERY, RETRY_READS_FOR};

/// What the file is called for the moment in which it is made.
const NAME: &str = "cold";
/// A shorter piece takes little more memory than the record of its place would.
const SHORTEST_BYTES: usize = 256;
/// Places are multiples of this.
const SECTOR_BYTES: u64 = 512;
/// Input and checkpoints come first. So the file leaves so much of the disk free, and so many times its own size,
/// unless memory is short.
const LEAST_FREE_BYTES: u64 = 1 << 30;
const FREE_TIMES_ITS_SIZE: u64 = 3;
/// The file grows by so much at most before the disk's room is checked again.
const GROWTH_STEP_BYTES: u64 = 16 << 20;

type Offer = (Weak<Piece>, usize);

/// Its thread ends once it is dropped.
pub(crate) struct ColdFile(Sender<Offer>);

/// What the file and the node tell each other.
#[derive(Default)]
pub(crate) struct ColdUse {
    moved_bytes: AtomicU64,
    least_free: Mutex<Option<u64>>,
}

struct Shared {
    usage: Arc<ColdUse>,
    /// It is made when it is first needed.
    file: OnceLock<File>,
    extents: Mutex<Extents>,
    on_damage: fn(io::Error) -> !,
}

struct Stored {
    shared: Arc<Shared>,
    start: u64,
    length: usize,
    checksum: u32,
}

struct Mover<F> {
    folder: PathBuf,
    shared: Arc<Shared>,
    free_bytes: F,
    /// The pieces in memory, oldest first, and the sum of their lengths.
    resident: (VecDeque<Offer>, usize),
    most_resident_bytes: usize,
    /// While the process is larger than this, the file may have all of the disk's room.
    memory_limit: u64,
    /// How long the file may grow without another look at the disk.
    allowed_length: u64,
    has_failed: bool,
    has_warned: bool,
}

impl ColdUse {
    /// What the pieces take in the file.
    pub(crate) fn moved_bytes(&self) -> u64 {
        self.moved_bytes.load(Relaxed)
    }

    /// Lets the file have all but so many bytes of the disk's room, for as long as memory is nearly full.
    pub(crate) fn set_least_free(&self, bytes: Option<u64>) {
        *self.least_free.lock() = bytes;
    }
}

impl ColdFile {
    /// The newest pieces stay in memory, up to so many bytes. `free_bytes` tells the disk's room.
    pub(super) fn spawn(
        (folder, usage): (PathBuf, Arc<ColdUse>),
        (most_resident_bytes, memory_limit): (usize, u64),
        free_bytes: impl Fn() -> u64 + Send + 'static,
    ) -> ColdFile {
        let mover = Mover::new((folder, usage), most_resident_bytes, free_bytes, stop_the_node);
        let mover = Mover { memory_limit, ..mover };
        let (offer, offers) = mpsc::channel();
        threads::spawn("disk-cold", Priority::Normal, move || mover.run(&offers));
        ColdFile(offer)
    }
}

/// Whoever is reading may be a worker, a look-up or a save, and none of them can go on without the piece.
fn stop_the_node(error: io::Error) -> ! {
    tracing::error!(
        "the disk has lost some of the job's state: {error}; the checkpoint still has it, so check \
         the disk and start the node again"
    );
    std::process::exit(1)
}

impl ColdStore for ColdFile {
    fn offer(&self, piece: Weak<Piece>, length: usize) {
        if length >= SHORTEST_BYTES {
            self.0.send((piece, length)).expect("the thread lives as long as this does");
        }
    }

    /// Most nodes never need these threads, so the first such read starts them.
    fn read_ahead(&self, read: Box<dyn FnOnce() + Send>) {
        const READERS: usize = 16;
        static POOL: OnceLock<threads::ThreadPool> = OnceLock::new();
        let spawn = || threads::ThreadPool::spawn("disk-cold-read", READERS, Priority::Normal);
        POOL.get_or_init(spawn).add(read);
    }
}

impl<F: Fn() -> u64> Mover<F> {
    fn new(
        (folder, usage): (PathBuf, Arc<ColdUse>),
        most_resident_bytes: usize,
        free_bytes: F,
        on_damage: fn(io::Error) -> !,
    ) -> Self {
        let (file, extents, resident) = Default::default();
        Mover {
            folder,
            shared: Arc::new(Shared { usage, file, extents, on_damage }),
            free_bytes,
            resident,
            most_resident_bytes,
            memory_limit: u64::MAX,
            allowed_length: 0,
            has_failed: false,
            has_warned: false,
        }
    }

    fn run(mut self, offers: &Receiver<Offer>) {
        let (mut upkeep_at, mut retry_at) = (Instant::now() + COLD_UPKEEP_EVERY, Instant::now());
        loop {
            let wait = if self.has_failed { COLD_RETRY_EVERY } else { COLD_UPKEEP_EVERY };
            match offers.recv_timeout(wait) {
                Ok(offer) => self.take(offer),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            if self.has_failed && Instant::now() >= retry_at {
                self.try_to_move();
                retry_at = Instant::now() + COLD_RETRY_EVERY;
            }
            if Instant::now() >= upkeep_at {
                self.upkeep();
                upkeep_at = Instant::now() + COLD_UPKEEP_EVERY;
            }
        }
    }

    fn take(&mut self, offer: Offer) {
        self.resident.1 += offer.1;
        self.resident.0.push_back(offer);
        if !self.has_failed {
            self.try_to_move();
        }
    }

    fn try_to_move(&mut self) {
        let error = self.move_the_oldest().err();
        self.has_failed = error.is_some();
        if let Some(error) = error.filter(|_| !std::mem::replace(&mut self.has_warned, true)) {
            tracing::warn!("cold state stays in memory: {error}");
        }
    }

    /// Gives back the room at the file's end, and forgets the waiting pieces that have gone.
    fn upkeep(&mut self) {
        // Only this thread takes places, so nothing is written beyond that meanwhile.
        let needed = self.shared.extents.lock().file_length();
        if self.allowed_length > needed + 2 * GROWTH_STEP_BYTES {
            self.shared.file.get().map(|file| file.set_len(needed));
            self.allowed_length = needed;
        }
        if self.has_failed {
            self.resident.0.retain(|it| it.0.strong_count() > 0);
            self.resident.1 = self.resident.0.iter().map(|it| it.1).sum();
        }
        self.has_warned &= self.has_failed;
    }

    fn move_the_oldest(&mut self) -> io::Result<()> {
        while self.resident.1 > self.most_resident_bytes {
            let (oldest, length) = self.resident.0[0].clone();
            oldest.upgrade().map(|it| it.move_out(|bytes| self.write(bytes))).transpose()?;
            self.resident.0.pop_front();
            self.resident.1 -= length;
        }
        Ok(())
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<Arc<dyn StoredPiece>> {
        let (shared, length) = (self.shared.clone(), bytes.len());
        let start = shared.extents.lock().take(room_for(length));
        shared.usage.moved_bytes.fetch_add(room_for(length), Relaxed);
        // If anything fails from here on, dropping this frees the place.
        let stored = Stored { shared, start, length, checksum: crc32fast::hash(bytes) };
        if start + room_for(length) > self.allowed_length {
            let wanted = start + room_for(length) + GROWTH_STEP_BYTES;
            if (self.free_bytes)() < self.least_free(wanted) {
                return Err(io::Error::other("the disk has too little room to spare"));
            }
            self.allowed_length = wanted;
        }
        self.file()?.write_all_at(bytes, start)?;
        Ok(Arc::new(stored))
    }

    /// The room that the disk must have for the file to grow by a step, to that `length`.
    fn least_free(&self, length: u64) -> u64 {
        let usual = LEAST_FREE_BYTES.max(FREE_TIMES_ITS_SIZE * length);
        let is_over_limit = os::resident_bytes() > self.memory_limit;
        let if_short = if is_over_limit { Some(0) } else { *self.shared.usage.least_free.lock() };
        if_short.map_or(usual, |kept| usual.min(kept + GROWTH_STEP_BYTES))
    }

    fn file(&self) -> io::Result<&File> {
        if let Some(file) = self.shared.file.get() {
            return Ok(file);
        }
        let path = self.folder.join(NAME);
        let file = private::create(&path)?;
        fs::remove_file(path).map(|()| self.shared.file.get_or_init(|| file))
    }
}

fn room_for(length: usize) -> u64 {
    (length as u64).next_multiple_of(SECTOR_BYTES)
}

impl StoredPiece for Stored {
    fn read(&self) -> Bytes {
        let file = self.shared.file.get().expect("the piece was written to it");
        let read = || {
            let mut bytes = vec![0; self.length];
            file.read_exact_at(&mut bytes, self.start).map(|()| bytes)
        };
        match super::files::read_patiently(RETRY_READS_FOR, read) {
            Ok(bytes) if crc32fast::hash(&bytes) == self.checksum => bytes.into(),
            Ok(_) => (self.shared.on_damage)(io::Error::other("a piece has the wrong checksum")),
            Err(error) => (self.shared.on_damage)(error),
        }
    }
}

impl Drop for Stored {
    fn drop(&mut self) {
        self.shared.usage.moved_bytes.fetch_sub(room_for(self.length), Relaxed);
        self.shared.extents.lock().free(self.start..self.start + room_for(self.length));
    }
}

#[cfg(test)]
mod tests {
    use tidewater_dataflow::{Cold, ColdStorage};

    use super::*;

    const PIECE: usize = 1 << 20;

    /// The mover is run by hand.
    struct Rig {
        mover: Mover<Box<dyn Fn() -> u64>>,
        storage: ColdStorage,
        offers: Receiver<Offer>,
        free: Arc<AtomicU64>,
        folder: tempfile::TempDir,
    }

    impl Rig {
        fn new() -> Rig {
            let ((offer, offers), free) = (mpsc::channel(), Arc::new(AtomicU64::new(u64::MAX)));
            let (seen, folder) = (free.clone(), tempfile::tempdir().unwrap());
            let free_bytes: Box<dyn Fn() -> u64> = Box::new(move || seen.load(Relaxed));
            let mover =
                Mover::new((folder.path().into(), Arc::default()), 2 * PIECE, free_bytes, |it| {
                    panic!("stopped: {it}")
                });
            Rig {
                mover,
                storage: ColdStorage::new(Arc::new(ColdFile(offer))),
                offers,
                free,
                folder,
            }
        }

        fn put(&mut self, count: u8) -> Vec<Cold<Vec<u8>>> {
            let all = Vec::from_iter((0..count).map(|it| self.storage.put(&vec![it; PIECE - 4])));
            self.offers.try_iter().for_each(|it| self.mover.take(it));
            all
        }
    }

    /// It also checks their contents.
    fn resident(all: &[Cold<Vec<u8>>]) -> usize {
        assert!((0..).zip(all).all(|(byte, it)| it.get() == vec![byte; PIECE - 4]));
        all.iter().filter_map(Cold::get_if_resident).count()
    }

    #[test]
    fn all_but_the_newest_pieces_leave_memory_and_their_room_is_given_back() {
        let mut rig = Rig::new();
        let all = rig.put(50);
        assert_eq!((resident(&all), resident(&all[..48])), (2, 0));
        assert_eq!(fs::read_dir(&rig.folder).unwrap().count(), 0);
        drop(all);
        rig.mover.upkeep();
        assert_eq!(rig.mover.file().unwrap().metadata().unwrap().len(), 0);
    }

    #[test]
    fn pieces_stay_in_memory_until_the_disk_has_room() {
        let mut rig = Rig::new();
        rig.free.store(LEAST_FREE_BYTES - 1, Relaxed);
        let all = rig.put(5);
        rig.mover.try_to_move();
        assert_eq!(resident(&all), 5);
        rig.free.store(LEAST_FREE_BYTES, Relaxed);
        rig.mover.try_to_move();
        assert_eq!(resident(&all), 2);
    }

    #[test]
    fn a_tight_disk_takes_the_pieces_that_memory_has_no_room_for() {
        for (least_free, memory_limit, left) in
            [(Some(10 << 20), u64::MAX, 2), (Some(90 << 20), u64::MAX, 5), (Some(90 << 20), 0, 2)]
        {
            let mut rig = Rig::new();
            rig.free.store(100 << 20, Relaxed);
            rig.mover.shared.usage.set_least_free(least_free);
            rig.mover.memory_limit = memory_limit;
            let all = rig.put(5);
            assert_eq!(resident(&all), left);
            assert_eq!(rig.mover.shared.usage.moved_bytes(), ((5 - left) * PIECE) as u64);
        }
    }

    #[test]
    fn pieces_whose_writes_fail_stay_in_memory() {
        let (mut rig, named) = (Rig::new(), tempfile::NamedTempFile::new().unwrap());
        rig.mover.shared.file.set(File::open(named.path()).unwrap()).unwrap();
        assert_eq!(resident(&rig.put(5)), 5);
        assert_eq!(rig.mover.shared.extents.lock().file_length(), 0);
    }

    #[test]
    #[should_panic(expected = "stopped: a piece has the wrong checksum")]
    fn a_damaged_piece_stops_the_node_and_is_not_saved() {
        let mut rig = Rig::new();
        let all = rig.put(3);
        rig.mover.file().unwrap().write_all_at(&[9], 1000).unwrap();
        borsh::to_vec(&all[0]).unwrap();
    }
}
