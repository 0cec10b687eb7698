//! Writes a seat's share of one checkpoint, while the job runs on.
//!
//! Saving competes with the job for locks, cores and the network. So it goes at a steady pace,
//! and only in a [lull](crate::announce::idle). It hurries only when a failure would cost far more than that.
//!
//! A checkpoint ends with its slowest seat, and the next recovery grows until then. So a seat that
//! falls behind its pace keeps more chunks on their way, and is less courteous.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewater_dataflow::Saved;
use tidewater_ledger::{Availability, Cut, Failure, NewChunk, Ticket};
use tidewater_progress::WorkerId;

use crate::announce::announcer::Announcer;
use crate::announce::idle::Lateness;
use crate::checkpoint::cost::Outlay;
use crate::context::{Context, Waiter};
use crate::driver::task::Work;
use crate::{Announcement, EngineHandle};

/// The chunks' worth of bytes on their way to the disks at once: usually, and when behind.
const SENT_AT_ONCE: usize = 3;
const SENT_AT_ONCE_IF_BEHIND: usize = 5;
/// The chunks, however small, that have yet to commit.
const MAX_STORING: usize = 16;
/// How late the next chunk is when a seat counts as behind. Courtesy alone costs it under a second.
const BEHIND: Duration = Duration::from_millis(1500);
const FAR_BEHIND: Duration = Duration::from_secs(3);
/// The most lost time that is made up. A long delay must not end in a long flood.
const MADE_UP_AT_MOST: Duration = Duration::from_secs(4);
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// How long sealing, which trims the ledger, waits for a replica that is behind.
const MAX_WAIT_FOR_REPLICAS: Duration = Duration::from_secs(60);
/// The same for a bulk load, whose announcement waits too.
const BULK_LOAD_WAITS_FOR_REPLICAS: Duration = Duration::from_secs(10);
/// A seat can compute though it reaches too few disks to store anything, and must not hold a bulk
/// load back for ever. It gives up after storing nothing for this long, or for as long as the load
/// took if that is longer: the load's own time is the best measure of how slow the cluster is.
const BULK_LOAD_LEAST_TIMEOUT: Duration = Duration::from_secs(15);
/// After storing nothing for so many of the ledger's request timeouts, a seat tells the leader that
/// it cannot save. The ledger fails a chunk after six, which may end the checkpoint and this saver.
const TIMEOUTS_UNTIL_STUCK: u32 = 4;

pub(crate) struct Saver {
    pub cut: Cut,
    /// Until when sealing waits for other replicas.
    pub waits_until: Duration,
    outlay: Outlay,
    /// Until when to go at full speed.
    pub hurry_until: Duration,
    /// The workers with more to save, and the index of each one's next chunk.
    unsaved: VecDeque<(WorkerId, u32)>,
    /// Whether a task is taking a chunk from the first of them.
    taking: bool,
    storing: BTreeMap<Ticket, NewChunk>,
    /// Chunks that the ledger failed to store. They are kept, for the engine gives each only once.
    failed: Vec<NewChunk>,
    not_before: Duration,
    summary: Summary,
    /// The checkpoint cannot succeed, and the ledger is to be told until it has dropped it.
    giving_up: bool,
    /// How long chunks may go unstored before it gives up, if an announcement is waiting.
    timeout: Option<Duration>,
    /// When it last stored a chunk, had none on its way, or had no majority to store one with.
    progressed_at: Duration,
}

#[derive(PartialEq)]
enum Summary {
    Unsent,
    Sent(Ticket),
}

impl Saver {
    pub fn new(cx: &Context, cut: Cut, workers: &[WorkerId]) -> Saver {
        let share = workers.len() as f64 / f64::from(cx.config.workers);
        Saver {
            cut,
            waits_until: cx.now + MAX_WAIT_FOR_REPLICAS,
            outlay: Outlay::of(cx, share),
            hurry_until: Duration::ZERO,
            unsaved: workers.iter().map(|&worker| (worker, 0)).collect(),
            taking: false,
            storing: BTreeMap::new(),
            failed: Vec::new(),
            not_before: cx.now,
            summary: Summary::Unsent,
            giving_up: false,
            timeout: None,
            progressed_at: cx.now,
        }
    }

    /// The cut is a bulk load that has just been computed, and is announced only once it is saved.
    pub fn hurry_for_bulk_load(&mut self, now: Duration) {
        self.hurry_until = Duration::MAX;
        self.waits_until = now + BULK_LOAD_WAITS_FOR_REPLICAS;
        self.timeout = Some(BULK_LOAD_LEAST_TIMEOUT.max(now - self.progressed_at));
    }

    pub fn could_end_within(&self, time: Duration) -> bool {
        self.outlay.least_duration() <= time
    }

    pub fn lateness(&self, cx: &Context) -> Lateness {
        match cx.now.saturating_sub(self.not_before) {
            late if late >= FAR_BEHIND => Lateness::FarBehind,
            late if late >= BEHIND => Lateness::Behind,
            _ => Lateness::OnPace,
        }
    }

    pub fn is_hurrying(&self, cx: &Context) -> bool {
        cx.now < self.hurry_until
    }

    /// Notes, at every poll once the cut is made, whether any wait now is for this seat's chunks.
    pub fn watch_progress(&mut self, cx: &Context) {
        if self.is_idle() || cx.ledger.availability() != Availability::Ready {
            self.progressed_at = cx.now;
        }
    }

    fn is_idle(&self) -> bool {
        self.storing.is_empty() && self.failed.is_empty()
    }

    /// Whether its chunks have got nowhere for so long that another node should have its workers.
    pub fn is_stuck(&self, cx: &Context) -> bool {
        let timeout = cx.config.ledger.request_timeout + cx.ledger.backoff();
        !self.is_idle() && cx.now > self.progressed_at + TIMEOUTS_UNTIL_STUCK * timeout
    }

    /// Takes the next chunk if it is time.
    pub fn advance(&mut self, cx: &mut Context, seated: &EngineHandle) {
        self.giving_up |= self.timeout.is_some_and(|it| cx.now > self.progressed_at + it);
        if cx.now < self.not_before {
            return;
        }
        let (cut, max_bytes) = (self.cut, self.outlay.chunk_bytes);
        if self.giving_up {
            self.not_before = cx.now + 5 * RETRY_AFTER;
            cx.request(Waiter::Nobody, |ledger, now| ledger.abandon_checkpoint(cut, now));
            return;
        }
        for chunk in std::mem::take(&mut self.failed) {
            self.store(cx, chunk);
        }
        if let Some(&(worker, _)) = self.unsaved.front()
            && !self.taking
            && self.has_room(cx)
        {
            self.taking = true;
            cx.run(Work::Save { seated: seated.clone(), cut, worker, max_bytes });
        }
    }

    fn has_room(&self, cx: &Context) -> bool {
        let is_behind = self.lateness(cx) != Lateness::OnPace && !self.is_hurrying(cx);
        let chunks = if is_behind { SENT_AT_ONCE_IF_BEHIND } else { SENT_AT_ONCE };
        self.storing.len() < MAX_STORING
            && cx.ledger.pending_chunk_bytes() < chunks * self.outlay.chunk_bytes
    }

    pub fn saved(&mut self, cx: &mut Context, worker: WorkerId, saved: Saved) {
        self.taking = false;
        match saved {
            Saved::NotYet => self.not_before = cx.now + Duration::from_millis(10),
            Saved::Abandoned => self.giving_up = true,
            Saved::Chunk { bytes, last } => {
                let (_, index) = self.unsaved.pop_front().expect("the chunk was asked for");
                if !last {
                    // Taking turns keeps any one worker's lock from being taken twice running.
                    self.unsaved.push_back((worker, index + 1));
                }
                let paced_bytes = if self.is_hurrying(cx) { 0 } else { bytes.len() };
                self.not_before = self.not_before.max(cx.now.saturating_sub(MADE_UP_AT_MOST))
                    + Duration::from_secs_f64(paced_bytes as f64 / self.outlay.bytes_per_second);
                self.store(cx, NewChunk { cut: self.cut, worker, index, last, bytes });
            }
        }
    }

    fn store(&mut self, cx: &mut Context, chunk: NewChunk) {
        let waiter = Waiter::Seat(self.cut.generation);
        let ticket = cx.request(waiter, |ledger, now| ledger.save_chunk(chunk.clone(), now));
        self.storing.insert(ticket, chunk);
    }

    pub fn stored(&mut self, cx: &Context, ticket: Ticket, failure: Option<Failure>) {
        let chunk = self.storing.remove(&ticket);
        let Some(failure) = failure else {
            self.progressed_at = cx.now;
            return;
        };
        if self.summary == Summary::Sent(ticket) {
            self.summary = Summary::Unsent;
        } else if let Some(chunk) = chunk {
            self.giving_up |= failure == Failure::NotStored { disks_full: true };
            self.failed.push(chunk);
        } else {
            return;
        }
        self.not_before = self.not_before.max(cx.now + RETRY_AFTER);
    }

    /// The root's last duty. Without the summary the checkpoint cannot be sealed, so holding it
    /// back also keeps the ledger from trimming what a slower replica has yet to read.
    pub fn summarize(
        &mut self,
        cx: &mut Context,
        announcer: &Announcer,
        withheld: &[Announcement],
    ) {
        if self.summary != Summary::Unsent || !self.unsaved.is_empty() || cx.now < self.not_before {
            return;
        }
        let (cut, workers) = (self.cut, cx.config.workers);
        let all_past = cx.generations().all(|record| announcer.unfinished_in(record) > cut.epoch);
        if (all_past || cx.now > self.waits_until)
            && let Some(summary) = announcer.summarize(cx, cut.epoch, withheld)
        {
            self.summary =
                Summary::Sent(cx.request(Waiter::Seat(cut.generation), |ledger, now| {
                    ledger.summarize_checkpoint(cut, workers, summary, now)
                }));
        }
    }
}
