//! Beginning a backup, and asking how it is going.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_ledger::{self as ledger, Ending, Failure};
use utoipa::ToSchema;

use super::api::Api;
use super::extract::Path;
use crate::archive::begin_backup;
use crate::config::StoreUrl;
use crate::problem::Problem;

/// The URL is put in the ledger.
const LONGEST_REQUEST: usize = 2048;

/// Where a backup is to go.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct NewBackup {
    /// `file:///FOLDER` or `s3://BUCKET/PREFIX`, as the nodes see it.
    #[schema(value_type = String)]
    url: StoreUrl,
}

/// A backup that is under way, or has lately ended.
#[derive(Default, Serialize, ToSchema)]
pub(super) struct Backup {
    id: u64,
    /// `running`, `finished`, `failed`, or `lapsed` if the node that began it has gone.
    state: &'static str,
    /// Why it failed.
    reason: Option<String>,
    /// The epoch that it holds.
    epoch: Option<u64>,
    /// That epoch's digest, in 16 hex digits.
    digest: Option<String>,
    /// Its size.
    bytes: u64,
    /// How much has been copied that was not in the store before.
    new_bytes: u64,
}

/// Begin a backup
///
/// It holds the latest announced epoch, and goes on after the reply.
#[utoipa::path(
    post, path = "/v1/backups", operation_id = "begin_backup", request_body = NewBackup,
    responses(
        (status = 200, body = Backup),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn begin(
    State(api): State<Arc<Api>>,
    body: Bytes,
) -> Result<Json<Backup>, Problem> {
    if body.len() > LONGEST_REQUEST {
        return Err(Problem::bad_request(format!("this request may have {LONGEST_REQUEST} bytes")));
    }
    let NewBackup { url } = serde_json::from_slice(&body)
        .map_err(|error| Problem::bad_request(format!("this names no store: {error}")))?;
    if api.gateway.settle(None, |view| view.latest()).await?.is_none() {
        return Err(Problem::conflict(
            "no epoch has been announced, so there is nothing to back up",
        ));
    }
    match begin_backup(api.copier.clone(), url.to_string()).await.ok_or_else(Problem::stopping)? {
        Ok(id) => describe(&api, id).await,
        Err(Failure::Superseded) => Err(Problem::conflict(
            "a job change or an upgrade is under way; finish it or `resume`, and then back up",
        )),
        Err(Failure::Overloaded) => Err(Problem::unavailable("too many backups are under way")),
        Err(failure) => Err(tidewater_cluster::Failure::Ledger(failure).into()),
    }
}

/// Read how a backup is going
#[utoipa::path(
    get, path = "/v1/backups/{id}", operation_id = "get_backup", params(("id" = u64, Path)),
    responses(
        (status = 200, body = Backup),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn read(
    State(api): State<Arc<Api>>,
    Path(id): Path<u64>,
) -> Result<Json<Backup>, Problem> {
    api.gateway.refresh().await?;
    describe(&api, id).await
}

async fn describe(api: &Api, id: u64) -> Result<Json<Backup>, Problem> {
    let found = api.gateway.events.read(move |node| find(node.ledger().state().backups(), id));
    let unknown =
        || Problem::not_found(format!("no backup {id} is under way, or has lately ended"));
    found.await.ok_or_else(Problem::stopping)?.map(Json).ok_or_else(unknown)
}

fn find(backups: &ledger::Backups, id: u64) -> Option<Backup> {
    let ended = |state, reason| Some(Backup { id, state, reason, ..Backup::default() });
    let (state, announced, bytes, new_bytes) = match backups.running().get(&id) {
        Some(it) => ("running", it.announced, it.shares.bytes(), it.shares.new_bytes()),
        None => match backups.ending(id)? {
            &Ending::Finished { announced, bytes, new_bytes } => {
                ("finished", announced, bytes, new_bytes)
            }
            Ending::Lapsed => return ended("lapsed", None),
            Ending::Failed(why) => return ended("failed", Some(why.clone())),
        },
    };
    let (epoch, digest) = announced.map(|(epoch, it)| (epoch.0, format!("{it:016x}"))).unzip();
    Some(Backup { id, state, reason: None, epoch, digest, bytes, new_bytes })
}
