//! The latest epoch, as many single look-ups share it.
//!
//! A question costs far more than one more key in it does. So each worker is asked one question of a name
//! at a time, and the keys that arrive meanwhile share the next. A busy worker delays only its own keys.

use std::any::Any;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tidewater::{AsOf, Problem, Record, Router, Snapshot, WorkerId, Workers};
use tokio::sync::{OnceCell, Semaphore};

use super::batcher::Batcher;
use crate::tables::FLAGGED;

/// A snapshot keeps to one replica, which may stall or be replaced, so it is not shared for long.
const SHARED_FOR: Duration = Duration::from_millis(50);
/// With only one, a request would often wait for two rounds of the ledger.
const REFRESHES_AT_A_TIME: usize = 2;

pub struct Latest {
    /// Sharing takes one more question, so one request at a time has a snapshot to itself.
    alone: Semaphore,
    refreshes: Arc<Batcher<(), Arc<Shared>>>,
    last: Mutex<Option<Arc<Shared>>>,
}

pub struct Shared {
    pub snapshot: Snapshot,
    since: Instant,
    /// Set once questions can be asked side by side, and will all go to one replica.
    settled: OnceCell<Result<(), Problem>>,
    /// By worker and name, a [`Batcher`] of that question's keys.
    batchers: Mutex<foldhash::HashMap<(WorkerId, String), Arc<dyn Any + Send + Sync>>>,
}

impl Default for Latest {
    fn default() -> Self {
        Self {
            alone: Semaphore::new(1),
            refreshes: Batcher::new(REFRESHES_AT_A_TIME),
            last: Mutex::default(),
        }
    }
}

impl Latest {
    /// Has `read` read an epoch that was the latest at some time during this call.
    pub async fn read<T, F: Future<Output = Result<T, Problem>>>(
        self: &Arc<Self>,
        workers: &Workers,
        read: impl Fn(Arc<Shared>) -> F + Sync,
    ) -> Result<T, Problem> {
        if let Ok(_turn) = self.alone.try_acquire() {
            return workers.read(None, |it| read(Shared::new(it, Ok(()).into()))).await;
        }
        let began = Instant::now();
        loop {
            let (this, workers) = (self.clone(), workers.clone());
            let refresh = move |requests: Vec<()>| async move {
                Ok(vec![this.share(workers.as_of(None).await?); requests.len()])
            };
            let shared = self.refreshes.clone().ask((), refresh).await?;
            let outcome = read(shared.clone()).await;
            if outcome.is_ok() {
                return outcome;
            }
            self.last.lock().expect("nothing panics there").take_if(|it| Arc::ptr_eq(it, &shared));
            // Its replica may have gone before this request came.
            if shared.since > began || began.elapsed() > SHARED_FOR {
                return outcome;
            }
        }
    }

    fn share(&self, snapshot: Snapshot) -> Arc<Shared> {
        let mut last = self.last.lock().expect("nothing panics there");
        last.take_if(|it| {
            it.snapshot.epoch() != snapshot.epoch() || it.since.elapsed() > SHARED_FOR
        });
        last.get_or_insert_with(|| Shared::new(snapshot, OnceCell::new())).clone()
    }
}

impl Shared {
    fn new(snapshot: Snapshot, settled: OnceCell<Result<(), Problem>>) -> Arc<Self> {
        Arc::new(Self { snapshot, since: Instant::now(), settled, batchers: Mutex::default() })
    }

    fn batcher<K: Record, A: Record>(&self, worker: WorkerId, name: &str) -> Arc<Batcher<K, A>> {
        let mut batchers = self.batchers.lock().expect("nothing panics there");
        let batcher = batchers.entry((worker, name.to_owned()));
        let batcher = batcher.or_insert_with(|| Batcher::<K, A>::new(1)).clone();
        batcher.downcast().expect("a question has one type")
    }
}

impl AsOf for Shared {
    type Error = Problem;

    fn router(&self) -> Router {
        *self.snapshot.router()
    }

    async fn ask<Q: Record + Sync, A: Record>(
        &self,
        worker: WorkerId,
        name: &str,
        question: &Q,
    ) -> Result<A, Problem> {
        self.snapshot.ask(worker, name, question).await
    }

    async fn ask_all<Q: Record + Sync, A: Record>(
        &self,
        name: &str,
        question: &Q,
    ) -> Result<Vec<A>, Problem> {
        self.snapshot.ask_all(name, question).await
    }

    fn forgotten(&self) -> Problem {
        self.snapshot.forgotten()
    }

    async fn ask_by_key<K: Record + Sync, A: Record>(
        &self,
        name: &str,
        keys: &[K],
        worker: fn(&Router, &K) -> WorkerId,
    ) -> Result<Vec<A>, Problem> {
        let [key] = keys else { return self.snapshot.ask_by_key(name, keys, worker).await };
        // Any answer settles the replica, and this one never waits for a worker's step.
        let settle = async || FLAGGED.get(&self.snapshot, &[0]).await.map(drop);
        self.settled.get_or_init(settle).await.clone()?;
        let batcher = self.batcher(worker(&self.router(), key), name);
        let (snapshot, name) = (self.snapshot.clone(), name.to_owned());
        let ask =
            move |keys: Vec<K>| async move { snapshot.ask_by_key(&name, &keys, worker).await };
        Ok(vec![batcher.ask(key.clone(), ask).await?])
    }
}
