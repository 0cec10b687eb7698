//! Where a thread sorts outgoing records by destination, without a lock.
//!
//! It belongs to the thread and not to the worker: a buffer for each pair of workers would grow
//! with the square of the cluster.

use borsh::BorshSerialize;
use tidewater_progress::WorkerId;

use super::frame::{Frame, Header};
use super::routes::{Destination, Routes};
use crate::{check_size, encode};

/// A buffer that grew beyond this is given back, so one burst does not hold memory for ever.
const KEPT_BYTES: usize = 256 << 10;

/// A frame, or a buffer of frames, takes no more once it is this long. However much one step sends,
/// it then travels in packets that a window can pace, and that are cheap to send again.
const FULL_BYTES: usize = 8 << 20;

/// A thread's working space. Make one for each thread, and pass it to every call of
/// [`Engine::work`](crate::Engine::work), on any engine.
#[derive(Default)]
pub struct Scratch {
    routes: Routes,
    /// By worker: how many records of the present batch are for it, and their bytes.
    records: Vec<(u32, Vec<u8>)>,
    addressed: Vec<WorkerId>,
    /// Earlier records of the present batch, in lots that are full.
    full_records: Vec<(WorkerId, (u32, Vec<u8>))>,
    /// By destination.
    frames: Vec<Buffer>,
    filled: Vec<usize>,
    /// Earlier frames, in buffers that are full.
    full_frames: Vec<(usize, Buffer)>,
    /// The header of the last frame that was added, and how often that has changed.
    header: Vec<u8>,
    headers: u64,
    pub(crate) records_received: u64,
    pub(crate) records_sent: u64,
}

/// Whole frames for one destination.
#[derive(Default)]
pub(super) struct Buffer {
    pub frames: Vec<u8>,
    /// The bytes that they took in a peer's packet, if they came in one. That has its own headers.
    pub received: usize,
    /// Which of the headers its last frame has.
    header: u64,
}

impl Scratch {
    /// How many records this thread's steps have received and sent, since this was last called. A
    /// simulator prices steps by these.
    pub fn take_record_counts(&mut self) -> (u64, u64) {
        (std::mem::take(&mut self.records_received), std::mem::take(&mut self.records_sent))
    }

    pub(super) fn follow(&mut self, routes: &Routes) {
        if !self.routes.is(routes) {
            self.routes = routes.clone();
            self.frames.resize_with(routes.destinations.len(), Buffer::default);
            self.records.clear();
        }
    }

    /// Adds a record to the present batch.
    #[inline]
    pub(crate) fn address(&mut self, worker: WorkerId, record: &impl BorshSerialize) {
        if worker.index() >= self.records.len() {
            self.make_room_for(worker);
        }
        let (count, bytes) = &mut self.records[worker.index()];
        if *count == 0 {
            self.addressed.push(worker);
        } else if bytes.len() >= FULL_BYTES {
            self.full_records.push((worker, (std::mem::take(count), std::mem::take(bytes))));
        }
        *count += 1;
        encode(record, bytes);
        if let Err(why) = check_size("a record", bytes.len()) {
            panic!("{why}");
        }
    }

    /// Ends the present batch, making frames for each worker. Returns how many records it had.
    pub(crate) fn wrap(&mut self, header: &Header) -> i64 {
        let mut total = 0;
        for (worker, (count, bytes)) in std::mem::take(&mut self.full_records) {
            self.add(header.wrap(worker, count, &bytes), 0);
            total += i64::from(count);
        }
        while let Some(worker) = self.addressed.pop() {
            let (count, mut bytes) = std::mem::take(&mut self.records[worker.index()]);
            self.add(header.wrap(worker, count, &bytes), 0);
            total += i64::from(count);
            recycle(&mut bytes);
            self.records[worker.index()].1 = bytes;
        }
        self.records_sent += total as u64;
        total
    }

    /// Adds a frame, which took so many bytes in any packet in which it was `received`.
    #[inline]
    pub(super) fn add(&mut self, frame: Frame, received: usize) {
        // A comparison in line is quicker than a call, for so few bytes.
        if !self.header.iter().eq(frame.header) {
            frame.header.clone_into(&mut self.header);
            self.headers += 1;
        }
        let destination = self.routes.by_worker[frame.worker.index()] as usize;
        let buffer = &mut self.frames[destination];
        if buffer.frames.is_empty() {
            self.filled.push(destination);
        } else if buffer.frames.len() >= FULL_BYTES {
            self.full_frames.push((destination, std::mem::take(buffer)));
        }
        let is_new = std::mem::replace(&mut buffer.header, self.headers) != self.headers;
        frame.write(is_new || buffer.frames.is_empty(), &mut buffer.frames);
        buffer.received += received;
    }

    /// Shows each destination's frames to `deliver`, which may take them, and then forgets them.
    pub(super) fn drain(&mut self, mut deliver: impl FnMut(Destination, &mut Buffer)) {
        for (destination, mut buffer) in self.full_frames.drain(..) {
            deliver(self.routes.destinations[destination], &mut buffer);
        }
        for destination in self.filled.drain(..) {
            let buffer = &mut self.frames[destination];
            deliver(self.routes.destinations[destination], buffer);
            recycle(&mut buffer.frames);
            buffer.received = 0;
        }
    }

    #[cold]
    fn make_room_for(&mut self, worker: WorkerId) {
        let workers = self.routes.by_worker.len();
        assert!(worker.index() < workers, "a record was sent to worker {worker} of {workers}");
        self.records.resize_with(workers, Default::default);
    }
}

fn recycle(buffer: &mut Vec<u8>) {
    buffer.clear();
    if buffer.capacity() > KEPT_BYTES {
        *buffer = Vec::new();
    }
}
