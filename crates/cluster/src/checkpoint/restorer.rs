//! Brings a member's workers to the last checkpoint. Those that have survived on this node are rolled
//! back, and the others are loaded, several chunks at a time.
//!
//! Every member does this at once, and whatever they ask for beyond what the network can carry only
//! waits in its queues. While another replica serves the clients, it reads only between epochs.
//!
//! Its reads also take time from the members of every other replica. So while an older one is catching up, it
//! reads nothing, since it could only get there later.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tidewater_ledger::{BlobId, Checkpoint, Chunk, Cut, GenerationRecord, Ticket};
use tidewater_progress::{Epoch, Generation, SegmentSet, WorkerId};

use super::budget::Budget;
use super::load_order::{LoadOrder, Wanted};
use super::survivors::{Source, Survivors};
use crate::announce::Announcer;
use crate::config::planted;
use crate::context::{Context, Waiter};
use crate::driver::{ChunkBytes, EngineHandle, Work};
use crate::timing::{CHECKUP_PATIENCE, HEAD_START, LONGEST_QUEUE};

/// The blobs being read or loaded at once: enough to fill the network and every core.
const MAX_BLOBS: usize = 16;
/// The same while another replica is serving clients, on the machines that we read from.
const MAX_BLOBS_IF_COVERED: usize = 4;

/// How much a restore may get in the way.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Haste {
    /// An older replica is restoring or catching up, and comes first.
    Second,
    /// Another generation is serving the clients. If a checkpoint waits for this one, it may keep such a
    /// queue outside the idle window.
    Background(Option<Duration>),
    /// Clients wait for it. It may keep such a queue.
    Awaited(Duration),
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    New,
    /// It has let an older replica go first, and has nothing yet.
    Waiting,
    Begun,
}

pub(crate) struct Restorer {
    began_at: Duration,
    stage: Stage,
    cut: Option<Cut>,
    /// The workers that may yet turn out to have survived, each with all its chunks.
    undecided: BTreeMap<WorkerId, Vec<Chunk>>,
    order: LoadOrder,
    /// Whether chunks are loaded in parts. A full save has enough without that, and may be of a format that has none.
    may_divide: bool,
    reading: BTreeMap<Ticket, Wanted>,
    /// The weight of each blob that is being read or loaded, and how many of its chunks are not loaded.
    held: BTreeMap<BlobId, (usize, usize)>,
    /// See [`Restorer::skip`].
    skipped: BTreeMap<WorkerId, SegmentSet>,
    budget: Budget,
}

impl Restorer {
    pub fn new(cx: &Context, base: Option<&Checkpoint>, workers: &[WorkerId]) -> Restorer {
        let (order, reading, held, skipped, budget) = Default::default();
        let with_chunks = |&worker| (worker, base.map_or(&[][..], |it| it.chunks(worker)).into());
        let (cut, undecided) =
            (base.map(Checkpoint::cut), workers.iter().map(with_chunks).collect());
        let (began_at, may_divide) = (cx.now, base.is_some_and(Checkpoint::is_increment));
        let stage = Stage::New;
        Restorer {
            began_at,
            stage,
            cut,
            undecided,
            order,
            may_divide,
            reading,
            held,
            skipped,
            budget,
        }
    }

    /// Takes what `survivors` have, and plans to load the rest. Workers that are `on_their_way` to the
    /// survivors are left for later.
    pub fn inherit(
        &mut self,
        cx: &mut Context,
        handle: &EngineHandle,
        survivors: &mut Survivors,
        on_their_way: &[WorkerId],
    ) {
        let Some(cut) = self.cut else { return self.undecided.clear() };
        let mut wanted = Wanted::new();
        self.undecided.retain(|&worker, chunks| {
            if on_their_way.contains(&worker) {
                return true;
            }
            let Some(source) = survivors.claim(cx, worker, (cut, chunks)) else { return true };
            if let Source::Memory(state) = source {
                chunks.retain(|chunk| Some(chunk.epoch) > state.cut());
                handle.engine.adopt(state);
                self.stage = Stage::Begun;
            }
            wanted.extend(chunks.iter().map(|&chunk| (worker, chunk)));
            false
        });
        if !wanted.is_empty() {
            self.order.add(wanted);
        }
    }

    /// Whether `worker` has all its state.
    pub fn is_whole(&self, worker: WorkerId) -> bool {
        !self.undecided.contains_key(&worker) && !self.order.awaits(worker)
    }

    /// The haste of a member of `generation`, while a checkpoint may keep such a `queue`.
    pub fn haste(
        &self,
        cx: &Context,
        generation: Generation,
        announcer: &Announcer,
        queue: Option<Duration>,
    ) -> Haste {
        // An older replica is no substitute for the one that is to save a closed epoch.
        let saver = cx.state().checkpoints().closed_cut().map(|it| it.generation);
        let is_to_save = saver == Some(generation);
        // One that has completed an epoch has restored. If it has since stopped, it may be frozen.
        let has_stopped =
            |other| announcer.advanced_at(other).is_some_and(|at| cx.now > at + CHECKUP_PATIENCE);
        let older = cx.generations().filter(|it| {
            !is_to_save
                && it.generation < generation
                && !has_stopped(it.generation)
                && !cx.lacks_a_member(it)
        });
        // Only for one that has computed beyond where this one begins.
        let first = self.cut.map_or(Epoch(0), |cut| cut.epoch.next());
        let gained_at = |it: &GenerationRecord| {
            let is_ahead = announcer.unfinished_in(it) > first;
            is_ahead.then(|| announcer.gained_at(it.generation))
        };
        let is_recent = |at: Duration| cx.now < at + HEAD_START;
        let gained_at = older.map(gained_at).max();
        let is_gaining = gained_at.flatten().flatten().is_some_and(is_recent);
        match (announcer.is_covered(cx, generation), gained_at) {
            // It is saving its backlog, after which this restore [is outdated](Self::is_outdated).
            (true, _) if is_gaining && self.is_waiting() && saver.is_some() => Haste::Second,
            (true, _) => Haste::Background(queue.filter(|_| is_to_save)),
            (false, Some(_)) if is_gaining || is_recent(self.began_at) => Haste::Second,
            // It does not gain, but is still the one that clients wait for.
            (false, Some(Some(_))) => Haste::Background(None),
            (false, _) => Haste::Awaited(LONGEST_QUEUE),
        }
    }

    pub fn is_waiting(&self) -> bool {
        self.stage == Stage::Waiting
    }

    /// Whether it has waited for another replica, which now serves the clients, and has sealed a later checkpoint
    /// meanwhile. To start again from that costs nothing yet, and shortens the replay.
    pub fn is_outdated(&self, cx: &Context, generation: Generation, announcer: &Announcer) -> bool {
        self.is_waiting()
            && announcer.is_covered(cx, generation)
            && cx.state().checkpoint().map(Checkpoint::cut) != self.cut
    }

    /// Starts as many reads as the budget has room for.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        handle: &EngineHandle,
        announcer: &Announcer,
        haste: Haste,
    ) {
        self.stage = match haste {
            Haste::Second if self.stage != Stage::Begun => Stage::Waiting,
            _ => Stage::Begun,
        };
        let (time, max_blobs) = match haste {
            Haste::Second => return,
            Haste::Background(queue) => (
                announcer.idle.time_left(cx.now, &cx.timings, false).max(queue),
                MAX_BLOBS_IF_COVERED,
            ),
            Haste::Awaited(queue) => (Some(queue), MAX_BLOBS),
        };
        let Some(time) = time.map(|time| time + cx.ledger.backoff()) else { return };
        let size = |cx: &Context, blob| cx.state().blob_bytes(blob).unwrap_or(0) as usize;
        // A blob that is not full counts as part of one, but for at least a quarter.
        let full = cx.config.checkpoints.chunk_bytes;
        let least = cx.config.checkpoints.least_window_bytes;
        while self.held.values().map(|it| it.0).sum::<usize>() < max_blobs * full
            && let Some((blob, wanted)) = self.order.next_read(|blob| {
                // A budget knows no speed at first, and one read at a time would leave the link idle.
                (self.reading.len() < 2 && self.budget.bytes_per_second().is_none())
                    || self.budget.has_room(size(cx, blob), time, least)
            })
        {
            let (waiter, bytes) = (Waiter::Runtime(handle.generation), size(cx, blob));
            let ticket = cx.request(waiter, |ledger, now| match haste {
                Haste::Awaited(_) => ledger.read_awaited_chunk(blob, now),
                _ => ledger.read_chunk(blob, now),
            });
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

    /// The blob of a read has been trimmed, so a later checkpoint has images of all its segments. They are
    /// left out from here on. The result is of use only on the way to such a checkpoint.
    pub fn skip(&mut self, cx: &mut Context, handle: &EngineHandle, ticket: Ticket) {
        self.budget.finish(ticket, None, cx.now);
        for (worker, chunk) in self.reading.remove(&ticket).unwrap_or_default() {
            let skipped = self.skipped.entry(worker).or_default();
            *skipped = skipped.union(chunk.segments);
            self.loaded(cx, handle, worker, chunk);
        }
    }

    fn load(&mut self, cx: &mut Context, handle: &EngineHandle) {
        for (worker, mut chunk, bytes) in self.order.take_loadable(planted!(cx, UnorderedRestore)) {
            let skipped = self.skipped.get(&worker).copied().unwrap_or_default();
            chunk.segments = chunk.segments.without(skipped);
            if planted!(cx, RestoresReplacedSegments) {
                chunk.segments = SegmentSet::ALL;
            }
            let parts = match self.may_divide {
                true => self.order.divide(worker, chunk, bytes.len()),
                false => vec![chunk],
            };
            self.held.get_mut(&chunk.blob).expect("its blob was read").1 += parts.len() - 1;
            let bytes = ChunkBytes::shared(bytes);
            for chunk in parts {
                let (handle, bytes) = (handle.clone(), bytes.clone());
                cx.run(Work::Restore { handle, worker, chunk, bytes });
            }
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
