//! Closing an epoch, and reading what it changed.

use axum::Json;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_cluster::{Part, Reply};
use tidewater_progress::Epoch;
use tokio::sync::OwnedSemaphorePermit;
use utoipa::{IntoParams, ToSchema};

use super::{Path, Problem, Query};
use crate::view::FEED_EPOCHS;
use crate::{Snapshot, Workers};

const MAX_PARTS: u32 = 4096;

/// A misspelt `part` would close the epoch on the other producers, so unknown parameters are refused.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct Vote {
    /// `I/K`: producer `I`, from 0, is done. The epoch closes when all `K` are.
    part: Option<String>,
}

/// The close, or the vote for it, is saved.
#[derive(Serialize, ToSchema)]
pub(super) struct Closing {
    epoch: u64,
    /// False while the votes of other parts are missing.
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
    State(Workers(api)): State<Workers>,
    Path(epoch): Path<u64>,
    Query(Vote { part }): Query<Vote>,
) -> Result<Json<Closing>, Problem> {
    let part = part.as_deref().map(parse_part).transpose()?;
    match api.request(move |node, now| node.close(Epoch(epoch), part, now)).await? {
        Reply::Closed(closed) => Ok(Json(Closing { epoch, closed })),
        other => unreachable!("a close was answered with {other:?}"),
    }
}

fn parse_part(text: &str) -> Result<Part, Problem> {
    let parse =
        |(index, of): (&str, &str)| Some(Part { index: index.parse().ok()?, of: of.parse().ok()? });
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
    State(Workers(api)): State<Workers>,
    Path(epoch): Path<u64>,
) -> Result<impl IntoResponse, Problem> {
    let feed = api.job.feed.clone().ok_or_else(|| Problem::not_found("this job has no feed"))?;
    let snapshot = Snapshot::new(&api, Some(Epoch(epoch)), FEED_EPOCHS).await?;
    let _turn = api.limits.feed().await?;
    // Writing out millions of rows would hold up announcements that share a thread with it.
    let write = move || tokio::runtime::Handle::current().block_on(feed(snapshot));
    let csv = tokio::task::spawn_blocking(write).await.map_err(|_| Problem::stopping())??;
    let download = Download { _room: api.limits.download(csv.len())?, csv };
    Ok(([(header::CONTENT_TYPE, "text/csv")], Bytes::from_owner(download)))
}

/// A reply, and its share of the node's room for them.
struct Download {
    csv: Vec<u8>,
    _room: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Download {
    fn as_ref(&self) -> &[u8] {
        &self.csv
    }
}
