//! Undoing a false leap of the clocks.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_ledger::{Ledger, OWN_TIME_SINCE_FORMAT, TimeStep};
use utoipa::ToSchema;

use super::api::Api;
use crate::problem::Problem;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Consent {
    /// Set the time back even if what the leap has lapsed is no longer kept, and must be sent again.
    #[serde(default)]
    allow_loss: bool,
}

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
/// though the last one closed later. The sightings that the leap has lapsed are then in force again. If they
/// are no longer kept, it gives `409`.
#[utoipa::path(
    post, path = "/v1/clocks/set-back", operation_id = "set_time_back", request_body = Option<Consent>,
    responses(
        (status = 200, body = SetBack),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn set_back(
    State(api): State<Arc<Api>>,
    body: Bytes,
) -> Result<Json<SetBack>, Problem> {
    let json = if body.is_empty() { b"{}" } else { &body[..] };
    let Consent { allow_loss } = serde_json::from_slice(json).map_err(|error| {
        Problem::bad_request(format!("this is no request to set the time back: {error}"))
    })?;
    api.gateway.refresh().await?;
    let objection = api.gateway.events.read(|node| {
        let state = node.ledger().state();
        if state.format() < OWN_TIME_SINCE_FORMAT {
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
    let step = if allow_loss { TimeStep::SetBack } else { TimeStep::SetBackLosingNothing };
    let step = move |ledger: &mut Ledger, now| ledger.take_time_step(step, now);
    api.gateway.request(move |node, now| node.ask_ledger(step, now)).await?;
    let last = api.gateway.events.read(|node| {
        let state = node.ledger().state();
        let closed_at = state.last_closed_at()?;
        if !state.has_closed_ahead_of_clocks() {
            return Some(Ok(SetBack { epoch: state.open_epoch().0 - 1, closed_at: closed_at.to_string() }));
        }
        let until = state.forgotten_until().unwrap_or(closed_at);
        Some(Err(Problem::conflict(format!(
            "the time is not set back, since sightings and keyed links that lapse before {until} are no \
             longer kept, and would be missing; ask again after that time, or add --allow-loss and send \
             those again"
        ))))
    });
    last.await.flatten().ok_or_else(Problem::stopping)?.map(Json)
}
