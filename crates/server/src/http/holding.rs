//! A refusal that ends at an event waits for that event, here in the node.
//!
//! A client that is refused sleeps for a second, and an epoch cannot close without its batch. A cluster that is behind
//! would close one epoch in each such sleep, which is just the rate at which they fall due, and never catch up.
//!
//! A held batch has given up its turn, and counts as a slow upload, so it keeps no other out. It is admitted afresh
//! afterwards, so to hold it gives out no room.

use tidewater_cluster::{Backpressure, Failure, ledger};
use tidewater_progress::Epoch;
use tokio::time::timeout;

use super::api::Api;
use super::connections::Connection;
use crate::capacity::{Holder, Lease};
use crate::gateway::{MAX_BODY_BYTES, View};
use crate::metrics::Until;
use crate::timings::QUEUE_TIMEOUT;

/// Batches that are over one epoch from their turn may take half of the least room for uploads.
const MOST_FAR_AHEAD_BYTES: usize = MAX_BODY_BYTES;

/// How far the cluster has come.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Progress {
    pub(super) open: Epoch,
    unannounced: Epoch,
}

impl Progress {
    pub(super) fn of(view: &View) -> Progress {
        Progress { open: view.open_epoch, unannounced: view.latest().map_or(Epoch(0), Epoch::next) }
    }

    /// Whether the job is at work on an epoch before `epoch`, and so will soon give back what that has reserved.
    pub(super) fn is_computing_before(self, epoch: Epoch) -> bool {
        self.unannounced < self.open.min(epoch)
    }
}

/// What ends a refusal.
#[derive(Clone, Copy)]
pub(super) enum Awaited {
    Opening(Epoch),
    Announcement(Epoch),
}

impl Awaited {
    /// For a batch that was meant for `epoch`, and was offered at that `progress`.
    pub(super) fn after(failure: &Failure, epoch: Epoch, progress: Progress) -> Option<Awaited> {
        use ledger::Failure::{NoRoom, NoRoomAhead, NoRoomInDoubt};
        match *failure {
            // Only the next epoch's batches try again. The rest would race them for the room, and be stored in vain.
            Failure::Ledger(NoRoomAhead { open } | NoRoomInDoubt { ahead_of: Some(open) }) => {
                Some(Awaited::Opening(open.next().max(Epoch(epoch.0.saturating_sub(1)))))
            }
            Failure::Ledger(NoRoom | NoRoomInDoubt { ahead_of: None })
            | Failure::Backpressure(Backpressure::Memory(_))
            | Failure::NoRoomToRework(_) => (progress.is_computing_before(epoch))
                .then_some(Awaited::Announcement(progress.unannounced)),
            _ => None,
        }
    }

    fn has_come(self, progress: Progress) -> bool {
        match self {
            Awaited::Opening(epoch) => progress.open >= epoch,
            Awaited::Announcement(epoch) => progress.unannounced > epoch,
        }
    }

    /// Holds a batch of so many `bytes` until then. Returns its room, unless there is none, or the cluster stands still.
    pub(super) async fn hold(
        self,
        api: &Api,
        connection: &Connection,
        bytes: usize,
    ) -> Option<Lease> {
        let mut view = api.gateway.view.clone();
        let mut seen = Progress::of(&view.borrow());
        let (until, is_far) = match self {
            Awaited::Opening(epoch) => (Until::Close, epoch > seen.open.next()),
            Awaited::Announcement(_) => (Until::Job, false),
        };
        if is_far && api.metrics.holds.bytes() + bytes > MOST_FAR_AHEAD_BYTES {
            return None;
        }
        let event = async {
            while !self.has_come(seen) {
                let moved = view.wait_for(|it| Progress::of(it) != seen);
                seen = Progress::of(&*timeout(QUEUE_TIMEOUT, moved).await.ok()?.ok()?);
            }
            Some(())
        };
        let mut stopping = api.stopping.clone();
        let event = async {
            tokio::select! {
                came = event => came,
                _ = stopping.wait_for(|&it| it) => None,
            }
        };
        let (came, room) = as_slow_upload(api, connection, (until, bytes), event).await?;
        came.map(|()| room)
    }
}

/// Waits for an `event` with a batch of so many `bytes` in hand. Gives up if uploads need the room.
pub(super) async fn as_slow_upload<T>(
    api: &Api,
    connection: &Connection,
    (until, bytes): (Until, usize),
    event: impl Future<Output = T>,
) -> Option<(T, Lease)> {
    let sender = Holder::at(connection.holder.address);
    let room = Some(api.gateway.limits.upload(&sender));
    let room = room.filter(|room| room.grow(bytes.min(MAX_BODY_BYTES)))?;
    let outcome = sender.unless_evicted(api.metrics.holds.during((until, bytes), event)).await?;
    room.set_waiting(false);
    Some((outcome, room))
}
