//! Undoing a false leap of the clocks.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_dataflow::{Reads, Scope};
use tidewater_ledger::{Ledger, OWN_TIME_SINCE_FORMAT, TimeStep, Timestamp};
use tidewater_progress::Epoch;
use tokio::time::sleep;
use utoipa::ToSchema;

use super::api::Api;
use crate::job::Snapshot;
use crate::problem::Problem;
use crate::timings::RETRY_AFTER;

/// How often the job is asked once the time is set back. If it never answers, it may have forgotten anything.
const ATTEMPTS: u32 = 20;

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
    let before = Times::read(&api).await?;
    if before.format < OWN_TIME_SINCE_FORMAT {
        return Err(Problem::conflict("the time can be set back once the upgrade has finished"));
    }
    let Some((epoch, closed_at)) = before.last.filter(|_| before.is_ahead) else {
        return Err(Problem::conflict(
            "the last epoch did not close ahead of the clocks; if they are wrong, set them first",
        ));
    };
    let refusal = |until: Timestamp| {
        Problem::conflict(format!(
            "the time is not set back, since sightings and keyed links that lapse before {until} are no \
             longer kept, and would be missing; ask again after that time, or add --allow-loss and send \
             those again"
        ))
    };
    if !allow_loss
        && let Some(until) = forgotten_by_job(&api, (before.set_back, epoch), before.clocks).await?
    {
        return Err(refusal(before.forgotten_until.map_or(until, |it| it.max(until))));
    }

    let step = if allow_loss { TimeStep::SetBack } else { TimeStep::SetBackLosingNothing };
    let step = move |ledger: &mut Ledger, now| ledger.take_time_step(step, now);
    api.gateway.request(move |node, now| node.ask_ledger(step, now)).await?;
    let after = Times::read(&api).await?;
    let Some((last, now)) = after.last.filter(|_| !after.is_ahead) else {
        return Err(refusal(after.forgotten_until.unwrap_or(closed_at)));
    };
    // Other epochs may have closed in between, by the wrong time.
    if !allow_loss && last.0 > epoch.0 + 1 {
        // The client cannot ask again, now that the step is taken.
        let mut found = Some(closed_at);
        for _ in 0..ATTEMPTS {
            match forgotten_by_job(&api, (before.set_back, Epoch(last.0 - 1)), Some(now)).await {
                Ok(answer) => {
                    found = answer;
                    break;
                }
                Err(_) => sleep(RETRY_AFTER).await,
            }
        }
        if let Some(until) = found {
            return Err(Problem::conflict(format!(
                "the time is set back, but sightings and keyed links that have only just arrived, and that \
                 lapse before {until}, may be missing; send those again"
            )));
        }
    }
    Ok(Json(SetBack { epoch: last.0, closed_at: now.to_string() }))
}

/// What the ledger says of the time.
struct Times {
    format: u32,
    clocks: Option<Timestamp>,
    /// The last epoch that has closed, and when it did.
    last: Option<(Epoch, Timestamp)>,
    /// Whether that is well after the clocks.
    is_ahead: bool,
    forgotten_until: Option<Timestamp>,
    /// The last epoch that has set the time back.
    set_back: Epoch,
}

impl Times {
    async fn read(api: &Api) -> Result<Self, Problem> {
        let times = api.gateway.events.read(|node| {
            let state = node.ledger().state();
            Self {
                format: state.format(),
                clocks: state.time(),
                last: state.open_epoch().0.checked_sub(1).map(Epoch).zip(state.last_closed_at()),
                is_ahead: state.has_closed_ahead_of_clocks(),
                forgotten_until: state.forgotten_until(),
                set_back: state.last_set_back().unwrap_or_default(),
            }
        });
        times.await.ok_or_else(Problem::stopping)
    }
}

/// The latest time after the `clocks` at which something was to lapse that the job has forgotten by `epoch`. What it
/// forgot before the time was last `set_back` is of an earlier leap, whose loss was allowed.
async fn forgotten_by_job(
    api: &Api,
    (set_back, epoch): (Epoch, Epoch),
    clocks: Option<Timestamp>,
) -> Result<Option<Timestamp>, Problem> {
    let epoch = api.gateway.view.borrow().latest().max(Some(epoch));
    let snapshot = Snapshot::new(&api.gateway, epoch, Reads::LookUps).await?;
    let times = snapshot.ask_all::<Epoch, Option<i64>>(Scope::FORGOTTEN, &set_back).await?;
    let times = times.into_iter().flatten().map(Timestamp);
    Ok(times.filter(|&it| Some(it) > clocks).max())
}
