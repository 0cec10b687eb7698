//! The stage's input, and the worker that each row is for.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{Router, WorkerId};
use tidewater_rings::Routed;

use crate::inputs::{Fact, HubLimit, Says};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Row {
    /// It is for its pair's keeper, or for its account's owner or its key's.
    Fact(Fact<u64>),
    /// Every worker gets a copy of those that win among so many rows of `hub_limits`.
    Limits(WorkerId, u32, Box<[HubLimit]>),
    /// Copies of rows of `ignored`, only so that every worker can reserve for them.
    Marked(WorkerId, Box<[(u64, bool)]>),
    /// This epoch has a row of `links`. Every worker is told, unless it knows of an earlier one.
    Sum(WorkerId),
}

impl Routed for Row {
    fn worker(&self, router: &Router) -> WorkerId {
        match self {
            Self::Fact(it) => match it.says.meant() {
                Says::Keyed(update) => update.worker(router),
                _ => router.worker_for(&it.account.max(it.other.unwrap_or(0))),
            },
            Self::Limits(worker, ..) | Self::Marked(worker, ..) | Self::Sum(worker) => *worker,
        }
    }
}
