//! A refusal that ends at an event waits for that event, here in the node.
//!
//! A client that is refused sleeps for a second, and an epoch cannot close without its batch. A cluster that is behind
//! would close one epoch in each such sleep, which is just the rate at which they fall due, and never catch up.
//!
//! A held batch has given up its turn, counts as a slow upload, and takes little of the free memory, so it keeps no
//! other out. It is admitted afresh afterwards, so to hold it gives out no room.

use tidewater_cluster::{Backpressure, Failure, ledger};
use tidewater_progress::Epoch;
use tokio::time::timeout;

use super::api::Api;
use super::connections::Connection;
use crate::capacity::{Holder, Lease};
use crate::gateway::{MAX_BODY_BYTES, View};
use crate::metrics::Until;
use crate::timings::QUEUE_TIMEOUT;

/// The forecast counts held batches about twice over, as it does all that the process takes. So they may have this
/// part of what it leaves free, which leaves the open epoch half.
const FREE_MEMORY_ONE_IN: u64 = 4;
/// Or else this part of the budget, since a forecast is briefly at its limit while a backlog is being computed.
const BUDGET_ONE_IN: u64 = 128;

/// How often a batch is admitted afresh after others have taken the room that it was given. Each time it is stored
/// again, so many senders that keep taking each other's turns must be refused in the end.
const MOST_RACES: u32 = 3;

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
    /// The room that it was given has been used up since, and there may be more by now.
    Nothing,
}

impl Awaited {
    /// For a batch that was meant for `epoch`, and was offered at that `progress`. It counts the `races` that it loses.
    pub(super) fn after(
        failure: &Failure,
        epoch: Epoch,
        progress: Progress,
        races: &mut u32,
    ) -> Option<Awaited> {
        use ledger::Failure::{NoRoom, NoRoomAhead, NoRoomInDoubt};
        match *failure {
            // Only the next epoch's batches try again. The rest would race them for the room, and be stored in vain.
            Failure::Ledger(NoRoomAhead { open } | NoRoomInDoubt { ahead_of: Some(open) }) => {
                Some(Awaited::Opening(open.next().max(Epoch(epoch.0.saturating_sub(1)))))
            }
            Failure::Ledger(NoRoom | NoRoomInDoubt { ahead_of: None }) if *races < MOST_RACES => {
                *races += 1;
                Some(Awaited::Nothing)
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
            Awaited::Nothing => true,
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
            Awaited::Announcement(_) | Awaited::Nothing => (Until::Job, false),
        };
        if !self.has_come(seen) && !may_hold(api, bytes, is_far).await {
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

/// Whether there is memory to hold so many more `bytes`. A batch that `is_far` from its turn leaves half of that to
/// the next epoch's, and half of the least room for uploads.
async fn may_hold(api: &Api, bytes: usize, is_far: bool) -> bool {
    let Some(memory) = api.gateway.events.read(|node| node.status().memory).await else {
        return false;
    };
    let free = memory.limit().saturating_sub(memory.needed.max(memory.used));
    let most = (free / FREE_MEMORY_ONE_IN).max(memory.budget / BUDGET_ONE_IN);
    let most = if is_far { (most / 2).min(MAX_BODY_BYTES as u64) } else { most };
    (api.metrics.holds.bytes() + bytes) as u64 <= most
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
