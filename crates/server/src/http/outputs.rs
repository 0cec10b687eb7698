//! Reading one whole output as of an epoch. It is streamed, so it may have any size.

use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use tidewater_dataflow::Reads;
use tidewater_progress::Epoch;
use utoipa::IntoParams;

use super::api::Api;
use super::connections::Connection;
use super::extract::{Path, Query};
use super::framing::streamed;
use super::panics::catch_in_feed;
use crate::job::Snapshot;
use crate::problem::Problem;
use crate::rows::Format;

const ARROW: &str = "application/vnd.apache.arrow.stream";

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct When {
    /// An announced epoch. By default, the latest.
    epoch: Option<u64>,
}

/// Export a whole output
///
/// Its rows as of one epoch, in no order. They are CSV, unless `Accept` names Arrow's IPC stream.
#[utoipa::path(
    get, path = "/v1/outputs/{name}", operation_id = "export",
    params(("name" = String, Path), When),
    responses(
        (
            status = 200,
            content((String = "text/csv"), (Vec<u8> = "application/vnd.apache.arrow.stream")),
            headers(
                ("Tidewater-Epoch" = u64),
                ("Tidewater-Chain" = String),
                ("Tidewater-Closed-At" = String),
            ),
        ),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn export(
    State(api): State<Arc<Api>>,
    Extension(connection): Extension<Arc<Connection>>,
    Path(name): Path<String>,
    Query(When { epoch }): Query<When>,
    headers: HeaderMap,
) -> Result<Response, Problem> {
    let export = api.job.exports.get(&name).ok_or_else(|| {
        let names = Vec::from_iter(api.job.exports.keys().map(|name| format!("`{name}`")));
        let names = if names.is_empty() { "none".to_owned() } else { names.join(", ") };
        Problem::not_found(format!("this job has no output `{name}` to export; it has {names}"))
    })?;
    let accepted = headers.get(header::ACCEPT).and_then(|it| it.to_str().ok()).unwrap_or("");
    let (format, content_type) =
        if accepted.contains(ARROW) { (Format::Arrow, ARROW) } else { (Format::Csv, "text/csv") };
    let lease = api.gateway.limits.stream(&connection.holder).await?;
    let snapshot = Snapshot::new(&api.gateway, epoch.map(Epoch), Reads::LookUps).await?;
    let mut pieces = catch_in_feed(|| export(snapshot.clone(), format))?;
    // The first rows show whether the epoch can be read, while a status can still say so.
    let first = [pieces.try_next().await?, pieces.try_next().await?];
    let moment = snapshot.moment().await?;
    let headers = [
        ("content-type", content_type.to_owned()),
        ("tidewater-epoch", moment.epoch.to_string()),
        ("tidewater-chain", moment.chain),
    ];
    let closed_at = moment.closed_at.map(|at| [("tidewater-closed-at", at)]);
    let pieces = stream::iter(first.into_iter().flatten().map(Ok)).chain(pieces).boxed();
    Ok((headers, closed_at, streamed(pieces, lease)).into_response())
}
