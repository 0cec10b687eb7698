//! All that the routes know of how rings are found.

use futures_util::future::BoxFuture;
use futures_util::stream::BoxStream;
use tidewater::{Problem, Scope, Snapshot};

use crate::{Feed, Ring, labels};

/// A look-up that is under way.
pub type LookUp<'a, T> = BoxFuture<'a, Result<T, Problem>>;

/// A way to keep rings up to date, and to read them as of an announced epoch.
pub trait Algorithm: Sync {
    /// Builds one worker's copy of the job.
    fn dataflow(&self, scope: &Scope);

    /// The ring that `account` is in.
    fn ring_of<'a>(&self, snapshot: &'a Snapshot, account: u64) -> LookUp<'a, Ring>;

    /// The first `limit` members of `ring` that are above `after`, in ascending order.
    fn members<'a>(
        &self,
        snapshot: &'a Snapshot,
        ring: Ring,
        after: Option<u64>,
        limit: usize,
    ) -> LookUp<'a, Vec<u64>>;

    /// The epoch's changes, in parts. The first part has all the renames.
    fn feed(&self, snapshot: Snapshot) -> BoxStream<'static, Result<Feed, Problem>>;
}

/// The default algorithm, which `docs/rings.md` explains.
pub struct Labels;

impl Algorithm for Labels {
    fn dataflow(&self, scope: &Scope) {
        labels::dataflow(scope);
    }

    fn ring_of<'a>(&self, snapshot: &'a Snapshot, account: u64) -> LookUp<'a, Ring> {
        Box::pin(labels::ring_of(snapshot, account))
    }

    fn members<'a>(
        &self,
        snapshot: &'a Snapshot,
        ring: Ring,
        after: Option<u64>,
        limit: usize,
    ) -> LookUp<'a, Vec<u64>> {
        Box::pin(labels::members(snapshot, ring, after, limit))
    }

    fn feed(&self, snapshot: Snapshot) -> BoxStream<'static, Result<Feed, Problem>> {
        Box::pin(labels::feed(snapshot))
    }
}
