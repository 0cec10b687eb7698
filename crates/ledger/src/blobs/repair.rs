//! Keeps this node's share whole: rebuilds the fragments that it lacks from the other nodes'.
//!
//! Rebuilding a fragment means fetching its whole blob. So one that its writer still has queued is
//! waited for, and only so much is rebuilt at once.
//!
//! A rebuild is also how a blob is found to be [unreadable](super::unreadable), and that decides whether
//! the pending checkpoint may be sealed. So while the other rebuilds take all the room, its lost chunks
//! have a lane of their own.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::context::Context;
use super::read::Reader;
use super::store::FragmentStore;
use crate::{BlobId, NodeId, Urgency};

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
    /// The oldest blob that each writer last said it is still to deliver here, and when it said so.
    undelivered: BTreeMap<NodeId, (BlobId, Duration)>,
}

/// A writer that is still to deliver a fragment pings its holder at least twice in this time.
fn grace(context: &Context) -> Duration {
    2 * context.longest_probe_interval()
}

impl Repair {
    pub fn wants(&self, blob: BlobId) -> bool {
        [&self.all, &self.lost_chunks].iter().any(|lane| lane.under_way.contains_key(&blob))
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
        let due = context.now + grace(context);
        let lost = missing.iter().filter(|&&blob| chunks.contains(&blob) && !store.is_late(blob));
        self.lost_chunks.queue.extend(lost.map(|&blob| (due, blob)));
        self.all.queue.extend(missing.into_iter().map(|blob| (due, blob)));
        let is_on_its_way = |blob: BlobId| {
            let undelivered = self.undelivered.get(&blob.node);
            undelivered
                .is_some_and(|&(oldest, at)| oldest <= blob && context.now < at + grace(context))
        };
        self.all.end(store, reader, context);
        self.lost_chunks.end(store, reader, context);
        self.all.start(store, reader, is_on_its_way, context);
        if self.all.has_room(context) {
            while self.lost_chunks.queue.pop_front_if(|(_, blob)| !store.lacks(*blob)).is_some() {}
        } else {
            self.lost_chunks.start(store, reader, is_on_its_way, context);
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
            && self.has_room(context)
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

    /// A holder that has been paused answers all these reads at once, so they keep to its memory's limit.
    /// With much less than that, though, a disk might never be rebuilt.
    fn has_room(&self, context: &Context) -> bool {
        let max_bytes = (context.config.max_pending_bytes as u64).clamp(MAX_BYTES / 2, MAX_BYTES);
        self.under_way.len() < MAX_BLOBS
            && self.under_way.values().map(|rebuild| rebuild.fetches).sum::<u32>() < MAX_FETCHES
            && self.under_way.values().map(|rebuild| rebuild.len).sum::<u64>() < max_bytes
    }
}
