//! Undoing a false leap of the clocks.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use serde::Serialize;
use tidewater_ledger::{LEAPS_SINCE_FORMAT, Ledger, TimeStep};
use utoipa::ToSchema;

use super::api::Api;
use crate::problem::Problem;

/// The time is that of the clocks again.
#[derive(Serialize, ToSchema)]
pub(super) struct SetBack {
    /// The last epoch that has closed.
    epoch: u64,
    closed_at: String,
}

/// Set the time back
///
/// After a false leap, set the nodes' clocks right, and then call this. It closes the open epoch at their time,
/// though the last one closed later. The sightings that the leap has lapsed are then in force again.
#[utoipa::path(
    post, path = "/v1/clocks/set-back", operation_id = "set_time_back",
    responses(
        (status = 200, body = SetBack),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn set_back(State(api): State<Arc<Api>>) -> Result<Json<SetBack>, Problem> {
    api.gateway.refresh().await?;
    let objection = api.gateway.events.read(|node| {
        let state = node.ledger().state();
        if state.format() < LEAPS_SINCE_FORMAT {
            Some("the time can be set back once the upgrade has finished")
        } else {
            (!state.has_closed_ahead_of_clocks()).then_some(
                "the last epoch did not close ahead of the clocks; if they are wrong, set them first",
            )
        }
    });
    if let Some(why) = objection.await.ok_or_else(Problem::stopping)? {
        return Err(Problem::conflict(why));
    }
    let step = |ledger: &mut Ledger, now| ledger.take_time_step(TimeStep::SetBack, now);
    api.gateway.request(move |node, now| node.ask_ledger(step, now)).await?;
    let last = api.gateway.events.read(|node| {
        let state = node.ledger().state();
        let closed_at = state.last_closed_at()?.to_string();
        Some(SetBack { epoch: state.open_epoch().0 - 1, closed_at })
    });
    Ok(Json(last.await.flatten().ok_or_else(Problem::stopping)?))
}
