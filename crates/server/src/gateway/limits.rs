//! The bounds on what clients can make a node hold.
//!
//! What is held while the node works is taken in turns. What is held while the node waits for a
//! client is a [`Capacity`], from which slow clients are evicted.
//!
//! Each bound on memory is a share of the node's budget. Senders and readers have separate shares, so
//! that no reader can get a batch refused.

use std::net::Ipv4Addr;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use tidewater_cluster::ceiling_of;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, timeout};

use crate::capacity::{Capacity, Holder, Lease};
use crate::os;
use crate::problem::{Code, Problem};
use crate::timings::{EVICTION_GRACE, QUEUE_TIMEOUT};

/// The largest body of a batch.
pub(crate) const MAX_BODY_BYTES: usize = 32 << 20;

const UPLOAD_BYTES: Share = Share { one_in: 8, within: 2 * MAX_BODY_BYTES..=256 << 20 };
const QUESTION_BYTES: Share = Share { one_in: 64, within: 8 << 20..=128 << 20 };
const REPLY_BYTES: Share = Share { one_in: 16, within: 32 << 20..=512 << 20 };
const BUFFER_BYTES: Share = Share { one_in: 32, within: 32 << 20..=1 << 30 };
const CONNECTION_BYTES: Share = Share { one_in: 4, within: 32 << 20..=320 << 20 };
const SHORT_REPLY_BYTES: Share = Share { one_in: 64, within: 8 << 20..=128 << 20 };
/// A long reply holds about four steps, so all of them together take a 32nd of a large budget.
const STEP_BYTES: Share = Share { one_in: 1024, within: 2 << 20..=16 << 20 };
/// Gathering a feed, or reading the largest body's rows, can take a few hundred MiB.
const FEEDS: Share = Share { one_in: 1 << 30, within: 2..=8 };
const CHECKS: Share = Share { one_in: 1 << 30, within: 1..=PARSERS };
/// A smaller body is checked without a turn.
const SMALL_BODY_BYTES: usize = 1 << 20;
/// How many finished replies may wait for room.
const UNPLACED_REPLIES: usize = 8;
const STREAMS: usize = 8;
const PARSERS: usize = 8;
const EVENTS: usize = 8;
const LONG_READS: usize = 4;
const ASKS: usize = 1024;

/// One for each so many bytes of a node's budget, but no fewer or more than a range allows.
struct Share {
    one_in: u64,
    within: RangeInclusive<usize>,
}

impl Share {
    fn of(&self, budget: u64) -> usize {
        (budget / self.one_in).clamp(*self.within.start() as u64, *self.within.end() as u64)
            as usize
    }
}

pub(crate) struct Limits {
    /// What the connections that have shown a token may take.
    pub(crate) connection_bytes: usize,
    /// What one step of a long reply may take.
    pub(crate) step_bytes: usize,
    /// No long read begins while the process is as large as this.
    ceiling: u64,
    upload_bytes: Capacity,
    question_bytes: Capacity,
    reply_bytes: Capacity,
    /// A larger reply counts as this, so that it too can be sent.
    largest_reply: usize,
    short_reply_bytes: Capacity,
    buffer_bytes: Capacity,
    unplaced_replies: Semaphore,
    checks: Arc<Semaphore>,
    streams: Capacity,
    parsers: Arc<Semaphore>,
    feeds: Arc<Semaphore>,
    events: Arc<Semaphore>,
    long_reads: Arc<Semaphore>,
    pub(crate) asks: Arc<Semaphore>,
}

impl Limits {
    pub(crate) fn within(budget: u64) -> Limits {
        Limits {
            connection_bytes: CONNECTION_BYTES.of(budget),
            step_bytes: STEP_BYTES.of(budget),
            ceiling: ceiling_of(budget),
            upload_bytes: Capacity::new(UPLOAD_BYTES.of(budget), EVICTION_GRACE),
            question_bytes: Capacity::new(QUESTION_BYTES.of(budget), EVICTION_GRACE),
            reply_bytes: Capacity::new(REPLY_BYTES.of(budget), EVICTION_GRACE),
            largest_reply: REPLY_BYTES.of(budget) / 2,
            short_reply_bytes: Capacity::new(SHORT_REPLY_BYTES.of(budget), Duration::ZERO),
            buffer_bytes: Capacity::new(BUFFER_BYTES.of(budget), Duration::MAX),
            unplaced_replies: Semaphore::new(UNPLACED_REPLIES),
            checks: Arc::new(Semaphore::new(CHECKS.of(budget))),
            streams: Capacity::new(STREAMS, EVICTION_GRACE),
            parsers: Arc::new(Semaphore::new(PARSERS)),
            feeds: Arc::new(Semaphore::new(FEEDS.of(budget))),
            events: Arc::new(Semaphore::new(EVENTS)),
            long_reads: Arc::new(Semaphore::new(LONG_READS)),
            asks: Arc::new(Semaphore::new(ASKS)),
        }
    }

    /// Room for a body. Grow it as bytes arrive, so that a mere claim holds nothing.
    pub(crate) fn upload(&self, holder: &Holder) -> Lease {
        self.upload_bytes.lease(holder)
    }

    /// The same for the body of a read.
    pub(crate) fn question(&self, holder: &Holder) -> Lease {
        self.question_bytes.lease(holder)
    }

    /// Room for a connection's buffers to have grown. Nobody is evicted from it.
    pub(crate) fn buffers(&self, holder: &Holder) -> Lease {
        self.buffer_bytes.lease(holder)
    }

    /// Room for gathering a reply. It is taken from the room in which that reply will wait to be read.
    pub(crate) async fn work(&self, bytes: usize) -> Result<Lease, Problem> {
        let lease = self.download(&Holder::at(Ipv4Addr::UNSPECIFIED.into()), bytes).await?;
        lease.set_waiting(false);
        Ok(lease)
    }

    /// Room for a whole reply, until its client has read it. The caller holds a turn while it waits.
    pub(crate) async fn download(&self, holder: &Holder, bytes: usize) -> Result<Lease, Problem> {
        queue_for(&self.reply_bytes, holder, bytes.min(self.largest_reply), "replies").await
    }

    /// Makes such a `lease` one for a reply of so many `bytes`, if there is room at once.
    pub(crate) fn refit_download(&self, lease: &Lease, bytes: usize) -> bool {
        lease.resize(bytes.min(self.largest_reply))
    }

    /// Room for a whole reply, for a caller that holds no turn.
    pub(crate) async fn finished(&self, holder: &Holder, bytes: usize) -> Result<Lease, Problem> {
        if let Some(lease) = self.reply_bytes.take(holder, bytes.min(self.largest_reply)) {
            return Ok(lease);
        }
        let _turn = self.unplaced_replies.try_acquire().map_err(|_| overloaded("replies"))?;
        self.download(holder, bytes).await
    }

    /// Room for a reply that must not wait. Whoever has left such a reply unread for longest makes way.
    pub(crate) fn short_reply(&self, holder: &Holder, bytes: usize) -> Result<Lease, Problem> {
        let bytes = bytes.min(SHORT_REPLY_BYTES.within.start() / 2);
        self.short_reply_bytes.take(holder, bytes).ok_or_else(|| overloaded("replies"))
    }

    /// A turn at reading the rows of a body that admission control has not seen, if it needs one.
    pub(crate) async fn check(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        if bytes <= SMALL_BODY_BYTES {
            None
        } else {
            self.checks.clone().acquire_owned().await.ok()
        }
    }

    /// The right to send a reply that is too long to hold whole.
    pub(crate) async fn stream(&self, holder: &Holder) -> Result<Lease, Problem> {
        self.check_memory()?;
        queue_for(&self.streams, holder, 1, "long replies").await
    }

    /// A turn at parsing. Admission control keeps this queue short, so it needs no timeout.
    pub(crate) async fn parser(&self) -> OwnedSemaphorePermit {
        self.parsers.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    /// A turn at gathering a feed, up to the start of its reply.
    pub(crate) async fn feed(&self) -> Result<OwnedSemaphorePermit, Problem> {
        self.check_memory()?;
        turn(&self.feeds, "requests for the feed").await
    }

    /// A turn at gathering one of a job's own events.
    pub(crate) async fn event(&self) -> Result<OwnedSemaphorePermit, Problem> {
        self.check_memory()?;
        turn(&self.events, "events").await
    }

    pub(crate) async fn long_read(&self) -> Result<OwnedSemaphorePermit, Problem> {
        self.check_memory()?;
        turn(&self.long_reads, "searches").await
    }

    pub(crate) async fn ask(&self) -> Result<OwnedSemaphorePermit, Problem> {
        turn(&self.asks, "look-ups").await
    }

    fn check_memory(&self) -> Result<(), Problem> {
        let detail = "this node's memory is full; try again, or try another";
        let has_room = os::resident_bytes() < self.ceiling;
        has_room.then_some(()).ok_or_else(|| Problem::new(Code::Overloaded, detail))
    }
}

async fn turn(turns: &Arc<Semaphore>, what: &str) -> Result<OwnedSemaphorePermit, Problem> {
    timeout(QUEUE_TIMEOUT, turns.clone().acquire_owned())
        .await
        .ok()
        .and_then(Result::ok)
        .ok_or_else(|| overloaded(what))
}

/// Asks again and again, because room also appears when a holder's grace runs out.
async fn queue_for(
    capacity: &Capacity,
    holder: &Holder,
    amount: usize,
    what: &str,
) -> Result<Lease, Problem> {
    let deadline = Instant::now() + QUEUE_TIMEOUT;
    loop {
        match capacity.take(holder, amount) {
            Some(lease) => return Ok(lease),
            None if Instant::now() < deadline => sleep(EVICTION_GRACE / 50).await,
            None => return Err(overloaded(what)),
        }
    }
}

pub(crate) fn overloaded(what: &str) -> Problem {
    let detail = format!("this node has too many {what} in hand; try again, or try another");
    Problem::new(Code::Overloaded, detail)
}
