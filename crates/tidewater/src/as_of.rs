//! Asking a job's workers about one epoch, in the same way on a cluster and in a test.

use futures_util::future::try_join_all;

use crate::{Epoch, Problem, Record, Router, Snapshot, TestCluster, WorkerId};

/// A job's workers as of one complete epoch. A read that is written against this serves a route, given
/// a [`Snapshot`], and can be tested without a cluster, given a [`TestSnapshot`].
///
/// The methods whose names end in `retained` are for questions whose answer is an `Option`, which is
/// `None` once the worker has forgotten the epoch.
pub trait AsOf: Sync {
    /// Why a read failed.
    type Error: Send;

    /// Says which worker each key belongs to.
    fn router(&self) -> Router;

    /// Puts a question to one worker.
    fn ask<Q: Record + Sync, A: Record>(
        &self,
        worker: WorkerId,
        name: &str,
        question: &Q,
    ) -> impl Future<Output = Result<A, Self::Error>> + Send;

    /// Puts a question to every worker.
    fn ask_all<Q: Record + Sync, A: Record>(
        &self,
        name: &str,
        question: &Q,
    ) -> impl Future<Output = Result<Vec<A>, Self::Error>> + Send;

    /// Whether it is already settled which replica the answers come from.
    fn has_replica(&self) -> bool {
        false
    }

    /// The error for an epoch that a worker no longer remembers.
    fn forgotten(&self) -> Self::Error;

    /// Puts a question to one worker, and fails if it has forgotten the epoch.
    fn ask_retained<Q: Record + Sync, A: Record>(
        &self,
        worker: WorkerId,
        name: &str,
        question: Q,
    ) -> impl Future<Output = Result<A, Self::Error>> + Send {
        async move {
            self.ask::<_, Option<A>>(worker, name, &question).await?.ok_or_else(|| self.forgotten())
        }
    }

    /// Puts a question to every worker, and fails if any has forgotten the epoch.
    fn ask_all_retained<Q: Record + Sync, A: Record>(
        &self,
        name: &str,
        question: Q,
    ) -> impl Future<Output = Result<Vec<A>, Self::Error>> + Send {
        async move {
            let answers = self.ask_all::<_, Option<A>>(name, &question).await?;
            answers.into_iter().collect::<Option<_>>().ok_or_else(|| self.forgotten())
        }
    }

    /// Puts each question to its own worker, and fails if any has forgotten the epoch.
    fn ask_many_retained<Q: Record + Sync, A: Record>(
        &self,
        name: &str,
        questions: Vec<(WorkerId, Q)>,
    ) -> impl Future<Output = Result<Vec<A>, Self::Error>> + Send {
        let ask = |(worker, question)| self.ask_retained(worker, name, question);
        let mut asks = questions.into_iter().map(ask).collect::<Vec<_>>();
        async move {
            if self.has_replica() {
                return try_join_all(asks).await;
            }
            // The first answer settles which replica the others must come from.
            let Some(last) = asks.pop() else { return Ok(Vec::new()) };
            let last = last.await?;
            Ok(try_join_all(asks).await?.into_iter().chain([last]).collect())
        }
    }
}

impl AsOf for Snapshot {
    type Error = Problem;

    fn router(&self) -> Router {
        *Snapshot::router(self)
    }

    async fn ask<Q: Record + Sync, A: Record>(
        &self,
        worker: WorkerId,
        name: &str,
        question: &Q,
    ) -> Result<A, Problem> {
        Snapshot::ask(self, worker, name, question).await
    }

    async fn ask_all<Q: Record + Sync, A: Record>(
        &self,
        name: &str,
        question: &Q,
    ) -> Result<Vec<A>, Problem> {
        Snapshot::ask_all(self, name, question).await
    }

    fn has_replica(&self) -> bool {
        Snapshot::has_replica(self)
    }

    fn forgotten(&self) -> Problem {
        Snapshot::forgotten(self)
    }
}

/// A test cluster as of one of its complete epochs.
#[derive(Clone, Copy)]
pub struct TestSnapshot<'a>(pub &'a TestCluster, pub Epoch);

/// The workers of a test cluster no longer have the epoch.
#[derive(Debug)]
pub struct Forgotten;

impl AsOf for TestSnapshot<'_> {
    type Error = Forgotten;

    fn router(&self) -> Router {
        self.0.router()
    }

    async fn ask<Q: Record + Sync, A: Record>(
        &self,
        worker: WorkerId,
        name: &str,
        question: &Q,
    ) -> Result<A, Forgotten> {
        Ok(self.0.ask(worker, name, self.1, question))
    }

    async fn ask_all<Q: Record + Sync, A: Record>(
        &self,
        name: &str,
        question: &Q,
    ) -> Result<Vec<A>, Forgotten> {
        Ok(self.0.workers().map(|worker| self.0.ask(worker, name, self.1, question)).collect())
    }

    fn forgotten(&self) -> Forgotten {
        Forgotten
    }
}
