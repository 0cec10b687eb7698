//! Scopes and streams: the handles that a dataflow is described with.

use std::cell::{RefCell, RefMut};
use std::collections::BTreeMap;
use std::hash::Hash;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;
use tidewater_progress::{Epoch, Graph, Holds, Location, ScopeId, WorkerId};

use super::{Blueprint, Environment, LoopLimit};
use crate::state::Ownership;
use crate::worker::{Channel, Consumers};
use crate::{
    Awaited, BuildError, Column, Limit, Packing, Placement, Pod, Reads, Record, Reserve, Retention,
    Router, SecretHasher, State,
};

/// A description of a dataflow. It is called once for each worker, and must build the same graph.
pub type Dataflow = Arc<dyn Fn(&Scope) + Send + Sync>;

/// The top level of a dataflow, or a loop within it, as one worker builds it.
#[derive(Clone)]
pub struct Scope {
    blueprint: Rc<RefCell<Blueprint>>,
    pub(crate) id: ScopeId,
}

/// Records of type `T`, each at a logical time. Any number of operators may consume one stream.
pub struct Stream<T> {
    pub(crate) scope: Scope,
    /// Where its records come from.
    pub(crate) source: Location,
    pub(crate) consumers: Arc<Consumers<T>>,
}

impl Scope {
    /// What the name of an [answer by key](Scope::answer_by_key) is made to end with.
    pub const BY_KEY: &str = ", by key";
    /// The name of an [answer](Scope::answer) from an epoch to an `Option<i64>`: the latest time beyond the
    /// [skipped](Scope::skipped_time) ones at which something has expired for good, in that epoch or since. The time is
    /// not set back to before that unasked. A job that does not give it has forgotten nothing.
    pub const FORGOTTEN: &str = "latest time forgotten";

    /// Calls `dataflow` for one worker, and returns what it built.
    pub(crate) fn build(
        dataflow: &dyn Fn(&Scope),
        worker: WorkerId,
        environment: &Environment,
    ) -> Result<Blueprint, BuildError> {
        let blueprint = Rc::new(RefCell::new(Blueprint::blank(worker, environment)));
        dataflow(&Self { blueprint: blueprint.clone(), id: Graph::TOP });
        blueprint.replace(Blueprint::blank(worker, environment)).checked()
    }

    /// The worker that this copy of the dataflow is being built for.
    pub fn worker(&self) -> WorkerId {
        self.blueprint().worker
    }

    /// How many workers there are. It never changes in a cluster's life.
    pub fn workers(&self) -> u32 {
        self.router().workers()
    }

    /// Says which worker each key belongs to.
    pub fn router(&self) -> Router {
        self.blueprint().environment.router
    }

    /// A hasher for an operator's own maps: fast, safe against chosen keys, the same on every
    /// worker, and unrelated to the router's.
    pub fn hasher(&self) -> SecretHasher {
        SecretHasher::new(self.blueprint().environment.secret, 1)
    }

    /// Opens a loop inside this scope. Times in it have one more coordinate.
    /// [`Stream::iterate`] does this for the common case.
    pub fn new_loop(&self, name: &str, limit: Limit) -> Scope {
        let id = self.blueprint().shape.graph.add_loop(self.id, name);
        self.blueprint().limits.insert(id, LoopLimit { name: name.into(), limit });
        self.with_id(id)
    }

    /// The scope around this loop, or `None` at the top level.
    pub fn parent(&self) -> Option<Scope> {
        let parent = self.blueprint().shape.graph.parent(self.id);
        parent.map(|id| self.with_id(id))
    }

    /// Lets no record of an epoch into the dataflow until the epoch before it is complete.
    pub fn run_epochs_singly(&self) {
        self.blueprint().shape.runs_singly = true;
    }

    /// This worker's one value of type `T`, which the first call makes. With it, the operators of a
    /// library can share something while they are built.
    pub fn shared<T: 'static>(&self, make: impl FnOnce() -> T) -> Rc<T> {
        let found = self.blueprint().shared.iter().find_map(|it| it.clone().downcast().ok());
        found.unwrap_or_else(|| {
            let made = Rc::new(make());
            self.blueprint().shared.push(made.clone());
            made
        })
    }

    /// This worker's part of a map that lasts from epoch to epoch. The engine saves and restores it.
    ///
    /// Only such maps and [columns](Scope::column) survive a failure. An operator may keep anything else only
    /// while it holds a capability, or as a cache that it can do without.
    ///
    /// A worker may hold only the keys that [`Stream::exchange`] sends to it. That is checked when a
    /// key is added, and when it is restored.
    pub fn keyed<K: Record + Hash + Eq, V: Record>(&self, name: &str) -> State<K, V> {
        self.keyed_with(name, Placement::ByKey, Packing::plain())
    }

    /// Like [`Scope::keyed`], but the map is this worker's alone, and may hold any key.
    pub fn local<K: Record + Hash + Eq, V: Record>(&self, name: &str) -> State<K, V> {
        self.keyed_with(name, Placement::Local, Packing::plain())
    }

    /// Like [`Scope::keyed`], with a placement of your own, or your own encoding for checkpoints.
    pub fn keyed_with<K: Record + Hash + Eq, V: Record>(
        &self,
        name: &str,
        placement: Placement<K>,
        packing: Packing<K, V>,
    ) -> State<K, V> {
        let (router, worker) = (self.router(), self.worker());
        let ownership = Ownership { name: name.into(), placement, router, worker };
        let mut blueprint = self.blueprint();
        let hasher = SecretHasher::new(blueprint.environment.secret, 2);
        // A key that every worker has, such as 0, must not be in the same segment on all of them.
        let hasher = hasher.salted(&(worker, name));
        let state = State::new(hasher, ownership, packing, blueprint.environment.cuts.clone());
        let taken = blueprint.exports.states.insert(name, state.clone());
        blueprint.refuse_if(taken, name);
        state
    }

    /// An array of plain values that is this worker's alone, and lasts from epoch to epoch as a
    /// [local](Scope::local) map does. It starts empty. Write to it only in operators.
    pub fn column<T: Pod + Send + Sync>(&self, name: &str) -> Column<T> {
        let (worker, mut blueprint) = (self.worker(), self.blueprint());
        let column = Column::new(name, worker, blueprint.environment.cuts.clone());
        let taken = blueprint.exports.states.insert(name, column.clone());
        blueprint.refuse_if(taken, name);
        column
    }

    /// Has a restore skip the state with that name, which an earlier build saved and this one does without.
    pub fn discard(&self, name: &str) {
        self.blueprint().exports.states.discarded.insert(name.into());
    }

    /// Makes values for keyed state that are written once and seldom read. A node moves them to its disk.
    pub fn cold_storage(&self) -> crate::ColdStorage {
        self.blueprint().environment.cold_storage.clone()
    }

    /// Lets the outside world put questions to this worker, as of a complete epoch.
    ///
    /// Later epochs may be at work when a question comes, so `answer` must read only keyed state
    /// from which it can tell how things stood at the epoch it is given. [`Scope::retention`] says
    /// when the past may be forgotten.
    pub fn answer<Q: Record, A: Record>(
        &self,
        name: &str,
        answer: impl Fn(Epoch, Q) -> A + Send + Sync + 'static,
    ) {
        let answerer =
            move |epoch, asked: &[u8]| borsh::to_vec(&answer(epoch, Q::try_from_slice(asked)?));
        let mut blueprint = self.blueprint();
        let taken = blueprint.exports.answers.insert(name.into(), Box::new(answerer));
        blueprint.refuse_if(taken.is_some(), name);
    }

    /// Like [`Scope::answer`], for a question that is a list of keys. `answer` gives a value for each, or
    /// `None` if the epoch is forgotten. A few keys must take little work, since they pass other questions.
    pub fn answer_by_key<K: Record, A: Record>(
        &self,
        name: &str,
        answer: impl Fn(Epoch, Vec<K>) -> Option<Vec<A>> + Send + Sync + 'static,
    ) {
        self.answer(&[name, Self::BY_KEY].concat(), answer);
    }

    /// Has all questions wait until `is_ready`, which must be quick and then stay true. It is for a job that converts
    /// an earlier build's state as its first epoch opens.
    pub fn answer_only_once(&self, is_ready: impl Fn() -> bool + Send + Sync + 'static) {
        self.blueprint().exports.conditions.push(Box::new(is_ready));
    }

    /// Says when this worker may forget what it keeps for [answers](Scope::answer) about past
    /// epochs. `name` is that of a keyed state, and must be used for no other.
    pub fn retention(&self, name: &str, reads: Reads) -> Retention {
        let horizons = self.blueprint().environment.horizons.clone();
        Retention::new(reads, horizons, self.local(name))
    }

    /// Has `retention` keep more than the promised epochs, as far as `--keep` and `--keep-bytes` allow, and
    /// those that reads hold. The job must then [count](Retention::count) its bytes. `name` is that of a
    /// new keyed state.
    pub fn with_longer_history(&self, mut retention: Retention, name: &str) -> Retention {
        if let Some(oldest) = retention.count_in(self.local(name), &self.shared(Default::default)) {
            self.answer(Retention::OLDEST, move |_, (): ()| {
                oldest.lock().get(&()).copied().unwrap_or_default()
            });
        }
        retention
    }

    /// Returns a way to ask whether this node has reached its memory limit. Input is then refused, and
    /// the job should put off any tidying that makes it grow. No output may depend on the answer.
    pub fn is_short_of_memory(&self) -> impl Fn() -> bool + Send + Sync + use<> {
        let is_short = self.blueprint().environment.is_short_of_memory.clone();
        move || is_short.load(Ordering::Relaxed)
    }

    /// Has the node keep memory for work that this worker has yet to begin, and refuse a batch that would
    /// leave too little. `reserve` is called for each batch, on the node's own thread, so it must be quick
    /// and must not lock keyed state. No output may depend on it.
    pub fn reserve_memory(&self, reserve: impl Fn(&Awaited) -> Reserve + Send + Sync + 'static) {
        self.blueprint().exports.reservers.push(Box::new(reserve));
    }

    /// Returns a way to ask when an unfinished epoch closed, in milliseconds since 1970 began. Every run of
    /// the epoch gets the same answer, provided that it asks only once an input's frontier has passed that
    /// epoch. One that an earlier release closed has no time.
    pub fn closed_at(&self) -> impl Fn(Epoch) -> Option<i64> + Send + Sync + use<> {
        let times = self.blueprint().environment.closed_at.clone();
        move |epoch| times.lock().get(&epoch).copied()
    }

    /// Returns a way to ask which times a leap of the clocks had skipped when an unfinished epoch closed: those
    /// after the first, up to and with the second. If the leap was false, an operator will set the time back, and
    /// they will come again. So keep what expires in them. Ask when you would ask for [its time](Self::closed_at).
    pub fn skipped_time(&self) -> impl Fn(Epoch) -> Option<(i64, i64)> + Send + Sync + use<> {
        let spans = self.blueprint().environment.skipped_time.clone();
        move |epoch| spans.lock().get(&epoch).copied()
    }

    /// Returns a way to ask whether the cluster had taken up this `format` when an unfinished epoch closed.
    /// If so, no release of an earlier format has announced that epoch, and the job may say more of it than
    /// they would. Ask when you would ask for [its time](Self::closed_at).
    pub fn has_format(&self, format: u32) -> impl Fn(Epoch) -> bool + Send + Sync + use<> {
        let formats = self.blueprint().environment.formats.clone();
        move |epoch| formats.lock().get(&epoch).is_none_or(|&it| it >= format)
    }

    pub(crate) fn blueprint(&self) -> RefMut<'_, Blueprint> {
        self.blueprint.borrow_mut()
    }

    pub(crate) fn is_loop(&self) -> bool {
        self.id != Graph::TOP
    }

    pub(crate) fn with_id(&self, id: ScopeId) -> Scope {
        Scope { blueprint: self.blueprint.clone(), id }
    }

    /// A new stream of what is produced at `source`.
    pub(crate) fn stream<T>(&self, source: Location) -> Stream<T> {
        let consumers = Consumers { queues: Mutex::default(), log: self.blueprint().log.clone() };
        Stream { scope: self.clone(), source, consumers: Arc::new(consumers) }
    }

    /// A new channel that any worker can send frames to: its number, and the stream of arrivals.
    pub(crate) fn channel<T: Record>(&self, name: &str) -> (usize, Stream<T>) {
        let location = self.blueprint().shape.graph.add_location(self.id, name, Holds::Records);
        let arrivals = self.stream(location);
        let mut blueprint = self.blueprint();
        let depth = blueprint.shape.graph.depth(location);
        let consumers = arrivals.consumers.clone();
        let channel = Channel { location, depth, consumers, batches: BTreeMap::new() };
        blueprint.channels.push(Box::new(channel));
        (blueprint.channels.len() - 1, arrivals)
    }
}

impl PartialEq for Scope {
    fn eq(&self, other: &Self) -> bool {
        Rc::ptr_eq(&self.blueprint, &other.blueprint) && self.id == other.id
    }
}

impl<T> Stream<T> {
    /// The scope that this stream is in.
    pub fn scope(&self) -> &Scope {
        &self.scope
    }
}

impl<T> Clone for Stream<T> {
    fn clone(&self) -> Self {
        Self { scope: self.scope.clone(), source: self.source, consumers: self.consumers.clone() }
    }
}
