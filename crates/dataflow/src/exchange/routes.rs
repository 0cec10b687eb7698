//! Where each worker is, as seen from this rank.

use std::sync::Arc;

use tidewater_progress::{Rank, WorkerId};

use crate::Setup;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Destination {
    /// The mailbox of a local worker.
    Slot(usize),
    /// Another rank.
    Rank(Rank),
}

/// Cheap to clone, and clones can be recognised.
#[derive(Clone, Default)]
pub(super) struct Routes {
    local: Arc<[WorkerId]>,
    /// Each distinct destination.
    pub destinations: Arc<[Destination]>,
    /// For each worker, an index into `destinations`.
    pub by_worker: Arc<[u32]>,
}

impl Routes {
    pub fn new(setup: &Setup) -> Self {
        let (mut local, mut destinations, mut by_worker) = (Vec::new(), Vec::new(), Vec::new());
        let mut index_of_rank = vec![None; setup.ranks as usize];
        for (worker, &rank) in (0..).map(WorkerId).zip(&setup.placement) {
            let mut add = |destination| {
                destinations.push(destination);
                destinations.len() as u32 - 1
            };
            by_worker.push(if rank == setup.rank {
                local.push(worker);
                add(Destination::Slot(local.len() - 1))
            } else {
                *index_of_rank[rank.index()].get_or_insert_with(|| add(Destination::Rank(rank)))
            });
        }
        Self { local: local.into(), destinations: destinations.into(), by_worker: by_worker.into() }
    }

    pub fn local_workers(&self) -> &[WorkerId] {
        &self.local
    }

    pub fn destination(&self, worker: WorkerId) -> Option<Destination> {
        self.by_worker.get(worker.index()).map(|index| self.destinations[*index as usize])
    }

    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.by_worker, &other.by_worker)
    }
}
