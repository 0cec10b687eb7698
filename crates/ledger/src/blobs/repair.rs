//! Keeps this node's share whole: rebuilds the fragments that it lacks from the other nodes'.
//!
//! Rebuilding a fragment means fetching its whole blob. So one that its writer still has queued is
//! waited for, and only so much is rebuilt at once.
//!
//! A rebuild is also how a blob is found to be [unreadable](super::unreadable), and that decides whether
//! the pending checkpoint may be sealed. So while the other rebuilds take all the room, its lost chunks
//! have a lane of their own. So has what a job change's would trim, which decides whether that is kept.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tidewater_progress::Epoch;

use super::context::Context;
use super::read::Reader;
use super::store::FragmentStore;
use crate::{BlobId, NodeId, State, Urgency};

/// Each fetch costs packets, so a small cluster, whose blobs take few, rebuilds more at a time.
const MAX_FETCHES: u32 = 512;
const MAX_BLOBS: usize = 128;
const MAX_BYTES: u64 = 8 << 20;

struct Rebuild {
    len: u64,
    fetches: u32,
    progressed_at: Duration,
}

#[derive(Default)]
struct Lane {
    /// With the time at which each is due.
    queue: VecDeque<(Duration, BlobId)>,
    under_way: BTreeMap<BlobId, Rebuild>,
}

#[derive(Default)]
pub(super) struct Repair {
    all: Lane,
    lost_chunks: Lane,
    lost_input: Lane,
    /// The fence of any job change, and the blobs that its checkpoint would trim.
    job_change: (Option<Epoch>, BTreeSet<BlobId>),
    /// The oldest blob that each writer last said it is still to deliver here, and when it said so.
    undelivered: BTreeMap<NodeId, (BlobId, Duration)>,
}

/// A writer that is still to deliver a fragment pings its holder at least twice in this time.
fn grace(context: &Context) -> Duration {
    2 * context.longest_probe_interval()
}

/// The blobs that a checkpoint just before `fence` would trim.
fn blobs_before(fence: Epoch, state: &State) -> impl Iterator<Item = BlobId> {
    let chunks = state.checkpoint().into_iter().flat_map(|it| it.blobs());
    let epochs = state.epochs().take_while(move |(epoch, _)| *epoch < fence);
    let batches = epochs.flat_map(|(_, record)| &record.batches);
    chunks.chain(batches.map(|batch| batch.blob)).map(|name| state.catalog().in_use(name))
}

impl Repair {
    pub fn wants(&self, blob: BlobId) -> bool {
        let lanes = [&self.all, &self.lost_chunks, &self.lost_input];
        lanes.iter().any(|lane| lane.under_way.contains_key(&blob))
    }

    pub fn note_undelivered(&mut self, writer: NodeId, oldest: Option<BlobId>, now: Duration) {
        match oldest {
            Some(oldest) => self.undelivered.insert(writer, (oldest, now)),
            None => self.undelivered.remove(&writer),
        };
    }

    pub fn advance(&mut self, store: &mut FragmentStore, reader: &mut Reader, context: &Context) {
        let missing = store.take_newly_missing();
        let pending = context.state.pending_checkpoint().filter(|_| !missing.is_empty());
        let names = pending.into_iter().flat_map(|it| it.blobs());
        let chunks = BTreeSet::from_iter(names.map(|name| context.state.catalog().in_use(name)));
        let fence = context.state.builds().sealing_before();
        if self.job_change.0 != fence {
            let input = fence.into_iter().flat_map(|it| blobs_before(it, context.state));
            (self.job_change, self.lost_input.queue) = ((fence, input.collect()), VecDeque::new());
        }
        let due = context.now + grace(context);
        let lost = || missing.iter().filter(|&&it| !store.is_late(it)).map(|&it| (due, it));
        self.lost_chunks.queue.extend(lost().filter(|(_, blob)| chunks.contains(blob)));
        self.lost_input.queue.extend(lost().filter(|(_, blob)| self.job_change.1.contains(blob)));
        self.all.queue.extend(missing.into_iter().map(|blob| (due, blob)));
        let is_on_its_way = |blob: BlobId| {
            let undelivered = self.undelivered.get(&blob.node);
            undelivered
                .is_some_and(|&(oldest, at)| oldest <= blob && context.now < at + grace(context))
        };
        self.all.end(store, reader, context);
        self.lost_chunks.end(store, reader, context);
        self.lost_input.end(store, reader, context);
        self.all.start(store, reader, is_on_its_way, context);
        // The input goes first, since to list the chunks alone would have them given up.
        for lane in [&mut self.lost_input, &mut self.lost_chunks] {
            if self.all.has_room() {
                while lane.queue.pop_front_if(|(_, blob)| !store.lacks(*blob)).is_some() {}
            } else {
                lane.start(store, reader, is_on_its_way, context);
            }
        }
    }
}

impl Lane {
    /// Ends the rebuilds that are done. One that has stalled joins the back of the queue.
    fn end(&mut self, store: &FragmentStore, reader: &mut Reader, context: &Context) {
        let (now, due) = (context.now, context.now + grace(context));
        // One that failed on a full disk keeps its place for a while, which paces its retries.
        let is_over = |&blob: &BlobId, rebuild: &mut Rebuild| {
            if reader.is_progressing(blob) || store.is_writing(blob) {
                rebuild.progressed_at = now;
            }
            !store.lacks(blob) || now >= rebuild.progressed_at + 2 * grace(context)
        };
        for (blob, _) in self.under_way.extract_if(.., is_over).collect::<Vec<_>>() {
            reader.cancel_if_unwanted(blob);
            self.queue.extend(store.lacks(blob).then_some((due, blob)));
        }
    }

    /// Starts as many rebuilds as are due and fit.
    fn start(
        &mut self,
        store: &FragmentStore,
        reader: &mut Reader,
        is_on_its_way: impl Fn(BlobId) -> bool,
        context: &Context,
    ) {
        let (now, due) = (context.now, context.now + grace(context));
        while context.incarnation.is_some()
            && self.has_room()
            && let Some((_, blob)) = self.queue.pop_front_if(|(due, _)| *due <= now)
        {
            let Some(coding) = context.state.coding(blob).filter(|_| store.lacks(blob)) else {
                continue;
            };
            if is_on_its_way(blob) || store.is_writing(blob) {
                self.queue.push_back((due, blob));
            } else {
                let rebuild =
                    Rebuild { len: coding.len, fetches: coding.needed, progressed_at: now };
                self.under_way.insert(blob, rebuild);
                reader.read((blob, coding, Urgency::Bulk), None, now);
            }
        }
    }

    fn has_room(&self) -> bool {
        self.under_way.len() < MAX_BLOBS
            && self.under_way.values().map(|rebuild| rebuild.fetches).sum::<u32>() < MAX_FETCHES
            && self.under_way.values().map(|rebuild| rebuild.len).sum::<u64>() < MAX_BYTES
    }
}
