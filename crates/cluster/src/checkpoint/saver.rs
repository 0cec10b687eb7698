//! Writes a member's share of one checkpoint, while the job runs on.
//!
//! Saving competes with the job for locks, cores and the network. How much it may get in the way
//! depends on its [haste](super::haste), and the [`Budget`] turns that into bytes. A checkpoint that is
//! making progress is never given up, however slow it is.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tidewater_dataflow::{Increment, Saved};
use tidewater_ledger::{Availability, Cut, Failure, NewChunk, Ticket};
use tidewater_progress::WorkerId;

use super::budget::{Budget, LEAST_BYTES};
use super::cost::{self, SavePlan};
use super::delegation::{Delegates, Delegation};
use super::haste::takers;
use crate::announce::Announcer;
use crate::builds::{is_seal_put_off, may_strand_old_build};
use crate::context::{Context, Waiter};
use crate::driver::{EngineHandle, Work};
use crate::placement::Plan;
use crate::protocol::summary;
use crate::timing::{
    BULK_LOAD_SAVE_TIMEOUT, LONG_REPLAY, LONGEST_QUEUE, MADE_UP_AT_MOST, PAUSE, REPEAT_EVERY,
    RETRY_CHUNK, SAVE_DEADLINE, SAVE_SLACK,
};

/// The budget is spent in this many chunks, so that one is packed while the others are sent.
const CHUNKS_PER_BUDGET: usize = 3;
/// However small the budget, a chunk's fragments may be this large. A blob costs a packet to
/// every node, so on a busy member smaller chunks would only add to what slows it.
const LEAST_FRAGMENT_BYTES: usize = 64 << 10;
/// Smaller chunks than this share a blob, to save those packets. Larger ones do not, since a restore
/// that deals the workers differently must fetch the whole blob for each.
const SHARED_BLOB_BYTES: usize = 512 << 10;
/// In a large cluster they share one until its fragments have this size. A restore costs most disks a read
/// for each blob.
const SHARED_FRAGMENT_BYTES: usize = 16 << 10;
/// The same among hundreds of nodes, where each fragment and its confirmation also cost a relay its packets.
const RELAYED_FRAGMENT_BYTES: usize = 40 << 10;
/// Bounds on memory: the full chunks' worth of bytes on their way, and the chunks yet to commit.
const MAX_SENDING: usize = 4;
const MAX_STORING: usize = 16;
/// After getting nowhere for so many of the ledger's request timeouts, a member tells the leader that
/// it cannot save. The ledger fails a chunk after six, which may end the checkpoint and this saver.
const TIMEOUTS_UNTIL_STUCK: u32 = 4;
/// The same while input waits for the checkpoint, and so has only 30 s for this and the recovery.
/// A member that failed in its last save has no longer.
const TIMEOUTS_UNTIL_STUCK_IN_HASTE: u32 = 2;
/// How long such a member's idle workers have to give a chunk. It must lose them again before so much
/// is unsaved that input would wait.
const CHUNK_AFTER_FAILURE: Duration = Duration::from_secs(1);

/// What one save has learned of the network, the disks and the delegates, for the next.
#[derive(Default)]
pub(crate) struct Experience {
    budget: Budget,
    delegation: Delegation,
}

pub(crate) struct Saver {
    pub cut: Cut,
    plan: SavePlan,
    budget: Budget,
    delegation: Delegation,
    /// When the cut's epoch closed, and later when it was complete.
    began_at: Duration,
    taken_bytes: u64,
    /// Those of them that went to delegates.
    delegated_bytes: u64,
    /// How large the last full chunk came out, for each byte that was asked for.
    packed_share: f64,
    asked_bytes: usize,
    urgent_until: Duration,
    /// The queue that it may keep outside the idle window, as of the last step.
    queue: Option<Duration>,
    /// Whether too much work is unsaved just now, and whether input waits for the room that this will
    /// free. Whoever holds this saver keeps them up to date.
    pub is_hurried: bool,
    pub frees_room: bool,
    /// The workers with more to save, and the index of each one's next chunk.
    unsaved: VecDeque<(WorkerId, u32)>,
    /// Those of them from which a task is taking a chunk.
    taking: BTreeSet<WorkerId>,
    /// Whether most of the cluster's workers were saved when the last was taken.
    is_late: bool,
    /// For how long no task has given one, with no busy worker to wait for, and when that was counted.
    taking_for: Duration,
    advanced_at: Duration,
    /// Whether this member got stuck in its last save.
    follows_failure: bool,
    /// Small chunks that wait for others to share their blob, and the size at which they stop waiting.
    gathered: Vec<NewChunk>,
    blob_bytes: usize,
    storing: BTreeMap<Ticket, Vec<NewChunk>>,
    /// Blobs that the ledger failed to store. They are kept, for the engine gives a chunk only once.
    failed: Vec<Vec<NewChunk>>,
    not_before: Duration,
    /// The request that carries the summary, unless that has yet to be sent.
    summary: Option<Ticket>,
    /// The checkpoint cannot succeed, and the ledger is to be told until it has dropped it.
    is_giving_up: bool,
    /// How long it may get nowhere before it gives up, if an announcement is waiting.
    timeout: Option<Duration>,
    /// When its chunks last made progress, or it had none on their way, or no majority.
    progressed_at: Duration,
}

impl Saver {
    /// The cut's epoch has just been closed in the engine.
    pub fn new(
        cx: &Context,
        cut: Cut,
        increment: Option<Increment>,
        workers: &[WorkerId],
        last: Experience,
    ) -> Saver {
        let share = workers.len() as f64 / f64::from(cx.config.workers);
        let (plan, budget) = match increment {
            Some(it) => {
                (SavePlan::of_increment(cx, share, it.images), last.budget.carried_over(cx.now))
            }
            None => (SavePlan::of(cx, share), Budget::default()),
        };
        // Behind a fence there is no epoch for it to slow down, and the next build is waiting for it.
        let is_last = cx.state().builds().is_fenced(cut.epoch.next());
        // A cut within a replay would spare a failure nothing, if it waited for the end of that.
        let live_from = cx.generation(cut.generation).map(|record| Plan::of(record).live_from);
        let is_urgent = is_last || Some(cut.epoch.next()) < live_from;
        Saver {
            cut,
            plan,
            budget,
            delegation: last.delegation.carried_over(),
            began_at: cx.now,
            taken_bytes: 0,
            delegated_bytes: 0,
            packed_share: 1.0,
            asked_bytes: 0,
            queue: None,
            urgent_until: if is_urgent { Duration::MAX } else { Duration::ZERO },
            is_hurried: false,
            frees_room: false,
            unsaved: workers.iter().map(|&worker| (worker, 0)).collect(),
            taking: BTreeSet::new(),
            is_late: false,
            taking_for: Duration::ZERO,
            advanced_at: cx.now,
            follows_failure: cx.has_failed_to_save,
            gathered: Vec::new(),
            blob_bytes: 0,
            storing: BTreeMap::new(),
            failed: Vec::new(),
            not_before: cx.now,
            summary: None,
            is_giving_up: false,
            timeout: None,
            progressed_at: cx.now,
        }
    }

    /// The cut's epoch is complete, in a generation that has `replayed_for` so long, and that moves
    /// chunks at this speed.
    ///
    /// A paced checkpoint takes so long that failures could keep dropping it, while the replay grew
    /// without bound. So one that spares us a bulk load, or a replay found to be long, is urgent.
    /// Not so if that would only slow the backlog without ending in time, or slow another replica.
    pub fn begin(
        &mut self,
        cx: &Context,
        announcer: &Announcer,
        replayed_for: Duration,
        bytes_per_second: Option<u64>,
    ) {
        let computed_for = cx.now - std::mem::replace(&mut self.began_at, cx.now);
        let coded_bytes = self.plan.bytes as f64 * cost::expansion(cx);
        if cx.state().unsaved_bulk_load() == Some(self.cut.epoch) {
            self.urgent_until = Duration::MAX;
            // The load's own time is the best measure of how slow the cluster is.
            self.timeout = Some(BULK_LOAD_SAVE_TIMEOUT.max(computed_for));
        } else if replayed_for > LONG_REPLAY
            && cost::transfer_time(coded_bytes, bytes_per_second) <= 2 * replayed_for
            && !announcer.is_covered(cx, self.cut.generation)
        {
            self.urgent_until = cx.now + 2 * replayed_for;
        }
    }

    /// Whether somebody is waiting for it, or a failure would cost far more than slow epochs do.
    fn is_urgent(&self, now: Duration) -> bool {
        now < self.urgent_until || self.is_hurried || self.frees_room
    }

    /// The pace comes from a guess at its size. If that proves too small, the pace must not be what
    /// keeps it beyond its deadline.
    fn is_paced(&self, now: Duration) -> bool {
        let is_misjudged = self.taken_bytes > self.plan.bytes
            && now > self.began_at + self.plan.deadline + SAVE_SLACK;
        self.queue.is_none() && !is_misjudged
    }

    /// Whether its chunks have got nowhere for so long that another node should have its workers.
    pub fn is_stuck(&self, cx: &Context) -> bool {
        let timeout = cx.config.ledger.request_timeout + cx.ledger.backoff();
        let timeouts = match self.frees_room || self.follows_failure {
            true => TIMEOUTS_UNTIL_STUCK_IN_HASTE,
            false => TIMEOUTS_UNTIL_STUCK,
        };
        let cannot_take = match self.follows_failure {
            true => self.taking_for > CHUNK_AFTER_FAILURE,
            false => (self.is_hurried || self.frees_room) && self.taking_for > SAVE_DEADLINE,
        };
        cannot_take || (!self.is_idle() && cx.now > self.progressed_at + timeouts * timeout)
    }

    /// Has the ledger drop the checkpoint.
    pub fn give_up(&mut self) {
        self.is_giving_up = true;
    }

    fn is_idle(&self) -> bool {
        self.storing.is_empty() && self.failed.is_empty()
    }

    /// Notes which blobs the delegates have stored, or are late with. Returns whether there were any.
    pub fn follow_delegates(&mut self, cx: &mut Context) -> bool {
        let delegates = match self.queue {
            // A delegate could not say that the disks are full, nor show whether this member can save.
            _ if self.frees_room || self.follows_failure => Delegates::None,
            _ if self.is_hurried => Delegates::All,
            Some(_) => Delegates::Members,
            None => Delegates::None,
        };
        self.delegation.follow(cx, self.cut, delegates);
        let ended = self.delegation.take_ended(cx, &self.storing);
        for &(ticket, is_stored) in &ended {
            let failure = Failure::NotStored { disks_full: false };
            self.answered(cx, ticket, (!is_stored).then_some(failure));
        }
        !ended.is_empty()
    }

    /// Takes the next chunk if it is time. Outside the idle window it may keep a `queue` of this length.
    /// But a backlog comes first if the generation `is_catching_up`, unless another serves the clients.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        handle: &EngineHandle,
        announcer: &Announcer,
        (queue, is_catching_up): (Option<Duration>, bool),
    ) {
        if self.is_idle() || cx.ledger.availability() != Availability::Ready {
            self.progressed_at = cx.now;
        } else if cx.ledger.is_storing_chunks() {
            // The ledger counts on a silent holder for a while, so this is only sure as of then.
            let sure_at = cx.now.saturating_sub(
                cx.config.ledger.request_timeout + cx.config.ledger.election_timeout,
            );
            self.progressed_at = self.progressed_at.max(sure_at);
        }
        let elapsed = cx.now - std::mem::replace(&mut self.advanced_at, cx.now);
        if !self.taking.is_empty() && handle.engine.busy_workers() == 0 {
            self.taking_for += elapsed.min(PAUSE);
        }
        let gets_no_chunk = self.timeout.is_some_and(|it| self.taking_for > it);
        cx.has_failed_to_save |= gets_no_chunk || self.is_stuck(cx);
        self.is_giving_up |=
            gets_no_chunk || self.timeout.is_some_and(|it| cx.now > self.progressed_at + it);
        self.queue = match self.is_urgent(cx.now) {
            true => Some(LONGEST_QUEUE),
            false => {
                queue.filter(|_| !is_catching_up || announcer.is_covered(cx, self.cut.generation))
            }
        };
        let avoids_early_part = self.queue.is_none() && handle.engine.has_early_inputs();
        let idle = announcer.idle.time_left(cx.now, &cx.timings, avoids_early_part);
        let time = self.queue.max(idle.filter(|_| !is_catching_up));
        let Some(time) = time.filter(|_| cx.now >= self.not_before) else { return };
        let (cut, time, full_bytes) =
            (self.cut, time + cx.ledger.backoff(), cx.config.checkpoints.chunk_bytes);
        if self.is_giving_up {
            self.not_before = cx.now + REPEAT_EVERY;
            cx.request(Waiter::Nobody, |ledger, now| ledger.abandon_checkpoint(cut, now));
            return;
        }
        for chunks in std::mem::take(&mut self.failed) {
            self.store(cx, chunks);
        }
        self.budget.has_head_start = self.frees_room;
        let least = LEAST_BYTES.max(LEAST_FRAGMENT_BYTES * cost::fragments_per_chunk(cx));
        let max_bytes =
            (self.budget.allowance(time) / CHUNKS_PER_BUDGET).max(least).min(full_bytes);
        let least_window = cx.config.checkpoints.least_window_bytes;
        let packed_bytes = (max_bytes as f64 * self.packed_share) as usize;
        let has_room = |saver: &Saver| {
            let (taking, more) = (saver.taking.len(), saver.delegation.blobs_beyond_the_budget());
            let window = (least_window, more * packed_bytes);
            (saver.budget.has_room_with((taking + 1) * packed_bytes, time, window)
                || saver.storing.len() + taking < more.max(1))
                && !saver.delegation.is_full(taking)
                && saver.storing.len() + taking < MAX_STORING
        };
        while let Some(&(worker, _)) = self.unsaved.iter().find(|it| !self.taking.contains(&it.0))
            && self.taking.len() < takers(self.queue, self.is_late)
            && has_room(self)
            && cx.ledger.pending_chunk_bytes() + self.taking.len() * full_bytes
                < MAX_SENDING * full_bytes
        {
            let fragment_bytes = match cx.ledger.grid().is_sparse() {
                true => RELAYED_FRAGMENT_BYTES,
                false => SHARED_FRAGMENT_BYTES,
            };
            let shared = SHARED_BLOB_BYTES.max(fragment_bytes * cost::fragments_per_chunk(cx));
            (self.asked_bytes, self.blob_bytes) = (max_bytes, max_bytes.min(shared));
            self.taking.insert(worker);
            let format = cx.state().format();
            cx.run(Work::Save { handle: handle.clone(), cut, worker, max_bytes, format });
        }
    }

    /// A task has taken a chunk from `worker`, or has failed to.
    pub fn taken(&mut self, cx: &mut Context, worker: WorkerId, saved: Saved) {
        self.taking.remove(&worker);
        self.taking_for = Duration::ZERO;
        let (workers, pending) = (cx.config.workers, cx.state().pending_checkpoint());
        let saved_workers =
            (0..workers).filter(|&it| pending.is_some_and(|all| all.has_all_of(WorkerId(it))));
        self.is_late = 2 * saved_workers.count() > workers as usize;
        match saved {
            Saved::NotYet => self.not_before = cx.now + cx.timings.tick / 5,
            Saved::Abandoned => self.is_giving_up = true,
            Saved::Chunk { bytes, last, segments, change_bytes } => {
                let place = self.unsaved.iter().position(|it| it.0 == worker);
                let asked = place.and_then(|it| self.unsaved.remove(it));
                let (_, index) = asked.expect("the chunk was asked for");
                if !last {
                    self.packed_share = (bytes.len() as f64 / self.asked_bytes as f64).min(1.0);
                    // Taking turns keeps any one worker's lock from being taken twice running.
                    self.unsaved.push_back((worker, index + 1));
                }
                self.taken_bytes += bytes.len() as u64;
                let paced_bytes = if self.is_paced(cx.now) { bytes.len() } else { 0 };
                self.not_before = self.not_before.max(cx.now.saturating_sub(MADE_UP_AT_MOST))
                    + Duration::from_secs_f64(paced_bytes as f64 / self.plan.bytes_per_second);
                let change_bytes = change_bytes as u64;
                self.gather(cx, NewChunk { worker, index, last, segments, change_bytes, bytes });
            }
        }
    }

    fn gather(&mut self, cx: &mut Context, chunk: NewChunk) {
        match chunk.bytes.len() >= self.blob_bytes {
            true => self.delegate_or_store(cx, vec![chunk]),
            false => self.gathered.push(chunk),
        }
        let is_last = self.unsaved.is_empty() && !self.gathered.is_empty();
        if is_last || bytes_of(&self.gathered) >= self.blob_bytes {
            let gathered = std::mem::take(&mut self.gathered);
            self.delegate_or_store(cx, gathered);
        }
    }

    fn delegate_or_store(&mut self, cx: &mut Context, chunks: Vec<NewChunk>) {
        let expected = self.budget.time_to_finish(bytes_of(&chunks)).unwrap_or(LONGEST_QUEUE);
        match self.delegation.send(cx, (self.cut, &chunks), expected) {
            Some(ticket) => {
                self.delegated_bytes += bytes_of(&chunks) as u64;
                self.started(cx, ticket, chunks);
            }
            None => self.store(cx, chunks),
        }
    }

    fn store(&mut self, cx: &mut Context, chunks: Vec<NewChunk>) {
        let waiter = Waiter::Runtime(self.cut.generation);
        let ticket =
            cx.request(waiter, |ledger, now| ledger.save_chunks(self.cut, chunks.clone(), now));
        self.started(cx, ticket, chunks);
    }

    fn started(&mut self, cx: &Context, ticket: Ticket, chunks: Vec<NewChunk>) {
        self.budget.start(ticket, bytes_of(&chunks), cx.now);
        self.storing.insert(ticket, chunks);
    }

    /// The ledger has answered a request.
    pub fn answered(&mut self, cx: &mut Context, ticket: Ticket, failure: Option<Failure>) {
        let chunks = self.storing.remove(&ticket);
        let stored = chunks.as_deref().filter(|_| failure.is_none()).map(bytes_of);
        self.budget.finish(ticket, stored, cx.now);
        if stored.is_some() && self.unsaved.is_empty() && self.is_idle() {
            cx.has_failed_to_save = false;
        }
        let Some(failure) = failure else { return self.progressed_at = cx.now };
        if chunks.is_some() || self.summary.take_if(|sent| *sent == ticket).is_some() {
            self.is_giving_up |= failure == Failure::NotStored { disks_full: true };
            self.failed.extend(chunks);
            self.not_before = self.not_before.max(cx.now + RETRY_CHUNK);
        }
    }

    /// How fast its chunks have gone over its own link. Only those that it has coded itself grew on the way.
    pub fn bytes_per_second(&self, cx: &Context) -> Option<u64> {
        let delegated = self.delegated_bytes as f64 / self.taken_bytes.max(1) as f64;
        let growth = delegated + (1.0 - delegated) * cost::expansion(cx);
        self.budget.bytes_per_second().map(|rate| (rate as f64 * growth) as u64)
    }

    /// The root's last duty, without which the checkpoint cannot be sealed. The ledger's record must
    /// have confirmed the cut's epoch.
    pub fn summarize(&mut self, cx: &mut Context) {
        if is_seal_put_off(cx, self.cut) && !self.is_urgent(cx.now) || may_strand_old_build(cx) {
            return;
        }
        if self.summary.is_none() && self.unsaved.is_empty() && cx.now >= self.not_before {
            let (cut, workers) = (self.cut, cx.config.workers);
            let summary = summary(cx.memory.of_one_worker());
            self.summary = Some(cx.request(Waiter::Runtime(cut.generation), |ledger, now| {
                ledger.summarize_checkpoint(cut, workers, summary, now)
            }));
        }
    }

    pub fn into_experience(self) -> Experience {
        Experience { budget: self.budget, delegation: self.delegation }
    }
}

fn bytes_of(chunks: &[NewChunk]) -> usize {
    chunks.iter().map(|chunk| chunk.bytes.len()).sum()
}
