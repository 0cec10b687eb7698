//! A store of [cold values](crate::Cold) for tests.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::cold::{ColdStore, Piece, StoredPiece};

/// It takes each piece at once, into a copy that counts as being out of memory, and counts its reads.
#[derive(Default)]
pub struct TestDisk {
    reads: Arc<AtomicUsize>,
    /// The reads ahead that wait, unless they are run at once.
    ahead: Option<Mutex<Vec<Read>>>,
}

type Read = Box<dyn FnOnce() + Send>;

struct CountedPiece(Bytes, Arc<AtomicUsize>);

impl TestDisk {
    /// One that reads ahead only when it is told to [catch up](Self::catch_up).
    pub fn slow() -> Self {
        Self { ahead: Some(Mutex::default()), ..Self::default() }
    }

    /// How many pieces have been read since the last call.
    pub fn take_reads(&self) -> usize {
        self.reads.swap(0, Ordering::Relaxed)
    }

    /// Runs the reads that have been asked for ahead, and returns how many those were.
    pub fn catch_up(&self) -> usize {
        let ahead =
            Vec::from_iter(self.ahead.iter().flat_map(|it| std::mem::take(&mut *it.lock())));
        let count = ahead.len();
        ahead.into_iter().for_each(|read| read());
        count
    }
}

impl ColdStore for TestDisk {
    fn offer(&self, piece: Weak<Piece>, _: usize) {
        let copy = |it: &[u8]| CountedPiece(Bytes::copy_from_slice(it), self.reads.clone());
        let piece = piece.upgrade().expect("its maker still has it");
        piece.move_out(|it| Ok(Arc::new(copy(it)))).expect("it cannot fail");
    }

    fn read_ahead(&self, read: Box<dyn FnOnce() + Send>) {
        match &self.ahead {
            Some(ahead) => ahead.lock().push(read),
            None => read(),
        }
    }
}

impl StoredPiece for CountedPiece {
    fn read(&self) -> Bytes {
        self.1.fetch_add(1, Ordering::Relaxed);
        self.0.clone()
    }
}
