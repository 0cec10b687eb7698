//! A second algorithm for the rings job, which suits hostile graphs.
//!
//! Accounts live in *segments*: connected groups of bounded size, each whole on one worker. An epoch
//! finds which segments make up each ring, so its cost follows its changes, and not the number of
//! accounts that change ring. `docs/segments.md` explains that, and argues that it is right.
//!
//! It is not the default, because it is slower on ordinary days. It uses only the engine's public
//! API, and shares its input, routes and commands with [`tidewater_rings`].
//!
//! | To see | Read |
//! |---|---|
//! | The vocabulary | `ids`, `link`, `limits` |
//! | A worker's state | `block`, `blocks`, `directory` |
//! | An epoch's phases, each with its own messages | `compact`, `apply`, `solve`, and `phase` for their outline |
//! | Frontiers and capabilities | `dataflow`, which alone knows of them |
//! | Look-ups and the feed | `history` |

mod apply;
mod block;
mod blocks;
mod compact;
mod dataflow;
mod directory;
mod history;
mod ids;
mod limits;
mod link;
mod map;
mod phase;
mod sketch;
mod solve;

pub use dataflow::{dataflow, dataflow_within};
use futures_util::stream::BoxStream;
pub use history::questions::{feed, links_of, members, ring_of};
pub use limits::Limits;
use tidewater::{Problem, Scope, Snapshot};
use tidewater_rings::{Algorithm, Feed, LookUp, Ring};

/// This algorithm, as [`tidewater_rings::job`] takes it.
pub struct Segments;

impl Algorithm for Segments {
    fn dataflow(&self, scope: &Scope) {
        dataflow(scope);
    }

    fn ring_of<'a>(&self, snapshot: &'a Snapshot, account: u64) -> LookUp<'a, Ring> {
        Box::pin(ring_of(snapshot, account))
    }

    fn members<'a>(
        &self,
        snapshot: &'a Snapshot,
        ring: Ring,
        after: Option<u64>,
        limit: usize,
    ) -> LookUp<'a, Vec<u64>> {
        Box::pin(members(snapshot, ring, after, limit))
    }

    fn feed(&self, snapshot: Snapshot) -> BoxStream<'static, Result<Feed, Problem>> {
        Box::pin(feed(snapshot))
    }
}
