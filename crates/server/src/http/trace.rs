//! This node's trace of a recent epoch, for `tidewater trace`.

use std::sync::Arc;

use axum::extract::State;
use tidewater_trace::Trace;

use super::api::Api;
use super::extract::Path;
use crate::problem::Problem;
use crate::threads::on_spare_thread;
use crate::timings::{TRACED_AFTER_END, TRACED_BEFORE_CLOSE, TRACED_FOR_AT_MOST};

/// Read what this node did for a recent epoch
///
/// The reply is a file for the command `trace`, and its format may change with any release.
#[utoipa::path(
    get, path = "/v1/epochs/{epoch}/trace", operation_id = "get_trace",
    params(("epoch" = u64, Path)),
    responses(
        (status = 200, description = "The trace", content_type = "application/octet-stream"),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn read(
    State(api): State<Arc<Api>>,
    Path(epoch): Path<u64>,
) -> Result<Vec<u8>, Problem> {
    let us = api.node;
    let members = api.gateway.events.read(move |node| {
        let mut generations = node.generations_after(None).into_iter().map(|it| it.nodes);
        generations.find(|nodes| nodes.contains(&us)).unwrap_or_default()
    });
    let members = members.await.ok_or_else(Problem::stopping)?;
    let members = members.into_iter().map(|it| it.0.into()).collect();
    let turn = api.trace_turn.clone().lock_owned().await;
    let packed = on_spare_thread(move || {
        let (_turn, recorder) = (turn, &api.recorder);
        let marks = recorder.marks(epoch);
        let time_of = |label| marks.iter().find(|it| it.label == label).map(|it| it.at);
        let end = time_of("announced")?.max(time_of("complete").unwrap_or(0));
        let [before, after, most] = [TRACED_BEFORE_CLOSE, TRACED_AFTER_END, TRACED_FOR_AT_MOST]
            .map(|it| it.as_micros() as u64);
        let start = time_of("closed")?.saturating_sub(before);
        let events = recorder.during(start..(end + after).min(start + most));
        Trace::new(us.0.into(), epoch, members, &events).encode().ok()
    });
    packed.await.map_err(|_| Problem::no_thread())?.ok_or_else(|| {
        Problem::not_found(format!(
            "this node has no trace of epoch {epoch}; ask for one that it has announced lately"
        ))
    })
}
