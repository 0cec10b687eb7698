//! The bounds on what clients can make a node hold.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::problem::{Code, Problem};

/// The largest body of a batch.
pub(crate) const MAX_BODY_BYTES: usize = 32 << 20;
pub(crate) const MAX_CONNECTIONS: usize = 4096;
/// A client that sends nothing, or reads nothing, for this long is cut off.
pub(crate) const IDLE: Duration = Duration::from_secs(30);
/// The time allowed for a whole body, however steadily it trickles in.
pub(crate) const UPLOAD: Duration = Duration::from_secs(60);

const UPLOAD_BYTES: usize = 256 << 20;
const DOWNLOAD_BYTES: usize = 512 << 20;
const PARSERS: usize = 8;
const FEEDS: usize = 8;
const ASKS: usize = 1024;
/// How long a request may queue for its turn before it is told to come back.
const QUEUE: Duration = Duration::from_secs(5);

pub(crate) struct Limits {
    upload_bytes: Arc<Semaphore>,
    download_bytes: Arc<Semaphore>,
    parsers: Arc<Semaphore>,
    feeds: Arc<Semaphore>,
    asks: Arc<Semaphore>,
}

impl Limits {
    pub(crate) fn new() -> Limits {
        Limits {
            upload_bytes: Arc::new(Semaphore::new(UPLOAD_BYTES)),
            download_bytes: Arc::new(Semaphore::new(DOWNLOAD_BYTES)),
            parsers: Arc::new(Semaphore::new(PARSERS)),
            feeds: Arc::new(Semaphore::new(FEEDS)),
            asks: Arc::new(Semaphore::new(ASKS)),
        }
    }

    /// Room for bytes that have arrived. Taken as they do, so that a mere claim holds nothing.
    pub(crate) fn upload(&self, bytes: usize) -> Result<OwnedSemaphorePermit, Problem> {
        let room = self.upload_bytes.clone().try_acquire_many_owned(bytes as u32);
        room.map_err(|_| overloaded("batches"))
    }

    /// Room for a reply, until its client has read it.
    pub(crate) fn download(&self, bytes: usize) -> Result<OwnedSemaphorePermit, Problem> {
        let bytes = bytes.min(DOWNLOAD_BYTES) as u32;
        self.download_bytes.clone().try_acquire_many_owned(bytes).map_err(|_| overloaded("replies"))
    }

    pub(crate) async fn parser(&self) -> Result<OwnedSemaphorePermit, Problem> {
        turn(&self.parsers, "batches").await
    }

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

fn overloaded(what: &str) -> Problem {
    let detail = format!("this node has too many {what} in hand; try again, or try another");
    Problem::new(Code::Overloaded, detail)
}
