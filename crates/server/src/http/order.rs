//! On a timer, a row that is sent after another was acknowledged wins over it.
//!
//! An epoch's rows have no order, and the job settles their conflicts by [rank](crate::Job::precedence). So a
//! batch is *held* while the open epoch may have a row that outranks one of its own, and joins a later epoch.
//! The timer could have put it there anyway, so the log needs no record of this. See `journal/order-of-rows.md`.

use axum::http::HeaderMap;
use bytes::Bytes;
use tidewater_cluster::ledger::hash_of_contents;
use tidewater_progress::Epoch;
use tokio::time::timeout;

use super::api::Api;
use super::connections::Connection;
use super::holding::as_slow_upload;
use crate::capacity::Lease;
use crate::gateway::overloaded;
use crate::job::{HIGHEST_RANK, compute_in_turn};
use crate::metrics::Until;
use crate::problem::Problem;
use crate::timings::{LONGEST_HOLD, QUEUE_TIMEOUT};

const BEGUN_HEADER: &str = "tidewater-begun";

/// The epoch that was open when the sender began the series of batches that this one is part of.
pub(super) fn begun(headers: &HeaderMap) -> Result<Option<Epoch>, Problem> {
    let Some(value) = headers.get(BEGUN_HEADER) else { return Ok(None) };
    let epoch = value.to_str().ok().and_then(|it| it.parse().ok());
    let epoch = epoch.ok_or_else(|| Problem::bad_request("`Tidewater-Begun` must be an epoch"))?;
    Ok(Some(Epoch(epoch)))
}

/// The epoch that must close before an unpinned batch of these `records` may be submitted, if one must. The
/// batch has to beat only what was acknowledged before its series had `begun`, if that is given.
pub(super) async fn awaited_close(
    api: &Api,
    input: &str,
    records: &Bytes,
    begun: Option<Epoch>,
) -> Result<Option<Epoch>, Problem> {
    let on_timer = api.config.epoch_every.0.is_some();
    let Some(precedence) = api.job.precedence.get(input).filter(|_| on_timer).cloned() else {
        return Ok(None);
    };
    let (secret, open) = {
        let view = api.gateway.view.borrow();
        (view.health.secret, view.open_epoch)
    };
    if begun.is_some_and(|it| it < open) {
        return Ok(None);
    }
    let (rivals, known) = (precedence.rivals.clone(), api.known_ranks.clone());
    let (input, records) = (input.to_owned(), records.clone());
    let least = compute_in_turn(api.gateway.limits.parser().await, move || {
        let (least, greatest) = precedence.ranks(&records).into_inner();
        let is_useful = greatest < HIGHEST_RANK && precedence.rivals.contains(&input);
        if let Some(secret) = secret.filter(|_| is_useful) {
            known.note(&input, hash_of_contents(secret, &records), greatest);
        }
        Ok(least)
    });
    let least = least.await?;
    if least == HIGHEST_RANK {
        return Ok(None);
    }
    // Another node may have acknowledged the rival a moment ago.
    api.gateway.settle(None, |_| ()).await?;
    let known = api.known_ranks.clone();
    let awaited = api.gateway.events.read(move |node| {
        let state = node.ledger().state();
        let open = Some(state.open_epoch()).filter(|&open| begun.is_none_or(|it| it >= open))?;
        known.may_outrank(state.epoch(open)?, &rivals, least).then_some(open)
    });
    awaited.await.ok_or_else(Problem::stopping)
}

/// Holds a batch of so many `bytes` until `epoch` has closed. Meanwhile it counts as a slow upload, so that
/// held batches cannot keep others out.
pub(super) async fn hold(
    api: &Api,
    connection: &Connection,
    bytes: usize,
    epoch: Epoch,
) -> Result<Lease, Problem> {
    let closed = timeout(QUEUE_TIMEOUT, see_closed(api, epoch));
    let held = as_slow_upload(api, connection, (Until::Close, bytes), closed).await;
    let (closed, room) = held.ok_or_else(|| overloaded("uploads"))?;
    closed.unwrap_or_else(|_| {
        Err(Problem::unavailable(format!(
            "this batch must follow the rows of epoch {epoch}, which has not closed; `status` says why"
        )))
    })?;
    Ok(room)
}

/// Closes `epoch` early if the timer is slow.
async fn see_closed(api: &Api, epoch: Epoch) -> Result<(), Problem> {
    let mut view = api.gateway.view.clone();
    let closed = async { view.wait_for(|it| it.open_epoch > epoch).await.map(drop) };
    let is_slow = api.config.epoch_every.0 > Some(LONGEST_HOLD);
    tokio::select! {
        closed = closed => closed.map_err(|_| Problem::stopping()),
        () = tokio::time::sleep(LONGEST_HOLD), if is_slow => {
            let close = api.gateway.request(move |node, now| node.close(epoch, None, now));
            close.await.map(drop)
        }
    }
}
