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

mod checkpoint;
mod flush;
mod grid;
mod holdup;
mod mailbox;
mod pacing;
mod post;
mod progress;
mod receive;
mod routes;
mod schedule;
mod scratch;
mod timeline;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use bytes::Bytes;
pub use checkpoint::{RestoreError, Saved};
pub use flush::{Flush, Traffic};
pub use holdup::Holdup;
pub use pacing::Pacing;
use parking_lot::Mutex;
pub use receive::Wire;
pub use scratch::Scratch;
use tidewater_progress::{Epoch, Generation, Graph, Paths, Report, Seat, Time, WorkerId};
pub use timeline::Milestone;

use self::flush::{Reason, Timers, Wanted};
use self::mailbox::Mailbox;
use self::post::Post;
use self::progress::Progress;
use self::routes::{Destination, Routes};
use self::schedule::Schedule;
use crate::blueprint::{Blueprint, Door, Reachable, Shape, Surroundings};
use crate::parcel::Label;
use crate::state::NO_CUT;
use crate::worker::Worker;
use crate::{BuildError, Dataflow, Router, encode};

/// Where and how an engine runs. All but `seat` must be the same on every seat.
#[derive(Clone, Debug)]
pub struct Setup {
    /// Packets of any other generation are ignored.
    pub generation: Generation,
    /// How many nodes take part.
    pub seats: u32,
    /// Which of them this is.
    pub seat: Seat,
    /// The seat of each worker.
    pub placement: Vec<Seat>,
    /// Keys the hashing. It must stay the same for as long as any checkpoint is used.
    pub secret: u64,
    /// The epoch after the checkpoint that this generation starts from.
    pub first_epoch: Epoch,
}

/// How an engine asks to be driven. These are called from inside the engine, so they must return
/// at once, without calling it.
pub trait Wake: Send + Sync {
    /// One more worker is waiting: call [`Engine::work`] until it returns false.
    fn work(&self);
    /// Call [`Engine::flush`].
    fn flush(&self);
    /// Call [`Engine::take_completed`].
    fn completed(&self);
}

/// Why a question has no answer.
#[derive(Debug, thiserror::Error)]
pub enum AskError {
    /// The worker is on another seat.
    #[error("worker {0} is not on this node")]
    Elsewhere(WorkerId),
    /// The engine has not been started, so its state may be only partly restored.
    #[error("this node is still restoring its workers: try again shortly")]
    NotStarted,
    /// The dataflow gives no such answer.
    #[error("this job has no answer called `{0}`")]
    Unknown(String),
    /// The question is not of the type that the answer takes.
    #[error("the question cannot be read: {0}")]
    Unreadable(#[from] std::io::Error),
}

/// One of this seat's workers.
struct Slot {
    id: WorkerId,
    worker: Mutex<Worker>,
    mailbox: Mutex<Mailbox>,
    reachable: Reachable,
}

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
    /// Bytes of parcels that local workers have yet to open.
    unopened: AtomicUsize,
    batches_fed: AtomicUsize,
    failure: Mutex<Option<String>>,
}

impl Engine {
    /// Builds this seat's workers. Nothing runs until [`Engine::start`].
    pub fn new(dataflow: &Dataflow, setup: Setup, wake: Arc<dyn Wake>) -> Result<Self, BuildError> {
        let pacing = Pacing::for_seats(setup.seats);
        Self::with_pacing(dataflow, setup, pacing, wake)
    }

    /// Like [`Engine::new`], for measuring other ways of sending. Every seat must use the same.
    pub fn with_pacing(
        dataflow: &Dataflow,
        setup: Setup,
        pacing: Pacing,
        wake: Arc<dyn Wake>,
    ) -> Result<Self, BuildError> {
        let cut = Arc::new(AtomicU64::new(NO_CUT));
        let router = Router::new(setup.secret, setup.placement.len() as u32);
        let surroundings = Surroundings { router, secret: setup.secret, cut: cut.clone() };
        let routes = Routes::new(&setup);
        let (shape, slots) = build_workers(dataflow, routes.local_workers(), &surroundings)?;
        let paths = Arc::new(Paths::new(shape.graph.clone())?);
        Ok(Self {
            schedule: Mutex::new(Schedule::new(slots.len(), &shape.graph, setup.first_epoch)),
            progress: Mutex::new(Progress::new(paths, &setup, &pacing)),
            post: Mutex::new(Post::new(&setup)),
            timers: Mutex::default(),
            wanted: Wanted::default(),
            unopened: AtomicUsize::new(0),
            batches_fed: AtomicUsize::new(0),
            failure: Mutex::new(None),
            setup,
            pacing,
            shape,
            routes,
            wake,
            slots,
            cut,
        })
    }

    /// Lets the workers run. Until now, whatever was fed or received has only been queued.
    pub fn start(&self) {
        let waiting = self.schedule.lock().start();
        self.wake_threads(waiting);
        self.want_flush(Reason::Closed);
    }

    /// Gives the input called `input` a batch of records, encoded end to end. Exactly one seat
    /// must feed each batch.
    ///
    /// # Panics
    /// If this seat has closed `epoch`.
    pub fn feed(&self, input: &str, epoch: Epoch, batch: Bytes) {
        let Some(door) = self.shape.inputs.get(input) else {
            // Counted but never retired, so that the epoch stalls rather than losing the batch.
            let mut lost = Report::default();
            lost.deltas.add(self.shape.clocks[0].input, epoch.into(), 1);
            self.add_to_sum(lost);
            return self.fail(format!("this job has no input called `{input}`"));
        };
        let turn = self.batches_fed.fetch_add(1, Ordering::Relaxed);
        let worker = match self.slots.len() {
            0 => WorkerId((turn % self.setup.placement.len()) as u32),
            local => self.slots[turn % local].id,
        };
        let mut record = Vec::with_capacity(batch.len() + 4);
        encode(&&batch[..], &mut record);
        self.count_as_fed(door, epoch, 1);
        self.post_from_outside(door, epoch, [worker], &record);
    }

    /// Runs one step of one waiting worker. Returns false if none was waiting.
    pub fn work(&self, scratch: &mut Scratch) -> bool {
        let Some((index, view)) = self.schedule.lock().begin() else { return false };
        let slot = &self.slots[index];
        let (mail, more_mail) = slot.mailbox.lock().take();
        scratch.follow(&self.routes);
        let mut outcome = slot.worker.lock().step(mail, &view, scratch);
        outcome.again |= more_mail;
        self.unopened.fetch_sub(outcome.opened, Ordering::Relaxed);
        outcome.failure.take().into_iter().for_each(|failure| self.fail(failure));

        let recipients = self.deliver(scratch);
        let mut schedule = self.schedule.lock();
        let woken = schedule.wake(recipients) + schedule.finish(index, &view, outcome);
        let idle = schedule.is_idle();
        drop(schedule);
        self.wake_threads(woken);
        self.sum_grew(idle);
        true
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
        if !self.schedule.lock().has_started() {
            return Err(AskError::NotStarted);
        }
        let slot = self.slot(worker).ok_or(AskError::Elsewhere(worker))?;
        let answer =
            slot.reachable.answers.get(name).ok_or_else(|| AskError::Unknown(name.into()))?;
        Ok(answer(epoch, question)?)
    }

    /// The bytes of records that this seat has taken in but not yet handled or got rid of.
    /// Queues inside the engine never block, so whoever feeds it must watch this.
    pub fn backlog_bytes(&self) -> usize {
        self.unopened.load(Ordering::Relaxed) + self.post.lock().backlog_bytes()
    }

    /// What went wrong, if this engine was given bytes that it cannot read. The epoch that they
    /// belong to will never complete.
    pub fn failure(&self) -> Option<String> {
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
            Destination::Seat(_) => None,
        }
    }

    /// Sends each of `workers` one record through `door`. They must have been counted.
    fn post_from_outside(
        &self,
        door: &Door,
        epoch: Epoch,
        workers: impl IntoIterator<Item = WorkerId>,
        record: &[u8],
    ) {
        let (label, mut scratch) =
            (Label::new(door.channel, &Time::new(epoch)), Scratch::default());
        scratch.follow(&self.routes);
        for worker in workers {
            label.wrap(worker, 1, record, scratch.parcels_for(worker));
        }
        self.deliver_and_wake(&mut scratch);
    }

    /// Moves the parcels in `scratch` to mailboxes and to the post. Returns the slots that got any.
    fn deliver(&self, scratch: &mut Scratch) -> Vec<usize> {
        let (mut recipients, mut post) = (Vec::new(), None);
        scratch.drain(|destination, parcels| match destination {
            Destination::Slot(slot) => {
                self.unopened.fetch_add(parcels.len(), Ordering::Relaxed);
                self.slots[slot].mailbox.lock().put(parcels);
                recipients.push(slot);
            }
            Destination::Seat(seat) => {
                post.get_or_insert_with(|| self.post.lock()).put(seat, parcels)
            }
        });
        if post.take().is_some() {
            self.want_flush(Reason::Parcels);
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

    fn fail(&self, failure: String) {
        self.failure.lock().get_or_insert(failure);
    }
}

fn build_workers(
    dataflow: &Dataflow,
    workers: &[WorkerId],
    surroundings: &Surroundings,
) -> Result<(Shape, Vec<Slot>), BuildError> {
    let draw = |worker| {
        let whole = |scope: &crate::Scope| {
            // Even a dataflow with no input needs something that holds each epoch open.
            scope.epochs();
            dataflow(scope);
        };
        Blueprint::draw(&whole, worker, surroundings)
    };
    let (mut shape, mut slots) = (None, Vec::new());
    for &id in workers {
        let mut blueprint = draw(id)?;
        if *shape.get_or_insert_with(|| blueprint.shape.clone()) != blueprint.shape {
            return Err(BuildError::Uneven(id));
        }
        let reachable = std::mem::take(&mut blueprint.reachable);
        let worker = Mutex::new(Worker::new(blueprint));
        slots.push(Slot { id, worker, mailbox: Mutex::default(), reachable });
    }
    // A seat with no workers still takes part in progress, so it needs the graph.
    let shape = shape.map_or_else(|| draw(WorkerId(0)).map(|blueprint| blueprint.shape), Ok)?;
    Ok((shape, slots))
}
