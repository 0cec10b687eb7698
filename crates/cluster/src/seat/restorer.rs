//! Loads a seat's workers from the last checkpoint, several chunks at a time.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use tidewater_ledger::{BlobId, Checkpoint, Ticket};
use tidewater_progress::WorkerId;

use crate::Seated;
use crate::announcer::Announcer;
use crate::context::{Context, Waiter};
use crate::task::Work;

/// The chunks being read or loaded at once: enough to fill the network and every core.
const MAX_IN_FLIGHT: usize = 16;
/// The same while another replica is serving clients, over the network that we read from.
const MAX_IN_FLIGHT_GENTLY: usize = 4;

pub(super) struct Restorer {
    unread: VecDeque<(WorkerId, BlobId)>,
    reading: BTreeMap<Ticket, WorkerId>,
    loading: usize,
}

impl Restorer {
    pub fn new(checkpoint: Option<&Checkpoint>, workers: &[WorkerId]) -> Restorer {
        let mut chunks = Vec::new();
        for &worker in workers {
            let blobs = checkpoint.map(|checkpoint| checkpoint.chunks(worker)).unwrap_or_default();
            chunks.extend(blobs.into_iter().enumerate().map(|(index, blob)| (index, worker, blob)));
        }
        // A worker loads one chunk at a time, so take the workers in turn.
        chunks.sort();
        let unread = chunks.into_iter().map(|(_, worker, blob)| (worker, blob)).collect();
        Restorer { unread, reading: BTreeMap::new(), loading: 0 }
    }

    /// Starts more reads, and returns whether every chunk is loaded.
    pub fn advance(&mut self, cx: &mut Context, seated: &Seated, announcer: &Announcer) -> bool {
        let is_covered = (cx.generations())
            .any(|other| other.generation != seated.generation && announcer.keeps_up(cx, other));
        let limit = match (is_covered, announcer.lull.is_now(cx.now)) {
            (false, _) => MAX_IN_FLIGHT,
            (true, true) => MAX_IN_FLIGHT_GENTLY,
            (true, false) => 0,
        };
        while self.reading.len() + self.loading < limit
            && let Some((worker, blob)) = self.unread.pop_front()
        {
            let waiter = Waiter::Seat(seated.generation);
            let ticket = cx.request(waiter, |ledger, now| ledger.read_chunk(blob, now));
            self.reading.insert(ticket, worker);
        }
        self.remaining() == 0
    }

    pub fn read(&mut self, cx: &mut Context, seated: &Seated, ticket: Ticket, chunk: &Bytes) {
        if let Some(worker) = self.reading.remove(&ticket) {
            self.loading += 1;
            cx.run(Work::Restore { seated: seated.clone(), worker, chunk: chunk.clone() });
        }
    }

    pub fn restored(&mut self) {
        self.loading -= 1;
    }

    pub fn remaining(&self) -> usize {
        self.unread.len() + self.reading.len() + self.loading
    }
}
