//! This node's trace of a recent epoch, for `tidewater trace` and the console.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use tidewater_trace::{Recorder, Timeline, Trace};
use utoipa::IntoParams;

use super::api::Api;
use super::extract::{Path, Query};
use crate::problem::Problem;
use crate::threads::on_spare_thread;
use crate::timings::{TRACED_AFTER_END, TRACED_BEFORE_CLOSE, TRACED_FOR_AT_MOST};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Form {
    /// Reply with the JSON that the console draws, in place of the file.
    #[serde(default)]
    timeline: bool,
}

/// Read what this node did for a recent epoch
///
/// The reply is a file for the command `trace`, and its format may change with any release.
#[utoipa::path(
    get, path = "/v1/epochs/{epoch}/trace", operation_id = "get_trace",
    params(("epoch" = u64, Path), Form),
    responses(
        (status = 200, description = "The trace", content_type = "application/octet-stream"),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn read(
    State(api): State<Arc<Api>>,
    Path(epoch): Path<u64>,
    Query(Form { timeline }): Query<Form>,
) -> Result<Response, Problem> {
    let us = api.node;
    let members = api.gateway.events.read(move |node| {
        let mut generations = node.generations_after(None).into_iter().map(|it| it.nodes);
        generations.find(|nodes| nodes.contains(&us)).unwrap_or_default()
    });
    let members = members.await.ok_or_else(Problem::stopping)?;
    let members = members.into_iter().map(|it| it.0.into()).collect();
    let turn = api.trace_turn.clone().lock_owned().await;
    let packed = on_spare_thread(move || {
        let (_turn, (start, end)) = (turn, times_of(epoch, &api.recorder)?);
        let events = api.recorder.during(start..end);
        Some(match timeline {
            true => Json(Timeline::new(epoch, (start, end), &events)).into_response(),
            false => {
                Trace::new(us.0.into(), epoch, members, &events).encode().ok()?.into_response()
            }
        })
    });
    packed.await.map_err(|_| Problem::no_thread())?.ok_or_else(|| {
        Problem::not_found(format!(
            "this node has no trace of epoch {epoch}; ask for one that it has announced lately"
        ))
    })
}

/// When an epoch's trace starts and ends, if its close and its announcement are both on record.
fn times_of(epoch: u64, recorder: &Recorder) -> Option<(u64, u64)> {
    let marks = recorder.marks(epoch);
    let time_of = |label| marks.iter().find(|it| it.label == label).map(|it| it.at);
    let end = time_of("announced")?;
    let [before, after, most] =
        [TRACED_BEFORE_CLOSE, TRACED_AFTER_END, TRACED_FOR_AT_MOST].map(|it| it.as_micros() as u64);
    let start = time_of("closed")?.saturating_sub(before);
    Some((start, (end + after).min(start + most)))
}
