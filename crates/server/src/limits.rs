//! The bounds on what clients can make a node hold.
//!
//! What is held while the node works is taken in turns. What is held while the node waits for a
//! client is a [`Capacity`], from which slow clients are evicted.

use std::sync::Arc;
use std::time::Duration;

use rustix::process::{Resource, getrlimit};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, timeout};

use crate::capacity::{Capacity, Holder, Lease};
use crate::problem::{Code, Problem};

/// The largest body of a batch.
pub(crate) const MAX_BODY_BYTES: usize = 32 << 20;
/// A client that sends nothing, or reads nothing, for this long is cut off.
pub(crate) const IDLE: Duration = Duration::from_secs(30);
/// The time allowed for a whole body, however steadily it trickles in.
pub(crate) const UPLOAD: Duration = Duration::from_secs(60);

const UPLOAD_BYTES: usize = 256 << 20;
const DOWNLOAD_BYTES: usize = 512 << 20;
const STREAMS: usize = 8;
const PARSERS: usize = 8;
const FEEDS: usize = 8;
const ASKS: usize = 1024;
/// How long a request may queue for its turn before it is told to come back.
const QUEUE: Duration = Duration::from_secs(5);
/// How long a body may keep the node waiting before others can evict it. It is well under
/// [`QUEUE`], so that a reply that queues behind slow readers outlasts their grace.
const GRACE: Duration = Duration::from_secs(1);

/// How many connections of each kind a node accepts. Together they take under half of its file
/// descriptors, so that its disk and its peers always have some.
pub(crate) struct ConnectionLimits {
    /// Clients that have made a request that their token allows.
    pub(crate) authorized: usize,
    /// Clients that have not, or not yet.
    pub(crate) anonymous: usize,
    /// Callers on the peers' port that have not yet proved who they are.
    pub(crate) peer_handshakes: usize,
}

impl ConnectionLimits {
    /// How many evicted connections may still be closing before a port stops accepting.
    pub(crate) const CLOSING: usize = 16;

    pub(crate) fn of_this_process() -> ConnectionLimits {
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let descriptors = descriptors.clamp(64, 16_384) as usize;
        ConnectionLimits {
            authorized: descriptors / 4,
            anonymous: descriptors / 8,
            peer_handshakes: descriptors / 16,
        }
    }
}

pub(crate) struct Limits {
    upload_bytes: Capacity,
    download_bytes: Capacity,
    streams: Capacity,
    parsers: Arc<Semaphore>,
    feeds: Arc<Semaphore>,
    asks: Arc<Semaphore>,
}

impl Limits {
    pub(crate) fn new() -> Limits {
        Limits {
            upload_bytes: Capacity::new(UPLOAD_BYTES, GRACE),
            download_bytes: Capacity::new(DOWNLOAD_BYTES, GRACE),
            streams: Capacity::new(STREAMS, GRACE),
            parsers: Arc::new(Semaphore::new(PARSERS)),
            feeds: Arc::new(Semaphore::new(FEEDS)),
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

    pub(crate) async fn parser(&self) -> Result<OwnedSemaphorePermit, Problem> {
        turn(&self.parsers, "batches").await
    }

    /// A turn at gathering a feed, up to the start of its reply.
    pub(crate) async fn feed(&self) -> Result<OwnedSemaphorePermit, Problem> {
        turn(&self.feeds, "requests for the feed").await
    }

    pub(crate) async fn ask(&self) -> Result<OwnedSemaphorePermit, Problem> {
        turn(&self.asks, "look-ups").await
    }
}

async fn turn(turns: &Arc<Semaphore>, what: &str) -> Result<OwnedSemaphorePermit, Problem> {
    timeout(QUEUE, turns.clone().acquire_owned())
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
    let deadline = Instant::now() + QUEUE;
    loop {
        match capacity.take(holder, amount) {
            Some(lease) => return Ok(lease),
            None if Instant::now() < deadline => sleep(GRACE / 50).await,
            None => return Err(overloaded(what)),
        }
    }
}

pub(crate) fn overloaded(what: &str) -> Problem {
    let detail = format!("this node has too many {what} in hand; try again, or try another");
    Problem::new(Code::Overloaded, detail)
}
