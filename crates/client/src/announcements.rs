//! The stream of announcements: in order, without gaps or repeats, whichever nodes fail.
//!
//! A silent node looks just like an epoch that is not final yet, so no timeout could be short
//! enough. Instead the client listens to two nodes at once, and takes whichever speaks first.
//!
//! Each of the two has a *home* node, to which it keeps going back. Otherwise one failure could bring both to
//! the same node or zone, and the next would silence both.

use std::sync::Arc;

use reqwest::Response;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::error::{Error, parse};
use crate::history::{History, Position, subscribe_after, subscribe_from};
use crate::nodes::Nodes;
use crate::timings::{LONGEST_SILENCE, SHORTEST_VISIT, STAY_AWAY};

const LONGEST_LINE: usize = 1 << 20;

/// The cluster's word that an epoch's output is final.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Announcement {
    /// The cluster's id.
    pub cluster: String,
    /// The epoch that is final.
    pub epoch: u64,
    /// When it closed, in RFC 3339. One that an earlier release closed has no time.
    pub closed_at: Option<String>,
    /// A hash of the epoch's whole output, as 16 hex digits.
    pub digest: String,
    /// A hash of the chain before it and of this epoch's batches and digest, as 16 hex digits.
    pub chain: String,
    /// How many batches the epoch holds.
    pub batches: u64,
    /// How many rows those batches hold.
    pub changes: u64,
    /// How many times the job's loop went round.
    pub iterations: u64,
    /// Whether a `load` was unfinished when the epoch closed, so that the output may hold part of it.
    #[serde(default)]
    pub loading: bool,
    /// Whether it is `loading` only on the word of tokens that may not send to every input.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub narrow_load: bool,
}

impl Announcement {
    /// What to store in order to resume after it: see [`Client::remember`](crate::Client::remember).
    pub fn position(&self) -> Position {
        Position { epoch: self.epoch, chain: self.chain.clone() }
    }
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
    home: usize,
    history: History,
    /// The first epoch that the caller asked for.
    from: Option<u64>,
    /// The last announcement that the caller got. Whoever holds the lock may deliver the next.
    delivered: Arc<Mutex<Option<Position>>>,
    deliveries: mpsc::Sender<Result<Announcement, Error>>,
}

/// Which node a listener turns to.
enum Next {
    Home,
    Another,
}

impl Announcements {
    pub(crate) fn follow(nodes: &Nodes, history: &History, from: Option<u64>) -> Self {
        let (deliveries, received) = mpsc::channel(64);
        let delivered = Arc::new(Mutex::new(None));
        let mut listeners = JoinSet::new();
        // The homes are in different zones, whether three are listed one after another or in turn.
        let half = nodes.count() / 2;
        for steps in [0, half + usize::from(half.is_multiple_of(3))].into_iter().take(nodes.count())
        {
            let (nodes, delivered, deliveries) =
                (nodes.shifted(steps), delivered.clone(), deliveries.clone());
            listeners.spawn(
                Listener {
                    home: nodes.preferred(),
                    nodes,
                    history: history.clone(),
                    from,
                    delivered,
                    deliveries,
                }
                .run(),
            );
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
            match self.listen_to_one_node().await {
                Ok(Next::Home) => self.nodes.prefer(self.home),
                Ok(Next::Another) => _ = self.nodes.pass_over(self.nodes.preferred()),
                Err(error) => break error,
            }
            sleep_until(earliest_retry).await;
        };
        // If the caller has gone, there is nobody to tell.
        let _ = self.deliveries.send(Err(error)).await;
    }

    /// Returns `Ok` when it is time to try another node.
    async fn listen_to_one_node(&self) -> Result<Next, Error> {
        let (mut stream, mut previous) = self.open().await?;
        let mut unread = Vec::new();
        let mut deadline = Instant::now() + LONGEST_SILENCE;
        let go_home_at = (self.nodes.preferred() != self.home).then(|| Instant::now() + STAY_AWAY);
        while let Ok(Ok(Some(chunk))) = timeout_at(deadline, stream.chunk()).await {
            unread.extend_from_slice(&chunk);
            let whole = unread.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1);
            let lines = unread[..whole].split(|&byte| byte == b'\n');
            for data in lines.filter_map(|line| line.strip_prefix(b"data:")).collect::<Vec<_>>() {
                if !self.deliver(parse(data)?, &mut previous).await? {
                    return Ok(Next::Another);
                }
                // Just after an announcement, there is the most time for it.
                if go_home_at.is_some_and(|at| at <= Instant::now()) {
                    return Ok(Next::Home);
                }
                deadline = Instant::now() + LONGEST_SILENCE;
            }
            unread.drain(..whole);
            if unread.len() > LONGEST_LINE {
                return Err(Error::BadReply("a line of the announcements never ends".into()));
            }
        }
        Ok(Next::Another)
    }

    /// Opens a stream, and says which position the node has agreed that it follows, if any.
    async fn open(&self) -> Result<(Response, Option<Position>), Error> {
        self.history.check_earlier(&self.nodes, self.from).await?;
        let delivered = self.delivered.lock().await.clone();
        let adjoining = || self.history.newest().filter(|it| Some(it.epoch + 1) == self.from);
        if let Some(last) = delivered.or_else(adjoining) {
            return Ok((subscribe_after(&self.nodes, &last).await?, Some(last)));
        }
        match self.history.check(&self.nodes).await {
            // The caller asked for a new start, so an old chain that nobody can check is no obstacle.
            Err(error) if error.code() != Some("gone") => Err(error),
            _ => Ok((subscribe_from(&self.nodes, self.from).await?, None)),
        }
    }

    /// Passes on an announcement unless it is a repeat. Returns false if this stream is not known to
    /// continue what the caller has, which the other listener may have added to since it opened.
    async fn deliver(
        &self,
        announcement: Announcement,
        previous: &mut Option<Position>,
    ) -> Result<bool, Error> {
        self.nodes.check_cluster(&announcement.cluster)?;
        let (heard, mut delivered) = (announcement.position(), self.delivered.lock().await);
        let previous = previous.replace(heard.clone());
        let wanted = delivered.as_ref().map(|last| last.epoch + 1).or(self.from);
        if Some(heard.epoch) < wanted {
            return Ok(true);
        }
        let is_next = wanted.is_none_or(|wanted| wanted == heard.epoch)
            && (delivered.is_none() || *delivered == previous);
        if is_next {
            self.history.hear(&heard)?;
            if self.deliveries.send(Ok(announcement)).await.is_ok() {
                *delivered = Some(heard);
            }
        }
        Ok(is_next)
    }
}
