//! Everything that building a dataflow for one worker leaves behind.

use std::any::Any;
use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use parking_lot::Mutex;
use tidewater_progress::{Epoch, Graph, Location, ScopeId, StuckCycle, WorkerId};

use super::LoopLimit;
use crate::state::{Cuts, States};
use crate::worker::{Arrivals, Operator, SharedLog, Watcher};
use crate::{ColdStorage, Horizons, Router};

/// Why a dataflow cannot run.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BuildError {
    /// A record could go round a cycle without its time advancing.
    #[error(transparent)]
    StuckCycle(#[from] StuckCycle),
    /// An operator was begun but given no logic.
    #[error("operator `{0}` has no logic: call `build` on it")]
    Unbuilt(String),
    /// Two inputs, two keyed states or two answers share a name.
    #[error("the name `{0}` is used twice: give each input, keyed state and answer its own")]
    NameTaken(String),
    /// [`Stream::by_key`](crate::Stream::by_key) was given a state inside a loop.
    #[error(
        "`{0}` is a `by_key` that keeps state inside a loop, so its answers could be wrong after a \
         removal: use `reduce`, or write the loop with `Collection::iterate`"
    )]
    StateInLoop(String),
    /// The graph depends on which worker it was built for.
    #[error("worker {0} built a different graph: the dataflow must have one shape on every worker")]
    Uneven(WorkerId),
}

/// Answers an encoded question, as of an epoch.
pub(crate) type Answerer = Box<dyn Fn(Epoch, &[u8]) -> io::Result<Vec<u8>> + Send + Sync>;

/// See [`Scope::reserve_memory`](crate::Scope::reserve_memory).
pub(crate) type Reserver = Box<dyn Fn(&crate::Awaited) -> crate::Reserve + Send + Sync>;

/// A way into the dataflow from outside: where its capabilities are held, and the channel it feeds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct InputPort {
    pub input: Location,
    pub channel: usize,
    pub channel_location: Location,
}

/// What is the same on every worker.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct Shape {
    pub graph: Graph,
    pub inputs: BTreeMap<String, InputPort>,
    /// For inputs in two parts, the ports that are used until an epoch's cut-off.
    pub early_inputs: BTreeMap<String, InputPort>,
    /// The ports behind [`Scope::epochs`](crate::Scope::epochs). The first is the engine's own.
    pub closes: Vec<InputPort>,
    /// The ports behind [`Scope::epoch_starts`](crate::Scope::epoch_starts).
    pub starts: Vec<InputPort>,
    /// See [`Scope::run_epochs_singly`](crate::Scope::run_epochs_singly).
    pub runs_singly: bool,
}

impl Shape {
    /// The ports for closes that some operator listens to.
    pub fn heard_closes(&self) -> &[InputPort] {
        &self.closes[1..]
    }
}

/// The parts of a worker that other threads may use while it runs.
#[derive(Default)]
pub(crate) struct Exports {
    pub states: States,
    pub answers: BTreeMap<String, Answerer>,
    pub reservers: Vec<Reserver>,
    /// See [`Scope::answer_only_once`](crate::Scope::answer_only_once).
    pub conditions: Vec<Box<dyn Fn() -> bool + Send + Sync>>,
}

/// What a worker is told about where it runs.
#[derive(Clone)]
pub(crate) struct Environment {
    pub router: Router,
    pub secret: u64,
    /// Tells keyed states what to save and to track.
    pub cuts: Arc<Cuts>,
    /// The oldest epochs that workers must keep.
    pub horizons: Arc<Mutex<Horizons>>,
    /// See [`Scope::cold_storage`](crate::Scope::cold_storage).
    pub cold_storage: ColdStorage,
    /// See [`Scope::is_short_of_memory`](crate::Scope::is_short_of_memory).
    pub is_short_of_memory: Arc<AtomicBool>,
    /// See [`Scope::closed_at`](crate::Scope::closed_at).
    pub closed_at: Arc<Mutex<BTreeMap<Epoch, i64>>>,
    /// See [`Scope::skipped_time`](crate::Scope::skipped_time).
    pub skipped_time: Arc<Mutex<BTreeMap<Epoch, (i64, i64)>>>,
    /// See [`Scope::has_format`](crate::Scope::has_format).
    pub formats: Arc<Mutex<BTreeMap<Epoch, u32>>>,
    /// The bytes of input batches that workers have taken in, and have yet to unpack.
    pub unread_input: Arc<AtomicUsize>,
}

pub(crate) struct Blueprint {
    pub worker: WorkerId,
    pub environment: Environment,
    pub log: SharedLog,
    pub shape: Shape,
    pub exports: Exports,
    pub operators: Vec<Operator>,
    pub channels: Vec<Box<dyn Arrivals>>,
    pub watchers: Vec<Watcher>,
    pub limits: BTreeMap<ScopeId, LoopLimit>,
    /// See [`crate::Scope::trap_loops`].
    pub trap: Option<fn(&crate::Time) -> bool>,
    /// See [`crate::Scope::shared`].
    pub shared: Vec<Rc<dyn Any>>,
    pub error: Option<BuildError>,
}

impl Blueprint {
    /// Refuses a finished blueprint that has an error in it.
    pub fn checked(mut self) -> Result<Self, BuildError> {
        let unbuilt = self.operators.iter().find(|operator| operator.logic.is_none());
        let unbuilt = unbuilt.map(|operator| BuildError::Unbuilt(operator.holder.name.clone()));
        self.error.take().or(unbuilt).map_or(Ok(self), Err)
    }

    /// Notes an error if `name` was already `taken`.
    pub fn refuse_if(&mut self, taken: bool, name: &str) {
        if taken {
            self.error.get_or_insert(BuildError::NameTaken(name.into()));
        }
    }

    pub fn blank(worker: WorkerId, environment: &Environment) -> Self {
        Self {
            worker,
            environment: environment.clone(),
            log: SharedLog::default(),
            shape: Shape::default(),
            exports: Exports::default(),
            operators: Vec::new(),
            channels: Vec::new(),
            watchers: Vec::new(),
            limits: BTreeMap::new(),
            trap: None,
            shared: Vec::new(),
            error: None,
        }
    }
}
