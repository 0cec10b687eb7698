//! The bounds on what clients can make a node hold.
//!
//! What is held while the node works is taken in turns. What is held while the node waits for a
//! client is a [`Capacity`], from which slow clients are evicted.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, timeout};

use crate::capacity::{Capacity, Holder, Lease};
use crate::problem::{Code, Problem};
use crate::timings::{EVICTION_GRACE, QUEUE_TIMEOUT};

/// The largest body of a batch.
pub(crate) const MAX_BODY_BYTES: usize = 32 << 20;

const UPLOAD_BYTES: usize = 256 << 20;
const DOWNLOAD_BYTES: usize = 512 << 20;
const STREAMS: usize = 8;
const PARSERS: usize = 8;
const FEEDS: usize = 8;
const EVENTS: usize = 8;
const LONG_READS: usize = 4;
const ASKS: usize = 1024;

pub(crate) struct Limits {
    upload_bytes: Capacity,
    download_bytes: Capacity,
    streams: Capacity,
    parsers: Arc<Semaphore>,
    feeds: Arc<Semaphore>,
    events: Arc<Semaphore>,
    long_reads: Arc<Semaphore>,
    asks: Arc<Semaphore>,
}

impl Limits {
    pub(crate) fn new() -> Limits {
        Limits {
            upload_bytes: Capacity::new(UPLOAD_BYTES, EVICTION_GRACE),
            download_bytes: Capacity::new(DOWNLOAD_BYTES, EVICTION_GRACE),
            streams: Capacity::new(STREAMS, EVICTION_GRACE),
            parsers: Arc::new(Semaphore::new(PARSERS)),
            feeds: Arc::new(Semaphore::new(FEEDS)),
            events: Arc::new(Semaphore::new(EVENTS)),
            long_reads: Arc::new(Semaphore::new(LONG_READS)),
            asks: Arc::new(Semaphore::new(ASKS)),
        }
    }

    /// Room for a body. Grow it as bytes arrive, so that a mere claim holds nothing.
    pub(crate) fn upload(&self, holder: &Holder) -> Lease {
        self.upload_bytes.lease(holder)
    }

    /// Room for a whole reply, until its client has read it.
    pub(crate) async fn download(&self, holder: &Holder, bytes: usize) -> Result<Lease, Problem> {
        queue_for(&self.download_bytes, holder, bytes, "replies").await
    }

    /// The right to send a reply that is too long to hold whole.
    pub(crate) async fn stream(&self, holder: &Holder) -> Result<Lease, Problem> {
        queue_for(&self.streams, holder, 1, "long replies").await
    }

    /// A turn at parsing. Admission control keeps this queue short, so it needs no timeout.
    pub(crate) async fn parser(&self) -> OwnedSemaphorePermit {
        self.parsers.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    /// A turn at gathering a feed, up to the start of its reply.
    pub(crate) async fn feed(&self) -> Result<OwnedSemaphorePermit, Problem> {
        turn(&self.feeds, "requests for the feed").await
    }

    /// A turn at gathering one of a job's own events.
    pub(crate) async fn event(&self) -> Result<OwnedSemaphorePermit, Problem> {
        turn(&self.events, "events").await
    }

    pub(crate) async fn long_read(&self) -> Result<OwnedSemaphorePermit, Problem> {
        turn(&self.long_reads, "searches").await
    }

    pub(crate) async fn ask(&self) -> Result<OwnedSemaphorePermit, Problem> {
        turn(&self.asks, "look-ups").await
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
