//! Loads a seat's workers from the last checkpoint, several chunks at a time.
//!
//! Every seat does this at once. Whatever they ask for beyond what the network can carry only
//! waits in its queues, ahead of the heartbeats, until sound nodes seem dead. So a seat reads more
//! chunks at once only while each comes quickly.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tidewater_ledger::{BlobId, Checkpoint, Ticket};
use tidewater_progress::WorkerId;

use crate::EngineHandle;
use crate::announce::announcer::Announcer;
use crate::context::{Context, Waiter};
use crate::driver::task::Work;

/// The chunks being read or loaded at once: enough to fill the network and every core.
const MAX_IN_FLIGHT: usize = 16;
/// The same while another replica is serving clients, over the network that we read from.
const MAX_IN_FLIGHT_GENTLY: usize = 4;
/// How long a replica waits for an older one to catch up, before it competes for the network.
const HEAD_START: Duration = Duration::from_secs(20);
/// A chunk that takes longer than this to read has spent most of that time in queues.
const SLOW_READ: Duration = Duration::from_millis(750);

pub(crate) struct Restorer {
    began_at: Duration,
    unread: VecDeque<(WorkerId, BlobId)>,
    reading: BTreeMap<Ticket, (WorkerId, Duration)>,
    /// How many chunks may be read at once.
    window: usize,
    loading: usize,
}

impl Restorer {
    pub fn new(checkpoint: Option<&Checkpoint>, workers: &[WorkerId], now: Duration) -> Restorer {
        let mut chunks = Vec::new();
        for &worker in workers {
            let blobs = checkpoint.map(|checkpoint| checkpoint.chunks(worker)).unwrap_or_default();
            chunks.extend(blobs.into_iter().enumerate().map(|(index, blob)| (index, worker, blob)));
        }
        // A worker loads one chunk at a time, so take the workers in turn.
        chunks.sort();
        let unread = chunks.into_iter().map(|(_, worker, blob)| (worker, blob)).collect();
        Restorer { began_at: now, unread, reading: BTreeMap::new(), window: 2, loading: 0 }
    }

    /// Starts more reads, and returns whether every chunk is loaded.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        seated: &EngineHandle,
        announcer: &Announcer,
    ) -> bool {
        let is_covered = announcer.is_covered(cx, seated.generation);
        // Of two replicas that start together, it is better for one to be early than both late.
        let is_second = cx.generations().any(|other| other.generation < seated.generation);
        let limit = match (is_covered, announcer.lull.is_now(cx.now)) {
            (false, _) if is_second && cx.now < self.began_at + HEAD_START => 0,
            (false, _) => MAX_IN_FLIGHT,
            (true, true) => MAX_IN_FLIGHT_GENTLY,
            (true, false) => 0,
        };
        while self.reading.len() + self.loading < limit
            && self.reading.len() < self.window
            && let Some((worker, blob)) = self.unread.pop_front()
        {
            let waiter = Waiter::Seat(seated.generation);
            let ticket = cx.request(waiter, |ledger, now| ledger.read_chunk(blob, now));
            self.reading.insert(ticket, (worker, cx.now));
        }
        self.remaining() == 0
    }

    pub fn read(&mut self, cx: &mut Context, seated: &EngineHandle, ticket: Ticket, chunk: &Bytes) {
        if let Some((worker, asked_at)) = self.reading.remove(&ticket) {
            let is_slow = cx.now - asked_at > SLOW_READ;
            let window = if is_slow { self.window - 1 } else { self.window + 1 };
            self.window = window.clamp(1, MAX_IN_FLIGHT);
            self.loading += 1;
            cx.run(Work::Restore { seated: seated.clone(), worker, chunk: chunk.clone() });
        }
    }

    /// The read that has been under way the longest.
    pub fn awaited_read(&self) -> Option<Ticket> {
        self.reading.keys().next().copied()
    }

    pub fn restored(&mut self) {
        self.loading -= 1;
    }

    pub fn remaining(&self) -> usize {
        self.unread.len() + self.reading.len() + self.loading
    }
}
