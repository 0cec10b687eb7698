//! Closing an epoch, and reading what it changed.

use std::sync::Arc;

use axum::extract::State;
use axum::http::{Version, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidewater_cluster::ledger::{self, After, CloseAt, Ledger};
use tidewater_cluster::{Node, Part, Reply};
use tidewater_dataflow::Reads;
use tidewater_progress::Epoch;
use tidewater_trace::{Event, Kind};
use utoipa::{IntoParams, ToSchema};

use super::api::Api;
use super::connections::Connection;
use super::downloads::{download, held};
use super::extract::{Path, Query};
use super::framing::{self, has_chunks};
use super::panics::catch_in_feed;
use super::resending;
use crate::job::{Feed, Snapshot};
use crate::problem::Problem;

const MAX_PARTS: u32 = 4096;
/// A feed up to this size is gathered before any of it is sent. A longer one is streamed.
const WHOLE_FEED_BYTES: usize = 32 << 20;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Vote {
    /// `I/K`: producer `I`, from 0, is done. The epoch closes when all `K` are.
    part: Option<String>,
    /// `INPUT/PRODUCER/N`: the request counts only once the epoch holds `N` of that producer's
    /// batches. So it may be sent along with the last of them, not after its acknowledgement.
    after: Option<String>,
    /// The epoch's `closed_at`, in RFC 3339, to replay history. From then on every close needs `at`,
    /// until one says `now`.
    at: Option<String>,
    /// Gives `409` if a producer's vote waits, which the close would otherwise override.
    #[serde(default)]
    unless_voted: bool,
    /// Closes an epoch that a salvage has reopened, though some of its batches have not been sent again.
    #[serde(default)]
    without_missing: bool,
}

/// The close, or the vote for it, is saved.
#[derive(Serialize, ToSchema)]
pub(super) struct Closing {
    epoch: u64,
    /// False while other votes, or the batches named by `after`, are missing.
    closed: bool,
}

/// Close an epoch
///
/// Fixes its contents for good. Safe to repeat.
#[utoipa::path(
    post, path = "/v1/epochs/{epoch}/close", operation_id = "close_epoch",
    params(("epoch" = u64, Path), Vote),
    responses(
        (status = 200, body = Closing),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn close(
    State(api): State<Arc<Api>>,
    Path(epoch): Path<u64>,
    Query(Vote { part, after, at, unless_voted, without_missing }): Query<Vote>,
) -> Result<Json<Closing>, Problem> {
    let part = part.as_deref().map(parse_part).transpose()?;
    let vote = after.as_deref().map(parse_after).transpose()?.map(ledger::Vote::After);
    let part = match vote {
        None => part,
        Some(vote) => Some(Part { vote, ..part.unwrap_or(Part { index: 0, of: 1, vote }) }),
    };
    let at = at.map(|text| parse_at(&text, &api)).transpose()?;
    if !without_missing {
        let may_be_early = vote.is_some() || part.is_some_and(|it| it.of > 1);
        resending::check_whole(&api, Epoch(epoch), may_be_early).await?;
    }
    if unless_voted {
        if part.is_some() {
            return Err(Problem::bad_request(
                "`unless_voted` goes with neither `part` nor `after`",
            ));
        }
        // Before format 17, this node's own state must show the vote.
        api.gateway.refresh().await?;
        let close = move |ledger: &mut Ledger, now| ledger.close_unvoted(Epoch(epoch), at, now);
        api.gateway.request(move |node, now| node.ask_ledger(close, now)).await?;
        return Ok(Json(Closing { epoch, closed: true }));
    }
    let close = move |node: &mut Node, now| match at {
        Some(at) => node.close_at(Epoch(epoch), part, at, now),
        None => node.close(Epoch(epoch), part, now),
    };
    api.recorder.add(Event { epoch, ..api.recorder.begin(Kind::Request, "close") });
    match api.gateway.request(close).await? {
        Reply::Closed(closed) => Ok(Json(Closing { epoch, closed })),
        other => unreachable!("a close was answered with {other:?}"),
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Time {
    /// As in the request to close.
    at: Option<String>,
}

/// The open epoch, which could close at that time.
#[derive(Serialize, ToSchema)]
pub(super) struct Closable {
    epoch: u64,
}

/// Ask whether the open epoch could close at a time
///
/// Answers as a close would, and closes nothing. Ask before sending rows that are meant for that time.
#[utoipa::path(
    get, path = "/v1/closing", operation_id = "ask_closing", params(Time),
    responses(
        (status = 200, body = Closable),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn ask(
    State(api): State<Arc<Api>>,
    Query(Time { at }): Query<Time>,
) -> Result<Json<Closable>, Problem> {
    let at = at.map(|text| parse_at(&text, &api)).transpose()?;
    api.gateway.refresh().await?;
    let answer = api.gateway.events.read(move |node| {
        let state = node.ledger().state();
        state.check_close_at(at).map(|()| Closable { epoch: state.open_epoch().0 })
    });
    let closable =
        answer.await.ok_or_else(Problem::stopping)?.map_err(tidewater_cluster::Failure::Ledger)?;
    Ok(Json(closable))
}

fn parse_at(text: &str, api: &Api) -> Result<CloseAt, Problem> {
    match text.parse() {
        Err(why) => Err(Problem::bad_request(format!("`at`: {why}; in a URL, write `+` as `%2B`"))),
        Ok(CloseAt::Time(_)) if api.config.epoch_every.0.is_some() => Err(Problem::conflict(
            "this cluster closes epochs on a timer, at the time of its clocks; to replay history, \
             use one with manual epochs",
        )),
        Ok(at) => Ok(at),
    }
}

fn parse_after(text: &str) -> Result<After, Problem> {
    let parse = || {
        let (input, rest) = text.split_once('/')?;
        let (producer, batches) = rest.rsplit_once('/')?;
        Some(After::new(input, producer, batches.parse().ok()?))
    };
    parse().ok_or_else(|| Problem::bad_request("`after` must be INPUT/PRODUCER/N, for N batches"))
}

fn parse_part(text: &str) -> Result<Part, Problem> {
    let parse = |(index, of): (&str, &str)| {
        Some(Part { index: index.parse().ok()?, of: of.parse().ok()?, vote: ledger::Vote::Now })
    };
    let part = text.split_once('/').and_then(parse);
    part.filter(|part| part.index < part.of && part.of <= MAX_PARTS).ok_or_else(|| {
        Problem::bad_request(format!("`part` must be I/K, with 0 <= I < K <= {MAX_PARTS}"))
    })
}

/// Read an epoch's changes
///
/// Applied to the output of the epoch before, they give this one's.
#[utoipa::path(
    get, path = "/v1/epochs/{epoch}/changes", operation_id = "get_changes",
    params(("epoch" = u64, Path)),
    responses(
        (status = 200, body = String, content_type = "text/csv"),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn changes(
    State(api): State<Arc<Api>>,
    Extension(connection): Extension<Arc<Connection>>,
    Path(epoch): Path<u64>,
    version: Version,
) -> Result<Response, Problem> {
    let feed = api.job.feed.as_ref().ok_or_else(|| Problem::not_found("this job has no feed"))?;
    send_feed(&api, &connection, feed, epoch, version).await
}

pub(super) async fn send_feed(
    api: &Api,
    connection: &Connection,
    feed: &Feed,
    epoch: u64,
    version: Version,
) -> Result<Response, Problem> {
    let snapshot = Snapshot::new(&api.gateway, Some(Epoch(epoch)), Reads::Feeds).await?;
    let (limits, reader) = (&api.gateway.limits, &connection.holder);
    let turn = limits.feed().await?;
    let begin = || catch_in_feed(|| feed(snapshot.clone()));
    let (mut pieces, mut csv) = (begin()?, Vec::new());
    let content_type = [(header::CONTENT_TYPE, "text/csv")];
    while csv.len() < WHOLE_FEED_BYTES {
        let Some(piece) = pieces.try_next().await? else {
            return Ok((content_type, download(api, connection, csv).await?).into_response());
        };
        csv.extend_from_slice(&piece);
    }
    let lease = limits.stream(reader).await?;
    lease.set_waiting(false);
    if !has_chunks(version) {
        let gathered = std::mem::take(&mut csv).len() as u64;
        drop(turn);
        let bytes = gathered + framing::measure(pieces).await?;
        let body = framing::streamed(framing::exactly(bytes, begin()?).boxed(), lease);
        return Ok((content_type, [(header::CONTENT_LENGTH, bytes)], body).into_response());
    }
    let start = stream::iter([Ok(held(api, connection, csv).await?)]);
    let pieces = start.chain(pieces.map_ok(Bytes::from)).boxed();
    Ok((content_type, framing::streamed(pieces, lease)).into_response())
}
