//! What look-ups need and what they give, wherever the workers run.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{Record, Router, WorkerId, varint};

/// The job's workers as of one complete epoch: on a cluster, or in a test cluster.
pub trait AsOf: Sync {
    /// Why a look-up failed.
    type Error: Send;

    /// Says which worker each account belongs to.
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

    /// The error for an epoch that a worker no longer remembers.
    fn forgotten(&self) -> Self::Error;
}

/// Puts a question to one worker, which answers `None` if it no longer has the epoch.
pub async fn ask_retained<J: AsOf, A: Record>(
    job: &J,
    worker: WorkerId,
    name: &str,
    question: impl Record + Sync,
) -> Result<A, J::Error> {
    job.ask::<_, Option<A>>(worker, name, &question).await?.ok_or_else(|| job.forgotten())
}

/// Like [`ask_retained`], for every worker.
pub async fn ask_all_retained<J: AsOf, A: Record>(
    job: &J,
    name: &str,
    question: impl Record + Sync,
) -> Result<Vec<A>, J::Error> {
    let answers = job.ask_all::<_, Option<A>>(name, &question).await?;
    answers.into_iter().collect::<Option<_>>().ok_or_else(|| job.forgotten())
}

/// A ring as of some epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ring {
    /// Its smallest account.
    pub id: u64,
    /// How many accounts it has: 1 for an account with no links.
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub size: u64,
}

/// What turns the last epoch's output into this one's.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Feed {
    /// `(old, new)`: every member of `old` goes to `new`. These apply first, and all at once.
    pub renames: Vec<(u64, u64)>,
    /// `(account, ring)`.
    pub moves: Vec<(u64, u64)>,
}
