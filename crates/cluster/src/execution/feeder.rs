//! Feeds a member's share of the ledger's batches to its engine, each exactly once, and closes each
//! epoch behind them.
//!
//! The feeder is a cursor over the ledger's state, not a listener for its events. Live input, a
//! replay after recovery and a node that caught up from a snapshot are therefore one code path.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tidewater_dataflow::{Engine, Increment};
use tidewater_ledger::{
    Batch, BlobId, Cut, EpochRecord, GenerationRecord, Member, State, Ticket, Timestamp,
    rank_of_blob,
};
use tidewater_progress::{Epoch, Generation, Rank};

use super::guess::{Guess, Stamp};
use super::held::Held;
use crate::announce::Announcer;
use crate::config::planted;
use crate::context::{Context, Waiter};
use crate::placement::Plan;
use crate::protocol::{HeartbeatReply, Place};

/// Bounds on what is read ahead of the engine, and the first also on what waits in it for a thread.
/// A batch that has been read keeps its whole blob in memory, so that is what counts.
const MAX_QUEUED_BYTES: u64 = 64 << 20;
const MAX_QUEUED_STEPS: usize = 256;

/// A bound on what is fed beyond the oldest unfinished epoch. More would only wait in the engine.
const MAX_EPOCHS_IN_ENGINE: u64 = 8;

/// What the ledger says of a closed epoch.
#[derive(Clone, Copy)]
pub(super) struct Closed {
    pub epoch: Epoch,
    pub batches_hash: u64,
    pub stamp: Stamp,
    /// Whether this generation cuts its state here, so that it can save a checkpoint. The ledger may change
    /// that, and the kind of the cut, until it lets the generation close the epoch.
    pub is_cut: bool,
    /// Present if that cut is not for a full save.
    pub increment: Option<Increment>,
    /// When this member learned of the close, unless the epoch is being replayed.
    pub live_at: Option<Duration>,
    /// When it ended the epoch's input, if it did so before that.
    pub guessed_at: Option<Duration>,
}

/// The ledger no longer has the batches that come next, or has made others final than were fed.
pub(super) struct Overtaken;

enum Step {
    Feed { batch: Batch, place: Place, ticket: Ticket, payload: Option<Bytes> },
    Close(Closed),
}

pub(super) struct Feeder {
    generation: Generation,
    members: Vec<Member>,
    rank: Rank,
    live_from: Epoch,
    /// The next batch to consider.
    cursor: Place,
    queue: VecDeque<Step>,
    queued_bytes: u64,
    /// The size of each blob that has batches in the queue, and how many it has.
    queued_blobs: BTreeMap<BlobId, (u64, usize)>,
    queued_blob_bytes: u64,
    held: Held,
    guess: Guess,
    has_guessed_wrong: bool,
}

impl Feeder {
    pub fn new(record: &GenerationRecord, rank: Rank, first_epoch: Epoch) -> Feeder {
        Feeder {
            generation: record.generation,
            members: record.members.clone(),
            rank,
            live_from: Plan::of(record).live_from,
            cursor: Place::first(first_epoch),
            queue: VecDeque::new(),
            queued_bytes: 0,
            queued_blobs: BTreeMap::new(),
            queued_blob_bytes: 0,
            held: Held::default(),
            guess: Guess::default(),
            has_guessed_wrong: false,
        }
    }

    /// Moves the cursor over what has been committed, and starts reading this member's share.
    pub fn read_ahead(&mut self, cx: &mut Context) -> Result<(), Overtaken> {
        if self.has_guessed_wrong {
            return Err(Overtaken);
        }
        cx.ledger.foresee(Guess::is_allowed(cx));
        while self.queued_blob_bytes < MAX_QUEUED_BYTES && self.queue.len() < MAX_QUEUED_STEPS {
            let place @ Place { epoch, index } = self.cursor;
            if cx.state().builds().is_fenced(epoch) {
                break;
            }
            let record = cx.state().checkpoints().epoch_to_compute(epoch).ok_or(Overtaken)?;
            if let Some(batch) = record.batches.get(index) {
                self.cursor.index += 1;
                if self.is_ours(batch) {
                    self.start_reading(batch.clone(), place, cx);
                }
            } else if epoch < cx.state().open_epoch() {
                self.queue.push_back(Step::Close(Closed {
                    epoch,
                    batches_hash: record.batches_hash,
                    stamp: Stamp {
                        at: closing_time(cx, epoch)?,
                        skipped: cx.state().skipped_by(epoch),
                        format: cx.state().format_of(epoch),
                    },
                    is_cut: self.cuts_at(record),
                    increment: None,
                    live_at: (epoch >= self.live_from).then_some(cx.now),
                    guessed_at: None,
                }));
                self.cursor = Place::first(epoch.next());
            } else {
                break;
            }
        }
        Ok(())
    }

    fn cuts_at(&self, record: &EpochRecord) -> bool {
        record.is_bulk_load || record.cut_for == Some(self.generation)
    }

    fn is_ours(&self, batch: &Batch) -> bool {
        rank_of_blob(batch.blob, batch.epoch >= self.live_from, &self.members) == self.rank
    }

    fn start_reading(&mut self, batch: Batch, place: Place, cx: &mut Context) {
        let waiter = Waiter::Runtime(self.generation);
        let ticket = cx.request(waiter, |ledger, now| ledger.read_batch(&batch, now));
        self.queued_bytes += batch.len;
        let (_, batches) = self.queued_blobs.entry(batch.blob).or_insert_with(|| {
            let blob_bytes = cx.state().blob_bytes(batch.blob).unwrap_or(batch.len);
            self.queued_blob_bytes += blob_bytes;
            (blob_bytes, 0)
        });
        *batches += 1;
        self.queue.push_back(Step::Feed { batch, place, ticket, payload: None });
    }

    pub fn read(&mut self, answered: Ticket, bytes: Bytes) {
        for step in &mut self.queue {
            if let Step::Feed { ticket, payload, .. } = step
                && *ticket == answered
            {
                *payload = Some(bytes);
                return;
            }
        }
    }

    /// Whether `epoch` had closed before this generation began.
    pub fn is_replayed(&self, epoch: Epoch) -> bool {
        epoch < self.live_from
    }

    /// The bytes of input from `first` on that the cursor has not reached, whichever member feeds them.
    pub fn unread_bytes(&self, state: &State, first: Epoch) -> u64 {
        let Place { epoch, index } = self.cursor.max(Place::first(first));
        let passed = state.epoch(epoch).into_iter().flat_map(|it| &it.batches).take(index);
        state.batch_bytes_from(epoch) - passed.map(|batch| batch.len).sum::<u64>()
    }

    /// The bytes that this member has begun to read, and not fed.
    pub fn queued_bytes(&self) -> u64 {
        self.queued_bytes
    }

    /// The read of the next batch, if that is still under way.
    pub fn awaited_read(&self) -> Option<Ticket> {
        match self.queue.front() {
            Some(&Step::Feed { ticket, payload: None, .. }) => Some(ticket),
            _ => None,
        }
    }

    /// The place before which this member has read all of its share.
    pub fn read_to(&self) -> Place {
        let unread = self.queue.iter().find_map(|step| match step {
            &Step::Feed { place, payload: None, .. } => Some(place),
            _ => None,
        });
        unread.unwrap_or(self.cursor)
    }

    /// Whether this member wants to hear how far the others have read.
    pub fn holds_much(&self, cx: &Context) -> bool {
        cx.config.replicas > 1 && self.held.asks()
    }

    /// How the engine is to close an epoch, unless it may not yet.
    fn to_close(&self, cx: &Context, closed: Closed) -> Option<Closed> {
        let (view, epoch, generation) = (cx.state().checkpoints(), closed.epoch, self.generation);
        let is_cut = view.epoch_to_compute(epoch).map_or(closed.is_cut, |it| self.cuts_at(it));
        // An engine saves one cut at a time, and a long replay has several.
        let is_earlier = |it: Cut| it.generation == generation && it.epoch < epoch;
        let awaits_a_save = is_cut && view.closed_cut().is_some_and(is_earlier);
        let increment = increment_at(cx.state(), Cut { generation, epoch });
        (epoch < view.first_unclosed(generation) && !awaits_a_save).then_some(Closed {
            is_cut,
            increment,
            ..closed
        })
    }

    /// Feeds what is ready, as far as the next close, which it returns.
    pub fn feed(
        &mut self,
        cx: &Context,
        (engine, announcer): (&Engine, &Announcer),
        oldest: Epoch,
        paused_after: Option<Epoch>,
        news: &HeartbeatReply,
    ) -> Option<Closed> {
        let horizon = Epoch(oldest.0 + MAX_EPOCHS_IN_ENGINE);
        let congested_elsewhere = news.congested.contains(&self.generation);
        // A lone replica is always the furthest, and need hold nothing of its oldest epoch.
        let read_to = match cx.config.replicas {
            1 => Some(Place::first(oldest.next())),
            _ => news.read_to.iter().find(|it| it.0 == self.generation).map(|it| it.1),
        };
        while !self.has_guessed_wrong {
            self.held.release(oldest, read_to);
            let is_idle = self.queue.is_empty() && self.cursor.epoch == oldest;
            let has_room = || {
                engine.queued_bytes() as u64 <= cx.config.max_backlog_bytes.min(MAX_QUEUED_BYTES)
            };
            if is_idle && paused_after.is_none() && has_room() {
                let mut guess = std::mem::take(&mut self.guess);
                let is_covered = announcer.is_covered(cx, self.generation);
                guess.extend(cx, engine, (self.cursor, is_covered), |batch| self.is_ours(batch));
                self.guess = guess;
            }
            match self.queue.front()? {
                &Step::Close(closed) if closed.epoch < horizon => {
                    let closed = self.to_close(cx, closed)?;
                    let checked = std::mem::take(&mut self.guess).confirm(closed.stamp).ok();
                    let Some(guessed_at) = checked.or(planted!(cx, UncheckedGuess).then_some(None))
                    else {
                        self.has_guessed_wrong = true;
                        return None;
                    };
                    self.queue.pop_front();
                    closed.stamp.tell(engine, closed.epoch);
                    match closed.increment {
                        Some(increment) => engine.close_as_increment(closed.epoch, increment),
                        None => engine.close(closed.epoch, closed.is_cut),
                    }
                    return Some(Closed { guessed_at, ..closed });
                }
                Step::Feed { batch, place, payload: Some(payload), .. }
                    if batch.epoch < horizon =>
                {
                    // A backlog may be records of later epochs, which only the oldest epoch's completion
                    // can release. So that epoch waits only for what drains by itself.
                    let limit = cx.config.max_backlog_bytes;
                    let must_wait = paused_after.is_some_and(|last| batch.epoch > last)
                        || engine.queued_bytes() as u64 > limit.min(MAX_QUEUED_BYTES)
                        || self.held.is_full()
                        || (batch.epoch > oldest
                            && (congested_elsewhere || engine.backlog_bytes() as u64 > limit));
                    if must_wait {
                        return None;
                    }
                    let queued = self.queued_blobs.get_mut(&batch.blob).expect("it is queued");
                    queued.1 -= 1;
                    let (blob_bytes, batches_left) = *queued;
                    if batches_left == 0 {
                        self.queued_blobs.remove(&batch.blob);
                        self.queued_blob_bytes -= blob_bytes;
                    }
                    self.held.add(*place, batch.blob, blob_bytes, payload.clone());
                    self.has_guessed_wrong = self.guess.feed(engine, batch, payload).is_err();
                    self.queued_bytes -= batch.len;
                    self.queue.pop_front();
                }
                _ => return None,
            }
        }
        None
    }
}

/// The increment that is pending at `cut`. The kind of a cut that has been dropped does not matter.
fn increment_at(state: &State, cut: Cut) -> Option<Increment> {
    let pending = state.pending_checkpoint().filter(|it| it.cut() == cut && it.is_increment())?;
    Some(Increment { since: state.checkpoint()?.cut().epoch, images: pending.images() })
}

/// When `epoch` closed, or nothing if it never had a time. Its time is forgotten with its announcement, though
/// its batches may be kept for a slow replica. Without the time, that replica would compute another answer.
fn closing_time(cx: &Context, epoch: Epoch) -> Result<Option<Timestamp>, Overtaken> {
    let (state, at) = (cx.state(), cx.state().closed_at(epoch));
    let is_forgotten = state.announcements().oldest().is_some_and(|it| epoch < it.epoch);
    if at.is_none() && is_forgotten && state.time().is_some() { Err(Overtaken) } else { Ok(at) }
}
