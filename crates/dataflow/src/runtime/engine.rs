//! The engine's public face. Each method hands over to the part that owns the state concerned.

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_progress::{Antichain, Epoch, Graph, Location, Rank, Time, Tree, WorkerId};

use super::flush::{Core, Flusher};
use super::progress::Progress;
use super::schedule::Schedule;
use super::signals::{Reason, Signals};
use super::slot::{Slot, build_workers};
use super::{AskError, Blocker, Flush, Milestone, Note, Pacing, Traffic, Wake};
use crate::build::{Environment, InputPort, Shape};
use crate::exchange::{Delivered, Exchange, Header};
use crate::state::{Cut, Cuts, States};
use crate::{
    Awaited, BuildError, Completion, Dataflow, Failure, Horizons, Increment, Reserve, RestoreError,
    Retired, Router, Saved, Scratch, SegmentSet, Setup, Wire, catch_generation_panic, encode,
};

/// One node's share of one generation of a dataflow. It has no threads, sockets or clock, and any
/// thread may call any of its methods.
pub struct Engine {
    setup: Setup,
    shape: Arc<Shape>,
    environment: Environment,
    slots: Vec<Slot>,
    core: Core,
    flusher: Mutex<Flusher>,
    batches_fed: AtomicUsize,
    has_been_ready: AtomicBool,
    has_forecast_failed: AtomicBool,
    failure: Mutex<Option<Failure>>,
    catches_panics: bool,
}

/// Setting up.
impl Engine {
    /// Builds this rank's workers. Nothing runs until [`Engine::start`].
    pub fn new(dataflow: &Dataflow, setup: Setup, wake: Arc<dyn Wake>) -> Result<Self, BuildError> {
        let pacing = Pacing::for_ranks(setup.ranks);
        Self::with_pacing(dataflow, setup, pacing, wake)
    }

    /// Like [`Engine::new`], for trying other ways of sending. Every rank must use the same.
    pub fn with_pacing(
        dataflow: &Dataflow,
        setup: Setup,
        pacing: Pacing,
        wake: Arc<dyn Wake>,
    ) -> Result<Self, BuildError> {
        let environment = Environment {
            router: Router::new(setup.secret, setup.placement.len() as u32),
            secret: setup.secret,
            cuts: Arc::new(Cuts::new(setup.first_epoch)),
            horizons: Arc::default(),
            cold_storage: Default::default(),
            is_short_of_memory: Arc::default(),
            closed_at: Arc::default(),
            skipped_time: Arc::default(),
            formats: Arc::default(),
            unread_input: Arc::default(),
        };
        let exchange = Exchange::new(&setup, pacing.queue_bytes, pacing.window_bytes);
        let (shape, slots) = build_workers(dataflow, exchange.local_workers(), &environment)?;
        let schedule = Schedule::new(slots.len(), &shape.graph, setup.first_epoch);
        let (shape, schedule) = (Arc::new(shape), Arc::new(Mutex::new(schedule)));
        let signals = Arc::new(Signals::new(wake));
        let (tree, cuts) =
            (Tree::with_max_fan_in(setup.ranks, pacing.fan_in), environment.cuts.clone());
        let progress =
            Progress::new(shape.clone(), &setup, tree, schedule.clone(), signals.clone(), cuts)?;
        let engine = Self {
            core: Core { progress: Mutex::new(progress), schedule, exchange, signals },
            flusher: Mutex::new(Flusher::new(&setup, pacing)),
            batches_fed: AtomicUsize::new(0),
            has_been_ready: AtomicBool::new(false),
            has_forecast_failed: AtomicBool::new(false),
            failure: Mutex::new(None),
            catches_panics: false,
            setup,
            shape,
            environment,
            slots,
        };
        engine.start_epoch(engine.setup.first_epoch);
        Ok(engine)
    }

    /// Makes a panic in an operator this engine's [failure](Engine::failure). Otherwise it passes
    /// through [`Engine::work`], as a test would want.
    pub fn catch_panics(&mut self) {
        self.catches_panics = true;
    }

    /// Lets [cold values](crate::Cold) leave memory for `store`. Call it at most once, before any restore.
    pub fn keep_cold_in(&self, store: Arc<dyn crate::ColdStore>) {
        self.environment.cold_storage.set_store(store);
    }

    /// Lets in no epoch up to `last` until the one before it is complete. That is slower, but
    /// makes the epoch of a [`Failure`] exact.
    pub fn run_singly_through(&mut self, last: Epoch) {
        self.core.progress.get_mut().run_singly_through(last);
    }

    /// Lets the workers run. Until now, whatever was fed or received has only been queued.
    pub fn start(&self) {
        self.environment.cuts.start();
        let waiting = self.core.schedule.lock().start();
        self.core.signals.work(waiting);
        self.core.signals.flush(Reason::Urgent);
    }
}

/// Input.
impl Engine {
    /// Gives the input called `input` a batch of records, encoded end to end. Exactly one rank
    /// must feed each batch. It never blocks, so the caller must watch [`Engine::queued_bytes`].
    ///
    /// # Panics
    /// If this rank has ended its input for `epoch`.
    pub fn feed(&self, input: &str, epoch: Epoch, batch: Bytes) {
        let port = self.core.progress.lock().count_batch(input, epoch);
        let Some(port) = port else {
            let message = format!("this job has no input called `{input}`");
            return self.record(Failure { operator: None, epoch, message });
        };
        self.core.signals.note(Note::Fed(epoch, batch.len()));
        let turn = self.batches_fed.fetch_add(1, Ordering::Relaxed);
        let worker = match self.core.exchange.local_workers() {
            [] => WorkerId((turn % self.setup.placement.len()) as u32),
            local => local[turn % local.len()],
        };
        let mut record = Vec::with_capacity(batch.len() + 4);
        encode(&&batch[..], &mut record);
        self.inject(&port, epoch, &[worker], &record);
    }

    /// Whether the job has an [input in two parts](crate::Scope::input_in_two_parts).
    pub fn has_early_inputs(&self) -> bool {
        !self.shape.early_inputs.is_empty()
    }

    /// Ends the early part of this rank's inputs for its open epoch. Ranks need not agree on when,
    /// and closing the epoch does it too.
    pub fn cut_off(&self) {
        if self.has_early_inputs() {
            self.core.progress.lock().cut_off();
            self.input_ended();
        }
    }

    /// Gives the job [the time](crate::Scope::closed_at) of an epoch, before this rank ends its input.
    pub fn set_closed_at(&self, epoch: Epoch, milliseconds: i64) {
        self.keep_until_finished(&self.environment.closed_at, epoch, milliseconds);
    }

    /// The same for what a leap of the clocks has [skipped](crate::Scope::skipped_time), if anything.
    pub fn set_skipped_time(&self, epoch: Epoch, span: (i64, i64)) {
        self.keep_until_finished(&self.environment.skipped_time, epoch, span);
    }

    /// The same for [its format](crate::Scope::has_format). An epoch that is given none has the latest.
    pub fn set_format(&self, epoch: Epoch, format: u32) {
        self.keep_until_finished(&self.environment.formats, epoch, format);
    }

    fn keep_until_finished<T>(&self, values: &Mutex<BTreeMap<Epoch, T>>, epoch: Epoch, value: T) {
        let unfinished = self.core.progress.lock().unfinished();
        let mut values = values.lock();
        values.retain(|&epoch, _| epoch >= unfinished);
        values.insert(epoch, value);
    }

    /// Ends all of this rank's input for its open epoch, so that the job can finish with it. Closing the
    /// epoch does this too, and the epoch is not complete until every rank has closed it.
    pub fn end_input(&self) {
        let Some(epoch) = self.core.progress.lock().end_input() else { return };
        for port in self.shape.heard_closes() {
            self.inject(port, epoch, self.core.exchange.local_workers(), &[]);
        }
        self.input_ended();
    }

    /// Says that this rank will feed no more for `epoch`. Every rank must close every epoch, in
    /// order, and all must agree on whether it is a `checkpoint`, to be saved in full once it is complete.
    pub fn close(&self, epoch: Epoch, checkpoint: bool) {
        self.close_with(epoch, checkpoint.then_some(Cut::full(epoch)));
    }

    /// Closes `epoch` as a checkpoint that extends the one before. That must be the last cut that this
    /// engine made, or the one that it started from. Otherwise saving gives [`Saved::Abandoned`].
    pub fn close_as_increment(&self, epoch: Epoch, increment: Increment) {
        self.close_with(epoch, Some(Cut { epoch, increment: Some(increment) }));
    }

    pub(crate) fn close_with(&self, epoch: Epoch, cut: Option<Cut>) {
        self.end_input();
        self.core.progress.lock().close(epoch, cut);
        self.start_epoch(epoch.next());
        self.input_ended();
    }

    fn start_epoch(&self, epoch: Epoch) {
        self.core.progress.lock().count_start(epoch);
        for port in &self.shape.starts {
            self.inject(port, epoch, self.core.exchange.local_workers(), &[]);
        }
    }

    /// Sends each of `workers` one record through `port`. They must have been counted.
    fn inject(&self, port: &InputPort, epoch: Epoch, workers: &[WorkerId], record: &[u8]) {
        let header = Header::new(port.channel, &Time::new(epoch));
        self.act_on(self.core.exchange.inject(&header, workers, record), |_| 0);
    }

    fn input_ended(&self) {
        let is_idle = self.core.schedule.lock().is_idle();
        self.sum_grew(is_idle);
        self.core.signals.flush(Reason::Urgent);
    }
}

/// Running.
impl Engine {
    /// Runs one step of one waiting worker. Returns false if none was waiting.
    pub fn work(&self, scratch: &mut Scratch) -> bool {
        let Some((index, view)) = self.core.schedule.lock().begin() else { return false };
        self.core.signals.note(Note::StepBegan);
        let before = (scratch.records_received, scratch.records_sent);
        let (slot, exchange) = (&self.slots[index], &self.core.exchange);
        let Some(_entered) = slot.exports.states.enter() else { return true };
        let mut mail = exchange.begin_step(index, scratch);
        let (bundles, mut worker) = (std::mem::take(&mut mail.bundles), slot.worker.lock());
        let step = || worker.step(bundles, &view, exchange.has_room(), scratch);
        let mut outcome = match self.run_job_code(step) {
            Ok(outcome) => outcome,
            Err(message) => {
                // The step never ends, so the worker never runs again and nothing that it had is
                // ever counted as done. Capabilities dropped in unwinding would pass for finished.
                self.record(worker.failure(&view, message));
                *scratch = Scratch::default();
                return true;
            }
        };
        slot.held_back_bytes.store(worker.held_back_bytes(), Ordering::Relaxed);
        drop(worker);
        outcome.again |= mail.has_more;
        outcome.failure.take().into_iter().for_each(|failure| self.record(failure));
        let delivered = exchange.end_step(mail, scratch);
        self.core.signals.note(Note::StepEnded {
            worker: exchange.local_workers()[index],
            time: outcome.report.deltas.iter().map(|(it, _)| &it.time).min().cloned(),
            received: scratch.records_received - before.0,
            sent: scratch.records_sent - before.1,
        });
        let is_idle = self.act_on(delivered, |schedule| schedule.finish(index, &view, outcome));
        self.sum_grew(is_idle);
        true
    }

    /// Takes in a packet that another rank's [`Engine::flush`] made. Packets may be lost, repeated
    /// or reordered on the way, and those of another generation are ignored.
    pub fn receive(&self, from: Rank, packet: Bytes) {
        let fits = match Wire::try_from_slice(&packet) {
            Ok(Wire::Progress(message)) => self.core.progress.lock().receive(from, message).is_ok(),
            Ok(Wire::Frames(generation, _)) if generation != self.setup.generation => true,
            Ok(Wire::Frames(_, packet)) => {
                let delivered = self.core.exchange.receive(from, packet);
                delivered.map(|delivered| self.act_on(delivered, |_| 0)).is_ok()
            }
            Err(_) => false,
        };
        if !fits {
            self.fail(format!("rank {from} sent a packet that does not fit this dataflow"));
        }
        self.core.signals.flush(Reason::Tick);
    }

    /// Sends what is due. Call it when woken, and at the time that the last call asked for.
    pub fn flush(&self, now: Duration) -> Flush {
        self.flusher.lock().flush(&self.core, now)
    }

    /// Says how long it took to make and send a flush's packets. The engine sends fewer where they are costly.
    pub fn sent(&self, packets: usize, bytes: usize, took: Duration) {
        self.flusher.lock().cost.note(packets, bytes, took);
    }

    /// The epochs that have become complete, in order. Every rank learns of every one.
    pub fn take_completed(&self) -> Vec<Completion> {
        self.core.progress.lock().take_completed()
    }

    /// Records a failure that is no operator's, such as that of a restore.
    pub fn fail(&self, message: String) {
        let epoch = self.core.schedule.lock().view().admitted;
        self.record(Failure { operator: None, epoch, message });
    }

    fn record(&self, failure: Failure) {
        self.failure.lock().get_or_insert(failure);
    }

    /// Wakes whoever has something to do now that frames have moved. `also` changes the schedule
    /// under the same lock, and says how many more threads that needs. Returns whether the workers
    /// are then all idle.
    fn act_on(&self, delivered: Delivered, also: impl FnOnce(&mut Schedule) -> usize) -> bool {
        let Core { schedule, exchange, signals, .. } = &self.core;
        if delivered.has_frames {
            signals.flush(Reason::Frames);
        }
        if delivered.has_packets {
            signals.flush(Reason::Ready);
        }
        let mut schedule = schedule.lock();
        let woken = schedule.post(delivered.slots) + also(&mut schedule);
        let resumed = schedule.resume_if(|| exchange.has_room());
        let (is_idle, has_gathered) = (schedule.is_idle(), schedule.has_gathered());
        drop(schedule);
        if has_gathered {
            signals.flush(Reason::Mail);
        }
        signals.work(woken + resumed);
        is_idle
    }

    /// While local workers are busy the sum is held, since their next steps will mostly cancel it.
    fn sum_grew(&self, is_idle: bool) {
        match (is_idle, self.setup.rank) {
            (true, Rank(0)) => self.core.progress.lock().settle(),
            (true, _) => self.core.signals.flush(Reason::Idle),
            (false, _) => self.core.signals.flush(Reason::Sum),
        }
    }
}

/// Checkpoints, and questions about the output.
impl Engine {
    /// The next chunk, of about `max_bytes`, of a local worker's state as it was at the end of
    /// `epoch`, which must have been closed as a checkpoint. The job carries on meanwhile.
    ///
    /// Calls for one worker must not overlap.
    pub fn save(&self, worker: WorkerId, epoch: Epoch, max_bytes: usize) -> Saved {
        self.save_in_format(worker, epoch, max_bytes, u32::MAX)
    }

    /// The same, in a layout that every release of this stored `format` can read.
    pub fn save_in_format(
        &self,
        worker: WorkerId,
        epoch: Epoch,
        max_bytes: usize,
        format: u32,
    ) -> Saved {
        if !self.is_complete(epoch) {
            return Saved::NotYet;
        }
        let cut = (epoch, self.environment.cuts.images());
        let save = |states: &States| states.save_in_format(cut, max_bytes, format);
        self.states(worker).map_or(Saved::Abandoned, save)
    }

    /// Begins no epoch after `epoch` until [`Engine::resume`], so that it may yet be made a checkpoint.
    ///
    /// # Panics
    /// If this rank has closed `epoch`.
    pub fn pause_after(&self, epoch: Epoch) {
        self.core.progress.lock().pause_after(epoch);
    }

    /// Plants a bug: the workers go on through every pause.
    #[cfg(feature = "planted-bugs")]
    pub fn ignore_pauses(&self) {
        self.core.progress.lock().ignores_pauses = true;
    }

    /// Plants a bug: a restore keeps the keys that increments remove.
    #[cfg(feature = "planted-bugs")]
    pub fn lose_removals(&self) {
        *self.environment.cuts.loses_removals.lock() = true;
    }

    /// Plants a bug: a restore passes over values' operations, and their fingerprints.
    #[cfg(feature = "planted-bugs")]
    pub fn skip_operations(&self) {
        *self.environment.cuts.skips_operations.lock() = true;
    }

    /// Plants a bug: a rollback keeps the keys that were added since the cut.
    #[cfg(feature = "planted-bugs")]
    pub fn keep_added_keys(&self) {
        *self.environment.cuts.keeps_added_keys.lock() = true;
    }

    /// Ends the pause. Its epoch becomes a `checkpoint` if so wished, in place of any earlier one. For
    /// that it must be complete, and must not have been closed as one.
    pub fn resume(&self, checkpoint: bool) {
        self.core.progress.lock().resume(checkpoint);
    }

    /// Stops keeping old values for the cut that is being saved. Changes since it are still tracked.
    pub fn abandon_checkpoint(&self) {
        self.environment.cuts.abandon();
    }

    /// Stops tracking changes until the next cut, which must therefore be saved in full.
    pub fn forget_changes(&self) {
        self.environment.cuts.forget_changes();
    }

    /// Loads what one chunk has for `segments` into a local worker. Give each segment its last image
    /// and the changes after that, and nothing older. Chunks of one cut may be loaded in any order or
    /// at once, but all before any of the next cut, and all before [`Engine::start`].
    pub fn restore(
        &self,
        worker: WorkerId,
        chunk: &[u8],
        segments: SegmentSet,
    ) -> Result<(), RestoreError> {
        let states = self.states(worker).ok_or(RestoreError::Elsewhere(worker))?;
        self.environment.cold_storage.adopting(|| states.restore(chunk, segments))
    }

    /// Has workers keep undo logs back to each cut from `oldest` on, while they track changes. Logs begin
    /// at [`Engine::start`] or a cut, and are all dropped when they exceed `most_bytes`. That is 0 at first,
    /// and while [memory is short](Engine::set_short_of_memory).
    pub fn keep_undo(&self, oldest: Epoch, most_bytes: usize) {
        let is_short = self.environment.is_short_of_memory.load(Ordering::Relaxed);
        self.environment.cuts.keep_undo(oldest, if is_short { 0 } else { most_bytes });
    }

    /// About how much memory those logs take.
    pub fn undo_bytes(&self) -> usize {
        self.environment.cuts.undo_bytes()
    }

    /// Stops a local worker for good, and returns its state for the next engine. It never blocks: while
    /// the worker is in a step, an answer or a save, it returns `None`, and may be called again. The state
    /// is sound only if it was wholly restored, and if there is no [failure](Engine::failure) afterwards.
    pub fn retire(&self, worker: WorkerId) -> Option<Retired> {
        Some(Retired::new(worker, self.states(worker)?.retire()?, &self.environment.cuts))
    }

    /// Gives a local worker the state that it had in an earlier engine, before any chunk is restored.
    ///
    /// # Panics
    /// If that has not been [rolled back](Retired::roll_back), or the worker is on another rank.
    pub fn adopt(&self, retired: Retired) {
        assert!(retired.cut().is_some(), "{retired:?} has not been rolled back");
        self.states(retired.worker).expect("the worker is on this rank").swap(&retired.states);
    }

    /// Says which epochs will still be asked about. Until it is called, the job forgets nothing.
    pub fn set_horizons(&self, horizons: Horizons) {
        let unfinished = self.core.progress.lock().unfinished();
        *self.environment.horizons.lock() = horizons.for_workers(unfinished);
    }

    /// Says whether the job should [put off](crate::Scope::is_short_of_memory) what makes it grow.
    pub fn set_short_of_memory(&self, is_short: bool) {
        self.environment.is_short_of_memory.store(is_short, Ordering::Relaxed);
    }

    /// What the job [reserves](crate::Scope::reserve_memory), for the average of this rank's workers. If the job
    /// panics, that is this engine's [failure](Engine::failure), and what it needs is unknown.
    pub fn reserve(&self, awaited: &Awaited) -> Reserve {
        let unknown = Reserve { is_unknown: true, ..Reserve::default() };
        if self.has_forecast_failed.load(Ordering::Relaxed) {
            return unknown;
        }
        self.run_job_code(|| self.add_up_reserves(awaited)).unwrap_or_else(|message| {
            self.has_forecast_failed.store(true, Ordering::Relaxed);
            self.fail(format!("{message} (in the forecast of memory)"));
            unknown
        })
    }

    fn run_job_code<T>(&self, code: impl FnOnce() -> T) -> Result<T, String> {
        match self.catches_panics {
            true => catch_generation_panic(self.setup.generation, code),
            false => Ok(code()),
        }
    }

    fn add_up_reserves(&self, awaited: &Awaited) -> Reserve {
        let mut all = Reserve::default();
        for reserver in self.slots.iter().flat_map(|slot| &slot.exports.reservers) {
            let Reserve { own, on_one_worker, standing, covers_offer, is_unknown, time_limit } =
                reserver(awaited);
            all.time_limit = all.time_limit.into_iter().chain(time_limit).min();
            all.covers_offer |= covers_offer;
            all.is_unknown |= is_unknown;
            all.own = all.own.saturating_add(own / self.slots.len() as u64);
            all.standing = all.standing.saturating_add(standing / self.slots.len() as u64);
            all.on_one_worker = all.on_one_worker.max(on_one_worker);
        }
        all
    }

    /// Whether the job is [ready](crate::Scope::answer_only_once) for questions, on all of this rank's workers.
    pub fn is_ready_for_questions(&self) -> bool {
        let is_ready = |Slot { exports, .. }: &Slot| {
            exports.conditions.iter().all(|it| exports.states.enter().is_some_and(|_| it()))
        };
        if !self.has_been_ready.load(Ordering::Relaxed) && self.slots.iter().all(is_ready) {
            self.has_been_ready.store(true, Ordering::Relaxed);
        }
        self.has_been_ready.load(Ordering::Relaxed)
    }

    /// Puts an encoded question to the answer called `name` on a local worker, as of a complete
    /// epoch. It may wait for the worker to finish a step.
    pub fn ask(
        &self,
        worker: WorkerId,
        name: &str,
        epoch: Epoch,
        question: &[u8],
    ) -> Result<Vec<u8>, AskError> {
        if !self.core.schedule.lock().has_started() {
            return Err(AskError::NotStarted);
        }
        self.slot(worker).ok_or(AskError::Elsewhere(worker))?.ask(name, epoch, question)
    }

    /// Whether this rank knows `epoch` to be complete, and so has made any cut at its end.
    pub(crate) fn is_complete(&self, epoch: Epoch) -> bool {
        self.core.progress.lock().unfinished() > epoch
    }

    pub(crate) fn states(&self, worker: WorkerId) -> Option<&States> {
        self.slot(worker).map(|slot| &slot.exports.states)
    }

    fn slot(&self, worker: WorkerId) -> Option<&Slot> {
        self.core.exchange.slot_of(worker).map(|slot| &self.slots[slot])
    }
}

/// Looking inside.
impl Engine {
    /// Where and how this engine runs.
    pub fn setup(&self) -> &Setup {
        &self.setup
    }

    /// The operators and edges of the dataflow.
    pub fn graph(&self) -> &Graph {
        &self.shape.graph
    }

    /// What went wrong, if the job panicked or this engine was given bytes that it cannot read.
    /// The epoch concerned will never complete.
    pub fn failure(&self) -> Option<Failure> {
        self.failure.lock().clone()
    }

    /// The bytes of input and of records that wait only for a thread or for a peer. This falls to
    /// zero with no more input and no close, so a batch of any epoch may be made to wait for it.
    pub fn queued_bytes(&self) -> usize {
        self.core.exchange.queued_bytes() + self.environment.unread_input.load(Ordering::Relaxed)
    }

    /// All the bytes that this rank's queues hold: the [queued](Engine::queued_bytes), those held
    /// back for a later epoch, and those sent but not acknowledged.
    pub fn backlog_bytes(&self) -> usize {
        let held_back = self.slots.iter().map(|slot| slot.held_back_bytes.load(Ordering::Relaxed));
        self.queued_bytes() + held_back.sum::<usize>() + self.core.exchange.unacknowledged_bytes()
    }

    /// How many local workers are running, or waiting for a thread.
    pub fn busy_workers(&self) -> usize {
        self.core.schedule.lock().busy()
    }

    /// Has an idle rank take an empty step, which shows whether its threads still run.
    pub fn nudge(&self) {
        self.act_on(Delivered::default(), |schedule| {
            let is_idle = schedule.has_started() && schedule.is_idle();
            schedule.wake((0..self.slots.len()).take(is_idle.into()))
        });
    }

    /// How many steps the workers have finished, if another is due. So the count should soon rise.
    pub fn steps_while_busy(&self) -> Option<u64> {
        let steps = self.core.schedule.lock().steps_while_busy();
        steps.filter(|_| self.failure().is_none())
    }

    /// Each watched frontier, as this rank knows it.
    pub fn frontiers(&self) -> Vec<(Location, Antichain)> {
        let schedule = self.core.schedule.lock();
        let watches = self.shape.graph.watches().zip(&schedule.view().frontiers);
        watches.map(|((_, location, _), frontier)| (location, Antichain::clone(frontier))).collect()
    }

    /// What the oldest unfinished epoch is waiting for, likeliest cause first. Only rank 0 has the
    /// complete sum, so on any other rank this is empty.
    pub fn blockers(&self) -> Vec<Blocker> {
        let outstanding = self.core.progress.lock().protocol().outstanding();
        Blocker::explain(outstanding, &self.shape, &self.overdue_ranks())
    }

    /// The ranks that are late in acknowledging what this one sent them.
    pub fn overdue_ranks(&self) -> Vec<Rank> {
        let mut ranks = BTreeSet::from_iter(self.core.exchange.overdue());
        ranks.extend(self.core.progress.lock().protocol().overdue());
        ranks.into_iter().collect()
    }

    /// The milestones of a recent epoch, each with how long after this rank's close it came.
    pub fn timeline(&self, epoch: Epoch) -> Vec<(Milestone, Duration)> {
        self.core.progress.lock().timeline().of(epoch)
    }

    /// What this rank has sent so far.
    pub fn traffic(&self) -> Traffic {
        self.flusher.lock().traffic()
    }
}
