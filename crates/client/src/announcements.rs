//! The stream of announcements: in order, without gaps or repeats, whichever nodes fail.
//!
//! A silent node looks just like an epoch that is not final yet, so no timeout could be short
//! enough. Instead the client listens to two nodes at once, and takes whichever speaks first.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use reqwest::{Method, Response};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::Error;
use crate::error::parse;
use crate::failover::Call;
use crate::nodes::Nodes;

/// A node that announces nothing for this long may be cut off from the rest, so try another.
const LONGEST_SILENCE: Duration = Duration::from_secs(3);
const SHORTEST_VISIT: Duration = Duration::from_millis(20);
const LONGEST_LINE: usize = 1 << 20;

/// The cluster's word that an epoch's output is final.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Announcement {
    /// The cluster's id.
    pub cluster: String,
    /// The epoch that is final.
    pub epoch: u64,
    /// A hash of the epoch's whole output, as 16 hex digits.
    pub digest: String,
    /// How many batches the epoch holds.
    pub batches: u64,
    /// How many rows those batches hold.
    pub changes: u64,
    /// How many times the job's loop went round.
    pub iterations: u64,
}

/// Announcements as they are made. Dropping this closes its connections.
pub struct Announcements {
    received: mpsc::Receiver<Result<Announcement, Error>>,
    failed: Option<Error>,
    _listeners: JoinSet<()>,
}

/// Follows one node at a time.
struct Listener {
    nodes: Nodes,
    /// The epoch that the caller gets next. Whoever holds the lock may deliver it.
    next: Arc<Mutex<Option<u64>>>,
    deliveries: mpsc::Sender<Result<Announcement, Error>>,
}

impl Announcements {
    pub(crate) fn follow(nodes: &Nodes, from: Option<u64>) -> Self {
        let (deliveries, received) = mpsc::channel(64);
        let next = Arc::new(Mutex::new(from));
        let mut listeners = JoinSet::new();
        for steps in [0, nodes.urls.len() / 2].into_iter().take(nodes.urls.len()) {
            let (next, deliveries) = (next.clone(), deliveries.clone());
            listeners.spawn(Listener { nodes: nodes.shifted(steps), next, deliveries }.run());
        }
        Self { received, failed: None, _listeners: listeners }
    }

    /// Waits for the next epoch's announcement. Safe to cancel. After an error, always fails.
    pub async fn next(&mut self) -> Result<Announcement, Error> {
        if let Some(error) = &self.failed {
            return Err(error.clone());
        }
        // A listener ends by delivering its error, unless its runtime is shutting down.
        let stopped = || Error::BadOptions("the runtime that began listening has stopped".into());
        let delivery = self.received.recv().await.unwrap_or_else(|| Err(stopped()));
        delivery.inspect_err(|error| self.failed = Some(error.clone()))
    }
}

impl Listener {
    async fn run(self) {
        let error = loop {
            let earliest_retry = Instant::now() + SHORTEST_VISIT;
            if let Err(error) = self.listen_to_one_node().await {
                break error;
            }
            self.nodes.pass_over(self.nodes.preferred.load(Relaxed));
            sleep_until(earliest_retry).await;
        };
        // If the caller has gone, there is nobody to tell.
        let _ = self.deliveries.send(Err(error)).await;
    }

    /// Returns `Ok` when it is time to try another node.
    async fn listen_to_one_node(&self) -> Result<(), Error> {
        let query = self.next.lock().await.map_or(String::new(), |epoch| format!("?from={epoch}"));
        let call = Call::new(Method::GET, format!("/v1/announcements{query}"));
        let opened = self.nodes.call(&call, async |response: Response| Ok(response)).await;
        let mut stream = opened.map_err(|failure| failure.error)?;

        let mut unread = Vec::new();
        let mut deadline = Instant::now() + LONGEST_SILENCE;
        while let Ok(Ok(Some(chunk))) = timeout_at(deadline, stream.chunk()).await {
            unread.extend_from_slice(&chunk);
            let whole = unread.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1);
            let lines = unread[..whole].split(|&byte| byte == b'\n');
            for data in lines.filter_map(|line| line.strip_prefix(b"data:")).collect::<Vec<_>>() {
                if !self.deliver(parse(data)?).await? {
                    return Ok(());
                }
                deadline = Instant::now() + LONGEST_SILENCE;
            }
            unread.drain(..whole);
            if unread.len() > LONGEST_LINE {
                return Err(Error::BadReply("a line of the announcements never ends".into()));
            }
        }
        Ok(())
    }

    /// Passes on an announcement unless it is a repeat. Returns false if it would leave a gap.
    async fn deliver(&self, announcement: Announcement) -> Result<bool, Error> {
        self.nodes.check_cluster(&announcement.cluster)?;
        let mut next = self.next.lock().await;
        let (epoch, wanted) = (announcement.epoch, next.unwrap_or(announcement.epoch));
        if epoch == wanted && self.deliveries.send(Ok(announcement)).await.is_ok() {
            *next = Some(epoch + 1);
        }
        Ok(epoch <= wanted)
    }
}
