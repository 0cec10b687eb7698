//! One node's share of one generation of a dataflow.
//!
//! ```text
//!  feed ─────▶ mailboxes ──▶ work ──▶ Post ──────────▶ flush ─▶ packets
//!                 ▲  ▲        │ │      ▲ relayed         ▲
//!  receive ───────┴──│────────│─│──────┘                 │
//!     │              └─ local ┘ └─▶ sum ─▶ Protocol ─────┘
//!     └──────────────────────────────────▶   │ frontiers ─▶ workers
//!                                            └ completions ─▶ take_completed
//! ```
//!
//! Every method may be called from any thread. Locks are taken in this order: `timers`,
//! `progress`, `schedule`, `post`, a mailbox.

mod ask;
mod blocker;
mod checkpoint;
mod flush;
mod grid;
mod mailbox;
mod pacing;
mod post;
mod progress;
mod receive;
mod schedule;
mod slot;
mod timeline;
mod wake;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

pub use ask::AskError;
pub use blocker::Blocker;
use bytes::Bytes;
pub use checkpoint::Saved;
pub use flush::{Flush, Traffic};
pub use pacing::Pacing;
use parking_lot::Mutex;
pub use receive::Wire;
use tidewater_progress::{Epoch, Graph, Paths, Time, WorkerId};
pub use timeline::Milestone;
pub use wake::{Polled, Wake};

use self::flush::{Reason, Timers, Wanted};
use self::post::Post;
use self::progress::Progress;
use self::schedule::Schedule;
use self::slot::{Slot, build_workers};
use crate::blueprint::{Environment, InputPort, Shape};
use crate::frame::Label;
use crate::routes::{Destination, Routes};
use crate::state::NO_CUT;
use crate::totals::Report;
use crate::{
    BuildError, Dataflow, Failure, Horizons, Router, Scratch, Setup, catch_job_panic, encode,
};

/// One node's share of one generation of a dataflow. It has no threads, sockets or clock.
pub struct Engine {
    setup: Setup,
    pacing: Pacing,
    shape: Shape,
    routes: Routes,
    wake: Arc<dyn Wake>,
    slots: Vec<Slot>,
    schedule: Mutex<Schedule>,
    progress: Mutex<Progress>,
    post: Mutex<Post>,
    timers: Mutex<Timers>,
    wanted: Wanted,
    /// The epoch whose checkpoint is being saved, or `NO_CUT`.
    cut: Arc<AtomicU64>,
    /// The oldest epochs that the workers must keep.
    horizons: Arc<Mutex<Horizons>>,
    /// Bytes of frames that local workers have yet to open.
    unopened: AtomicUsize,
    batches_fed: AtomicUsize,
    failure: Mutex<Option<Failure>>,
    catches_panics: bool,
}

impl Engine {
    /// Builds this rank's workers. Nothing runs until [`Engine::start`].
    pub fn new(dataflow: &Dataflow, setup: Setup, wake: Arc<dyn Wake>) -> Result<Self, BuildError> {
        let pacing = Pacing::for_ranks(setup.ranks);
        Self::with_pacing(dataflow, setup, pacing, wake)
    }

    /// Like [`Engine::new`], for measuring other ways of sending. Every rank must use the same.
    pub fn with_pacing(
        dataflow: &Dataflow,
        setup: Setup,
        pacing: Pacing,
        wake: Arc<dyn Wake>,
    ) -> Result<Self, BuildError> {
        let cut = Arc::new(AtomicU64::new(NO_CUT));
        let router = Router::new(setup.secret, setup.placement.len() as u32);
        let (secret, horizons) = (setup.secret, Arc::<Mutex<Horizons>>::default());
        let environment =
            Environment { router, secret, cut: cut.clone(), horizons: horizons.clone() };
        let routes = Routes::new(&setup);
        let (shape, slots) = build_workers(dataflow, routes.local_workers(), &environment)?;
        let paths = Arc::new(Paths::new(shape.graph.clone())?);
        let engine = Self {
            schedule: Mutex::new(Schedule::new(slots.len(), &shape.graph, setup.first_epoch)),
            progress: Mutex::new(Progress::new(paths, &shape, &setup, &pacing)),
            post: Mutex::new(Post::new(&setup)),
            timers: Mutex::default(),
            wanted: Wanted::default(),
            unopened: AtomicUsize::new(0),
            batches_fed: AtomicUsize::new(0),
            failure: Mutex::new(None),
            catches_panics: false,
            setup,
            pacing,
            shape,
            routes,
            wake,
            slots,
            cut,
            horizons,
        };
        engine.start_epoch(engine.setup.first_epoch);
        Ok(engine)
    }

    /// Makes a panic in an operator this engine's [failure](Engine::failure). Otherwise it passes
    /// through [`Engine::work`], as a test would want.
    pub fn catch_panics(&mut self) {
        self.catches_panics = true;
    }

    /// Lets in no epoch up to `last` until the one before it is complete. That is slower, but
    /// makes the epoch of a [`Failure`] exact.
    pub fn run_singly_through(&mut self, last: Epoch) {
        self.progress.get_mut().singly_through = Some(last);
    }

    /// Lets the workers run. Until now, whatever was fed or received has only been queued.
    pub fn start(&self) {
        let waiting = self.schedule.lock().start();
        self.wake_threads(waiting);
        self.want_flush(Reason::Closed);
    }

    /// Gives the input called `input` a batch of records, encoded end to end. Exactly one rank
    /// must feed each batch.
    ///
    /// # Panics
    /// If this rank has closed `epoch`.
    pub fn feed(&self, input: &str, epoch: Epoch, batch: Bytes) {
        let Some(port) = self.shape.inputs.get(input) else {
            // Counted but never retired, so that the epoch stalls rather than losing the batch.
            let mut lost = Report::default();
            lost.deltas.add(self.shape.closes[0].input, epoch.into(), 1);
            self.add_to_sum(lost);
            let message = format!("this job has no input called `{input}`");
            return self.record(Failure { operator: None, epoch, message });
        };
        let turn = self.batches_fed.fetch_add(1, Ordering::Relaxed);
        let worker = match self.slots.len() {
            0 => WorkerId((turn % self.setup.placement.len()) as u32),
            local => self.slots[turn % local].id,
        };
        let mut record = Vec::with_capacity(batch.len() + 4);
        encode(&&batch[..], &mut record);
        let port = self.count_batch(epoch, self.shape.early_inputs.get(input), port);
        self.post_from_outside(port, epoch, [worker], &record);
    }

    /// Runs one step of one waiting worker. Returns false if none was waiting.
    pub fn work(&self, scratch: &mut Scratch) -> bool {
        let Some((index, view)) = self.schedule.lock().begin() else { return false };
        let slot = &self.slots[index];
        let (mail, more_mail) = slot.mailbox.lock().take();
        scratch.follow(&self.routes);
        let mut worker = slot.worker.lock();
        let step = || worker.step(mail, &view, scratch);
        let mut outcome = match if self.catches_panics { catch_job_panic(step) } else { Ok(step()) }
        {
            Ok(outcome) => outcome,
            Err(message) => {
                // The step never ends, so the worker never runs again and nothing that it had is
                // ever counted as done. Capabilities dropped in unwinding would pass for finished.
                self.record(worker.failure(&view, message));
                *scratch = Scratch::default();
                return true;
            }
        };
        drop(worker);
        outcome.again |= more_mail;
        self.unopened.fetch_sub(outcome.opened, Ordering::Relaxed);
        outcome.failure.take().into_iter().for_each(|failure| self.record(failure));

        let recipients = self.deliver(scratch);
        let mut schedule = self.schedule.lock();
        let woken = schedule.wake(recipients) + schedule.finish(index, &view, outcome);
        let idle = schedule.is_idle();
        drop(schedule);
        self.wake_threads(woken);
        self.sum_grew(idle);
        true
    }

    /// The bytes of records that this rank has taken in but not yet handled or got rid of.
    /// Queues inside the engine never block, so whoever feeds it must watch this.
    pub fn backlog_bytes(&self) -> usize {
        self.unopened.load(Ordering::Relaxed) + self.post.lock().backlog_bytes()
    }

    /// What went wrong, if the job panicked or this engine was given bytes that it cannot read.
    /// The epoch concerned will never complete.
    pub fn failure(&self) -> Option<Failure> {
        self.failure.lock().clone()
    }

    /// Where and how this engine runs.
    pub fn setup(&self) -> &Setup {
        &self.setup
    }

    /// The operators and edges of the dataflow.
    pub fn graph(&self) -> &Graph {
        &self.shape.graph
    }

    fn slot(&self, worker: WorkerId) -> Option<&Slot> {
        match self.routes.destination(worker)? {
            Destination::Slot(slot) => Some(&self.slots[slot]),
            Destination::Rank(_) => None,
        }
    }

    /// Sends each of `workers` one record through `port`. They must have been counted.
    fn post_from_outside(
        &self,
        port: &InputPort,
        epoch: Epoch,
        workers: impl IntoIterator<Item = WorkerId>,
        record: &[u8],
    ) {
        let (label, mut scratch) =
            (Label::new(port.channel, &Time::new(epoch)), Scratch::default());
        scratch.follow(&self.routes);
        for worker in workers {
            label.wrap(worker, 1, record, scratch.frames_for(worker));
        }
        self.deliver_and_wake(&mut scratch);
    }

    /// Moves the frames in `scratch` to mailboxes and to the post. Returns the slots that got any.
    fn deliver(&self, scratch: &mut Scratch) -> Vec<usize> {
        let (mut recipients, mut post) = (Vec::new(), None);
        scratch.drain(|destination, frames| match destination {
            Destination::Slot(slot) => {
                self.unopened.fetch_add(frames.len(), Ordering::Relaxed);
                self.slots[slot].mailbox.lock().put(frames);
                recipients.push(slot);
            }
            Destination::Rank(rank) => {
                post.get_or_insert_with(|| self.post.lock()).put(rank, frames)
            }
        });
        if post.take().is_some() {
            self.want_flush(Reason::Frames);
        }
        recipients
    }

    fn deliver_and_wake(&self, scratch: &mut Scratch) {
        let recipients = self.deliver(scratch);
        let woken = self.schedule.lock().wake(recipients);
        self.wake_threads(woken);
    }

    fn wake_threads(&self, count: usize) {
        (0..count).for_each(|_| self.wake.work());
    }

    /// Records a failure that is no operator's, such as that of a restore.
    pub fn fail(&self, message: String) {
        let epoch = self.schedule.lock().view().admitted;
        self.record(Failure { operator: None, epoch, message });
    }

    fn record(&self, failure: Failure) {
        self.failure.lock().get_or_insert(failure);
    }
}
