//! One request, tried on node after node until one gives a final answer.
//!
//! A node that fails is left at once. A node that is merely slow is probed: while it answers the
//! probes, it is busy, and sending the request elsewhere would only add to the load. If it does
//! not, the request goes to the next node as well, and the first answer wins. A close does in any
//! case: a copy costs next to nothing, and the whole epoch waits for it. So, now and then, does a
//! batch that is [far later than usual](crate::hedge).
//!
//! Once two nodes are quiet, nearly half may be. Waiting for each in turn would take seconds, so
//! the next is whichever of several first answers a probe.

use std::error::Error as _;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::{FuturesUnordered, StreamExt};
use reqwest::header::{CONTENT_TYPE, RETRY_AFTER};
use reqwest::{Method, Response, StatusCode};
use tokio::time::{Instant, sleep, timeout};

use crate::nodes::Nodes;
use crate::{Batch, Error, Problem};

const CLUSTER_HEADER: &str = "tidewater-cluster";
const FIRST_BACKOFF: Duration = Duration::from_millis(5);
const LONGEST_BACKOFF: Duration = Duration::from_millis(500);
/// How long even a node that answers probes may keep a request to itself.
const LONGEST_WAIT: Duration = Duration::from_secs(10);
/// How many nodes are probed together. With half of them gone, all these seldom are.
const SCOUTED: usize = 8;

/// A request that is safe to repeat.
pub(crate) struct Call {
    method: Method,
    path: String,
    pub batch: Option<Batch>,
}

/// The end of a call that got no good answer.
pub(crate) struct Failure {
    pub error: Error,
    /// Whether every attempt is known to have had no effect.
    pub harmless: bool,
}

/// An attempt that got no good answer.
struct Miss {
    next: Next,
    harmless: bool,
}

enum Next {
    GiveUp(Error),
    TryAnotherNode(String),
    /// The cluster is overloaded, and asks for a pause of this long.
    SlowDown(String, Duration),
}

/// What a call knows about its attempts so far.
struct History {
    /// Attempts that have been started, and are not known to be harmless.
    in_doubt: usize,
    last_failure: String,
}

impl Call {
    pub fn new(method: Method, path: String) -> Self {
        Self { method, path, batch: None }
    }

    fn is_batch(&self) -> bool {
        self.method == Method::PUT
    }

    fn is_close(&self) -> bool {
        self.method == Method::POST && self.batch.is_none()
    }
}

impl Nodes {
    pub(crate) async fn fetch(&self, call: Call) -> Result<Bytes, Error> {
        self.call(&call, reqwest::Response::bytes).await.map_err(|failure| failure.error)
    }

    /// Makes a call. `read` takes a successful response; if it fails, so does that attempt.
    pub(crate) async fn call<T, F: Future<Output = reqwest::Result<T>>>(
        &self,
        call: &Call,
        read: impl Fn(Response) -> F,
    ) -> Result<T, Failure> {
        let mut history = History { in_doubt: 0, last_failure: "no reply".into() };
        let began = Instant::now();
        let error = match timeout(self.patience, self.persist(call, &read, &mut history)).await {
            Ok(Ok(answer)) => {
                if call.is_batch() {
                    self.hedge.acknowledged(began.elapsed());
                }
                return Ok(answer);
            }
            Ok(Err(error)) => error,
            Err(_) => Error::Unavailable { patience: self.patience, last: history.last_failure },
        };
        Err(Failure { error, harmless: history.in_doubt == 0 })
    }

    async fn persist<T, F: Future<Output = reqwest::Result<T>>>(
        &self,
        call: &Call,
        read: &impl Fn(Response) -> F,
        history: &mut History,
    ) -> Result<T, Error> {
        let mut attempts = FuturesUnordered::new();
        let mut waiting_on = Vec::new();
        let mut node = self.preferred.load(Relaxed);
        let mut backoff = FIRST_BACKOFF;
        loop {
            if !waiting_on.contains(&node) {
                waiting_on.push(node);
                history.in_doubt += 1;
                attempts.push(async move { (node, self.attempt(node, call, read).await) });
            }
            let (replied, result) = tokio::select! {
                Some(reply) = attempts.next() => reply,
                next = self.successor(node, call, &waiting_on) => {
                    node = next;
                    continue;
                }
            };
            waiting_on.retain(|&other| other != replied);
            let miss = match result {
                Ok(answer) => {
                    // Those that were turned to meanwhile may all be dead.
                    self.preferred.store(replied, Relaxed);
                    return Ok(answer);
                }
                Err(miss) => miss,
            };
            history.in_doubt -= usize::from(miss.harmless);
            let (failure, longest) = match miss.next {
                Next::GiveUp(error) => return Err(error),
                Next::SlowDown(failure, pause) => (failure, pause),
                Next::TryAnotherNode(failure) => {
                    node = if replied == node { self.pass_over(node) } else { node };
                    (failure, LONGEST_BACKOFF)
                }
            };
            history.last_failure = failure;
            sleep(backoff.min(longest)).await;
            backoff = (backoff * 3 / 2).min(longest);
        }
    }

    /// The node to try after `node`, which other calls will now prefer too.
    pub(crate) fn pass_over(&self, node: usize) -> usize {
        self.move_on(node, (node + stride(self.urls.len())) % self.urls.len())
    }

    fn move_on(&self, node: usize, next: usize) -> usize {
        // If another call has already moved on, its choice stands.
        let _ = self.preferred.compare_exchange(node, next, Relaxed, Relaxed);
        next
    }

    /// The node to turn to, once `node` has been waited for long enough.
    async fn successor(&self, node: usize, call: &Call, waiting_on: &[usize]) -> usize {
        self.gone_quiet(node, call, waiting_on.len()).await;
        let found = if waiting_on.len() > 1 { self.scout(node, waiting_on).await } else { None };
        found.map_or_else(|| self.pass_over(node), |next| self.move_on(node, next))
    }

    /// The first to show that it is serving, of the next few nodes that have not been tried.
    async fn scout(&self, node: usize, tried: &[usize]) -> Option<usize> {
        let (nodes, stride) = (self.urls.len(), stride(self.urls.len()));
        let ahead = (1..nodes).map(|steps| (node + steps * stride) % nodes);
        let probe = async |other| self.is_serving(other).await.then_some(other);
        let mut probes: FuturesUnordered<_> =
            ahead.filter(|other| !tried.contains(other)).take(SCOUTED).map(probe).collect();
        loop {
            if let serving @ Some(_) = probes.next().await? {
                return serving;
            }
        }
    }

    async fn is_serving(&self, node: usize) -> bool {
        let probe = self.http.get(format!("{}servingz", self.urls[node])).timeout(self.quiet);
        probe.send().await.is_ok_and(|reply| reply.status().is_success())
    }

    /// Returns once it is no longer worth waiting for `node` alone.
    async fn gone_quiet(&self, node: usize, call: &Call, unanswered: usize) {
        // When many nodes are quiet, the whole cluster may be. Do not flood it with copies.
        let restraint = unanswered.min(6) as u32;
        let probing = async {
            let mut pause = self.quiet / 2 * restraint.pow(2);
            loop {
                sleep(pause).await;
                if !self.is_serving(node).await {
                    return;
                }
                pause = (pause * 2).min(Duration::from_secs(1));
            }
        };
        let longest = if call.is_close() { self.quiet * restraint } else { LONGEST_WAIT };
        tokio::select! {
            _ = timeout(longest, probing) => {}
            true = self.deserves_copy(call), if unanswered == 1 && self.urls.len() > 1 => {}
        }
    }

    /// Waits until `call` is late, and says whether another node should then be sent it too.
    async fn deserves_copy(&self, call: &Call) -> bool {
        let Some(late_after) = self.hedge.late_after() else { return false };
        sleep(late_after).await;
        call.is_close() || call.is_batch() && self.hedge.take_copy()
    }

    async fn attempt<T, F: Future<Output = reqwest::Result<T>>>(
        &self,
        node: usize,
        call: &Call,
        read: &impl Fn(Response) -> F,
    ) -> Result<T, Miss> {
        let url = format!("{}{}", self.urls[node], call.path.trim_start_matches('/'));
        let mut request = self.http.request(call.method.clone(), url);
        if let Some(cluster) = self.cluster() {
            request = request.header(CLUSTER_HEADER, cluster);
        }
        if let Some(batch) = &call.batch {
            request = request.header(CONTENT_TYPE, batch.content_type).body(batch.body.clone());
        }
        let response = request.send().await?;
        if let Some(found) = header(&response, CLUSTER_HEADER) {
            let changed = |error| Miss { next: Next::GiveUp(error), harmless: false };
            self.check_cluster(found).map_err(changed)?;
        }
        if response.status().is_success() {
            return Ok(read(response).await?);
        }
        Err(Miss::explained_by(response).await)
    }
}

impl Miss {
    async fn explained_by(response: Response) -> Self {
        let status = response.status();
        let seconds = header(&response, RETRY_AFTER.as_str()).and_then(|text| text.parse().ok());
        let body = response.bytes().await.unwrap_or_default();
        let unexplained = |_| Problem { detail: status.to_string(), ..Problem::default() };
        let problem = serde_json::from_slice(&body).unwrap_or_else(unexplained);
        let problem = Problem { status: status.as_u16(), ..problem };
        let harmless = problem.outcome.as_deref() == Some("refused");
        let next = if status == StatusCode::TOO_MANY_REQUESTS {
            Next::SlowDown(problem.to_string(), Duration::from_secs(seconds.unwrap_or(1).max(1)))
        } else if status.is_server_error() || status == StatusCode::REQUEST_TIMEOUT {
            Next::TryAnotherNode(problem.to_string())
        } else {
            Next::GiveUp(problem.into())
        };
        Self { next, harmless }
    }
}

impl From<reqwest::Error> for Miss {
    fn from(error: reqwest::Error) -> Self {
        let node = error.url().map_or("a node", |url| url.authority());
        let cause = std::iter::successors(error.source(), |&cause| cause.source()).last();
        let failure = format!("{node}: {}", cause.unwrap_or(&error));
        // Without a connection, nothing was sent.
        Self { next: Next::TryAnotherNode(failure), harmless: error.is_connect() }
    }
}

/// How far down the list to move on. Neighbours often fail together, and stepping through them one
/// by one would be slow, and bring every client to the first node beyond. This reaches all in turn.
fn stride(nodes: usize) -> usize {
    let reaches_all =
        |stride: &usize| (1..nodes).all(|step| !(step * stride).is_multiple_of(nodes));
    ((nodes * 3 / 8).max(1)..nodes).find(reaches_all).unwrap_or(1)
}

fn header<'a>(response: &'a Response, name: &str) -> Option<&'a str> {
    response.headers().get(name)?.to_str().ok()
}
