//! Payloads, erasure-coded over all nodes so that any majority can read them.
//!
//! ```text
//!  writer ──Store──▶ shelf on every node ──Stored──▶ writer ──descriptor──▶ the log
//!  reader ──Fetch──▶ shelf on a few nodes ─Fetched─▶ reader ──payload─────▶ caller, or repair
//! ```

mod attempt;
mod cache;
mod checks;
mod content;
mod promptness;
mod reader;
mod recoder;
mod repair;
mod scan;
mod shelf;
mod task;
mod unreadable;
mod writer;

use std::ops::Range;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use self::cache::Cache;
use self::content::Content;
use self::reader::{Reader, Waiter};
use self::recoder::Recoder;
use self::repair::Repair;
use self::scan::Scan;
use self::shelf::Shelf;
use self::task::{Product, Work};
pub use self::task::{Task, TaskDone};
use self::unreadable::Unreadable;
use self::writer::{Writer, Written};
use crate::code::Coding;
use crate::node_set::NodeSet;
use crate::outbox::Outbox;
use crate::state::{Action, Changes};
use crate::{
    BlobId, Config, DiskId, DiskResult, Failure, Incarnation, NewBatch, NewChunk, NodeId, State,
    Statistics, Ticket, Urgency,
};

/// The rate below which a transfer is suspected of being lost.
const SLOW_BYTES_PER_SECOND: f64 = 10e6;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum FragmentMessage {
    Store {
        blob: BlobId,
        fragment: Bytes,
        urgency: Urgency,
    },
    Stored {
        blob: BlobId,
        incarnation: Incarnation,
    },
    Refused {
        blob: BlobId,
        is_full: bool,
    },
    Enquire {
        blob: BlobId,
    },
    NotReceived {
        blob: BlobId,
    },
    Fetch {
        blob: BlobId,
        urgency: Urgency,
    },
    Fetched {
        blob: BlobId,
        fragment: Option<Bytes>,
    },
    /// The fragment that was fetched failed its checksum.
    Corrupt {
        blob: BlobId,
    },
}

/// The parts of the ledger that blobs work with.
pub(crate) struct Context<'a> {
    pub config: &'a Config,
    pub now: Duration,
    /// What to add to any wait for the holders' disks.
    pub backoff: Duration,
    pub state: &'a State,
    pub incarnation: Option<Incarnation>,
    pub reachable: &'a NodeSet,
    pub out: &'a mut Outbox,
}

impl Context<'_> {
    /// How long to wait for so many bytes to be moved before asking after them.
    fn patience_for(&self, bytes: u64) -> Duration {
        self.config.heartbeat + Duration::from_secs_f64(bytes as f64 / SLOW_BYTES_PER_SECOND)
    }
}

pub(crate) struct Blobs {
    writer: Writer,
    reader: Reader,
    shelf: Shelf,
    repair: Repair,
    /// Whether to put off rebuilding and copying, which each fetch whole blobs.
    pub gives_way: bool,
    scan: Scan,
    recoder: Recoder,
    cache: Cache,
    unreadable: Unreadable,
}

impl Blobs {
    /// Blobs are numbered from a random `serial`, so that a fragment left behind by an earlier
    /// cluster cannot pass for one of ours.
    pub fn new(config: &Config, held: Vec<BlobId>, state: &State, serial: u32) -> Self {
        let (reader, repair, scan, recoder, cache) = Default::default();
        let mut shelf = Shelf::new(config.node, held);
        shelf.reconcile(state);
        Self {
            writer: Writer::new(serial.into()),
            reader,
            shelf,
            repair,
            scan,
            recoder,
            cache,
            unreadable: Unreadable::default(),
            gives_way: false,
        }
    }

    pub fn submit(&mut self, ticket: Ticket, batch: NewBatch, context: &mut Context) {
        self.writer.submit(ticket, batch, context);
    }

    pub fn save(&mut self, ticket: Ticket, chunk: NewChunk, context: &Context) {
        self.writer.save(Content::Chunk(ticket, chunk), context);
    }

    /// Reads a batch from within a blob, or else the whole blob as a chunk.
    pub fn read(
        &mut self,
        ticket: Ticket,
        blob: BlobId,
        batch: Option<Range<usize>>,
        context: &mut Context,
    ) {
        self.serve(Waiter { ticket, name: blob, batch }, context);
    }

    pub fn read_last_from(&mut self, slow: Vec<NodeId>) {
        self.reader.promptness.known_slow = slow;
    }

    fn serve(&mut self, waiter: Waiter, context: &mut Context) {
        let Some((copy, coding)) = context.state.catalog().locate(waiter.name) else {
            return context.out.answer(waiter.ticket, Err(Failure::Trimmed));
        };
        let urgency = if waiter.batch.is_some() { Urgency::Urgent } else { Urgency::Bulk };
        match self.cache.get(copy) {
            Some(payload) => waiter.answer(payload, context.out),
            None => self.reader.read((copy, coding, urgency), Some(waiter), context),
        }
    }

    pub fn receive(&mut self, from: NodeId, message: FragmentMessage, context: &mut Context) {
        use FragmentMessage::*;
        match message {
            Store { blob, fragment, urgency } => self.shelf.store(blob, fragment, urgency, context),
            Stored { blob, incarnation } => self.writer.stored(from, blob, incarnation, context),
            Refused { blob, is_full } => self.writer.refused(from, blob, is_full, context),
            Enquire { blob } => self.shelf.enquire(blob, context),
            NotReceived { blob } => self.writer.not_received(from, blob, context),
            Fetch { blob, urgency } => self.shelf.fetch(from, blob, urgency, context),
            Fetched { blob, fragment } => self.reader.fetched(from, blob, fragment, context),
            Corrupt { blob } => self.shelf.note_corrupt(blob, context.state),
        }
    }

    pub fn disk_done(&mut self, id: DiskId, result: &DiskResult, context: &mut Context) {
        self.shelf.disk_done(id, result, context);
    }

    pub fn task_done(&mut self, TaskDone { blob, product }: TaskDone, context: &mut Context) {
        match product {
            Product::Encoded(encoded) => self.writer.encoded(blob, encoded, context),
            Product::Decoded(Ok(payload)) => self.decoded(blob, payload, context),
            Product::Decoded(Err(corrupt)) => self.reader.reject(blob, corrupt, context),
            Product::Rebuilt(fragment) => self.shelf.put_rebuilt(blob, fragment, context),
            Product::Verified { is_sound } => self.shelf.was_checked(blob, is_sound, context.state),
        }
    }

    fn decoded(&mut self, blob: BlobId, payload: Bytes, context: &mut Context) {
        if self.reader.finish(blob, &payload, context.out) == Some(Urgency::Urgent) {
            self.cache.insert(blob, payload.clone());
        }
        self.unreadable.was_read(blob, context);
        if let Some(name) = self.recoder.was_read(blob) {
            self.writer.save(Content::Replacement(name, payload.clone()), context);
        }
        if let Some(coding) = context.state.coding(blob).filter(|_| self.repair.wants(blob)) {
            let work = Work::Rebuild { payload, node: context.config.node };
            context.out.run(Task { blob, coding, urgency: Urgency::Bulk, work });
        }
    }

    /// Keeps up with the state as entries are applied. `has_started` says that they come after the
    /// record of this run's start.
    pub fn follow(&mut self, changes: &Changes, state: &State, has_started: bool) {
        for &blob in &changes.claimed {
            self.shelf.claim(blob, state);
            if has_started {
                self.shelf.excuse_if_missing(blob, state);
            }
        }
        for &blob in &changes.released {
            self.shelf.release(blob);
            self.cache.remove(blob);
        }
    }

    /// Catches up with a state that came from a snapshot.
    pub fn reconcile(&mut self, state: &State) {
        self.shelf.reconcile(state);
    }

    pub fn suspect_disk(&mut self, state: &State) {
        self.shelf.suspect(state);
    }

    pub fn is_whole(&self, state: &State) -> bool {
        self.shelf.is_whole(state)
    }

    /// What this node has to add to the ledger's list of unreadable blobs, or to remove from it.
    pub fn review_unreadable(&mut self, leads: bool, context: &mut Context) -> Option<Action> {
        self.unreadable.tend(&mut self.reader, leads, context)
    }

    pub fn due_to_disavow(&self, state: &State) -> Option<u64> {
        self.shelf.due_to_disavow(state)
    }

    /// The work of each heartbeat.
    pub fn tend(&mut self, context: &mut Context) {
        self.writer.tend(context);
        for waiter in self.reader.take_orphans(context.state) {
            self.serve(waiter, context);
        }
        self.reader.tend(context);
        if !self.gives_way {
            self.recoder.tend(&mut self.reader, context);
        }
    }

    /// Starts what can start, and returns the blobs that are now safely stored.
    pub fn advance(&mut self, context: &mut Context) -> Vec<Written> {
        self.writer.advance(context);
        self.shelf.sweep(context);
        self.shelf.check_doubted(context);
        self.scan.advance(&mut self.shelf, context);
        if !self.gives_way {
            self.repair.advance(&mut self.shelf, &mut self.reader, context);
        }
        let mut written = std::mem::take(&mut self.writer.written);
        for (blob, payload) in written.iter_mut().filter_map(|it| it.to_cache.take()) {
            self.cache.insert(blob, payload);
        }
        written
    }

    pub fn pending_bytes(&self) -> usize {
        self.writer.pending_bytes()
    }

    pub fn pending_chunk_bytes(&self) -> usize {
        self.writer.pending_chunk_bytes()
    }

    pub fn statistics(&self, state: &State, now: Duration) -> Statistics {
        Statistics {
            fragments: self.shelf.held() as u64,
            missing_fragments: self.shelf.in_doubt(state) as u64,
            scan_age: self.scan.age(now),
            repaired: self.shelf.repaired,
            pending_bytes: self.writer.pending_bytes() as u64,
            ..Statistics::default()
        }
    }
}
