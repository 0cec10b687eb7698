//! Announcements as server-sent events: in order and without gaps, or not at all.
//!
//! A subscriber that resumes hands back the last [`Chain`] that it was given. It gets no reply until
//! this node has announced that epoch too, and gets events only if the two chains are equal.
//!
//! No stream and no chain leads across the start of a new history.
//!
//! A digest tells whoever knows an epoch's input which rings that touched, and a chain gives its digest
//! away. So a token that may not read gets no digest, and a [keyed](keyed_chain) chain.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Instant;

use axum::Extension;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::IntoResponse;
use axum::response::sse::{Event, Sse};
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tidewater_cluster::{Chain, Node};
use tidewater_dataflow::Reads;
use tidewater_progress::Epoch;
use tokio::time::timeout;
use utoipa::{IntoParams, ToSchema};

use super::api::Api;
use super::caller::{Caller, may_read};
use super::extract::Query;
use crate::gateway::View;
use crate::problem::{Code, Problem};
use crate::timings::{DOUBT_TIMEOUT, KEEP_ALIVE};

/// It stops proxies from holding events back.
pub(super) const UNBUFFERED: [(&str, &str); 1] = [("x-accel-buffering", "no")];

/// Where a stream of events, one for each epoch, is to begin.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Start {
    /// The first epoch wanted. By default, the latest announced. `Last-Event-ID` overrides it.
    from: Option<u64>,
    /// The `chain` of the epoch before `from`. No reply comes until that epoch is announced. Another
    /// chain then gets `409`, and one that is too old to compare `410`. `Last-Event-ID` overrides it.
    after: Option<String>,
}

/// An epoch's output is final.
#[derive(Serialize, ToSchema)]
pub(super) struct Announcement {
    /// The cluster's id.
    cluster: String,
    pub(super) epoch: u64,
    /// When it closed, in RFC 3339. It is null if an earlier release closed it.
    closed_at: Option<String>,
    /// A hash of the whole output, in 16 hex digits. It is empty for a token that may not read.
    digest: String,
    /// A hash of the chain before it and of this epoch's batches and digest, in 16 hex digits. A token
    /// that may not read gets another hash of that.
    chain: String,
    /// How many batches the epoch holds.
    batches: u64,
    /// How many rows those hold.
    changes: u64,
    /// How far the loop ran, in the run that was first to finish.
    iterations: u64,
    /// Whether a `load` was unfinished when the epoch closed, so that the output may hold part of it.
    loading: bool,
    /// Present if it is `loading` only on the word of tokens that may not send to every input.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schema(required = false)]
    narrow_load: bool,
}

/// Follow announcements
///
/// One event for each epoch, with `EPOCH:CHAIN` as its id. If the stream ends, resume on any node.
#[utoipa::path(
    get, path = "/v1/announcements", operation_id = "follow_announcements",
    params(Start, ("Last-Event-ID" = Option<String>, Header, description = "The last id received, or just its epoch")),
    responses(
        (status = 200, body = Announcement, content_type = "text/event-stream"),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn subscribe(
    State(api): State<Arc<Api>>,
    caller: Option<Extension<Arc<Caller>>>,
    Query(start): Query<Start>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, Problem> {
    let mut subscriber = Subscriber::open(api, &start, &headers).await?;
    subscriber.may_read = may_read(caller.as_deref());
    let events = stream::unfold(subscriber, async |mut subscriber| {
        let event = match subscriber.next().await? {
            Some(announcement) => {
                Event::default().id(announcement.id()).json_data(announcement).ok()?
            }
            None => Event::default().comment(""),
        };
        Some((event, subscriber))
    });
    Ok((UNBUFFERED, Sse::new(events.map(Ok::<_, Infallible>))))
}

/// The first epoch wanted, and the chain before it. With a chain there is an epoch, and it is not 0.
type Resumption = (Option<Epoch>, Option<Chain>);

impl Start {
    fn parse(&self) -> Result<Resumption, Problem> {
        let after = self.after.as_deref().map(str::parse).transpose();
        let after = after.map_err(|why| Problem::bad_request(format!("`after`: {why}")))?;
        if after.is_some() && self.from.unwrap_or(0) == 0 {
            let why = "`after` is the chain of the epoch before `from`, which must be 1 or more";
            return Err(Problem::bad_request(why));
        }
        Ok((self.from.map(Epoch), after))
    }
}

fn resumed_at(headers: &HeaderMap) -> Result<Option<Resumption>, Problem> {
    let Some(id) = headers.get("last-event-id").filter(|id| !id.is_empty()) else {
        return Ok(None);
    };
    let parse = |id: &str| {
        let (epoch, chain) = id.split_once(':').map_or((id, None), |it| (it.0, Some(it.1)));
        let next = Epoch(epoch.parse::<u64>().ok()?.checked_add(1)?);
        Some((Some(next), chain.map(str::parse).transpose().ok()?))
    };
    let resumption = id.to_str().ok().map(str::trim).and_then(parse);
    let why = "Last-Event-ID must be an event's id, or an epoch's number";
    resumption.map(Some).ok_or_else(|| Problem::bad_request(why))
}

/// Waits until `epoch` is announced, and succeeds only if its chain is `theirs`. The wait has no end
/// while the node is sound, since a restored cluster may yet be sent the same batches again.
async fn compare(api: &Api, epoch: Epoch, theirs: Chain) -> Result<(), Problem> {
    let (mut view, mut stopping) = (api.gateway.view.clone(), api.stopping.clone());
    let announced = |view: &View| {
        view.has_announced(epoch).then(|| (view.announcement(epoch), view.health.history_since))
    };
    let (retained, history_since) = loop {
        if let Some(found) = api.gateway.settle(Some(epoch), announced).await? {
            break found;
        }
        let has_news = |view: &View| view.has_announced(epoch) || view.health.doubt.is_some();
        tokio::select! {
            true = async { view.wait_for(has_news).await.is_ok() } => {}
            _ = stopping.wait_for(|&stopping| stopping) => return Err(Problem::stopping()),
        }
    };
    match retained.map(|announcement| announcement.chain) {
        _ if epoch < history_since => Err(Problem::new_history(history_since)),
        Some(ours) if ours == theirs || keyed_chain(api, ours) == Some(theirs) => Ok(()),
        Some(_) => Err(Problem::new(
            Code::HistoryChanged,
            format!(
                "epoch {epoch} does not have the chain {theirs} here, so this cluster's history \
                 is not the one that you followed; it may have been restored from a copy. Discard \
                 what you took from it since that copy, and start again"
            ),
        )),
        None => Err(Problem::gone(format!(
            "epoch {epoch} is no longer retained, so its chain cannot be compared"
        ))),
    }
}

/// What a token that may not read is told for `chain`. Every node, and every successor of the cluster, has the
/// same key.
pub(super) fn keyed_chain(api: &Api, chain: Chain) -> Option<Chain> {
    let secret = api.gateway.view.borrow().health.secret?;
    hex::encode(&Sha256::digest(format!("chain {secret} {chain}"))[..8]).parse().ok()
}

impl Announcement {
    /// That of its event.
    pub(super) fn id(&self) -> String {
        format!("{}:{}", self.epoch, self.chain)
    }
}

pub(super) struct Subscriber {
    api: Arc<Api>,
    /// The earliest epoch that the client is known to hold, or else its first.
    first_heard: Epoch,
    next: Epoch,
    /// When the node last had an announcement for us, or vouched that there was none.
    content_at: Instant,
    may_read: bool,
}

impl Subscriber {
    pub(super) async fn open(
        api: Arc<Api>,
        start: &Start,
        headers: &HeaderMap,
    ) -> Result<Self, Problem> {
        let (from, after) = resumed_at(headers)?.map_or_else(|| start.parse(), Ok)?;
        if let Some((epoch, chain)) = from.zip(after) {
            compare(&api, Epoch(epoch.0 - 1), chain).await?;
        }
        let oldest = |view: &View| {
            view.horizons.at_best(Reads::Feeds).max(view.oldest().unwrap_or_default())
        };
        let latest = |view: &View| view.latest().unwrap_or_default().max(view.health.history_since);
        let (oldest, latest) =
            api.gateway.settle(from, |view| (oldest(view), latest(view))).await?;
        let next = from.unwrap_or(latest);
        Problem::check_retained(next, oldest)?;
        let first_heard = Epoch(next.0 - u64::from(after.is_some()));
        Ok(Self { api, first_heard, next, content_at: Instant::now(), may_read: true })
    }

    /// Whether its next epoch has been announced.
    pub(super) fn has_news(&self) -> bool {
        self.api.gateway.view.borrow().has_announced(self.next)
    }

    /// The next announcement, or `Some(None)` if there has been none for a while.
    ///
    /// `None` ends the stream, which sends the client to another node: this one is stopping, has
    /// been cut off, or has dropped the next announcement because the client was too slow. It also ends
    /// where its history does, and the client is told why when it resumes.
    pub(super) async fn next(&mut self) -> Option<Option<Announcement>> {
        let mut view = self.api.gateway.view.clone();
        let arrived = |view: &View| view.has_announced(self.next);
        timeout(KEEP_ALIVE, view.wait_for(arrived)).await.ok();
        let (arrived, announcement, closed_at, loading, doubt) = {
            let view = view.borrow();
            if self.first_heard < self.next && self.next == view.health.history_since {
                return None;
            }
            (
                arrived(&view),
                view.announcement(self.next),
                view.closed_at(self.next),
                view.is_loading(self.next),
                view.health.doubt,
            )
        };
        if arrived || doubt.is_none() {
            self.content_at = Instant::now();
        }
        if *self.api.stopping.borrow() || self.content_at.elapsed() >= DOUBT_TIMEOUT {
            return None;
        } else if !arrived {
            return Some(None);
        }
        let tidewater_cluster::Announcement {
            epoch,
            digest,
            chain,
            batches,
            changes,
            iterations,
            ..
        } = announcement?;
        let is_narrow = move |node: &Node| node.ledger().state().was_narrowly_loading(epoch);
        let narrow_load = loading && self.api.gateway.events.read(is_narrow).await?;
        self.next = Epoch(epoch.0 + 1);
        let (digest, chain) = match self.may_read {
            true => (format!("{digest:016x}"), chain),
            false => (String::new(), keyed_chain(&self.api, chain)?),
        };
        let (cluster, epoch, chain) = (self.api.cluster(), epoch.0, chain.to_string());
        Some(Some(Announcement {
            cluster,
            epoch,
            closed_at,
            digest,
            chain,
            batches,
            changes,
            iterations,
            loading,
            narrow_load,
        }))
    }
}
