//! A request that is safe to repeat, and one attempt at it on one node.

use std::error::Error as _;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use reqwest::header::{ACCEPT, CONTENT_TYPE, TRANSFER_ENCODING};
use reqwest::{Method, RequestBuilder, Response, StatusCode};

use crate::batch::Batch;
use crate::error::{Error, Problem};
use crate::nodes::{BUSY_HEADER, CLUSTER_HEADER, MEMBERSHIP_HEADER, Nodes};
use crate::timings::RETRY_AFTER;
use crate::window::Slot;

const BEGUN_HEADER: &str = "tidewater-begun";
/// A smaller body costs little more to send than to ask about.
const LARGE_BYTES: usize = 64 << 10;

pub(crate) struct Call<'a> {
    pub path: String,
    pub kind: Kind<'a>,
}

pub(crate) enum Kind<'a> {
    Read,
    /// A read that asks for a certain form of reply.
    ReadAs {
        accept: &'static str,
    },
    /// A read whose reply may be of any length, and so is handed over unread.
    Stream {
        accept: &'static str,
    },
    /// A close or a bookmark: a write with no body, which costs one commit.
    Commit,
    Post(Batch),
    Put {
        batch: &'a Batch,
        producer: &'a str,
        slot: &'a Slot<'a>,
    },
}

/// An attempt that got no good answer.
pub(crate) struct Miss {
    pub next: Next,
    /// Whether it is known to have had no effect.
    pub harmless: bool,
}

pub(crate) enum Next {
    GiveUp(Error),
    TryAnotherNode(String),
    /// A `429`. A node that `is_busy` is working through earlier input; any other is merely full.
    SlowDown {
        why: String,
        pause: Duration,
        is_busy: bool,
    },
}

impl Call<'_> {
    pub fn read(path: &str) -> Self {
        Self { path: path.to_owned(), kind: Kind::Read }
    }

    pub fn slot(&self) -> Option<&Slot<'_>> {
        if let Kind::Put { slot, .. } = self.kind { Some(slot) } else { None }
    }

    pub fn is_input(&self) -> bool {
        matches!(self.kind, Kind::Put { .. } | Kind::Commit)
    }

    pub fn is_large_batch(&self) -> bool {
        matches!(self.kind, Kind::Put { batch, .. } if batch.body.len() >= LARGE_BYTES)
    }

    /// Sends the request to `node`. A large batch that is likely to be refused is offered first.
    pub async fn send(&self, nodes: &Nodes, node: usize, is_retry: bool) -> Result<Response, Miss> {
        let request = |method| nodes.request(node, method, &self.path);
        let with = |method, batch: &Batch| {
            request(method).header(CONTENT_TYPE, batch.content_type).body(batch.body.clone())
        };
        let request = match self.kind {
            Kind::Read => request(Method::GET),
            Kind::ReadAs { accept } | Kind::Stream { accept } => {
                request(Method::GET).header(ACCEPT, accept)
            }
            Kind::Commit => request(Method::POST),
            Kind::Post(ref json) => with(Method::POST, json),
            Kind::Put { batch, producer, slot } => {
                if self.is_large_batch() && (is_retry || slot.is_congested()) {
                    offer(nodes, node, &self.path, producer, batch).await?;
                }
                let begun = batch.begun.into_iter();
                begun.fold(with(Method::PUT, batch), |put, it| put.header(BEGUN_HEADER, it))
            }
        };
        exchange(nodes, request).await
    }
}

/// Fails if `node` would not take `batch` now. Any objection that lasts is left for the `PUT` to meet.
async fn offer(
    nodes: &Nodes,
    node: usize,
    path: &str,
    producer: &str,
    batch: &Batch,
) -> Result<(), Miss> {
    let query = [("producer", producer), ("bytes", &batch.body.len().to_string()), ("path", path)];
    match exchange(nodes, nodes.request(node, Method::GET, "/v1/admission").query(&query)).await {
        Ok(_) | Err(Miss { next: Next::GiveUp(_), .. }) => Ok(()),
        Err(miss) => Err(Miss { harmless: true, ..miss }),
    }
}

async fn exchange(nodes: &Nodes, request: RequestBuilder) -> Result<Response, Miss> {
    let response = request.send().await?;
    if let Some(found) = header(&response, CLUSTER_HEADER) {
        let changed = |error| Miss { next: Next::GiveUp(error), harmless: false };
        nodes.check_cluster(found).map_err(changed)?;
        let version = header(&response, MEMBERSHIP_HEADER).and_then(|text| text.parse().ok());
        nodes.membership.fetch_max(version.unwrap_or(0), Relaxed);
    }
    if response.status().is_success() {
        Ok(response)
    } else {
        Err(Miss::explained_by(response).await)
    }
}

/// Whether HTTP itself would show that this reply was cut off.
pub(crate) fn has_marked_end(response: &Response) -> bool {
    response.content_length().is_some() || response.headers().contains_key(TRANSFER_ENCODING)
}

/// Such a body marks its own end.
pub(crate) fn is_json_object(body: &[u8]) -> bool {
    serde_json::from_slice::<serde_json::Map<_, _>>(body).is_ok()
}

impl Miss {
    pub fn cut_off() -> Self {
        let why = "the reply was cut off, or does not show where it ends".to_owned();
        Self { next: Next::TryAnotherNode(why), harmless: false }
    }

    async fn explained_by(response: Response) -> Self {
        let (status, is_busy) = (response.status(), response.headers().contains_key(BUSY_HEADER));
        let seconds = header(&response, "retry-after").and_then(|text| text.parse().ok());
        let has_marked_end = has_marked_end(&response);
        // Without its code, a refusal could be mistaken for another. The next node will say it again.
        let body = match response.bytes().await {
            Ok(body) if has_marked_end || is_json_object(&body) => body,
            _ => return Self::cut_off(),
        };
        let unexplained = |_| Problem { detail: status.to_string(), ..Problem::default() };
        let problem = serde_json::from_slice(&body).unwrap_or_else(unexplained);
        let problem = Problem { status: status.as_u16(), ..problem };
        let harmless = problem.outcome.as_deref() == Some("refused");
        let next = if status == StatusCode::TOO_MANY_REQUESTS {
            let pause = Duration::from_secs(seconds.map_or(0, u32::into)).max(RETRY_AFTER);
            Next::SlowDown { why: problem.to_string(), pause, is_busy }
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

pub(crate) fn header<'a>(response: &'a Response, name: &str) -> Option<&'a str> {
    response.headers().get(name)?.to_str().ok()
}
