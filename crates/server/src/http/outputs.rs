//! Reading a named output: its rows as of an epoch, or what an epoch changed.

use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use axum::http::{HeaderMap, Version, header};
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use tidewater_dataflow::Reads;
use tidewater_progress::Epoch;
use utoipa::IntoParams;

use super::api::Api;
use super::connections::Connection;
use super::downloads::download;
use super::epochs::send_feed;
use super::extract::{Path, Query};
use super::framing::streamed;
use super::oldest_epoch::oldest_on_all_workers;
use super::panics::catch_in_feed;
use crate::job::Snapshot;
use crate::problem::Problem;
use crate::rows::Format;

const ARROW: &str = "application/vnd.apache.arrow.stream";

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Wanted {
    /// An announced epoch. By default, the latest.
    epoch: Option<u64>,
    /// Only the rows that have this value in their first column.
    key: Option<String>,
}

/// Read an output
///
/// Its rows as of one epoch, in no order. They are CSV, unless `Accept` names Arrow's IPC stream.
#[utoipa::path(
    get, path = "/v1/outputs/{name}", operation_id = "export",
    params(("name" = String, Path), Wanted),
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
    Query(Wanted { epoch, key }): Query<Wanted>,
    headers: HeaderMap,
) -> Result<Response, Problem> {
    let output = api.job.output_called(&name)?;
    let accepted = headers.get(header::ACCEPT).and_then(|it| it.to_str().ok()).unwrap_or("");
    let (format, content_type) =
        if accepted.contains(ARROW) { (Format::Arrow, ARROW) } else { (Format::Csv, "text/csv") };
    let snapshot = Snapshot::new(&api.gateway, epoch.map(Epoch), Reads::LookUps);
    let (snapshot, body) = if let Some(key) = key {
        let look_up = output.look_up.as_ref().ok_or_else(|| {
            Problem::bad_request(format!("the output `{name}` takes no `key`; it is read whole"))
        })?;
        let snapshot = snapshot.await?;
        let table = look_up(snapshot.clone(), &key, format).await?;
        (snapshot, download(&api, &connection, table).await?.into_response())
    } else {
        let lease = api.gateway.limits.stream(&connection.holder).await?;
        let snapshot = snapshot.await?;
        let mut pieces = catch_in_feed(|| (output.export)(snapshot.clone(), format))?;
        // The first rows show whether the epoch can be read, while a status can still say so.
        let first = [pieces.try_next().await?, pieces.try_next().await?];
        // They come from one worker, and a busier one keeps fewer of the epochs that are not promised.
        let (epoch, promised) =
            (snapshot.epoch(), api.gateway.view.borrow().horizons.of(Reads::LookUps));
        if epoch < promised && Some(epoch) < oldest_on_all_workers(&snapshot).await {
            return Err(snapshot.forgotten());
        }
        let pieces = stream::iter(first.into_iter().flatten().map(Ok)).chain(pieces).boxed();
        (snapshot, streamed(pieces, lease).into_response())
    };
    let moment = snapshot.moment().await?;
    let headers = [
        ("content-type", content_type.to_owned()),
        ("tidewater-epoch", moment.epoch.to_string()),
        ("tidewater-chain", moment.chain),
    ];
    let closed_at = moment.closed_at.map(|at| [("tidewater-closed-at", at)]);
    Ok((headers, closed_at, body).into_response())
}

/// Read what an epoch changed in an output
///
/// Applied to that output as of the epoch before, the changes give this epoch's.
#[utoipa::path(
    get, path = "/v1/outputs/{name}/changes/{epoch}", operation_id = "get_output_changes",
    params(("name" = String, Path), ("epoch" = u64, Path)),
    responses(
        (status = 200, body = String, content_type = "text/csv"),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn changes(
    State(api): State<Arc<Api>>,
    Extension(connection): Extension<Arc<Connection>>,
    Path((name, epoch)): Path<(String, u64)>,
    version: Version,
) -> Result<Response, Problem> {
    send_feed(&api, &connection, api.job.feed_of(&name)?, epoch, version).await
}
