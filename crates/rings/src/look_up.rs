//! What look-ups need and what they give, whatever the algorithm and wherever its workers run.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{Record, Router, WorkerId, varint};

/// The job's workers as of one complete epoch: on a cluster, or in a rehearsal.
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
