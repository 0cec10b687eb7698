//! Reading the audit log.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use serde::Serialize;
use tidewater_ledger as ledger;
use utoipa::ToSchema;

use super::api::Api;
use crate::problem::Problem;

/// Each list has up to 1,000 entries, oldest first.
#[derive(Serialize, ToSchema)]
pub(super) struct Audit {
    /// What administrators have asked of any node.
    actions: Vec<AuditEntry>,
    /// The requests that this node has refused for their tokens, since it started.
    refusals: Vec<AuditEntry>,
    /// How many more it has refused.
    unlisted_refusals: u64,
}

#[derive(Serialize, ToSchema)]
struct AuditEntry {
    at: String,
    /// The node that was asked.
    node: u32,
    /// The caller's IP address.
    from: String,
    /// The token's name. Null if there was none, or an unknown one.
    token: Option<String>,
    /// The method and the path, and for most actions that succeeded, the body.
    request: String,
    /// That of the reply, or 499 if the caller hung up first.
    status: u16,
}

/// Read the audit log
#[utoipa::path(
    get, path = "/v1/audit", operation_id = "get_audit",
    responses(
        (status = 200, body = Audit),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn read(State(api): State<Arc<Api>>) -> Result<Json<Audit>, Problem> {
    api.keyring()?;
    api.gateway.refresh().await?;
    let actions =
        api.gateway.events.read(|node| node.ledger().state().access().actions().cloned().collect());
    let actions = describe(actions.await.ok_or_else(Problem::stopping)?);
    let (refusals, unlisted_refusals) = api.audit.refusals();
    Ok(Json(Audit { actions, refusals: describe(refusals), unlisted_refusals }))
}

fn describe(mut entries: Vec<ledger::AuditEntry>) -> Vec<AuditEntry> {
    entries.sort_by_key(|it| it.at);
    let describe = |ledger::AuditEntry { at, node, from, token, request, status }| AuditEntry {
        at: at.to_string(),
        node: node.0,
        from,
        token,
        request,
        status,
    };
    entries.into_iter().map(describe).collect()
}
