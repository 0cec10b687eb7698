//! A dataflow on this machine's threads, with nothing durable around it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Instant;

use parking_lot::{Condvar, Mutex};
use tidewater_dataflow::{
    BuildError, Completion, Dataflow, Engine, Epoch, Generation, Record, Scope, Seat, Setup, Wake,
    encode_batch,
};

use crate::{Bell, Pool};

/// One engine, its pool, and a thread to flush it.
///
/// ```
/// use tidewater_dataflow::{Epoch, Scope};
///
/// let countdown = |scope: &Scope| {
///     scope.input::<u32>("starts").iterate("countdown", |numbers| {
///         numbers.exchange(|n| *n).filter(|n| *n > 0).map(|n| n - 1)
///     });
/// };
/// let run = tidewater_pool::Standalone::start(countdown, 8, 2)?;
/// run.feed("starts", Epoch(0), &[40u32, 3]);
/// run.engine().close(Epoch(0), false);
/// assert_eq!(run.wait_for(Epoch(0)).iterations, 40);
/// # Ok::<(), tidewater_dataflow::BuildError>(())
/// ```
pub struct Standalone {
    engine: Arc<Engine>,
    signals: Arc<Signals>,
    completed: Mutex<BTreeMap<Epoch, Completion>>,
    flusher: Option<JoinHandle<()>>,
    _pool: Pool,
}

struct Signals {
    bell: Bell,
    flush: Signal,
    completed: Signal,
}

#[derive(Default)]
struct Signal {
    raised: Mutex<bool>,
    change: Condvar,
    finished: std::sync::atomic::AtomicBool,
}

impl Standalone {
    /// Runs `dataflow` as `workers` workers on `threads` threads.
    pub fn start(
        dataflow: impl Fn(&Scope) + Send + Sync + 'static,
        workers: u32,
        threads: usize,
    ) -> Result<Self, BuildError> {
        let (pool, dataflow): (_, Dataflow) = (Pool::new(threads), Arc::new(dataflow));
        let (flush, completed) = Default::default();
        let signals = Arc::new(Signals { bell: pool.bell(), flush, completed });
        let setup = Setup {
            generation: Generation(0),
            seats: 1,
            seat: Seat(0),
            placement: vec![Seat(0); workers as usize],
            secret: std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), 0),
            first_epoch: Epoch(0),
        };
        let engine = Arc::new(Engine::new(&dataflow, setup, signals.clone())?);
        pool.run(Some(engine.clone()));
        engine.start();
        let flusher = thread::spawn({
            let (engine, signals, start) = (engine.clone(), signals.clone(), Instant::now());
            move || {
                while signals.flush.wait(engine.flush(start.elapsed()).again.map(|at| start + at)) {
                }
            }
        });
        Ok(Self {
            engine,
            signals,
            completed: Mutex::default(),
            flusher: Some(flusher),
            _pool: pool,
        })
    }

    /// The engine, for closing epochs, asking and saving.
    pub fn engine(&self) -> &Arc<Engine> {
        &self.engine
    }

    /// Adds one batch to an epoch that has not been closed.
    pub fn feed<T: Record>(&self, input: &str, epoch: Epoch, records: &[T]) {
        self.engine.feed(input, epoch, encode_batch(records));
    }

    /// Blocks until `epoch` is complete.
    pub fn wait_for(&self, epoch: Epoch) -> Completion {
        let mut completed = self.completed.lock();
        loop {
            completed
                .extend(self.engine.take_completed().into_iter().map(|done| (done.epoch, done)));
            match completed.get(&epoch) {
                Some(completion) => return *completion,
                None => self.signals.completed.wait(None),
            };
        }
    }
}

impl Drop for Standalone {
    fn drop(&mut self) {
        self.signals.flush.finished.store(true, std::sync::atomic::Ordering::SeqCst);
        self.signals.flush.raise();
        self.flusher.take().map(JoinHandle::join);
    }
}

impl Wake for Signals {
    fn work(&self) {
        self.bell.ring();
    }

    fn flush(&self) {
        self.flush.raise();
    }

    fn completed(&self) {
        self.completed.raise();
    }
}

impl Signal {
    fn raise(&self) {
        *self.raised.lock() = true;
        self.change.notify_one();
    }

    /// Waits to be raised, or for the deadline. Returns whether there is any point in going on.
    fn wait(&self, deadline: Option<Instant>) -> bool {
        let mut raised = self.raised.lock();
        match deadline {
            Some(at) => _ = self.change.wait_while_until(&mut raised, |raised| !*raised, at),
            None => self.change.wait_while(&mut raised, |raised| !*raised),
        }
        *raised = false;
        !self.finished.load(std::sync::atomic::Ordering::SeqCst)
    }
}
