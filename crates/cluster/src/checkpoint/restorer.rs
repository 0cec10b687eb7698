//! Brings a member's workers to the last checkpoint. Those that have survived on this node are rolled
//! back, and the others are loaded, several chunks at a time.
//!
//! Every member does this at once, and whatever they ask for beyond what the network can carry only
//! waits in its queues. While another replica serves the clients, it reads only between epochs.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tidewater_ledger::{BlobId, Chunk, Cut, Ticket};
use tidewater_progress::{SegmentSet, WorkerId};

use super::budget::Budget;
use super::load_order::{LoadOrder, Wanted};
use super::survivors::{Source, Survivors};
use crate::announce::Announcer;
use crate::config::planted;
use crate::context::{Context, Waiter};
use crate::driver::{EngineHandle, Work};
use crate::timing::{HEAD_START, LONGEST_QUEUE};

/// The blobs being read or loaded at once: enough to fill the network and every core.
const MAX_BLOBS: usize = 16;
/// The same while another replica is serving clients, on the machines that we read from.
const MAX_BLOBS_IF_COVERED: usize = 4;

pub(crate) struct Restorer {
    began_at: Duration,
    /// The workers that may yet turn out to have survived.
    undecided: Vec<WorkerId>,
    order: LoadOrder,
    reading: BTreeMap<Ticket, Wanted>,
    /// The weight of each blob that is being read or loaded, and how many of its chunks are not loaded.
    held: BTreeMap<BlobId, (usize, usize)>,
    budget: Budget,
}

impl Restorer {
    pub fn new(cx: &Context, workers: &[WorkerId]) -> Restorer {
        let (order, reading, held, budget) = Default::default();
        Restorer { began_at: cx.now, undecided: workers.into(), order, reading, held, budget }
    }

    /// Takes what `survivors` have of the state at `base`, and plans to load the rest.
    pub fn inherit(
        &mut self,
        cx: &mut Context,
        (handle, base): (&EngineHandle, Option<Cut>),
        survivors: &mut Survivors,
    ) {
        let Some(base) = base else { return self.undecided.clear() };
        // With its base trimmed, the generation is overtaken, and no worker may pass for whole.
        if cx.state().checkpoints().at(base).is_none() {
            return;
        }
        let mut wanted = Wanted::new();
        for worker in std::mem::take(&mut self.undecided) {
            match survivors.claim(cx, worker, base) {
                None => self.undecided.push(worker),
                Some(Source::Memory(state)) => handle.engine.adopt(state),
                Some(Source::Checkpoint) => {
                    let checkpoint = cx.state().checkpoints().at(base).expect("it is not trimmed");
                    wanted.extend(checkpoint.chunks(worker).iter().map(|&chunk| (worker, chunk)));
                }
            }
        }
        if !wanted.is_empty() {
            self.order.add(wanted);
        }
    }

    /// Whether `worker` has all its state.
    pub fn is_whole(&self, worker: WorkerId) -> bool {
        !self.undecided.contains(&worker) && !self.order.awaits(worker)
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
        let (time, max_blobs) = match announcer.is_covered(cx, handle.generation) {
            true => (announcer.idle.time_left(cx.now, &cx.timings, false), MAX_BLOBS_IF_COVERED),
            false if is_second && cx.now < self.began_at + HEAD_START => (None, 0),
            false => (Some(LONGEST_QUEUE), MAX_BLOBS),
        };
        let Some(time) = time.map(|time| time + cx.ledger.backoff()) else { return };
        let size = |cx: &Context, blob| cx.state().blob_bytes(blob).unwrap_or(0) as usize;
        // A blob that is not full counts as part of one, but for at least a quarter.
        let full = cx.config.checkpoints.chunk_bytes;
        while self.held.values().map(|it| it.0).sum::<usize>() < max_blobs * full
            && let Some((blob, wanted)) = self.order.next_read(|blob| {
                // A budget knows no speed at first, and one read at a time would leave the link idle.
                (self.reading.len() < 2 && self.budget.bytes_per_second().is_none())
                    || self.budget.has_room(size(cx, blob), time)
            })
        {
            let (waiter, bytes) = (Waiter::Runtime(handle.generation), size(cx, blob));
            let ticket = cx.request(waiter, |ledger, now| ledger.read_chunk(blob, now));
            self.budget.start(ticket, bytes, cx.now);
            self.held.entry(blob).or_insert((bytes.clamp(full / 4, full), 0)).1 += wanted.len();
            self.reading.insert(ticket, wanted);
        }
    }

    pub fn read(&mut self, cx: &mut Context, handle: &EngineHandle, ticket: Ticket, blob: &Bytes) {
        if let Some(wanted) = self.reading.remove(&ticket) {
            self.budget.finish(ticket, Some(blob.len()), cx.now);
            self.order.arrived(wanted, blob);
            self.load(cx, handle);
        }
    }

    fn load(&mut self, cx: &mut Context, handle: &EngineHandle) {
        for (worker, mut chunk, bytes) in self.order.take_loadable(planted!(cx, UnorderedRestore)) {
            if planted!(cx, RestoresReplacedSegments) {
                chunk.segments = SegmentSet::ALL;
            }
            cx.run(Work::Restore { handle: handle.clone(), worker, chunk, bytes });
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

    pub fn loaded(
        &mut self,
        cx: &mut Context,
        handle: &EngineHandle,
        worker: WorkerId,
        chunk: Chunk,
    ) {
        let (weight, unloaded) = self.held.remove(&chunk.blob).expect("its blob was read");
        self.held.extend((unloaded > 1).then(|| (chunk.blob, (weight, unloaded - 1))));
        self.order.loaded(worker, chunk);
        self.load(cx, handle);
    }

    pub fn is_done(&self) -> bool {
        self.undecided.is_empty() && self.order.is_done()
    }

    pub fn remaining(&self) -> usize {
        self.order.remaining()
    }
}
