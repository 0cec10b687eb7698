//! Announcements as server-sent events: in order and without gaps, or not at all.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::IntoResponse;
use axum::response::sse::{Event, Sse};
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tidewater_progress::Epoch;
use tokio::time::timeout;
use utoipa::{IntoParams, ToSchema};

use super::{Api, Query};
use crate::gateway::DOUBT_PATIENCE;
use crate::problem::Problem;
use crate::view::{PROMISED_FEED_EPOCHS, View};

/// A client that hears nothing for a few of these can take the node for dead.
const KEEP_ALIVE: Duration = Duration::from_secs(1);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Start {
    /// The first epoch wanted. By default, the latest announced. `Last-Event-ID` overrides it.
    from: Option<u64>,
}

/// An epoch's output is final.
#[derive(Serialize, ToSchema)]
pub(super) struct Announcement {
    /// The cluster's id.
    cluster: String,
    epoch: u64,
    /// A hash of the whole output, in 16 hex digits.
    digest: String,
    /// How many batches the epoch holds.
    batches: u64,
    /// How many rows those hold.
    changes: u64,
    /// How far the loop ran. This alone may differ from node to node.
    iterations: u64,
}

/// Follow announcements
///
/// One event for each epoch, with the epoch as its id. If the stream ends, resume on any node.
#[utoipa::path(
    get, path = "/v1/announcements", operation_id = "follow_announcements",
    params(Start, ("Last-Event-ID" = Option<u64>, Header, description = "The last epoch received")),
    responses(
        (status = 200, body = Announcement, content_type = "text/event-stream"),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn subscribe(
    State(api): State<Arc<Api>>,
    Query(Start { from }): Query<Start>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, Problem> {
    let from = resumed_at(&headers)?.or(from).map(Epoch);
    let (oldest, latest) = api.gateway.settle(from, |view| (view.oldest(), view.latest())).await?;
    let next = from.or(latest).unwrap_or(Epoch(0));
    Problem::check_retained(next, latest, PROMISED_FEED_EPOCHS)?;
    if let Some(oldest) = oldest.filter(|&oldest| next < oldest) {
        return Err(Problem::too_old(next, oldest));
    }
    let subscriber = Subscriber { api, next, content_at: Instant::now() };
    let events = stream::unfold(subscriber, async |mut it| Some((it.next_event().await?, it)));
    // The second header stops proxies from holding events back.
    let headers = [("cache-control", "no-cache"), ("x-accel-buffering", "no")];
    Ok((headers, Sse::new(events.map(Ok::<_, Infallible>))))
}

fn resumed_at(headers: &HeaderMap) -> Result<Option<u64>, Problem> {
    let Some(id) = headers.get("last-event-id").filter(|id| !id.is_empty()) else {
        return Ok(None);
    };
    let next = id.to_str().ok().and_then(|id| id.trim().parse::<u64>().ok()?.checked_add(1));
    next.map(Some).ok_or_else(|| Problem::bad_request("Last-Event-ID must be an epoch's number"))
}

struct Subscriber {
    api: Arc<Api>,
    next: Epoch,
    /// When the node last had an announcement for us, or vouched that there was none.
    content_at: Instant,
}

impl Subscriber {
    /// `None` ends the stream, which sends the client to another node: this one is stopping, has
    /// been cut off, or has dropped the next announcement because the client was too slow.
    async fn next_event(&mut self) -> Option<Event> {
        let mut view = self.api.gateway.view.clone();
        let arrived = |view: &View| view.has_announced(self.next);
        timeout(KEEP_ALIVE, view.wait_for(arrived)).await.ok();
        let (arrived, announcement, doubt) = {
            let view = view.borrow();
            (arrived(&view), view.announcement(self.next), view.health.doubt)
        };
        if arrived || doubt.is_none() {
            self.content_at = Instant::now();
        }
        if *self.api.stopping.borrow() || self.content_at.elapsed() >= DOUBT_PATIENCE {
            return None;
        } else if !arrived {
            return Some(Event::default().comment(""));
        }
        let tidewater_cluster::Announcement { epoch, digest, batches, changes, iterations } =
            announcement?;
        self.next = Epoch(epoch.0 + 1);
        let (cluster, digest) = (self.api.cluster(), format!("{digest:016x}"));
        let data = Announcement { cluster, epoch: epoch.0, digest, batches, changes, iterations };
        Event::default().id(epoch.0.to_string()).json_data(data).ok()
    }
}
