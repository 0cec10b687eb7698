//! A dataflow on this machine's threads, with nothing durable around it.

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_dataflow::{
    BuildError, Completion, Dataflow, Engine, Epoch, Generation, Horizons, Rank, Record, Scope,
    Setup, Wake, encode_batch,
};

use crate::{Bell, Pool};

/// One engine, its pool, and a thread to flush it.
///
/// ```
/// use tidewater_dataflow::{Epoch, Limit, Scope};
///
/// let countdown = |scope: &Scope| {
///     scope.input::<u32>("starts").iterate("countdown", Limit::Unlimited, |numbers| {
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
    dataflow: Dataflow,
    threads: usize,
    completions: Mutex<(Receiver<()>, BTreeMap<Epoch, Completion>)>,
    _pool: Pool,
}

/// Each channel has room for one signal, so signals that pile up become one.
struct Signals {
    bell: Bell,
    flush: SyncSender<()>,
    completed: SyncSender<()>,
}

impl Standalone {
    /// Runs `dataflow` as `workers` workers on `threads` threads.
    pub fn start(
        dataflow: impl Fn(&Scope) + Send + Sync + 'static,
        workers: u32,
        threads: usize,
    ) -> Result<Self, BuildError> {
        let setup = Setup {
            generation: Generation(0),
            ranks: 1,
            rank: Rank(0),
            placement: vec![Rank(0); workers as usize],
            secret: std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), 0),
            first_epoch: Epoch(0),
        };
        Self::launch(Arc::new(dataflow), setup, threads, |_| {})
    }

    /// Starts another like this one from the cut after `epoch`, whose chunks `restore` gives the engine.
    pub fn successor(&self, epoch: Epoch, restore: impl FnOnce(&Engine)) -> Self {
        let setup = Setup { first_epoch: epoch.next(), ..self.engine.setup().clone() };
        Self::launch(self.dataflow.clone(), setup, self.threads, restore)
            .expect("it was built before")
    }

    fn launch(
        dataflow: Dataflow,
        setup: Setup,
        threads: usize,
        restore: impl FnOnce(&Engine),
    ) -> Result<Self, BuildError> {
        let pool = Pool::new(threads);
        let ((flush, flushes), (completed, completions)) = (sync_channel(1), sync_channel(1));
        let signals = Arc::new(Signals { bell: pool.bell(), flush, completed });
        let engine = Arc::new(Engine::new(&dataflow, setup, signals)?);
        restore(&engine);
        pool.run(Some(engine.clone()));
        engine.start();
        let flushed = Arc::downgrade(&engine);
        thread::spawn(move || keep_flushing(&flushed, &flushes));
        let completions = Mutex::new((completions, BTreeMap::new()));
        Ok(Self { engine, dataflow, threads, completions, _pool: pool })
    }

    /// The engine, for closing epochs, asking and saving.
    pub fn engine(&self) -> &Arc<Engine> {
        &self.engine
    }

    /// Adds one batch to an epoch that has not been closed.
    pub fn feed<T: Record>(&self, input: &str, epoch: Epoch, records: &[T]) {
        self.engine.feed(input, epoch, encode_batch(records));
    }

    /// Blocks until `epoch` is complete, and then counts it as announced.
    pub fn wait_for(&self, epoch: Epoch) -> Completion {
        let (signals, completed) = &mut *self.completions.lock();
        while !completed.contains_key(&epoch) {
            signals.recv().expect("the engine holds the sender");
            completed
                .extend(self.engine.take_completed().into_iter().map(|done| (done.epoch, done)));
        }
        self.engine.set_horizons(Horizons::behind(epoch));
        completed[&epoch]
    }
}

/// Ends once the engine has been dropped.
fn keep_flushing(engine: &Weak<Engine>, signals: &Receiver<()>) {
    let start = Instant::now();
    while let Some(again) = engine.upgrade().map(|engine| engine.flush(start.elapsed()).again) {
        _ = signals
            .recv_timeout(again.map_or(Duration::MAX, |at| at.saturating_sub(start.elapsed())));
    }
}

impl Wake for Signals {
    fn work(&self) {
        self.bell.ring();
    }

    fn flush(&self) {
        _ = self.flush.try_send(());
    }

    fn completed(&self) {
        _ = self.completed.try_send(());
    }
}
