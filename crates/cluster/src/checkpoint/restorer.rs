//! Loads a member's workers from the last checkpoint, several chunks at a time.
//!
//! Every member does this at once, and whatever they ask for beyond what the network can carry only
//! waits in its queues. While another replica serves the clients, it reads only between epochs.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tidewater_ledger::{BlobId, Ticket};
use tidewater_progress::WorkerId;

use super::budget::Budget;
use crate::announce::Announcer;
use crate::context::{Context, Waiter};
use crate::driver::{EngineHandle, Work};
use crate::timing::{HEAD_START, LONGEST_QUEUE};

/// The chunks being read or loaded at once: enough to fill the network and every core.
const MAX_CHUNKS: usize = 16;
/// The same while another replica is serving clients, on the machines that we read from.
const MAX_CHUNKS_IF_COVERED: usize = 4;

pub(crate) struct Restorer {
    began_at: Duration,
    unread: VecDeque<(WorkerId, BlobId)>,
    reading: BTreeMap<Ticket, WorkerId>,
    loading: usize,
    budget: Budget,
    /// The size of the last chunk, as a guess at the next.
    chunk_bytes: usize,
}

impl Restorer {
    pub fn new(cx: &Context, workers: &[WorkerId]) -> Restorer {
        let mut chunks = Vec::new();
        for &worker in workers {
            let blobs = cx.state().checkpoint().map(|it| it.chunks(worker)).unwrap_or_default();
            chunks.extend(blobs.into_iter().enumerate().map(|(index, blob)| (index, worker, blob)));
        }
        // A worker loads one chunk at a time, so take the workers in turn.
        chunks.sort();
        Restorer {
            began_at: cx.now,
            unread: chunks.into_iter().map(|(_, worker, blob)| (worker, blob)).collect(),
            reading: BTreeMap::new(),
            loading: 0,
            budget: Budget::default(),
            chunk_bytes: 0,
        }
    }

    /// Starts as many reads as the budget has room for.
    pub fn advance(&mut self, cx: &mut Context, handle: &EngineHandle, announcer: &Announcer) {
        // An older replica is no substitute for the one that is to save a closed epoch.
        let is_awaited = cx.state().pending_checkpoint().is_some_and(|pending| {
            let cut = pending.cut();
            cut.generation == handle.generation && cut.epoch < cx.state().open_epoch()
        });
        let is_second =
            !is_awaited && cx.generations().any(|other| other.generation < handle.generation);
        let (time, max_chunks) = match announcer.is_covered(cx, handle.generation) {
            true => (announcer.idle.time_left(cx.now, &cx.timings, false), MAX_CHUNKS_IF_COVERED),
            false if is_second && cx.now < self.began_at + HEAD_START => (None, 0),
            false => (Some(LONGEST_QUEUE), MAX_CHUNKS),
        };
        // Until one has come, nothing is known of their size.
        let max_chunks = if self.chunk_bytes == 0 { max_chunks.min(2) } else { max_chunks };
        while self.reading.len() + self.loading < max_chunks
            && time.is_some_and(|time| {
                self.budget.has_room(self.chunk_bytes, time + cx.ledger.backoff())
            })
            && let Some((worker, blob)) = self.unread.pop_front()
        {
            let waiter = Waiter::Runtime(handle.generation);
            let ticket = cx.request(waiter, |ledger, now| ledger.read_chunk(blob, now));
            self.budget.start(ticket, self.chunk_bytes, cx.now);
            self.reading.insert(ticket, worker);
        }
    }

    pub fn read(&mut self, cx: &mut Context, handle: &EngineHandle, ticket: Ticket, chunk: &Bytes) {
        if let Some(worker) = self.reading.remove(&ticket) {
            self.budget.finish(ticket, Some(chunk.len()), cx.now);
            (self.loading, self.chunk_bytes) = (self.loading + 1, chunk.len());
            cx.run(Work::Restore { handle: handle.clone(), worker, chunk: chunk.clone() });
        }
    }

    /// The read that has been under way the longest.
    pub fn awaited_read(&self) -> Option<Ticket> {
        self.reading.keys().next().copied()
    }

    /// How fast its chunks have come.
    pub fn bytes_per_second(&self) -> Option<u64> {
        self.budget.bytes_per_second()
    }

    pub fn loaded(&mut self) {
        self.loading -= 1;
    }

    pub fn remaining(&self) -> usize {
        self.unread.len() + self.reading.len() + self.loading
    }
}
