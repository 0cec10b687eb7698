//! Keeps a restored or salvaged cluster from taking contradicting rows in another order than the old one did.
//!
//! Pinned batches give the old result in whatever order they come, and one that is too late is refused. So the
//! invariant is that no row that [can lose](crate::Job::precedence) is taken unless it and all its rivals are pinned.

use bytes::Bytes;
use tidewater_cluster::ledger::{Ledger, ResentOrder, State};
use tidewater_progress::Epoch;

use super::api::Api;
use super::resending;
use crate::job::{HIGHEST_RANK, compute_in_turn};
use crate::problem::{Code, Problem};

const TRUST: &str = "once all has been resent, or if the senders keep the old order themselves, run `trust-order` (see docs/backups.md)";

/// Whether no batch needs the check.
pub(super) fn is_over(state: &State) -> bool {
    ResentOrder::of(state.bookmarks()).is_none()
}

/// What this node knows of the check, unless there is none.
async fn state(api: &Api) -> Option<(ResentOrder, u64)> {
    api.gateway.events.read(|node| ResentOrder::of(node.ledger().state().bookmarks())).await?
}

/// Fails if a batch of these `records`, which may be pinned to an `epoch`, could get another place than it had.
pub(super) async fn check(
    api: &Api,
    id @ (input, ..): (&str, &str, u64),
    epoch: Option<Epoch>,
    records: &Bytes,
) -> Result<(), Problem> {
    // Senders ask about an id in these ways.
    if records.is_empty() || epoch.is_some_and(|it| it < api.gateway.view.borrow().open_epoch) {
        return Ok(());
    }
    if resending::is_awaited(api, id).await? {
        return Ok(());
    }
    let is_rival = api.job.precedence.values().any(|it| it.rivals.iter().any(|it| it == input));
    let brings = match (epoch.is_some(), can_lose(api, input, records).await?) {
        (true, true) => Some(ResentOrder::Pinned),
        (false, true) => None,
        (false, false) if is_rival => Some(ResentOrder::Unpinned),
        _ => return Ok(()),
    };
    let mut is_fresh = false;
    while let Some((order, version)) = state(api).await {
        match brings {
            Some(brings) if brings == order => break,
            Some(brings) if order == ResentOrder::Open => {
                let set =
                    move |ledger: &mut Ledger, now| ledger.set_bookmark(brings.after(version), now);
                match api.gateway.request(move |node, now| node.ask_ledger(set, now)).await {
                    // Another node has been first.
                    Err(problem) if !problem.may_pass() && !is_fresh => {}
                    Err(problem) => return Err(Problem::unavailable(problem.to_string())),
                    Ok(_) => break,
                }
            }
            _ if is_fresh => return Err(refusal(epoch.is_some())),
            // An operator may just have ended the check.
            _ => {}
        }
        api.gateway.refresh().await?;
        is_fresh = true;
    }
    Ok(())
}

async fn can_lose(api: &Api, input: &str, records: &Bytes) -> Result<bool, Problem> {
    let Some(precedence) = api.job.precedence.get(input).cloned() else { return Ok(false) };
    let records = records.clone();
    let turn = api.gateway.limits.parser().await;
    compute_in_turn(turn, move || Ok(*precedence.ranks(&records).start() < HIGHEST_RANK)).await
}

fn refusal(is_pinned: bool) -> Problem {
    let why = match is_pinned {
        true => {
            "it has since taken batches that named no epoch, so it cannot tell whether those came before this one; make it again, and pin every batch to its old epoch"
        }
        false => {
            "cannot tell whether this batch comes in its old order; with manual epochs, pin it to its old epoch"
        }
    };
    Problem::new(
        Code::Conflict,
        format!("this cluster was restored or salvaged, and {why}, or {TRUST}"),
    )
}
