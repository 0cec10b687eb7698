//! Loads a seat's workers from the last checkpoint, several chunks at a time.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use tidewater_ledger::{BlobId, Checkpoint, Ticket};
use tidewater_progress::WorkerId;

use crate::Seated;
use crate::context::{Context, Waiter};
use crate::task::Work;

/// The chunks being read or loaded at once: enough to fill the network and every core.
const MAX_IN_FLIGHT: usize = 16;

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
    pub fn advance(&mut self, cx: &mut Context, seated: &Seated) -> bool {
        while self.reading.len() + self.loading < MAX_IN_FLIGHT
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
